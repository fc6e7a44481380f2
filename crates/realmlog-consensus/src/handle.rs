//! The public handles of a node.

use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{oneshot, watch};

use crate::machine_host::MachineHost;
use crate::message::Command;
use crate::node::{Node, Phase, run_blocking};
use crate::proposals::{ProposalResult, check_payload_size, enqueue_proposal};
use crate::records::{get_index_or_zero, get_node_index};
use crate::recovery::{Doubt, StationView, check_unsealed, inspect_disk};
use crate::replica::RunningReplica;
use crate::{
    ConsensusConfig, ConsensusError, Health, Member, Network, NodeIndex, PayloadFilter, Priority,
    ReadBarrier, Role, StateMachine, Status, barrier, commands, compaction, dispatch, membership,
    supervisor,
};

/// Resolves once the proposal is applied locally. Dropping it does not cancel the proposal.
pub struct PendingProposal<Output> {
    receiver: Result<oneshot::Receiver<ProposalResult>, ConsensusError>,
    output_type: PhantomData<fn() -> Output>,
}

impl<Output: 'static> Future for PendingProposal<Output> {
    type Output = Result<Output, ConsensusError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let receiver = self.receiver.as_mut().map_err(|error| error.clone())?;
        let output = ready!(Pin::new(receiver).poll(context))
            .unwrap_or(Err(ConsensusError::OutcomeUnknown))?;
        Poll::Ready(Ok(*output.downcast().expect("a Proposer has the type of its state machine")))
    }
}

/// The write handle of a replica.
pub struct Proposer<M: StateMachine> {
    consensus: Consensus,
    machine_type: PhantomData<fn() -> M>,
}

impl<M: StateMachine> Clone for Proposer<M> {
    fn clone(&self) -> Self {
        Self { consensus: self.consensus.clone(), machine_type: PhantomData }
    }
}

impl<M: StateMachine> Proposer<M> {
    /// Queues `payload` on the leader without blocking. Proposals enter the log in call order.
    pub fn propose(
        &self,
        payload: Bytes,
        priority: Priority,
        context: M::Context,
    ) -> PendingProposal<M::Output> {
        self.enqueue_payload(payload, priority, context, true)
    }

    /// Like [`Self::propose`], but leaves station time as it is, also if the clocks are ahead.
    pub fn propose_without_time(
        &self,
        payload: Bytes,
        priority: Priority,
        context: M::Context,
    ) -> PendingProposal<M::Output> {
        self.enqueue_payload(payload, priority, context, false)
    }

    fn enqueue_payload(
        &self,
        payload: Bytes,
        priority: Priority,
        context: M::Context,
        advances_time: bool,
    ) -> PendingProposal<M::Output> {
        let running = self.consensus.get_running();
        let receiver = running.and_then(|running| {
            enqueue_proposal(&running.replica, payload, priority, Box::new(context), advances_time)
        });
        PendingProposal { receiver, output_type: PhantomData }
    }
}

/// The handle of a replica. The replica runs until [`Consensus::shut_down`] or a storage failure.
#[derive(Clone)]
pub struct Consensus {
    node: Arc<Node>,
}

impl Consensus {
    /// Reads the log and starts the replica. It does not wait for a leader.
    pub async fn start<M: StateMachine>(
        config: ConsensusConfig,
        network: Arc<dyn Network>,
        state_machine: M,
    ) -> Result<(Self, Proposer<M>), ConsensusError> {
        config.check_intervals()?;
        let open = move || {
            config.disk.create_directory(&config.directory)?;
            check_unsealed(&config)?;
            let doubts = config.is_restored.then_some(Doubt::Stale).into_iter().collect();
            let machine = MachineHost::new(state_machine, config.disk.clone())?;
            let node = Arc::new(Node::new(config, network, machine));
            inspect_disk(&node, doubts).map(|inspection| (node, inspection))
        };
        let (node, inspection) = run_blocking(open).await?;
        tokio::spawn(supervisor::supervise_node(Arc::clone(&node), inspection));
        let consensus = Self { node };
        Ok((consensus.clone(), Proposer { consensus, machine_type: PhantomData }))
    }

    fn get_running(&self) -> Result<Arc<RunningReplica>, ConsensusError> {
        self.node.get_running().ok_or_else(|| match self.node.get_health().role {
            Role::Stopped => ConsensusError::Stopped,
            _ => ConsensusError::NoQuorum,
        })
    }

    /// Processes a message from the sibling `sender`, without blocking. Call it within the runtime.
    pub fn handle_message(&self, sender: NodeIndex, message: Bytes) {
        dispatch::dispatch_message(&self.node, sender, &message);
    }

    /// Waits until the local state reflects everything applied anywhere before this future was
    /// first polled. Concurrent calls share one round of messages. Fails after 2 s without a quorum.
    pub async fn wait_for_read_barrier(&self) -> Result<ReadBarrier, ConsensusError> {
        barrier::wait_for_barrier(&self.get_running()?.replica, None).await
    }

