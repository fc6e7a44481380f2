//! Fetches evidence objects: one request in flight per object, batched per source.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashMapExt, HashSet};
use futures::future::select_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use realmlog_core::HashedEvidence;
use realmlog_protocol::{EvidenceId, EvidenceObject};
use realmlog_transport::Link;
use tokio::sync::{Semaphore, SetOnce};
use tokio::time::{sleep, timeout};

use super::large_resolutions::LargeResolutions;
use super::push_queue::KeyQuota;
use super::quota::EvidenceQuotas;
use super::revocation_log::LogLocks;
use super::{SharedObject, is_large_request};
use crate::cache::{FingerprintCache, GenerationalCache, UseCounts};
use crate::context::{Context, build_variant_error, decode_response};
use crate::error::{FederationError, Result};
use crate::hedging::HEDGE_DELAY;
use crate::wire::{EvidenceRequest, MAX_REQUEST_ITEMS, Request, Response};

const SMALL_REQUEST_TIMEOUT: Duration = Duration::from_millis(1_500);
/// A source that hundreds of nodes ask at once answers late. Asking again would add to its load.
pub(super) const LARGE_REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
/// A source that sends nothing for this long, although it is probed, is not awaited alone. A large
/// request gets twice as long, because repeating it costs more.
const MAX_SILENCE: Duration = Duration::from_millis(400);
const LARGE_REQUESTS_PER_SOURCE: usize = 8;
/// How long a source that failed or was slow is tried last.
const FAILURE_PENALTY: Duration = Duration::from_secs(10);
const STAGING_CAPACITY: usize = 1 << 15;
/// Larger objects are not staged, which bounds the memory that unverified objects use.
const MAX_STAGED_OBJECT_BYTES: usize = 2_048;

pub(super) type ObjectMap = HashMap<EvidenceId, HashedEvidence>;

/// One batch of requests to one source.
struct Flight {
    source: Link,
    result: SetOnce<FlightResult>,
    /// Set once a response is late. The flight continues, and its waiters also try other sources.
    overdue: SetOnce<()>,
}

/// A flight, and the objects that one task awaits from it.
type JoinedFlight = (Arc<Flight>, Vec<EvidenceId>);

#[derive(Default)]
struct FlightResult {
    objects: ObjectMap,
    /// Whether the source was asked for an object and did not supply it.
    has_failed: bool,
}

#[derive(Default)]
struct FetchState {
    /// Objects that match their id but are unverified, incomplete or invalid.
    staged: GenerationalCache<EvidenceId, HashedEvidence, STAGING_CAPACITY>,
    flights_by_id: HashMap<EvidenceId, Arc<Flight>>,
    /// Flights that still accept requests.
    open_flights: HashMap<Link, (Arc<Flight>, Vec<EvidenceRequest>)>,
    penalty_times: HashMap<Link, Instant>,
    request_windows: HashMap<Link, Arc<Semaphore>>,
}

#[derive(Default)]
pub(crate) struct EvidenceFetcher {
    state: Mutex<FetchState>,
    request_counts: UseCounts,
    pub large_resolutions: LargeResolutions,
    pub(super) log_locks: LogLocks,
    pub(super) key_quotas: Mutex<HashMap<Link, KeyQuota>>,
    pub(super) quotas: EvidenceQuotas,
    /// Ids that the mirror of the given epoch is known to hold.
    pub(super) stored_ids: FingerprintCache,
}

impl EvidenceFetcher {
    /// Moves each of `requests` whose object is staged to `objects`.
    fn take_staged_objects(&self, requests: &mut Vec<EvidenceRequest>, objects: &mut ObjectMap) {
        let staged = &mut self.state.lock().staged;
        requests.retain(|request| match staged.get(&request.id) {
            Some(object) => {
                objects.insert(request.id, object.clone());
                false
            }
            None => true,
        });
    }

