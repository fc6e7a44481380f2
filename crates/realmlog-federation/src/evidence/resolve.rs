//! Obtains the whole closure of some evidence ids, one level of dependencies per round trip.

use std::sync::Arc;

use foldhash::HashSet;
use realmlog_core::SignaturePolicy;
use realmlog_protocol::EvidenceId;
use realmlog_transport::Link;

use super::fetch::ObjectMap;
use super::{SharedObject, is_revocation, walk_dependencies};
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{CommitReference, EvidenceRequest, MAX_ANCESTOR_COUNT};

/// The most unverified objects that one resolution holds. A longer revocation log is walked back
/// to its stored prefix first, and then fetched again in parts of this size.
const MAX_GATHERED_OBJECTS: usize = 1 << 17;
/// With `MAX_GATHERED_OBJECTS`, bounds the length of a revocation log that can be fetched.
const MAX_DEFERRED_PARTS: usize = 256;
/// Objects that are verified before other tasks may run.
const OBJECTS_PER_SLICE: usize = 128;

enum Gathered {
    Complete(ObjectMap),
    /// The closure is too large. These requests must be resolved first.
    Deferred(Vec<EvidenceRequest>),
}

impl EvidenceRequest {
    /// Requests `id` without ancestors.
    pub fn new(id: EvidenceId, named_by: Option<CommitReference>) -> Self {
        Self { id, named_by, ancestor_count: 0 }
    }
}

impl Context {
    /// Returns once the cache has a verdict on every request and the mirror holds the valid ones.
    /// `supplied` objects are used before any fetch. Returns the objects that are invalid.
    pub async fn resolve_evidence(
        self: &Arc<Self>,
        requests: Vec<EvidenceRequest>,
        supplied: &[SharedObject],
        sources: &[Link],
    ) -> Result<Vec<SharedObject>> {
        self.store_pooled_evidence();
        let supplied = supplied.iter().map(|object| (object.compute_id(), object.clone()));
        let supplied: ObjectMap = supplied.collect();
        let mut invalid_objects = Vec::new();
        let mut parts = vec![requests];
        while let Some(requests) = parts.pop() {
            match self.gather_closure(requests.clone(), supplied.clone(), sources).await? {
                Gathered::Deferred(earlier) if parts.len() >= MAX_DEFERRED_PARTS => {
                    return Err(FederationError::EvidenceUnavailable(earlier[0].id));
                }
                Gathered::Deferred(earlier) => parts.extend([requests, earlier]),
                Gathered::Complete(mut objects) => {
                    let roots = requests.iter().map(|request| request.id);
                    let ordered = walk_dependencies(roots, |id| objects.remove(id));
                    for slice in ordered.chunks(OBJECTS_PER_SLICE) {
                        invalid_objects
                            .extend(self.store_evidence(slice, SignaturePolicy::Verify)?);
                        tokio::task::yield_now().await;
                    }
                }
            }
        }
        Ok(invalid_objects)
    }

    async fn gather_closure(
        self: &Arc<Self>,
        mut pending: Vec<EvidenceRequest>,
        mut objects: ObjectMap,
        sources: &[Link],
    ) -> Result<Gathered> {
        let max_object_count = objects.len() + 8 * pending.len() + MAX_GATHERED_OBJECTS;
        let mut visited_ids = HashSet::default();
        loop {
            let mut missing = Vec::new();
            while let Some(request) = pending.pop() {
                if !visited_ids.insert(request.id) || self.load_local_evidence(&request.id)? {
                    continue;
                }
                match objects.get(&request.id) {
                    Some(object) => pending.extend(list_dependency_requests(&request, object)),
                    None => missing.push(request),
                }
            }
            if missing.is_empty() {
                return Ok(Gathered::Complete(objects));
            }
            if objects.len() > max_object_count {
                return Ok(Gathered::Deferred(missing));
            }
            self.fetch_objects(missing.clone(), sources, &mut objects).await?;
            for mut request in missing {
                let Some(object) = objects.get(&request.id) else { continue };
                // The length of the missing suffix is unknown, so each round asks for more of it.
                if is_revocation(object) {
                    request.ancestor_count = MAX_ANCESTOR_COUNT.min(request.ancestor_count * 4 + 3);
                }
                pending.extend(list_dependency_requests(&request, object));
            }
        }
    }
}

fn list_dependency_requests(
    request: &EvidenceRequest,
    object: &SharedObject,
) -> impl Iterator<Item = EvidenceRequest> + use<> {
    let request = *request;
    object.list_dependencies().map(move |id| EvidenceRequest { id, ..request })
}
