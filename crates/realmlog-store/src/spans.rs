//! Spans: parts of the three logs that no later record refers to, and that can therefore be compacted.
//!
//! Compaction replaces a span's segments by one pack per log. What it keeps stays at its location,
//! so index entries, references and checksums remain valid.

use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::{RoomReservation, WriteClass};
use crate::error::Result;
use crate::manifest::Manifest;
use crate::pack::{PackDescriptor, PackWriter, RANGE_BYTES, RangeKind};
use crate::record::{BodyLocation, RECORD_HEADER_BYTES, Record};
use crate::store::{LOG_COUNT, LOG_EXTENSIONS, LogEnds, RECORD_LOG, Store};
use crate::writer::complete_record_header;

const COPY_BUFFER_BYTES: u64 = 256 * 1024;
const MIN_READ_BYTES: u64 = 8 * 1024;

/// The end of a span, as a manifest records it. Each log starts a new segment there.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seal {
    pub ends: [u64; LOG_COUNT],
    pub time: u64,
    pub is_compacted: bool,
}

/// A sealed part of the logs that the last checkpoint covers.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    starts: [u64; LOG_COUNT],
    seal: Seal,
    /// The length of the span's files.
    pub stored_bytes: u64,
}

impl Span {
    /// Returns the locations of the span's records.
    pub fn get_record_locations(&self) -> Range<u64> {
        self.get_locations(RECORD_LOG)
    }

    /// Returns the time that was given to [`Store::seal_span`].
    pub fn get_seal_time(&self) -> u64 {
        self.seal.time
    }

    /// Returns whether the span has been compacted before.
    pub fn is_compacted(&self) -> bool {
        self.seal.is_compacted
    }

    /// Returns the span that consists of this one and the adjacent `next`. Both must be compacted, or neither.
    pub fn join_next(&self, next: &Span) -> Span {
        assert_eq!((self.seal.ends, self.is_compacted()), (next.starts, next.is_compacted()));
        Span { starts: self.starts, stored_bytes: self.stored_bytes + next.stored_bytes, ..*next }
    }

    fn get_locations(&self, log: usize) -> Range<u64> {
        self.starts[log]..self.seal.ends[log]
    }
}

struct KeptRange {
    location: u64,
    length: u32,
    kind: RangeKind,
    /// The bytes, unless the log has them.
    content: Option<Box<[u8]>>,
}

/// What a compaction keeps, in any order.
#[derive(Default)]
pub struct KeptItems([Vec<KeptRange>; LOG_COUNT]);

impl KeptItems {
    /// Keeps `record`. It stays decodable only together with the literals that it refers to.
    pub fn keep_record(&mut self, record: &Record) {
        let kind = if record.is_substitute { RangeKind::Substitute } else { RangeKind::Items };
        self.keep_range(RECORD_LOG, record.location..record.next_location, kind);
    }

    /// Keeps the literal at `location`. See [`crate::StoreReader::take_references`].
    pub fn keep_literal(&mut self, location: u64) {
        self.keep_range(RECORD_LOG, location..location + 32, RangeKind::Literals);
    }

    /// Keeps `body`.
    pub fn keep_body(&mut self, body: &BodyLocation) {
        self.keep_range(body.log as usize, body.get_range(), RangeKind::Items);
    }

    /// Replaces the payload of `record` by `payload`, which has no references and is not longer.
    pub fn substitute_record(&mut self, record: &Record, payload: &[u8]) {
        assert!(payload.len() <= record.payload.len(), "a substitute must fit its record");
        let mut bytes = [&[0; RECORD_HEADER_BYTES], payload].concat();
        complete_record_header(&mut bytes, record.location, 0);
        self.0[RECORD_LOG].push(KeptRange {
            location: record.location,
            length: bytes.len() as u32,
            kind: RangeKind::Substitute,
            content: Some(bytes.into()),
        });
    }

    /// Returns about the length of the packs that would hold these items.
    pub fn count_bytes(&mut self) -> u64 {
        self.count_bytes_per_log().iter().sum()
    }

    fn count_bytes_per_log(&mut self) -> [u64; LOG_COUNT] {
        let count_log_bytes = |ranges: &mut Vec<KeptRange>| {
            ranges.sort_unstable_by_key(|range| range.location);
            let (mut byte_count, mut end, mut kind) = (0, 0, RangeKind::Substitute);
            for range in ranges {
                let range_end = range.location + u64::from(range.length);
                if range_end > end {
                    let is_joined = range.location <= end
                        && range.kind == kind
                        && kind != RangeKind::Substitute;
                    byte_count += range_end - range.location.max(end)
                        + if is_joined { 0 } else { RANGE_BYTES };
                    (end, kind) = (range_end, range.kind);
                }
            }
            byte_count
        };
        self.0.each_mut().map(count_log_bytes)
    }

    fn keep_range(&mut self, log: usize, locations: Range<u64>, kind: RangeKind) {
        let (location, length) = (locations.start, (locations.end - locations.start) as u32);
        self.0[log].push(KeptRange { location, length, kind, content: None });
    }
}

