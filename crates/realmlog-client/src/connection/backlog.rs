//! Bounds the writes to one station that have started and not ended, and so the client's memory.

use std::time::Duration;

use parking_lot::Mutex;
use realmlog_protocol::{Rejection, require};
use tokio::time::Instant;

const MIN_WRITE_LIMIT: f64 = 4_096.0;
/// The lower bound from a refusal until the backlog is empty, so that a slow station recovers soon.
const MIN_OVERLOADED_WRITE_LIMIT: f64 = 1_024.0;
const MAX_WRITE_LIMIT: f64 = 100_000.0;
const MAX_BACKLOG_BYTES: usize = 256 << 20;
/// The limit approaches the number of writes that end in this time.
const TARGET_DRAIN_SECONDS: f64 = 1.5;
/// The limit halves at most once in this time, so that one stall does not lower it.
const HALF_LIFE: Duration = Duration::from_millis(250);
/// A faster write says little about the rate: its time is mostly the round trip.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(250);

pub(crate) struct Backlog(Mutex<BacklogState>);

struct BacklogState {
    write_count: usize,
    byte_count: usize,
    write_limit: f64,
    min_write_limit: f64,
    last_sample_time: Instant,
}

/// The share of a [`Backlog`] that one call's writes have.
pub(crate) struct Admission<'a> {
    backlog: &'a Backlog,
    write_count: usize,
    byte_count: usize,
    /// The size of the backlog, with these writes, when they were admitted.
    position: usize,
    start_time: Instant,
}

impl Default for Backlog {
    fn default() -> Self {
        let (write_limit, last_sample_time) = (MAX_WRITE_LIMIT, Instant::now());
        Self(Mutex::new(BacklogState {
            write_count: 0,
            byte_count: 0,
            write_limit,
            min_write_limit: MIN_WRITE_LIMIT,
            last_sample_time,
        }))
    }
}

impl Backlog {
    /// Fails if the backlog is full. Writes that change authority are never refused.
    pub fn admit_writes(
        &self,
        write_count: usize,
        byte_count: usize,
        is_content: bool,
    ) -> Result<Admission<'_>, Rejection> {
        let state = &mut *self.0.lock();
        let is_full =
            state.write_count as f64 >= state.write_limit || state.byte_count >= MAX_BACKLOG_BYTES;
        if is_full && is_content {
            state.min_write_limit = MIN_OVERLOADED_WRITE_LIMIT;
        }
        require!(
            !(is_full && is_content),
            Overloaded,
            "{} writes of {} bytes already wait for this station; await some before you start more",
            state.write_count,
            state.byte_count
        );
        state.write_count += write_count;
        state.byte_count += byte_count;
        let (position, start_time) = (state.write_count, Instant::now());
        Ok(Admission { backlog: self, write_count, byte_count, position, start_time })
    }
}

impl Admission<'_> {
    /// Adapts the limit to the rate at which the writes before these have ended.
    pub fn record_commit(self) {
        let (state, now) = (&mut *self.backlog.0.lock(), Instant::now());
        let duration = now - self.start_time;
        let target = match duration < MIN_SAMPLE_DURATION {
            true => MAX_WRITE_LIMIT,
            false => self.position as f64 * TARGET_DRAIN_SECONDS / duration.as_secs_f64(),
        };
        let interval = (now - std::mem::replace(&mut state.last_sample_time, now)).min(HALF_LIFE);
        let decayed_limit = state.write_limit * 0.5_f64.powf(interval.div_duration_f64(HALF_LIFE));
        state.write_limit = target.max(decayed_limit).clamp(state.min_write_limit, MAX_WRITE_LIMIT);
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        let state = &mut *self.backlog.0.lock();
        state.write_count -= self.write_count;
        state.byte_count -= self.byte_count;
        if state.write_count == 0 {
            (state.write_limit, state.min_write_limit) = (MAX_WRITE_LIMIT, MIN_WRITE_LIMIT);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_station_gets_a_small_backlog_only_from_a_caller_that_exceeds_the_limit() {
        let (backlog, mut waiting) = (Backlog::default(), VecDeque::new());
        for (max_count, expected) in [(usize::MAX, 1_000..1_100), (4_096, 4_096..4_097)] {
            // Each step of 10 ms offers 20 writes and commits 5.
            for _ in 0..3_000 {
                tokio::time::advance(Duration::from_millis(10)).await;
                waiting.drain(..waiting.len().min(5)).for_each(Admission::record_commit);
                let offered_count = (max_count - waiting.len()).min(20);
                waiting.extend(
                    (0..offered_count).filter_map(|_| backlog.admit_writes(1, 0, true).ok()),
                );
            }
            assert!(expected.contains(&waiting.len()), "{}", waiting.len());
            waiting.clear();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_under_sustained_overload_drains_within_seconds() {
        let (backlog, mut waiting) = (Backlog::default(), VecDeque::new());
        // Each step of 10 ms offers 250 writes and commits 50.
        for _ in 0..1_000 {
            waiting.extend((0..250).filter_map(|_| backlog.admit_writes(1, 0, true).ok()));
            tokio::time::advance(Duration::from_millis(10)).await;
            waiting.drain(..50).for_each(Admission::record_commit);
        }
        assert!((5_000..15_000).contains(&waiting.len()), "{}", waiting.len());
        waiting.clear();
        let burst =
            Vec::from_iter((0..200_000).filter_map(|_| backlog.admit_writes(1, 0, true).ok()));
        assert_eq!(burst.len(), 100_000);
        assert!(backlog.admit_writes(1, 0, false).is_ok());
    }
}
