//! Checkpoints: making a prefix of the logs, its index and a set of snapshot values durable.

use std::sync::Arc;

use crate::error::Result;
use crate::index::{Run, RunDescriptor, sort_entries};
use crate::manifest::Manifest;
use crate::snapshots::{SnapshotWriter, get_snapshot_file_name};
use crate::store::{LogEnds, Store};

/// The point in the logs at which a checkpoint began. Dropping it loses nothing: the next
/// checkpoint covers the same data.
pub struct CheckpointPosition {
    number: u64,
    ends: LogEnds,
}

impl Store {
    /// Fixes the content of a checkpoint at the current ends of the logs, without I/O.
    pub fn begin_checkpoint(&self) -> CheckpointPosition {
        let mut state = self.state.lock();
        // A failed write may have left bytes beyond the segment's end, which its repetition overwrites.
        if !state.is_disk_full {
            state.logs[crate::BodyLog::Messages as usize].end_long_segment();
        }
        if state.memtable.location_end > 0 {
            let successor = state.memtable.create_successor();
            let memtable = Arc::new(std::mem::replace(&mut state.memtable, successor));
            Arc::make_mut(&mut state.index_levels).frozen_memtables.push(memtable);
        }
        CheckpointPosition { number: self.allocate_file_number(), ends: state.get_ends() }
    }

    /// Makes the checkpoint at `position` durable, with the snapshot values that `write_values`
    /// changes. Blocks on fsyncs while appends and reads continue. Returns `false`, having done
    /// nothing, if a later checkpoint is already durable.
    pub fn write_checkpoint(
        &self,
        position: &CheckpointPosition,
        write_values: impl FnOnce(&mut SnapshotWriter) -> Result<()>,
    ) -> Result<bool> {
        let mut manifest = self.manifest.lock();
        if position.number <= manifest.checkpoint_number {
            return Ok(false);
        }
        // On a full disk this fails before any value is serialized.
        self.state.lock().flush()?;
        let record_end = position.ends.get_record_end();
        let mut memtables = self.state.lock().index_levels.frozen_memtables.clone();
        memtables.retain(|memtable| memtable.location_end <= record_end);
        let entries = sort_entries(&memtables);
        let descriptor = RunDescriptor {
            file_number: position.number,
            entry_count: entries.len() as u64,
            location_end: record_end,
        };

        let write_files = || {
            let write_run =
                || Run::create(&self.directory, descriptor, entries.into_iter().map(Ok));
            let previous = (*self.get_snapshots()).clone();
            let mut writer = SnapshotWriter::create(&self.directory, previous, position.number)?;
            write_values(&mut writer)?;
            let (snapshots, room) = writer.finish(&self.directory)?;
            let run = (!memtables.is_empty()).then(write_run).transpose()?;
            self.sync()?;
            Ok((snapshots, run, room))
        };
        let (snapshots, run, _room) = match write_files() {
            Ok(files) => files,
            Err(error) => {
                self.directory.remove_file(&get_snapshot_file_name(position.number))?;
                self.directory.remove_file(&descriptor.get_file_name())?;
                return Err(error);
            }
        };

        let mut next_manifest = self.build_manifest(&manifest, position);
        next_manifest.snapshots = snapshots.catalog.clone();
        next_manifest.runs.extend(run.as_ref().map(|run| run.descriptor));
        let (saved_seal_count, next_seal_count) = (manifest.seals.len(), next_manifest.seals.len());
        manifest.replace(&self.directory, next_manifest, || {
            let mut state = self.state.lock();
            state.snapshots = Arc::new(snapshots);
            state.checkpoint_ends = position.ends;
            state.saved_seal_count = next_seal_count;
            for (log, end) in state.logs.iter_mut().zip(position.ends.0) {
                log.mark_checkpointed(end);
            }
            let levels = Arc::make_mut(&mut state.index_levels);
            levels.frozen_memtables.drain(..memtables.len());
            levels.runs.extend(run.map(Arc::new));
            state.update_buffer_room();
        })?;
        self.directory
            .remove_seal_markers(manifest.seals.get(saved_seal_count..).unwrap_or(&[]))?;
        Ok(true)
    }

    /// Returns the length of the largest snapshot file, each of which one checkpoint has written.
    pub fn get_max_snapshot_bytes(&self) -> u64 {
        self.get_snapshots().catalog.file_lengths.values().copied().max().unwrap_or(0)
    }

    /// Returns whether a span has been sealed since the last checkpoint. Does no I/O.
    pub fn has_unsaved_seal(&self) -> bool {
        let state = self.state.lock();
        state.seals.len() > state.saved_seal_count
    }

    /// Makes every byte appended so far durable, as the tail after the last checkpoint.
    pub fn sync(&self) -> Result<()> {
        self.write_back_gradually(0..crate::store::LOG_COUNT)?;
        let mut files = Vec::new();
        {
            let mut state = self.state.lock();
            state.flush()?;
            let synced_ends = state.checkpoint_ends.0;
            for (log, synced_end) in state.logs.iter_mut().zip(synced_ends) {
                let segments = log.get_written_extent().list_segments();
                let unsynced: Vec<_> = segments.filter(|range| range.end > synced_end).collect();
                for segment in unsynced {
                    files.push(log.open_segment(segment.start)?.file);
                }
            }
        }
        files.iter().try_for_each(|file| self.directory.sync_file(file))?;
        self.directory.sync_names()
    }

    fn build_manifest(&self, previous: &Manifest, position: &CheckpointPosition) -> Manifest {
        let mut manifest = Manifest { checkpoint_number: position.number, ..previous.clone() };
        let state = self.state.lock();
        manifest.logs = state.logs.each_ref().map(|log| log.get_written_extent().clone());
        let seal_count = state.seals.partition_point(|seal| seal.ends <= position.ends.0);
        manifest.seals = state.seals[..seal_count].to_vec();
        for (extent, end) in manifest.logs.iter_mut().zip(position.ends.0) {
            extent.end = end;
            extent.segment_starts.retain(|start| *start < end);
        }
        manifest
    }
}
