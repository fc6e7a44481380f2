//! The writer thread: one write and one fsync for everything queued since the previous batch.

use std::fs::File;
use std::io;
use std::mem::take;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use realmlog_store::disk::Disk;

use super::appender::Appender;
use super::batch::{SECTOR_BYTES, encode_batch};
use super::position_marker::SYNC_FLAG_NAME;
use super::segment::{self, Allocation, Segment};
use super::skipped_counters::SkippedCounters;
use super::state_file::StateFile;
use super::{HardState, Queue, Shared, WalOptions};
use crate::disk_room::{limit_to_budget, reserve_segment_room};
use crate::peers::PeerTable;
use crate::records::get_next_index;

/// The staleness counter advances, and the state file is synced, at least this often.
const COUNTER_INTERVAL: Duration = Duration::from_secs(5);
const MIN_SEGMENT_BYTES: usize = 512 << 10;
pub(crate) const SEGMENT_BYTES: RangeInclusive<usize> = MIN_SEGMENT_BYTES..=8 << 20;
/// The next segment doubles in size if the last one filled within this time, and halves otherwise.
const TARGET_SEGMENT_DURATION: Duration = Duration::from_secs(2);
/// Above this mean batch size, writing zeros first costs more than it saves in each fsync.
const MAX_ZERO_FILLED_BATCH_BYTES: usize = 12 << 10;
const MAX_RETAINED_BUFFER_BYTES: usize = 2 << 20;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Writer {
    shared: Arc<Shared>,
    disk: Disk,
    directory: PathBuf,
    /// Stays open, so that a batch needs no free file descriptor.
    directory_file: File,
    peers: Arc<PeerTable>,
    max_segment_age: Duration,
    state_file: StateFile,
    /// The state of the last batch, with the latest counters.
    durable_state: HardState,
    segment: Arc<Segment>,
    appender: Appender,
    /// The number of batches in `segment`.
    batch_count: usize,
    first_entry_at: Option<Instant>,
    /// Creates the next segment, which is also the log's reserve on a full disk.
    allocation_thread: Option<JoinHandle<io::Result<Segment>>>,
    deletion_thread: Option<JoinHandle<io::Result<()>>>,
    buffer: Vec<u8>,
}

fn spawn_thread<T: Send + 'static>(
    name: &str,
    run: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    thread::Builder::new().name(name.to_owned()).spawn(run)
}

pub(super) fn join_thread<T>(thread: JoinHandle<io::Result<T>>) -> io::Result<T> {
    thread.join().unwrap_or_else(|_| Err(io::Error::other("a write-ahead log thread panicked")))
}

impl Writer {
    /// Writes a first batch into a new segment, then continues on a new thread.
    pub fn start(
        shared: Arc<Shared>,
        directory: &Path,
        skipped_counters: &SkippedCounters,
        options: WalOptions,
    ) -> io::Result<JoinHandle<io::Result<()>>> {
        let WalOptions { disk, peers, max_segment_age, on_failure, .. } = options;
        let last_segment = shared.queue.lock().index.get_last_segment().cloned();
        let segment = Arc::new(create_first_segment(&disk, directory, last_segment.as_deref())?);
        shared.queue.lock().index.push_segment(Arc::clone(&segment), None);
        let mut writer = Self {
            state_file: StateFile::open(&disk, directory)?,
            shared,
            disk,
            directory: directory.to_owned(),
            directory_file: File::open(directory)?,
            peers,
            max_segment_age,
            durable_state: HardState::default(),
            appender: segment.create_appender(),
            segment,
            batch_count: 0,
            first_entry_at: None,
            allocation_thread: None,
            deletion_thread: None,
            buffer: Vec::new(),
        };
        writer.state_file.persist_skipped_counters(skipped_counters)?;
        writer.write_batch()?;
        writer.state_file.sync()?;
        // Without the flag, as on a full disk, `chown` after a power loss counts as a copy.
        let _ = std::fs::write(directory.join(SYNC_FLAG_NAME), []);
        writer.start_allocation(MIN_SEGMENT_BYTES, Allocation::ZeroFill)?;
        spawn_thread("raft-wal", move || {
            let result = writer.run().inspect_err(on_failure);
            writer.release_resources();
            result
        })
    }

