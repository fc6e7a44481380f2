//! The events that clients hold for one station while it is unreachable, and the window through
//! which they leave.
//!
//! That window keeps a shorter queue at the station than the usual one, and can be far smaller. The
//! organizations that return together therefore yield to those that were never cut off.

use std::time::{Duration, Instant};

use super::{MIN_LONG_OUTAGE, MIN_SPEEDUP};

/// Clients repeat their events more often. Without a failure for this long, none holds a backlog.
const MAX_FAILURE_INTERVAL: Duration = Duration::from_secs(10);
/// The smallest window sends the backlog within this time, unless answers take longer than
/// [`MAX_LATENCY`]. The station is then overloaded, and a larger window would only lengthen its queue.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(10);
const MAX_LATENCY: Duration = Duration::from_millis(300);
/// About six events. Most pairs of organizations have a backlog of a few such windows.
const MIN_WINDOW_BYTES: usize = 8 << 10;
/// The window grows while answers take at most this much longer than before the outage.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(60);
/// The weight of one answer in the mean latency is one part in this many.
const SMOOTHING_DIVISOR: u32 = 8;
/// The backlog has left once the window has not been full for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The usual window returns after at most this many times the duration of the slowest drain.
const DEADLINE_FACTOR: u32 = 3;

#[derive(Default)]
pub(crate) struct SendBacklog {
    state: State,
    mean_latency: Option<Duration>,
}

#[derive(Default)]
enum State {
    #[default]
    Empty,
    /// `byte_count` is of the events that were answered `unknown`, which their clients will repeat.
    Growing { start_time: Instant, last_failure_time: Instant, byte_count: usize },
    Draining {
        window_bytes: usize,
        min_bytes_per_second: f64,
        /// The mean latency before the outage.
        normal_latency: Duration,
        last_full_time: Instant,
        end_time: Instant,
    },
}

impl SendBacklog {
    /// Counts events that have not reached the station, the first of which arrived at `arrival_time`.
    pub fn record_failure(&mut self, arrival_time: Instant, new_bytes: usize, now: Instant) {
        self.expire(now);
        match &mut self.state {
            State::Empty => {
                let (start_time, last_failure_time) = (arrival_time, now);
                self.state =
                    State::Growing { start_time, last_failure_time, byte_count: new_bytes };
            }
            State::Growing { last_failure_time, byte_count, .. } => {
                *last_failure_time = now;
                *byte_count += new_bytes;
            }
            State::Draining { .. } => {}
        }
    }

    /// Ends the outage, if there is one.
    pub fn start_draining(&mut self, now: Instant) {
        self.expire(now);
        let State::Growing { start_time, last_failure_time, byte_count } = self.state else {
            return;
        };
        // The station may have returned long before this contact.
        let outage_duration = last_failure_time - start_time;
        if outage_duration < MIN_LONG_OUTAGE {
            return self.state = State::Empty;
        }
        let drain_duration = MAX_DRAIN_DURATION.min(outage_duration / MIN_SPEEDUP);
        // New events share the window, and arrive at the rate at which the backlog has grown.
        let compute_rate = |duration: Duration| byte_count as f64 / duration.as_secs_f64();
        let min_bytes_per_second = compute_rate(drain_duration) + compute_rate(outage_duration);
        let normal_latency = self.mean_latency.unwrap_or(MAX_LATENCY / 2);
        self.state = State::Draining {
            window_bytes: compute_min_window(min_bytes_per_second, normal_latency),
            min_bytes_per_second,
            normal_latency,
            last_full_time: now,
            end_time: now + DEADLINE_FACTOR * drain_duration,
        };
    }

    /// Returns the limit on the bytes in flight, while the backlog leaves.
    pub fn get_window_bytes(&self) -> Option<usize> {
        let State::Draining { window_bytes, .. } = self.state else { return None };
        Some(window_bytes)
    }

