//! A pack: a segment that holds only some ranges of its locations.
//!
//! The file holds the ranges' bytes in order, then their table in checksummed blocks, and then the
//! first location of each block with a checksum. Only that last part is kept in memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::disk::DiskFile;
use crate::error::{Result, StoreError};
use crate::files::{
    RegionWriter, StoreDirectory, compute_checksum, format_file_name, read_required,
};

const RANGES_PER_BLOCK: u64 = 64;
pub(crate) const RANGE_BYTES: u64 = 21;
/// The length of a Borsh list and the checksum after it.
const LIST_OVERHEAD_BYTES: u64 = 8;
const FULL_BLOCK_BYTES: u64 = RANGES_PER_BLOCK * RANGE_BYTES + LIST_OVERHEAD_BYTES;
const MAX_RECENT_BLOCKS: usize = 4;
/// A block's bytes are read at once after this many reads of its ranges, up to this length.
const MIN_CACHED_READS: u32 = 2;
const MAX_CACHED_BYTES: u64 = 32 << 10;
/// The granularity at which a writer detects zeros, and the shortest run that can free a file block.
const ZERO_SCAN_BYTES: usize = 64;
const MIN_HOLE_BYTES: u64 = 4096;

/// What the bytes of a [`PackedRange`] are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RangeKind {
    /// Whole records or bodies.
    Items,
    /// Parts of released records, to which other records refer.
    Literals,
    /// One record in place of a longer one. It occupies only its first location, so that literals
    /// of the original keep theirs.
    Substitute,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PackedRange {
    pub location: u64,
    pub offset: u64,
    pub length: u32,
    pub kind: RangeKind,
}

impl PackedRange {
    pub fn get_locations(&self) -> Range<u64> {
        let length = if self.kind == RangeKind::Substitute { 1 } else { self.length.into() };
        self.location..self.location + length
    }
}

/// Identifies a pack in a manifest.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PackDescriptor {
    pub file_number: u64,
    range_count: u64,
    data_bytes: u64,
}

impl PackDescriptor {
    pub fn format_name(file_number: u64, extension: &str) -> String {
        format_file_name(file_number, &format!("pack.{extension}"))
    }

    pub fn get_file_length(&self) -> u64 {
        self.get_table_end() + self.count_blocks() * 8 + LIST_OVERHEAD_BYTES
    }

    fn count_blocks(&self) -> u64 {
        self.range_count.div_ceil(RANGES_PER_BLOCK)
    }

    fn get_table_end(&self) -> u64 {
        self.data_bytes + self.range_count * RANGE_BYTES + self.count_blocks() * LIST_OVERHEAD_BYTES
    }
}

pub(crate) struct Pack {
    pub file: DiskFile,
    descriptor: PackDescriptor,
    block_starts: Vec<u64>,
    /// The last blocks that were read, newest first. A scan would otherwise read one for each item.
    recent_blocks: Mutex<VecDeque<Arc<TableBlock>>>,
    /// Whether the ranges' bytes never change. Erasure overwrites those of bodies.
    is_immutable: bool,
}

struct TableBlock {
    index: u64,
    ranges: Vec<PackedRange>,
    read_count: AtomicU32,
    /// The bytes of all `ranges`, once several have been read.
    bytes: OnceLock<Vec<u8>>,
}

impl TableBlock {
    /// Returns the index of the first range that ends after `location`.
    fn find_range(&self, location: u64) -> usize {
        self.ranges.partition_point(|range| range.get_locations().end <= location)
    }

    fn get_offsets(&self) -> Range<u64> {
        let (first, last) = (self.ranges[0], self.ranges[self.ranges.len() - 1]);
        first.offset..last.offset + u64::from(last.length)
    }
}

impl Pack {
    pub fn open(file: DiskFile, descriptor: PackDescriptor, is_immutable: bool) -> Result<Self> {
        let block_starts =
            read_list(&file, descriptor.get_table_end()..descriptor.get_file_length())?;
        Ok(Self { file, descriptor, block_starts, recent_blocks: Mutex::default(), is_immutable })
    }

