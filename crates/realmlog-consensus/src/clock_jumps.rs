//! Keeps an implausible forward jump of the clocks out of station time, which never decreases.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

const MAX_PLAUSIBLE_JUMP_MS: u64 = 24 * 3_600_000 + TOLERANCE_MS;
const TOLERANCE_MS: u64 = 60_000;

/// Returns the milliseconds since the machine started, including the time that it was suspended.
pub fn get_uptime_ms() -> u64 {
    Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default().as_millis() as u64
}

/// Compares the agreed time with the time that has really passed in this process. The first
/// reading is trusted, because a station may have been down for any time.
#[derive(Default)]
pub(crate) struct JumpFilter {
    /// The last accepted difference between the agreed time and the uptime, or `min_boot_time_ms`.
    boot_time_ms: Option<u64>,
    /// The first such difference, or a higher one that station time has followed.
    min_boot_time_ms: Option<u64>,
    /// How far the last reading was ahead of the time that the filter returned for it.
    pub ignored_jump_ms: u64,
}

impl JumpFilter {
    /// While a jump is ignored, returns a time that the clocks have passed and that is a day ahead
    /// of `filtered_ms`, the last result of [`Self::filter_time`].
    pub fn find_first_ignored_time(&self, filtered_ms: u64) -> Option<u64> {
        (self.ignored_jump_ms > 0).then_some(filtered_ms + MAX_PLAUSIBLE_JUMP_MS - TOLERANCE_MS)
    }

    /// Returns `agreed_ms` or, if that has jumped, the time that the clocks would show otherwise.
    pub fn filter_time(&mut self, agreed_ms: u64, station_time_ms: u64, uptime_ms: u64) -> u64 {
        if agreed_ms == 0 {
            return 0;
        }
        let expected_ms = self.boot_time_ms.map_or(agreed_ms, |boot_ms| boot_ms + uptime_ms);
        // Station time shows that this node was paused, or started while the clocks were behind.
        let is_expectation_wrong = station_time_ms > expected_ms + MAX_PLAUSIBLE_JUMP_MS;
        if agreed_ms > expected_ms.max(station_time_ms) + MAX_PLAUSIBLE_JUMP_MS
            && !is_expectation_wrong
        {
            self.ignored_jump_ms = agreed_ms - expected_ms;
            return expected_ms;
        }
        self.ignored_jump_ms = 0;
        let boot_ms = agreed_ms.saturating_sub(uptime_ms);
        let committed_boot_ms = boot_ms.min(station_time_ms.saturating_sub(uptime_ms));
        self.min_boot_time_ms =
            Some(self.min_boot_time_ms.unwrap_or(boot_ms).max(committed_boot_ms));
        self.boot_time_ms = self.min_boot_time_ms.max(Some(boot_ms));
        agreed_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 24 * 3_600_000;
    const NOW_MS: u64 = 20_000 * DAY_MS;

    fn start_filter(agreed_ms: u64) -> JumpFilter {
        let mut filter = JumpFilter::default();
        assert_eq!(filter.filter_time(agreed_ms, 0, 0), agreed_ms);
        filter
    }

    #[test]
    fn long_jump_is_ignored_until_it_is_corrected() {
        let mut filter = start_filter(NOW_MS);
        assert_eq!(filter.filter_time(NOW_MS + 2 * DAY_MS + 5, NOW_MS, 5), NOW_MS + 5);
        assert_eq!(filter.ignored_jump_ms, 2 * DAY_MS);
        assert_eq!(filter.filter_time(NOW_MS + 9, NOW_MS, 9), NOW_MS + 9);
        assert_eq!(filter.ignored_jump_ms, 0);
    }

    #[test]
    fn corrected_jump_does_not_raise_the_limit() {
        let mut filter = start_filter(NOW_MS);
        filter.filter_time(NOW_MS + DAY_MS, NOW_MS, 0);
        filter.filter_time(NOW_MS, NOW_MS, 0);
        assert_eq!(filter.filter_time(NOW_MS + 2 * DAY_MS, NOW_MS, 0), NOW_MS);
    }

    #[test]
    fn short_jump_suspend_and_corrections_are_accepted() {
        let later_ms = NOW_MS + 30 * DAY_MS;
        assert_eq!(start_filter(NOW_MS).filter_time(NOW_MS + DAY_MS, NOW_MS, 0), NOW_MS + DAY_MS);
        assert_eq!(start_filter(NOW_MS).filter_time(later_ms, NOW_MS, 30 * DAY_MS), later_ms);
        assert_eq!(start_filter(1).filter_time(later_ms, NOW_MS, 0), later_ms);

        let mut filter = start_filter(later_ms);
        filter.filter_time(NOW_MS, NOW_MS, 0);
        assert_eq!(filter.filter_time(later_ms, NOW_MS, 0), later_ms);
    }
}
