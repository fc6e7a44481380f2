//! Benchmarks that drive real node processes through the public API and check every answer.
//!
//! A [`workload`] file and its seed determine a [`model`]. Each host's [`part`] starts a
//! [`deployment`] of nodes and a [`session`], whose [`driver`] submits the traffic while the
//! [`observer`] records receipts and applied commits. The [`report`] merges the parts' results.

pub mod clock;
pub mod commands;
pub mod deployment;
pub mod driver;
pub mod hosts;
mod mock_faults;
pub mod model;
pub mod observer;
pub mod part;
pub mod report;
pub mod revocation;
pub mod scale;
pub mod session;
pub mod verify;
pub mod workload;

pub use commands::{Command, run_command};

/// The worker threads of the runtime that [`run_command`] needs. They read the nodes' feeds.
pub const OBSERVER_THREADS: usize = 3;
