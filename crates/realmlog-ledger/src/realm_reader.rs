//! Finding and decoding the chunks of one realm.

use std::collections::VecDeque;
use std::ops::Range;

use realmlog_protocol::{Cursor, Event, EventId};
use realmlog_store::{Record, Result, SEQUENCE_GROUP_SIZE, StoreReader};

use crate::commit_record::{
    Chunk, ChunkEntry, ChunkHeader, ChunkParts, MAX_CHUNK_ENTRIES, decode_chunk, decode_chunk_parts,
};
use crate::content::Content;
use crate::keys::Key;
use crate::realm::{Realm, RealmView, RecentCommit};

/// A verified record that holds a chunk.
pub(crate) struct ChunkRecord {
    pub header: ChunkHeader,
    pub record: Record,
}

/// One decoded entry and where it was found.
pub(crate) struct LocatedEntry {
    pub position: Cursor,
    pub timestamp: u64,
    pub chunk_location: u64,
    pub stored: ChunkEntry,
}

impl Chunk {
    pub fn into_located_entries(self) -> impl Iterator<Item = LocatedEntry> {
        let Self { location, header, entries, .. } = self;
        entries.into_iter().enumerate().map(move |(offset, stored)| LocatedEntry {
            position: header.get_cursor(offset),
            timestamp: header.summary.timestamp,
            chunk_location: location,
            stored,
        })
    }
}

/// Reads a realm's log as of one head, without holding the realm's lock.
pub(crate) struct RealmReader<'a> {
    pub content: &'a Content,
    pub view: RealmView,
    pub reader: StoreReader<'a>,
    /// The commits for which `candidates` is complete.
    located_numbers: Range<u64>,
    /// Commit numbers with possible locations, in ascending order.
    candidates: Vec<(u64, u64)>,
}

impl<'a> RealmReader<'a> {
    pub fn new(content: &'a Content, view: &RealmView) -> Self {
        let (view, reader) = (view.clone(), content.store.create_reader());
        Self { content, view, reader, located_numbers: 0..0, candidates: Vec::new() }
    }

    /// Creates a reader that needs no index lookup to start at a recent `first_number`.
    pub fn starting_at(content: &'a Content, realm: &Realm, first_number: u64) -> Self {
        let mut reader = Self::new(content, &realm.summary.view);
        let recent = &realm.recent_commits;
        if let Some(index) = find_recent_index(recent, realm.get_head().number, first_number) {
            let commits = recent.range(index..).take(SEQUENCE_GROUP_SIZE as usize);
            reader.candidates =
                (first_number..).zip(commits.map(|commit| commit.location)).collect();
            reader.located_numbers = first_number..first_number + reader.candidates.len() as u64;
        }
        reader
    }

    /// Reads the first chunk of commit `number`, which is at most `last_number` and the head's.
    /// The caller may go on to read through `last_number`.
    pub fn read_first_chunk(&mut self, number: u64, last_number: u64) -> Result<ChunkRecord> {
        if !self.located_numbers.contains(&number) {
            self.locate_commits(number, last_number)?;
        }
        let mut index = self.candidates.partition_point(|(candidate, _)| *candidate < number);
        while let Some(&(candidate, location)) = self.candidates.get(index)
            && candidate == number
        {
            if let Some(chunk) = self.read_chunk_record(location)?
                && (chunk.header.commit_number, chunk.header.first_entry_index) == (number, 0)
            {
                return Ok(chunk);
            }
            index += 1;
        }
        let realm = self.view.head.realm;
        let reason = format!("commit {number} of realm {realm} is not in the index");
        Err(self.content.build_corruption_error(reason))
    }

    /// Reads the chunk after `chunk` in the same commit.
    pub fn read_next_chunk(&mut self, chunk: &ChunkRecord) -> Result<Option<ChunkRecord>> {
        if !chunk.header.has_continuation {
            return Ok(None);
        }
        let next = self.read_chunk_record(chunk.record.next_location)?;
        next.map(Some).ok_or_else(|| {
            let (number, realm) = (chunk.header.commit_number, self.view.head.realm);
            let reason = format!("commit {number} of realm {realm} is incomplete");
            self.content.build_corruption_error(reason)
        })
    }

    /// Reads the chunk that would hold `position`, or else the last chunk of its commit.
    pub fn seek_chunk(&mut self, position: Cursor, last_number: u64) -> Result<ChunkRecord> {
        let chunk = self.read_first_chunk(position.commit_number, last_number)?;
        self.advance_chunk(chunk, position)
    }

    /// Like [`Self::seek_chunk`], from a `chunk` of the same commit that is not after `position`.
    pub fn advance_chunk(
        &mut self,
        mut chunk: ChunkRecord,
        position: Cursor,
    ) -> Result<ChunkRecord> {
        while chunk.header.get_cursor(MAX_CHUNK_ENTRIES) <= position
            && let Some(next) = self.read_next_chunk(&chunk)?
        {
            chunk = next;
        }
        Ok(chunk)
    }

    pub fn decode_chunk(&mut self, chunk: &ChunkRecord) -> Result<Chunk> {
        let (realm, location) = (self.view.head.realm, chunk.record.location);
        self.reader.decode_record(&chunk.record, |input, dictionary| {
            decode_chunk(realm, location, input, dictionary)
        })
    }

