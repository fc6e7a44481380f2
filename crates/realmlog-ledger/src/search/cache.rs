//! A cache with a bound in bytes that evicts the least recently used values.

use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

/// A thread-safe cache of shared values whose sizes the caller reports.
pub struct SizedCache<K, V> {
    max_bytes: usize,
    state: Mutex<CacheState<K, V>>,
}

struct CacheState<K, V> {
    slots: HashMap<K, Slot<V>>,
    byte_count: usize,
    use_count: u64,
}

struct Slot<V> {
    value: Arc<V>,
    byte_count: usize,
    last_use: u64,
}

impl<K: Copy + Eq + Hash, V> SizedCache<K, V> {
    /// Creates an empty cache.
    pub fn new(max_bytes: usize) -> Self {
        let state = CacheState { slots: HashMap::default(), byte_count: 0, use_count: 0 };
        Self { max_bytes, state: Mutex::new(state) }
    }

    /// Returns the value of `key`, and marks it as used.
    pub fn get(&self, key: &K) -> Option<Arc<V>> {
        let CacheState { slots, use_count, .. } = &mut *self.state.lock();
        let slot = slots.get_mut(key)?;
        *use_count += 1;
        slot.last_use = *use_count;
        Some(slot.value.clone())
    }

    /// Like [`Self::get`], and inserts `value` if there is none. It counts toward the bound
    /// only once [`Self::insert`] has reported its size.
    pub fn get_or_insert(&self, key: K, value: V) -> Arc<V> {
        let CacheState { slots, use_count, .. } = &mut *self.state.lock();
        *use_count += 1;
        let create_slot = || Slot { value: Arc::new(value), byte_count: 0, last_use: 0 };
        let slot = slots.entry(key).or_insert_with(create_slot);
        slot.last_use = *use_count;
        slot.value.clone()
    }

    /// Inserts or replaces a value that owns `heap_bytes`. It evicts only other values.
    pub fn insert(&self, key: K, value: Arc<V>, heap_bytes: usize) {
        let byte_count = heap_bytes + size_of::<V>() + 2 * size_of::<(K, Slot<V>)>();
        let mut state = self.state.lock();
        state.use_count += 1;
        state.byte_count += byte_count;
        let slot = Slot { value, byte_count, last_use: state.use_count };
        let mut removed = Vec::from_iter(state.slots.insert(key, slot));
        state.byte_count -= removed.first().map_or(0, |slot| slot.byte_count);
        if state.byte_count > self.max_bytes {
            let mut uses =
                Vec::from_iter(state.slots.iter().map(|(key, slot)| (slot.last_use, *key)));
            uses.sort_unstable_by_key(|(last_use, _)| *last_use);
            uses.pop();
            // Evicting an eighth at a time amortizes the sort.
            for (_, key) in uses {
                if state.byte_count <= self.max_bytes / 8 * 7 {
                    break;
                }
                let slot = state.slots.remove(&key).expect("the key was listed under this lock");
                state.byte_count -= slot.byte_count;
                removed.push(slot);
            }
        }
        // Large values take long to free.
        drop(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn used_values_stay_and_the_size_is_bounded() {
        let cache = SizedCache::<u32, u32>::new(10_000);
        for key in 0..100 {
            cache.insert(key, Arc::new(key), 1_000);
            cache.insert(key, Arc::new(key), 1_000);
            assert_eq!(cache.get(&0).as_deref(), Some(&0));
        }
        let kept_keys = Vec::from_iter((1..100).filter(|key| cache.get(key).is_some()));
        assert!((6..10).contains(&kept_keys.len()) && kept_keys[0] > 90, "{kept_keys:?}");
    }
}
