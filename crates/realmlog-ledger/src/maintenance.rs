//! The background work of a ledger: mirror checkpoints, index merges, erasure, retention,
//! releasing history, and unloading idle realms.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use realmlog_store::StoreError;

use crate::content::Content;
use crate::failure::build_interruption_error;
use crate::ledger::{LedgerKind, Shared};
use crate::priority::{ThreadPriority, lower_thread_priority};
use crate::remote::ReleaseProgress;
use crate::retention::ExpiryProgress;

/// How often the disk budget is compared with the ledger's spans.
const RELEASE_INTERVAL: Duration = Duration::from_millis(500);
/// The same while a writer waits for room.
const AWAITED_RELEASE_INTERVAL: Duration = Duration::from_millis(100);

/// Owns the thread, and stops and joins it when dropped. The default has no thread.
#[derive(Default)]
pub(crate) struct MaintenanceThread {
    is_stopping: Arc<AtomicBool>,
    handle: Option<JoinHandle<()>>,
}

impl MaintenanceThread {
    pub fn spawn(shared: Arc<Shared>) -> std::io::Result<Self> {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let stop_signal = Arc::clone(&is_stopping);
        let handle = thread::Builder::new()
            .name("ledger-maintain".to_owned())
            .spawn(move || shared.run_maintenance(&stop_signal))?;
        Ok(Self { is_stopping, handle: Some(handle) })
    }

    /// Makes the thread look for due work now.
    pub fn wake(&self) {
        if let Some(handle) = &self.handle {
            handle.thread().unpark();
        }
    }
}

impl Drop for MaintenanceThread {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Release);
        self.wake();
        // A `RemoteHistory` can hold the last reference to the ledger while that thread calls it.
        let handle =
            self.handle.take().filter(|handle| handle.thread().id() != thread::current().id());
        if handle.is_some_and(|handle| handle.join().is_err()) {
            tracing::error!("the ledger's maintenance thread panicked");
        }
    }
}

struct Schedule {
    interval: Duration,
    last_time: Instant,
}

impl Schedule {
    fn new(interval: Duration) -> Self {
        Self { interval, last_time: Instant::now() }
    }

    fn get_remaining_time(&self) -> Duration {
        self.interval.saturating_sub(self.last_time.elapsed())
    }

    /// Starts the next interval, and returns `true`, if the current one has ended or `is_forced`.
    fn restart_if_due(&mut self, is_forced: bool) -> bool {
        let is_due = is_forced || self.get_remaining_time().is_zero();
        if is_due {
            self.last_time = Instant::now();
        }
        is_due
    }
}

impl Shared {
    /// Returns whether a mirror has appended enough records or index keys for a checkpoint.
    pub fn has_mirror_checkpoint_bytes(&self) -> bool {
        self.count_unsaved_record_bytes() >= self.options.mirror_checkpoint_bytes
            || self.lock_content().store.has_excess_unsaved_keys()
    }

    fn count_unsaved_record_bytes(&self) -> u64 {
        let content = self.lock_content();
        let checkpoint_end = content.store.get_checkpoint_ends().get_record_end();
        content.store.get_ends().get_record_end() - checkpoint_end
    }

    fn run_maintenance(&self, is_stopping: &AtomicBool) {
        lower_thread_priority(ThreadPriority::Background);
        let mut erasure = Schedule::new(self.options.maintenance_interval);
        let mut checkpoint = Schedule::new(self.options.mirror_checkpoint_interval);
        let mut unloading = Schedule::new(self.options.idle_realm_timeout);
        let mut release_progress = ReleaseProgress::default();
        let mut expiry_progress = ExpiryProgress::default();
        while !is_stopping.load(Ordering::Acquire) {
            self.update_expiry_cutoffs(&self.lock_content());
            let mut has_released = false;
            self.run_task("release", |content| {
                has_released = self.release_history(content, &mut release_progress)?;
                Ok(())
            });
            let is_erasure_due = erasure.restart_if_due(false);
            if is_erasure_due {
                self.run_task("legacy redactions", Content::repeat_legacy_redactions);
                self.run_task("legacy lookups", Content::look_up_legacy_redactions);
                self.run_task("erasure", Content::erase_queued_bodies);
                self.run_task("retention", |content| {
                    self.expire_bodies(content, &mut expiry_progress)
                });
            }
            if self.kind == LedgerKind::Mirror
                && checkpoint.restart_if_due(
                    self.has_mirror_checkpoint_bytes()
                        || self.lock_content().states.is_checkpoint_awaited.load(Ordering::Relaxed)
                        || (is_erasure_due && self.lock_content().is_erasure_awaiting_checkpoint()),
                )
                && (self.count_unsaved_record_bytes() > 0
                    || self.lock_content().store.has_unsaved_seal())
                && !self.lock_content().store.is_disk_full()
            {
                self.run_task("checkpoint", |content| {
                    // Without checkpoints, the index would fill the memory.
                    content.write_checkpoint(content.plan_checkpoint(None)).map_err(|error| {
                        match error.is_corruption() {
                            true => build_interruption_error("a checkpoint failed", error),
                            false => error,
                        }
                    })
                });
            }
            self.run_task("index merge", |content| content.store.merge_index_runs());
            if unloading.restart_if_due(false) {
                self.lock_content().unload_idle_realms(self.options.idle_realm_timeout);
            }
            self.options.state_budget.unload_excess_states();
            if !has_released {
                let is_awaited = self.disk.get_budget().is_room_awaited();
                let interval = if is_awaited { AWAITED_RELEASE_INTERVAL } else { RELEASE_INTERVAL };
                thread::park_timeout(erasure.get_remaining_time().min(interval));
            }
        }
        self.run_task("flush", |content| content.store.flush());
    }

    /// Runs one task. A failed fsync fails the ledger; other errors leave the task for later.
    fn run_task(&self, name: &str, task: impl FnOnce(&Content) -> Result<(), StoreError>) {
        let (_guard, content) = (self.maintenance_lock.lock(), self.lock_content());
        if content.failure.get().is_some() {
            return;
        }
        match self.read(task) {
            Ok(()) => {}
            Err(error) if error.is_interruption() => {}
            Err(error) if error.is_disk_full() => tracing::debug!(name, "the disk is full"),
            Err(error) => tracing::warn!(name, %error, "a ledger maintenance task failed"),
        }
    }
}
