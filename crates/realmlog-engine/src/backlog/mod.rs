//! Spreads over time the work that an outage has held back, so that it does not delay live traffic.
//!
//! When a partition heals, all organizations have a backlog at the same moment, and each event of
//! it causes work on nodes that its sender cannot observe. So each node releases its own share at a
//! rate that follows from its size, and needs no signal from another. See `journal/backlog.md`.

mod pull_schedule;
mod send_backlog;

use std::time::Duration;

pub use pull_schedule::PullSchedule;
pub(crate) use send_backlog::SendBacklog;

/// A backlog is released at least this many times as fast as it has accumulated.
const MIN_SPEEDUP: u32 = 2;

/// How slowly one kind of backlog may be released.
struct SpreadLimits {
    max_duration: Duration,
    /// One second's worth of events is never delayed.
    min_events_per_second: u64,
}

impl SpreadLimits {
    /// Returns the time over which a node spreads its whole backlog of `event_count`.
    fn compute_duration(&self, outage_duration: Duration, event_count: u64) -> Duration {
        let seconds = event_count as f64 / self.min_events_per_second as f64 - 1.0;
        let seconds = seconds.clamp(0.0, self.max_duration.as_secs_f64());
        Duration::from_secs_f64(seconds).min(outage_duration / MIN_SPEEDUP)
    }
}
