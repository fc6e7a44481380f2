//! Postpones this replica's next election while the current one may be waiting for slow disks.
//!
//! The election timeout is fixed. If a vote takes longer than that to sync, each candidate
//! would start another term before the voters have answered.

use std::time::Duration;

use tokio::time::Instant;

/// The backoff after two consecutive terms without a commit. It doubles with each further one.
const MIN_BACKOFF: Duration = Duration::from_millis(250);
pub(super) const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// A new leader commits after this many consecutive syncs: two votes, and its first entry.
const SYNCS_PER_ELECTION: u32 = 3;

/// The term of the last saved vote, and the end of its backoff.
#[derive(Default)]
pub(super) struct ElectionBackoff(Option<(u64, Instant)>);

impl ElectionBackoff {
    /// Records that a vote of `term` took `sync_duration` to save.
    pub fn record_vote(
        &mut self,
        term: u64,
        committed_term: u64,
        sync_duration: Duration,
        now: Instant,
    ) {
        let backoff = match term.saturating_sub(committed_term).checked_sub(3) {
            None => Duration::ZERO,
            Some(doubling_count) => MIN_BACKOFF * (1 << doubling_count.min(8)),
        };
        let delay = (backoff + sync_duration * SYNCS_PER_ELECTION).min(MAX_BACKOFF);
        let end_time = now + delay.mul_f64(rand::random_range(0.75..=1.0));
        self.0 = Some((term, end_time));
    }

    /// A commit in the term of the last vote ends its backoff.
    pub fn is_active(&self, committed_term: u64, now: Instant) -> bool {
        self.0.is_some_and(|(term, end)| committed_term < term && now < end)
    }
}
