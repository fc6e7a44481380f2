//! The record versions that a worker has read or claimed, which its later writes expect.
//!
//! A worker is a name or an MCP server process. Other commands cannot be told apart, so the files
//! only note which records they have read, and a write of such a record must state its version.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use realmlog_protocol::{ExpectedVersion, Hash};

use super::seen_version::{Observation, SeenVersion};
use super::version_files::{ReadState, load_listing_states, load_read_state, save_observations};

/// Past this size a server forgets its own entries other than claims and listings, and relies on
/// the files.
const MAX_OWN_ENTRIES: usize = 262_144;

tokio::task_local! {
    static CANCELLATIONS: RefCell<Cancellations>;
    static SNAPSHOT: Arc<Snapshot>;
}

/// For each record that was read or written since a server's call arrived, its state before that.
type Snapshot = Mutex<HashMap<Hash, ReadState>>;

/// The observations to store, by record id, if the host cancels a server's call.
pub type Cancellations = Vec<(Hash, Observation)>;

/// Maps a hash of the actor, circle and key to what was last seen of that record.
pub struct SeenVersions {
    /// `None` unless this process is a server.
    own_entries: Option<Mutex<HashMap<Hash, SeenVersion>>>,
    /// Selects entries in the files that no other worker uses.
    worker_name: Option<String>,
    /// False if other processes serve the same agent without sharing files with this one.
    has_files: bool,
    /// Those of the running calls that write.
    snapshots: Mutex<Vec<Weak<Snapshot>>>,
}

impl SeenVersions {
    /// `is_server` says that this process is a worker itself, not one command of a worker.
    pub fn for_worker(worker_name: Option<String>, is_server: bool) -> Self {
        let worker_name = worker_name.filter(|name| !name.is_empty());
        Self {
            own_entries: is_server.then(Mutex::default),
            worker_name,
            has_files: true,
            snapshots: Mutex::default(),
        }
    }

    /// For one of several servers of an agent. A record that this one has not seen may have been
    /// read through another, so a write without an expected version only creates it.
    pub fn in_memory() -> Self {
        Self { has_files: false, ..Self::for_worker(None, true) }
    }

    pub fn has_files(&self) -> bool {
        self.has_files
    }

    pub fn get_worker_name(&self) -> Option<&str> {
        self.worker_name.as_deref()
    }

    /// Runs `call` with the read states as they are now. Its arguments cannot depend on a result
    /// that a concurrent call delivers later.
    pub async fn run_with_snapshot<T>(&self, call: impl Future<Output = T>) -> T {
        let snapshot = Arc::default();
        self.lock_snapshots().push(Arc::downgrade(&snapshot));
        SNAPSHOT.scope(snapshot, call).await
    }

