//! The leader's membership changes and leadership transfer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::raft::Precondition;
use openraft::{ChangeMembers, EmptyNode};

use crate::compaction::is_own_log_needed;
use crate::raft::get_matched_index;
use crate::records::{Membership, RaftId, generate_raft_id, get_index_or_zero, get_node_index};
use crate::recovery::request_verification;
use crate::replica::RunningReplica;
use crate::{ConsensusError, MAX_NODES, NodeIndex};

/// A learner is promoted once it lacks at most this many committed entries.
const MAX_PROMOTION_LAG: u64 = 256;
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);

type Edit = ChangeMembers<RaftId, EmptyNode>;

/// Commits `edit`, unless the membership is no longer `base`.
async fn commit_edit(
    running: &RunningReplica,
    base: &Membership,
    edit: Edit,
) -> Result<(), ConsensusError> {
    tracing::info!(?edit, "changing the station's membership");
    let precondition =
        Precondition::LastMembershipLogId { last_membership_log_id: base.log_id.map(Into::into) };
    match tokio::time::timeout(
        CHANGE_TIMEOUT,
        running.raft.change_membership_if(edit, false, [precondition]),
    )
    .await
    {
        Ok(Ok(_)) => Ok(()),
        Ok(Err(error)) => {
            Err(ConsensusError::InvalidOperation(format!("cannot change the membership: {error}")))
        }
        Err(_) => Err(ConsensusError::OutcomeUnknown),
    }
}

/// Returns whether [`maintain_station`] has anything to do on this leader.
pub(crate) fn needs_maintenance(running: &RunningReplica) -> bool {
    should_step_down(running) || plan_repair(running, &running.replica.get_membership()).is_some()
}

/// Takes one step towards a station in which every node is a voter and the leader can write.
pub(crate) async fn maintain_station(running: &RunningReplica) -> Result<(), ConsensusError> {
    let membership = running.replica.get_membership();
    match plan_repair(running, &membership) {
        Some(edit) => commit_edit(running, &membership, edit).await,
        None if should_step_down(running) => transfer_leadership(running).await,
        None => Ok(()),
    }
}

fn should_step_down(running: &RunningReplica) -> bool {
    running.replica.node.is_disk_full()
        && running.replica.has_writable_quorum()
        && !is_own_log_needed(&running.replica, &running.raft)
}

fn plan_repair(running: &RunningReplica, membership: &Membership) -> Option<Edit> {
    let replica = &running.replica;
    let applied = replica.node.machine.get_applied();
    if applied.membership.log_id != membership.log_id {
        return None;
    }
    let voters = membership.voter_sets.last()?;
    if membership.voter_sets.len() > 1 {
        return Some(Edit::ReplaceAllVoters(voters.clone()));
    }
    for (node_index, report) in replica.node.collect_reports() {
        let ids: BTreeSet<RaftId> = membership.list_ids_of_node(node_index).collect();
        if report.is_recovering
            && !ids.is_empty()
            && !ids.contains(&report.raft_id)
            && (!report.has_data || request_verification(replica, report.raft_id))
        {
            return Some(Edit::Batch(vec![
                Edit::RemoveNodes(&ids - voters),
                create_learner_edit(report.raft_id),
            ]));
        }
        // A delayed report can add a learner for a node that has since become a voter.
        if voters.contains(&report.raft_id) && ids.len() > 1 {
            return Some(Edit::RemoveNodes(&ids - voters));
        }
    }
    let required_index = get_index_or_zero(membership.log_id)
        .max(get_index_or_zero(applied.last).saturating_sub(MAX_PROMOTION_LAG));
    let is_ready = |id: &&RaftId| {
        replica.peers.is_writable(**id)
            && get_matched_index(&running.raft, **id) >= Some(required_index)
    };
    let learner = *membership.members.difference(voters).find(is_ready)?;
    let other_voters =
        voters.iter().copied().filter(|voter| get_node_index(*voter) != get_node_index(learner));
    Some(Edit::ReplaceAllVoters(other_voters.chain([learner]).collect()))
}

fn create_learner_edit(raft_id: RaftId) -> Edit {
    Edit::AddNodes(BTreeMap::from([(raft_id, EmptyNode::default())]))
}

/// Waits until no membership change is in progress, and returns the membership.
async fn wait_for_stable_membership(
    running: &RunningReplica,
) -> Result<Membership, ConsensusError> {
    let replica = &running.replica;
    let mut applied = replica.node.machine.applied.subscribe();
    let is_stable = applied.wait_for(|applied| {
        applied.membership.voter_sets.len() == 1
            && applied.select_membership(replica.wal.get_last_membership()) == applied.membership
    });
    match tokio::time::timeout(CHANGE_TIMEOUT, is_stable).await {
        Ok(Ok(applied)) => Ok(Membership::clone(&applied.membership)),
        _ => Err(ConsensusError::NoQuorum),
    }
}

