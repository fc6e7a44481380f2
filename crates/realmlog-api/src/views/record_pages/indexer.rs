//! Fills a [`KeyIndex`] from a circle's current records, and then follows the log.
//!
//! The work is done in steps by the requests that need it, so an index that nobody reads costs nothing.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Instant;

use realmlog_client::BodyStatus;
use realmlog_ledger::{EntryAccess, EntryRequest, LedgerKind, StoredEntry, map_in_parallel};
use realmlog_protocol::{Action, CircleId, Cursor, Event, EventId, RecordKey};

use super::key_index::{KeyIndex, SortKey};
use crate::error::{ApiError, Result};
use crate::extract::MAX_PAGE_BYTES;
use crate::reader::RealmSource;

/// The keys of one circle, about 2 million. A larger circle is indexed one range at a time.
pub(super) const MAX_KEY_BYTES: usize = 128 << 20;
/// Records that one step lists under the realm's lock, or entries that it reads.
const STEP_ITEMS: usize = 4_096;
const PARALLEL_STEPS: usize = 4;

pub(super) struct Indexer {
    circle: CircleId,
    pub keys: KeyIndex,
    /// The current versions that have been erased. `keys` may still have their plaintext keys.
    pub erased_versions: BTreeMap<RecordKey, u64>,
    /// The realm's, before any key was read.
    redaction_version: Option<u64>,
    /// Where the listing of the state continues, until it has ended.
    next_record: Option<Bound<RecordKey>>,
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

impl Indexer {
    /// Creates an index of the keys from `start`.
    pub fn new(source: &RealmSource<'_>, circle: CircleId, start: &str) -> Result<Self> {
        let head = source.ledger.get_head(&source.realm);
        let head = head.ok_or_else(|| ApiError::from_lost_realm(&source.realm))?;
        Ok(Self {
            circle,
            keys: KeyIndex::new(start, MAX_KEY_BYTES),
            erased_versions: BTreeMap::new(),
            redaction_version: source.ledger.get_redaction_version(&source.realm),
            next_record: Some(Bound::Unbounded),
            unread_versions: Vec::new(),
            next_entry: Cursor { commit_number: head.number + 1, entry_index: 0 },
            current_event_count: None,
        })
    }

    pub fn count_bytes(&self) -> usize {
        self.keys.count_bytes()
            + self.erased_versions.len() * 2 * size_of::<(RecordKey, u64)>()
            + self.unread_versions.capacity() * size_of::<u64>()
    }

    /// Starts again if that is cheaper than following the log, or if most keys are of deleted records.
    pub fn restart_if_outdated(&mut self, source: &RealmSource<'_>) -> Result<()> {
        // A mirror keeps the current records, so listing them must not need what it has dropped.
        if source.ledger.get_kind() == LedgerKind::Mirror
            && self.next_entry.commit_number < source.ledger.count_remote_commits(&source.realm)
        {
            *self = Self::new(source, self.circle, self.keys.get_start())?;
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
            || self.keys.count_keys() > 2 * record_count + STEP_ITEMS
        {
            *self = Self::new(source, self.circle, self.keys.get_start())?;
        }
        Ok(())
    }

    /// Makes at least one step, and stops at the head or after `deadline`.
    pub fn advance_index(
        &mut self,
        source: &RealmSource<'_>,
        deadline: Instant,
    ) -> Result<IndexStatus> {
        loop {
            let status = match self.next_record {
                Some(start) => self.list_versions(source, start)?,
                None if !self.unread_versions.is_empty() => self.read_listed_keys(source)?,
                None => self.follow_log(source)?,
            };
            if !matches!(status, IndexStatus::Incomplete) || Instant::now() >= deadline {
                return Ok(status);
            }
        }
    }

    fn list_versions(
        &mut self,
        source: &RealmSource<'_>,
        start: Bound<RecordKey>,
    ) -> Result<IndexStatus> {
        self.next_record = source.read_state(|state| {
            let circle = state.get_circle(&self.circle).into_iter();
            let mut records =
                circle.flat_map(|circle| circle.records.range((start, Bound::Unbounded)));
            self.unread_versions
                .extend(records.by_ref().take(STEP_ITEMS).map(|(_, record)| record.version));
            Ok(records.next().map(|(key, _)| Bound::Included(*key)))
        })?;
        if self.next_record.is_none() {
            self.unread_versions.sort_unstable_by(|left, right| right.cmp(left));
        }
        Ok(IndexStatus::Incomplete)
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
            keys.into_iter().flatten().for_each(|key| self.keys.insert_key(key));
        }
        self.unread_versions.truncate(self.unread_versions.len() - positions.len());
        self.unread_versions.extend(unread_versions.into_iter().rev());
        if is_waiting_for_body {
            return Ok(IndexStatus::WaitingForBody);
        }
        if self.unread_versions.is_empty() {
            self.unread_versions = Vec::new();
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
                    *self = Self::new(source, self.circle, self.keys.get_start())?;
                    return Ok(IndexStatus::Incomplete);
                }
                continue;
            }
            let Some(key) = source.decode_sort_key(entry)? else {
                return Ok(IndexStatus::WaitingForBody);
            };
            self.keys.insert_key(key);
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
            self.keys.insert_key(SortKey::Unknown(key));
        }
        Ok(())
    }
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
