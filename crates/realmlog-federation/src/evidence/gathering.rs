//! A walk through the dependencies that the mirror lacks, within a bound on memory. No I/O.

use std::ops::Deref;

use foldhash::HashSet;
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

pub(super) fn estimate_bytes(object: &EvidenceObject) -> usize {
    borsh::object_length(object).unwrap_or(0) + OBJECT_OVERHEAD_BYTES
}

#[derive(Default)]
pub(super) struct Gathering {
    roots: Vec<EvidenceRequest>,
    pub objects: ObjectMap,
    pub visited_ids: HashSet<EvidenceId>,
    pub pending: Vec<EvidenceRequest>,
    /// Of the fetched objects.
    byte_count: usize,
    level_count: u32,
}

impl Gathering {
    /// Starts a walk from `roots`, which uses `supplied` objects before any fetch.
    pub fn new(roots: &[EvidenceRequest], supplied: ObjectMap) -> Self {
        let (roots, pending) = (roots.to_vec(), roots.to_vec());
        Self { roots, objects: supplied, pending, ..Self::default() }
    }

    /// Returns how many of the first requests this walk still serves.
    pub fn count_roots(&self) -> usize {
        self.roots.len()
    }

    /// Adds the result of one round of fetches. Returns false if the walk cannot end within its
    /// bounds, which no valid closure causes.
    pub fn add_fetched_objects(&mut self, objects: ObjectMap) -> bool {
        self.byte_count += objects.values().map(|object| estimate_bytes(object)).sum::<usize>();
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