/// Adds `node_index` as a learner. Succeeds without a change if it is a member.
pub(crate) async fn add_node(
    running: &RunningReplica,
    node_index: NodeIndex,
) -> Result<(), ConsensusError> {
    const RETRY_INTERVAL: Duration = Duration::from_millis(50);
    let deadline = tokio::time::Instant::now() + CHANGE_TIMEOUT;
    loop {
        let membership = wait_for_stable_membership(running).await?;
        let nodes: BTreeSet<NodeIndex> =
            membership.members.iter().map(|id| get_node_index(*id)).collect();
        if nodes.contains(&node_index) {
            return Ok(());
        }
        if nodes.len() >= MAX_NODES {
            return Err(ConsensusError::InvalidOperation(format!(
                "a station has at most {MAX_NODES} nodes"
            )));
        }
        // No replica has this id. `plan_repair` replaces it with the one that the node offers.
        let edit = create_learner_edit(generate_raft_id(node_index));
        let result = commit_edit(running, &membership, edit).await;
        if result.is_ok() || tokio::time::Instant::now() >= deadline {
            return result;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Removes `node_index`, unless the reachable voters that remain would be no majority.
pub(crate) async fn remove_node(
    running: &RunningReplica,
    node_index: NodeIndex,
) -> Result<(), ConsensusError> {
    let replica = &running.replica;
    let membership = wait_for_stable_membership(running).await?;
    let ids: BTreeSet<RaftId> = membership.list_ids_of_node(node_index).collect();
    if ids.is_empty() {
        return Ok(());
    }
    let voter_sets = membership.voter_sets.iter().map(|voters| voters - &ids).collect();
    let remaining = Membership { voter_sets, ..Membership::default() };
    if !remaining.has_quorum(|id| id == replica.raft_id || replica.peers.is_reachable(id)) {
        return Err(ConsensusError::InvalidOperation(format!(
            "no reachable majority would remain without node {node_index}"
        )));
    }
    commit_edit(
        running,
        &membership,
        Edit::Batch(vec![Edit::RemoveVoters(ids.clone()), Edit::RemoveNodes(ids)]),
    )
    .await
}

/// Hands leadership to the most current other voter, if this replica leads a quorum.
pub(crate) async fn transfer_leadership(running: &RunningReplica) -> Result<(), ConsensusError> {
    match running.replica.node.get_health().is_leader() {
        true => hand_over_to_candidate(running, |_| true).await,
        false => Ok(()),
    }
}

/// Like [`transfer_leadership`], to a replica of one of `node_indexes`. One with a full disk qualifies
/// only if its log is current and no quorum is writable, since it would otherwise step down again.
pub(crate) async fn transfer_leadership_among(
    running: &RunningReplica,
    node_indexes: &[NodeIndex],
) -> Result<(), ConsensusError> {
    let (replica, membership) = (&running.replica, running.replica.get_membership());
    let ids = node_indexes.iter().flat_map(|index| membership.list_ids_of_node(*index));
    let applied_index = get_index_or_zero(replica.node.machine.get_applied().last);
    let is_current = |id| get_matched_index(&running.raft, id) >= Some(applied_index);
    let ids = BTreeSet::from_iter(ids.filter(|id| {
        replica.peers.is_writable(*id) || (is_current(*id) && !replica.has_writable_quorum())
    }));
    match replica.node.get_health().is_leader() {
        true => hand_over_to_candidate(running, |id| ids.contains(&id)).await,
        false => Ok(()),
    }
}

async fn hand_over_to_candidate(
    running: &RunningReplica,
    is_candidate: impl Fn(RaftId) -> bool,
) -> Result<(), ConsensusError> {
    hand_over_to_voter(running, select_successor(running, is_candidate)?).await
}

/// Returns the most current reachable voter for which `is_candidate` holds.
pub(crate) fn select_successor(
    running: &RunningReplica,
    is_candidate: impl Fn(RaftId) -> bool,
) -> Result<RaftId, ConsensusError> {
    let (replica, membership) = (&running.replica, running.replica.get_membership());
    let candidates = membership.voter_sets.last().into_iter().flatten().copied();
    candidates
        .filter(|id| is_candidate(*id) && replica.peers.is_reachable(*id))
        .max_by_key(|id| (replica.peers.is_writable(*id), get_matched_index(&running.raft, *id)))
        .ok_or_else(|| ConsensusError::InvalidOperation("no other voter is reachable".to_owned()))
}

/// Hands leadership to `successor`, and waits until another voter leads. It also works for an elected
/// replica that cannot commit its first entry.
pub(crate) async fn hand_over_to_voter(
    running: &RunningReplica,
    successor: RaftId,
) -> Result<(), ConsensusError> {
    let node = &running.replica.node;
    running.raft.trigger().transfer_leader(successor).await.map_err(|_| ConsensusError::Stopped)?;
    let mut health = node.health.subscribe();
    let has_successor = health.wait_for(|health| !health.is_leader() && health.leader.is_some());
    match tokio::time::timeout(node.config.leader_timeout, has_successor).await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(ConsensusError::NoQuorum),
    }
}
