//! The index entries that are not yet in a run.
//!
//! The table is larger than the CPU's cache and its keys are random. A key and its location therefore
//! share one cache line, and insertions wait in a short queue so that their misses overlap.

use std::sync::Arc;

use foldhash::HashMap;

use super::IndexEntry;
use crate::prefetch::load_words;

/// Sharding by the top key bits bounds the pause of one resize.
const SHARD_BITS: u32 = 5;
const MIN_SLOT_COUNT: usize = 16;
const MAX_QUEUED_ENTRIES: usize = 64;

/// A hash table with linear probing. A slot holds a key and its location plus one, which is 0 if it is empty.
#[derive(Default)]
struct Shard {
    slots: Vec<(u64, u64)>,
    key_count: usize,
}

impl Shard {
    /// Mixes again, since the keys of a sequence group are consecutive.
    fn get_first_index(&self, key: u64) -> usize {
        let hash = key.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(hash) * self.slots.len() as u128) >> u64::BITS) as usize
    }

    /// Returns the index of the slot that holds `key` or would receive it.
    fn find_index(&self, key: u64) -> usize {
        let mut index = self.get_first_index(key);
        while self.slots.get(index).is_some_and(|slot| slot.1 != 0 && slot.0 != key) {
            index = if index + 1 == self.slots.len() { 0 } else { index + 1 };
        }
        index
    }

    fn get_location(&self, key: u64) -> Option<u64> {
        self.slots.get(self.find_index(key))?.1.checked_sub(1)
    }

    /// Returns the previous location of `key`.
    fn insert(&mut self, key: u64, location: u64, min_slot_count: usize) -> Option<u64> {
        if 3 * self.key_count >= 2 * self.slots.len() {
            self.resize((2 * self.slots.len()).max(min_slot_count));
        }
        let index = self.find_index(key);
        let (_, previous) = std::mem::replace(&mut self.slots[index], (key, location + 1));
        self.key_count += usize::from(previous == 0);
        previous.checked_sub(1)
    }

    #[cold]
    fn resize(&mut self, slot_count: usize) {
        // Zeroed pages would fault twice: once for the first lookup and once for the insertion.
        let previous_slots = std::mem::replace(&mut self.slots, vec![(u64::MAX, 0); slot_count]);
        for slot in previous_slots.into_iter().filter(|slot| slot.1 != 0) {
            let index = self.find_index(slot.0);
            self.slots[index] = slot;
        }
    }
}

#[derive(Default)]
pub(crate) struct Memtable {
    /// The newest entries, oldest first. They are not in `shards` yet.
    queued_keys: Vec<u64>,
    queued_locations: Vec<u64>,
    shards: [Shard; 1 << SHARD_BITS],
    /// Earlier locations of the few keys that have several, oldest first.
    older_locations: HashMap<u64, Vec<u64>>,
    initial_slot_count: usize,
    /// Exceeds every location in the table.
    pub location_end: u64,
    entry_count: u64,
}

impl Memtable {
    /// Returns an empty table that takes as many keys as this one without a resize.
    pub fn create_successor(&self) -> Self {
        Self { initial_slot_count: (7 * self.count_keys() / 4) >> SHARD_BITS, ..Self::default() }
    }

    pub fn count_keys(&self) -> usize {
        self.shards.iter().map(|shard| shard.key_count).sum()
    }

    /// Returns about the length of the run that a checkpoint writes for this table.
    pub fn estimate_run_bytes(&self) -> u64 {
        self.entry_count * super::run::ENTRY_BYTES as u64
    }

    pub fn insert(&mut self, key: u64, location: u64) {
        self.entry_count += 1;
        self.location_end = self.location_end.max(location + 1);
        self.queued_keys.push(key);
        self.queued_locations.push(location);
        if self.queued_keys.len() == MAX_QUEUED_ENTRIES {
            self.insert_queued_entries();
        }
    }

    fn insert_queued_entries(&mut self) {
        self.prefetch_slots(&self.queued_keys);
        let min_slot_count = self.initial_slot_count.max(MIN_SLOT_COUNT);
        for (key, location) in self.queued_keys.drain(..).zip(self.queued_locations.drain(..)) {
            let previous = self.shards[get_shard_index(key)].insert(key, location, min_slot_count);
            if let Some(previous) = previous.filter(|previous| *previous != location) {
                self.older_locations.entry(key).or_default().push(previous);
            }
        }
    }

    pub fn prefetch_slots(&self, keys: &[u64]) {
        load_words(keys.iter().map(|key| {
            let shard = &self.shards[get_shard_index(*key)];
            let read_slot = |index: usize| shard.slots.get(index).map_or(0, |slot| slot.0);
            // A probe often continues in the next cache line.
            let index = shard.get_first_index(*key);
            read_slot(index) ^ read_slot(index + 4)
        }));
    }

    pub fn contains_key(&self, key: u64) -> bool {
        self.queued_keys.contains(&key)
            || self.shards[get_shard_index(key)].get_location(key).is_some()
    }

    /// Appends the entries of `key` to `output`, newest first. An entry may repeat.
    pub fn collect_entries(&self, key: u64, output: &mut Vec<IndexEntry>) {
        if self.queued_keys.contains(&key) {
            output.extend(self.list_queued_entries().rev().filter(|entry| entry.0 == key));
        }
        if let Some(newest) = self.shards[get_shard_index(key)].get_location(key) {
            let older = self.older_locations.get(&key).into_iter().flatten().rev();
            output.extend([&newest].into_iter().chain(older).map(|location| (key, *location)));
        }
    }

    /// Iterates over all entries in no particular order.
    fn iter(&self) -> impl Iterator<Item = IndexEntry> {
        let slots = self.shards.iter().flat_map(|shard| &shard.slots);
        let older = self.older_locations.iter();
        slots
            .filter_map(|(key, location)| Some((*key, location.checked_sub(1)?)))
            .chain(older.flat_map(|(key, locations)| locations.iter().map(|at| (*key, *at))))
            .chain(self.list_queued_entries())
    }

    fn list_queued_entries(&self) -> impl DoubleEndedIterator<Item = IndexEntry> {
        self.queued_keys.iter().copied().zip(self.queued_locations.iter().copied())
    }
}

fn get_shard_index(key: u64) -> usize {
    (key >> (u64::BITS - SHARD_BITS)) as usize
}

/// Returns the entries of all `memtables` in ascending order.
pub(crate) fn sort_entries(memtables: &[Arc<Memtable>]) -> Vec<IndexEntry> {
    let list_entries = || memtables.iter().flat_map(|memtable| memtable.iter());
    // Keys are uniformly distributed, so a counting sort leaves only short buckets to compare.
    let bucket_count =
        memtables.iter().map(|memtable| memtable.count_keys()).sum::<usize>() / 2 + 1;
    let get_bucket = |key: u64| ((u128::from(key) * bucket_count as u128) >> u64::BITS) as usize;
    let mut starts = vec![0u32; bucket_count + 1];
    list_entries().for_each(|entry| starts[get_bucket(entry.0)] += 1);
    for bucket in 1..=bucket_count {
        starts[bucket] += starts[bucket - 1];
    }
    let mut sorted = vec![(0, 0); starts[bucket_count] as usize];
    list_entries().for_each(|entry| {
        let start = &mut starts[get_bucket(entry.0)];
        *start -= 1;
        sorted[*start as usize] = entry;
    });
    starts.windows(2).for_each(|ends| sorted[ends[0] as usize..ends[1] as usize].sort_unstable());
    sorted
}
