//! Sends mirrored heads to the other members, which exposes forks and withheld commits.
//!
//! Every pair of members compares in turn. A fixed choice of partners would fail, because a realm's
//! owner could surround each honest member with silent ones.

use realmlog_core::ChangeCursor;
use realmlog_protocol::OrganizationId;

use super::{Ledgers, Publisher};
use crate::heads::{AnnouncedHead, HeadsKind};

/// Every connected peer gets its turn within this many rounds.
const ROUNDS_PER_CYCLE: usize = 5;
const MIN_PEERS_PER_ROUND: usize = 4;

impl Publisher {
    /// Sends the peers that have waited longest the shared heads that changed since their last turn.
    pub(super) fn send_comparison_round(&mut self, ledgers: &impl Ledgers) {
        let mut peers = self.start_comparison_round(ledgers.get_mirror_cursor());
        // Peers that had their turn together have one cursor, and share one listing.
        peers.sort_by_key(|(_, cursor)| (cursor.epoch, cursor.sequence));
        for group in peers.chunk_by(|(_, left), (_, right)| left == right) {
            let start_listing =
                |(peer, _): &(_, _)| (*peer, ledgers.find_peer_index(peer), Vec::new());
            let mut listings = Vec::from_iter(group.iter().map(start_listing));
            for head in &ledgers.list_mirror_changes(group[0].1) {
                let Some(audience) = ledgers.get_audience(&head.realm) else { continue };
                // The former station may fail before its successor has received the transfer.
                let is_transfer = head.number + 1 == audience.tenure_start;
                for (peer, index, heads) in &mut listings {
                    if index.is_some_and(|index| audience.indexes.contains(index))
                        && (head.station != *peer || is_transfer)
                    {
                        heads.push(AnnouncedHead::from(head));
                    }
                }
            }
            for (peer, _, heads) in listings.into_iter().filter(|(.., heads)| !heads.is_empty()) {
                self.streams.send_heads(peer, HeadsKind::Comparison, heads);
            }
        }
    }

    /// Returns the peers whose turn it is with their cursors, which it moves to `round_cursor`.
    fn start_comparison_round(
        &mut self,
        round_cursor: ChangeCursor,
    ) -> Vec<(OrganizationId, ChangeCursor)> {
        self.comparison_round += 1;
        let streams = self.streams.by_peer.iter_mut().filter(|(_, stream)| !stream.is_suspended);
        let mut streams = Vec::from_iter(streams);
        streams.sort_by_key(|(_, stream)| stream.comparison_round);
        streams.truncate(streams.len().div_ceil(ROUNDS_PER_CYCLE).max(MIN_PEERS_PER_ROUND));
        let mut peers = Vec::with_capacity(streams.len());
        for (peer, stream) in streams {
            stream.comparison_round = self.comparison_round;
            peers.push((*peer, std::mem::replace(&mut stream.comparison_cursor, round_cursor)));
        }
        peers
    }
}
