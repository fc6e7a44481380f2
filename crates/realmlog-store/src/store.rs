//! Opening a store, and the state that its readers and writers share.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use borsh::BorshDeserialize;
use foldhash::HashSet;
use parking_lot::{Mutex, RwLock};

use crate::disk::{Disk, RoomReservation};
use crate::error::Result;
use crate::files::StoreDirectory;
use crate::index::{IndexLevels, KeyHasher, Memtable, Run};
use crate::literal_cache::LiteralCache;
use crate::manifest::{MANIFEST_COPY_NAME, MANIFEST_NAME, Manifest};
use crate::record::LiteralTable;
use crate::redaction_list::{REDACTION_LIST_NAME, RedactionList};
use crate::segment_log::SegmentLog;
use crate::snapshots::{SnapshotKey, Snapshots};
use crate::spans::Seal;
use crate::write_thread::WriteThread;

/// The length at which a log continues in a new segment file.
pub const DEFAULT_SEGMENT_BYTES: u64 = 64 * 1024 * 1024;

/// Buffered bytes are reserved in multiples of this, so that few appends change the shared counter.
const BUFFER_ROOM_UNIT_BYTES: u64 = 16 << 10;

pub(crate) const LOG_COUNT: usize = 3;
pub(crate) const RECORD_LOG: usize = 0;
pub(crate) const LOG_EXTENSIONS: [&str; LOG_COUNT] = ["records", "messages", "values"];

/// The log that holds a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum BodyLog {
    /// Bodies that retention may expire.
    Messages = 1,
    /// Bodies that realm state refers to, which never expire.
    Values = 2,
}

/// The end location of each log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogEnds(pub(crate) [u64; LOG_COUNT]);

impl LogEnds {
    /// Returns the end of the record log.
    pub fn get_record_end(&self) -> u64 {
        self.0[RECORD_LOG]
    }

    /// Returns the number of bytes ever appended to all logs.
    pub fn get_total_bytes(&self) -> u64 {
        self.0.iter().sum()
    }

    /// Moves the end of the record log to `end`.
    pub fn extend_record_log(&mut self, end: u64) {
        self.0[RECORD_LOG] = end;
    }

    /// Returns whether `body` ends within its log.
    pub fn contains_body(&self, body: &crate::BodyLocation) -> bool {
        body.get_range().end <= self.0[body.log as usize]
    }

    /// Moves the end of a body log past `body`.
    pub fn include_body(&mut self, body: &crate::BodyLocation) {
        let end = &mut self.0[body.log as usize];
        *end = body.get_range().end.max(*end);
    }
}

/// Everything that an append changes.
pub(crate) struct StoreState {
    pub logs: [SegmentLog; LOG_COUNT],
    pub literals: LiteralTable,
    pub memtable: Memtable,
    pub index_levels: Arc<IndexLevels>,
    pub snapshots: Arc<Snapshots>,
    pub checkpoint_ends: LogEnds,
    /// The write-back of every byte before these locations has started.
    pub write_back_ends: LogEnds,
    pub is_disk_full: bool,
    pub seals: Vec<Seal>,
    /// How many of `seals` the manifest has.
    pub saved_seal_count: usize,
    /// The record location of the last seal.
    pub span_start: u64,
    write_thread: WriteThread,
    /// The room of the appended bytes and the index entries that are in no file yet.
    buffer_room: RoomReservation,
}

impl StoreState {
    pub fn get_ends(&self) -> LogEnds {
        LogEnds(self.logs.each_ref().map(SegmentLog::get_end))
    }

    /// Keeps later appends out of the sealed segments, and their references too.
    pub fn apply_last_seal(&mut self) {
        let Some(seal) = self.seals.last() else { return };
        self.span_start = seal.ends[RECORD_LOG];
        self.logs.iter_mut().zip(seal.ends).for_each(|(log, end)| log.end_segments_before(end));
    }

    /// Writes all buffers, bodies before the records that refer to them.
    pub fn flush(&mut self) -> Result<()> {
        let result = self.logs.iter_mut().rev().try_for_each(SegmentLog::flush);
        self.record_flush_result(result)
    }

    /// Like [`Self::flush`] for `byte_count` buffered bytes, but may return before they are written.
    pub fn start_flush(&mut self, byte_count: usize) -> Result<()> {
        if self.is_disk_full || !self.write_thread.record_append(byte_count) {
            return self.flush();
        }
        let result =
            self.logs.iter_mut().rev().try_for_each(|log| log.start_flush(&mut self.write_thread));
        self.record_flush_result(result)
    }

