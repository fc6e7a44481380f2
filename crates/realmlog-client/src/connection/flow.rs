//! Flow control for the writes to one station. `docs/sdks.md` states the rules, which the Python and
//! TypeScript SDKs share, and `journal/client-flow-control.md` has the measurements.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use realmlog_protocol::{Rejection, Submission, require};
use tokio::sync::{Notify, OwnedMutexGuard};
use tokio::time::{Instant, sleep};

use crate::transport::MAX_BATCH_BYTES;

/// What an event counts for beside its body. It covers the header and the receipt.
const EVENT_OVERHEAD_BYTES: usize = 1_024;
const MIN_WINDOW_BYTES: usize = 64 << 10;
const INITIAL_WINDOW_BYTES: usize = 256 << 10;
const MAX_WINDOW_BYTES: usize = 16 << 20;
/// A request that takes this much longer than the fastest one shrinks the window.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(500);
const MIN_PROBE_DELAY: Duration = Duration::from_millis(10);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(2);
/// A probe waits for the duration of the outage, divided by this value.
const PROBE_DELAY_DIVISOR: u32 = 10;
/// A failure this long after the previous one starts a new outage.
const MAX_FAILURE_GAP: Duration = Duration::from_secs(15);

/// What became of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Feedback {
    /// The station has committed an event, or has answered a retry.
    Success,
    /// An answer that may not have come from the station.
    Refusal,
    /// Some event has to be sent again.
    Failure,
}

pub(super) fn measure_cost(submission: &Submission) -> usize {
    EVENT_OVERHEAD_BYTES + submission.body.as_ref().map_or(0, |body| body.content.len())
}

/// Bounds the bytes in flight by the latency that they cause, and paces retries.
pub(crate) struct SendWindow {
    state: Mutex<WindowState>,
    /// Its fair queue orders the requests that wait for space.
    queue: tokio::sync::Mutex<()>,
    probe_lock: Arc<tokio::sync::Mutex<()>>,
    space_freed: Notify,
    succeeded: Notify,
}

struct WindowState {
    size: usize,
    in_flight_bytes: usize,
    base_latency: Duration,
    success_count: u64,
    last_answer_time: Instant,
    /// The times of the first and the latest failure since the last success.
    outage: Option<(Instant, Instant)>,
}

/// A request's share of a [`SendWindow`].
pub(super) struct Reservation<'a> {
    window: &'a SendWindow,
    byte_count: usize,
    start_time: Instant,
}

impl Default for SendWindow {
    fn default() -> Self {
        let state = WindowState {
            size: INITIAL_WINDOW_BYTES,
            in_flight_bytes: 0,
            base_latency: Duration::MAX,
            success_count: 0,
            last_answer_time: Instant::now(),
            outage: None,
        };
        Self {
            state: Mutex::new(state),
            queue: Default::default(),
            probe_lock: Default::default(),
            space_freed: Notify::new(),
            succeeded: Notify::new(),
        }
    }
}

impl SendWindow {
    /// Returns the size of a batch. Half of the window keeps two requests in flight.
    pub(super) fn get_batch_bytes(&self) -> usize {
        (self.state.lock().size / 2).min(MAX_BATCH_BYTES)
    }

    pub(super) fn get_success_count(&self) -> u64 {
        self.state.lock().success_count
    }

    /// Fails if nothing has been answered for `timeout` while a write has waited since `queue_time`.
    pub(super) fn check_progress(
        &self,
        queue_time: Instant,
        timeout: Duration,
    ) -> Result<(), Rejection> {
        let wait = self.state.lock().last_answer_time.max(queue_time).elapsed();
        require!(
            wait < timeout,
            StationUnavailable,
            "the event was not sent, because no earlier write was answered for {wait:.0?}"
        );
        Ok(())
    }

    /// Waits until the window is not full. A request may exceed the space that is left.
    pub(super) async fn reserve_space(&self, byte_count: usize) -> Reservation<'_> {
        let _guard = self.queue.lock().await;
        loop {
            {
                let mut state = self.state.lock();
                if state.in_flight_bytes < state.size {
                    state.in_flight_bytes += byte_count;
                    return Reservation { window: self, byte_count, start_time: Instant::now() };
                }
            }
            self.space_freed.notified().await;
        }
    }

    /// Returns a reservation that reports success and failure but takes no space.
    pub(super) fn bypass_limit(&self) -> Reservation<'_> {
        Reservation { window: self, byte_count: 0, start_time: Instant::now() }
    }

    /// Waits until a request that failed at `success_count` may be repeated: after another
    /// request's success, or else as the only probe, which lasts as long as the returned guard.
    pub(super) async fn wait_for_retry(&self, success_count: u64) -> Option<OwnedMutexGuard<()>> {
        let success = pin!(self.succeeded.notified());
        if self.get_success_count() != success_count {
            return None;
        }
        let start_probe = async {
            let guard = self.probe_lock.clone().lock_owned().await;
            let outage = self.state.lock().outage.map(|(start, _)| start.elapsed());
            let delay = outage.unwrap_or_default() / PROBE_DELAY_DIVISOR;
            sleep(delay.clamp(MIN_PROBE_DELAY, MAX_PROBE_DELAY)).await;
            guard
        };
        tokio::select! {
            biased;
            () = success => None,
            guard = start_probe => Some(guard),
        }
    }
}

