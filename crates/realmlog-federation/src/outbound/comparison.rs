//! Sends mirrored heads to the other members, which exposes forks and withheld commits.
//!
//! Every pair of members compares in turn. A fixed choice of partners would fail, because a realm's
//! owner could surround each honest member with silent ones.

use std::time::Duration;

use realmlog_protocol::{OrganizationId, encode};
use realmlog_transport::Link;

use crate::context::Context;
use crate::wire::{AnnouncedHead, ChangeCursor, HeadsKind, Message};

/// Every connected peer gets its turn within this many rounds.
const ROUNDS_PER_CYCLE: usize = 5;
const MIN_PEERS_PER_ROUND: usize = 4;
/// How long a paced node lets the heads wait for another frame to the same peer.
const MAX_DELAY: Duration = Duration::from_secs(2);

impl Context {
    /// Sends the peers that have waited longest the shared heads that changed since their last turn.
    pub fn send_heads_for_comparison(&self, round: u64) {
        let round_cursor = self.ledgers.mirror.get_change_cursor();
        let mut peers = self.start_comparison_round(round, round_cursor);
        // Peers that had their turn together have one cursor, and share one listing.
        peers.sort_by_key(|(_, cursor)| (cursor.epoch, cursor.sequence));
        for group in peers.chunk_by(|(_, left), (_, right)| left == right) {
            let (heads, _) = self.ledgers.mirror.list_changes_since(group[0].1);
            let mut shared_heads: Vec<_> = group
                .iter()
                .map(|(peer, _)| (peer, self.topology.find_peer_index(peer), Vec::new()))
                .collect();
            for head in &heads {
                let Some(audience) = self.topology.get_audience(&head.realm) else { continue };
                // The former station may fail before its successor has received the transfer.
                let is_transfer = head.number + 1 == audience.tenure_start;
                for (peer, index, shared) in &mut shared_heads {
                    if index.is_some_and(|index| audience.indexes.contains(index))
                        && (head.station != **peer || is_transfer)
                    {
                        shared.push(AnnouncedHead::from(head));
                    }
                }
            }
            shared_heads
                .into_iter()
                .for_each(|(peer, _, heads)| self.send_comparison(*peer, heads));
        }
    }

    fn send_comparison(&self, peer: OrganizationId, heads: Vec<AnnouncedHead>) {
        if !heads.is_empty()
            && let Some(stream) =
                self.outbound.state.lock().streams.get_mut(&Link::Organization(peer))
        {
            let message = Message::Heads { kind: HeadsKind::Comparison, heads };
            stream.send_payload_lazily(&encode(&message), MAX_DELAY);
        }
    }

    /// Returns the peers whose turn it is with their cursors, which it moves to `round_cursor`.
    fn start_comparison_round(
        &self,
        round: u64,
        round_cursor: ChangeCursor,
    ) -> Vec<(OrganizationId, ChangeCursor)> {
        let mut state = self.outbound.state.lock();
        state.comparison_round = round;
        let streams = state.streams.iter_mut().filter_map(|(link, stream)| match link {
            Link::Organization(peer) if !stream.is_overflowed => Some((peer, stream)),
            _ => None,
        });
        let mut streams: Vec<_> = streams.collect();
        streams.sort_by_key(|(_, stream)| stream.comparison_round);
        streams.truncate(streams.len().div_ceil(ROUNDS_PER_CYCLE).max(MIN_PEERS_PER_ROUND));
        let mut peers = Vec::with_capacity(streams.len());
        for (peer, stream) in streams {
            stream.comparison_round = round;
            peers.push((*peer, std::mem::replace(&mut stream.comparison_cursor, round_cursor)));
        }
        peers
    }
}
