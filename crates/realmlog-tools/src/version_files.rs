//! The files in which commands keep the record versions that they have read or claimed.
//!
//! A record that has been read never counts as unread again, because a write would then overwrite.
//! For the same reason, a worker's evicted listing is noted in an eviction file. Such a file has the
//! format of a version file, and only `unattributed_records`: a hash of each prefix and worker.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_client::get_home_directory;
use realmlog_protocol::{Domain, Hash};

use super::seen_version::{Observation, SeenVersion};

const DIRECTORY_NAME: &str = "record-versions";
/// Entries in each of the 256 files. The oldest that is not a claim is evicted first.
const MAX_FILE_ENTRIES: usize = 1_024;

/// What a write or claim without an expected version follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadState {
    Unread,
    Seen(SeenVersion),
    /// The caller may have read or claimed the record, at an unknown version.
    Unknown,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct WorkerEntry {
    record: u64,
    worker: u64,
    seen: SeenVersion,
    /// False if the worker has only written the record.
    is_read_or_claimed: bool,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct VersionFile {
    /// The most recently updated last.
    entries: Vec<WorkerEntry>,
    /// Records that were read or claimed without a worker name, or whose entry was evicted.
    unattributed_records: BTreeSet<u64>,
    /// Whether this file has replaced an invalid one, which may have listed any record.
    is_incomplete: bool,
}

impl VersionFile {
    fn load(path: &Path) -> io::Result<Self> {
        let Some(content) = read_optional_file(path)? else { return Ok(Self::default()) };
        Ok(borsh::from_slice(&content).unwrap_or(Self { is_incomplete: true, ..Self::default() }))
    }

    fn save(&self, path: &Path) -> io::Result<()> {
        let temporary_path = path.with_extension("new");
        fs::write(&temporary_path, borsh::to_vec(self)?)?;
        fs::rename(temporary_path, path)
    }

    fn get_read_state(&self, record: u64, worker: Option<u64>) -> ReadState {
        let mut entries = self.entries.iter().filter(|entry| entry.record == record);
        match entries.find(|entry| worker.map_or(entry.is_read_or_claimed, |id| entry.worker == id))
        {
            Some(entry) if worker.is_some() => ReadState::Seen(entry.seen),
            None if !self.is_incomplete && !self.unattributed_records.contains(&record) => {
                ReadState::Unread
            }
            _ => ReadState::Unknown,
        }
    }

    /// Like [`Self::get_read_state`] for a key prefix, whose evicted entry counts only for its worker.
    fn load_listing_state(
        &self,
        directory: &Path,
        prefix: u64,
        worker: Option<u64>,
    ) -> io::Result<ReadState> {
        match (self.get_read_state(prefix, worker), worker) {
            (ReadState::Unknown, Some(worker)) if !self.is_incomplete => {
                let (path, listing) = locate_evicted_listing(directory, prefix, worker);
                Ok(Self::load(&path)?.get_read_state(listing, None))
            }
            (state, _) => Ok(state),
        }
    }

    /// Applies `observation`, and saves any listing that it evicts in its eviction file.
    fn store_observation(
        &mut self,
        directory: &Path,
        record: u64,
        worker: Option<u64>,
        mut observation: Observation,
    ) -> io::Result<()> {
        // The head of a later listing must not replace the lost head of the first.
        if matches!(observation, Observation::Listing { .. })
            && self.load_listing_state(directory, record, worker)? == ReadState::Unknown
        {
            observation = Observation::UNKNOWN_LISTING;
        }
        let evicted = self.apply_observation(record, worker, observation);
        let Some(entry) = evicted.filter(|entry| entry.seen.is_listing) else { return Ok(()) };
        let (path, listing) = locate_evicted_listing(directory, entry.record, entry.worker);
        let mut eviction_file = Self::load(&path)?;
        eviction_file.unattributed_records.insert(listing);
        eviction_file.save(&path)
    }

    /// Returns the entry that `observation` has evicted.
    fn apply_observation(
        &mut self,
        record: u64,
        worker: Option<u64>,
        observation: Observation,
    ) -> Option<WorkerEntry> {
        let Some(worker) = worker else {
            self.unattributed_records.extend(observation.is_read_or_claim().then_some(record));
            return None;
        };
        let entries = &mut self.entries;
        let index = entries.iter().position(|old| (old.record, old.worker) == (record, worker));
        let old = index.map(|index| entries.remove(index));
        let is_read_or_claimed = observation.is_read_or_claim()
            || old.as_ref().is_some_and(|old| old.is_read_or_claimed);
        let seen = observation.update_entry(old.map(|old| old.seen))?;
        let evicted = (entries.len() >= MAX_FILE_ENTRIES).then(|| {
            let index = entries.iter().position(|entry| !entry.seen.is_claim).unwrap_or(0);
            entries.remove(index)
        });
        self.unattributed_records.extend(evicted.as_ref().map(|entry| entry.record));
        entries.push(WorkerEntry { record, worker, seen, is_read_or_claimed });
        evicted
    }
}

/// Fails if the files cannot be written, because an earlier command's read may then be missing.
pub fn load_read_state(id: Hash, worker_name: Option<&str>) -> io::Result<ReadState> {
    let (directory, _lock) = lock_directory()?;
    let path = directory.join(get_file_name(id));
    let file = VersionFile::load(&path)?;
    file.save(&path)?;
    let state = file.get_read_state(truncate_hash(id), worker_name.map(compute_worker_id));
    let is_unlisted_read = state == ReadState::Unread
        && (fs::exists(directory.join(get_marker_name(id)))?
            || is_in_format_1(&directory, id, worker_name)?);
    Ok(if is_unlisted_read { ReadState::Unknown } else { state })
}

/// Returns the states of key prefixes. All `ids` must have the same first byte, and so the same file.
pub fn load_listing_states(ids: &[Hash], worker_name: Option<&str>) -> io::Result<Vec<ReadState>> {
    let (directory, _lock) = lock_directory()?;
    let file = VersionFile::load(&directory.join(get_file_name(ids[0])))?;
    let worker = worker_name.map(compute_worker_id);
    let load_state = |id: &Hash| {
        let state = file.load_listing_state(&directory, truncate_hash(*id), worker)?;
        let has_marker = fs::exists(directory.join(get_marker_name(*id)))?;
        Ok(if has_marker { ReadState::Unknown } else { state })
    };
    ids.iter().map(load_state).collect()
}

/// Returns the entries that `worker_name` has for the records `ids`.
pub fn load_entries(
    ids: impl Iterator<Item = Hash>,
    worker_name: &str,
) -> BTreeMap<Hash, SeenVersion> {
    let (mut entries, worker) = (BTreeMap::new(), compute_worker_id(worker_name));
    let Ok(home) = get_home_directory() else { return entries };
    let ids = BTreeMap::from_iter(ids.map(|id| (truncate_hash(id), id)));
    for name in BTreeSet::from_iter(ids.values().copied().map(get_file_name)) {
        // `load_read_state` fails for an unreadable file, so no write uses its entries.
        let file = VersionFile::load(&home.join(DIRECTORY_NAME).join(name)).unwrap_or_default();
        for entry in file.entries {
            if entry.worker == worker {
                entries.extend(ids.get(&entry.record).map(|id| (*id, entry.seen)));
            }
        }
    }
    entries
}

/// Fails if a later [`load_read_state`] could succeed and miss one of `observations`.
pub fn save_observations(
    observations: &[(Hash, Observation)],
    worker_name: Option<&str>,
) -> io::Result<()> {
    use ErrorKind::{AlreadyExists, NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem};
    update_files(observations, worker_name.map(compute_worker_id)).or_else(|error| {
        match error.kind() {
            // These last until someone changes the directory, and `load_read_state` reports them.
            AlreadyExists | NotADirectory | NotFound | PermissionDenied | ReadOnlyFilesystem => {
                Ok(())
            }
            _ => Err(error),
        }
    })
}

pub fn truncate_hash(hash: Hash) -> u64 {
    u64::from_le_bytes(*hash.0.last_chunk().expect("a hash has 32 bytes"))
}

fn update_files(observations: &[(Hash, Observation)], worker: Option<u64>) -> io::Result<()> {
    let mut updates = BTreeMap::<_, Vec<_>>::new();
    for (id, observation) in observations {
        updates.entry(get_file_name(*id)).or_default().push((*id, *observation));
    }
    let (directory, _lock) = lock_directory()?;
    for (name, observations) in updates {
        let path = directory.join(name);
        let result = VersionFile::load(&path).and_then(|mut file| {
            for (id, observation) in &observations {
                file.store_observation(&directory, truncate_hash(*id), worker, *observation)?;
            }
            file.save(&path)
        });
        if result.is_err() {
            // An empty file needs no data block, so a full file system still takes it.
            let needs_marker = |item: Observation| match worker {
                Some(_) => item.update_entry(None).is_some(),
                None => item.is_read_or_claim(),
            };
            for (id, _) in observations.iter().filter(|(_, item)| needs_marker(*item)) {
                File::create(directory.join(get_marker_name(*id)))?;
            }
        }
    }
    Ok(())
}

/// Returns whether the files of release 0.2.0 list the record, whose id they hold as plain bytes.
fn is_in_format_1(directory: &Path, id: Hash, worker_name: Option<&str>) -> io::Result<bool> {
    let id = worker_name.map_or(id, |name| Domain::RecordKey.hash(&(id, name)));
    let content = read_optional_file(&directory.join(format!("{:02x}.bin", id.0[0])))?;
    Ok(content.is_some_and(|content| content.windows(id.0.len()).any(|bytes| bytes == id.0)))
}

fn compute_worker_id(name: &str) -> u64 {
    truncate_hash(Domain::RecordKey.hash(&name))
}

fn get_file_name(id: Hash) -> String {
    format!("{:02x}.v2", id.0[0])
}

/// Returns the eviction file for the listing of `prefix` by `worker`, and the listing's id in it.
fn locate_evicted_listing(directory: &Path, prefix: u64, worker: u64) -> (PathBuf, u64) {
    let id = Domain::RecordKey.hash(&(prefix, worker));
    (directory.join(format!("{:02x}.evicted", id.0[0])), truncate_hash(id))
}

fn get_marker_name(id: Hash) -> String {
    format!("{id}.read")
}

fn read_optional_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        content => content.map(Some),
    }
}

