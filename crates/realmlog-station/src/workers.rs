//! Runs the station's computation beside the async threads.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use realmlog_ledger::{ThreadPriority, lower_thread_priority};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// A thread ends after this long without a job.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// A queue of jobs with at most `max_thread_count` threads of its own. A job goes to the thread that
/// worked last, whose core has the job's code and tables in its cache. The callers' budgets bound
/// the queue.
#[derive(Clone)]
pub(crate) struct Workers {
    thread_name: &'static str,
    max_thread_count: usize,
    priority: Option<ThreadPriority>,
    state: Arc<Mutex<State>>,
}

#[derive(Clone, Copy)]
pub(crate) enum JobOrder {
    /// Before all waiting jobs of the other kind.
    Ahead,
    Arrival,
}

#[derive(Default)]
struct State {
    /// Indexed by [`JobOrder`].
    jobs: [VecDeque<Box<dyn FnOnce() + Send>>; 2],
    thread_count: usize,
    idle_threads: Vec<Arc<Condvar>>,
}

impl Workers {
    pub fn new(thread_name: &'static str, max_thread_count: usize) -> Self {
        Self { thread_name, max_thread_count, priority: None, state: Arc::default() }
    }

    pub fn with_priority(self, priority: ThreadPriority) -> Self {
        Self { priority: Some(priority), ..self }
    }

    /// Queues `job`, which runs in the context of the current runtime.
    pub fn spawn_job(&self, job: impl FnOnce() + Send + 'static) {
        self.spawn_ordered_job(JobOrder::Arrival, job);
    }

    pub fn spawn_ordered_job(&self, order: JobOrder, job: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        state.jobs[order as usize].push_back(Box::new(job));
        if let Some(wakeup) = state.idle_threads.pop() {
            drop(state);
            wakeup.notify_one();
        } else if state.thread_count < self.max_thread_count {
            let (workers, runtime) = (self.clone(), Handle::current());
            let builder = std::thread::Builder::new().name(self.thread_name.to_owned());
            match builder.spawn(move || workers.run_thread(&runtime)) {
                Ok(_) => state.thread_count += 1,
                Err(error) => assert!(state.thread_count > 0, "cannot start a thread: {error}"),
            }
        }
    }

    fn run_thread(&self, runtime: &Handle) {
        self.priority.into_iter().for_each(lower_thread_priority);
        let (_context, wakeup) = (runtime.enter(), Arc::new(Condvar::new()));
        let mut state = self.state.lock();
        loop {
            while let Some(job) = state.jobs.iter_mut().find_map(VecDeque::pop_front) {
                // The panic hook has reported a panic, and the other jobs must still run.
                MutexGuard::unlocked(&mut state, || drop(catch_unwind(AssertUnwindSafe(job))));
            }
            state.idle_threads.push(wakeup.clone());
            if wakeup.wait_for(&mut state, IDLE_TIMEOUT).timed_out() {
                state.idle_threads.retain(|other| !Arc::ptr_eq(other, &wakeup));
                if state.jobs.iter().all(VecDeque::is_empty) {
                    return state.thread_count -= 1;
                }
            }
        }
    }

    /// Queues `job` and returns a function that blocks for its result. That function runs the job
    /// itself if no worker has started it.
    pub fn start_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Box<dyn FnOnce() -> T> {
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        let unstarted_job = Arc::new(Mutex::new(Some(job)));
        let take_job = move || unstarted_job.lock().take();
        let take_job_on_worker = take_job.clone();
        self.spawn_job(move || drop(take_job_on_worker().map(|job| sender.send(job()))));
        Box::new(move || match take_job() {
            Some(job) => job(),
            None => receiver.recv().expect("a worker panicked"),
        })
    }

    /// Runs `job` on a worker if `is_long`, and otherwise inline, which saves two wake-ups.
    pub async fn run_job<T: Send + 'static>(
        &self,
        is_long: bool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if is_long { self.queue_job(JobOrder::Arrival, job).await } else { job() }
    }

    /// Queues `job` now, and returns its future result.
    pub fn queue_job<T: Send + 'static, Job: FnOnce() -> T + Send + 'static>(
        &self,
        order: JobOrder,
        job: Job,
    ) -> impl Future<Output = T> + use<T, Job> {
        let (sender, receiver) = oneshot::channel();
        self.spawn_ordered_job(order, || drop(sender.send(catch_unwind(AssertUnwindSafe(job)))));
        async {
            match receiver.await {
                Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
                // The runtime is shutting down and is about to drop this task.
                Err(_) => std::future::pending().await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_started_job_needs_no_free_worker() {
        let (workers, barrier) = (Workers::new("test", 2), Arc::new(std::sync::Barrier::new(3)));
        assert_eq!(workers.start_job(|| 1)(), 1);
        for barrier in [barrier.clone(), barrier.clone()] {
            workers.spawn_job(move || _ = barrier.wait());
        }
        assert_eq!(workers.start_job(|| 2)(), 2);
        barrier.wait();
    }

    #[tokio::test]
    async fn one_thread_runs_jobs_in_order_and_survives_a_panic() {
        let (workers, indexes) = (Workers::new("test", 1), Arc::new(Mutex::new(Vec::new())));
        workers.spawn_job(|| resume_unwind(Box::new(())));
        for index in 0..100 {
            let indexes = indexes.clone();
            workers.spawn_job(move || indexes.lock().push(index));
        }
        let thread_id = workers.run_job(true, || std::thread::current().id()).await;
        assert_ne!(thread_id, std::thread::current().id());
        assert_eq!(*indexes.lock(), Vec::from_iter(0..100));
    }
}
