//! Appends commits that were certified elsewhere: before a transfer, or before a loss of data.

use bytes::Buf;
use realmlog_archive::{ArchivedRun, Catalog};
use realmlog_core::{CommitError, VerifiedCommit, Verifier};
use realmlog_ledger::{LedgerBatch, LedgerError, RealmHead};
use realmlog_protocol::{
    Body, Commit, CommitCertificate, CommitRun, Cursor, Domain, RealmId, Rejection, reject,
};

use super::{Failure, Machine, MarkKind, RecordKey, StationState};

impl RecordKey {
    /// The commit count with which `realm` had been released when its last import began.
    pub fn for_released_realm(realm: RealmId) -> Self {
        Self::Annotation(Domain::StateKey.hash(&("released realm", realm)))
    }

    /// The last commit number of a realm that had no member in this organization at its release.
    /// It needs `RELEASE_0_4_VERSION`.
    pub fn for_final_release(realm: RealmId) -> Self {
        Self::Annotation(Domain::StateKey.hash(&("final release", realm)))
    }
}

impl StationState {
    /// Closes `realm` until an import reaches at least commit `min_number`.
    fn mark_incomplete(&mut self, realm: RealmId, min_number: u64) {
        let stored = self.incomplete_realms.entry(realm).or_insert(0);
        *stored = min_number.max(*stored);
    }
}

impl Machine {
    pub(super) fn import_archived_runs(
        &self,
        batch: &mut LedgerBatch<'_>,
        runs: Vec<ArchivedRun>,
    ) -> Result<(), Failure> {
        let mut result = Ok(());
        for ArchivedRun { run, bodies, certificate } in runs {
            // The recovery keeps each realm closed until its members have reported.
            match self.import_run(batch, run, certificate, bodies, true) {
                Err(Failure::Fatal(error)) => return Err(Failure::Fatal(error)),
                Err(Failure::Rejected(Rejection { message, .. })) => {
                    result = result.and(Err(reject!(Diverged, "{message}").into()))
                }
                Ok(()) => {}
            }
        }
        result
    }

    /// The leader has verified `run`, by `certificate` or by a volume's manifest.
    pub(super) fn import_run(
        &self,
        batch: &mut LedgerBatch<'_>,
        run: CommitRun,
        certificate: Option<CommitCertificate>,
        bodies: Vec<Option<Body>>,
        is_last: bool,
    ) -> Result<(), Failure> {
        let realm = run.realm;
        let mut ids = Vec::from_iter(run.commits.iter().flat_map(Commit::list_evidence_ids));
        ids.extend(certificate.iter().map(|certificate| certificate.station_certificate));
        let _pin = self.ledger.get_evidence_cache().pin_evidence(ids.clone());
        self.load_required_evidence(&ids)?;
        let commits = self.restore_run(run)?;
        self.record_release(batch, realm)?;
        let last_number = commits.last().map_or(0, |commit| commit.get_header().number);
        let successions =
            commits.iter().filter_map(|it| Some((*it.get_header(), it.get_succession()?)));
        let successions = Vec::from_iter(successions);
        let outcome = batch.apply_commits(&realm, commits, bodies, certificate.clone())?;
        for (header, generation) in successions {
            if outcome.applied_count > 0 && header.number < self.ledger.get_commit_count(&realm) {
                self.record_succession(batch, &header, generation)?;
            }
        }
        if outcome.applied_count > 0 {
            // A recovered log can end in the tenure of another station.
            batch.set_own_station(&realm, &self.organization)?;
            let needs_handoff = self
                .ledger
                .read_partial_state_with_history(&realm, |state, _| state.needs_handoff())?;
            let awaited_number = self.read_awaited_number(realm)?.unwrap_or(0);
            let mut state = self.shared.state.write();
            match certificate.filter(|_| needs_handoff) {
                Some(certificate) => state.handoffs.insert(realm, certificate),
                None => state.handoffs.remove(&realm),
            };
            state.mark_incomplete(realm, awaited_number);
        }
        match outcome.failure {
            Some(CommitError::Pending(pending)) => return Err(LedgerError::from(pending).into()),
            Some(error) => {
                return Err(reject!(
                    Diverged,
                    "a commit of realm {realm} cannot be imported: {error}"
                )
                .into());
            }
            None => {}
        }
        if is_last {
            self.open_imported_realm(batch, &realm, last_number)?;
        }
        Ok(())
    }

    /// Once a released realm has a head again, `incomplete_realms` alone no longer tells the commits
    /// that the station has released from those that it has lost.
    fn record_release(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
    ) -> Result<(), LedgerError> {
        let state = self.shared.state.read();
        let commit_count = state.incomplete_realms.get(&realm).copied();
        let is_enabled =
            state.has_machine_version(&self.ledger, StationState::INTEGRITY_VERSION)?;
        drop(state);
        match commit_count.filter(|_| is_enabled && self.ledger.get_head(&realm).is_none()) {
            Some(count) => {
                RecordKey::for_released_realm(realm).write_value(batch, &count.to_le_bytes())
            }
            None => Ok(()),
        }
    }

    pub(super) fn complete_import(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: &RealmId,
    ) -> Result<(), LedgerError> {
        let head = self.ledger.get_head(realm);
        head.map_or(Ok(()), |head| self.open_imported_realm(batch, realm, head.number))
    }

    /// Opens `realm` if its log through `last_number` covers every tenure of this station.
    fn open_imported_realm(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: &RealmId,
        last_number: u64,
    ) -> Result<(), LedgerError> {
        let mut state = self.shared.state.write();
        if !state.covers_own_tenures(realm, last_number) {
            return Ok(());
        }
        state.incomplete_realms.remove(realm);
        drop(state);
        self.remove_copy_record(batch, realm)
    }

