//! Recognizes the repeats of the events in large proposals, so that a repeat costs less than a new event.
//!
//! One whose earlier copy is being ordered waits for it. One whose earlier copy has committed gets
//! the receipt from memory: it is not replicated, and no commit is read or hashed.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use realmlog_core::VerifiedEntry;
use realmlog_protocol::{CommitCertificate, EventId, EvidenceId, Receipt, ReceiptBuilder, reject};

use super::{Job, Lookup, ReadyJobs};

/// The commits of a smaller proposal are cheap to read again.
const MIN_TRACKED_ENTRIES: usize = 32;
const RETENTION: Duration = Duration::from_secs(60);
const MAX_RETAINED_BYTES: usize = 16 << 20;
/// The limit for a [`RETENTION`] after a backlog, behind which repeats arrive much later.
const MAX_OVERLOAD_RETAINED_BYTES: usize = 64 << 20;
/// An entry's hashes in its commit's tree, and its items in the indexes.
const BYTES_PER_ENTRY: usize = 150;
/// A header and a certificate.
const BYTES_PER_COMMIT: usize = 700;

/// Whoever makes two ids with one fingerprint delays only those events, since a receipt is checked.
fn compute_fingerprint(event_id: &EventId) -> u64 {
    u64::from_le_bytes(*event_id.as_bytes().first_chunk().expect("an id has 32 bytes"))
}

/// The receipts of one applied proposal.
pub struct ProposalReceipts {
    builders: Vec<ReceiptBuilder>,
    certificates: Vec<CommitCertificate>,
    /// Each event's fingerprint, commit index and entry index, sorted.
    positions: Vec<(u64, u32, u32)>,
}

impl ProposalReceipts {
    /// `builders` and `certificates` have one item for each commit, and `commits` its event ids.
    pub fn new(
        builders: Vec<ReceiptBuilder>,
        certificates: Vec<CommitCertificate>,
        commits: impl Iterator<Item = impl Iterator<Item = EventId>>,
    ) -> Self {
        let list_positions = |(commit_index, event_ids)| {
            Iterator::zip(0.., event_ids)
                .map(move |(index, id)| (compute_fingerprint(&id), commit_index, index))
        };
        let mut positions = Vec::from_iter((0..).zip(commits).flat_map(list_positions));
        positions.sort_unstable();
        positions.shrink_to_fit();
        Self { builders, certificates, positions }
    }

    fn find_position(&self, fingerprint: u64) -> Option<(u32, u32)> {
        let index = self.positions.binary_search_by_key(&fingerprint, |item| item.0).ok()?;
        Some((self.positions[index].1, self.positions[index].2))
    }

    pub fn has_certificate(&self, certificate_id: &EvidenceId) -> bool {
        self.certificates.first().is_some_and(|it| it.station_certificate == *certificate_id)
    }

    /// Returns the receipt of `event_id`, under the key that signed when it committed.
    pub fn build_receipt(&self, event_id: &EventId) -> Option<Receipt> {
        let (commit_index, entry_index) = self.find_position(compute_fingerprint(event_id))?;
        let certificate = self.certificates[commit_index as usize].clone();
        let receipt = self.builders[commit_index as usize].build_receipt(entry_index, certificate);
        receipt.includes_event(event_id).then_some(receipt)
    }
}

enum State {
    /// Holds the batches that wait for the proposal.
    Pending(Vec<Job<VerifiedEntry>>),
    Answered(Option<Arc<ProposalReceipts>>),
}

struct TrackedProposal {
    fingerprints: Vec<u64>,
    state: State,
    byte_count: usize,
    expiry_time: Instant,
}

/// Counts the tracked proposals, and wraps around.
pub(super) type Serial = u32;

#[derive(Default)]
pub(super) struct RepeatTracker {
    proposals: VecDeque<TrackedProposal>,
    first_serial: Serial,
    /// The last proposal of each fingerprint.
    serials: HashMap<u64, Serial>,
    retained_bytes: usize,
    overload_end_time: Option<Instant>,
}

impl RepeatTracker {
    fn find_state(&mut self, event_id: &EventId) -> Option<&mut State> {
        let serial = self.serials.get(&compute_fingerprint(event_id))?;
        Some(&mut self.proposals[serial.wrapping_sub(self.first_serial) as usize].state)
    }

    fn find_receipts(&mut self, event_id: &EventId) -> Option<Arc<ProposalReceipts>> {
        let State::Answered(Some(receipts)) = self.find_state(event_id)? else { return None };
        receipts.find_position(compute_fingerprint(event_id)).map(|_| receipts.clone())
    }

