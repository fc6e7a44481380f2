//! Everything in a ledger that an installed checkpoint replaces, and access to its realms.
//!
//! Locks are taken in this order: `write_gate`, `creation_lock`, one realm, then any one of the
//! others. Read locks are recursive, so a caller's closure may read from the ledger again.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{Mutex, RecursiveRwLock, RwLock};
use realmlog_protocol::RealmId;
use realmlog_store::{IndexKey, Store, StoreError};

use crate::changes::ChangeLog;
use crate::closed_redactions;
use crate::copies::CopyEncoder;
use crate::erasure::{DroppedRealm, ErasureQueue};
use crate::error::Result;
use crate::evidence::RecentIdSet;
use crate::failure::LedgerFailure;
use crate::keys::Key;
use crate::ledger::LedgerKind;
use crate::mirror_damage::MirrorDamage;
use crate::missing_bodies::MissingBodies;
use crate::realm::{Realm, SharedRealm};
use crate::remote::{RemoteReads, forbid_remote_wait};
use crate::retention::ExpiryCutoffs;
use crate::states::StateAccount;

/// The checkpointed state that belongs to no single realm.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LedgerState {
    pub control_record_count: u64,
    /// Callers' values by name and realm.
    pub metadata: BTreeMap<String, BTreeMap<RealmId, Bytes>>,
    pub erasures: ErasureQueue,
}

impl LedgerState {
    pub fn set_metadata(&mut self, realm: RealmId, name: String, value: Option<Bytes>) {
        let values = self.metadata.entry(name).or_default();
        match value {
            Some(value) => values.insert(realm, value),
            None => values.remove(&realm),
        };
    }
}

pub(crate) struct Content {
    pub kind: LedgerKind,
    pub store: Store,
    /// The epoch of the change cursor, which identifies this content.
    pub epoch: u64,
    /// Taken after a realm and before the others.
    pub copy_encoder: Mutex<CopyEncoder>,
    pub realms: RwLock<HashMap<RealmId, SharedRealm>>,
    pub states: StateAccount,
    pub changes: Mutex<ChangeLog>,
    pub state: Mutex<LedgerState>,
    pub missing_bodies: Mutex<MissingBodies>,
    /// Ids that are known to be in the store.
    pub stored_evidence: Mutex<RecentIdSet>,
    /// The record of revocation entries that the last lookup hashed.
    pub last_hashed_block: Mutex<Option<Arc<realmlog_protocol::HashedSegment>>>,
    pub remote: Arc<RemoteReads>,
    pub expiry_cutoffs: ExpiryCutoffs,
    /// Each write holds it shared, and the beginning of a checkpoint holds it exclusively.
    pub write_gate: RwLock<()>,
    /// Serializes the creation of realms and the numbering of control records.
    pub creation_lock: Mutex<()>,
    /// Why the content can no longer be trusted. Once set, writes and checkpoints fail.
    pub failure: OnceLock<LedgerFailure>,
    /// Whether the failure handler has been called for `failure`.
    pub is_failure_reported: AtomicBool,
    pub has_read_damage: AtomicBool,
    /// See [`crate::Ledger::enable_redaction_body_erasure`].
    pub erases_redaction_bodies: AtomicBool,
    pub opened_at: std::time::Instant,
    pub catch_up_check: OnceLock<crate::CatchUpCheck>,
    /// Stays empty in a governed ledger.
    pub damage: Mutex<MirrorDamage>,
}

impl Content {
    #[inline]
    pub fn hash_key(&self, key: Key) -> IndexKey {
        key.hash(self.store.get_key_hasher())
    }

    pub fn insert_key(&self, key: Key, location: u64) {
        self.store.lock_writer().insert_key(self.hash_key(key), location);
    }

    pub fn build_corruption_error(&self, reason: impl Into<String>) -> StoreError {
        StoreError::corrupt(self.store.get_path(), reason)
    }

    pub fn get_realm(&self, id: &RealmId) -> Option<SharedRealm> {
        self.realms.read().get(id).cloned()
    }

    pub fn list_realms(&self) -> Vec<SharedRealm> {
        self.realms.read().values().cloned().collect()
    }

    /// Calls `read` with the realm's lock held. Its state may be unloaded.
    pub fn inspect_realm<R>(&self, id: &RealmId, read: impl FnOnce(&Realm) -> R) -> Option<R> {
        let _scope = forbid_remote_wait();
        self.get_realm(id).map(|realm| read(&realm.read()))
    }

    /// Calls `write` to add commits to a realm. An unknown realm starts empty, and is kept
    /// only if it gains a commit.
    pub fn extend_realm<R>(
        &self,
        id: &RealmId,
        write: impl FnOnce(&mut Realm) -> Result<R>,
    ) -> Result<R> {
        let mut creation_guard = None;
        let existing = self.get_realm(id).or_else(|| {
            creation_guard = Some(self.creation_lock.lock());
            self.get_realm(id)
        });
        let shared =
            existing.unwrap_or_else(|| Arc::new(RecursiveRwLock::new(Realm::create_empty(*id))));
        let mut realm = shared.write();
        realm.check_not_dropped()?;
        self.record_state_use(&realm);
        self.complete_captures(&mut realm);
        let previous_count = realm.get_commit_count();
        let result = write(&mut realm);
        if realm.get_commit_count() > previous_count {
            if previous_count == 0 {
                self.realms.write().insert(*id, Arc::clone(&shared));
            }
            self.update_state_charge(&mut realm);
            self.changes.lock().record_change(&mut realm);
        }
        result
    }

    /// Calls `update` to change the summary of a realm, if it exists.
    pub fn update_realm<R>(&self, id: &RealmId, update: impl FnOnce(&mut Realm) -> R) -> Option<R> {
        let shared = self.get_realm(id)?;
        let mut realm = Some(shared.write()).filter(|realm| !realm.is_dropped)?;
        self.complete_captures(&mut realm);
        self.changes.lock().record_change(&mut realm);
        Some(update(&mut realm))
    }

    /// Forgets a realm and queues its bodies for erasure. `get_end_location` runs once no writer can
    /// extend the realm, and returns a location that all its records precede.
    pub fn remove_realm(&self, id: &RealmId, get_end_location: impl FnOnce() -> u64) {
        let Some(shared) = self.get_realm(id) else { return };
        let Some(mut realm) = Some(shared.write()).filter(|realm| !realm.is_dropped) else {
            return;
        };
        let end_location = get_end_location();
        self.missing_bodies.lock().remove_realm(id);
        realm.is_dropped = true;
        self.update_state_charge(&mut realm);
        self.set_early_redactions(&mut realm, None);
        self.remove_deferred_redactions(id);
        self.remove_remote_prefix(id);
        for name in [closed_redactions::METADATA_NAME, closed_redactions::CHAIN_METADATA_NAME] {
            self.state.lock().set_metadata(*id, name.to_owned(), None);
        }
        self.changes.lock().remove_realm(&realm);
        let start_location = realm.summary.view.start_location;
        let dropped_realm = DroppedRealm::new(*id, start_location..end_location);
        self.state.lock().erasures.dropped_realms.push(dropped_realm);
        self.realms.write().remove(id);
        self.remote.min_dropped_location.fetch_min(start_location, Ordering::AcqRel);
    }
}
