//! Indexes that requests build in steps, under one bound in bytes.
//!
//! Evicting an index that a client is still asking for would undo its steps. So only idle indexes are
//! evicted, and the active ones shrink to equal shares.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// An index is idle this long after its last use. It is the clients' default retry timeout.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// While the indexes cannot shrink to the bound, this is the time between attempts.
const BALANCE_INTERVAL: Duration = Duration::from_millis(100);

type SharedIndex<V> = Arc<Mutex<V>>;
/// The evicted slots, and the indexes above their share.
type Reductions<K, V> = (Vec<Slot<V>>, Vec<(K, SharedIndex<V>)>);

pub(super) trait ShrinkableIndex {
    /// Returns the size on the heap.
    fn count_bytes(&self) -> usize;

    /// Drops data toward `max_bytes`, and keeps what a request needs to continue.
    fn shrink_to(&mut self, max_bytes: usize);
}

pub(super) struct IndexCache<K, V> {
    max_bytes: usize,
    state: Mutex<CacheState<K, V>>,
}

struct CacheState<K, V> {
    slots: BTreeMap<K, Slot<V>>,
    byte_count: usize,
    next_balance_time: Instant,
}

struct Slot<V> {
    index: SharedIndex<V>,
    byte_count: usize,
    last_use: Instant,
    /// The share that the index has not shrunk to, because it was locked.
    pending_share: Option<usize>,
}

impl<V> Slot<V> {
    fn use_index(&mut self) -> SharedIndex<V> {
        self.last_use = Instant::now();
        self.index.clone()
    }
}

impl<K: Clone + Ord, V: ShrinkableIndex> IndexCache<K, V> {
    const SLOT_BYTES: usize = size_of::<V>() + 2 * size_of::<(K, Slot<V>)>();

    pub fn new(max_bytes: usize) -> Self {
        let state =
            CacheState { slots: BTreeMap::new(), byte_count: 0, next_balance_time: Instant::now() };
        Self { max_bytes, state: Mutex::new(state) }
    }

    /// Returns the last key in `range` and its index.
    pub fn find_last(&self, range: impl RangeBounds<K>) -> Option<(K, SharedIndex<V>)> {
        let mut state = self.state.lock();
        let (key, slot) = state.slots.range_mut(range).next_back()?;
        Some((key.clone(), slot.use_index()))
    }

    /// Returns the index of `key`, which is `index` if there was none.
    pub fn get_or_insert(&self, key: K, index: V) -> SharedIndex<V> {
        let CacheState { slots, byte_count, .. } = &mut *self.state.lock();
        let create_slot = || {
            *byte_count += Self::SLOT_BYTES;
            let (index, last_use) = (Arc::new(Mutex::new(index)), Instant::now());
            Slot { index, byte_count: Self::SLOT_BYTES, last_use, pending_share: None }
        };
        slots.entry(key).or_insert_with(create_slot).use_index()
    }

    /// Records the size of `index`, which is the locked index of `key`, and enforces the bound.
    pub fn update_size(&self, key: &K, index: &mut V) {
        self.update_size_at(key, index, Instant::now());
    }

    fn update_size_at(&self, key: &K, index: &mut V, now: Instant) {
        self.record_size(key, index);
        // Large indexes take long to free or to shrink, so neither happens under the cache's lock.
        let (_evicted_slots, oversized_indexes) = self.select_reductions(now);
        for (other_key, other) in &oversized_indexes {
            if other_key == key {
                self.record_size(key, index);
            } else if let Some(mut other) = other.try_lock() {
                self.record_size(other_key, &mut other);
            }
        }
    }

    /// First shrinks `index` to its pending share.
    fn record_size(&self, key: &K, index: &mut V) {
        let share = self.state.lock().slots.get_mut(key).and_then(|slot| slot.pending_share.take());
        share.inspect(|share| index.shrink_to(share.saturating_sub(Self::SLOT_BYTES)));
        let new_count = Self::SLOT_BYTES + index.count_bytes();
        let CacheState { slots, byte_count, .. } = &mut *self.state.lock();
        if let Some(slot) = slots.get_mut(key) {
            *byte_count = *byte_count - slot.byte_count + new_count;
            slot.byte_count = new_count;
        }
    }

