//! The sending side of each live stream: subscription, cursors and overflow.
//!
//! A stream never buffers more than the transport's queue. If that is full, runs are dropped until
//! it has drained, and the heads that changed meanwhile are announced instead.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use realmlog_ledger::RealmHead;
use realmlog_protocol::{OrganizationId, RealmId, encode};
use realmlog_transport::{Channel, Link, Priority, Session};

use crate::context::Context;
use crate::wire::{
    AnnouncedHead, ByteMessage, ChangeCursor, HeadsKind, Message, MessageBuffer, STREAM_CHANNEL,
    StreamEncoder,
};

/// A stream overflows at this many unsent bytes, and resumes below half of it. History responses
/// count too, and their requester keeps them below this bound.
const MAX_UNSENT_BYTES: usize = 24 << 20;
/// Runs are sent in messages of about this size.
pub(super) const MESSAGE_TARGET_BYTES: usize = 1 << 20;
const MAX_HEADS_PER_MESSAGE: usize = 1 << 17;
/// How long a paced node lets a cursor wait for another frame. An older cursor only lengthens a listing.
const MAX_CURSOR_DELAY: Duration = Duration::from_secs(10);

pub(super) struct OutboundStream {
    pub session: Session,
    pub encoder: StreamEncoder,
    /// Compact runs that have not been sent yet.
    pub buffer: MessageBuffer,
    /// The last cursor that was sent, or `None` until the peer has subscribed.
    cursor: Option<ChangeCursor>,
    has_sent_since_cursor: bool,
    pub is_overflowed: bool,
    /// Heads that a returning peer learned before their commits were published. It pulls those.
    pub announced_numbers: HashMap<RealmId, u64>,
    /// The mirror's cursor and the round when this peer was last sent heads for comparison.
    pub comparison_cursor: ChangeCursor,
    pub comparison_round: u64,
}

impl OutboundStream {
    /// Copies for a sibling must not delay the Raft entries on the same connection.
    fn get_channel(&self) -> Channel {
        match self.session.is_own_organization() {
            true => STREAM_CHANNEL.with_priority(Priority::Low),
            false => STREAM_CHANNEL,
        }
    }

    /// Closes the session on failure: the dictionary or the cursor would be wrong after a loss.
    pub fn send_payload(&mut self, payload: &[u8]) {
        self.send_payload_lazily(payload, Duration::ZERO);
    }

    /// See [`Session::send_lazily`].
    pub fn send_payload_lazily(&mut self, payload: &[u8], min_delay: Duration) {
        self.has_sent_since_cursor = true;
        if !self.is_overflowed
            && self.session.send_lazily(self.get_channel(), payload, min_delay).is_err()
        {
            self.session.close();
        }
    }

    pub fn send_message(&mut self, message: &Message) {
        self.send_payload(&encode(message));
    }

    /// Sends the buffered runs and returns their size.
    pub fn send_buffer(&mut self) -> usize {
        let byte_count = self.buffer.get_content_length();
        self.has_sent_since_cursor = true;
        if self
            .session
            .send(self.get_channel(), self.buffer.finish_payload(ByteMessage::CompactRuns))
            .is_err()
        {
            self.session.close();
        }
        self.buffer.clear();
        byte_count
    }

    fn send_cursor(&mut self, cursor: ChangeCursor, delay: Duration) {
        self.send_payload_lazily(&encode(&Message::Cursor(cursor)), delay);
        (self.cursor, self.has_sent_since_cursor) = (Some(cursor), false);
    }
}

impl Context {
    pub fn open_outbound_stream(self: &Arc<Self>, session: &Session) {
        let mut state = self.outbound.state.lock();
        let stream = OutboundStream {
            session: session.clone(),
            encoder: StreamEncoder::default(),
            buffer: MessageBuffer::default(),
            cursor: None,
            has_sent_since_cursor: false,
            is_overflowed: false,
            announced_numbers: HashMap::default(),
            comparison_cursor: ChangeCursor::default(),
            // Reconnecting does not move a peer ahead of the others.
            comparison_round: state.comparison_round,
        };
        state.streams.insert(session.link(), stream);
        if let Link::Organization(peer) = session.link() {
            self.start_relaying_with(&mut state, peer);
        }
    }

    pub fn close_outbound_stream(self: &Arc<Self>, link: Link) {
        let state = &mut *self.outbound.state.lock();
        state.streams.remove(&link);
        if let Link::Organization(peer) = link {
            self.end_relaying_with(state, peer);
        }
    }

    /// Sends the heads that changed since `cursor`: governed ones to a peer, mirrored to a sibling.
    pub fn answer_subscription(&self, link: Link, cursor: ChangeCursor) {
        self.resume_stream(link, cursor);
        if let Link::Sibling(_) = link {
            // Only now, since an overflowed stream would drop the frame that depends on no other.
            self.ledgers.mirror.restart_copy_stream();
        }
    }

