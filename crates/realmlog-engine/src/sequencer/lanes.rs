//! The requests that wait for a cycle, in lanes of different priority.

use std::mem::take;
use std::time::Instant;

use realmlog_protocol::SignedEvent;

use super::fair_queue::FairQueue;
use super::shedding::{QueueLimit, is_stale_event};
use super::{Job, Request, Sender, Work, estimate_job_bytes};

type Lane = FairQueue<Sender, Request>;

const CLIENT_LANE: usize = 0;
const PEER_LANE: usize = 1;
/// Events that have had their turn among the clients, and then waited for another station.
const RESUMED_LANE: usize = 2;
/// Each lane is first in turn. Clients are otherwise last: the other events hold a send window.
const LANE_ORDERS: [[usize; 3]; 3] = [
    [CLIENT_LANE, PEER_LANE, RESUMED_LANE],
    [PEER_LANE, RESUMED_LANE, CLIENT_LANE],
    [RESUMED_LANE, PEER_LANE, CLIENT_LANE],
];

/// The input of one cycle.
#[derive(Default)]
pub struct Batch {
    /// Content from clients, in order of arrival.
    pub events: Vec<Job<Box<SignedEvent>>>,
    pub requests: Vec<Request>,
    pub byte_count: usize,
}

impl Batch {
    /// Returns whether any event awaits an admission by this organization.
    pub(super) fn needs_admission(&self) -> bool {
        let mut jobs = self.requests.iter().flat_map(|request| &request.jobs);
        !self.events.is_empty()
            || jobs.any(|job| matches!(job.item, Work::Bare(_) | Work::Verified(_)))
    }
}

#[derive(Default)]
pub(super) struct Lanes {
    /// Changes of membership and settings.
    urgent: Lane,
    /// The head of the clients' lane. One cycle takes all of it, so it needs no fair order.
    direct_events: Vec<Job<Box<SignedEvent>>>,
    /// The size of `direct_events` and `direct_requests` together.
    direct_bytes: usize,
    previous_direct_count: usize,
    /// The head of the peers' lane, likewise.
    direct_requests: Vec<Request>,
    /// They take turns to fill a cycle first, so that neither the other organizations together nor
    /// the signers of this one get less than a third.
    content: [Lane; 3],
    order_index: usize,
    /// Requests of senders of bad signatures, which get cycles of their own.
    isolated: Lane,
    client_limit: QueueLimit,
    stale_jobs: Vec<Job<Work>>,
}

impl Lanes {
    /// Returns whether `byte_count` bytes may bypass the fair lanes.
    pub fn has_direct_space(&self, byte_count: usize, cycle_bytes: usize) -> bool {
        self.content[CLIENT_LANE].is_empty()
            && self.content[PEER_LANE].is_empty()
            && self.direct_bytes + byte_count <= cycle_bytes
    }

    /// Returns whether a client's content of `byte_count` bytes would only time out in the queue.
    pub fn is_full_for(&mut self, sender: Sender, byte_count: usize, now: Instant) -> bool {
        let lane = &self.content[CLIENT_LANE];
        let is_full = self.client_limit.is_exceeded(lane.get_total_bytes(), now)
            && lane.is_heavy_sender(sender, byte_count);
        if is_full {
            self.client_limit.record_overload(now);
        }
        is_full
    }

    /// Returns the clients' events that [`Self::take_batch`] has left out for their age.
    pub fn take_stale_jobs(&mut self) -> Vec<Job<Work>> {
        take(&mut self.stale_jobs)
    }

    pub fn push_direct(
        &mut self,
        jobs: impl Iterator<Item = Job<Box<SignedEvent>>>,
        byte_count: usize,
    ) {
        if self.direct_events.is_empty() {
            self.direct_events.reserve(self.previous_direct_count * 3 / 2);
        }
        self.direct_events.extend(jobs);
        self.direct_bytes += byte_count;
    }

    pub fn push_request(&mut self, request: Request, is_suspect: bool, cycle_bytes: usize) {
        let byte_count = estimate_job_bytes(&request.jobs);
        let is_resumed = matches!(request.jobs.first(), Some(Job { item: Work::Verified(_), .. }));
        let lane = match request.sender {
            _ if is_suspect && !is_resumed => &mut self.isolated,
            _ if request.jobs.iter().all(|job| job.slot.is_urgent()) => &mut self.urgent,
            _ if is_resumed => &mut self.content[RESUMED_LANE],
            Sender::Peer(_) if self.has_direct_space(byte_count, cycle_bytes) => {
                self.direct_requests.push(request);
                self.direct_bytes += byte_count;
                return;
            }
            Sender::Peer(_) => &mut self.content[PEER_LANE],
            Sender::Client(..) => &mut self.content[CLIENT_LANE],
        };
        lane.push(request.sender, byte_count, request);
    }

    pub fn has_urgent_request(&self) -> bool {
        !self.urgent.is_empty()
    }

    pub fn has_long_queue(&self) -> bool {
        self.client_limit.is_long_queue(self.get_content_bytes())
    }

    pub fn get_content_bytes(&self) -> usize {
        self.direct_bytes + self.content.iter().map(Lane::get_total_bytes).sum::<usize>()
    }

    pub fn take_isolated_batch(&mut self, max_bytes: usize) -> Option<Batch> {
        let mut batch = Batch::default();
        self.isolated.pop_batch(max_bytes, &mut batch.byte_count, &mut batch.requests);
        (batch.byte_count > 0).then_some(batch)
    }

    /// Takes up to `max_bytes` of requests, or a single larger one. The direct events can add as
    /// much again. Urgent requests leave half of `max_bytes` to content.
    pub fn take_batch(&mut self, max_bytes: usize, includes_content: bool, now: Instant) -> Batch {
        let mut batch = Batch::default();
        let has_content = includes_content && self.get_content_bytes() > 0;
        let urgent_bytes = if has_content { max_bytes / 2 } else { max_bytes };
        self.urgent.pop_batch(urgent_bytes, &mut batch.byte_count, &mut batch.requests);
        if !includes_content {
            return batch;
        }
        self.order_index = (self.order_index + 1) % LANE_ORDERS.len();
        for index in LANE_ORDERS[self.order_index] {
            if index == CLIENT_LANE && batch.byte_count <= max_bytes {
                batch.events = take(&mut self.direct_events);
                batch.requests.append(&mut self.direct_requests);
                batch.byte_count += take(&mut self.direct_bytes);
                self.previous_direct_count = batch.events.len();
            }
            if index == CLIENT_LANE {
                self.take_client_requests(max_bytes, &mut batch, now);
            } else {
                self.content[index].pop_batch(
                    max_bytes,
                    &mut batch.byte_count,
                    &mut batch.requests,
                );
            }
        }
        batch
    }

    fn take_client_requests(&mut self, max_bytes: usize, batch: &mut Batch, now: Instant) {
        let is_stale = |request: &Request| is_stale_event(&request.jobs[0].slot, now);
        let (lane, initial_bytes) = (&mut self.content[CLIENT_LANE], batch.byte_count);
        loop {
            while let Some(request) = lane.discard_if(is_stale) {
                self.client_limit.record_overload(now);
                self.stale_jobs.extend(request.jobs);
            }
            let Some(request) = lane.pop_for_batch(max_bytes, &mut batch.byte_count) else { break };
            batch.requests.push(request);
        }
        self.client_limit.record_service(batch.byte_count - initial_bytes, now);
    }
}
