//! Size-tiered merging of index runs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use super::{IndexEntry, Run, RunDescriptor};
use crate::error::Result;
use crate::store::Store;

/// A run is merged with all newer ones once they hold this many times its entries.
const MERGE_RATIO: u64 = 3;
/// Bounds the duration and the temporary disk space (3.8 GB) of one merge.
const MAX_MERGED_ENTRIES: u64 = 1 << 28;

impl Store {
    /// Merges the newest index runs if they are of similar size. Blocks for the duration of the
    /// merge, while appends, reads and checkpoints continue.
    pub fn merge_index_runs(&self) -> Result<()> {
        let _merge_guard = self.merge_lock.lock();
        let runs = self.state.lock().index_levels.runs.clone();
        let Some(first_index) = select_first_input(&runs) else { return Ok(()) };
        let inputs = &runs[first_index..];
        let descriptor = RunDescriptor {
            file_number: self.allocate_file_number(),
            entry_count: inputs.iter().map(|run| run.descriptor.entry_count).sum(),
            location_end: inputs.iter().map(|run| run.descriptor.location_end).max().unwrap_or(0),
        };
        self.replace_runs(first_index..runs.len(), descriptor, merge_entries(inputs)?)
    }

    /// Replaces the runs in `input_range` by one of `entries`. The caller holds the merge lock.
    pub(super) fn replace_runs(
        &self,
        input_range: Range<usize>,
        descriptor: RunDescriptor,
        entries: impl Iterator<Item = Result<IndexEntry>>,
    ) -> Result<()> {
        let room = self.reserve_compaction_room(descriptor.get_file_length())?;
        let merged = match Run::create(&self.directory, descriptor, entries) {
            Ok(run) => Arc::new(run),
            Err(error) => {
                self.directory.remove_file(&descriptor.get_file_name())?;
                return Err(error);
            }
        };
        drop(room);

        // Checkpoints only append runs, so the inputs still have the same indexes.
        let mut manifest = self.manifest.lock();
        let mut next_manifest = manifest.clone();
        next_manifest.runs.splice(input_range.clone(), [descriptor]);
        manifest.replace(&self.directory, next_manifest, || {
            Arc::make_mut(&mut self.state.lock().index_levels).runs.splice(input_range, [merged]);
        })
    }
}

fn select_first_input(runs: &[Arc<Run>]) -> Option<usize> {
    let mut newer_entry_count = 0;
    let mut first_index = None;
    for (index, run) in runs.iter().enumerate().rev() {
        let entry_count = run.descriptor.entry_count;
        if newer_entry_count + entry_count > MAX_MERGED_ENTRIES {
            break;
        }
        if entry_count * MERGE_RATIO <= newer_entry_count {
            first_index = Some(index);
        }
        newer_entry_count += entry_count;
    }
    first_index
}

fn merge_entries(runs: &[Arc<Run>]) -> Result<impl Iterator<Item = Result<IndexEntry>>> {
    let mut scans: Vec<_> = runs.iter().map(|run| run.scan()).collect();
    let mut heap = BinaryHeap::new();
    for (scan_index, scan) in scans.iter_mut().enumerate() {
        heap.extend(scan.next().transpose()?.map(|entry| Reverse((entry, scan_index))));
    }
    Ok(std::iter::from_fn(move || {
        let mut smallest = heap.peek_mut()?;
        let Reverse((entry, scan_index)) = *smallest;
        match scans[scan_index].next() {
            Some(Ok(next_entry)) => *smallest = Reverse((next_entry, scan_index)),
            Some(Err(error)) => return Some(Err(error)),
            None => drop(PeekMut::pop(smallest)),
        }
        Some(Ok(entry))
    }))
}
