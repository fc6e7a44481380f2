//! An erasure can reach a governed ledger before its redaction does: in a snapshot's files, or in the
//! shared archive. Only a ledger that is newer than the erasure can tell that from a lost redaction.

use std::sync::Arc;
use std::time::Instant;

use crate::content::Content;
use crate::ledger::Ledger;

/// Returns whether the ledger has applied everything that was committed before the given time. If not,
/// it starts to find out. It must not block.
pub type CatchUpCheck = Arc<dyn Fn(Instant) -> bool + Send + Sync>;

impl Ledger {
    /// Without a `check`, the ledger counts as current. Only the first call has an effect.
    pub fn set_catch_up_check(&self, check: CatchUpCheck) {
        self.shared.lock_content().catch_up_check.get_or_init(|| check);
    }
}

impl Content {
    /// Call it before looking for the redaction of a body that was erased by `time`.
    pub fn has_caught_up_since(&self, time: Instant) -> bool {
        self.catch_up_check.get().is_none_or(|check| check(time))
    }
}
