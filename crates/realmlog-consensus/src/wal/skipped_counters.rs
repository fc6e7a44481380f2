//! The counter values that each start of a log has jumped over. A sibling that remembers one of them
//! saw a state that this disk has lost, however many starts ago.
//!
//! They follow the first sector of the `state` file, in sectors with a checksum each. The file grows
//! by one sector for every [`RANGES_PER_SECTOR`] starts, so a start on a full disk needs no space.

use std::io;
use std::ops::Range;

use realmlog_store::disk::DiskFile;

use super::batch::{SECTOR_BYTES, decode_checksummed, encode_checksummed, is_zero};

const RANGES_PER_SECTOR: usize = 31;

/// Ascending, disjoint ranges.
#[derive(Clone, Debug, Default)]
pub(crate) struct SkippedCounters(Vec<Range<u64>>);

impl SkippedCounters {
    /// Decodes the `content` of a `state` file. Returns `None` if it is damaged.
    pub(super) fn decode(content: &[u8]) -> Option<Self> {
        let sectors = content.chunks(SECTOR_BYTES).skip(1).filter(|sector| !is_zero(sector));
        let lists = sectors.map(|sector| decode_checksummed::<Vec<Range<u64>>>(sector, 0));
        Some(Self(lists.collect::<Option<Vec<_>>>()?.concat()))
    }

    /// Adds a jump from the durable `counter`, and returns its target. Two runs that start from the
    /// same disk image then use disjoint values.
    pub(super) fn add_jump(&mut self, counter: u64) -> u64 {
        // A start that ended before its first batch has shown its counter to no sibling.
        self.0.retain(|range| range.end <= counter);
        let target = counter + rand::random_range(1 << 32..1 << 40);
        self.0.push(counter + 1..target);
        target
    }

    /// Writes the sector with the last range to the `state` file.
    pub(super) fn write_last_sector(&self, file: &DiskFile) -> io::Result<()> {
        let Some((index, ranges)) = self.0.chunks(RANGES_PER_SECTOR).enumerate().next_back() else {
            return Ok(());
        };
        let mut sector = encode_checksummed(&ranges, 0);
        sector.resize(SECTOR_BYTES, 0);
        file.write_all_at(&sector, ((index + 1) * SECTOR_BYTES) as u64)
    }

    /// Returns the values that the latest start jumped over.
    pub fn get_last_range(&self) -> Range<u64> {
        self.0.last().cloned().unwrap_or_default()
    }

    pub fn contains(&self, counter: u64) -> bool {
        let index = self.0.partition_point(|range| range.end <= counter);
        self.0.get(index).is_some_and(|range| range.contains(&counter))
    }
}

#[cfg(test)]
mod tests {
    use realmlog_store::disk::Disk;

    use super::*;

    #[test]
    fn ranges_of_many_starts_are_reloaded_without_those_of_interrupted_starts() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let file = Disk::new().create_file(&path).unwrap();
        let load = || SkippedCounters::decode(&std::fs::read(&path).unwrap()).unwrap();
        let mut used_counters = vec![0];

        for start_index in 0..200 {
            let mut skipped = load();
            let target = skipped.add_jump(used_counters[used_counters.len() - 1]);
            skipped.write_last_sector(&file).unwrap();
            used_counters.extend((start_index % 2 == 1).then_some(target + 1));
        }

        let skipped = load();
        assert!(used_counters.iter().all(|counter| !skipped.contains(*counter)));
        assert!(used_counters[..100].iter().all(|counter| skipped.contains(counter + 1)));
    }
}
