//! Limits the content in flight to each other station.
//!
//! A station sees a whole organization as one sender. If the backlog of busy signers waited there,
//! every other signer of their organization would wait behind it. It waits here instead, in a
//! queue that is fair per signer, and is admitted only when it leaves. After an outage of the
//! station, a [`SendBacklog`] makes the window smaller.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_core::VerifiedEvent;
use realmlog_protocol::{OrganizationId, reject};

use super::cycle_pacer::MIN_CYCLE_BYTES;
use super::fair_queue::FairQueue;
use super::{Budget, Effects, Job, Reservation, Sender, Slot, estimate_job_bytes};
use crate::backlog::SendBacklog;

/// About 3,300 events of 256 bytes: 50,000 events/s over a round trip of 60 ms.
const MAX_WINDOW_BYTES: usize = 4 << 20;
const MIN_WINDOW_BYTES: usize = 512 << 10;
/// The window shrinks while answers take this much longer than the fastest one.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(80);
/// Each answer raises the remembered fastest time by this much, so that it follows a longer route.
const BASE_LATENCY_INCREMENT: Duration = Duration::from_micros(20);

/// The part of a window that one event occupies.
pub(super) struct WindowShare {
    window_index: u32,
    byte_count: u32,
}

struct WaitingJobs {
    jobs: Vec<Job<VerifiedEvent>>,
    reservation: Reservation<(OrganizationId, Sender)>,
}

struct Window {
    station: OrganizationId,
    limit_bytes: usize,
    base_latency: Duration,
    in_flight_bytes: usize,
    waiting: FairQueue<Sender, WaitingJobs>,
    backlog: SendBacklog,
}

impl Window {
    fn count_free_bytes(&self) -> usize {
        let backlog_limit = self.backlog.get_window_bytes().unwrap_or(usize::MAX);
        self.limit_bytes.min(backlog_limit).saturating_sub(self.in_flight_bytes)
    }

    /// Returns whether new events must pass through `waiting`.
    fn is_congested(&self) -> bool {
        self.count_free_bytes() == 0
            || !self.waiting.is_empty()
            || self.backlog.get_window_bytes().is_some()
    }

    fn assign_shares<Stage>(&mut self, window_index: usize, jobs: &mut [Job<Stage>]) {
        for job in jobs.iter_mut().filter(|job| !job.slot.has_window_share()) {
            let byte_count = job.slot.get_byte_count();
            self.in_flight_bytes += byte_count;
            job.slot.window_share = Some(WindowShare {
                window_index: window_index as u32,
                byte_count: byte_count as u32,
            });
        }
    }
}

pub(super) struct SendWindows {
    windows: Vec<Window>,
    window_indexes: HashMap<OrganizationId, usize>,
    /// Includes every congested window.
    congested_indexes: Vec<usize>,
    budget: Budget<(OrganizationId, Sender)>,
}

impl SendWindows {
    pub fn new(max_waiting_bytes: usize) -> Self {
        let (windows, window_indexes, congested_indexes) = Default::default();
        Self { windows, window_indexes, congested_indexes, budget: Budget::new(max_waiting_bytes) }
    }

    fn update_window<T>(
        &mut self,
        station: OrganizationId,
        update: impl FnOnce(&mut Window, usize) -> T,
    ) -> T {
        let index = *self.window_indexes.entry(station).or_insert_with(|| {
            self.windows.push(Window {
                station,
                limit_bytes: MAX_WINDOW_BYTES / 2,
                base_latency: Duration::MAX,
                in_flight_bytes: 0,
                waiting: FairQueue::default(),
                backlog: SendBacklog::default(),
            });
            self.windows.len() - 1
        });
        let window = &mut self.windows[index];
        let result = update(window, index);
        if window.is_congested() && !self.congested_indexes.contains(&index) {
            self.congested_indexes.push(index);
        }
        result
    }

    pub fn list_full_stations(&self) -> Vec<OrganizationId> {
        self.congested_indexes.iter().map(|index| self.windows[*index].station).collect()
    }