impl Store {
    /// Ends the open span if it has at least `min_bytes`. The next checkpoint saves that.
    /// Returns whether it did, which it cannot on a full disk.
    pub fn seal_span(&self, get_time: impl FnOnce() -> u64, min_bytes: u64) -> Result<bool> {
        let mut state = self.state.lock();
        let ends = state.get_ends();
        let starts = LogEnds(state.seals.last().map_or([0; LOG_COUNT], |seal| seal.ends));
        if ends.get_total_bytes() - starts.get_total_bytes() < min_bytes.max(1) {
            return Ok(false);
        }
        match state.flush() {
            Err(error) if error.is_disk_full() => return Ok(false),
            result => result?,
        }
        let seal = Seal { ends: ends.0, time: get_time(), is_compacted: false };
        self.directory.write_seal_marker(&seal);
        state.seals.push(seal);
        state.apply_last_seal();
        Ok(true)
    }

    /// Returns whether the last sealed span, saved or not, has yet to be compacted. Does no I/O.
    pub fn is_last_span_uncompacted(&self) -> bool {
        self.state.lock().seals.last().is_some_and(|seal| !seal.is_compacted)
    }

    /// Lists the spans of the last checkpoint, oldest first.
    pub fn list_spans(&self) -> Vec<Span> {
        self.manifest.lock().list_spans()
    }

    /// Returns the allocated bytes of the files of `span`, and an estimate of them after a compaction
    /// to `kept`. Expired and erased bodies occupy no blocks, in segments or in packs.
    pub fn estimate_compaction(&self, span: &Span, kept: &mut KeptItems) -> Result<(u64, u64)> {
        let kept_byte_counts = kept.count_bytes_per_log();
        let (manifest, mut allocated_bytes, mut remaining_bytes) = (self.manifest.lock(), 0, 0);
        for (log, kept_bytes) in kept_byte_counts.into_iter().enumerate() {
            let mut log_bytes = 0;
            for name in manifest.list_span_files(span, log) {
                log_bytes += self.get_path().join(name).metadata()?.blocks() * 512;
            }
            allocated_bytes += log_bytes;
            remaining_bytes +=
                if log == RECORD_LOG { kept_bytes } else { kept_bytes.min(log_bytes) };
        }
        Ok((allocated_bytes, remaining_bytes))
    }

    /// Returns the location from which no record has been released.
    pub fn get_compacted_end(&self) -> u64 {
        self.compacted_end.load(Ordering::Acquire)
    }

    /// Durably releases everything in `span` but `kept`. Blocks. It must not overlap with another
    /// compaction, an erasure or an expiry. Fails like a full disk if the budget has no room for `kept`.
    pub fn compact_span(&self, span: &Span, mut kept: KeptItems) -> Result<()> {
        let room = self.reserve_compaction_room(kept.count_bytes())?;
        let file_number = self.allocate_file_number();
        let pack_names = LOG_EXTENSIONS.map(|log| PackDescriptor::format_name(file_number, log));
        *self.duplicate_files.lock() = pack_names.to_vec();
        let write_pack = |(log, ranges)| self.write_pack(span, log, ranges, file_number);
        let packs = kept.0.iter_mut().enumerate().map(write_pack).collect::<Result<Vec<_>>>();
        let packs = packs.or_else(|error| {
            pack_names.iter().try_for_each(|name| self.directory.remove_file(name))?;
            Err(error)
        })?;
        drop(room);

        let mut manifest = self.manifest.lock();
        let mut next_manifest = manifest.clone();
        let mut input_names = Vec::new();
        for (log, pack) in packs.iter().enumerate() {
            input_names.extend(manifest.list_span_files(span, log));
            next_manifest.logs[log].replace_segments(span.get_locations(log), *pack);
        }
        mark_compacted(&mut next_manifest.seals, span);
        next_manifest.unpurged_locations =
            join_ranges(manifest.unpurged_locations.clone(), span.get_record_locations());
        manifest.replace(&self.directory, next_manifest, || {
            *self.duplicate_files.lock() = input_names;
            let mut state = self.state.lock();
            self.compacted_end.fetch_max(span.seal.ends[RECORD_LOG], Ordering::Release);
            mark_compacted(&mut state.seals, span);
            for (log, pack) in packs.into_iter().enumerate() {
                state.logs[log].replace_segments(span.get_locations(log), pack);
            }
        })
    }

    pub(crate) fn reserve_compaction_room(&self, byte_count: u64) -> Result<RoomReservation> {
        let budget = self.directory.disk.get_budget();
        let room = budget.try_reserve_room(WriteClass::Compaction, byte_count);
        Ok(room.ok_or(io::Error::from(io::ErrorKind::StorageFull))?)
    }

