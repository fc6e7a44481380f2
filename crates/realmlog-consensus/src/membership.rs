//! The leader's membership changes and leadership transfer.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use crate::compaction::is_own_log_needed;
use crate::message::{Body, Response};
use crate::records::{
    Membership, RaftId, generate_raft_id, get_index_or_zero, get_next_index, get_node_index,
};
use crate::recovery::request_verification;
use crate::replica::RunningReplica;
use crate::{ConsensusError, MAX_NODES, NodeIndex};

/// A learner is promoted once it lacks at most this many committed entries.
const MAX_PROMOTION_LAG: u64 = 256;
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);

/// A change of the voters and the members.
#[derive(Debug, Default)]
struct Edit {
    /// Replaces the voters. Those that it lacks leave the station.
    voters: Option<BTreeSet<RaftId>>,
    removed_learners: BTreeSet<RaftId>,
    added_learner: Option<RaftId>,
}

impl Edit {
    fn replace_voters(voters: BTreeSet<RaftId>) -> Self {
        Self { voters: Some(voters), ..Self::default() }
    }

    /// Returns the membership after `base`. New voters first form a joint consensus with the old ones.
    fn compute_next_membership(&self, base: &Membership) -> Membership {
        let last_voters = base.voter_sets.last().cloned().unwrap_or_default();
        let voter_sets = match &self.voters {
            Some(voters) if *voters != last_voters => vec![last_voters, voters.clone()],
            _ => vec![last_voters],
        };
        let is_learner = |id: &RaftId| !base.is_voter(*id) && !self.removed_learners.contains(id);
        let learners = base.members.iter().copied().filter(is_learner).chain(self.added_learner);
        let members = learners.chain(voter_sets.iter().flatten().copied()).collect();
        Membership { log_id: None, voter_sets, members }
    }
}

/// Commits `edit`, unless the membership is no longer `base`.
async fn commit_edit(
    running: &RunningReplica,
    base: &Membership,
    edit: Edit,
) -> Result<(), ConsensusError> {
    tracing::info!(?edit, "changing the station's membership");
    let commit_steps = async {
        let first = commit_membership(running, base, edit.compute_next_membership(base)).await?;
        if first.voter_sets.len() > 1 {
            let second = Edit::default().compute_next_membership(&first);
            match commit_membership(running, &first, second).await {
                // `plan_repair` has already appended the same second step.
                Err(ConsensusError::InvalidOperation(_)) => {
                    _ = wait_for_stable_membership(running).await?
                }
                result => _ = result?,
            }
        }
        Ok(())
    };
    let result = tokio::time::timeout(CHANGE_TIMEOUT, commit_steps).await;
    result.unwrap_or(Err(ConsensusError::OutcomeUnknown))
}

/// Appends `next` after `base`, and returns it with its log id once it is applied.
async fn commit_membership(
    running: &RunningReplica,
    base: &Membership,
    next: Membership,
) -> Result<Membership, ConsensusError> {
    let replica = &running.replica;
    let log_id = replica.step_raft(|core| core.append_membership(replica, base, next.clone()));
    let log_id = log_id.ok_or(ConsensusError::Stopped)??;
    let mut applied = replica.node.machine.applied.subscribe();
    let applied = applied.wait_for(|applied| get_next_index(applied.last) > log_id.index).await;
    // The ballot of this entry may have ended, and a later change may have been applied with it.
    let is_committed = applied.is_ok_and(|applied| {
        applied.membership.log_id == Some(log_id)
            || applied.last.is_some_and(|last| last.ballot == log_id.ballot)
    });
    let committed = Membership { log_id: Some(log_id), ..next };
    if is_committed { Ok(committed) } else { Err(ConsensusError::OutcomeUnknown) }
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
        && !is_own_log_needed(&running.replica)
}

