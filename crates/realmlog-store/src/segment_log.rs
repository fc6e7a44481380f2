//! An append-only byte sequence stored in segment files.
//!
//! A location is a byte offset in the whole sequence. A segment is named after its first location,
//! and one append never spans two segments.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::DiskFile;
use crate::error::{Result, StoreError};
use crate::files::{StoreDirectory, format_file_name, read_required};
use crate::manifest::ReferencedFile;
use crate::pack::{Pack, PackDescriptor, RangeKind};
use crate::store::{LOG_EXTENSIONS, RECORD_LOG};
use crate::write_thread::{PendingWrite, WriteThread};

/// Open descriptors of checkpointed segments, per log. The least recently used one is closed first.
const MAX_OPEN_SEGMENTS: usize = 16;
/// Capacity that the write buffer keeps after a flush.
const RETAINED_BUFFER_BYTES: usize = 512 * 1024;

/// The durable shape of a log, as a manifest records it.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogExtent {
    /// Bytes before this location have expired.
    pub start: u64,
    pub end: u64,
    pub segment_starts: Vec<u64>,
    /// The compacted segments, by their start.
    #[borsh(skip)]
    pub packs: BTreeMap<u64, PackDescriptor>,
}

impl LogExtent {
    pub fn get_file_name(&self, segment_start: u64, extension: &str) -> String {
        match self.packs.get(&segment_start) {
            Some(pack) => PackDescriptor::format_name(pack.file_number, extension),
            None => format_file_name(segment_start, extension),
        }
    }

    pub fn get_file_length(&self, segment: Range<u64>) -> u64 {
        let pack = self.packs.get(&segment.start);
        pack.map_or(segment.end - segment.start, PackDescriptor::get_file_length)
    }

    /// Replaces the segments that start in `locations` by `pack`, which is `None` if there are none.
    pub fn replace_segments(&mut self, locations: Range<u64>, pack: Option<PackDescriptor>) {
        let Some(pack) = pack else { return };
        let [first_index, end_index] = [locations.start, locations.end]
            .map(|location| self.segment_starts.partition_point(|start| *start < location));
        self.segment_starts.drain(first_index + 1..end_index);
        self.packs.retain(|start, _| !locations.contains(start));
        self.packs.insert(self.segment_starts[first_index], pack);
    }

    /// Returns the locations that each segment holds.
    pub fn list_segments(&self) -> impl Iterator<Item = Range<u64>> {
        let ends = self.segment_starts.iter().skip(1).chain([&self.end]);
        self.segment_starts.iter().zip(ends).map(|(start, end)| *start..*end)
    }

    /// Returns the start of the segment that holds the last byte before `end`, or 0.
    fn find_segment_before(&self, end: u64) -> u64 {
        self.segment_starts.iter().copied().rfind(|start| *start < end).unwrap_or(0)
    }

    /// Raises `start`, drops the segments that now hold only expired bytes, and returns their
    /// number. The last segment always stays, since appends continue in it.
    pub fn expire_before(&mut self, start: u64) -> usize {
        let expired_count = self.segment_starts.partition_point(|first| *first <= start).max(1) - 1;
        self.drop_expired_segments(start, expired_count);
        expired_count
    }

    fn drop_expired_segments(&mut self, start: u64, segment_count: usize) {
        self.start = start;
        for segment_start in self.segment_starts.drain(..segment_count) {
            self.packs.remove(&segment_start);
        }
    }
}

/// Bytes of a log that can be read without holding the store's lock.
pub(crate) enum LogSlice {
    Buffered(Vec<u8>),
    Written {
        file: DiskFile,
        offset: u64,
        length: usize,
    },
    /// The pack may hold only some of these bytes, or none.
    Packed {
        pack: Arc<Pack>,
        location: u64,
        length: usize,
    },
}

impl LogSlice {
    pub fn read(self) -> Result<Vec<u8>> {
        Ok(self.read_with_kind()?.0)
    }

    pub fn read_with_kind(self) -> Result<(Vec<u8>, RangeKind)> {
        let bytes = match self {
            Self::Buffered(bytes) => bytes,
            Self::Written { file, offset, length } => read_required(&file, offset, length)?,
            Self::Packed { pack, location, length } => return pack.read_bytes(location, length),
        };
        Ok((bytes, RangeKind::Items))
    }
}

