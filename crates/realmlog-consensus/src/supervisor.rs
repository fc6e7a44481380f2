//! The task that moves a node between running a replica and recovering, and publishes its health.

use std::io;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;

use crate::failover::LeaderLinkMonitor;
use crate::node::{Node, Phase, run_blocking};
use crate::records::{Lineage, RaftId, get_node_index};
use crate::recovery::{self, Decision, Doubt, Inspection, Report, SeedPlan, StationView};
use crate::replica::{Replica, RunningReplica};
use crate::wal::LoadedLog;
use crate::{Health, NodeIndex, Role, StateMachineError, membership};

const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A new phase ticks faster for [`SETTLING_TIME`], and starts no recovery of a majority until then.
const INITIAL_TICK_INTERVAL: Duration = Duration::from_millis(40);
const SETTLING_TIME: Duration = Duration::from_secs(3);
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What ends a phase.
enum Transition {
    Stop,
    /// Inspect the disk again, with the doubts that were reported.
    Inspect,
    Join(RaftId, Lineage),
    Seed(SeedPlan),
}

/// Marks the node as stopped when the supervisor ends, even if its task is dropped.
struct StopGuard(Arc<Node>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.set_phase(Phase::Offline);
        self.0.publish_health(Health { role: Role::Stopped, ..Health::default() });
    }
}

/// Runs the node, starting from the first `inspection`, until it is shut down or its disk fails.
pub(crate) async fn supervise_node(node: Arc<Node>, inspection: Inspection) {
    let _guard = StopGuard(Arc::clone(&node));
    let mut inspection = Some(inspection);
    loop {
        match run_phase(&node, inspection.take()).await {
            Ok(true) => {}
            Ok(false) => break,
            Err(StateMachineError::Corrupt(description)) => {
                node.report_doubt(Doubt::CorruptState, &description)
            }
            Err(StateMachineError::LostCommit(description)) => {
                node.report_doubt(Doubt::LostCommit, &description)
            }
            Err(StateMachineError::Io(error))
                if realmlog_store::is_out_of_space(&error)
                    && !node.requests.lock().is_shutdown_requested =>
            {
                tracing::warn!(%error, "the replica waits for disk space");
                tokio::time::sleep(FULL_DISK_RETRY_INTERVAL).await;
            }
            Err(error) => {
                node.report_failure(match error {
                    StateMachineError::Io(error) => error.to_string(),
                    error => error.to_string(),
                });
                break;
            }
        }
    }
    finish_machine(node).await;
}

/// Writes a last checkpoint if the state is sound, and in any case waits for blocking operations.
async fn finish_machine(node: Arc<Node>) {
    let failure = node.requests.lock().failure.clone();
    if let Some(failure) = &failure {
        tracing::error!(failure, "the replica stops");
    }
    let finish = move || {
        if failure.is_none() {
            node.machine.write_checkpoint()
        } else {
            node.machine.check_consistency()
        }
    };
    if let Err(error) = run_blocking(finish).await {
        tracing::warn!(%error, "stopped without a final checkpoint");
    }
}

/// Runs one phase and prepares the disk for the next. Returns false if the node must stop.
async fn run_phase(
    node: &Arc<Node>,
    inspection: Option<Inspection>,
) -> Result<bool, StateMachineError> {
    let is_first_phase = inspection.is_some();
    let inspection = match inspection {
        Some(inspection) => inspection,
        None => inspect_disk(node).await?,
    };
    if inspection.doubts.contains(&Doubt::LostCommit) && !node.config.is_restored {
        return Err(io::Error::other(recovery::LOST_COMMIT_MESSAGE).into());
    }
    let transition = match inspection.recovery_reason {
        None if is_first_phase
            && let Some(transition) = await_unknown_siblings(node, &inspection).await =>
        {
            transition
        }
        None => run_replica(node, inspection.log).await?,
        Some(_) => await_recovery(node, inspection).await,
    };
    let blocking_node = Arc::clone(node);
    match transition {
        Transition::Stop => return Ok(false),
        Transition::Inspect => {}
        Transition::Join(raft_id, lineage) => {
            tracing::info!(raft_id, "joining the station with an empty log");
            let inspection = inspect_disk(node).await?;
            let join =
                move || recovery::create_empty_log(&blocking_node, &inspection, raft_id, lineage);
            run_blocking(join).await?;
            // Reports of corruption concern the data that was just discarded.
            node.requests.lock().doubts.clear();
        }
        Transition::Seed(mut plan) => {
            tracing::info!(
                generation = plan.lineage.generation,
                "starting a lineage from this node's log"
            );
            let inspection = inspect_disk(node).await?;
            if inspection.is_state_usable {
                recovery::repair_seed(node, &mut plan).await?;
            }
            run_blocking(move || recovery::create_seed_log(&blocking_node, &inspection, plan))
                .await?;
        }
    }
    // A plan that is still queued was made from the state before this transition.
    node.requests.lock().seed_plan = None;
    Ok(true)
}

