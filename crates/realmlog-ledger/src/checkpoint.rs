//! Checkpoints of the realms that changed, and exporting and installing them.
//!
//! A checkpoint fixes its content when it begins and takes the realms' snapshots later. A writer
//! that reaches a realm first takes it for the checkpoint. No lock is held while a state is encoded.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::{Mutex, RecursiveRwLockWriteGuard};
use realmlog_core::StateSnapshot;
use realmlog_protocol::{Hash, RealmId, encode};
use realmlog_store::{CheckpointPosition, ExportedFile, SnapshotWriter, StoreError};

use crate::changes::ChangeCursor;
use crate::content::{Content, LedgerState};
use crate::error::Result;
use crate::failure::LedgerFailure;
use crate::keys::{
    CALLER_BLOB_KEY, LEDGER_STATE_KEY, PARTIAL_STATE_NAMESPACE, REALM_STATE_NAMESPACE,
    REALM_SUMMARY_NAMESPACE,
};
use crate::ledger::{Ledger, Shared, remove_placeholder};
use crate::realm::{Realm, ResidentState, SharedRealm, list_member_fingerprints};
use crate::states::MAX_SMALL_STATE_BYTES;

pub(crate) struct RealmSnapshot {
    summary: Vec<u8>,
    /// `None` if the state is unloaded, and so unchanged since an earlier checkpoint.
    state: Option<StateSnapshot>,
}

/// Receives a realm's snapshot from a writer that is about to change the realm.
pub(crate) type RealmCapture = Mutex<Option<Result<RealmSnapshot, StoreError>>>;

/// The content of a checkpoint that has begun.
pub(crate) struct CheckpointPlan {
    position: CheckpointPosition,
    cursor: ChangeCursor,
    state: LedgerState,
    caller_blob: Option<Bytes>,
    realm_ids: HashSet<RealmId>,
    changed_realms: Vec<(SharedRealm, Arc<RealmCapture>)>,
}

/// A checkpoint whose content is fixed and not yet durable. Dropping it loses nothing.
#[must_use = "the checkpoint is durable only after `write`"]
pub struct PendingCheckpoint {
    ledger: Arc<Ledger>,
    plan: CheckpointPlan,
}

impl PendingCheckpoint {
    /// Makes the checkpoint durable. Blocks, while batches and reads continue. Does nothing if a
    /// later checkpoint is durable or the ledger's content has been replaced.
    pub fn write(self) -> Result<()> {
        self.ledger.shared.read(|content| content.write_checkpoint(self.plan))?;
        self.ledger.maintenance.wake();
        Ok(())
    }
}

impl Ledger {
    /// Begins a checkpoint of every write that has returned, together with `caller_blob`.
    pub fn begin_checkpoint(self: &Arc<Self>, caller_blob: Bytes) -> PendingCheckpoint {
        let plan = self.shared.lock_content().plan_checkpoint(Some(caller_blob));
        PendingCheckpoint { ledger: Arc::clone(self), plan }
    }

    /// Reads the caller's blob of the last durable checkpoint.
    pub fn get_checkpoint_blob(&self) -> Result<Option<Bytes>> {
        let blob =
            self.shared.read(|content| content.store.read_snapshot_value(&CALLER_BLOB_KEY))?;
        Ok(blob.map(Bytes::from))
    }

    /// Returns the bytes appended after the last durable checkpoint.
    pub fn get_bytes_since_checkpoint(&self) -> u64 {
        self.shared.lock_content().store.count_bytes_since_checkpoint()
    }

    /// Returns the bytes of states that the next checkpoint is likely to write beside their old copies.
    pub fn estimate_checkpoint_bytes(&self) -> u64 {
        self.shared.lock_content().store.get_max_snapshot_bytes()
    }

    /// Opens the files of the last durable checkpoint. Blocks while a checkpoint is being written.
    pub fn export_checkpoint(&self) -> Result<Vec<ExportedFile>> {
        self.shared.read(|content| content.store.export_checkpoint())
    }

    /// Replaces all content by the exported files in `input_directory`, which is moved and must be
    /// on the ledger's file system. Returns that checkpoint's blob. Blocks.
    pub fn install_checkpoint(&self, input_directory: &Path) -> Result<Option<Bytes>> {
        let Shared { directory, disk, .. } = &*self.shared;
        self.replace_content(|| {
            realmlog_store::replace_directory(directory, input_directory, disk)
        })?;
        self.get_checkpoint_blob()
    }

    /// Durably discards all content. Blocks.
    pub fn reset(&self) -> Result<()> {
        let Shared { directory, disk, .. } = &*self.shared;
        self.replace_content(|| realmlog_store::clear_directory(directory, disk))
    }

    /// Like [`Self::reset`], but moves the files to `output_directory`, which must not exist and must
    /// be on the ledger's file system. Blocks.
    pub fn move_content(&self, output_directory: &Path) -> Result<()> {
        let Shared { directory, disk, .. } = &*self.shared;
        self.replace_content(|| realmlog_store::move_directory(directory, output_directory, disk))
    }

