//! Reads evidence objects with their transitive dependencies, in bounded memory.

use std::vec;

use foldhash::HashSet;
use realmlog_core::{CheckError, EvidenceCache};
use realmlog_protocol::{EvidenceId, EvidenceObject, HashedSegment, RevocationSegment};

use crate::content::Content;
use crate::error::{LedgerError, Result};

/// The most entries of one revocation log in one batch of a closure.
pub(crate) const MAX_BATCH_REVOCATIONS: usize = 8_192;
/// Loads of one closure whose dependencies the cache keeps evicting before they are used.
const MAX_LOAD_ATTEMPTS: usize = 4;
/// Bounds the memory of one step of [`preload_closures`].
const MAX_PRELOADED_CLOSURES: usize = 16;

/// Storage that holds each evidence object together with all its dependencies.
pub trait EvidenceReader {
    /// Reads the object `id`.
    fn read_object(&self, id: &EvidenceId) -> Result<Option<EvidenceObject>>;

    /// Reads the revocation entry `last_id` and some of those before it. Returns `None` if no such
    /// entry is stored.
    fn read_revocation_block(&self, last_id: &EvidenceId) -> Result<Option<RevocationSegment>>;

    /// Like [`Self::read_revocation_block`], for `max_count` entries in all or to the log's start.
    fn read_revocation_segment(
        &self,
        last_id: &EvidenceId,
        max_count: usize,
    ) -> Result<Option<RevocationSegment>> {
        let (mut grants, mut next_id) = (Vec::new(), *last_id);
        while let Some(block) = self.read_revocation_block(&next_id)? {
            let first = keep_last_entries(block, max_count - grants.len());
            grants.extend(first.grants.iter().rev());
            next_id = first.previous;
            if grants.len() == max_count || next_id == EvidenceId::ZERO {
                grants.reverse();
                return Ok(Some(RevocationSegment { grants, ..first }));
            }
        }
        Ok(None)
    }
}

fn keep_last_entries(block: RevocationSegment, max_count: usize) -> RevocationSegment {
    match block.grants.len() {
        length if length <= max_count => block,
        length => HashedSegment::new(block).copy_range(length - max_count..length).into_segment(),
    }
}

/// A part of a closure. Each list has dependencies first.
#[derive(Default)]
pub struct EvidenceBatch {
    /// Each with the id of its last entry. They depend on none of `objects`.
    pub segments: Vec<(EvidenceId, RevocationSegment)>,
    /// Keys and grants.
    pub objects: Vec<(EvidenceId, EvidenceObject)>,
}

impl EvidenceBatch {
    /// Returns all entries and objects, dependencies first.
    pub fn into_objects(self) -> Vec<(EvidenceId, EvidenceObject)> {
        let entries = self.segments.iter().flat_map(|(_, segment)| segment.list_objects());
        entries.chain(self.objects).collect()
    }
}

enum Part {
    Batch(EvidenceBatch),
    /// Entries of a long revocation log, which are read again when they are due.
    Revocations {
        last_id: EvidenceId,
        count: usize,
    },
}

/// Yields the objects of a closure in batches, dependencies first. There is more than one batch only
/// if it includes thousands of entries of one revocation log. Revocation entries can repeat if several
/// roots lead to them, and no other object does.
pub struct EvidenceClosure<'a, Reader> {
    reader: &'a Reader,
    parts: vec::IntoIter<Part>,
}

impl<'a, Reader: EvidenceReader> EvidenceClosure<'a, Reader> {
    /// Walks from `roots`. It skips zero ids, and stops at ids for which `is_known` returns `true`.
    pub fn find(
        reader: &'a Reader,
        roots: &[EvidenceId],
        is_known: impl FnMut(&EvidenceId) -> bool,
    ) -> Result<Self> {
        Self::walk_roots(reader, roots, Walk { checks_each_entry: true, ..Walk::new(is_known) })
    }

    /// Like [`Self::find`], where `is_stored` also holds for the dependencies of each id for which it
    /// holds. New revocation entries are then not hashed.
    pub fn find_missing(
        reader: &'a Reader,
        roots: &[EvidenceId],
        is_stored: impl FnMut(&EvidenceId) -> bool,
    ) -> Result<Self> {
        Self::walk_roots(reader, roots, Walk::new(is_stored))
    }