    pub(super) fn stage_objects<'a>(&self, objects: impl IntoIterator<Item = &'a HashedEvidence>) {
        let staged = &mut self.state.lock().staged;
        for object in objects {
            if object.get_encoded_length() <= MAX_STAGED_OBJECT_BYTES {
                staged.insert(object.get_id(), object.clone());
            }
        }
    }

    pub(super) fn unstage_objects(&self, ids: impl Iterator<Item = EvidenceId>) {
        let mut state = self.state.lock();
        ids.for_each(|id| drop(state.staged.remove(&id)));
    }

    fn get_request_window(&self, source: Link) -> Arc<Semaphore> {
        let create_window = || Arc::new(Semaphore::new(LARGE_REQUESTS_PER_SOURCE));
        self.state.lock().request_windows.entry(source).or_insert_with(create_window).clone()
    }

    pub fn penalize_source(&self, source: Link) {
        self.state.lock().penalty_times.insert(source, Instant::now());
    }

    /// Returns the first of `sources` that has not failed recently. Bulk links lead to followers,
    /// and keep a large fetch away from live traffic.
    pub(super) fn select_source<'a>(
        &self,
        sources: impl Iterator<Item = &'a Link>,
        is_large: bool,
    ) -> Option<Link> {
        let state = self.state.lock();
        sources.copied().min_by_key(|source| {
            let penalty_time = state.penalty_times.get(source);
            let is_penalized = penalty_time.is_some_and(|time| time.elapsed() < FAILURE_PENALTY);
            (is_penalized, is_large && !matches!(source, Link::Bulk(_)))
        })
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
        let (mut failed_sources, mut flights) = (HashSet::default(), Vec::<JoinedFlight>::new());
        let mut dialed_sources = HashSet::default();
        loop {
            flights.retain(|(flight, ids)| {
                let Some(result) = flight.result.get() else { return true };
                ids.iter().for_each(|id| copy_with_ancestors(*id, &result.objects, objects));
                if result.has_failed && ids.iter().any(|id| !result.objects.contains_key(id)) {
                    failed_sources.insert(flight.source);
                }
                false
            });
            requests.retain(|request| !objects.contains_key(&request.id));
            self.evidence_fetcher.take_staged_objects(&mut requests, objects);
            let ids = Vec::from_iter(requests.iter().map(|request| request.id));
            let mut missing_ids =
                self.ledgers.mirror.list_missing_evidence(&ids)?.into_iter().peekable();
            requests.retain(|request| missing_ids.next_if_eq(&request.id).is_some());
            let Some(first_request) = requests.first() else { return Ok(()) };
            // The remaining flights are overdue.
            let mut excluded_sources = failed_sources.clone();
            excluded_sources.extend(flights.iter().map(|(flight, _)| flight.source));
            let candidates = sources.iter().filter(|source| !excluded_sources.contains(*source));
            let source = self
                .evidence_fetcher
                .select_source(candidates.clone(), is_large_request(&requests));
            if let Some(source) = source {
                if matches!(source, Link::Bulk(_))
                    && self.transport.get_session(source).is_none()
                    && dialed_sources.insert(source)
                {
                    // The objects may arrive meanwhile.
                    failed_sources.extend(self.dial_source(source, candidates).await);
                    continue;
                }
                for (flight, ids) in self.join_flights(&requests, source, &excluded_sources) {
                    tokio::select! {
                        biased;
                        _ = flight.result.wait() => {}
                        _ = flight.overdue.wait() => {}
                    }
                    flights.push((flight, ids));
                }
            } else if !flights.iter().any(|(flight, _)| sources.contains(&flight.source)) {
                return Err(FederationError::EvidenceUnavailable(first_request.id));
            } else {
                let results = flights.iter().map(|(flight, _)| Box::pin(flight.result.wait()));
                if timeout(HEDGE_DELAY, select_all(results)).await.is_err() {
                    failed_sources.clear();
                }
            }
        }
    }

    /// Connects to `source` or to another of `candidates` in its organization. Penalizes and returns
    /// the links that have failed or were overtaken.
    async fn dial_source(
        &self,
        source: Link,
        candidates: impl Iterator<Item = &Link>,
    ) -> Vec<Link> {
        let organization = self.get_link_organization(source);
        let is_alternative = |link: &&Link| {
            **link != source
                && matches!(link, Link::Bulk(node) if node.organization == organization)
        };
        let mut links = vec![source];
        links.extend(candidates.filter(is_alternative));
        let connected = self.connect_to_first(&links).await;
        links.truncate(links.iter().take_while(|link| Some(**link) != connected).count());
        links.iter().for_each(|link| self.evidence_fetcher.penalize_source(*link));
        links
    }

    /// Assigns each request to the flight that already has it, or else to the open one of `source`.
    fn join_flights(
        self: &Arc<Self>,
        requests: &[EvidenceRequest],
        source: Link,
        failed_sources: &HashSet<Link>,
    ) -> Vec<JoinedFlight> {
        let state = &mut *self.evidence_fetcher.state.lock();
        let mut joined = Vec::<JoinedFlight>::new();
        for request in requests {
            // Its flight may have ended since the caller looked.
            if state.staged.get(&request.id).is_some() {
                continue;
            }
            let existing = state.flights_by_id.get(&request.id);
            let existing = existing.filter(|flight| !failed_sources.contains(&flight.source));
            let flight = existing.cloned().unwrap_or_else(|| {
                let (flight, batch) = state.open_flights.entry(source).or_insert_with(|| {
                    self.spawn_task(self.clone().run_flight(source));
                    (
                        Arc::new(Flight {
                            source,
                            result: SetOnce::new(),
                            overdue: SetOnce::new(),
                        }),
                        Vec::new(),
                    )
                });
                batch.push(*request);
                state.flights_by_id.insert(request.id, flight.clone());
                flight.clone()
            });
            // Few flights are in progress, and consecutive requests mostly share one.
            match joined.iter_mut().rfind(|(other, _)| Arc::ptr_eq(other, &flight)) {
                Some((_, ids)) => ids.push(request.id),
                None => joined.push((flight, vec![request.id])),
            }
        }
        joined
    }

    async fn run_flight(self: Arc<Self>, source: Link) {
        // Lets the tasks that became runnable together add their requests.
        tokio::task::yield_now().await;
        let open_flight = self.evidence_fetcher.state.lock().open_flights.remove(&source);
        let Some((flight, requests)) = open_flight else { return };

        let objects = ObjectMap::with_capacity(requests.len());
        let (mut result, start_time) =
            (FlightResult { objects, has_failed: false }, Instant::now());
        let chunks = requests.chunks(MAX_REQUEST_ITEMS);
        let calls: Vec<_> =
            chunks.map(|chunk| self.fetch_chunk(&flight, chunk, start_time)).collect();
        let mut responses = stream::iter(calls).buffer_unordered(LARGE_REQUESTS_PER_SOURCE);
        while let Some(response) = responses.next().await {
            result.objects.extend(response.objects);
            result.has_failed |= response.has_failed;
        }

        let mut state = self.evidence_fetcher.state.lock();
        state.flights_by_id.retain(|_, other| !Arc::ptr_eq(other, &flight));
        let _ = flight.result.set(result);
    }

    /// Sends nothing if the source has been penalized since `start_time`, so that the waiting tasks
    /// select a source again.
    async fn fetch_chunk(
        self: &Arc<Self>,
        flight: &Flight,
        requests: &[EvidenceRequest],
        start_time: Instant,
    ) -> FlightResult {
        let (fetcher, source) = (&self.evidence_fetcher, flight.source);
        let report_overdue = || _ = flight.overdue.set(());
        let _permit = match is_large_request(requests) {
            true => {
                let permit = fetcher.get_request_window(source).acquire_owned();
                wait_with_callback(permit, sleep(HEDGE_DELAY), report_overdue).await.ok()
            }
            false => None,
        };
        if fetcher.state.lock().penalty_times.get(&source) > Some(&start_time) {
            return FlightResult::default();
        }
        let request_time = Instant::now();
        let response = self.request_objects(source, requests);
        let response = wait_with_callback(response, self.wait_until_late(source, requests), || {
            fetcher.penalize_source(source);
            report_overdue();
        });
        let objects = response.await.unwrap_or_default();
        let has_failed = requests.iter().any(|request| !objects.contains_key(&request.id));
        if has_failed || request_time.elapsed() > select_timeout(requests) * 2 / 3 {
            fetcher.penalize_source(source);
        }
        FlightResult { objects, has_failed }
    }

    /// Returns once `source` has exceeded the timeout of `requests`, or seems to be frozen.
    async fn wait_until_late(&self, source: Link, requests: &[EvidenceRequest]) {
        let max_silence = MAX_SILENCE * if is_large_request(requests) { 2 } else { 1 };
        let wait_until_silent = async {
            match self.transport.get_session(source) {
                Some(session) => session.wait_until_silent(max_silence).await,
                None => std::future::pending().await,
            }
        };
        let _ = timeout(select_timeout(requests), wait_until_silent).await;
    }

    /// Calls `source` and returns the objects that were requested.
    async fn request_objects(
        self: &Arc<Self>,
        source: Link,
        requests: &[EvidenceRequest],
    ) -> Result<ObjectMap> {
        let fetcher = &self.evidence_fetcher;
        self.get_call_session(source, SMALL_REQUEST_TIMEOUT).await?;
        self.counters.evidence_objects_requested.add(requests.len());
        let counts = requests.iter().map(|request| fetcher.request_counts.record_use(request.id));
        self.counters.evidence_max_requests_per_object.raise_to(counts.max().unwrap_or(0));

        let call = Request::Evidence(requests.to_vec());
        let payload = self.request_payload(source, &call, select_timeout(requests)).await?;
        let (context, ids) =
            (self.clone(), Vec::from_iter(requests.iter().map(|request| request.id)));
        let stage = move || match decode_response(&payload)? {
            Response::Evidence(received) => {
                Ok(context.stage_requested_objects(source, &ids, &received))
            }
            _ => Err(build_variant_error()),
        };
        self.select_workers(requests[0].named_by).run_job(is_large_request(requests), stage).await
    }

    /// Returns those of `received` that `ids` lead to. If there are others, every link to the
    /// organization of `source` is penalized.
    fn stage_requested_objects(
        &self,
        source: Link,
        ids: &[EvidenceId],
        received: &[SharedObject],
    ) -> ObjectMap {
        self.counters.evidence_objects_received.add(received.len());
        let received = HashedEvidence::hash_objects(received)
            .into_iter()
            .map(|object| (object.get_id(), object));
        let (fetcher, received) = (&self.evidence_fetcher, received.collect());
        let mut objects = ObjectMap::with_capacity(ids.len());
        ids.iter().for_each(|id| copy_with_ancestors(*id, &received, &mut objects));
        fetcher.stage_objects(objects.values());
        if objects.len() < received.len() {
            let organization = self.get_link_organization(source);
            let links = self.list_bulk_links(organization).into_iter();
            links
                .chain([Link::Organization(organization)])
                .for_each(|link| fetcher.penalize_source(link));
        }
        objects
    }
}

/// Awaits `future`, and calls `on_deadline` if `deadline` completes first.
async fn wait_with_callback<T>(
    future: impl Future<Output = T>,
    deadline: impl Future<Output = ()>,
    on_deadline: impl FnOnce(),
) -> T {
    let mut future = pin!(future);
    tokio::select! {
        biased;
        output = &mut future => return output,
        () = deadline => on_deadline(),
    }
    future.await
}

fn select_timeout(requests: &[EvidenceRequest]) -> Duration {
    if is_large_request(requests) { LARGE_REQUEST_TIMEOUT } else { SMALL_REQUEST_TIMEOUT }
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
