//! A bounded cache.

use std::hash::Hash;

use foldhash::HashMap;

/// Holds at least the `CAPACITY` most recently used entries, and at most twice as many.
pub struct GenerationalCache<K, V, const CAPACITY: usize> {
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

#[cfg(test)]
mod tests {
    use super::*;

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
