//! Lets a paced cycle make one round trip to its siblings instead of two.
//!
//! Other organizations' entries need no barrier, and have crossed a wide-area link that they must
//! cross again. So where the barrier is slow they are proposed at once, and the own organization's
//! entries, which have time to spare, join the next tick's proposal. See `journal/tick.md`.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_core::VerifiedEntry;

use super::Lookup;
use crate::scheduling::{Job, MAX_REQUEST_BYTES, estimate_event_bytes, estimate_job_bytes};

/// Waiting for a faster barrier delays peers' entries less than the tick's timer does.
const MAX_FAST_BARRIER_DURATION: Duration = Duration::from_millis(2);
/// One stalled barrier counts for no more than this.
const MAX_RECORDED_BARRIER_DURATION: Duration = Duration::from_millis(10);
const CYCLES_PER_SAMPLE: usize = 16;

/// What is ready for a proposal.
#[derive(Default)]
pub(super) struct ReadyJobs {
    pub entries: Vec<Job<VerifiedEntry>>,
    pub lookups: Vec<Job<Lookup>>,
}

impl ReadyJobs {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.lookups.is_empty()
    }

    pub fn append(&mut self, mut later: Self) {
        if self.is_empty() {
            return *self = later;
        }
        self.entries.append(&mut later.entries);
        self.lookups.append(&mut later.lookups);
    }

    /// Divides the jobs into parts that each fit in a proposal. A request stays in one part.
    pub fn split_by_size(self) -> Vec<Self> {
        if estimate_job_bytes(&self.entries) <= MAX_REQUEST_BYTES {
            return vec![self];
        }
        let mut request_bytes = HashMap::<usize, usize>::default();
        for job in &self.entries {
            *request_bytes.entry(job.slot.get_request_id()).or_default() +=
                estimate_event_bytes(&job.body);
        }
        let (mut parts, mut part_bytes) = (vec![Self::default()], 0);
        let mut part_indexes = HashMap::default();
        for job in self.entries {
            let index = *part_indexes.entry(job.slot.get_request_id()).or_insert_with_key(|id| {
                part_bytes += request_bytes[id];
                if part_bytes > MAX_REQUEST_BYTES {
                    part_bytes = request_bytes[id];
                    parts.push(Self::default());
                }
                parts.len() - 1
            });
            parts[index].entries.push(job);
        }
        for job in self.lookups {
            let index = part_indexes.get(&job.slot.get_request_id()).copied().unwrap_or(0);
            parts[index].lookups.push(job);
        }
        parts
    }
}

/// What one cycle leaves for the next. The jobs keep their share of the queue's budget.
#[derive(Default)]
pub(crate) struct CarryOver {
    jobs: Mutex<ReadyJobs>,
    mean_barrier_duration: Mutex<Duration>,
    overlap_count: AtomicUsize,
}

impl CarryOver {
    pub(super) fn add_jobs(&self, jobs: ReadyJobs) {
        self.jobs.lock().append(jobs);
    }

    pub(super) fn take_jobs(&self) -> ReadyJobs {
        std::mem::take(&mut self.jobs.lock())
    }

    pub(super) fn record_barrier(&self, duration: Duration) {
        let mean = &mut *self.mean_barrier_duration.lock();
        *mean = (*mean * 15 + duration.min(MAX_RECORDED_BARRIER_DURATION)) / 16;
    }

    /// Returns whether an overlapping cycle runs a read barrier anyway, to measure it.
    pub(super) fn claim_sample(&self) -> bool {
        self.overlap_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(CYCLES_PER_SAMPLE)
    }

    pub(super) fn is_barrier_slow(&self) -> bool {
        *self.mean_barrier_duration.lock() > MAX_FAST_BARRIER_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_series_of_slow_barriers_counts() {
        let carry_over = CarryOver::default();
        carry_over.record_barrier(Duration::from_secs(2));
        assert!(!carry_over.is_barrier_slow());
        (0..20).for_each(|_| carry_over.record_barrier(Duration::from_millis(4)));
        assert!(carry_over.is_barrier_slow());
        (0..20).for_each(|_| carry_over.record_barrier(Duration::from_micros(300)));
        assert!(!carry_over.is_barrier_slow());
    }
}