    fn walk_roots(
        reader: &'a Reader,
        roots: &[EvidenceId],
        mut walk: Walk<impl FnMut(&EvidenceId) -> bool>,
    ) -> Result<Self> {
        // An item that carries its object has had its dependencies pushed above it.
        let mut stack: Vec<_> = roots.iter().rev().map(|id| (*id, None)).collect();
        while let Some((id, object)) = stack.pop() {
            if let Some(object) = object {
                walk.visited_ids.insert(id);
                walk.get_last_batch().objects.push((id, object));
            } else if !walk.is_covered(&id) {
                match reader.read_object(&id)?.ok_or(LedgerError::MissingEvidence(id))? {
                    EvidenceObject::Revocation(_) => walk.push_revocation_log(reader, id)?,
                    object => {
                        let dependencies = object.list_dependencies();
                        stack.push((id, Some(object)));
                        stack.extend(dependencies.map(|id| (id, None)));
                    }
                }
            }
        }
        Ok(Self { reader, parts: walk.parts.into_iter() })
    }

    /// Returns the number of objects that are not revocation entries.
    pub fn count_keys_and_grants(&self) -> usize {
        let count_objects = |part: &Part| match part {
            Part::Batch(batch) => batch.objects.len(),
            Part::Revocations { .. } => 0,
        };
        self.parts.as_slice().iter().map(count_objects).sum()
    }

    /// Reads all batches into one list, each object once.
    pub fn collect_objects(self) -> Result<Vec<(EvidenceId, EvidenceObject)>> {
        let (mut objects, mut ids) = (Vec::new(), HashSet::default());
        for batch in self {
            objects.extend(batch?.into_objects().into_iter().filter(|(id, _)| ids.insert(*id)));
        }
        Ok(objects)
    }
}

impl<Reader: EvidenceReader> Iterator for EvidenceClosure<'_, Reader> {
    type Item = Result<EvidenceBatch>;

    fn next(&mut self) -> Option<Result<EvidenceBatch>> {
        let read_batch = |last_id, count| {
            let segment = self.reader.read_revocation_segment(&last_id, count)?;
            let segment = segment.ok_or(LedgerError::MissingEvidence(last_id))?;
            Ok(EvidenceBatch { segments: vec![(last_id, segment)], objects: Vec::new() })
        };
        Some(match self.parts.next()? {
            Part::Batch(batch) => Ok(batch),
            Part::Revocations { last_id, count } => read_batch(last_id, count),
        })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.parts.size_hint()
    }
}

impl<Reader: EvidenceReader> ExactSizeIterator for EvidenceClosure<'_, Reader> {}

struct Walk<IsKnown> {
    parts: Vec<Part>,
    /// The ids of the objects, and the last ids of the segments, in `parts`.
    visited_ids: HashSet<EvidenceId>,
    is_known: IsKnown,
    /// Whether `is_known` may hold for a revocation entry and not for those before it.
    checks_each_entry: bool,
    /// How many more revocation entries the walk may add. Further ones count as missing.
    max_revocation_count: usize,
}

impl<IsKnown: FnMut(&EvidenceId) -> bool> Walk<IsKnown> {
    fn new(is_known: IsKnown) -> Self {
        let (parts, visited_ids) = Default::default();
        let (checks_each_entry, max_revocation_count) = (false, usize::MAX);
        Self { parts, visited_ids, is_known, checks_each_entry, max_revocation_count }
    }

    fn is_covered(&mut self, id: &EvidenceId) -> bool {
        *id == EvidenceId::ZERO || self.visited_ids.contains(id) || (self.is_known)(id)
    }

    fn get_last_batch(&mut self) -> &mut EvidenceBatch {
        if !matches!(self.parts.last(), Some(Part::Batch(_))) {
            self.parts.push(Part::Batch(EvidenceBatch::default()));
        }
        match self.parts.last_mut() {
            Some(Part::Batch(batch)) => batch,
            _ => unreachable!("the last part is a batch"),
        }
    }

