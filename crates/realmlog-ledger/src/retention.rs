//! Decides when a message expires, by a policy and a clock that the ledger's owner supplies.
//!
//! Reads hide a message from that time. Most bodies then leave the files as a prefix of the message
//! log. [`late_bodies`] erases those that were stored long after their commit.

mod late_bodies;

use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use realmlog_protocol::{Event, Timestamp};
use realmlog_store::{BodyLog, StoreError};

use self::late_bodies::LateBodyScan;
use crate::commit_record::select_body_log;
use crate::content::Content;
use crate::ledger::{Ledger, Shared};

/// A clock that is further behind the newest commit, or that commit's timestamp, is wrong.
const CLOCK_TOLERANCE_MS: u64 = 5_000;
/// Bounds how long ages are kept in memory only, where a restart resets them.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(3_600);

/// Returns bounds on the present Unix time in milliseconds, or `None` if none can be trusted now.
/// It must not block.
pub type RetentionClock = Box<dyn Fn() -> Option<RangeInclusive<u64>> + Send + Sync>;

/// A message expires `period_ms` after the later of its commit and `start_time`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RetentionPolicy {
    /// `None` keeps all messages.
    pub period_ms: Option<u64>,
    /// When the organization turned retention on.
    pub start_time: Timestamp,
    /// The shortest period that any of its nodes has had. It explains bodies that are erased.
    pub min_period_ms: Option<u64>,
    /// The owner vouches for the policy only until this time, at which expiry stops.
    pub max_time: Timestamp,
}

impl RetentionPolicy {
    /// Returns a policy that has always had `period`.
    pub fn from_period(period: Duration) -> Self {
        let period_ms = Some(u64::try_from(period.as_millis()).unwrap_or(u64::MAX));
        Self { period_ms, start_time: 0, min_period_ms: period_ms, max_time: Timestamp::MAX }
    }

    /// Returns the policy with the same period, under which nothing expires.
    pub fn suspend(self) -> Self {
        Self { start_time: Timestamp::MAX, max_time: 0, ..self }
    }

    /// Returns whether this is a result of [`Self::suspend`].
    pub fn is_suspended(self) -> bool {
        self.start_time == Timestamp::MAX
    }

    /// Returns the commit time before which messages have expired at `now`.
    pub fn compute_cutoff(self, now: Timestamp) -> Timestamp {
        let now = now.min(self.max_time);
        let cutoff =
            self.period_ms.map_or(0, |period| now.saturating_add(1).saturating_sub(period));
        if cutoff > self.start_time { cutoff } else { 0 }
    }
}

/// What outlives a ledger's content.
pub(crate) struct Retention {
    clock: OnceLock<RetentionClock>,
    policy: Mutex<RetentionPolicy>,
}

impl Retention {
    /// Nothing expires until the owner has set the policy's start.
    pub fn new(period: Option<Duration>) -> Self {
        let policy = period.map(RetentionPolicy::from_period).unwrap_or_default();
        Self { clock: OnceLock::new(), policy: policy.suspend().into() }
    }
}

/// Commit times that the maintenance thread computes for readers.
#[derive(Default)]
pub(crate) struct ExpiryCutoffs {
    /// Earlier messages have expired.
    expired: AtomicU64,
    /// Earlier messages may have been erased under another policy, also at a sibling.
    erasable: AtomicU64,
}

impl ExpiryCutoffs {
    pub fn is_expired(&self, event: &Event, commit_time: Timestamp) -> bool {
        commit_time < self.expired.load(Ordering::Relaxed) && is_message(event)
    }

    pub fn may_be_erased(&self, event: &Event, commit_time: Timestamp) -> bool {
        commit_time < self.erasable.load(Ordering::Relaxed) && is_message(event)
    }
}

fn is_message(event: &Event) -> bool {
    event.body.is_some() && select_body_log(event) == BodyLog::Messages
}

