//! A station applies the additions of an invitation together or not at all.

use realmlog_protocol::{ErrorCode, Rejection};

use super::{History, RealmState, open_commit::OpenCommit, write_log::WriteLog};
use crate::{CheckError, Pending, VerifiedEntry};

impl RealmState {
    /// Applies the invitation with which `entries` begin, and appends the verdict of each addition to
    /// `verdicts`. If one is refused, all get that refusal and nothing changes. An addition that has
    /// already taken effect does not stop the others.
    #[cold]
    pub(super) fn apply_invitation(
        &mut self,
        entries: &[VerifiedEntry],
        open: &mut OpenCommit<'_>,
        write_log: &mut WriteLog,
        history: &impl History,
        verdicts: &mut Vec<Result<u32, Rejection>>,
    ) -> Result<(), Pending> {
        let identify_invitation = |entry: &VerifiedEntry| {
            let event = entry.get_event();
            (event.evidence_id, event.get_invited_member())
        };
        let invitation = identify_invitation(&entries[0]);
        let count = entries.iter().take_while(|it| identify_invitation(it) == invitation).count();
        let (first_index, write_count) = (verdicts.len(), write_log.count_writes());
        for entry in &entries[..count] {
            let entry_index = open.cursor.entry_index;
            let rejection = match self.apply_entry(entry, open, write_log, history) {
                Ok(()) => {
                    verdicts.push(Ok(entry_index));
                    continue;
                }
                Err(CheckError::Pending(pending)) => return Err(pending),
                Err(CheckError::Invalid(rejection)) => rejection,
            };
            let rejection = self.restrict_refusal(entry.get_event(), entry.get_bundle(), rejection);
            if matches!(rejection.code, ErrorCode::AlreadyMember | ErrorCode::DuplicateEvent) {
                verdicts.push(Err(rejection));
                continue;
            }
            write_log.discard_writes(&mut self.map, write_count);
            for (entry, verdict) in entries.iter().zip(verdicts.drain(first_index..)) {
                if verdict.is_ok() {
                    open.remove_entries(std::slice::from_ref(entry));
                }
            }
            verdicts.resize(first_index + count, Err(rejection));
            break;
        }
        Ok(())
    }
}
