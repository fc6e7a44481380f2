//! The hash table of the check's large maps, whose items can be prefetched.

use std::hash::{BuildHasher, Hash};

pub(crate) use hashbrown::HashMap as Table;
use realmlog_crypto::prefetch_value;

/// Loads the item that probably has `key` into the CPU's cache, without waiting for it.
#[inline]
pub(crate) fn prefetch_item<K: Eq + Hash, V>(table: &Table<K, V>, key: &K) {
    let first_candidate = table.raw_entry().from_hash(table.hasher().hash_one(key), |_| true);
    if let Some((key, value)) = first_candidate {
        prefetch_value(key);
        prefetch_value(value);
    }
}
