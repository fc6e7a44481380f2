//! Proposes the oldest free records of a prefix to the workers that claim them.

mod dead;
mod indexer;
mod queue;

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use realmlog_client::{Head, RecordPage};
use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_ledger::{LogId, SizedCache};
use realmlog_protocol::{
    CircleId, Domain, EventId, Hash, Permission, RecordKey, Role, Timestamp, require,
};

use self::indexer::QueueIndexer;
use self::queue::{Availability, Queue};
use super::{RecordState, build_head};
use crate::error::{ApiError, Result};
use crate::extract::MAX_PAGE_BYTES;
use crate::read_pool::INDEXING_TIMEOUT;
use crate::reader::RealmSource;

const MAX_INDEX_BYTES: usize = 256 << 20;
/// Tasks that one step looks up under the realm's lock, which delays the realm's commits.
const MAX_LOOKUPS: usize = 1_024;

/// The recently used queues, by log, circle and the hash of their prefix.
pub(super) struct QueueIndexes(SizedCache<(LogId, CircleId, Hash), Mutex<QueueIndexer>>);

impl Default for QueueIndexes {
    fn default() -> Self {
        Self(SizedCache::new(MAX_INDEX_BYTES))
    }
}

#[derive(Clone)]
pub(crate) struct FreeTaskRequest {
    pub bundle: Arc<VerifiedBundle>,
    pub circle: CircleId,
    pub prefix: String,
    pub limit: usize,
    pub lost_count: usize,
    /// When the request arrived.
    pub start_time: Instant,
    /// A time that the realm's station has reached.
    pub station_time: Timestamp,
}

/// Why a search for free tasks has ended.
#[derive(PartialEq)]
enum SearchEnd {
    /// It has enough tasks, or no other is free.
    Complete,
    Timeout,
    /// A body is in transit, or a task was proposed before this request and is not claimed yet. The
    /// response with that proposal can have been lost.
    Pending,
}

/// The tasks that one request has been given so far.
#[derive(Default)]
struct Proposal {
    tasks: Vec<RecordState>,
    byte_count: usize,
    /// The free tasks with a lower version have been looked at or passed over.
    next_version: u64,
}

impl Proposal {
    fn is_full(&self, request: &FreeTaskRequest) -> bool {
        self.tasks.len() == request.limit || self.byte_count >= MAX_PAGE_BYTES
    }

    /// Takes free tasks from `queue`, and returns whether it has any after the last one looked at.
    fn extend_tasks(
        &mut self,
        queue: &mut Queue,
        state: &RealmState,
        request: &FreeTaskRequest,
        time: Timestamp,
    ) -> bool {
        let now = Instant::now();
        for _ in 0..MAX_LOOKUPS {
            if self.is_full(request) {
                break;
            }
            let check = |key, version| check_task(state, request, key, version, time);
            let Some((version, key)) = queue.propose_task(self.next_version, now, check) else {
                return false;
            };
            self.next_version = version + 1;
            if let Some(task) = key.and_then(|key| RecordState::read(state, request.circle, key)) {
                self.byte_count += task.record.body.length as usize;
                self.tasks.push(task);
            }
        }
        true
    }
}

fn check_task(
    state: &RealmState,
    request: &FreeTaskRequest,
    key: RecordKey,
    version: u64,
    time: Timestamp,
) -> Availability {
    let circle = request.circle;
    let task = state.get_task(circle, key).unwrap_or_default();
    let is_claimable = !task.is_last_attempt && !state.is_immutable(circle, key);
    match state.get_record(circle, key).filter(|record| is_claimable && record.version == version) {
        None => Availability::Never,
        Some(record) if task.get_claim_time(record) > time => {
            Availability::At(task.get_claim_time(record))
        }
        Some(_) if state.check_policies(circle, key, &request.bundle.get_actor()).is_err() => {
            Availability::Denied
        }
        Some(_) => Availability::Free,
    }
}

/// A proposal withholds its task from other workers, so only a worker that may claim it gets one.
fn check_worker(
    state: &RealmState,
    FreeTaskRequest { bundle, circle, .. }: &FreeTaskRequest,
) -> Result<Head> {
    state.check_read(bundle, circle)?;
    state.check_scope(bundle, circle, Permission::RecordPut)?;
    let role = state.find_membership(circle, &bundle.get_identity())?.role;
    require!(
        role >= Role::Writer,
        InsufficientRole,
        "a claim needs role writer in circle {circle}, not {role}"
    );
    build_head(state)
}

