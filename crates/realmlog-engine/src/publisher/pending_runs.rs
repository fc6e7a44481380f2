//! The governed commits that wait for publication, and when they are due.
//!
//! A signature, a frame and a socket write cost about the same for one tick's commits as for three,
//! at both ends. A paced node therefore holds commits, unless their events are already late.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_core::{AppliedCommit, ChangeCursor, RealmHead};
use realmlog_protocol::RealmId;

use super::runs::{count_events, estimate_bytes};
use super::{Audience, CommitRun};

/// Publications are three ticks apart, and the half absorbs their jitter. A commit after a longer
/// pause is not held.
const PUBLICATION_INTERVALS: f64 = 2.5;
/// No commit is held beyond this time after the admission of one of its events. With a tick before
/// the admission, the link and the member's ticks, a delivery then takes about 200 ms at most.
const MAX_EVENT_AGE: Duration = Duration::from_millis(90);
/// A publication of either size gains little from growing.
const FULL_PUBLICATION_BYTES: usize = 256 << 10;
const FULL_PUBLICATION_DELIVERIES: usize = 4_096;

/// The unpublished commits of one realm.
pub(super) struct PendingRun {
    pub head: RealmHead,
    pub commits: Vec<Arc<AppliedCommit>>,
    pub audience: Arc<Audience>,
    /// Whether the run is due at once, without the others.
    is_urgent: bool,
}

impl PendingRun {
    fn count_deliveries(&self) -> usize {
        count_events(&self.commits) * self.audience.organizations.len()
    }
}

/// Describes the runs that were not urgent since all were last published.
struct HeldRuns {
    deadline: Instant,
    byte_count: usize,
    delivery_count: usize,
}

#[derive(Default)]
pub(super) struct PendingRuns {
    by_realm: HashMap<RealmId, PendingRun>,
    held: Option<HeldRuns>,
    /// When the held runs were last taken.
    published_at: Option<Instant>,
    has_urgent_run: bool,
    /// The governed ledger's cursor after the last run.
    pub cursor: ChangeCursor,
}

impl PendingRuns {
    pub fn is_empty(&self) -> bool {
        self.by_realm.is_empty()
    }

    /// `run` must have a commit.
    pub fn add_run(
        &mut self,
        CommitRun { head, commits }: CommitRun<'_>,
        audience: Arc<Audience>,
        is_urgent: bool,
        now: Instant,
    ) {
        self.has_urgent_run |= is_urgent;
        if !is_urgent {
            let deadline = now + MAX_EVENT_AGE.saturating_sub(compute_max_age(commits));
            let first = HeldRuns { deadline, byte_count: 0, delivery_count: 0 };
            let held = self.held.get_or_insert(first);
            held.deadline = held.deadline.min(deadline);
            held.byte_count += estimate_bytes(commits);
            held.delivery_count += count_events(commits) * audience.organizations.len();
        }
        match self.by_realm.entry(head.realm) {
            Entry::Vacant(entry) => {
                entry.insert(PendingRun {
                    head: *head,
                    commits: commits.to_vec(),
                    audience,
                    is_urgent,
                });
            }
            Entry::Occupied(entry) => {
                let run = entry.into_mut();
                if run.head.number + 1 != commits[0].commit.get_header().number {
                    run.commits.clear();
                }
                run.commits.extend_from_slice(commits);
                (run.head, run.audience) = (*head, audience);
                run.is_urgent |= is_urgent;
            }
        }
    }

    pub fn count_due_deliveries(&self, tick_interval: Option<Duration>, now: Instant) -> usize {
        let are_all_due = self.are_all_due(tick_interval, now);
        if !are_all_due && !self.has_urgent_run {
            return 0;
        }
        let runs = self.by_realm.values().filter(|run| are_all_due || run.is_urgent);
        runs.map(PendingRun::count_deliveries).sum()
    }

    pub fn take_due_runs(
        &mut self,
        tick_interval: Option<Duration>,
        now: Instant,
    ) -> Vec<PendingRun> {
        let has_urgent_run = std::mem::take(&mut self.has_urgent_run);
        if self.are_all_due(tick_interval, now) {
            (self.held, self.published_at) = (None, Some(now));
            let runs = Vec::from_iter(self.by_realm.drain().map(|(_, run)| run));
            // Draining takes time in proportion to the capacity.
            self.by_realm.shrink_to(4 * runs.len().max(16));
            runs
        } else if has_urgent_run {
            self.by_realm.extract_if(|_, run| run.is_urgent).map(|(_, run)| run).collect()
        } else {
            Vec::new()
        }
    }

    fn are_all_due(&self, tick_interval: Option<Duration>, now: Instant) -> bool {
        let Some((held, interval)) = self.held.as_ref().zip(tick_interval) else {
            return self.held.is_some();
        };
        self.published_at.is_none_or(|time| now >= time + interval.mul_f64(PUBLICATION_INTERVALS))
            || now + interval > held.deadline
            || held.byte_count >= FULL_PUBLICATION_BYTES
            || held.delivery_count >= FULL_PUBLICATION_DELIVERIES
    }
}

/// Returns the longest time from an admission to its commit. An admission's time is its signer's
/// claim, which can shorten the hold but not extend it beyond [`PUBLICATION_INTERVALS`].
fn compute_max_age(commits: &[Arc<AppliedCommit>]) -> Duration {
    let ages_ms = commits.iter().flat_map(|applied| {
        let (timestamp, entries) =
            (applied.commit.get_header().timestamp, applied.commit.get_entries());
        entries.iter().map(move |entry| timestamp.saturating_sub(entry.get_entry().admission.time))
    });
    Duration::from_millis(ages_ms.max().unwrap_or(0))
}
