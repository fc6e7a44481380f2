//! Puts a live stream's frames into a session's send queue, within a bound.

use std::sync::Arc;
use std::time::Duration;

use realmlog_transport::{Priority, Session};

use crate::context::Context;
use crate::wire::STREAM_CHANNEL;

/// A stream overflows at this many unsent bytes, and resumes below half of it. History responses
/// count too, and their requester keeps them below this bound.
const MAX_UNSENT_BYTES: usize = 24 << 20;

/// See [`Session::send_lazily`]. Closes the session on failure, because the dictionary or the cursor
/// would be wrong after a loss.
pub(super) fn send_stream_frame(session: &Session, payload: &[u8], min_delay: Duration) {
    // Copies for a sibling must not delay the Raft entries on the same connection.
    let channel = match session.is_own_organization() {
        true => STREAM_CHANNEL.with_priority(Priority::Low),
        false => STREAM_CHANNEL,
    };
    if session.send_lazily(channel, payload, min_delay).is_err() {
        session.close();
    }
}

impl Context {
    /// Returns whether the queue of `session` is full. If so, calls `resume` once it has drained.
    pub(super) fn detect_overflow(
        self: &Arc<Self>,
        session: &Session,
        resume: fn(&Arc<Self>, &Session),
    ) -> bool {
        if session.queued_bytes() < MAX_UNSENT_BYTES {
            return false;
        }
        self.counters.stream_overflows.add(1);
        let (context, session) = (self.clone(), session.clone());
        self.spawn_task(async move {
            if session.wait_until_queue_below(MAX_UNSENT_BYTES / 2).await.is_ok() {
                resume(&context, &session);
            }
        });
        true
    }
}
