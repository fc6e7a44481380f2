//! The events that clients hold for one station while it is unreachable, and the rate at which they leave.

use std::time::{Duration, Instant};

use super::SpreadLimits;

const LIMITS: SpreadLimits =
    SpreadLimits { max_duration: Duration::from_secs(10), min_events_per_second: 100 };
/// The replacement of an impaired leader takes less, and its backlog leaves at once.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(8);
/// Clients repeat their events more often. Without a failure for this long, none holds a backlog.
const MAX_FAILURE_INTERVAL: Duration = Duration::from_secs(10);
/// At this rate, the initial windows of two clients are answered within [`MAX_WAIT`]. A smaller
/// backlog therefore leaves in a part of the spread, which starts at a random time.
const MIN_BYTES_PER_SECOND: f64 = 400e3;
/// An event that would wait longer is answered at once, so that its client does not time out.
const MAX_WAIT: Duration = Duration::from_millis(1_500);
/// The bytes of this long leave together.
const BURST_DURATION: Duration = Duration::from_millis(50);
/// Allows for the events that had not yet timed out when the outage ended.
const BACKLOG_MARGIN: f64 = 1.15;

#[derive(Default)]
pub(crate) struct SendBacklog(State);

#[derive(Default)]
enum State {
    #[default]
    Empty,
    /// The counts are of the events that were answered `unknown`, which their clients will repeat.
    Growing {
        start_time: Instant,
        last_failure_time: Instant,
        event_count: u64,
        byte_count: usize,
    },
    Draining {
        event_count: u64,
        bytes_per_second: f64,
        next_send_time: Instant,
        end_time: Instant,
    },
}

impl SendBacklog {
    /// Counts events that have not reached the station, the first of which arrived at `arrival_time`.
    pub fn record_failure(
        &mut self,
        arrival_time: Instant,
        new_events: usize,
        new_bytes: usize,
        now: Instant,
    ) {
        self.expire(now);
        match &mut self.0 {
            State::Empty => {
                let (event_count, byte_count) = (new_events as u64, new_bytes);
                self.0 = State::Growing {
                    start_time: arrival_time,
                    last_failure_time: now,
                    event_count,
                    byte_count,
                }
            }
            State::Growing { last_failure_time, event_count, byte_count, .. } => {
                *last_failure_time = now;
                *event_count += new_events as u64;
                *byte_count += new_bytes;
            }
            State::Draining { .. } => {}
        }
    }

    pub fn get_event_count(&self) -> u64 {
        match self.0 {
            State::Empty => 0,
            State::Growing { event_count, .. } | State::Draining { event_count, .. } => event_count,
        }
    }

    pub fn is_growing(&self) -> bool {
        matches!(self.0, State::Growing { .. })
    }

    pub fn is_draining(&self) -> bool {
        matches!(self.0, State::Draining { .. })
    }

    /// Ends the outage. `total_event_count` is the node's backlog for all stations, and
    /// `random_fraction` is uniform between 0 and 1.
    pub fn start_draining(&mut self, total_event_count: u64, random_fraction: f64, now: Instant) {
        self.expire(now);
        let State::Growing { start_time, last_failure_time, event_count, byte_count } = self.0
        else {
            return;
        };
        // The station may have returned long before this contact.
        let outage_duration = last_failure_time - start_time;
        let duration = LIMITS.compute_duration(outage_duration, total_event_count);
        // A shorter spread would gain less than the waits that it causes.
        if duration < MAX_WAIT || outage_duration < MIN_OUTAGE_DURATION {
            return self.0 = State::Empty;
        }
        // The events that arrive during the spread share the rate.
        let growth = 1.0 + duration.div_duration_f64(outage_duration);
        let expected_bytes = BACKLOG_MARGIN * growth * byte_count as f64;
        let bytes_per_second = MIN_BYTES_PER_SECOND.max(expected_bytes / duration.as_secs_f64());
        let send_duration = Duration::from_secs_f64(expected_bytes / bytes_per_second);
        let next_send_time = now + duration.saturating_sub(send_duration).mul_f64(random_fraction);
        let end_time = now + duration;
        self.0 = State::Draining { event_count, bytes_per_second, next_send_time, end_time };
    }

    /// Forgets a backlog whose spread has ended, or whose clients have stopped repeating it.
    pub fn expire(&mut self, now: Instant) {
        let end_time = match self.0 {
            State::Empty => return,
            State::Growing { last_failure_time, .. } => last_failure_time + MAX_FAILURE_INTERVAL,
            State::Draining { end_time, .. } => end_time,
        };
        if now >= end_time {
            self.0 = State::Empty;
        }
    }

