//! Compares the nodes of a station by what all of them have measured at the same time.
//!
//! Every rule is relative, so a fault of all nodes or of a peer gives no verdict. Every rule also
//! discounts the node's own work, which would follow the leadership to a successor.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::symptoms::MIN_LOG_LAG;
use super::{Impairment, NodeIndex};

/// What a node counts as that has answered no probe.
const UNREACHABLE_MICROSECONDS: u64 = 2_000_000;

/// One node's mean delays during a survey, in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// Whether the node is ready and has not recently handed over.
    pub is_candidate: bool,
    /// How late a thread without other work woke up.
    pub scheduling_delay: u32,
    /// How late a task woke up, which includes the wait for the node's own work.
    pub runtime_delay: u32,
    /// To each sibling that has answered.
    pub sibling_round_trips: BTreeMap<NodeIndex, u32>,
    /// To each witness, in the order of the request. `None` if it has not answered.
    pub witness_round_trips: Vec<Option<u32>>,
    /// The share of the machine's CPU time that its hypervisor withheld. That comes in slices which
    /// hardly delay a timer, but it slows a busy node, which the other rules then excuse.
    pub steal_percent: u8,
}

/// Why the leader should hand over, and to which nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Verdict {
    pub impairment: Impairment,
    /// The healthier nodes that are candidates. It can be empty.
    pub successors: Vec<NodeIndex>,
}

pub(super) struct Survey<'a> {
    /// A voter of release 0.3.0 sends none.
    pub reports: &'a BTreeMap<NodeIndex, Report>,
    /// Has an entry for each voter.
    pub log_lags: &'a BTreeMap<NodeIndex, Duration>,
    /// Whether the leader carries much traffic. For any other leader, a handover costs more than
    /// the steal time that it avoids: see `journal/limits-at-300-organizations.md`.
    pub is_leader_busy: bool,
}

impl Survey<'_> {
    /// Returns `None` unless some voter is clearly better than `leader` in one respect, and clearly
    /// worse in none. Reaching other organizations at all outweighs everything else.
    pub fn judge_leader(&self, leader: NodeIndex) -> Option<Verdict> {
        // The leader learns of a sibling's write one round trip later.
        let subtract_round_trip = |(&node, lag): (&NodeIndex, &Duration)| {
            let round_trip = self.get_round_trip(leader, node).unwrap_or(0);
            (node, lag.saturating_sub(Duration::from_micros(round_trip)))
        };
        let log_lags = &self.log_lags.iter().map(subtract_round_trip).collect();
        Survey { log_lags, ..*self }.compare_nodes(leader)
    }

    fn compare_nodes(&self, leader: NodeIndex) -> Option<Verdict> {
        let witnesses = &self.reports.get(&leader)?.witness_round_trips;
        let is_isolated = witnesses.iter().all(Option::is_none);
        let compare_node = |&node: &NodeIndex| {
            let is_current = *self.log_lags.get(&node)? <= MIN_LOG_LAG / 2;
            let impairment = self.find_impairment(leader, node)?;
            let is_better = (is_isolated && impairment == Impairment::PeerLinks)
                || self.find_impairment(node, leader).is_none();
            (is_current && is_better).then_some((impairment, node))
        };
        let healthier = Vec::from_iter(self.reports.keys().filter_map(compare_node));
        let successors = healthier.iter().map(|(_, node)| *node);
        Some(Verdict {
            impairment: healthier.iter().map(|(impairment, _)| *impairment).min()?,
            successors: successors.filter(|node| self.reports[node].is_candidate).collect(),
        })
    }

    /// Returns the first respect in which `node` is clearly worse than `other`.
    fn find_impairment(&self, node: NodeIndex, other: NodeIndex) -> Option<Impairment> {
        let (report, other_report) = (&self.reports[&node], &self.reports[&other]);
        let scheduling_limit = 10_000 + 8 * u64::from(other_report.scheduling_delay);
        let steal_limit = 30 + 2 * u32::from(other_report.steal_percent);
        let is_starved = self.is_leader_busy && u32::from(report.steal_percent) >= steal_limit;
        let quorum_limit = 20_000
            + 4 * self.compute_quorum_round_trip(other)
            + 6 * u64::from(report.runtime_delay);
        let get_log_lag = |node| self.log_lags.get(&node).copied().unwrap_or_default();
        if u64::from(report.scheduling_delay) >= scheduling_limit || is_starved {
            Some(Impairment::Cpu)
        } else if get_log_lag(node) >= MIN_LOG_LAG.max(4 * get_log_lag(other)) {
            Some(Impairment::Disk)
        } else if self.compute_quorum_round_trip(node) >= quorum_limit {
            Some(Impairment::SiblingLinks)
        } else {
            is_slower_to_witnesses(report, other_report).then_some(Impairment::PeerLinks)
        }
    }

    /// Returns the longer of the two nodes' measurements, or `None` if neither has reported.
    fn get_round_trip(&self, first: NodeIndex, second: NodeIndex) -> Option<u64> {
        let get_measurement = |from, to| {
            let round_trip = self.reports.get(&from)?.sibling_round_trips.get(&to);
            Some(round_trip.map_or(UNREACHABLE_MICROSECONDS, |value| u64::from(*value)))
        };
        match first == second {
            true => Some(0),
            false => get_measurement(first, second).max(get_measurement(second, first)),
        }
    }

    /// Returns the round trip within which `node` reaches a majority of the voters.
    fn compute_quorum_round_trip(&self, node: NodeIndex) -> u64 {
        let mut round_trips =
            Vec::from_iter(self.log_lags.keys().map(|&voter| self.get_round_trip(node, voter)));
        round_trips.sort_unstable();
        let majority_round_trip = round_trips.get(round_trips.len() / 2).copied().flatten();
        majority_round_trip.unwrap_or(UNREACHABLE_MICROSECONDS)
    }
}

/// Returns whether most witnesses that answer either node are clearly slower for the node of `report`.
/// So one dishonest witness decides only if no other one answers.
fn is_slower_to_witnesses(report: &Report, other: &Report) -> bool {
    let convert = |round_trip: &Option<u32>| round_trip.map_or(UNREACHABLE_MICROSECONDS, u64::from);
    let pairs = report.witness_round_trips.iter().zip(&other.witness_round_trips);
    let pairs = pairs.filter(|(left, right)| left.is_some() || right.is_some());
    let margin = 40_000 + 8 * u64::from(report.runtime_delay);
    let slower =
        pairs.clone().filter(|(left, right)| convert(left) >= margin + convert(right) * 3 / 2);
    2 * slower.count() > pairs.count()
}
