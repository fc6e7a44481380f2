//! One Raft replica: the state that lasts as long as one Raft id is in use by this process.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::apply_queue::{ApplyQueue, run_apply_loop};
use crate::barrier::{self, BarrierQueue};
use crate::catch_up_guard::CatchUpGuard;
use crate::clock_jumps::get_uptime_ms;
use crate::damage_handovers::HandoverCounts;
use crate::disk_room::{CommitStall, UnappliedRoom};
use crate::failover::DisconnectionReports;
use crate::machine_host::MachineHost;
use crate::message::{AppendRequest, Body, Header, Message, NO_RESPONSE, Response};
use crate::node::{Node, run_blocking};
use crate::peers::{CONTACT_TIMEOUT, PeerTable};
use crate::planted_bug::PlantedBug;
use crate::proposals::ProposalQueue;
use crate::raft::{LogPins, RaftDriver, run_driver};
use crate::records::{
    Ballot, Entry, Lineage, LogId, Membership, RaftId, get_index_or_zero, get_next_index,
    get_node_index,
};
use crate::recovery::{self, DamageCheck, Doubt, StateVerification};
use crate::rollback_check::{CheckProgress, run_rollback_checks};
use crate::snapshot::{self, IncomingStep};
use crate::wal::{LoadedLog, Wal, WalOptions, Witness, is_corruption};
use crate::{Health, Role, StateMachineError, compaction};

/// The sender of a request, to which the response goes.
#[derive(Clone, Copy)]
pub(crate) struct Requester {
    pub raft_id: RaftId,
    pub request_id: u64,
}

/// The state that Raft and this crate's tasks share.
pub(crate) struct Replica {
    pub node: Arc<Node>,
    pub raft_id: RaftId,
    pub lineage: Lineage,
    pub wal: Arc<Wal>,
    pub raft: RaftDriver,
    pub peers: Arc<PeerTable>,
    pub proposals: ProposalQueue,
    pub apply_queue: ApplyQueue,
    pub unapplied_room: UnappliedRoom,
    pub commit_stall: CommitStall,
    pub barriers: BarrierQueue,
    pub log_pins: LogPins,
    /// The highest commit index that this replica has passed to its state machine or to a sibling.
    pub visible_index: AtomicU64,
    /// The payload bytes applied since the last checkpoint began.
    pub uncheckpointed_bytes: AtomicU64,
    /// Signals that they have reached `checkpoint_log_bytes`.
    pub checkpoint_due: tokio::sync::Notify,
    pub handover_counts: Mutex<HandoverCounts>,
    /// Held during a handover that `handover_counts` counts.
    pub handover_lock: tokio::sync::Mutex<()>,
    pub state_verification: Mutex<StateVerification>,
    pub damage_check: Mutex<DamageCheck>,
    pub rollback_check: CheckProgress,
    pub catch_up_guard: CatchUpGuard,
    /// Once set, the replica sends, accepts and applies nothing.
    pub is_halted: AtomicBool,
    /// Set once a majority, and every voter that runs, has had the chance to show that this disk is stale.
    is_confirmed: AtomicBool,
    /// The first log index that this run of the replica appended.
    first_new_index: u64,
    /// The highest ballot that has sent entries or heartbeats, and when it last did.
    leader_contact: Mutex<Option<(Ballot, Instant)>>,
    weak_self: Weak<Self>,
}

impl Replica {
    /// Opens `log` for writing. Blocks.
    fn open(node: Arc<Node>, log: LoadedLog) -> io::Result<Arc<Self>> {
        let peers = Arc::new(PeerTable::new(&log.state.peer_counters));
        let failed_node = Arc::clone(&node);
        let options = WalOptions {
            disk: node.config.disk.clone(),
            peers: Arc::clone(&peers),
            witness: Witness::open(&node.config),
            max_segment_age: node.config.checkpoint_interval,
            on_failure: Box::new(move |error| {
                failed_node.report_failure(format!("cannot write the log: {error}"))
            }),
        };
        let (raft_id, lineage) = (log.state.raft_id, log.state.lineage);
        let directory = recovery::get_log_directory(&node.config.directory);
        let wal = Arc::new(Wal::open(&directory, log, options)?);
        wal.continue_checkpoint(node.machine.get_applied().last);
        let (last, committed) = wal.read_state(|state| (state.last, state.committed));
        let raft = RaftDriver::new(raft_id, &wal)?;
        Ok(Arc::new_cyclic(|weak_self| Self {
            raft_id,
            lineage,
            first_new_index: get_next_index(last),
            proposals: ProposalQueue::new(Arc::clone(&raft.wakeup)),
            wal,
            raft,
            node,
            peers,
            apply_queue: ApplyQueue::default(),
            unapplied_room: UnappliedRoom::default(),
            commit_stall: CommitStall::default(),
            barriers: BarrierQueue::default(),
            log_pins: LogPins::default(),
            visible_index: AtomicU64::new(get_index_or_zero(committed)),
            uncheckpointed_bytes: AtomicU64::new(0),
            checkpoint_due: Default::default(),
            handover_counts: Mutex::default(),
            handover_lock: Default::default(),
            state_verification: Mutex::default(),
            damage_check: Mutex::default(),
            rollback_check: CheckProgress::default(),
            catch_up_guard: CatchUpGuard::default(),
            is_halted: AtomicBool::new(false),
            is_confirmed: AtomicBool::new(false),
            leader_contact: Mutex::new(None),
            weak_self: weak_self.clone(),
        }))
    }

