//! Proposes the oldest free records of a prefix to the workers that claim them.

mod dead;
mod key_list;
mod put_index;
mod queue;
mod scan;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use realmlog_client::{BodyStatus, Head, RecordPage};
use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_ledger::LogId;
use realmlog_protocol::{
    AgentId, CircleId, Domain, EventId, Hash, Identity, Permission, RecordKey, Role, Timestamp,
    require,
};

use self::put_index::PutIndex;
use self::queue::{Availability, Queue};
use self::scan::{QueueScan, ScanStatus};
use super::index_cache::IndexCache;
use super::{RecordState, build_head};
use crate::error::{ApiError, Result};
use crate::extract::MAX_PAGE_BYTES;
use crate::read_pool::INDEXING_TIMEOUT;
use crate::reader::RealmSource;

const MAX_PUT_INDEX_BYTES: usize = 192 << 20;
const MAX_QUEUE_BYTES: usize = 64 << 20;
/// For a request that has spent [`INDEXING_TIMEOUT`] waiting for a thread.
const MIN_SEARCH_DURATION: Duration = Duration::from_millis(10);
/// A worker that passes over more tasks which exclude it gets a queue without them.
const MAX_DENIED_TASKS: usize = 256;
/// Tasks that one step looks up under the realm's lock, which delays the realm's commits.
const MAX_LOOKUPS: usize = 1_024;

pub(super) struct QueueIndexes {
    puts: IndexCache<(LogId, CircleId), PutIndex>,
    queues: IndexCache<QueueKey, QueueScan>,
}

