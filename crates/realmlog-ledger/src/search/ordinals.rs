//! Converts between positions, times and ordinals. An entry's ordinal is the number of entries
//! before it in its realm's log.

use std::ops::Range;

use realmlog_core::CommitSummary;
use realmlog_protocol::{Cursor, RealmId, Timestamp};
use realmlog_store::StoreError;

use crate::error::{LedgerError, Result};
use crate::ledger::Ledger;
use crate::realm_reader::RealmReader;
use crate::remote::ANCHOR_COMMIT_INTERVAL;

impl Ledger {
    /// Returns the number of entries of `realm` whose position is in `range`.
    pub fn count_entries(&self, realm: &RealmId, range: Range<Cursor>) -> Result<u64> {
        self.search_log(realm, range.end, |reader| {
            let start = reader.count_entries_before(range.start)?;
            Ok(reader.count_entries_before(range.end)?.saturating_sub(start))
        })
    }

    /// Calls `read` with a reader whose log has every position before `end`.
    pub(super) fn search_log<T>(
        &self,
        realm: &RealmId,
        end: Cursor,
        read: impl FnOnce(&mut RealmReader) -> Result<T, StoreError>,
    ) -> Result<T> {
        let value = self.read_log(realm, u64::MAX, |reader| {
            let log_end = Cursor { commit_number: reader.view.head.number + 1, entry_index: 0 };
            (end <= log_end).then(|| read(reader)).transpose()
        })?;
        value.ok_or(LedgerError::UnknownRealm(*realm))
    }
}

impl RealmReader<'_> {
    pub(super) fn count_entries_before(&mut self, position: Cursor) -> Result<u64, StoreError> {
        let Cursor { commit_number, entry_index } = position;
        let start = self.count_entries_before_commit(commit_number)?;
        if entry_index == 0 {
            return Ok(start);
        }
        let end = self.count_entries_before_commit(commit_number + 1)?;
        Ok(end.min(start + u64::from(entry_index)))
    }

    /// Returns the ordinal of the first entry whose commit time is at least `time`.
    pub(super) fn count_entries_before_time(&mut self, time: Timestamp) -> Result<u64, StoreError> {
        let number = self.count_commits(0, |commit| commit.timestamp < time)?;
        self.count_entries_before_commit(number)
    }

    /// Returns the position of the entry with `ordinal`, which must exist.
    pub(super) fn find_position(&mut self, ordinal: u64) -> Result<Cursor, StoreError> {
        let (local_number, local_ordinal) = self.find_local_start()?;
        let min_count = if ordinal >= local_ordinal { local_number } else { 0 };
        let commit_number =
            self.count_commits(min_count, |commit| commit.event_count <= ordinal)?;
        let entry_index = (ordinal - self.count_entries_before_commit(commit_number)?) as u32;
        Ok(Cursor { commit_number, entry_index })
    }

    fn count_entries_before_commit(&mut self, number: u64) -> Result<u64, StoreError> {
        Ok(match number {
            0 => 0,
            _ if number > self.view.head.number => self.view.head.event_count,
            _ if number <= self.view.remote_commit_count
                && let Some(ordinal) = self.find_local_ordinal(number)? =>
            {
                ordinal
            }
            _ => self.read_commit_summary(number - 1)?.event_count,
        })
    }

    /// Returns the length of the prefix of commits that satisfy `is_before`, by binary search.
    fn count_commits(
        &mut self,
        min_count: u64,
        is_before: impl Fn(&CommitSummary) -> bool,
    ) -> Result<u64, StoreError> {
        let mut numbers = min_count..self.view.head.number + 1;
        while !numbers.is_empty() {
            let mut middle = numbers.start.midpoint(numbers.end);
            if middle < self.view.remote_commit_count {
                // These have local summaries, so at most the last steps fetch a block.
                let anchor = middle - middle % ANCHOR_COMMIT_INTERVAL;
                let mut candidates =
                    [self.view.remote_commit_count, anchor, anchor + ANCHOR_COMMIT_INTERVAL]
                        .into_iter();
                middle = candidates.find(|number| numbers.contains(number)).unwrap_or(middle);
            }
            match is_before(&self.read_commit_summary(middle)?) {
                true => numbers.start = middle + 1,
                false => numbers.end = middle,
            }
        }
        Ok(numbers.start)
    }

    fn read_commit_summary(&mut self, number: u64) -> Result<CommitSummary, StoreError> {
        Ok(self.locate_commit(number)?.summary)
    }
}
