//! A [`History`] that keeps only the basis window, so that memory does not grow with the log.

use std::collections::VecDeque;

use foldhash::HashSet;
use realmlog_protocol::EventId;
use realmlog_protocol::limits::{BASIS_WINDOW_EVENTS, BASIS_WINDOW_MILLISECONDS};

use super::{CommitSummary, History};
use crate::{Head, Pending, VerifiedCommit};

/// The part of a log that rules V6 and V7 can still refer to. An older basis gets no verdict.
#[derive(Default)]
pub struct WindowHistory {
    first_number: u64,
    /// From commit `first_number` on, each with its entry count.
    commits: VecDeque<(CommitSummary, usize)>,
    ordered_event_ids: VecDeque<EventId>,
    event_ids: HashSet<EventId>,
}

impl WindowHistory {
    /// Records `commit`, which has become `head`, and forgets commits that no event can follow now.
    pub fn append_commit(&mut self, commit: &VerifiedCommit, head: &Head) {
        let ids = commit.get_entries().iter().map(|entry| entry.get_event_id());
        self.commits.push_back((head.into(), ids.len()));
        self.ordered_event_ids.extend(ids.clone());
        self.event_ids.extend(ids);
        while let Some((successor, _)) = self.commits.get(1)
            && let (oldest, entry_count) = self.commits[0]
            && (head.header.timestamp - successor.timestamp > BASIS_WINDOW_MILLISECONDS
                || head.event_count - oldest.event_count > BASIS_WINDOW_EVENTS)
        {
            for id in self.ordered_event_ids.drain(..entry_count) {
                self.event_ids.remove(&id);
            }
            self.commits.pop_front();
            self.first_number += 1;
        }
    }
}

impl History for WindowHistory {
    fn get_commit_summary(&self, commit_number: u64) -> Result<CommitSummary, Pending> {
        let index = commit_number.checked_sub(self.first_number);
        let commit = index.and_then(|index| self.commits.get(index as usize));
        commit.map(|(summary, _)| *summary).ok_or_else(|| {
            Pending::HistoryUnavailable(format!(
                "basis commit {commit_number} is outside the basis window"
            ))
        })
    }

    fn contains_event(&self, event_id: &EventId, _basis_number: u64) -> Result<bool, Pending> {
        Ok(self.event_ids.contains(event_id))
    }
}