    fn read_block(&self, index: u64) -> Result<Arc<TableBlock>> {
        let mut blocks = self.recent_blocks.lock();
        if let Some(position) = blocks.iter().position(|block| block.index == index) {
            blocks.swap(0, position);
            return Ok(blocks[0].clone());
        }
        drop(blocks);
        let start = self.descriptor.data_bytes + index * FULL_BLOCK_BYTES;
        let end = self.descriptor.get_table_end().min(start + FULL_BLOCK_BYTES);
        let (ranges, (read_count, bytes)) =
            (read_list(&self.file, start..end)?, Default::default());
        let block = Arc::new(TableBlock { index, ranges, read_count, bytes });
        let mut blocks = self.recent_blocks.lock();
        blocks.truncate(MAX_RECENT_BLOCKS - 1);
        blocks.push_front(block.clone());
        Ok(block)
    }

    fn find_block_index(&self, location: u64) -> u64 {
        self.block_starts.partition_point(|start| *start <= location).max(1) as u64 - 1
    }

    /// Yields the ranges that end after `location`, in order.
    pub fn list_ranges_from(&self, location: u64) -> impl Iterator<Item = Result<PackedRange>> {
        (self.find_block_index(location)..self.descriptor.count_blocks()).flat_map(move |index| {
            let (block, error) = match self.read_block(index) {
                Ok(block) => (Some(block), None),
                Err(error) => (None, Some(error)),
            };
            let ranges = block.into_iter().flat_map(move |block| {
                (block.find_range(location)..block.ranges.len())
                    .map(move |index| block.ranges[index])
            });
            ranges.map(Ok).chain(error.map(Err))
        })
    }

    /// Reads up to `max_length` bytes at `location`, to the end of their range at most.
    pub fn read_bytes(&self, location: u64, max_length: usize) -> Result<(Vec<u8>, RangeKind)> {
        if self.block_starts.is_empty() {
            return Err(StoreError::NotLocal);
        }
        let block = self.read_block(self.find_block_index(location))?;
        let range = block.ranges.get(block.find_range(location));
        let range = range.filter(|range| range.location <= location).ok_or(StoreError::NotLocal)?;
        let skipped_bytes = location - range.location;
        let length = max_length.min((u64::from(range.length) - skipped_bytes) as usize);
        let (offset, offsets) = (range.offset + skipped_bytes, block.get_offsets());
        if !self.is_immutable
            || offsets.end - offsets.start > MAX_CACHED_BYTES
            || block.read_count.fetch_add(1, Ordering::Relaxed) < MIN_CACHED_READS
        {
            return Ok((read_required(&self.file, offset, length)?, range.kind));
        }
        let bytes = match block.bytes.get() {
            Some(bytes) => bytes,
            None => {
                let length = (offsets.end - offsets.start) as usize;
                let bytes = read_required(&self.file, offsets.start, length)?;
                block.bytes.get_or_init(|| bytes)
            }
        };
        Ok((bytes[(offset - offsets.start) as usize..][..length].to_vec(), range.kind))
    }

    /// Returns the file offsets of those of `locations` that the pack of a body log holds.
    pub fn map_locations(&self, locations: Range<u64>) -> Result<Range<u64>> {
        let map_location = |location: u64| -> Result<u64> {
            let range = self.list_ranges_from(location).next().transpose()?;
            let get_offset =
                |range: PackedRange| range.offset + location.saturating_sub(range.location);
            Ok(range.map_or(self.descriptor.data_bytes, get_offset))
        };
        Ok(map_location(locations.start)?..map_location(locations.end)?)
    }
}

