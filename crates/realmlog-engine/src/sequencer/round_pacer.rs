//! Decides when a paced station starts a Raft round. See `journal/sequencer.md`.
//!
//! A round costs fsyncs on a majority whatever it holds, so on a slow disk a small one skips the
//! tick after the previous round, unless an entry has no time to spare.

use std::time::{Duration, Instant};

use super::{ReadyJobs, TickState, estimate_job_bytes};

const TICKS_PER_ROUND: usize = 2;
/// A disk is slow while the mean latency of its fsyncs exceeds this.
const MAX_FAST_SYNC_LATENCY: Duration = Duration::from_millis(2);
/// It counts as slow for this much longer, because fewer rounds can be what has made it fast again.
const SLOW_DISK_DURATION: Duration = Duration::from_secs(60);
/// A round's fixed cost is small beside this many bytes, about 32 events.
const FULL_ROUND_BYTES: usize = 48 << 10;
/// An entry that arrives this long after its admission has come far, or has been delayed already.
const MAX_ADMISSION_AGE: Duration = Duration::from_millis(45);
/// Such entries start rounds no more often than this.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// Waiting for a faster barrier delays peers' entries less than the tick's timer does.
const MAX_FAST_BARRIER_DURATION: Duration = Duration::from_millis(2);
/// One stalled barrier or fsync counts for no more than this.
const MAX_SAMPLE: Duration = Duration::from_millis(10);

fn add_sample(mean: &mut Duration, sample: Duration) {
    *mean = (*mean * 15 + sample.min(MAX_SAMPLE)) / 16;
}

#[derive(Default)]
pub(super) struct RoundPacer {
    is_paced: bool,
    /// The ticks that must start before the next small round.
    remaining_tick_count: usize,
    last_round_time: Option<Instant>,
    mean_barrier_duration: Duration,
    mean_sync_latency: Duration,
    slow_disk_end_time: Option<Instant>,
}

impl RoundPacer {
    pub fn record_tick(&mut self, tick: TickState) {
        self.is_paced = tick != TickState::Unpaced;
        self.remaining_tick_count = match tick {
            TickState::Unpaced => 0,
            TickState::Started => self.remaining_tick_count.saturating_sub(1),
            TickState::Open | TickState::Closed => self.remaining_tick_count,
        };
    }

    pub fn record_round(&mut self, now: Instant) {
        let skips_tick = self.is_paced && self.slow_disk_end_time.is_some_and(|time| now < time);
        self.remaining_tick_count = if skips_tick { TICKS_PER_ROUND } else { 0 };
        self.last_round_time = Some(now);
    }

    /// Returns whether a round may start however little it holds.
    pub fn is_round_due(&self) -> bool {
        self.remaining_tick_count == 0
    }

    pub fn may_propose(&self, jobs: &ReadyJobs, now: Instant) -> bool {
        self.is_round_due()
            || (jobs.max_admission_age >= MAX_ADMISSION_AGE
                && self.last_round_time.is_none_or(|time| now - time >= MIN_ROUND_INTERVAL))
            || jobs.entries.iter().any(|job| job.slot.is_urgent())
            || estimate_job_bytes(&jobs.entries) + estimate_job_bytes(&jobs.lookups)
                >= FULL_ROUND_BYTES
    }

    pub fn record_barrier(&mut self, duration: Duration) {
        add_sample(&mut self.mean_barrier_duration, duration);
    }

    pub fn record_sync_latency(&mut self, latency: Duration, now: Instant) {
        add_sample(&mut self.mean_sync_latency, latency);
        if self.mean_sync_latency > MAX_FAST_SYNC_LATENCY {
            self.slow_disk_end_time = Some(now + SLOW_DISK_DURATION);
        }
    }

    /// Returns whether a round starts during the barrier. Other organizations' entries need none, and
    /// have crossed a wide-area link that they must cross again. The own organization's entries have
    /// time to spare, and then join the next round.
    pub fn overlaps_barrier(&self) -> bool {
        self.is_paced && self.mean_barrier_duration > MAX_FAST_BARRIER_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_series_of_slow_barriers_counts() {
        let mut pacer = RoundPacer::default();
        pacer.record_tick(TickState::Open);
        pacer.record_barrier(Duration::from_secs(2));
        assert!(!pacer.overlaps_barrier());
        (0..20).for_each(|_| pacer.record_barrier(Duration::from_millis(4)));
        assert!(pacer.overlaps_barrier());
        (0..20).for_each(|_| pacer.record_barrier(Duration::from_micros(300)));
        assert!(!pacer.overlaps_barrier());
    }
}
