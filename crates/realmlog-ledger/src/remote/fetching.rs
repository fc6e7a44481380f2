//! Calls a [`RemoteHistory`] without blocking threads that must not wait, and caches its results.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{Cursor, Entry, EventId, RealmId};
use realmlog_store::{Result, StoreError};

use super::archiving::PrefixProgress;
use super::basis_index::{BasisIndex, IndexedBlock, StoredLog};
use super::unstored_bundles::UnstoredBundles;
use super::{RemoteCommit, RemoteHistory, RemoteKey};
use crate::bodies::BodyStatus;
use crate::history_reads::HistoryRequest;

const MAX_CONCURRENT_FETCHES: usize = 16;
const MAX_CACHED_BYTES: usize = 32 << 20;
/// With the smallest size of a result, this bounds the length of the cache's linear searches.
const MIN_RESULT_BYTES: usize = 8 << 10;
/// Bounds how long a body that its source has erased is served from memory.
const MAX_CACHE_AGE: Duration = Duration::from_secs(30);
/// The events of two requests of the largest size.
const MAX_REDACTION_TARGETS: usize = 8192;
const MAX_REMEMBERED_FAILURES: usize = 64;
/// A read that does not wait reports the failure of an earlier fetch for this long.
const MAX_FAILURE_AGE: Duration = Duration::from_secs(5);

thread_local! {
    static MAY_WAIT: Cell<bool> = const { Cell::new(false) };
    static IS_FETCH_PENDING: Cell<bool> = const { Cell::new(false) };
    static PERMIT: RefCell<Option<Box<dyn Any>>> = const { RefCell::new(None) };
}

/// Runs `read`, in which ledger reads wait for released commits. Elsewhere they start the fetch and
/// fail at once with a retryable error. `permit` is dropped before the first wait, so that a slow
/// source cannot occupy a bounded pool.
pub fn allow_remote_wait<T>(permit: impl Any, read: impl FnOnce() -> T) -> T {
    let (_scope, outer_permit) = (WaitScope::enter(true), PERMIT.replace(Some(Box::new(permit))));
    let value = read();
    PERMIT.set(outer_permit);
    value
}

/// Runs `read`, and also returns whether a ledger read in it failed only because a fetch has not
/// ended yet. A caller that must not block repeats it then.
pub fn detect_pending_fetch<T>(read: impl FnOnce() -> T) -> (T, bool) {
    IS_FETCH_PENDING.set(false);
    (read(), IS_FETCH_PENDING.get())
}

/// Returns whether the calling thread is inside [`allow_remote_wait`].
pub(super) fn is_remote_wait_allowed() -> bool {
    MAY_WAIT.get()
}

/// Suspends [`allow_remote_wait`] until the result is dropped, for a caller that locks a realm.
pub(crate) fn forbid_remote_wait() -> WaitScope {
    WaitScope::enter(false)
}

/// Restores the previous permission when dropped.
pub(crate) struct WaitScope(bool);

impl WaitScope {
    fn enter(may_wait: bool) -> Self {
        Self(MAY_WAIT.replace(may_wait))
    }
}

impl Drop for WaitScope {
    fn drop(&mut self) {
        MAY_WAIT.set(self.0);
    }
}

/// Consecutive commits of one realm.
pub(crate) struct RemoteBlock {
    numbers: Range<u64>,
    commits: Vec<RemoteCommit>,
    pub fetched_at: Instant,
}

