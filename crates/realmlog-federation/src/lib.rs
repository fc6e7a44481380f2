//! Replication between organizations: live streams, relays, evidence, backfill and quarantine.
//!
//! Stations push commits optimistically and never retransmit. Whatever a receiver misses, it
//! pulls, once a later run or an announced head shows the gap. Every route ends in one intake,
//! which verifies and applies. `docs/federation.md` describes the protocol.

mod bodies;
mod bulk_links;
mod cache;
mod config;
mod context;
mod counters;
mod dropping;
mod erasure;
mod error;
mod evidence;
mod federation;
mod former_station;
mod head_probe;
mod heads;
mod hedging;
mod history;
mod inbound;
mod initial_heads;
mod intake;
mod key_epochs;
mod maintenance;
mod mirror_repair;
mod misbehaviour;
mod outbound;
mod policy;
mod recovery;
mod status;
mod succession_support;
mod topology;
pub mod wire;
mod workers;

pub use config::{FederationConfig, MirrorPolicy, RelayConfig};
pub use counters::FederationCounters;
pub use error::FederationError;
pub use federation::{Federation, StationLink};
pub use head_probe::probe_commit_count;
pub use status::{FederationStatus, PeerStatus, RealmCondition, RealmStatus, RefusedHistory};
pub use wire::MisbehaviourProof;
