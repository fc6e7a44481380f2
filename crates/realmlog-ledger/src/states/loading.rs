//! Decodes states from the last checkpoint, and gives readers and writers access to them.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RecursiveRwLockWriteGuard;
use realmlog_core::{RealmState, StateDelta};
use realmlog_protocol::{CircleId, RealmId, Record};
use realmlog_store::{SnapshotKey, StoreError};

use super::unloading::{MIN_IDLE_TIME, RELOAD_WINDOW};
use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::keys::{PARTIAL_STATE_NAMESPACE, REALM_STATE_NAMESPACE};
use crate::ledger::{Ledger, LedgerKind};
use crate::realm::{Realm, RealmHead, ResidentState, SharedRealm, UnloadedState};
use crate::remote::forbid_remote_wait;

/// A state with a longer encoding is **large**. This many bytes hold 6,800 records, and load in
/// about 5 ms.
pub(crate) const MAX_SMALL_STATE_BYTES: u64 = 512 << 10;

thread_local! {
    static IS_EVENT_LOOP: Cell<bool> = const { Cell::new(false) };
}

/// Declares that the calling thread must decode no large state. A debug build asserts that.
pub fn mark_event_loop_thread() {
    IS_EVENT_LOOP.set(true);
}

fn check_thread_may_decode(id: &RealmId, byte_count: u64) {
    if byte_count > MAX_SMALL_STATE_BYTES && IS_EVENT_LOOP.get() {
        let message =
            format!("the event loop decodes {byte_count} bytes of the state of realm {id}");
        debug_assert!(false, "{message}");
        tracing::warn!("{message}");
    }
}

fn build_state_key(id: &RealmId) -> SnapshotKey {
    (REALM_STATE_NAMESPACE, *id.as_bytes())
}

/// Returns about the memory of `state` when it is loaded. The ratio to the encoding is that of plain
/// records, and exceeds that of holds, tasks and idempotency keys.
pub(super) fn estimate_loaded_bytes(state: &UnloadedState) -> usize {
    (state.encoded_bytes as usize / 3 * 7).min(state.scanned_bytes.unwrap_or(usize::MAX))
}

impl Content {
    /// Calls `read` with the realm's lock held and its state at the head.
    pub fn read_realm<R>(
        &self,
        id: &RealmId,
        read: impl FnOnce(&Realm, &RealmState) -> R,
    ) -> Result<R> {
        let shared = self.get_realm(id).ok_or(LedgerError::UnknownRealm(*id))?;
        let (_scope, mut realm) = (forbid_remote_wait(), shared.read());
        loop {
            if let Some(state) = realm.get_loaded_state().filter(|_| !realm.has_state_delta()) {
                self.record_state_use(&realm);
                return Ok(read(&realm, state));
            }
            drop(realm);
            self.preload_state(&shared)?;
            let mut exclusive = shared.write();
            self.load_state(&mut exclusive)?;
            realm = RecursiveRwLockWriteGuard::downgrade(exclusive);
        }
    }

    /// Like [`Self::read_realm`] with a state that may be partial, and may lack the realm's delta
    /// unless `needs_delta`.
    pub fn read_partial_state<R>(
        &self,
        id: &RealmId,
        needs_delta: bool,
        read: impl FnOnce(&Realm, &RealmState) -> R,
    ) -> Result<R> {
        let shared = self.get_realm(id).ok_or(LedgerError::UnknownRealm(*id))?;
        let (_scope, mut realm) = (forbid_remote_wait(), shared.read());
        loop {
            if needs_delta && realm.has_state_delta() {
                drop(realm);
                return self.read_realm(id, read);
            }
            if let Some(state) = realm.get_resident_state() {
                // The partial state of a large one stays in any case.
                if !realm.has_large_state() {
                    self.record_state_use(&realm);
                }
                return Ok(read(&realm, state));
            }
            let (head, load_count) = (*realm.get_head(), realm.usage.load_count);
            drop(realm);
            let partial = self.decode_partial_state(&head);
            let mut exclusive = shared.write();
            exclusive.check_not_dropped()?;
            if exclusive.usage.load_count == load_count {
                self.set_partial_state(&mut exclusive, partial?);
            }
            realm = RecursiveRwLockWriteGuard::downgrade(exclusive);
        }
    }

