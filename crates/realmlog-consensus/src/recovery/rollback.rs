//! Proofs that a disk was rolled back without being detected, so that two histories exist.

use std::collections::BTreeMap;

use super::{Doubt, Report};
use crate::NodeIndex;
use crate::message::AppendRequest;
use crate::records::{LogId, get_next_index};

/// The error of a node with [`Doubt::LostCommit`].
pub(crate) const LOST_COMMIT_MESSAGE: &str = "this node has committed entries that its siblings' log lacks, \
    because a disk was rolled back without --restored; its data is unchanged; see \"Lost commits\" in replication.md";

/// Returns an entry of the current leader that cannot be in one log with `committed`.
pub(crate) fn find_conflicting_entry(request: &AppendRequest, committed: LogId) -> Option<LogId> {
    let is_conflicting = |entry: &LogId| {
        (entry.index <= committed.index && entry.ballot > committed.ballot)
            || (entry.index >= committed.index && entry.ballot < committed.ballot)
    };
    let entries = request.entries.iter().map(|entry| entry.log_id);
    request.previous.into_iter().chain(request.committed).chain(entries).find(is_conflicting)
}

/// Checks `reports` for proof that `own`, which is the only voter in its log, predates the growth of
/// its station. Returns the reporting node and the consequence.
pub(crate) fn find_later_membership(
    own_index: NodeIndex,
    own: &Report,
    reports: &BTreeMap<NodeIndex, Report>,
) -> Option<(NodeIndex, Doubt)> {
    let judge_report = |index: NodeIndex, other: &Report| {
        if other.lineage == own.lineage {
            let (later, last) = (other.applied_membership.log_id?, own.usable_last?);
            let has_diverged = last.index >= later.index || last.ballot > later.ballot;
            return (later.index >= get_next_index(own.membership.log_id))
                .then_some(if has_diverged { Doubt::LostCommit } else { Doubt::Stale });
        }
        let is_own_station = other.has_data
            && !other.is_recovering
            && other.membership.list_ids_of_node(own_index).next().is_some()
            && own.membership.list_ids_of_node(index).next().is_none();
        match other.lineage.generation.cmp(&own.lineage.generation) {
            std::cmp::Ordering::Greater if is_own_station => Some(Doubt::Stale),
            std::cmp::Ordering::Equal if is_own_station => Some(Doubt::LostCommit),
            _ => None,
        }
    };
    let mut siblings = reports.iter().filter(|(index, _)| **index != own_index);
    siblings.find_map(|(index, other)| Some((*index, judge_report(*index, other)?)))
}
