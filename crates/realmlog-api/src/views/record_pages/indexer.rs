//! Fills [`KeyRanges`] from a circle's current records, and then follows the log.
//!
//! The work is done in steps by the requests that need it, so an index that nobody reads costs nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use realmlog_client::BodyStatus;
use realmlog_ledger::{EntryAccess, EntryRequest, LedgerKind, StoredEntry, map_in_parallel};
use realmlog_protocol::{Action, CircleId, Cursor, Event, EventId, RecordKey};

use super::key_index::{KeyIndex, SortKey};
use super::key_ranges::{KeyRanges, ScanPosition};
use crate::error::{ApiError, Result};
use crate::extract::MAX_PAGE_BYTES;
use crate::reader::RealmSource;
use crate::views::index_cache::ShrinkableIndex;

/// Entries that one thread reads in a step.
const STEP_ITEMS: usize = 4_096;
const PARALLEL_STEPS: usize = 4;
/// A large circle's versions are listed in this many batches, each of which scans its records.
const BATCH_COUNT: usize = 8;
const MIN_BATCH_VERSIONS: usize = 65_536;

pub(super) struct Indexer {
    circle: CircleId,
    pub ranges: KeyRanges,
    /// The current versions that have been erased. `ranges` may still have their plaintext keys.
    erased_versions: BTreeMap<RecordKey, u64>,
    /// The realm's, before any key was read.
    redaction_version: Option<u64>,
    /// The version from which the scan lists its next batch. It has passed all earlier batches.
    next_batch: ScanPosition,
    /// Where the batch of `unread_versions` began, or else `next_batch`.
    read_position: ScanPosition,
    /// The listed records whose keys are not read yet. They are read in log order, from the end.
    unread_versions: Vec<u64>,
    /// The first entry that the index may not reflect.
    next_entry: Cursor,
    /// The realm's event count when the index last reached the head.
    current_event_count: Option<u64>,
}

pub(super) enum IndexStatus {
    /// The index has the keys of all records as of this commit.
    Current(u64),
    Incomplete,
    WaitingForBody,
}

impl ShrinkableIndex for Indexer {
    fn count_bytes(&self) -> usize {
        self.ranges.count_bytes()
            + self.erased_versions.len() * 2 * size_of::<(RecordKey, u64)>()
            + self.unread_versions.capacity() * size_of::<u64>()
    }

    fn shrink_to(&mut self, max_bytes: usize) {
        self.ranges.shrink_to(max_bytes);
    }
}

impl Indexer {
    pub fn new(source: &RealmSource<'_>, circle: CircleId) -> Result<Self> {
        let head = source.ledger.get_head(&source.realm);
        let head = head.ok_or_else(|| ApiError::from_lost_realm(&source.realm))?;
        let next_entry = Cursor { commit_number: head.number + 1, entry_index: 0 };
        Ok(Self {
            circle,
            ranges: KeyRanges::default(),
            erased_versions: BTreeMap::new(),
            redaction_version: source.ledger.get_redaction_version(&source.realm),
            next_batch: (0, 0),
            read_position: (0, 0),
            unread_versions: Vec::new(),
            next_entry,
            current_event_count: None,
        })
    }

    /// Starts again if that is cheaper than following the log, or if most keys are of deleted records.
    pub fn restart_if_outdated(&mut self, source: &RealmSource<'_>) -> Result<()> {
        // A mirror keeps the current records, so listing them must not need what it has dropped.
        if source.ledger.get_kind() == LedgerKind::Mirror
            && self.next_entry.commit_number < source.ledger.count_remote_commits(&source.realm)
        {
            *self = Self::new(source, self.circle)?;
        }
        let Some(indexed_count) = self.current_event_count else { return Ok(()) };
        let (event_count, record_count, is_closed) = source.read_state(|state| {
            let record_count =
                state.get_circle(&self.circle).map_or(0, |circle| circle.records.len());
            Ok((
                state.get_head().map_or(0, |head| head.event_count),
                record_count,
                state.is_closed(),
            ))
        })?;
        // The redactions of a closed realm are not in its log.
        if (is_closed
            && source.ledger.get_redaction_version(&source.realm) != self.redaction_version)
            || event_count.saturating_sub(indexed_count) > record_count as u64
            || self.ranges.count_max_keys() > 2 * record_count + STEP_ITEMS
        {
            *self = Self::new(source, self.circle)?;
        }
        Ok(())
    }

