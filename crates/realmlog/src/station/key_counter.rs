//! Chooses a key epoch's counter from the clock, so that two restores of one backup never share an epoch.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use realmlog_client::get_current_time;
use realmlog_protocol::Timestamp;

/// 2025-01-01T00:00:00Z, at which the counter is 0.
const COUNTER_ORIGIN: Timestamp = 1_735_689_600_000;
/// The difference that is tolerated between the clocks of a node and of the root key's machine.
const MAX_CLOCK_SKEW_SECONDS: u64 = 60;

/// Returns the seconds from [`COUNTER_ORIGIN`] to `time`, and at least `min_counter`.
pub fn select_counter(time: Timestamp, min_counter: u32) -> Result<u32> {
    let seconds = u32::try_from(time.saturating_sub(COUNTER_ORIGIN) / 1000);
    Ok(seconds.context("this machine's clock is after the year 2160; set it")?.max(min_counter))
}

/// Blocks until the second of `time` has ended, so that the next key gets a higher counter.
pub fn wait_for_next_second(time: Timestamp) {
    let remaining_ms = (time - time % 1000 + 1000).saturating_sub(get_current_time());
    std::thread::sleep(Duration::from_millis(remaining_ms.min(1000)));
}

/// Fails if `time`, of this machine, is before `file_time`, at which another one wrote `file_name`.
///
/// A clock that is behind could repeat a lost counter. One that is ahead would make the counters of
/// later recoveries too low.
pub fn check_clock(time: Timestamp, file_time: Option<Timestamp>, file_name: &str) -> Result<()> {
    let skew_seconds = file_time.unwrap_or(0).saturating_sub(time) / 1000;
    ensure!(
        skew_seconds <= MAX_CLOCK_SKEW_SECONDS,
        "{file_name} was written {skew_seconds} s in this machine's future, and a key epoch comes \
         from the clock; set the clocks of both machines and start again with `station request-key`, \
         or give `station certify` a --counter above every one used"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counter_follows_the_clock_and_never_decreases() {
        assert_eq!(select_counter(COUNTER_ORIGIN + 5_999, 1).unwrap(), 5);
        assert_eq!(select_counter(COUNTER_ORIGIN + 5_999, 7).unwrap(), 7);
        assert_eq!(select_counter(0, 1).unwrap(), 1);
        assert!(select_counter(COUNTER_ORIGIN + (1 << 32) * 1000, 1).is_err());
    }

    #[test]
    fn only_a_file_from_the_future_is_refused() {
        let time = COUNTER_ORIGIN;
        assert!(check_clock(time, None, "file").is_ok());
        assert!(check_clock(time, Some(0), "file").is_ok());
        assert!(check_clock(time, Some(time + 60_999), "file").is_ok());
        assert!(check_clock(time, Some(time + 61_000), "file").is_err());
    }
}
