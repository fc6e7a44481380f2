//! Write-once records in the governed ledger's control log. They use no memory.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{Domain, GrantId, Hash};

use super::Machine;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum RecordKey {
    /// The header and content of the control commit of this number.
    ControlCommit(u64),
    /// The evidence id of this grant's bundle.
    Credential(GrantId),
    /// A value that the station does not interpret.
    Annotation(Hash),
}

impl RecordKey {
    pub fn read_value(&self, ledger: &Ledger) -> Result<Option<Bytes>, LedgerError> {
        Ok(ledger.find_control_record(&self.compute_hash())?.map(|(_, value)| value))
    }

    pub(super) fn write_value(
        &self,
        batch: &mut LedgerBatch<'_>,
        value: &[u8],
    ) -> Result<(), LedgerError> {
        batch.append_control_record(&[self.compute_hash()], value).map(drop)
    }

    fn compute_hash(&self) -> Hash {
        Domain::StateKey.hash(&("station record", self))
    }
}

impl Machine {
    pub(super) fn put_records(
        &self,
        batch: &mut LedgerBatch<'_>,
        records: &[(RecordKey, Bytes)],
    ) -> Result<(), LedgerError> {
        for (key, value) in records {
            if key.read_value(&self.ledger)?.is_none() {
                key.write_value(batch, value)?;
            }
        }
        Ok(())
    }
}
