//! The format of a batch: what one write and one fsync add to a segment.
//!
//! A batch starts on a sector boundary and holds a header, a [`HardState`], entries and padding.

use borsh::{BorshDeserialize, BorshSerialize};

use super::HardState;
use crate::records::{Entry, encode_into};

/// The unit that a disk writes atomically.
pub(super) const SECTOR_BYTES: usize = 512;
const HEADER_BYTES: usize = 24;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BatchHeader {
    pub sequence: u64,
    body_bytes: u32,
    body_checksum: u32,
    /// The number of all-zero sectors in the batch as written.
    zero_sector_count: u32,
}

/// The bytes of one entry, relative to the start of a batch or of a segment.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    pub offset: u32,
    pub length: u32,
    pub checksum: u32,
}

impl Extent {
    fn new(batch: &[u8], start: usize, end: usize) -> Self {
        let checksum = crc32fast::hash(&batch[start..end]);
        Self { offset: start as u32, length: (end - start) as u32, checksum }
    }
}

/// Encodes `value` followed by its CRC-32, which starts from `salt`.
pub(super) fn encode_checksummed(value: &impl BorshSerialize, salt: u32) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(SECTOR_BYTES);
    encode_into(&mut bytes, value);
    let checksum = compute_checksum(&bytes, salt);
    encode_into(&mut bytes, &checksum);
    bytes
}

/// Decodes a prefix of `bytes` that [`encode_checksummed`] wrote.
pub(super) fn decode_checksummed<T: BorshDeserialize>(bytes: &[u8], salt: u32) -> Option<T> {
    let mut remainder = bytes;
    let value = T::deserialize(&mut remainder).ok()?;
    let expected = compute_checksum(&bytes[..bytes.len() - remainder.len()], salt);
    (u32::deserialize(&mut remainder).ok()? == expected).then_some(value)
}

fn compute_checksum(bytes: &[u8], salt: u32) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize()
}

pub(super) fn is_zero(sector: &[u8]) -> bool {
    sector == &[0; SECTOR_BYTES][..sector.len()]
}

/// Skips the first sector, which holds the header.
fn count_zero_sectors(batch: &[u8]) -> u32 {
    batch.chunks(SECTOR_BYTES).skip(1).filter(|sector| is_zero(sector)).count() as u32
}

/// Replaces the content of `buffer` with a batch that lacks only [`BatchHeader::write_to`].
pub(super) fn encode_batch(
    buffer: &mut Vec<u8>,
    state: &HardState,
    entries: &[Entry],
) -> (BatchHeader, Vec<Extent>) {
    buffer.clear();
    buffer.resize(HEADER_BYTES, 0);
    encode_into(buffer, state);
    let mut extents = Vec::with_capacity(entries.len());
    for entry in entries {
        let start = buffer.len();
        encode_into(buffer, entry);
        extents.push(Extent::new(buffer, start, buffer.len()));
    }
    let body = Extent::new(buffer, HEADER_BYTES, buffer.len());
    buffer.resize(buffer.len().next_multiple_of(SECTOR_BYTES), 0);
    let header = BatchHeader {
        sequence: state.sequence,
        body_bytes: body.length,
        body_checksum: body.checksum,
        zero_sector_count: count_zero_sectors(buffer),
    };
    (header, extents)
}

impl BatchHeader {
    /// The segment's random `salt` keeps a payload from imitating a header.
    pub fn write_to(&self, batch: &mut [u8], salt: u32) {
        batch[..HEADER_BYTES].copy_from_slice(&encode_checksummed(self, salt));
    }

    /// Returns the batch's length with its padding.
    pub fn get_batch_bytes(&self) -> usize {
        (HEADER_BYTES + self.body_bytes as usize).next_multiple_of(SECTOR_BYTES)
    }

    /// Decodes the batch at the start of `bytes`. Returns `None` if it is torn or damaged.
    pub fn decode_body(&self, bytes: &[u8]) -> Option<(HardState, Vec<(Entry, Extent)>)> {
        let (batch, padding) =
            bytes.get(..self.get_batch_bytes())?.split_at(HEADER_BYTES + self.body_bytes as usize);
        let mut remainder = &batch[HEADER_BYTES..];
        if crc32fast::hash(remainder) != self.body_checksum || !is_zero(padding) {
            return None;
        }
        let state = HardState::deserialize(&mut remainder).ok()?;
        let mut entries = Vec::new();
        while !remainder.is_empty() {
            let start = batch.len() - remainder.len();
            let entry = Entry::deserialize(&mut remainder).ok()?;
            entries.push((entry, Extent::new(batch, start, batch.len() - remainder.len())));
        }
        Some((state, entries))
    }

    /// Decodes the entries of the batch at the start of `bytes` as far as it can, each with its end.
    pub fn list_unverified_entries(&self, bytes: &[u8]) -> Vec<(Entry, usize)> {
        let batch = &bytes[..bytes.len().min(HEADER_BYTES + self.body_bytes as usize)];
        let (mut remainder, mut entries) = (&batch[HEADER_BYTES..], Vec::new());
        if HardState::deserialize(&mut remainder).is_ok() {
            while let Ok(entry) = Entry::deserialize(&mut remainder) {
                entries.push((entry, batch.len() - remainder.len()));
            }
        }
        entries
    }

    /// Returns whether a sector of the batch at the start of `bytes` was never written. Segments
    /// start as zeros, so an interrupted write leaves whole zero sectors and a bit flip does not.
    pub fn is_torn(&self, bytes: &[u8]) -> bool {
        let batch = bytes.get(..self.get_batch_bytes());
        batch.is_some_and(|batch| count_zero_sectors(batch) > self.zero_sector_count)
    }
}
