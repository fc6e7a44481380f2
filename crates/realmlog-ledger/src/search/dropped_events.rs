//! Fingerprints of a mirror's dropped events, which verify a station's denial of an event.
//!
//! Only such denials fill the index, from verified blocks. It takes 4 bytes of memory per event.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use realmlog_protocol::EventId;
use realmlog_store::{Result, StoreError};

use super::{LogId, SizedCache};
use crate::LedgerKind;
use crate::realm_reader::{LocatedEntry, RealmReader};
use crate::remote::RemoteBlock;

/// For all logs together.
const MAX_INDEX_BYTES: usize = 64 << 20;
/// One lookup fetches blocks for this long. The next one continues its work.
const FETCH_TIMEOUT: Duration = Duration::from_secs(8);

type Fingerprint = [u8; 4];

fn get_fingerprint(id: &EventId) -> Fingerprint {
    *id.as_bytes().first_chunk().expect("an id has 32 bytes")
}

/// Consecutive blocks from commit 0 on, each with its commit numbers and its sorted fingerprints.
#[derive(Default)]
struct IndexedLog {
    blocks: Vec<(Range<u64>, Box<[Fingerprint]>)>,
    byte_count: usize,
}

impl IndexedLog {
    fn count_commits(&self) -> u64 {
        self.blocks.last().map_or(0, |(numbers, _)| numbers.end)
    }

    /// Appends the commits of `block` that continue the index. Another lookup may have appended them.
    fn append_block(&mut self, block: &RemoteBlock) {
        let (start, mut fingerprints) = (self.count_commits(), Vec::new());
        let mut end = start;
        while let Some(commit) = block.get_commit(end) {
            let ids = commit.entries.iter().map(|(entry, _)| entry.event.compute_id());
            fingerprints.extend(ids.map(|id| get_fingerprint(&id)));
            end += 1;
        }
        if end > start {
            fingerprints.sort_unstable();
            let indexed = (start..end, fingerprints.into_boxed_slice());
            self.byte_count += size_of_val(&indexed) + size_of_val(&*indexed.1);
            self.blocks.push(indexed);
        }
    }

    /// Lists the commits of the blocks that may hold the event `id`.
    fn list_candidates(&self, id: &EventId) -> Vec<u64> {
        let fingerprint = get_fingerprint(id);
        let matches =
            self.blocks.iter().filter(|block| block.1.binary_search(&fingerprint).is_ok());
        matches.flat_map(|(numbers, _)| numbers.clone()).collect()
    }
}

pub(crate) struct DroppedEventIndex(SizedCache<LogId, Mutex<IndexedLog>>);

impl Default for DroppedEventIndex {
    fn default() -> Self {
        Self(SizedCache::new(MAX_INDEX_BYTES))
    }
}

impl DroppedEventIndex {
    /// Like [`RealmReader::find_event`], but `None` does not rest on a source's denial.
    pub fn find_event(
        &self,
        reader: &mut RealmReader,
        id: &EventId,
    ) -> Result<Option<LocatedEntry>> {
        match reader.find_event(id, 0)? {
            None => self.find_dropped_event(reader, id),
            found => Ok(found),
        }
    }

    /// Finds an event among a mirror's dropped commits. The first call for a log fetches all of them.
    pub fn find_dropped_event(
        &self,
        reader: &mut RealmReader,
        id: &EventId,
    ) -> Result<Option<LocatedEntry>> {
        if reader.content.kind != LedgerKind::Mirror {
            return Ok(None);
        }
        let commit_count = reader.count_released_commits();
        if commit_count == 0 {
            return Ok(None);
        }
        let numbers = self.complete_log(reader, commit_count)?.lock().list_candidates(id);
        reader.find_event_in(numbers.into_iter().filter(|number| *number < commit_count), id)
    }

    /// Returns the index of the reader's log, once it covers the commits before `commit_count`.
    fn complete_log(
        &self,
        reader: &mut RealmReader,
        commit_count: u64,
    ) -> Result<Arc<Mutex<IndexedLog>>> {
        let (log_id, deadline) = (reader.get_log_id(), Instant::now() + FETCH_TIMEOUT);
        let log = self.0.get_or_insert(log_id, Mutex::default());
        // Known in advance, so that no block is fetched for an index that cannot fit.
        let min_byte_count = reader.find_local_start()?.1 as usize * size_of::<Fingerprint>();
        loop {
            let (number, byte_count) = {
                let indexed = log.lock();
                (indexed.count_commits(), indexed.byte_count)
            };
            self.0.insert(log_id, log.clone(), byte_count);
            if number >= commit_count {
                return Ok(log);
            } else if byte_count.max(min_byte_count) > MAX_INDEX_BYTES {
                return Err(build_refusal(format!(
                    "its event ids exceed {} MiB",
                    MAX_INDEX_BYTES >> 20
                )));
            } else if Instant::now() > deadline {
                return Err(build_refusal(format!(
                    "{number} of its {commit_count} commits are read"
                )));
            }
            let block = reader.content.remote.fetch_block(reader.view.head.realm, number, false)?;
            log.lock().append_block(&block);
        }
    }
}

fn build_refusal(cause: String) -> StoreError {
    StoreError::RemoteUnavailable(format!(
        "this node knows no readable event with that id, but has not searched the realm's dropped history: {cause}"
    ))
}
