//! Gives each realm one writer at a time, and buffers verified runs that cannot be applied yet.
//!
//! The live path never waits: it leaves a run here if the realm has a writer or a gap, and the
//! writer applies whatever has become contiguous before it releases the realm.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_protocol::RealmId;
use tokio::sync::Notify;

use super::VerifiedDelivery;
use super::verified_commits::VerifiedCommits;
use crate::cache::GenerationalCache;
use crate::context::Context;
use crate::workers::run_by_size;

/// Runs beyond these bounds are dropped and fetched later.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
const MAX_BUFFERED_BYTES_PER_REALM: usize = 16 << 20;
/// The room that is kept for runs that are being verified.
const HEADROOM_BYTES: usize = 4 << 20;
/// A run that starts further beyond the head is not worth keeping until the gap is filled.
const MAX_COMMITS_AHEAD: u64 = 8_192;
const PULLED_REALM_CAPACITY: usize = 4_096;

#[derive(Default)]
struct BufferedRuns {
    by_first_number: BTreeMap<u64, VerifiedDelivery>,
    byte_count: usize,
}

#[derive(Default)]
struct BufferState {
    realms_with_writer: HashSet<RealmId>,
    runs: HashMap<RealmId, BufferedRuns>,
    byte_count: usize,
}

impl BufferState {
    fn insert_run(&mut self, delivery: VerifiedDelivery) {
        let runs = self.runs.entry(delivery.get_realm()).or_default();
        if self.byte_count < MAX_BUFFERED_BYTES && runs.byte_count < MAX_BUFFERED_BYTES_PER_REALM {
            runs.by_first_number.entry(delivery.get_first_number()).or_insert_with(|| {
                runs.byte_count += delivery.estimate_bytes();
                self.byte_count += delivery.estimate_bytes();
                delivery
            });
        }
    }

    /// Moves the runs that continue from `next_number` to `output`. Returns whether there were any.
    fn take_contiguous_runs(
        &mut self,
        realm: &RealmId,
        get_next_number: impl FnOnce() -> u64,
        output: &mut Vec<VerifiedDelivery>,
    ) -> bool {
        let Some(runs) = self.runs.get_mut(realm) else { return false };
        let (mut next_number, initial_length) = (get_next_number(), output.len());
        while let Some(entry) =
            runs.by_first_number.first_entry().filter(|entry| *entry.key() <= next_number)
        {
            let delivery = entry.remove();
            next_number = next_number.max(delivery.get_last_number() + 1);
            runs.byte_count -= delivery.estimate_bytes();
            self.byte_count -= delivery.estimate_bytes();
            output.push(delivery);
        }
        output.len() > initial_length
    }
}

#[derive(Default)]
pub(crate) struct ReorderBuffer {
    state: Mutex<BufferState>,
    writer_released: Notify,
    last_pulled_numbers: Mutex<GenerationalCache<RealmId, u64, PULLED_REALM_CAPACITY>>,
    pub(super) verified_commits: Mutex<VerifiedCommits>,
}

impl ReorderBuffer {
    /// Makes the caller the writer of `realm`. It must not await anything before it has written.
    pub async fn acquire_writer(&self, realm: RealmId) {
        loop {
            let released = self.writer_released.notified();
            if self.try_acquire_writer(realm) {
                return;
            }
            released.await;
        }
    }

    /// Like [`Self::acquire_writer`], but returns `false` if the realm has a writer.
    pub fn try_acquire_writer(&self, realm: RealmId) -> bool {
        self.state.lock().realms_with_writer.insert(realm)
    }

    /// Makes the caller the writer of those of `realms` that have none, and returns them.
    pub(super) fn acquire_free_realms(
        &self,
        realms: impl Iterator<Item = RealmId>,
    ) -> HashSet<RealmId> {
        let mut acquired =
            HashSet::with_capacity_and_hasher(realms.size_hint().0, Default::default());
        let mut state = self.state.lock();
        acquired.extend(realms.filter(|realm| state.realms_with_writer.insert(*realm)));
        acquired
    }

    /// Returns the last commit of the realm's most recent run that was not pushed.
    pub fn get_last_pulled_number(&self, realm: &RealmId) -> Option<u64> {
        self.last_pulled_numbers.lock().get(realm).copied()
    }

    /// Waits until `realm` has no writer, so that each verified run is in the mirror or buffered.
    /// Returns the first buffered commit.
    pub async fn wait_for_gap_end(&self, realm: &RealmId) -> Option<u64> {
        loop {
            let released = self.writer_released.notified();
            if let state = self.state.lock()
                && !state.realms_with_writer.contains(realm)
            {
                return state.runs.get(realm)?.by_first_number.keys().next().copied();
            }
            released.await;
        }
    }

