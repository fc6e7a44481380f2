//! Stored evidence. A ledger holds an object only together with all its dependencies.

use std::borrow::Cow;

use foldhash::HashSet;
use realmlog_core::{CheckError, EvidenceCache};
use realmlog_protocol::{EvidenceId, EvidenceObject};
use realmlog_store::StoreError;

use crate::batch::LedgerBatch;
use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::side_record::SideRecord;

/// Fills a hash table of 2^17 slots, 4.3 MB, without a further resize.
const MAX_IDS_PER_GENERATION: usize = 114_000;
/// Loads of one closure whose dependencies the cache keeps evicting before they are used.
const MAX_LOAD_ATTEMPTS: usize = 4;

/// A bounded set that keeps the recently used ids.
#[derive(Default)]
pub(crate) struct RecentIdSet {
    current: HashSet<EvidenceId>,
    previous: HashSet<EvidenceId>,
}

impl RecentIdSet {
    pub fn insert(&mut self, id: EvidenceId) {
        if self.current.len() == MAX_IDS_PER_GENERATION {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(id);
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
        self.find_side_record(Key::Evidence(id), 0, |record| match record {
            SideRecord::Evidence { id: found, object } if found == *id => Some(object.into_owned()),
            _ => None,
        })
    }

    fn has_evidence(&self, id: &EvidenceId) -> Result<bool, StoreError> {
        if self.stored_evidence.lock().refresh(id) {
            return Ok(true);
        }
        let is_stored = self.read_evidence(id)?.is_some();
        if is_stored {
            self.stored_evidence.lock().insert(*id);
        }
        Ok(is_stored)
    }
}

impl LedgerBatch<'_> {
    /// Stores those of `objects` that are new. They come dependencies first, and the caller has
    /// found them valid. Fails at the first object that has a dependency outside this ledger.
    pub fn put_evidence(&mut self, objects: &[EvidenceObject]) -> Result<()> {
        objects.iter().try_for_each(|object| {
            let id = object.compute_id();
            self.ledger.shared.write(|content| {
                if content.has_evidence(&id)? {
                    return Ok(());
                }
                for dependency in object.list_dependencies() {
                    if !content.has_evidence(&dependency)? {
                        return Err(LedgerError::MissingEvidence(dependency));
                    }
                }
                content
                    .write_side_record(SideRecord::Evidence { id, object: Cow::Borrowed(object) });
                Ok(())
            })
        })
    }
}

impl Ledger {
    /// Returns whether this ledger stores the object `id`. A recently used id reads no file.
    pub fn has_evidence(&self, id: &EvidenceId) -> Result<bool> {
        self.shared.read(|content| content.has_evidence(id))
    }

    /// Reads the object `id`.
    pub fn get_evidence(&self, id: &EvidenceId) -> Result<Option<EvidenceObject>> {
        self.shared.read(|content| content.read_evidence(id))
    }

    /// Loads the object `id` and its dependencies into the evidence cache. Returns `false` if it
    /// is neither cached nor stored.
    pub fn load_evidence(&self, id: &EvidenceId) -> Result<bool> {
        load_closure(&self.shared.evidence_cache, id, |id| self.get_evidence(id))
    }

    /// Reads `roots` and their transitive dependencies, dependencies first and each once. The walk
    /// skips zero ids, and stops at ids for which `is_known`, called once per id, returns `true`.
    pub fn collect_evidence_closure(
        &self,
        roots: &[EvidenceId],
        is_known: impl FnMut(&EvidenceId) -> bool,
    ) -> Result<Vec<(EvidenceId, EvidenceObject)>> {
        collect_closure(roots, is_known, |id| self.get_evidence(id))
    }
}

/// Walks the evidence graph without recursion, since revocation logs are long chains.
pub(crate) fn collect_closure(
    roots: &[EvidenceId],
    mut is_known: impl FnMut(&EvidenceId) -> bool,
    read_object: impl Fn(&EvidenceId) -> Result<Option<EvidenceObject>>,
) -> Result<Vec<(EvidenceId, EvidenceObject)>> {
    let mut closure = Vec::new();
    let mut visited = HashSet::default();
    // An item that carries its object has had its dependencies pushed above it.
    let mut stack: Vec<_> = roots.iter().rev().map(|id| (*id, None)).collect();
    while let Some((id, object)) = stack.pop() {
        if let Some(object) = object {
            closure.push((id, object));
        } else if id != EvidenceId::ZERO && visited.insert(id) && !is_known(&id) {
            let object = read_object(&id)?.ok_or(LedgerError::MissingEvidence(id))?;
            let dependencies = object.list_dependencies();
            stack.push((id, Some(object)));
            stack.extend(dependencies.map(|id| (id, None)));
        }
    }
    Ok(closure)
}

/// Inserts the closure of `id` into `cache`, and returns `false` if a part of it is not stored.
pub(crate) fn load_closure(
    cache: &EvidenceCache,
    id: &EvidenceId,
    read_object: impl Fn(&EvidenceId) -> Result<Option<EvidenceObject>>,
) -> Result<bool> {
    for _ in 0..MAX_LOAD_ATTEMPTS {
        let objects: Vec<_> = match collect_closure(&[*id], |id| cache.contains(id), &read_object) {
            Ok(closure) => closure.into_iter().map(|(_, object)| object).collect(),
            Err(LedgerError::MissingEvidence(_)) => return Ok(false),
            Err(error) => return Err(error),
        };
        let verdicts = cache.insert_trusted(&objects);
        if !verdicts.iter().any(|(_, verdict)| matches!(verdict, Err(CheckError::Pending(_)))) {
            return Ok(true);
        }
    }
    Err(LedgerError::MissingEvidence(*id))
}
