//! The requests that wait for a cycle, in three lanes.

use std::sync::Arc;

use parking_lot::Mutex;
use realmlog_protocol::{Body, Outcome, reject};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::fair_queue::FairQueue;
use super::request::Completion;
use super::suspects::Suspects;
use super::{Budget, Job, Reply, Request, Sender, Slot, Work, estimate_event_bytes};
use crate::counters::Counters;

/// The largest request. With its admissions and evidence it fits in one Raft proposal.
pub(crate) const MAX_REQUEST_BYTES: usize = 4 << 20;
/// A cycle takes no more than this, except for a single larger request.
pub(super) const FULL_CYCLE_BYTES: usize = 1 << 20;
/// Memory that only urgent requests can use.
const URGENT_BUDGET_BYTES: usize = 16 << 20;

type Lane = FairQueue<Sender, Request>;

pub(crate) struct WorkQueue {
    pub(super) lanes: Mutex<Lanes>,
    /// Notified whenever the dispatcher may have to start a cycle earlier than it planned.
    pub(super) changed: Notify,
    content_budget: Arc<Budget<Sender>>,
    urgent_budget: Arc<Budget<Sender>>,
    counters: Arc<Counters>,
}

#[derive(Default)]
pub(super) struct Lanes {
    /// Changes of membership and settings.
    pub urgent: Lane,
    pub content: Lane,
    /// Requests of senders of bad signatures, which get cycles of their own.
    pub isolated: Lane,
    pub shared_cycle_count: usize,
    pub has_isolated_cycle: bool,
    suspects: Suspects<Sender>,
    is_closed: bool,
}

impl WorkQueue {
    pub fn new(max_queued_bytes: usize, counters: Arc<Counters>) -> Self {
        Self {
            lanes: Mutex::default(),
            changed: Notify::new(),
            content_budget: Budget::new(max_queued_bytes),
            urgent_budget: Budget::new(URGENT_BUDGET_BYTES),
            counters,
        }
    }

    /// Queues a new request, or answers it `overloaded` if `sender` has used up its share.
    pub fn accept_request(&self, sender: Sender, items: Vec<(Work, Option<Body>)>, reply: Reply) {
        let byte_count = items.iter().map(|(_, body)| estimate_event_bytes(body)).sum();
        let is_urgent = items.iter().all(|(work, _)| match work {
            Work::Bare(event) => !event.action.is_content(),
            Work::Admitted(entry) => !entry.event.action.is_content(),
            Work::Verified(_) | Work::Lookup(_) => false,
        });
        let budget = if is_urgent { &self.urgent_budget } else { &self.content_budget };
        let is_valid_size = (1..=MAX_REQUEST_BYTES).contains(&byte_count);
        let Some(reservation) =
            is_valid_size.then(|| budget.try_reserve(sender, byte_count)).flatten()
        else {
            self.counters.events_shed.add(items.len());
            let rejection = reject!(
                Overloaded,
                "the station's queue has no room for {byte_count} more bytes from this sender"
            );
            return reply.send_outcomes(vec![Outcome::Unknown(rejection); items.len()]);
        };
        let completion = Arc::new(Completion {
            sender,
            arrival_time: Instant::now(),
            is_urgent,
            outcomes: Mutex::new(vec![None; items.len()]),
            reply: Some(reply),
            _reservation: reservation,
        });
        self.counters.events_queued.add(items.len());
        let signed_count =
            items.iter().filter(|(work, _)| !matches!(work, Work::Lookup(_))).count();
        self.counters.signed_events_queued.add(signed_count);
        let build_job =
            |(index, (item, body))| Job { item, body, slot: Slot::new(&completion, index) };
        self.push_request(Request {
            sender,
            jobs: items.into_iter().enumerate().map(build_job).collect(),
        });
    }

    /// Queues jobs that already hold their share of memory.
    pub fn push_request(&self, request: Request) {
        let byte_count = request.jobs.iter().map(|job| estimate_event_bytes(&job.body)).sum();
        let is_urgent = request.jobs.iter().all(|job| job.slot.is_urgent());
        let mut lanes = self.lanes.lock();
        if lanes.is_closed || request.jobs.is_empty() {
            return;
        }
        let lane = match (lanes.suspects.is_isolated(&request.sender, Instant::now()), is_urgent) {
            (true, _) => &mut lanes.isolated,
            (false, true) => &mut lanes.urgent,
            (false, false) => &mut lanes.content,
        };
        let bytes_before = lane.get_total_bytes();
        lane.push(request.sender, byte_count, request);
        drop(lanes);
        if bytes_before == 0
            || (bytes_before < FULL_CYCLE_BYTES && bytes_before + byte_count >= FULL_CYCLE_BYTES)
        {
            self.changed.notify_one();
        }
    }

    pub fn record_bad_signature(&self, sender: Sender) {
        self.lanes.lock().suspects.record_bad_signature(sender, Instant::now());
    }

    /// Returns the size of all requests that are not yet answered.
    pub fn get_unanswered_bytes(&self) -> usize {
        self.content_budget.get_reserved_bytes() + self.urgent_budget.get_reserved_bytes()
    }

    /// Answers every queued and future request `unknown`.
    pub fn close(&self) {
        let mut lanes = self.lanes.lock();
        lanes.is_closed = true;
        let Lanes { urgent, content, isolated, .. } = &mut *lanes;
        let requests = [urgent, content, isolated].map(std::mem::take);
        drop(lanes);
        drop(requests);
    }
}

/// Removes the requests of one cycle from `lanes`, which are in order of priority.
pub(super) fn take_requests<'a>(lanes: impl IntoIterator<Item = &'a mut Lane>) -> Vec<Request> {
    let (mut requests, mut remaining_bytes) = (Vec::new(), FULL_CYCLE_BYTES);
    for lane in lanes {
        while let Some((request, byte_count)) =
            lane.pop_within(if requests.is_empty() { usize::MAX } else { remaining_bytes })
        {
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
            requests.push(request);
        }
    }
    requests
}
