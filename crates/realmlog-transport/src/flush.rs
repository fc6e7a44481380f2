//! The node-wide adaptive flush tick for traffic between organizations.
//!
//! A socket write costs about the same whether it carries one event or fifty, so writes are
//! budgeted by a token bucket. Within the budget a flush runs at once. Beyond it, flushes are spaced
//! by what the previous one cost, up to the maximum interval. See `journal/flush-tick.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::session::Session;

/// The longest that a frame waits for the flush tick, unless configured otherwise.
pub const DEFAULT_MAX_FLUSH_INTERVAL: Duration = Duration::from_millis(15);
/// The budget that one socket write uses: 1,000 writes per second are sustained without delay.
const WRITE_COST: Duration = Duration::from_millis(1);
/// The budget that an idle node accumulates.
const BURST_BUDGET: Duration = Duration::from_millis(50);

type FlushHook = Arc<dyn Fn() + Send + Sync>;

#[derive(Default)]
pub(crate) struct FlushTick {
    is_requested: AtomicBool,
    is_running_hooks: AtomicBool,
    requested: Notify,
    hooks: Mutex<Arc<[FlushHook]>>,
    scheduled_sessions: Mutex<Vec<Session>>,
    tick_count: AtomicU64,
}

impl FlushTick {
    pub fn add_hook(&self, hook: FlushHook) {
        let mut hooks = self.hooks.lock();
        *hooks = hooks.iter().cloned().chain([hook]).collect();
    }

    /// Drops the hooks and sessions, which refer back to this tick.
    pub fn clear(&self) {
        let hooks = std::mem::take(&mut *self.hooks.lock());
        drop(hooks);
        self.scheduled_sessions.lock().clear();
    }

    pub fn request_flush(&self) {
        if !self.is_requested.swap(true, Ordering::AcqRel) {
            self.requested.notify_one();
        }
    }

    pub fn schedule_session(&self, session: Session) {
        self.scheduled_sessions.lock().push(session);
        // A tick that is running its hooks has yet to take the scheduled sessions.
        if !self.is_running_hooks.load(Ordering::SeqCst) {
            self.request_flush();
        }
    }

    pub fn tick_count(&self) -> u64 {
        self.tick_count.load(Ordering::Relaxed)
    }

    pub async fn run(self: Arc<Self>, max_interval: Duration) {
        let mut budget = WriteBudget { refilled_at: Instant::now(), max_interval };
        loop {
            self.requested.notified().await;
            let delay = budget.compute_delay(Instant::now());
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let started_at = Instant::now();
            let write_count = self.flush_sessions();
            budget.charge_writes(started_at, write_count);
        }
    }

    fn flush_sessions(&self) -> u32 {
        self.tick_count.fetch_add(1, Ordering::Relaxed);
        self.is_running_hooks.store(true, Ordering::SeqCst);
        self.is_requested.swap(false, Ordering::AcqRel);
        let hooks = self.hooks.lock().clone();
        hooks.iter().for_each(|hook| hook());
        self.is_running_hooks.store(false, Ordering::SeqCst);
        let sessions = std::mem::take(&mut *self.scheduled_sessions.lock());
        sessions.iter().for_each(Session::start_flush);
        sessions.len() as u32
    }
}

/// A token bucket, kept as the instant at which it is full again.
struct WriteBudget {
    refilled_at: Instant,
    max_interval: Duration,
}

impl WriteBudget {
    fn compute_delay(&self, now: Instant) -> Duration {
        self.refilled_at.saturating_duration_since(now + BURST_BUDGET)
    }

    fn charge_writes(&mut self, now: Instant, write_count: u32) {
        // The hooks sign and encode, which costs about as much as one write.
        let cost = WRITE_COST * (write_count + 1);
        let limit = now + BURST_BUDGET + self.max_interval;
        self.refilled_at = (self.refilled_at.max(now) + cost).min(limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_zero_when_idle_and_bounded_under_load() {
        let mut now = Instant::now();
        let max_interval = DEFAULT_MAX_FLUSH_INTERVAL;
        let mut budget = WriteBudget { refilled_at: now, max_interval };
        for _ in 0..100 {
            assert_eq!(budget.compute_delay(now), Duration::ZERO);
            budget.charge_writes(now, 2);
            now += Duration::from_millis(5);
        }
        for _ in 0..100 {
            now += budget.compute_delay(now);
            budget.charge_writes(now, 299);
        }
        assert_eq!(budget.compute_delay(now), max_interval);
        assert_eq!(budget.compute_delay(now + max_interval), Duration::ZERO);
    }
}
