//! Removes message bodies by a clock that the ledger's owner supplies.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use realmlog_store::StoreError;

use crate::content::Content;
use crate::ledger::{Ledger, Shared};

/// A clock that is further behind the newest commit, or that commit's timestamp, is wrong.
const CLOCK_TOLERANCE_MS: u64 = 5_000;
/// Bounds how long ages are kept in memory only, where a restart resets them.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(3_600);

/// Returns bounds on the present Unix time in milliseconds, or `None` if none can be trusted now.
/// It must not block.
pub type RetentionClock = Box<dyn Fn() -> Option<RangeInclusive<u64>> + Send + Sync>;

impl Ledger {
    /// Sets the clock of [`crate::LedgerOptions::message_retention`]. Without one nothing expires,
    /// because the node's own clock may be wrong. Only the first call has an effect.
    pub fn set_retention_clock(&self, clock: RetentionClock) {
        self.shared.retention_clock.get_or_init(|| clock);
    }

    /// Returns the lower bound of the retention clock, by which messages expire.
    pub fn read_retention_time(&self) -> Option<u64> {
        self.shared.retention_clock.get()?().map(|bounds| *bounds.start())
    }
}

impl Shared {
    /// Hides the remote messages past retention, which a cache can hold after their source has erased them.
    pub fn expire_remote_bodies(&self, content: &Content) {
        if let Some(retention) = self.options.message_retention
            && content.remote.source.get().is_some()
            && let Some(now) = self.retention_clock.get().and_then(|clock| clock())
        {
            let time = (u128::from(*now.start()) + 1).saturating_sub(retention.as_millis());
            content.remote.first_unexpired_time.store(time as u64, Ordering::Relaxed);
        }
    }

    /// `behind_since` is the first of the consecutive calls whose clock was behind the newest commit.
    pub fn expire_bodies(
        &self,
        content: &Content,
        behind_since: &mut Option<Instant>,
    ) -> Result<(), StoreError> {
        let Some(retention) = self.options.message_retention else { return Ok(()) };
        let Some(now) = self.retention_clock.get().and_then(|clock| clock()) else { return Ok(()) };
        let retention_ms = u64::try_from(retention.as_millis()).unwrap_or(u64::MAX);
        let newest_commit_time = content
            .changes
            .lock()
            .list_heads_after(0)
            .map(|head| head.timestamp)
            .max()
            .unwrap_or(0);
        // Bodies that are noted by a slow clock would expire early once it is corrected.
        if now.end().saturating_add(CLOCK_TOLERANCE_MS) >= newest_commit_time {
            *behind_since = None;
        } else if behind_since.get_or_insert_with(Instant::now).elapsed()
            < retention.min(MAX_POSTPONEMENT)
        {
            return content.store.expire_message_bodies(now, None, retention_ms);
        }
        content.store.expire_message_bodies(now, Some(newest_commit_time), retention_ms)
    }
}
