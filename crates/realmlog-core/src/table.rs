//! The hash table of the check's large maps, whose items can be prefetched.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use realmlog_crypto::{prefetch_bytes, prefetch_value};

pub(crate) type Table<K, V> = hashbrown::HashMap<K, V, foldhash::fast::RandomState>;

/// Loads the item that probably has `key` into the CPU's cache, without waiting for it.
#[inline]
pub(crate) fn prefetch_item<K: Eq + Hash, V>(table: &Table<K, V>, key: &K) {
    let first_candidate = table.raw_entry().from_hash(table.hasher().hash_one(key), |_| true);
    if let Some((key, value)) = first_candidate {
        prefetch_value(key);
        prefetch_value(value);
    }
}

/// Loads the first `length` bytes of a shared item, and the reference counts that precede them.
#[inline]
pub(crate) fn prefetch_shared<T>(item: &Arc<T>, length: usize) {
    let counts_length = size_of::<[usize; 2]>();
    prefetch_bytes(
        Arc::as_ptr(item).cast::<u8>().wrapping_sub(counts_length),
        counts_length + length,
    );
}
