//! One cycle on the leader, from queued requests to their outcomes.

mod admission;
mod archived_targets;
mod barrier;
mod batch_order;
mod carry_over;
mod foreign_receipts;
mod former_members;
mod forwarding;
mod full_disk;
mod intake;
mod local_rules;
mod missing_evidence;
mod receipts;
mod redaction_rules;
mod responses;
mod rules_versions;
mod sequencing;
mod transfers;
mod verification;
pub(crate) mod wire;

use std::mem::take;
use std::ops::ControlFlow;
use std::sync::Arc;

pub(crate) use batch_order::{UndecidedEvents, has_precondition};
pub(crate) use carry_over::CarryOver;
pub(crate) use intake::register_intake;
use realmlog_core::{BoxedEntry, VerifiedEntry, VerifiedEvent};
use realmlog_protocol::{Rejection, SignedEvent, Timestamp};
use realmlog_transport::TickHold;
pub(crate) use receipts::Lookup;
pub(crate) use redaction_rules::MessageRegistry;
pub(crate) use responses::ResponsePool;
pub(crate) use rules_versions::check_receiver;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, yield_now};

use self::carry_over::ReadyJobs;
use self::sequencing::Sequence;
use crate::node::Node;
use crate::scheduling::{Batch, CyclePermit, Job, Work, reject_jobs};

/// A larger cycle, of about 100 events, takes over 1 ms and leaves the async threads.
const MAX_INLINE_BYTES: usize = 128 << 10;

/// The events of one cycle by stage. Each list keeps the order of every request.
#[derive(Default)]
struct Cycle {
    bare_events: Vec<Job<Box<SignedEvent>>>,
    verified_events: Vec<Job<VerifiedEvent>>,
    peer_entries: Vec<Job<BoxedEntry>>,
    /// Ready to be ordered by this station.
    verified_entries: Vec<Job<VerifiedEntry>>,
    lookups: Vec<Job<Lookup>>,
}

impl Cycle {
    fn new(Batch { events, requests, .. }: Batch) -> Self {
        let mut cycle = Self { bare_events: events, ..Self::default() };
        let count_jobs = |is_counted: fn(&Work) -> bool| {
            let jobs = requests.iter().flat_map(|request| &request.jobs);
            jobs.filter(|job| is_counted(&job.item)).count()
        };
        cycle.bare_events.reserve_exact(count_jobs(|work| matches!(work, Work::Bare(_))));
        cycle.peer_entries.reserve_exact(count_jobs(|work| matches!(work, Work::Admitted(_))));
        requests.into_iter().flat_map(|request| request.jobs).for_each(|job| cycle.add_job(job));
        cycle
    }

    fn add_job(&mut self, Job { item, body, slot }: Job<Work>) {
        match item {
            Work::Bare(item) => self.bare_events.push(Job { item, body, slot }),
            Work::Verified(item) => self.verified_events.push(Job { item, body, slot }),
            Work::Admitted(item) => self.peer_entries.push(Job { item, body, slot }),
            Work::Lookup(item) => self.lookups.push(Job { item: *item, body, slot }),
        }
    }

    fn take_ready_jobs(&mut self) -> ReadyJobs {
        let (entries, lookups) = (take(&mut self.verified_entries), take(&mut self.lookups));
        ReadyJobs { entries, lookups }
    }
}

/// The result of a cycle's read barrier, or `None` if no event needs an admission.
type AdmissionTime = Option<Result<Timestamp, Rejection>>;

/// What remains of a cycle after its admissions.
#[expect(clippy::large_enum_variant, reason = "it is only returned, once per cycle")]
enum Prepared {
    Unproposed(Option<Sequence>),
    /// The task that orders the peers' entries. The own ones are in the [`CarryOver`].
    Overlapped(JoinHandle<()>),
}

/// What a proposal does besides ordering its entries.
enum Purpose {
    /// It ends its cycle.
    Cycle { permit: CyclePermit, batch_bytes: usize },
    /// Its cycle's admissions wait for its station time.
    Barrier(oneshot::Sender<Timestamp>),
    /// Nothing: its cycle has ended, or has another proposal.
    CarryOver,
}

