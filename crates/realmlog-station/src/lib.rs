//! The station of one organization: it admits its signers' events and orders its own realms.
//!
//! A submission passes through these modules in order:
//!
//! 1. `submission` takes it on any node and hands it to the Raft leader.
//! 2. The engine's `Sequencer` queues it fairly and groups requests into cycles.
//! 3. `pipeline` drives that machine and runs each cycle's stages: signature checks and admission,
//!    then forwarding to the realm's station or one Raft proposal, and last the receipts.
//! 4. `machine` applies the proposal on every replica.
//!
//! `control` handles grants and revocations, and `maintenance` keys, transfers and recovery.
//! `read_gate` decides which state of a realm this node may serve, and `generations` how
//! clients name its positions after a recovery.

mod annotation_log;
mod archive_ownership;
mod archiving;
mod budget;
mod catch_up_check;
mod config;
mod control;
mod counters;
mod errors;
#[doc(hidden)]
pub mod fuzzing;
mod generations;
mod keys;
mod leader_requests;
mod machine;
mod maintenance;
mod node;
mod peer_queries;
mod peers;
mod pipeline;
mod preserved_files;
mod read_gate;
mod replacement;
mod replication;
mod standby_room;
mod station;
mod status;
mod submission;
mod workers;

pub use annotation_log::{AnnotationLog, LogEnd};
pub use archive_ownership::NodeSite;
pub use config::StationConfig;
pub use control::{AuthorityView, ControlReceipt, MAX_CONTROL_EVENTS, RevocationReport};
pub use counters::StationCounters;
pub use keys::StationKeys;
pub use maintenance::{Reopening, TransferFault};
pub use peer_queries::run_peer_queries;
pub use peers::{PeerCall, PeerServices};
pub use pipeline::encode_outcomes;
pub use realmlog_archive::Annotation;
pub use realmlog_engine::sequencer::ClientId;
pub use station::{Station, StationParts};
pub use status::{
    AdoptionStatus, ClosedRealm, ClosedRealmState, MissingBodies, RecoveryStatus, StationStatus,
};
pub use submission::Submitter;
