//! The check of a leader's snapshot before it replaces this replica's ledger.

use std::path::Path;

use borsh::BorshDeserialize;
use bytes::Bytes;
use realmlog_consensus::StateMachineError;
use realmlog_ledger::{Ledger, LedgerError, RealmHead};
use realmlog_protocol::{CommitHeader, EvidenceId, decode};

use super::{Machine, RecordKey, StationState, convert_storage_error};

impl Machine {
    /// Fails unless the snapshot in `directory` opens and holds the head of each realm of this ledger.
    /// It can lack one only if an undetected rollback has forked the station. Returns the heads of the
    /// realms with a member here whose release it covers.
    pub(super) fn check_snapshot(
        &self,
        directory: &Path,
    ) -> Result<Vec<RealmHead>, StateMachineError> {
        // The comparison reads only the snapshot's files, so this ledger is not the corrupt one.
        self.compare_snapshot(directory).map_err(|error| match error {
            StateMachineError::Corrupt(reason) => StateMachineError::InvalidSnapshot(reason),
            error => error,
        })
    }

    fn compare_snapshot(&self, directory: &Path) -> Result<Vec<RealmHead>, StateMachineError> {
        let snapshot = Ledger::open_export(directory).map_err(convert_storage_error)?;
        let blob = snapshot.get_checkpoint_blob().map_err(convert_storage_error)?;
        let (_, state) = decode::<(Bytes, StationState)>(&blob.unwrap_or_default())
            .map_err(|rejection| StateMachineError::Corrupt(rejection.message))?;
        let checkpoint = state.control.get_checkpoint();
        for id in [checkpoint.station_certificate, checkpoint.revocation_hash] {
            if id != EvidenceId::ZERO
                && !snapshot.load_evidence(&id).map_err(convert_storage_error)?
            {
                return Err(convert_storage_error(LedgerError::MissingEvidence(id)));
            }
        }
        let report_loss = |commit: String| Err(StateMachineError::LostCommit(commit));
        let control_head = self.shared.state.read().control.get_head().map(|head| head.header);
        if let Some(header) = control_head
            && lacks_commit(has_control_commit(&snapshot, &header))?
        {
            return report_loss(format!("commit {} of the control realm", header.number));
        }
        let mut heads = self.ledger.list_heads();
        for head in &heads {
            // Such a realm has been released after a transfer, and may be partly imported again.
            if !state.incomplete_realms.contains_key(&head.realm)
                && lacks_commit(has_realm_commit(&snapshot, head))?
            {
                return report_loss(format!("commit {} of realm {}", head.number, head.realm));
            }
        }
        heads.retain(|RealmHead { realm, .. }| {
            snapshot.get_head(realm).is_none()
                && self.ledger.has_current_organization(realm, &self.organization)
                && !self.ledger.has_incoming_copy(realm)
        });
        Ok(heads)
    }
}

/// A commit that only the archive holds cannot be compared here, and counts as present.
fn lacks_commit(lookup: Result<bool, LedgerError>) -> Result<bool, StateMachineError> {
    match lookup {
        Ok(is_present) => Ok(!is_present),
        Err(error) if error.is_remote_failure() => Ok(false),
        Err(error) => Err(convert_storage_error(error)),
    }
}

fn has_control_commit(snapshot: &Ledger, expected: &CommitHeader) -> Result<bool, LedgerError> {
    let record = RecordKey::ControlCommit(expected.number).read_value(snapshot)?;
    let header = record.and_then(|record| CommitHeader::deserialize(&mut &record[..]).ok());
    Ok(header.as_ref() == Some(expected))
}

fn has_realm_commit(snapshot: &Ledger, expected: &RealmHead) -> Result<bool, LedgerError> {
    let hash = match snapshot.get_head(&expected.realm) {
        Some(head) if head.number == expected.number => Some(head.commit_hash),
        Some(head) if head.number > expected.number => {
            let header = snapshot.read_commit_header(&expected.realm, expected.number)?;
            header.map(|header| header.compute_hash())
        }
        _ => None,
    };
    Ok(hash == Some(expected.commit_hash))
}
