//! A scan of the whole record log that goes on after damage.

use std::ops::Range;

use foldhash::HashMap;
use realmlog_protocol::{Commit, RealmId};
use realmlog_store::{Record, Result, ScannedRecord, Store, StoreError, StoreReader};

use super::literals::LiteralSearch;
use crate::commit_record::{ChunkHeader, decode_chunk};
use crate::logged_commit::LoggedCommit;
use crate::side_record::SideRecord;

/// The commits before a readable one that count as unreadable. Earlier ones are mostly dropped.
const MAX_UNREADABLE_PER_GAP: u64 = 16;

pub(crate) enum LogItem {
    /// With its location.
    Side(u64, SideRecord<'static>),
    /// The first chunk of a commit.
    Commit(ChunkHeader, Record),
    /// The location of bytes that fail their checksum.
    Damage(u64),
}

pub(crate) struct LogScan<'a> {
    pub reader: StoreReader<'a>,
    locations: Range<u64>,
    search: LiteralSearch,
    /// By realm start, the number after the last readable commit and the location of that commit.
    last_commits: HashMap<u64, (u64, u64)>,
    /// By realm start, the commits that precede a readable one and may be in a damaged range.
    unreadable_numbers: HashMap<u64, Vec<u64>>,
}

impl<'a> LogScan<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self {
            reader: store.create_reader(),
            locations: 0..store.get_ends().get_record_end(),
            search: LiteralSearch::default(),
            last_commits: HashMap::default(),
            unreadable_numbers: HashMap::default(),
        }
    }

    /// Adds `commits`, which are copies of unreadable ones, to the candidates for damaged literals.
    pub fn with_supplied_commits(mut self, commits: Vec<Commit>) -> Self {
        self.search.supplied_commits = commits;
        self
    }

    pub fn read_item(&mut self) -> Result<Option<LogItem>> {
        while let Some(scanned) = self.reader.scan_record(&mut self.locations)? {
            let record = match scanned {
                ScannedRecord::Intact(record) => record,
                ScannedRecord::Damaged(range) => {
                    self.search.damaged_ranges.push(range.clone());
                    return Ok(Some(LogItem::Damage(range.start)));
                }
            };
            if let Some(header) = ChunkHeader::parse(&record.payload) {
                if header.first_entry_index == 0 {
                    return Ok(Some(LogItem::Commit(header, record)));
                }
            } else if let Some(Some(side_record)) =
                filter_readable(SideRecord::decode(&mut self.reader, &record))?
            {
                let keys = &mut self.search.keys;
                match &side_record {
                    SideRecord::Evidence { id, object } => keys.add_evidence(*id, object),
                    SideRecord::Revocations { segment, .. } => {
                        segment.list_objects().for_each(|(id, entry)| keys.add_evidence(id, &entry))
                    }
                    _ => {}
                }
                return Ok(Some(LogItem::Side(record.location, side_record)));
            }
        }
        Ok(None)
    }

    /// Returns `None` if a chunk of the commit, or a value that it refers to and that cannot be
    /// restored, is damaged or released. `realm` is zero if it is unknown.
    pub fn read_commit(&mut self, realm: RealmId, record: Record) -> Result<Option<LoggedCommit>> {
        let mut result = LoggedCommit::read(&mut self.reader, realm, record.clone());
        if matches!(result, Err(StoreError::Corrupt { .. })) && realm != RealmId::ZERO {
            self.search.restore_literals(&mut self.reader, realm, &record);
            result = LoggedCommit::read(&mut self.reader, realm, record.clone());
        }
        let Some(commit) = filter_readable(result)? else { return Ok(None) };
        let ChunkHeader { realm_start, commit_number, .. } = commit.chunks[0].header;
        let gap = self.find_gap(realm_start, commit_number);
        if !gap.is_empty() {
            self.unreadable_numbers.entry(realm_start).or_default().extend(gap);
        }
        self.last_commits.insert(realm_start, (commit_number + 1, record.location));
        Ok(Some(commit))
    }

    /// Returns the realm among `candidates` in which the first event of `record` has a valid signature.
    /// A record omits its realm's id.
    pub fn identify_realm(&mut self, record: &Record, candidates: &[RealmId]) -> Option<RealmId> {
        candidates.iter().copied().find(|realm| {
            let chunk = self.reader.decode_record(record, |input, dictionary| {
                decode_chunk(*realm, record.location, input, dictionary)
            });
            let first_entry = chunk.ok().and_then(|chunk| chunk.entries.into_iter().next());
            first_entry.is_some_and(|first| self.search.keys.is_event_signed(&first.entry.event))
        })
    }

    /// Lists the commits of a realm that may hold damaged literals, once [`Self::read_commit`] has been
    /// called for all its records.
    pub fn list_unreadable_numbers(&self, realm_start: u64, commit_count: u64) -> Vec<u64> {
        let numbers = self.unreadable_numbers.get(&realm_start).into_iter().flatten().copied();
        numbers.chain(self.find_gap(realm_start, commit_count)).collect()
    }

    /// Returns the last commits before `end_number` that have not been read, if damage can be the cause.
    fn find_gap(&self, realm_start: u64, end_number: u64) -> Range<u64> {
        let (number, location) = *self.last_commits.get(&realm_start).unwrap_or(&(0, realm_start));
        match self.search.damaged_ranges.last().is_some_and(|range| range.end > location) {
            true => number.max(end_number.saturating_sub(MAX_UNREADABLE_PER_GAP))..end_number,
            false => 0..0,
        }
    }
}

/// Turns the error for damaged or released bytes into `None`.
pub(crate) fn filter_readable<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StoreError::NotLocal | StoreError::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}
