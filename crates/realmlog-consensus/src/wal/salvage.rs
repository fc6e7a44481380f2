//! Finds the proposals in a segment that may be damaged, or in which bodies have been erased.

use bytes::Bytes;

use super::batch::{BatchHeader, SECTOR_BYTES, decode_checksummed};
use super::segment::parse_salt;
use crate::records::EntryContent;

/// Yields each payload in `segment`, the content of a `*.wal` file, with its offset and its time. Only
/// the headers of batches are verified.
pub fn list_unverified_payloads(segment: &[u8]) -> impl Iterator<Item = (usize, u64, Bytes)> {
    let salt = parse_salt(segment);
    (SECTOR_BYTES..segment.len()).step_by(SECTOR_BYTES).flat_map(move |batch_offset| {
        let batch = &segment[batch_offset..];
        let header = salt.and_then(|salt| decode_checksummed::<BatchHeader>(batch, salt));
        let entries = header.map(|header| header.list_unverified_entries(batch));
        entries.into_iter().flatten().filter_map(move |(entry, end)| match entry.content {
            // The payload is the last field of its entry.
            EntryContent::Proposal(proposal) => Some((
                batch_offset + end - proposal.payload.len(),
                proposal.time_ms,
                proposal.payload,
            )),
            _ => None,
        })
    })
}