    /// Returns when the next events may leave, if their rate is limited.
    pub fn get_send_time(&self) -> Option<Instant> {
        let State::Draining { next_send_time, end_time, .. } = self.0 else { return None };
        Some(next_send_time.min(end_time))
    }

    /// Returns how many bytes may leave now. One event may exceed them.
    pub fn compute_allowance(&self, now: Instant) -> usize {
        match self.0 {
            State::Draining { next_send_time, .. } if now < next_send_time => 0,
            State::Draining { bytes_per_second, .. } => {
                (bytes_per_second * BURST_DURATION.as_secs_f64()) as usize
            }
            _ => usize::MAX,
        }
    }

    pub fn charge_bytes(&mut self, byte_count: usize, now: Instant) {
        if let State::Draining { bytes_per_second, next_send_time, .. } = &mut self.0 {
            let idle_duration = now.saturating_duration_since(*next_send_time);
            *next_send_time += idle_duration.saturating_sub(BURST_DURATION)
                + Duration::from_secs_f64(byte_count as f64 / *bytes_per_second);
        }
    }

    /// Returns whether an event behind `waiting_bytes` would leave within [`MAX_WAIT`].
    pub fn can_send_soon(&self, waiting_bytes: usize, now: Instant) -> bool {
        let State::Draining { bytes_per_second, next_send_time, end_time, .. } = self.0 else {
            return true;
        };
        let queue_duration = Duration::from_secs_f64(waiting_bytes as f64 / bytes_per_second);
        end_time.min(next_send_time.max(now) + queue_duration) <= now + MAX_WAIT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVENT_BYTES: usize = 1_400;
    const STEP: Duration = Duration::from_millis(25);

    /// Returns the events that leave in each second after an outage, with the live ones.
    fn simulate_drain(outage_seconds: u64, rate: usize, total: u64, fraction: f64) -> Vec<usize> {
        let (mut backlog, start_time) = (SendBacklog::default(), Instant::now());
        let mut waiting_count = outage_seconds as usize * rate;
        let mut now = start_time + Duration::from_secs(outage_seconds);
        backlog.record_failure(start_time, waiting_count, waiting_count * EVENT_BYTES, now);
        backlog.start_draining(total.max(waiting_count as u64), fraction, now);
        let simulate_second = |_| {
            waiting_count += rate;
            let count_before = waiting_count;
            for _ in 0..40 {
                backlog.expire(now);
                while let allowance @ 1.. = backlog.compute_allowance(now)
                    && waiting_count > 0
                {
                    let count = (allowance / EVENT_BYTES).clamp(1, waiting_count);
                    backlog.charge_bytes(count * EVENT_BYTES, now);
                    waiting_count -= count;
                }
                now += STEP;
            }
            count_before - waiting_count
        };
        (0..11).map(simulate_second).collect()
    }

    #[test]
    fn a_large_backlog_leaves_at_an_even_rate_before_the_spread_ends() {
        let counts = simulate_drain(60, 1_000, 0, 0.9);
        assert!(counts[..8].iter().all(|count| (7_500..8_600).contains(count)), "{counts:?}");
        assert_eq!(counts[9..], [1_000; 2]);
    }

    #[test]
    fn small_backlogs_of_many_stations_start_at_different_times() {
        let mut totals = [0; 11];
        for index in 0..200 {
            let counts = simulate_drain(60, 1, 12_000, f64::from(index) / 200.0);
            totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
        }
        assert!(totals[..10].iter().all(|total| (1_000..1_800).contains(total)), "{totals:?}");
        assert_eq!(totals[10], 200);
    }

    #[test]
    fn the_time_after_the_last_failure_is_no_outage() {
        for (outage_seconds, idle_seconds) in [(5, 5), (60, 10)] {
            let (mut backlog, start_time) = (SendBacklog::default(), Instant::now());
            let end_time = start_time + Duration::from_secs(outage_seconds);
            backlog.record_failure(start_time, 10_000, 10_000 * EVENT_BYTES, end_time);
            backlog.start_draining(10_000, 0.9, end_time + Duration::from_secs(idle_seconds));
            assert_eq!(backlog.get_event_count(), 0);
        }
    }

    #[test]
    fn a_short_outage_and_a_small_total_delay_nothing() {
        assert_eq!(simulate_drain(7, 10_000, 0, 0.9)[0], 80_000);
        assert_eq!(simulate_drain(200, 1, 0, 0.9)[0], 201);
    }
}
