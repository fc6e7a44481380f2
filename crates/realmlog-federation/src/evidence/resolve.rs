//! Obtains the whole closure of some evidence ids, one level of dependencies per round trip.
//!
//! The ids are resolved in groups whose closures fit a bound, and each group is stored before the
//! next is fetched. A resolution that fails therefore keeps its progress.

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMapExt;
use realmlog_core::{HashedEvidence, SignaturePolicy};
use realmlog_protocol::{EvidenceId, OrganizationId};
use realmlog_transport::Link;

use super::fetch::ObjectMap;
use super::gathering::{Gathering, MAX_GATHERED_BYTES, estimate_bytes, list_dependency_requests};
use super::quota::Payer;
use super::{MAX_SMALL_REQUEST_OBJECTS, SharedObject, is_key, is_large_request};
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{CommitReference, EvidenceRequest};

/// The ids in the first group. A group that exceeds its bound is halved.
const MAX_GROUP_LENGTH: usize = 4_096;
/// The ids that are looked up in the ledgers together, on the runtime's thread.
const LOOKUPS_PER_STEP: usize = 64;
/// Objects per signature batch. From 700 signatures on, a batch uses wider windows.
const OBJECTS_PER_SLICE: usize = 1_024;

impl EvidenceRequest {
    /// Requests `id` without ancestors.
    pub fn new(id: EvidenceId, named_by: Option<CommitReference>) -> Self {
        Self { id, named_by, ancestor_count: 0 }
    }
}

impl Context {
    /// Returns once the cache has a verdict on every request and the mirror holds the valid ones.
    /// `supplied` objects are used before any fetch. The first of `sources` is the sender, and
    /// `certifier` the organization whose current key has named the evidence. Returns the objects
    /// that are invalid.
    pub async fn resolve_evidence(
        self: &Arc<Self>,
        requests: Vec<EvidenceRequest>,
        supplied: &[SharedObject],
        sources: &[Link],
        certifier: Option<OrganizationId>,
    ) -> Result<Vec<SharedObject>> {
        let payer = Payer { sender: self.get_link_organization(sources[0]), certifier };
        let _permit = match sources.first().filter(|_| is_large_request(&requests)) {
            Some(sender) => {
                self.evidence_fetcher.large_resolutions.reserve_window(*sender, &requests).await
            }
            None => None,
        };
        self.wait_for_pushes_of(requests.iter().map(|request| request.id).collect()).await;
        let supplied = HashedEvidence::hash_objects(supplied).into_iter();
        let supplied: ObjectMap = supplied.map(|object| (object.get_id(), object)).collect();
        let (mut remaining, mut group_length) = (requests.as_slice(), MAX_GROUP_LENGTH);
        let (mut invalid_objects, mut invalid_bytes) = (Vec::new(), 0);
        while let Some(group) = remaining.chunks(group_length).next() {
            let gathering = Gathering::new(group, supplied.clone());
            let gathering = self.gather_closure(gathering, sources, payer).await?;
            group_length = gathering.count_roots();
            remaining = &remaining[group_length..];
            let objects = gathering.into_ordered_objects();
            let rejected = self.store_gathered_objects(&objects, group[0], sources, payer).await?;
            // A proof with more does not fit a frame.
            let kept = rejected.iter().take_while(|object| {
                let has_room = invalid_bytes < MAX_GATHERED_BYTES;
                invalid_bytes += estimate_bytes(object);
                has_room
            });
            invalid_objects.extend(kept.map(|object| object.get_object().clone()));
        }
        Ok(invalid_objects)
    }

    /// Obtains the closure of `requests` for reads only, and writes none of it to disk. Applied commits
    /// name those ids, so the objects need no verification. Returns `false`, having kept nothing, if
    /// they exceed the bound of one gathering.
    pub async fn resolve_bundles_in_memory(
        self: &Arc<Self>,
        requests: &[EvidenceRequest],
        sources: &[Link],
    ) -> Result<bool> {
        // The quotas limit stored bytes, and the own organization has none.
        let payer = Payer { sender: self.organization, certifier: None };
        let gathering = Gathering::new(requests, ObjectMap::default());
        let gathering = self.gather_closure(gathering, sources, payer).await?;
        let is_complete = gathering.count_roots() == requests.len() && !gathering.is_full();
        if is_complete {
            let objects = gathering.into_ordered_objects().into_iter();
            let objects = objects.map(|object| (object.get_id(), (*object).clone()));
            self.ledgers.mirror.cache_unstored_bundles(objects.collect());
        }
        Ok(is_complete)
    }

