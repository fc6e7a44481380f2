//! Decides when the event loop is so busy that medium stages run on workers. See `journal/fewer-rounds.md`.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const WINDOW_DURATION: Duration = Duration::from_millis(200);
/// The event loop is busy after a window in which it has used this fraction of a core.
const START_LOAD: f64 = 0.45;
/// It stays busy until a window below this load, which is lower by more than the workers take over.
const STOP_LOAD: f64 = 0.28;

pub(super) struct EventLoopLoad {
    window_start_time: Instant,
    /// The event loop's CPU time before `window_start_time`.
    cpu_time: Duration,
    is_busy: bool,
}

impl EventLoopLoad {
    pub fn new(now: Instant, cpu_time: Duration) -> Self {
        Self { window_start_time: now, cpu_time, is_busy: false }
    }

    /// Returns whether the event loop is busy, which changes only at the end of a window.
    pub fn review_load(&mut self, now: Instant, read_cpu_time: impl FnOnce() -> Duration) -> bool {
        let window_duration = now - self.window_start_time;
        if window_duration >= WINDOW_DURATION {
            let cpu_time = read_cpu_time();
            let load = cpu_time.saturating_sub(self.cpu_time).div_duration_f64(window_duration);
            let is_busy = load >= if self.is_busy { STOP_LOAD } else { START_LOAD };
            *self = Self { window_start_time: now, cpu_time, is_busy };
        }
        self.is_busy
    }
}

/// Returns the calling thread's CPU time. It excludes waiting for a core, which workers would prolong.
pub(crate) fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_event_loop_becomes_busy_above_the_load_at_which_it_stays_so() {
        let (mut now, mut cpu_time) = (Instant::now(), Duration::from_secs(9));
        let mut meter = EventLoopLoad::new(now, cpu_time);
        for (load, expected) in [(0.4, false), (0.5, true), (0.3, true), (0.2, false), (0.3, false)]
        {
            now += WINDOW_DURATION;
            cpu_time += WINDOW_DURATION.mul_f64(load);
            assert_eq!(meter.review_load(now, || cpu_time), expected, "load {load}");
            let read_early = || panic!("the window has not ended");
            assert_eq!(meter.review_load(now + WINDOW_DURATION / 2, read_early), expected);
        }
    }
}
