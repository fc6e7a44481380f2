//! Which checkpoint of each other organization the station keeps, and what that refuses.
//!
//! The kept checkpoint advances with notices and committed entries, and refuses only admissions of
//! its own lineage. The leader proposes no notice of a conflicting lineage, so a notice also
//! replaces a checkpoint that conflicts with it.
//!
//! Before [`StationState::LINEAGE_VERSION`], refused entries advance it too, and lineages are ignored.

use realmlog_core::{VerifiedCheckpoint, VerifiedEntry};
use realmlog_ledger::LedgerBatch;
use realmlog_protocol::{AuthorityCheckpoint, Rejection, encode, require};

use crate::machine::{
    Applied, Failure, MAX_REPLACED_CHECKPOINTS, Machine, RecordKey, SignedCheckpoint, StationState,
    read_replaced_checkpoints,
};

impl Machine {
    pub(in crate::machine) fn observe_pushed_checkpoint(
        &self,
        batch: &mut LedgerBatch<'_>,
        signed: &SignedCheckpoint,
    ) -> Result<(), Failure> {
        self.load_required_evidence(&signed.list_evidence_ids())?;
        let checkpoint = self.resolve_checkpoint(signed.get_checkpoint())?;
        let mut state = self.shared.state.write();
        if !state.reaches_rank(&checkpoint) || self.conflicts_with_kept(&state, &checkpoint)? {
            self.store_replaced_checkpoint(batch, &state, &checkpoint)?;
            state.keep_checkpoint(&checkpoint, signed.clone());
        }
        Ok(())
    }

    pub(in crate::machine) fn observe_committed_entries(
        &self,
        batch: &mut LedgerBatch<'_>,
        applied: &Applied,
    ) -> Result<(), Failure> {
        let mut state = self.shared.state.write();
        let mut previous = None;
        for entry in applied.commits.iter().flat_map(|applied| applied.commit.get_entries()) {
            let checkpoint = entry.get_checkpoint().get_checkpoint();
            if previous.replace(checkpoint) != Some(checkpoint)
                && self.advances_kept(&state, entry)?
            {
                self.store_replaced_checkpoint(batch, &state, entry.get_checkpoint())?;
                state.keep_checkpoint(entry.get_checkpoint(), SignedCheckpoint::from_entry(entry));
            }
        }
        Ok(())
    }

    pub(super) fn observe_entry(
        &self,
        state: &mut StationState,
        entry: &VerifiedEntry,
    ) -> Result<(), Failure> {
        if self.advances_kept(state, entry)? {
            state.keep_checkpoint(entry.get_checkpoint(), SignedCheckpoint::from_entry(entry));
        }
        Ok(())
    }

    fn advances_kept(&self, state: &StationState, entry: &VerifiedEntry) -> Result<bool, Failure> {
        let checkpoint = entry.get_checkpoint();
        Ok(!state.reaches_rank(checkpoint) && !self.conflicts_with_kept(state, checkpoint)?)
    }

    /// Saves the kept checkpoint before `next` replaces it, if their keys differ. The log of a
    /// recovering station's new key can lack revocations that only this station still holds.
    fn store_replaced_checkpoint(
        &self,
        batch: &mut LedgerBatch<'_>,
        state: &StationState,
        next: &VerifiedCheckpoint,
    ) -> Result<(), Failure> {
        let AuthorityCheckpoint { organization, station_certificate, .. } = *next.get_checkpoint();
        let is_needed = |kept: &&SignedCheckpoint| {
            let kept = kept.get_checkpoint();
            kept.station_certificate != station_certificate && kept.revocation_count > 0
        };
        if let Some(kept) = state.get_foreign_checkpoint(&organization).filter(is_needed)
            && state.has_machine_version(&self.ledger, StationState::INTEGRITY_VERSION)?
        {
            let mut checkpoints = read_replaced_checkpoints(&self.ledger, organization)?;
            checkpoints.push(kept.clone());
            let excess_count = checkpoints.len().saturating_sub(MAX_REPLACED_CHECKPOINTS);
            checkpoints.drain(..excess_count);
            RecordKey::ReplacedCheckpoints(organization)
                .write_value(batch, &encode(&checkpoints))?;
        }
        Ok(())
    }

    /// Refuses an entry that was in flight when its organization revoked a grant or rotated its key.
    pub(super) fn check_against_kept(
        &self,
        state: &StationState,
        entry: &VerifiedEntry,
    ) -> Result<Result<(), Rejection>, Failure> {
        let checkpoint = entry.get_checkpoint();
        let admitted_at = checkpoint.get_checkpoint();
        match state.get_checkpoint(&admitted_at.organization) {
            Some((_, kept))
                if kept != *admitted_at
                    && state.reaches_rank(checkpoint)
                    && !self.conflicts_with_kept(state, checkpoint)? =>
            {
                Ok(check_against_checkpoint(entry, &self.resolve_checkpoint(&kept)?))
            }
            _ => Ok(Ok(())),
        }
    }

    fn conflicts_with_kept(
        &self,
        state: &StationState,
        checkpoint: &VerifiedCheckpoint,
    ) -> Result<bool, Failure> {
        match state.get_foreign_checkpoint(&checkpoint.get_checkpoint().organization) {
            Some(kept)
                if state.has_machine_version(&self.ledger, StationState::LINEAGE_VERSION)? =>
            {
                let kept = self.resolve_checkpoint(kept.get_checkpoint())?;
                Ok(checkpoint.get_station().conflicts_with(kept.get_station()))
            }
            _ => Ok(false),
        }
    }
}

fn check_against_checkpoint(
    entry: &VerifiedEntry,
    kept: &VerifiedCheckpoint,
) -> Result<(), Rejection> {
    let (key_epoch, kept_key_epoch) =
        (entry.get_checkpoint().get_station().key_epoch, kept.get_station().key_epoch);
    require!(
        key_epoch >= kept_key_epoch,
        RetiredKeyEpoch,
        "the admission's key_epoch {key_epoch} is below {kept_key_epoch}"
    );
    kept.check_bundle(entry.get_bundle(), entry.get_entry().admission.time)
}
