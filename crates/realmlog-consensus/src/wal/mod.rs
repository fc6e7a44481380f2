//! The write-ahead log: Raft's entries and vote in checksummed segments, with group commit.

mod appender;
mod ballot_runs;
mod batch;
mod index;
mod load;
mod position_marker;
mod salvage;
mod segment;
mod skipped_counters;
mod state_file;
#[cfg(test)]
mod tests;
mod witness;
mod writer;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Condvar, Mutex, MutexGuard};
use realmlog_store::disk::Disk;
use tokio::sync::oneshot;

use self::ballot_runs::BallotRuns;
use self::index::LogIndex;
pub(crate) use self::load::LoadedLog;
pub use self::salvage::list_unverified_payloads;
use self::skipped_counters::SkippedCounters;
pub use self::state_file::{is_log_left_open, read_boot_id};
pub(crate) use self::witness::{Witness, WitnessRecord};
pub(crate) use self::writer::SEGMENT_BYTES;
use self::writer::Writer;
use crate::peers::PeerTable;
use crate::records::{
    Entry, EntryContent, Lineage, LogId, Membership, RaftId, Vote, get_next_index,
};

const FORMAT_VERSION: u32 = 1;
/// Callers append nothing more once this many bytes are queued.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
/// Bounds on the written entries that stay in memory for replication and apply.
const MAX_CACHED_BYTES: usize = 8 << 20;
const MAX_CACHED_ENTRIES: usize = 256;

/// Everything but the entries that a replica must not forget. Every batch holds a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HardState {
    pub raft_id: RaftId,
    pub lineage: Lineage,
    /// The number of the last batch.
    pub sequence: u64,
    /// The staleness counter: it advances with every fsync and jumps at every start.
    pub counter: u64,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
    /// The highest staleness counter seen from each sibling.
    pub peer_counters: Vec<(RaftId, u64)>,
}

