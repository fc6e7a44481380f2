//! The state machines on an event's path through a node.
//!
//! Each has one owner, which calls `handle_input(input, now)`, executes the actions of
//! `poll_action()`, and calls again at `poll_timeout()`. None uses a runtime, lock, file or clock.

pub mod cache;
pub mod mirror_intake;
pub mod pacer;