    /// Takes the `latency` of every answer, which covers `byte_count` of `in_flight_bytes`. Per round
    /// trip, the window at most doubles or halves.
    pub fn record_answer(
        &mut self,
        byte_count: usize,
        latency: Duration,
        in_flight_bytes: usize,
        now: Instant,
    ) {
        let is_full = self.record_usage(in_flight_bytes, now);
        self.start_draining(now);
        let mean_latency = self.mean_latency.get_or_insert(latency);
        *mean_latency = (*mean_latency * (SMOOTHING_DIVISOR - 1) + latency) / SMOOTHING_DIVISOR;
        let State::Draining { window_bytes, min_bytes_per_second, normal_latency, .. } =
            &mut self.state
        else {
            return;
        };
        let max_gain = if is_full { 1.0 } else { 0.0 };
        let gain =
            1.0 - latency.saturating_sub(*normal_latency).div_duration_f64(TARGET_QUEUE_DELAY);
        let gain = if gain < 0.0 { (gain / 2.0).max(-0.5) } else { gain.min(max_gain) };
        let new_bytes = *window_bytes as f64 + gain * byte_count.min(*window_bytes) as f64;
        *window_bytes =
            (new_bytes as usize).max(compute_min_window(*min_bytes_per_second, *mean_latency));
    }

    /// Returns whether `in_flight_bytes` use much of the window, which then stays in force.
    pub fn record_usage(&mut self, in_flight_bytes: usize, now: Instant) -> bool {
        let is_full = self.get_window_bytes().is_some_and(|bytes| in_flight_bytes >= bytes / 2);
        if is_full && let State::Draining { last_full_time, .. } = &mut self.state {
            *last_full_time = now;
        }
        self.expire(now);
        is_full
    }

    /// Forgets a backlog that has left, or whose clients have stopped repeating it.
    fn expire(&mut self, now: Instant) {
        let end_time = match self.state {
            State::Empty => return,
            State::Growing { last_failure_time, .. } => last_failure_time + MAX_FAILURE_INTERVAL,
            State::Draining { last_full_time, end_time, .. } => {
                end_time.min(last_full_time + IDLE_TIMEOUT)
            }
        };
        if now >= end_time {
            self.state = State::Empty;
        }
    }
}