    /// Makes one step toward a listing of `prefix` after `after`.
    pub fn advance_index(
        &mut self,
        source: &RealmSource<'_>,
        prefix: &str,
        after: Option<&SortKey>,
    ) -> Result<IndexStatus> {
        let range =
            self.ranges.select_range(prefix, after, self.read_position, self.get_scan_end());
        let scan_end = range.map(|range| range.scan_end);
        if scan_end.is_some_and(|end| end <= self.read_position) {
            return self.follow_log(source);
        } else if self.unread_versions.is_empty() {
            self.list_versions(source)?;
        }
        // An old batch can have replaced versions, whose history has been released since.
        let status = self.read_listed_keys(source).inspect_err(|_| {
            (self.unread_versions, self.next_batch) = (Vec::new(), self.read_position);
        })?;
        if self.unread_versions.is_empty() {
            (self.unread_versions, self.read_position) = (Vec::new(), self.next_batch);
        }
        Ok(status)
    }

    /// Returns where the scan has passed every record once more.
    fn get_scan_end(&self) -> ScanPosition {
        (self.next_batch.0 + 1, self.next_batch.1)
    }

    /// Returns the complete range in which a listing of `prefix` continues after `after`.
    pub fn find_keys<'a>(
        &'a mut self,
        prefix: &str,
        after: Option<&SortKey>,
    ) -> Option<(&'a mut KeyIndex, &'a BTreeMap<RecordKey, u64>)> {
        let range =
            self.ranges.select_range(prefix, after, self.read_position, self.get_scan_end())?;
        range.has_served = range.scan_end <= self.read_position;
        range.has_served.then_some((&mut range.keys, &self.erased_versions))
    }

    /// Lists the next batch. A round ends where the index follows the log.
    fn list_versions(&mut self, source: &RealmSource<'_>) -> Result<()> {
        let records = source.read_state(|state| {
            Ok(state.get_circle(&self.circle).map(|it| it.records.clone()).unwrap_or_default())
        })?;
        let count = (records.len() / BATCH_COUNT).max(MIN_BATCH_VERSIONS);
        let versions = records.iter().map(|(_, record)| record.version);
        let ((round, start), end) = (self.next_batch, self.next_entry.to_record_version());
        let batch_end;
        (self.unread_versions, batch_end) = select_lowest(versions, start..end, count);
        self.next_batch = if batch_end < end { (round, batch_end) } else { (round + 1, 0) };
        Ok(())
    }

    fn read_listed_keys(&mut self, source: &RealmSource<'_>) -> Result<IndexStatus> {
        let versions = self.unread_versions.iter().rev().take(PARALLEL_STEPS * STEP_ITEMS);
        let positions =
            Vec::from_iter(versions.map(|version| Cursor::from_record_version(*version)));
        let steps = Vec::from_iter(positions.chunks(STEP_ITEMS));
        let results = map_in_parallel(&steps, |positions| source.read_sort_keys(positions));
        let mut unread_versions = Vec::new();
        let mut is_waiting_for_body = false;
        for (positions, keys) in steps.iter().zip(results) {
            let keys = keys?;
            let unread_positions = positions.iter().skip(keys.iter().flatten().count());
            unread_versions.extend(unread_positions.map(|cursor| cursor.to_record_version()));
            is_waiting_for_body |= keys.last() == Some(&None);
            keys.into_iter()
                .flatten()
                .for_each(|key| self.ranges.insert_scanned_key(&key, self.read_position));
        }
        self.unread_versions.truncate(self.unread_versions.len() - positions.len());
        self.unread_versions.extend(unread_versions.into_iter().rev());
        if is_waiting_for_body {
            return Ok(IndexStatus::WaitingForBody);
        }
        Ok(IndexStatus::Incomplete)
    }

    fn follow_log(&mut self, source: &RealmSource<'_>) -> Result<IndexStatus> {
        let request = EntryRequest {
            start: self.next_entry,
            max_entries: STEP_ITEMS,
            max_bytes: MAX_PAGE_BYTES,
        };
        let select_access = |event: &Event| match event.action {
            Action::RecordPut { .. } if event.circle == self.circle => EntryAccess::WithBody,
            Action::MessageRedact(_) if event.circle == self.circle => EntryAccess::HeaderOnly,
            _ => EntryAccess::Skip,
        };
        let page = source.ledger.read_entry_page(&source.realm, &request, select_access)?;
        // Only an immutable record can lose its current value to a redaction.
        let has_policies = source.read_state(|state| {
            let (protections, reservations) = state.clone_policy_tables();
            Ok(!protections.is_empty() || !reservations.is_empty())
        })?;
        for entry in &page.entries {
            self.next_entry = entry.position;
            if let Action::MessageRedact(message) = &entry.entry.event.action {
                // A new index needs no released history.
                if has_policies && self.apply_redaction(source, &message.post).is_err() {
                    *self = Self::new(source, self.circle)?;
                    return Ok(IndexStatus::Incomplete);
                }
                continue;
            }
            let Some(key) = source.decode_sort_key(entry)? else {
                return Ok(IndexStatus::WaitingForBody);
            };
            self.ranges.insert_key(&key);
        }
        self.next_entry = page.next;
        if page.next.commit_number <= page.head.number {
            return Ok(IndexStatus::Incomplete);
        }
        self.current_event_count = Some(page.head.event_count);
        Ok(IndexStatus::Current(page.head.number))
    }

    /// Moves a record among those without a key, if `target` is its current version and is redacted.
    fn apply_redaction(&mut self, source: &RealmSource<'_>, target: &EventId) -> Result<()> {
        if let Some(put) = source.ledger.read_event(&source.realm, target)?
            && let Action::RecordPut { key, .. } = put.entry.event.action
            && matches!(put.body, realmlog_ledger::BodyStatus::Redacted)
            && let Some(version) = source.find_record_version(self.circle, key)?
            && version == put.position.to_record_version()
        {
            self.erased_versions.insert(key, version);
            self.ranges.insert_key(&SortKey::Unknown(key));
        }
        Ok(())
    }
}