    /// Returns the invalid objects. Keys that no commit names count against the sender's quota.
    async fn store_gathered_objects(
        self: &Arc<Self>,
        objects: &[HashedEvidence],
        request: EvidenceRequest,
        sources: &[Link],
        payer: Payer,
    ) -> Result<Vec<HashedEvidence>> {
        let (workers, mut invalid_objects) = (self.select_workers(request.named_by), Vec::new());
        for slice in objects.chunks(OBJECTS_PER_SLICE) {
            if let (None, Some(sender)) = (request.named_by, sources.first()) {
                let key_count = slice.iter().filter(|object| is_key(object)).count();
                let mut quotas = self.evidence_fetcher.key_quotas.lock();
                if !quotas.entry(*sender).or_default().try_take(key_count, Instant::now()) {
                    return Err(FederationError::EvidenceUnavailable(request.id));
                }
            }
            self.charge_fetch(payer, request.id, 0)?;
            let (context, slice) = (self.clone(), slice.to_vec());
            let is_large = slice.len() > MAX_SMALL_REQUEST_OBJECTS;
            let store =
                move || context.store_evidence(&slice, SignaturePolicy::Verify, Some(payer));
            invalid_objects.extend(workers.run_job(is_large, store).await?);
        }
        Ok(invalid_objects)
    }

    /// Returns a finished walk from the first roots of `gathering`, as many as fit its bound.
    async fn gather_closure(
        self: &Arc<Self>,
        mut gathering: Gathering,
        sources: &[Link],
        payer: Payer,
    ) -> Result<Gathering> {
        let sources = &mut sources.to_vec();
        loop {
            let missing = self.find_missing_objects(&mut gathering).await?;
            let Some(first_missing) = missing.first() else { return Ok(gathering) };
            if gathering.is_full() && gathering.count_roots() > 1 {
                gathering = gathering.into_first_half();
                continue;
            }
            if is_large_request(&missing) {
                // The few parents then come from the node that has supplied their children.
                sources.sort_by_key(|source| !matches!(source, Link::Bulk(_)));
            }
            // Nothing is downloaded that could not be stored.
            self.charge_fetch(payer, first_missing.id, 0)?;
            let mut fetched = ObjectMap::with_capacity(missing.len());
            self.fetch_objects(missing.clone(), sources, &mut fetched).await?;
            if !gathering.add_fetched_objects(fetched) {
                return Err(FederationError::EvidenceUnavailable(first_missing.id));
            }
            for (organization, request) in gathering.add_dependencies(missing) {
                Box::pin(self.fetch_revocation_log(organization, request, sources, payer)).await?;
            }
        }
    }

    /// Follows the pending requests through the gathered objects, and returns those to be fetched.
    async fn find_missing_objects(
        self: &Arc<Self>,
        gathering: &mut Gathering,
    ) -> Result<Vec<EvidenceRequest>> {
        let mut missing = Vec::with_capacity(gathering.pending.len());
        while let requests @ [_, ..] = &gathering.take_unvisited(LOOKUPS_PER_STEP)[..] {
            let ids = Vec::from_iter(requests.iter().map(|request| request.id));
            let mut missing_ids = self.ledgers.list_missing_evidence(&ids)?.into_iter().peekable();
            for request in requests {
                tokio::task::consume_budget().await;
                if missing_ids.next_if_eq(&request.id).is_none() {
                    self.load_stored_closure(request.id).await?;
                } else if let Some(object) = gathering.objects.get(&request.id) {
                    gathering.pending.extend(list_dependency_requests(*request, object));
                } else {
                    missing.push(*request);
                }
            }
        }
        Ok(missing)
    }

    /// The closure of `id` may hold a long revocation log that the cache or the mirror lacks.
    async fn load_stored_closure(self: &Arc<Self>, id: EvidenceId) -> Result<()> {
        let is_loaded =
            self.evidence_cache.contains(&id) && self.ledgers.mirror.has_evidence(&id)?;
        let (is_large, context) = (!is_loaded && !self.has_cached_dependencies(&id)?, self.clone());
        self.workers.run_job(is_large, move || context.load_local_evidence(&id)).await.map(drop)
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
