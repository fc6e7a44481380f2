//! The offset of the local clock from the organization's, by which holds are set and judged.

use parking_lot::Mutex;
use realmlog_protocol::Timestamp;

use crate::get_current_time;

/// A measurement is repeated after this long.
const MAX_MEASUREMENT_AGE_MS: u64 = 10_000;
/// A local clock that is at most this far behind the organization's counts as right. One that is ahead
/// is always corrected, since its holds could exceed a circle's maximum.
const TOLERANCE_MS: u64 = 1_000;

#[derive(Clone, Copy)]
struct Measurement {
    local_time: Timestamp,
    offset_ms: i64,
}

#[derive(Default)]
pub(crate) struct OrganizationClock(Mutex<Option<Measurement>>);

impl OrganizationClock {
    /// Returns the local time, corrected by the latest measurement.
    pub fn get_time(&self) -> Timestamp {
        let offset_ms = self.0.lock().map_or(0, |measurement| measurement.offset_ms);
        get_current_time().saturating_add_signed(offset_ms)
    }

    /// Also true after a step of the local clock.
    pub fn needs_measurement(&self) -> bool {
        let age = self.0.lock().and_then(|last| get_current_time().checked_sub(last.local_time));
        age.is_none_or(|age| age > MAX_MEASUREMENT_AGE_MS)
    }

    /// Stores the `time` with which a node has answered a request of the local time `sent_at`.
    /// Returns false if the request took so long that it may hide a clock that is ahead.
    pub fn store_measurement(&self, sent_at: Timestamp, time: Timestamp) -> bool {
        let local_time = get_current_time();
        let is_imprecise = (sent_at.saturating_sub(TOLERANCE_MS)
            ..local_time.saturating_sub(TOLERANCE_MS))
            .contains(&time);
        let is_right = is_imprecise || (sent_at..=local_time + TOLERANCE_MS).contains(&time);
        let offset_ms = if is_right { 0 } else { time.wrapping_sub(local_time) as i64 };
        *self.0.lock() = Some(Measurement { local_time, offset_ms });
        !is_imprecise
    }
}
