//! Derives the interval between ticks from a gateway's load and its distance from its peers.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::DEFAULT_MAX_TICK_INTERVAL;

/// What a socket read or write counts for beside its bytes.
pub(super) const BYTES_PER_SOCKET_CALL: usize = 512;
/// A node that is not paced reviews its load after this much traffic.
pub(super) const REVIEW_BYTES: usize = 16 << 10;
/// The load is an exponential average with this time constant.
const LOAD_WINDOW: Duration = Duration::from_millis(500);
/// Pacing starts at this many bytes per second, about 100 events, and ends below half of it. One
/// client that waits for each answer from a distant station stays below it.
const MIN_PACED_LOAD: f64 = 200_000.0;
/// However near its peers are, a node's interval is at least its load divided by this: 1 ms for each
/// 2 MB/s. A client that waits for each answer causes too little load to be slowed down.
const LOAD_PER_INTERVAL_SECOND: f64 = 2e9;
/// A tick's fixed cost is small beside this much traffic, so a busy node need not wait for more.
const FULL_TICK_BYTES: f64 = 200_000.0;
/// Full ticks shorten the interval no further, because a Raft round between busy machines takes so long.
const MIN_FULL_TICK_INTERVAL: Duration = Duration::from_millis(15);
/// The aim for a round trip plus three intervals, which is the longest that a commit waits.
const LATENCY_BUDGET: Duration = Duration::from_millis(120);
/// A shorter interval would cost more for its timer than it saves.
const MIN_INTERVAL: Duration = Duration::from_millis(2);
/// What a request usually waits for a read barrier and a Raft round.
const ROUND_DURATION: Duration = Duration::from_millis(5);
/// A tick has read its sockets this long after it was due.
const READ_DURATION: Duration = Duration::from_millis(3);
const ROUND_TRIP_SAMPLE_COUNT: usize = 5;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct IntervalPolicy {
    max_interval: Duration,
    /// In bytes per second.
    load: f64,
    io_thread_count: usize,
    updated_at: Instant,
    is_loaded: bool,
    interval: Duration,
    round_trips: VecDeque<Duration>,
    median_round_trip: Duration,
    next_probe_at: Instant,
}

impl IntervalPolicy {
    pub fn new(max_interval: Duration, now: Instant) -> Self {
        Self {
            max_interval,
            load: 0.0,
            io_thread_count: 0,
            updated_at: now,
            is_loaded: false,
            interval: Duration::ZERO,
            round_trips: VecDeque::new(),
            median_round_trip: Duration::ZERO,
            next_probe_at: now,
        }
    }

    /// Sets the number of I/O threads that share the load now.
    pub fn set_io_thread_count(&mut self, thread_count: usize) {
        self.io_thread_count = thread_count;
    }

    /// Adds the traffic since the last call. Returns `None` if the node should react at once.
    pub fn update_interval(&mut self, traffic_bytes: usize, now: Instant) -> Option<Duration> {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.load = self.load * (-elapsed.div_duration_f64(LOAD_WINDOW)).exp()
            + traffic_bytes as f64 / LOAD_WINDOW.as_secs_f64();
        self.is_loaded = self.load >= MIN_PACED_LOAD / if self.is_loaded { 2.0 } else { 1.0 };
        let shortest = self.round_trips.iter().copied().min().unwrap_or_default();
        // The interval that prevents saturation depends on each thread's share of the load.
        let full_tick_load = LOAD_PER_INTERVAL_SECOND * MIN_FULL_TICK_INTERVAL.as_secs_f64();
        let load_per_thread = self.load / self.io_thread_count.max(1) as f64;
        let load = load_per_thread.max(self.load.min(full_tick_load));
        self.interval =
            compute_interval(shortest, self.median_round_trip, load).min(self.max_interval);
        (self.is_loaded && self.interval >= MIN_INTERVAL).then_some(self.interval)
    }

    pub fn get_interval(&self) -> Duration {
        self.interval
    }

    /// Returns the end of the read that should find the responses to the latest tick's requests, if
    /// their peers are at the usual distance.
    pub fn get_response_deadline(&self, tick_time: Instant) -> Instant {
        let expected = self.median_round_trip + DEFAULT_MAX_TICK_INTERVAL + ROUND_DURATION;
        let interval = self.interval.max(MIN_INTERVAL);
        tick_time + interval.mul_f64(expected.div_duration_f64(interval).ceil()) + READ_DURATION
    }

    /// Returns whether to measure a round trip now. An idle node needs none.
    pub fn claim_probe(&mut self, now: Instant) -> bool {
        let is_due = self.is_loaded && now >= self.next_probe_at;
        if is_due {
            self.next_probe_at = now + PROBE_INTERVAL;
        }
        is_due
    }

    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
        self.round_trips.push_front(round_trip);
        let mut sorted = Vec::from(self.round_trips.clone());
        sorted.sort_unstable();
        self.median_round_trip = sorted[(sorted.len() - 1) / 2];
    }
}

