//! The index entries that are not yet in a run.

use foldhash::HashMap;

use super::IndexEntry;

/// Sharding by the top key bits bounds the pause of one hash table resize.
const SHARD_BITS: u32 = 5;

#[derive(Default)]
pub(crate) struct Memtable {
    newest_locations: [HashMap<u64, u64>; 1 << SHARD_BITS],
    /// Earlier locations of the few keys that have several, oldest first.
    older_locations: HashMap<u64, Vec<u64>>,
    /// Exceeds every location in the table.
    pub location_end: u64,
}

impl Memtable {
    pub fn insert(&mut self, key: u64, location: u64) {
        self.location_end = self.location_end.max(location + 1);
        let previous = self.newest_locations[get_shard_index(key)].insert(key, location);
        if let Some(previous) = previous.filter(|previous| *previous != location) {
            self.older_locations.entry(key).or_default().push(previous);
        }
    }

    pub fn contains_key(&self, key: u64) -> bool {
        self.newest_locations[get_shard_index(key)].contains_key(&key)
    }

    /// Appends the entries of `key` to `output`, newest first.
    pub fn collect_entries(&self, key: u64, output: &mut Vec<IndexEntry>) {
        if let Some(newest) = self.newest_locations[get_shard_index(key)].get(&key) {
            let older = self.older_locations.get(&key).into_iter().flatten().rev();
            output.extend([newest].into_iter().chain(older).map(|location| (key, *location)));
        }
    }

    /// Iterates over all entries in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = IndexEntry> {
        let newest = self.newest_locations.iter().flatten();
        let older = self.older_locations.iter();
        newest
            .chain(older.flat_map(|(key, locations)| locations.iter().map(move |at| (key, at))))
            .map(|(key, location)| (*key, *location))
    }
}

fn get_shard_index(key: u64) -> usize {
    (key >> (u64::BITS - SHARD_BITS)) as usize
}
