//! Puts a live stream's frames into a session's send queue, within a bound.

use std::sync::Arc;
use std::time::{Duration, Instant};

use realmlog_transport::{Priority, Session};

use crate::context::Context;
use crate::wire::STREAM_CHANNEL;

/// A stream overflows at this many unsent bytes, and resumes below half of it. History responses
/// count too, and their requester keeps them below this bound.
const MAX_UNSENT_BYTES: usize = 24 << 20;

/// A shorter queue leaves with the session's next write.
const MIN_STANDING_BYTES: usize = 32 << 10;
/// A stream is delayed once its queue has not been shorter for this long.
const MAX_STANDING_DURATION: Duration = Duration::from_millis(250);

/// Tells a standing queue from a burst that the link carries off.
#[derive(Default)]
pub(super) struct QueueMonitor {
    standing_since: Option<Instant>,
}

impl QueueMonitor {
    /// Takes the `queued_bytes` ahead of a new frame. Returns true once per [`MAX_STANDING_DURATION`].
    pub fn detect_delay(&mut self, queued_bytes: usize, now: Instant) -> bool {
        let since = self.standing_since.unwrap_or(now);
        let is_standing = queued_bytes >= MIN_STANDING_BYTES;
        let is_delayed = is_standing && now >= since + MAX_STANDING_DURATION;
        self.standing_since = (is_standing && !is_delayed).then_some(since);
        is_delayed
    }
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_that_never_drains_is_delayed() {
        for (drain_interval, expected_count) in [(5, 0), (1_000, 3)] {
            let (mut monitor, start_time) = (QueueMonitor::default(), Instant::now());
            let is_delayed = |step: &u32| {
                let queued_bytes = if step.is_multiple_of(drain_interval) { 0 } else { 1 << 20 };
                monitor.detect_delay(queued_bytes, start_time + MAX_STANDING_DURATION / 5 * *step)
            };
            assert_eq!((0..20).filter(is_delayed).count(), expected_count);
        }
    }
}