    pub fn get_weak(&self) -> Weak<Self> {
        self.weak_self.clone()
    }

    pub fn get_shared(&self) -> Arc<Self> {
        self.weak_self.upgrade().expect("a replica exists only in an Arc")
    }

    /// Like [`Wal::read_entries`], without blocking. A failure halts the replica.
    pub async fn read_log_entries(
        &self,
        range: Range<u64>,
        max_bytes: usize,
    ) -> io::Result<Vec<Entry>> {
        if let Some(entries) = self.wal.read_cached_entries(range.clone(), max_bytes) {
            return Ok(entries);
        }
        let wal = Arc::clone(&self.wal);
        run_blocking(move || wal.read_entries(range, max_bytes)).await.inspect_err(|error| {
            match error {
                _ if self.is_halted() => {}
                _ if is_corruption(error) => {
                    self.node.report_doubt(Doubt::CorruptLog, &error.to_string())
                }
                _ => self.node.report_failure(format!("cannot read the log: {error}")),
            }
        })
    }

    pub fn halt(&self) {
        self.is_halted.store(true, Ordering::SeqCst);
        self.unapplied_room.release_through(u64::MAX);
        self.apply_queue.request_apply();
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted.load(Ordering::SeqCst)
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed.load(Ordering::SeqCst)
    }

    pub fn update_confirmation(&self) {
        if self.is_confirmed() {
            return;
        }
        let voter_count = self.get_membership().voter_sets.iter().map(|voters| voters.len()).min();
        if self.peers.count_contacted() >= voter_count.unwrap_or(0) / 2
            && self.has_awaited_reports()
        {
            self.is_confirmed.store(true, Ordering::SeqCst);
            self.node.supervisor_wakeup.notify_one();
        }
    }

    /// Returns whether the message is for this replica, after checking it for proof of staleness.
    pub fn accept_header(&self, header: &Header) -> bool {
        if header.lineage != self.lineage || header.target != self.raft_id {
            return false;
        }
        if self.wal.has_lost_counter(header.target_counter)
            && !PlantedBug::VoteWithEmptyDisk.is_enabled()
        {
            let description = format!(
                "node {} has seen a later state of this disk",
                get_node_index(header.sender)
            );
            // A sole voter has already committed on its own.
            let doubt = if self.is_sole_voter() { Doubt::LostCommit } else { Doubt::Stale };
            self.node.report_doubt(doubt, &description);
            return false;
        }
        if !self.peers.record_message(header) {
            return false;
        }
        self.update_confirmation();
        true
    }

    pub fn is_sole_voter(&self) -> bool {
        self.get_membership().has_quorum(|id| id == self.raft_id)
    }

    /// Halts the replica and returns false if `request` shows that its leader lacks a committed entry.
    pub fn accept_entries(&self, request: &AppendRequest) -> bool {
        let applied = self.node.machine.applied.borrow().last;
        let committed = self.wal.read_state(|state| state.committed).max(applied);
        // A deposed leader need not have the entries of its successors.
        let is_current = |committed: &LogId| {
            Some(request.vote.ballot) >= self.get_ballot().max(Some(committed.ballot))
        };
        let Some(committed) = committed.filter(is_current) else { return true };
        let Some(entry) = recovery::find_conflicting_entry(request, committed) else { return true };
        let description =
            format!("the leader has {entry:?}, and this node committed {committed:?}");
        self.node.report_doubt(Doubt::LostCommit, &description);
        false
    }

