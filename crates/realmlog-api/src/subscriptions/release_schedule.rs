//! Decides when the hub releases commits.
//!
//! A release costs a barrier, an fsync and a write to each socket, whatever it holds. A busy node
//! therefore spaces its releases. Its mirror gets a batch on every second tick, so the own station's
//! commits, which have no network ahead of them, share that batch's release. See
//! `journal/subscriber-cost.md`.

use std::time::{Duration, Instant};

use realmlog_engine::pacer::Pacer;
use realmlog_ledger::LedgerKind;

/// The pause after a release for each stream that it woke. With many subscribers, this lets events
/// share a socket write and leaves CPU time for commits.
const PAUSE_PER_WOKEN_STREAM: Duration = Duration::from_micros(5);
/// A release pauses this much longer for each stream that is catching up, which the woken streams would
/// otherwise leave no time.
const PAUSE_PER_LATE_STREAM: Duration = Duration::from_micros(100);
/// Bounds that longer pause, since a few woken streams take little time.
const MAX_LATE_PAUSE_PER_WOKEN_STREAM: Duration = Duration::from_micros(25);
/// A node is busy if it applies more than one realm's commits per this time.
const COST_PER_CHANGED_REALM: Duration = Duration::from_millis(2);
/// Just under a busy leader's tick, so that each tick's commits share one release.
const MAX_RELEASE_INTERVAL: Duration = Duration::from_millis(28);
/// How long after a mirror's batch a busy node expects the next one. It exceeds two ticks.
const MAX_MIRROR_INTERVAL: Duration = Duration::from_millis(70);

pub(super) struct ReleaseSchedule {
    pacer: Pacer,
    /// How often any realm has got commits since the last release.
    change_count: usize,
    /// Whether `pacer` has delayed the next release.
    is_busy: bool,
    /// No release starts before this time.
    pause_end: Instant,
    mirror_batch_at: Option<Instant>,
    /// When the unreleased commits are due, without the pause.
    due_time: Option<Instant>,
}

impl Default for ReleaseSchedule {
    fn default() -> Self {
        Self {
            pacer: Pacer::new(COST_PER_CHANGED_REALM, MAX_RELEASE_INTERVAL),
            change_count: 0,
            is_busy: false,
            pause_end: Instant::now(),
            mirror_batch_at: None,
            due_time: None,
        }
    }
}

impl ReleaseSchedule {
    /// Records a batch of `run_count` runs, after which a subscribed realm has unreleased commits
    /// if `has_change`. Returns whether the next release has become due earlier.
    pub fn record_batch(
        &mut self,
        kind: LedgerKind,
        run_count: usize,
        has_change: bool,
        now: Instant,
    ) -> bool {
        self.change_count += run_count;
        let time = match (kind, self.mirror_batch_at) {
            (LedgerKind::Mirror, _) => *self.mirror_batch_at.insert(now),
            (_, Some(time)) if self.is_busy => now.max(time + MAX_MIRROR_INTERVAL),
            _ => now,
        };
        let is_earlier = has_change && self.due_time.is_none_or(|due_time| time < due_time);
        if is_earlier {
            self.due_time = Some(time);
        }
        is_earlier
    }

    /// Returns when the next release starts, or `None` if nothing waits for one.
    pub fn get_due_time(&self, has_revocation: bool) -> Option<Instant> {
        let due_time = if has_revocation { self.pause_end } else { self.due_time? };
        Some(due_time.max(self.pause_end))
    }

    /// Call it before taking the changed realms.
    pub fn start_release(&mut self, now: Instant) {
        self.pacer.charge_batch(now, std::mem::take(&mut self.change_count));
        let delay = self.pacer.compute_delay(now);
        (self.is_busy, self.pause_end, self.due_time) = (!delay.is_zero(), now + delay, None);
    }

    pub fn finish_release(&mut self, woken_count: u32, late_count: u32, now: Instant) {
        let late_pause =
            (PAUSE_PER_LATE_STREAM * late_count).min(MAX_LATE_PAUSE_PER_WOKEN_STREAM * woken_count);
        self.pause_end =
            self.pause_end.max(now + PAUSE_PER_WOKEN_STREAM * woken_count + late_pause);
    }
}

#[cfg(test)]
mod tests {
    use LedgerKind::{Governed, Mirror};

    use super::*;

    const TICK_INTERVAL: Duration = Duration::from_millis(25);

    /// Returns a schedule whose last release followed a batch of `kind` at the returned time.
    fn create_schedule(kind: LedgerKind, run_count: usize) -> (ReleaseSchedule, Instant) {
        let mut schedule = ReleaseSchedule::default();
        let now = Instant::now();
        assert!(schedule.record_batch(kind, run_count, true, now));
        assert_eq!(schedule.get_due_time(false), Some(now));
        schedule.start_release(now);
        schedule.finish_release(0, 0, now);
        assert_eq!(schedule.get_due_time(false), None);
        (schedule, now)
    }

    #[test]
    fn late_streams_lengthen_the_pause_only_as_far_as_woken_streams_compete() {
        for (woken_count, late_count, expected_ms) in
            [(0, 4_000, 0), (4_000, 10, 21), (2_000, 2_000, 60)]
        {
            let (mut schedule, start) = create_schedule(Mirror, 1);
            schedule.finish_release(woken_count, late_count, start);
            assert_eq!(
                schedule.get_due_time(true),
                Some(start + Duration::from_millis(expected_ms))
            );
        }
    }

    #[test]
    fn idle_node_releases_a_governed_commit_at_once() {
        let (mut schedule, start) = create_schedule(Mirror, 1);
        assert!(schedule.record_batch(Governed, 1, true, start));
        assert_eq!(schedule.get_due_time(false), Some(start));
    }

    #[test]
    fn busy_node_releases_governed_commits_with_the_next_mirror_batch() {
        let (mut schedule, start) = create_schedule(Mirror, 100);
        assert!(!schedule.record_batch(Governed, 1, false, start));
        assert!(schedule.record_batch(Governed, 1, true, start + TICK_INTERVAL));
        assert_eq!(schedule.get_due_time(false), Some(start + MAX_MIRROR_INTERVAL));
        assert_eq!(schedule.get_due_time(true), Some(start + MAX_RELEASE_INTERVAL));

        assert!(schedule.record_batch(Mirror, 1, true, start + 2 * TICK_INTERVAL));
        assert_eq!(schedule.get_due_time(false), Some(start + 2 * TICK_INTERVAL));
    }

    #[test]
    fn busy_node_without_mirror_batches_waits_only_for_the_pause() {
        let (mut schedule, start) = create_schedule(Governed, 100);
        assert!(schedule.record_batch(Governed, 1, true, start + TICK_INTERVAL));
        assert_eq!(schedule.get_due_time(false), Some(start + MAX_RELEASE_INTERVAL));

        schedule.finish_release(10_000, 0, start);
        assert_eq!(schedule.get_due_time(true), Some(start + 10_000 * PAUSE_PER_WOKEN_STREAM));
    }
}
