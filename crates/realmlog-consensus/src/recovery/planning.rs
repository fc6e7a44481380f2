//! Decides, from the nodes' reports alone, what a node without a leader does next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::Report;
use crate::planted_bug::PlantedBug;
use crate::records::{Lineage, LogId, RaftId, generate_raft_id, get_node_index};
use crate::{ConsensusError, MAX_NODES, NodeIndex};

/// How the seed starts a new lineage from its log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SeedPlan {
    /// The seed's new id.
    pub raft_id: RaftId,
    pub lineage: Lineage,
    /// A term above that of every node that takes part.
    pub term: u64,
    pub voters: BTreeSet<RaftId>,
    /// The plan is void if the seed's history no longer reaches this entry.
    pub required_last: Option<LogId>,
    /// Another node will delete a usable history, so the plan is void if the seed's state is damaged.
    pub replaces_usable_copy: bool,
    pub first_payload: Option<Bytes>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Wait,
    /// Commits may be lost, so only an operator can continue.
    WaitForOperator,
    /// Discard all data and start under this id.
    Join(RaftId, Lineage),
    /// The station has continued without this running replica's id.
    Retire,
    Seed(SeedPlan),
}

/// The recent reports of a station's nodes, including the deciding node's own.
pub(crate) struct StationView<'a> {
    own_index: NodeIndex,
    own: &'a Report,
    reports: &'a BTreeMap<NodeIndex, Report>,
}

impl<'a> StationView<'a> {
    pub fn new(own_index: NodeIndex, reports: &'a BTreeMap<NodeIndex, Report>) -> Option<Self> {
        Some(Self { own_index, own: reports.get(&own_index)?, reports })
    }

    /// `is_settled` says that the siblings have had time to report and to join an earlier seed.
    pub fn decide(
        &self,
        init_voters: Option<&BTreeSet<NodeIndex>>,
        siblings: &[NodeIndex],
        is_settled: bool,
    ) -> Decision {
        if let Some(decision) = self.find_admission() {
            return decision;
        }
        if let Some(leader) = self.find_leader() {
            return if self.is_excluded_by(leader) { Decision::Retire } else { Decision::Wait };
        }
        if self.has_joined_replaced_lineage() {
            return Decision::Retire;
        }
        if self.has_running_quorum() {
            return Decision::Wait;
        }
        if self.reports.values().any(|report| report.has_data) {
            return if is_settled {
                self.decide_majority_recovery(siblings)
            } else {
                Decision::Wait
            };
        }
        let is_first_attempt =
            self.are_present(siblings) && self.reports.values().all(|report| report.is_recovering);
        // An image of a station's first node knows no sibling, so it waits for them to dial it.
        match init_voters {
            Some(voters) if is_settled || (is_first_attempt && voters.len() > 1) => {
                self.decide_initialization(voters)
            }
            // Every disk is empty, and no node may initialize the station.
            None if is_settled
                && is_first_attempt
                && !self.reports.values().any(|report| report.has_init_marker) =>
            {
                Decision::WaitForOperator
            }
            _ => Decision::Wait,
        }
    }

    /// Returns whether enough voters run to elect a leader.
    pub fn has_running_quorum(&self) -> bool {
        let running = || self.reports.values().filter(|report| !report.is_recovering);
        let is_running_voter = |id| running().any(|report| report.raft_id == id);
        running().any(|report| report.membership.has_quorum(is_running_voter))
    }

    fn find_admission(&self) -> Option<Decision> {
        if !self.own.is_recovering {
            return None;
        }
        if let Some(report) =
            self.reports.values().find(|report| report.has_admitted(self.own.raft_id))
        {
            return Some(Decision::Join(self.own.raft_id, report.lineage));
        }
        if PlantedBug::VoteWithEmptyDisk.is_enabled() && !self.own.has_data {
            let report =
                self.reports.values().find(|report| report.has_data && !report.is_recovering)?;
            return Some(Decision::Join(
                report.membership.list_ids_of_node(self.own_index).next()?,
                report.lineage,
            ));
        }
        None
    }

