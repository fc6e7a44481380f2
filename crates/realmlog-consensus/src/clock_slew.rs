//! Keeps station time advancing while it is ahead of the clocks, so that holds and grants still end.

/// Station time stands still if it is at most this far ahead of the clocks.
pub const MAX_UNSLEWED_LEAD_MS: u64 = 1000;
/// Clients measure holds from station time, so one proposal must not advance it by more.
const MAX_STEP_MS: u64 = 1000;

/// Advances station time at half the rate of the monotonic clock, so that the clocks reach it.
#[derive(Default)]
pub(crate) struct ClockSlew {
    /// The last slewed time, and half the uptime at which it was computed.
    last_step: Option<(u64, u64)>,
}

impl ClockSlew {
    /// Returns the time of a proposal. `clock_ms` is what a majority's clocks have reached, or zero.
    pub fn adjust_time(&mut self, clock_ms: u64, station_time_ms: u64, uptime_ms: u64) -> u64 {
        if clock_ms == 0 || station_time_ms <= clock_ms + MAX_UNSLEWED_LEAD_MS {
            self.last_step = None;
            return clock_ms;
        }
        let half_uptime_ms = uptime_ms / 2;
        let advance_time = |(time_ms, since_ms)| time_ms + half_uptime_ms.saturating_sub(since_ms);
        let time_ms: u64 = self.last_step.map_or(station_time_ms, advance_time);
        let time_ms = time_ms.clamp(station_time_ms, station_time_ms + MAX_STEP_MS);
        self.last_step = Some((time_ms, half_uptime_ms));
        time_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_ahead_of_the_clocks_advances_at_half_rate_in_bounded_steps() {
        let (mut slew, mut time_ms) = (ClockSlew::default(), 100_000);
        for uptime_ms in 0..=1000 {
            time_ms = slew.adjust_time(1 + uptime_ms, time_ms, uptime_ms);
        }
        assert_eq!(time_ms, 100_500);
        assert_eq!(slew.adjust_time(60_000, time_ms, 60_000), time_ms + MAX_STEP_MS);
        assert_eq!(slew.adjust_time(200_000, time_ms, 200_000), 200_000);
    }
}
