//! Raft replication for one station, generic over a [`StateMachine`].
//!
//! [`initialize`] marks a directory as part of a new station. [`Consensus::start`] runs a replica
//! and returns two handles: a [`Proposer`] for writes and a [`Consensus`] for everything else.
//! `docs/replication.md` describes the protocol and the files.

mod apply_queue;
mod barrier;
mod catch_up_guard;
mod clock;
mod clock_jumps;
mod commands;
mod compaction;
mod config;
mod damage_handovers;
mod disk_room;
mod dispatch;
mod error;
mod failover;
#[doc(hidden)]
pub mod fuzzing;
mod handle;
mod machine_host;
mod membership;
mod message;
mod network;
mod node;
mod peers;
mod planted_bug;
mod proposals;
mod raft;
mod records;
mod recovery;
mod replica;
mod responses;
mod rollback_check;
mod snapshot;
mod state_machine;
mod status;
mod supervisor;
mod transport;
mod wal;

pub use barrier::{PayloadFilter, ReadBarrier};
pub use clock::Clock;
pub use clock_jumps::get_uptime_ms;
pub use config::ConsensusConfig;
pub use disk_room::has_legacy_erasure_room;
pub use error::ConsensusError;
pub use handle::{Consensus, PendingProposal, Proposer};
pub use network::{MessageClass, Network};
pub use proposals::Priority;
pub use recovery::{begin_move, check_unsealed, finish_move, get_preserved_directory, initialize};
pub use rollback_check::RollbackCheck;
pub use state_machine::{
    CheckpointJob, CommittedProposal, ItemStore, Snapshot, SnapshotFile, StateMachine,
    StateMachineError,
};
pub use status::{Health, Member, RecoveryReason, Role, Status};
pub use wal::{is_log_left_open, list_unverified_payloads, read_boot_id};

/// The stable number of a node within its organization. It survives recovery; Raft ids do not.
pub type NodeIndex = u16;

/// The largest payload that [`Proposer::propose`] accepts.
pub const MAX_PROPOSAL_BYTES: usize = 8 << 20;

/// The largest number of nodes in a station.
pub const MAX_NODES: usize = 9;
