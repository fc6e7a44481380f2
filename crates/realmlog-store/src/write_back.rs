//! Spreads the write-back of the logs over time.
//!
//! An fsync of 100 MiB of dirty pages occupies the device for long enough to delay every Raft
//! commit on it by hundreds of milliseconds. See `journal/write-back.md`.

use std::time::{Duration, Instant};

use crate::error::Result;
use crate::segment_log::LogSlice;
use crate::store::{LOG_COUNT, Store};

const STEP_BYTES: u64 = 1 << 20;
/// The pause after a step, in multiples of the node's fsync latency: a busy device gets less work.
const PAUSE_FACTOR: u32 = 80;
const MIN_PAUSE: Duration = Duration::from_millis(3);
const MAX_PAUSE: Duration = Duration::from_millis(200);
/// However slow the device is, the permitted backlog falls linearly to zero within this time.
const MAX_DURATION: Duration = Duration::from_secs(30);
/// What the permitted backlog initially exceeds the actual one by.
const INITIAL_SLACK_BYTES: u64 = 384 << 20;
/// Dirty bytes that are left to the kernel until the next fsync.
const TOLERATED_BACKLOG_BYTES: u64 = 32 << 20;
/// How much less of the device's time write-back takes while no fsync waits for it.
const BACKGROUND_SLOWDOWN: u32 = 2;
const BACKGROUND_STEP_COUNT: u32 = 2;

impl Store {
    /// Starts the write-back of a part of a large backlog, and returns the pause before the next call.
    /// The kernel would otherwise reach its dirty limit, and then saturate the device for seconds.
    pub fn write_back_excess(&self) -> Result<Option<Duration>> {
        let backlog = self.measure_backlog(0..LOG_COUNT);
        if backlog <= TOLERATED_BACKLOG_BYTES {
            return Ok(None);
        }
        self.reduce_backlog(0..LOG_COUNT, backlog - STEP_BYTES * u64::from(BACKGROUND_STEP_COUNT))?;
        Ok(Some(self.compute_pause() * BACKGROUND_STEP_COUNT * BACKGROUND_SLOWDOWN))
    }

    /// Starts the write-back of every written byte of `logs` in steps, and blocks between them.
    pub(crate) fn write_back_gradually(
        &self,
        logs: impl Iterator<Item = usize> + Clone,
    ) -> Result<()> {
        let started_at = Instant::now();
        let initial_limit = self.measure_backlog(logs.clone()) + INITIAL_SLACK_BYTES;
        loop {
            let remaining_fraction = 1.0 - started_at.elapsed().div_duration_f64(MAX_DURATION);
            let limit = (initial_limit as f64 * remaining_fraction) as u64;
            let kept_bytes =
                self.measure_backlog(logs.clone()).saturating_sub(STEP_BYTES).min(limit);
            self.reduce_backlog(logs.clone(), kept_bytes)?;
            if kept_bytes == 0 {
                return Ok(());
            }
            std::thread::sleep(self.compute_pause());
        }
    }

    fn compute_pause(&self) -> Duration {
        (self.directory.disk.get_recent_sync_latency() * PAUSE_FACTOR).clamp(MIN_PAUSE, MAX_PAUSE)
    }

    fn measure_backlog(&self, logs: impl Iterator<Item = usize>) -> u64 {
        let state = self.state.lock();
        logs.map(|log| {
            state.logs[log].get_written_extent().end.saturating_sub(state.write_back_ends.0[log])
        })
        .sum()
    }

    /// Starts the write-back of all but `kept_bytes`, which the logs share in proportion.
    fn reduce_backlog(
        &self,
        mut logs: impl Iterator<Item = usize> + Clone,
        kept_bytes: u64,
    ) -> Result<()> {
        let kept_fraction = kept_bytes as f64 / self.measure_backlog(logs.clone()).max(1) as f64;
        logs.try_for_each(|log| {
            self.write_back_log(
                log,
                (self.measure_backlog(log..=log) as f64 * kept_fraction) as u64,
            )
        })
    }

    /// Starts the write-back of `log`, except for its last `kept_bytes`.
    fn write_back_log(&self, log: usize, kept_bytes: u64) -> Result<()> {
        let end = self.state.lock().logs[log].get_written_extent().end.saturating_sub(kept_bytes);
        loop {
            let mut state = self.state.lock();
            let start = state.write_back_ends.0[log];
            if start >= end {
                return Ok(());
            }
            let slice = state.logs[log].locate(start, (end - start) as usize)?;
            let LogSlice::Written { file, offset, length: length @ 1.. } = slice else {
                return Ok(());
            };
            state.write_back_ends.0[log] += length as u64;
            drop(state);
            file.start_write_back(offset..offset + length as u64);
        }
    }
}