fn plan_repair(running: &RunningReplica, membership: &Membership) -> Option<Edit> {
    let replica = &running.replica;
    let applied = replica.node.machine.get_applied();
    if applied.membership.log_id != membership.log_id {
        return None;
    }
    let voters = membership.voter_sets.last()?;
    if membership.voter_sets.len() > 1 {
        return Some(Edit::replace_voters(voters.clone()));
    }
    for (node_index, report) in replica.node.collect_reports() {
        let ids: BTreeSet<RaftId> = membership.list_ids_of_node(node_index).collect();
        if report.is_recovering
            && !ids.is_empty()
            && !ids.contains(&report.raft_id)
            && (!report.has_data || request_verification(replica, report.raft_id))
        {
            let added_learner = Some(report.raft_id);
            return Some(Edit { voters: None, removed_learners: &ids - voters, added_learner });
        }
        // A delayed report can add a learner for a node that has since become a voter.
        if voters.contains(&report.raft_id) && ids.len() > 1 {
            return Some(Edit { removed_learners: &ids - voters, ..Edit::default() });
        }
    }
    let required_index = get_index_or_zero(membership.log_id)
        .max(get_index_or_zero(applied.last).saturating_sub(MAX_PROMOTION_LAG));
    let is_ready = |id: &&RaftId| {
        replica.peers.is_writable(**id)
            && replica.raft.get_matched_index(**id) >= Some(required_index)
    };
    let learner = *membership.members.difference(voters).find(is_ready)?;
    let other_voters =
        voters.iter().copied().filter(|voter| get_node_index(*voter) != get_node_index(learner));
    Some(Edit::replace_voters(other_voters.chain([learner]).collect()))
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
    let deadline = Instant::now() + CHANGE_TIMEOUT;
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
        let edit = Edit { added_learner: Some(generate_raft_id(node_index)), ..Edit::default() };
        let result = commit_edit(running, &membership, edit).await;
        if result.is_ok() || Instant::now() >= deadline {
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
    let edit = Edit {
        voters: remaining.voter_sets.last().cloned(),
        removed_learners: ids,
        added_learner: None,
    };
    commit_edit(running, &membership, edit).await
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
    let is_current = |id| replica.raft.get_matched_index(id) >= Some(applied_index);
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
    hand_over_to_voter(running, select_successor(running, is_candidate).await?).await
}

/// Returns the most current voter for which `is_candidate` holds and that answers a request now. A
/// voter that has stopped still counts as reachable for [`crate::peers::CONTACT_TIMEOUT`].
pub(crate) async fn select_successor(
    running: &RunningReplica,
    is_candidate: impl Fn(RaftId) -> bool,
) -> Result<RaftId, ConsensusError> {
    let (replica, membership) = (&running.replica, running.replica.get_membership());
    let (config, ballot) = (&replica.node.config, replica.get_ballot());
    let ballot = ballot.ok_or(ConsensusError::NoQuorum)?;
    let mut candidates =
        Vec::from_iter(membership.voter_sets.last().into_iter().flatten().copied());
    candidates.retain(|id| is_candidate(*id) && replica.is_connected_to(*id));
    candidates
        .sort_by_key(|id| (replica.peers.is_writable(*id), replica.raft.get_matched_index(*id)));
    let (mut responses, deadline) =
        (replica.node.responses.open_queue(), Instant::now() + config.leader_timeout);
    let mut best_index = None;
    // A better candidate is awaited only until the end of the attempt in which another has answered.
    while best_index.is_none() && !candidates.is_empty() && Instant::now() < deadline {
        for &id in &candidates {
            replica.send_message(id, responses.request_id, Body::ConfirmLeader(ballot));
        }
        while best_index != Some(candidates.len() - 1)
            && let Some(response) = responses.receive_within(config.heartbeat_interval).await
        {
            if let Response::LeaderConfirmed { voter, .. } = response {
                best_index = best_index.max(candidates.iter().position(|id| *id == voter));
            }
        }
    }
    best_index
        .map(|index| candidates[index])
        .ok_or_else(|| ConsensusError::InvalidOperation("no other voter is reachable".to_owned()))
}

/// Hands leadership to `successor`, and waits until another voter leads. It also works for an elected
/// replica that cannot commit its first entry.
pub(crate) async fn hand_over_to_voter(
    running: &RunningReplica,
    successor: RaftId,
) -> Result<(), ConsensusError> {
    let (replica, node) = (&running.replica, &running.replica.node);
    replica
        .step_raft(|core| core.transfer_leadership(replica, successor))
        .ok_or(ConsensusError::Stopped)?;
    let mut health = node.health.subscribe();
    let has_successor = health.wait_for(|health| !health.is_leader() && health.leader.is_some());
    match tokio::time::timeout(node.config.leader_timeout, has_successor).await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(ConsensusError::NoQuorum),
    }
}
