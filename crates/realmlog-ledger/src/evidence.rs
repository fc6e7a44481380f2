//! Stored evidence. A ledger holds an object only together with all its dependencies.

use std::borrow::Cow;

use bytes::Bytes;
use foldhash::HashSet;
use realmlog_protocol::{EvidenceId, EvidenceObject, HashedSegment, RealmId, RevocationSegment};
use realmlog_store::StoreError;

use crate::batch::LedgerBatch;
use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::evidence_closure::{EvidenceBatch, EvidenceReader, load_closure, preload_closures};
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::remote::EvidenceMarks;
use crate::side_record::SideRecord;

/// Fills a hash table of 2^17 slots, 4.3 MB, without a further resize.
const MAX_IDS_PER_GENERATION: usize = 114_000;

/// A bounded set that keeps the recently used ids.
#[derive(Default)]
pub(crate) struct RecentIdSet {
    current: HashSet<EvidenceId>,
    previous: HashSet<EvidenceId>,
    /// While a mirror collects unused evidence. Every id in the set is then marked.
    marks: Option<EvidenceMarks>,
    /// Counts the changes of `marks` that [`Content::change_evidence_marks`] makes.
    change_count: u64,
}

impl RecentIdSet {
    pub fn insert(&mut self, id: EvidenceId) {
        self.mark_ids(&[id]);
        if self.current.len() == MAX_IDS_PER_GENERATION {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(id);
    }

    pub fn mark_ids(&mut self, ids: &[EvidenceId]) {
        if let Some(marks) = &mut self.marks {
            ids.iter().for_each(|id| marks.mark_id(id));
        }
    }

    /// Returns whether the stored `object` is being released, and so counts as absent.
    pub fn is_unused(&self, id: &EvidenceId, object: &EvidenceObject) -> bool {
        matches!(object, EvidenceObject::Grant(_))
            && self.marks.as_ref().is_some_and(|marks| marks.is_unused(id))
    }

    /// Returns whether the set has `id`, and counts that as a use.
    pub fn refresh(&mut self, id: &EvidenceId) -> bool {
        if self.current.contains(id) {
            return true;
        }
        self.previous.take(id).map(|id| self.insert(id)).is_some()
    }
}

impl Content {
    pub fn read_evidence(&self, id: &EvidenceId) -> Result<Option<EvidenceObject>, StoreError> {
        let object = self.read_stored_evidence(id)?;
        Ok(object.or_else(|| self.remote.unstored_bundles.lock().get_object(id)))
    }

    fn read_stored_evidence(&self, id: &EvidenceId) -> Result<Option<EvidenceObject>, StoreError> {
        self.find_side_record(Key::Evidence(id), 0, |record| match record {
            SideRecord::Evidence { id: found, object } if found == *id => Some(object.into_owned()),
            SideRecord::Revocations { last_id, segment } => self
                .find_revocation_index(&last_id, segment.into_owned(), id)
                .map(|(block, index)| EvidenceObject::Revocation(block.get_entry(index))),
            _ => None,
        })
    }

    pub fn has_evidence(&self, id: &EvidenceId) -> Result<bool, StoreError> {
        let mut recent_ids = self.stored_evidence.lock();
        while !recent_ids.refresh(id) {
            let change_count = recent_ids.change_count;
            drop(recent_ids);
            let Some(object) = self.read_stored_evidence(id)? else { return Ok(false) };
            recent_ids = self.stored_evidence.lock();
            if recent_ids.is_unused(id, &object) {
                return Ok(false);
            } else if recent_ids.change_count == change_count {
                recent_ids.insert(*id);
            }
        }
        Ok(true)
    }

    pub fn get_evidence_epoch(&self) -> u64 {
        self.epoch.wrapping_add(self.stored_evidence.lock().change_count)
    }

    /// Also forgets the ids and the fetched commits that were known to have their evidence.
    pub fn change_evidence_marks(&self, change: impl FnOnce(&mut Option<EvidenceMarks>)) {
        let mut recent_ids = self.stored_evidence.lock();
        change(&mut recent_ids.marks);
        (recent_ids.current, recent_ids.previous) = Default::default();
        recent_ids.change_count += 1;
        drop(recent_ids);
        self.remote.forget_answers(|_| true);
    }
}

impl LedgerBatch<'_> {
    /// Stores those of `objects` that are new. They come dependencies first, and the caller has
    /// found them valid. Fails at the first object that has a dependency outside this ledger.
    pub fn put_evidence(&mut self, objects: &[EvidenceObject]) -> Result<()> {
        let objects = objects.iter().map(|object| (object.compute_id(), object));
        self.put_identified_evidence(objects)
    }

    /// Like [`Self::set_realm_metadata`], for a value that only accounts for the evidence that is
    /// stored next. A mirror flushes it with that evidence, and not at the end of this batch.
    pub fn set_evidence_metadata(
        &mut self,
        realm: &RealmId,
        name: &str,
        value: Bytes,
    ) -> Result<()> {
        let needs_flush = self.needs_flush;
        self.set_realm_metadata(realm, name, Some(value))?;
        self.needs_flush = needs_flush;
        Ok(())
    }

