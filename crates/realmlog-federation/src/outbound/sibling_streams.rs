//! The sending side of the streams to siblings. One whose queue is full drops its frames until that
//! has drained, and then lists the mirror's heads.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_engine::heads::MAX_HEADS_PER_MESSAGE;
use realmlog_protocol::encode;
use realmlog_transport::{Link, Session};

use super::send_queue::send_stream_frame;
use crate::context::Context;
use crate::wire::{AnnouncedHead, ChangeCursor, HeadsKind, Message};

struct SiblingStream {
    session: Session,
    is_overflowed: bool,
}

#[derive(Default)]
pub(super) struct SiblingStreams(Mutex<HashMap<Link, SiblingStream>>);

impl SiblingStreams {
    pub fn open_stream(&self, session: &Session) {
        let stream = SiblingStream { session: session.clone(), is_overflowed: false };
        self.0.lock().insert(session.link(), stream);
    }

    pub fn close_stream(&self, link: Link) {
        self.0.lock().remove(&link);
    }
}

impl Context {
    pub(super) fn send_to_sibling(self: &Arc<Self>, link: Link, payload: &[u8], delay: Duration) {
        let mut streams = self.outbound.sibling_streams.0.lock();
        if let Some(stream) = streams.get_mut(&link).filter(|stream| !stream.is_overflowed) {
            send_stream_frame(&stream.session, payload, delay);
            stream.is_overflowed = self.detect_overflow(&stream.session, |context, session| {
                context.list_heads_for_sibling(session.link())
            });
        }
    }

    /// Sends all of the mirror's heads, and restarts the stream of copies.
    pub(super) fn list_heads_for_sibling(&self, link: Link) {
        // Locked throughout, so that no copy is dropped between the listing and the end of overflow.
        if let Some(stream) = self.outbound.sibling_streams.0.lock().get_mut(&link) {
            stream.is_overflowed = false;
            let send =
                |message| send_stream_frame(&stream.session, &encode(&message), Duration::ZERO);
            for chunk in self.ledgers.mirror.list_heads().chunks(MAX_HEADS_PER_MESSAGE) {
                let heads = chunk.iter().map(AnnouncedHead::from).collect();
                send(Message::Heads { kind: HeadsKind::Changed, heads });
            }
            // To a sibling, it only marks the end of the listing.
            send(Message::Cursor(ChangeCursor::default()));
        }
        // Only now, since an overflowed stream would drop the frame that depends on no other.
        self.ledgers.mirror.restart_copy_stream();
    }
}
