//! Overwrites a damaged body in place.

use std::io;

use crate::error::Result;
use crate::files::compute_checksum;
use crate::record::{BodyLocation, PRESENT_BODY_MARKER};
use crate::store::Store;

impl Store {
    /// Durably stores `content` as the checkpointed `body`. It must not overlap with a compaction, an
    /// erasure or an expiry.
    pub fn repair_body(&self, body: BodyLocation, content: &[u8]) -> Result<()> {
        // The export may have copied the damage, which its verification must still find.
        if !self.extract_exported_bodies(&mut vec![body])?.is_empty() {
            return Err(io::Error::other("an export has the file of the damaged body open").into());
        }
        let checksum = compute_checksum(body.location, content).to_le_bytes();
        let bytes = [&[PRESENT_BODY_MARKER], &checksum[..], content].concat();
        self.modify_ranges(body.log, std::iter::once(body.get_range()), |file, offsets| {
            match offsets.end - offsets.start == bytes.len() as u64 {
                true => file.write_all_at(&bytes, offsets.start),
                false => Err(io::Error::other(format!(
                    "offsets {offsets:?} do not fit a body of {} bytes",
                    bytes.len()
                ))),
            }
        })
    }
}
