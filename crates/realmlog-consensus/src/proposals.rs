//! The leader's proposals, from `propose` until they are applied or abandoned.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use realmlog_store::disk::{RoomReservation, WriteClass};
use tokio::sync::{Notify, oneshot};

use crate::compaction::is_checkpoint_overdue;
use crate::machine_host::AnyValue;
use crate::records::{BUDGET_EXEMPTION_FLAG, Ballot, Proposal};
use crate::replica::Replica;
use crate::wal::Wal;
use crate::{ConsensusError, MAX_PROPOSAL_BYTES};

/// Bounds on unapplied proposals. [`Priority::High`] may use twice as much.
const MAX_PENDING_BYTES: usize = 32 << 20;
const MAX_PENDING_PROPOSALS: usize = 4096;
/// [`Priority::Normal`] is refused while an earlier proposal has waited this long.
const MAX_PENDING_AGE: Duration = Duration::from_secs(2);

/// Whether a proposal may use the reserved queue and disk space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Content.
    Normal,
    /// Redactions and removals of authority. The disk budget does not limit them, so the caller must
    /// bound the number that take effect. Near the end of the budget they wait for an overdue checkpoint,
    /// since refused ones fill the log too. They leave a reserve of the file system.
    Erasure,
    /// Valid removals of members and releases of realms. They may use most of that reserve.
    Removal,
    /// Revocations and key rotations.
    High,
}

pub(crate) type ProposalResult = Result<AnyValue, ConsensusError>;

struct Pending {
    ballot: Ballot,
    context: Option<AnyValue>,
    /// Dropping it reports [`ConsensusError::OutcomeUnknown`].
    result_sender: oneshot::Sender<ProposalResult>,
    byte_count: usize,
    proposed_at: Instant,
}

/// The proposals that Raft has not received.
#[derive(Default)]
pub(crate) struct UnsubmittedProposals {
    pub proposals: Vec<(Ballot, Proposal)>,
    /// Their room in the log and in the state machine, until the append reserves it.
    pub rooms: Vec<RoomReservation>,
}

/// Returns the key of a proposal in [`State`]. Keys ascend in the order of proposing.
fn extract_key(proposal_id: u64) -> u64 {
    proposal_id & !BUDGET_EXEMPTION_FLAG
}

#[derive(Default)]
struct State {
    next_id: u64,
    pending: BTreeMap<u64, Pending>,
    pending_bytes: usize,
    unsubmitted: UnsubmittedProposals,
    /// The abandoned proposals that Raft has received and has neither applied nor refused.
    undecided: BTreeMap<u64, Ballot>,
}

impl State {
    fn has_capacity(&self, priority: Priority) -> bool {
        let is_below = |factor| {
            self.pending_bytes < factor * MAX_PENDING_BYTES
                && self.pending.len() < factor * MAX_PENDING_PROPOSALS
        };
        let oldest = self.pending.values().next();
        match priority {
            Priority::Normal | Priority::Erasure | Priority::Removal => {
                is_below(1)
                    && oldest.is_none_or(|oldest| oldest.proposed_at.elapsed() < MAX_PENDING_AGE)
            }
            Priority::High => is_below(2),
        }
    }
}

pub(crate) struct ProposalQueue {
    state: Mutex<State>,
    driver_wakeup: Arc<Notify>,
    /// Whether proposals wait for the log's queue to shrink.
    is_submission_paused: AtomicBool,
}

impl ProposalQueue {
    pub fn new(driver_wakeup: Arc<Notify>) -> Self {
        // A random start keeps the entries of other processes from matching pending proposals.
        let state =
            State { next_id: rand::random_range(1..BUDGET_EXEMPTION_FLAG / 2), ..State::default() };
        Self {
            state: Mutex::new(state),
            driver_wakeup,
            is_submission_paused: AtomicBool::new(false),
        }
    }

    /// Takes the proposals that Raft has not received, unless the queue of `wal` is full.
    pub fn take_unsubmitted(&self, wal: &Wal) -> UnsubmittedProposals {
        let mut state = self.state.lock();
        if state.unsubmitted.proposals.is_empty() {
            return UnsubmittedProposals::default();
        }
        // Set first, so that a write that completes after the check sees it.
        self.is_submission_paused.store(true, Ordering::SeqCst);
        if wal.is_queue_full() {
            return UnsubmittedProposals::default();
        }
        self.is_submission_paused.store(false, Ordering::SeqCst);
        take(&mut state.unsubmitted)
    }

    /// Call it after each write of the log.
    pub fn resume_submission(&self) {
        if self.is_submission_paused.load(Ordering::SeqCst) {
            self.driver_wakeup.notify_one();
        }
    }

    pub fn take_context(&self, proposal_id: u64) -> Option<AnyValue> {
        self.state.lock().pending.get_mut(&extract_key(proposal_id))?.context.take()
    }

    pub fn complete_proposal(&self, proposal_id: u64, result: ProposalResult) {
        let mut state = self.state.lock();
        if let Some(pending) = state.pending.remove(&extract_key(proposal_id)) {
            state.pending_bytes -= pending.byte_count;
            drop(state);
            let _ = pending.result_sender.send(result);
        } else {
            state.undecided.remove(&extract_key(proposal_id));
        }
    }

