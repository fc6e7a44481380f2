//! Reading entries: by page, by position and by event id.

use std::ops::ControlFlow;

use realmlog_protocol::{BodyDigest, CircleId, Cursor, Entry, Event, EventId, RealmId, Timestamp};
use realmlog_store::{StoreError, filter_local};

use crate::LedgerKind;
use crate::bodies::BodyStatus;
use crate::error::{LedgerError, Result};
use crate::history::LedgerHistory;
use crate::ledger::Ledger;
use crate::realm::RealmHead;
use crate::realm_reader::{ChunkRecord, LocatedEntry, RealmReader};

/// Bounds the time of one page when a filter skips most entries.
const MAX_SCANNED_ENTRIES: usize = 4096;
/// What an entry without its body counts toward a page's `max_bytes`.
pub(crate) const ENTRY_BYTES_ESTIMATE: usize = 512;

/// The range and size of a page of entries.
#[derive(Clone, Copy, Debug)]
pub struct EntryRequest {
    /// The first position to consider. An index past the end of its commit means the next commit.
    pub start: Cursor,
    /// The page ends at this many entries.
    pub max_entries: usize,
    /// The page ends with the entry that reaches this many bytes.
    pub max_bytes: usize,
}

/// How much of an entry a page includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryAccess {
    /// Nothing.
    Skip,
    /// The entry, with [`BodyStatus::Unavailable`].
    HeaderOnly,
    /// The entry and its body.
    WithBody,
}

/// An entry of a realm's log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredEntry {
    /// The entry's position.
    pub position: Cursor,
    /// Its commit's timestamp.
    pub timestamp: Timestamp,
    /// The id of its event.
    pub event_id: EventId,
    /// The event and its admission.
    pub entry: Entry,
    /// The event's body.
    pub body: BodyStatus,
}

/// The result of [`Ledger::read_entry_page`].
#[derive(Clone, Debug)]
pub struct EntryPage {
    /// The entries in log order. The page may be short or empty before the head is reached.
    pub entries: Vec<StoredEntry>,
    /// The start of the next page. Its commit number exceeds the head's once the log is exhausted.
    pub next: Cursor,
    /// The head that the page reflects.
    pub head: RealmHead,
}

/// An entry whose body this node has never received.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingBody {
    /// The entry's position.
    pub position: Cursor,
    /// The circle whose members may read the body.
    pub circle: CircleId,
    /// The body's hash and length.
    pub digest: BodyDigest,
}

/// The result of [`Ledger::list_missing_bodies`]. `next` and `head` are as in [`EntryPage`].
#[derive(Clone, Debug)]
pub struct MissingBodyPage {
    /// The missing bodies in log order.
    pub bodies: Vec<MissingBody>,
    /// The start of the next page.
    pub next: Cursor,
    /// The head that the page reflects.
    pub head: RealmHead,
}

impl Ledger {
    /// Reads the entries from `request.start` that `filter` selects.
    pub fn read_entry_page(
        &self,
        realm: &RealmId,
        request: &EntryRequest,
        filter: impl FnMut(&Event) -> EntryAccess,
    ) -> Result<EntryPage> {
        self.read_selected_entry_page(realm, request, usize::MAX, filter)
    }

    /// Like [`Self::read_entry_page`], but also ends at `max_selected` entries with
    /// [`EntryAccess::WithBody`].
    pub fn read_selected_entry_page(
        &self,
        realm: &RealmId,
        request: &EntryRequest,
        max_selected: usize,
        mut filter: impl FnMut(&Event) -> EntryAccess,
    ) -> Result<EntryPage> {
        let page = self.read_log(realm, request.start.commit_number, |reader| {
            let (mut entries, mut byte_count, mut selected_count) = (Vec::new(), 0, 0);
            let next = reader.scan_entries(request.start, |reader, entry| {
                if reader.is_page_full || request.max_entries.min(max_selected) == 0 {
                    return Ok(ControlFlow::Break(()));
                }
                let body = match filter(&entry.stored.entry.event) {
                    EntryAccess::Skip => return Ok(ControlFlow::Continue(())),
                    EntryAccess::HeaderOnly => BodyStatus::Unavailable,
                    EntryAccess::WithBody => {
                        selected_count += 1;
                        reader.read_body_status(&entry)?
                    }
                };
                byte_count += ENTRY_BYTES_ESTIMATE;
                if let BodyStatus::Present(body) = &body {
                    byte_count += body.content.len();
                }
                entries.push(entry.into_stored_entry(body));
                reader.is_page_full = entries.len() >= request.max_entries
                    || selected_count >= max_selected
                    || byte_count >= request.max_bytes;
                Ok(ControlFlow::Continue(()))
            })?;
            Ok(Some(EntryPage { entries, next, head: reader.view.head }))
        })?;
        page.ok_or(LedgerError::UnknownRealm(*realm))
    }

