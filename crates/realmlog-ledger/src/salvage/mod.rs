//! Rebuilds a mirror from the intact items of a damaged one, which may be the only copy of a realm.
//!
//! The damaged files are set aside, and an empty mirror imports their evidence, commits and bodies,
//! which recomputes the index and the states. A realm's import stops at a commit that is damaged or
//! dropped, and continues once a peer has supplied it. The files are removed only after the ledgers
//! hold every commit that they held.

mod erasure;
mod import;
mod inventory;
mod literals;
mod reads;
mod scan;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use realmlog_protocol::{Domain, Hash, encode};
use realmlog_store::disk::Disk;
use realmlog_store::{Store, StoreError};

use self::import::Import;
pub use self::inventory::SalvagedRealm;
use self::inventory::{FirstCommit, Inventory, SalvagedRealms};
use self::reads::SalvagedLog;
pub use self::reads::SalvagedPage;
pub(crate) use self::scan::{LogItem, LogScan};
use crate::error::Result;
use crate::ledger::Ledger;
use crate::ledgers::Ledgers;

/// The views that the mirror had in memory when it was set aside.
const VIEWS_FILE_NAME: &str = "views";
/// The damaged literals that have been restored.
const LITERALS_FILE_NAME: &str = "literals";
/// The realms that were left after the last pass.
const REMAINDER_FILE_NAME: &str = "remainder";

/// The files of a damaged mirror that hold commits which the ledgers lack.
#[derive(Clone)]
pub(crate) struct DamagedMirror {
    directory: PathBuf,
    realms: SalvagedRealms,
    /// The result of [`Ledgers::count_held_commits`] before the last pass of this process.
    held_commit_count: Option<u64>,
    /// Built by the first read after a pass.
    log: Arc<Mutex<Option<Arc<SalvagedLog>>>>,
}

impl Ledger {
    /// Moves the files of this mirror aside and leaves it empty. [`Self::open_or_substitute`] imports
    /// them. Blocks.
    pub fn set_aside(&self) -> Result<()> {
        let content = self.shared.lock_content();
        if let Err(error) = content.store.sync() {
            tracing::warn!(%error, "cannot sync the damaged mirror");
        }
        let views =
            content.list_realms().into_iter().map(|realm| realm.read().summary.view.clone());
        let (views, disk) = (Vec::from_iter(views), &self.shared.disk);
        save_literals(&content.store, &self.shared.directory, disk)?;
        drop(content);
        let output_directory = prepare_damaged_directory(&self.shared.directory, disk)?;
        write_checked_file(&self.shared.directory.join(VIEWS_FILE_NAME), &views, disk)?;
        self.move_content(&output_directory)
    }

    /// Lists the realms of which only a damaged mirror's files hold some commits, with those files'
    /// directory.
    pub fn list_salvaged_realms(&self) -> Vec<(PathBuf, SalvagedRealm)> {
        let mirrors = self.shared.damaged_mirrors.lock();
        let realms = mirrors.iter().flat_map(|mirror| {
            mirror.realms.values().map(|realm| (mirror.directory.clone(), realm.clone()))
        });
        realms.collect()
    }

    /// Makes the first pass over each damaged mirror that has had none, newest first.
    pub(crate) fn begin_salvage(&self) -> Result<()> {
        let root = get_damaged_mirrors_directory(&self.shared.directory);
        let mut directories = match fs::read_dir(root) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            entries => entries
                .and_then(|entries| {
                    entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()
                })
                .map_err(StoreError::Io)?,
        };
        directories.sort_unstable();
        for directory in directories.into_iter().rev() {
            let realms = match read_checked_file(&directory.join(REMAINDER_FILE_NAME))? {
                Some(realms) => realms,
                None => self.import_damaged_mirror(&directory)?,
            };
            let mirror =
                DamagedMirror { directory, realms, held_commit_count: None, log: Arc::default() };
            mirror.save_remainder(&self.shared.disk)?;
            self.shared
                .damaged_mirrors
                .lock()
                .extend((!mirror.realms.is_empty()).then_some(mirror));
        }
        Ok(())
    }

    fn import_damaged_mirror(&self, directory: &Path) -> Result<SalvagedRealms> {
        tracing::warn!(directory = %directory.display(), "rebuilding the mirror from its damaged files");
        let _suspension = self.shared.disk.suspend_pacing();
        let damaged = open_damaged_store(directory, &self.shared.disk)?;
        let views = read_checked_file(&directory.join(VIEWS_FILE_NAME))?.unwrap_or_default();
        let Inventory { mut realms, metadata } = Inventory::take(&damaged, views)?;
        let mut batch = self.begin_batch();
        for (name, values) in metadata {
            for (realm, value) in values {
                if self.get_realm_metadata(&realm, &name).is_none() {
                    batch.set_realm_metadata(&realm, &name, Some(value))?;
                }
            }
        }
        batch.finish()?;
        Import::new(&damaged, self, None, &mut realms)?.run_pass()?;
        save_literals(&damaged, directory, &self.shared.disk)?;
        Ok(realms)
    }
}

