//! Accepts requests within the memory bounds, and sheds those that have waited too long.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use realmlog_core::VerifiedEvent;
use realmlog_protocol::limits::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS};
use realmlog_protocol::{Body, OrganizationId, Outcome, Submission, reject};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::lanes::Lanes;
use super::removals::RemovalPacer;
use super::request::{Completion, EVENT_OVERHEAD_BYTES, Slots};
use super::suspects::Suspects;
use super::{
    Batch, Budget, Job, Reply, Request, Sender, Slot, Work, estimate_event_bytes, reject_jobs,
};
use crate::counters::Counters;

/// The largest request. With its admissions and evidence it fits in one Raft proposal.
pub(crate) const MAX_REQUEST_BYTES: usize = 4 << 20;
/// A request that is one transaction cannot be divided, so it may be this large. It fits in a proposal too.
pub(crate) const MAX_TRANSACTION_REQUEST_BYTES: usize =
    MAX_TRANSACTION_BYTES + MAX_TRANSACTION_OPERATIONS * EVENT_OVERHEAD_BYTES;
/// Bounds on the size of a full cycle.
pub(super) const MIN_CYCLE_BYTES: usize = 640 << 10;
const MAX_CYCLE_BYTES: usize = 2560 << 10;
/// A full cycle takes about this long to apply. A revocation can wait behind every running cycle.
const TARGET_APPLY_DURATION: Duration = Duration::from_millis(7);
const MAX_CLIENT_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// The limit for events that have already been verified here or at their own organization.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// Memory that only urgent requests can use.
const URGENT_BUDGET_BYTES: usize = 16 << 20;

pub(crate) struct WorkQueue {
    pub(super) state: Mutex<QueueState>,
    /// Notified whenever the dispatcher may have to start a cycle earlier than it planned.
    pub(super) changed: Notify,
    content_budget: Arc<Budget<Sender>>,
    urgent_budget: Arc<Budget<Sender>>,
    pub removals: RemovalPacer,
    counters: Arc<Counters>,
}

#[derive(Default)]
pub(super) struct QueueState {
    pub lanes: Lanes,
    /// The size of a full cycle.
    pub cycle_bytes: usize,
    /// The size of what the running cycles may still order.
    pub running_bytes: usize,
    /// The content for which the dispatcher waits, if that is less than a full cycle.
    pub awaited_bytes: Option<usize>,
    pub shared_cycle_count: usize,
    pub has_isolated_cycle: bool,
    suspects: Suspects<Sender>,
    is_closed: bool,
}

impl QueueState {
    fn is_suspect(&self, sender: Sender) -> bool {
        !self.suspects.is_empty() && self.suspects.is_isolated(&sender, Instant::now())
    }
}

impl WorkQueue {
    pub fn new(max_queued_bytes: usize, counters: Arc<Counters>) -> Self {
        Self {
            state: Mutex::new(QueueState { cycle_bytes: MIN_CYCLE_BYTES, ..Default::default() }),
            changed: Notify::new(),
            content_budget: Budget::new(max_queued_bytes),
            urgent_budget: Budget::new(URGENT_BUDGET_BYTES),
            removals: RemovalPacer::default(),
            counters,
        }
    }

    /// Queues a client's request, or answers it `overloaded` if `sender` has used up its share.
    pub fn accept_submissions(&self, sender: Sender, submissions: Vec<Submission>, reply: Reply) {
        if !submissions.iter().all(|submission| submission.event.action.is_content()) {
            let convert = |Submission { event, body }| (Work::Bare(Box::new(event)), body);
            let items = submissions.into_iter().map(convert).collect();
            return self.accept_request(sender, items, &[], reply);
        }
        let bodies = submissions.iter().map(|submission| &submission.body);
        let Some((byte_count, slots)) = self.reserve_slots(sender, bodies, false, reply) else {
            return;
        };
        let build_job =
            |(Submission { event, body }, slot)| Job { item: Box::new(event), body, slot };
        let jobs = submissions.into_iter().zip(slots).map(build_job);
        let mut state = self.state.lock();
        if !state.is_closed
            && !state.is_suspect(sender)
            && state.lanes.has_direct_space(byte_count, state.cycle_bytes)
        {
            let previous_bytes = state.lanes.get_content_bytes();
            state.lanes.push_direct(jobs, byte_count);
            return self.announce_content(state, previous_bytes);
        }
        drop(state);
        let jobs = jobs.map(|job| job.map_item(Work::Bare)).collect();
        self.push_request(Request { sender, jobs });
    }