fn lock_directory() -> io::Result<(PathBuf, File)> {
    let home = get_home_directory().map_err(|error| io::Error::new(ErrorKind::NotFound, error))?;
    let directory = home.join(DIRECTORY_NAME);
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    let lock = File::create(directory.join("lock"))?;
    lock.lock()?;
    Ok((directory, lock))
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::ExpectedVersion;

    use super::*;

    #[test]
    fn record_of_an_evicted_entry_does_not_count_as_unread() {
        let read = Observation::Read { version: ExpectedVersion::Exact(1), fingerprint: Some(1) };
        let mut file = VersionFile::default();
        file.apply_observation(0, Some(1), read);
        for record in 1..=MAX_FILE_ENTRIES as u64 {
            assert!(matches!(file.get_read_state(0, Some(1)), ReadState::Seen(_)));
            file.apply_observation(record, Some(2), read);
        }
        assert_eq!(file.get_read_state(0, Some(1)), ReadState::Unknown);
        assert_eq!(file.get_read_state(1, Some(1)), ReadState::Unread);
    }

    #[test]
    fn listing_does_not_replace_the_head_that_a_damaged_file_has_lost() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = VersionFile { is_incomplete: true, ..VersionFile::default() };
        let listing = Observation::Listing { head_version: 7 };
        file.store_observation(directory.path(), 0, Some(1), listing).unwrap();
        let expected = SeenVersion { is_listing: true, ..SeenVersion::UNKNOWN };
        assert_eq!(file.get_read_state(0, Some(1)), ReadState::Seen(expected));
    }
}
