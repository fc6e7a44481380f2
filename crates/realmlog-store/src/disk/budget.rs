//! The disk space that a node may use, and how much of it is in use.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

use super::Disk;

/// What a node does at its present disk use. Each level includes the measures of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BudgetLevel {
    /// Nothing is released.
    Ample,
    /// The governed ledger releases archived history.
    Release,
    /// The mirror releases history.
    Short,
    /// The operator is warned.
    Warning,
    /// Content is refused. The rest of the budget is for revocations, checkpoints and releases.
    Exhausted,
}

/// [`BudgetLevel::Exhausted`] leaves a tenth of the budget, up to this.
const MAX_HEADROOM_BYTES: u64 = 2 << 30;

/// The last measurement of a node's files. Without one, the level is [`BudgetLevel::Ample`].
#[derive(Debug, Default)]
pub struct DiskBudget {
    limit_bytes: AtomicU64,
    used_bytes: AtomicU64,
    is_shortage_injected: AtomicBool,
}

impl DiskBudget {
    /// Stores a measurement.
    pub fn set_usage(&self, used_bytes: u64, limit_bytes: u64) {
        self.used_bytes.store(used_bytes, Ordering::Relaxed);
        self.limit_bytes.store(limit_bytes, Ordering::Relaxed);
    }

    /// Lowers the last measurement by `byte_count`, until the next one replaces it.
    pub fn subtract_usage(&self, byte_count: u64) {
        let subtract = |used_bytes: u64| used_bytes.saturating_sub(byte_count);
        self.used_bytes.update(Ordering::Relaxed, Ordering::Relaxed, subtract);
    }

    /// Returns the bytes that the node may use.
    pub fn get_limit_bytes(&self) -> u64 {
        self.limit_bytes.load(Ordering::Relaxed)
    }

    /// Returns the bytes that the node uses.
    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether half of what [`BudgetLevel::Exhausted`] leaves is used too. Mirrors then stop growing.
    pub fn is_used_up(&self) -> bool {
        let limit_bytes = self.get_limit_bytes();
        self.get_used_bytes() > limit_bytes - (limit_bytes / 10).min(MAX_HEADROOM_BYTES) / 2
    }

    /// Returns the highest level that the use has reached.
    pub fn get_level(&self) -> BudgetLevel {
        let (used_bytes, limit_bytes) = (self.get_used_bytes(), self.get_limit_bytes());
        let tenth = limit_bytes / 10;
        let thresholds = [
            (limit_bytes - tenth.min(MAX_HEADROOM_BYTES), BudgetLevel::Exhausted),
            (8 * tenth, BudgetLevel::Warning),
            (6 * tenth, BudgetLevel::Short),
            (5 * tenth, BudgetLevel::Release),
        ];
        let reached = thresholds.iter().find(|(threshold, _)| used_bytes > *threshold);
        let min_level =
            if self.is_shortage_injected() { BudgetLevel::Short } else { BudgetLevel::Ample };
        reached.map_or(min_level, |(_, level)| min_level.max(*level))
    }

    pub(super) fn inject_shortage(&self, is_short: bool) {
        self.is_shortage_injected.store(is_short, Ordering::Relaxed);
    }

    /// Returns [`super::DiskFaults::is_short`].
    pub fn is_shortage_injected(&self) -> bool {
        self.is_shortage_injected.load(Ordering::Relaxed)
    }
}

impl Disk {
    /// Returns the budget that all clones of this handle share.
    pub fn get_budget(&self) -> &DiskBudget {
        &self.budget
    }
}