    /// Above the bound, removes idle slots and gives the oversized ones a pending share.
    fn select_reductions(&self, now: Instant) -> Reductions<K, V> {
        let CacheState { slots, byte_count, next_balance_time } = &mut *self.state.lock();
        if *byte_count <= self.max_bytes || now < *next_balance_time {
            return Default::default();
        }
        *next_balance_time = now + BALANCE_INTERVAL;
        // Freeing an eighth at a time amortizes the sorts.
        let target_bytes = self.max_bytes / 8 * 7;
        let idle_slots = slots.iter().filter(|(_, slot)| slot.last_use + IDLE_TIMEOUT <= now);
        let mut idle_keys = Vec::from_iter(idle_slots.map(|(key, it)| (it.last_use, key.clone())));
        idle_keys.sort_unstable_by_key(|(last_use, _)| *last_use);
        let mut evicted_slots = Vec::new();
        for (_, key) in idle_keys {
            if *byte_count > target_bytes
                && let Some(slot) = slots.remove(&key)
            {
                *byte_count -= slot.byte_count;
                evicted_slots.push(slot);
            }
        }
        let share = compute_share(slots.values().map(|it| it.byte_count).collect(), target_bytes);
        let oversized_slots = slots.iter_mut().filter(|(_, slot)| slot.byte_count > share);
        let oversized_indexes = oversized_slots.map(|(key, slot)| {
            slot.pending_share = Some(share);
            (key.clone(), slot.index.clone())
        });
        (evicted_slots, oversized_indexes.collect())
    }
}

/// Returns the highest limit on each of `sizes` under which their sum is at most `total`.
fn compute_share(mut sizes: Vec<usize>, mut total: usize) -> usize {
    sizes.sort_unstable();
    for (index, size) in sizes.iter().enumerate() {
        let share = total / (sizes.len() - index);
        if *size > share {
            return share;
        }
        total -= size;
    }
    usize::MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    impl ShrinkableIndex for usize {
        fn count_bytes(&self) -> usize {
            *self
        }

        fn shrink_to(&mut self, max_bytes: usize) {
            *self = max_bytes.min(*self);
        }
    }

    fn insert_index(cache: &IndexCache<u8, usize>, key: u8, size_mib: usize, now: Instant) {
        cache.update_size_at(&key, &mut cache.get_or_insert(key, size_mib * MIB).lock(), now);
    }

    fn list_sizes_mib(cache: &IndexCache<u8, usize>) -> Vec<usize> {
        cache.state.lock().slots.values().map(|slot| slot.index.lock().div_ceil(MIB)).collect()
    }

    #[test]
    fn active_indexes_shrink_to_equal_shares_and_idle_ones_are_evicted() {
        let (cache, now) = (IndexCache::new(80 * MIB), Instant::now());
        for (key, size_mib) in [(1, 10), (2, 60), (3, 40)] {
            insert_index(&cache, key, size_mib, now);
        }
        assert_eq!(list_sizes_mib(&cache), [10, 30, 30]);

        insert_index(&cache, 4, 35, Instant::now() + IDLE_TIMEOUT);
        assert_eq!(list_sizes_mib(&cache), [30, 35]);
    }

    #[test]
    fn locked_index_shrinks_at_its_next_update() {
        let (cache, now) = (IndexCache::new(80 * MIB), Instant::now());
        insert_index(&cache, 1, 60, now);
        let index = cache.get_or_insert(1, 0);
        let mut guard = index.lock();
        insert_index(&cache, 2, 60, now);
        cache.update_size_at(&1, &mut guard, now);
        drop(guard);
        assert_eq!(list_sizes_mib(&cache), [35, 35]);
    }
}
