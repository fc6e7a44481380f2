//! Removing bodies from the files: erasure of single bodies, and expiry by age.

use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::MetadataExt;
use std::time::Instant;

use crate::disk::DiskFile;
use crate::error::Result;
use crate::manifest::AgeMark;
use crate::record::{BodyLocation, ERASED_BODY_MARKER};
use crate::segment_log::LogSlice;
use crate::store::{BodyLog, LOG_EXTENSIONS, Store};

/// The coarsest resolution of body ages.
const MAX_AGE_RESOLUTION_MS: u64 = 1_800_000;
/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

impl Store {
    /// Zeroes `bodies` in place, so that they read as erased, and frees the file blocks that they
    /// cover entirely. This is durable at once for checkpointed bodies, else with the next sync.
    ///
    /// Returns the bodies that are only marked, because an export has their file open. The caller
    /// hides them, since they are still readable, and passes them again later.
    pub fn erase_bodies(&self, mut bodies: Vec<BodyLocation>) -> Result<Vec<BodyLocation>> {
        bodies.sort_unstable();
        // While this lock is held, no checkpoint can make a body durable before its erasure is written.
        let manifest = self.manifest.lock();
        let checkpoint_ends = {
            let mut state = self.state.lock();
            state.flush()?;
            state.checkpoint_ends.0
        };
        for body in
            bodies.extract_if(.., |body| body.location >= checkpoint_ends[body.log as usize])
        {
            let range = body.get_range();
            let slice = self.state.lock().logs[body.log as usize]
                .locate(range.start, (range.end - range.start) as usize)?;
            if let LogSlice::Written { file, offset, length } = slice {
                file.write_all_at(&[ERASED_BODY_MARKER], offset)?;
                file.zero_range(offset + 1..offset + length as u64)?;
            }
        }
        drop(manifest);
        // With the markers durable first, no crash leaves a body that fails its checksum.
        for bodies in bodies.chunk_by(|left, right| left.log == right.log) {
            let (log, last_location) = (bodies[0].log as usize, bodies[bodies.len() - 1].location);
            if self.state.lock().logs[log].get_written_extent().segment_starts.last()
                <= Some(&last_location)
            {
                self.write_back_gradually(std::iter::once(log))?;
            }
            let markers = bodies.iter().map(|body| body.location..body.location + 1);
            self.modify_ranges(bodies[0].log, markers, |file, range| {
                file.write_all_at(&[ERASED_BODY_MARKER], range.start)
            })?;
        }
        // An open export may have copied the previous marker. A later export copies the new one.
        let postponed_bodies = self.extract_exported_bodies(&mut bodies)?;
        for bodies in bodies.chunk_by(|left, right| left.log == right.log) {
            let contents = bodies.iter().map(|body| body.location + 1..body.get_range().end);
            self.modify_ranges(bodies[0].log, contents, DiskFile::zero_range)?;
        }
        Ok(postponed_bodies)
    }

    /// Returns whether an interrupted erasure can have left `bytes`, which follow the marker of
    /// `body`: all of them that lie in one sector of the file are then zero.
    pub(crate) fn is_partly_erased(&self, body: &BodyLocation, bytes: &[u8]) -> Result<bool> {
        let has_zeroed_sector = |file_offset: usize| {
            let first_length = SECTOR_BYTES - file_offset % SECTOR_BYTES;
            let (first, rest) = bytes.split_at(first_length.min(bytes.len()));
            let mut sectors = std::iter::once(first).chain(rest.chunks(SECTOR_BYTES));
            sectors.any(|sector| sector.iter().all(|byte| *byte == 0))
        };
        let slice = self.state.lock().logs[body.log as usize].locate(body.location + 1, 1)?;
        Ok(match slice {
            LogSlice::Written { offset, .. } => has_zeroed_sector(offset as usize),
            // A pack may have copied the bytes from any offset.
            _ => (0..SECTOR_BYTES).any(has_zeroed_sector),
        })
    }