    /// Like [`Self::wait_for_read_barrier`], but proposals whose payload satisfies `is_irrelevant`
    /// may still be unapplied on return.
    pub async fn wait_for_filtered_barrier(
        &self,
        is_irrelevant: PayloadFilter,
    ) -> Result<ReadBarrier, ConsensusError> {
        barrier::wait_for_barrier(&self.get_running()?.replica, Some(is_irrelevant)).await
    }

    /// Returns the highest time that a majority of clocks has reached, or `None` while no quorum is
    /// reachable. Unlike station time, it follows every jump of the clocks.
    pub fn compute_agreed_time(&self) -> Option<u64> {
        Some(self.node.get_running()?.replica.compute_agreed_time()).filter(|time_ms| *time_ms > 0)
    }

    /// While station time ignores a jump of the clocks, returns a time between the two. Station time
    /// needs a day to reach it.
    pub fn find_first_ignored_time(&self) -> Option<u64> {
        let time_ms = self.node.get_running()?.replica.compute_proposal_time();
        self.node.jump_filter.lock().find_first_ignored_time(time_ms).filter(|_| time_ms > 0)
    }

    /// Returns bounds on the present time that one wrong clock of a minority cannot falsify, or `None`
    /// while no quorum is reachable. The upper one is not below station time.
    pub fn compute_time_bounds(&self) -> Option<RangeInclusive<u64>> {
        let (min_time_ms, max_time_ms) = self.compute_clock_bounds()?.into_inner();
        Some(min_time_ms..=max_time_ms.max(self.node.machine.get_applied().time_ms))
    }

    /// Like [`Self::compute_time_bounds`], but the upper bound follows clocks that are set back.
    pub fn compute_clock_bounds(&self) -> Option<RangeInclusive<u64>> {
        let replica = &self.node.get_running()?.replica;
        let min_time_ms = Some(replica.compute_proposal_time()).filter(|time_ms| *time_ms > 0)?;
        let (membership, own_time_ms) =
            (replica.get_membership(), self.node.config.clock.get_time_ms());
        let limit_ms =
            replica.peers.compute_time_limit(&membership, replica.raft_id, own_time_ms)?;
        Some(min_time_ms..=limit_ms.max(min_time_ms))
    }

    /// Returns the role, leader and term.
    pub fn get_health(&self) -> Health {
        self.node.get_health()
    }

    /// Subscribes to changes of role, leader and term.
    pub fn watch_health(&self) -> watch::Receiver<Health> {
        self.node.health.subscribe()
    }

    /// Fails as a proposal of `byte_count` bytes would, if the station has no disk space for it.
    pub fn check_disk_space(
        &self,
        priority: Priority,
        byte_count: usize,
    ) -> Result<(), ConsensusError> {
        crate::proposals::check_disk_space(&self.get_running()?.replica, priority, byte_count)
    }

    /// Returns whether this replica's disk is full and its leader's is not, so that the leader can
    /// append entries that this replica cannot store.
    pub fn is_full_behind_leader(&self) -> bool {
        self.node.is_disk_full()
            && self.node.get_running().is_some_and(|running| {
                let replica = &running.replica;
                replica.get_ballot().is_some_and(|ballot| replica.peers.is_writable(ballot.leader))
            })
    }

    /// Returns whether this node leads, and `node_index` is a member neither in its log nor in its
    /// applied state. A removal that is only in the log can still be lost.
    pub fn is_removal_committed(&self, node_index: NodeIndex) -> bool {
        let (status, applied) = (self.get_status(), self.node.machine.get_applied());
        status.health.is_leader()
            && !status.has_member(node_index)
            && applied.membership.list_ids_of_node(node_index).next().is_none()
    }

    /// Sets the check that precedes a leadership without a voter that has been silent since a restart.
    /// Call it once, before the node can reach a sibling.
    pub fn set_rollback_check(&self, check: crate::RollbackCheck) {
        self.node.rollback_check.get_or_init(|| check);
    }

    /// Returns the replica's state for operators and metrics.
    pub fn get_status(&self) -> Status {
        let node = &self.node;
        let applied = node.machine.get_applied();
        let health = node.get_health();
        let is_election_pending = health.leader.is_none()
            && StationView::new(node.config.node_index, &node.collect_reports())
                .is_none_or(|view| view.has_running_quorum());
        let mut status = Status {
            node_index: node.config.node_index,
            health,
            recovery_reason: *node.recovery_reason.lock(),
            needs_forced_recovery: node.needs_forced_recovery.load(Ordering::Relaxed),
            is_election_pending,
            failure: node.requests.lock().failure.clone(),
            applied_index: get_index_or_zero(applied.last),
            checkpoint_index: get_index_or_zero(node.machine.get_checkpoint().last),
            time_ms: applied.time_ms,
            ignored_clock_jump_ms: node.jump_filter.lock().ignored_jump_ms,
            is_disk_full: node.is_disk_full(),
            ..Status::default()
        };
        match node.get_phase() {
            Phase::Offline => {}
            Phase::Recovering(report) => {
                status.raft_id = report.raft_id;
                status.last_log_index = get_index_or_zero(report.usable_last);
            }
            Phase::Running(running) => add_replica_status(&mut status, &running),
        }
        status
    }

