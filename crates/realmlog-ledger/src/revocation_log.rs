//! Stores and reads revocation logs in segments, so that no operation holds a whole log in memory.
//!
//! A record holds one segment, and the index finds it by the id of any of its entries. Until
//! [`Ledger::enable_revocation_segments`], each entry is a record of its own.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use realmlog_protocol::{
    EvidenceId, EvidenceObject, HashedSegment, RevocationEntry, RevocationSegment,
};
use realmlog_store::{Record, Result};

use crate::batch::LedgerBatch;
use crate::content::Content;
use crate::error::LedgerError;
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::side_record::SideRecord;

/// The most entries in one record or block. Finding any entry but the last hashes all of them.
const MAX_BLOCK_LENGTH: usize = 128;

impl Ledger {
    /// Lets this ledger write records that 6391ee76 and earlier releases cannot read.
    pub fn enable_revocation_segments(&self) {
        self.shared.has_revocation_segments.store(true, Ordering::Relaxed);
    }

    /// Returns whether [`Self::enable_revocation_segments`] has been called.
    pub fn has_revocation_segments(&self) -> bool {
        self.shared.has_revocation_segments.load(Ordering::Relaxed)
    }

    /// Returns whether the index has so many keys in memory that a checkpoint is due. A segment has
    /// one key per 32 bytes, so a bound on bytes does not bound them enough.
    pub fn has_excess_unsaved_keys(&self) -> bool {
        self.shared.lock_content().store.has_excess_unsaved_keys()
    }
}

impl LedgerBatch<'_> {
    /// Stores the new entries of `segment`, which the caller has found valid. Fails if this ledger
    /// lacks the entry before the first.
    pub fn put_revocations(&mut self, segment: &HashedSegment) -> crate::Result<()> {
        let uses_segments = self.ledger.has_revocation_segments();
        self.ledger.shared.write(|content| content.write_revocations(segment, uses_segments))
    }

    /// Like [`Self::put_revocations`] for segments with the ids of their last entries. A segment that
    /// is already stored is not hashed.
    pub fn put_identified_segments(
        &mut self,
        segments: Vec<(EvidenceId, RevocationSegment)>,
    ) -> crate::Result<()> {
        for (last_id, segment) in segments {
            if !self.ledger.has_evidence(&last_id)? {
                self.put_revocations(&HashedSegment::new(segment))?;
            }
        }
        Ok(())
    }
}

impl Content {
    pub fn write_revocations(
        &self,
        segment: &HashedSegment,
        uses_segments: bool,
    ) -> crate::Result<()> {
        let mut lookup_result = Ok(());
        let known_count = segment.count_known_entries(|id| {
            self.has_evidence(id).map_err(|error| lookup_result = Err(error)).unwrap_or(false)
        });
        lookup_result?;
        let previous = segment.previous;
        if known_count == 0 && previous != EvidenceId::ZERO && !self.has_evidence(&previous)? {
            return Err(LedgerError::MissingEvidence(previous));
        }
        if !uses_segments {
            for (id, object) in segment.list_objects().skip(known_count) {
                self.write_side_record(SideRecord::Evidence { id, object: Cow::Borrowed(&object) });
            }
            return Ok(());
        }
        for block in segment.list_chunks(known_count, MAX_BLOCK_LENGTH) {
            let (last_id, segment) = (block.get_last_id(), Cow::Borrowed(&*block));
            let record = SideRecord::Revocations { last_id, segment };
            let location = record.append(&mut self.store.lock_writer());
            self.index_revocations(&block, location);
        }
        Ok(())
    }

    /// Indexes the record at `location`, which holds `block`.
    pub fn index_revocations(&self, block: &HashedSegment, location: u64) {
        let (hasher, mut writer) = (self.store.get_key_hasher(), self.store.lock_writer());
        for id in block.get_ids() {
            writer.insert_key(Key::Evidence(id).hash(hasher), location);
        }
        drop(writer);
        self.stored_evidence.lock().insert(block.get_last_id());
    }

    /// Returns the stored `segment` with its ids, and the index of the entry `id` in it. A walk along a
    /// log hashes each record once.
    pub fn find_revocation_index(
        &self,
        last_id: &EvidenceId,
        segment: RevocationSegment,
        id: &EvidenceId,
    ) -> Option<(Arc<HashedSegment>, usize)> {
        let is_same = |block: &Arc<HashedSegment>| {
            (block.get_last_id(), block.previous) == (*last_id, segment.previous)
        };
        let cached_block = self.last_hashed_block.lock().clone().filter(is_same);
        let block = cached_block.unwrap_or_else(|| {
            let block = Arc::new(HashedSegment::new(segment));
            *self.last_hashed_block.lock() = Some(block.clone());
            block
        });
        let index = block.get_ids().iter().position(|other| other == id)?;
        Some((block, index))
    }

    /// Reads the entry `id` and those before it that were stored with it, [`MAX_BLOCK_LENGTH`] at most.
    /// Returns `None` if `id` is not a stored revocation entry.
    pub fn read_revocations(&self, id: &EvidenceId) -> Result<Option<RevocationSegment>> {
        self.store.find_by_key(self.hash_key(Key::Evidence(id)), 0, |location| {
            let mut reader = self.store.create_reader();
            let Some(record) = reader.read_local_record(location)? else { return Ok(None) };
            if let Some(entry) = decode_revocation(&record.payload, id) {
                return self.read_adjacent_revocations(&record, entry).map(Some);
            }
            Ok(match SideRecord::decode(&mut reader, &record)? {
                Some(SideRecord::Revocations { last_id, segment }) if last_id == *id => {
                    Some(segment.into_owned())
                }
                Some(SideRecord::Revocations { last_id, segment }) => self
                    .find_revocation_index(&last_id, segment.into_owned(), id)
                    .map(|(block, index)| block.copy_range(0..index + 1).into_segment()),
                _ => None,
            })
        })
    }

    /// Records of single entries that were stored together are adjacent, and reading them needs no
    /// index lookup. Returns `last`, the entry of `record`, and such entries before it.
    fn read_adjacent_revocations(
        &self,
        record: &Record,
        last: RevocationEntry,
    ) -> Result<RevocationSegment> {
        let (reader, mut location) = (self.store.create_reader(), record.location);
        let (mut first, mut grants) = (last, vec![last.grant]);
        'reads: loop {
            let (end, count) = (location, (3 * grants.len()).min(MAX_BLOCK_LENGTH - grants.len()));
            for (start, payload) in reader.read_preceding_payloads(record, end, count)? {
                let Some(entry) = decode_revocation(&payload, &first.previous) else {
                    break 'reads;
                };
                grants.push(entry.grant);
                (location, first) = (start, entry);
            }
            if location == end || grants.len() == MAX_BLOCK_LENGTH {
                break;
            }
        }
        grants.reverse();
        Ok(RevocationSegment { grants, ..first.into() })
    }
}

/// Returns the entry in `payload` if it hashes to `expected_id`. `payload` may be any bytes.
fn decode_revocation(payload: &[u8], expected_id: &EvidenceId) -> Option<RevocationEntry> {
    let SideRecord::Evidence { id, object } = borsh::from_slice(payload).ok()? else { return None };
    match *object {
        EvidenceObject::Revocation(entry) if id == *expected_id && object.compute_id() == id => {
            Some(entry)
        }
        _ => None,
    }
}