async fn inspect_disk(node: &Arc<Node>) -> io::Result<Inspection> {
    let doubts = take(&mut node.requests.lock().doubts);
    let (blocking_node, new_doubts) = (Arc::clone(node), doubts.clone());
    let result = run_blocking(move || recovery::inspect_disk(&blocking_node, new_doubts)).await;
    result.inspect_err(|_| node.requests.lock().doubts.extend(doubts))
}

/// Doubts precede a shutdown, so that they are recorded before the process ends.
fn take_requested_transition(node: &Node) -> Option<Transition> {
    let mut requests = node.requests.lock();
    if requests.failure.is_some() {
        Some(Transition::Stop)
    } else if !requests.doubts.is_empty() {
        Some(Transition::Inspect)
    } else if requests.is_shutdown_requested {
        Some(Transition::Stop)
    } else {
        requests.seed_plan.take().map(Transition::Seed)
    }
}

/// The timing of one phase.
struct Ticker {
    started_at: Instant,
    next_tick_at: Instant,
}

impl Ticker {
    fn new() -> Self {
        Self { started_at: Instant::now(), next_tick_at: Instant::now() }
    }

    fn is_settled(&self) -> bool {
        self.started_at.elapsed() >= SETTLING_TIME
    }

    /// Waits for the next tick or an earlier wake-up, and returns whether a tick is due.
    async fn wait_for_event(&mut self, node: &Node) -> bool {
        let _ =
            tokio::time::timeout_at(self.next_tick_at.into(), node.supervisor_wakeup.notified())
                .await;
        let now = Instant::now();
        let is_tick = now >= self.next_tick_at;
        if is_tick {
            self.next_tick_at =
                now + if self.is_settled() { TICK_INTERVAL } else { INITIAL_TICK_INTERVAL };
        }
        is_tick
    }
}

/// A sole voter needs no sibling to commit, so a log from before the station grew would fork it. The
/// siblings that such a log does not know get [`SETTLING_TIME`] to dial this node.
async fn await_unknown_siblings(node: &Node, inspection: &Inspection) -> Option<Transition> {
    let own = Report::describe_disk(&node.config, inspection);
    let is_sole_voter = own.membership.has_quorum(|id| id == inspection.log.state.raft_id);
    let mut ticker = Ticker::new();
    while is_sole_voter && !ticker.is_settled() {
        ticker.wait_for_event(node).await;
        let reports = node.collect_reports();
        if let Some((index, doubt)) =
            recovery::find_later_membership(node.config.node_index, &own, &reports)
        {
            node.report_doubt(doubt, &describe_later_membership(index));
        }
        if let Some(transition) = take_requested_transition(node) {
            return Some(transition);
        }
    }
    None
}

fn describe_later_membership(index: NodeIndex) -> String {
    format!(
        "node {index} has a later membership than this node, which is the only voter in its own"
    )
}

/// Halts a sole voter that has committed while its station had other voters.
fn check_sole_voter(replica: &Replica) {
    let node = &replica.node;
    if replica.is_sole_voter()
        && let Some((index, _)) = recovery::find_later_membership(
            node.config.node_index,
            &Report::describe_replica(replica),
            &node.collect_reports(),
        )
    {
        node.report_doubt(Doubt::LostCommit, &describe_later_membership(index));
    }
}

async fn await_recovery(node: &Node, inspection: Inspection) -> Transition {
    tracing::info!(reason = ?inspection.recovery_reason, "waiting to join the station under a new Raft id");
    *node.recovery_reason.lock() = inspection.recovery_reason;
    node.set_phase(Phase::Recovering(Arc::new(Report::describe_disk(&node.config, &inspection))));
    let mut ticker = Ticker::new();
    let transition = loop {
        if ticker.wait_for_event(node).await {
            node.measure_disk_space(false);
            node.network
                .list_siblings()
                .into_iter()
                .for_each(|sibling| node.send_report(sibling, 0, true));
        }
        // A repeated doubt must not change the offered id while the leader adds it.
        node.requests.lock().doubts.retain(|doubt| match doubt {
            Doubt::CorruptState => inspection.is_state_usable,
            _ => !inspection.doubts.contains(doubt),
        });
        if let Some(transition) =
            take_requested_transition(node).or_else(|| decide_without_leader(node, &ticker))
        {
            break transition;
        }
    };
    node.set_phase(Phase::Offline);
    transition
}

fn decide_without_leader(node: &Node, ticker: &Ticker) -> Option<Transition> {
    let reports = node.collect_reports();
    let init_voters = recovery::read_init_marker(&node.config);
    let view = StationView::new(node.config.node_index, &reports)?;
    let decision =
        view.decide(init_voters.as_ref(), &node.network.list_siblings(), ticker.is_settled());
    let needs_operator = decision == Decision::WaitForOperator;
    if !node.needs_forced_recovery.swap(needs_operator, Ordering::Relaxed) && needs_operator {
        tracing::error!(
            "commits may be missing from a majority's disks; the station needs a forced recovery"
        );
    }
    match decision {
        Decision::Wait | Decision::WaitForOperator => None,
        Decision::Join(raft_id, lineage) => Some(Transition::Join(raft_id, lineage)),
        Decision::Seed(plan) => Some(Transition::Seed(plan)),
        Decision::Retire => {
            node.report_doubt(
                Doubt::Removed,
                "the leader's membership does not contain this Raft id",
            );
            Some(Transition::Inspect)
        }
    }
}

