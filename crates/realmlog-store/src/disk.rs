//! File access with atomic replacement and injectable faults.
//!
//! Every durable write of a node goes through one [`Disk`], so that fault tests can delay or fail
//! fsync, fill the disk, and drop unsynced writes as a power loss does.

mod budget;
mod counted_extent;
mod name_log;
mod pacing;
mod shares;
mod sparse;

use std::collections::VecDeque;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use self::budget::CheckpointRoom;
pub use self::budget::{BudgetLevel, DiskBudget, RoomReservation, WriteClass};
use self::counted_extent::CountedExtent;
use self::name_log::NameLog;
use self::pacing::Pacing;
pub use self::pacing::PacingSuspension;
pub use self::shares::{DiskShares, SMALL_LEDGER_DIVISOR};

/// The faults that a [`Disk`] injects. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskFaults {
    /// Added to every fsync.
    pub sync_delay_ms: u64,
    /// Every fsync fails.
    pub fail_sync: bool,
    /// Every write that extends a file fails with [`io::ErrorKind::StorageFull`]. Overwriting
    /// preallocated space still succeeds.
    pub is_full: bool,
    /// The budget's level is at least [`BudgetLevel::Short`], and history is released in spans of any size.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_short: bool,
    /// Unsynced writes are no longer tracked, which saves a benchmark about 1% of its CPU time, and
    /// [`Disk::simulate_power_loss`] fails.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_power_loss_disabled: bool,
}

/// What a power loss restores for one unsynced write or truncation.
struct UndoRecord {
    sequence: u64,
    file: Arc<File>,
    inode: u64,
    offset: u64,
    previous_bytes: Vec<u8>,
    previous_length: u64,
}

#[derive(Default)]
struct FaultState {
    faults: DiskFaults,
    has_lost_power: bool,
    next_sequence: u64,
    undo_log: VecDeque<UndoRecord>,
    name_log: NameLog,
}

impl FaultState {
    fn record_name_change(&mut self, path: &Path, removed_file: Option<File>) -> io::Result<()> {
        if self.faults.is_power_loss_disabled {
            return Ok(());
        }
        self.next_sequence += 1;
        self.name_log.record_change(self.next_sequence - 1, path, removed_file)
    }

    fn check_power(&self) -> io::Result<()> {
        if self.has_lost_power {
            return Err(io::Error::other("injected power loss"));
        }
        Ok(())
    }
}

/// The alignment of a write that bypasses the page cache. See [`DiskFile::with_direct_writes`].
pub const DIRECT_BLOCK_BYTES: usize = 4096;

/// Unsynced writes beyond this count are treated as written back by the kernel, oldest first.
const MAX_UNDO_RECORDS: usize = 262_144;

/// A handle to a node's disk. Clones share the injected faults.
#[derive(Clone, Default)]
pub struct Disk {
    pub(crate) pacing: Arc<Pacing>,
    budget: Arc<DiskBudget>,
    fault_state: Option<Arc<Mutex<FaultState>>>,
}

impl std::fmt::Debug for Disk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Disk").field("faults", &self.get_faults()).finish()
    }
}

impl Disk {
    /// Creates a disk that never injects faults.
    pub fn new() -> Self {
        Self::default()
    }

    /// Creates a disk that tracks unsynced writes and accepts [`Disk::set_faults`].
    pub fn with_fault_injection() -> Self {
        Self { fault_state: Some(Arc::default()), ..Self::default() }
    }

    /// Replaces the injected faults. Has no effect without fault injection.
    pub fn set_faults(&self, faults: DiskFaults) {
        if let Some(state) = &self.fault_state {
            self.budget.inject_shortage(faults.is_short);
            state.lock().faults = faults;
        }
    }

    /// Returns the injected faults.
    pub fn get_faults(&self) -> DiskFaults {
        self.fault_state.as_ref().map(|state| state.lock().faults).unwrap_or_default()
    }

    /// Undoes every unsynced write, file creation and removal, and fails all later writes and
    /// fsyncs. The caller then ends the process. Has no effect without fault injection.
    pub fn simulate_power_loss(&self) -> io::Result<()> {
        let Some(state) = &self.fault_state else { return Ok(()) };
        let mut state = state.lock();
        if state.faults.is_power_loss_disabled {
            return Err(io::Error::other(
                "cannot inject a power loss: is_power_loss_disabled is set",
            ));
        }
        state.has_lost_power = true;
        while let Some(record) = state.undo_log.pop_back() {
            record.file.write_all_at(&record.previous_bytes, record.offset)?;
            record.file.set_len(record.previous_length)?;
        }
        state.name_log.undo_changes()
    }

    /// Opens `path` for reading and writing, creating it if absent. A new file's name is durable
    /// only after [`Disk::sync_directory`].
    pub fn open_or_create_file(&self, path: &Path) -> io::Result<DiskFile> {
        self.open_with_options(path, OpenOptions::new().create(true))
    }

    /// Opens an existing file for reading and writing.
    pub fn open_file(&self, path: &Path) -> io::Result<DiskFile> {
        self.open_with_options(path, &mut OpenOptions::new())
    }

