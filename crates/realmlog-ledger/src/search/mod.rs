//! Finding entries without reading the whole log.
//!
//! The indexes are derived from the log when a read needs them, and are held only in memory, so
//! applying a commit does no work for them. Every function here may block for a long time.

mod block;
mod cache;
mod entries;
mod message;
mod ordinals;
mod parallel;

use realmlog_protocol::RealmId;

use self::block::Block;
pub use self::cache::SizedCache;
use self::entries::SearchKey;
pub use self::entries::{EntryFilter, SearchPage, SearchRange};
pub use self::parallel::map_in_parallel;
use crate::ledger::Ledger;
use crate::realm_reader::RealmReader;

/// The memory for the blocks of all realms. It holds about 8 million entries.
const MAX_BLOCK_BYTES: usize = 128 << 20;
const MAX_STOPPED_SEARCH_BYTES: usize = 1 << 20;

/// Identifies one stored copy of a realm. Its log only grows, so an index of it stays valid.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogId {
    ledger_epoch: u64,
    start_location: u64,
}

impl Ledger {
    /// Returns `None` if the ledger has no commit of `realm`.
    pub fn get_log_id(&self, realm: &RealmId) -> Option<LogId> {
        self.read_log(realm, u64::MAX, |reader| Ok(Some(reader.get_log_id()))).ok()?
    }
}

impl RealmReader<'_> {
    fn get_log_id(&self) -> LogId {
        LogId { ledger_epoch: self.content.epoch, start_location: self.view.start_location }
    }
}

/// The indexes of the recently searched realms of any number of ledgers.
pub struct SearchIndex {
    /// By the log, the first ordinal and the evidence epoch, within which the signers stay stored.
    blocks: SizedCache<(LogId, u64, u64), Block>,
    /// The ordinal that each search had reached when its time ran out without a result.
    stopped_searches: SizedCache<SearchKey, u64>,
}

impl Default for SearchIndex {
    fn default() -> Self {
        Self::with_capacity(MAX_BLOCK_BYTES)
    }
}

impl SearchIndex {
    /// Creates an index with a memory bound in bytes. The bound affects only speed.
    pub fn with_capacity(block_bytes: usize) -> Self {
        Self {
            blocks: SizedCache::new(block_bytes),
            stopped_searches: SizedCache::new(MAX_STOPPED_SEARCH_BYTES),
        }
    }
}
