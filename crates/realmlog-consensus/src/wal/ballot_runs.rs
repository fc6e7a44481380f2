//! The ballot of every entry, so that Raft compares logs without reading the disk.

use crate::records::LogId;

/// The first entry of each run of entries with one ballot, in ascending order.
#[derive(Default)]
pub(super) struct BallotRuns(Vec<LogId>);

impl BallotRuns {
    /// Replaces the entries from the index of `log_id` on.
    pub fn record_entry(&mut self, log_id: LogId) {
        self.truncate_from(log_id.index);
        if self.0.last().is_none_or(|first| first.ballot != log_id.ballot) {
            self.0.push(log_id);
        }
    }

    pub fn truncate_from(&mut self, index: u64) {
        while self.0.pop_if(|first| first.index >= index).is_some() {}
    }

    pub fn purge_below(&mut self, index: u64) {
        let run_count = self.0.partition_point(|first| first.index <= index);
        self.0.drain(..run_count.saturating_sub(1));
    }

    /// `index` must be that of an entry in the log.
    pub fn get_log_id(&self, index: u64) -> Option<LogId> {
        let run_count = self.0.partition_point(|first| first.index <= index);
        Some(LogId { index, ..self.0[run_count.checked_sub(1)?] })
    }
}