    /// A repeated recovery can replace a lineage while this node joins it. Its log is then empty,
    /// and no leader will ever fill it.
    fn has_joined_replaced_lineage(&self) -> bool {
        let is_later = |report: &Report| {
            !report.is_recovering && report.lineage.generation > self.own.lineage.generation
        };
        !self.own.is_recovering
            && self.own.usable_last.is_none()
            && self.reports.values().any(is_later)
    }

    fn find_leader(&self) -> Option<&Report> {
        self.reports
            .values()
            .filter(|report| report.is_leader)
            .max_by_key(|report| (report.lineage.generation, report.term))
    }

    fn is_excluded_by(&self, leader: &Report) -> bool {
        let own = self.own;
        if own.is_recovering {
            return false;
        }
        if leader.lineage == own.lineage {
            // An uncommitted membership in this replica's log is older than the leader's term.
            let is_current =
                leader.applied_membership.log_id >= own.membership.log_id || leader.term > own.term;
            return is_current && !leader.applied_membership.members.contains(&own.raft_id);
        }
        // Of two seeds of one generation only one gains a majority. The other has committed nothing.
        let has_committed =
            own.has_data && (!own.membership.is_seed() || own.membership == own.applied_membership);
        leader.lineage.generation > own.lineage.generation
            || (leader.lineage.generation == own.lineage.generation && !has_committed)
    }

