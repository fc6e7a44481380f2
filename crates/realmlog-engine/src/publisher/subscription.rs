//! Lists the heads that a peer has missed while it had no stream.

use foldhash::HashSet;
use realmlog_core::ChangeCursor;
use realmlog_protocol::OrganizationId;

use super::ledgers::build_visible_head;
use super::{Ledgers, Publisher, StreamMessage};
use crate::heads::{HeadsKind, MAX_HEADS_PER_MESSAGE};

impl Publisher {
    /// Sends the governed heads that changed since `cursor`, and ends a suspension.
    pub(super) fn answer_subscription(
        &mut self,
        peer: OrganizationId,
        cursor: ChangeCursor,
        ledgers: &impl Ledgers,
    ) {
        let Some(stream) = self.streams.by_peer.get_mut(&peer) else { return };
        (stream.is_suspended, stream.comparison_cursor) = (false, ChangeCursor::default());
        let (heads, new_cursor) = ledgers.list_governed_changes(&peer, cursor);
        let heads = Vec::from_iter(
            heads.iter().filter_map(|head| build_visible_head(head, &peer, ledgers)),
        );
        if [cursor.epoch, self.published_cursor.epoch] == [new_cursor.epoch; 2] {
            let (unpublished, _) = ledgers.list_governed_changes(&peer, self.published_cursor);
            let realms = HashSet::from_iter(unpublished.iter().map(|head| head.realm));
            let announced = heads.iter().filter(|head| realms.contains(&head.realm));
            stream.announced_numbers = announced.map(|head| (head.realm, head.number)).collect();
        }
        if cursor.epoch != new_cursor.epoch && heads.len() <= MAX_HEADS_PER_MESSAGE {
            self.streams.send_heads(peer, HeadsKind::Complete, heads);
        } else {
            for chunk in heads.chunks(MAX_HEADS_PER_MESSAGE) {
                self.streams.send_heads(peer, HeadsKind::Changed, chunk.to_vec());
            }
        }
        let message = StreamMessage::Cursor { cursor: new_cursor, ends_listing: true };
        self.streams.send_message(peer, message);
    }

    pub(super) fn resume_stream(&mut self, peer: OrganizationId, ledgers: &impl Ledgers) {
        if let Some(stream) = self.streams.by_peer.get(&peer).filter(|stream| stream.is_suspended) {
            self.answer_subscription(peer, stream.cursor.unwrap_or_default(), ledgers);
        }
    }
}