    /// Turns the committed entries of `jobs` into lookups, and keeps each batch that begins with a
    /// pending one. Returns the serial for [`Self::end_proposal`], if the others are tracked.
    pub fn resolve_repeats(&mut self, jobs: &mut ReadyJobs, now: Instant) -> Option<Serial> {
        let is_tracked = jobs.entries.len() >= MIN_TRACKED_ENTRIES;
        if !is_tracked && self.serials.is_empty() {
            return None;
        }
        let serial = self.first_serial.wrapping_add(self.proposals.len() as Serial);
        if is_tracked {
            let (fingerprints, state) = (Vec::new(), State::Pending(Vec::new()));
            let expiry_time = now + RETENTION;
            self.proposals.push_back(TrackedProposal {
                fingerprints,
                state,
                byte_count: 0,
                expiry_time,
            });
        }
        // A batch's order is checked with all its events together.
        let lookup_batches = HashSet::from_iter(jobs.lookups.iter().map(|job| job.slot.batch_id));
        for job in &mut jobs.lookups {
            job.item.receipts = self.find_receipts(&job.item.key.event_id);
        }
        let mut fingerprints = Vec::with_capacity(if is_tracked { jobs.entries.len() } else { 0 });
        let (mut previous_batch, mut awaited_id) = (None, None);
        let entry_count = jobs.entries.len();
        for job in std::mem::replace(&mut jobs.entries, Vec::with_capacity(entry_count)) {
            let (event_id, batch_id) = (job.item.get_event_id(), job.slot.batch_id);
            if previous_batch.replace(batch_id) != Some(batch_id) {
                awaited_id = Some(event_id).filter(|_| !lookup_batches.contains(&batch_id));
            }
            if let Some(State::Pending(waiting_jobs)) =
                awaited_id.and_then(|id| self.find_state(&id))
            {
                waiting_jobs.push(job);
                continue;
            }
            awaited_id = None;
            if let Some(receipts) = self.find_receipts(&event_id) {
                let failure =
                    reject!(StationUnavailable, "the event's earlier receipt is out of date");
                jobs.lookups.push(job.map_item(|entry| Lookup {
                    receipts: Some(receipts),
                    ..Lookup::from_entry(&entry, failure)
                }));
                continue;
            }
            if is_tracked {
                let fingerprint = compute_fingerprint(&event_id);
                self.serials.insert(fingerprint, serial);
                fingerprints.push(fingerprint);
            }
            jobs.entries.push(job);
        }
        let proposal = self.proposals.back_mut().filter(|_| is_tracked)?;
        if fingerprints.is_empty() {
            self.proposals.pop_back();
            return None;
        }
        proposal.fingerprints = fingerprints;
        Some(serial)
    }

    /// Returns the batches that have waited for the proposal `serial`.
    pub fn end_proposal(
        &mut self,
        serial: Serial,
        receipts: Option<ProposalReceipts>,
    ) -> Vec<Job<VerifiedEntry>> {
        let proposal = &mut self.proposals[serial.wrapping_sub(self.first_serial) as usize];
        let commit_count = receipts.as_ref().map_or(0, |receipts| receipts.builders.len());
        proposal.byte_count =
            proposal.fingerprints.len() * BYTES_PER_ENTRY + commit_count * BYTES_PER_COMMIT;
        self.retained_bytes += proposal.byte_count;
        match std::mem::replace(&mut proposal.state, State::Answered(receipts.map(Arc::new))) {
            State::Pending(waiting_jobs) => waiting_jobs,
            State::Answered(_) => unreachable!("proposal {serial} has ended twice"),
        }
    }

    pub fn record_backlog(&mut self, now: Instant) {
        self.overload_end_time = Some(now + RETENTION);
    }

    pub fn discard_receipts(&mut self) {
        for proposal in &mut self.proposals {
            if let State::Answered(receipts) = &mut proposal.state {
                *receipts = None;
            }
        }
    }

    /// Removes the oldest proposals beyond the limits, or all on a node that has stopped leading.
    pub fn evict_proposals(&mut self, is_leader: bool, now: Instant) {
        let max_bytes = match self.overload_end_time {
            _ if !is_leader => 0,
            Some(end_time) if now < end_time => MAX_OVERLOAD_RETAINED_BYTES,
            _ => MAX_RETAINED_BYTES,
        };
        while self.get_deadline().is_some_and(|time| time <= now || self.retained_bytes > max_bytes)
            && let Some(proposal) = self.proposals.pop_front()
        {
            for fingerprint in proposal.fingerprints {
                if let Some(serial) = self.serials.remove(&fingerprint)
                    && serial != self.first_serial
                {
                    self.serials.insert(fingerprint, serial);
                }
            }
            self.retained_bytes -= proposal.byte_count;
            self.first_serial = self.first_serial.wrapping_add(1);
            if self.proposals.is_empty() {
                drop(take(&mut self.serials));
            }
        }
    }

    /// Returns when the oldest proposal expires, unless it is pending.
    pub fn get_deadline(&self) -> Option<Instant> {
        let proposal = self.proposals.front()?;
        matches!(proposal.state, State::Answered(_)).then_some(proposal.expiry_time)
    }
}