#[derive(Clone)]
pub(crate) struct OpenSegment {
    pub file: DiskFile,
    pub pack: Option<Arc<Pack>>,
}

pub(crate) struct SegmentLog {
    directory: Arc<StoreDirectory>,
    extension: &'static str,
    segment_bytes: u64,
    /// A segment that starts before this location takes no more appends.
    min_open_start: u64,
    /// Covers the bytes written to files. `pending_write` follows them, and then `buffer`.
    written: LogExtent,
    /// With the file that it extends.
    pending_write: Option<(PendingWrite, DiskFile)>,
    pub buffer: Vec<u8>,
    /// Segment starts with their files, most recently used last.
    open_segments: Vec<(u64, OpenSegment)>,
    /// The segments from this location on may have unsynced writes, and stay open: Linux can forget
    /// the write-back error of a file that has no descriptor.
    unsynced_start: u64,
}

impl SegmentLog {
    /// Opens the log at `extent` and checks that every segment is long enough.
    pub fn open(
        directory: Arc<StoreDirectory>,
        extension: &'static str,
        extent: LogExtent,
        segment_bytes: u64,
    ) -> Result<Self> {
        for segment in extent.list_segments() {
            let name = extent.get_file_name(segment.start, extension);
            ReferencedFile { name, length: extent.get_file_length(segment) }
                .check_length(&directory)?;
        }
        let (buffer, open_segments) = (Vec::new(), Vec::new());
        let unsynced_start = extent.find_segment_before(extent.end);
        Ok(Self {
            directory,
            extension,
            segment_bytes,
            min_open_start: 0,
            written: extent,
            pending_write: None,
            buffer,
            open_segments,
            unsynced_start,
        })
    }

    /// Extends the log over the unverified bytes that follow it on disk.
    pub fn include_tail(&mut self) {
        let LogExtent { segment_starts, packs, end, .. } = &mut self.written;
        let mut segment_start =
            segment_starts.pop_if(|start| !packs.contains_key(start)).unwrap_or(*end);
        while let Ok(metadata) = self.directory.path.join(self.get_name(segment_start)).metadata() {
            self.written.segment_starts.push(segment_start);
            segment_start += metadata.len();
            self.written.end = segment_start;
            if metadata.len() == 0 {
                break;
            }
        }
    }

    /// Discards everything from `end` on. The caller removes the files of dropped segments.
    pub fn truncate(&mut self, end: u64) -> Result<()> {
        self.open_segments.clear();
        self.written.end = end;
        self.written.segment_starts.retain(|start| *start < end);
        if let Some(&start) = self.written.segment_starts.last()
            && let OpenSegment { file, pack: None } = self.open_segment(start)?
            && file.get_length()? > end - start
        {
            file.set_length(end - start)?;
            // Discarded records must not reappear between new ones after a power loss.
            self.directory.sync_file(&file)?;
        }
        Ok(())
    }

    /// Writes the bytes from `start` on again, so that the next fsync covers them. After a failed
    /// fsync, Linux keeps the unwritten pages readable and marks them clean.
    pub fn rewrite_from(&mut self, mut start: u64) -> Result<()> {
        while let LogSlice::Written { file, offset, length: length @ 1.. } =
            self.locate(start, RETAINED_BUFFER_BYTES)?
        {
            file.write_all_at(&read_required(&file, offset, length)?, offset)?;
            start += length as u64;
        }
        Ok(())
    }

    /// Starts a new segment with the next write, unless the current one is short. The fsync that
    /// erases a checkpointed body then has no recent appends to write back.
    pub fn end_long_segment(&mut self) {
        // A pending write has already chosen its segment.
        if self.pending_write.is_none() {
            self.end_segments_before(self.written.end.saturating_sub(self.segment_bytes / 4));
        }
    }

    /// Appends nothing more to a segment that starts before `location`.
    pub fn end_segments_before(&mut self, location: u64) {
        self.min_open_start = self.min_open_start.max(location);
    }

    /// See [`LogExtent::replace_segments`].
    pub fn replace_segments(&mut self, locations: Range<u64>, pack: Option<PackDescriptor>) {
        self.open_segments.retain(|(start, _)| !locations.contains(start));
        self.written.replace_segments(locations, pack);
    }