    fn are_present<'b>(&self, nodes: impl IntoIterator<Item = &'b NodeIndex>) -> bool {
        nodes.into_iter().all(|node_index| self.reports.contains_key(node_index))
    }

    fn decide_initialization(&self, voters: &BTreeSet<NodeIndex>) -> Decision {
        let is_seed = self.are_present(voters)
            && voters.iter().find(|voter| self.reports[voter].has_init_marker)
                == Some(&self.own_index);
        is_seed.then(|| self.create_plan(voters)).flatten().map_or(Decision::Wait, Decision::Seed)
    }

    /// The seed holds every commit if it could win an election: a quorum is certain to have
    /// acknowledged nothing beyond the seed's log.
    fn decide_majority_recovery(&self, siblings: &[NodeIndex]) -> Decision {
        let Some((seed_index, seed)) = self.find_longest_history(|_| true) else {
            return Decision::Wait;
        };
        let voters: BTreeSet<NodeIndex> =
            seed.membership.voter_sets.iter().flatten().map(|id| get_node_index(*id)).collect();
        // A disk that has lost its membership does not know the voters: any sibling may be one.
        if !self.are_present(&voters) || (voters.is_empty() && !self.are_present(siblings)) {
            return Decision::Wait;
        }
        let is_covered = |voter| {
            self.reports
                .values()
                .filter_map(|report| report.acknowledged)
                .any(|(id, last)| id == voter && last <= seed.usable_last)
        };
        if !voters.contains(&seed_index) || !seed.membership.has_quorum(is_covered) {
            return Decision::WaitForOperator;
        }
        (seed_index == self.own_index)
            .then(|| self.create_plan(&voters))
            .flatten()
            .map_or(Decision::Wait, Decision::Seed)
    }

    fn find_longest_history(
        &self,
        is_eligible: impl Fn(NodeIndex) -> bool,
    ) -> Option<(NodeIndex, &Report)> {
        let eligible = self
            .reports
            .iter()
            .map(|(index, report)| (*index, report))
            .filter(|(index, _)| is_eligible(*index));
        eligible.max_by_key(|(index, report)| {
            (report.usable_last.map(|last| (report.lineage.generation, last)), Reverse(*index))
        })
    }

    /// Returns the node that must seed a forced recovery of `voters`.
    pub fn select_forced_seed(
        &self,
        voters: &BTreeSet<NodeIndex>,
    ) -> Result<NodeIndex, ConsensusError> {
        let refuse = |reason: String| {
            Err(ConsensusError::InvalidOperation(format!("cannot force recovery: {reason}")))
        };
        if self.find_leader().is_some() {
            return refuse("the station has a leader".to_owned());
        }
        if let Some(absent) = voters.iter().find(|voter| !self.reports.contains_key(voter)) {
            return refuse(format!("node {absent} does not answer"));
        }
        let damaged_index = voters.iter().find(|voter| self.reports[voter].has_lost_history());
        match self.find_longest_history(|index| voters.contains(&index)) {
            Some((_, seed)) if let (None, Some(index)) = (seed.usable_last, damaged_index) => {
                refuse(format!(
                    "the ledger of node {index} is missing or damaged, and no node has another copy; \
                     put its files back and restart it, restore a backup, or move its data directory \
                     away to continue with only what other organizations and the archive hold"
                ))
            }
            Some((seed_index, _)) if voters.len() <= MAX_NODES => Ok(seed_index),
            _ => refuse(format!("expected 1 to {MAX_NODES} voters, not {}", voters.len())),
        }
    }

    /// Plans a lineage in which every voter has a new id and all but the seed start empty. Returns
    /// `None` unless the seed and the recovering nodes form a majority.
    pub fn create_plan(&self, voters: &BTreeSet<NodeIndex>) -> Option<SeedPlan> {
        let get_offered_id = |index: &NodeIndex| {
            self.reports
                .get(index)
                .filter(|report| report.is_recovering)
                .map(|report| report.raft_id)
        };
        let others = || voters.iter().filter(|index| **index != self.own_index);
        if others().filter_map(get_offered_id).count() < voters.len() / 2 {
            return None;
        }
        // The seed does not use the id that it offered, which another seed may have listed.
        // A running node gets an unused id: it retires on seeing the new leader, and is replaced.
        let raft_id = generate_raft_id(self.own_index);
        let other_ids =
            others().map(|index| get_offered_id(index).unwrap_or_else(|| generate_raft_id(*index)));
        let generation = self.reports.values().map(|report| report.lineage.generation).max()? + 1;
        Some(SeedPlan {
            raft_id,
            lineage: Lineage { generation, nonce: rand::random() },
            term: self.reports.values().map(|report| report.term).max()? + 1,
            voters: other_ids.chain([raft_id]).collect(),
            required_last: self.own.usable_last,
            replaces_usable_copy: others().any(|index| {
                self.reports.get(index).is_some_and(|report| report.usable_last.is_some())
            }),
            first_payload: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrupt_node_asks_for_an_operator_only_after_all_siblings_have_reported() {
        let corrupt = Report { is_recovering: true, has_data: true, ..Report::default() };
        for (node_count, expected) in
            [(1, Decision::Wait), (2, Decision::Wait), (3, Decision::WaitForOperator)]
        {
            let reports = (0..node_count).map(|index| (index, corrupt.clone())).collect();
            let view = StationView::new(0, &reports).unwrap();
            assert_eq!(view.decide(None, &[1, 2], true), expected, "{node_count} reports");
        }
    }

    #[test]
    fn empty_station_asks_for_an_operator_unless_a_node_is_absent_or_new() {
        let empty = Report { is_recovering: true, ..Report::default() };
        for (siblings, has_init_marker, expected) in [
            (&[1][..], false, Decision::WaitForOperator),
            (&[1][..], true, Decision::Wait),
            (&[1, 2][..], false, Decision::Wait),
        ] {
            let reports = BTreeMap::from([
                (0, empty.clone()),
                (1, Report { has_init_marker, ..empty.clone() }),
            ]);
            assert_eq!(
                StationView::new(0, &reports).unwrap().decide(None, siblings, true),
                expected
            );
        }
    }

    #[test]
    fn empty_replica_retires_only_once_its_lineage_is_replaced() {
        let build_report =
            |generation| Report { lineage: Lineage { generation, nonce: 0 }, ..Report::default() };
        for (seed_generation, expected) in [(2, Decision::Wait), (3, Decision::Retire)] {
            let reports =
                BTreeMap::from([(0, build_report(2)), (1, build_report(seed_generation))]);
            assert_eq!(StationView::new(0, &reports).unwrap().decide(None, &[1], true), expected);
        }
    }
}
