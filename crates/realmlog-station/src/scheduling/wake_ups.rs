//! Coalesces the wake-ups of a busy leader's runtime thread between two paced cycles.
//!
//! Most of what arrives then waits for the next cycle anyway, and waking a thread costs more than
//! reading a frame. The thread therefore sleeps instead of waiting on its sockets, and reads them
//! together afterwards. See `journal/main-job-speed.md`.

use std::cell::RefCell;
use std::time::Duration;

use tokio::runtime::Builder;
use tokio::time::Instant;

/// The longest that a socket, timer or finished job goes unnoticed.
const MAX_SLEEP: Duration = Duration::from_micros(2_500);
/// A thread that blocks for longer on average has too few wake-ups to gain from sleeping.
const MAX_MEAN_WAIT: Duration = Duration::from_millis(1);

thread_local! {
    static COALESCER: RefCell<Coalescer> = RefCell::default();
}

#[derive(Default)]
struct Coalescer {
    next_cycle_time: Option<Instant>,
    parked_at: Option<Instant>,
    mean_wait: Duration,
}

impl Coalescer {
    fn compute_sleep(&self, now: Instant) -> Duration {
        let end = self.next_cycle_time.filter(|_| self.mean_wait < MAX_MEAN_WAIT);
        end.map_or(Duration::ZERO, |end| (end - now).min(MAX_SLEEP))
    }

    fn record_wait(&mut self, wait: Duration) {
        self.mean_wait = (self.mean_wait * 15 + wait.min(16 * MAX_MEAN_WAIT)) / 16;
    }
}

/// Lets a station coalesce the wake-ups of the current-thread runtime that `builder` builds. It must
/// be the only node on that runtime.
pub fn coalesce_wake_ups(builder: &mut Builder) {
    builder.on_thread_park(|| {
        COALESCER.with_borrow_mut(|coalescer| {
            std::thread::sleep(coalescer.compute_sleep(Instant::now()));
            coalescer.parked_at = Some(Instant::now());
        })
    });
    builder.on_thread_unpark(|| {
        COALESCER.with_borrow_mut(|coalescer| {
            if let Some(parked_at) = coalescer.parked_at.take() {
                coalescer.record_wait(parked_at.elapsed());
            }
        })
    });
}

/// Declares that no cycle runs before `time`, or with `None` that one may be running.
pub(super) fn set_next_cycle_time(time: Option<Instant>) {
    COALESCER.with_borrow_mut(|coalescer| coalescer.next_cycle_time = time);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_sleeps_only_before_a_paced_cycle_and_while_it_is_woken_often() {
        let (mut coalescer, now) = (Coalescer::default(), Instant::now());
        assert_eq!(coalescer.compute_sleep(now), Duration::ZERO);
        coalescer.next_cycle_time = Some(now + 4 * MAX_SLEEP);
        assert_eq!(coalescer.compute_sleep(now), MAX_SLEEP);
        assert_eq!(coalescer.compute_sleep(now + 7 * MAX_SLEEP / 2), MAX_SLEEP / 2);
        assert_eq!(coalescer.compute_sleep(now + 5 * MAX_SLEEP), Duration::ZERO);
        (0..8).for_each(|_| coalescer.record_wait(5 * MAX_MEAN_WAIT));
        assert_eq!(coalescer.compute_sleep(now), Duration::ZERO);
    }
}
