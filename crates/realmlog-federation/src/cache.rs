//! Bounded caches.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::quality::RandomState;
use parking_lot::Mutex;
pub(crate) use realmlog_engine::cache::GenerationalCache;

const USE_COUNT_CAPACITY: usize = 100_000;

/// Counts the uses of recent keys, which it stores as keyed 64-bit hashes.
#[derive(Default)]
pub(crate) struct UseCounts {
    hasher: RandomState,
    counts: Mutex<GenerationalCache<u64, u64, USE_COUNT_CAPACITY>>,
}

impl UseCounts {
    /// Adds one use of `key`, and returns its count.
    pub fn record_use(&self, key: impl Hash) -> u64 {
        let (fingerprint, mut counts) = (self.hasher.hash_one(key), self.counts.lock());
        let count = counts.get(&fingerprint).map_or(0, |count| *count) + 1;
        counts.insert(fingerprint, count);
        count
    }
}

const FINGERPRINT_SLOTS: usize = 1 << 15;

/// Remembers the keys for which a check has passed, as keyed 64-bit hashes in a direct-mapped
/// table. A lookup takes no lock and reads one word of 256 KiB.
pub(crate) struct FingerprintCache {
    hasher: RandomState,
    slots: Box<[AtomicU64]>,
}

impl Default for FingerprintCache {
    fn default() -> Self {
        Self {
            hasher: RandomState::default(),
            slots: (0..FINGERPRINT_SLOTS).map(|_| AtomicU64::new(0)).collect(),
        }
    }
}

impl FingerprintCache {
    /// Returns true if `check` has recently passed for `key`, and otherwise runs it.
    pub fn check_once(&self, key: impl Hash, check: impl FnOnce() -> bool) -> bool {
        let fingerprint = self.hasher.hash_one(key);
        let slot = &self.slots[fingerprint as usize % FINGERPRINT_SLOTS];
        if slot.load(Ordering::Acquire) == fingerprint {
            return true;
        }
        check().then(|| slot.store(fingerprint, Ordering::Release)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uses_are_counted_per_key() {
        let counts = UseCounts::default();
        assert_eq!([7, 8, 7, 7].map(|key| counts.record_use(key)), [1, 1, 2, 3]);
    }
}
