//! Sends mirrored heads to the other members, which exposes forks and withheld commits.
//!
//! Every pair of members compares in turn. A fixed choice of partners would fail, because a realm's
//! owner could surround each honest member with silent ones.

use realmlog_transport::Link;

use crate::context::Context;
use crate::wire::{AnnouncedHead, HeadsKind, Message};

/// Every connected peer gets its turn within this many rounds.
const ROUNDS_PER_CYCLE: usize = 5;
const MIN_PEERS_PER_ROUND: usize = 4;

impl Context {
    /// Sends the peers that have waited longest the shared heads that changed since their last turn.
    pub fn send_heads_for_comparison(&self, round: u64) {
        let mut state = self.outbound.state.lock();
        let streams = state.streams.iter_mut().filter_map(|(link, stream)| match link {
            Link::Organization(peer) if !stream.is_overflowed => Some((peer, stream)),
            _ => None,
        });
        let mut streams: Vec<_> = streams.collect();
        streams.sort_by_key(|(_, stream)| stream.comparison_round);
        streams.truncate(streams.len().div_ceil(ROUNDS_PER_CYCLE).max(MIN_PEERS_PER_ROUND));
        for (peer, stream) in streams {
            let (heads, cursor) = self.ledgers.mirror.list_changes_since(stream.comparison_cursor);
            (stream.comparison_cursor, stream.comparison_round) = (cursor, round);
            let shared = heads.iter().filter(|head| {
                head.station != *peer && self.is_current_receiver(&head.realm, peer)
            });
            let heads: Vec<_> = shared.map(AnnouncedHead::from).collect();
            if !heads.is_empty() {
                stream.send_message(&Message::Heads { kind: HeadsKind::Comparison, heads });
            }
        }
        state.comparison_round = round;
    }
}
