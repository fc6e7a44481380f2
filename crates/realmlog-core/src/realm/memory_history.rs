//! A [`History`] without storage.

use foldhash::{HashSet, HashSetExt};
use realmlog_protocol::EventId;

use super::{CommitSummary, History};
use crate::{Pending, VerifiedCommit, VerifiedEntry};

/// The first segments are smaller. A full one's lookup metadata takes 16 KiB.
const MAX_SEGMENT_EVENTS: usize = 14_000;

/// A [`History`] that keeps about 100 bytes per commit in memory, without a bound.
#[derive(Clone, Debug, Default)]
pub struct MemoryHistory {
    /// A duplicate can only lie after its basis, so most lookups read only the last segment.
    segments: Vec<Segment>,
    event_count: u64,
}

#[derive(Clone, Debug)]
struct Segment {
    first_number: u64,
    summaries: Vec<CommitSummary>,
    event_ids: HashSet<EventId>,
}

impl MemoryHistory {
    /// Records the commit that has just been applied or built.
    pub fn append_commit(&mut self, commit: &VerifiedCommit) {
        let segment = match self.segments.last_mut() {
            Some(last)
                if last.event_ids.len() + commit.entries.len() <= last.event_ids.capacity() =>
            {
                last
            }
            _ => {
                let capacity = MAX_SEGMENT_EVENTS.min(self.event_count as usize);
                self.segments.push_mut(Segment {
                    first_number: commit.header.number,
                    summaries: Vec::with_capacity(capacity),
                    event_ids: HashSet::with_capacity(capacity),
                })
            }
        };
        self.event_count += commit.entries.len() as u64;
        segment.summaries.push(CommitSummary {
            state_digest: commit.header.state_digest,
            timestamp: commit.header.timestamp,
            event_count: self.event_count,
        });
        segment.event_ids.extend(commit.entries.iter().map(VerifiedEntry::get_event_id));
    }

    /// Returns the segment of `commit_number` and all later ones.
    fn list_segments_from(&self, commit_number: u64) -> &[Segment] {
        let index = self.segments.iter().rposition(|segment| segment.first_number <= commit_number);
        &self.segments[index.unwrap_or(0)..]
    }
}

impl History for MemoryHistory {
    fn get_commit_summary(&self, commit_number: u64) -> Result<CommitSummary, Pending> {
        let summary = self.list_segments_from(commit_number).first().and_then(|segment| {
            segment.summaries.get(commit_number.checked_sub(segment.first_number)? as usize)
        });
        summary.copied().ok_or_else(|| {
            Pending::HistoryUnavailable(format!("commit {commit_number} was not appended"))
        })
    }

    fn contains_event(&self, event_id: &EventId, basis_number: u64) -> Result<bool, Pending> {
        let segments = self.list_segments_from(basis_number);
        Ok(segments.iter().any(|segment| segment.event_ids.contains(event_id)))
    }
}
