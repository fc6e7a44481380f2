//! The control realm's reducer.

use realmlog_protocol::{
    AgentId, CommitHeader, Domain, EntriesSummary, ErrorCode, EventId, EvidenceObject, Grant,
    GrantId, GrantKind, Hash, PersonId, PublicKey, Rejection, RevocationEntry, Signed,
    StationIdentity, Timestamp, VerifyingKey, hash_entry, limits::BASIS_WINDOW_MILLISECONDS,
    require,
};

use super::rules::Effect;
use super::{ControlState, LiveGrant, VerifiedControlEvent};
use crate::{CheckError, EvidenceCache};

/// The result of [`ControlState::build_commit`].
#[derive(Debug)]
pub struct ControlOutcome {
    /// For each event, the commit in which its action took effect, which may be an earlier one.
    pub verdicts: Vec<Result<u64, Rejection>>,
    /// `None` if nothing changed.
    pub commit: Option<ControlCommit>,
}

/// A commit of the control realm and what it changed.
#[derive(Debug)]
pub struct ControlCommit {
    pub header: CommitHeader,
    pub hash: Hash,
    /// New grants that are live after the commit, parents first. Each needs a bundle part.
    pub new_grants: Vec<GrantId>,
    /// Grants that were revoked or have expired, and their agents.
    pub removed_grants: Vec<GrantId>,
    /// Persons whose earlier grants have all ended, by their revocation or by a replacement.
    pub revoked_persons: Vec<PersonId>,
    /// The revocation ids that restorations have named. Add them to the [`crate::RevocationHistory`].
    pub restorations: Vec<GrantId>,
    /// Revocation entries or keys to store, dependencies first.
    pub evidence: Vec<EvidenceObject>,
}

#[derive(Default)]
pub(super) struct Changes {
    entry_hashes: Vec<Hash>,
    new_grants: Vec<GrantId>,
    pub removed_grants: Vec<GrantId>,
    pub revoked_persons: Vec<PersonId>,
    pub restorations: Vec<GrantId>,
    evidence: Vec<EvidenceObject>,
}

impl Changes {
    fn add_entry(&mut self, id: Hash, attestation_hash: Hash) {
        self.entry_hashes.push(hash_entry(
            self.entry_hashes.len() as u32,
            &EventId(id),
            &attestation_hash,
        ));
    }
}

impl ControlState {
    /// Applies the valid ones of `events` as the next commit. Fails, with no commit, if the
    /// [`crate::RevocationHistory`] cannot be read.
    pub fn build_commit(
        &mut self,
        timestamp: Timestamp,
        events: &[VerifiedControlEvent],
    ) -> Result<ControlOutcome, Rejection> {
        events.iter().try_for_each(|verified| self.load_revocations(verified))?;
        let timestamp = timestamp.max(self.log.get_head_timestamp());
        let mut changes = Changes::default();
        let verdicts = self.run_without_history(|state| {
            events.iter().map(|event| state.apply_event(event, timestamp, &mut changes)).collect()
        });
        Ok(ControlOutcome { verdicts, commit: self.finish_commit(timestamp, changes) })
    }

    /// Makes `identity` current: the first one, or a later key epoch. The current one changes nothing.
    ///
    /// `evidence` must hold this state's revocation log, and receives the identity's objects.
    pub fn commit_identity(
        &mut self,
        timestamp: Timestamp,
        identity: &StationIdentity,
        evidence: &EvidenceCache,
    ) -> Result<Option<ControlCommit>, CheckError> {
        if self.identity.as_ref() == Some(identity) {
            return Ok(None);
        }
        let station = identity.verify()?;
        let (organization, certificate) = (self.get_organization(), &identity.certificate);
        require!(
            station.organization == organization,
            InvalidEvidence,
            "the identity belongs to organization {}, not {organization}",
            station.organization
        );
        if let Some(current) = &self.identity {
            require!(
                certificate.key_epoch > current.certificate.key_epoch,
                RetiredKeyEpoch,
                "key_epoch {} is not above the current {}",
                certificate.key_epoch,
                current.certificate.key_epoch
            );
            require!(
                identity.rotations.starts_with(&current.rotations),
                CheckpointConflict,
                "the root rotations do not extend the {} committed ones",
                current.rotations.len()
            );
        }
        let is_prefix = evidence.has_revocation_prefix(
            &self.checkpoint,
            certificate.revocation_count,
            &certificate.revocation_hash,
        )?;
        require!(
            is_prefix,
            CheckpointConflict,
            "the certificate's revocation log of {} entries is not a prefix of the control realm's",
            certificate.revocation_count
        );

        self.checkpoint.station_certificate = station.certificate_id;
        self.identity = Some(identity.clone());
        let mut changes = Changes { evidence: identity.list_evidence(), ..Changes::default() };
        changes.add_entry(station.certificate_id.0, Hash::ZERO);
        Ok(self.finish_commit(timestamp, changes))
    }