    /// Durably zeroes `bodies` that the last checkpoint holds and no longer refers to. No marker
    /// stays, so adjacent small bodies free their blocks too.
    ///
    /// Returns `false`, having done nothing, if an export has one of their files open: its
    /// checkpoint may still refer to them.
    pub fn discard_bodies(&self, mut bodies: Vec<BodyLocation>) -> Result<bool> {
        bodies.sort_unstable();
        if !self.extract_exported_bodies(&mut bodies)?.is_empty() {
            return Ok(false);
        }
        for bodies in bodies.chunk_by(|left, right| left.log == right.log) {
            let adjacent_ranges = bodies
                .chunk_by(|left, right| left.get_range().end == right.location)
                .map(|bodies| bodies[0].location..bodies[bodies.len() - 1].get_range().end);
            self.modify_ranges(bodies[0].log, adjacent_ranges, DiskFile::zero_range)?;
        }
        Ok(true)
    }

    /// Notes that the checkpointed message bodies exist at the present time, which lies in `now`, and
    /// removes those noted at least `retention_ms` earlier. Ages have a resolution of a twentieth of
    /// `retention_ms`, at most 30 minutes, and are rounded so that no body is removed early.
    ///
    /// A note of a time after `now` is lowered, but not below `newest_commit_time`: it may be `now`
    /// that is wrong. `None` says that `now` may be far too low. No note is then written or lowered,
    /// and the monotonic clock measures the age of new bodies until a later call.
    pub fn expire_message_bodies(
        &self,
        now: RangeInclusive<u64>,
        newest_commit_time: Option<u64>,
        retention_ms: u64,
    ) -> Result<()> {
        let ((min_time, max_time), call_time) = (now.into_inner(), Instant::now());
        let log = BodyLog::Messages as usize;
        let mut manifest = self.manifest.lock();
        let (previous_start, end) = (manifest.logs[log].start, manifest.logs[log].end);
        let mut marks = manifest.age_marks.clone();
        // A clock that was ahead has written such a mark, which would hold up every later one.
        let max_mark_time = max_time.max(newest_commit_time.unwrap_or(u64::MAX));
        let has_future_mark = marks.iter().any(|mark| mark.time > max_mark_time);
        marks.iter_mut().for_each(|mark| mark.time = mark.time.min(max_mark_time));
        let marked_end = marks.last().map_or(previous_start, |mark| mark.end);
        let mut unmarked_ends = self.unmarked_ends.lock();
        unmarked_ends.retain(|(end, _)| *end > marked_end);
        if unmarked_ends.last().map_or(marked_end, |(end, _)| *end) < end {
            unmarked_ends.push((end, Instant::now()));
        }
        let has_new_bodies = newest_commit_time.is_some() && !unmarked_ends.is_empty();
        if has_new_bodies {
            let resolution_ms = (retention_ms / 20).clamp(1, MAX_AGE_RESOLUTION_MS);
            for &(end, seen_at) in unmarked_ends.iter() {
                let age = call_time.saturating_duration_since(seen_at);
                let time = max_time.saturating_sub(age.as_millis() as u64);
                let time = time.max(marks.last().map_or(0, |mark| mark.time));
                marks.pop_if(|mark| mark.time / resolution_ms == time / resolution_ms);
                marks.push(AgeMark { time, end });
            }
        }
        let is_expired = |mark: &&AgeMark| mark.time.saturating_add(retention_ms) <= min_time;
        let expired_count = marks.iter().take_while(is_expired).count();
        let start = marks.drain(..expired_count).next_back().map_or(previous_start, |m| m.end);
        if !has_new_bodies && !has_future_mark && expired_count == 0 {
            return Ok(());
        }

        let mut next_manifest = manifest.clone();
        next_manifest.age_marks = marks;
        let expired_segment_count = next_manifest.logs[log].expire_before(start);
        let first_kept = next_manifest.logs[log].segment_starts.first().copied().unwrap_or(start);
        // An export's manifest does not record this expiry, so zeros in its files would read as
        // corruption. A later call repeats the expiry.
        let first_kept_name = self.state.lock().logs[log].get_name(first_kept);
        if start > previous_start && self.is_file_exported(&first_kept_name)? {
            return Ok(());
        }
        manifest.replace(&self.directory, next_manifest, || {
            self.state.lock().logs[log].forget_expired(start, expired_segment_count);
        })?;
        let expired_prefix = std::iter::once(first_kept..start);
        self.modify_ranges(BodyLog::Messages, expired_prefix, DiskFile::zero_range)
    }

