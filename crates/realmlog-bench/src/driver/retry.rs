//! Paces repeated submissions.
//!
//! A long outage leaves millions of events waiting. If each retried on its own timer, the retries
//! would exceed the live traffic many times over. So on each path (signer's organization, station)
//! the failed requests take turns to probe with backoff, and all are sent again once a probe succeeds.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore, SemaphorePermit};

use crate::clock::get_time;
use crate::model::Micros;

const MAX_CONCURRENT_RETRIES: usize = 4096;
const MIN_PROBE_DELAY: Micros = 10_000;
const MAX_PROBE_DELAY: Micros = 2_000_000;
/// A probe waits for the time since the path's first failure, divided by this value.
const PROBE_DELAY_DIVISOR: Micros = 10;

/// The lock on this state is the right to probe the path.
#[derive(Default)]
struct PathState {
    first_failure_time: Option<Micros>,
    last_success_time: Micros,
}

/// The retry state of one worker.
pub(super) struct RetryLimiter {
    paths: parking_lot::Mutex<HashMap<Path, Arc<Mutex<PathState>>>>,
    permits: Semaphore,
}

/// The organization indexes of a signer and a station.
pub(super) type Path = (usize, usize);

/// The retry state of one request. Dropping it reports that the request has been answered.
#[derive(Default)]
pub(super) struct Retry<'a> {
    probed_path: Option<OwnedMutexGuard<PathState>>,
    permit: Option<SemaphorePermit<'a>>,
}

impl Default for RetryLimiter {
    fn default() -> Self {
        Self {
            paths: parking_lot::Mutex::default(),
            permits: Semaphore::new(MAX_CONCURRENT_RETRIES),
        }
    }
}

impl<'a> Retry<'a> {
    /// Waits until a request that has just failed on `path` may be sent again.
    pub async fn wait_for_turn(&mut self, limiter: &'a RetryLimiter, path: Path) {
        (self.probed_path, self.permit) = (None, None);
        let failure_time = get_time();
        let state = limiter.paths.lock().entry(path).or_default().clone();
        let mut state = state.lock_owned().await;
        if state.last_success_time > failure_time {
            drop(state);
            self.permit = limiter.permits.acquire().await.ok();
            return;
        }
        let outage_duration =
            get_time().saturating_sub(*state.first_failure_time.get_or_insert(failure_time));
        self.probed_path = Some(state);
        let delay = (outage_duration / PROBE_DELAY_DIVISOR).clamp(MIN_PROBE_DELAY, MAX_PROBE_DELAY);
        tokio::time::sleep(Duration::from_micros(delay)).await;
    }
}

impl Drop for Retry<'_> {
    fn drop(&mut self) {
        if let Some(state) = &mut self.probed_path {
            **state = PathState { first_failure_time: None, last_success_time: get_time() };
        }
    }
}
