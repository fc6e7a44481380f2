//! The errors of this crate's public operations.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MAX_PROPOSAL_BYTES, NodeIndex};

/// Why an operation failed. A proposal that failed with any variant other than
/// [`OutcomeUnknown`](Self::OutcomeUnknown) is not in the log and never will be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum ConsensusError {
    /// The operation needs the leader.
    #[error("this node is not the leader (leader node index: {leader:?})")]
    NotLeader {
        /// The leader, if this node knows it.
        leader: Option<NodeIndex>,
    },
    /// No majority answered in time, or this replica is recovering.
    #[error("this node is not in contact with a majority of the station's replicas")]
    NoQuorum,
    /// Too many proposals are waiting, for example because a majority's disks are slow.
    #[error("the replication queue is full")]
    Overloaded,
    /// The leader or a majority has only its reserved disk space left.
    #[error("the station's disks are full")]
    DiskFull,
    /// The payload exceeds [`MAX_PROPOSAL_BYTES`].
    #[error("the proposal has {byte_count} bytes; the limit is {MAX_PROPOSAL_BYTES}")]
    ProposalTooLarge {
        /// The payload's length.
        byte_count: usize,
    },
    /// Leadership or the majority was lost while the proposal was in the log. It may still commit.
    #[error("leadership was lost before the proposal committed; it may still commit")]
    OutcomeUnknown,
    /// The precondition of a membership or recovery operation does not hold.
    #[error("{0}")]
    InvalidOperation(String),
    /// A file operation failed.
    #[error("replication storage failed: {0}")]
    Storage(String),
    /// The replica was shut down, or stopped after a storage failure.
    #[error("this replica has stopped")]
    Stopped,
}

impl From<std::io::Error> for ConsensusError {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}