    fn resume_stream(&self, link: Link, cursor: ChangeCursor) {
        // Locked throughout, so that no run is dropped between the listing and the end of overflow.
        let state = &mut *self.outbound.state.lock();
        let Some(stream) = state.streams.get_mut(&link) else { return };
        stream.is_overflowed = false;
        stream.comparison_cursor = ChangeCursor::default();
        let (heads, new_cursor) = match link {
            Link::Organization(peer) => self.list_governed_heads(&peer, cursor),
            _ => (
                self.ledgers.mirror.list_heads().iter().map(AnnouncedHead::from).collect(),
                ChangeCursor::default(),
            ),
        };
        let is_complete = cursor.epoch != new_cursor.epoch && heads.len() <= MAX_HEADS_PER_MESSAGE;
        if is_complete {
            stream
                .send_message(&Message::Heads { kind: HeadsKind::Complete, heads: heads.clone() });
        } else {
            for chunk in heads.chunks(MAX_HEADS_PER_MESSAGE) {
                stream.send_message(&Message::Heads {
                    kind: HeadsKind::Changed,
                    heads: chunk.to_vec(),
                });
            }
        }
        if let Link::Organization(peer) = link {
            if [cursor.epoch, state.published_cursor.epoch] == [new_cursor.epoch; 2] {
                stream.announced_numbers =
                    self.select_unpublished_heads(&peer, &heads, state.published_cursor);
            }
            self.counters.heads_sent.add(heads.len());
            stream.send_cursor(new_cursor, Duration::ZERO);
        } else {
            // To a sibling, it only marks the end of the listing.
            stream.send_message(&Message::Cursor(new_cursor));
        }
    }

    /// Tells each subscriber that received something how far its stream is complete.
    pub fn send_cursors(&self) {
        let state = &mut *self.outbound.state.lock();
        self.announce_relayed_heads(state);
        let published = state.published_cursor;
        for stream in state.streams.values_mut() {
            let is_behind = |sent: ChangeCursor| {
                sent.epoch == published.epoch && sent.sequence < published.sequence
            };
            if stream.has_sent_since_cursor
                && !stream.is_overflowed
                && stream.cursor.is_some_and(is_behind)
            {
                stream.send_cursor(published, MAX_CURSOR_DELAY);
            }
        }
    }

    /// Starts dropping the runs of `stream` if its peer does not keep up.
    pub(super) fn detect_overflow(self: &Arc<Self>, stream: &mut OutboundStream) {
        if stream.is_overflowed || stream.session.queued_bytes() < MAX_UNSENT_BYTES {
            return;
        }
        stream.is_overflowed = true;
        self.counters.stream_overflows.add(1);
        let (context, session, cursor) = (self.clone(), stream.session.clone(), stream.cursor);
        self.spawn_task(async move {
            if session.wait_until_queue_below(MAX_UNSENT_BYTES / 2).await.is_ok() {
                context.answer_subscription(session.link(), cursor.unwrap_or_default());
            }
        });
    }

    /// Returns what `peer` may know of a governed realm's `head`.
    pub(super) fn build_visible_head(
        &self,
        head: &RealmHead,
        peer: &OrganizationId,
    ) -> Option<AnnouncedHead> {
        let number =
            self.ledgers.governed.get_last_visible_commit(&head.realm, peer)?.min(head.number);
        let state_digest = (number == head.number).then_some(head.state_digest);
        let event_count = if number == head.number { head.event_count } else { 0 };
        Some(AnnouncedHead { realm: head.realm, number, state_digest, event_count })
    }

    fn select_unpublished_heads(
        &self,
        peer: &OrganizationId,
        heads: &[AnnouncedHead],
        published: ChangeCursor,
    ) -> HashMap<RealmId, u64> {
        let (realms, _) =
            self.ledgers.governed.list_changed_realms_of_organization(peer, published);
        let realms = HashSet::from_iter(realms);
        let heads = heads.iter().filter(|head| realms.contains(&head.realm));
        heads.map(|head| (head.realm, head.number)).collect()
    }

    fn list_governed_heads(
        &self,
        peer: &OrganizationId,
        cursor: ChangeCursor,
    ) -> (Vec<AnnouncedHead>, ChangeCursor) {
        let governed = &self.ledgers.governed;
        let (realms, new_cursor) = governed.list_changed_realms_of_organization(peer, cursor);
        let heads = realms.iter().filter_map(|realm| governed.get_head(realm));
        (heads.filter_map(|head| self.build_visible_head(&head, peer)).collect(), new_cursor)
    }
}
