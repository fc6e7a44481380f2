//! Consecutive entries of a revocation log, as nodes send and store them. Nothing signs this form.

use std::ops::{Deref, Range};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{EvidenceId, EvidenceObject, GrantId, OrganizationId, RevocationEntry};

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

impl From<RevocationEntry> for RevocationSegment {
    fn from(RevocationEntry { organization, count, previous, grant }: RevocationEntry) -> Self {
        Self { organization, first_count: count, previous, grants: vec![grant] }
    }
}

impl RevocationSegment {
    /// Yields the entries with their evidence ids. Each step computes one hash.
    pub fn list_objects(&self) -> impl Iterator<Item = (EvidenceId, EvidenceObject)> {
        let mut previous = self.previous;
        (0..self.grants.len()).map(move |index| {
            let object = EvidenceObject::Revocation(self.build_entry(index, previous));
            previous = object.compute_id();
            (previous, object)
        })
    }

    fn build_entry(&self, index: usize, previous: EvidenceId) -> RevocationEntry {
        let count = self.first_count.wrapping_add(index as u64);
        RevocationEntry {
            organization: self.organization,
            count,
            previous,
            grant: self.grants[index],
        }
    }
}

/// A segment and the evidence id of each entry. Dereferences to the segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HashedSegment {
    segment: RevocationSegment,
    ids: Vec<EvidenceId>,
}

impl HashedSegment {
    /// Hashes each entry of `segment`.
    pub fn new(segment: RevocationSegment) -> Self {
        Self { ids: segment.list_objects().map(|(id, _)| id).collect(), segment }
    }

    /// Returns the segment of `entry` alone, whose evidence id is `id`.
    pub fn from_entry(id: EvidenceId, entry: RevocationEntry) -> Self {
        Self { segment: entry.into(), ids: vec![id] }
    }

    /// Appends `entry`, whose evidence id is `id`, to the last of `segments` if it continues that
    /// one, and otherwise as a new segment.
    pub fn append_entry(segments: &mut Vec<Self>, id: EvidenceId, entry: RevocationEntry) {
        let is_continued = |last: &&mut Self| {
            (last.get_last_id(), last.organization) == (entry.previous, entry.organization)
                && last.first_count.wrapping_add(last.ids.len() as u64) == entry.count
        };
        match segments.last_mut().filter(is_continued) {
            Some(last) => {
                last.segment.grants.push(entry.grant);
                last.ids.push(id);
            }
            None => segments.push(Self::from_entry(id, entry)),
        }
    }

    /// Returns the evidence id of each entry.
    pub fn get_ids(&self) -> &[EvidenceId] {
        &self.ids
    }

    /// Returns the hash of the log that ends with this segment, which may be empty.
    pub fn get_last_id(&self) -> EvidenceId {
        self.get_previous_id(self.ids.len())
    }

    /// Returns the entry at `index`.
    pub fn get_entry(&self, index: usize) -> RevocationEntry {
        self.build_entry(index, self.get_previous_id(index))
    }

    /// Like [`RevocationSegment::list_objects`], without hashing.
    pub fn list_objects(&self) -> impl Iterator<Item = (EvidenceId, EvidenceObject)> {
        let build_object = |index| EvidenceObject::Revocation(self.get_entry(index));
        self.ids.iter().enumerate().map(move |(index, id)| (*id, build_object(index)))
    }

    /// Copies the entries at `indexes`.
    pub fn copy_range(&self, indexes: Range<usize>) -> Self {
        let segment = RevocationSegment {
            organization: self.organization,
            first_count: self.first_count.wrapping_add(indexes.start as u64),
            previous: self.get_previous_id(indexes.start),
            grants: self.grants[indexes.clone()].to_vec(),
        };
        Self { segment, ids: self.ids[indexes].to_vec() }
    }

    /// Yields the entries from `first_index` on, in segments of at most `max_length`.
    pub fn list_chunks(&self, first_index: usize, max_length: usize) -> impl Iterator<Item = Self> {
        let copy_chunk =
            move |start: usize| self.copy_range(start..self.ids.len().min(start + max_length));
        (first_index..self.ids.len()).step_by(max_length).map(copy_chunk)
    }

    /// Counts the first entries, whose ids are `is_known`. A known entry implies those before it,
    /// so a segment that is new or known as a whole costs at most two calls.
    pub fn count_known_entries(&self, mut is_known: impl FnMut(&EvidenceId) -> bool) -> usize {
        match self.ids.as_slice() {
            [] => 0,
            [.., last] if is_known(last) => self.ids.len(),
            [first, middle @ .., _] if is_known(first) => 1 + middle.partition_point(is_known),
            _ => 0,
        }
    }

    /// Discards the ids.
    pub fn into_segment(self) -> RevocationSegment {
        self.segment
    }

    fn get_previous_id(&self, index: usize) -> EvidenceId {
        index.checked_sub(1).map_or(self.previous, |index| self.ids[index])
    }
}

impl Deref for HashedSegment {
    type Target = RevocationSegment;

    fn deref(&self) -> &RevocationSegment {
        &self.segment
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hash;

    #[test]
    fn a_segment_and_each_range_of_it_have_the_ids_of_their_objects() {
        let (organization, previous) = (OrganizationId(Hash([9; 32])), EvidenceId(Hash([8; 32])));
        let grants = (0..7).map(|byte| GrantId(Hash([byte; 32]))).collect();
        let log = HashedSegment::new(RevocationSegment {
            organization,
            first_count: 5,
            previous,
            grants,
        });
        assert!(log.list_objects().all(|(id, object)| id == object.compute_id()));
        for end in 0..=7 {
            for start in 0..=end {
                let range = log.copy_range(start..end);
                assert_eq!(HashedSegment::new(range.clone().into_segment()), range);
            }
            assert_eq!(log.count_known_entries(|id| log.get_ids()[..end].contains(id)), end);
        }
    }
}
