//! Removing the index entries of released records.

use std::ops::Range;

use super::RunDescriptor;
use crate::error::Result;
use crate::pack::RangeKind;
use crate::store::{RECORD_LOG, Store};

/// A purge begins once the locations compacted since the last one are this fraction of the others.
const PURGE_DIVISOR: u64 = 2;

impl Store {
    /// Rewrites the runs that have many entries of released records. Blocks like a merge, and must
    /// not overlap with a compaction.
    pub fn purge_index_runs(&self) -> Result<()> {
        let _merge_guard = self.merge_lock.lock();
        let (locations, record_end) = {
            let manifest = self.manifest.lock();
            (manifest.unpurged_locations.clone(), manifest.logs[RECORD_LOG].end)
        };
        if locations.is_empty()
            || locations.end - locations.start < (record_end - locations.end) / PURGE_DIVISOR
        {
            return Ok(());
        }
        let mut stored = Vec::<Range<u64>>::new();
        self.visit_stored_ranges(RECORD_LOG, locations.clone(), |range, kind| {
            if kind != RangeKind::Literals && range.end > locations.start {
                stored.push(range);
            }
        })?;
        let is_stored = |location: u64| {
            let index = stored.partition_point(|range| range.end <= location);
            !locations.contains(&location)
                || stored.get(index).is_some_and(|range| range.contains(&location))
        };

        let runs = self.state.lock().index_levels.runs.clone();
        let first_index =
            runs.partition_point(|run| run.descriptor.location_end <= locations.start);
        for (index, run) in runs.iter().enumerate().skip(first_index) {
            let list_entries = || {
                run.scan().filter(|entry| entry.as_ref().map_or(true, |entry| is_stored(entry.1)))
            };
            let entry_count =
                list_entries().try_fold(0, |count, entry| entry.map(|_| count + 1))?;
            if entry_count < run.descriptor.entry_count {
                let file_number = self.allocate_file_number();
                let descriptor = RunDescriptor { file_number, entry_count, ..run.descriptor };
                self.replace_runs(index..index + 1, descriptor, list_entries())?;
            }
            if run.descriptor.location_end >= locations.end {
                break;
            }
        }
        // The next manifest saves this. A purge that a crash repeats is harmless.
        self.manifest.lock().unpurged_locations = 0..0;
        Ok(())
    }
}