    fn lock_snapshots(&self) -> MutexGuard<'_, Vec<Weak<Snapshot>>> {
        let mut snapshots = self.snapshots.lock().unwrap();
        snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        snapshots
    }

    /// Adds the states that `observations` will replace. A cancellation or conflict applies at once.
    fn extend_snapshots(&self, observations: &[(Hash, Observation)]) {
        let mut snapshots = Vec::from_iter(self.lock_snapshots().iter().filter_map(Weak::upgrade));
        let _ = SNAPSHOT.try_with(|own| snapshots.retain(|other| !Arc::ptr_eq(own, other)));
        if snapshots.is_empty() {
            return;
        }
        for &(id, observation) in observations {
            if matches!(observation, Observation::Read { .. } | Observation::Write { .. }) {
                let state = self.find_current_state(id).unwrap_or(ReadState::Unknown);
                for snapshot in &snapshots {
                    snapshot.lock().unwrap().entry(id).or_insert(state);
                }
            }
        }
    }

    pub fn is_server(&self) -> bool {
        self.own_entries.is_some()
    }

    /// Returns whether the caller's reads can be told from those of others.
    pub fn is_worker(&self) -> bool {
        self.is_server() || self.worker_name.is_some()
    }

    pub fn find_read_state(&self, id: Hash) -> io::Result<ReadState> {
        find_snapshot_state(id).map_or_else(|| self.find_current_state(id), Ok)
    }

    /// Returns the head version of the first listing of each listed prefix among `ids`, or `None`
    /// where it is unknown. `ids` must not be empty.
    pub fn find_listing_heads(&self, ids: &[Hash]) -> io::Result<Vec<Option<u64>>> {
        let stored_states = match self.has_files {
            true => load_listing_states(ids, self.worker_name.as_deref())?,
            false => vec![ReadState::Unread; ids.len()],
        };
        let states = ids.iter().zip(stored_states).map(|(id, state)| match state {
            ReadState::Seen(_) => state,
            // An earlier process may have made the first listing under that name.
            ReadState::Unknown if self.worker_name.is_some() => state,
            _ => self.find_own_entry(*id).map_or(state, ReadState::Seen),
        });
        let heads = states.filter(|state| *state != ReadState::Unread).map(|state| match state {
            ReadState::Seen(SeenVersion { version: ExpectedVersion::Exact(version), .. }) => {
                Some(version)
            }
            _ => None,
        });
        Ok(heads.collect())
    }

    fn find_own_entry(&self, id: Hash) -> Option<SeenVersion> {
        self.own_entries.as_ref()?.lock().unwrap().get(&id).copied()
    }

    /// Returns whether another call has stored a new version of the record since this one arrived.
    pub fn is_snapshot_outdated(&self, id: Hash) -> bool {
        let get_version = |state| match state {
            ReadState::Seen(seen) => Some(seen.version),
            ReadState::Unread | ReadState::Unknown => None,
        };
        find_snapshot_state(id).is_some_and(|old| {
            self.find_current_state(id)
                .is_ok_and(|current| get_version(current) != get_version(old))
        })
    }

    fn find_current_state(&self, id: Hash) -> io::Result<ReadState> {
        match self.find_own_entry(id) {
            Some(entry) => Ok(ReadState::Seen(entry)),
            None if !self.has_files => Ok(ReadState::Unread),
            None => load_read_state(id, self.worker_name.as_deref()),
        }
    }

    /// On an error, the caller must not deliver the reads among `observations`.
    pub fn store_observations(&self, observations: &[(Hash, Observation)]) -> io::Result<()> {
        self.extend_snapshots(observations);
        let result = match self.has_files {
            true => save_observations(observations, self.worker_name.as_deref()),
            false => Ok(()),
        };
        let Some(own_entries) = &self.own_entries else { return result };
        let mut own_entries = own_entries.lock().unwrap();
        if own_entries.len() >= MAX_OWN_ENTRIES {
            own_entries.retain(|_, entry| entry.is_claim || entry.is_listing);
        }
        for &(id, mut observation) in observations {
            if matches!(observation, Observation::Read { .. }) {
                register_cancellation(id, Observation::CancelledRead);
                if result.is_err() {
                    observation = Observation::CancelledRead;
                }
            }
            let entry = observation.update_entry(own_entries.get(&id).copied());
            own_entries.extend(entry.map(|entry| (id, entry)));
        }
        result
    }

    /// Makes writes of the records in `cancellations` fail until they are read again.
    pub fn cancel_reads(&self, cancellations: &Cancellations) {
        if !cancellations.is_empty() {
            // The server's own entries change even if the files do not.
            let _ = self.store_observations(cancellations);
        }
    }
}

fn find_snapshot_state(id: Hash) -> Option<ReadState> {
    SNAPSHOT.try_with(|snapshot| snapshot.lock().unwrap().get(&id).copied()).ok().flatten()
}

/// Stores `observation` for the record `id` if the current call is cancelled. Commands ignore it.
pub fn register_cancellation(id: Hash, observation: Observation) {
    let _ = CANCELLATIONS.try_with(|list| list.borrow_mut().push((id, observation)));
}

/// Returns the output of a server's `call`, and the observations that undo its reads and claims.
pub async fn track_reads<T>(call: impl Future<Output = T>) -> (T, Cancellations) {
    let call = async { (call.await, CANCELLATIONS.with(RefCell::take)) };
    CANCELLATIONS.scope(RefCell::default(), call).await
}