    pub fn get_name(&self, segment_start: u64) -> String {
        self.written.get_file_name(segment_start, self.extension)
    }

    pub fn get_written_extent(&self) -> &LogExtent {
        &self.written
    }

    /// Returns the location of the next append.
    #[inline]
    pub fn get_end(&self) -> u64 {
        self.written.end + (self.get_pending_bytes().len() + self.buffer.len()) as u64
    }

    #[inline]
    fn get_pending_bytes(&self) -> &[u8] {
        self.pending_write.as_ref().map_or(&[], |(write, _)| &write.bytes)
    }

    /// Writes the buffer with one system call. After an error the bytes stay buffered.
    pub fn flush(&mut self) -> Result<()> {
        self.finish_pending_write()?;
        if self.buffer.is_empty() {
            return Ok(());
        }
        let (file, offset) = self.open_for_append()?;
        file.write_all_at(&self.buffer, offset)
            .map_err(|error| StoreError::from_append_error(file.get_path(), error))?;
        let bytes = std::mem::take(&mut self.buffer);
        self.buffer = self.extend_written(file, bytes);
        Ok(())
    }

    /// Like [`Self::flush`] on `thread`. The next flush reports the result.
    pub fn start_flush(&mut self, thread: &mut WriteThread) -> Result<()> {
        let empty_buffer = self.finish_pending_write()?;
        if !self.buffer.is_empty() {
            let (file, offset) = self.open_for_append()?;
            self.pending_write =
                Some((thread.start_write(file.clone(), offset, &mut self.buffer)?, file));
            self.buffer = empty_buffer;
        }
        Ok(())
    }

    /// Returns an empty buffer for reuse.
    fn finish_pending_write(&mut self) -> Result<Vec<u8>> {
        let Some((write, file)) = self.pending_write.take() else { return Ok(Vec::new()) };
        let (mut bytes, result) = write.wait_for_result();
        if let Err(error) = result {
            bytes.append(&mut self.buffer);
            self.buffer = bytes;
            return Err(StoreError::from_append_error(file.get_path(), error));
        }
        Ok(self.extend_written(file, bytes))
    }

    /// Returns the start of the last segment, unless the next write begins a new one.
    fn get_unfilled_segment(&self) -> Option<u64> {
        let start = self.written.segment_starts.last().copied();
        start.filter(|start| {
            *start >= self.min_open_start && self.written.end - start < self.segment_bytes
        })
    }

    /// Returns the file and the offset of the next write.
    fn open_for_append(&mut self) -> Result<(DiskFile, u64)> {
        Ok(match self.get_unfilled_segment() {
            Some(start) => (self.open_segment(start)?.file, self.written.end - start),
            None => (self.directory.create_file(&self.get_name(self.written.end))?, 0),
        })
    }

    /// Records that `bytes` were appended to `file`, and returns the emptied buffer.
    fn extend_written(&mut self, file: DiskFile, mut bytes: Vec<u8>) -> Vec<u8> {
        if self.get_unfilled_segment().is_none() {
            self.open_segments.push((self.written.end, OpenSegment { file, pack: None }));
            self.written.segment_starts.push(self.written.end);
        }
        self.written.end += bytes.len() as u64;
        bytes.clear();
        bytes.shrink_to(RETAINED_BUFFER_BYTES);
        bytes
    }

    /// Locates up to `max_length` bytes at `location`. The slice stops at the end of its segment
    /// or of the buffer, and is empty outside the log.
    pub fn locate(&mut self, location: u64, max_length: usize) -> Result<LogSlice> {
        if location >= self.written.end {
            let offset = (location - self.written.end) as usize;
            let pending = self.get_pending_bytes();
            let bytes = match offset.checked_sub(pending.len()) {
                Some(offset) => self.buffer.get(offset..).unwrap_or_default(),
                None => &pending[offset..],
            };
            return Ok(LogSlice::Buffered(bytes[..max_length.min(bytes.len())].to_vec()));
        }
        let starts = &self.written.segment_starts;
        let next_index = starts.partition_point(|start| *start <= location);
        let Some(&start) = starts[..next_index].last() else {
            return Ok(LogSlice::Buffered(Vec::new()));
        };
        let end = starts.get(next_index).copied().unwrap_or(self.written.end);
        let length = max_length.min((end - location) as usize);
        Ok(match self.open_segment(start)? {
            OpenSegment { pack: Some(pack), .. } => LogSlice::Packed { pack, location, length },
            OpenSegment { file, .. } => {
                LogSlice::Written { file, offset: location - start, length }
            }
        })
    }

