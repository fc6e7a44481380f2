//! Estimates how long a request's body takes to reach a node.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

const MAX_BYTES_PER_SECOND: u64 = 256 << 10;
const MIN_BYTES_PER_SECOND: u64 = 16 << 10;
/// The time of a smaller request says little about the link.
const MIN_SAMPLE_BYTES: usize = 32 << 10;

/// A rate that the link is assumed to exceed.
pub(super) struct UploadRate(AtomicU64);

impl UploadRate {
    pub fn new() -> Self {
        Self(AtomicU64::new(MAX_BYTES_PER_SECOND))
    }

    pub fn estimate_duration(&self, byte_count: usize) -> Duration {
        Duration::from_micros(byte_count as u64 * 1_000_000 / self.0.load(Ordering::Relaxed))
    }

    /// Assumes half of the rate that a request had. One that timed out had at most this rate.
    pub fn record_request(&self, byte_count: usize, duration: Duration) {
        if byte_count >= MIN_SAMPLE_BYTES {
            let rate = (byte_count as f64 / duration.as_secs_f64() / 2.0) as u64;
            self.0.store(rate.clamp(MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND), Ordering::Relaxed);
        }
    }
}
