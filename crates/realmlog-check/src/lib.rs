//! The fault check: recorded clients, a seeded fault schedule and a history checker.
//!
//! `clients` and `faults` drive real or simulated node processes and write a [`history`]. [`checker`] judges
//! that history alone, by the rules in `docs/guarantees.md`.

mod archives;
pub mod checker;
mod clients;
mod command;
mod deployment;
mod faults;
pub mod history;
mod run;
mod simulation;

pub use command::{Command, run_command};
