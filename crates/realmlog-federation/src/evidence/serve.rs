//! Answers evidence requests with the objects to which the caller is entitled.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet, HashSetExt};
use parking_lot::Mutex;
use realmlog_engine::publisher::EvidenceOffers;
use realmlog_ledger::EvidenceReader;
use realmlog_protocol::{EvidenceId, EvidenceObject, OrganizationId, RealmId};
use realmlog_store::codec::write_borsh;

use super::SharedObject;
use crate::cache::{GenerationalCache, UseCounts};
use crate::context::Context;
use crate::wire::{
    CommitReference, EvidenceRequest, MAX_ANCESTOR_COUNT, MAX_SEGMENT_LENGTH, Response,
};

const OBJECT_CACHE_CAPACITY: usize = 1 << 15;
/// A larger object is read for each request, which bounds the cache in bytes.
const MAX_CACHED_OBJECT_BYTES: usize = 4 << 10;
/// A bundle part from a control realm of about 100,000 grants.
const TYPICAL_OBJECT_BYTES: usize = 1_280;
const NAMED_GRANT_CAPACITY: usize = 1 << 16;
/// How long a request waits for a follower to apply the commit that the caller already has.
const NAMING_COMMIT_TIMEOUT: Duration = Duration::from_millis(900);
const NAMING_COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The organization that sent a request, and the last commit that it may see of each realm.
struct Caller<'a> {
    organization: &'a OrganizationId,
    peer_index: Option<usize>,
    last_visible_numbers: HashMap<RealmId, Option<u64>>,
    /// The commits that this request has read, all of whose bundle parts are in `named_grants`.
    read_commits: HashSet<CommitReference>,
}

#[derive(Default)]
pub(crate) struct EvidenceSource {
    objects: Mutex<GenerationalCache<EvidenceId, SharedObject, OBJECT_CACHE_CAPACITY>>,
    build_counts: UseCounts,
    pub(super) offers: Mutex<EvidenceOffers>,
    pub(super) revocation_messages: super::revocation_pushes::MessageCache,
    /// The bundle parts that a commit is known to name, directly or as an ancestor.
    named_grants: Mutex<GenerationalCache<(CommitReference, EvidenceId), (), NAMED_GRANT_CAPACITY>>,
}

impl Context {
    /// A station's leader publishes a commit before its followers have applied it. Answering without
    /// its evidence would make the caller ask a second source. A station's probe of its relay
    /// waits likewise, and so measures how late that relay applies commits.
    pub async fn wait_for_naming_commit(
        &self,
        caller: &OrganizationId,
        requests: &[EvidenceRequest],
    ) {
        let commits = requests.iter().filter_map(|request| request.named_by);
        let Some(commit) = commits.max_by_key(|commit| commit.number) else { return };
        let is_behind = || {
            [(&self.ledgers.governed, &self.organization), (&self.ledgers.mirror, caller)]
                .iter()
                .any(|(ledger, station)| {
                    let head = ledger.get_head(&commit.realm);
                    head.is_some_and(|head| {
                        head.station == **station && head.number < commit.number
                    })
                })
        };
        let deadline = Instant::now() + NAMING_COMMIT_TIMEOUT;
        while is_behind()
            && self.is_current_receiver(&commit.realm, caller)
            && Instant::now() < deadline
        {
            tokio::time::sleep(NAMING_COMMIT_POLL_INTERVAL).await;
        }
    }

    /// Returns the encoded response.
    pub fn serve_evidence(&self, caller: &OrganizationId, requests: &[EvidenceRequest]) -> Vec<u8> {
        let caller = &mut self.describe_caller(caller);
        let mut objects = Vec::with_capacity(requests.len());
        let mut served_ids = HashSet::with_capacity(requests.len());
        let mut ancestor_budget = MAX_ANCESTOR_COUNT;
        for request in requests {
            let Some(mut object) = self.read_evidence(&request.id) else { continue };
            if !self.is_entitled_to_evidence(caller, request, &object) {
                continue;
            }
            objects.extend(served_ids.insert(request.id).then(|| object.clone()));
            for _ in 0..request.ancestor_count.min(ancestor_budget) {
                let EvidenceObject::Revocation(entry) = *object else { break };
                let Some(previous) = self.read_evidence(&entry.previous) else { break };
                objects.extend(served_ids.insert(entry.previous).then(|| previous.clone()));
                ancestor_budget -= 1;
                object = previous;
            }
        }
        self.counters.evidence_objects_served.add(objects.len());
        let mut payload = Vec::with_capacity(objects.len() * TYPICAL_OBJECT_BYTES);
        write_borsh(&Response::Evidence(objects), &mut payload);
        self.counters.evidence_bytes_served.add(payload.len());
        payload
    }