    /// Counts `jobs` as in flight to `station`.
    pub fn assign_shares<Stage>(&mut self, station: OrganizationId, jobs: &mut [Job<Stage>]) {
        self.update_window(station, |window, index| window.assign_shares(index, jobs));
    }

    pub fn release_share(&mut self, slot: &mut Slot) {
        if let Some(WindowShare { window_index, byte_count }) = slot.window_share.take() {
            self.windows[window_index as usize].in_flight_bytes -= byte_count as usize;
        }
    }

    /// Adapts the window of `station` to the `latency` of an answer to `byte_count` bytes.
    pub fn record_answer(
        &mut self,
        station: OrganizationId,
        byte_count: usize,
        latency: Duration,
        now: Instant,
    ) {
        self.update_window(station, |window, _| {
            window.base_latency =
                latency.min(window.base_latency.saturating_add(BASE_LATENCY_INCREMENT));
            window.limit_bytes = match latency > window.base_latency + MAX_QUEUE_DELAY {
                true => window.limit_bytes.saturating_sub(byte_count / 2).max(MIN_WINDOW_BYTES),
                false => (window.limit_bytes + byte_count / 4).min(MAX_WINDOW_BYTES),
            };
            window.backlog.record_answer(byte_count, latency, window.in_flight_bytes, now);
        });
    }

    /// Counts `jobs`, which have not reached `station` in time, as its backlog.
    pub fn record_failures<Stage>(
        &mut self,
        station: OrganizationId,
        jobs: &[Job<Stage>],
        now: Instant,
    ) {
        let Some(first) = jobs.first() else { return };
        self.update_window(station, |window, _| {
            let byte_count = estimate_job_bytes(jobs);
            window.backlog.record_failure(first.slot.arrival_time, byte_count, now)
        });
    }

    /// Starts to release the backlog of `station`, which has connected.
    pub fn record_contact(&mut self, station: OrganizationId, now: Instant) {
        self.update_window(station, |window, _| window.backlog.start_draining(now));
    }

    /// Keeps `jobs` until the window of `station` has space, or answers them `overloaded`.
    pub fn hold_jobs(
        &mut self,
        station: OrganizationId,
        jobs: Vec<Job<VerifiedEvent>>,
        effects: &mut Effects,
    ) {
        let mut remaining_jobs = jobs.into_iter().peekable();
        while let Some(sender) = remaining_jobs.peek().map(|job| job.slot.sender) {
            let take_job = || remaining_jobs.next_if(|job| job.slot.sender == sender);
            let jobs = Vec::from_iter(std::iter::from_fn(take_job));
            let byte_count = estimate_job_bytes(&jobs);
            if let Some(reservation) = self.budget.try_reserve((station, sender), byte_count) {
                self.update_window(station, |window, _| {
                    window.waiting.push(sender, byte_count, WaitingJobs { jobs, reservation })
                });
                continue;
            }
            effects.counters.events_shed += jobs.len();
            let rejection = reject!(
                Overloaded,
                "too many events of this signer wait for organization {station}"
            );
            effects.answers.reject_jobs(jobs, &rejection);
        }
    }

    /// Moves the waiting events for which their window has space to `effects`, each with a share.
    pub fn resume_jobs(&mut self, now: Instant, effects: &mut Effects) {
        self.congested_indexes.retain(|&index| {
            let window = &mut self.windows[index];
            window.backlog.record_usage(window.in_flight_bytes, now);
            while let free_bytes @ 1.. = window.count_free_bytes()
                && !window.waiting.is_empty()
            {
                let (mut batch, mut jobs) = (Vec::new(), Vec::new());
                window.waiting.pop_batch(MIN_CYCLE_BYTES.min(free_bytes), &mut 0, &mut batch);
                for waiting in batch {
                    self.budget.release(waiting.reservation);
                    jobs.extend(waiting.jobs);
                }
                window.assign_shares(index, &mut jobs);
                effects.resumed_jobs.push((window.station, jobs));
            }
            window.is_congested()
        });
    }
}
