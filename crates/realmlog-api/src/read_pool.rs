//! Runs clients' reads on threads of a lower priority, which serve neither connections nor Raft.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use realmlog_client::EventQuery;
use realmlog_ledger::{allow_remote_wait, detect_pending_fetch};
use realmlog_protocol::{RealmId, reject};
use tokio::sync::Semaphore;

use crate::ApiState;
use crate::body_wait::BodyWait;
use crate::error::Result;
use crate::read_memory::ReadMemory;
use crate::reader::{Reader, RealmSource, detect_state_load, repeat_after_loads};
use crate::side_runtime::SideRuntime;
use crate::views::RealmResponse;

const MAX_READER_THREADS: usize = 4;
/// Bounds the pages that have been read and wait for a barrier.
const MAX_UNANSWERED_READS: usize = 32;
/// A read that is still indexing returns what it has found after this long, and frees its thread.
pub(crate) const INDEXING_TIMEOUT: Duration = Duration::from_millis(250);
pub(crate) const FETCH_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Then the client gets the retryable error.
const FETCH_TIMEOUT: Duration = Duration::from_secs(8);

/// Repeats `read` while it fails only because released history is being fetched.
pub(crate) async fn repeat_while_fetching<T>(mut read: impl FnMut() -> Result<T>) -> Result<T> {
    let mut first_failure_time = None;
    loop {
        let (result, is_pending) = detect_pending_fetch(&mut read);
        if result.is_ok()
            || !is_pending
            || first_failure_time.get_or_insert_with(Instant::now).elapsed() > FETCH_TIMEOUT
        {
            return result;
        }
        drop(result);
        tokio::time::sleep(FETCH_POLL_INTERVAL).await;
    }
}

pub(crate) struct ReadPool {
    pub runtime: SideRuntime,
    pub memory: ReadMemory,
    thread_permits: Arc<Semaphore>,
    unanswered_permits: Semaphore,
}

impl ReadPool {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            runtime: SideRuntime::start("reads")?,
            memory: ReadMemory::default(),
            thread_permits: Arc::new(Semaphore::new(MAX_READER_THREADS)),
            unanswered_permits: Semaphore::new(MAX_UNANSWERED_READS),
        })
    }

    /// Runs `read` on one of [`MAX_READER_THREADS`] threads that may block.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let permit = self.thread_permits.clone().acquire_owned().await;
        let task = tokio::task::spawn_blocking(move || allow_remote_wait(permit, read));
        Ok(task.await.map_err(|error| reject!(Internal, "a read failed: {error}"))?)
    }
}

impl Reader {
    /// Like [`Reader::read_realm`] on another thread, for a `read` that may take long. `read` gets
    /// `query` with positions in place of tokens, and is repeated while it returns `None`, which means
    /// that a body is in transit.
    pub async fn read_page<T: RealmResponse + Send + 'static>(
        &self,
        state: &Arc<ApiState>,
        realm: RealmId,
        query: EventQuery,
        read: impl Fn(&RealmSource<'_>, EventQuery) -> Result<Option<T>> + Clone + Send + Sync + 'static,
    ) -> Result<Json<T>> {
        let attempt = || {
            let (api, read) = (state.clone(), read.clone());
            async move {
                self.check_mirroring(state, &realm).await?;
                let start = self.start_read(state, realm, query).await?;
                let read_once = || {
                    let (api, read, query) = (api.clone(), read.clone(), start.query);
                    let read = move || read(&RealmSource::open(&api, realm)?, query);
                    async {
                        let permit = state.read_pool.unanswered_permits.acquire().await;
                        let result =
                            state.read_pool.run_blocking(|| detect_state_load(read)).await?;
                        Ok(result.map(|result| (result, permit)))
                    }
                };
                let (result, _unanswered) = repeat_after_loads(read_once).await?;
                let page = self.finish_read(state, &start, result).await?;
                page.map(|page| self.build_response(state, realm, page)).transpose()
            }
        };
        let wait = BodyWait::start();
        loop {
            if let Some(response) = state.confirm_refusal(realm, attempt).await? {
                return Ok(response);
            }
            wait.wait_or_fail(&realm).await?;
        }
    }
}
