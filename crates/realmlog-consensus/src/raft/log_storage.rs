//! openraft's log storage, on the write-ahead log.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};

use super::conversions::convert_all;
use super::{Adapter, Types, get_committed_term};
use crate::node::run_blocking;
use crate::records::{Vote, get_index_or_zero};
use crate::recovery::Doubt;
use crate::wal::is_corruption;

/// An append message takes no further entry once it has this many bytes.
const MAX_APPEND_BYTES: usize = 1 << 20;

impl Adapter {
    async fn read_entries(
        &self,
        range: Range<u64>,
        max_bytes: usize,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let (replica, is_cached) = (Arc::clone(&self.0), self.0.wal.is_cached_from(range.start));
        let read = move || replica.wal.read_entries(range, max_bytes);
        let entries = if is_cached { read() } else { run_blocking(read).await };
        let entries = entries.inspect_err(|error| {
            if is_corruption(error) && !self.0.is_halted() {
                self.0.node.report_doubt(Doubt::CorruptLog, &error.to_string());
            }
        });
        entries.map(convert_all)
    }
}

impl RaftLogReader<Types> for Adapter {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(index) => index.saturating_add(1),
            Bound::Excluded(index) => *index,
            Bound::Unbounded => u64::MAX,
        };
        self.read_entries(start..end, usize::MAX).await
    }

    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        self.read_entries(start..end, MAX_APPEND_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.0.wal.read_state(|state| state.vote).map(Into::into))
    }
}

impl RaftLogStorage<Types> for Adapter {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let (purged, last) = self.0.wal.read_state(|state| (state.purged, state.last));
        Ok(LogState {
            last_purged_log_id: purged.map(Into::into),
            last_log_id: last.map(Into::into),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        let (vote, start_time) = (Vote::from(*vote), Instant::now());
        self.0.wal.save_vote(vote).await?;
        self.1.record_vote(vote.ballot.term, get_committed_term(&self.0), start_time.elapsed());
        self.0.node.supervisor_wakeup.notify_one();
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogIdOf<Types>>) -> io::Result<()> {
        let committed = committed.map(Into::into);
        self.0.visible_index.fetch_max(get_index_or_zero(committed), Ordering::SeqCst);
        self.0.wal.set_committed(committed);
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogIdOf<Types>>> {
        Ok(self.0.wal.read_state(|state| state.committed).map(Into::into))
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
        I::IntoIter: Send,
    {
        let callback = Box::new(move || callback.io_completed(Ok(())));
        let entries = entries.into_iter().map(Into::into);
        let entries = entries.inspect(|entry| self.0.unapplied_room.reserve_entry(&self.0, entry));
        let is_queue_full = self.0.wal.append_entries(entries, callback);
        if is_queue_full {
            self.0.wal.sync().await?;
        }
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        self.0.wal.truncate_after(last.map(Into::into)).await
    }

    async fn purge(&mut self, log_id: LogIdOf<Types>) -> io::Result<()> {
        self.0.wal.purge_through(log_id.into()).await
    }
}