    /// Makes the disk budget count the bytes that the next flush and the next checkpoint's index will write.
    pub fn update_buffer_room(&mut self) {
        let logs = self.logs.iter();
        let log_bytes: u64 = logs.map(|log| log.get_end() - log.get_written_extent().end).sum();
        let frozen_memtables = self.index_levels.frozen_memtables.iter();
        let frozen_bytes: u64 = frozen_memtables.map(|table| table.estimate_run_bytes()).sum();
        let byte_count = log_bytes + frozen_bytes + self.memtable.estimate_run_bytes();
        self.buffer_room.resize(byte_count - byte_count % BUFFER_ROOM_UNIT_BYTES);
    }

    fn record_flush_result(&mut self, result: Result<()>) -> Result<()> {
        self.update_buffer_room();
        self.is_disk_full = result.as_ref().is_err_and(|error| error.is_disk_full());
        result
    }
}

/// A directory of append-only logs with an index and checkpoints. It knows nothing of realms:
/// callers define the records, their keys and the snapshot values.
pub struct Store {
    pub(crate) directory: Arc<StoreDirectory>,
    pub(crate) state: Mutex<StoreState>,
    /// The durable manifest. Held while files are added or removed; taken before `state`.
    pub(crate) manifest: Mutex<Manifest>,
    /// Ends of the message log that have no age mark yet, and when each was seen. Taken after `manifest`.
    pub(crate) unmarked_ends: Mutex<Vec<(u64, std::time::Instant)>>,
    pub(crate) merge_lock: Mutex<()>,
    pub(crate) redaction_list: Mutex<RedactionList>,
    pub(crate) literal_cache: Mutex<Arc<LiteralCache>>,
    /// The correct values of damaged literals, by location. Unset while there are none.
    pub(crate) restored_literals: OnceLock<RwLock<BTreeMap<u64, [u8; 32]>>>,
    pub(crate) compacted_end: AtomicU64,
    /// The output files of a compaction until the manifest lists them, and then its input files.
    pub(crate) duplicate_files: Mutex<Vec<String>>,
    key_hasher: KeyHasher,
    last_file_number: AtomicU64,
}

impl Store {
    /// Opens or creates the store in `path`.
    ///
    /// Bytes appended after the last checkpoint are readable, unverified and not indexed. Before
    /// appending, the caller passes the ends that it keeps to [`Store::discard_tail`].
    pub fn open(path: &Path, disk: Disk, segment_bytes: u64) -> Result<Self> {
        Self::open_directory(StoreDirectory::new(path, disk), segment_bytes)
    }

    /// Like [`Store::open`], for a store that keeps a second manifest and uses it if the first is damaged.
    /// It also keeps the seals in its tail.
    pub fn open_with_manifest_copy(path: &Path, disk: Disk, segment_bytes: u64) -> Result<Self> {
        let mut directory = StoreDirectory::new(path, disk);
        directory.has_manifest_copy = true;
        Self::open_directory(directory, segment_bytes)
    }

    fn open_directory(directory: StoreDirectory, segment_bytes: u64) -> Result<Self> {
        crate::export::recover_directory(&directory.path, &directory.disk)?;
        // A killed process can leave its manifest renamed but not durable. Callers delete the
        // files and log entries that only the previous manifest needs.
        directory.sync_names()?;
        let manifest = Manifest::load_or_create(&directory)?;
        Self::open_files(Arc::new(directory), manifest, segment_bytes)
    }

    pub(crate) fn open_files(
        directory: Arc<StoreDirectory>,
        manifest: Manifest,
        segment_bytes: u64,
    ) -> Result<Self> {
        let open_log = |index: usize| -> Result<SegmentLog> {
            let (extension, extent) = (LOG_EXTENSIONS[index], manifest.logs[index].clone());
            let mut log = SegmentLog::open(directory.clone(), extension, extent, segment_bytes)?;
            log.include_tail();
            Ok(log)
        };
        let runs = manifest.runs.iter().map(|run| Run::open(&directory, *run).map(Arc::new));
        let runs = runs.collect::<Result<_>>()?;
        let checkpoint_ends = manifest.get_ends();
        let mut state = StoreState {
            logs: [open_log(0)?, open_log(1)?, open_log(2)?],
            literals: LiteralTable::default(),
            memtable: Memtable::default(),
            index_levels: Arc::new(IndexLevels { runs, frozen_memtables: Vec::new() }),
            snapshots: Arc::new(Snapshots::open(&directory, manifest.snapshots.clone())?),
            checkpoint_ends,
            write_back_ends: checkpoint_ends,
            is_disk_full: false,
            seals: manifest.seals.clone(),
            saved_seal_count: manifest.seals.len(),
            span_start: 0,
            write_thread: WriteThread::default(),
            buffer_room: directory.disk.get_budget().create_buffer_room(),
        };
        state.apply_last_seal();
        let last_compacted = manifest.seals.iter().rfind(|seal| seal.is_compacted);
        Ok(Self {
            duplicate_files: Mutex::default(),
            compacted_end: AtomicU64::new(last_compacted.map_or(0, |seal| seal.ends[RECORD_LOG])),
            key_hasher: KeyHasher { seed: manifest.key_seed },
            last_file_number: AtomicU64::new(manifest.get_last_file_number()),
            directory,
            state: Mutex::new(state),
            manifest: Mutex::new(manifest),
            unmarked_ends: Mutex::default(),
            merge_lock: Mutex::new(()),
            redaction_list: Mutex::default(),
            literal_cache: Mutex::default(),
            restored_literals: OnceLock::new(),
        })
    }