impl RemoteBlock {
    pub fn get_commit(&self, number: u64) -> Option<&RemoteCommit> {
        self.commits.get(number.checked_sub(self.numbers.start)? as usize)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Query {
    Commit(u64),
    CommitWithoutBodies(u64),
    /// With the length of the remote prefix, on which the result depends.
    Key(RemoteKey, u64),
    /// Fills the [`BasisIndex`], and has an empty answer.
    Index {
        start_location: u64,
        first_number: u64,
        end_number: u64,
    },
}

#[derive(Clone)]
enum Answer {
    Block(Arc<RemoteBlock>),
    Numbers(Arc<[u64]>),
}

struct CachedAnswer {
    realm: RealmId,
    query: Query,
    answer: Answer,
    byte_count: usize,
    fetch_time: Instant,
}

#[derive(Default)]
struct FetchState {
    /// Oldest first.
    answers: VecDeque<CachedAnswer>,
    byte_count: usize,
    running: Vec<(RealmId, Query)>,
    /// The recent queries whose last fetch failed, oldest first.
    failures: VecDeque<(RealmId, Query, Instant, String)>,
    /// Released events that redactions have named. Their blocks may not fit in the cache together.
    redaction_targets: HashMap<(RealmId, EventId), (Instant, Cursor, Entry)>,
}

#[derive(Default)]
pub(crate) struct RemoteReads {
    pub source: OnceLock<Arc<dyn RemoteHistory>>,
    pub(super) prefixes: PrefixProgress,
    /// Whether a mirror is compacting a span, by a plan that no later body can change.
    pub is_compacting: AtomicBool,
    /// The first location of the realms that were dropped since the last sweep for them. It starts
    /// at zero, because the realms that were dropped before the ledger opened are unknown.
    pub min_dropped_location: AtomicU64,
    pub unstored_bundles: Mutex<UnstoredBundles>,
    basis_index: Mutex<BasisIndex>,
    state: Mutex<FetchState>,
}

impl RemoteReads {
    /// Returns a block that has commit `number`.
    pub fn fetch_block(
        self: &Arc<Self>,
        realm: RealmId,
        number: u64,
        needs_bodies: bool,
    ) -> Result<Arc<RemoteBlock>> {
        let query =
            if needs_bodies { Query::Commit(number) } else { Query::CommitWithoutBodies(number) };
        match self.fetch_answer(realm, query)? {
            Answer::Block(block) => Ok(block),
            Answer::Numbers(_) => unreachable!("a commit query has a block as its answer"),
        }
    }

    /// Returns the commits before `commit_count` that may match `key`, in order.
    pub fn find_commits(
        self: &Arc<Self>,
        realm: RealmId,
        key: RemoteKey,
        commit_count: u64,
    ) -> Result<Arc<[u64]>> {
        match self.fetch_answer(realm, Query::Key(key, commit_count))? {
            Answer::Numbers(numbers) => Ok(numbers),
            Answer::Block(_) => unreachable!("a key query has numbers as its answer"),
        }
    }

    /// Passes the index of each block of the commits `numbers` to `visit`, possibly twice. One fetch
    /// indexes all that are missing.
    pub fn visit_indexed_blocks(
        self: &Arc<Self>,
        log: StoredLog,
        numbers: Range<u64>,
        mut visit: impl FnMut(&IndexedBlock),
    ) -> Result<()> {
        let mut find_gap =
            || self.basis_index.lock().visit_blocks(&log, numbers.clone(), &mut visit);
        let Some(first_number) = find_gap() else { return Ok(()) };
        let ((realm, start_location), end_number) = (log, numbers.end);
        self.fetch_answer(realm, Query::Index { start_location, first_number, end_number })?;
        match find_gap() {
            Some(number) => {
                Err(StoreError::RemoteUnavailable(format!("commit {number} is not indexed")))
            }
            None => Ok(()),
        }
    }

    fn index_commits(&self, log: StoredLog, numbers: Range<u64>) -> Result<(), String> {
        let find_gap = || self.basis_index.lock().visit_blocks(&log, numbers.clone(), |_| {});
        while let Some(number) = find_gap() {
            if !self.basis_index.lock().has_capacity(&log) {
                return Err("other realms' old bases use the memory for it".to_owned());
            }
            if let Answer::Block(block) =
                self.call_source(log.0, Query::CommitWithoutBodies(number))?
            {
                let block = IndexedBlock::new(block.numbers.clone(), &block.commits);
                self.basis_index.lock().insert_block(log, block);
            }
        }
        Ok(())
    }

    pub fn forget_realm(&self, realm: &RealmId) {
        self.forget_answers(|other| other == realm);
    }

    pub fn forget_answers(&self, is_selected: impl Fn(&RealmId) -> bool) {
        let mut state = self.state.lock();
        state.redaction_targets.retain(|key, _| !is_selected(&key.0));
        state.answers.retain(|cached| !is_selected(&cached.realm));
        state.byte_count = state.answers.iter().map(|cached| cached.byte_count).sum();
    }

    pub fn evict_answers(&self) {
        self.basis_index.lock().evict_idle_blocks();
        let mut state = self.state.lock();
        state.evict_answers();
        state.redaction_targets.retain(|_, (time, ..)| time.elapsed() < MAX_CACHE_AGE);
    }

    pub fn get_redaction_target(&self, realm: RealmId, id: EventId) -> Option<(Cursor, Entry)> {
        let state = self.state.lock();
        state
            .redaction_targets
            .get(&(realm, id))
            .map(|(_, position, entry)| (*position, entry.clone()))
    }

    pub fn insert_redaction_target(
        &self,
        realm: RealmId,
        id: EventId,
        position: Cursor,
        entry: Entry,
    ) {
        let targets = &mut self.state.lock().redaction_targets;
        if targets.len() >= MAX_REDACTION_TARGETS {
            targets.clear();
        }
        targets.insert((realm, id), (Instant::now(), position, entry));
    }

    fn fetch_answer(self: &Arc<Self>, realm: RealmId, query: Query) -> Result<Answer> {
        let mut state = self.state.lock();
        if let Some(answer) = state.find_answer(realm, query) {
            return Ok(answer);
        }
        let may_wait = MAY_WAIT.get();
        let is_started = state.running.len() < MAX_CONCURRENT_FETCHES
            && (may_wait || !state.running.contains(&(realm, query)));
        let failure = state.find_failure(realm, query);
        if is_started {
            state.running.push((realm, query));
            drop(state);
            if may_wait {
                drop(PERMIT.take());
                return self.run_query(realm, query).map_err(StoreError::RemoteUnavailable);
            }
            self.start_fetch(realm, query);
        }
        IS_FETCH_PENDING.set(failure.is_none());
        Err(StoreError::RemoteUnavailable(
            failure.unwrap_or_else(|| "it is being fetched".to_owned()),
        ))
    }

    /// Also fetches the first commit that a key matches, which the caller's retry will read.
    fn start_fetch(self: &Arc<Self>, realm: RealmId, query: Query) {
        let reads = Arc::clone(self);
        let fetch = move || {
            if let Ok(Answer::Numbers(numbers)) = reads.run_query(realm, query)
                && let Some(&number) = numbers.first()
            {
                drop(allow_remote_wait((), || reads.fetch_block(realm, number, true)));
            }
        };
        if let Err(error) = std::thread::Builder::new().name("remote-fetch".into()).spawn(fetch) {
            self.state.lock().finish_query(realm, query, &Err(error.to_string()));
        }
    }

    fn run_query(&self, realm: RealmId, query: Query) -> Result<Answer, String> {
        let result = self.call_source(realm, query);
        self.state.lock().finish_query(realm, query, &result);
        result
    }

    fn call_source(&self, realm: RealmId, query: Query) -> Result<Answer, String> {
        let source = self.source.get().ok_or("this node has no archive or other source for it")?;
        match query {
            Query::Commit(number) | Query::CommitWithoutBodies(number) => {
                let commits = match query {
                    Query::Commit(_) => source.read_commits(&realm, number)?,
                    _ => source.read_commits_without_bodies(&realm, number)?,
                };
                let first_number = commits.first().map_or(0, |commit| commit.number);
                let numbers = first_number..first_number + commits.len() as u64;
                if !numbers.contains(&number) {
                    return Err(format!("the source returned commits {numbers:?} for {number}"));
                }
                Ok(Answer::Block(Arc::new(RemoteBlock {
                    numbers,
                    commits,
                    fetched_at: Instant::now(),
                })))
            }
            Query::Index { start_location, first_number, end_number } => {
                self.index_commits((realm, start_location), first_number..end_number)?;
                Ok(Answer::Numbers(Arc::default()))
            }
            Query::Key(key, commit_count) => {
                let mut numbers = source.find_commits(&realm, key)?;
                numbers.retain(|number| *number < commit_count);
                numbers.sort_unstable();
                numbers.dedup();
                Ok(Answer::Numbers(numbers.into()))
            }
        }
    }
}

impl FetchState {
    fn find_answer(&mut self, realm: RealmId, query: Query) -> Option<Answer> {
        self.evict_answers();
        let is_match = |cached: &&CachedAnswer| match (&cached.answer, query) {
            _ if cached.realm != realm => false,
            (_, Query::Commit(_)) if matches!(cached.query, Query::CommitWithoutBodies(_)) => false,
            (Answer::Block(block), Query::Commit(number) | Query::CommitWithoutBodies(number)) => {
                block.numbers.contains(&number)
            }
            _ => cached.query == query,
        };
        self.answers.iter().rfind(is_match).map(|cached| cached.answer.clone())
    }

    fn find_failure(&self, realm: RealmId, query: Query) -> Option<String> {
        let mut recent =
            self.failures.iter().filter(|failure| failure.2.elapsed() < MAX_FAILURE_AGE);
        recent
            .find(|failure| (failure.0, failure.1) == (realm, query))
            .map(|failure| failure.3.clone())
    }

    fn finish_query(&mut self, realm: RealmId, query: Query, result: &Result<Answer, String>) {
        if let Some(index) = self.running.iter().position(|other| *other == (realm, query)) {
            self.running.swap_remove(index);
        }
        self.failures.retain(|failure| (failure.0, failure.1) != (realm, query));
        self.failures.extend(
            result.as_ref().err().map(|error| (realm, query, Instant::now(), error.clone())),
        );
        self.failures.drain(..self.failures.len().saturating_sub(MAX_REMEMBERED_FAILURES));
        if let Ok(answer) = result {
            let (byte_count, answer) = (answer.count_bytes().max(MIN_RESULT_BYTES), answer.clone());
            self.byte_count += byte_count;
            let fetch_time = Instant::now();
            self.answers.push_back(CachedAnswer { realm, query, answer, byte_count, fetch_time });
            self.evict_answers();
        }
    }

    /// Keeps the newest answer at any size, so that a retry finds it.
    fn evict_answers(&mut self) {
        while let Some(oldest) = self.answers.front()
            && (oldest.fetch_time.elapsed() > MAX_CACHE_AGE
                || (self.byte_count > MAX_CACHED_BYTES && self.answers.len() > 1))
        {
            self.byte_count -= oldest.byte_count;
            self.answers.pop_front();
        }
    }
}

impl Answer {
    fn count_bytes(&self) -> usize {
        let count_entry_bytes = |(_, body): &(_, BodyStatus)| {
            HistoryRequest::estimate_entry_bytes(body.get_present().map_or(0, |b| b.content.len()))
        };
        match self {
            Self::Block(block) => {
                block.commits.iter().flat_map(|commit| &commit.entries).map(count_entry_bytes).sum()
            }
            Self::Numbers(numbers) => size_of_val(&**numbers),
        }
    }
}
