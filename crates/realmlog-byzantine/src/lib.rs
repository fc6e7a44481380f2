//! `realmlog check byzantine`: mock organizations speak the wire protocol to real node processes.
//!
//! `cases` builds invalid entries, commits and runs, each with a valid twin, and `routes` delivers
//! each of them by every route. `scenarios` holds the exchanges that take several steps.
//! [`workload`] lends the same mocks to benchmarks. Expected results come from `docs/`.

mod cases;
pub mod cluster;
mod command;
mod elections;
mod exchange;
pub mod fixture;
mod harness;
mod honest_traffic;
mod lying_member;
mod observer;
mod outbox;
mod peer;
mod routes;
mod runs;
mod scenarios;
pub mod station_wire;
pub mod workload;

use std::time::Duration;

pub use command::{Arguments, run_command};
pub use lying_member::LyingMember;
pub use peer::MockPeer;

/// The limit of every wait. It is twice the catch-up time of promise P4, for loaded machines.
const TIMEOUT: Duration = Duration::from_secs(60);
