//! The checks of one certified commit, except that of its state digest.

use realmlog_protocol::{Hash, Rejection, limits::MAX_ENTRIES_PER_COMMIT, reject, require};

use super::{
    History, RealmState,
    open_commit::{NewEventIds, is_supported},
    transactions::check_transactions,
    write_log::WriteLog,
};
use crate::{CheckError, CommitError, Head, Pending, VerifiedCommit};

impl RealmState {
    /// Checks `commit` and makes it the head, without its Merkle roots.
    pub(super) fn stage_commit(
        &mut self,
        commit: &VerifiedCommit,
        new_ids: &mut NewEventIds,
        write_log: &mut WriteLog,
        history: &impl History,
    ) -> Result<(), CommitError> {
        self.check_position_and_certifier(commit)?;
        self.check_commit_fields(commit)
            .map_err(|rejection| CommitError::Invalid { entry_index: None, rejection })?;
        let mut open = self.open_commit(commit.header.timestamp, new_ids);
        if let Some(generation) = commit.get_succession() {
            self.start_generation(generation, write_log);
            open.has_authority_change = true;
        }
        let verdict = commit
            .entries
            .iter()
            .try_for_each(|entry| self.apply_entry(entry, &mut open, write_log, history));
        let rejection = match verdict {
            Ok(()) => commit.defect.as_deref().cloned(),
            Err(CheckError::Invalid(rejection)) => Some(rejection),
            Err(CheckError::Pending(pending)) => return Err(pending.into()),
        };
        if let Some(rejection) = rejection {
            return Err(CommitError::Invalid {
                entry_index: Some(open.cursor.entry_index),
                rejection,
            });
        }
        if open.has_transaction {
            check_transactions(&commit.entries)?;
        }
        let head = Head {
            header: commit.header,
            hash: commit.hash,
            history_root: Hash::ZERO,
            map_root: Hash::ZERO,
            event_count: self.log.get_event_count() + commit.entry_count as u64,
        };
        self.advance_head(head, open.has_authority_change);
        Ok(())
    }

    /// Checks that the realm's station certified `commit` as the successor of the head.
    fn check_position_and_certifier(&self, commit: &VerifiedCommit) -> Result<(), CommitError> {
        let (realm, number, header) = (self.log.realm, self.log.get_next_number(), &commit.header);
        if (header.realm, header.number) != (realm, number) {
            return Err(CommitError::Uncertified(reject!(
                WrongCommitNumber,
                "got commit {} of realm {}, expected commit {number} of realm {realm}",
                header.number,
                header.realm
            )));
        }
        let certifier = commit.certifier.as_ref().map(|certifier| certifier.organization);
        let Some((_, rules_version)) = self
            .find_governance(commit.genesis.as_deref())
            .filter(|(station, _)| certifier.is_none_or(|certifier| certifier == *station))
        else {
            return Err(CommitError::Uncertified(reject!(
                WrongStation,
                "commit {number} is not certified by the station of realm {realm}"
            )));
        };
        let head_hash = self.log.get_head_hash();
        if header.previous_hash != head_hash {
            return Err(CommitError::Fork(reject!(
                WrongPreviousHash,
                "commit {number} follows {}, expected {head_hash}",
                header.previous_hash
            )));
        }
        if !is_supported(rules_version) {
            return Err(Pending::UnsupportedRulesVersion(rules_version).into());
        }
        Ok(())
    }

    fn check_commit_fields(&self, commit: &VerifiedCommit) -> Result<(), Rejection> {
        let entry_count = commit.entry_count;
        require!(
            (1..=MAX_ENTRIES_PER_COMMIT).contains(&entry_count),
            InvalidEntryCount,
            "the commit has {entry_count} entries, expected 1 to {MAX_ENTRIES_PER_COMMIT}"
        );
        let (timestamp, head_timestamp) = (commit.header.timestamp, self.log.get_head_timestamp());
        require!(
            timestamp >= head_timestamp,
            DecreasingTimestamp,
            "timestamp {timestamp} is before the previous commit's {head_timestamp}"
        );
        if self.needs_handoff() {
            let certifier =
                commit.handoff_certifier.as_ref().map(|certifier| certifier.organization);
            require!(
                certifier == self.find_station_at(commit.header.number - 1),
                InvalidHandoff,
                "the first commit after a transfer lacks the former station's certificate"
            );
        } else {
            require!(
                commit.get_handoff().is_none(),
                InvalidHandoff,
                "the commit has a handoff, but does not follow a transfer"
            );
        }
        commit.get_succession().map_or(Ok(()), |generation| self.check_succession(generation))
    }
}
