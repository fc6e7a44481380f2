//! The `state` file: a second copy of the [`HardState`], and the identity of the log's files.
//!
//! It is written after each batch's fsync, so it never names a batch that was not durable.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_store::disk::{Disk, DiskFile};

use super::batch::{SECTOR_BYTES, decode_checksummed, encode_checksummed};
use super::position_marker::PositionMarker;
use super::skipped_counters::SkippedCounters;
use super::{FORMAT_VERSION, HardState};

const MAGIC: [u8; 8] = *b"RLRAFTID";
pub(super) const STATE_NAME: &str = "state";
/// Holds the format version and is never modified, so that its change time is constant.
pub(super) const IDENTITY_NAME: &str = "identity";

#[derive(BorshSerialize, BorshDeserialize)]
struct StateRecord {
    file_identity: u32,
    /// The kernel's boot id while the log is open, and `None` after it was closed.
    open_during_boot: Option<u32>,
    state: HardState,
}

/// The content of a valid `state` file.
pub(super) struct SavedState {
    pub state: HardState,
    pub skipped_counters: SkippedCounters,
    /// The files are not the ones that the replica created, or another program has changed them or
    /// their attributes.
    pub is_changed: bool,
    /// No power loss can have dropped a later write of this file.
    pub is_latest: bool,
}

pub(super) struct StateFile {
    file: DiskFile,
    file_identity: u32,
    pub(super) boot_id: u32,
    marker: Option<PositionMarker>,
}

impl StateFile {
    /// Opens the files in `directory`, creating them if absent.
    pub fn open(disk: &Disk, directory: &Path) -> io::Result<Self> {
        let file = disk.open_or_create_file(&directory.join(STATE_NAME))?;
        let identity_path = directory.join(IDENTITY_NAME);
        if !identity_path.try_exists()? {
            disk.replace_file(&identity_path, &encode_checksummed(&(MAGIC, FORMAT_VERSION), 0))?;
        }
        let (file_identity, marker) =
            (compute_file_identity(directory)?, PositionMarker::open(directory)?);
        Ok(Self { file, file_identity, boot_id: read_boot_id(), marker })
    }

    /// Adopts attributes that `chown` or `chmod` has changed while the log is open. A failure leaves
    /// the previous identity, with which the next start may count the files as a copy.
    pub fn refresh_identity(&mut self, directory: &Path) {
        self.file_identity = compute_file_identity(directory).unwrap_or(self.file_identity);
    }

    /// Call it once `counter` is durable, and before anything is acknowledged with it.
    pub fn advance_marker(&mut self, counter: u64) -> io::Result<()> {
        self.marker = self.marker.take().map_or(Ok(None), |marker| marker.advance(counter))?;
        Ok(())
    }

    pub fn write_state(&self, state: HardState, is_closing: bool) -> io::Result<()> {
        let open_during_boot = (!is_closing).then_some(self.boot_id);
        let record = StateRecord { file_identity: self.file_identity, open_during_boot, state };
        let mut sector = encode_checksummed(&record, 0);
        assert!(sector.len() <= SECTOR_BYTES, "the state record must fit in one sector");
        sector.resize(SECTOR_BYTES, 0);
        self.file.write_all_at(&sector, 0)
    }

    /// Call it before a counter beyond the last of `skipped_counters` becomes durable.
    pub fn persist_skipped_counters(&self, skipped_counters: &SkippedCounters) -> io::Result<()> {
        skipped_counters.write_last_sector(&self.file)?;
        self.sync()
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

/// Returns `None` if a file is missing or damaged, and an error for another format version.
pub(super) fn read_saved_state(directory: &Path) -> io::Result<Option<SavedState>> {
    let Some((MAGIC, version)) = read_record::<([u8; 8], u32)>(&directory.join(IDENTITY_NAME))?
    else {
        return Ok(None);
    };
    if version != FORMAT_VERSION {
        let message = format!(
            "{} has format version {version}; expected {FORMAT_VERSION}",
            directory.display()
        );
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    let state_path = directory.join(STATE_NAME);
    let Some(record) = read_record::<StateRecord>(&state_path)? else { return Ok(None) };
    let Some(skipped_counters) = SkippedCounters::decode(&fs::read(&state_path)?) else {
        return Ok(None);
    };
    // A write sets both times at once. A restore in place sets the modification time back.
    let metadata = fs::metadata(&state_path)?;
    let is_restored_in_place = metadata.ctime() - metadata.mtime() > 1;
    Ok(Some(SavedState {
        state: record.state,
        skipped_counters,
        is_changed: is_restored_in_place
            || record.file_identity != compute_file_identity(directory)?,
        is_latest: record.open_during_boot.is_none_or(|boot_id| boot_id == read_boot_id()),
    }))
}

/// Returns whether the last process that had the log in `consensus_directory` ended without closing it.
pub fn is_log_left_open(consensus_directory: &Path) -> io::Result<bool> {
    let path = crate::recovery::get_log_directory(consensus_directory).join(STATE_NAME);
    Ok(read_record::<StateRecord>(&path)?.is_some_and(|record| record.open_during_boot.is_some()))
}

fn read_record<T: BorshDeserialize>(path: &Path) -> io::Result<Option<T>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    Ok(decode_checksummed(&fs::read(path)?, 0))
}

/// Returns a file's inode number, and its birth time in nanoseconds if the file system has one.
pub(super) fn read_birth(metadata: &Metadata) -> (u64, Option<u128>) {
    let time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    (metadata.ino(), time.map(|time| time.as_nanos()))
}

/// Hashes the attributes that a copy does not keep: inodes, birth times and one change time.
fn compute_file_identity(directory: &Path) -> io::Result<u32> {
    let identity = fs::metadata(directory.join(IDENTITY_NAME))?;
    let state = fs::metadata(directory.join(STATE_NAME))?;
    let attributes =
        (read_birth(&identity), identity.ctime(), identity.ctime_nsec(), read_birth(&state));
    Ok(crc32fast::hash(&borsh::to_vec(&attributes)?))
}

/// Returns a hash of the kernel's boot id, or a random value where there is none.
pub fn read_boot_id() -> u32 {
    fs::read("/proc/sys/kernel/random/boot_id")
        .map_or_else(|_| rand::random(), |id| crc32fast::hash(&id))
}