    /// Like [`Self::accept_submissions`], for events at any stage. `batch_lengths` may divide a
    /// peer's request into its clients' requests.
    pub fn accept_request(
        &self,
        sender: Sender,
        items: Vec<(Work, Option<Body>)>,
        batch_lengths: &[usize],
        reply: Reply,
    ) {
        let is_urgent = items.iter().all(|(work, _)| match work {
            Work::Bare(event) => !event.action.is_content(),
            Work::Admitted(entry) => !entry[0].event.action.is_content(),
            Work::Verified(_) | Work::Lookup(_) => false,
        });
        let bodies = items.iter().map(|(_, body)| body);
        if let Some((_, slots)) = self.reserve_slots(sender, bodies, is_urgent, reply) {
            let build_job = |((item, body), mut slot): (_, Slot)| {
                slot.is_bare = matches!(item, Work::Bare(_));
                Job { item, body, slot }
            };
            let mut jobs: Vec<_> = items.into_iter().zip(slots).map(build_job).collect();
            let batch_indexes = (0..)
                .zip(batch_lengths)
                .flat_map(|(index, length)| std::iter::repeat_n(index, *length));
            jobs.iter_mut()
                .zip(batch_indexes)
                .for_each(|(job, index)| job.slot.batch_index = index);
            self.push_request(Request { sender, jobs });
        }
    }

    /// Returns the size of a request and a slot for each of its `bodies`, or answers it `overloaded`.
    fn reserve_slots<'a, Bodies: ExactSizeIterator<Item = &'a Option<Body>>>(
        &self,
        sender: Sender,
        bodies: Bodies,
        is_urgent: bool,
        reply: Reply,
    ) -> Option<(usize, Slots)> {
        let (event_count, byte_count) = (bodies.len(), bodies.map(estimate_event_bytes).sum());
        let budget = if is_urgent { &self.urgent_budget } else { &self.content_budget };
        let is_valid_size = (1..=MAX_REQUEST_BYTES).contains(&byte_count)
            || (event_count <= MAX_TRANSACTION_OPERATIONS
                && (1..=MAX_TRANSACTION_REQUEST_BYTES).contains(&byte_count));
        let Some(reservation) =
            is_valid_size.then(|| budget.try_reserve(sender, byte_count)).flatten()
        else {
            self.counters.events_shed.add(event_count);
            let rejection = reject!(
                Overloaded,
                "the station's queue has no room for {byte_count} more bytes from this sender"
            );
            reply.send_outcomes(vec![Outcome::Unknown(rejection); event_count]);
            return None;
        };
        self.counters.events_queued.add(event_count);
        let completion = Completion::new(sender, event_count, reply, reservation);
        Some((byte_count, Slots::new(completion, is_urgent)))
    }

    /// Queues jobs that already hold their share of memory.
    pub fn push_request(&self, request: Request) {
        let mut state = self.state.lock();
        if state.is_closed || request.jobs.is_empty() {
            return;
        }
        let (previous_bytes, is_suspect) =
            (state.lanes.get_content_bytes(), state.is_suspect(request.sender));
        let cycle_bytes = state.cycle_bytes;
        match state.lanes.push_request(request, is_suspect, cycle_bytes) {
            true => self.announce_content(state, previous_bytes),
            false => self.changed.notify_one(),
        }
    }