    /// Joins two adjacent compacted spans of similar size into one of at most `max_bytes`, which
    /// bounds the number of files. It has the restrictions of [`Store::compact_span`].
    pub fn merge_compacted_spans(&self, max_bytes: u64) -> Result<bool> {
        let spans = self.list_spans();
        let is_mergeable = |[older, newer]: &&[Span; 2]| {
            older.is_compacted()
                && newer.is_compacted()
                && older.stored_bytes <= 2 * newer.stored_bytes
                && older.stored_bytes + newer.stored_bytes <= max_bytes
        };
        let Some([older, newer]) = spans.array_windows().find(is_mergeable) else {
            return Ok(false);
        };
        let (span, mut kept) = (older.join_next(newer), KeptItems::default());
        for log in 0..LOG_COUNT {
            self.visit_stored_ranges(log, span.get_locations(log), |locations, kind| {
                kept.keep_range(log, locations, kind)
            })?;
        }
        self.compact_span(&span, kept).map(|()| true)
    }

    /// Calls `visit` with each stored range of the segments that overlap `locations`.
    pub(crate) fn visit_stored_ranges(
        &self,
        log: usize,
        locations: Range<u64>,
        mut visit: impl FnMut(Range<u64>, RangeKind),
    ) -> Result<()> {
        let segments = Vec::from_iter(self.manifest.lock().logs[log].list_segments());
        let overlaps =
            |other: &Range<u64>| other.start < locations.end && locations.start < other.end;
        for segment in segments.into_iter().filter(overlaps) {
            let pack = self.state.lock().logs[log].open_segment(segment.start)?.pack;
            let Some(pack) = pack else {
                visit(segment, RangeKind::Items);
                continue;
            };
            for range in pack.list_ranges_from(0) {
                let range = range?;
                visit(range.location..range.location + u64::from(range.length), range.kind);
            }
        }
        Ok(())
    }

    /// Returns `None` if `log` has no segment in `span`.
    fn write_pack(
        &self,
        span: &Span,
        log: usize,
        ranges: &mut Vec<KeptRange>,
        file_number: u64,
    ) -> Result<Option<PackDescriptor>> {
        let locations = span.get_locations(log);
        let extent = self.manifest.lock().logs[log].clone();
        if !extent.segment_starts.iter().any(|start| locations.contains(start)) {
            return Ok(None);
        }
        ranges.sort_unstable_by_key(|range| range.location);
        let mut writer = PackWriter::create(&self.directory, file_number, LOG_EXTENSIONS[log])?;
        // The last bytes that were read from a segment, with their location.
        let (mut window_start, mut window) = (0, Vec::new());
        for KeptRange { location, length, kind, content } in ranges.drain(..) {
            assert!(locations.contains(&location), "kept location {location} is outside {span:?}");
            if let Some(content) = content {
                writer.append_piece(location, kind, &content)?;
                continue;
            }
            // Ranges can repeat or contain one another, and bodies can have expired.
            let (mut next, end) =
                (location.max(writer.get_end()).max(extent.start), location + u64::from(length));
            while next < end {
                if !(window_start..window_start + window.len() as u64).contains(&next)
                    || span.is_compacted()
                {
                    let max_length = match kind {
                        RangeKind::Substitute => end - next,
                        _ if span.is_compacted() => COPY_BUFFER_BYTES.min(end - next),
                        _ => (end - next).clamp(MIN_READ_BYTES, COPY_BUFFER_BYTES),
                    };
                    let slice = self.state.lock().logs[log].locate(next, max_length as usize)?;
                    (window_start, window) = (next, slice.read()?);
                    assert!(!window.is_empty(), "kept location {next} is outside the log");
                }
                let bytes = &window[(next - window_start) as usize..];
                let bytes = &bytes[..bytes.len().min((end - next) as usize)];
                writer.append_piece(next, kind, bytes)?;
                next += bytes.len() as u64;
            }
        }
        writer.finish(&self.directory).map(Some)
    }
}

impl Manifest {
    fn list_span_files(&self, span: &Span, log: usize) -> Vec<String> {
        let (extent, locations) = (&self.logs[log], span.get_locations(log));
        let starts = extent.segment_starts.iter().filter(|start| locations.contains(start));
        starts.map(|start| extent.get_file_name(*start, LOG_EXTENSIONS[log])).collect()
    }

    fn list_spans(&self) -> Vec<Span> {
        let mut spans = Vec::with_capacity(self.seals.len());
        let mut starts = [0; LOG_COUNT];
        for &seal in &self.seals {
            spans.push(Span { starts, seal, stored_bytes: 0 });
            starts = seal.ends;
        }
        for (log, extent) in self.logs.iter().enumerate() {
            for segment in extent.list_segments() {
                let index = self.seals.partition_point(|seal| seal.ends[log] <= segment.start);
                if let Some(span) = spans.get_mut(index) {
                    span.stored_bytes += extent.get_file_length(segment);
                }
            }
        }
        spans
    }
}

/// Removes the seals inside `span`, and marks the one that ends it.
fn mark_compacted(seals: &mut Vec<Seal>, span: &Span) {
    seals.retain(|seal| seal.ends <= span.starts || seal.ends >= span.seal.ends);
    for seal in seals.iter_mut().filter(|seal| seal.ends == span.seal.ends) {
        seal.is_compacted = true;
    }
}

fn join_ranges(left: Range<u64>, right: Range<u64>) -> Range<u64> {
    if left.is_empty() { right } else { left.start.min(right.start)..left.end.max(right.end) }
}
