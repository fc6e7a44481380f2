//! Times a single-threaded check in thread CPU time, as `realmlog bench verify` does.

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

const EVENTS_PER_CLOCK_READ: usize = 250;

/// Cycles through `events` for `seconds`. Fails if `check_event` refuses one.
pub fn measure_rate<T>(
    events: &[T],
    seconds: f64,
    check_event: impl Fn(&T) -> Result<()>,
) -> Result<Value> {
    let (start, mut event_count) = (read_cpu_seconds(), 0);
    for chunk in events.chunks(EVENTS_PER_CLOCK_READ).cycle() {
        chunk.iter().try_for_each(&check_event)?;
        event_count += chunk.len();
        if read_cpu_seconds() - start >= seconds {
            break;
        }
    }
    Ok(json!({ "events_per_second": event_count as f64 / (read_cpu_seconds() - start) }))
}

fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