    /// Wakes the dispatcher for the first content, and when there is enough for a cycle.
    fn announce_content(&self, state: MutexGuard<'_, QueueState>, previous_bytes: usize) {
        let added_bytes = previous_bytes + 1..=state.lanes.get_content_bytes();
        let is_due = previous_bytes == 0
            || added_bytes.contains(&state.awaited_bytes.unwrap_or(state.cycle_bytes));
        drop(state);
        if is_due {
            self.changed.notify_one();
        }
    }

    /// Queues events for `station` that need a new admission, but no second signature check.
    pub fn resume_jobs(&self, station: OrganizationId, jobs: Vec<Job<VerifiedEvent>>) {
        let jobs = jobs.into_iter().map(|job| job.map_item(Work::Verified)).collect();
        self.push_request(Request { sender: Sender::Peer(station), jobs });
    }

    /// Adapts the size of a full cycle after a cycle of `byte_count` bytes took `duration` to apply.
    pub fn record_apply(&self, byte_count: usize, duration: Duration) {
        if byte_count >= MIN_CYCLE_BYTES / 2 {
            let ideal_bytes = byte_count as f64 * TARGET_APPLY_DURATION.div_duration_f64(duration);
            let ideal_bytes = (ideal_bytes as usize).clamp(MIN_CYCLE_BYTES, MAX_CYCLE_BYTES);
            let cycle_bytes = &mut self.state.lock().cycle_bytes;
            *cycle_bytes = (3 * *cycle_bytes + ideal_bytes) / 4;
        }
    }

    /// Answers `overloaded` what has only waited for too long. Beyond capacity, work would
    /// otherwise go to events whose clients have timed out and sent them again.
    pub fn shed_stale_jobs(&self, batch: &mut Batch) {
        let now = Instant::now();
        let is_stale_event = |slot: &Slot| slot.get_age(now) > MAX_CLIENT_QUEUE_DELAY;
        let is_stale = |job: &mut Job<Work>| match job.item {
            _ if job.slot.is_urgent() => false,
            Work::Bare(_) => is_stale_event(&job.slot),
            // A retry has waited for a failed station, not for capacity.
            Work::Verified(_) if job.slot.window_share.is_none() => false,
            _ => job.slot.get_age(now) > MAX_QUEUE_DELAY,
        };
        let stale_count = batch.events.partition_point(|job| is_stale_event(&job.slot));
        self.shed_jobs(batch.events.drain(..stale_count).collect(), now);
        let mut new_event_count = batch.events.len();
        for request in &mut batch.requests {
            self.shed_jobs(request.jobs.extract_if(.., is_stale).collect(), now);
            for job in &mut request.jobs {
                let is_signed = matches!(job.item, Work::Bare(_) | Work::Admitted(_));
                new_event_count += usize::from(is_signed && take(&mut job.slot.is_new));
            }
        }
        self.counters.signed_events_queued.add(new_event_count);
    }

    fn shed_jobs<Stage>(&self, jobs: Vec<Job<Stage>>, now: Instant) {
        if let Some(age_ms) = jobs.first().map(|job| job.slot.get_age(now).as_millis()) {
            self.counters.events_shed.add(jobs.len());
            let rejection =
                reject!(Overloaded, "the event waited {age_ms} ms in the station's queue");
            reject_jobs(jobs, &rejection);
        }
    }

    pub fn record_bad_signature(&self, sender: Sender) {
        self.state.lock().suspects.record_bad_signature(sender, Instant::now());
    }

    /// Returns the size of all requests that are not yet answered.
    pub fn get_unanswered_bytes(&self) -> usize {
        self.content_budget.get_reserved_bytes() + self.urgent_budget.get_reserved_bytes()
    }

    /// Answers every queued and future request `unknown`.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        let lanes = take(&mut state.lanes);
        // Dropping a request can queue another.
        drop(state);
        drop(lanes);
    }
}
