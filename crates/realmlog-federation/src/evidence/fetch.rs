//! Fetches evidence objects: one request in flight per object, batched per source.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use realmlog_protocol::{EvidenceId, EvidenceObject, OrganizationId};
use realmlog_transport::Link;
use tokio::sync::SetOnce;

use super::SharedObject;
use crate::cache::{FingerprintCache, GenerationalCache, UseCounts};
use crate::context::{Context, build_variant_error};
use crate::error::{FederationError, Result};
use crate::wire::{EvidenceRequest, MAX_REQUEST_ITEMS, Request, Response};

const REQUEST_TIMEOUT: Duration = Duration::from_millis(1_500);
const CONCURRENT_REQUESTS_PER_FLIGHT: usize = 3;
/// How long a source that failed is tried last.
const FAILURE_PENALTY: Duration = Duration::from_secs(10);
const STAGING_CAPACITY: usize = 1 << 15;
/// Larger objects are not staged, which bounds the memory that unverified objects use.
const MAX_STAGED_OBJECT_BYTES: usize = 2_048;

pub(super) type ObjectMap = HashMap<EvidenceId, SharedObject>;

/// One batch of requests to one source.
struct Flight {
    source: Link,
    objects: SetOnce<ObjectMap>,
}

#[derive(Default)]
struct FetchState {
    /// Objects that match their id but are unverified, incomplete or invalid.
    staged: GenerationalCache<EvidenceId, SharedObject, STAGING_CAPACITY>,
    flights_by_id: HashMap<EvidenceId, Arc<Flight>>,
    /// Flights that still accept requests.
    open_flights: HashMap<Link, (Arc<Flight>, Vec<EvidenceRequest>)>,
    failure_times: HashMap<Link, Instant>,
}

#[derive(Default)]
pub(crate) struct EvidenceFetcher {
    state: Mutex<FetchState>,
    request_counts: UseCounts,
    pub(super) writer: Mutex<()>,
    /// Pushed objects that are verified on the next intake tick.
    pub(super) pooled: Mutex<Vec<SharedObject>>,
    /// Held while `pooled` objects are on their way to the mirror.
    pub(super) pool_writer: Mutex<()>,
    /// Ids that the mirror of the given epoch is known to hold.
    pub(super) stored_ids: FingerprintCache,
    /// Per organization, the instant at which its token bucket for pushes is full again.
    pub(super) push_budgets: Mutex<HashMap<OrganizationId, Instant>>,
}

impl EvidenceFetcher {
    pub fn get_staged_object(&self, id: &EvidenceId) -> Option<SharedObject> {
        self.state.lock().staged.get(id).cloned()
    }

    pub(super) fn stage_object(&self, id: EvidenceId, object: SharedObject) {
        if borsh::object_length(&*object).is_ok_and(|length| length <= MAX_STAGED_OBJECT_BYTES) {
            self.state.lock().staged.insert(id, object);
        }
    }

    pub(super) fn unstage_object(&self, id: &EvidenceId) {
        self.state.lock().staged.remove(id);
    }

    fn is_penalized(&self, source: &Link) -> bool {
        let state = self.state.lock();
        state.failure_times.get(source).is_some_and(|time| time.elapsed() < FAILURE_PENALTY)
    }
}

impl Context {
    /// Adds the requested objects to `objects`, unverified, trying `sources` in order. An object
    /// that reaches the mirror meanwhile is omitted.
    pub(super) async fn fetch_objects(
        self: &Arc<Self>,
        mut requests: Vec<EvidenceRequest>,
        sources: &[Link],
        objects: &mut ObjectMap,
    ) -> Result<()> {
        let mut failed_sources = HashSet::default();
        loop {
            requests.retain(|request| {
                let staged = self.evidence_fetcher.get_staged_object(&request.id);
                objects.extend(staged.map(|object| (request.id, object)));
                !objects.contains_key(&request.id)
                    && !self.ledgers.mirror.has_evidence(&request.id).unwrap_or(false)
            });
            let Some(first_request) = requests.first() else { return Ok(()) };
            let candidates = sources.iter().filter(|source| !failed_sources.contains(*source));
            let source = *candidates
                .min_by_key(|source| self.evidence_fetcher.is_penalized(source))
                .ok_or(FederationError::EvidenceUnavailable(first_request.id))?;
            for (flight, ids) in self.join_flights(&requests, source, &failed_sources) {
                let received = flight.objects.wait().await;
                for id in ids {
                    if !received.contains_key(&id) {
                        failed_sources.insert(flight.source);
                    }
                    copy_with_ancestors(id, received, objects);
                }
            }
        }
    }

