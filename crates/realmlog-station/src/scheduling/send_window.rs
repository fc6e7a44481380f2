//! Limits the content in flight to each other station.
//!
//! A station sees a whole organization as one sender. If the backlog of busy signers waited there,
//! every other signer of their organization would wait behind it. It waits here instead, in a
//! queue that is fair per signer, and is admitted only when it leaves.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_core::VerifiedEvent;
use realmlog_protocol::{OrganizationId, reject};

use super::budget::Reservation;
use super::fair_queue::FairQueue;
use super::work_queue::MIN_CYCLE_BYTES;
use super::{Budget, Job, Sender, estimate_job_bytes, reject_jobs};
use crate::node::Node;

/// About 3,300 events of 256 bytes: 50,000 events/s over a round trip of 60 ms.
const MAX_WINDOW_BYTES: usize = 4 << 20;
const MIN_WINDOW_BYTES: usize = 512 << 10;
/// The window shrinks while answers take this much longer than the fastest one.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(80);
/// Each answer raises the remembered fastest time by this much, so that it follows a longer route.
const BASE_LATENCY_INCREMENT: Duration = Duration::from_micros(20);

pub(crate) struct SendWindows {
    windows: Mutex<HashMap<OrganizationId, Window>>,
    budget: Arc<Budget<(OrganizationId, Sender)>>,
}

struct Window {
    limit_bytes: usize,
    base_latency: Duration,
    in_flight_bytes: usize,
    waiting: FairQueue<Sender, WaitingJobs>,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            limit_bytes: MAX_WINDOW_BYTES / 2,
            base_latency: Duration::MAX,
            in_flight_bytes: 0,
            waiting: FairQueue::default(),
        }
    }
}

struct WaitingJobs {
    jobs: Vec<Job<VerifiedEvent>>,
    _reservation: Reservation<(OrganizationId, Sender)>,
}

/// A part of one station's window. Dropping it lets waiting events leave.
pub(crate) struct WindowShare {
    node: Weak<Node>,
    station: OrganizationId,
    byte_count: usize,
}

impl SendWindows {
    pub fn new(max_waiting_bytes: usize) -> Self {
        Self { windows: Mutex::default(), budget: Budget::new(max_waiting_bytes) }
    }

    /// Adapts the window of `station` to the `latency` of an answer to `byte_count` bytes.
    pub fn record_answer(&self, station: OrganizationId, byte_count: usize, latency: Duration) {
        let mut windows = self.windows.lock();
        let window = windows.entry(station).or_default();
        window.base_latency =
            latency.min(window.base_latency.saturating_add(BASE_LATENCY_INCREMENT));
        window.limit_bytes = match latency > window.base_latency + MAX_QUEUE_DELAY {
            true => window.limit_bytes.saturating_sub(byte_count / 2).max(MIN_WINDOW_BYTES),
            false => (window.limit_bytes + byte_count / 4).min(MAX_WINDOW_BYTES),
        };
    }

    /// Answers every waiting event `unknown`.
    pub fn clear(&self) {
        let windows = std::mem::take(&mut *self.windows.lock());
        drop(windows);
    }
}

/// Returns those of `jobs` that may leave for `station` now. The others enter a later cycle.
pub(crate) fn apply_send_window(
    node: &Arc<Node>,
    station: OrganizationId,
    mut jobs: Vec<Job<VerifiedEvent>>,
) -> Vec<Job<VerifiedEvent>> {
    let needs_share = |job: &Job<VerifiedEvent>| job.slot.window_share.is_none();
    let byte_count = estimate_job_bytes(jobs.iter().filter(|job| needs_share(job)));
    if byte_count == 0 {
        return jobs;
    }
    let mut windows = node.send_windows.windows.lock();
    let window = windows.entry(station).or_default();
    if window.in_flight_bytes < window.limit_bytes {
        window.assign_share(node, station, byte_count, &mut jobs);
        return jobs;
    }
    let mut new_jobs = jobs.extract_if(.., |job| needs_share(job)).peekable();
    while let Some(sender) = new_jobs.peek().map(|job| job.slot.get_sender()) {
        let jobs: Vec<_> =
            std::iter::from_fn(|| new_jobs.next_if(|job| job.slot.get_sender() == sender))
                .collect();
        let byte_count = estimate_job_bytes(&jobs);
        match node.send_windows.budget.try_reserve((station, sender), byte_count) {
            Some(reservation) => window.waiting.push(
                sender,
                byte_count,
                WaitingJobs { jobs, _reservation: reservation },
            ),
            None => {
                node.counters.events_shed.add(jobs.len());
                reject_jobs(
                    jobs,
                    &reject!(
                        Overloaded,
                        "too many events of this signer wait for organization {station}"
                    ),
                );
            }
        }
    }
    drop(new_jobs);
    jobs
}

impl Window {
    /// At least one of `jobs` must lack a share, so that the new one outlives the caller's lock.
    fn assign_share(
        &mut self,
        node: &Arc<Node>,
        station: OrganizationId,
        byte_count: usize,
        jobs: &mut [Job<VerifiedEvent>],
    ) {
        self.in_flight_bytes += byte_count;
        let share = Arc::new(WindowShare { node: Arc::downgrade(node), station, byte_count });
        for job in jobs {
            job.slot.window_share.get_or_insert_with(|| share.clone());
        }
    }
}

impl Drop for WindowShare {
    fn drop(&mut self) {
        let Some(node) = self.node.upgrade() else { return };
        let mut released_batches = Vec::new();
        if let Some(window) = node.send_windows.windows.lock().get_mut(&self.station) {
            window.in_flight_bytes = window.in_flight_bytes.saturating_sub(self.byte_count);
            while window.in_flight_bytes < window.limit_bytes && !window.waiting.is_empty() {
                let mut batch = Vec::new();
                window.waiting.pop_batch(
                    MIN_CYCLE_BYTES.min(window.limit_bytes - window.in_flight_bytes),
                    &mut 0,
                    &mut batch,
                );
                let mut jobs: Vec<_> = batch.into_iter().flat_map(|waiting| waiting.jobs).collect();
                window.assign_share(&node, self.station, estimate_job_bytes(&jobs), &mut jobs);
                released_batches.push(jobs);
            }
        }
        released_batches.into_iter().for_each(|jobs| node.queue.resume_jobs(self.station, jobs));
    }
}
