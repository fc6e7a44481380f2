//! The events that are ready to be ordered, divided into proposals.

use std::time::Duration;

use foldhash::HashMap;
use realmlog_core::VerifiedEntry;

use super::repeats::Serial;
use super::{CycleId, Job, Lookup, MAX_REQUEST_BYTES, OrderedBatch, estimate_job_bytes};

/// What is ready for a proposal.
#[derive(Default)]
pub struct ReadyJobs {
    pub entries: Vec<Job<VerifiedEntry>>,
    /// They change no state and are not replicated. They wait for the proposal all the same, which
    /// proves that this node still leads and advances station time.
    pub lookups: Vec<Job<Lookup>>,
    /// The longest time from an entry's admission by another organization to its verification here.
    pub max_admission_age: Duration,
}

impl ReadyJobs {
    pub fn new(entries: Vec<Job<VerifiedEntry>>, lookups: Vec<Job<Lookup>>) -> Self {
        Self { entries, lookups, max_admission_age: Duration::ZERO }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.lookups.is_empty()
    }

    pub(super) fn append(&mut self, mut later: Self) {
        if self.is_empty() {
            return *self = later;
        }
        self.entries.append(&mut later.entries);
        self.lookups.append(&mut later.lookups);
        self.max_admission_age = self.max_admission_age.max(later.max_admission_age);
    }

    /// Keeps the jobs that fit in a proposal, and returns the others in parts that each do. A request
    /// stays in one part.
    pub(super) fn split_off_excess(&mut self) -> Vec<Self> {
        if estimate_job_bytes(&self.entries) <= MAX_REQUEST_BYTES {
            return Vec::new();
        }
        let mut request_bytes = HashMap::<u32, usize>::default();
        for job in &self.entries {
            *request_bytes.entry(job.slot.batch_id.request_key).or_default() +=
                job.slot.get_byte_count();
        }
        let Self { entries, lookups, .. } = std::mem::take(self);
        let (mut parts, mut part_bytes) = (vec![Self::default()], 0);
        let mut part_indexes = HashMap::default();
        for job in entries {
            let part_index = part_indexes.entry(job.slot.batch_id.request_key);
            let index = *part_index.or_insert_with_key(|key| {
                if part_bytes > 0 && part_bytes + request_bytes[key] > MAX_REQUEST_BYTES {
                    part_bytes = 0;
                    parts.push(Self::default());
                }
                part_bytes += request_bytes[key];
                parts.len() - 1
            });
            parts[index].entries.push(job);
        }
        for job in lookups {
            let index = part_indexes.get(&job.slot.batch_id.request_key).copied().unwrap_or(0);
            parts[index].lookups.push(job);
        }
        *self = parts.remove(0);
        parts
    }
}

/// Names a proposal in [`super::Input::ProposalEnded`].
#[derive(Clone, Copy)]
pub struct ProposalToken {
    pub(super) cycle: Option<CycleId>,
    pub(super) serial: Option<Serial>,
    /// The size of the proposal, or of its cycle if that is larger.
    pub work_bytes: usize,
    /// Whether it serves as the barrier of its cycle's admissions.
    pub is_barrier: bool,
}

impl ProposalToken {
    /// Returns whether the sequencer keeps the proposal's receipts for repeats.
    pub fn keeps_receipts(&self) -> bool {
        self.serial.is_some()
    }
}

/// The input of one proposal.
pub struct Draft {
    pub jobs: ReadyJobs,
    /// The batches in which the log may have overtaken an event.
    pub ordered_batches: Vec<OrderedBatch>,
    pub token: ProposalToken,
}

impl Draft {
    /// Returns a draft outside any cycle. Its `jobs` come from an earlier one, which has checked their order.
    pub fn new(jobs: ReadyJobs) -> Self {
        let work_bytes = estimate_job_bytes(&jobs.entries);
        let token = ProposalToken { cycle: None, serial: None, is_barrier: false, work_bytes };
        Self { jobs, ordered_batches: Vec::new(), token }
    }
}