    /// Adds the entries that are not covered, up to `last_id`, which is one of them.
    fn push_revocation_log(
        &mut self,
        reader: &impl EvidenceReader,
        mut last_id: EvidenceId,
    ) -> Result<()> {
        let (mut last_blocks, mut long_parts) = (Vec::new(), Vec::<(EvidenceId, usize)>::new());
        let (mut total_count, mut is_first_block) = (0, false);
        while !is_first_block {
            let block = reader.read_revocation_block(&last_id)?;
            let block = block.ok_or(LedgerError::MissingEvidence(last_id))?;
            let block = self.remove_covered_entries(block);
            is_first_block = self.is_covered(&block.previous);
            let (previous, count) = (block.previous, block.grants.len());
            self.max_revocation_count = (self.max_revocation_count.checked_sub(count))
                .ok_or(LedgerError::MissingEvidence(last_id))?;
            match long_parts.last_mut() {
                None if total_count + count <= MAX_BATCH_REVOCATIONS => {
                    last_blocks.push((last_id, block))
                }
                Some((_, part_count)) if *part_count + count <= MAX_BATCH_REVOCATIONS => {
                    *part_count += count
                }
                _ => long_parts.push((last_id, count)),
            }
            (last_id, total_count) = (previous, total_count + count);
        }
        for (last_id, count) in long_parts.into_iter().rev() {
            self.visited_ids.insert(last_id);
            self.parts.push(Part::Revocations { last_id, count });
        }
        self.visited_ids.extend(last_blocks.iter().map(|(last_id, _)| last_id));
        self.get_last_batch().segments.extend(last_blocks.into_iter().rev());
        Ok(())
    }

    fn remove_covered_entries(&mut self, block: RevocationSegment) -> RevocationSegment {
        let may_have_covered_entry = self.checks_each_entry
            || (self.is_covered(&block.previous)
                && block.list_objects().next().is_some_and(|(id, _)| self.is_covered(&id)));
        if !may_have_covered_entry {
            return block;
        }
        let block = HashedSegment::new(block);
        let covered_count = match self.checks_each_entry {
            true => {
                block.get_ids().iter().rposition(|id| self.is_covered(id)).map_or(0, |it| it + 1)
            }
            false => block.count_known_entries(|id| self.is_covered(id)),
        };
        block.copy_range(covered_count..block.grants.len()).into_segment()
    }
}

/// Inserts the closure of `id` into `cache`. Returns `false` if a part of it is not stored, or if
/// `cache` lacks more than `max_revocation_count` of its revocation entries.
pub(crate) fn load_closure(
    cache: &EvidenceCache,
    id: &EvidenceId,
    reader: &impl EvidenceReader,
    max_revocation_count: usize,
) -> Result<bool> {
    for _ in 0..MAX_LOAD_ATTEMPTS {
        match try_load_closure(cache, &[*id], reader, max_revocation_count) {
            Ok(false) => {}
            Err(LedgerError::MissingEvidence(_)) => return Ok(false),
            result => return result,
        }
    }
    Err(LedgerError::MissingEvidence(*id))
}

/// Inserts the closures of `ids` into `cache`, with their keys decompressed in parallel lanes. It reports
/// no failure, so the caller then uses [`load_closure`] for each id that the cache lacks.
pub(crate) fn preload_closures(
    cache: &EvidenceCache,
    ids: &[EvidenceId],
    reader: &impl EvidenceReader,
) {
    for group in ids.chunks(MAX_PRELOADED_CLOSURES).filter(|group| group.len() > 1) {
        let _ = try_load_closure(cache, group, reader, usize::MAX);
    }
}

/// Returns `false` if the cache has evicted a dependency meanwhile.
fn try_load_closure(
    cache: &EvidenceCache,
    ids: &[EvidenceId],
    reader: &impl EvidenceReader,
    max_revocation_count: usize,
) -> Result<bool> {
    let is_cached = |id: &EvidenceId| cache.contains(id);
    let walk = Walk { max_revocation_count, ..Walk::new(is_cached) };
    for batch in EvidenceClosure::walk_roots(reader, ids, walk)? {
        let EvidenceBatch { segments, objects } = batch?;
        // Another thread may be loading the same log.
        for (_, segment) in segments.into_iter().filter(|(last_id, _)| !is_cached(last_id)) {
            if cache.insert_revocations(&HashedSegment::new(segment)).is_err() {
                return Ok(false);
            }
        }
        let verdicts = cache.insert_stored(&objects);
        if verdicts.iter().any(|(_, verdict)| matches!(verdict, Err(CheckError::Pending(_)))) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Loads what the check of one commit or run finds missing from the cache: the revocation log of a
/// frontier, which no entry names and a restart has dropped.
#[derive(Default)]
pub(crate) struct EvidenceReloader {
    loaded_ids: Vec<EvidenceId>,
}

impl EvidenceReloader {
    /// Returns whether the check is worth repeating.
    pub fn reload_evidence(
        &mut self,
        content: &Content,
        cache: &EvidenceCache,
        id: &EvidenceId,
    ) -> Result<bool> {
        let attempt_count = self.loaded_ids.iter().filter(|loaded| *loaded == id).count();
        self.loaded_ids.push(*id);
        Ok(attempt_count < MAX_LOAD_ATTEMPTS && load_closure(cache, id, content, usize::MAX)?)
    }
}
