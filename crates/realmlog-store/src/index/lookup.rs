//! Lookups across the memtables and runs.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::{IndexEntry, IndexKey, SEQUENCE_GROUP_SIZE};
use crate::error::Result;
use crate::store::Store;

/// Their memtable has 32 MB. Only revocation segments have this many keys in a checkpoint's bytes.
const MAX_UNSAVED_KEYS: usize = 1 << 20;

impl Store {
    /// Returns whether the index has so many keys in memory that a checkpoint is due.
    pub fn has_excess_unsaved_keys(&self) -> bool {
        self.state.lock().memtable.count_keys() >= MAX_UNSAVED_KEYS
    }

    /// Calls `confirm` with each location of `key` that is not below `min_location`, newest first,
    /// until it returns a value. Index levels wholly below `min_location` are not read, so a
    /// search among recent records stays in memory.
    pub fn find_by_key<T>(
        &self,
        key: IndexKey,
        min_location: u64,
        mut confirm: impl FnMut(u64) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        self.find_in_key_range(key.0..=key.0, min_location, |(_, location)| confirm(location))
    }

    /// Keeps only pairs of a key and a `min_location` for which [`Self::find_by_key`] would find no
    /// candidate. It reads no file, takes one lock, and the cache misses of its lookups overlap.
    pub fn retain_absent_keys(&self, queries: &mut Vec<(IndexKey, u64)>) {
        let keys: Vec<_> = queries.iter().map(|(key, _)| key.0).collect();
        let levels = {
            let state = self.state.lock();
            state.memtable.prefetch_slots(&keys);
            queries.retain(|(key, _)| !state.memtable.contains_key(key.0));
            Arc::clone(&state.index_levels)
        };
        let lowest_location =
            queries.iter().map(|(_, location)| *location).min().unwrap_or(u64::MAX);
        for memtable in &levels.frozen_memtables {
            if memtable.location_end > lowest_location {
                memtable.prefetch_slots(&keys);
                queries.retain(|(key, _)| !memtable.contains_key(key.0));
            }
        }
        for run in levels.runs.iter().filter(|run| run.descriptor.location_end > lowest_location) {
            queries.retain(|(key, min_location)| {
                run.descriptor.location_end <= *min_location || !run.may_contain_key(key.0)
            });
        }
    }

    /// Lists the entries, not below `min_location`, of `key_count` consecutive keys of one
    /// sequence group, in ascending order. `key_count` is at least 1.
    pub fn list_sequence_group(
        &self,
        first_key: IndexKey,
        key_count: u64,
        min_location: u64,
    ) -> Result<Vec<(IndexKey, u64)>> {
        let mut entries = Vec::new();
        let keys = first_key.0..=first_key.0 + (key_count - 1);
        debug_assert_eq!(keys.start() / SEQUENCE_GROUP_SIZE, keys.end() / SEQUENCE_GROUP_SIZE);
        self.find_in_key_range(keys, min_location, |(key, location)| {
            entries.push((IndexKey(key), location));
            Ok(None::<()>)
        })?;
        entries.sort_unstable();
        Ok(entries)
    }

    fn find_in_key_range<T>(
        &self,
        keys: RangeInclusive<u64>,
        min_location: u64,
        mut confirm: impl FnMut(IndexEntry) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let mut candidates = Vec::new();
        let levels = {
            let state = self.state.lock();
            keys.clone().for_each(|key| state.memtable.collect_entries(key, &mut candidates));
            Arc::clone(&state.index_levels)
        };
        for memtable in levels.frozen_memtables.iter().rev() {
            if memtable.location_end > min_location {
                keys.clone().for_each(|key| memtable.collect_entries(key, &mut candidates));
            }
        }
        let mut runs = levels.runs.iter().rev();
        loop {
            for entry in candidates.drain(..).filter(|(_, location)| *location >= min_location) {
                if let Some(value) = confirm(entry)? {
                    return Ok(Some(value));
                }
            }
            match runs.next().filter(|run| run.descriptor.location_end > min_location) {
                Some(run) => run.collect_entries(&keys, &mut candidates)?,
                None => return Ok(None),
            }
        }
    }
}
