//! The stored form of the control realm's commits.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::{Ledger, LedgerError};
use realmlog_protocol::{
    CommitHeader, GrantId, RevocationEntry, SignedControlEvent, StationIdentity, decode,
};

use super::RecordKey;

/// What a control commit holds, as [`RecordKey::ControlCommit`] keeps it after the commit's header.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum ControlContent {
    Events(Vec<SignedControlEvent>),
    Identity(Box<StationIdentity>),
    RecoveredRevocations(Vec<RevocationEntry>),
    RecoveredGrants(Vec<GrantId>),
}

/// Returns the content of the control commit `number`, or `None` past the head.
pub(crate) fn read_control_commit(
    governed: &Ledger,
    number: u64,
) -> Result<Option<ControlContent>, LedgerError> {
    let Some(record) = RecordKey::ControlCommit(number).read_value(governed)? else {
        return Ok(None);
    };
    let (_, content): (CommitHeader, _) =
        decode(&record).expect("`store_control_commit` wrote this record");
    Ok(Some(content))
}
