//! Dishonest stations: finding and judging proofs, stopping a realm, and resuming it.

mod forks;
mod incidents;
mod lost_transfers;
mod member_forks;
mod proofs;
mod resume;
mod voiding;

pub(crate) use incidents::Incidents;