impl Ledgers {
    /// Repeats the pass over each damaged mirror whose realms have gained commits since its last one.
    /// One thread at a time may call it. Blocks.
    pub fn continue_salvage(&self) -> Result<()> {
        let shared = &self.mirror.shared;
        let mirrors = shared.damaged_mirrors.lock().clone();
        for (index, mut mirror) in mirrors.into_iter().enumerate().rev() {
            self.identify_realms(&mut mirror.realms)?;
            let held_commit_count = Some(self.count_held_commits(&mirror.realms));
            if !mirror.directory.try_exists().map_err(StoreError::Io)? {
                mirror.realms.clear();
            } else if mirror.held_commit_count != held_commit_count {
                let damaged = open_damaged_store(&mirror.directory, &shared.disk)?;
                Import::new(&damaged, &self.mirror, Some(&self.governed), &mut mirror.realms)?
                    .run_pass()?;
                save_literals(&damaged, &mirror.directory, &shared.disk)?;
                mirror.save_remainder(&shared.disk)?;
                mirror.held_commit_count = held_commit_count;
                mirror.log = Arc::default();
            }
            let remainder = (!mirror.realms.is_empty()).then_some(mirror);
            shared.damaged_mirrors.lock().splice(index..=index, remainder);
        }
        Ok(())
    }

    /// Gives each unidentified realm the id of the mirrored one that has its first readable commit, or
    /// ends just before it.
    fn identify_realms(&self, realms: &mut SalvagedRealms) -> Result<()> {
        for salvaged in realms.values_mut().filter(|salvaged| salvaged.realm.is_none()) {
            let Some(FirstCommit { number, state_digest, predecessor }) = salvaged.first_commit
            else {
                continue;
            };
            for head in self.mirror.list_heads() {
                if Some(head.commit_hash) == predecessor
                    || (head.number >= number
                        && self.mirror.read_local_state_digest(&head.realm, number)?
                            == Some(state_digest))
                {
                    salvaged.realm = Some(head.realm);
                }
            }
        }
        Ok(())
    }

    fn count_held_commits(&self, realms: &SalvagedRealms) -> u64 {
        let count_commits = |salvaged: &SalvagedRealm| {
            Some(salvaged.commit_count.min(self.get_head(&salvaged.realm?)?.number + 1))
        };
        realms.values().filter_map(count_commits).sum()
    }
}

impl DamagedMirror {
    /// Removes the files if no realm is left. The empty remainder is durable first, so that no start
    /// reads a part of them.
    fn save_remainder(&self, disk: &Disk) -> Result<(), StoreError> {
        let remainder_path = self.directory.join(REMAINDER_FILE_NAME);
        write_checked_file(&remainder_path, &self.realms, disk)?;
        if self.realms.is_empty() {
            for entry in fs::read_dir(&self.directory)? {
                let path = entry?.path();
                if path != remainder_path {
                    disk.remove_file(&path)?;
                }
            }
            disk.sync_directory(&self.directory)?;
            fs::remove_dir_all(&self.directory)?;
            tracing::info!("the mirror holds every commit of its damaged files, which are removed");
        }
        Ok(())
    }
}

/// Returns the directory beside `mirror_directory` that has one subdirectory for each damaged mirror.
pub fn get_damaged_mirrors_directory(mirror_directory: &Path) -> PathBuf {
    mirror_directory.with_added_extension("damaged")
}

/// Returns a path that does not exist yet, to which `mirror_directory` can be moved.
pub(crate) fn prepare_damaged_directory(
    mirror_directory: &Path,
    disk: &Disk,
) -> Result<PathBuf, StoreError> {
    let root = get_damaged_mirrors_directory(mirror_directory);
    disk.create_directory(&root)?;
    let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(root.join(time.as_micros().to_string()))
}

fn open_damaged_store(directory: &Path, disk: &Disk) -> Result<Store, StoreError> {
    let store = Store::open_damaged(directory, disk.clone())?;
    let literals = read_checked_file::<BTreeMap<_, _>>(&directory.join(LITERALS_FILE_NAME))?;
    store.restore_literals(literals.unwrap_or_default());
    Ok(store)
}

/// The commits from which they were restored may be unavailable in a later pass.
fn save_literals(store: &Store, directory: &Path, disk: &Disk) -> Result<(), StoreError> {
    write_checked_file(&directory.join(LITERALS_FILE_NAME), &store.list_restored_literals(), disk)
}

fn write_checked_file(
    path: &Path,
    value: &impl BorshSerialize,
    disk: &Disk,
) -> Result<(), StoreError> {
    let bytes = encode(value);
    Ok(disk.replace_file(path, &encode(&(Domain::Message.hash(&bytes), &bytes)))?)
}

/// Returns `None` if the file is absent or damaged.
fn read_checked_file<T: BorshDeserialize>(path: &Path) -> Result<Option<T>, StoreError> {
    let content = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        content => content?,
    };
    let checked = borsh::from_slice::<(Hash, Vec<u8>)>(&content).ok();
    let checked = checked.filter(|(hash, bytes)| *hash == Domain::Message.hash(bytes));
    Ok(checked.and_then(|(_, bytes)| borsh::from_slice(&bytes).ok()))
}
