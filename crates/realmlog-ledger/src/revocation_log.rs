//! Reads revocation logs in segments, so that no operation holds a whole log in memory.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{EvidenceId, EvidenceObject, GrantId, OrganizationId, RevocationEntry};
use realmlog_store::{Record, Result};

use crate::content::Content;
use crate::keys::Key;
use crate::side_record::SideRecord;

/// Records per read when consecutive entries are adjacent in the record log.
const MAX_RECORDS_PER_READ: usize = 512;

/// Consecutive entries of one revocation log, at 32 bytes each.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevocationSegment {
    /// The organization of every entry.
    pub organization: OrganizationId,
    /// The count of the first entry.
    pub first_count: u64,
    /// The entry before the first, or zero.
    pub previous: EvidenceId,
    /// The grant of each entry, in order.
    pub grants: Vec<GrantId>,
}

impl RevocationSegment {
    /// Yields the entries with their evidence ids.
    pub fn list_objects(&self) -> impl Iterator<Item = (EvidenceId, EvidenceObject)> {
        let Self { organization, first_count, mut previous, .. } = *self;
        self.grants.iter().zip(0..).map(move |(&grant, offset)| {
            let count = first_count.wrapping_add(offset);
            let entry = RevocationEntry { organization, count, previous, grant };
            let object = EvidenceObject::Revocation(entry);
            previous = object.compute_id();
            (previous, object)
        })
    }

    /// Removes the first entries, whose ids are `is_known`. A known entry implies those before it.
    pub fn remove_prefix(&mut self, is_known: impl FnMut(&EvidenceId) -> bool) {
        let ids: Vec<_> = self.list_objects().map(|(id, _)| id).collect();
        let known_count = ids.partition_point(is_known);
        self.previous = ids[..known_count].last().copied().unwrap_or(self.previous);
        self.first_count = self.first_count.wrapping_add(known_count as u64);
        self.grants.drain(..known_count);
    }
}

impl Content {
    /// Reads the entry `last_id` and those before it, `max_count` in all or to the log's start.
    /// Returns `None` if `last_id` is not a stored revocation entry.
    pub fn read_revocations(
        &self,
        last_id: &EvidenceId,
        max_count: usize,
    ) -> Result<Option<RevocationSegment>> {
        let (mut grants, mut next_id) = (Vec::new(), *last_id);
        loop {
            let Some((record, mut first)) = self.find_revocation_record(&next_id)? else {
                return Ok(None);
            };
            grants.push(first.grant);
            self.read_adjacent_revocations(&record, &mut first, &mut grants, max_count)?;
            next_id = first.previous;
            if grants.len() >= max_count || next_id == EvidenceId::ZERO {
                grants.reverse();
                let RevocationEntry { organization, count: first_count, previous, .. } = first;
                return Ok(Some(RevocationSegment { organization, first_count, previous, grants }));
            }
        }
    }

    fn find_revocation_record(&self, id: &EvidenceId) -> Result<Option<(Record, RevocationEntry)>> {
        self.store.find_by_key(self.hash_key(Key::Evidence(id)), 0, |location| {
            let record = self.store.create_reader().read_local_record(location)?;
            Ok(record.and_then(|record| {
                decode_revocation(&record.payload, id).map(|entry| (record, entry))
            }))
        })
    }

    /// Entries that were stored together are adjacent, and reading them needs no index lookup.
    /// Moves `first`, the entry of `record`, backwards over those, and appends their grants.
    fn read_adjacent_revocations(
        &self,
        record: &Record,
        first: &mut RevocationEntry,
        grants: &mut Vec<GrantId>,
        max_count: usize,
    ) -> Result<()> {
        let (reader, mut location, mut read_count) =
            (self.store.create_reader(), record.location, 1);
        loop {
            let (end, count) = (location, read_count.min(max_count.saturating_sub(grants.len())));
            for (start, payload) in reader.read_preceding_payloads(record, end, count)? {
                let Some(entry) = decode_revocation(&payload, &first.previous) else {
                    return Ok(());
                };
                grants.push(entry.grant);
                (location, *first) = (start, entry);
            }
            if location == end {
                return Ok(());
            }
            read_count = MAX_RECORDS_PER_READ.min(4 * read_count);
        }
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