    /// Returns whether the leader of `ballot` may still commit a proposal that it has abandoned. A
    /// later leader decides those of earlier ballots with its first entry.
    pub fn has_undecided(&self, ballot: Ballot) -> bool {
        let undecided = &mut self.state.lock().undecided;
        undecided.retain(|_, proposal_ballot| *proposal_ballot >= ballot);
        !undecided.is_empty()
    }

    /// Ends every pending proposal with [`ConsensusError::OutcomeUnknown`].
    pub fn abandon_all(&self) {
        let mut state = self.state.lock();
        let mut undecided = take(&mut state.undecided);
        undecided.extend(state.pending.iter().map(|(id, pending)| (*id, pending.ballot)));
        for (_, proposal) in &state.unsubmitted.proposals {
            undecided.remove(&extract_key(proposal.proposal_id));
        }
        let empty = State { next_id: state.next_id, undecided, ..State::default() };
        let abandoned = std::mem::replace(&mut *state, empty);
        // Contexts are dropped outside the lock, because their destructors are the application's.
        drop(state);
        drop(abandoned);
    }
}

pub(crate) fn check_payload_size(payload: &Bytes) -> Result<(), ConsensusError> {
    if payload.len() > MAX_PROPOSAL_BYTES {
        return Err(ConsensusError::ProposalTooLarge { byte_count: payload.len() });
    }
    Ok(())
}

/// Fails unless the station has disk space for a proposal of `byte_count` bytes.
pub(crate) fn check_disk_space(
    replica: &Replica,
    priority: Priority,
    byte_count: usize,
) -> Result<(), ConsensusError> {
    let budget = replica.node.config.disk.get_budget();
    let has_space = match priority {
        Priority::Normal => {
            // The log and the state machine each store it.
            budget.has_room(WriteClass::Content, 2 * byte_count as u64)
                && !replica.node.is_disk_full()
                && replica.has_writable_quorum()
        }
        Priority::Erasure => {
            !replica.node.is_reserve_low()
                && (budget.has_room(WriteClass::Mirror, 2 * byte_count as u64)
                    || !budget.is_strict()
                    || !is_checkpoint_overdue(replica))
        }
        Priority::Removal => !replica.node.is_reserve_exhausted(),
        Priority::High => true,
    };
    match has_space {
        true => Ok(()),
        false if replica.has_reachable_quorum() => Err(ConsensusError::DiskFull),
        false => Err(ConsensusError::NoQuorum),
    }
}

/// Queues a proposal and returns the receiver of its result. Station time stays as it is unless
/// `advances_time` is set.
pub(crate) fn enqueue_proposal(
    replica: &Replica,
    payload: Bytes,
    priority: Priority,
    context: AnyValue,
    advances_time: bool,
) -> Result<oneshot::Receiver<ProposalResult>, ConsensusError> {
    check_payload_size(&payload)?;
    let byte_count = payload.len();
    // Health is read under the lock, so that `abandon_all` after a change of health misses nothing.
    let state = replica.proposals.state.lock();
    let health = replica.node.get_health();
    let Some(ballot) = replica.get_leading_ballot().filter(|_| health.is_leader()) else {
        return Err(ConsensusError::NotLeader {
            leader: health.leader.filter(|_| !health.is_leader()),
        });
    };
    check_disk_space(replica, priority, byte_count)?;
    if !state.has_capacity(priority) {
        return Err(ConsensusError::Overloaded);
    }
    Ok(push_proposal(replica, state, ballot, payload, priority, Some(context), advances_time))
}

/// Queues `payload` ahead of the application's proposals, which the leader of `ballot` does not take yet.
pub(crate) fn enqueue_leader_payload(
    replica: &Replica,
    ballot: Ballot,
    payload: Bytes,
) -> oneshot::Receiver<ProposalResult> {
    let state = replica.proposals.state.lock();
    push_proposal(replica, state, ballot, payload, Priority::High, None, true)
}

fn push_proposal(
    replica: &Replica,
    mut state: MutexGuard<'_, State>,
    ballot: Ballot,
    payload: Bytes,
    priority: Priority,
    context: Option<AnyValue>,
    advances_time: bool,
) -> oneshot::Receiver<ProposalResult> {
    let byte_count = payload.len();
    let (result_sender, result_receiver) = oneshot::channel();
    let key = state.next_id;
    state.next_id += 1;
    state.pending_bytes += byte_count;
    state.pending.insert(
        key,
        Pending { ballot, context, result_sender, byte_count, proposed_at: Instant::now() },
    );
    let time_ms = if advances_time { replica.compute_proposal_time() } else { 0 };
    let proposal_id = if priority == Priority::Normal { key } else { key | BUDGET_EXEMPTION_FLAG };
    state.unsubmitted.proposals.push((ballot, Proposal { proposal_id, time_ms, payload }));
    let room = replica.node.config.disk.get_budget().reserve_room(2 * byte_count as u64);
    state.unsubmitted.rooms.push(room);
    drop(state);
    replica.proposals.driver_wakeup.notify_one();
    result_receiver
}
