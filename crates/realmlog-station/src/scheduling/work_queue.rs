//! The requests that wait for a cycle, in lanes of different priority.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use realmlog_core::VerifiedEvent;
use realmlog_protocol::{Body, OrganizationId, Outcome, reject};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::fair_queue::FairQueue;
use super::request::Completion;
use super::suspects::Suspects;
use super::{
    Budget, Job, Reply, Request, Sender, Slot, Work, estimate_event_bytes, estimate_job_bytes,
    reject_jobs,
};
use crate::counters::Counters;

/// The largest request. With its admissions and evidence it fits in one Raft proposal.
pub(crate) const MAX_REQUEST_BYTES: usize = 4 << 20;
/// A cycle takes no more than this, except for a single larger request.
pub(super) const FULL_CYCLE_BYTES: usize = 640 << 10;
const MAX_CLIENT_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// The limit for events that have already been verified here or at their own organization.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// Memory that only urgent requests can use.
const URGENT_BUDGET_BYTES: usize = 16 << 20;

type Lane = FairQueue<Sender, Request>;

enum ContentLane {
    Clients,
    Peers,
    /// Events that have had their turn among the clients, and then waited for another station.
    Resumed,
}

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
    /// Indexed by [`ContentLane`]. They take turns to fill a cycle first, so that other
    /// organizations together get as much as all the signers of this one.
    pub content: [Lane; 3],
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
        let build_job =
            |(index, (item, body))| Job { item, body, slot: Slot::new(&completion, index) };
        self.push_request(Request {
            sender,
            jobs: items.into_iter().enumerate().map(build_job).collect(),
        });
    }

    /// Queues jobs that already hold their share of memory.
    pub fn push_request(&self, request: Request) {
        let Some(first_job) = request.jobs.first() else { return };
        let is_resumed = matches!(first_job.item, Work::Verified(_));
        let is_urgent = request.jobs.iter().all(|job| job.slot.is_urgent());
        let byte_count = estimate_job_bytes(&request.jobs);
        let mut lanes = self.lanes.lock();
        let lane = if lanes.is_closed {
            return;
        } else if !is_resumed && lanes.suspects.is_isolated(&request.sender, Instant::now()) {
            &mut lanes.isolated
        } else if is_urgent {
            &mut lanes.urgent
        } else if is_resumed {
            &mut lanes.content[ContentLane::Resumed as usize]
        } else if let Sender::Peer(_) = request.sender {
            &mut lanes.content[ContentLane::Peers as usize]
        } else {
            &mut lanes.content[ContentLane::Clients as usize]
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

    /// Queues events for `station` that need a new admission, but no second signature check.
    pub fn resume_jobs(&self, station: OrganizationId, jobs: Vec<Job<VerifiedEvent>>) {
        let jobs = jobs.into_iter().map(|job| job.map_item(Work::Verified)).collect();
        self.push_request(Request { sender: Sender::Peer(station), jobs });
    }

    /// Answers `overloaded` what has only waited for too long. Beyond capacity, work would
    /// otherwise go to events whose clients have timed out and sent them again.
    pub fn shed_stale_jobs(&self, requests: &mut [Request]) {
        let now = Instant::now();
        let is_stale = |job: &mut Job<Work>| match job.item {
            _ if job.slot.is_urgent() => false,
            Work::Bare(_) => job.slot.get_age(now) > MAX_CLIENT_QUEUE_DELAY,
            // A retry has waited for a failed station, not for capacity.
            Work::Verified(_) if job.slot.window_share.is_none() => false,
            _ => job.slot.get_age(now) > MAX_QUEUE_DELAY,
        };
        for request in requests {
            let stale_jobs: Vec<_> = request.jobs.extract_if(.., is_stale).collect();
            if let Some(age) = stale_jobs.first().map(|job| job.slot.get_age(now)) {
                self.counters.events_shed.add(stale_jobs.len());
                reject_jobs(
                    stale_jobs,
                    &reject!(
                        Overloaded,
                        "the event waited {} ms in the station's queue",
                        age.as_millis()
                    ),
                );
            }
            let is_signed =
                |job: &&mut Job<Work>| matches!(job.item, Work::Bare(_) | Work::Admitted(_));
            let signed_jobs = request.jobs.iter_mut().filter(is_signed);
            self.counters.signed_events_queued.add(
                signed_jobs.filter_map(|job| take(&mut job.slot.is_new).then_some(())).count(),
            );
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
        let requests =
            (take(&mut lanes.urgent), take(&mut lanes.content), take(&mut lanes.isolated));
        // Dropping a request can queue another.
        drop(lanes);
        drop(requests);
    }
}

/// Removes the requests of one cycle from `lanes`, which are in order of priority.
pub(super) fn take_requests<'a>(lanes: impl IntoIterator<Item = &'a mut Lane>) -> Vec<Request> {
    let (mut requests, mut remaining_bytes) = (Vec::new(), FULL_CYCLE_BYTES);
    lanes.into_iter().for_each(|lane| lane.pop_batch(&mut remaining_bytes, &mut requests));
    requests
}
