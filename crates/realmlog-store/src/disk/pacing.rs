//! What sets the pace of the write-back on one disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Disk;

#[derive(Default)]
pub(crate) struct Pacing {
    /// When the last fsync of a file ended, and a moving average of their latencies.
    sync_latency: Mutex<Option<(Instant, Duration)>>,
    suspension_count: AtomicUsize,
}

impl Pacing {
    pub(super) fn record_sync(&self, started_at: Instant) {
        let (latency, mut record) = (started_at.elapsed(), self.sync_latency.lock());
        let average = record.map_or(latency, |(_, average)| (average * 3 + latency) / 4);
        *record = Some((started_at + latency, average));
    }

    /// Returns the average latency of recent fsyncs, or zero if none ended in the last second.
    pub fn get_recent_sync_latency(&self) -> Duration {
        let record = self.sync_latency.lock().filter(|(time, _)| time.elapsed().as_secs() == 0);
        record.map_or(Duration::ZERO, |(_, latency)| latency)
    }

    pub fn is_suspended(&self) -> bool {
        self.suspension_count.load(Ordering::Relaxed) > 0
    }
}

/// The guard of [`Disk::suspend_pacing`].
#[must_use = "pacing resumes when the guard is dropped"]
pub struct PacingSuspension(Arc<Pacing>);

impl Drop for PacingSuspension {
    fn drop(&mut self) {
        self.0.suspension_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Disk {
    /// Returns the average latency of recent fsyncs, or zero if none ended in the last second.
    pub fn get_recent_sync_latency(&self) -> Duration {
        self.pacing.get_recent_sync_latency()
    }

    /// Makes every store on this disk sync at full speed, for a caller that waits for one of them.
    pub fn suspend_pacing(&self) -> PacingSuspension {
        self.pacing.suspension_count.fetch_add(1, Ordering::Relaxed);
        PacingSuspension(Arc::clone(&self.pacing))
    }
}