    pub fn serve_revocations(
        &self,
        caller: &OrganizationId,
        request: &EvidenceRequest,
    ) -> Response {
        let is_entitled = self.read_evidence(&request.id).is_some_and(|object| {
            self.is_entitled_to_evidence(&mut self.describe_caller(caller), request, &object)
        });
        if !is_entitled {
            return Response::NotFound;
        }
        let length = MAX_SEGMENT_LENGTH.min(request.ancestor_count.saturating_add(1));
        match self.ledgers.read_revocation_segment(&request.id, length as usize) {
            Ok(Some(segment)) => {
                self.counters.evidence_objects_served.add(segment.grants.len());
                self.counters.evidence_bytes_served.add(size_of_val(segment.grants.as_slice()));
                Response::Revocations(segment)
            }
            Ok(None) => Response::NotFound,
            Err(_) => Response::Unavailable,
        }
    }

    /// Returns a stored object. Concurrent and repeated requests share one disk read.
    pub fn read_evidence(&self, id: &EvidenceId) -> Option<SharedObject> {
        let mut objects = self.evidence_source.objects.lock();
        if let Some(object) = objects.get(id) {
            return Some(object.clone());
        }
        let object = Arc::new(self.ledgers.get_evidence(id).ok()??);
        self.counters.evidence_objects_built.add(1);
        self.counters
            .evidence_max_builds_per_object
            .raise_to(self.evidence_source.build_counts.record_use(id));
        if borsh::object_length(&object).is_ok_and(|length| length <= MAX_CACHED_OBJECT_BYTES) {
            objects.insert(*id, object.clone());
        }
        Some(object)
    }

    fn describe_caller<'a>(&self, organization: &'a OrganizationId) -> Caller<'a> {
        let peer_index = self.topology.find_peer_index(organization);
        Caller {
            organization,
            peer_index,
            last_visible_numbers: HashMap::default(),
            read_commits: HashSet::default(),
        }
    }

    fn is_entitled_to_evidence(
        &self,
        caller: &mut Caller<'_>,
        request: &EvidenceRequest,
        object: &EvidenceObject,
    ) -> bool {
        let Caller {
            organization: caller,
            peer_index,
            ref mut last_visible_numbers,
            ref mut read_commits,
        } = *caller;
        if *caller == self.organization {
            return true;
        }
        let mut find_last_visible = |commit: &CommitReference| {
            let find_number = || {
                let salvaged_number = self.find_last_salvaged_commit(&commit.realm, caller);
                self.get_last_visible_commit(&commit.realm, caller).max(salvaged_number)
            };
            *last_visible_numbers.entry(commit.realm).or_insert_with(find_number)
        };
        match object {
            // The directory publishes these to the whole consortium.
            EvidenceObject::Genesis(_)
            | EvidenceObject::RootRotation(_)
            | EvidenceObject::StationCertificate(_) => true,
            // An entry holds only hashes, and the certificates above depend on it.
            EvidenceObject::Revocation(entry) => {
                entry.organization == *caller
                    || (entry.organization == self.organization && peer_index.is_some())
                    || request.named_by.as_ref().and_then(find_last_visible).is_some()
            }
            EvidenceObject::Grant(_) => {
                let is_offered =
                    |index| self.evidence_source.offers.lock().is_offered(&request.id, index);
                request.named_by.is_some_and(|commit| {
                    find_last_visible(&commit) >= Some(commit.number)
                        && self.is_grant_named_by(commit, request.id, read_commits)
                }) || peer_index.is_some_and(is_offered)
            }
        }
    }

    fn is_grant_named_by(
        &self,
        commit: CommitReference,
        id: EvidenceId,
        read_commits: &mut HashSet<CommitReference>,
    ) -> bool {
        if self.evidence_source.named_grants.lock().get(&(commit, id)).is_some() {
            return true;
        }
        if read_commits.contains(&commit) {
            return false;
        }
        let ledger = self.ledgers.select_ledger(&commit.realm);
        let signer_ids = ledger
            .and_then(|ledger| ledger.list_signer_evidence(&commit.realm, commit.number).ok()?)
            .or_else(|| {
                self.ledgers.mirror.list_salvaged_signers(&commit.realm, commit.number).ok()
            });
        let mut named_ids = HashSet::from_iter(signer_ids.unwrap_or_default());
        // Most requests are for a signer's own part, and the ancestors cost a read of each.
        if !named_ids.contains(&id) {
            read_commits.insert(commit);
            for mut part_id in Vec::from_iter(named_ids.iter().copied()) {
                while let Some(EvidenceObject::Grant(part)) =
                    self.read_evidence(&part_id).as_deref()
                    && named_ids.insert(part.issuer)
                {
                    part_id = part.issuer;
                }
            }
        }
        let mut named_grants = self.evidence_source.named_grants.lock();
        named_ids.iter().for_each(|named_id| named_grants.insert((commit, *named_id), ()));
        named_ids.contains(&id)
    }
}
