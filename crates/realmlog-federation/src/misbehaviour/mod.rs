//! Dishonest stations: finding and judging proofs, stopping a realm, and resuming it.

mod abandoned_branches;
mod forks;
mod incidents;
mod late_transfers;
mod member_forks;
mod proofs;
mod resume;
mod voiding;

pub(crate) use incidents::Incidents;
