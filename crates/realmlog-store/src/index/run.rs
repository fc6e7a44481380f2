//! An immutable, sorted index file.
//!
//! Keys are uniformly distributed, so a key's bucket is computed and a lookup takes two reads with
//! nothing in memory. The file holds a zero `u32`; per bucket its checksum and the index of its
//! last entry plus one (`u32` each); then the entries (8-byte key, 6-byte location).

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::filter::KeyFilter;
use super::{IndexEntry, SEQUENCE_GROUP_SIZE};
use crate::disk::DiskFile;
use crate::error::{Result, StoreError};
use crate::files::{
    RegionWriter, StoreDirectory, compute_checksum, decode_integer, format_file_name, read_required,
};

const KEY_BYTES: usize = 8;
pub(super) const ENTRY_BYTES: usize = 14;
const BUCKET_HEADER_BYTES: u64 = 8;
const MEAN_BUCKET_ENTRIES: u64 = 32;
/// The largest new run that gets a filter, which then takes 6.4 MB.
const MAX_FILTERED_ENTRIES: u64 = 4_000_000;
/// Buckets per read during a scan.
const SCAN_BUCKET_COUNT: u64 = 256;

/// Identifies a run in a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunDescriptor {
    pub file_number: u64,
    pub entry_count: u64,
    /// Exceeds every location in the run.
    pub location_end: u64,
}

impl RunDescriptor {
    pub fn get_file_name(&self) -> String {
        format_file_name(self.file_number, "index")
    }

    pub fn get_file_length(&self) -> u64 {
        self.get_entry_offset(self.entry_count)
    }

    fn get_bucket_count(&self) -> u64 {
        self.entry_count / MEAN_BUCKET_ENTRIES + 1
    }

    /// Is monotonic in `key` and equal for all keys of one sequence group.
    fn get_bucket(&self, key: u64) -> u64 {
        let group_key = key - key % SEQUENCE_GROUP_SIZE;
        ((u128::from(group_key) * u128::from(self.get_bucket_count())) >> 64) as u64
    }

    fn get_entry_offset(&self, entry_index: u64) -> u64 {
        4 + self.get_bucket_count() * BUCKET_HEADER_BYTES + entry_index * ENTRY_BYTES as u64
    }
}

pub(crate) struct Run {
    pub descriptor: RunDescriptor,
    file: DiskFile,
    /// Rule V7 looks up every new event in the recent runs, which are the small ones.
    filter: Option<KeyFilter>,
}

impl Run {
    pub fn open(directory: &StoreDirectory, descriptor: RunDescriptor) -> Result<Self> {
        let file = directory.open_file(&descriptor.get_file_name())?;
        read_required(&file, descriptor.get_file_length() - 1, 1)?;
        Ok(Self { descriptor, file, filter: None })
    }

    /// Writes and syncs a run of `descriptor.entry_count` sorted `entries`.
    pub fn create(
        directory: &StoreDirectory,
        descriptor: RunDescriptor,
        mut entries: impl Iterator<Item = Result<IndexEntry>>,
    ) -> Result<Self> {
        let file = directory.create_file(&descriptor.get_file_name())?;
        let mut header_writer = RegionWriter::new(&file, 0);
        let mut entry_writer = RegionWriter::new(&file, descriptor.get_entry_offset(0));
        let mut entry_count = 0u32;
        header_writer.write(&entry_count.to_le_bytes())?;
        let mut next_entry = entries.next().transpose()?;
        let mut filter = (descriptor.entry_count <= MAX_FILTERED_ENTRIES)
            .then(|| KeyFilter::new(descriptor.entry_count));
        let mut bucket_bytes = Vec::new();
        for bucket in 0..descriptor.get_bucket_count() {
            bucket_bytes.clear();
            while let Some((key, location)) = next_entry
                && descriptor.get_bucket(key) == bucket
            {
                bucket_bytes.extend_from_slice(&key.to_le_bytes());
                bucket_bytes.extend_from_slice(&location.to_le_bytes()[..ENTRY_BYTES - KEY_BYTES]);
                if let Some(filter) = &mut filter {
                    filter.insert_key(key);
                }
                entry_count += 1;
                next_entry = entries.next().transpose()?;
            }
            header_writer.write(&compute_checksum(bucket, &bucket_bytes).to_le_bytes())?;
            header_writer.write(&entry_count.to_le_bytes())?;
            entry_writer.write(&bucket_bytes)?;
        }
        assert_eq!(u64::from(entry_count), descriptor.entry_count, "entries must be sorted");
        header_writer.flush()?;
        entry_writer.flush()?;
        directory.sync_file(&file)?;
        Ok(Self { descriptor, file, filter })
    }

