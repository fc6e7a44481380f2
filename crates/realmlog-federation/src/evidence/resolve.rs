//! Obtains the whole closure of some evidence ids, one level of dependencies per round trip.

use std::ops::Deref;
use std::sync::Arc;

use foldhash::HashSet;
use realmlog_core::{HashedEvidence, SignaturePolicy};
use realmlog_protocol::{EvidenceId, EvidenceObject, OrganizationId};
use realmlog_transport::Link;

use super::fetch::ObjectMap;
use super::{MAX_SMALL_REQUEST_OBJECTS, SharedObject, is_large_request, walk_dependencies};
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{CommitReference, EvidenceRequest};

/// The most unverified objects that one resolution holds beyond the bundles that it names.
const MAX_GATHERED_OBJECTS: usize = 1 << 17;
/// A revocation log of which more entries are missing is fetched in segments.
const MAX_GATHERED_ANCESTORS: u32 = 255;
/// Objects per signature batch. From 700 signatures on, a batch uses wider windows.
const OBJECTS_PER_SLICE: usize = 1_024;

/// The progress of a walk through the dependencies that the mirror lacks.
#[derive(Default)]
struct Gathering {
    objects: ObjectMap,
    visited_ids: HashSet<EvidenceId>,
    pending: Vec<EvidenceRequest>,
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
        let _permit = match sources.first().filter(|_| is_large_request(&requests)) {
            Some(sender) => {
                self.evidence_fetcher.large_resolutions.reserve_window(*sender, &requests).await
            }
            None => None,
        };
        self.store_urgent_evidence();
        self.store_pooled_evidence();
        let workers = self.select_workers(requests.first().and_then(|request| request.named_by));
        let roots: Vec<_> = requests.iter().map(|request| request.id).collect();
        let supplied = HashedEvidence::hash_objects(supplied)
            .into_iter()
            .map(|object| (object.get_id(), object));
        let gathering =
            Gathering { objects: supplied.collect(), pending: requests, ..Gathering::default() };
        let mut objects = self.gather_closure(gathering, sources).await?;
        let ordered = walk_dependencies(roots, |id| objects.remove(id));
        let mut invalid_objects = Vec::new();
        for slice in ordered.chunks(OBJECTS_PER_SLICE) {
            let (context, slice) = (self.clone(), slice.to_vec());
            let is_large = slice.len() > MAX_SMALL_REQUEST_OBJECTS;
            let store = move || context.store_evidence(&slice, SignaturePolicy::Verify);
            invalid_objects.extend(workers.run_job(is_large, store).await?);
        }
        Ok(invalid_objects)
    }

    async fn gather_closure(
        self: &Arc<Self>,
        mut gathering: Gathering,
        sources: &[Link],
    ) -> Result<ObjectMap> {
        let bundle_object_count = gathering.objects.len() + 8 * gathering.pending.len();
        let sources = &mut sources.to_vec();
        loop {
            let missing = self.find_missing_objects(&mut gathering).await?;
            let Some(first_missing) = missing.first() else { return Ok(gathering.objects) };
            if gathering.objects.len() > bundle_object_count + MAX_GATHERED_OBJECTS {
                return Err(FederationError::EvidenceUnavailable(first_missing.id));
            }
            if is_large_request(&missing) {
                // The few parents then come from the node that has supplied their children.
                sources.sort_by_key(|source| !matches!(source, Link::Bulk(_)));
            }
            self.fetch_objects(missing.clone(), sources, &mut gathering.objects).await?;
            let has_capacity =
                gathering.objects.len() < bundle_object_count + MAX_GATHERED_OBJECTS / 8;
            for (organization, request) in gathering.add_dependencies(missing, has_capacity) {
                Box::pin(self.fetch_revocation_log(organization, request, sources)).await?;
            }
        }
    }

    /// Follows the pending requests through the gathered objects, and returns those to be fetched.
    async fn find_missing_objects(
        self: &Arc<Self>,
        gathering: &mut Gathering,
    ) -> Result<Vec<EvidenceRequest>> {
        let mut missing = Vec::new();
        while let Some(request) = gathering.pending.pop() {
            let id = request.id;
            if !gathering.visited_ids.insert(id) {
                continue;
            }
            tokio::task::consume_budget().await;
            if self.ledgers.has_evidence(&id)? {
                // Its closure may hold a long revocation log that the cache or the mirror lacks.
                let is_loaded =
                    self.evidence_cache.contains(&id) && self.ledgers.mirror.has_evidence(&id)?;
                let is_large = !is_loaded && !self.has_cached_dependencies(&id)?;
                let context = self.clone();
                self.workers.run_job(is_large, move || context.load_local_evidence(&id)).await?;
            } else if let Some(object) = gathering.objects.get(&id) {
                gathering.pending.extend(list_dependency_requests(request, object));
            } else {
                missing.push(request);
            }
        }
        Ok(missing)
    }

    fn has_cached_dependencies(&self, id: &EvidenceId) -> Result<bool> {
        let is_cached = |id| {
            self.evidence_cache.contains(&id)
                && self.ledgers.mirror.has_evidence(&id).unwrap_or(false)
        };
        let object = self.ledgers.get_evidence(id)?;
        Ok(object.is_none_or(|object| object.list_dependencies().all(is_cached)))
    }
}

impl Gathering {
    /// Makes the dependencies of the `fetched` objects pending. Returns the revocation logs to be
    /// fetched in segments: the long ones, or all unless this gathering `has_capacity`.
    fn add_dependencies(
        &mut self,
        fetched: Vec<EvidenceRequest>,
        has_capacity: bool,
    ) -> Vec<(OrganizationId, EvidenceRequest)> {
        let mut long_logs = Vec::new();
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

fn list_dependency_requests(
    request: EvidenceRequest,
    object: &HashedEvidence,
) -> impl Iterator<Item = EvidenceRequest> + use<> {
    object.list_dependencies().map(move |id| EvidenceRequest { id, ..request })
}