    /// Assigns each request to the flight that already has it, or else to the open one of `source`.
    fn join_flights(
        self: &Arc<Self>,
        requests: &[EvidenceRequest],
        source: Link,
        failed_sources: &HashSet<Link>,
    ) -> Vec<(Arc<Flight>, Vec<EvidenceId>)> {
        let state = &mut *self.evidence_fetcher.state.lock();
        let mut joined = HashMap::<*const Flight, (Arc<Flight>, Vec<EvidenceId>)>::default();
        for request in requests {
            let existing = state.flights_by_id.get(&request.id);
            let existing = existing.filter(|flight| !failed_sources.contains(&flight.source));
            let flight = existing.cloned().unwrap_or_else(|| {
                let (flight, batch) = state.open_flights.entry(source).or_insert_with(|| {
                    self.spawn_task(self.clone().run_flight(source));
                    (Arc::new(Flight { source, objects: SetOnce::new() }), Vec::new())
                });
                batch.push(*request);
                state.flights_by_id.insert(request.id, flight.clone());
                flight.clone()
            });
            joined.entry(Arc::as_ptr(&flight)).or_insert((flight, Vec::new())).1.push(request.id);
        }
        joined.into_values().collect()
    }

    async fn run_flight(self: Arc<Self>, source: Link) {
        // Lets the tasks that became runnable together add their requests.
        tokio::task::yield_now().await;
        let open_flight = self.evidence_fetcher.state.lock().open_flights.remove(&source);
        let Some((flight, requests)) = open_flight else { return };

        let mut objects = ObjectMap::default();
        let chunks = requests.chunks(MAX_REQUEST_ITEMS);
        let calls: Vec<_> = chunks.map(|chunk| self.request_objects(source, chunk)).collect();
        let mut responses = stream::iter(calls).buffer_unordered(CONCURRENT_REQUESTS_PER_FLIGHT);
        while let Some(Ok(received)) = responses.next().await {
            objects.extend(received);
        }

        for (id, object) in &objects {
            self.evidence_fetcher.stage_object(*id, object.clone());
        }
        let mut state = self.evidence_fetcher.state.lock();
        if requests.iter().any(|request| !objects.contains_key(&request.id)) {
            state.failure_times.insert(source, Instant::now());
        }
        state.flights_by_id.retain(|_, other| !Arc::ptr_eq(other, &flight));
        let _ = flight.objects.set(objects);
    }

    /// Calls `source` and returns the objects that were requested. Others are discarded.
    async fn request_objects(
        &self,
        source: Link,
        requests: &[EvidenceRequest],
    ) -> Result<ObjectMap> {
        if matches!(source, Link::Bulk(_)) || self.transport.get_session(source).is_some() {
            self.counters.evidence_objects_requested.add(requests.len());
            let counts = requests
                .iter()
                .map(|request| self.evidence_fetcher.request_counts.record_use(request.id));
            self.counters.evidence_max_requests_per_object.raise_to(counts.max().unwrap_or(0));
        }
        let request = Request::Evidence(requests.to_vec());
        let Response::Evidence(received) =
            self.call_peer(source, &request, REQUEST_TIMEOUT).await?
        else {
            return Err(build_variant_error());
        };
        self.counters.evidence_objects_received.add(received.len());
        let received = received.into_iter().map(|object| (object.compute_id(), object)).collect();
        let mut objects = ObjectMap::default();
        requests
            .iter()
            .for_each(|request| copy_with_ancestors(request.id, &received, &mut objects));
        Ok(objects)
    }
}

/// Copies `id`, and the revocation entries that precede it, as far as `source` has them.
fn copy_with_ancestors(mut id: EvidenceId, source: &ObjectMap, destination: &mut ObjectMap) {
    while let Some(object) = source.get(&id)
        && destination.insert(id, object.clone()).is_none()
        && let EvidenceObject::Revocation(entry) = **object
    {
        id = entry.previous;
    }
}