    pub fn create_header(&self, target: RaftId) -> Header {
        // A higher counter would replace the one that `target` remembers, before it has been checked.
        let is_checked = self.peers.is_contacted(target);
        Header {
            lineage: self.lineage,
            sender: self.raft_id,
            sender_counter: if is_checked { self.wal.get_durable_counter() } else { 0 },
            skipped_counters: self.wal.skipped_counters.get_last_range(),
            target,
            target_counter: self.peers.get_counter(target),
            clock_ms: self.node.config.clock.get_time_ms(),
            is_disk_full: self.node.is_disk_full(),
        }
    }

    /// Returns false if the message was certainly dropped.
    pub fn send_message(&self, target: RaftId, request_id: u64, body: Body) -> bool {
        let message = Message { header: self.create_header(target), request_id, body };
        !self.is_halted() && self.node.send_message(get_node_index(target), &message)
    }

    /// Returns whether `sibling` has a connection, and has recently sent a message.
    pub fn is_connected_to(&self, sibling: RaftId) -> bool {
        self.peers.is_reachable(sibling) && self.node.network.is_connected(get_node_index(sibling))
    }

    pub fn send_response(&self, requester: Requester, response: Response) {
        if requester.request_id != NO_RESPONSE {
            self.send_message(requester.raft_id, requester.request_id, Body::Response(response));
        }
    }

    /// Returns the last entry that the log or the state machine holds. A snapshot is applied, with its
    /// members, before the log is moved to its end.
    pub fn get_history_end(&self) -> Option<LogId> {
        self.wal.read_state(|state| state.last).max(self.node.machine.applied.borrow().last)
    }

    /// Returns the latest membership in the log, committed or not.
    pub fn get_membership(&self) -> Arc<Membership> {
        let logged = self.wal.get_last_membership();
        self.node.machine.applied.borrow().select_membership(logged)
    }

    /// Returns the highest ballot that this replica has granted or is about to grant.
    pub fn get_ballot(&self) -> Option<Ballot> {
        self.wal.read_state(|state| state.vote).map(|vote| vote.ballot)
    }

    /// Returns this replica's ballot if it won that ballot in this run, has applied an entry of it
    /// and has granted no higher one.
    pub fn get_leading_ballot(&self) -> Option<Ballot> {
        let applied = self.node.machine.applied.borrow().last?;
        let is_own = applied.ballot.leader == self.raft_id && applied.index >= self.first_new_index;
        (is_own && self.get_ballot() == Some(applied.ballot) && !self.is_halted())
            .then_some(applied.ballot)
    }

    pub fn record_leader_contact(&self, ballot: Ballot) {
        let mut contact = self.leader_contact.lock();
        let previous = contact.map(|(ballot, _)| ballot);
        if previous <= Some(ballot) {
            *contact = Some((ballot, Instant::now()));
        }
        if previous < Some(ballot) {
            self.node.supervisor_wakeup.notify_one();
        }
    }

    pub fn has_reachable_quorum(&self) -> bool {
        self.get_membership().has_quorum(|id| id == self.raft_id || self.peers.is_reachable(id))
    }

    /// Returns whether the other voters are a quorum that is reachable and is not recovering.
    pub fn is_dispensable(&self) -> bool {
        let reports = self.node.collect_reports();
        let is_recovering =
            |id| reports.get(&get_node_index(id)).is_some_and(|report| report.is_recovering);
        self.get_membership().has_quorum(|id| {
            id != self.raft_id && self.peers.is_reachable(id) && !is_recovering(id)
        })
    }

    /// Returns whether this replica leads, is a voter and is in contact with a quorum.
    pub fn is_leading_quorum(&self) -> bool {
        self.get_leading_ballot().is_some()
            && self.get_membership().is_voter(self.raft_id)
            && self.has_reachable_quorum()
    }

    /// Returns whether a quorum is reachable and has free disk space.
    pub fn has_writable_quorum(&self) -> bool {
        self.get_membership().has_quorum(|id| {
            if id == self.raft_id { !self.node.is_disk_full() } else { self.peers.is_writable(id) }
        })
    }

    pub fn compute_agreed_time(&self) -> u64 {
        self.peers.compute_agreed_time(
            &self.get_membership(),
            self.raft_id,
            self.node.config.clock.get_time_ms(),
        )
    }

