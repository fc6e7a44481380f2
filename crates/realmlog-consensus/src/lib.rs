//! Raft replication for one station, generic over a [`StateMachine`].
//!
//! [`initialize`] marks a directory as part of a new station. [`Consensus::start`] runs a replica
//! and returns two handles: a [`Proposer`] for writes and a [`Consensus`] for everything else.
//! `docs/replication.md` describes the protocol and the files.

mod clock;
mod config;
mod error;
mod handle;
mod network;
mod state_machine;
mod status;

pub use clock::Clock;
pub use config::ConsensusConfig;
pub use error::ConsensusError;
pub use handle::{Consensus, PendingProposal, Priority, Proposer, ReadBarrier, initialize};
pub use network::{MessageClass, Network};
pub use state_machine::{
    CheckpointJob, CommittedProposal, Snapshot, SnapshotFile, StateMachine, StateMachineError,
};
pub use status::{Health, Member, RecoveryReason, Role, Status};

/// The stable number of a node within its organization. It survives recovery; Raft ids do not.
pub type NodeIndex = u16;

/// The largest payload that [`Proposer::propose`] accepts.
pub const MAX_PROPOSAL_BYTES: usize = 8 << 20;