fn compute_min_window(bytes_per_second: f64, latency: Duration) -> usize {
    MIN_WINDOW_BYTES.max((bytes_per_second * latency.min(MAX_LATENCY).as_secs_f64()) as usize)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const EVENT_BYTES: usize = 1_400;
    const OUTAGE_DURATION: Duration = Duration::from_secs(60);
    const BASE_LATENCY: Duration = Duration::from_millis(60);

    fn create_backlog(outage_duration: Duration, event_count: usize, now: Instant) -> SendBacklog {
        let mut backlog = SendBacklog::default();
        backlog.record_answer(0, BASE_LATENCY, 0, now - outage_duration);
        backlog.record_failure(now - outage_duration, event_count * EVENT_BYTES, now);
        backlog
    }

    /// Sends `held_count` events of an outage and `live_count` later ones, of `sender_count`
    /// organizations, to a station that commits `rate` per second. Each answer takes `extra_delay`
    /// longer. Returns the seconds until the last answer, and the longest wait at the station.
    fn simulate_drain(
        (held_count, live_count): (usize, usize),
        sender_count: usize,
        rate: u32,
        extra_delay: Duration,
    ) -> (f64, Duration) {
        let start_time = Instant::now() + OUTAGE_DURATION;
        let create_sender = |_| {
            let backlog = create_backlog(OUTAGE_DURATION, held_count / sender_count, start_time);
            (backlog, (held_count + live_count) / sender_count, 0)
        };
        let mut senders = Vec::from_iter((0..sender_count).map(create_sender));
        senders.iter_mut().for_each(|(backlog, ..)| backlog.start_draining(start_time));
        let (mut answers, mut ready_indexes) = (VecDeque::new(), Vec::from_iter(0..sender_count));
        let (mut now, mut idle_time, mut max_wait) = (start_time, start_time, Duration::ZERO);
        loop {
            for index in ready_indexes.drain(..) {
                let (backlog, unsent_count, in_flight_bytes) = &mut senders[index];
                while *unsent_count > 0 && Some(*in_flight_bytes) < backlog.get_window_bytes() {
                    (*unsent_count, *in_flight_bytes) =
                        (*unsent_count - 1, *in_flight_bytes + EVENT_BYTES);
                    idle_time = idle_time.max(now) + Duration::from_secs(1) / rate;
                    max_wait = max_wait.max(idle_time - now);
                    answers.push_back((index, now, idle_time + BASE_LATENCY + extra_delay));
                }
            }
            let Some((index, send_time, answer_time)) = answers.pop_front() else {
                return ((now - start_time).as_secs_f64(), max_wait);
            };
            let (backlog, _, in_flight_bytes) = &mut senders[index];
            now = answer_time;
            backlog.record_answer(EVENT_BYTES, now - send_time, *in_flight_bytes, now);
            *in_flight_bytes -= EVENT_BYTES;
            ready_indexes.push(index);
        }
    }

    #[test]
    fn backlogs_use_the_capacity_of_their_station_and_keep_its_queue_short() {
        for (sender_count, rate) in
            [(1, 8_000), (4, 8_000), (100, 8_000), (4, 40_000), (100, 40_000)]
        {
            let (seconds, max_wait) =
                simulate_drain((60_000, 0), sender_count, rate, Duration::ZERO);
            let min_seconds = 60_000.0 / f64::from(rate);
            assert!(seconds < min_seconds + 0.5, "{sender_count} senders at {rate}/s: {seconds} s");
            assert!(max_wait.as_millis() < 150, "{sender_count} senders at {rate}/s: {max_wait:?}");
        }
    }

    #[test]
    fn a_delay_of_another_cause_does_not_stop_a_backlog() {
        let (seconds, _) = simulate_drain((60_000, 0), 4, 40_000, MAX_LATENCY - BASE_LATENCY);
        assert!(seconds < MAX_DRAIN_DURATION.as_secs_f64(), "{seconds} s");
    }

    #[test]
    fn the_smallest_window_also_sends_the_events_that_arrive_during_the_drain() {
        // 1,000 events per second arrive in the 60 s of the outage and the 10 s of the drain.
        let (seconds, _) = simulate_drain((60_000, 10_000), 4, 40_000, MAX_LATENCY - BASE_LATENCY);
        assert!(seconds < MAX_DRAIN_DURATION.as_secs_f64() + 1.0, "{seconds} s");
    }

    #[test]
    fn a_small_backlog_of_a_long_outage_leaves_within_six_round_trips() {
        let (seconds, _) = simulate_drain((200, 0), 1, 8_000, Duration::ZERO);
        assert!(seconds < 6.5 * BASE_LATENCY.as_secs_f64(), "{seconds} s");
    }

    #[test]
    fn only_a_long_and_recent_outage_limits_the_window() {
        let now = Instant::now() + OUTAGE_DURATION;
        for (outage_seconds, idle_seconds, is_limited) in
            [(8, 9, true), (7, 0, false), (5, 5, false), (60, 10, false)]
        {
            let mut backlog = create_backlog(Duration::from_secs(outage_seconds), 10_000, now);
            backlog.start_draining(now + Duration::from_secs(idle_seconds));
            assert_eq!(backlog.get_window_bytes().is_some(), is_limited, "{outage_seconds} s");
        }
    }

    #[test]
    fn the_limit_ends_when_the_window_is_unused_or_at_a_deadline() {
        for (in_flight_bytes, expected_seconds) in [(0, 3), (usize::MAX, 30)] {
            let start_time = Instant::now() + OUTAGE_DURATION;
            let mut backlog = create_backlog(OUTAGE_DURATION, 10_000, start_time);
            backlog.start_draining(start_time);
            let has_ended = |seconds: &u64| {
                let now = start_time + Duration::from_secs(*seconds);
                backlog.record_usage(in_flight_bytes, now);
                backlog.get_window_bytes().is_none()
            };
            assert_eq!((0..100).find(has_ended), Some(expected_seconds));
        }
    }
}
