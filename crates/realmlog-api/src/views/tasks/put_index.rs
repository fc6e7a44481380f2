//! A circle's puts in log order, and its recent changes. All queues of the circle share them.
//!
//! The state orders the records by version without their keys. A key is in the put's body, so keys
//! are read only where a queue needs them, and once for all queues.

use std::collections::VecDeque;
use std::ops::Bound;

use realmlog_client::BodyStatus;
use realmlog_core::RealmState;
use realmlog_ledger::{EntryAccess, EntryRequest, map_in_parallel};
use realmlog_protocol::{Action, CircleId, Cursor, Event, Hash, RecordKey, Timestamp};

use super::key_list::{KeyList, PrefixMatch};
use crate::error::Result;
use crate::extract::MAX_PAGE_BYTES;
use crate::reader::RealmSource;
use crate::views::build_head;
use crate::views::index_cache::ShrinkableIndex;

/// Entries of the log that one step follows.
const STEP_ENTRIES: usize = 4_096;
/// One lookup of a block's puts in the state delays the realm's commits.
const BLOCK_PUTS: usize = 1_024;
pub(super) const MAX_CHANGES: usize = 65_536;

/// A put that has been current.
#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
pub(super) struct Put {
    pub version: u64,
    /// Of the hashed key. It suffices to find the record in the state.
    first_bytes: [u8; 4],
}

impl Put {
    pub fn new(version: u64, key: &RecordKey) -> Self {
        let [first, second, third, fourth, ..] = key.0.0;
        Self { version, first_bytes: [first, second, third, fourth] }
    }

    /// Returns the record's hashed key, unless the put has been replaced or deleted.
    pub fn find_key(self, state: &RealmState, circle: CircleId) -> Option<RecordKey> {
        let start = std::array::from_fn(|index| self.first_bytes.get(index).copied().unwrap_or(0));
        let records = &state.get_circle(&circle)?.records;
        let mut candidates = records
            .range((Bound::Included(RecordKey(Hash(start))), Bound::Unbounded))
            .take_while(|(key, _)| key.0.0.starts_with(&self.first_bytes));
        candidates.find(|(_, record)| record.version == self.version).map(|(key, _)| *key)
    }
}

/// An event that has changed a record.
#[derive(Clone, Copy)]
pub(super) struct Change {
    /// The event's position, encoded like a version.
    pub position: u64,
    pub key: RecordKey,
    /// For a `task.*` action, the task's version and the time from which it is free.
    pub task: Option<(u64, Timestamp)>,
}

#[derive(Default)]
struct Block {
    /// Not empty.
    puts: Vec<Put>,
    /// Those of the first `puts`.
    keys: KeyList,
}

/// Why [`PutIndex::find_candidates`] has stopped.
#[derive(PartialEq)]
pub(super) enum ScanEnd {
    Limit,
    UnreadKey,
    LastPut,
}

#[derive(Default)]
pub(super) struct PutIndex {
    blocks: Vec<Block>,
    /// `blocks` has every current put below this version.
    end_version: u64,
    /// Every change from position `first_change` up to `next_entry`.
    changes: VecDeque<Change>,
    first_change: u64,
    /// The first entry that `changes` does not reflect.
    next_entry: Cursor,
    /// The realm's event count when the index last reached the head, or 0 before its first use.
    event_count: u64,
}

impl ShrinkableIndex for PutIndex {
    fn count_bytes(&self) -> usize {
        let count_block = |block: &Block| {
            size_of::<Block>() + block.puts.capacity() * size_of::<Put>() + block.keys.count_bytes()
        };
        self.blocks.iter().map(count_block).sum::<usize>()
            + self.changes.capacity() * size_of::<Change>()
    }

    /// Drops the oldest keys, which the running queues have passed. A block that is still being
    /// read keeps its keys.
    fn shrink_to(&mut self, max_bytes: usize) {
        let mut byte_count = self.count_bytes();
        for block in &mut self.blocks {
            if byte_count > max_bytes && block.keys.count_keys() == block.puts.len() {
                byte_count -= std::mem::take(&mut block.keys).count_bytes();
            }
        }
    }
}