/// Writes a pack from pieces in ascending order.
pub(crate) struct PackWriter {
    file: DiskFile,
    file_number: u64,
    writer: RegionWriter,
    ranges: Vec<PackedRange>,
    /// The file offsets of runs of zeros, such as erased bodies. Only the last one can be short.
    zero_runs: Vec<Range<u64>>,
}

impl PackWriter {
    pub fn create(directory: &StoreDirectory, file_number: u64, extension: &str) -> Result<Self> {
        let file = directory.create_file(&PackDescriptor::format_name(file_number, extension))?;
        let writer = RegionWriter::new(&file, 0);
        Ok(Self { writer, file, file_number, ranges: Vec::new(), zero_runs: Vec::new() })
    }

    /// Returns the location after the last piece.
    pub fn get_end(&self) -> u64 {
        self.ranges.last().map_or(0, |range| range.get_locations().end)
    }

    pub fn append_piece(&mut self, location: u64, kind: RangeKind, bytes: &[u8]) -> Result<()> {
        let (offset, length) = (self.writer.get_offset(), bytes.len() as u32);
        let is_adjacent = kind != RangeKind::Substitute && self.get_end() == location;
        match self.ranges.last_mut().filter(|last| is_adjacent && last.kind == kind) {
            Some(last) if let Some(sum) = last.length.checked_add(length) => last.length = sum,
            _ => self.ranges.push(PackedRange { location, offset, length, kind }),
        }
        self.record_zero_runs(offset, bytes);
        Ok(self.writer.write(bytes)?)
    }

    /// Adds the zeros of `bytes`, which start at the file offset `offset`, to `zero_runs`.
    fn record_zero_runs(&mut self, mut offset: u64, bytes: &[u8]) {
        for chunk in bytes.chunks(ZERO_SCAN_BYTES) {
            let end = offset + chunk.len() as u64;
            if chunk.iter().all(|byte| *byte == 0) {
                match self.zero_runs.last_mut() {
                    Some(run) if run.end == offset => run.end = end,
                    Some(run) if run.end - run.start < MIN_HOLE_BYTES => *run = offset..end,
                    _ => self.zero_runs.push(offset..end),
                }
            }
            offset = end;
        }
    }

    /// Writes the table, frees the blocks that hold only zeros, and syncs the file.
    pub fn finish(mut self, directory: &StoreDirectory) -> Result<PackDescriptor> {
        let descriptor = PackDescriptor {
            file_number: self.file_number,
            range_count: self.ranges.len() as u64,
            data_bytes: self.writer.get_offset(),
        };
        let blocks = self.ranges.chunks(RANGES_PER_BLOCK as usize);
        blocks.clone().try_for_each(|block| write_list(&mut self.writer, block))?;
        write_list(&mut self.writer, &Vec::from_iter(blocks.map(|block| block[0].location)))?;
        self.writer.flush()?;
        for run in self.zero_runs.into_iter().filter(|run| run.end - run.start >= MIN_HOLE_BYTES) {
            self.file.zero_range(run)?;
        }
        directory.sync_file(&self.file)?;
        Ok(descriptor)
    }
}

fn write_list(writer: &mut RegionWriter, items: &[impl BorshSerialize]) -> Result<()> {
    let mut bytes = borsh::to_vec(items)?;
    bytes.extend(compute_checksum(writer.get_offset(), &bytes).to_le_bytes());
    Ok(writer.write(&bytes)?)
}

fn read_list<T: BorshDeserialize>(file: &DiskFile, offsets: Range<u64>) -> Result<Vec<T>> {
    let bytes = read_required(file, offsets.start, (offsets.end - offsets.start) as usize)?;
    let verified = bytes.split_last_chunk().filter(|(list, checksum)| {
        **checksum == compute_checksum(offsets.start, list).to_le_bytes()
    });
    verified.and_then(|(list, _)| borsh::from_slice(list).ok()).ok_or_else(|| {
        let reason = format!("the table at offset {} fails its checksum", offsets.start);
        StoreError::corrupt(file.get_path(), reason)
    })
}