    /// Returns the time for the next proposal: the agreed time, without an implausible jump.
    pub fn compute_proposal_time(&self) -> u64 {
        let station_time_ms = self.node.machine.applied.borrow().time_ms;
        let agreed_ms = self.compute_agreed_time();
        self.node.jump_filter.lock().filter_time(agreed_ms, station_time_ms, get_uptime_ms())
    }

    pub fn compute_health(&self) -> Health {
        let ballot = self.get_ballot();
        let term = ballot.map_or(0, |ballot| ballot.term);
        let applied = self.node.machine.get_applied();
        let is_voter = applied
            .membership
            .voter_sets
            .first()
            .is_some_and(|voters| voters.contains(&self.raft_id));
        // A leader that regains its quorum in the same term first decides what it had abandoned.
        let is_undecided = |ballot| self.proposals.has_undecided(ballot);
        let is_ready = |ballot| !is_undecided(ballot) && self.has_passed_rollback_check(ballot);
        if is_voter && self.is_leading_quorum() && ballot.is_some_and(is_ready) {
            return Health { role: Role::Leader, leader: Some(self.node.config.node_index), term };
        }
        let contact = self
            .leader_contact
            .lock()
            .filter(|(sender, time)| Some(*sender) >= ballot && time.elapsed() < CONTACT_TIMEOUT);
        let role = if is_voter && self.is_confirmed() { Role::Follower } else { Role::Learner };
        Health { role, leader: contact.map(|(ballot, _)| get_node_index(ballot.leader)), term }
    }

    /// Starts recovery or stops the node, as `error` requires, and returns it as an I/O error.
    pub fn report_machine_error(&self, error: StateMachineError) -> io::Error {
        match &error {
            _ if self.is_halted() => {}
            StateMachineError::Corrupt(description) => {
                self.node.report_doubt(Doubt::CorruptState, description)
            }
            StateMachineError::LostCommit(_) => {
                self.node.report_doubt(Doubt::LostCommit, &error.to_string())
            }
            StateMachineError::InvalidSnapshot(_) => tracing::error!(%error, "refused a snapshot"),
            StateMachineError::Io(_) => self.node.report_failure(error.to_string()),
        }
        io::Error::other(error)
    }

    /// Runs a blocking `operation` that leaves the applied state unchanged, so that a full disk
    /// fails the operation and not the node.
    pub async fn run_machine_operation<T: Send + 'static>(
        &self,
        operation: fn(&MachineHost) -> Result<T, StateMachineError>,
    ) -> io::Result<T> {
        let node = Arc::clone(&self.node);
        run_blocking(move || operation(&node.machine)).await.map_err(|error| match error {
            StateMachineError::Io(error) if realmlog_store::is_out_of_space(&error) => error,
            error => self.report_machine_error(error),
        })
    }
}

/// A [`Replica`] with its tasks.
pub(crate) struct RunningReplica {
    pub replica: Arc<Replica>,
    pub snapshot_steps: mpsc::Sender<IncomingStep>,
    pub disconnection_reports: DisconnectionReports,
    tasks: Mutex<JoinSet<()>>,
}

impl RunningReplica {
    /// Opens `log`, applies its committed entries and starts Raft.
    pub async fn start(node: &Arc<Node>, log: LoadedLog) -> io::Result<Self> {
        let node = Arc::clone(node);
        let replica = run_blocking(move || Replica::open(node, log)).await?;
        drop(replica.apply_queue.apply_committed_entries(&replica).await?);
        replica.start_raft();
        replica.update_confirmation();
        tokio::spawn(run_apply_loop(Arc::clone(&replica)));
        let mut tasks = JoinSet::new();
        let snapshot_steps = snapshot::start_receiver(&replica, &mut tasks);
        tasks.spawn(run_driver(Arc::clone(&replica)));
        tasks.spawn(run_rollback_checks(Arc::clone(&replica)));
        tasks.spawn(barrier::run_rounds(Arc::clone(&replica)));
        tasks.spawn(compaction::run_compaction(Arc::clone(&replica)));
        Ok(Self {
            replica,
            snapshot_steps,
            disconnection_reports: Mutex::default(),
            tasks: Mutex::new(tasks),
        })
    }

    /// Stops Raft, fails everything that waits and closes the log.
    pub async fn stop(&self) -> io::Result<()> {
        self.replica.halt();
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.shutdown().await;
        self.replica.proposals.abandon_all();
        self.replica.barriers.fail_all();
        self.replica.raft.stop_replication();
        let replica = Arc::clone(&self.replica);
        run_blocking(move || replica.wal.close()).await
    }
}
