//! Keeps an implausible forward jump of the clocks out of station time, which never decreases.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::read_boot_id;

const MAX_PLAUSIBLE_JUMP_MS: u64 = 24 * 3_600_000 + TOLERANCE_MS;
const TOLERANCE_MS: u64 = 60_000;

/// Returns the milliseconds since the machine started, including the time that it was suspended.
pub fn get_uptime_ms() -> u64 {
    Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default().as_millis() as u64
}

/// Compares the agreed time with the time that has really passed since the machine booted. Without
/// a [`ReferenceFile`] the first reading is trusted, because a station may have been down for any time.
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
    /// Continues from the [`Self::get_reference`] of an earlier process of this boot.
    pub fn from_reference(boot_time_ms: Option<u64>) -> Self {
        Self { boot_time_ms, ..Self::default() }
    }

    /// Returns the boot time for the next process. It is `None` while a jump is ignored, because a
    /// restart is how an operator accepts that jump.
    pub fn get_reference(&self) -> Option<u64> {
        self.min_boot_time_ms.or(self.boot_time_ms).filter(|_| self.ignored_jump_ms == 0)
    }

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

/// Keeps [`JumpFilter::get_reference`] across a restart. It is valid for one boot, so it needs no fsync.
pub(crate) struct ReferenceFile {
    path: Option<PathBuf>,
    /// `None` unless the file is intact and of this boot.
    pub boot_time_ms: Option<u64>,
}

impl ReferenceFile {
    pub fn read(path: Option<PathBuf>) -> Self {
        let read_boot_time = |path: &Path| {
            let content = fs::read(path).ok()?;
            let boot_time_ms = u64::from_le_bytes(*content.first_chunk()?);
            (content == encode_reference(boot_time_ms)).then_some(boot_time_ms)
        };
        Self { boot_time_ms: path.as_deref().and_then(read_boot_time), path }
    }

    pub fn is_outdated(&self, boot_time_ms: Option<u64>) -> bool {
        match self.boot_time_ms.zip(boot_time_ms) {
            Some((saved_ms, current_ms)) => saved_ms.abs_diff(current_ms) >= TOLERANCE_MS,
            None => self.path.is_some() && self.boot_time_ms != boot_time_ms,
        }
    }

    /// Writes `boot_time_ms`, or empties the file if that is `None`.
    pub fn save(&mut self, boot_time_ms: Option<u64>) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        file.write_all(&boot_time_ms.map(encode_reference).unwrap_or_default())?;
        self.boot_time_ms = boot_time_ms;
        Ok(())
    }
}

/// Returns `boot_time_ms`, the boot id and their checksum.
fn encode_reference(boot_time_ms: u64) -> Vec<u8> {
    let mut content = [&boot_time_ms.to_le_bytes()[..], &read_boot_id().to_le_bytes()].concat();
    content.extend(crc32fast::hash(&content).to_le_bytes());
    content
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
    fn jump_across_a_restart_is_ignored_until_the_next_restart() {
        let later_ms = NOW_MS + 2 * DAY_MS;
        let restart_filter =
            |filter: &JumpFilter| JumpFilter::from_reference(filter.get_reference());
        // The first restarted process has no reading.
        let mut filter = restart_filter(&restart_filter(&start_filter(NOW_MS)));
        assert_eq!(filter.filter_time(later_ms, NOW_MS, 5), NOW_MS + 5);
        assert_eq!(restart_filter(&filter).filter_time(later_ms, NOW_MS, 5), later_ms);

        let mut filter = restart_filter(&start_filter(NOW_MS));
        assert_eq!(filter.filter_time(later_ms, NOW_MS, 2 * DAY_MS), later_ms);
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
