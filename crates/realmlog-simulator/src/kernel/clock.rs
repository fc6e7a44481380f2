//! Virtual time. Reading it has no effect, so that the allocator's reads cannot change a trace.

use std::sync::atomic::{AtomicU64, Ordering};

/// Nanoseconds since the simulation started.
pub(super) type Time = u64;

pub(super) const MICROSECOND: Time = 1_000;
pub(super) const MILLISECOND: Time = 1_000 * MICROSECOND;
const SECOND: Time = 1_000 * MILLISECOND;
const INITIAL_UNIX_TIME: Time = 1_800_000_000 * SECOND;
const INITIAL_UPTIME: Time = 100_000 * SECOND;

static CURRENT_TIME: AtomicU64 = AtomicU64::new(0);

pub(super) fn get_time() -> Time {
    CURRENT_TIME.load(Ordering::Relaxed)
}

pub(super) fn advance_time(time: Time) {
    CURRENT_TIME.fetch_max(time, Ordering::Relaxed);
}

fn get_initial_reading(clock: libc::clockid_t) -> Time {
    match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => INITIAL_UNIX_TIME,
        _ => INITIAL_UPTIME,
    }
}

/// Returns what `clock` shows at `time`.
pub(super) fn convert_to_reading(clock: libc::clockid_t, time: Time) -> libc::timespec {
    let reading = get_initial_reading(clock) + time;
    libc::timespec { tv_sec: (reading / SECOND) as i64, tv_nsec: (reading % SECOND) as i64 }
}

/// Returns when `timeout` expires: a reading of `absolute_clock`, or a duration from `started_at`.
pub(super) fn compute_deadline(
    timeout: libc::timespec,
    absolute_clock: Option<libc::clockid_t>,
    started_at: Time,
) -> Time {
    let nanoseconds = (timeout.tv_sec as u64).min(1 << 33) * SECOND + timeout.tv_nsec as u64;
    match absolute_clock {
        Some(clock) => nanoseconds.saturating_sub(get_initial_reading(clock)),
        None => started_at + nanoseconds,
    }
}

/// Replaces `clock_gettime` in the vDSO.
pub(super) extern "C" fn read_clock(clock: libc::clockid_t, output: &mut libc::timespec) -> i32 {
    *output = convert_to_reading(clock, get_time());
    0
}
