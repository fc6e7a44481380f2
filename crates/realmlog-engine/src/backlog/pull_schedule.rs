//! The latest time at which a member starts to pull each realm of the stations that have returned after an outage.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_protocol::OrganizationId;

use super::{MIN_LONG_OUTAGE, MIN_SPEEDUP};

/// The deadlines of a backlog lie within this time, or less at [`MIN_EVENTS_PER_SECOND`].
const MAX_SPREAD_DURATION: Duration = Duration::from_secs(8);
/// One second's worth of events is never deferred.
const MIN_EVENTS_PER_SECOND: f64 = 2_000.0;
/// A station needs about this long for the events that clients have held, if the outage has lasted
/// [`OFFLOAD_DIVISOR`] times as long.
const MAX_OFFLOAD_DURATION: Duration = Duration::from_secs(15);
const OFFLOAD_DIVISOR: u32 = 4;
/// A change of leader interrupts a link for less than this.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);
/// A station lists its heads within this time of connecting.
const LISTING_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
struct Outage {
    start_time: Instant,
    end_time: Instant,
    is_offloaded: bool,
}

#[derive(Default)]
pub struct PullSchedule {
    disconnection_times: HashMap<OrganizationId, Instant>,
    /// The outages that have ended together, and the events that their stations have listed.
    outages: HashMap<OrganizationId, Outage>,
    missing_event_count: u64,
    last_end_time: Option<Instant>,
}

impl PullSchedule {
    pub fn record_disconnection(&mut self, peer: OrganizationId, now: Instant) {
        self.disconnection_times.entry(peer).or_insert(now);
    }

    /// Returns when `peer` was disconnected, if this ends an outage.
    pub fn record_connection(&mut self, peer: OrganizationId, now: Instant) -> Option<Instant> {
        let start_time = self.disconnection_times.remove(&peer)?;
        if now < start_time + MIN_OUTAGE_DURATION {
            return None;
        }
        if self.last_end_time.replace(now).is_some_and(|time| now > time + MAX_SPREAD_DURATION) {
            (self.outages, self.missing_event_count) = Default::default();
        }
        self.outages.insert(peer, Outage { start_time, end_time: now, is_offloaded: false });
        Some(start_time)
    }

    /// Returns, once after a long outage, for how long the followers of `station` should serve its
    /// new commits too.
    pub fn claim_offload(&mut self, station: &OrganizationId, now: Instant) -> Option<Duration> {
        let outage = self.outages.get_mut(station)?;
        let duration = outage.end_time - outage.start_time;
        (duration >= MIN_LONG_OUTAGE
            && now <= outage.end_time + LISTING_TIMEOUT
            && !std::mem::replace(&mut outage.is_offloaded, true))
        .then(|| MAX_OFFLOAD_DURATION.min(duration / OFFLOAD_DIVISOR))
    }

    /// Returns the deadline to start pulling a realm of `station` that lacks `event_count`, unless that is now.
    pub fn schedule_pull(
        &mut self,
        station: &OrganizationId,
        event_count: u64,
        now: Instant,
    ) -> Option<Instant> {
        let Outage { start_time, end_time, .. } = *self.outages.get(station)?;
        if event_count == 0 || now > end_time + LISTING_TIMEOUT {
            return None;
        }
        self.missing_event_count = self.missing_event_count.saturating_add(event_count);
        let seconds = self.missing_event_count as f64 / MIN_EVENTS_PER_SECOND - 1.0;
        let seconds = seconds.clamp(0.0, MAX_SPREAD_DURATION.as_secs_f64());
        let duration = Duration::from_secs_f64(seconds).min((end_time - start_time) / MIN_SPEEDUP);
        // A realm with a large part of the backlog needs a large part of the time.
        let other_fraction = 1.0 - event_count as f64 / self.missing_event_count as f64;
        Some(end_time + duration.mul_f64(other_fraction * rand::random::<f64>()))
            .filter(|time| *time > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATION: OrganizationId = OrganizationId::ZERO;

    /// Returns the delay of the last pull of `realm_count` equal realms.
    fn compute_max_delay(outage_seconds: u64, realm_count: u64, event_count: u64) -> Duration {
        let (mut schedule, start_time) = (PullSchedule::default(), Instant::now());
        let now = start_time + Duration::from_secs(outage_seconds);
        schedule.record_disconnection(STATION, start_time);
        schedule.record_connection(STATION, now);
        let times = (0..realm_count).map(|_| schedule.schedule_pull(&STATION, event_count, now));
        let delay = times.max().flatten().map_or(Duration::ZERO, |time| time - now);
        let later_time = now + 2 * LISTING_TIMEOUT;
        assert_eq!(schedule.schedule_pull(&STATION, event_count, later_time), None);
        delay
    }

    #[test]
    fn only_many_events_in_many_realms_after_a_long_outage_are_spread() {
        assert_eq!(compute_max_delay(60, 1_000, 100).as_secs(), 7);
        assert_eq!(compute_max_delay(6, 1_000, 100).as_secs(), 2);
        assert_eq!(compute_max_delay(2, 1_000, 100), Duration::ZERO);
        assert_eq!(compute_max_delay(60, 1_000, 2), Duration::ZERO);
        assert_eq!(compute_max_delay(60, 1, 1_000_000), Duration::ZERO);
    }

    #[test]
    fn a_long_outage_allows_one_offload_of_a_limited_duration() {
        for (outage_seconds, expected_seconds) in [(7, None), (8, Some(2)), (3_600, Some(15))] {
            let (mut schedule, start_time) = (PullSchedule::default(), Instant::now());
            let now = start_time + Duration::from_secs(outage_seconds);
            schedule.record_disconnection(STATION, start_time);
            schedule.record_connection(STATION, now);
            assert_eq!(schedule.claim_offload(&STATION, now + 2 * LISTING_TIMEOUT), None);
            let expected = expected_seconds.map(Duration::from_secs);
            assert_eq!(schedule.claim_offload(&STATION, now), expected);
            assert_eq!(schedule.claim_offload(&STATION, now), None);
        }
    }

    #[test]
    fn a_false_event_count_delays_no_pull_beyond_the_spread() {
        assert!(compute_max_delay(3_600, 10, u64::MAX / 4) <= MAX_SPREAD_DURATION);
    }
}
