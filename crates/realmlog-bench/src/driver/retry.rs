//! Paces repeated submissions.
//!
//! A long outage leaves millions of events waiting. If each retried on its own timer, the retries
//! would exceed the live traffic many times over. So on each path (signer's organization, station)
//! the failed requests take turns to probe with backoff, and all are sent again once a probe succeeds.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::{Mutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};

use crate::clock::get_time;
use crate::model::Micros;

/// Per worker. More would wait at a busy station until they time out, and then be sent yet again.
const MAX_CONCURRENT_RETRIES_PER_STATION: usize = 128;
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
#[derive(Default)]
pub(super) struct RetryLimiter {
    paths: parking_lot::Mutex<HashMap<Path, Arc<Mutex<PathState>>>>,
    permits_by_station: parking_lot::Mutex<HashMap<usize, Arc<Semaphore>>>,
}

/// The organization indexes of a signer and a station.
pub(super) type Path = (usize, usize);

/// The retry state of one request. Dropping it reports that the request has been answered.
#[derive(Default)]
pub(super) struct Retry {
    probed_path: Option<OwnedMutexGuard<PathState>>,
    permit: Option<OwnedSemaphorePermit>,
}

impl Retry {
    /// Waits until a request that has just failed on `path` may be sent again.
    pub async fn wait_for_turn(&mut self, limiter: &RetryLimiter, path: Path) {
        (self.probed_path, self.permit) = (None, None);
        let failure_time = get_time();
        let state = limiter.paths.lock().entry(path).or_default().clone();
        let mut state = state.lock_owned().await;
        if state.last_success_time > failure_time {
            drop(state);
            let create_permits = || Arc::new(Semaphore::new(MAX_CONCURRENT_RETRIES_PER_STATION));
            let permits = limiter
                .permits_by_station
                .lock()
                .entry(path.1)
                .or_insert_with(create_permits)
                .clone();
            self.permit = permits.acquire_owned().await.ok();
            return;
        }
        let outage_duration =
            get_time().saturating_sub(*state.first_failure_time.get_or_insert(failure_time));
        self.probed_path = Some(state);
        let delay = (outage_duration / PROBE_DELAY_DIVISOR).clamp(MIN_PROBE_DELAY, MAX_PROBE_DELAY);
        tokio::time::sleep(Duration::from_micros(delay)).await;
    }
}

impl Drop for Retry {
    fn drop(&mut self) {
        if let Some(state) = &mut self.probed_path {
            **state = PathState { first_failure_time: None, last_success_time: get_time() };
        }
    }
}
