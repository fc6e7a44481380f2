//! What a node tells its siblings about its disk and its replica.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Doubt, Inspection, read_init_marker};
use crate::ConsensusConfig;
use crate::records::{Lineage, LogId, Membership, RaftId, generate_raft_id};
use crate::replica::Replica;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Report {
    /// The running replica's id, or the unused id under which a recovering node offers to join.
    pub raft_id: RaftId,
    pub is_recovering: bool,
    /// The replica leads and is in contact with a quorum.
    pub is_leader: bool,
    /// The node has, or once had, committed entries.
    pub has_data: bool,
    pub has_init_marker: bool,
    pub lineage: Lineage,
    pub term: u64,
    /// The latest membership in the log.
    pub membership: Arc<Membership>,
    pub applied_membership: Arc<Membership>,
    /// The end of the history from which this node could start a lineage.
    pub usable_last: Option<LogId>,
    /// A Raft id of this node and the last entry that it can have acknowledged, if that is certain.
    pub acknowledged: Option<(RaftId, Option<LogId>)>,
}

impl Report {
    pub fn describe_replica(replica: &Replica) -> Self {
        let applied = replica.node.machine.get_applied();
        let last = replica.get_history_end();
        Self {
            raft_id: replica.raft_id,
            is_recovering: false,
            is_leader: replica.compute_health().is_leader(),
            has_data: applied.last.is_some(),
            has_init_marker: applied.last.is_none()
                && read_init_marker(&replica.node.config).is_some(),
            lineage: replica.lineage,
            term: replica.get_ballot().map_or(0, |ballot| ballot.term),
            membership: replica.get_membership(),
            applied_membership: applied.membership,
            usable_last: last,
            acknowledged: Some((replica.raft_id, last)),
        }
    }

    /// Describes a recovering node, under a new Raft id.
    pub fn describe_disk(config: &ConsensusConfig, inspection: &Inspection) -> Self {
        let Inspection { log, doubts, base, usable_last, .. } = inspection;
        let acknowledged = log.acknowledged.as_ref().filter(|_| !doubts.contains(&Doubt::Stale));
        let state = acknowledged.unwrap_or(&log.state);
        let ballot = state.vote.map(|vote| vote.ballot).max(usable_last.map(|last| last.ballot));
        Self {
            raft_id: generate_raft_id(config.node_index),
            is_recovering: true,
            is_leader: false,
            has_data: usable_last.is_some() || !doubts.is_empty(),
            has_init_marker: read_init_marker(config).is_some(),
            lineage: Lineage {
                generation: state.lineage.generation.max(base.generation),
                ..state.lineage
            },
            term: ballot.map_or(0, |ballot| ballot.term),
            membership: base.select_membership(
                log.get_last_membership().filter(|membership| membership.log_id <= *usable_last),
            ),
            applied_membership: Arc::clone(&base.membership),
            usable_last: *usable_last,
            acknowledged: acknowledged.map(|state| (state.raft_id, state.last)),
        }
    }

    /// Returns whether the node was part of a station and has files, of which nothing is usable.
    pub fn has_lost_history(&self) -> bool {
        self.has_data && self.usable_last.is_none() && self.lineage.generation > 0
    }

    /// Returns whether this running replica knows `raft_id` to be irrevocably admitted: by a
    /// committed membership, or by the first membership of its lineage.
    pub fn has_admitted(&self, raft_id: RaftId) -> bool {
        let membership =
            if self.membership.is_seed() { &self.membership } else { &self.applied_membership };
        !self.is_recovering && membership.members.contains(&raft_id)
    }
}
