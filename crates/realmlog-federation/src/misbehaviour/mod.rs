//! Dishonest stations: finding and judging proofs, stopping a realm, and resuming it.

mod forks;
mod incidents;
mod proofs;
mod resume;

pub(crate) use incidents::Incidents;
