//! Transactions in a commit: a station applies each whole or not at all, and a receiver checks that.

use realmlog_protocol::{Rejection, check_transaction, reject};

use super::{History, RealmState, open_commit::OpenCommit, write_log::WriteLog};
use crate::{CheckError, CommitError, Pending, VerifiedEntry};

fn check_first_transaction(entries: &[VerifiedEntry]) -> Result<usize, Rejection> {
    check_transaction(entries.iter().map(|entry| &entry.get_event().content))
}

/// Checks that each operation among the `entries` of a commit is part of a whole transaction.
pub(super) fn check_transactions(entries: &[VerifiedEntry]) -> Result<(), CommitError> {
    let mut index = 0;
    while let Some(entry) = entries.get(index) {
        index += match entry.get_event().transaction {
            None => 1,
            Some(_) => check_first_transaction(&entries[index..]).map_err(|rejection| {
                CommitError::Invalid { entry_index: Some(index as u32), rejection }
            })?,
        };
    }
    Ok(())
}

impl RealmState {
    /// Applies the transaction with which `entries` begin, or changes nothing. Appends the verdict of
    /// each of its operations to `verdicts`, or only of the first entry if it is not whole.
    pub(super) fn apply_transaction(
        &mut self,
        entries: &[VerifiedEntry],
        open: &mut OpenCommit<'_>,
        write_log: &mut WriteLog,
        history: &impl History,
        verdicts: &mut Vec<Result<u32, Rejection>>,
    ) -> Result<(), Pending> {
        let operations = match check_first_transaction(entries) {
            Ok(count) => &entries[..count],
            Err(rejection) => {
                verdicts.push(Err(rejection));
                return Ok(());
            }
        };
        let (first_index, write_count) = (open.cursor.entry_index, write_log.count_writes());
        for (failed_index, entry) in operations.iter().enumerate() {
            let rejection = match self.apply_entry(entry, open, write_log, history) {
                Ok(()) => continue,
                Err(CheckError::Pending(pending)) => return Err(pending),
                Err(CheckError::Invalid(rejection)) => rejection,
            };
            write_log.discard_writes(&mut self.map, write_count);
            open.remove_entries(&operations[..failed_index]);
            let cause = self.restrict_refusal(entry.get_event(), entry.get_bundle(), rejection);
            let abort = reject!(
                TransactionAborted,
                "operation {failed_index} of the transaction was refused with {}",
                cause.code
            );
            let select = |index| Err(if index == failed_index { &cause } else { &abort }.clone());
            verdicts.extend((0..operations.len()).map(select));
            return Ok(());
        }
        verdicts.extend((first_index..open.cursor.entry_index).map(Ok));
        Ok(())
    }
}