    /// Creates an empty file at `path`, truncating any existing one.
    pub fn create_file(&self, path: &Path) -> io::Result<DiskFile> {
        self.open_with_options(path, OpenOptions::new().create(true).truncate(true))
    }

    /// Atomically and durably replaces the content of `path`: after a crash it holds either the
    /// previous or the new content. Makes two fsyncs.
    pub fn replace_file(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        let file = self.create_file(&temporary_path)?;
        file.write_all_at(content, 0)?;
        file.sync()?;
        self.rename(&temporary_path, path)
    }

    /// Renames a file or directory and syncs the destination's parent directory.
    pub fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.check_power()?;
        self.budget.record_rename();
        fs::rename(source, destination)?;
        self.budget.record_rename();
        self.sync_directory(get_parent(destination))
    }

    /// Removes a file. That is durable only after [`Disk::sync_directory`].
    pub fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.budget.record_removal(fs::metadata(path)?.blocks() * 512);
        let Some(state) = &self.fault_state else { return fs::remove_file(path) };
        // Closing the last descriptor frees the blocks, which must not happen under the lock.
        let file = File::open(path)?;
        let mut state = state.lock();
        state.check_power()?;
        fs::remove_file(path)?;
        state.record_name_change(path, Some(file.try_clone()?))
    }

    /// Durably creates `directory` and its missing ancestors.
    pub fn create_directory(&self, directory: &Path) -> io::Result<()> {
        if directory.try_exists()? {
            return Ok(());
        }
        self.create_directory(get_parent(directory))?;
        fs::create_dir_all(directory)?;
        self.sync_directory(get_parent(directory))
    }

    /// Makes file creations, renames and removals in `directory` durable.
    pub fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        self.sync_open_directory(&File::open(directory)?)
    }

    /// Like [`Self::sync_directory`], but needs no free file descriptor.
    pub fn sync_open_directory(&self, directory: &File) -> io::Result<()> {
        let Some(state) = &self.fault_state else { return directory.sync_all() };
        let sequence_limit = state.lock().next_sequence;
        self.inject_sync_faults()?;
        directory.sync_all()?;
        let mut state = state.lock();
        state.name_log.record_sync(directory.metadata()?.ino(), sequence_limit);
        state.check_power()
    }

    fn open_with_options(&self, path: &Path, options: &mut OpenOptions) -> io::Result<DiskFile> {
        self.check_power()?;
        let creation_state = self.fault_state.as_ref().filter(|_| !path.exists());
        let file = options.read(true).write(true).open(path).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot open {}: {error}", path.display()))
        })?;
        if let Some(state) = creation_state {
            state.lock().record_name_change(path, None)?;
        }
        let metadata = file.metadata()?;
        Ok(DiskFile {
            disk: self.clone(),
            file: Arc::new(file),
            direct_file: None,
            inode: metadata.ino(),
            counted_extent: Arc::new(CountedExtent::new(metadata.len()).into()),
            path: path.to_owned(),
        })
    }

    fn check_power(&self) -> io::Result<()> {
        self.fault_state.as_ref().map_or(Ok(()), |state| state.lock().check_power())
    }

    fn inject_sync_faults(&self) -> io::Result<()> {
        let faults = self.get_faults();
        if faults.sync_delay_ms > 0 {
            std::thread::sleep(Duration::from_millis(faults.sync_delay_ms));
        }
        // Read again, so that no fsync fails after the fault has been removed.
        if self.get_faults().fail_sync {
            return Err(io::Error::other("injected fsync failure"));
        }
        self.check_power()
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// An open file with positional reads and writes. Clones share the descriptor, so one thread can
/// sync while another writes.
#[derive(Clone, Debug)]
pub struct DiskFile {
    disk: Disk,
    file: Arc<File>,
    /// The same file, opened with `O_DIRECT`.
    direct_file: Option<Arc<File>>,
    /// Identifies the file in the undo log.
    inode: u64,
    counted_extent: Arc<Mutex<CountedExtent>>,
    path: PathBuf,
}

impl DiskFile {
    /// Returns the path at which the file was opened.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the file's metadata, such as its inode and times.
    pub fn get_metadata(&self) -> io::Result<fs::Metadata> {
        self.file.metadata()
    }

    /// Returns the file's length in bytes.
    pub fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// Fills `buffer` from `offset`.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    /// Reads exactly `length` bytes from `offset`.
    pub fn read_range(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; length];
        self.read_exact_at(&mut buffer, offset)?;
        Ok(buffer)
    }

    /// Writes all of `bytes` at `offset`. After an error, any prefix may have been written.
    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        let write = |file: &File| file.write_all_at(bytes, offset);
        self.modify_range(offset..end, end, || match self.direct_file.as_deref().map(write) {
            // The device or the file system needs another alignment.
            Some(Err(error)) if error.kind() == io::ErrorKind::InvalidInput => write(&self.file),
            Some(result) => result,
            None => write(&self.file),
        })
    }

    /// Returns a handle whose writes bypass the page cache where the file system supports that.
    /// Their address, offset and length should be multiples of [`DIRECT_BLOCK_BYTES`]. They still
    /// need [`DiskFile::sync`].
    pub fn with_direct_writes(&self) -> Self {
        #[cfg(target_os = "linux")]
        {
            use std::os::unix::fs::OpenOptionsExt;
            let file = OpenOptions::new().write(true).custom_flags(libc::O_DIRECT).open(&self.path);
            Self { direct_file: file.ok().map(Arc::new), ..self.clone() }
        }
        #[cfg(not(target_os = "linux"))]
        self.clone()
    }

    /// Extends an empty file to `length` zeros, whose space is reserved but not written. Fails with
    /// [`io::ErrorKind::Unsupported`] where the file system cannot do that.
    pub fn reserve_space(&self, length: u64) -> io::Result<()> {
        self.modify_range(0..0, length, || {
            #[cfg(target_os = "linux")]
            return Ok(rustix::fs::fallocate(
                &*self.file,
                rustix::fs::FallocateFlags::empty(),
                0,
                length,
            )?);
            #[cfg(not(target_os = "linux"))]
            Err(io::ErrorKind::Unsupported.into())
        })
    }

    /// Truncates the file or extends it with zeros.
    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.counted_extent.lock().truncate(length);
        self.modify_range(length..u64::MAX, length, || self.file.set_len(length))
    }

    /// Zeroes `range`, which lies within the file, and frees the blocks that it covers entirely if
    /// the file system supports that. An injected power loss does not undo it.
    pub fn zero_range(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        self.disk.check_power()?;
        // Punching a hole costs a file system transaction, and a short range frees no block.
        #[cfg(target_os = "linux")]
        if range.end - range.start >= 4096 {
            use rustix::fs::{FallocateFlags, fallocate};
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            if fallocate(&*self.file, flags, range.start, range.end - range.start).is_ok() {
                return Ok(());
            }
        }
        let zeros = [0; 4096];
        range.clone().step_by(zeros.len()).try_for_each(|offset| {
            let length = zeros.len().min((range.end - offset) as usize);
            self.file.write_all_at(&zeros[..length], offset)
        })
    }

    /// Asks the kernel to start writing the dirty pages of `range`. It guarantees nothing, and
    /// leaves write errors for [`DiskFile::sync`] to report.
    pub fn start_write_back(&self, range: std::ops::Range<u64>) {
        #[cfg(target_os = "linux")]
        #[expect(unsafe_code, reason = "no library wraps sync_file_range")]
        // SAFETY: the call takes only integers, and `self.file` keeps the descriptor open.
        unsafe {
            let descriptor = std::os::fd::AsRawFd::as_raw_fd(&*self.file);
            let length = range.end - range.start;
            libc::sync_file_range(
                descriptor,
                range.start as _,
                length as _,
                libc::SYNC_FILE_RANGE_WRITE,
            );
        }
        #[cfg(not(target_os = "linux"))]
        let _ = range;
    }

    /// Makes all earlier writes and the length durable (`fdatasync`). After an error the state of
    /// those writes is unknown, and a retry proves nothing.
    pub fn sync(&self) -> io::Result<()> {
        let Some(state) = &self.disk.fault_state else { return self.sync_and_record_latency() };
        let sequence_limit = state.lock().next_sequence;
        self.disk.inject_sync_faults()?;
        self.sync_and_record_latency()?;
        let mut state = state.lock();
        state
            .undo_log
            .retain(|record| record.inode != self.inode || record.sequence >= sequence_limit);
        state.check_power()
    }

    fn sync_and_record_latency(&self) -> io::Result<()> {
        let started_at = Instant::now();
        self.file.sync_data()?;
        self.disk.pacing.record_sync(started_at);
        Ok(())
    }

    /// Runs `modify`, which destroys the bytes in `range` and needs `required_length` bytes.
    fn modify_range(
        &self,
        range: std::ops::Range<u64>,
        required_length: u64,
        modify: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let modify = || {
            modify()?;
            let written_range = range.start..required_length;
            let growth_bytes = self.counted_extent.lock().count_growth(written_range);
            if growth_bytes > 0 {
                self.disk.budget.record_growth(growth_bytes);
            }
            Ok(())
        };
        let Some(state) = &self.disk.fault_state else { return modify() };
        let mut state = state.lock();
        state.check_power()?;
        if state.faults.is_power_loss_disabled && !state.faults.is_full {
            drop(state);
            return modify();
        }
        let previous_length = self.get_length()?;
        if state.faults.is_full && required_length > previous_length {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "injected full disk"));
        }
        let destroyed_length = range.end.min(previous_length).saturating_sub(range.start);
        let record = UndoRecord {
            sequence: state.next_sequence,
            file: Arc::clone(&self.file),
            inode: self.inode,
            offset: range.start,
            previous_bytes: self.read_range(range.start, destroyed_length as usize)?,
            previous_length,
        };
        state.next_sequence += 1;
        if state.undo_log.len() == MAX_UNDO_RECORDS {
            state.undo_log.pop_front();
        }
        state.undo_log.push_back(record);
        modify()
    }
}
