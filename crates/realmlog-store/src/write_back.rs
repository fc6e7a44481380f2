//! Spreads the write-back of the logs over time before an fsync.
//!
//! An fsync of 100 MiB of dirty pages occupies the device for long enough to delay every Raft
//! commit on it by hundreds of milliseconds. See `journal/write-back.md`.

use std::time::Duration;

use crate::error::Result;
use crate::segment_log::LogSlice;
use crate::store::Store;

/// The dirty bytes that one step, or the fsync itself, may write beyond new appends.
const MIN_STEP_BYTES: u64 = 1 << 20;
const STEP_INTERVAL: Duration = Duration::from_millis(100);
/// Limits the delay of an fsync to 5 s.
const MAX_STEP_COUNT: u64 = 50;

impl Store {
    /// Starts the write-back of every written byte of `logs` in steps, and blocks between them. The
    /// backlog shrinks linearly however fast appends continue.
    pub(crate) fn write_back_gradually(&self, logs: impl IntoIterator<Item = usize>) -> Result<()> {
        let measure_backlog = |log: usize| {
            let state = self.state.lock();
            (log, state.logs[log].get_end().saturating_sub(state.write_back_ends.0[log]))
        };
        let backlogs: Vec<_> = logs.into_iter().map(measure_backlog).collect();
        let total_backlog: u64 = backlogs.iter().map(|(_, backlog)| backlog).sum();
        let step_count = (total_backlog / MIN_STEP_BYTES).clamp(1, MAX_STEP_COUNT);
        for remaining_step_count in (0..step_count).rev() {
            for &(log, backlog) in &backlogs {
                self.write_back_log(log, backlog * remaining_step_count / step_count)?;
            }
            if remaining_step_count > 0 {
                std::thread::sleep(STEP_INTERVAL);
            }
        }
        Ok(())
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
