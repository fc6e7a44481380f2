//! Runs raft-rs, which does no I/O, on this crate's log, timers and messages.
//!
//! Whoever has an input takes the lock of [`RaftCore`] and steps it: the network's task with a
//! message, the log's thread after an fsync, and the driver task with proposals and timeouts.

mod configuration;
mod core;
mod driver;
mod election_backoff;
mod elections;
mod follower;
mod follower_link;
mod leader;
mod log_pins;
mod log_view;
mod pending_writes;
mod send_policy;

pub(crate) use self::core::RaftCore;
pub(crate) use self::driver::{RaftDriver, run_driver};
pub(crate) use self::log_pins::LogPins;
