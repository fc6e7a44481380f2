//! The generations in the replicated state, of governed and of mirrored realms.

use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{Generation, RealmId, Timestamp, decode, encode};

use super::{Machine, MarkKind, RealmMark, RecordKey, RecoveryProgress, StationState};
use crate::generations::HeadLog;

/// The realm metadata of the governed ledger. It outlives a transfer, as clients' tokens do.
const METADATA_NAME: &str = "generation";

/// Returns the generation of `realm` that the `governed` ledger holds, in the log or beside it.
pub(crate) fn read_generation(governed: &Ledger, realm: &RealmId) -> Generation {
    let read_stored = || decode(&governed.get_realm_metadata(realm, METADATA_NAME)?).ok();
    governed.get_generation(realm).or_else(read_stored).unwrap_or_default()
}

/// Lists the generations beside the logs, of governed and of mirrored realms.
pub(crate) fn list_stored_generations(governed: &Ledger) -> Vec<(RealmId, Generation)> {
    let values = governed.list_realm_metadata(METADATA_NAME).into_iter();
    values.filter_map(|(realm, value)| Some((realm, decode(&value).ok()?))).collect()
}

/// Like [`read_generation`], but assumes the earliest one that a [`RealmMark::UnknownGeneration`] allows.
pub(crate) fn read_assumed_generation(governed: &Ledger, realm: &RealmId) -> Generation {
    let known = read_generation(governed, realm);
    match MarkKind::UnknownGeneration.read_mark(governed, realm) {
        Some(RealmMark::UnknownGeneration(first_commit)) if known.is_original() => {
            known.create_successor(first_commit, realm.0)
        }
        _ => known,
    }
}

impl Machine {
    pub(super) fn put_generations(
        &self,
        batch: &mut LedgerBatch<'_>,
        generations: Vec<(RealmId, Generation)>,
    ) -> Result<(), LedgerError> {
        let realms = generations.iter().map(|(realm, _)| (*realm, HeadLog::LOST_HISTORY));
        self.head_log.raise_counts(realms);
        generations.iter().try_for_each(|(realm, generation)| {
            batch.set_realm_metadata(realm, METADATA_NAME, Some(encode(generation).into()))
        })
    }

    /// Commits `progress`. From the end of a recovery on, the head log counts the recovered revocations.
    pub(super) fn advance_recovery(
        &self,
        batch: &mut LedgerBatch<'_>,
        time: Timestamp,
        progress: RecoveryProgress,
    ) -> Result<(), LedgerError> {
        let mut state = self.shared.state.write();
        let reporters = state.recovery.as_ref().map(|it| encode(&it.reported_organizations));
        let was_operational = state.check_operational().is_ok();
        state.advance_recovery(progress);
        if !was_operational
            && let Ok(identity) = state.check_operational()
            && state.has_machine_version(&self.ledger, StationState::INTEGRITY_VERSION)?
        {
            RecordKey::LastRecovery
                .write_value(batch, &encode(&(identity.certificate.key_epoch, time)))?;
        }
        if let Some(reporters) = reporters.filter(|_| state.recovery.is_none()) {
            if state.has_machine_version(&self.ledger, StationState::INTEGRITY_VERSION)? {
                RecordKey::LastRecoveryReporters.write_value(batch, &reporters)?;
            }
            let revocation_count = state.control.get_checkpoint().revocation_count;
            self.head_log
                .replace_count(&self.organization.derive_control_realm(), revocation_count);
        }
        drop(state);
        self.remove_recovery_marks(batch)
    }

    /// Brings the head log up to the length of the revocation log.
    pub(super) fn log_revocation_count(&self) {
        let revocation_count = self.shared.state.read().control.get_checkpoint().revocation_count;
        self.head_log.raise_counts([(self.organization.derive_control_realm(), revocation_count)]);
    }

    /// Brings the head log up to a checkpoint that has been loaded.
    pub(super) fn log_all_heads(&self) {
        let heads = self.ledger.list_heads().into_iter().map(|head| (head.realm, head.number + 1));
        let generations = self.ledger.list_realm_metadata(METADATA_NAME).into_iter();
        let lost_histories = generations.map(|(realm, _)| (realm, HeadLog::LOST_HISTORY));
        self.head_log.raise_counts(heads.chain(lost_histories));
    }

    /// Does nothing once the recovering station signs again, and is idempotent until then.
    pub(super) fn begin_legacy_generations(
        &self,
        batch: &mut LedgerBatch<'_>,
    ) -> Result<(), LedgerError> {
        let state = self.shared.state.read();
        if state.recovery.as_ref().is_none_or(|recovery| recovery.is_authority_restored) {
            return Ok(());
        }
        // Each recovery has a new station key.
        let seed = state.control.get_checkpoint().station_certificate.0;
        drop(state);
        let create_generation = |realm: RealmId| {
            let commit_count = self.ledger.get_commit_count(&realm);
            (realm, read_generation(&self.ledger, &realm).create_successor(commit_count, seed))
        };
        let realms = self.ledger.list_unshared_realms(&self.organization);
        self.put_generations(batch, realms.into_iter().map(create_generation).collect())
    }
}
