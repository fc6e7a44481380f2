//! The list of bodies whose redactions are not durable yet.
//!
//! Syncing a redaction's record means syncing every byte before it. This small file lets its body be
//! erased without that: after a power loss, it tells the erasure from damage and from expiry. It only
//! explains erasures, and never causes one.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use crate::error::Result;
use crate::files::compute_checksum;
use crate::record::BodyLocation;
use crate::store::{LogEnds, Store};

pub(crate) const REDACTION_LIST_NAME: &str = "redacted-bodies";
/// The file is replaced whole, and then has about 1.4 MB.
const MAX_LISTED_BODIES: usize = 1 << 16;
/// The record end of a redaction that a power loss has removed from the log.
const LOST_RECORD_END: u64 = u64::MAX;

/// Each body with a location in the record log that its redaction precedes.
pub(crate) type RedactionList = BTreeMap<BodyLocation, u64>;

impl Store {
    /// Durably notes that the records appended so far redact `bodies`. Returns `false` if there are
    /// too many. One thread at a time may call it.
    pub fn list_redacted_bodies(&self, bodies: impl Iterator<Item = BodyLocation>) -> Result<bool> {
        let mut list = self.redaction_list.lock().clone();
        let (checkpoint_end, end) =
            (self.get_checkpoint_ends().get_record_end(), self.get_ends().get_record_end());
        list.retain(|_, record_end| *record_end > checkpoint_end);
        list.extend(bodies.map(|body| (body, end)));
        if list.len() > MAX_LISTED_BODIES {
            return Ok(false);
        }
        self.write_redaction_list(&list)?;
        *self.redaction_list.lock() = list;
        Ok(true)
    }

    /// Durably notes that redactions which are not in the log cover `bodies`, as far as half of the list
    /// holds them. It must not overlap with [`Self::list_redacted_bodies`].
    pub fn list_missed_redactions(&self, bodies: &[BodyLocation]) -> Result<()> {
        let mut list = self.redaction_list.lock().clone();
        let free_count = (MAX_LISTED_BODIES / 2).saturating_sub(list.len());
        if free_count > 0 {
            list.extend(bodies.iter().take(free_count).map(|body| (*body, LOST_RECORD_END)));
            self.write_redaction_list(&list)?;
            *self.redaction_list.lock() = list;
        }
        Ok(())
    }

    /// Returns whether `body` was redacted by a record that a power loss has removed, or that was never stored.
    pub fn has_lost_redaction(&self, body: &BodyLocation) -> bool {
        self.redaction_list.lock().get(body) == Some(&LOST_RECORD_END)
    }

    /// Keeps the listed bodies within `ends` whose redactions are beyond it, because later appends
    /// reuse those locations. Returns whether the file is still needed.
    pub(crate) fn load_redaction_list(&self, ends: LogEnds) -> Result<bool> {
        let bytes = match std::fs::read(self.directory.path.join(REDACTION_LIST_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            result => result?,
        };
        let mut list = decode_list(&bytes).unwrap_or_default();
        list.retain(|body, end| *end > ends.get_record_end() && ends.contains_body(body));
        list.values_mut().for_each(|record_end| *record_end = LOST_RECORD_END);
        // A full disk must not prevent the start.
        let is_needed = !list.is_empty() && self.write_redaction_list(&list).is_ok();
        *self.redaction_list.lock() = list;
        Ok(is_needed)
    }

    fn write_redaction_list(&self, list: &RedactionList) -> Result<()> {
        let mut bytes = borsh::to_vec(list)?;
        bytes.extend(compute_checksum(0, &bytes).to_le_bytes());
        let path = self.directory.path.join(REDACTION_LIST_NAME);
        Ok(self.directory.disk.replace_file(&path, &bytes)?)
    }
}

fn decode_list(bytes: &[u8]) -> Option<RedactionList> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (*checksum == compute_checksum(0, content).to_le_bytes()).then_some(())?;
    borsh::from_slice(content).ok()
}