impl Reservation<'_> {
    pub fn finish_request(self, feedback: Feedback) {
        let (state, now) = (&mut *self.window.state.lock(), Instant::now());
        if self.byte_count > 0 {
            state.resize_window(self.byte_count, now - self.start_time, feedback);
        }
        if feedback == Feedback::Failure {
            let outage = state.outage.filter(|(_, latest)| now - *latest < MAX_FAILURE_GAP);
            state.outage = Some((outage.map_or(now, |(start, _)| start), now));
        } else {
            state.last_answer_time = now;
        }
        if feedback == Feedback::Success {
            (state.success_count, state.outage) = (state.success_count + 1, None);
            self.window.succeeded.notify_waiters();
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        if self.byte_count > 0 {
            self.window.state.lock().in_flight_bytes -= self.byte_count;
            self.window.space_freed.notify_one();
        }
    }
}

impl WindowState {
    /// Per round trip, a window in use doubles while it is fast and halves while it is slow.
    fn resize_window(&mut self, byte_count: usize, latency: Duration, feedback: Feedback) {
        if feedback == Feedback::Success {
            // The smallest window queues nothing, so its latency is that of the path.
            let is_new_base = self.size == MIN_WINDOW_BYTES || latency < self.base_latency;
            self.base_latency = if is_new_base { latency } else { self.base_latency };
        }
        let size = match feedback {
            Feedback::Failure => self.size.saturating_sub(byte_count),
            _ if latency > self.base_latency.saturating_add(TARGET_QUEUE_DELAY) => {
                self.size.saturating_sub(byte_count / 2)
            }
            _ if self.in_flight_bytes >= self.size / 4 => self.size + byte_count.min(self.size),
            _ => self.size,
        };
        self.size = size.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::task::JoinSet;

    use super::*;

    /// Runs 200 senders over a link, and returns the bytes and the longest latency of the last 10 s.
    async fn simulate_link(
        window: &Arc<SendWindow>,
        rate: f64,
        round_trip: Duration,
    ) -> (usize, Duration) {
        let (link, start) = (Arc::new(tokio::sync::Mutex::new(())), Instant::now());
        let mut senders = JoinSet::new();
        for _ in 0..200 {
            let (window, link) = (window.clone(), link.clone());
            senders.spawn(async move {
                let mut samples = Vec::new();
                while start.elapsed().as_secs() < 300 {
                    let reservation = window.reserve_space(20_000).await;
                    let guard = link.lock().await;
                    sleep(Duration::from_secs_f64(20_000.0 / rate)).await;
                    drop(guard);
                    sleep(round_trip).await;
                    if (290..300).contains(&start.elapsed().as_secs()) {
                        samples.push(reservation.start_time.elapsed());
                    }
                    reservation.finish_request(Feedback::Success);
                }
                samples
            });
        }
        let samples = senders.join_all().await.concat();
        (samples.len() * 20_000, samples.into_iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn window_fills_a_changing_link_without_queueing_much() {
        let window = Arc::default();
        for (rate, round_trip_ms) in [(2e6, 100), (1e5, 100), (1e6, 2_000)] {
            let round_trip = Duration::from_millis(round_trip_ms);
            let (byte_count, max_latency) = simulate_link(&window, rate, round_trip).await;
            assert!(byte_count as f64 > 0.85 * 10.0 * rate, "{byte_count} bytes at {rate} bytes/s");
            assert!(
                max_latency < round_trip + Duration::from_secs(3),
                "{max_latency:?} at {rate} bytes/s"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn failed_requests_probe_one_at_a_time_and_resume_together() {
        let (window, attempt_count) =
            (Arc::new(SendWindow::default()), Arc::new(AtomicUsize::new(0)));
        let recovery_time = Instant::now() + Duration::from_secs(60);
        let mut requests = JoinSet::new();
        for _ in 0..1_000 {
            let (window, attempt_count) = (window.clone(), attempt_count.clone());
            requests.spawn(async move {
                loop {
                    let _probe = window.wait_for_retry(0).await;
                    if Instant::now() >= recovery_time {
                        return window.bypass_limit().finish_request(Feedback::Success);
                    }
                    attempt_count.fetch_add(1, Ordering::Relaxed);
                    window.bypass_limit().finish_request(Feedback::Failure);
                }
            });
        }
        requests.join_all().await;
        assert!(attempt_count.load(Ordering::Relaxed) < 100);
        assert!(recovery_time.elapsed() <= MAX_PROBE_DELAY);
    }
}
