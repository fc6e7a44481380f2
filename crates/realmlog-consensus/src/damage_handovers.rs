//! A leader whose state is damaged or unreadable hands over to the other voters in turn. Always choosing
//! the most current one would let two damaged nodes hand over only to each other.

use std::collections::BTreeMap;

use crate::ConsensusError;
use crate::membership::{hand_over_to_voter, select_successor};
use crate::raft::RaftCore;
use crate::records::{RaftId, get_node_index};
use crate::replica::{Replica, RunningReplica};

/// If leadership comes back this often from a voter, its checkpoint is damaged too or it cannot lead.
const MAX_HANDOVERS_PER_VOTER: u32 = 2;

/// The attempts by target and successor. The target is the member that needs a snapshot, or else
/// the leader itself.
pub(crate) type HandoverCounts = BTreeMap<(RaftId, RaftId), u32>;

/// Returns whether a voter remains that may have an intact state for `target`. It may be unreachable.
pub(crate) fn has_untried_voter(replica: &Replica, target: RaftId) -> bool {
    count_handovers(replica, target).values().any(|count| *count < MAX_HANDOVERS_PER_VOTER)
}

/// Hands over to a reachable voter with the fewest attempts for `target`. Fails if only unreachable
/// ones are untried, unless this leader cannot commit: a failed attempt need not mean damage.
pub(crate) async fn hand_over_to_next_voter(
    running: &RunningReplica,
    target: RaftId,
) -> Result<(), ConsensusError> {
    let replica = &running.replica;
    // A transfer that fails again during a handover must not count as another attempt.
    let Ok(_guard) = replica.handover_lock.try_lock() else { return Ok(()) };
    let (mut counts, has_untried) =
        (count_handovers(replica, target), has_untried_voter(replica, target));
    let is_blocked = !has_quorum_without_snapshots(replica);
    counts.retain(|id, count| {
        replica.is_connected_to(*id)
            && (*count < MAX_HANDOVERS_PER_VOTER || !has_untried || is_blocked)
    });
    let min_count = counts.values().copied().min().unwrap_or(0);
    let successor = select_successor(running, |id| counts.get(&id) == Some(&min_count)).await?;
    if is_blocked {
        replica.step_raft(RaftCore::suspend_candidacy);
    }
    let result = hand_over_to_voter(running, successor).await;
    *replica.handover_counts.lock().entry((target, successor)).or_default() += 1;
    result
}

/// Returns whether this leader and the reachable voters that its log can continue are a quorum.
fn has_quorum_without_snapshots(replica: &Replica) -> bool {
    let purged_index = replica.wal.read_state(|state| state.purged).map(|last| last.index);
    replica.get_membership().has_quorum(|id| {
        id == replica.raft_id
            || (replica.peers.is_reachable(id)
                && replica.raft.get_matched_index(id) >= purged_index)
    })
}

/// Returns whether the node of `id` reports no history, as after the loss of its disk or the recovery of
/// a majority. It may report under a new id.
pub(crate) fn is_replica_empty(replica: &Replica, id: RaftId) -> bool {
    let reports = replica.node.collect_reports();
    reports
        .get(&get_node_index(id))
        .is_some_and(|report| !report.has_data && report.usable_last.is_none())
}

/// Returns the attempts for `target` by voter, without empty voters and the ids of this node and of the target's.
fn count_handovers(replica: &Replica, target: RaftId) -> BTreeMap<RaftId, u32> {
    let (membership, mut counts) = (replica.get_membership(), replica.handover_counts.lock());
    counts.retain(|(target, _), _| membership.members.contains(target));
    let excluded_indexes = [replica.raft_id, target].map(get_node_index);
    let voters = membership.voter_sets.last().into_iter().flatten().copied();
    voters
        .filter(|id| {
            !excluded_indexes.contains(&get_node_index(*id)) && !is_replica_empty(replica, *id)
        })
        .map(|id| (id, counts.get(&(target, id)).copied().unwrap_or(0)))
        .collect()
}
