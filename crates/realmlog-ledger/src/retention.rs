//! Removes message bodies by a clock that the ledger's owner supplies.

use std::ops::RangeInclusive;

use realmlog_store::StoreError;

use crate::content::Content;
use crate::ledger::{Ledger, Shared};

/// Returns bounds on the present Unix time in milliseconds, or `None` if none can be trusted now.
/// It must not block.
pub type RetentionClock = Box<dyn Fn() -> Option<RangeInclusive<u64>> + Send + Sync>;

impl Ledger {
    /// Sets the clock of [`crate::LedgerOptions::message_retention`]. Without one nothing expires,
    /// because the node's own clock may be wrong. Only the first call has an effect.
    pub fn set_retention_clock(&self, clock: RetentionClock) {
        self.shared.retention_clock.get_or_init(|| clock);
    }
}

impl Shared {
    pub fn expire_bodies(&self, content: &Content) -> Result<(), StoreError> {
        let Some(retention) = self.options.message_retention else { return Ok(()) };
        let Some(now) = self.retention_clock.get().and_then(|clock| clock()) else { return Ok(()) };
        let retention_ms = u64::try_from(retention.as_millis()).unwrap_or(u64::MAX);
        content.store.expire_message_bodies(now, retention_ms)
    }
}