    /// Like [`Self::put_evidence`] for objects whose ids the caller has computed.
    pub fn put_identified_evidence<'a>(
        &mut self,
        objects: impl IntoIterator<Item = (EvidenceId, &'a EvidenceObject)>,
    ) -> Result<()> {
        let uses_segments = self.ledger.has_revocation_segments();
        self.ledger.shared.write(|content| {
            let (mut last_new_id, mut segments) = (EvidenceId::ZERO, Vec::new());
            let write_segments = |segments: &mut Vec<HashedSegment>| {
                let write = |segment| content.write_revocations(&segment, uses_segments);
                segments.drain(..).try_for_each(write)
            };
            for (id, object) in objects {
                if let EvidenceObject::Revocation(entry) = object {
                    HashedSegment::append_entry(&mut segments, id, *entry);
                    continue;
                }
                write_segments(&mut segments)?;
                // What depends on a new object is new too.
                let is_new = object.list_dependencies().any(|id| id == last_new_id);
                if !is_new && content.has_evidence(&id)? {
                    continue;
                }
                for dependency in object.list_dependencies().filter(|id| *id != last_new_id) {
                    if !content.has_evidence(&dependency)? {
                        return Err(LedgerError::MissingEvidence(dependency));
                    }
                }
                content
                    .write_side_record(SideRecord::Evidence { id, object: Cow::Borrowed(object) });
                last_new_id = id;
            }
            write_segments(&mut segments)
        })
    }

    /// Like [`Self::put_evidence`] for a part of another ledger's closure.
    pub fn put_evidence_batch(&mut self, batch: EvidenceBatch) -> Result<()> {
        self.put_identified_segments(batch.segments)?;
        self.put_identified_evidence(batch.objects.iter().map(|(id, object)| (*id, object)))
    }
}

impl Ledger {
    /// Returns a number that changes whenever evidence that [`Self::has_evidence`] has found may
    /// become absent. A caller that remembers such an answer must then ask again.
    pub fn get_evidence_epoch(&self) -> u64 {
        self.shared.lock_content().get_evidence_epoch()
    }

    /// Returns whether this ledger stores the object `id`. A recently used id reads no file.
    pub fn has_evidence(&self, id: &EvidenceId) -> Result<bool> {
        self.shared.read(|content| content.has_evidence(id))
    }

    /// Returns those of `ids` that this ledger does not store, in order. The lookups' cache misses overlap.
    pub fn list_missing_evidence(&self, ids: &[EvidenceId]) -> Result<Vec<EvidenceId>> {
        self.shared.read(|content| {
            let mut recent_ids = content.stored_evidence.lock();
            let candidates: Vec<_> = ids.iter().filter(|id| !recent_ids.refresh(id)).collect();
            drop(recent_ids);
            let get_query = |id| (content.hash_key(Key::Evidence(id)), 0);
            let mut absent_keys = Vec::from_iter(candidates.iter().copied().map(get_query));
            content.store.retain_absent_keys(&mut absent_keys);
            let mut absent_keys = absent_keys.into_iter().peekable();
            let mut missing_ids = Vec::with_capacity(candidates.len());
            for id in candidates {
                if absent_keys.next_if_eq(&get_query(id)).is_some() || !content.has_evidence(id)? {
                    missing_ids.push(*id);
                }
            }
            Ok::<_, StoreError>(missing_ids)
        })
    }

    /// Reads the object `id`.
    pub fn get_evidence(&self, id: &EvidenceId) -> Result<Option<EvidenceObject>> {
        self.shared.read(|content| content.read_evidence(id))
    }

    /// Loads the object `id` and its dependencies into the evidence cache. Returns `false` if it
    /// is neither cached nor stored.
    pub fn load_evidence(&self, id: &EvidenceId) -> Result<bool> {
        load_closure(&self.shared.evidence_cache, id, self, usize::MAX)
    }

    /// Tries to load `ids` together, which makes [`Self::load_evidence`] for each of them cheaper.
    pub fn preload_evidence(&self, ids: &[EvidenceId]) {
        preload_closures(&self.shared.evidence_cache, ids, self);
    }
}

impl EvidenceReader for Content {
    fn read_object(&self, id: &EvidenceId) -> Result<Option<EvidenceObject>> {
        Ok(self.read_evidence(id)?)
    }

    fn read_revocation_block(&self, last_id: &EvidenceId) -> Result<Option<RevocationSegment>> {
        Ok(self.read_revocations(last_id)?)
    }
}

impl EvidenceReader for Ledger {
    fn read_object(&self, id: &EvidenceId) -> Result<Option<EvidenceObject>> {
        self.get_evidence(id)
    }

    fn read_revocation_block(&self, last_id: &EvidenceId) -> Result<Option<RevocationSegment>> {
        self.shared.read(|content| content.read_revocations(last_id))
    }
}