    /// Makes a leader defer none of the entries that it has applied, for a caller that waits until
    /// every member has stored them.
    pub fn expedite_replication(&self) {
        let Some(running) = self.node.get_running() else { return };
        let (replica, applied) = (&running.replica, self.node.machine.get_applied());
        let (membership, commit_index) =
            (replica.get_membership(), get_index_or_zero(applied.last));
        replica.step_raft(|core| {
            membership.members.iter().for_each(|id| core.expedite_through(*id, commit_index))
        });
    }

    /// Reports damage with which the state machine cannot continue, which starts recovery.
    pub fn report_corruption(&self, description: &str) {
        self.node.report_doubt(Doubt::CorruptState, description);
    }

    /// Reports a failed operation on the state machine's files, which stops the node.
    pub fn report_storage_failure(&self, description: &str) {
        self.node.report_failure(description.to_owned());
    }

    /// Reports damage that failed only a read. The node recovers once the station has a quorum
    /// without it, and a sibling has verified its own state.
    pub fn report_read_damage(&self) {
        if let Some(running) = self.node.get_running() {
            running.replica.damage_check.lock().is_damaged = true;
        }
    }

    /// Writes a checkpoint and removes the entries that it covers from this node's log.
    pub async fn compact_log(&self) -> Result<(), ConsensusError> {
        let running = self.get_running()?;
        Ok(compaction::compact_log(&running.replica).await?)
    }

    /// Adds `node_index` as a learner. It becomes a voter once it has started empty and caught up.
    pub async fn add_node(&self, node_index: NodeIndex) -> Result<(), ConsensusError> {
        commands::route_command(&self.node, Command::AddNode(node_index)).await
    }

    /// Removes the node `node_index` from the station.
    pub async fn remove_node(&self, node_index: NodeIndex) -> Result<(), ConsensusError> {
        commands::route_command(&self.node, Command::RemoveNode(node_index)).await
    }

    /// Hands leadership to the most current other voter, if this node leads.
    pub async fn transfer_leadership(&self) -> Result<(), ConsensusError> {
        membership::transfer_leadership(&*self.get_running()?).await
    }

    /// Like [`Self::transfer_leadership`], to one of `node_indexes`. A node with a full disk qualifies
    /// only while no quorum is writable.
    pub async fn transfer_leadership_among(
        &self,
        node_indexes: &[NodeIndex],
    ) -> Result<(), ConsensusError> {
        membership::transfer_leadership_among(&*self.get_running()?, node_indexes).await
    }

    /// Restarts a station that may have lost commits, from the longest log among `voters`, which
    /// must all be running. `first_payload` is applied before any new proposal.
    pub async fn force_recovery(
        &self,
        voters: &[NodeIndex],
        first_payload: Option<Bytes>,
    ) -> Result<(), ConsensusError> {
        first_payload.as_ref().map(check_payload_size).transpose()?;
        // A node that has just started reports only once it has inspected its disk.
        const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
        const POLL_INTERVAL: Duration = Duration::from_millis(20);
        let lacks_report = || {
            let reports = self.node.collect_reports();
            self.get_health().leader.is_none()
                && voters.iter().any(|voter| !reports.contains_key(voter))
        };
        let deadline = tokio::time::Instant::now() + REPORT_TIMEOUT;
        while lacks_report() && tokio::time::Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let voters = voters.iter().copied().collect();
        commands::route_command(&self.node, Command::ForceRecovery { voters, first_payload }).await
    }

    /// Waits until the replica stops. An error is a storage failure: the process must exit.
    pub async fn wait_until_stopped(&self) -> Result<(), ConsensusError> {
        // The node owns the sender, so the channel stays open.
        let _ = self.watch_health().wait_for(|health| health.role == Role::Stopped).await;
        self.node
            .requests
            .lock()
            .failure
            .clone()
            .map_or(Ok(()), |failure| Err(ConsensusError::Storage(failure)))
    }

    /// Transfers leadership, writes a checkpoint and stops the replica.
    pub async fn shut_down(&self) {
        if let Err(error) = self.transfer_leadership().await {
            tracing::debug!(%error, "stopping without a leadership transfer");
        }
        self.node.submit_request(|requests| requests.is_shutdown_requested = true);
        // The supervisor has logged any failure.
        let _ = self.wait_until_stopped().await;
    }
}

fn add_replica_status(status: &mut Status, running: &RunningReplica) {
    let replica = &running.replica;
    let membership = replica.get_membership();
    let describe_member = |&raft_id| Member {
        node_index: get_node_index(raft_id),
        raft_id,
        is_voter: membership.is_voter(raft_id),
        matched_index: replica.raft.get_matched_index(raft_id),
    };
    status.raft_id = replica.raft_id;
    status.members = membership.members.iter().map(describe_member).collect();
    status.members.sort_by_key(|member| member.node_index);
    status.last_log_index = get_index_or_zero(replica.get_history_end());
    status.log_bytes = replica.wal.get_total_bytes();
    status.fsync_count = replica.wal.get_fsync_count();
    status.read_round_count = replica.barriers.round_count.load(Ordering::Relaxed);
}
