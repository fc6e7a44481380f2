//! Paces repeated submissions.
//!
//! A long outage leaves millions of events waiting. If each retried on its own timer, the retries
//! would exceed the live traffic many times over. So on each path (signer's organization, station)
//! the failed requests take turns to probe with backoff, and all are sent again once a probe succeeds.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::{Mutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};

use crate::clock::get_time;
use crate::model::Micros;

/// The bounds of a [`RetryWindow`].
const MIN_WINDOW_SIZE: usize = 128;
const MAX_WINDOW_SIZE: usize = 4_096;
/// Beyond this latency, more retries would wait at a busy station until they time out.
const TARGET_RETRY_LATENCY: Micros = 500_000;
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

/// Limits one worker's concurrent retries to one station, by how fast they are answered. A fixed
/// limit would make a backlog's catch-up time a measure of the generator.
struct RetryWindow {
    permits: Arc<Semaphore>,
    size: AtomicUsize,
}

impl Default for RetryWindow {
    fn default() -> Self {
        Self { permits: Arc::new(Semaphore::new(MIN_WINDOW_SIZE)), size: MIN_WINDOW_SIZE.into() }
    }
}

struct WindowPermit {
    window: Arc<RetryWindow>,
    permit: OwnedSemaphorePermit,
    start_time: Micros,
}

impl WindowPermit {
    /// Grows the window by one after a fast answer, and shrinks it by one otherwise.
    fn release(self, is_answered: bool) {
        let is_fast = is_answered && get_time() < self.start_time + TARGET_RETRY_LATENCY;
        let resize = |size: usize| {
            Some(if is_fast { size + 1 } else { size - 1 })
                .filter(|size| (MIN_WINDOW_SIZE..=MAX_WINDOW_SIZE).contains(size))
        };
        match self.window.size.fetch_update(Ordering::Relaxed, Ordering::Relaxed, resize) {
            Ok(_) if is_fast => self.window.permits.add_permits(1),
            Ok(_) => self.permit.forget(),
            Err(_) => {}
        }
    }
}

/// The retry state of one worker.
#[derive(Default)]
pub(super) struct RetryLimiter {
    paths: parking_lot::Mutex<HashMap<Path, Arc<Mutex<PathState>>>>,
    windows_by_station: parking_lot::Mutex<HashMap<usize, Arc<RetryWindow>>>,
}

/// The organization indexes of a signer and a station.
pub(super) type Path = (usize, usize);

/// The retry state of one request. Dropping it reports that the request has been answered.
#[derive(Default)]
pub(super) struct Retry {
    probed_path: Option<OwnedMutexGuard<PathState>>,
    permit: Option<WindowPermit>,
}

impl Retry {
    /// Waits until a request that has just failed on `path` may be sent again.
    pub async fn wait_for_turn(&mut self, limiter: &RetryLimiter, path: Path) {
        self.probed_path = None;
        if let Some(permit) = self.permit.take() {
            permit.release(false);
        }
        let failure_time = get_time();
        let state = limiter.paths.lock().entry(path).or_default().clone();
        let mut state = state.lock_owned().await;
        if state.last_success_time > failure_time {
            drop(state);
            let window = limiter.windows_by_station.lock().entry(path.1).or_default().clone();
            let permit = window.permits.clone().acquire_owned().await.ok();
            self.permit =
                permit.map(|permit| WindowPermit { window, permit, start_time: get_time() });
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
        if let Some(permit) = self.permit.take() {
            permit.release(true);
        }
        if let Some(state) = &mut self.probed_path {
            **state = PathState { first_failure_time: None, last_success_time: get_time() };
        }
    }
}