    /// Appends the entries whose key is in `keys`, a range within one sequence group, to `output`.
    /// The entries of one key come newest first.
    pub fn collect_entries(
        &self,
        keys: &RangeInclusive<u64>,
        output: &mut Vec<IndexEntry>,
    ) -> Result<()> {
        if !keys.clone().any(|key| self.may_contain_key(key)) {
            return Ok(());
        }
        let first_index = output.len();
        let bucket = self.descriptor.get_bucket(*keys.start());
        self.visit_buckets(bucket..bucket + 1, |entry| {
            if keys.contains(&entry.0) {
                output.push(entry);
            }
        })?;
        output[first_index..].reverse();
        Ok(())
    }

    /// Reads no file. `false` is certain.
    pub fn may_contain_key(&self, key: u64) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.may_contain_key(key))
    }

    /// Iterates over all entries in order, with bounded memory.
    pub fn scan(&self) -> impl Iterator<Item = Result<IndexEntry>> {
        self.list_scan_ranges().flat_map(move |buckets| {
            let mut entries = Vec::new();
            let error = self.visit_buckets(buckets, |entry| entries.push(entry)).err();
            entries.into_iter().map(Ok).chain(error.map(Err))
        })
    }

    /// Verifies a range of buckets per item, and yields the bytes of their entries.
    pub fn scrub_buckets(self: Arc<Self>) -> impl Iterator<Item = Result<u64>> {
        self.list_scan_ranges().map(move |buckets| {
            let mut byte_count = 0;
            self.visit_buckets(buckets, |_| byte_count += ENTRY_BYTES as u64)?;
            Ok(byte_count)
        })
    }

    fn list_scan_ranges(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let bucket_count = self.descriptor.get_bucket_count();
        let first_buckets = (0..bucket_count).step_by(SCAN_BUCKET_COUNT as usize);
        first_buckets.map(move |first| first..bucket_count.min(first + SCAN_BUCKET_COUNT))
    }

    fn visit_buckets(&self, buckets: Range<u64>, mut visit: impl FnMut(IndexEntry)) -> Result<()> {
        let build_error = || {
            let reason = format!("index buckets {buckets:?} fail their checksum");
            StoreError::corrupt(self.file.get_path(), reason)
        };
        let header_length = ((buckets.end - buckets.start) * BUCKET_HEADER_BYTES) as usize + 4;
        let headers =
            read_required(&self.file, buckets.start * BUCKET_HEADER_BYTES, header_length)?;
        let mut start = decode_integer(&headers[..4]);
        let last_end = decode_integer(&headers[header_length - 4..]);
        if start > last_end || last_end > self.descriptor.entry_count {
            return Err(build_error());
        }
        let offset = self.descriptor.get_entry_offset(start);
        let bytes = read_required(&self.file, offset, (last_end - start) as usize * ENTRY_BYTES)?;
        let mut remaining = bytes.as_slice();
        for (bucket, header) in buckets.clone().zip(headers[4..].chunks_exact(8)) {
            let end = decode_integer(&header[4..]);
            let entries = end
                .checked_sub(start)
                .and_then(|count| remaining.split_off(..count as usize * ENTRY_BYTES))
                .filter(|entries| header[..4] == compute_checksum(bucket, entries).to_le_bytes())
                .ok_or_else(build_error)?;
            for entry in entries.chunks_exact(ENTRY_BYTES) {
                visit((decode_integer(&entry[..KEY_BYTES]), decode_integer(&entry[KEY_BYTES..])));
            }
            start = end;
        }
        Ok(())
    }
}
