//! Spreads the write-back of the logs over time before an fsync.
//!
//! An fsync of 100 MiB of dirty pages occupies the device for long enough to delay every Raft
//! commit on it by hundreds of milliseconds. See `journal/write-back.md`.

use std::time::{Duration, Instant};

use crate::error::Result;
use crate::segment_log::LogSlice;
use crate::store::Store;

const STEP_BYTES: u64 = 1 << 20;
/// The pause after a step, in multiples of the node's fsync latency: a busy device gets less work.
const PAUSE_FACTOR: u32 = 80;
const MIN_PAUSE: Duration = Duration::from_millis(3);
const MAX_PAUSE: Duration = Duration::from_millis(200);
/// However slow the device is, the permitted backlog falls linearly to zero within this time.
const MAX_DURATION: Duration = Duration::from_secs(30);
/// It also falls to zero as this many index keys arrive, which stay in memory until the next
/// checkpoint. A replay adds 500,000 per second, of up to 48 bytes each.
const MAX_NEW_KEY_COUNT: usize = 2_000_000;
/// What the permitted backlog initially exceeds the actual one by.
const INITIAL_SLACK_BYTES: u64 = 384 << 20;

/// Returns the size of a step and the pause after it. Beyond `MAX_PAUSE`, the step shrinks instead.
fn plan_step(sync_latency: Duration) -> (u64, Duration) {
    let interval = (sync_latency * PAUSE_FACTOR).max(MIN_PAUSE);
    let pause = interval.min(MAX_PAUSE);
    ((STEP_BYTES as f64 * pause.div_duration_f64(interval)) as u64, pause)
}

impl Store {
    /// Starts the write-back of every written byte of `logs` in steps, and blocks between them.
    pub(crate) fn write_back_gradually(
        &self,
        logs: impl Iterator<Item = usize> + Clone,
    ) -> Result<()> {
        let started_at = Instant::now();
        let initial_limit = self.measure_backlog(logs.clone()) + INITIAL_SLACK_BYTES;
        loop {
            let limit = (initial_limit as f64 * self.compute_remaining_fraction(started_at)) as u64;
            let (step_bytes, pause) =
                plan_step(self.directory.disk.pacing.get_recent_sync_latency());
            let kept_bytes = self.compute_kept_bytes(logs.clone(), step_bytes).min(limit);
            self.reduce_backlog(logs.clone(), kept_bytes)?;
            if kept_bytes == 0 {
                return Ok(());
            }
            std::thread::sleep(pause);
        }
    }

    /// Returns the part of its initial limit that the backlog may still have. It can be negative.
    fn compute_remaining_fraction(&self, started_at: Instant) -> f64 {
        let key_fraction =
            self.state.lock().memtable.count_keys() as f64 / MAX_NEW_KEY_COUNT as f64;
        1.0 - started_at.elapsed().div_duration_f64(MAX_DURATION).max(key_fraction)
    }

    /// Returns the backlog that a step of `step_bytes` leaves.
    fn compute_kept_bytes(&self, logs: impl Iterator<Item = usize>, step_bytes: u64) -> u64 {
        let backlog = self.measure_backlog(logs);
        let disk = &self.directory.disk;
        // History is released only after a checkpoint, so a refused writer would wait for each pause.
        let is_urgent = disk.pacing.is_suspended() || disk.get_budget().is_room_awaited();
        let is_last_step = backlog <= STEP_BYTES || is_urgent;
        if is_last_step { 0 } else { backlog - step_bytes }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Disk, WriteClass};
    use crate::store::{BodyLog, DEFAULT_SEGMENT_BYTES, LOG_COUNT};

    #[test]
    fn the_rate_keeps_falling_with_fsync_latency_beyond_the_longest_pause() {
        let plan_for = |latency_ms| plan_step(Duration::from_millis(latency_ms));
        assert_eq!(plan_for(0), (STEP_BYTES, MIN_PAUSE));
        assert_eq!(plan_for(1), (STEP_BYTES, Duration::from_millis(80)));
        assert_eq!(plan_for(10), (STEP_BYTES / 4, MAX_PAUSE));
    }

    #[test]
    fn the_permitted_backlog_falls_as_index_keys_accumulate() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), Disk::new(), DEFAULT_SEGMENT_BYTES).unwrap();
        let mut writer = store.lock_writer();
        for index in 0..MAX_NEW_KEY_COUNT as u64 / 4 {
            writer.insert_key(crate::IndexKey(index.reverse_bits()), index);
        }
        drop(writer);

        assert!(store.compute_remaining_fraction(Instant::now()) < 0.76);
    }

    #[test]
    fn one_step_takes_the_whole_backlog_only_while_pacing_is_suspended_or_room_is_awaited() {
        let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::new());
        let store = Store::open(directory.path(), disk.clone(), DEFAULT_SEGMENT_BYTES).unwrap();
        for _ in 0..3 {
            store.lock_writer().append_body(BodyLog::Messages, &[&vec![0; STEP_BYTES as usize]]);
        }
        store.flush().unwrap();

        let suspension = disk.suspend_pacing();
        assert_eq!(store.compute_kept_bytes(0..LOG_COUNT, STEP_BYTES), 0);
        drop(suspension);
        assert!(store.compute_kept_bytes(0..LOG_COUNT, STEP_BYTES) >= 2 * STEP_BYTES);
        disk.get_budget().set_usage(85, 100);
        assert!(!disk.get_budget().has_room(WriteClass::Bulk, 1));
        assert_eq!(store.compute_kept_bytes(0..LOG_COUNT, STEP_BYTES), 0);
    }
}
