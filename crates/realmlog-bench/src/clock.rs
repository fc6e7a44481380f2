//! The process's monotonic clock, in the unit of all recorded times.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crate::model::Micros;

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Returns the microseconds since the first call in this process.
pub fn get_time() -> Micros {
    ORIGIN.elapsed().as_micros() as Micros
}

/// Converts a value of [`get_time`] to a timer deadline.
pub fn to_instant(time: Micros) -> tokio::time::Instant {
    (*ORIGIN + Duration::from_micros(time)).into()
}

/// Waits until [`get_time`] reaches `time`.
pub async fn sleep_until(time: Micros) {
    tokio::time::sleep_until(to_instant(time)).await;
}

/// Like [`sleep_until`], on a blocking thread, because tokio's timer is up to 2 ms late.
pub async fn sleep_precisely_until(time: Micros) {
    let sleep = move || std::thread::sleep(Duration::from_micros(time.saturating_sub(get_time())));
    if get_time() < time {
        let _ = tokio::task::spawn_blocking(sleep).await;
    }
}
