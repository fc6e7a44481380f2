//! The record versions that commands have read or claimed, which a later write expects.
//!
//! Each command is a process, so the versions are in files. A process prefers its own, since other
//! processes can use the same credential.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use realmlog_client::get_home_directory;
use realmlog_protocol::{Domain, Hash};

use super::seen_version::{Observation, SeenVersion, Source};

const DIRECTORY_NAME: &str = "record-versions";
/// Entries in each of the 256 files. The oldest that is not a claim is dropped first.
const MAX_FILE_ENTRIES: usize = 1_024;
/// Past this size a process forgets its own entries other than claims, and relies on the files.
const MAX_OWN_ENTRIES: usize = 256 * MAX_FILE_ENTRIES;

/// Maps a hash of the actor, circle and key to what was last seen of that record.
#[derive(Default)]
pub struct SeenVersions {
    own_entries: Mutex<HashMap<Hash, SeenVersion>>,
    /// Selects entries in the files that no other worker uses.
    worker_name: Option<String>,
}

impl SeenVersions {
    pub fn for_worker(worker_name: Option<String>) -> Self {
        Self { worker_name: worker_name.filter(|name| !name.is_empty()), ..Self::default() }
    }

    /// Fails if the files cannot be written, because an earlier command's entry would be missing.
    pub fn find_entry(&self, id: Hash) -> io::Result<Option<SeenVersion>> {
        if let Some(entry) = self.own_entries.lock().unwrap().get(&id) {
            return Ok(Some(*entry));
        }
        let (id, (directory, _lock)) = (self.compute_file_id(id), lock_directory()?);
        let entries = read_entries(&directory.join(get_file_name(&id)))?;
        Ok(entries.into_iter().find(|(other, _)| *other == id).map(|(_, entry)| entry))
    }

    /// A failure to write the files is reported by a later [`Self::find_entry`].
    pub fn store_observations(&self, observations: Vec<(Hash, Observation)>) {
        let mut own_entries = self.own_entries.lock().unwrap();
        if own_entries.len() >= MAX_OWN_ENTRIES {
            own_entries.retain(|_, entry| entry.source == Source::Claim);
        }
        let mut updates = BTreeMap::<_, Vec<_>>::new();
        for (id, observation) in observations {
            let entry = observation.update_own_entry(own_entries.get(&id).copied());
            own_entries.extend(entry.map(|entry| (id, entry)));
            let id = self.compute_file_id(id);
            updates.entry(get_file_name(&id)).or_default().push((id, observation));
        }
        let update_entry = match self.worker_name {
            Some(_) => Observation::update_own_entry,
            None => Observation::update_shared_entry,
        };
        let _ = lock_directory().and_then(|(directory, _lock)| {
            updates.iter().try_for_each(|(name, observations)| {
                update_file(&directory.join(name), observations, update_entry)
            })
        });
    }

    fn compute_file_id(&self, id: Hash) -> Hash {
        self.worker_name.as_ref().map_or(id, |name| Domain::RecordKey.hash(&(id, name)))
    }
}

fn get_file_name(id: &Hash) -> String {
    format!("{:02x}.json", id.0[0])
}

fn lock_directory() -> io::Result<(PathBuf, File)> {
    let directory = get_home_directory().map_err(io::Error::other)?.join(DIRECTORY_NAME);
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    let lock = File::create(directory.join("lock"))?;
    lock.lock()?;
    Ok((directory, lock))
}

/// The files are not synced, so a power loss can leave one invalid. It also ends their users.
fn read_entries(path: &Path) -> io::Result<Vec<(Hash, SeenVersion)>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        content => Ok(serde_json::from_slice(&content?).unwrap_or_default()),
    }
}

fn update_file(
    path: &Path,
    observations: &[(Hash, Observation)],
    update_entry: fn(Observation, Option<SeenVersion>) -> Option<SeenVersion>,
) -> io::Result<()> {
    let mut entries = read_entries(path)?;
    for (id, observation) in observations {
        let old_index = entries.iter().position(|(other, _)| other == id);
        if let Some(entry) = update_entry(*observation, old_index.map(|index| entries[index].1)) {
            let find_evictable = || entries.iter().position(|(_, old)| old.source != Source::Claim);
            let is_full = entries.len() >= MAX_FILE_ENTRIES;
            if let Some(index) =
                old_index.or_else(|| is_full.then(|| find_evictable().unwrap_or(0)))
            {
                entries.remove(index);
            }
            entries.push((*id, entry));
        }
    }
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, serde_json::to_vec(&entries)?)?;
    fs::rename(temporary_path, path)
}
