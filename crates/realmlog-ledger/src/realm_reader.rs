//! Finding and decoding the chunks of one realm.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use realmlog_protocol::{Cursor, Event, EventId, Hash};
use realmlog_store::{Record, Result, SEQUENCE_GROUP_SIZE, StoreReader, filter_local};

use crate::commit_record::{
    Chunk, ChunkEntry, ChunkHeader, ChunkParts, MAX_CHUNK_ENTRIES, decode_chunk,
    decode_chunk_parts, parse_predecessor,
};
use crate::content::Content;
use crate::keys::Key;
use crate::realm::{Realm, RealmView, RecentCommit};
use crate::remote::{RemoteBlock, RemoteKey};

/// The location of every remote chunk. No record has it.
pub(crate) const REMOTE_LOCATION: u64 = u64::MAX;

/// A verified chunk that is not decoded yet.
pub(crate) struct ChunkRecord {
    pub header: ChunkHeader,
    pub source: ChunkSource,
}

pub(crate) enum ChunkSource {
    Local(Record),
    Remote(Arc<RemoteBlock>),
}

impl ChunkRecord {
    pub fn get_local_record(&self) -> Option<&Record> {
        if let ChunkSource::Local(record) = &self.source { Some(record) } else { None }
    }

    /// Returns the hash of the previous commit, from the first chunk of a commit after 0.
    pub fn get_previous_hash(&self) -> Option<Hash> {
        match &self.source {
            ChunkSource::Local(record) => parse_predecessor(&record.payload),
            ChunkSource::Remote(block) => {
                Some(block.get_commit(self.header.commit_number)?.previous_hash)
            }
        }
    }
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
    /// Whether released commits are fetched. Otherwise lookups miss them, and reads fail.
    pub may_fetch: bool,
    /// If `false`, fetched commits may lack their bodies, so that none must be read.
    pub needs_bodies: bool,
    /// Whether a scan only looks for the next position, for which it fetches nothing.
    pub is_page_full: bool,
    pub remote_block: Option<Arc<RemoteBlock>>,
    pub first_fetch_time: Option<std::time::Instant>,
    /// The commits for which `candidates` is complete.
    located_numbers: Range<u64>,
    /// Commit numbers with possible locations, in ascending order.
    candidates: Vec<(u64, u64)>,
}

impl<'a> RealmReader<'a> {
    pub fn new(content: &'a Content, view: &RealmView) -> Self {
        let (view, reader) = (view.clone(), content.store.create_reader());
        let (remote_block, candidates) = (None, Vec::new());
        Self {
            content,
            view,
            reader,
            may_fetch: false,
            needs_bodies: true,
            is_page_full: false,
            remote_block,
            first_fetch_time: None,
            located_numbers: 0..0,
            candidates,
        }
    }

    pub fn with_remote_history(self) -> Self {
        Self { may_fetch: true, ..self }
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
        let position = Cursor { commit_number: number, entry_index: 0 };
        if self.has_fetched_commit(number) {
            return self.read_remote_chunk(position);
        }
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
        self.read_absent_chunk(position)
    }

    /// Handles a chunk of the log that the local files lack.
    fn read_absent_chunk(&mut self, position: Cursor) -> Result<ChunkRecord> {
        // The remote prefix may grow without a compaction, and a fetched block then precedes files.
        if position.commit_number < self.view.remote_commit_count
            || self.content.store.get_compacted_end() > self.view.start_location
        {
            return self.read_remote_chunk(position);
        }
        let reason = format!("entry {position} of realm {} is not stored", self.view.head.realm);
        Err(self.content.build_corruption_error(reason))
    }

    /// Reads the chunk after `chunk` in the same commit.
    pub fn read_next_chunk(&mut self, chunk: &ChunkRecord) -> Result<Option<ChunkRecord>> {
        if !chunk.header.has_continuation {
            return Ok(None);
        }
        let next =
            chunk.get_local_record().map(|record| self.read_chunk_record(record.next_location));
        match next.transpose()?.flatten() {
            None => self.read_absent_chunk(chunk.header.get_cursor(MAX_CHUNK_ENTRIES)).map(Some),
            found => Ok(found),
        }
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
        match self.decode_local_chunk(chunk)? {
            Some(decoded) => Ok(decoded),
            None => self.decode_remote_chunk(chunk.header),
        }
    }

    /// Returns `None` if `chunk` is remote, or has been released since its record was read.
    pub fn decode_local_chunk(&mut self, chunk: &ChunkRecord) -> Result<Option<Chunk>> {
        let Some(record) = chunk.get_local_record() else { return Ok(None) };
        let realm = self.view.head.realm;
        filter_local(self.reader.decode_record(record, |input, dictionary| {
            decode_chunk(realm, record.location, input, dictionary)
        }))
    }

    pub fn read_entry(&mut self, position: Cursor) -> Result<Option<LocatedEntry>> {
        if position.commit_number > self.view.head.number {
            return Ok(None);
        }
        let chunk = self.seek_chunk(position, position.commit_number)?;
        let mut entries = self.decode_chunk(&chunk)?.into_located_entries();
        Ok(entries.find(|entry| entry.position == position))
    }

    /// Finds an event whose chunk is remote or not before `min_location`.
    pub fn find_event(&mut self, id: &EventId, min_location: u64) -> Result<Option<LocatedEntry>> {
        let content = self.content;
        let min_location = min_location.max(self.view.start_location);
        let key = content.hash_key(Key::Event(id));
        let local_entry = content.store.find_by_key(key, min_location, |location| {
            let Some(chunk) = self.read_chunk_record(location)? else { return Ok(None) };
            let mut entries =
                self.decode_local_chunk(&chunk)?.into_iter().flat_map(Chunk::into_located_entries);
            Ok(entries.find(|entry| entry.stored.entry.event.compute_id() == *id))
        })?;
        if local_entry.is_some() {
            return Ok(local_entry);
        }
        let numbers = self.find_remote_commits(RemoteKey::Event(*id))?;
        self.find_event_in(numbers.iter().copied(), id)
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

    /// Lists the matching entries of the local chunks indexed under `key`, without valid admissions.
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
                let decoded = self.decode_local_chunk(&chunk)?.into_iter();
                entries.extend(decoded.flat_map(Chunk::into_located_entries).filter(is_selected));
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
        let realm = self.view.head.realm;
        let decoded = chunk.get_local_record().and_then(|record| {
            self.reader.decode_unverified(record, |input, dictionary| {
                decode_chunk_parts(
                    realm,
                    record.location,
                    ChunkParts::Events(mask),
                    input,
                    dictionary,
                )
            })
        });
        decoded.into_iter().flat_map(Chunk::into_located_entries)
    }

    /// Returns `None` unless the record at `location` is a local chunk of this realm up to the head.
    pub fn read_chunk_record(&mut self, location: u64) -> Result<Option<ChunkRecord>> {
        if location == REMOTE_LOCATION {
            return Ok(None);
        }
        let Some(record) = self.reader.read_local_record(location)? else { return Ok(None) };
        let header = ChunkHeader::parse(&record.payload).filter(|header| {
            header.realm_start == self.view.start_location
                && header.commit_number <= self.view.head.number
        });
        Ok(header.map(|header| ChunkRecord { header, source: ChunkSource::Local(record) }))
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
