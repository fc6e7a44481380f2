//! The state that lasts as long as the process, across the Raft replicas that recoveries create.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, Semaphore, watch};

use crate::clock_jumps::JumpFilter;
use crate::machine_host::MachineHost;
use crate::message::{Body, Header, Message, NO_RESPONSE};
use crate::peers::CONTACT_TIMEOUT;
use crate::records::RaftId;
use crate::recovery::{Doubt, PreservationState, Report, SeedPlan};
use crate::replica::RunningReplica;
use crate::responses::ResponseRouter;
use crate::{ConsensusConfig, Health, Network, NodeIndex, RecoveryReason};

const MAX_CONCURRENT_COMMANDS: usize = 8;
/// Erasures leave half of the reserved disk space to removals and revocations, up to this.
const MIN_ERASURE_FREE_BYTES: u64 = 32 << 20;
/// Removals leave this fraction of that space to revocations.
const REVOCATION_SPACE_DIVISOR: u64 = 4;

#[derive(Clone, Default)]
pub(crate) enum Phase {
    /// The node is loading or replacing its files, or has stopped. It ignores all messages.
    #[default]
    Offline,
    /// The node has no Raft replica, and offers this report to its siblings.
    Recovering(Arc<Report>),
    Running(Arc<RunningReplica>),
}

/// What other tasks ask of the supervisor.
#[derive(Default)]
pub(crate) struct Requests {
    pub is_shutdown_requested: bool,
    pub failure: Option<String>,
    pub doubts: Vec<Doubt>,
    pub seed_plan: Option<SeedPlan>,
}

pub(crate) struct Node {
    pub config: ConsensusConfig,
    pub network: Arc<dyn Network>,
    pub machine: MachineHost,
    pub responses: Arc<ResponseRouter>,
    pub health: watch::Sender<Health>,
    /// Makes the supervisor evaluate the node's state before its next tick.
    pub supervisor_wakeup: Notify,
    pub requests: Mutex<Requests>,
    pub command_permits: Arc<Semaphore>,
    pub recovery_reason: Mutex<Option<RecoveryReason>>,
    pub needs_forced_recovery: AtomicBool,
    pub jump_filter: Mutex<JumpFilter>,
    pub preservation: Mutex<PreservationState>,
    pub rollback_check: std::sync::OnceLock<crate::RollbackCheck>,
    /// When a measurement last found free disk space.
    pub last_writable_time: Mutex<Option<Instant>>,
    is_disk_full: AtomicBool,
    is_file_system_full: AtomicBool,
    is_reserve_low: AtomicBool,
    is_reserve_exhausted: AtomicBool,
    phase: RwLock<Phase>,
    reports: Mutex<BTreeMap<NodeIndex, (Instant, Report)>>,
}