/// What the maintenance thread keeps between passes.
#[derive(Default)]
pub(crate) struct ExpiryProgress {
    /// The first of the consecutive passes whose clock was behind the newest commit.
    behind_since: Option<Instant>,
    late_bodies: LateBodyScan,
}

impl Ledger {
    /// Without a clock nothing expires, because the node's own may be wrong. Only the first call has an effect.
    pub fn set_retention_clock(&self, clock: RetentionClock) {
        self.shared.retention.clock.get_or_init(|| clock);
    }

    /// Returns the lower bound of the retention clock, by which messages expire.
    pub fn read_retention_time(&self) -> Option<u64> {
        self.shared.retention.clock.get()?().map(|bounds| *bounds.start())
    }

    /// Replaces the policy, under which nothing expires at first. Reads follow it at once.
    pub fn set_retention_policy(&self, policy: RetentionPolicy) {
        *self.shared.retention.policy.lock() = policy;
        self.shared.update_expiry_cutoffs(&self.shared.lock_content());
    }

    /// Returns the last argument of [`Self::set_retention_policy`].
    pub fn get_retention_policy(&self) -> RetentionPolicy {
        *self.shared.retention.policy.lock()
    }

    /// Returns whether the ledger has a period, under which nothing expires yet.
    pub fn is_retention_start_pending(&self) -> bool {
        let policy = self.get_retention_policy();
        policy.period_ms.is_some() && policy.is_suspended()
    }

    /// Returns the policy's period.
    pub fn get_message_retention(&self) -> Option<Duration> {
        self.get_retention_policy().period_ms.map(Duration::from_millis)
    }

    /// Returns the commit time before which messages have expired.
    pub fn get_expiry_cutoff(&self) -> Timestamp {
        self.shared.lock_content().expiry_cutoffs.expired.load(Ordering::Relaxed)
    }
}

impl Shared {
    pub fn update_expiry_cutoffs(&self, content: &Content) {
        let policy = self.retention.policy.lock();
        if let Some(min_period_ms) = policy.min_period_ms
            && let Some(now) = self.retention.clock.get().and_then(|clock| clock())
        {
            let ExpiryCutoffs { expired, erasable } = &content.expiry_cutoffs;
            let shortest = RetentionPolicy::from_period(Duration::from_millis(min_period_ms));
            erasable.fetch_max(shortest.compute_cutoff(*now.start()), Ordering::Relaxed);
            expired.store(policy.compute_cutoff(*now.start()), Ordering::Relaxed);
        }
    }

    pub fn expire_bodies(
        &self,
        content: &Content,
        progress: &mut ExpiryProgress,
    ) -> Result<(), StoreError> {
        let policy = *self.retention.policy.lock();
        let Some(period_ms) = policy.period_ms else { return Ok(()) };
        let Some(now) = self.retention.clock.get().and_then(|clock| clock()) else { return Ok(()) };
        let cutoff = policy.compute_cutoff(*now.start());
        // Readers must know `cutoff` before it removes a body, however long ago this pass began.
        content.expiry_cutoffs.erasable.fetch_max(cutoff, Ordering::Relaxed);
        let newest_commit_time = content
            .changes
            .lock()
            .list_heads_after(0)
            .map(|head| head.timestamp)
            .max()
            .unwrap_or(0);
        // Bodies that are noted by a slow clock would expire early once it is corrected.
        let is_clock_trusted = if now.end().saturating_add(CLOCK_TOLERANCE_MS) >= newest_commit_time
        {
            progress.behind_since = None;
            true
        } else {
            progress.behind_since.get_or_insert_with(Instant::now).elapsed()
                >= Duration::from_millis(period_ms).min(MAX_POSTPONEMENT)
        };
        // Ages from before the policy's start remove nothing during its first period.
        let min_time = if cutoff == 0 { 0 } else { policy.max_time.min(*now.start()) };
        content.store.expire_message_bodies(
            min_time..=*now.end(),
            is_clock_trusted.then_some(newest_commit_time),
            period_ms,
        )?;
        progress.late_bodies.erase_expired_bodies(content, cutoff, period_ms)
    }
}