impl RealmSource<'_> {
    /// Returns `None` if it has found no task, but [`SearchEnd::Pending`] may yield one. If it has run out of time,
    /// the page is empty and has a `next`.
    pub fn propose_tasks(&self, request: &FreeTaskRequest) -> Result<Option<RecordPage>> {
        let deadline = Instant::now() + INDEXING_TIMEOUT;
        let commit_time = self.read_state(|state| check_worker(state, request))?.timestamp;
        let time = request.station_time.max(commit_time);
        let log_id = self.ledger.get_log_id(&self.realm);
        let log_id = log_id.ok_or_else(|| ApiError::from_lost_realm(&self.realm))?;
        let cache = &self.api.views.queue_indexes.0;
        let cache_key = (log_id, request.circle, Domain::RecordKey.hash(&request.prefix));
        let (indexer, mut proposal) =
            (cache.get_or_insert(cache_key, Mutex::default()), Proposal::default());
        let end =
            indexer.try_lock_until(deadline).map_or(Ok(SearchEnd::Timeout), |mut guard| {
                let end = self.search_tasks(&mut guard, request, &mut proposal, time, deadline);
                cache.insert(cache_key, indexer.clone(), guard.count_bytes());
                end
            })?;
        if proposal.tasks.is_empty() && end == SearchEnd::Pending {
            return Ok(None);
        }
        let mut has_more = end != SearchEnd::Complete;
        let mut records = Vec::new();
        for (view, _) in self.build_record_views(proposal.tasks)? {
            // The value can have been replaced and erased since.
            has_more |= view.value.is_none();
            records.extend(view.value.is_some().then_some(view));
        }
        self.verify_origins(&request.bundle, request.circle, &mut records);
        // This head covers every version in the page, and the reader is a member there.
        let head = self.read_state(|state| check_worker(state, request))?;
        if self.ledger.get_log_id(&self.realm) != Some(log_id) {
            return Err(ApiError::from_lost_realm(&self.realm));
        }
        let next = (has_more && records.is_empty()).then_some(EventId(self.realm.0));
        Ok(Some(RecordPage { head, records, next, has_transactions: false }))
    }

    fn search_tasks(
        &self,
        indexer: &mut QueueIndexer,
        request: &FreeTaskRequest,
        proposal: &mut Proposal,
        time: Timestamp,
        deadline: Instant,
    ) -> Result<SearchEnd> {
        let FreeTaskRequest { circle, ref prefix, .. } = *request;
        indexer.restart_if_outdated(self, circle)?;
        while !indexer.follow_log(self, circle)? {
            if Instant::now() >= deadline {
                return Ok(SearchEnd::Timeout);
            }
        }
        indexer.queue.advance_time(time, Instant::now(), request.lost_count);
        let mut has_bodies = true;
        while has_bodies
            && indexer.has_unread_puts()
            && indexer.queue.count_free_tasks() < indexer.queue.get_window()
            && Instant::now() < deadline
        {
            has_bodies = indexer.read_keys(self, circle, prefix)?;
        }
        proposal.next_version = indexer.queue.select_start(rand::random());
        let mut has_passed_tasks = indexer.queue.get_window() > 0;
        loop {
            let queue = &mut indexer.queue;
            let has_next =
                self.read_state(|state| Ok(proposal.extend_tasks(queue, state, request, time)))?;
            if proposal.is_full(request) {
                return Ok(SearchEnd::Complete);
            } else if Instant::now() >= deadline && !proposal.tasks.is_empty() {
                return Ok(SearchEnd::Timeout);
            } else if has_next {
                continue;
            } else if has_bodies && indexer.has_unread_puts() {
                has_bodies = indexer.read_keys(self, circle, prefix)?;
                if Instant::now() >= deadline {
                    return Ok(SearchEnd::Timeout);
                }
            } else if std::mem::take(&mut has_passed_tasks) {
                proposal.next_version = 0;
            } else {
                let is_complete =
                    has_bodies && !indexer.queue.has_proposal_before(request.start_time);
                return Ok(if is_complete { SearchEnd::Complete } else { SearchEnd::Pending });
            }
        }
    }
}