    fn run(&mut self) -> io::Result<()> {
        let mut counter_deadline = Instant::now() + COUNTER_INTERVAL;
        loop {
            let rotation_deadline = self.first_entry_at.map(|time| time + self.max_segment_age);
            let mut queue = self.shared.queue.lock();
            if queue.callbacks.is_empty() && !queue.is_closed {
                let deadline =
                    rotation_deadline.map_or(counter_deadline, |time| time.min(counter_deadline));
                self.shared.work_available.wait_until(&mut queue, deadline);
            }
            let now = Instant::now();
            queue.is_rotation_requested |=
                rotation_deadline.is_some_and(|deadline| now >= deadline);
            let is_closed = queue.is_closed;
            let needs_batch =
                is_closed || queue.is_rotation_requested || !queue.callbacks.is_empty();
            drop(queue);
            if needs_batch {
                self.write_batch()?;
            }
            if is_closed {
                return self.sync_state_file(true);
            }
            if now >= counter_deadline {
                self.sync_state_file(false)?;
                counter_deadline = Instant::now() + COUNTER_INTERVAL;
            }
        }
    }

    fn release_resources(&mut self) {
        let mut queue = self.shared.queue.lock();
        queue.is_closed = true;
        queue.callbacks.clear();
        drop(queue);
        // The next start repeats an allocation or a deletion that failed.
        let _ = self.allocation_thread.take().map(join_thread);
        let _ = self.deletion_thread.take().map(join_thread);
    }

    fn advance_counter(&self, queue: &mut Queue) {
        queue.state.counter += 1;
        queue.state.peer_counters = self.peers.list_counters();
    }

    fn write_batch(&mut self) -> io::Result<()> {
        let mut queue = self.shared.queue.lock();
        self.advance_counter(&mut queue);
        queue.state.sequence += 1;
        queue.unwritten_bytes = 0;
        queue.truncated_from = None;
        let state = queue.state.clone();
        let (entries, callbacks) = (take(&mut queue.unwritten), take(&mut queue.callbacks));
        let is_rotation_requested = take(&mut queue.is_rotation_requested);
        drop(queue);

        let (header, extents) = encode_batch(&mut self.buffer, &state, &entries);
        if is_rotation_requested || !self.has_room() {
            self.rotate_segment()?;
        }
        header.write_to(&mut self.buffer, self.segment.salt);
        let offset = self.appender.get_offset();
        self.appender.append_bytes(&self.buffer)?;
        self.segment.file.sync()?;
        self.state_file.write_state(state.clone(), false)?;
        self.publish_state(state)?;

        let mut queue = self.shared.queue.lock();
        // A truncation or a purge during the write has removed the others.
        let live = queue.get_live_range().start..queue.truncated_from.unwrap_or(u64::MAX);
        for (entry, extent) in entries.iter().zip(extents) {
            if live.contains(&entry.log_id.index) {
                queue.index.insert_entry(entry.log_id.index, offset, extent);
            }
            self.first_entry_at.get_or_insert_with(Instant::now);
        }
        queue.evict_written_entries();
        // A segment's truncated entries are needed until the truncation is durable.
        let obsolete_segments = match queue.truncated_from {
            None => queue.index.take_obsolete_segments(get_next_index(self.durable_state.purged)),
            Some(_) => Vec::new(),
        };
        drop(queue);
        callbacks.into_iter().for_each(|callback| callback());
        self.batch_count += 1;
        self.buffer.clear();
        self.buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        self.start_deletion(obsolete_segments)
    }

    fn sync_state_file(&mut self, is_closing: bool) -> io::Result<()> {
        let mut queue = self.shared.queue.lock();
        self.advance_counter(&mut queue);
        let (counter, peer_counters) = (queue.state.counter, queue.state.peer_counters.clone());
        drop(queue);
        let state = HardState { counter, peer_counters, ..self.durable_state };
        self.state_file.refresh_identity(&self.directory);
        self.state_file.write_state(state.clone(), is_closing)?;
        self.state_file.sync()?;
        self.publish_state(state)
    }

    fn publish_state(&mut self, state: HardState) -> io::Result<()> {
        self.state_file.advance_marker(state.counter)?;
        self.disk.sync_open_directory(&self.directory_file)?;
        self.shared.witness.record_counter(state.counter);
        self.shared.durable_counter.store(state.counter, Ordering::SeqCst);
        self.shared.fsync_count.fetch_add(1, Ordering::Relaxed);
        self.durable_state = state;
        Ok(())
    }

    fn has_room(&self) -> bool {
        self.appender.get_offset() + self.buffer.len() <= self.segment.capacity
    }

