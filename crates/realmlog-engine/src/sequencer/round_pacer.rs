//! Decides when a paced station starts a Raft round. See `journal/sequencer.md`.
//!
//! A round costs fsyncs on a majority whatever it holds, so on a slow disk a small one skips the
//! tick after the previous round, unless an entry has no time to spare. On any disk, a few entries of
//! the own clients wait for a round that other organizations' entries need.

use std::time::{Duration, Instant};

use super::{ReadyJobs, Sender, Slot, TickState, estimate_job_bytes};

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
/// An own client's entry waits for no further tick at this age. It then commits no later than one
/// that crosses a wide-area link and waits for the tick of another station.
const MAX_OWN_ENTRY_AGE: Duration = Duration::from_millis(35);
/// Another round for peers' entries is expected for this long after the last one.
const PEER_ROUND_TIMEOUT: Duration = Duration::from_millis(200);
/// Waiting for a faster barrier delays peers' entries less than the tick's timer does.
const MAX_FAST_BARRIER_DURATION: Duration = Duration::from_millis(2);
/// One stalled barrier or fsync counts for no more than this.
const MAX_SAMPLE: Duration = Duration::from_millis(10);

fn add_sample(mean: &mut Duration, sample: Duration) {
    *mean = (*mean * 15 + sample.min(MAX_SAMPLE)) / 16;
}

fn list_slots(jobs: &ReadyJobs) -> impl Iterator<Item = &Slot> {
    jobs.entries.iter().map(|job| &job.slot).chain(jobs.lookups.iter().map(|job| &job.slot))
}

fn is_from_peer(slot: &Slot) -> bool {
    matches!(slot.get_sender(), Sender::Peer(_))
}

#[derive(Default)]
pub(super) struct RoundPacer {
    /// Whether commands wait for a round, which then delays no entry.
    pub has_commands: bool,
    is_paced: bool,
    /// The ticks that must start before the next small round.
    remaining_tick_count: usize,
    last_round_time: Option<Instant>,
    last_peer_round_time: Option<Instant>,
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
        let skips_tick = self.is_paced && self.is_disk_slow(now);
        self.remaining_tick_count = if skips_tick { TICKS_PER_ROUND } else { 0 };
        self.last_round_time = Some(now);
    }

    /// Like [`Self::record_round`], for a round that orders `jobs`.
    pub fn record_proposal(&mut self, jobs: &ReadyJobs, now: Instant) {
        self.record_round(now);
        if list_slots(jobs).any(is_from_peer) {
            self.last_peer_round_time = Some(now);
        }
    }

    /// Returns whether `jobs` can wait to share a round with the next entries of a peer.
    fn awaits_peer_round(&self, jobs: &ReadyJobs, now: Instant) -> bool {
        self.is_paced
            && !self.has_commands
            && self.last_peer_round_time.is_some_and(|time| now - time < PEER_ROUND_TIMEOUT)
            && list_slots(jobs)
                .all(|slot| !is_from_peer(slot) && slot.get_age(now) < MAX_OWN_ENTRY_AGE)
    }

    fn is_disk_slow(&self, now: Instant) -> bool {
        self.slow_disk_end_time.is_some_and(|time| now < time)
    }

    /// Returns whether the round of a cycle of `byte_count` bytes may replace its read barrier. That
    /// saves two messages and a socket write to each peer, and delays the admissions by the round.
    pub fn may_replace_barrier(&self, byte_count: usize, now: Instant) -> bool {
        self.is_paced && byte_count < FULL_ROUND_BYTES && !self.is_disk_slow(now)
    }

    /// Returns whether a round may start however little it holds.
    pub fn is_round_due(&self) -> bool {
        self.remaining_tick_count == 0
    }

    pub fn may_propose(&self, jobs: &ReadyJobs, now: Instant) -> bool {
        (self.is_round_due() && !self.awaits_peer_round(jobs, now))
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
