//! The node-wide adaptive flush tick for traffic between organizations.
//!
//! A socket write costs about the same whether it carries one event or fifty, so writes are
//! budgeted by a token bucket. Within the budget a flush runs at once. Beyond it, flushes are spaced
//! by what the previous one cost, up to the maximum interval. See `journal/flush-tick.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::pacer::Pacer;
use crate::session::Session;

/// The longest that a frame waits for the flush tick, unless configured otherwise.
pub const DEFAULT_MAX_FLUSH_INTERVAL: Duration = Duration::from_millis(15);
/// The budget that one socket write uses: 1,000 writes per second are sustained without delay.
const WRITE_COST: Duration = Duration::from_millis(1);

type FlushHook = Arc<dyn Fn() + Send + Sync>;

#[derive(Default)]
pub(crate) struct FlushTick {
    is_urgent: AtomicBool,
    /// Only an urgent request starts a tick before this instant.
    delayed_until: Mutex<Option<Instant>>,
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

    pub fn delay_flush(&self, delay: Duration) {
        self.delayed_until.lock().get_or_insert(Instant::now() + delay);
    }

    pub fn request_urgent_flush(&self) {
        self.is_urgent.store(true, Ordering::Release);
        self.is_requested.store(true, Ordering::Release);
        self.requested.notify_one();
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
        let mut pacer = Pacer::new(WRITE_COST, max_interval);
        loop {
            self.requested.notified().await;
            while !self.is_urgent.load(Ordering::Acquire) {
                let now = Instant::now();
                let requested_delay =
                    self.delayed_until.lock().map_or(Duration::ZERO, |end| end - now);
                let delay = pacer.compute_delay(now).max(requested_delay);
                if delay.is_zero() {
                    break;
                }
                // While `is_requested` is set, only an urgent request notifies.
                let _ = tokio::time::timeout(delay, self.requested.notified()).await;
            }
            *self.delayed_until.lock() = None;
            self.is_urgent.store(false, Ordering::Release);
            pacer.charge_batch(Instant::now(), self.flush_sessions());
        }
    }

    fn flush_sessions(&self) -> usize {
        self.tick_count.fetch_add(1, Ordering::Relaxed);
        self.is_running_hooks.store(true, Ordering::SeqCst);
        self.is_requested.swap(false, Ordering::AcqRel);
        let hooks = self.hooks.lock().clone();
        hooks.iter().for_each(|hook| hook());
        self.is_running_hooks.store(false, Ordering::SeqCst);
        let sessions = std::mem::take(&mut *self.scheduled_sessions.lock());
        sessions.iter().for_each(Session::start_flush);
        sessions.len()
    }
}
