//! Verifies received evidence and stores it in the mirror ledger.

use foldhash::{HashSet, HashSetExt};
use realmlog_core::{CheckError, HashedEvidence, SignaturePolicy};
use realmlog_ledger::{EvidenceClosure, LedgerBatch};
use realmlog_protocol::{EvidenceId, EvidenceObject, HashedSegment};

use super::SharedObject;
use super::quota::{Payer, estimate_stored_bytes};
use crate::context::Context;
use crate::error::Result;

/// Keeps the store's write buffer within the capacity that it retains.
const OBJECTS_PER_WRITE: usize = 128;

impl Context {
    /// Like [`Self::store_evidence`], where nobody waits for the result.
    pub fn store_pushed_evidence(
        &self,
        objects: &[SharedObject],
        policy: SignaturePolicy,
    ) -> Vec<SharedObject> {
        if objects.is_empty() {
            return Vec::new();
        }
        let result = self.store_evidence(&HashedEvidence::hash_objects(objects), policy, None);
        result
            .inspect_err(|error| tracing::warn!(%error, "cannot store pushed evidence"))
            .map(|rejected| rejected.iter().map(|object| object.get_object().clone()).collect())
            .unwrap_or_default()
    }

    /// Stores what a sibling has verified. Bundle parts, which are nearly all of it, go only to the
    /// mirror: a follower checks no event, and loads them if it becomes the gateway.
    pub fn store_copied_evidence(&self, objects: Vec<SharedObject>) {
        let is_part = |object: &SharedObject| matches!(**object, EvidenceObject::Grant(_));
        let (parts, others): (Vec<_>, Vec<_>) = objects.into_iter().partition(is_part);
        self.store_pushed_evidence(&others, SignaturePolicy::Trusted);
        let evidence_epoch = self.ledgers.mirror.get_evidence_epoch();
        let (mut parts, mut new_ids) = (HashedEvidence::hash_objects(&parts), HashSet::default());
        // A run that names a part which is left out here is pulled with its evidence.
        parts.retain(|part| {
            let is_stored = |id| new_ids.contains(&id) || self.is_in_mirror(&id, evidence_epoch);
            part.list_dependencies().all(is_stored) && new_ids.insert(part.get_id())
        });
        match self.write_evidence(parts.iter().map(|part| (part.get_id(), &**part))) {
            Ok(()) => self.handle_new_evidence(&Vec::from_iter(&parts), SignaturePolicy::Trusted),
            Err(error) => tracing::warn!(%error, "cannot store copied evidence"),
        }
    }

    /// Checks `objects`, dependencies first, and stores the valid ones. Those that are invalid or
    /// lack a dependency are staged in memory and returned. `payer` is charged only for new objects,
    /// so that a relay cannot spend a station's allowance by repeating its runs.
    pub(super) fn store_evidence(
        &self,
        objects: &[HashedEvidence],
        policy: SignaturePolicy,
        payer: Option<Payer>,
    ) -> Result<Vec<HashedEvidence>> {
        // Pushes are stored on threads that unrelated events wait for.
        let load = |id: &EvidenceId| match payer {
            Some(_) => self.load_local_evidence(id),
            None => self.load_small_local_evidence(id),
        };
        let mut dependencies = HashSet::default();
        for id in objects.iter().flat_map(|object| object.list_dependencies()) {
            if dependencies.insert(id) {
                load(&id)?;
            }
        }
        let verdicts = self.evidence_cache.insert_hashed(objects, policy);
        let (mut new_objects, mut rejected_objects) = (Vec::new(), Vec::new());
        let ids = Vec::from_iter(objects.iter().map(HashedEvidence::get_id));
        let mut missing_ids =
            self.ledgers.mirror.list_missing_evidence(&ids)?.into_iter().peekable();
        let mut stored_ids = HashSet::with_capacity(ids.len() + ids.len() / 8);
        for (object, (id, verdict)) in objects.iter().zip(verdicts) {
            if missing_ids.next_if_eq(&id).is_none() || stored_ids.contains(&id) {
                continue;
            }
            let is_valid = match verdict {
                Err(CheckError::Pending(_)) => self.insert_after_reload(object, policy, load)?,
                verdict => verdict.is_ok(),
            };
            let is_stored = |id| {
                stored_ids.contains(&id)
                    || (self.ledgers.mirror.has_evidence(&id).unwrap_or(false)
                        && stored_ids.insert(id))
            };
            if is_valid && object.list_dependencies().all(is_stored) {
                stored_ids.insert(id);
                new_objects.push(object);
            } else {
                self.evidence_fetcher.stage_objects([object]);
                rejected_objects.push(object.clone());
            }
        }
        if let (Some(payer), Some(first)) = (payer, new_objects.first()) {
            let byte_count = new_objects
                .iter()
                .map(|object| estimate_stored_bytes(object.get_encoded_length()))
                .sum();
            self.charge_fetch(payer, first.get_id(), byte_count)?;
        }
        self.write_evidence(new_objects.iter().map(|object| (object.get_id(), &***object)))?;
        self.handle_new_evidence(&new_objects, policy);
        Ok(rejected_objects)
    }

