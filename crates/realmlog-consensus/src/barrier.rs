//! The linearizable read barrier: Raft's ReadIndex, shared by all callers that wait for a round.
//!
//! A round starts after every call that it serves. It succeeds once a quorum has confirmed, during
//! the round, that it has granted no ballot above the leader's. No clock takes part in that.
//! Voters confirm on the network's task, without involving raft-rs.

use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::ConsensusError;
use crate::message::{Body, Response};
use crate::planted_bug::PlantedBug;
use crate::records::{Ballot, EntryContent, RaftId, get_index_or_zero, get_next_index};
use crate::replica::{Replica, Requester};

/// Long enough to outlast an election.
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
const APPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// A round first asks only the previous round's quorum, and after this delay every voter.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_WAITERS: usize = 65_536;

/// The result of a linearizable read barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadBarrier {
    /// The local state machine has applied at least this log index.
    pub log_index: u64,
    /// A time that a majority of clocks has reached, and not below station time.
    pub time_ms: u64,
    /// What a majority of clocks shows. It is below `time_ms` after they were set back.
    #[borsh(skip)]
    pub clock_ms: u64,
}

impl ReadBarrier {
    fn new(log_index: u64, time_ms: u64) -> Self {
        Self { log_index, time_ms, clock_ms: time_ms }
    }
}

enum Waiter {
    /// Dropping the sender reports [`ConsensusError::NoQuorum`].
    Local(oneshot::Sender<ReadBarrier>),
    Sibling(Requester),
}

#[derive(Default)]
pub(crate) struct BarrierQueue {
    waiters: Mutex<Vec<Waiter>>,
    round_wakeup: Notify,
    pub round_count: AtomicU64,
}

impl BarrierQueue {
    pub fn fail_all(&self) {
        self.waiters.lock().clear();
    }
}

fn enqueue_waiter(replica: &Replica, waiter: Waiter) -> Result<(), ConsensusError> {
    let mut waiters = replica.barriers.waiters.lock();
    if replica.is_halted() {
        return Err(ConsensusError::NoQuorum);
    }
    if waiters.len() >= MAX_WAITERS {
        return Err(ConsensusError::Overloaded);
    }
    waiters.push(waiter);
    drop(waiters);
    replica.barriers.round_wakeup.notify_one();
    Ok(())
}

/// Returns whether a reader can ignore the proposal with this payload.
pub type PayloadFilter = fn(&[u8]) -> bool;

pub(crate) async fn wait_for_barrier(
    replica: &Replica,
    is_irrelevant: Option<PayloadFilter>,
) -> Result<ReadBarrier, ConsensusError> {
    let machine = &replica.node.machine;
    if PlantedBug::AdmitWithoutReadIndex.is_enabled() {
        let log_index = get_index_or_zero(machine.get_applied().last);
        return Ok(ReadBarrier::new(log_index, replica.node.config.clock.get_time_ms()));
    }
    replica.apply_queue.record_read();
    let (sender, receiver) = oneshot::channel();
    enqueue_waiter(replica, Waiter::Local(sender))?;
    let mut barrier = receiver.await.map_err(|_| ConsensusError::NoQuorum)?;
    if let Some(is_irrelevant) = is_irrelevant {
        skip_irrelevant_proposals(replica, &mut barrier, is_irrelevant);
    }
    let mut applied = machine.applied.subscribe();
    let caught_up = applied.wait_for(|applied| get_next_index(applied.last) > barrier.log_index);
    match tokio::time::timeout(APPLY_TIMEOUT, caught_up).await {
        Ok(Ok(applied)) if !replica.is_halted() => {
            Ok(ReadBarrier { time_ms: barrier.time_ms.max(applied.time_ms), ..barrier })
        }
        _ => Err(ConsensusError::NoQuorum),
    }
}

/// Moves `barrier` back to the last entry that is not known to be an irrelevant proposal.
fn skip_irrelevant_proposals(
    replica: &Replica,
    barrier: &mut ReadBarrier,
    is_irrelevant: PayloadFilter,
) {
    let applied_index = get_index_or_zero(replica.node.machine.applied.borrow().last);
    while barrier.log_index > applied_index
        && let Some(entry) = replica.wal.find_committed_entry(barrier.log_index)
        && let EntryContent::Proposal(proposal) = entry.content
        && is_irrelevant(&proposal.payload)
    {
        barrier.log_index -= 1;
        barrier.time_ms = barrier.time_ms.max(proposal.time_ms);
    }
}

pub(crate) fn handle_confirm_leader(replica: &Replica, requester: Requester, ballot: Ballot) {
    if replica.get_ballot() <= Some(ballot) {
        replica
            .send_response(requester, Response::LeaderConfirmed { voter: replica.raft_id, ballot });
    }
}

