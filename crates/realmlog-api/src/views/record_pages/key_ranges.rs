//! The ranges of one circle's keys that listings need. One cyclic scan of the circle fills them all.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Instant;

use super::key_index::{KeyIndex, NextKey, SortKey, select_first_text};
use crate::views::index_cache::IDLE_TIMEOUT;

/// The keys of one range, about 2 million.
const MAX_RANGE_BYTES: usize = 128 << 20;
const MAX_CIRCLE_BYTES: usize = 224 << 20;
/// A range shrinks no further, so that it serves several pages.
const MIN_RANGE_BYTES: usize = 1 << 20;
const MAX_RANGES: usize = 128;

/// How often the scan has passed all records, and the version that it has reached since.
pub(super) type ScanPosition = (u64, u64);

pub(super) struct KeyRange {
    pub keys: KeyIndex,
    /// The range is complete once the scan has read everything before this position.
    pub scan_end: ScanPosition,
    /// Whether a page has been selected from it, so that its scan was not in vain.
    pub has_served: bool,
    last_use: Instant,
}

/// By their first key. They can overlap.
#[derive(Default)]
pub(super) struct KeyRanges(BTreeMap<Box<str>, KeyRange>);

impl KeyRanges {
    pub fn count_bytes(&self) -> usize {
        self.0.values().map(|range| size_of::<KeyRange>() + range.keys.count_bytes()).sum()
    }

    /// Returns the number of keys in the largest range.
    pub fn count_max_keys(&self) -> usize {
        self.0.values().map(|range| range.keys.count_keys()).max().unwrap_or(0)
    }

    pub fn shrink_to(&mut self, max_bytes: usize) {
        let share = (max_bytes / self.0.len().max(1)).max(MIN_RANGE_BYTES);
        self.0.values_mut().for_each(|range| range.keys.shrink_to(share));
    }

    /// Adds `key` to the ranges that are incomplete at `position`.
    pub fn insert_scanned_key(&mut self, key: &SortKey, position: ScanPosition) {
        let ranges = self.0.values_mut().filter(|range| range.scan_end > position);
        ranges.for_each(|range| range.keys.insert_key(key));
    }

    pub fn insert_key(&mut self, key: &SortKey) {
        self.0.values_mut().for_each(|range| range.keys.insert_key(key));
    }

    pub fn remove_key(&mut self, key: &SortKey) {
        self.0.values_mut().for_each(|range| range.keys.remove_key(key));
    }

    /// Returns the range in which a listing of `prefix` continues after `after`. The scan has read
    /// up to `position`, and a new range is complete at `scan_end`. Returns `None` while there is no room for it.
    pub fn select_range(
        &mut self,
        prefix: &str,
        after: Option<&SortKey>,
        position: ScanPosition,
        scan_end: ScanPosition,
    ) -> Option<&mut KeyRange> {
        let first_text = select_first_text(prefix, after);
        let earlier = self.0.range::<str, _>((Bound::Unbounded, Bound::Included(first_text)));
        // Another listing's incomplete range is likely to end before this one's keys, and waiting for
        // that would cost a further scan.
        let covering = earlier.filter(|(start, range)| {
            (range.scan_end <= position || ***start == *first_text || self.0.len() == 1)
                && range.keys.find_next_key(prefix, after) != NextKey::Uncovered
        });
        let start = match covering.min_by_key(|(_, range)| range.scan_end) {
            Some((start, _)) => start.clone(),
            // Most circles fit in one range.
            None if self.0.is_empty() => self.add_range("", scan_end)?,
            None => self.add_range(first_text, scan_end)?,
        };
        let range = self.0.get_mut(&start)?;
        range.last_use = Instant::now();
        Some(range)
    }

    fn add_range(&mut self, start: &str, scan_end: ScanPosition) -> Option<Box<str>> {
        self.0.retain(|key, range| **key != *start && range.last_use.elapsed() < IDLE_TIMEOUT);
        if self.0.len() >= MAX_RANGES {
            let served = self.0.iter().filter(|(_, range)| range.has_served);
            let oldest = served.min_by_key(|(_, range)| range.last_use)?.0.clone();
            self.0.remove(&oldest);
        }
        let (keys, last_use) = (KeyIndex::new(start, MAX_RANGE_BYTES), Instant::now());
        self.0.insert(start.into(), KeyRange { keys, scan_end, has_served: false, last_use });
        self.shrink_to(MAX_CIRCLE_BYTES);
        Some(start.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_outside_the_ranges_adds_one_and_keeps_the_others() {
        let mut ranges = KeyRanges::default();
        let build_key = |index: usize| SortKey::Text(format!("{index:04}{:1000}", "").into());
        for (prefix, round, expected_round) in
            [("0", 1, 1), ("8", 2, 2), ("5", 3, 3), ("00", 4, 1), ("80", 5, 2)]
        {
            let range = ranges.select_range(prefix, None, (round - 1, 0), (round, 0)).unwrap();
            assert_eq!(range.scan_end.0, expected_round, "{prefix}");
            ranges.shrink_to(0);
            (0..10_000).for_each(|it| ranges.insert_scanned_key(&build_key(it), (round - 1, 0)));
        }
        assert!(ranges.count_bytes() < 4 * MIN_RANGE_BYTES);
        for prefix in ["65", "7"] {
            ranges.select_range(prefix, None, (5, 0), (6, 0)).unwrap();
            assert!(ranges.0.contains_key(prefix));
        }
    }
}
