//! Segment files: fixed in size and all zeros before use, so that a batch needs no free space and a
//! torn one is recognizable.

use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_store::disk::{Disk, DiskFile};

use super::appender::Appender;
use super::batch::{Extent, SECTOR_BYTES, decode_checksummed, encode_checksummed};
use super::{FORMAT_VERSION, create_corruption_error};
use crate::records::Entry;

const MAGIC: [u8; 8] = *b"RLRAFTWL";
const EXTENSION: &str = "wal";

const CAPACITY_UNIT_BYTES: usize = 32 << 10;
const ZERO_FILL_BYTES: usize = 256 << 10;

/// How a new segment gets its space.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Allocation {
    /// Writes every byte twice, but an fsync of a batch changes no file system metadata.
    ZeroFill,
    /// Writes nothing, but an fsync of a batch also commits the file's extents.
    Reserve,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SegmentHeader {
    magic: [u8; 8],
    version: u32,
    number: u64,
    capacity: u64,
    salt: u32,
}

pub(super) struct Segment {
    pub file: DiskFile,
    pub number: u64,
    /// The file's length, including the header sector.
    pub capacity: usize,
    pub salt: u32,
}

impl Segment {
    /// Durably creates an empty segment of at least `capacity` bytes.
    pub fn create(
        disk: &Disk,
        directory: &Path,
        number: u64,
        capacity: usize,
        allocation: Allocation,
    ) -> io::Result<Self> {
        let capacity = capacity.next_multiple_of(CAPACITY_UNIT_BYTES);
        let temporary_path = directory.join("segment.tmp");
        let file = disk.create_file(&temporary_path)?;
        let segment = Self { file, number, capacity, salt: rand::random() };
        let is_reserved = allocation == Allocation::Reserve
            && segment.file.reserve_space(capacity as u64).is_ok();
        let mut appender = Appender::new(&segment.file, Vec::new());
        appender.append_bytes(&segment.encode_header())?;
        while !is_reserved && appender.get_offset() < capacity {
            let length = ZERO_FILL_BYTES.min(capacity - appender.get_offset());
            appender.append_bytes(&vec![0; length])?;
        }
        segment.file.sync()?;
        let path = get_path(directory, number);
        disk.rename(&temporary_path, &path)?;
        Ok(Self { file: disk.open_file(&path)?, ..segment })
    }

    /// Returns the appender of a segment that holds no batch.
    pub fn create_appender(&self) -> Appender {
        Appender::new(&self.file, self.encode_header())
    }

    fn encode_header(&self) -> Vec<u8> {
        let Self { number, capacity, salt, .. } = *self;
        let (magic, version, capacity) = (MAGIC, FORMAT_VERSION, capacity as u64);
        let mut sector =
            encode_checksummed(&SegmentHeader { magic, version, number, capacity, salt }, 0);
        sector.resize(SECTOR_BYTES, 0);
        sector
    }

    /// Opens a segment and returns it with its content, which is shorter than the capacity if the
    /// file was truncated.
    pub fn open(disk: &Disk, directory: &Path, number: u64) -> io::Result<(Self, Vec<u8>)> {
        let file = disk.open_file(&get_path(directory, number))?;
        let content = file.read_range(0, file.get_length()? as usize)?;
        let header = decode_checksummed::<SegmentHeader>(&content, 0)
            .filter(|header| {
                (header.magic, header.version, header.number) == (MAGIC, FORMAT_VERSION, number)
            })
            .filter(|_| content.len() >= SECTOR_BYTES)
            .ok_or_else(|| {
                create_corruption_error(format!("segment {number} has an invalid header"))
            })?;
        Ok((Self { file, number, capacity: header.capacity as usize, salt: header.salt }, content))
    }

    pub fn read_entry(&self, extent: Extent) -> io::Result<Entry> {
        match self.file.read_range(extent.offset.into(), extent.length as usize) {
            Ok(bytes) if crc32fast::hash(&bytes) == extent.checksum => borsh::from_slice(&bytes),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            _ => Err(create_corruption_error(format!(
                "segment {} has a damaged entry at offset {}",
                self.number, extent.offset
            ))),
        }
    }
}

/// Returns the salt in the header of the segment `content`, without verifying it.
pub(super) fn parse_salt(mut content: &[u8]) -> Option<u32> {
    Some(SegmentHeader::deserialize(&mut content).ok()?.salt)
}

pub(super) fn get_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:012}.{EXTENSION}"))
}

/// Lists the numbers of the segments in `directory`, in ascending order.
pub(super) fn list_segments(directory: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for directory_entry in std::fs::read_dir(directory)? {
        let path = directory_entry?.path();
        let number = path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok());
        numbers.extend(number.filter(|number| get_path(directory, *number) == path));
    }
    numbers.sort_unstable();
    Ok(numbers)
}
