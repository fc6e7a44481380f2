//! Applies changes of the control realm: grants, revocations and key epochs.

use realmlog_archive::ArchivedGrant;
use realmlog_consensus::StateMachineError;
use realmlog_core::{
    AgentLineage, ControlCommit, SignaturePolicy, VerifiedControlEvent, verify_control_events,
};
use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{
    AuthorityCheckpoint, ControlAction, EvidenceId, EvidenceObject, Grant, GrantId, KeyEpoch,
    PublicKey, Rejection, RevocationEntry, SignedControlEvent, StationIdentity, Timestamp, encode,
};

use super::control_log::ControlContent;
use super::records::write_revocation_history;
use super::revoked_persons::find_person;
use super::{Failure, Machine, RecordKey, Recovery, StationState};

/// The control state moves its revoked grants to the ledger when it holds this many.
const MAX_REVOCATIONS_IN_STATE: usize = 1_024;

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
        self.build_control_commit(batch, time, events)
    }

    pub(super) fn apply_legacy_control_events(
        &self,
        batch: &mut LedgerBatch<'_>,
        time: Timestamp,
        events: Vec<(SignedControlEvent, PublicKey)>,
    ) -> Result<Vec<Result<u64, Rejection>>, Failure> {
        self.build_control_commit(batch, time, trust_events(events)?)
    }

    fn build_control_commit(
        &self,
        batch: &mut LedgerBatch<'_>,
        time: Timestamp,
        events: Vec<VerifiedControlEvent>,
    ) -> Result<Vec<Result<u64, Rejection>>, Failure> {
        let mut state = self.shared.state.write();
        state.check_operational()?;
        let refusals = events.iter().map(|event| self.refuse_outdated_grant(&state.control, event));
        let refusals = refusals.collect::<Result<Vec<_>, _>>()?;
        let includes_person =
            state.has_machine_version(&self.ledger, StationState::SUCCESSION_VERSION)?;
        let separates_ids =
            state.has_machine_version(&self.ledger, StationState::RELEASE_0_4_VERSION)?;
        let include_person = |(event, _): (VerifiedControlEvent, _)| {
            let event = if separates_ids { event.separate_ids() } else { event };
            if !includes_person {
                return Ok(event);
            }
            let address = self.find_revoked_address(&state.control, &event.get_event().action);
            address.map(|address| event.include_person(address))
        };
        let events = events.into_iter().zip(&refusals).filter(|(_, refusal)| refusal.is_none());
        let events = &events.map(include_person).collect::<Result<Vec<_>, _>>()?;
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
            let content = ControlContent::Events(
                committed.map(|(event, _)| event.get_event().clone()).collect(),
            );
            self.store_control_commit(batch, &mut state, commit, content)?;
        }
        let targets = targets.into_iter().zip(&outcome.verdicts);
        let persons = targets.filter_map(|(person, verdict)| person.filter(|_| verdict.is_ok()));
        self.record_persons_without_grant(batch, &state, persons.collect())?;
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
            ControlContent::Identity(Box::new(identity.clone())),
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
            let key_epoch = super::read_unchecked_key_epoch(&self.ledger)?;
            let key_epoch = key_epoch.or(state.get_key_epoch()).unwrap_or_default();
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
        let commit = state.control.commit_recovered_revocations(time, &entries);
        let commit = commit.map_err(|rejection| convert_history_error(&self.ledger, rejection))?;
        if let Some(commit) = commit {
            let content = ControlContent::RecoveredRevocations(entries);
            self.store_control_commit(batch, &mut state, &commit, content)?;
        }
        Ok(self.record_persons_without_grant(batch, &state, persons)?)
    }

    pub(super) fn recover_grants(
        &self,
        batch: &mut LedgerBatch<'_>,
        time: Timestamp,
        grants: &[ArchivedGrant],
    ) -> Result<(), Failure> {
        let mut state = self.shared.state.write();
        let issuers =
            match state.has_machine_version(&self.ledger, StationState::SUCCESSION_VERSION)? {
                true => {
                    grants.iter().map(|it| self.load_proven_issuer(it)).collect::<Result<_, _>>()?
                }
                false => vec![None; grants.len()],
            };
        let items = grants.iter().zip(&issuers);
        let items = items.map(|(item, issuer)| (&item.grant, issuer.as_ref().map(|(_, it)| it)));
        let commit = state.control.commit_recovered_grants(time, items);
        let commit = commit.map_err(|rejection| convert_history_error(&self.ledger, rejection))?;
        let Some(commit) = commit else { return Ok(()) };
        let credentials =
            grants.iter().filter_map(|ArchivedGrant { grant, credential, .. }| {
                let id =
                    Some(grant.compute_id()).filter(|id| state.control.get_grant(id).is_some())?;
                Some((RecordKey::Credential(id), encode(&(*credential)?).into()))
            });
        // The scope of an administrator who has ended still applies to their persons.
        let issuer_credentials = issuers.iter().flatten().map(|(evidence_id, issuer)| {
            (RecordKey::Credential(issuer.compute_id()), encode(evidence_id).into())
        });
        self.put_records(batch, &Vec::from_iter(credentials.chain(issuer_credentials)))?;
        let content = ControlContent::RecoveredGrants(commit.new_grants.clone());
        Ok(self.store_control_commit(batch, &mut state, &commit, content)?)
    }

    /// Returns the issuer's bundle id and grant from the stored bundle of `item`, whose certified
    /// state proof shows that the grant was committed.
    fn load_proven_issuer(
        &self,
        item: &ArchivedGrant,
    ) -> Result<Option<(EvidenceId, Grant)>, LedgerError> {
        let load_part = |id: &EvidenceId| match self.ledger.get_evidence(id) {
            Ok(Some(EvidenceObject::Grant(part))) => Ok(Some(part)),
            result => result.map(|_| None),
        };
        let part = item.credential.as_ref().map(load_part).transpose()?.flatten();
        let Some(part) = part.filter(|part| part.grant == item.grant) else { return Ok(None) };
        Ok(load_part(&part.issuer)?.map(|issuer| (part.issuer, issuer.grant.content)))
    }

    /// The caller still holds the state's lock, so no reader sees a checkpoint before its evidence.
    fn store_control_commit(
        &self,
        batch: &mut LedgerBatch<'_>,
        state: &mut StationState,
        commit: &ControlCommit,
        content: ControlContent,
    ) -> Result<(), LedgerError> {
        RecordKey::ControlCommit(commit.header.number)
            .write_value(batch, &encode(&(commit.header, content)))?;
        batch.put_evidence(&commit.evidence)?;
        self.store_person_changes(batch, commit)?;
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