    /// Marks the bytes before `start` as expired and drops the first `segment_count` segments.
    pub fn forget_expired(&mut self, start: u64, segment_count: usize) {
        let last_expired = self.written.segment_starts[..segment_count].last().copied();
        self.written.drop_expired_segments(start, segment_count);
        self.open_segments.retain(|(first, _)| Some(*first) > last_expired);
    }

    /// Closes the segments that a checkpoint at `end` covers entirely, so that the descriptors follow
    /// what is being read and not the log's length.
    pub fn mark_checkpointed(&mut self, end: u64) {
        self.unsynced_start = self.written.find_segment_before(end);
        self.open_segments.retain(|(start, _)| *start >= self.unsynced_start);
    }

    fn close_excess_segments(&mut self) {
        let is_synced = |(start, _): &(u64, OpenSegment)| *start < self.unsynced_start;
        let synced_count = self.open_segments.iter().filter(|segment| is_synced(segment)).count();
        let synced = self.open_segments.extract_if(.., |segment| is_synced(segment));
        synced.take(synced_count.saturating_sub(MAX_OPEN_SEGMENTS)).for_each(drop);
    }

    pub fn open_segment(&mut self, start: u64) -> Result<OpenSegment> {
        let segment = match self.open_segments.iter().rposition(|(first, _)| *first == start) {
            Some(index) => self.open_segments.remove(index).1,
            None => {
                self.close_excess_segments();
                let file = self.directory.open_file(&self.get_name(start))?;
                let is_immutable = self.extension == LOG_EXTENSIONS[RECORD_LOG];
                let open_pack = |pack: &PackDescriptor| {
                    Pack::open(file.clone(), *pack, is_immutable).map(Arc::new)
                };
                OpenSegment {
                    pack: self.written.packs.get(&start).map(open_pack).transpose()?,
                    file,
                }
            }
        };
        self.open_segments.push((start, segment.clone()));
        Ok(segment)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Disk, DiskFaults};

    #[test]
    fn checkpoint_closes_the_segments_that_it_covers() {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(StoreDirectory::new(root.path(), Disk::new()));
        let mut log = SegmentLog::open(directory, "log", LogExtent::default(), 10).unwrap();
        for index in 0..5 {
            log.buffer.extend([index; 10]);
            log.flush().unwrap();
        }
        log.mark_checkpointed(35);
        assert_eq!(Vec::from_iter(log.open_segments.iter().map(|(start, _)| *start)), [30, 40]);
        assert_eq!(log.locate(10, 10).unwrap().read().unwrap(), [1; 10]);
    }

    #[test]
    fn bytes_stay_readable_and_in_order_while_the_write_thread_fails_and_recovers() {
        let (root, disk) = (tempfile::tempdir().unwrap(), Disk::with_fault_injection());
        let directory = Arc::new(StoreDirectory::new(root.path(), disk.clone()));
        let open_log =
            || SegmentLog::open(directory.clone(), "log", LogExtent::default(), 50).unwrap();
        let assert_items = |log: &mut SegmentLog, item_count: u8| {
            assert_eq!(log.get_end(), 10 * u64::from(item_count));
            for index in 0..item_count {
                assert_eq!(
                    log.locate(10 * u64::from(index), 10).unwrap().read().unwrap(),
                    [index; 10]
                );
            }
        };
        let (mut log, mut thread, mut error_count) = (open_log(), WriteThread::default(), 0);
        for index in 0..100 {
            disk.set_faults(DiskFaults { is_full: index % 13 > 8, ..DiskFaults::default() });
            log.buffer.extend([index; 10]);
            let result = if index % 7 == 0 { log.flush() } else { log.start_flush(&mut thread) };
            error_count += usize::from(result.is_err_and(|error| error.is_disk_full()));
            assert_items(&mut log, index + 1);
        }
        assert!(error_count >= 7);
        drop(log);
        let mut log = open_log();
        log.include_tail();
        assert_items(&mut log, 100);
    }
}
