//! The record versions that commands have read or claimed, which a later write expects.
//!
//! Each command is a process, so the versions are in files, with an entry for each of its callers.
//! A write uses the entry of its nearest caller that has one.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use realmlog_client::get_home_directory;
use realmlog_protocol::{Domain, ExpectedVersion, Hash};

use super::callers::{Caller, list_callers, truncate_hash};
use super::seen_version::{Observation, SeenVersion, Source};

const DIRECTORY_NAME: &str = "record-versions";
/// Records in each of the 256 files. The oldest that is not a claim is dropped first.
const MAX_FILE_ENTRIES: usize = 1_024;
/// Callers for each record. The least recent is dropped, and then uses an ancestor's entry.
const MAX_RECORD_CALLERS: usize = 128;
/// In place of a record's id, lists the recent callers of commands on any record.
const RECENT_CALLERS_ID: Hash = Hash([0; 32]);
/// Past this size a process forgets its own entries other than claims, and relies on the files.
const MAX_OWN_ENTRIES: usize = 256 * MAX_FILE_ENTRIES;

/// The entries of one record by caller id, the most recently updated last.
type CallerEntries = Vec<(u64, SeenVersion)>;

/// Maps a hash of the actor, circle and key to what was last seen of that record.
pub struct SeenVersions {
    own_entries: Mutex<HashMap<Hash, SeenVersion>>,
    /// The nearest first. Only the first can be sequential.
    callers: Vec<Caller>,
    /// Selects entries in the files that no other worker uses.
    worker_name: Option<String>,
}

impl SeenVersions {
    /// `is_server` says that this process is a worker itself, not one command of its parent.
    pub fn for_worker(worker_name: Option<String>, is_server: bool) -> Self {
        let worker_name = worker_name.filter(|name| !name.is_empty());
        let callers = match &worker_name {
            Some(name) => vec![Caller {
                id: truncate_hash(Domain::RecordKey.hash(name)),
                is_sequential: true,
            }],
            None => {
                let mut callers = list_callers();
                // A shell can execute its last command in its own process.
                if !is_server && callers.len() > 1 && !is_recent_caller(callers[0]) {
                    callers.remove(0);
                }
                callers[1..].iter_mut().for_each(|caller| caller.is_sequential = false);
                callers
            }
        };
        Self { own_entries: Mutex::default(), callers, worker_name }
    }

    /// Fails if the files cannot be written, because an earlier command's entry would be missing.
    pub fn find_entry(&self, id: Hash) -> io::Result<Option<SeenVersion>> {
        if let Some(entry) = self.own_entries.lock().unwrap().get(&id) {
            return Ok(Some(*entry));
        }
        let entries = load_caller_entries(self.compute_file_id(id))?;
        let find_own = |caller: &Caller| entries.iter().find(|(id, _)| *id == caller.id);
        Ok(self.callers.iter().find_map(find_own).map(|(_, entry)| *entry))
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
        if self.worker_name.is_none() {
            let read = Observation::Read { version: ExpectedVersion::Absent, fingerprint: 0 };
            updates
                .entry(get_file_name(&RECENT_CALLERS_ID))
                .or_default()
                .push((RECENT_CALLERS_ID, read));
        }
        let _ = lock_directory().and_then(|(directory, _lock)| {
            updates.iter().try_for_each(|(name, observations)| {
                update_file(&directory.join(name), observations, &self.callers)
            })
        });
    }

    fn compute_file_id(&self, id: Hash) -> Hash {
        self.worker_name.as_ref().map_or(id, |name| Domain::RecordKey.hash(&(id, name)))
    }
}

fn is_recent_caller(caller: Caller) -> bool {
    load_caller_entries(RECENT_CALLERS_ID)
        .is_ok_and(|entries| entries.iter().any(|(id, _)| *id == caller.id))
}

fn load_caller_entries(id: Hash) -> io::Result<CallerEntries> {
    let (directory, _lock) = lock_directory()?;
    let records = read_entries(&directory.join(get_file_name(&id)))?;
    Ok(records
        .into_iter()
        .find(|(other, _)| *other == id)
        .map(|(_, entries)| entries)
        .unwrap_or_default())
}

fn get_file_name(id: &Hash) -> String {
    format!("{:02x}.bin", id.0[0])
}

fn lock_directory() -> io::Result<(PathBuf, File)> {
    let directory = get_home_directory().map_err(io::Error::other)?.join(DIRECTORY_NAME);
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    let lock = File::create(directory.join("lock"))?;
    lock.lock()?;
    Ok((directory, lock))
}

/// The files are not synced, so a power loss can leave one invalid. It also ends their users.
fn read_entries(path: &Path) -> io::Result<Vec<(Hash, CallerEntries)>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        content => Ok(borsh::from_slice(&content?).unwrap_or_default()),
    }
}

fn update_callers(entries: &mut CallerEntries, observation: Observation, callers: &[Caller]) {
    for caller in callers {
        let old_index = entries.iter().position(|(id, _)| *id == caller.id);
        let old = old_index.map(|index| entries.remove(index).1);
        let new = match caller.is_sequential {
            true => observation.update_own_entry(old),
            false => observation.update_shared_entry(old),
        };
        entries.extend(new.map(|entry| (caller.id, entry)));
    }
    entries.drain(..entries.len().saturating_sub(MAX_RECORD_CALLERS));
}

fn update_file(
    path: &Path,
    observations: &[(Hash, Observation)],
    callers: &[Caller],
) -> io::Result<()> {
    let mut records = read_entries(path)?;
    for (id, observation) in observations {
        let old_index = records.iter().position(|(other, _)| other == id);
        let mut entries = old_index.map(|index| records.remove(index).1).unwrap_or_default();
        update_callers(&mut entries, *observation, callers);
        if entries.is_empty() {
            continue;
        }
        if records.len() >= MAX_FILE_ENTRIES {
            let is_evictable = |(_, entries): &(Hash, CallerEntries)| {
                entries.iter().all(|(_, entry)| entry.source != Source::Claim)
            };
            records.remove(records.iter().position(is_evictable).unwrap_or(0));
        }
        records.push((*id, entries));
    }
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, borsh::to_vec(&records)?)?;
    fs::rename(temporary_path, path)
}
