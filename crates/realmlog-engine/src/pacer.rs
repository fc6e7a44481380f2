//! Spaces a recurring batch job so that it runs at once when idle and in large batches under load.

use std::time::{Duration, Instant};

/// The budget that an idle job accumulates.
const BURST_BUDGET: Duration = Duration::from_millis(50);

/// A token bucket. Once it is empty, each batch delays the next by its cost, up to a maximum.
#[derive(Clone, Copy, Debug)]
pub struct Pacer {
    /// The instant at which the bucket is full again. `None` before the first batch.
    refilled_at: Option<Instant>,
    unit_cost: Duration,
    max_interval: Duration,
}

impl Pacer {
    /// Creates a pacer that sustains one unit of work per `unit_cost` without delay.
    pub fn new(unit_cost: Duration, max_interval: Duration) -> Self {
        Self { refilled_at: None, unit_cost, max_interval }
    }

    /// Returns how long after `now` the next batch is due.
    pub fn compute_delay(&self, now: Instant) -> Duration {
        self.refilled_at.unwrap_or(now).saturating_duration_since(now + BURST_BUDGET)
    }

    /// Charges a batch of `unit_count` units that started at `now`, plus one for the batch itself.
    pub fn charge_batch(&mut self, now: Instant, unit_count: usize) {
        let cost = self.unit_cost * (unit_count.min(1 << 20) as u32 + 1);
        let limit = now + BURST_BUDGET + self.max_interval;
        self.refilled_at = Some((self.refilled_at.unwrap_or(now).max(now) + cost).min(limit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_zero_when_idle_and_bounded_under_load() {
        let max_interval = Duration::from_millis(15);
        let mut pacer = Pacer::new(Duration::from_millis(1), max_interval);
        let mut now = Instant::now();
        for _ in 0..100 {
            assert_eq!(pacer.compute_delay(now), Duration::ZERO);
            pacer.charge_batch(now, 2);
            now += Duration::from_millis(5);
        }
        for _ in 0..100 {
            now += pacer.compute_delay(now);
            pacer.charge_batch(now, 299);
        }
        assert_eq!(pacer.compute_delay(now), max_interval);
        assert_eq!(pacer.compute_delay(now + max_interval), Duration::ZERO);
    }
}
