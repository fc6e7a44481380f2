//! What rules V6 and V7 need of the commits whose stubs a mirror has dropped.
//!
//! One verdict can need more blocks than the cache of fetched commits holds, and each collection of
//! bundles empties that cache. This index takes 8 bytes per event, and lasts while it is used.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_core::CommitSummary;
use realmlog_protocol::{EventId, RealmId};

use super::RemoteCommit;

/// Exceeds the time for which the result of the fetch that fills the index is cached.
const MAX_IDLE_TIME: Duration = Duration::from_secs(60);
/// Beyond this size only the realm with the most bytes may grow, so that one of them finishes.
const MAX_SHARED_BYTES: usize = 64 << 20;

/// A realm, and the location of its commit 0. A realm that is applied again may have other commits.
pub(crate) type StoredLog = (RealmId, u64);

pub(crate) struct IndexedBlock {
    pub numbers: Range<u64>,
    summaries: Vec<CommitSummary>,
    /// Sorted.
    id_prefixes: Vec<[u8; 8]>,
    last_use_time: Instant,
}

fn get_prefix(id: &EventId) -> [u8; 8] {
    *id.as_bytes().first_chunk().expect("an id has 32 bytes")
}

impl IndexedBlock {
    pub fn new(numbers: Range<u64>, commits: &[RemoteCommit]) -> Self {
        let entries = commits.iter().flat_map(|commit| &commit.entries);
        let mut id_prefixes =
            Vec::from_iter(entries.map(|(entry, _)| get_prefix(&entry.event.compute_id())));
        id_prefixes.sort_unstable();
        let summaries = commits.iter().map(|commit| commit.summary).collect();
        Self { numbers, summaries, id_prefixes, last_use_time: Instant::now() }
    }

    pub fn get_summary(&self, number: u64) -> CommitSummary {
        self.summaries[(number - self.numbers.start) as usize]
    }

    pub fn may_contain_event(&self, id: &EventId) -> bool {
        self.id_prefixes.binary_search(&get_prefix(id)).is_ok()
    }

    fn count_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.summaries) + size_of_val(&*self.id_prefixes)
    }
}

/// The blocks of each log, by their first commit.
#[derive(Default)]
pub(super) struct BasisIndex(HashMap<StoredLog, BTreeMap<u64, IndexedBlock>>);

impl BasisIndex {
    /// Passes the blocks that cover `numbers` to `visit`. Returns the first commit that has none.
    pub fn visit_blocks(
        &mut self,
        log: &StoredLog,
        mut numbers: Range<u64>,
        mut visit: impl FnMut(&IndexedBlock),
    ) -> Option<u64> {
        let now = Instant::now();
        while !numbers.is_empty() {
            let blocks = self.0.get_mut(log);
            let block = blocks.and_then(|blocks| blocks.range_mut(..=numbers.start).next_back());
            let Some((_, block)) = block.filter(|(_, block)| block.numbers.end > numbers.start)
            else {
                return Some(numbers.start);
            };
            (block.last_use_time, numbers.start) = (now, block.numbers.end);
            visit(block);
        }
        None
    }

    pub fn has_capacity(&self, log: &StoredLog) -> bool {
        let count_bytes =
            |blocks: &BTreeMap<_, _>| blocks.values().map(IndexedBlock::count_bytes).sum::<usize>();
        let byte_counts = self.0.values().map(count_bytes);
        byte_counts.clone().sum::<usize>() < MAX_SHARED_BYTES
            || byte_counts.max() == self.0.get(log).map(count_bytes)
    }

    pub fn insert_block(&mut self, log: StoredLog, block: IndexedBlock) {
        self.0.entry(log).or_default().insert(block.numbers.start, block);
    }

    pub fn evict_idle_blocks(&mut self) {
        self.0.retain(|_, blocks| {
            blocks.retain(|_, block| block.last_use_time.elapsed() < MAX_IDLE_TIME);
            !blocks.is_empty()
        });
    }
}