    /// Appends the `entries` that extend the revocation log, as a restored station does with
    /// entries that peers return. The caller must have authenticated the last one. Fails if the
    /// [`crate::RevocationHistory`] cannot be read.
    pub fn commit_recovered_revocations(
        &mut self,
        timestamp: Timestamp,
        entries: &[RevocationEntry],
    ) -> Result<Option<ControlCommit>, Rejection> {
        let mut changes = Changes::default();
        for entry in entries {
            if *entry == self.build_revocation_entry(entry.grant) {
                self.append_revocation(entry.grant, &mut changes);
                // An agent may have been renewed while its revocation was lost.
                for grant in self.live_grants.list_agent_grants(entry.grant) {
                    self.live_grants.remove_grant(grant, &mut changes.removed_grants);
                }
                self.remove_grants_of_revoked_person(entry.grant, &mut changes)?;
                changes.add_entry(self.checkpoint.revocation_hash.0, Hash::ZERO);
            }
        }
        Ok(self.finish_commit(timestamp, changes))
    }

    /// Makes `grants` live again, as a restored station does with those in its archive, unless they
    /// have ended. Fails if the [`crate::RevocationHistory`] cannot be read.
    ///
    /// A person outlives their administrator. So a grant whose bundle proves that it was committed
    /// comes with its issuer from that bundle, and any other needs a live issuer.
    pub fn commit_recovered_grants<'a>(
        &mut self,
        timestamp: Timestamp,
        grants: impl IntoIterator<Item = (&'a Signed<Grant>, Option<&'a Grant>)>,
    ) -> Result<Option<ControlCommit>, Rejection> {
        let (timestamp, mut changes) =
            (timestamp.max(self.log.get_head_timestamp()), Changes::default());
        for (grant, proven_issuer) in grants {
            let id = grant.compute_id();
            let proven_issuer = proven_issuer.filter(|_| grant.kind == GrantKind::Person);
            let issuer = self.find_issuer(grant.parent);
            let issuer = issuer.or_else(|| proven_issuer.map(|it| (it.compute_id(), it.clone())));
            if self.get_grant(&id).is_some() || !self.has_issuer_signature(issuer.as_ref(), grant) {
                continue;
            }
            let result = self.check_person_not_revoked(grant, timestamp);
            match result.and_then(|()| self.build_live_grant(issuer.as_ref(), grant, timestamp)) {
                Ok(grant) => {
                    self.add_grant(grant, &mut changes);
                    changes.add_entry(id.0, Hash::ZERO);
                }
                Err(rejection) if rejection.code == ErrorCode::StorageUnavailable => {
                    return Err(rejection);
                }
                Err(_) => {}
            }
        }
        Ok(self.finish_commit(timestamp, changes))
    }

    /// Returns the live grant `id`, in the form that [`Self::build_live_grant`] takes.
    pub(super) fn find_issuer(&self, id: Option<GrantId>) -> Option<(GrantId, Grant)> {
        id.and_then(|id| Some((id, self.get_grant(&id)?.grant.content.clone())))
    }

    /// Returns whether `issuer` has signed `grant`, or without an issuer one of the root keys.
    fn has_issuer_signature(
        &self,
        issuer: Option<&(GrantId, Grant)>,
        grant: &Signed<Grant>,
    ) -> bool {
        let is_signer =
            |key: &PublicKey| VerifyingKey::parse(key).is_ok_and(|key| grant.is_signed_by(&key));
        match issuer {
            Some((_, issuer)) => is_signer(&issuer.subject_key),
            None => self.identity.as_ref().is_some_and(|identity| {
                is_signer(&identity.genesis.root_key)
                    || identity.rotations.iter().any(|rotation| is_signer(&rotation.root_key))
            }),
        }
    }

    fn apply_event(
        &mut self,
        verified: &VerifiedControlEvent,
        timestamp: Timestamp,
        changes: &mut Changes,
    ) -> Result<u64, Rejection> {
        let (event, target_agent) = (&verified.event, self.find_target_agent(verified));
        let original = match verified.separates_ids {
            true => self.find_original(&event.action, target_agent.as_ref()),
            false => self.find_logged_commit(&event.action, target_agent.as_ref()),
        };
        if let Some(commit_number) = original? {
            return Ok(commit_number);
        }
        let entry_index = changes.entry_hashes.len() as u32;
        match self.decide_effect(verified, target_agent, entry_index, timestamp)? {
            Effect::AddGrant(grant) => self.add_grant(grant, changes),
            Effect::ReplaceGrants(grant) => self.replace_grants(grant, changes)?,
            Effect::RevokePerson(person) => self.revoke_person(verified, person, changes)?,
            Effect::RevokeAgent(grant, agent) => self.revoke_agent(&grant, agent, changes)?,
            Effect::RevokeGrant(grant) => {
                let person = self.find_target_person(&event.action);
                self.append_revocation(grant, changes);
                if let Some(person) = person {
                    self.revoke_person_without_key(verified, person, timestamp, changes)?;
                }
            }
        }
        changes.add_entry(verified.id.0, Domain::ControlAttestation.hash(&event.signature));
        Ok(self.log.get_next_number())
    }

    pub(super) fn add_grant(&mut self, (id, live): (GrantId, LiveGrant), changes: &mut Changes) {
        self.live_grants.insert_grant(id, live);
        changes.new_grants.push(id);
    }

    fn revoke_agent(
        &mut self,
        target: &GrantId,
        agent: AgentId,
        changes: &mut Changes,
    ) -> Result<(), Rejection> {
        // Other stations test only grant ids, so each live grant needs an entry of its own. So does
        // an expired `target`, under which admitted events can still be in flight.
        let has_ended =
            self.get_grant(target).is_none() && self.find_revocation_commit(target)?.is_none();
        let live_grants = self.live_grants.list_agent_grants(agent.to_revocation_id());
        for grant in live_grants.into_iter().chain(has_ended.then_some(*target)) {
            self.append_revocation(grant, changes);
        }
        if self.find_revocation_commit(&agent.to_revocation_id())?.is_none() {
            self.append_revocation(agent.to_revocation_id(), changes);
        }
        Ok(())
    }

    fn build_revocation_entry(&self, grant: GrantId) -> RevocationEntry {
        let checkpoint = &self.checkpoint;
        RevocationEntry {
            organization: checkpoint.organization,
            count: checkpoint.revocation_count + 1,
            previous: checkpoint.revocation_hash,
            grant,
        }
    }

    pub(super) fn append_revocation(&mut self, grant: GrantId, changes: &mut Changes) {
        let object = EvidenceObject::Revocation(self.build_revocation_entry(grant));
        self.checkpoint.revocation_count += 1;
        self.checkpoint.revocation_hash = object.compute_id();
        self.revoked_grants.recent_commits.insert(grant, self.log.get_next_number());
        self.live_grants.remove_grant(grant, &mut changes.removed_grants);
        changes.evidence.push(object);
    }

    fn finish_commit(&mut self, timestamp: Timestamp, changes: Changes) -> Option<ControlCommit> {
        let Changes {
            entry_hashes,
            mut new_grants,
            mut removed_grants,
            revoked_persons,
            restorations,
            evidence,
        } = changes;
        if entry_hashes.is_empty() {
            return None;
        }
        let timestamp = timestamp.max(self.log.get_head_timestamp());
        self.live_grants.remove_expired_grants(timestamp, &mut removed_grants);
        new_grants.retain(|id| self.get_grant(id).is_some());

        let entries_hash = EntriesSummary::new(None, &entry_hashes).compute_hash();
        let map_root = self.live_grants.compute_root();
        let head =
            self.log.compute_next_head(timestamp, entries_hash, entry_hashes.len(), map_root);
        self.log.append_head(head);
        self.recent_commits.push_back((&head).into());
        while self
            .recent_commits
            .get(1)
            .is_some_and(|successor| timestamp - successor.timestamp > BASIS_WINDOW_MILLISECONDS)
        {
            self.recent_commits.pop_front();
        }
        Some(ControlCommit {
            header: head.header,
            hash: head.hash,
            new_grants,
            removed_grants,
            revoked_persons,
            restorations,
            evidence,
        })
    }
}
