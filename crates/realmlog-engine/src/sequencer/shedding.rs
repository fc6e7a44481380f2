//! Answers `overloaded` what has only waited for too long. Beyond capacity, work would otherwise go
//! to events whose clients have timed out and sent them again.

use std::mem::take;
use std::time::{Duration, Instant};

use realmlog_protocol::reject;

use super::{Batch, Effects, Job, Slot, Work};

const MAX_CLIENT_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// The limit for events that have already been verified here or at their own organization.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);

pub(super) fn shed_stale_jobs(batch: &mut Batch, now: Instant, effects: &mut Effects) {
    let is_stale_event = |slot: &Slot| slot.get_age(now) > MAX_CLIENT_QUEUE_DELAY;
    let is_stale = |job: &mut Job<Work>| match job.item {
        _ if job.slot.is_urgent() => false,
        Work::Bare(_) => is_stale_event(&job.slot),
        // A retry has waited for a failed station, not for capacity.
        Work::Verified(_) if !job.slot.has_window_share() => false,
        _ => job.slot.get_age(now) > MAX_QUEUE_DELAY,
    };
    let stale_count = batch.events.partition_point(|job| is_stale_event(&job.slot));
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

fn shed_jobs<Stage>(jobs: Vec<Job<Stage>>, now: Instant, effects: &mut Effects) {
    if let Some(age_ms) = jobs.first().map(|job| job.slot.get_age(now).as_millis()) {
        effects.counters.events_shed += jobs.len();
        let rejection = reject!(Overloaded, "the event waited {age_ms} ms in the station's queue");
        effects.answers.reject_jobs(jobs, &rejection);
    }
}
