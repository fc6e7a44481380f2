//! A realmlog node: its files, its assembly from the other crates, and its operator interface.
//!
//! `docs/operations.md` is the operator's manual.

mod adapters;
mod archive_config;
pub mod backup;
mod backup_time;
mod client_tls;
pub mod config;
pub mod data_lock;
mod disk_budget;
mod display_names;
mod expiry;
mod handover;
pub mod identity;
mod leader_health;
mod listener;
mod memory_limit;
mod metrics;
mod move_digests;
mod node;
pub mod operator;
mod peer_contact;
pub mod process;
pub mod provisioning;
mod retention;
mod scrub;
mod sibling_denials;
mod stalls;
mod status;
mod stored_directory;
mod tasks;

pub use disk_budget::measure_path;
pub use node::{Exit, RunOptions, run_node};
