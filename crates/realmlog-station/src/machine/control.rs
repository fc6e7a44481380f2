//! Applies changes of the control realm: grants, revocations and key epochs.

use borsh::BorshSerialize;
use realmlog_archive::ArchivedGrant;
use realmlog_consensus::StateMachineError;
use realmlog_core::{
    AgentLineage, ControlCommit, SignaturePolicy, VerifiedControlEvent, verify_control_events,
};
use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{
    AuthorityCheckpoint, ControlAction, EvidenceObject, GrantId, KeyEpoch, PublicKey, Rejection,
    RevocationEntry, SignedControlEvent, StationIdentity, Timestamp, encode,
};

use super::records::write_revocation_history;
use super::revoked_persons::find_person;
use super::{Failure, Machine, RecordKey, Recovery, StationState};

/// The control state moves its revoked grants to the ledger when it holds this many.
const MAX_REVOCATIONS_IN_STATE: usize = 1_024;

/// What a control commit holds, as the control log keeps it after the commit's header.
#[derive(BorshSerialize)]
enum ControlContent<'a> {
    Events(Vec<&'a SignedControlEvent>),
    Identity(&'a StationIdentity),
    RecoveredRevocations(&'a [RevocationEntry]),
    RecoveredGrants(&'a [GrantId]),
}

impl Machine {
    pub(super) fn apply_control_events(
        &self,
        batch: &mut LedgerBatch<'_>,
        time: Timestamp,
        events: Vec<(SignedControlEvent, PublicKey, Option<AgentLineage>)>,
    ) -> Result<Vec<Result<u64, Rejection>>, Failure> {
        let (events, lineages): (Vec<_>, Vec<_>) =
            events.into_iter().map(|(event, key, lineage)| ((event, key), lineage)).unzip();
        let events = trust_events(events)?.into_iter().zip(lineages);
        let events = Vec::from_iter(events.map(|(event, lineage)| event.include_agent(lineage)));
        self.build_control_commit(batch, time, &events)
    }

    pub(super) fn apply_legacy_control_events(
        &self,
        batch: &mut LedgerBatch<'_>,
        time: Timestamp,
        events: Vec<(SignedControlEvent, PublicKey)>,
    ) -> Result<Vec<Result<u64, Rejection>>, Failure> {
        self.build_control_commit(batch, time, &trust_events(events)?)
    }

    fn build_control_commit(
        &self,
        batch: &mut LedgerBatch<'_>,
        time: Timestamp,
        events: &[VerifiedControlEvent],
    ) -> Result<Vec<Result<u64, Rejection>>, Failure> {
        let mut state = self.shared.state.write();
        state.check_operational()?;
        let refusals = events.iter().map(|event| self.refuse_outdated_grant(&state.control, event));
        let refusals = refusals.collect::<Result<Vec<_>, _>>()?;
        let events = events.iter().zip(&refusals).filter(|(_, refusal)| refusal.is_none());
        let events = &Vec::from_iter(events.map(|(event, _)| event.clone()));
        let find_target = |event: &VerifiedControlEvent| match &event.get_event().action {
            ControlAction::Revoke(grant) => find_person(&state.control, grant),
            _ => None,
        };
        let targets = Vec::from_iter(events.iter().map(find_target));
        let outcome = state
            .control
            .build_commit(time, events)
            .map_err(|rejection| convert_history_error(&self.ledger, rejection))?;
        if let Some(commit) = &outcome.commit {
            let committed = events
                .iter()
                .zip(&outcome.verdicts)
                .filter(|(_, verdict)| **verdict == Ok(commit.header.number));
            let content =
                ControlContent::Events(committed.map(|(event, _)| event.get_event()).collect());
            self.store_control_commit(batch, &mut state, commit, content)?;
        }
        let targets = targets.into_iter().zip(&outcome.verdicts);
        let persons = targets.filter_map(|(person, verdict)| person.filter(|_| verdict.is_ok()));
        self.record_revoked_persons(batch, &state, persons.collect())?;
        let mut verdicts = outcome.verdicts.into_iter();
        Ok(refusals
            .into_iter()
            .filter_map(|refusal| refusal.map(Err).or_else(|| verdicts.next()))
            .collect())
    }

    pub(super) fn commit_identity(
        &self,
        batch: &mut LedgerBatch<'_>,
        time: Timestamp,
        identity: &StationIdentity,
    ) -> Result<(), Failure> {
        let mut state = self.shared.state.write();
        let cache = self.ledger.get_evidence_cache();
        let Some(commit) = state.control.commit_identity(time, identity, cache)? else {
            return Ok(());
        };
        if std::mem::take(&mut state.is_halted) {
            state.recovery = Some(Recovery {
                reported_organizations: [self.organization].into(),
                is_authority_restored: false,
            });
        }
        Ok(self.store_control_commit(
            batch,
            &mut state,
            &commit,
            ControlContent::Identity(identity),
        )?)
    }

    pub(super) fn halt_station(
        &self,
        batch: &mut LedgerBatch<'_>,
        max_key_epoch: Option<KeyEpoch>,
    ) -> Result<(), LedgerError> {
        let mut state = self.shared.state.write();
        // An unfinished recovery still lacks what earlier keys have signed.
        let was_complete = !state.is_halted && state.recovery.is_none();
        state.halt(max_key_epoch);
        if was_complete && state.is_halted {
            let key_epoch = state.get_key_epoch().unwrap_or_default();
            RecordKey::HaltKeyEpoch.write_value(batch, &encode(&key_epoch))?;
        }
        Ok(())
    }

    pub(super) fn recover_revocations(
        &self,
        batch: &mut LedgerBatch<'_>,
        time: Timestamp,
        grants: &[GrantId],
    ) -> Result<(), Failure> {
        let mut state = self.shared.state.write();
        let AuthorityCheckpoint {
            organization,
            revocation_count: mut count,
            revocation_hash: mut previous,
            ..
        } = state.control.get_checkpoint();
        let mut entries = Vec::new();
        for &grant in grants {
            let original = state.control.find_revocation_commit(&grant);
            if original
                .map_err(|rejection| convert_history_error(&self.ledger, rejection))?
                .is_none()
            {
                count += 1;
                let entry = RevocationEntry { organization, count, previous, grant };
                previous = EvidenceObject::Revocation(entry).compute_id();
                entries.push(entry);
            }
        }
        let persons = entries.iter().filter_map(|entry| find_person(&state.control, &entry.grant));
        let persons = persons.collect();
        if let Some(commit) = state.control.commit_recovered_revocations(time, &entries) {
            let content = ControlContent::RecoveredRevocations(&entries);
            self.store_control_commit(batch, &mut state, &commit, content)?;
        }
        Ok(self.record_revoked_persons(batch, &state, persons)?)
    }

    pub(super) fn recover_grants(
        &self,
        batch: &mut LedgerBatch<'_>,
        time: Timestamp,
        grants: &[ArchivedGrant],
    ) -> Result<(), Failure> {
        let mut state = self.shared.state.write();
        let commit =
            state.control.commit_recovered_grants(time, grants.iter().map(|item| &item.grant));
        let commit = commit.map_err(|rejection| convert_history_error(&self.ledger, rejection))?;
        let Some(commit) = commit else { return Ok(()) };
        let credentials =
            grants.iter().filter_map(|ArchivedGrant { grant, credential, .. }| {
                let id =
                    Some(grant.compute_id()).filter(|id| state.control.get_grant(id).is_some())?;
                Some((RecordKey::Credential(id), encode(&(*credential)?).into()))
            });
        self.put_records(batch, &Vec::from_iter(credentials))?;
        let content = ControlContent::RecoveredGrants(&commit.new_grants);
        Ok(self.store_control_commit(batch, &mut state, &commit, content)?)
    }

    /// The caller still holds the state's lock, so no reader sees a checkpoint before its evidence.
    fn store_control_commit(
        &self,
        batch: &mut LedgerBatch<'_>,
        state: &mut StationState,
        commit: &ControlCommit,
        content: ControlContent<'_>,
    ) -> Result<(), LedgerError> {
        RecordKey::ControlCommit(commit.header.number)
            .write_value(batch, &encode(&(commit.header, content)))?;
        batch.put_evidence(&commit.evidence)?;
        let revocations = state.control.take_recent_revocations(MAX_REVOCATIONS_IN_STATE);
        write_revocation_history(batch, &revocations)?;
        self.load_checkpoint_evidence(&state.control.get_checkpoint())
    }
}

/// The leader has verified the signatures.
fn trust_events(
    events: Vec<(SignedControlEvent, PublicKey)>,
) -> Result<Vec<VerifiedControlEvent>, Rejection> {
    verify_control_events(events, SignaturePolicy::Trusted).into_iter().collect()
}

/// A failed read is this replica's own, so it must not become a verdict.
fn convert_history_error(ledger: &Ledger, rejection: Rejection) -> Failure {
    Failure::Fatal(match ledger.has_found_damage() {
        true => StateMachineError::Corrupt(rejection.message),
        false => std::io::Error::other(rejection.message).into(),
    })
}
