//! Makes every refusal under rule V8 permanent.
//!
//! Removing an owner or changing an owner's role needs role owner. An admin's event would therefore
//! pass once its target is no longer an owner, so the station records that it has refused it.

use realmlog_core::{History, VerifiedEntry};
use realmlog_ledger::{LedgerBatch, LedgerError};
use realmlog_protocol::{ErrorCode, EventId, Rejection, Role, decode, encode, reject};

use super::{
    Applied, Failure, GroupedEntries, Machine, RecordKey, StationState, read_last_recovery,
};

/// The index in the proposal and the id of each event whose required role depends on its target.
pub(super) type RoleChanges = Vec<(usize, EventId)>;

impl Machine {
    /// Refuses in `applied` the entries that rule V8 may have refused before. Returns those to pass
    /// to [`Self::record_role_refusals`].
    pub(super) fn repeat_role_refusals(
        &self,
        entries: &GroupedEntries,
        applied: &mut Applied,
    ) -> Result<RoleChanges, Failure> {
        let mut role_changes = RoleChanges::new();
        let version = StationState::INTEGRITY_VERSION;
        for (index, member) in entries.members.iter().enumerate() {
            if !member.is_role_change
                || applied.entry_verdicts[index].is_err()
                || !self.shared.state.read().has_machine_version(&self.ledger, version)?
            {
                continue;
            }
            let (_, entry) = entries.get_entry(member);
            let Some(may_lack_record) = self.judge_admin_basis(entry)? else { continue };
            let id = entry.get_event_id();
            match RecordKey::RoleRefusal(id).read_value(&self.ledger)? {
                Some(code) => {
                    let message =
                        format!("event {id} needs role owner, and was refused for that before");
                    applied.entry_verdicts[index] = Err(Rejection::new(decode(&code)?, message));
                }
                None if may_lack_record => {
                    applied.entry_verdicts[index] = Err(reject!(
                        RoleNewerThanBasis,
                        "event {id} needs role owner, because its basis precedes the realm's transfer or recovery"
                    ));
                }
                None => role_changes.push((index, id)),
            }
        }
        Ok(role_changes)
    }

    pub(super) fn record_role_refusals(
        &self,
        batch: &mut LedgerBatch<'_>,
        role_changes: RoleChanges,
        applied: &Applied,
    ) -> Result<(), LedgerError> {
        for (index, id) in role_changes {
            if let Err(Rejection { code, .. }) = &applied.entry_verdicts[index]
                && matches!(code, ErrorCode::InsufficientRole | ErrorCode::RoleNewerThanBasis)
            {
                RecordKey::RoleRefusal(id).write_value(batch, &encode(code))?;
            }
        }
        Ok(())
    }

    /// Returns whether a transfer or a restore may have lost the record of a refusal of `entry`. Returns
    /// `None` unless the signer has held role admin since the basis, without which no copy passes.
    fn judge_admin_basis(&self, entry: &VerifiedEntry) -> Result<Option<bool>, LedgerError> {
        let (event, signer) = (entry.get_event(), entry.get_bundle().get_identity());
        let basis = event.basis.commit_number;
        let recovery_time = read_last_recovery(&self.ledger)?.map(|(_, time)| time);
        let result = self.ledger.read_state_with_history(&event.realm, |state, history| {
            let membership = state.get_membership(&event.circle, &signer)?;
            let has_held = |role: Role| {
                membership.role >= role && membership.held_since[role as usize] <= basis
            };
            let precedes_transfer = basis.saturating_add(1) < state.get_settings()?.tenure_start;
            // A refused event can pass only after a change of its target's role.
            let precedes_recovery = recovery_time.is_some_and(|time| {
                (history.get_min_checked_basis()..state.get_last_authority_change())
                    .contains(&basis)
                    && history
                        .get_commit_summary(basis)
                        .is_ok_and(|commit| commit.timestamp <= time)
            });
            has_held(Role::Admin)
                .then_some((precedes_transfer || precedes_recovery) && !has_held(Role::Owner))
        });
        match result {
            Err(LedgerError::UnknownRealm(_)) => Ok(None),
            result => result,
        }
    }
}