    /// Lists the unredacted entries from `start` whose body was never stored, in the circles for
    /// which `includes_circle` returns `true`. Scans a bounded number of entries and reads no body.
    pub fn list_missing_bodies(
        &self,
        realm: &RealmId,
        start: Cursor,
        mut includes_circle: impl FnMut(&CircleId) -> bool,
    ) -> Result<MissingBodyPage> {
        let page = self.read_log(realm, start.commit_number, |reader| {
            let mut bodies = Vec::new();
            let next = reader.scan_local_entries(start, |reader, entry| {
                let event = &entry.stored.entry.event;
                if let (Some(digest), None) = (event.body, entry.stored.body)
                    && let circle = event.get_body_circle(event.compute_id())
                    && includes_circle(&circle)
                    && reader.is_body_missing(&entry)?
                {
                    bodies.push(MissingBody { position: entry.position, circle, digest });
                }
                Ok(ControlFlow::Continue(()))
            })?;
            Ok(Some(MissingBodyPage { bodies, next, head: reader.view.head }))
        })?;
        page.ok_or(LedgerError::UnknownRealm(*realm))
    }

    /// Returns whether the body at `position` is gone and [`Self::list_missing_bodies`] omits it, so
    /// that no repair restores it.
    pub fn is_body_erased(&self, realm: &RealmId, position: Cursor) -> Result<bool> {
        let is_erased = self.read_log(realm, position.commit_number, |reader| {
            let Some(entry) = reader.read_entry(position)? else { return Ok(None) };
            // In this order, because a missing body can arrive at any time.
            Ok(Some(
                !reader.is_body_missing(&entry)?
                    && reader.read_body_status(&entry)? == BodyStatus::Gone,
            ))
        })?;
        Ok(is_erased.unwrap_or(false))
    }

    /// Returns the position of an event of any age. A mirror that has dropped commits of `realm` fails
    /// with [`LedgerError::UnverifiedAbsence`] instead of returning `None`.
    pub fn find_event(&self, realm: &RealmId, event_id: &EventId) -> Result<Option<Cursor>> {
        let position = self.read_log(realm, u64::MAX, |reader| {
            Ok(reader.find_event(event_id, 0)?.map(|entry| entry.position))
        })?;
        self.check_lookup(realm, position)
    }

    /// No digest covers the set of event ids, so a source can deny a dropped event.
    fn check_lookup<T>(&self, realm: &RealmId, result: Option<T>) -> Result<Option<T>> {
        let is_unverified = result.is_none()
            && self.get_kind() == LedgerKind::Mirror
            && self.count_remote_commits(realm) > 0;
        if is_unverified { Err(LedgerError::UnverifiedAbsence) } else { Ok(result) }
    }

    /// Like [`Ledger::find_event`] for an event whose basis is commit `basis_number`. With a recent
    /// basis it reads no file.
    pub fn find_event_after(
        &self,
        realm: &RealmId,
        event_id: &EventId,
        basis_number: u64,
    ) -> Result<Option<Cursor>> {
        self.shared.read(|content| {
            let position = content.inspect_realm(realm, |realm| {
                LedgerHistory::new(content, &realm.summary.view, &realm.recent_commits)
                    .find_event(event_id, basis_number)
            });
            position.unwrap_or(Ok(None))
        })
    }

    /// Like [`Ledger::find_event`], but returns the event with its body.
    pub fn read_event(&self, realm: &RealmId, event_id: &EventId) -> Result<Option<StoredEntry>> {
        let entry = self.read_log(realm, u64::MAX, |reader| {
            reader.find_event(event_id, 0)?.map(|entry| reader.attach_body(entry)).transpose()
        })?;
        self.check_lookup(realm, entry)
    }

    /// Reads the entry at `position`, with its body.
    pub fn read_entry(&self, realm: &RealmId, position: Cursor) -> Result<Option<StoredEntry>> {
        self.read_log(realm, position.commit_number, |reader| {
            reader.read_entry(position)?.map(|entry| reader.attach_body(entry)).transpose()
        })
    }

    /// Like [`Self::read_entry`], but returns `None` instead of fetching a released entry or body.
    pub fn read_local_entry(
        &self,
        realm: &RealmId,
        position: Cursor,
    ) -> Result<Option<StoredEntry>> {
        self.read_log(realm, position.commit_number, |reader| {
            reader.may_fetch = false;
            let entry = realmlog_store::filter_local(reader.read_entry(position))?.flatten();
            entry.map_or(Ok(None), |entry| realmlog_store::filter_local(reader.attach_body(entry)))
        })
    }

