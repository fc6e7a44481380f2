//! The in-memory set of evidence objects whose verdict is known.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashSet;
use parking_lot::{Mutex, RwLock};
use realmlog_protocol::{
    AuthorityCheckpoint, ErrorCode, EvidenceId, OrganizationId, PersonId, Rejection, RootAuthority,
    require,
};

use super::{
    LogHandle, RevocationArchive, VerifiedBundle, VerifiedCheckpoint, VerifiedStation,
    checkpoint_memo::CheckpointMemo, entry_memo::EntryMemo, large_bundles::LargeBundles,
    revocation_forest::RevocationForest,
};
use crate::{
    CheckError, Pending,
    table::{Table, prefetch_item},
};

/// Bundle parts and invalid objects that a cache retains by default, at about 600 bytes each.
const DEFAULT_CAPACITY: usize = 1 << 18;
/// A bundle part whose chain has more bytes is bounded by bytes, and evicts no smaller one.
const MAX_SMALL_CHAIN_BYTES: usize = 4 << 10;
/// The bytes of such parts for each unit of capacity, which is 128 MiB by default.
const LARGE_BYTES_PER_BUNDLE: usize = 512;
/// Several of the largest chains, so that a part is not evicted before its child is loaded.
const MIN_LARGE_BYTES: usize = 2 << 20;
/// A root or a station certificate holds its lineage, which has up to 8 KiB. The certificates must
/// cover what one run names, and the roots one lineage.
const BUNDLES_PER_ROOT: usize = 64;
const BUNDLES_PER_STATION: usize = 16;
const MIN_KEY_CAPACITY: usize = 1_024;

#[derive(Clone)]
pub(super) enum CachedObject {
    Root(Arc<RootAuthority>),
    Station(Arc<VerifiedStation>),
    Bundle(Arc<VerifiedBundle>),
    Invalid(Arc<Rejection>),
}

#[derive(Default)]
struct CachedObjects {
    by_id: Table<EvidenceId, CachedObject>,
    /// Small bundle parts and invalid objects, the oldest first.
    bundle_queue: VecDeque<EvidenceId>,
    station_queue: VecDeque<EvidenceId>,
    root_queue: VecDeque<EvidenceId>,
    /// The roots that have verified an object since they were queued. Each is queued once more.
    used_roots: HashSet<EvidenceId>,
}

/// Verified evidence by id, shared by all threads of a node.
///
/// Ids are content addresses, so the contents decide only whether a check answers
/// [`Pending::MissingEvidence`], never its verdict. Any object can be evicted, so a caller loads
/// what it needs. Revocation entries move to a [`RevocationArchive`], or stay if there is none.
pub struct EvidenceCache {
    objects: RwLock<CachedObjects>,
    pub(super) forest: Arc<RwLock<RevocationForest>>,
    pub(super) checkpoint_memo: CheckpointMemo,
    pub(super) entry_memo: EntryMemo,
    /// Locked after `objects`.
    large_bundles: Mutex<LargeBundles>,
    capacity: usize,
    pub(super) ignores_base_logs: bool,
}

/// Exempts some bundles from the cache's bound in bytes until it is dropped.
#[must_use]
pub struct EvidencePin<'a> {
    cache: &'a EvidenceCache,
    key: u64,
}

impl Drop for EvidencePin<'_> {
    fn drop(&mut self) {
        let mut large_bundles = self.cache.large_bundles.lock();
        large_bundles.remove_pin(self.key);
        let evicted_ids = large_bundles.take_excess(self.cache.get_max_large_bytes());
        drop(large_bundles);
        for id in evicted_ids {
            self.cache.objects.write().by_id.remove(&id);
        }
    }
}

impl Default for EvidenceCache {
    fn default() -> Self {
        Self::with_capacity(DEFAULT_CAPACITY)
    }
}