/// A client pays the `median` round trip anyway, so waiting for a part of it costs little, as far as
/// the latency budget allows. The station may take a whole default interval of that. The budget counts
/// the `shortest` round trip: congestion lengthens the others, and more ticks would add to it.
/// Below a sixteenth of the round trip, more ticks would save a client almost nothing. A node whose
/// `load`, in bytes per second, could saturate it exceeds its share of the budget by up to a third.
fn compute_interval(shortest: Duration, median: Duration, load: f64) -> Duration {
    let share = LATENCY_BUDGET.saturating_sub(shortest + DEFAULT_MAX_TICK_INTERVAL) / 2;
    let budgeted = share.max(median / 16);
    let until_full = Duration::from_secs_f64(FULL_TICK_BYTES / load.max(FULL_TICK_BYTES));
    let preferred = budgeted.min(median * 3 / 4).min(until_full.max(MIN_FULL_TICK_INTERVAL));
    let by_load = Duration::from_secs_f64(load / LOAD_PER_INTERVAL_SECOND);
    preferred.max(by_load.min(budgeted * 4 / 3))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Returns the interval after two seconds of `bytes_per_second`.
    fn apply_load(policy: &mut IntervalPolicy, bytes_per_second: usize) -> Option<Duration> {
        let update = |_| {
            policy.update_interval(bytes_per_second / 100, policy.updated_at + 10 * MILLISECOND)
        };
        (0..200).map(update).fold(None, |_, interval| interval)
    }

    #[test]
    fn pacing_starts_under_load_and_ends_after_it() {
        let mut policy = IntervalPolicy::new(25 * MILLISECOND, Instant::now());
        policy.record_round_trip(40 * MILLISECOND);
        assert_eq!(apply_load(&mut policy, 150_000), None);
        assert_eq!(apply_load(&mut policy, 300_000), Some(25 * MILLISECOND));
        assert_eq!(apply_load(&mut policy, 150_000), Some(25 * MILLISECOND));
        assert_eq!(apply_load(&mut policy, 50_000), None);
    }

    #[test]
    fn near_peers_are_paced_only_under_heavy_load() {
        let mut policy = IntervalPolicy::new(25 * MILLISECOND, Instant::now());
        policy.record_round_trip(MILLISECOND);
        assert_eq!(apply_load(&mut policy, 1_000_000), None);
        assert_eq!(apply_load(&mut policy, 20_000_000).unwrap().as_millis(), 9);
    }

    #[test]
    fn io_threads_keep_the_interval_of_a_busy_node_short() {
        for (thread_count, expected_ms) in [(0, 30), (1, 30), (2, 19), (4, 15)] {
            let mut policy = IntervalPolicy::new(30 * MILLISECOND, Instant::now());
            policy.record_round_trip(40 * MILLISECOND);
            policy.set_io_thread_count(thread_count);
            assert_eq!(apply_load(&mut policy, 80_000_000).unwrap().as_millis(), expected_ms);
        }
    }

    #[test]
    fn congestion_does_not_shorten_the_interval() {
        let mut policy = IntervalPolicy::new(30 * MILLISECOND, Instant::now());
        [40, 90, 75, 120].into_iter().for_each(|ms| policy.record_round_trip(ms * MILLISECOND));
        assert_eq!(apply_load(&mut policy, 1_000_000), Some(25 * MILLISECOND));
    }

    #[test]
    fn interval_follows_the_round_trip_within_the_latency_budget() {
        for (round_trip_ms, expected_ms) in [(8, 6), (40, 25), (70, 10), (80, 5), (160, 10)] {
            let round_trip = round_trip_ms * MILLISECOND;
            let interval = compute_interval(round_trip, round_trip, 0.0);
            assert_eq!(interval, expected_ms * MILLISECOND);
        }
    }

    #[test]
    fn interval_shortens_with_full_ticks_and_lengthens_near_saturation() {
        let round_trip = 42 * MILLISECOND;
        for (load, expected_ms) in [(5e6, 24), (10e6, 20), (20e6, 15), (40e6, 20), (90e6, 32)] {
            assert_eq!(compute_interval(round_trip, round_trip, load), expected_ms * MILLISECOND);
        }
    }

    #[test]
    fn response_is_late_just_after_the_first_tick_that_can_expect_it() {
        let mut policy = IntervalPolicy::new(20 * MILLISECOND, Instant::now());
        policy.record_round_trip(40 * MILLISECOND);
        apply_load(&mut policy, 1_000_000);
        let tick_time = Instant::now();
        assert_eq!(policy.get_response_deadline(tick_time) - tick_time, 83 * MILLISECOND);
    }
}
