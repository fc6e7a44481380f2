//! The requests that wait for a cycle, in lanes of different priority.

use std::mem::take;

use realmlog_protocol::SignedEvent;

use super::fair_queue::FairQueue;
use super::{Job, Request, Sender, Work, estimate_job_bytes};

type Lane = FairQueue<Sender, Request>;

const CLIENT_LANE: usize = 0;
const PEER_LANE: usize = 1;
/// Events that have had their turn among the clients, and then waited for another station.
const RESUMED_LANE: usize = 2;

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
    /// They take turns to fill a cycle first, so that other organizations together get as much as
    /// all the signers of this one.
    content: [Lane; 3],
    first_lane_index: usize,
    /// Requests of senders of bad signatures, which get cycles of their own.
    isolated: Lane,
}

impl Lanes {
    /// Returns whether `byte_count` bytes may bypass the fair lanes.
    pub fn has_direct_space(&self, byte_count: usize, cycle_bytes: usize) -> bool {
        self.content[CLIENT_LANE].is_empty()
            && self.content[PEER_LANE].is_empty()
            && self.direct_bytes + byte_count <= cycle_bytes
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

    pub fn get_content_bytes(&self) -> usize {
        self.direct_bytes + self.content.iter().map(Lane::get_total_bytes).sum::<usize>()
    }

    pub fn take_isolated_batch(&mut self, max_bytes: usize) -> Option<Batch> {
        let mut batch = Batch::default();
        self.isolated.pop_batch(max_bytes, &mut batch.byte_count, &mut batch.requests);
        (batch.byte_count > 0).then_some(batch)
    }

    /// Takes up to `max_bytes` of requests, or a single larger one. The direct events can add as
    /// much again.
    pub fn take_batch(&mut self, max_bytes: usize, includes_content: bool) -> Batch {
        let mut batch = Batch::default();
        self.urgent.pop_batch(max_bytes, &mut batch.byte_count, &mut batch.requests);
        if !includes_content {
            return batch;
        }
        self.first_lane_index = (self.first_lane_index + 1) % self.content.len();
        for index in (self.first_lane_index..self.content.len()).chain(0..self.first_lane_index) {
            if index == CLIENT_LANE && batch.byte_count <= max_bytes {
                batch.events = take(&mut self.direct_events);
                batch.requests.append(&mut self.direct_requests);
                batch.byte_count += take(&mut self.direct_bytes);
                self.previous_direct_count = batch.events.len();
            }
            self.content[index].pop_batch(max_bytes, &mut batch.byte_count, &mut batch.requests);
        }
        batch
    }
}
