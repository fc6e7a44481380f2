//! Runs one job per realm or peer in rounds, so that a slow job delays neither the other jobs nor their retries.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::future::join_all;
use parking_lot::Mutex;
use realmlog_protocol::Rejection;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::task::AbortHandle;

/// How long a round waits for the jobs that it has started.
const ROUND_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub(super) struct JobStatus {
    pub is_running: bool,
    /// The failure of the last attempt that has ended.
    pub failure: Option<Rejection>,
}

#[derive(Default)]
struct Job {
    status: Arc<Mutex<JobStatus>>,
    task: Option<AbortHandle>,
}

impl Drop for Job {
    fn drop(&mut self) {
        self.task.iter().for_each(AbortHandle::abort);
    }
}

/// Dropping it cancels its jobs.
pub(super) struct JobSet<Key> {
    jobs: Mutex<HashMap<Key, Job>>,
    permits: Arc<Semaphore>,
    /// Notified when a job ends after its round.
    work_requested: watch::Sender<()>,
}

impl<Key: Copy + Eq + Hash> JobSet<Key> {
    pub fn new(max_concurrent_count: usize, work_requested: watch::Sender<()>) -> Self {
        let permits = Arc::new(Semaphore::new(max_concurrent_count));
        Self { jobs: Mutex::default(), permits, work_requested }
    }

    /// Cancels every job whose key is not in `keys`.
    pub fn cancel_other_jobs(&self, keys: impl IntoIterator<Item = Key>) {
        let keys = HashSet::from_iter(keys);
        self.jobs.lock().retain(|key, _| keys.contains(key));
    }

    /// Starts each of `attempts` whose key has no running job. Returns the status of all their keys, in
    /// order, once the started ones have ended or [`ROUND_TIMEOUT`] has passed.
    pub async fn run_round(
        &self,
        attempts: Vec<(Key, impl Future<Output = Result<(), Rejection>> + Send + 'static)>,
    ) -> Vec<(Key, JobStatus)> {
        let (mut statuses, mut completions) = (Vec::new(), Vec::new());
        for (key, attempt) in attempts {
            let mut jobs = self.jobs.lock();
            let job = jobs.entry(key).or_default();
            statuses.push((key, job.status.clone()));
            if !std::mem::replace(&mut job.status.lock().is_running, true) {
                completions.push(self.start_job(job, attempt));
            }
        }
        let keys = HashSet::from_iter(statuses.iter().map(|(key, _)| *key));
        self.jobs.lock().retain(|key, job| keys.contains(key) || job.status.lock().is_running);
        let _ = tokio::time::timeout(ROUND_TIMEOUT, join_all(completions)).await;
        statuses.into_iter().map(|(key, status)| (key, status.lock().clone())).collect()
    }

    fn start_job(
        &self,
        job: &mut Job,
        attempt: impl Future<Output = Result<(), Rejection>> + Send + 'static,
    ) -> oneshot::Receiver<()> {
        let ((sender, receiver), status) = (oneshot::channel(), job.status.clone());
        let (permits, work_requested) = (self.permits.clone(), self.work_requested.clone());
        let task = tokio::spawn(async move {
            let _permit = permits.acquire().await;
            let failure = attempt.await.err();
            *status.lock() = JobStatus { is_running: false, failure };
            if sender.send(()).is_err() {
                work_requested.send_replace(());
            }
        });
        job.task = Some(task.abort_handle());
        receiver
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::reject;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_job_delays_one_round_and_is_not_started_twice() {
        let (sender, mut work_requests) = watch::channel(());
        let (jobs, start_time) = (JobSet::new(2, sender), Instant::now());
        let build_attempt = |seconds: u64| {
            (seconds, async move {
                sleep(Duration::from_secs(seconds)).await;
                Err(reject!(StationUnavailable, "the attempt has failed"))
            })
        };
        for expected_seconds in [10, 11, 12] {
            let statuses = jobs.run_round([100, 1].map(build_attempt).into()).await;
            assert!(statuses[0].1.is_running && statuses[1].1.failure.is_some());
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
        work_requests.changed().await.unwrap();
        assert_eq!(start_time.elapsed().as_secs(), 100);
    }
}
