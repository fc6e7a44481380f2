//! What stays of a released chunk, at its location and so under its index keys.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::CommitSummary;
use realmlog_protocol::{Action, Entry, EventId, Hash, MessageId, RealmId, encode};
use realmlog_store::{Result, filter_local};

use super::RemoteKey;
use crate::commit_record::Chunk;
use crate::error::LedgerError;
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::realm_reader::RealmReader;
use crate::side_record::SideRecord;

/// Each commit with a multiple of this as its number is an anchor.
pub(crate) const ANCHOR_COMMIT_INTERVAL: u64 = 256;
/// So is each commit that passes a multiple of this many events, or has this many bytes of bodies.
/// Together they bound the size of a [`DroppedBlock`].
const ANCHOR_EVENT_INTERVAL: u64 = 1_024;
const ANCHOR_BODY_BYTES: u64 = 32 << 10;
/// Among a stub's `event_ids`, marks a chunk with an edit or a redaction. No event has this id.
pub(super) const MESSAGE_CHANGE_MARKER: EventId = EventId(Hash::ZERO);

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkStub {
    pub realm_start: u64,
    /// The posts that the chunk redacted, for ever.
    pub redactions: Vec<(EventId, MessageId)>,
    /// In a mirror, while rule V7 needs them. [`MESSAGE_CHANGE_MARKER`] stays for ever.
    pub event_ids: Vec<EventId>,
    /// In a mirror, the commit's number and summary, while rules V6 and V7 need them, in an anchor
    /// and with that marker.
    pub commit: Option<(u64, CommitSummary)>,
    pub anchor: Option<Anchor>,
}

impl ChunkStub {
    /// Returns whether a mirror keeps `commit`.
    pub fn needs_commit(&self) -> bool {
        self.anchor.is_some() || !self.event_ids.is_empty()
    }

    /// Returns the payload of the stub's record, or `None` if nothing needs one.
    pub fn encode_unless_empty(self) -> Option<Vec<u8>> {
        (self.commit.is_some() || !self.redactions.is_empty())
            .then(|| encode(&SideRecord::Stub(self)))
    }
}

impl Chunk {
    /// Lists the posts that this chunk of `realm` redacts.
    pub fn list_redactions(&self, realm: RealmId) -> Vec<(EventId, MessageId)> {
        let events = self.entries.iter().map(|stored| &stored.entry.event);
        let redactions = events.filter_map(|event| match &event.action {
            Action::MessageRedact(message) => {
                Some((message.post, message.compute_message_id(realm, event.circle)))
            }
            _ => None,
        });
        redactions.collect()
    }
}

/// Authenticates the commits before the one that holds it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Anchor {
    pub previous_hash: Hash,
    /// The number of events before the commit.
    pub ordinal: u64,
}

impl Anchor {
    /// Returns `None` unless the commit with these `entries` is an anchor.
    pub fn select<'a>(
        number: u64,
        summary: &CommitSummary,
        previous_hash: Hash,
        entries: impl Iterator<Item = &'a Entry>,
    ) -> Option<Self> {
        let (mut ordinal, mut body_bytes) = (summary.event_count, 0);
        for entry in entries {
            ordinal -= 1;
            body_bytes += entry.event.body.map_or(0, |body| u64::from(body.length));
        }
        let is_anchor = number.is_multiple_of(ANCHOR_COMMIT_INTERVAL)
            || ordinal / ANCHOR_EVENT_INTERVAL != summary.event_count / ANCHOR_EVENT_INTERVAL
            || body_bytes >= ANCHOR_BODY_BYTES;
        is_anchor.then_some(Self { previous_hash, ordinal })
    }
}

/// Consecutive commits of a mirror's remote prefix, with what verifies a copy of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DroppedBlock {
    /// The commits' numbers.
    pub numbers: Range<u64>,
    /// The ordinals of their events.
    pub ordinals: Range<u64>,
    /// The hash of the commit before them, or zero.
    pub previous_hash: Hash,
    /// The hash of the last of them.
    pub last_hash: Hash,
}

impl Ledger {
    /// Returns the block of commit `number`, which is in this mirror's remote prefix. Reads only local files.
    pub fn locate_dropped_block(
        &self,
        realm: &RealmId,
        number: u64,
    ) -> crate::Result<DroppedBlock> {
        let block = self.read_log(realm, u64::MAX, |reader| {
            reader.may_fetch = false;
            reader.locate_block(number)
        })?;
        block.ok_or(LedgerError::UnknownRealm(*realm))
    }
}

