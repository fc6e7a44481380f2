//! Lets the work that an outage has held back use the capacity that live traffic leaves.
//!
//! When a partition heals, all organizations have a backlog at the same moment. Each node releases
//! its share as fast as the delay that it observes allows. Delay can have other causes, so each
//! kind of backlog also has a lowest rate, which follows from its size. See `journal/catch-up.md`.

mod pull_schedule;
mod send_backlog;

use std::time::Duration;

pub use pull_schedule::PullSchedule;
pub(crate) use send_backlog::SendBacklog;

/// The replacement of an impaired leader takes less, and its backlog needs no protection.
const MIN_LONG_OUTAGE: Duration = Duration::from_secs(8);
/// A backlog is released at least this many times as fast as it has accumulated.
const MIN_SPEEDUP: u32 = 2;