    /// Continues in a segment with room for the batch in `buffer`. On a full disk it keeps the
    /// current segment if that has room, and otherwise waits for space.
    fn rotate_segment(&mut self) -> io::Result<()> {
        let has_room = self.has_room();
        let segment = loop {
            match self.obtain_next_segment(SECTOR_BYTES + self.buffer.len()) {
                Err(error) if realmlog_store::is_out_of_space(&error) && has_room => {
                    self.first_entry_at = Some(Instant::now());
                    return Ok(());
                }
                Err(error)
                    if realmlog_store::is_out_of_space(&error)
                        && !self.shared.queue.lock().is_closed =>
                {
                    self.shared.is_out_of_space.store(true, Ordering::Relaxed);
                    thread::sleep(FULL_DISK_RETRY_INTERVAL);
                }
                result => break Arc::new(result?),
            }
        };
        self.shared.is_out_of_space.store(false, Ordering::Relaxed);
        let is_busy =
            self.first_entry_at.take().is_some_and(|time| time.elapsed() < TARGET_SEGMENT_DURATION);
        let next_capacity =
            if is_busy && !has_room { segment.capacity * 2 } else { segment.capacity / 2 };
        self.shared.queue.lock().index.push_segment(Arc::clone(&segment), None);
        let byte_count = self.appender.get_offset() + self.buffer.len();
        let has_large_batches = byte_count / (self.batch_count + 1) > MAX_ZERO_FILLED_BATCH_BYTES;
        let allocation = if has_large_batches { Allocation::Reserve } else { Allocation::ZeroFill };
        (self.appender, self.batch_count) = (segment.create_appender(), 0);
        self.segment = segment;
        let max_capacity = limit_to_budget(&self.disk, SEGMENT_BYTES);
        self.start_allocation(next_capacity.clamp(MIN_SEGMENT_BYTES, max_capacity), allocation)
    }

    fn obtain_next_segment(&mut self, min_capacity: usize) -> io::Result<Segment> {
        match self.allocation_thread.take().map(join_thread) {
            Some(Ok(segment)) if segment.capacity >= min_capacity => Ok(segment),
            // A failed allocation held no entry, and its cause may have ended long ago.
            _ => {
                let (disk, number) = (&self.disk, self.segment.number + 1);
                let (capacity, _room) = reserve_segment_room(disk, MIN_SEGMENT_BYTES, min_capacity);
                Segment::create(disk, &self.directory, number, capacity, Allocation::Reserve)
            }
        }
    }

    fn start_allocation(&mut self, capacity: usize, allocation: Allocation) -> io::Result<()> {
        let (disk, directory, number) =
            (self.disk.clone(), self.directory.clone(), self.segment.number + 1);
        let (capacity, room) = reserve_segment_room(&disk, capacity, SECTOR_BYTES);
        let allocate = move || {
            let _room = room;
            Segment::create(&disk, &directory, number, capacity, allocation)
        };
        self.allocation_thread = Some(spawn_thread("raft-wal-create", allocate)?);
        Ok(())
    }

    /// Deletes `segments` durably in ascending order, so that a crash leaves no gap. Fails if an
    /// earlier deletion has failed.
    fn start_deletion(&mut self, segments: Vec<Arc<Segment>>) -> io::Result<()> {
        self.deletion_thread.take_if(|thread| thread.is_finished()).map_or(Ok(()), join_thread)?;
        if segments.is_empty() {
            return Ok(());
        }
        let (disk, directory, previous) =
            (self.disk.clone(), self.directory.clone(), self.deletion_thread.take());
        let delete = move || {
            previous.map_or(Ok(()), join_thread)?;
            segments.into_iter().try_for_each(|segment| {
                disk.remove_file(segment.file.get_path())?;
                disk.sync_directory(&directory)
            })
        };
        self.deletion_thread = Some(spawn_thread("raft-wal-delete", delete)?);
        Ok(())
    }
}

/// Replaces the segments after `last_segment`, which hold no valid batch, with an empty one.
fn create_first_segment(
    disk: &Disk,
    directory: &Path,
    last_segment: Option<&Segment>,
) -> io::Result<Segment> {
    let number = last_segment.map_or(0, |segment| segment.number + 1);
    for unused in segment::list_segments(directory)?.into_iter().filter(|other| *other > number) {
        disk.remove_file(&segment::get_path(directory, unused))?;
    }
    // Reusing the preallocated segment lets a node restart on a full disk.
    match Segment::open(disk, directory, number) {
        Ok((segment, content)) if content[SECTOR_BYTES..].iter().all(|byte| *byte == 0) => {
            disk.sync_directory(directory)?;
            Ok(segment)
        }
        _ => Segment::create(disk, directory, number, MIN_SEGMENT_BYTES, Allocation::ZeroFill),
    }
}
