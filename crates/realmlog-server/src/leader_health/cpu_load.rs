//! Repeats a leader's use of CPU time at a sibling, which shows whether the sibling can get more.

use std::num::NonZero;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Measures the process's CPU time from its creation on.
#[derive(Clone, Copy)]
pub(super) struct CpuMeter {
    started_at: Instant,
    initial_cpu_time: Duration,
}

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

impl CpuMeter {
    pub fn start() -> Self {
        Self { started_at: Instant::now(), initial_cpu_time: read_cpu_time() }
    }

    /// Returns the mean use in thousandths of a core.
    pub fn compute_millicores(&self) -> u32 {
        let cpu_time = read_cpu_time().saturating_sub(self.initial_cpu_time);
        (1000.0 * cpu_time.div_duration_f64(self.started_at.elapsed())) as u32
    }
}

/// Raises the process's use to `millicores` for `duration`, on blocking threads.
pub(super) fn start_cpu_load(millicores: u32, duration: Duration) {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let meter = CpuMeter::start();
    for _ in 0..core_count.min(millicores.div_ceil(1000) as usize) {
        tokio::task::spawn_blocking(move || {
            let mut previous = Duration::ZERO;
            while let elapsed = meter.started_at.elapsed()
                && elapsed < duration
            {
                // A simulated clock advances only while every thread waits.
                let has_stopped_clock = std::mem::replace(&mut previous, elapsed) == elapsed;
                if has_stopped_clock || meter.compute_millicores() >= millicores {
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
        });
    }
}
