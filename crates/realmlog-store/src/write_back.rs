//! Spreads the write-back of the logs over time before an fsync.
//!
//! An fsync of 100 MiB of dirty pages occupies the device for long enough to delay every Raft
//! commit on it by hundreds of milliseconds. See `journal/write-back.md`.

use std::time::Duration;

use crate::error::Result;
use crate::segment_log::LogSlice;
use crate::store::{LOG_COUNT, Store};

/// The dirty bytes that one step, or the fsync itself, may write beyond new appends.
const MIN_STEP_BYTES: u64 = 1 << 20;
const STEP_INTERVAL: Duration = Duration::from_millis(40);
/// Limits the delay of an fsync to about 2.5 s.
const MAX_STEP_COUNT: u64 = 64;

impl Store {
    /// Returns the bytes appended since the last write-back. The kernel may have written some.
    fn count_dirty_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.get_ends().get_total_bytes().saturating_sub(state.write_back_ends.get_total_bytes())
    }

    /// Starts the write-back of every written byte in steps, and blocks between them. The backlog
    /// shrinks linearly however fast appends continue.
    pub(crate) fn write_back_gradually(&self) -> Result<()> {
        let step_count = (self.count_dirty_bytes() / MIN_STEP_BYTES).clamp(1, MAX_STEP_COUNT);
        let backlogs: [u64; LOG_COUNT] = {
            let state = self.state.lock();
            std::array::from_fn(|log| {
                state.logs[log].get_end().saturating_sub(state.write_back_ends.0[log])
            })
        };
        for remaining_step_count in (0..step_count).rev() {
            for (log, backlog) in backlogs.into_iter().enumerate() {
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