    fn replace_content(
        &self,
        replace_files: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<()> {
        let Shared { directory, kind, evidence_cache, disk, options, .. } = &*self.shared;
        let _suspension = disk.suspend_pacing();
        let mut content = self.shared.content.write();
        let reason = "replacing the ledger's content failed".to_owned();
        content.failure.get_or_init(|| LedgerFailure { reason, is_corruption: false });
        replace_files()?;
        let source = content.remote.source.get().cloned();
        let catch_up_check = content.catch_up_check.clone();
        *content = Content::open(directory, *kind, evidence_cache, disk, options)?;
        content.catch_up_check = catch_up_check;
        if let Some(source) = source {
            content.remote.source.get_or_init(|| source);
        }
        Ok(remove_placeholder(directory)?)
    }
}

impl Content {
    /// Fixes the content of a checkpoint. Without `caller_blob`, the previous blob stays.
    pub fn plan_checkpoint(&self, caller_blob: Option<Bytes>) -> CheckpointPlan {
        let _gate = self.write_gate.write();
        self.states.is_checkpoint_awaited.store(false, Ordering::Relaxed);
        let changes = self.changes.lock();
        let (cursor, changed_ids) = (
            changes.cursor,
            Vec::from_iter(changes.list_heads_after(changes.saved_sequence).map(|head| head.realm)),
        );
        drop(changes);
        let register_capture = |realm: SharedRealm| {
            let capture = Arc::new(RealmCapture::default());
            let mut exclusive = realm.write();
            exclusive.pending_captures.retain(|capture| capture.strong_count() > 0);
            exclusive.pending_captures.push(Arc::downgrade(&capture));
            drop(exclusive);
            (realm, capture)
        };
        let changed_realms = changed_ids.iter().filter_map(|id| self.get_realm(id));
        let changed_realms = changed_realms.map(register_capture).collect();
        let realm_ids = self.realms.read().keys().copied().collect();
        let mut state = self.state.lock().clone();
        self.missing_bodies.lock().save_circles(&mut state.metadata);
        let position = self.store.begin_checkpoint();
        CheckpointPlan { position, cursor, state, caller_blob, realm_ids, changed_realms }
    }

    pub fn write_checkpoint(&self, mut plan: CheckpointPlan) -> Result<(), StoreError> {
        if plan.cursor.epoch != self.changes.lock().cursor.epoch {
            return Ok(());
        }
        self.check_not_failed()?;
        let changed_realms = std::mem::take(&mut plan.changed_realms);
        self.store.write_checkpoint(&plan.position, |writer| {
            for (realm, capture) in changed_realms {
                self.write_realm_snapshot(writer, &realm, capture)?;
            }
            for namespace in
                [REALM_SUMMARY_NAMESPACE, REALM_STATE_NAMESPACE, PARTIAL_STATE_NAMESPACE]
            {
                for id in self.store.list_snapshot_ids(namespace) {
                    if !plan.realm_ids.contains(&RealmId(Hash(id))) {
                        writer.remove_value(&(namespace, id));
                    }
                }
            }
            if let Some(blob) = &plan.caller_blob {
                writer.put_value(CALLER_BLOB_KEY, blob)?;
            }
            writer.put_value(LEDGER_STATE_KEY, &encode(&plan.state))
        })?;
        let mut changes = self.changes.lock();
        changes.saved_sequence = changes.saved_sequence.max(plan.cursor.sequence);
        Ok(())
    }

    /// Takes the snapshot of `realm` for the checkpoints that have not reached it yet.
    pub fn complete_captures(&self, realm: &mut Realm) {
        while let Some(capture) = realm.pending_captures.pop() {
            if let Some(capture) = capture.upgrade() {
                let result = self.apply_state_delta(realm);
                *capture.lock() = Some(result.map(|()| self.take_realm_snapshot(realm)));
            }
        }
    }

    fn write_realm_snapshot(
        &self,
        writer: &mut SnapshotWriter,
        realm: &SharedRealm,
        capture: Arc<RealmCapture>,
    ) -> Result<(), StoreError> {
        let mut exclusive = realm.write();
        if capture.lock().is_none() {
            self.apply_state_delta(&mut exclusive)?;
        }
        let realm = RecursiveRwLockWriteGuard::downgrade(exclusive);
        let id = *realm.get_head().realm.as_bytes();
        let snapshot =
            capture.lock().take().unwrap_or_else(|| Ok(self.take_realm_snapshot(&realm)))?;
        // In this order, so that the next writer finds no capture to complete.
        drop((capture, realm));
        writer.put_value((REALM_SUMMARY_NAMESPACE, id), &snapshot.summary)?;
        let Some(state) = snapshot.state else { return Ok(()) };
        let partial = state.copy_without_records();
        let mut write_state = |namespace, state: StateSnapshot| {
            writer.stream_value((namespace, id), |output| {
                let mut output = BufWriter::new(output);
                state.write_encoding(&mut output)?;
                output.flush()
            })?;
            Ok::<_, StoreError>(writer.get_value_length(&(namespace, id)))
        };
        let is_large = write_state(REALM_STATE_NAMESPACE, state)? > Some(MAX_SMALL_STATE_BYTES);
        match partial.filter(|_| is_large) {
            Some(partial) => _ = write_state(PARTIAL_STATE_NAMESPACE, partial)?,
            None => writer.remove_value(&(PARTIAL_STATE_NAMESPACE, id)),
        }
        Ok(())
    }

    fn apply_state_delta(&self, realm: &mut Realm) -> Result<(), StoreError> {
        if realm.has_state_delta() { self.update_state(realm) } else { Ok(()) }
    }

    fn take_realm_snapshot(&self, realm: &Realm) -> RealmSnapshot {
        match &realm.state {
            ResidentState::Loaded(state) => {
                let members = list_member_fingerprints(self.store.get_key_hasher(), state);
                let summary = realm.summary.encode_with_members(&members);
                RealmSnapshot { summary, state: Some(state.take_snapshot()) }
            }
            ResidentState::Unloaded(unloaded) => RealmSnapshot {
                summary: realm.summary.encode_with_members(&unloaded.members),
                state: None,
            },
        }
    }
}