impl RealmReader<'_> {
    /// Returns the first stub of this realm under `key` that satisfies `is_match`.
    pub fn find_stub(
        &self,
        key: Key,
        mut is_match: impl FnMut(&ChunkStub) -> bool,
    ) -> Result<Option<ChunkStub>> {
        let start = self.view.start_location;
        self.content.find_side_record(key, start, |record| match record {
            SideRecord::Stub(stub) => {
                (stub.realm_start == start && is_match(&stub)).then_some(stub)
            }
            _ => None,
        })
    }

    /// Lists the commits whose stubs the local index has under `key`. A source cannot omit these.
    pub fn list_stub_commits(&self, key: RemoteKey) -> Result<Vec<u64>> {
        let keys = match &key {
            RemoteKey::Event(id) => vec![Key::Event(id)],
            RemoteKey::Message(id) => vec![Key::Edit(id), Key::Redaction(id)],
        };
        let mut numbers = Vec::new();
        for key in keys {
            self.find_stub(key, |stub| {
                numbers.extend(stub.commit.map(|(number, _)| number));
                false
            })?;
        }
        Ok(numbers)
    }

    /// Returns the location and the stub of commit `number`, if it has one with its summary.
    pub fn find_commit_stub(&mut self, number: u64) -> Result<Option<(u64, ChunkStub)>> {
        if number >= self.view.remote_commit_count {
            return Ok(None);
        }
        let (content, start) = (self.content, self.view.start_location);
        let key = content.hash_key(Key::Commit(&self.view.head.realm, number));
        content.store.find_by_key(key, start, |location| {
            let Some(record) = self.reader.read_local_record(location)? else { return Ok(None) };
            let Some(SideRecord::Stub(stub)) = SideRecord::decode(&mut self.reader, &record)?
            else {
                return Ok(None);
            };
            let is_match =
                stub.realm_start == start && stub.commit.is_some_and(|(found, _)| found == number);
            Ok(is_match.then_some((location, stub)))
        })
    }

    /// Returns the number of events before commit `number`, if the local files have that commit.
    pub fn find_local_ordinal(&mut self, number: u64) -> Result<Option<u64>> {
        let may_fetch = std::mem::take(&mut self.may_fetch);
        let anchor = self.read_anchor(number, true);
        self.may_fetch = may_fetch;
        Ok(anchor?.map(|anchor| anchor.ordinal))
    }

    /// Returns the number and the first ordinal of the commit from which no read needs a source.
    pub fn find_local_start(&mut self) -> Result<(u64, u64)> {
        let commit_count = self.view.remote_commit_count;
        if commit_count == 0 {
            return Ok((0, 0));
        }
        // A mirror keeps its head.
        let number = commit_count.min(self.view.head.number);
        let ordinal = self.find_local_ordinal(number)?;
        Ok(ordinal.map_or((0, 0), |ordinal| (number, ordinal)))
    }

    fn locate_block(&mut self, number: u64) -> Result<Option<DroppedBlock>> {
        let commit_count = self.view.remote_commit_count;
        let (mut start, mut end) = (None, None);
        for first_number in (0..=number).rev().take(ANCHOR_COMMIT_INTERVAL as usize) {
            start = self.read_anchor(first_number, false)?.map(|anchor| (first_number, anchor));
            if start.is_some() {
                break;
            }
        }
        for end_number in (number + 1..=commit_count).take(ANCHOR_COMMIT_INTERVAL as usize) {
            end = self
                .read_anchor(end_number, end_number == commit_count)?
                .map(|anchor| (end_number, anchor));
            if end.is_some() {
                break;
            }
        }
        Ok(start.zip(end).map(|((first_number, start), (end_number, end))| DroppedBlock {
            numbers: first_number..end_number,
            ordinals: start.ordinal..end.ordinal,
            previous_hash: start.previous_hash,
            last_hash: end.previous_hash,
        }))
    }

    /// With `is_forced`, any local commit and the one after the head count as anchors.
    fn read_anchor(&mut self, number: u64, is_forced: bool) -> Result<Option<Anchor>> {
        let head = self.view.head;
        if number > head.number {
            return Ok(Some(Anchor { previous_hash: head.commit_hash, ordinal: head.event_count }));
        }
        // In this order, because a release can replace the commit by its stub at any time.
        let Some(commit) = filter_local(self.read_headers(number))? else {
            return Ok(self.find_commit_stub(number)?.and_then(|(_, stub)| stub.anchor));
        };
        let (summary, previous_hash, entries) = commit;
        let forced = Anchor { previous_hash, ordinal: summary.event_count - entries.len() as u64 };
        Ok(Anchor::select(number, &summary, previous_hash, entries.iter())
            .or(is_forced.then_some(forced)))
    }

    fn read_headers(&mut self, number: u64) -> Result<(CommitSummary, Hash, Vec<Entry>)> {
        let first = self.read_first_chunk(number, number)?;
        let previous_hash = first.get_previous_hash().filter(|_| number > 0).unwrap_or_default();
        let (summary, mut entries, mut current) = (first.header.summary, Vec::new(), Some(first));
        while let Some(chunk) = current {
            entries
                .extend(self.decode_chunk(&chunk)?.entries.into_iter().map(|stored| stored.entry));
            current = self.read_next_chunk(&chunk)?;
        }
        Ok((summary, previous_hash, entries))
    }
}
