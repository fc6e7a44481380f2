//! What a replica reports about itself.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::NodeIndex;

/// A replica's part in its station.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The replica is loading its log, or waits to be added under a new Raft id.
    #[default]
    Recovering,
    /// The replica copies the log and is not yet a voter in a committed membership.
    Learner,
    /// A voter that does not lead.
    Follower,
    /// The leader: a majority acknowledges it, and it has applied every entry of earlier leaders.
    Leader,
    /// The replica was shut down, or stopped after a storage failure.
    Stopped,
}

/// The slowly changing part of a replica's status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// This replica's role.
    pub role: Role,
    /// The leader, while this replica is in contact with one.
    pub leader: Option<NodeIndex>,
    /// The Raft term. Two successive leaders can share a term.
    pub term: u64,
}

impl Health {
    /// Returns whether this replica accepts proposals.
    pub fn is_leader(&self) -> bool {
        self.role == Role::Leader
    }

    /// Returns whether this replica may sign and answer from its applied state.
    pub fn may_sign(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Leader)
    }
}

/// Why a replica gave up its Raft id.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize
)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryReason {
    /// The directory holds no log.
    Empty,
    /// The files are a copy, a sibling remembers a later state, or `--restored` was given.
    Stale,
    /// The log or the state machine failed a check.
    Corrupt,
    /// The station's membership no longer contains this Raft id.
    Removed,
}

/// One member of the Raft group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The member's node index.
    pub node_index: NodeIndex,
    /// The member's Raft id, which changes at each recovery.
    pub raft_id: u64,
    /// False for a learner.
    pub is_voter: bool,
    /// The last log index known to be on the member's disk. Only the leader knows it.
    pub matched_index: Option<u64>,
}

/// A replica's state, for operators and metrics. Counts start at zero at each restart or recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// This node's index.
    pub node_index: NodeIndex,
    /// This replica's Raft id.
    pub raft_id: u64,
    /// Role, leader and term.
    pub health: Health,
    /// The reason for the current or latest recovery.
    pub recovery_reason: Option<RecoveryReason>,
    /// True if commits may be lost, so that only a forced recovery restarts the station.
    pub needs_forced_recovery: bool,
    /// True if there is no leader only because this replica is starting or an election is due.
    #[serde(default)]
    pub is_election_pending: bool,
    /// The storage failure that stopped this replica.
    pub failure: Option<String>,
    /// The latest membership in this replica's log.
    pub members: Vec<Member>,
    /// The index of the last log entry.
    pub last_log_index: u64,
    /// The index of the last applied entry.
    pub applied_index: u64,
    /// The index of the last entry in a durable checkpoint.
    pub checkpoint_index: u64,
    /// Station time at `applied_index`.
    pub time_ms: u64,
    /// How far a majority's clocks have jumped ahead, if station time ignores that as implausible.
    #[serde(default)]
    pub ignored_clock_jump_ms: u64,
    /// The size of the write-ahead log's files.
    pub log_bytes: u64,
    /// Whether only the reserved disk space is left.
    pub is_disk_full: bool,
    /// The number of fsyncs of the write-ahead log.
    pub fsync_count: u64,
    /// The number of read barrier rounds that this node started.
    pub read_round_count: u64,
}

impl Status {
    /// Returns whether `node_index` is a voter or a learner.
    pub fn has_member(&self, node_index: NodeIndex) -> bool {
        self.members.iter().any(|member| member.node_index == node_index)
    }
}
