//! Reads evidence objects with their transitive dependencies, in bounded memory.

use std::vec;

use foldhash::HashSet;
use realmlog_core::{CheckError, EvidenceCache};
use realmlog_protocol::{EvidenceId, EvidenceObject};

use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::revocation_log::RevocationSegment;

/// The most revocation entries in one batch of a closure.
const MAX_SEGMENT_LENGTH: usize = 8_192;
/// Loads of one closure whose dependencies the cache keeps evicting before they are used.
const MAX_LOAD_ATTEMPTS: usize = 4;
/// Bounds the memory of one step of [`preload_closures`].
const MAX_PRELOADED_CLOSURES: usize = 16;

type Batch = Vec<(EvidenceId, EvidenceObject)>;

/// Storage that holds each evidence object together with all its dependencies.
pub trait EvidenceReader {
    /// Reads the object `id`.
    fn read_object(&self, id: &EvidenceId) -> Result<Option<EvidenceObject>>;

    /// Reads the revocation entry `last_id` and those before it, `max_count` in all or to the log's
    /// start. Returns `None` if no such entry is stored.
    fn read_revocation_segment(
        &self,
        last_id: &EvidenceId,
        max_count: usize,
    ) -> Result<Option<RevocationSegment>>;
}

enum Part {
    Objects(Batch),
    /// Entries of a long revocation log, which are read again when they are due.
    Revocations {
        last_id: EvidenceId,
        count: usize,
    },
}

/// Yields the objects of a closure in batches, dependencies first. There is more than one batch only
/// if it includes thousands of entries of one revocation log. Such entries can repeat if several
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
        mut is_known: impl FnMut(&EvidenceId) -> bool,
    ) -> Result<Self> {
        let mut walk = Walk { parts: Vec::new(), visited_ids: HashSet::default() };
        // An item that carries its object has had its dependencies pushed above it.
        let mut stack: Vec<_> = roots.iter().rev().map(|id| (*id, None)).collect();
        while let Some((id, object)) = stack.pop() {
            if let Some(object) = object {
                walk.push_object(id, object);
            } else if !walk.is_covered(&id, &mut is_known) {
                match reader.read_object(&id)?.ok_or(LedgerError::MissingEvidence(id))? {
                    EvidenceObject::Revocation(entry) => {
                        walk.push_revocation_log(reader, entry.previous, &mut is_known)?;
                        walk.push_object(id, EvidenceObject::Revocation(entry));
                    }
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
        let objects = self.parts.as_slice().iter().flat_map(|part| match part {
            Part::Objects(objects) => objects.as_slice(),
            Part::Revocations { .. } => &[],
        });
        objects.filter(|(_, object)| !matches!(object, EvidenceObject::Revocation(_))).count()
    }

    /// Reads all batches into one list, each object once.
    pub fn collect_objects(self) -> Result<Batch> {
        let (mut objects, mut ids) = (Vec::new(), HashSet::default());
        for batch in self {
            objects.extend(batch?.into_iter().filter(|(id, _)| ids.insert(*id)));
        }
        Ok(objects)
    }
}

impl<Reader: EvidenceReader> Iterator for EvidenceClosure<'_, Reader> {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        Some(match self.parts.next()? {
            Part::Objects(objects) => Ok(objects),
            Part::Revocations { last_id, count } => read_segment(self.reader, &last_id, count)
                .map(|segment| segment.list_objects().collect()),
        })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.parts.size_hint()
    }
}

impl<Reader: EvidenceReader> ExactSizeIterator for EvidenceClosure<'_, Reader> {}

struct Walk {
    parts: Vec<Part>,
    /// The ids in all [`Part::Objects`].
    visited_ids: HashSet<EvidenceId>,
}

impl Walk {
    fn is_covered(&self, id: &EvidenceId, is_known: &mut impl FnMut(&EvidenceId) -> bool) -> bool {
        *id == EvidenceId::ZERO || self.visited_ids.contains(id) || is_known(id)
    }

    fn push_object(&mut self, id: EvidenceId, object: EvidenceObject) {
        self.visited_ids.insert(id);
        match self.parts.last_mut() {
            Some(Part::Objects(objects)) => objects.push((id, object)),
            _ => self.parts.push(Part::Objects(vec![(id, object)])),
        }
    }

    /// Adds the entries up to `last_id` that are not covered. They are a suffix of unknown length,
    /// so each read is longer than the one before.
    fn push_revocation_log(
        &mut self,
        reader: &impl EvidenceReader,
        mut last_id: EvidenceId,
        is_known: &mut impl FnMut(&EvidenceId) -> bool,
    ) -> Result<()> {
        let (mut last_segments, mut long_parts) = (Vec::new(), Vec::new());
        let mut max_count = 2;
        while !self.is_covered(&last_id, is_known) {
            let mut segment = read_segment(reader, &last_id, max_count)?;
            if self.is_covered(&segment.previous, is_known) {
                segment.remove_prefix(|id| self.is_covered(id, is_known));
            }
            let (previous, count) = (segment.previous, segment.grants.len());
            match max_count {
                MAX_SEGMENT_LENGTH => long_parts.push(Part::Revocations { last_id, count }),
                _ => last_segments.push(segment),
            }
            (last_id, max_count) = (previous, MAX_SEGMENT_LENGTH.min(4 * max_count));
        }
        self.parts.extend(long_parts.into_iter().rev());
        for (id, object) in last_segments.iter().rev().flat_map(RevocationSegment::list_objects) {
            self.push_object(id, object);
        }
        Ok(())
    }
}

fn read_segment(
    reader: &impl EvidenceReader,
    last_id: &EvidenceId,
    max_count: usize,
) -> Result<RevocationSegment> {
    reader
        .read_revocation_segment(last_id, max_count)?
        .ok_or(LedgerError::MissingEvidence(*last_id))
}

/// Inserts the closure of `id` into `cache`, and returns `false` if a part of it is not stored.
pub(crate) fn load_closure(
    cache: &EvidenceCache,
    id: &EvidenceId,
    reader: &impl EvidenceReader,
) -> Result<bool> {
    for _ in 0..MAX_LOAD_ATTEMPTS {
        match try_load_closure(cache, &[*id], reader) {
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
        let _ = try_load_closure(cache, group, reader);
    }
}

/// Returns `false` if the cache has evicted a dependency meanwhile.
fn try_load_closure(
    cache: &EvidenceCache,
    ids: &[EvidenceId],
    reader: &impl EvidenceReader,
) -> Result<bool> {
    for batch in EvidenceClosure::find(reader, ids, |id| cache.contains(id))? {
        let verdicts = cache.insert_stored(&batch?);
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
        Ok(attempt_count < MAX_LOAD_ATTEMPTS && load_closure(cache, id, content)?)
    }
}
