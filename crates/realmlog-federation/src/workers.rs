//! The thread pool for history, which runs at a lower CPU priority than live work.

use std::sync::OnceLock;

use rayon_core::{ThreadPool, ThreadPoolBuilder};
use realmlog_ledger::{ThreadPriority, lower_thread_priority};
use tokio::sync::oneshot;

/// Starts its threads on first use, so a node that never replays has none.
pub(crate) struct WorkerPool {
    thread_count: usize,
    pool: OnceLock<Option<ThreadPool>>,
}

impl WorkerPool {
    /// A `thread_count` of 0 means one thread per available core.
    pub fn new(thread_count: usize) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = if thread_count == 0 { core_count.min(16) } else { thread_count };
        Self { thread_count, pool: OnceLock::new() }
    }

    pub fn get_thread_count(&self) -> usize {
        self.thread_count
    }

    /// Runs `job` on the pool if `is_large`, and on the calling thread otherwise.
    pub async fn run_job<T: Send + 'static>(
        &self,
        is_large: bool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(pool) = is_large.then(|| self.get_pool()).flatten() else { return job() };
        let (sender, receiver) = oneshot::channel();
        pool.spawn_fifo(move || {
            if !sender.is_closed() {
                let _ = sender.send(job());
            }
        });
        receiver.await.expect("the pool runs every job whose receiver is alive")
    }

    /// Frees a large `value` on the pool, so that the caller can continue.
    pub fn drop_in_background(&self, value: impl Send + 'static) {
        if let Some(pool) = self.get_pool() {
            pool.spawn_fifo(move || drop(value));
        }
    }

    fn get_pool(&self) -> Option<&ThreadPool> {
        let build_pool = || {
            ThreadPoolBuilder::new()
                .num_threads(self.thread_count)
                .thread_name(|index| format!("history-{index}"))
                .start_handler(|_| lower_thread_priority(ThreadPriority::Background))
                .build()
                .inspect_err(|error| tracing::warn!(%error, "cannot start history threads"))
                .ok()
        };
        self.pool.get_or_init(build_pool).as_ref()
    }
}

/// Runs `job` at normal priority: on a blocking thread if `is_large`, and otherwise on this one.
pub(crate) async fn run_by_size<T: Send + 'static>(
    is_large: bool,
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    if is_large { tokio::task::spawn_blocking(job).await.ok() } else { Some(job()) }
}
