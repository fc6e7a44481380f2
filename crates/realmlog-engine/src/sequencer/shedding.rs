//! Answers `overloaded` what has only waited for too long. Beyond capacity, work would otherwise go
//! to events whose clients have timed out and sent them again. See `journal/overload-control.md`.

use std::mem::take;
use std::time::{Duration, Instant};

use realmlog_protocol::reject;

use super::cycle_pacer::MIN_CYCLE_BYTES;
use super::{Batch, Effects, Job, Slot, Work};

const MAX_CLIENT_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// The limit for events that have already been verified here or at their own organization.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);

/// Under overload, the clients' queue holds what cycles take from it in about this time.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(300);
const MIN_QUEUE_BYTES: usize = 2 * MIN_CYCLE_BYTES;
/// Overload ends this long after the last refusal.
const OVERLOAD_DURATION: Duration = Duration::from_secs(2);

/// The node is saturated once a full cycle has been waiting for this long.
const SATURATION_DELAY: Duration = Duration::from_millis(100);
/// Saturation outlasts the backlog by as long as it has lasted, up to this.
const MAX_SATURATION_HOLD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Saturation {
    backlog_start_time: Option<Instant>,
    end_time: Option<Instant>,
}

impl Saturation {
    /// Records whether a full cycle is waiting, and returns for how long one has been. A backlog that
    /// is not `is_long` comes from a bounded number of writers, whose rate a low priority would cut.
    pub fn record_backlog(&mut self, has_backlog: bool, is_long: bool, now: Instant) -> Duration {
        self.backlog_start_time = has_backlog.then(|| self.backlog_start_time.unwrap_or(now));
        let duration = now - self.backlog_start_time.unwrap_or(now);
        if is_long && duration >= SATURATION_DELAY {
            self.end_time = self.end_time.max(Some(now + duration.min(MAX_SATURATION_HOLD)));
        }
        duration
    }

    pub fn is_active(&self, now: Instant) -> bool {
        self.end_time.is_some_and(|time| now < time)
    }
}

/// Bounds the clients' queue by its drain rate, once an event has timed out in it. A refusal on
/// arrival costs less than one after the wait, and leaves the accepted events time to commit.
#[derive(Default)]
pub(super) struct QueueLimit {
    /// The bytes that have left for cycles, decayed exponentially over [`TARGET_QUEUE_DELAY`].
    served_bytes: f64,
    last_service_time: Option<Instant>,
    overload_end: Option<Instant>,
}

impl QueueLimit {
    pub fn record_service(&mut self, byte_count: usize, now: Instant) {
        let interval = now - self.last_service_time.replace(now).unwrap_or(now);
        let decay = (-interval.div_duration_f64(TARGET_QUEUE_DELAY)).exp();
        self.served_bytes = self.served_bytes * decay + byte_count as f64;
    }

    pub fn record_overload(&mut self, now: Instant) {
        self.overload_end = Some(now + OVERLOAD_DURATION);
    }

    /// Returns whether `queued_bytes` take over half of [`TARGET_QUEUE_DELAY`] to leave.
    pub fn is_long_queue(&self, queued_bytes: usize) -> bool {
        queued_bytes > self.served_bytes as usize / 2
    }

    pub fn is_exceeded(&self, queued_bytes: usize, now: Instant) -> bool {
        self.overload_end.is_some_and(|end| now < end)
            && queued_bytes > MIN_QUEUE_BYTES.max(self.served_bytes as usize)
    }
}

/// Returns whether an unverified event has waited for too long.
pub(super) fn is_stale_event(slot: &Slot, now: Instant) -> bool {
    slot.get_age(now) > MAX_CLIENT_QUEUE_DELAY
}

pub(super) fn shed_stale_jobs(batch: &mut Batch, now: Instant, effects: &mut Effects) {
    let is_stale = |job: &mut Job<Work>| match job.item {
        _ if job.slot.is_urgent() => false,
        Work::Bare(_) => is_stale_event(&job.slot, now),
        // A retry has waited for a failed station, not for capacity.
        Work::Verified(_) if !job.slot.has_window_share() => false,
        _ => job.slot.get_age(now) > MAX_QUEUE_DELAY,
    };
    let stale_count = batch.events.partition_point(|job| is_stale_event(&job.slot, now));
    shed_jobs(batch.events.drain(..stale_count).collect(), now, effects);
    effects.counters.signed_events_queued += batch.events.len();
    for request in &mut batch.requests {
        shed_jobs(request.jobs.extract_if(.., is_stale).collect(), now, effects);
        for job in &mut request.jobs {
            let is_signed = matches!(job.item, Work::Bare(_) | Work::Admitted(_));
            effects.counters.signed_events_queued +=
                usize::from(is_signed && take(&mut job.slot.is_new));
        }
    }
}

pub(super) fn shed_jobs<Stage>(jobs: Vec<Job<Stage>>, now: Instant, effects: &mut Effects) {
    if let Some(age_ms) = jobs.first().map(|job| job.slot.get_age(now).as_millis()) {
        effects.counters.events_shed += jobs.len();
        let rejection = reject!(Overloaded, "the event waited {age_ms} ms in the station's queue");
        effects.answers.reject_jobs(jobs, &rejection);
    }
}