/// Gives every event of `batch` an outcome, or sends it on to another organization. With `hold`,
/// the forwarded events, the outcomes and the commits share one socket write per peer.
pub(crate) async fn run_cycle(
    node: Arc<Node>,
    carry_over: Arc<CarryOver>,
    mut batch: Batch,
    permit: CyclePermit,
    hold: TickHold,
) {
    node.counters.cycles.add(1);
    node.queue.shed_stale_jobs(&mut batch);
    let ticker = node.transport.ticker();
    let (batch_bytes, is_long) = (batch.byte_count, batch.byte_count > MAX_INLINE_BYTES);
    match prepare_cycle(&node, &carry_over, batch, permit.is_isolated).await {
        Prepared::Unproposed(sequence) => {
            if is_long {
                ticker.flush_sessions();
            }
            order_sequence(node.clone(), sequence, Purpose::Cycle { permit, batch_bytes }).await
        }
        Prepared::Overlapped(ordering) => {
            node.counters.overlapped_cycles.add(1);
            let release = async move {
                drop(hold);
                drop((ordering.await, permit));
            };
            tokio::join!(release, order_unclaimed_jobs(&node, &carry_over));
        }
    }
}

/// Orders the carried jobs on the next tick, unless that starts a cycle.
async fn order_unclaimed_jobs(node: &Arc<Node>, carry_over: &CarryOver) {
    let _hold = node.transport.ticker().join_next_tick().await;
    yield_now().await;
    let jobs = carry_over.take_jobs();
    if !jobs.is_empty() {
        order_sequence(node.clone(), build_sequence(node, jobs), Purpose::CarryOver).await;
    }
}

/// Proposes `sequence` and answers its events.
async fn order_sequence(node: Arc<Node>, sequence: Option<Sequence>, purpose: Purpose) {
    let Some(sequence) = sequence else { return node.submit_deferred_proposals() };
    let mut next = propose_sequence(&node, sequence, purpose).await;
    while let Some(sequence) = next {
        next = Box::pin(propose_sequence(&node, sequence, Purpose::CarryOver)).await;
    }
}

/// Returns the sequence of the entries that had to wait for this one.
async fn propose_sequence(
    node: &Arc<Node>,
    sequence: Sequence,
    mut purpose: Purpose,
) -> Option<Sequence> {
    let Sequence {
        proposal,
        priority,
        byte_count,
        mut waiting,
        dependent_jobs,
        undecided,
        messages,
    } = sequence;
    let mut work_bytes = byte_count;
    if let Purpose::Cycle { permit, batch_bytes } = &mut purpose {
        permit.shrink_to(byte_count);
        work_bytes = byte_count.max(*batch_bytes);
    }
    let result = node.replicate_encoded(proposal, priority).await;
    drop(messages);
    if let Ok(applied) = &result {
        node.queue.record_apply(work_bytes, applied.duration);
    }
    match (purpose, &result) {
        (Purpose::Barrier(sender), Ok(applied)) => _ = sender.send(applied.time),
        (purpose, _) => drop(purpose),
    }
    let job_node = node.clone();
    let is_long = work_bytes > MAX_INLINE_BYTES;
    let answer = move || {
        // The dependent entries must not overtake one that will be sent again.
        let failure = match &result {
            Ok(applied) => (applied.entry_verdicts.iter()).find_map(|verdict| {
                verdict.as_ref().err().filter(|error| error.code.is_retryable())
            }),
            Err(failure) => Some(failure),
        };
        let next = match failure {
            None => {
                let verdicts = result.iter().flat_map(|applied| &applied.entry_verdicts);
                let jobs = waiting.withhold_successors(verdicts, dependent_jobs);
                sequencing::continue_sequence(&job_node, jobs, Vec::new(), undecided)
            }
            Some(failure) => {
                drop(undecided);
                reject_jobs(dependent_jobs, failure);
                None
            }
        };
        receipts::answer_events(&job_node, result, waiting);
        next
    };
    node.workers.run_job(is_long, answer).await
}