    /// Returns whether a run of `realm` might be dropped by the time that it has been verified.
    fn is_nearly_full(&self, realm: &RealmId) -> bool {
        let state = self.state.lock();
        let realm_bytes = state.runs.get(realm).map_or(0, |runs| runs.byte_count);
        state.byte_count + HEADROOM_BYTES > MAX_BUFFERED_BYTES
            || realm_bytes + HEADROOM_BYTES > MAX_BUFFERED_BYTES_PER_REALM
    }
}

impl Context {
    /// Returns false for a pushed run from `first_number` that would be verified in vain, because it
    /// can be neither applied nor kept until its gap is filled.
    pub(super) fn can_keep_run(&self, realm: &RealmId, first_number: u64) -> bool {
        match first_number.saturating_sub(self.get_next_number(realm)) {
            0 => true,
            // Unless the realm lags, the commits before the run are being verified too.
            1..=MAX_COMMITS_AHEAD => {
                !(self.reorder_buffer.is_nearly_full(realm) && self.catch_up.is_lagging(realm))
            }
            _ => false,
        }
    }

    /// Drops the buffered runs of `realm`, unless one of them has started another catch-up.
    pub fn discard_unclaimed_runs(&self, realm: &RealmId) {
        let next_number = self.get_next_number(realm);
        self.reorder_buffer.verified_commits.lock().remove_applied_ranges(realm, next_number);
        let mut state = self.reorder_buffer.state.lock();
        if !self.catch_up.is_lagging(realm) {
            state.byte_count -= state.runs.remove(realm).map_or(0, |runs| runs.byte_count);
        }
    }

    /// Applies the runs that can be applied now in one ledger batch, and buffers the others.
    pub fn submit_deliveries(self: &Arc<Self>, mut deliveries: Vec<VerifiedDelivery>) {
        let mut realms = HashSet::default();
        let mut state = self.reorder_buffer.state.lock();
        let is_blocked = |delivery: &mut VerifiedDelivery| {
            let realm = delivery.get_realm();
            !(realms.contains(&realm)
                || (state.realms_with_writer.insert(realm) && realms.insert(realm)))
        };
        let blocked: Vec<_> = deliveries.extract_if(.., is_blocked).collect();
        self.buffer_runs(&mut state, blocked);
        drop(state);
        self.write_and_release(deliveries, realms);
    }

    /// Returns once `delivery` has been applied, refused or buffered behind a gap.
    pub async fn submit_delivery_in_order(self: &Arc<Self>, delivery: VerifiedDelivery) {
        self.reorder_buffer.acquire_writer(delivery.get_realm()).await;
        let context = self.clone();
        run_by_size(delivery.is_large(), move || context.write_pulled_delivery(delivery)).await;
    }

    /// The caller is the writer of the realm of `delivery`, and stops being it.
    pub fn write_pulled_delivery(self: &Arc<Self>, delivery: VerifiedDelivery) {
        let (realm, last_number) = (delivery.get_realm(), delivery.get_last_number());
        // Recorded first, so that nobody sees the commits and takes them for pushed ones.
        if last_number >= self.get_next_number(&realm) {
            self.reorder_buffer.last_pulled_numbers.lock().insert(realm, last_number);
        }
        self.write_and_release(vec![delivery], HashSet::from_iter([realm]));
        if last_number >= self.get_next_number(&realm) {
            // The run was refused or buffered.
            self.reorder_buffer.last_pulled_numbers.lock().insert(realm, 0);
        }
        self.request_forwarding();
    }

    /// The caller is the writer of `realms`.
    pub(super) fn write_and_release(
        self: &Arc<Self>,
        mut ready: Vec<VerifiedDelivery>,
        mut realms: HashSet<RealmId>,
    ) {
        while !realms.is_empty() {
            let early = self.apply_deliveries(std::mem::take(&mut ready));
            let mut state = self.reorder_buffer.state.lock();
            self.buffer_runs(&mut state, early);
            realms.retain(|realm| {
                state.take_contiguous_runs(realm, || self.get_next_number(realm), &mut ready)
                    || !state.realms_with_writer.remove(realm)
            });
            drop(state);
            self.reorder_buffer.writer_released.notify_waiters();
        }
    }

    /// Every buffered run has a claim, so its gap is filled or the run is discarded in the end.
    fn buffer_runs(self: &Arc<Self>, state: &mut BufferState, deliveries: Vec<VerifiedDelivery>) {
        for delivery in deliveries {
            let (realm, certifier) = (delivery.get_realm(), delivery.run.certifier.organization);
            let is_claimed =
                self.record_claim(realm, delivery.origin.link, delivery.get_last_number());
            // A repeated run is buffered only while the realm has a writer, which compares it.
            let is_repeated = delivery.get_last_number() < self.get_next_number(&realm);
            if (is_claimed || is_repeated)
                && self.get_mirrored_station(&realm).is_none_or(|station| station == certifier)
            {
                state.insert_run(delivery);
            }
        }
    }
}