impl Node {
    pub fn new(config: ConsensusConfig, network: Arc<dyn Network>, machine: MachineHost) -> Self {
        Self {
            config,
            rollback_check: Default::default(),
            network,
            machine,
            responses: ResponseRouter::new(),
            health: watch::Sender::default(),
            supervisor_wakeup: Notify::new(),
            requests: Mutex::default(),
            command_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_COMMANDS)),
            recovery_reason: Mutex::default(),
            needs_forced_recovery: AtomicBool::new(false),
            jump_filter: Mutex::default(),
            preservation: Mutex::default(),
            last_writable_time: Mutex::default(),
            is_disk_full: AtomicBool::new(false),
            is_file_system_full: AtomicBool::new(false),
            is_reserve_low: AtomicBool::new(false),
            is_reserve_exhausted: AtomicBool::new(false),
            phase: RwLock::default(),
            reports: Mutex::default(),
        }
    }

    pub fn get_phase(&self) -> Phase {
        self.phase.read().clone()
    }

    pub fn set_phase(&self, phase: Phase) {
        let previous = std::mem::replace(&mut *self.phase.write(), phase);
        // Dropping a replica joins its log's thread, which may be waiting for that lock.
        drop(previous);
        self.reports.lock().clear();
        self.needs_forced_recovery.store(false, Ordering::Relaxed);
    }

    pub fn get_running(&self) -> Option<Arc<RunningReplica>> {
        match self.get_phase() {
            Phase::Running(running) if !running.replica.is_halted() => Some(running),
            _ => None,
        }
    }

    pub fn get_health(&self) -> Health {
        *self.health.borrow()
    }

    pub fn publish_health(&self, health: Health) {
        if self.health.send_if_modified(|current| std::mem::replace(current, health) != health) {
            tracing::info!(role = ?health.role, leader = ?health.leader, term = health.term, "replica state changed");
        }
    }

    pub fn submit_request(&self, update: impl FnOnce(&mut Requests)) {
        update(&mut self.requests.lock());
        self.supervisor_wakeup.notify_one();
    }

    /// Halts the replica at once and has the supervisor start recovery.
    pub fn report_doubt(&self, doubt: Doubt, description: &str) {
        self.submit_request(|requests| {
            if !requests.doubts.contains(&doubt) {
                tracing::warn!(?doubt, description, "the replica gives up its Raft id");
                requests.doubts.push(doubt);
            }
        });
        self.halt_replica();
    }

    /// Halts the replica at once and has the supervisor stop the node.
    pub fn report_failure(&self, description: String) {
        self.submit_request(|requests| _ = requests.failure.get_or_insert(description));
        self.halt_replica();
    }

    fn halt_replica(&self) {
        if let Some(running) = self.get_running() {
            running.replica.halt();
        }
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full.load(Ordering::Relaxed) || self.config.disk.get_budget().is_exhausted()
    }

    /// Returns whether the file system has less than `reserved_disk_bytes` free.
    pub fn is_file_system_full(&self) -> bool {
        self.is_file_system_full.load(Ordering::Relaxed)
    }

    /// Returns whether the file system has only the space that is reserved for removals and revocations.
    pub fn is_reserve_low(&self) -> bool {
        self.is_reserve_low.load(Ordering::Relaxed)
    }

    /// Returns whether the file system has only the space that is reserved for revocations.
    pub fn is_reserve_exhausted(&self) -> bool {
        self.is_reserve_exhausted.load(Ordering::Relaxed)
    }

    pub fn measure_disk_space(&self, is_log_out_of_space: bool) {
        let ConsensusConfig { directory, disk, reserved_disk_bytes, .. } = &self.config;
        let free_bytes = rustix::fs::statvfs(directory)
            .map_or(u64::MAX, |usage| usage.f_bavail.saturating_mul(usage.f_frsize));
        let min_free_bytes = MIN_ERASURE_FREE_BYTES.min(*reserved_disk_bytes / 2);
        let is_reserve_exhausted = is_log_out_of_space
            || free_bytes < min_free_bytes / REVOCATION_SPACE_DIVISOR
            || disk.get_faults().is_full;
        self.is_reserve_exhausted.store(is_reserve_exhausted, Ordering::Relaxed);
        let is_reserve_low = is_reserve_exhausted || free_bytes < min_free_bytes;
        self.is_reserve_low.store(is_reserve_low, Ordering::Relaxed);
        let is_file_system_full = is_reserve_low || free_bytes < *reserved_disk_bytes;
        self.is_file_system_full.store(is_file_system_full, Ordering::Relaxed);
        let is_full = is_file_system_full || disk.get_budget().is_exhausted();
        if !is_full {
            *self.last_writable_time.lock() = Some(Instant::now());
        }
        if self.is_disk_full.swap(is_full, Ordering::Relaxed) != is_full {
            tracing::warn!(is_full, "free disk space crossed the reserve");
        }
    }

    pub fn send_message(&self, target: NodeIndex, message: &Message) -> bool {
        self.network.send_message(target, message.get_class(), message.encode())
    }

    pub fn get_own_report(&self) -> Option<Report> {
        match self.get_phase() {
            Phase::Recovering(report) => Some(Report::clone(&report)),
            _ => Some(Report::describe_replica(&self.get_running()?.replica)),
        }
    }

    /// Sends this node's report to `target`, whose Raft id is `target_id`, or zero if unknown.
    pub fn send_report(&self, target: NodeIndex, target_id: RaftId, needs_reply: bool) {
        let Some(report) = self.get_own_report() else { return };
        let header = self
            .get_running()
            .map_or_else(Header::default, |running| running.replica.create_header(target_id));
        let body = Body::Report { report: Box::new(report), needs_reply };
        self.send_message(target, &Message { header, request_id: NO_RESPONSE, body });
    }

    pub fn record_report(&self, sender: NodeIndex, report: Report) {
        self.reports.lock().insert(sender, (Instant::now(), report));
        self.supervisor_wakeup.notify_one();
    }

    /// Returns this node's report and the recent ones of its siblings.
    pub fn collect_reports(&self) -> BTreeMap<NodeIndex, Report> {
        let own_report = self.get_own_report().map(|report| (self.config.node_index, report));
        let mut reports = self.reports.lock();
        reports.retain(|_, (received_at, _)| received_at.elapsed() < CONTACT_TIMEOUT);
        reports
            .iter()
            .map(|(sender, (_, report))| (*sender, report.clone()))
            .chain(own_report)
            .collect()
    }
}

/// Runs `operation` on a blocking thread.
pub(crate) async fn run_blocking<T, E>(
    operation: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, E>
where
    T: Send + 'static,
    E: From<io::Error> + Send + 'static,
{
    tokio::task::spawn_blocking(operation).await.map_err(io::Error::other)?
}