impl EvidenceCache {
    /// Creates a cache that retains at most `capacity` small bundle parts and invalid objects, and
    /// large parts and keys in proportion.
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            objects: RwLock::default(),
            forest: Arc::default(),
            checkpoint_memo: CheckpointMemo::default(),
            entry_memo: EntryMemo::default(),
            large_bundles: Mutex::default(),
            capacity,
            ignores_base_logs: false,
        }
    }

    /// Creates a cache of the default capacity that keeps old revocation entries in `archive`.
    pub fn with_revocation_archive(archive: Arc<dyn RevocationArchive>) -> Self {
        let forest = Arc::new(RwLock::new(RevocationForest::with_archive(archive)));
        Self { forest, ..Self::default() }
    }

    /// Creates a cache that accepts a station certificate without the revocation log that it names.
    /// It serves proofs that omit revocation entries, and must not be used to judge an entry.
    pub fn without_revocation_logs() -> Self {
        Self { ignores_base_logs: true, ..Self::default() }
    }

    /// Keeps the large bundles among `ids`, also those that are inserted later. A check of many
    /// entries needs all their bundles at once, whatever their size.
    pub fn pin_evidence(&self, ids: Vec<EvidenceId>) -> EvidencePin<'_> {
        EvidencePin { cache: self, key: self.large_bundles.lock().add_pin(ids) }
    }

    fn get_max_large_bytes(&self) -> usize {
        MIN_LARGE_BYTES.max(self.capacity.saturating_mul(LARGE_BYTES_PER_BUNDLE))
    }

    /// Returns whether the cache has a verdict on `id`, valid or not.
    pub fn contains(&self, id: &EvidenceId) -> bool {
        self.contains_object(id) || self.forest.read().get_handle(id).is_some()
    }

    /// Returns those of `ids` on which the cache has no verdict. The lookups' cache misses overlap.
    pub fn list_missing(&self, ids: &[EvidenceId]) -> Vec<EvidenceId> {
        let objects = self.objects.read();
        let mut missing_ids: Vec<_> =
            ids.iter().filter(|id| !objects.by_id.contains_key(*id)).copied().collect();
        drop(objects);
        missing_ids.retain(|id| !self.contains(id));
        missing_ids
    }

    /// Returns whether the cache holds `id` as a valid object.
    pub fn contains_valid(&self, id: &EvidenceId) -> bool {
        match self.get_object(id) {
            Some(object) => !matches!(object, CachedObject::Invalid(_)),
            None => self.forest.read().get_handle(id).is_some(),
        }
    }

    /// Returns the chain that ends in the bundle part `id`, which may be an administrator's.
    pub fn get_bundle(&self, id: &EvidenceId) -> Result<Arc<VerifiedBundle>, CheckError> {
        match self.get_object(id) {
            Some(CachedObject::Bundle(bundle)) => Ok(bundle),
            other => Err(self.explain_mismatch(id, other, "a bundle", ErrorCode::InvalidEvidence)),
        }
    }

    /// Returns the person of the bundle `id`, if the cache holds it.
    pub fn find_person(&self, id: &EvidenceId) -> Option<PersonId> {
        match self.objects.read().by_id.get(id) {
            Some(CachedObject::Bundle(bundle)) => Some(bundle.get_identity().person),
            _ => None,
        }
    }

    /// Returns the station certificate `id`.
    pub fn get_station(&self, id: &EvidenceId) -> Result<Arc<VerifiedStation>, CheckError> {
        self.resolve_station(id, ErrorCode::InvalidCertificate)
    }

    /// Like [`Self::get_station`] for an `id` of any kind, without building an error.
    pub fn find_station(&self, id: &EvidenceId) -> Option<Arc<VerifiedStation>> {
        match self.objects.read().by_id.get(id) {
            Some(CachedObject::Station(station)) => Some(station.clone()),
            _ => None,
        }
    }

    /// Checks the part of rule V4 that concerns `checkpoint` alone.
    pub fn resolve_checkpoint(
        &self,
        checkpoint: &AuthorityCheckpoint,
    ) -> Result<VerifiedCheckpoint, CheckError> {
        let AuthorityCheckpoint {
            organization,
            station_certificate,
            revocation_count,
            revocation_hash,
        } = checkpoint;
        let code = ErrorCode::InvalidAdmission;
        let station = self.resolve_station(station_certificate, code)?;
        require!(
            station.organization == *organization,
            InvalidAdmission,
            "station certificate {station_certificate} does not belong to organization {organization}"
        );
        let log = self.resolve_log(organization, *revocation_count, revocation_hash, code)?;
        require!(
            self.forest.read().has_prefix(log, station.base_log),
            InvalidAdmission,
            "revocation log {revocation_hash} does not extend the log of station certificate {station_certificate}"
        );
        Ok(VerifiedCheckpoint {
            checkpoint: *checkpoint,
            station,
            log,
            forest: self.forest.clone(),
        })
    }

    /// Returns whether the log of `checkpoint` starts with the log of `count` entries at `hash`.
    pub fn has_revocation_prefix(
        &self,
        checkpoint: &AuthorityCheckpoint,
        count: u64,
        hash: &EvidenceId,
    ) -> Result<bool, Pending> {
        let forest = self.forest.read();
        let log = forest
            .get_handle(&checkpoint.revocation_hash)
            .ok_or(Pending::MissingEvidence(checkpoint.revocation_hash))?;
        // The forest holds every prefix of a log that it holds.
        Ok(forest.get_handle(hash).is_some_and(|prefix| {
            forest.is_log_of(prefix, &checkpoint.organization, count)
                && forest.has_prefix(log, prefix)
        }))
    }

    /// Returns the valid bundle of each of `ids`, if there is one. Their cache misses overlap.
    pub(crate) fn find_bundles<'a>(
        &self,
        ids: impl Iterator<Item = &'a EvidenceId> + Clone,
    ) -> Vec<Option<Arc<VerifiedBundle>>> {
        let objects = self.objects.read();
        ids.clone().for_each(|id| prefetch_item(&objects.by_id, id));
        let find_bundle = |id| match objects.by_id.get(id) {
            Some(CachedObject::Bundle(bundle)) => Some(bundle),
            _ => None,
        };
        let bundles: Vec<_> = ids.map(find_bundle).collect();
        bundles.iter().flatten().for_each(|bundle| bundle.prefetch_summary());
        bundles.into_iter().map(Option::<&_>::cloned).collect()
    }

    pub(crate) fn resolve_station(
        &self,
        id: &EvidenceId,
        code: ErrorCode,
    ) -> Result<Arc<VerifiedStation>, CheckError> {
        match self.get_object(id) {
            Some(CachedObject::Station(station)) => Ok(station),
            other => Err(self.explain_mismatch(id, other, "a station certificate", code)),
        }
    }

    pub(super) fn resolve_root(&self, id: &EvidenceId) -> Result<Arc<RootAuthority>, CheckError> {
        let mut objects = self.objects.write();
        let found = objects.by_id.get(id).cloned();
        // Each root of a new lineage verifies the next, which does not show that it is needed again.
        if matches!(found, Some(CachedObject::Root(_))) && objects.root_queue.back() != Some(id) {
            objects.used_roots.insert(*id);
        }
        drop(objects);
        match found {
            Some(CachedObject::Root(root)) => Ok(root),
            other => Err(self.explain_mismatch(
                id,
                other,
                "a genesis or rotation",
                ErrorCode::InvalidEvidence,
            )),
        }
    }

    /// Returns the log `hash`, which must have `count` entries of `organization`.
    pub(super) fn resolve_log(
        &self,
        organization: &OrganizationId,
        count: u64,
        hash: &EvidenceId,
        code: ErrorCode,
    ) -> Result<LogHandle, CheckError> {
        let found = {
            let forest = self.forest.read();
            forest.get_handle(hash).map(|log| (log, forest.is_log_of(log, organization, count)))
        };
        match found {
            Some((log, true)) => Ok(log),
            None if !self.contains_object(hash) => Err(Pending::MissingEvidence(*hash).into()),
            _ => {
                let message = format!(
                    "evidence {hash} is not a revocation log of organization {organization} with {count} entries"
                );
                Err(Rejection::new(code, message).into())
            }
        }
    }

    pub(super) fn insert_object(&self, id: EvidenceId, object: CachedObject) {
        let CachedObjects { by_id, bundle_queue, station_queue, root_queue, used_roots } =
            &mut *self.objects.write();
        let compute_key_capacity = |ratio| MIN_KEY_CAPACITY.max(self.capacity / ratio);
        let (queue, capacity) = match object {
            CachedObject::Root(_) => (root_queue, compute_key_capacity(BUNDLES_PER_ROOT)),
            CachedObject::Station(_) => (station_queue, compute_key_capacity(BUNDLES_PER_STATION)),
            CachedObject::Bundle(_) | CachedObject::Invalid(_) => (bundle_queue, self.capacity),
        };
        let chain_bytes = match &object {
            CachedObject::Bundle(bundle) => bundle.count_chain_bytes(),
            _ => 0,
        };
        if by_id.insert(id, object).is_some() {
            return;
        }
        if chain_bytes > MAX_SMALL_CHAIN_BYTES {
            let mut large_bundles = self.large_bundles.lock();
            large_bundles.insert_bundle(id, chain_bytes);
            let evicted_ids = large_bundles.take_excess(self.get_max_large_bytes());
            return evicted_ids.iter().for_each(|id| drop(by_id.remove(id)));
        }
        while queue.len() >= capacity
            && let Some(oldest) = queue.pop_front()
        {
            match used_roots.remove(&oldest) {
                true => queue.push_back(oldest),
                false => _ = by_id.remove(&oldest),
            }
        }
        queue.push_back(id);
    }

    pub(super) fn get_object(&self, id: &EvidenceId) -> Option<CachedObject> {
        self.objects.read().by_id.get(id).cloned()
    }

    pub(super) fn contains_object(&self, id: &EvidenceId) -> bool {
        self.objects.read().by_id.contains_key(id)
    }

    /// Returns the error for an `id` whose lookup gave `found` instead of the `expected` kind.
    #[cold]
    fn explain_mismatch(
        &self,
        id: &EvidenceId,
        found: Option<CachedObject>,
        expected: &str,
        code: ErrorCode,
    ) -> CheckError {
        let message = match found {
            None if self.forest.read().get_handle(id).is_none() => {
                return Pending::MissingEvidence(*id).into();
            }
            Some(CachedObject::Invalid(rejection)) => {
                // Only the original cause is kept, so that messages do not grow along a chain.
                let cause = rejection.message.rsplit(" is invalid: ").next().unwrap_or_default();
                format!("evidence {id} is invalid: {cause}")
            }
            _ => format!("evidence {id} is not {expected}"),
        };
        Rejection::new(code, message).into()
    }
}
