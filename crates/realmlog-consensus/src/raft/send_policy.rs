//! Decides how long the leader may hold back append requests for one follower.
//!
//! A message costs the follower a wake-up, and entries also an fsync, whatever their size. So under
//! load a commit index waits for the next entries, and a follower that the quorum does not need, a
//! standby, gets its entries in batches. An idle leader defers nothing.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Entries that follow one another within this time count as load.
const MAX_BUSY_INTERVAL: Duration = Duration::from_millis(80);
/// The longest deferral.
const MAX_DELAY: Duration = Duration::from_millis(200);
/// A standby gets its entries at once if one stays uncommitted for this many mean commit latencies.
const HEDGE_FACTOR: u32 = 3;
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct SendPolicy {
    last_entries_at: Option<Instant>,
    is_busy: bool,
    is_standby: bool,
    deferred_since: Option<Instant>,
    /// The last index and the time of each request whose entries are not committed.
    uncommitted: VecDeque<(u64, Instant)>,
    mean_commit_latency: Duration,
}

impl SendPolicy {
    /// Records a request with entries through `last_index`, and returns whether it may wait.
    pub fn record_entries(&mut self, last_index: u64, now: Instant) -> bool {
        let interval = self.last_entries_at.replace(now).map_or(MAX_DELAY, |time| now - time);
        self.is_busy = interval < MAX_BUSY_INTERVAL;
        self.uncommitted.push_back((last_index, now));
        // Sending with the last round before the deadline saves the leader a wake-up.
        let is_last_round =
            self.deferred_since.is_some_and(|time| now + interval >= time + MAX_DELAY);
        self.is_busy_standby() && !is_last_round
    }

    pub fn is_busy_standby(&self) -> bool {
        self.is_busy && self.is_standby
    }

    /// Records a request's commit index, and returns whether that may wait. A follower becomes a
    /// standby when an entry commits without its acknowledgement.
    pub fn record_commit(
        &mut self,
        commit_index: u64,
        is_acknowledged: bool,
        now: Instant,
    ) -> bool {
        while let Some((_, appended_at)) =
            self.uncommitted.pop_front_if(|(index, _)| *index <= commit_index)
        {
            self.mean_commit_latency =
                (self.mean_commit_latency * 7 + (now - appended_at).min(MAX_HEDGE_DELAY)) / 8;
            self.is_standby |= !is_acknowledged;
        }
        self.is_busy
    }

    pub fn record_deferral(&mut self, now: Instant) {
        self.deferred_since.get_or_insert(now);
    }

    /// Records that nothing is deferred any more. A late commit ends a standby's role.
    pub fn record_send(&mut self, now: Instant) {
        self.is_standby &= self.get_hedge_deadline().is_none_or(|deadline| now < deadline);
        self.deferred_since = None;
    }

    /// Returns when the deferred request must be sent.
    pub fn get_deadline(&self) -> Option<Instant> {
        let deadline = self.deferred_since? + MAX_DELAY;
        Some(self.get_hedge_deadline().map_or(deadline, |hedge| hedge.min(deadline)))
    }

    fn get_hedge_deadline(&self) -> Option<Instant> {
        let (_, appended_at) = self.uncommitted.front().filter(|_| self.is_standby)?;
        Some(*appended_at + (self.mean_commit_latency * HEDGE_FACTOR).min(MAX_HEDGE_DELAY))
    }
}

/// Call it before [`SendPolicy::record_commit`]. If that makes any follower a standby, the standbys
/// that have acknowledged the commit replace it. Otherwise the next commit would wait for hedging.
/// `select_follower` returns a link's policy, and whether its follower has acknowledged the commit.
pub(super) fn promote_standbys<Link>(
    links: &mut [Link],
    select_follower: impl Fn(&mut Link) -> (&mut SendPolicy, bool),
) {
    let mut followers = links.iter_mut().map(&select_follower);
    if followers.any(|(policy, is_acknowledged)| !policy.is_standby && !is_acknowledged) {
        for (policy, is_acknowledged) in links.iter_mut().map(&select_follower) {
            policy.is_standby &= !is_acknowledged;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Returns a standby with the entry 2 deferred at the returned time.
    fn create_standby() -> (SendPolicy, Instant) {
        let (mut policy, start) = (SendPolicy::default(), Instant::now());
        assert!(!policy.record_entries(1, start));
        let now = start + MILLISECOND;
        assert!(!policy.record_commit(1, false, now));
        assert!(policy.record_entries(2, now));
        policy.record_deferral(now);
        (policy, now)
    }

    #[test]
    fn standby_waits_only_while_commits_are_timely_and_frequent() {
        let (mut policy, now) = create_standby();
        assert!(policy.record_commit(2, false, now + MILLISECOND));
        assert_eq!(policy.get_deadline(), Some(now + MAX_DELAY));
        assert!(!policy.record_entries(3, now + MAX_DELAY));
    }

    #[test]
    fn standby_gets_its_entries_with_the_last_round_before_the_deadline() {
        let (mut policy, start) = create_standby();
        let interval = 30 * MILLISECOND;
        let may_wait = |round: &u32| {
            let (index, now) = (2 + u64::from(*round), start + interval * *round);
            policy.record_commit(index - 1, false, now);
            policy.record_entries(index, now)
        };
        assert_eq!((1..20).take_while(may_wait).count(), 5);
    }

    #[test]
    fn standby_that_acknowledges_first_replaces_the_quorums_follower() {
        for (acknowledgements, expected_deferrals) in [
            ([false, true], [true, false]),
            ([true, false], [false, true]),
            ([true, true], [false, true]),
        ] {
            let (mut standby, now) = create_standby();
            standby.record_send(now);
            let mut active = SendPolicy::default();
            active.record_entries(2, now);
            let mut links = [(active, acknowledgements[0]), (standby, acknowledgements[1])];
            promote_standbys(&mut links, |(policy, is_acknowledged)| (policy, *is_acknowledged));
            let deferrals = links.map(|(mut policy, is_acknowledged)| {
                policy.record_commit(2, is_acknowledged, now);
                policy.record_entries(3, now)
            });
            assert_eq!(deferrals, expected_deferrals, "acknowledgements {acknowledgements:?}");
        }
    }

    #[test]
    fn late_commit_returns_a_standby_to_the_quorum() {
        let (mut policy, now) = create_standby();
        let deadline = policy.get_deadline().unwrap();
        assert!(deadline <= now + MAX_HEDGE_DELAY);
        policy.record_send(deadline);
        assert!(!policy.record_entries(3, deadline));
    }
}
