//! A walk through the dependencies that the mirror lacks, within a bound on memory. No I/O.

use std::ops::Deref;

use foldhash::{HashSet, HashSetExt};
use realmlog_core::HashedEvidence;
use realmlog_protocol::limits::MAX_ROOT_GENERATION;
use realmlog_protocol::{EvidenceId, EvidenceObject, OrganizationId};

use super::fetch::ObjectMap;
use super::walk_dependencies;
use crate::wire::EvidenceRequest;

/// The unverified objects that one walk holds. One valid closure has less than 3 MiB, apart from
/// revocation logs that are fetched in segments.
pub(super) const MAX_GATHERED_BYTES: usize = 16 << 20;
/// A valid closure has 8 grants above one certificate, and then a lineage or a revocation log.
const MAX_LEVEL_COUNT: u32 = 2 * MAX_ROOT_GENERATION;
/// A revocation log of which more entries are missing is fetched in segments.
const MAX_GATHERED_ANCESTORS: u32 = 255;
const OBJECT_OVERHEAD_BYTES: usize = 256;

pub(super) fn estimate_bytes(object: &HashedEvidence) -> usize {
    object.get_encoded_length() + OBJECT_OVERHEAD_BYTES
}

#[derive(Default)]
pub(super) struct Gathering {
    roots: Vec<EvidenceRequest>,
    pub objects: ObjectMap,
    visited_ids: HashSet<EvidenceId>,
    pub pending: Vec<EvidenceRequest>,
    /// Of the fetched objects.
    byte_count: usize,
    level_count: u32,
}

impl Gathering {
    /// Starts a walk from `roots`, which uses `supplied` objects before any fetch.
    pub fn new(roots: &[EvidenceRequest], supplied: ObjectMap) -> Self {
        let (roots, pending) = (roots.to_vec(), roots.to_vec());
        let visited_ids = HashSet::with_capacity(roots.len() + roots.len() / 8);
        Self { roots, objects: supplied, visited_ids, pending, ..Self::default() }
    }

    /// Returns how many of the first requests this walk still serves.
    pub fn count_roots(&self) -> usize {
        self.roots.len()
    }

    /// Removes and returns up to `max_count` pending requests whose ids are new to this walk.
    pub fn take_unvisited(&mut self, max_count: usize) -> Vec<EvidenceRequest> {
        let pending = std::iter::from_fn(|| self.pending.pop());
        pending.filter(|request| self.visited_ids.insert(request.id)).take(max_count).collect()
    }

    /// Adds the result of one round of fetches. Returns false if the walk cannot end within its
    /// bounds, which no valid closure causes.
    pub fn add_fetched_objects(&mut self, mut objects: ObjectMap) -> bool {
        self.byte_count += objects.values().map(estimate_bytes).sum::<usize>();
        if self.objects.len() < objects.len() {
            std::mem::swap(&mut self.objects, &mut objects);
        }
        self.objects.extend(objects);
        self.level_count += 1;
        self.level_count <= MAX_LEVEL_COUNT && (self.roots.len() > 1 || !self.is_full())
    }

    pub fn is_full(&self) -> bool {
        self.byte_count > MAX_GATHERED_BYTES
    }

    /// Returns a walk from the first half of the roots, with the objects that they lead to.
    pub fn into_first_half(mut self) -> Self {
        self.roots.truncate(self.roots.len().div_ceil(2));
        let mut half = Self::new(&self.roots, ObjectMap::default());
        let objects = self.into_ordered_objects().into_iter();
        half.add_fetched_objects(objects.map(|object| (object.get_id(), object)).collect());
        half
    }

    /// Returns the objects that the roots lead to, dependencies first.
    pub fn into_ordered_objects(mut self) -> Vec<HashedEvidence> {
        walk_dependencies(self.roots.iter().map(|root| root.id), |id| self.objects.remove(id))
    }

    /// Makes the dependencies of the `fetched` objects pending. Returns the revocation logs to be
    /// fetched in segments: the long ones, or all once this gathering is half full.
    pub fn add_dependencies(
        &mut self,
        fetched: Vec<EvidenceRequest>,
    ) -> Vec<(OrganizationId, EvidenceRequest)> {
        let (mut long_logs, has_capacity) = (Vec::new(), self.byte_count < MAX_GATHERED_BYTES / 2);
        for mut request in fetched {
            let Some(object) = self.objects.get(&request.id) else { continue };
            if let EvidenceObject::Revocation(entry) = **object {
                // The length of the missing suffix is unknown, so each round asks for more of it.
                request.ancestor_count = request.ancestor_count * 4 + 3;
                if request.ancestor_count > MAX_GATHERED_ANCESTORS || !has_capacity {
                    let id = self.find_first_ungathered(entry.previous);
                    long_logs.push((entry.organization, EvidenceRequest { id, ..request }));
                    request.ancestor_count = 0;
                }
            }
            self.pending.extend(list_dependency_requests(request, object));
        }
        long_logs
    }

    /// Follows a revocation log backwards from `id` through the gathered entries.
    fn find_first_ungathered(&self, mut id: EvidenceId) -> EvidenceId {
        while let Some(EvidenceObject::Revocation(entry)) = self.objects.get(&id).map(Deref::deref)
        {
            id = entry.previous;
        }
        id
    }
}

pub(super) fn list_dependency_requests(
    request: EvidenceRequest,
    object: &HashedEvidence,
) -> impl Iterator<Item = EvidenceRequest> + use<> {
    object.list_dependencies().map(move |id| EvidenceRequest { id, ..request })
}
