//! Keeps the events that have not reached their station until their next attempt or their timeout.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_core::VerifiedEvent;
use realmlog_protocol::{OrganizationId, Rejection};

use super::send_windows::SendWindows;
use super::{Action, Budget, Effects, Job, Reservation, estimate_job_bytes};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Events that need a new admission for `organization`.
pub struct Retry {
    pub organization: OrganizationId,
    pub jobs: Vec<Job<VerifiedEvent>>,
    /// The answer to those that time out, or do not fit in the organization's share of memory.
    pub failure: Rejection,
    /// Whether there is no session to `organization`.
    pub needs_connection: bool,
}

impl Retry {
    fn compute_min_age(&self, now: Instant) -> Duration {
        self.jobs.iter().map(|job| job.slot.get_age(now)).min().unwrap_or_default()
    }

    fn compute_delay(&self, now: Instant) -> Duration {
        (self.compute_min_age(now) / 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)
    }
}

/// When a retry is due, and a serial number.
type RetryKey = (Instant, u64);

pub(super) struct RetryQueue {
    retries: BTreeMap<RetryKey, (Retry, Reservation<OrganizationId>)>,
    /// For each running [`Action::Connect`], the retries that it can make due before their timeout.
    connecting_keys: HashMap<OrganizationId, Vec<RetryKey>>,
    /// Bounds the events that wait for each station, so that an unreachable one delays no other.
    budget: Budget<OrganizationId>,
    request_timeout: Duration,
    retry_count: u64,
}

impl RetryQueue {
    pub fn new(max_waiting_bytes: usize, request_timeout: Duration) -> Self {
        let (retries, connecting_keys) = Default::default();
        let budget = Budget::new(max_waiting_bytes);
        Self { retries, connecting_keys, budget, request_timeout, retry_count: 0 }
    }

    pub fn add_retry(
        &mut self,
        retry: Retry,
        windows: &mut SendWindows,
        now: Instant,
        effects: &mut Effects,
    ) {
        let (organization, byte_count) = (retry.organization, estimate_job_bytes(&retry.jobs));
        let Some(reservation) = self.budget.try_reserve(organization, byte_count) else {
            windows.record_failures(organization, &retry.jobs, now);
            return effects.answers.reject_jobs(retry.jobs, &retry.failure);
        };
        let delay = match retry.needs_connection {
            true => self.request_timeout.saturating_sub(retry.compute_min_age(now)),
            false => retry.compute_delay(now),
        };
        self.retry_count += 1;
        let key = (now + delay, self.retry_count);
        if retry.needs_connection {
            let keys = self.connecting_keys.entry(organization).or_default();
            if keys.is_empty() {
                effects.actions.push_back(Action::Connect(organization));
            }
            keys.push(key);
        }
        self.retries.insert(key, (retry, reservation));
    }

    /// Makes the retries for `organization` due: at once if `is_connected`, and else after their delay.
    pub fn end_connect(&mut self, organization: OrganizationId, is_connected: bool, now: Instant) {
        for key in self.connecting_keys.remove(&organization).unwrap_or_default() {
            if let Some(waiting) = self.retries.remove(&key) {
                let delay =
                    if is_connected { Duration::ZERO } else { waiting.0.compute_delay(now) };
                self.retries.insert((key.0.min(now + delay), key.1), waiting);
            }
        }
    }

    /// Moves the due events to `effects`. Only a leader sends them again.
    pub fn resume_jobs(
        &mut self,
        is_leader: bool,
        windows: &mut SendWindows,
        now: Instant,
        effects: &mut Effects,
    ) {
        while let Some(first) = self.retries.first_entry().filter(|first| first.key().0 <= now) {
            let (Retry { organization, mut jobs, failure, .. }, reservation) = first.remove();
            self.budget.release(reservation);
            let has_failed =
                |job: &mut Job<_>| !is_leader || job.slot.get_age(now) >= self.request_timeout;
            let failed_jobs = Vec::from_iter(jobs.extract_if(.., has_failed));
            if is_leader {
                windows.record_failures(organization, &failed_jobs, now);
            }
            effects.answers.reject_jobs(failed_jobs, &failure);
            effects.counters.events_retried += jobs.len();
            effects.resumed_jobs.push((organization, jobs));
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.retries.first_key_value().map(|((time, _), _)| *time)
    }
}
