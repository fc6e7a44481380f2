//! Each rule of `docs/protocol.md`, judged both by a station and by a mirror.

mod admission;
mod authorization;
mod basis;
mod batches;
mod churn;
mod commits;
mod control;
mod deltas;
mod evidence;
mod fixture;
mod persons;
mod policies;
mod preconditions;
mod structure;
mod successions;
mod tasks;
mod transactions;
mod vectors;
