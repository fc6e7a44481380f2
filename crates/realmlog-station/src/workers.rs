//! Runs the station's computation beside the async threads, in order of arrival.

use std::collections::VecDeque;
use std::iter::repeat_n;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A queue of jobs that occupies at most `max_thread_count` of the runtime's blocking threads. A
/// busy thread takes the next job without a wake-up. The callers' budgets bound the queue.
#[derive(Clone)]
pub(crate) struct Workers {
    max_thread_count: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Box<dyn FnOnce() + Send>>,
    thread_count: usize,
}

impl Workers {
    pub fn new(max_thread_count: usize) -> Self {
        Self { max_thread_count, state: Arc::default() }
    }

    /// Queues `job`, which runs in the context of the current runtime.
    pub fn spawn_job(&self, job: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        state.jobs.push_back(Box::new(job));
        if state.thread_count < self.max_thread_count {
            state.thread_count += 1;
            drop(state);
            let workers = self.clone();
            tokio::task::spawn_blocking(move || workers.run_queued_jobs());
        }
    }

    fn run_queued_jobs(&self) {
        loop {
            let mut state = self.state.lock();
            let Some(job) = state.jobs.pop_front() else { return state.thread_count -= 1 };
            drop(state);
            // The panic hook has reported a panic, and the other jobs must still run.
            let _ = catch_unwind(AssertUnwindSafe(job));
        }
    }

    /// Maps `inputs` on the calling thread, helped by the workers that are free. Blocks.
    pub fn map_in_parallel<Input: Send + 'static, Output: Send + 'static>(
        &self,
        inputs: Vec<Input>,
        convert: impl Fn(Input) -> Output + Clone + Send + 'static,
    ) -> Vec<Output> {
        let helper_count = self.max_thread_count.min(inputs.len()).saturating_sub(1);
        // Only inputs hold senders, so a helper that starts too late is not waited for.
        let (sender, receiver) = std::sync::mpsc::channel();
        let input_count = inputs.len();
        let tasks =
            Arc::new(Mutex::new(inputs.into_iter().enumerate().zip(repeat_n(sender, input_count))));
        let run_tasks = move || {
            for ((index, input), sender) in std::iter::from_fn(|| tasks.lock().next()) {
                let _ = sender.send((index, convert(input)));
            }
        };
        (0..helper_count).for_each(|_| self.spawn_job(run_tasks.clone()));
        run_tasks();
        let mut outputs = Vec::from_iter(receiver);
        assert_eq!(outputs.len(), input_count, "a worker panicked");
        outputs.sort_unstable_by_key(|(index, _)| *index);
        outputs.into_iter().map(|(_, output)| output).collect()
    }

    /// Runs `job` on a worker if `is_long`, and otherwise inline, which saves two wake-ups.
    pub async fn run_job<T: Send + 'static>(
        &self,
        is_long: bool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if !is_long {
            return job();
        }
        let (sender, receiver) = oneshot::channel();
        self.spawn_job(|| drop(sender.send(catch_unwind(AssertUnwindSafe(job)))));
        match receiver.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The runtime is shutting down and is about to drop this task.
            Err(_) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_parallel_map_keeps_the_order_and_needs_no_free_worker() {
        let (workers, barrier) = (Workers::new(2), Arc::new(std::sync::Barrier::new(3)));
        let map_inputs = || workers.map_in_parallel(Vec::from_iter(0..999), |input| input + 1);
        assert_eq!(map_inputs(), Vec::from_iter(1..1000));
        for barrier in [barrier.clone(), barrier.clone()] {
            workers.spawn_job(move || _ = barrier.wait());
        }
        assert_eq!(map_inputs(), Vec::from_iter(1..1000));
        barrier.wait();
    }

    #[tokio::test]
    async fn one_thread_runs_jobs_in_order_and_survives_a_panic() {
        let (workers, indexes) = (Workers::new(1), Arc::new(Mutex::new(Vec::new())));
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