    /// Returns whether `object` is valid. A batch can have more dependencies than the cache holds.
    fn insert_after_reload(
        &self,
        object: &HashedEvidence,
        policy: SignaturePolicy,
        load: impl Fn(&EvidenceId) -> Result<bool>,
    ) -> Result<bool> {
        for id in object.list_dependencies() {
            if !self.evidence_cache.contains(&id) && !load(&id)? {
                return Ok(false);
            }
        }
        Ok(self.evidence_cache.insert_hashed(std::slice::from_ref(object), policy)[0].1.is_ok())
    }

    /// Counts the first entries of `segment` that a ledger holds.
    pub(super) fn count_stored_entries(&self, segment: &HashedSegment) -> usize {
        segment.count_known_entries(|id| self.ledgers.has_evidence(id).unwrap_or(false))
    }

    /// Stores `segment` if it continues a log that the cache and the mirror hold, and returns whether
    /// it does.
    pub(super) fn store_revocations(&self, segment: &HashedSegment) -> Result<bool> {
        if self.evidence_cache.insert_revocations(segment).is_err() {
            return Ok(false);
        }
        let mut batch = self.begin_evidence_batch();
        batch.put_revocations(segment)?;
        batch.finish()?;
        self.counters.evidence_objects_new.add(segment.grants.len());
        Ok(true)
    }

    /// The mirror stays readable by an earlier release for as long as the governed ledger does.
    fn begin_evidence_batch(&self) -> LedgerBatch<'_> {
        if self.ledgers.governed.has_revocation_segments() {
            self.ledgers.mirror.enable_revocation_segments();
        }
        self.ledgers.mirror.begin_batch()
    }

    fn write_evidence<'a>(
        &self,
        objects: impl Iterator<Item = (EvidenceId, &'a EvidenceObject)>,
    ) -> Result<()> {
        let mut batch = self.begin_evidence_batch();
        let mut objects = objects.peekable();
        while objects.peek().is_some() {
            batch.put_identified_evidence(objects.by_ref().take(OBJECTS_PER_WRITE))?;
        }
        Ok(batch.finish().map(drop)?)
    }

    fn handle_new_evidence(&self, objects: &[&HashedEvidence], policy: SignaturePolicy) {
        self.counters.evidence_objects_new.add(objects.len());
        self.evidence_fetcher.unstage_objects(objects.iter().map(|object| object.get_id()));
        for object in objects {
            if let EvidenceObject::StationCertificate(_) = ***object
                && let Ok(station) = self.evidence_cache.get_station(&object.get_id())
            {
                self.observe_key_epoch(&station);
            }
        }
        if policy == SignaturePolicy::Verify && self.is_gateway() {
            let (mut segments, mut others) = (Vec::new(), Vec::with_capacity(objects.len()));
            for object in objects {
                match ***object {
                    EvidenceObject::Revocation(entry) => {
                        HashedSegment::append_entry(&mut segments, object.get_id(), entry)
                    }
                    _ => others.push(object.get_object().clone()),
                }
            }
            segments.into_iter().for_each(|segment| self.copy_revocations_to_siblings(segment));
            self.copy_evidence_to_siblings(others.into_iter());
        }
    }

    /// Returns whether the mirror holds `id`, after copying it from the governed ledger if needed.
    pub fn ensure_mirror_evidence(&self, id: &EvidenceId, evidence_epoch: u64) -> bool {
        self.evidence_fetcher
            .stored_ids
            .check_once((id, evidence_epoch), || self.load_local_evidence(id).unwrap_or(false))
    }

    /// Like [`Self::ensure_mirror_evidence`], but loads nothing into the cache.
    pub fn is_in_mirror(&self, id: &EvidenceId, evidence_epoch: u64) -> bool {
        let copy = || self.copy_into_mirror(id).unwrap_or(false);
        self.evidence_fetcher.stored_ids.check_once((id, evidence_epoch), copy)
    }

    /// Brings `id` from either ledger into the cache and the mirror. Returns false if neither has it.
    pub fn load_local_evidence(&self, id: &EvidenceId) -> Result<bool> {
        Ok(self.copy_into_mirror(id)?
            && (self.evidence_cache.contains(id) || self.ledgers.mirror.load_evidence(id)?))
    }

    /// Like [`Self::load_local_evidence`], but also returns false if that would read a long revocation log.
    pub(super) fn load_small_local_evidence(&self, id: &EvidenceId) -> Result<bool> {
        Ok((self.evidence_cache.contains(id) || self.ledgers.load_small_evidence(id)?)
            && self.copy_into_mirror(id)?)
    }

    fn copy_into_mirror(&self, id: &EvidenceId) -> Result<bool> {
        let (mirror, governed) = (&self.ledgers.mirror, &self.ledgers.governed);
        if !mirror.has_evidence(id)? {
            if !governed.has_evidence(id)? {
                return Ok(false);
            }
            let is_stored = |id: &EvidenceId| mirror.has_evidence(id).unwrap_or(false);
            for evidence in EvidenceClosure::find_missing(&**governed, &[*id], is_stored)? {
                let mut batch = self.begin_evidence_batch();
                batch.put_evidence_batch(evidence?)?;
                batch.finish()?;
            }
        }
        Ok(true)
    }
}