impl PutIndex {
    /// Takes the puts from the state if the index is new, if that is cheaper than following the log,
    /// or if most of its puts are no longer current.
    pub fn refill_if_outdated(&mut self, source: &RealmSource<'_>, circle: CircleId) -> Result<()> {
        // The node keeps the current records, so the index must not need released history.
        let is_dropped =
            self.next_entry.commit_number < source.ledger.count_remote_commits(&source.realm);
        let snapshot = source.read_state(|state| {
            let (head, records) =
                (build_head(state)?, state.get_circle(&circle).map(|it| &it.records));
            let limit = 2 * records.map_or(0, |records| records.len()) + 16 * STEP_ENTRIES;
            let lag = head.event_count.saturating_sub(self.event_count) as usize;
            let skips_log = self.event_count == 0 || is_dropped || lag > limit;
            let is_outdated = skips_log || self.blocks.len() * BLOCK_PUTS > limit;
            Ok(is_outdated.then(|| (head, records.cloned().unwrap_or_default(), skips_log)))
        })?;
        let Some((head, records, skips_log)) = snapshot else { return Ok(()) };
        self.blocks = Vec::new();
        let mut puts = Vec::with_capacity(records.len());
        puts.extend(records.iter().map(|(key, record)| Put::new(record.version, key)));
        drop(records);
        puts.sort_unstable_by_key(|put| put.version);
        let create_block = |puts: &[Put]| Block { puts: puts.to_vec(), keys: KeyList::default() };
        self.blocks = puts.chunks(BLOCK_PUTS).map(create_block).collect();
        let end = Cursor { commit_number: head.commit_number + 1, entry_index: 0 };
        self.end_version = end.to_record_version();
        if skips_log {
            (self.changes, self.first_change) = (VecDeque::new(), self.end_version);
            (self.next_entry, self.event_count) = (end, head.event_count);
        }
        Ok(())
    }

    /// Applies the next entries of the log, and returns whether it has reached the head.
    pub fn follow_log(&mut self, source: &RealmSource<'_>, circle: CircleId) -> Result<bool> {
        let request = EntryRequest {
            start: self.next_entry,
            max_entries: STEP_ENTRIES,
            max_bytes: MAX_PAGE_BYTES,
        };
        let select_access = |event: &Event| match event.circle == circle {
            true => EntryAccess::HeaderOnly,
            false => EntryAccess::Skip,
        };
        let page = source.ledger.read_entry_page(&source.realm, &request, select_access)?;
        for entry in &page.entries {
            let (position, action) =
                (entry.position.to_record_version(), &entry.entry.event.action);
            let (key, task) = match (action, action.get_task()) {
                (&Action::RecordPut { key, .. }, _) => {
                    self.append_put(Put::new(position, &key));
                    (key, None)
                }
                (&Action::RecordDelete { key, .. }, _) => (key, None),
                (_, Some(task)) => {
                    (task.key, action.get_expected_version().zip(action.get_hold_end()))
                }
                _ => continue,
            };
            if self.changes.len() == MAX_CHANGES
                && let Some(oldest) = self.changes.pop_front()
            {
                self.first_change = oldest.position + 1;
            }
            self.changes.push_back(Change { position, key, task });
        }
        self.next_entry = page.next;
        let is_current = page.next.commit_number > page.head.number;
        if is_current {
            self.event_count = page.head.event_count;
        }
        Ok(is_current)
    }

    fn append_put(&mut self, put: Put) {
        if put.version < self.end_version {
            return;
        }
        self.end_version = put.version + 1;
        match self.blocks.last_mut().filter(|block| block.puts.len() < BLOCK_PUTS) {
            Some(block) => block.puts.push(put),
            None => self.blocks.push(Block { puts: vec![put], keys: KeyList::default() }),
        }
    }