impl Default for QueueIndexes {
    fn default() -> Self {
        Self {
            puts: IndexCache::new(MAX_PUT_INDEX_BYTES),
            queues: IndexCache::new(MAX_QUEUE_BYTES),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueueKey {
    log_id: LogId,
    circle: CircleId,
    prefix_hash: Hash,
    /// `None` for the queue of all workers. Otherwise all that a policy can tell about a worker: its
    /// person, and whether it is an agent.
    worker: Option<(Identity, bool)>,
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
    /// It has passed [`MAX_DENIED_TASKS`].
    Denied,
}

/// The tasks that one request has been given so far.
#[derive(Default)]
struct Proposal {
    tasks: Vec<RecordState>,
    byte_count: usize,
    /// The free tasks with a lower version have been looked at or passed over.
    next_version: u64,
    /// Whether the queue has only workers that policies treat like this one.
    is_own_queue: bool,
    denied_count: usize,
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
            let check = |key, version| match check_task(state, request, key, version, time) {
                // A version's policies never change.
                Availability::Denied if self.is_own_queue => Availability::Never,
                Availability::Denied => {
                    self.denied_count += 1;
                    Availability::Denied
                }
                availability => availability,
            };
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
        Some(_) if state.check_policies(circle, key, &request.bundle.get_actor()).is_err() => {
            Availability::Denied
        }
        Some(record) if task.get_claim_time(record) > time => {
            Availability::At(task.get_claim_time(record))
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
        let deadline =
            (request.start_time + INDEXING_TIMEOUT).max(Instant::now() + MIN_SEARCH_DURATION);
        let commit_time = self.read_state(|state| check_worker(state, request))?.timestamp;
        let time = request.station_time.max(commit_time);
        let log_id = self.ledger.get_log_id(&self.realm);
        let log_id = log_id.ok_or_else(|| ApiError::from_lost_realm(&self.realm))?;
        let (QueueIndexes { puts, queues }, circle) =
            (&self.api.views.queue_indexes, request.circle);
        let (actor, prefix_hash) =
            (request.bundle.get_actor(), Domain::RecordKey.hash(&request.prefix));
        let worker = Some((actor.identity, actor.agent != AgentId::ZERO));
        let own_key = QueueKey { log_id, circle, prefix_hash, worker };
        let (key, scan) = queues.find_last(own_key..=own_key).unwrap_or_else(|| {
            let key = QueueKey { worker: None, ..own_key };
            (key, queues.get_or_insert(key, QueueScan::default()))
        });
        let put_index = puts.get_or_insert((log_id, circle), PutIndex::default());
        let mut proposal = Proposal { is_own_queue: key == own_key, ..Proposal::default() };
        let mut end = SearchEnd::Timeout;
        if let Some(mut scan) = scan.try_lock_until(deadline)
            && let Some(mut index) = put_index.try_lock_until(deadline)
        {
            let result =
                self.search_tasks(&mut scan, &mut index, request, &mut proposal, time, deadline);
            puts.update_size(&(log_id, circle), &mut index);
            drop(index);
            if !proposal.tasks.is_empty() {
                scan.reset_step_size();
            }
            queues.update_size(&key, &mut scan);
            end = result?;
        }
        if end == SearchEnd::Denied {
            queues.get_or_insert(own_key, QueueScan::default());
        }
        if proposal.tasks.is_empty() && end == SearchEnd::Pending {
            return Ok(None);
        }
        let mut has_more = end != SearchEnd::Complete;
        let mut records = Vec::new();
        for (view, _) in self.build_record_views(proposal.tasks)? {
            // The value can have been erased since its key was read.
            if view.value.is_some() {
                records.push(view);
                continue;
            }
            has_more = true;
            let queue = &mut scan.lock().queue;
            if view.body_status != BodyStatus::Unavailable
                && queue.get_version(&view.hashed_key) == Some(view.version)
            {
                queue.remove_task(&view.hashed_key);
            }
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

    /// Makes at least one step, and lets the circle's other queues use `puts` between steps.
    fn search_tasks(
        &self,
        scan: &mut QueueScan,
        puts: &mut MutexGuard<'_, PutIndex>,
        request: &FreeTaskRequest,
        proposal: &mut Proposal,
        time: Timestamp,
        deadline: Instant,
    ) -> Result<SearchEnd> {
        let FreeTaskRequest { circle, ref prefix, .. } = *request;
        puts.refill_if_outdated(self, circle)?;
        while !puts.follow_log(self, circle)? {
            if Instant::now() >= deadline {
                return Ok(SearchEnd::Timeout);
            }
        }
        scan.apply_changes(puts);
        scan.queue.advance_time(time, Instant::now(), request.lost_count);
        let mut status = ScanStatus::Incomplete;
        while status == ScanStatus::Incomplete
            && (scan.has_candidates() || scan.queue.count_free_tasks() < scan.queue.get_window())
            && Instant::now() < deadline
        {
            status = scan.advance_scan(self, puts, circle, prefix)?;
            MutexGuard::bump(puts);
        }
        proposal.next_version = scan.queue.select_start(rand::random());
        let (mut has_passed_tasks, mut has_step) = (scan.queue.get_window() > 0, false);
        loop {
            let queue = &mut scan.queue;
            let has_next =
                self.read_state(|state| Ok(proposal.extend_tasks(queue, state, request, time)))?;
            if proposal.is_full(request) {
                return Ok(SearchEnd::Complete);
            } else if proposal.denied_count > MAX_DENIED_TASKS {
                return Ok(SearchEnd::Denied);
            } else if !has_next && status != ScanStatus::Incomplete {
                if !std::mem::take(&mut has_passed_tasks) {
                    let is_complete = status == ScanStatus::Complete
                        && !scan.queue.has_proposal_before(request.start_time);
                    return Ok(if is_complete { SearchEnd::Complete } else { SearchEnd::Pending });
                }
                proposal.next_version = 0;
            } else if has_step && Instant::now() >= deadline {
                return Ok(SearchEnd::Timeout);
            } else if has_next {
                has_step = true;
            } else {
                // The step can add a task that is older than those looked at.
                has_passed_tasks |=
                    scan.queue.next_version < proposal.next_version || scan.has_candidates();
                (status, has_step) = (scan.advance_scan(self, puts, circle, prefix)?, true);
                MutexGuard::bump(puts);
            }
        }
    }
}
