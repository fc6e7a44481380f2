//! The operator interface: routes under `/operator` on the client listener, and their client.

mod archive;
mod audit;
mod client;
mod damage;
mod diagnostics;
mod disk;
mod feed;
mod membership;
mod retention;
mod routes;
mod station;
mod successions;
mod transfer_retention;
mod types;

pub use archive::VerificationRequest;
pub use client::{Feed, OperatorClient};
pub(crate) use diagnostics::CLOCK_CHANNEL;
pub use disk::{DiskUsage, RealmDiskUsage};
pub use realmlog_archive::ArchiveReport;
pub use realmlog_station::{
    ClosedRealm, ClosedRealmState, MissingBodies, RecoveryStatus, Reopening, StationStatus,
    TransferFault,
};
pub(crate) use routes::build_router;
pub use types::*;

pub use crate::scrub::ScrubStatus;