/// Returns in descending order the lowest of the distinct `values` within `range`, `count` of them or
/// up to twice as many, and the end of the part of `range` that they cover.
fn select_lowest(
    values: impl Iterator<Item = u64>,
    mut range: Range<u64>,
    count: usize,
) -> (Vec<u64>, u64) {
    let mut lowest = Vec::new();
    for value in values {
        if range.contains(&value) {
            lowest.push(value);
        }
        if lowest.len() == 2 * count {
            range.end = *lowest.select_nth_unstable(count).1;
            lowest.truncate(count);
        }
    }
    lowest.sort_unstable_by(|left, right| right.cmp(left));
    lowest.shrink_to_fit();
    (lowest, range.end)
}

impl RealmSource<'_> {
    /// Returns the keys of the first puts at `positions`. They end with `None` at a body in transit.
    fn read_sort_keys(&self, positions: &[Cursor]) -> Result<Vec<Option<SortKey>>> {
        let mut keys = Vec::new();
        for entry in self.ledger.read_entries(&self.realm, positions, MAX_PAGE_BYTES)? {
            keys.push(self.decode_sort_key(&entry)?);
            if keys.last() == Some(&None) {
                break;
            }
        }
        Ok(keys)
    }

    /// Returns `None` unless `entry` is a `record.put` whose body is not in transit.
    pub(super) fn decode_sort_key(&self, entry: &StoredEntry) -> Result<Option<SortKey>> {
        let Action::RecordPut { key, .. } = entry.entry.event.action else { return Ok(None) };
        let body = self.decode_body(entry)?;
        Ok((body.status != BodyStatus::Unavailable).then(|| SortKey::new(body.key.as_deref(), key)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_list_each_value_of_the_range_once_in_order() {
        let (mut range, mut listed) = (10..900, Vec::new());
        while !range.is_empty() {
            let batch;
            (batch, range.start) =
                select_lowest((0..1_000).map(|it| it * 77 % 1_000), range.clone(), 50);
            assert!(batch.len() < 100);
            listed.extend(batch.into_iter().rev());
        }
        assert_eq!(listed, Vec::from_iter(10..900));
    }
}