    pub(super) fn import_bodies(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        bodies: Vec<(Cursor, Body)>,
    ) -> Result<(), LedgerError> {
        // The realm may have been released since the proposal.
        if self.ledger.get_head(&realm).is_some() {
            for (cursor, body) in bodies {
                batch.put_body(&realm, cursor, body)?;
            }
        }
        Ok(())
    }

    pub(super) fn await_commits(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        last_number: u64,
    ) -> Result<(), LedgerError> {
        match self.ledger.get_head(&realm) {
            Some(head) if head.number < last_number => {
                self.shared.state.write().mark_incomplete(realm, last_number)
            }
            // A mark would also close the mirror, and the realm may be another station's.
            None if self.read_awaited_number(realm)? < Some(last_number) => {
                RecordKey::AwaitedCommit(realm).write_value(batch, &last_number.to_le_bytes())?
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn lower_awaited_commit(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        last_number: u64,
    ) -> Result<(), LedgerError> {
        // The realm may have been released since the proposal.
        if self.ledger.get_head(&realm).is_none() {
            return Ok(());
        }
        // A returning realm must still be imported beyond the tenure that the station has released.
        let released_count = RecordKey::for_released_realm(realm).read_value(&self.ledger)?;
        let last_number = last_number.max(released_count.map_or(0, |mut value| value.get_u64_le()));
        if let Some(min_number) = self.shared.state.write().incomplete_realms.get_mut(&realm) {
            *min_number = last_number.min(*min_number);
        }
        if self.read_awaited_number(realm)? > Some(last_number) {
            RecordKey::AwaitedCommit(realm).write_value(batch, &last_number.to_le_bytes())?;
        }
        Ok(())
    }

    fn read_awaited_number(&self, realm: RealmId) -> Result<Option<u64>, LedgerError> {
        let value = RecordKey::AwaitedCommit(realm).read_value(&self.ledger)?;
        Ok(value.map(|mut value| value.get_u64_le()))
    }

    /// Returns whether the station has certified commits of `realm` and holds none of them.
    pub(super) fn has_lost_realm(&self, realm: &RealmId) -> Result<bool, LedgerError> {
        Ok(self.ledger.get_head(realm).is_none() && self.read_awaited_number(*realm)?.is_some())
    }

    pub(super) fn release_realm(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
    ) -> Result<(), Failure> {
        if let Some(head) =
            self.ledger.get_head(&realm).filter(|head| head.station != self.organization)
            && !self.ledger.has_incoming_copy(&realm)
        {
            self.check_recovery_allows_release(realm)?;
            let version = StationState::RELEASE_0_4_VERSION;
            let is_recorded =
                self.shared.state.read().has_machine_version(&self.ledger, version)?;
            if self.ledger.has_current_organization(&realm, &self.organization) {
                self.read_gate.record_release(&head);
            } else if is_recorded {
                RecordKey::for_final_release(realm)
                    .write_value(batch, &head.number.to_le_bytes())?;
            }
            self.drop_governed_copy(batch, head)?;
        }
        Ok(())
    }

    /// Does nothing once the import has passed the tenure that the station had released.
    pub(super) fn discard_partial_import(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
    ) -> Result<(), Failure> {
        let released_count = RecordKey::for_released_realm(realm).read_value(&self.ledger)?;
        let released_count = released_count.map(|mut value| value.get_u64_le());
        let is_importing = self.shared.state.read().incomplete_realms.get(&realm).copied()
            == released_count
            && !self.ledger.has_incoming_copy(&realm);
        match self.ledger.get_head(&realm) {
            Some(head) if is_importing && Some(head.number) < released_count => {
                self.drop_governed_copy(batch, head)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn drop_governed_copy(
        &self,
        batch: &mut LedgerBatch<'_>,
        head: RealmHead,
    ) -> Result<(), Failure> {
        let realm = head.realm;
        let mut state = self.shared.state.write();
        state.mark_incomplete(realm, head.number + 1);
        state.handoffs.remove(&realm);
        Catalog::schedule_sweep(&self.ledger, batch, realm)?;
        if MarkKind::ExpiredBeforeTransfer.has_mark(&self.ledger, &realm) {
            self.remove_marks(batch, MarkKind::ExpiredBeforeTransfer, &[realm])?;
        }
        batch.drop_realm(&realm)?;
        self.counters.realms_released.add(1);
        Ok(())
    }

    pub(super) fn check_recovery_allows_release(&self, realm: RealmId) -> Result<(), Failure> {
        let state = self.shared.state.read();
        let lacks_legacy_mark = state.recovery.is_some()
            && !state.openings.has_begun
            && state.has_machine_version(&self.ledger, StationState::INTEGRITY_VERSION)?
            && !MarkKind::Open.has_mark(&self.ledger, &realm);
        if lacks_legacy_mark || state.openings.realms.contains_key(&realm) {
            let rejection =
                reject!(StationUnavailable, "realm {realm} may have returned in the lost commits");
            return Err(rejection.into());
        }
        Ok(())
    }

    fn restore_run(&self, mut run: CommitRun) -> Result<Vec<VerifiedCommit>, LedgerError> {
        loop {
            match Verifier::restore_run(self.ledger.get_evidence_cache(), run) {
                Ok(commits) => return Ok(commits),
                // The cache has evicted bundles since they were loaded.
                Err(unverified) => {
                    unverified.error.iter().try_for_each(|id| self.load_evidence(id))?;
                    run = unverified.input;
                }
            }
        }
    }
}
