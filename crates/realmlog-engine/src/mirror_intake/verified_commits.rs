//! Remembers which commits of lagging realms have passed stage 1, so that their entries' signatures
//! are verified once even if a pull fails, yields to another source or overlaps a push.
//!
//! A commit's hash covers every byte of its entries, and through their evidence ids the keys.

use std::sync::Arc;

use foldhash::HashMap;
use realmlog_protocol::{Hash, RealmId};

/// 16 MiB, which is more than the pages that can be in flight.
const MAX_COMMIT_COUNT: usize = 1 << 19;
/// Applied commits are remembered this far behind the head, for a second copy that is on its way.
const MAX_COMMITS_BEHIND: u64 = 4_096;

/// The hashes of consecutive commits.
#[derive(Clone)]
pub struct CommitRange {
    pub first_number: u64,
    pub hashes: Arc<[Hash]>,
}

impl CommitRange {
    pub fn contains(&self, number: u64, hash: &Hash) -> bool {
        let index = number.checked_sub(self.first_number).and_then(|index| index.try_into().ok());
        index.and_then(|index: usize| self.hashes.get(index)) == Some(hash)
    }

    fn get_end_number(&self) -> u64 {
        self.first_number.saturating_add(self.hashes.len() as u64)
    }
}

#[derive(Default)]
pub struct VerifiedCommits {
    ranges: HashMap<RealmId, Vec<CommitRange>>,
    commit_count: usize,
}

impl VerifiedCommits {
    /// Bounds the time of a lookup. A further range replaces the oldest.
    const MAX_RANGES_PER_REALM: usize = 512;
    /// A range costs as much memory as this many hashes.
    const OVERHEAD_PER_RANGE: usize = 8;

    /// Returns the ranges that overlap the commits from `first` through `last`.
    pub fn list_ranges(&self, realm: &RealmId, first: u64, last: u64) -> Vec<CommitRange> {
        let ranges = self.ranges.get(realm).into_iter().flatten();
        let overlaps =
            |range: &&CommitRange| range.first_number <= last && first < range.get_end_number();
        ranges.filter(overlaps).cloned().collect()
    }

    /// `next_number` is the first commit that the mirror of `realm` lacks. A full table is emptied.
    pub fn insert_range(&mut self, realm: RealmId, range: CommitRange, next_number: u64) {
        self.remove_applied_ranges(&realm, next_number.saturating_sub(MAX_COMMITS_BEHIND));
        if self.commit_count > MAX_COMMIT_COUNT {
            *self = Self::default();
        }
        let ranges = self.ranges.entry(realm).or_default();
        if ranges.len() == Self::MAX_RANGES_PER_REALM {
            self.commit_count -= ranges.remove(0).hashes.len() + Self::OVERHEAD_PER_RANGE;
        }
        self.commit_count += range.hashes.len() + Self::OVERHEAD_PER_RANGE;
        ranges.push(range);
    }

    /// Forgets the ranges of `realm` that end before `next_number`.
    pub fn remove_applied_ranges(&mut self, realm: &RealmId, next_number: u64) {
        let Some(ranges) = self.ranges.get_mut(realm) else { return };
        for range in ranges.extract_if(.., |range| range.get_end_number() <= next_number) {
            self.commit_count -= range.hashes.len() + Self::OVERHEAD_PER_RANGE;
        }
        if ranges.is_empty() {
            self.ranges.remove(realm);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_hash_at_the_same_number_matches_and_memory_is_bounded() {
        let (mut commits, hashes) =
            (VerifiedCommits::default(), [1, 2].map(|byte| Hash([byte; 32])));
        let range = CommitRange { first_number: 5, hashes: hashes.into() };
        commits.insert_range(RealmId::ZERO, range, 0);
        assert!(commits.list_ranges(&RealmId::ZERO, 7, 9).is_empty());
        let range = commits.list_ranges(&RealmId::ZERO, 0, 5).remove(0);
        let matches = [4, 5, 6, 7].map(|number| range.contains(number, &hashes[1]));
        assert_eq!(matches, [false, false, true, false]);
        commits.remove_applied_ranges(&RealmId::ZERO, 7);
        assert_eq!((commits.commit_count, commits.ranges.len()), (0, 0));

        let range = CommitRange { first_number: 0, hashes: vec![Hash::ZERO; 4_096].into() };
        for byte in 0..=255 {
            commits.insert_range(RealmId(Hash([byte; 32])), range.clone(), 0);
            assert!(commits.commit_count < MAX_COMMIT_COUNT + 5_000);
        }
    }
}
