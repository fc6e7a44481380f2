//! Thread pools for history and evidence, which run at a lower CPU priority than the runtime.

use std::sync::{Arc, OnceLock, mpsc};

use parking_lot::Mutex;
use realmlog_ledger::{ThreadPriority, allow_remote_wait, lower_thread_priority};
use realmlog_transport::Link;
use tokio::sync::oneshot;

use crate::FederationConfig;
use crate::context::Context;
use crate::wire::CommitReference;

/// A commit further from the mirror's head than this is history, even in a relayed realm.
const MAX_LIVE_COMMIT_DISTANCE: u64 = 64;

impl Context {
    /// Returns the pool that verifies or serves `commit` and its evidence. A relay's whole group
    /// waits for its live commits, so those have the priority of deliveries. So does a pushed run that
    /// waits for evidence while many realms are pulled, whose pages fill the other pool's queue.
    pub fn select_workers(&self, commit: Option<CommitReference>) -> &WorkerPool {
        let is_relayed = |CommitReference { realm, number }| {
            self.intake.has_relayed_station()
                && self.ledgers.mirror.get_head(&realm).is_some_and(|head| {
                    head.number.abs_diff(number) <= MAX_LIVE_COMMIT_DISTANCE
                        && self.intake.is_relayed_station(Link::Organization(head.station))
                })
        };
        let is_awaited = |CommitReference { realm, number }| {
            let next_number = self.get_next_number(&realm);
            self.catch_up.is_busy()
                && next_number.abs_diff(number) <= MAX_LIVE_COMMIT_DISTANCE
                && self.intake.get_first_waiting_number(&realm).is_some_and(|it| it <= next_number)
        };
        if commit.is_some_and(|commit| is_relayed(commit) || is_awaited(commit)) {
            &self.relay_workers
        } else {
            &self.workers
        }
    }
}

type Job = Box<dyn FnOnce() + Send>;

/// Starts its threads on first use, so a node that never replays has none.
pub(crate) struct WorkerPool {
    thread_count: usize,
    priority: ThreadPriority,
    queue: OnceLock<mpsc::Sender<Job>>,
}

impl WorkerPool {
    /// A `thread_count` of 0 means the default for the available cores.
    pub fn new(thread_count: usize, priority: ThreadPriority) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let default_count = FederationConfig::select_replay_thread_count(core_count);
        let thread_count = if thread_count == 0 { default_count } else { thread_count };
        Self { thread_count, priority, queue: OnceLock::new() }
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
        if !is_large {
            return job();
        }
        let (sender, receiver) = oneshot::channel();
        self.spawn_job(move || {
            if !sender.is_closed() {
                let _ = sender.send(job());
            }
        });
        receiver.await.expect("the pool runs every job whose receiver is alive")
    }

    /// Frees a large `value` on the pool, so that the caller can continue.
    pub fn drop_in_background(&self, value: impl Send + 'static) {
        self.spawn_job(move || drop(value));
    }

    fn spawn_job(&self, job: impl FnOnce() + Send + 'static) {
        let queue = self.queue.get_or_init(|| start_threads(self.thread_count, self.priority));
        // Sending fails only if no thread could be started.
        queue.send(Box::new(job)).unwrap_or_else(|mpsc::SendError(job)| job());
    }
}

/// The threads end when the returned sender is dropped.
fn start_threads(thread_count: usize, priority: ThreadPriority) -> mpsc::Sender<Job> {
    let (sender, receiver) = mpsc::channel::<Job>();
    let receiver = Arc::new(Mutex::new(receiver));
    for index in 0..thread_count {
        let receiver = receiver.clone();
        let run_jobs = move || {
            lower_thread_priority(priority);
            std::iter::from_fn(|| receiver.lock().recv().ok()).for_each(|job| job());
        };
        if let Err(error) =
            std::thread::Builder::new().name(format!("history-{index}")).spawn(run_jobs)
        {
            tracing::warn!(index, %error, "cannot start a history thread");
        }
    }
    sender
}

/// Runs `job` at normal priority: on a blocking thread if `is_large`, and otherwise on this one.
pub(crate) async fn run_by_size<T: Send + 'static>(
    is_large: bool,
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    if is_large { tokio::task::spawn_blocking(job).await.ok() } else { Some(job()) }
}

/// Runs `job` on a thread of its own, on which it may wait for released history without blocking a pool.
pub(crate) async fn run_remote_read<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    run_by_size(true, || allow_remote_wait((), job)).await
}
