//! A multimap from 64-bit hashed keys to record locations.
//!
//! Entries since the last checkpoint are in a memtable. Each checkpoint writes them as a sorted
//! run, and runs of similar size are merged, so a lookup reads O(log n) files and memory does not
//! grow with the log. Keys can collide: a caller confirms each candidate by reading its record.

mod filter;
mod key;
mod lookup;
mod memtable;
mod merge;
mod purge;
mod run;

pub use key::{IndexKey, KeyHasher, SEQUENCE_GROUP_SIZE};
pub(crate) use memtable::{Memtable, sort_entries};
pub(crate) use run::{Run, RunDescriptor};

use std::sync::Arc;

/// A key and a record location.
pub(crate) type IndexEntry = (u64, u64);

/// The immutable parts of the index, oldest first.
#[derive(Clone, Default)]
pub(crate) struct IndexLevels {
    pub runs: Vec<Arc<Run>>,
    /// Memtables whose checkpoint has begun and is not yet durable.
    pub frozen_memtables: Vec<Arc<Memtable>>,
}
