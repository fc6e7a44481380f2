//! Chooses the interval between cycles under load.
//!
//! A cycle costs a read barrier, a Raft round and an fsync on each replica, whatever it holds, so
//! fewer cycles are cheaper. An event waits for a cycle at most twice. The interval is therefore half of
//! the round trip that its client pays anyway, or less if a long round trip leaves little of the
//! latency budget. See `journal/station-cycles.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use realmlog_protocol::OrganizationId;
use realmlog_transport::{Channel, Frame, Link, Priority, Session};
use tokio::time::Instant;

use crate::node::Node;

/// An empty request with an empty response.
const PROBE_CHANNEL: Channel = Channel::new(22, Priority::High);
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const ROUND_TRIP_SAMPLE_COUNT: usize = 5;
/// The aim for a round trip plus three intervals: two waits for a cycle, and the cycles' own work.
const LATENCY_BUDGET: Duration = Duration::from_millis(105);
const MIN_INTERVAL: Duration = Duration::from_micros(500);
/// A shorter wait would cost more for its timer than it saves.
const MIN_RESPONSE_DELAY: Duration = Duration::from_millis(2);
/// Cycles that may start without delay after an idle period.
const BURST_CYCLE_COUNT: u32 = 16;

pub(crate) struct Pacing {
    max_interval: Duration,
    state: Mutex<State>,
}

struct State {
    /// A token bucket of cycles, kept as the instant at which it is full again.
    refilled_at: Instant,
    round_trips: VecDeque<Duration>,
    remote_interval: Duration,
    last_probe_time: Option<Instant>,
}

impl State {
    fn has_remote_traffic(&self, now: Instant) -> bool {
        self.last_probe_time.is_some_and(|time| now < time + 2 * PROBE_INTERVAL)
    }

    fn get_interval(&self, now: Instant) -> Duration {
        if self.has_remote_traffic(now) { self.remote_interval } else { Duration::ZERO }
    }
}

impl Pacing {
    pub fn new(max_interval: Duration) -> Self {
        let state = State {
            refilled_at: Instant::now(),
            round_trips: VecDeque::new(),
            remote_interval: MIN_INTERVAL,
            last_probe_time: None,
        };
        Self { max_interval, state: Mutex::new(state) }
    }

    /// Returns whether events have recently crossed organizations. Otherwise there is no interval.
    pub fn has_remote_traffic(&self, now: Instant) -> bool {
        self.state.lock().has_remote_traffic(now)
    }

    /// Returns how long the next cycle must wait, unless it is full.
    pub fn compute_delay(&self, now: Instant) -> Duration {
        let state = self.state.lock();
        let interval = state.get_interval(now);
        (state.refilled_at - (now + interval * BURST_CYCLE_COUNT)).min(interval)
    }

    /// Returns how long the response to events of `age` may wait for other responses: up to half an
    /// interval while cycles are being paced, and never beyond the latency budget.
    pub fn compute_response_delay(&self, now: Instant, age: Duration) -> Duration {
        let state = self.state.lock();
        let interval = state.get_interval(now);
        let is_paced = state.refilled_at > now + interval * (BURST_CYCLE_COUNT - 1);
        let delay = (interval / 2).min(LATENCY_BUDGET.saturating_sub(age));
        if is_paced && delay >= MIN_RESPONSE_DELAY { delay } else { Duration::ZERO }
    }

    pub fn charge_cycle(&self, now: Instant) {
        let mut state = self.state.lock();
        let interval = state.get_interval(now);
        state.refilled_at =
            state.refilled_at.clamp(now, now + interval * BURST_CYCLE_COUNT) + interval;
    }

    /// Refills the bucket after a delay that gathered no second request, as with a single client
    /// that waits for each answer.
    pub fn refill_bucket(&self, now: Instant) {
        self.state.lock().refilled_at = now;
    }

    /// Records that events cross organizations, and returns whether a probe is due.
    fn claim_probe(&self, now: Instant) -> bool {
        let last_probe_time = &mut self.state.lock().last_probe_time;
        let is_due = last_probe_time.is_none_or(|time| now >= time + PROBE_INTERVAL);
        if is_due {
            *last_probe_time = Some(now);
        }
        is_due
    }

