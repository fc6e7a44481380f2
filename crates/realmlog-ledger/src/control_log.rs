//! An append-only log of opaque records, for the station's control realm.

use bytes::Bytes;
use realmlog_protocol::Hash;

use crate::batch::LedgerBatch;
use crate::error::Result;
use crate::keys::Key;
use crate::ledger::Ledger;
use crate::side_record::SideRecord;

impl LedgerBatch<'_> {
    /// Appends `record`, findable by each of `lookup_keys`, and returns its index.
    pub fn append_control_record(&mut self, lookup_keys: &[Hash], record: &[u8]) -> Result<u64> {
        self.ledger.shared.write(|content| {
            let _numbering_guard = content.creation_lock.lock();
            let index = content.state.lock().control_record_count;
            content.write_side_record(SideRecord::Control {
                index,
                lookup_keys: lookup_keys.to_vec(),
                content: Bytes::copy_from_slice(record),
            });
            Ok(index)
        })
    }
}

impl Ledger {
    /// Returns the index and content of the newest control record that has `lookup_key`.
    pub fn find_control_record(&self, lookup_key: &Hash) -> Result<Option<(u64, Bytes)>> {
        self.shared.read(|content| {
            content.find_side_record(Key::ControlLookup(lookup_key), 0, |record| match record {
                SideRecord::Control { index, lookup_keys, content } => {
                    lookup_keys.contains(lookup_key).then_some((index, content))
                }
                _ => None,
            })
        })
    }
}