/// The request itself confirms `ballot`, so in a three-node station the leader answers at once.
pub(crate) fn handle_read_index(replica: &Replica, requester: Requester, ballot: Ballot) {
    if let Some(barrier) = create_barrier(replica, ballot, &[requester.raft_id]) {
        answer_sibling(replica, requester, barrier);
    } else if replica.get_leading_ballot().is_some() {
        // The sibling repeats a request that was refused.
        let _ = enqueue_waiter(replica, Waiter::Sibling(requester));
    }
}

fn answer_sibling(replica: &Replica, requester: Requester, barrier: ReadBarrier) {
    replica.step_raft(|core| core.expedite_through(requester.raft_id, barrier.log_index));
    replica.send_response(requester, Response::ReadIndex(barrier));
}

/// Returns a barrier if this replica leads with `ballot` and forms a quorum with `confirmers`.
fn create_barrier(replica: &Replica, ballot: Ballot, confirmers: &[RaftId]) -> Option<ReadBarrier> {
    let is_confirmed = replica.get_leading_ballot() == Some(ballot)
        && replica
            .get_membership()
            .has_quorum(|id| id == replica.raft_id || confirmers.contains(&id))
        && replica.has_passed_rollback_check(ballot);
    is_confirmed.then(|| {
        ReadBarrier::new(
            replica.visible_index.load(Ordering::SeqCst),
            replica.compute_agreed_time(),
        )
    })
}

/// Runs one round at a time for as long as there are waiters.
pub(crate) async fn run_rounds(replica: Arc<Replica>) {
    let mut previous_quorum = Vec::new();
    loop {
        replica.barriers.round_wakeup.notified().await;
        let waiters = take(&mut *replica.barriers.waiters.lock());
        if waiters.is_empty() {
            continue;
        }
        replica.barriers.round_count.fetch_add(1, Ordering::Relaxed);
        let Some(barrier) = run_round(&replica, &mut previous_quorum).await else {
            // Failing the later callers too bounds every caller's wait by one timeout.
            replica.barriers.fail_all();
            continue;
        };
        for waiter in waiters {
            match waiter {
                Waiter::Local(sender) => _ = sender.send(barrier),
                Waiter::Sibling(requester) => answer_sibling(&replica, requester, barrier),
            }
        }
    }
}

/// Follows changes of leader until it has a barrier or times out. `confirmers` holds the voters
/// to ask first, and receives those that confirmed.
async fn run_round(replica: &Replica, confirmers: &mut Vec<RaftId>) -> Option<ReadBarrier> {
    let started_at = Instant::now();
    let mut responses = replica.node.responses.open_queue();
    let mut preferred_voters = take(confirmers);
    let mut ballot = replica.get_ballot()?;
    while started_at.elapsed() < ROUND_TIMEOUT {
        let current_ballot = replica.get_ballot()?;
        if current_ballot != ballot {
            ballot = current_ballot;
            confirmers.clear();
        }
        if let Some(barrier) = create_barrier(replica, ballot, confirmers) {
            return Some(barrier);
        }
        let timeout =
            send_requests(replica, ballot, responses.request_id, &take(&mut preferred_voters));
        while let Some(response) = responses.receive_within(timeout).await {
            match response {
                Response::ReadIndex(ReadBarrier { log_index, time_ms, .. }) => {
                    return Some(ReadBarrier::new(log_index, time_ms));
                }
                Response::LeaderConfirmed { voter, ballot: confirmed }
                    if confirmed == ballot && !confirmers.contains(&voter) =>
                {
                    confirmers.push(voter)
                }
                _ => continue,
            }
            if let Some(barrier) = create_barrier(replica, ballot, confirmers) {
                return Some(barrier);
            }
        }
    }
    None
}

/// Sends one attempt's requests and returns how long to wait for their responses.
fn send_requests(
    replica: &Replica,
    ballot: Ballot,
    request_id: u64,
    preferred_voters: &[RaftId],
) -> Duration {
    if ballot.leader != replica.raft_id {
        replica.send_message(ballot.leader, request_id, Body::ReadIndex(ballot));
        return RETRY_INTERVAL;
    }
    let membership = replica.get_membership();
    for &id in &membership.members {
        let is_selected = preferred_voters.is_empty() || preferred_voters.contains(&id);
        if is_selected && id != replica.raft_id && membership.is_voter(id) {
            replica.send_message(id, request_id, Body::ConfirmLeader(ballot));
        }
    }
    if preferred_voters.is_empty() { RETRY_INTERVAL } else { FIRST_RETRY_DELAY }
}