/// Verifies `batch` during its read barrier, and then calls [`route_cycle`].
async fn prepare_cycle(
    node: &Arc<Node>,
    carry_over: &CarryOver,
    batch: Batch,
    is_isolated: bool,
) -> Prepared {
    if is_isolated {
        let event_count = batch.requests.iter().map(|request| request.jobs.len()).sum();
        node.counters.events_isolated.add(event_count);
    }
    let workers = if is_isolated { &node.auxiliary_workers } else { &node.workers };
    let is_long = is_isolated || batch.byte_count > MAX_INLINE_BYTES;
    let ticker = node.transport.ticker();
    let may_overlap = !is_isolated && ticker.is_paced() && carry_over.is_barrier_slow();
    let mut ready = if is_isolated { ReadyJobs::default() } else { carry_over.take_jobs() };
    let (needs_admission, (sender, mut receiver)) = (batch.needs_admission(), oneshot::channel());
    let (applied_sender, applied_receiver) = oneshot::channel();
    let applied_receiver = (may_overlap && !carry_over.claim_sample()).then_some(applied_receiver);
    // Promise P5 rests on this barrier: it begins after every event of the batch has arrived.
    let barrier = async {
        let mut time = None;
        if needs_admission {
            time = Some(barrier::wait_for_admission(node, carry_over, applied_receiver).await);
        }
        let _ = sender.send(time.clone());
        time
    };
    let job_node = node.clone();
    let verification = workers.run_job(is_long, move || {
        let mut cycle = build_verified_cycle(&job_node, batch);
        ready.append(cycle.take_ready_jobs());
        if let Ok(time) = receiver.try_recv() {
            ready.append(route_cycle(&job_node, cycle, time));
            return ControlFlow::Break(build_sequence(&job_node, ready));
        }
        let early = may_overlap.then(|| build_sequence(&job_node, take(&mut ready))).flatten();
        let purpose = Purpose::Barrier(applied_sender);
        let ordering = early.map(|early| {
            let hold = job_node.transport.ticker().hold_tick();
            tokio::spawn(async move {
                order_sequence(job_node, Some(early), purpose).await;
                drop(hold);
            })
        });
        ControlFlow::Continue((cycle, ready, ordering))
    });
    let job_node = node.clone();
    match tokio::join!(biased; barrier, verification) {
        (_, ControlFlow::Break(sequence)) => Prepared::Unproposed(sequence),
        (time, ControlFlow::Continue((cycle, _, Some(ordering)))) => {
            let route = move || route_cycle(&job_node, cycle, time);
            carry_over.add_jobs(workers.run_job(is_long, route).await);
            Prepared::Overlapped(ordering)
        }
        (time, ControlFlow::Continue((cycle, mut ready, None))) => {
            let route = move || {
                ready.append(route_cycle(&job_node, cycle, time));
                build_sequence(&job_node, ready)
            };
            Prepared::Unproposed(workers.run_job(is_long, route).await)
        }
    }
}

/// Builds the proposal of `jobs`. The requests that do not fit in it get proposals of their own.
fn build_sequence(node: &Arc<Node>, jobs: ReadyJobs) -> Option<Sequence> {
    let build = |jobs: ReadyJobs| sequencing::build_sequence(node, jobs.entries, jobs.lookups);
    let mut sequences = jobs.split_by_size().into_iter().map(build);
    let first = sequences.next().flatten();
    for sequence in sequences {
        tokio::spawn(order_sequence(node.clone(), sequence, Purpose::CarryOver));
    }
    first
}

fn build_verified_cycle(node: &Arc<Node>, mut batch: Batch) -> Cycle {
    archived_targets::defer_redactions(node, &mut batch.requests);
    let ids = missing_evidence::list_evidence_ids(&batch.requests);
    let _pin = node.evidence.pin_evidence(ids.clone());
    missing_evidence::defer_requests(node, &mut batch.requests, &ids);
    let mut cycle = Cycle::new(batch);
    verification::verify_peer_entries(node, &mut cycle);
    local_rules::refuse_noncurrent_keys(node, &mut cycle);
    local_rules::refuse_withdrawn_signers(node, &mut cycle);
    // Evidence that is absent now may have been applied by the end of the barrier.
    if let Ok((_pin, true)) = verification::load_event_evidence(node, &cycle) {
        verification::verify_bare_events(node, &mut cycle);
    }
    local_rules::enforce_realm_quota(node, &mut cycle);
    cycle
}

/// Admits the verified events, forwards those of other stations, and returns those to order here.
fn route_cycle(node: &Arc<Node>, mut cycle: Cycle, time: AdmissionTime) -> ReadyJobs {
    let mut messages = Vec::new();
    let load_evidence =
        |time| verification::load_event_evidence(node, &cycle).map(|(pin, _)| (time, pin));
    match time.map(|result| result.and_then(load_evidence)) {
        Some(Ok((time, _pin))) => {
            verification::verify_bare_events(node, &mut cycle);
            messages = admission::admit_events(node, &mut cycle, time);
        }
        Some(Err(rejection)) => {
            reject_jobs(cycle.bare_events.drain(..), &rejection);
            reject_jobs(cycle.verified_events.drain(..), &rejection);
        }
        None => {}
    }
    messages.into_iter().for_each(|message| forwarding::send_message(node, message));
    cycle.take_ready_jobs()
}