fn create_corruption_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Returns whether `error` reports damaged data, as opposed to a failed operation.
pub(crate) fn is_corruption(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// The log's latest membership entries. Only the last can be uncommitted and so be truncated.
#[derive(Default)]
struct MembershipHistory(VecDeque<Arc<Membership>>);

impl MembershipHistory {
    const MAX_LENGTH: usize = 4;

    fn record_entry(&mut self, entry: &Entry) {
        self.truncate_from(entry.log_id.index);
        if let EntryContent::Membership(membership) = &entry.content {
            if self.0.len() == Self::MAX_LENGTH {
                self.0.pop_front();
            }
            self.0.push_back(Arc::new(membership.clone()));
        }
    }

    fn truncate_from(&mut self, index: u64) {
        self.0.retain(|membership| get_next_index(membership.log_id) <= index);
    }

    fn get_last(&self) -> Option<Arc<Membership>> {
        self.0.back().cloned()
    }
}

/// Runs on the writer thread once everything queued before it is durable. It is dropped without
/// running if the log fails.
pub(crate) type SyncCallback = Box<dyn FnOnce() + Send>;

pub(crate) struct WalOptions {
    pub disk: Disk,
    pub peers: Arc<PeerTable>,
    pub witness: Witness,
    /// A segment is closed once its first entry is this old.
    pub max_segment_age: Duration,
    /// Receives the write or fsync error that ended the log.
    pub on_failure: Box<dyn FnOnce(&io::Error) + Send>,
}

/// The state that callers and the writer thread share.
struct Queue {
    /// The latest state, which may not be durable yet.
    state: HardState,
    /// The written entries.
    index: LogIndex,
    memberships: MembershipHistory,
    ballots: BallotRuns,
    /// A suffix of the log that includes every entry that is not in `index`.
    cache: VecDeque<Entry>,
    cached_bytes: usize,
    unwritten: Vec<Entry>,
    unwritten_bytes: usize,
    /// The lowest index from which entries were removed since the writer took its last batch.
    truncated_from: Option<u64>,
    callbacks: Vec<SyncCallback>,
    is_rotation_requested: bool,
    is_closed: bool,
}

impl Queue {
    fn evict_written_entries(&mut self) {
        let written_end = self.index.get_end_index();
        while (self.cached_bytes > MAX_CACHED_BYTES || self.cache.len() > MAX_CACHED_ENTRIES)
            && let Some(entry) = self.cache.pop_front_if(|entry| entry.log_id.index < written_end)
        {
            self.cached_bytes -= entry.estimate_bytes();
        }
    }

    fn get_live_range(&self) -> Range<u64> {
        get_next_index(self.state.purged)..get_next_index(self.state.last)
    }

    /// Removes the entries from `index` on. The caller sets `state.last`.
    fn truncate_from(&mut self, index: u64) {
        self.truncated_from = Some(self.truncated_from.map_or(index, |from| from.min(index)));
        self.memberships.truncate_from(index);
        self.ballots.truncate_from(index);
        self.index.truncate_from(index);
        self.unwritten.retain(|entry| entry.log_id.index < index);
        self.retain_cached_entries(0..index);
    }

    fn purge_through(&mut self, purged: LogId) {
        self.state.purged = Some(purged);
        self.ballots.purge_below(purged.index + 1);
        self.index.purge_below(purged.index + 1);
        self.retain_cached_entries(purged.index + 1..u64::MAX);
    }

    fn retain_cached_entries(&mut self, range: Range<u64>) {
        self.cache.retain(|entry| range.contains(&entry.log_id.index));
        self.cached_bytes = self.cache.iter().map(Entry::estimate_bytes).sum();
    }

    fn get_id_before(&self, end: u64) -> Option<Option<LogId>> {
        let live = self.get_live_range();
        match end == live.start {
            true => Some(self.state.purged),
            false if live.contains(&end.checked_sub(1)?) => {
                self.ballots.get_log_id(end - 1).map(Some)
            }
            false => None,
        }
    }

    fn get_cached_entry(&self, index: u64) -> Option<&Entry> {
        self.cache.get(index.checked_sub(self.cache.front()?.log_id.index)? as usize)
    }
}

struct Shared {
    queue: Mutex<Queue>,
    work_available: Condvar,
    witness: Witness,
    durable_counter: AtomicU64,
    fsync_count: AtomicU64,
    is_out_of_space: AtomicBool,
}

/// An open log. One caller at a time may append, truncate or purge; any number may read.
pub(crate) struct Wal {
    shared: Arc<Shared>,
    writer_thread: Mutex<Option<JoinHandle<io::Result<()>>>>,
    pub skipped_counters: SkippedCounters,
}

impl Wal {
    /// Continues the undamaged `log` in `directory` and starts the writer thread. Blocks.
    pub fn open(directory: &Path, mut log: LoadedLog, mut options: WalOptions) -> io::Result<Self> {
        log.persist_last_batch()?;
        let mut skipped_counters = log.skipped_counters;
        log.state.counter = skipped_counters.add_jump(log.state.counter);
        let queue = Queue {
            state: log.state,
            index: log.index,
            memberships: log.memberships,
            ballots: log.ballots,
            cache: VecDeque::new(),
            cached_bytes: 0,
            unwritten: Vec::new(),
            unwritten_bytes: 0,
            truncated_from: None,
            callbacks: Vec::new(),
            is_rotation_requested: false,
            is_closed: false,
        };
        let shared = Arc::new(Shared {
            queue: Mutex::new(queue),
            work_available: Condvar::new(),
            witness: std::mem::take(&mut options.witness),
            durable_counter: AtomicU64::new(0),
            fsync_count: AtomicU64::new(0),
            is_out_of_space: AtomicBool::new(false),
        });
        let writer_thread =
            Writer::start(Arc::clone(&shared), directory, &skipped_counters, options)?;
        Ok(Self { shared, writer_thread: Mutex::new(Some(writer_thread)), skipped_counters })
    }

    /// Queues `entries`, which are readable at once. They replace any from their first index on.
    pub fn append_entries(&self, entries: impl IntoIterator<Item = Entry>, callback: SyncCallback) {
        let mut queue = self.shared.queue.lock();
        for entry in entries {
            if entry.log_id.index < get_next_index(queue.state.last) {
                queue.truncate_from(entry.log_id.index);
            }
            queue.state.last = Some(entry.log_id);
            queue.memberships.record_entry(&entry);
            queue.ballots.record_entry(entry.log_id);
            queue.cached_bytes += entry.estimate_bytes();
            queue.unwritten_bytes += entry.estimate_bytes();
            queue.cache.push_back(entry.clone());
            queue.unwritten.push(entry);
        }
        self.request_batch(queue, callback);
    }

    /// Returns whether the caller must wait for a write before it appends again.
    pub fn is_queue_full(&self) -> bool {
        self.shared.queue.lock().unwritten_bytes > MAX_UNWRITTEN_BYTES
    }

    /// Requests a batch, and resolves when all earlier changes are durable.
    pub fn sync(&self) -> impl Future<Output = io::Result<()>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.request_batch(self.shared.queue.lock(), Box::new(move || _ = sender.send(())));
        async { receiver.await.map_err(|_| io::Error::other("the write-ahead log is closed")) }
    }

    fn request_batch(&self, mut queue: MutexGuard<'_, Queue>, callback: SyncCallback) {
        if !queue.is_closed {
            queue.callbacks.push(callback);
        }
        drop(queue);
        self.shared.work_available.notify_one();
    }

    /// Sets the vote that the next batch records.
    pub fn set_vote(&self, vote: Vote) {
        self.shared.queue.lock().state.vote = Some(vote);
    }

    /// Sets the commit position that the next batch records. The log must hold the entry before `end`.
    pub fn commit_below(&self, end: u64) {
        let mut queue = self.shared.queue.lock();
        let Some(Some(committed)) = queue.get_id_before(end) else { return };
        queue.state.committed = Some(committed);
        let raft_id = queue.state.raft_id;
        drop(queue);
        self.shared.witness.record_commit(raft_id, committed);
    }

    /// Removes the entries below `end`. The writer deletes their segments afterwards.
    pub fn purge_below(&self, end: u64) {
        let mut queue = self.shared.queue.lock();
        if let Some(Some(purged)) = queue.get_id_before(end) {
            queue.purge_through(purged);
            self.request_batch(queue, Box::new(|| {}));
        }
    }

    /// Removes all entries, and continues after the committed entry `last`.
    pub fn restart_after(&self, last: LogId) {
        let mut queue = self.shared.queue.lock();
        let first_index = queue.get_live_range().start;
        queue.truncate_from(first_index.min(last.index));
        queue.purge_through(last);
        (queue.state.last, queue.state.committed) = (Some(last), Some(last));
        self.request_batch(queue, Box::new(|| {}));
    }

    /// Makes the log continue a checkpoint that ends with `applied`, which can be ahead of it.
    pub fn continue_checkpoint(&self, applied: Option<LogId>) {
        let is_logged = |log_id| self.get_id_before(get_next_index(log_id)) == Some(log_id);
        if let Some(applied) = applied.filter(|_| !is_logged(applied)) {
            self.restart_after(applied);
        }
        // Version 0.3.0 can record a snapshot's commit position without having installed it.
        let committed = self.read_state(|state| state.committed).filter(|it| is_logged(Some(*it)));
        let state = &mut self.shared.queue.lock().state;
        state.committed = committed.max(applied);
        let applied_vote = applied.map(|it| Vote { ballot: it.ballot, is_committed: false });
        if state.vote.map(|vote| vote.ballot) < applied_vote.map(|vote| vote.ballot) {
            state.vote = applied_vote;
        }
    }

    pub fn get_last_id(&self) -> Option<LogId> {
        self.read_state(|state| state.last)
    }

    /// Returns the id of the entry before the index `end`, which is `None` before index zero. Returns
    /// `None` unless that entry is in the log or is the last purged one.
    pub fn get_id_before(&self, end: u64) -> Option<Option<LogId>> {
        self.shared.queue.lock().get_id_before(end)
    }

    /// Closes the current segment, so that a purge can delete it.
    pub async fn rotate_segment(&self) -> io::Result<()> {
        self.shared.queue.lock().is_rotation_requested = true;
        self.sync().await
    }

    /// Like [`Self::read_entries`], but returns `None` unless the first entry is in memory.
    pub fn read_cached_entries(&self, range: Range<u64>, max_bytes: usize) -> Option<Vec<Entry>> {
        let (queue, mut byte_count) = (self.shared.queue.lock(), 0);
        queue.get_cached_entry(range.start)?;
        let entries = range.map_while(|index| queue.get_cached_entry(index)).take_while(|entry| {
            let has_room = byte_count < max_bytes;
            byte_count += entry.estimate_bytes();
            has_room
        });
        Some(entries.cloned().collect())
    }

    /// Returns the entry at `index` if it is in memory and this replica knows it to be committed.
    pub fn find_committed_entry(&self, index: u64) -> Option<Entry> {
        let queue = self.shared.queue.lock();
        let is_committed = index < get_next_index(queue.state.committed);
        queue.get_cached_entry(index).filter(|_| is_committed).cloned()
    }

    /// Reads the entries of `range` that the log holds, and stops once it has `max_bytes`.
    pub fn read_entries(&self, range: Range<u64>, max_bytes: usize) -> io::Result<Vec<Entry>> {
        let (mut locations, mut cached, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let queue = self.shared.queue.lock();
        let live = queue.get_live_range();
        for index in range.start.max(live.start)..range.end.min(live.end) {
            if let Some(entry) = queue.get_cached_entry(index) {
                byte_count += entry.estimate_bytes();
                cached.push(entry.clone());
            } else if let Some((segment, extent)) = queue.index.locate_entry(index) {
                byte_count += extent.length as usize;
                locations.push((segment, extent));
            }
            if byte_count >= max_bytes {
                break;
            }
        }
        drop(queue);
        let stored = locations.into_iter().map(|(segment, extent)| segment.read_entry(extent));
        stored.chain(cached.into_iter().map(Ok)).collect()
    }

    /// Reads the latest state, which may not be durable yet.
    pub fn read_state<T>(&self, read: impl FnOnce(&HardState) -> T) -> T {
        read(&self.shared.queue.lock().state)
    }

    pub fn get_last_membership(&self) -> Option<Arc<Membership>> {
        self.shared.queue.lock().memberships.get_last()
    }

    /// See [`LogIndex::find_expired_end`].
    pub fn find_expired_end(&self, max_age: Duration, max_bytes: u64) -> u64 {
        self.shared.queue.lock().index.find_expired_end(max_age, max_bytes)
    }

    pub fn get_durable_counter(&self) -> u64 {
        self.shared.durable_counter.load(Ordering::SeqCst)
    }

    /// Returns whether `counter`, which a sibling saw from this Raft id, belongs to a state that
    /// this disk has lost.
    pub fn has_lost_counter(&self, counter: u64) -> bool {
        counter > self.get_durable_counter() || self.skipped_counters.contains(counter)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.shared.queue.lock().index.get_total_bytes()
    }

    pub fn get_fsync_count(&self) -> u64 {
        self.shared.fsync_count.load(Ordering::Relaxed)
    }

    /// Returns whether the writer is waiting for disk space.
    pub fn is_out_of_space(&self) -> bool {
        self.shared.is_out_of_space.load(Ordering::Relaxed)
    }

    /// Writes what is queued and ends the writer thread. Blocks.
    pub fn close(&self) -> io::Result<()> {
        self.shared.queue.lock().is_closed = true;
        self.shared.work_available.notify_one();
        let writer_thread = self.writer_thread.lock().take();
        // A callback on the writer's own thread can drop the last reference to the log.
        let current_id = std::thread::current().id();
        let writer_thread = writer_thread.filter(|thread| thread.thread().id() != current_id);
        writer_thread.map_or(Ok(()), writer::join_thread)
    }
}

impl Drop for Wal {
    fn drop(&mut self) {
        // The writer has already passed any error to `on_failure`.
        let _ = self.close();
    }
}