    pub fn read_entry(&mut self, position: Cursor) -> Result<Option<LocatedEntry>> {
        if position.commit_number > self.view.head.number {
            return Ok(None);
        }
        let chunk = self.seek_chunk(position, position.commit_number)?;
        let mut entries = self.decode_chunk(&chunk)?.into_located_entries();
        Ok(entries.find(|entry| entry.position == position))
    }

    /// Finds an event whose chunk is not before `min_location`.
    pub fn find_event(&mut self, id: &EventId, min_location: u64) -> Result<Option<LocatedEntry>> {
        let content = self.content;
        let min_location = min_location.max(self.view.start_location);
        content.store.find_by_key(content.hash_key(Key::Event(id)), min_location, |location| {
            let Some(chunk) = self.read_chunk_record(location)? else { return Ok(None) };
            let mut entries = self.decode_chunk(&chunk)?.into_located_entries();
            Ok(entries.find(|entry| entry.stored.entry.event.compute_id() == *id))
        })
    }

    /// Like [`Self::read_entry`] with fewer reads. The admission is not valid. The event's circle,
    /// evidence id and basis digest are unverified if `resolves_event`, and otherwise not valid.
    pub fn peek_entry(
        &mut self,
        position: Cursor,
        resolves_event: bool,
    ) -> Result<Option<LocatedEntry>> {
        if position.commit_number > self.view.head.number {
            return Ok(None);
        }
        let chunk = self.seek_chunk(position, position.commit_number)?;
        let mask = u16::from(resolves_event) << (position.entry_index as usize % MAX_CHUNK_ENTRIES);
        match self.peek_events(&chunk, mask).find(|entry| entry.position == position) {
            None => self.read_entry(position),
            found => Ok(found),
        }
    }

    /// Lists the matching entries of the chunks indexed under `key`, without valid admissions.
    ///
    /// `is_candidate` sees entries whose circle, evidence id and basis digest may be zero. They are
    /// read only for candidates, and `is_match` must verify those that the caller uses.
    pub fn list_matching_entries(
        &mut self,
        key: Key,
        min_location: u64,
        is_candidate: impl Fn(&ChunkEntry) -> bool,
        is_match: impl Fn(&Event) -> bool,
    ) -> Result<Vec<LocatedEntry>> {
        let (content, mut entries) = (self.content, Vec::new());
        let min_location = min_location.max(self.view.start_location);
        let is_selected = |entry: &LocatedEntry| {
            is_candidate(&entry.stored) && is_match(&entry.stored.entry.event)
        };
        content.store.find_by_key(content.hash_key(key), min_location, |location| {
            let Some(chunk) = self.read_chunk_record(location)? else { return Ok(None) };
            let offsets = self.peek_events(&chunk, 0).take(MAX_CHUNK_ENTRIES).enumerate();
            let mask = offsets
                .map(|(offset, entry)| u16::from(is_candidate(&entry.stored)) << offset)
                .sum();
            let previous_count = entries.len();
            entries.extend(self.peek_events(&chunk, mask).filter(is_selected));
            if entries.len() == previous_count {
                // Only the checksum tells a mismatch from a damaged value.
                entries
                    .extend(self.decode_chunk(&chunk)?.into_located_entries().filter(is_selected));
            }
            Ok(None::<()>)
        })?;
        Ok(entries)
    }

    /// Decodes [`ChunkParts::Events`]. Yields nothing after an error.
    fn peek_events(
        &mut self,
        chunk: &ChunkRecord,
        mask: u16,
    ) -> impl Iterator<Item = LocatedEntry> + use<> {
        let (realm, location) = (self.view.head.realm, chunk.record.location);
        let decoded = self.reader.decode_unverified(&chunk.record, |input, dictionary| {
            decode_chunk_parts(realm, location, ChunkParts::Events(mask), input, dictionary)
        });
        decoded.into_iter().flat_map(Chunk::into_located_entries)
    }

    /// Returns `None` unless the record at `location` is a chunk of this realm up to the head.
    pub fn read_chunk_record(&mut self, location: u64) -> Result<Option<ChunkRecord>> {
        let record = self.reader.read_record(location)?;
        let header = ChunkHeader::parse(&record.payload).filter(|header| {
            header.realm_start == self.view.start_location
                && header.commit_number <= self.view.head.number
        });
        Ok(header.map(|header| ChunkRecord { header, record }))
    }

    fn locate_commits(&mut self, first_number: u64, last_number: u64) -> Result<()> {
        let key_count = (SEQUENCE_GROUP_SIZE - first_number % SEQUENCE_GROUP_SIZE)
            .min(last_number - first_number + 1);
        let first_key = self.content.hash_key(Key::Commit(&self.view.head.realm, first_number));
        let store = &self.content.store;
        let entries = store.list_sequence_group(first_key, key_count, self.view.start_location)?;
        self.candidates = entries
            .into_iter()
            .map(|(key, location)| (first_number + (key.0 - first_key.0), location))
            .collect();
        self.located_numbers = first_number..first_number + key_count;
        Ok(())
    }
}

/// Returns the index of commit `number` in `recent`, which ends with commit `head_number`.
pub(crate) fn find_recent_index(
    recent: &VecDeque<RecentCommit>,
    head_number: u64,
    number: u64,
) -> Option<usize> {
    recent.len().checked_sub(head_number.checked_sub(number)? as usize + 1)
}
