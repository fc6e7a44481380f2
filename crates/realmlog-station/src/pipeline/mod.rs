//! One cycle on the leader, from queued requests to their outcomes.

mod admission;
mod batch_order;
mod foreign_receipts;
mod forwarding;
mod intake;
mod receipts;
mod responses;
mod sequencing;
mod verification;
pub(crate) mod wire;

use std::ops::ControlFlow;
use std::sync::Arc;

pub(crate) use batch_order::UndecidedEvents;
pub(crate) use intake::register_intake;
use realmlog_consensus::Priority;
use realmlog_core::{BoxedEntry, VerifiedEntry, VerifiedEvent};
use realmlog_protocol::{Rejection, SignedEvent, Timestamp};
use realmlog_transport::TickHold;
pub(crate) use receipts::Lookup;
pub(crate) use responses::ResponsePool;
use tokio::sync::oneshot;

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
}

/// The result of a cycle's read barrier, or `None` if no event needs an admission.
type AdmissionTime = Option<Result<Timestamp, Rejection>>;

/// Gives every event of `batch` an outcome, or sends it on to another organization. With `_hold`,
/// the forwarded events, the outcomes and the commits share one socket write per peer.
pub(crate) async fn run_cycle(
    node: Arc<Node>,
    mut batch: Batch,
    mut permit: CyclePermit,
    _hold: TickHold,
) {
    node.counters.cycles.add(1);
    node.queue.shed_stale_jobs(&mut batch);
    let (batch_bytes, is_long) = (batch.byte_count, batch.byte_count > MAX_INLINE_BYTES);
    let Some(sequence) = prepare_cycle(&node, batch, permit.is_isolated).await else {
        return node.submit_deferred_proposals();
    };
    if is_long {
        node.transport.ticker().flush_sessions();
    }
    let Sequence { proposal, byte_count, mut waiting } = sequence;
    permit.shrink_to(byte_count);
    let result = node.replicate_encoded(proposal, Priority::Normal).await;
    match &result {
        Ok(applied) => node.queue.record_apply(batch_bytes, applied.duration),
        Err(_) => std::mem::take(&mut waiting.undecided).release_once_decided(&node),
    }
    drop(permit);
    let job_node = node.clone();
    let answer = move || receipts::answer_events(&job_node, result, waiting);
    node.workers.run_job(is_long, answer).await;
}

/// Verifies `batch` during its read barrier, and then calls [`route_cycle`].
async fn prepare_cycle(node: &Arc<Node>, batch: Batch, is_isolated: bool) -> Option<Sequence> {
    if is_isolated {
        let event_count = batch.requests.iter().map(|request| request.jobs.len()).sum();
        node.counters.events_isolated.add(event_count);
    }
    let workers = if is_isolated { &node.auxiliary_workers } else { &node.workers };
    let is_long = is_isolated || batch.byte_count > MAX_INLINE_BYTES;
    let (needs_admission, (sender, mut receiver)) = (batch.needs_admission(), oneshot::channel());
    // Promise P5 rests on this barrier: it begins after every event of the batch has arrived.
    let barrier = async {
        let time = if needs_admission { Some(node.wait_for_control_realm().await) } else { None };
        let _ = sender.send(time.clone());
        time
    };
    let job_node = node.clone();
    let verification = workers.run_job(is_long, move || {
        let cycle = verify_batch(&job_node, batch);
        match receiver.try_recv() {
            Ok(time) => ControlFlow::Break(route_cycle(&job_node, cycle, time)),
            Err(_) => ControlFlow::Continue(cycle),
        }
    });
    match tokio::join!(biased; barrier, verification) {
        (_, ControlFlow::Break(sequence)) => sequence,
        (time, ControlFlow::Continue(cycle)) => {
            let node = node.clone();
            workers.run_job(is_long, move || route_cycle(&node, cycle, time)).await
        }
    }
}

fn verify_batch(node: &Arc<Node>, mut batch: Batch) -> Cycle {
    let ids = intake::list_evidence_ids(&batch.requests);
    let _pin = node.evidence.pin_evidence(ids.clone());
    intake::defer_requests_without_evidence(node, &mut batch.requests, &ids);
    let mut cycle = Cycle::new(batch);
    verification::verify_peer_entries(node, &mut cycle);
    intake::refuse_noncurrent_keys(node, &mut cycle);
    // Evidence that is absent now may have been applied by the end of the barrier.
    if verification::load_event_evidence(node, &cycle) == Ok(true) {
        verification::verify_bare_events(node, &mut cycle);
    }
    intake::enforce_realm_quota(node, &mut cycle);
    cycle
}

/// Admits the verified events, forwards those of other stations, and returns those to order here.
fn route_cycle(node: &Arc<Node>, mut cycle: Cycle, time: AdmissionTime) -> Option<Sequence> {
    let mut messages = Vec::new();
    let load_evidence = |time| verification::load_event_evidence(node, &cycle).map(|_| time);
    match time.map(|result| result.and_then(load_evidence)) {
        Some(Ok(time)) => {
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
    sequencing::build_sequence(node, cycle.verified_entries, cycle.lookups)
}