    /// Returns the bytes that the store's files occupy on disk. A span that is being compacted counts
    /// once, or the end of each compaction would look like a release.
    pub fn measure_disk_usage(&self) -> Result<u64> {
        let duplicate_files = self.duplicate_files.lock();
        let mut names = self.directory.list_file_names()?;
        names.retain(|name| !duplicate_files.contains(name));
        // A file may be removed between the listing and its `stat`.
        let files = names.iter().filter_map(|name| self.get_path().join(name).metadata().ok());
        Ok(files.map(|metadata| metadata.blocks() * 512).sum())
    }

    /// Removes and returns those of the sorted `bodies` whose file an export has open.
    pub(crate) fn extract_exported_bodies(
        &self,
        bodies: &mut Vec<BodyLocation>,
    ) -> Result<Vec<BodyLocation>> {
        let manifest = self.manifest.lock();
        let find_segment = |body: &BodyLocation| {
            let starts = &manifest.logs[body.log as usize].segment_starts;
            let start = starts[..starts.partition_point(|start| *start <= body.location)].last()?;
            Some((body.log as usize, *start))
        };
        let mut exported_bodies = Vec::new();
        for group in bodies.chunk_by(|left, right| find_segment(left) == find_segment(right)) {
            if let Some((log, start)) = find_segment(&group[0])
                && self.is_file_exported(
                    &manifest.logs[log].get_file_name(start, LOG_EXTENSIONS[log]),
                )?
            {
                exported_bodies.extend_from_slice(group);
            }
        }
        bodies.retain(|body| exported_bodies.binary_search(body).is_err());
        Ok(exported_bodies)
    }

    /// Calls `modify` with the file offsets of the ascending `ranges`, and syncs each file once.
    pub(crate) fn modify_ranges(
        &self,
        log: BodyLog,
        ranges: impl Iterator<Item = Range<u64>>,
        modify: impl Fn(&DiskFile, Range<u64>) -> std::io::Result<()>,
    ) -> Result<()> {
        let mut unsynced_file: Option<DiskFile> = None;
        for mut range in ranges {
            loop {
                let mut state = self.state.lock();
                let log = &mut state.logs[log as usize];
                let first_start = log.get_written_extent().segment_starts.first();
                range.start = range.start.max(first_start.copied().unwrap_or(u64::MAX));
                if range.is_empty() {
                    break;
                }
                let slice = log.locate(range.start, (range.end - range.start) as usize)?;
                drop(state);
                let (file, offsets, length) = match slice {
                    LogSlice::Buffered(_) => break,
                    LogSlice::Written { file, offset, length } => {
                        (file, offset..offset + length as u64, length)
                    }
                    LogSlice::Packed { pack, location, length } => {
                        let offsets = pack.map_locations(location..location + length as u64)?;
                        (pack.file.clone(), offsets, length)
                    }
                };
                range.start += length as u64;
                if offsets.is_empty() {
                    continue;
                }
                modify(&file, offsets)?;
                if let Some(previous) = unsynced_file.take_if(|f| f.get_path() != file.get_path()) {
                    self.directory.sync_file(&previous)?;
                }
                unsynced_file = Some(file);
            }
        }
        unsynced_file.map_or(Ok(()), |file| self.directory.sync_file(&file))
    }
}