    /// Returns the realm's state at its head. Call [`Self::preload_state`] before taking the lock.
    #[inline]
    pub fn load_state<'a>(&self, realm: &'a mut Realm) -> Result<&'a mut RealmState> {
        realm.check_not_dropped()?;
        if realm.get_loaded_state().is_none() || realm.has_state_delta() {
            self.update_state(realm)?;
        }
        match &mut realm.state {
            ResidentState::Loaded(state) => Ok(state),
            ResidentState::Unloaded(_) => unreachable!("the state was loaded above"),
        }
    }

    /// Loads the realm's state from the last checkpoint unless it is in memory, and applies its
    /// delta. A state that then has the wrong digest is discarded.
    pub fn update_state(&self, realm: &mut Realm) -> Result<(), StoreError> {
        if realm.get_loaded_state().is_none() {
            let state = self.decode_state(&realm.get_head().realm)?;
            self.install_state(realm, state);
        }
        let mut result = Ok(());
        if let ResidentState::Loaded(state) = &mut realm.state
            && let Err(rejection) = state.apply_delta(&realm.state_delta)
        {
            realm.state = ResidentState::Unloaded(UnloadedState::default());
            result = Err(self.build_corruption_error(rejection.to_string()));
        }
        self.update_state_charge(realm);
        result.map(|()| realm.state_delta = StateDelta::default())
    }

    /// Loads the state of `shared`, whose lock the caller does not hold, unless it is in memory.
    pub fn preload_state(&self, shared: &SharedRealm) -> Result<()> {
        let (id, locks) = {
            let realm = shared.read();
            self.record_state_use(&realm);
            let ResidentState::Unloaded(unloaded) = &realm.state else { return Ok(()) };
            check_thread_may_decode(&realm.get_head().realm, unloaded.encoded_bytes);
            (realm.get_head().realm, realm.usage.get_load_locks())
        };
        let _guard = locks.thread.lock();
        let (load_count, byte_count) = {
            let realm = shared.read();
            let ResidentState::Unloaded(unloaded) = &realm.state else { return Ok(()) };
            (realm.usage.load_count, estimate_loaded_bytes(unloaded))
        };
        let budget = &self.states.budget;
        let _reservation = budget.reserve_bytes(byte_count);
        if budget.is_above_target() && !IS_EVENT_LOOP.get() {
            budget.unload_states(0, MIN_IDLE_TIME);
        }
        // Only the own station's log must be applied at any cost.
        if self.kind == LedgerKind::Mirror
            && self.get_encoded_bytes(&id) > MAX_SMALL_STATE_BYTES
            && budget.get_used_bytes() > budget.memory_limit / 8 * 7
        {
            return Err(LedgerError::InsufficientMemory { realm: id, byte_count });
        }
        let state = self.decode_state(&id);
        let mut realm = shared.write();
        realm.check_not_dropped()?;
        if realm.usage.load_count == load_count {
            let replaced = self.install_state(&mut realm, state?);
            drop((realm, replaced));
        }
        Ok(())
    }

    /// Scans the unloaded state of `id` for its memory, unless that is known or is below half of the
    /// limit. Growth is limited by that memory, so a higher estimate could lock the realm out. Blocks.
    pub(super) fn measure_unloaded_state(&self, id: &RealmId) -> Result<()> {
        let Some(shared) = self.get_realm(id) else { return Ok(()) };
        let load_count = {
            let realm = shared.read();
            if !self.needs_measurement(&realm) {
                return Ok(());
            }
            realm.usage.load_count
        };
        let parse = |reader: &mut _| RealmState::estimate_decoded_bytes(reader);
        let scanned_bytes = self.store.parse_snapshot_value(&build_state_key(id), parse);
        let mut realm = shared.write();
        realm.check_not_dropped()?;
        if realm.usage.load_count == load_count
            && let ResidentState::Unloaded(unloaded) = &mut realm.state
        {
            unloaded.scanned_bytes = scanned_bytes?;
        }
        Ok(())
    }

    pub(super) fn needs_measurement(&self, realm: &Realm) -> bool {
        matches!(&realm.state, ResidentState::Unloaded(it)
            if it.is_large()
                && it.scanned_bytes.is_none()
                && estimate_loaded_bytes(it) > self.states.budget.memory_limit / 2)
    }

    /// Returns what `state` replaces.
    fn install_state(&self, realm: &mut Realm, state: Box<RealmState>) -> ResidentState {
        let (usage, now_ms) = (&mut realm.usage, self.states.budget.read_clock_ms());
        let is_reload = usage.previous_use_ms > 0
            && now_ms.saturating_sub(usage.previous_use_ms) < RELOAD_WINDOW.as_millis() as u64;
        usage.reload_count = if is_reload { usage.reload_count.saturating_add(1) } else { 0 };
        usage.load_count = usage.load_count.wrapping_add(1);
        self.states.budget.last_load_ms.store(now_ms, Relaxed);
        realm.summary.is_closed = Some(state.is_closed());
        let replaced = std::mem::replace(&mut realm.state, ResidentState::Loaded(state));
        self.record_state_use(realm);
        self.update_state_charge(realm);
        replaced
    }

    fn set_partial_state(&self, realm: &mut Realm, partial: Box<RealmState>) {
        if let ResidentState::Unloaded(unloaded) = &mut realm.state {
            realm.summary.is_closed = Some(partial.is_closed());
            unloaded.partial = Some(partial);
            self.update_state_charge(realm);
        }
    }

    /// Completes a realm that has only the summary of the last checkpoint.
    pub fn open_unloaded_state(&self, realm: &mut Realm) -> Result<(), StoreError> {
        let head = *realm.get_head();
        if let ResidentState::Unloaded(unloaded) = &mut realm.state {
            unloaded.encoded_bytes = self.get_encoded_bytes(&head.realm);
            match unloaded.is_large().then(|| self.decode_partial_state(&head)) {
                Some(Ok(partial)) => self.set_partial_state(realm, partial),
                // Damage is reported when the state is needed.
                Some(Err(error)) if !error.is_corruption() => return Err(error),
                _ => {}
            }
        }
        self.update_state_charge(realm);
        Ok(())
    }

    pub(super) fn get_encoded_bytes(&self, id: &RealmId) -> u64 {
        self.store.get_snapshot_value_length(&build_state_key(id)).unwrap_or(0)
    }

    fn decode_state(&self, id: &RealmId) -> Result<Box<RealmState>, StoreError> {
        check_thread_may_decode(id, self.get_encoded_bytes(id));
        let state = self.store.decode_snapshot_value(&build_state_key(id))?;
        state.ok_or_else(|| self.build_missing_state_error(id))
    }

    /// Returns the partial state of the last checkpoint. Only a saved one at `head` spares it a scan.
    pub(super) fn decode_partial_state(
        &self,
        head: &RealmHead,
    ) -> Result<Box<RealmState>, StoreError> {
        let saved = self
            .store
            .parse_snapshot_value(&(PARTIAL_STATE_NAMESPACE, *head.realm.as_bytes()), |reader| {
                RealmState::decode_without_records(reader, |_, _| {})
            });
        let is_current =
            |state: &RealmState| state.get_head().is_some_and(|it| it.hash == head.commit_hash);
        let state = saved.ok().flatten().filter(is_current);
        state.map_or_else(|| self.scan_saved_state(&head.realm, |_, _| {}), Ok).map(Box::new)
    }

    fn scan_saved_state(
        &self,
        id: &RealmId,
        visit: impl FnMut(CircleId, &Record),
    ) -> Result<RealmState, StoreError> {
        check_thread_may_decode(id, self.get_encoded_bytes(id));
        let parse = |reader: &mut _| RealmState::decode_without_records(reader, visit);
        let state = self.store.parse_snapshot_value(&build_state_key(id), parse)?;
        state.ok_or_else(|| self.build_missing_state_error(id))
    }

    fn build_missing_state_error(&self, id: &RealmId) -> StoreError {
        self.build_corruption_error(format!("realm {id} has no state"))
    }

    /// See [`Ledger::scan_records`].
    pub fn scan_records(
        &self,
        id: &RealmId,
        mut visit: impl FnMut(CircleId, &Record),
    ) -> Result<()> {
        let shared = self.get_realm(id).ok_or(LedgerError::UnknownRealm(*id))?;
        let is_saved =
            |realm: &Realm| realm.get_loaded_state().is_none() && !realm.has_state_delta();
        if is_saved(&shared.read()) {
            let result = self.scan_saved_state(id, visit);
            shared.read().check_not_dropped()?;
            return Ok(result.map(drop)?);
        }
        let circles = self.read_realm(id, |_, state| {
            Vec::from_iter(state.list_circles().map(|(id, circle)| (*id, circle.records.clone())))
        })?;
        for (circle, records) in circles {
            records.iter().for_each(|(_, record)| visit(circle, record));
        }
        Ok(())
    }
}

impl Ledger {
    /// Calls `visit` with each record of `realm` and its circle, without loading an unloaded state
    /// or holding a lock. Blocks.
    pub fn scan_records(
        &self,
        realm: &RealmId,
        visit: impl FnMut(CircleId, &Record),
    ) -> Result<()> {
        self.shared.read(|content| content.scan_records(realm, visit))
    }
}
