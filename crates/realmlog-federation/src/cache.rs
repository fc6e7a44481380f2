//! Bounded caches.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use foldhash::quality::RandomState;
use parking_lot::Mutex;

/// Holds at least the `CAPACITY` most recently used entries, and at most twice as many.
pub(crate) struct GenerationalCache<K, V, const CAPACITY: usize> {
    current: HashMap<K, V>,
    previous: HashMap<K, V>,
}

impl<K, V, const CAPACITY: usize> Default for GenerationalCache<K, V, CAPACITY> {
    fn default() -> Self {
        Self { current: HashMap::default(), previous: HashMap::default() }
    }
}

impl<K: Copy + Eq + Hash, V, const CAPACITY: usize> GenerationalCache<K, V, CAPACITY> {
    pub fn get(&mut self, key: &K) -> Option<&mut V> {
        if let Some(value) = self.previous.remove(key) {
            self.insert(*key, value);
        }
        self.current.get_mut(key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.current.len() >= CAPACITY {
            self.previous = std::mem::take(&mut self.current);
        }
        self.previous.remove(&key);
        self.current.insert(key, value);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.current.remove(key).or_else(|| self.previous.remove(key))
    }
}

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

    #[test]
    fn used_entries_stay_and_the_size_is_bounded() {
        let mut cache = GenerationalCache::<u32, u32, 4>::default();
        for key in 0..100 {
            cache.insert(key, key);
            assert_eq!(cache.get(&0), Some(&mut 0));
            assert!(cache.current.len() + cache.previous.len() <= 8);
        }
        assert_eq!(cache.get(&1), None);
    }
}