    /// Completes [`Store::open`]: truncates the logs to `ends`, which are not before the last
    /// checkpoint, and removes the files that a crash left behind.
    pub fn discard_tail(&self, ends: LogEnds) -> Result<()> {
        *self.literal_cache.lock() = Arc::default();
        let mut kept_names: HashSet<_> =
            self.manifest.lock().list_files().map(|file| file.name).collect();
        kept_names.insert(MANIFEST_NAME.to_owned());
        kept_names.extend(self.directory.has_manifest_copy.then(|| MANIFEST_COPY_NAME.to_owned()));
        kept_names.extend(self.load_redaction_list(ends)?.then(|| REDACTION_LIST_NAME.to_owned()));
        let tail_starts = self.get_checkpoint_ends().0;
        for (index, log) in self.state.lock().logs.iter_mut().enumerate() {
            log.truncate(ends.0[index])?;
            log.rewrite_from(tail_starts[index])?;
            let starts = &log.get_written_extent().segment_starts;
            kept_names.extend(starts.iter().map(|start| log.get_name(*start)));
        }
        let mut unused_names = self.directory.list_file_names()?;
        kept_names.extend(self.state.lock().restore_seals(&unused_names));
        unused_names.retain(|name| !kept_names.contains(name));
        if unused_names.is_empty() {
            return Ok(());
        }
        unused_names.iter().try_for_each(|name| self.directory.remove_file(name))?;
        self.directory.sync_names()
    }

    /// Returns the store's directory.
    pub fn get_path(&self) -> &Path {
        &self.directory.path
    }

    /// Returns the hasher for this store's index keys.
    pub fn get_key_hasher(&self) -> KeyHasher {
        self.key_hasher
    }

    /// Returns the current ends of the logs.
    pub fn get_ends(&self) -> LogEnds {
        self.state.lock().get_ends()
    }

    /// Returns the ends of the logs at the last checkpoint.
    pub fn get_checkpoint_ends(&self) -> LogEnds {
        self.state.lock().checkpoint_ends
    }

    /// Returns the bytes appended to all logs after the last checkpoint.
    pub fn count_bytes_since_checkpoint(&self) -> u64 {
        let state = self.state.lock();
        state.get_ends().get_total_bytes() - state.checkpoint_ends.get_total_bytes()
    }

    /// Returns whether appended bytes are waiting in memory for disk space, after trying to write
    /// them again.
    pub fn is_disk_full(&self) -> bool {
        let mut state = self.state.lock();
        state.is_disk_full && state.flush().is_err()
    }

    /// Reads a snapshot value of the last checkpoint.
    pub fn read_snapshot_value(&self, key: &SnapshotKey) -> Result<Option<Vec<u8>>> {
        self.get_snapshots().read_value(key)
    }

    /// Decodes a snapshot value of the last checkpoint, without holding all of its encoding in memory.
    pub fn decode_snapshot_value<T: BorshDeserialize>(
        &self,
        key: &SnapshotKey,
    ) -> Result<Option<T>> {
        self.get_snapshots().decode_value(key)
    }

    /// Like [`Self::decode_snapshot_value`], with a `parse` that must consume the whole value.
    pub fn parse_snapshot_value<T>(
        &self,
        key: &SnapshotKey,
        parse: impl FnOnce(&mut crate::ValueReader) -> std::io::Result<T>,
    ) -> Result<Option<T>> {
        self.get_snapshots().parse_value(key, parse)
    }

    /// Returns the length of a snapshot value of the last checkpoint.
    pub fn get_snapshot_value_length(&self, key: &SnapshotKey) -> Option<u64> {
        self.get_snapshots().get_value_length(key)
    }

    /// Lists the ids that have a snapshot value in `namespace`.
    pub fn list_snapshot_ids(&self, namespace: u8) -> Vec<[u8; 32]> {
        self.get_snapshots().list_ids(namespace)
    }

    pub(crate) fn get_snapshots(&self) -> Arc<Snapshots> {
        Arc::clone(&self.state.lock().snapshots)
    }

    pub(crate) fn allocate_file_number(&self) -> u64 {
        self.last_file_number.fetch_add(1, Ordering::Relaxed) + 1
    }
}