    /// Returns the changes from `position`, or `None` if some are no longer known, and moves
    /// `position` past them.
    pub fn take_changes(&self, position: &mut u64) -> Option<impl Iterator<Item = &Change>> {
        let start = std::mem::replace(position, self.next_entry.to_record_version());
        let first_index = self.changes.partition_point(|change| change.position < start);
        (start >= self.first_change).then(|| self.changes.range(first_index..))
    }

    /// Returns the index of the first block that has a put from `version`.
    fn find_block(&self, version: u64) -> usize {
        self.blocks
            .partition_point(|block| block.puts.last().is_some_and(|it| it.version < version))
    }

    /// Returns up to `limit` puts from `version` that can have `prefix`, and moves `version` past
    /// those that it has looked at.
    pub fn find_candidates(
        &self,
        prefix: &str,
        version: &mut u64,
        limit: usize,
    ) -> (Vec<(Put, PrefixMatch)>, ScanEnd) {
        let mut candidates = Vec::new();
        for Block { puts, keys } in self.blocks.iter().skip(self.find_block(*version)) {
            for (put, prefix_match) in puts.iter().zip(keys.match_prefix(prefix)) {
                if put.version < *version {
                    continue;
                }
                *version = put.version + 1;
                if prefix_match != PrefixMatch::No {
                    candidates.push((*put, prefix_match));
                    if candidates.len() == limit {
                        return (candidates, ScanEnd::Limit);
                    }
                }
            }
            if keys.count_keys() < puts.len() {
                return (candidates, ScanEnd::UnreadKey);
            }
        }
        (candidates, ScanEnd::LastPut)
    }

    /// Reads the missing keys from the block of `version` on, through about `count` puts after it.
    /// Returns `false` if that block has stopped at a body in transit.
    pub fn read_keys(
        &mut self,
        source: &RealmSource<'_>,
        circle: CircleId,
        version: u64,
        count: usize,
    ) -> Result<bool> {
        let first_index = self.find_block(version);
        let blocks = self.blocks.iter().skip(first_index).take(count.div_ceil(BLOCK_PUTS));
        let unread_puts = Vec::from_iter(blocks.map(|Block { puts, keys }| {
            let start = keys.count_keys();
            let end = puts.partition_point(|put| put.version < version).max(start) + count;
            puts.get(start..end.min(puts.len())).unwrap_or_default()
        }));
        let results = map_in_parallel(&unread_puts, |puts| read_put_keys(source, circle, puts));
        let mut first_result = None;
        for (block, result) in self.blocks.iter_mut().skip(first_index).zip(results) {
            // A later block's failure recurs when a queue reaches it.
            first_result.get_or_insert(result.map(|(keys, is_in_transit)| {
                block.keys.append_keys(keys.iter().map(Option::as_deref));
                !is_in_transit
            }));
        }
        first_result.unwrap_or(Ok(true))
    }
}

/// Returns the keys of the first of the ascending `puts`, up to a page of bodies, and whether they end
/// before a body in transit. A put that is no longer current has no key.
pub(super) fn read_put_keys(
    source: &RealmSource<'_>,
    circle: CircleId,
    puts: &[Put],
) -> Result<(Vec<Option<String>>, bool)> {
    let versions = source.read_state(|state| {
        Ok(Vec::from_iter(puts.iter().map(|put| put.find_key(state, circle).map(|_| put.version))))
    })?;
    let positions =
        Vec::from_iter(versions.iter().flatten().map(|it| Cursor::from_record_version(*it)));
    let mut entries =
        source.ledger.read_entries(&source.realm, &positions, MAX_PAGE_BYTES)?.into_iter();
    let mut keys = Vec::new();
    for version in versions {
        let body = match version.map(|_| entries.next()) {
            None => None,
            Some(None) => break,
            Some(Some(entry)) => Some(source.decode_body(&entry)?),
        };
        if body.as_ref().is_some_and(|body| body.status == BodyStatus::Unavailable) {
            return Ok((keys, true));
        }
        keys.push(body.and_then(|body| body.key));
    }
    Ok((keys, false))
}
