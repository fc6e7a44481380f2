//! P4: a removed node does not become a voter again before it joins.

use super::{HistoryIndex, Report, check_rule};
use crate::history::{Record, VoterReport};

/// A node whose log ends at index N without the voter has the removal at or before N. So no node
/// that has applied N may still list it.
pub fn check_removals(history: &HistoryIndex, report: &mut Report) {
    for record in history.records {
        let Record::NodeRemoval { node, reports } = record else { continue };
        let (with_voter, without_voter): (Vec<&VoterReport>, Vec<_>) =
            reports.iter().partition(|report| report.is_voter);
        let max_removal_index = without_voter.iter().map(|report| report.last_log_index).min();
        for VoterReport { applied_index, .. } in with_voter {
            check_rule!(
                report,
                "P4 removed_node_votes",
                max_removal_index.is_none_or(|index| *applied_index < index),
                "{} is a voter at Raft index {applied_index}, after its removal by {max_removal_index:?}",
                history.get_node_name(*node)
            );
        }
    }
}