    /// Reads the entries at the ascending `positions` with their bodies, through the one that reaches
    /// `max_bytes`. Entries of one commit share their reads. Fails if the log lacks one of them.
    pub fn read_entries(
        &self,
        realm: &RealmId,
        positions: &[Cursor],
        max_bytes: usize,
    ) -> Result<Vec<StoredEntry>> {
        let entries = self.read_log(realm, u64::MAX, |reader| {
            let (mut entries, mut byte_count) = (Vec::new(), 0);
            for group in positions.chunk_by(|left, right| left.commit_number == right.commit_number)
            {
                let number = group[0].commit_number;
                if number > reader.view.head.number {
                    return Ok(None);
                }
                let mut chunk = reader.read_first_chunk(number, number)?;
                let mut decoded = Vec::new().into_iter();
                for &position in group {
                    let mut entry = decoded.find(|entry: &LocatedEntry| entry.position == position);
                    if entry.is_none() {
                        chunk = reader.advance_chunk(chunk, position)?;
                        decoded =
                            Vec::from_iter(reader.decode_chunk(&chunk)?.into_located_entries())
                                .into_iter();
                        entry = decoded.find(|entry| entry.position == position);
                    }
                    let Some(entry) = entry else { return Ok(None) };
                    byte_count +=
                        entry.stored.entry.event.body.map_or(0, |body| body.length as usize);
                    entries.push(reader.attach_body(entry)?);
                    if byte_count >= max_bytes {
                        return Ok(Some(entries));
                    }
                }
            }
            Ok(Some(entries))
        })?;
        entries.ok_or(LedgerError::UnknownRealm(*realm))
    }

    /// Calls `read` with a reader that is likely to start at commit `first_number`. Returns `None`
    /// for an unknown realm.
    pub(crate) fn read_log<T>(
        &self,
        realm: &RealmId,
        first_number: u64,
        read: impl FnOnce(&mut RealmReader) -> Result<Option<T>, StoreError>,
    ) -> Result<Option<T>> {
        self.shared.read(|content| {
            content
                .inspect_realm(realm, |realm| {
                    RealmReader::starting_at(content, realm, first_number).with_remote_history()
                })
                .map_or(Ok(None), |mut reader| read(&mut reader))
        })
    }
}

impl LocatedEntry {
    fn into_stored_entry(self, body: BodyStatus) -> StoredEntry {
        let Self { position, timestamp, stored, .. } = self;
        let event_id = stored.entry.event.compute_id();
        StoredEntry { position, timestamp, event_id, entry: stored.entry, body }
    }
}

impl RealmReader<'_> {
    pub fn attach_body(&mut self, entry: LocatedEntry) -> Result<StoredEntry, StoreError> {
        let body = self.read_body_status(&entry)?;
        Ok(entry.into_stored_entry(body))
    }

    /// Like [`Self::scan_entries`], but skips the commits that have been released.
    fn scan_local_entries(
        &mut self,
        start: Cursor,
        mut visit: impl FnMut(&mut Self, LocatedEntry) -> Result<ControlFlow<()>, StoreError>,
    ) -> Result<Cursor, StoreError> {
        self.may_fetch = false;
        let end =
            self.view.remote_commit_count.min(start.commit_number + MAX_SCANNED_ENTRIES as u64);
        if start.commit_number >= end {
            return self.scan_entries(start, visit);
        }
        for number in start.commit_number..end {
            let mut current = filter_local(self.read_first_chunk(number, end - 1))?;
            while let Some(chunk) = current {
                for entry in self.decode_chunk(&chunk)?.into_located_entries() {
                    let position = entry.position;
                    if position >= start && visit(self, entry)?.is_break() {
                        return Ok(position);
                    }
                }
                current = self.read_next_chunk(&chunk)?;
            }
        }
        Ok(Cursor { commit_number: end, entry_index: 0 })
    }

    /// Like [`Self::seek_chunk`], but returns `None` instead of fetching.
    fn seek_local_chunk(&mut self, position: Cursor) -> Result<Option<ChunkRecord>, StoreError> {
        let may_fetch = std::mem::replace(&mut self.may_fetch, false);
        let chunk = self.seek_chunk(position, self.view.head.number);
        self.may_fetch = may_fetch;
        filter_local(chunk)
    }

    /// Offers `visit` a bounded number of entries from `start`, and returns the position of the
    /// first entry that it declined or was not offered.
    pub fn scan_entries(
        &mut self,
        start: Cursor,
        mut visit: impl FnMut(&mut Self, LocatedEntry) -> Result<ControlFlow<()>, StoreError>,
    ) -> Result<Cursor, StoreError> {
        let head_number = self.view.head.number;
        let (mut next, mut scanned_count) = (start, 0);
        while next.commit_number <= head_number
            && (next == start || !self.is_fetch_overdue(next.commit_number))
        {
            let mut current = if self.is_page_full {
                let Some(chunk) = self.seek_local_chunk(next)? else { break };
                Some(chunk)
            } else {
                Some(self.seek_chunk(next, head_number)?)
            };
            while let Some(chunk) = current {
                let entries = self.decode_chunk(&chunk)?.into_located_entries();
                for entry in entries.filter(|entry| entry.position >= start) {
                    let position = entry.position;
                    if scanned_count == MAX_SCANNED_ENTRIES || visit(self, entry)?.is_break() {
                        return Ok(position);
                    }
                    scanned_count += 1;
                }
                current = self.read_next_chunk(&chunk)?;
            }
            next = Cursor { commit_number: next.commit_number + 1, entry_index: 0 };
        }
        Ok(next)
    }
}
