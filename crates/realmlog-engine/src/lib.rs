//! The state machines on an event's path through a node.
//!
//! Each has one owner, which calls `handle_input(input, now)`, executes the actions of
//! `poll_action()`, and calls again at `poll_timeout()`. None uses a runtime, lock, file or clock.

// A test reads the clock once, for the origin of its simulated time.
#![cfg_attr(test, allow(clippy::disallowed_methods))]

pub mod backlog;
pub mod cache;
pub mod connection;
pub mod entitlement;
pub mod heads;
pub mod index_set;
pub mod leader_health;
pub mod mirror_intake;
pub mod pacer;
pub mod publisher;
pub mod sequencer;
