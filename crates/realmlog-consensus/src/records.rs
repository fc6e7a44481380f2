//! Raft's values as this crate stores and sends them, independent of the library's own encoding.

use std::collections::BTreeSet;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::NodeIndex;

/// A random 37-bit incarnation number above the 16-bit node index. It fits in a JSON number.
pub(crate) type RaftId = u64;

/// The leader id of entries that were written offline to start a lineage. No replica has it.
pub(crate) const SEED_LEADER: RaftId = 0;

pub(crate) const INCARNATION_BITS: u32 = 37;

pub(crate) fn generate_raft_id(node_index: NodeIndex) -> RaftId {
    (rand::random_range(1..1u64 << INCARNATION_BITS) << NodeIndex::BITS) | u64::from(node_index)
}

pub(crate) fn get_incarnation(raft_id: RaftId) -> u64 {
    raft_id >> NodeIndex::BITS
}

pub(crate) fn get_node_index(raft_id: RaftId) -> NodeIndex {
    raft_id as NodeIndex
}

/// Appends the encoding of `value` to `buffer`.
pub(crate) fn encode_into(buffer: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(buffer).expect("a write to a Vec cannot fail");
}

/// One history of a station. Initialization and each recovery of a majority start a new one, and
/// replicas of different lineages exchange no Raft messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lineage {
    pub generation: u32,
    pub nonce: u64,
}

/// A term and its leader or candidate. Ties between candidates of one term go to the higher id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ballot {
    pub term: u64,
    pub leader: RaftId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Vote {
    pub ballot: Ballot,
    /// Whether a quorum is known to have granted `ballot`.
    pub is_committed: bool,
}

impl Vote {
    /// What a replica that has never voted reports.
    pub const NONE: Self = Self { ballot: Ballot { term: 0, leader: 0 }, is_committed: false };
}

/// Identifies a log entry. Of two logs, the one with the greater last id is the more current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogId {
    pub ballot: Ballot,
    pub index: u64,
}

pub(crate) fn get_next_index(log_id: Option<LogId>) -> u64 {
    log_id.map_or(0, |log_id| log_id.index.saturating_add(1))
}

pub(crate) fn get_index_or_zero(log_id: Option<LogId>) -> u64 {
    log_id.map_or(0, |log_id| log_id.index)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Membership {
    /// The entry that holds this membership.
    pub log_id: Option<LogId>,
    /// One set, or the old and the new set during a joint consensus.
    pub voter_sets: Vec<BTreeSet<RaftId>>,
    /// Voters and learners.
    pub members: BTreeSet<RaftId>,
}

impl Membership {
    pub fn is_voter(&self, raft_id: RaftId) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&raft_id))
    }

    /// Returns whether this is the first membership of its lineage.
    pub fn is_seed(&self) -> bool {
        self.log_id.is_some_and(|log_id| log_id.ballot.leader == SEED_LEADER)
    }

    /// Returns whether `predicate` holds for a majority of every voter set.
    pub fn has_quorum(&self, predicate: impl Fn(RaftId) -> bool) -> bool {
        let has_majority = |voters: &BTreeSet<RaftId>| {
            voters.iter().filter(|voter| predicate(**voter)).count() > voters.len() / 2
        };
        !self.voter_sets.is_empty() && self.voter_sets.iter().all(has_majority)
    }

    pub fn list_ids_of_node(&self, node_index: NodeIndex) -> impl Iterator<Item = RaftId> {
        self.members.iter().copied().filter(move |id| get_node_index(*id) == node_index)
    }
}

/// The bit of [`Proposal::proposal_id`] that marks a proposal other than content. Releases before 0.4
/// store and forward it, but never set it.
pub(crate) const BUDGET_EXEMPTION_FLAG: u64 = 1 << 63;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proposal {
    /// Lets the proposing process find the proposal's context when it applies the entry.
    pub proposal_id: u64,
    /// A time that a majority of clocks had reached, or zero.
    pub time_ms: u64,
    pub payload: Bytes,
}

/// Omits the payload, so that no body reaches a log line.
impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "proposal of {} bytes", self.payload.len())
    }
}

impl fmt::Debug for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum EntryContent {
    Blank,
    Proposal(Proposal),
    Membership(Membership),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub log_id: LogId,
    pub content: EntryContent,
}

impl Entry {
    /// Returns whether the leader has appended this entry without asking the disk budget for room.
    pub fn is_exempt_from_budget(&self) -> bool {
        match &self.content {
            EntryContent::Proposal(proposal) => proposal.proposal_id & BUDGET_EXEMPTION_FLAG != 0,
            EntryContent::Blank | EntryContent::Membership(_) => true,
        }
    }

    /// Estimates the encoded length, for queue bounds and buffer capacities.
    pub fn estimate_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 64;
        match &self.content {
            EntryContent::Proposal(proposal) => OVERHEAD_BYTES + proposal.payload.len(),
            EntryContent::Blank | EntryContent::Membership(_) => OVERHEAD_BYTES,
        }
    }
}