async fn run_replica(node: &Arc<Node>, log: LoadedLog) -> io::Result<Transition> {
    node.measure_disk_space(false);
    let running = match RunningReplica::start(node, log).await {
        Ok(running) => Arc::new(running),
        Err(error) => return take_requested_transition(node).ok_or(error),
    };
    node.set_phase(Phase::Running(Arc::clone(&running)));

    let monitor = Monitor {
        running: Arc::clone(&running),
        ticker: Ticker::new(),
        leader_link: LeaderLinkMonitor::default(),
        maintenance: JoinSet::new(),
        needs_first_election: running.replica.get_membership().is_seed()
            && running.replica.wal.read_state(|state| state.committed.is_none()),
        has_init_marker: true,
    };
    let transition = monitor.run().await;
    node.set_phase(Phase::Offline);
    node.publish_health(Health::default());
    running.stop().await?;
    Ok(transition)
}

/// Supervises one running replica.
struct Monitor {
    running: Arc<RunningReplica>,
    ticker: Ticker,
    leader_link: LeaderLinkMonitor,
    /// At most one membership change or leadership transfer.
    maintenance: JoinSet<()>,
    needs_first_election: bool,
    has_init_marker: bool,
}

impl Monitor {
    async fn run(mut self) -> Transition {
        let replica = Arc::clone(&self.running.replica);
        let node = &replica.node;
        loop {
            let is_tick = self.ticker.wait_for_event(node).await;
            if let Some(transition) = take_requested_transition(node) {
                return transition;
            }
            let health = update_health(&replica);
            self.remove_init_marker_after_commit();
            if is_tick {
                node.measure_disk_space(replica.wal.is_out_of_space());
                replica.update_confirmation();
                request_reports(&replica, health);
                check_sole_voter(&replica);
                recovery::request_state_verdicts(&replica);
                // Every replica follows the clocks, so that a new leader knows of a jump too.
                replica.compute_proposal_time();
                if self.leader_link.report_disconnection(&replica) && health.leader.is_some() {
                    self.ticker.next_tick_at = Instant::now() + INITIAL_TICK_INTERVAL;
                }
            }
            if replica.is_leading_quorum() {
                self.start_maintenance();
            } else if health.leader.is_none() {
                self.start_first_election();
                if let Some(transition) = decide_without_leader(node, &self.ticker) {
                    return transition;
                }
            }
        }
    }

    fn remove_init_marker_after_commit(&mut self) {
        let (replica, node) = (&self.running.replica, &self.running.replica.node);
        if self.has_init_marker && node.machine.get_applied().last.is_some() {
            self.has_init_marker = recovery::remove_init_marker(&node.config).is_err();
            // The creation of a station is not a recovery.
            let membership = node.machine.get_applied().membership;
            if replica.lineage.generation == 1
                && membership.is_seed()
                && membership.is_voter(replica.raft_id)
            {
                *node.recovery_reason.lock() = None;
            }
        }
    }

    /// Saves a seed the election timeout.
    fn start_first_election(&mut self) {
        if self.needs_first_election && self.running.replica.has_reachable_quorum() {
            self.needs_first_election = false;
            let replica = &self.running.replica;
            replica.step_raft(|core| core.start_election(replica));
        }
    }

    fn start_maintenance(&mut self) {
        self.maintenance.try_join_next();
        if !self.maintenance.is_empty() || !membership::needs_maintenance(&self.running) {
            return;
        }
        let running = Arc::clone(&self.running);
        self.maintenance.spawn(async move {
            if let Err(error) = membership::maintain_station(&running).await {
                tracing::info!(%error, "a membership change or leadership transfer will be retried");
                tokio::time::sleep(TICK_INTERVAL).await;
            }
        });
    }
}

fn update_health(replica: &Replica) -> Health {
    let (previous, health) = (replica.node.get_health(), replica.compute_health());
    replica.node.publish_health(health);
    if previous.is_leader() && health != previous {
        replica.proposals.abandon_all();
    }
    health
}

/// Asks the members that are silent, which also makes followers exchange staleness counters. A
/// replica without a leader asks every sibling.
fn request_reports(replica: &Replica, health: Health) {
    let (node, membership) = (&replica.node, replica.get_membership());
    let asks_all = health.leader.is_none() || !replica.is_confirmed();
    for &id in membership.members.iter().filter(|id| get_node_index(**id) != node.config.node_index)
    {
        if asks_all || !replica.peers.is_reachable(id) {
            node.send_report(get_node_index(id), id, true);
        }
    }
    if asks_all {
        let is_unknown =
            |sibling: &NodeIndex| membership.list_ids_of_node(*sibling).next().is_none();
        node.network
            .list_siblings()
            .into_iter()
            .filter(is_unknown)
            .for_each(|sibling| node.send_report(sibling, 0, true));
    }
}