    fn record_round_trip(&self, round_trip: Duration) {
        let mut state = self.state.lock();
        state.round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
        state.round_trips.push_front(round_trip);
        let mut sorted = Vec::from(state.round_trips.clone());
        sorted.sort_unstable();
        state.remote_interval = compute_interval(sorted[sorted.len() / 2]).min(self.max_interval);
    }
}

/// Below a tenth of `round_trip`, more cycles would cost CPU time and save a client little.
fn compute_interval(round_trip: Duration) -> Duration {
    let budgeted_interval = LATENCY_BUDGET.saturating_sub(round_trip) / 3;
    budgeted_interval.clamp(round_trip / 10, round_trip / 2).max(MIN_INTERVAL)
}

pub(crate) fn register_probe_handler(node: &Arc<Node>) {
    let weak_node = Arc::downgrade(node);
    let handle_frames = move |_: &Session, frames: Vec<Frame>| {
        frames
            .into_iter()
            .filter_map(|frame| frame.responder)
            .for_each(|responder| responder.respond(&[]));
        weak_node.upgrade().inspect(|node| node.transport.flush_now());
    };
    node.transport.register(PROBE_CHANNEL, Arc::new(handle_frames));
}

/// Records that a cycle has events from or for `peer`, and sometimes measures the round trip to it.
pub(crate) fn observe_remote_traffic(node: &Arc<Node>, peer: OrganizationId) {
    let start_time = Instant::now();
    if !node.pacing.claim_probe(start_time) {
        return;
    }
    let Some(session) = node.transport.get_session(Link::Organization(peer)) else { return };
    let (response, node) = (session.call(PROBE_CHANNEL, &[], PROBE_TIMEOUT), node.clone());
    tokio::spawn(async move {
        if response.await.is_ok() {
            node.pacing.record_round_trip(start_time.elapsed());
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Runs cycles as fast as `pacing` allows, and returns the delay before each.
    fn list_delays(pacing: &Pacing, now: &mut Instant, is_remote: bool) -> Vec<Duration> {
        let run_cycle = |_| {
            if is_remote {
                pacing.claim_probe(*now);
            }
            let delay = pacing.compute_delay(*now);
            *now += delay;
            pacing.charge_cycle(*now);
            delay
        };
        (0..100).map(run_cycle).collect()
    }

    #[test]
    fn a_response_waits_only_under_load_and_within_the_latency_budget() {
        let (pacing, mut now) = (Pacing::new(25 * MILLISECOND), Instant::now());
        pacing.record_round_trip(40 * MILLISECOND);
        pacing.claim_probe(now);
        assert_eq!(pacing.compute_response_delay(now, 50 * MILLISECOND), Duration::ZERO);
        list_delays(&pacing, &mut now, true);
        assert_eq!(pacing.compute_response_delay(now, 50 * MILLISECOND), 10 * MILLISECOND);
        assert_eq!(pacing.compute_response_delay(now, LATENCY_BUDGET), Duration::ZERO);
    }

    #[test]
    fn the_interval_follows_the_round_trip_within_the_latency_budget() {
        for (round_trip_ms, expected_us) in [(0, 500), (40, 20_000), (60, 15_000), (90, 9_000)] {
            let interval = compute_interval(Duration::from_millis(round_trip_ms));
            assert_eq!(interval, Duration::from_micros(expected_us));
        }
    }

    #[test]
    fn delay_starts_at_zero_and_settles_at_a_bounded_fraction_of_the_round_trip() {
        let (pacing, mut now) = (Pacing::new(25 * MILLISECOND), Instant::now());
        for (round_trip_ms, expected_ms) in [(10, 5), (40, 20), (200, 20), (400, 25)] {
            (0..3).for_each(|_| pacing.record_round_trip(round_trip_ms * MILLISECOND));
            now += Duration::from_secs(1);
            let delays = list_delays(&pacing, &mut now, true);
            assert!(delays[..BURST_CYCLE_COUNT as usize].iter().all(Duration::is_zero));
            assert_eq!(delays[99], expected_ms * MILLISECOND);
        }
        assert_eq!(list_delays(&pacing, &mut now, false)[99], Duration::ZERO);
    }
}
