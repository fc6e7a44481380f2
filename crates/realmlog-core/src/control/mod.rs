//! An organization's control realm: its live grants, revocation log and keys.

mod agents;
mod commits;
mod live_grants;
mod persons;
mod revoked_grants;
mod rules;
mod signatures;

use std::collections::VecDeque;

pub use agents::AgentLineage;
use borsh::{BorshDeserialize, BorshSerialize};
pub use commits::{ControlCommit, ControlOutcome};
use foldhash::HashMap;
pub use live_grants::LiveGrant;
use live_grants::LiveGrants;
pub use persons::RevocationStatus;
use realmlog_protocol::{
    AuthorityCheckpoint, CommitCertificate, ControlAction, EvidenceId, EvidenceObject,
    GrantEvidence, GrantId, OrganizationId, PublicKey, Rejection, SignedControlEvent,
    StationIdentity, Timestamp, reject, require,
};
pub use revoked_grants::RevocationHistory;
use revoked_grants::RevokedGrants;
pub use signatures::{VerifiedControlEvent, verify_control_events};

use crate::{CommitSummary, Head, VerifiedBundle, commit_log::CommitLog};

/// The result of reducing a control realm's log. Its Borsh encoding is a snapshot.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ControlState {
    log: CommitLog,
    /// The commits that can still be a basis, ending with the head.
    recent_commits: VecDeque<CommitSummary>,
    identity: Option<StationIdentity>,
    checkpoint: AuthorityCheckpoint,
    live_grants: LiveGrants,
    revoked_grants: RevokedGrants,
}

impl ControlState {
    /// Returns the empty state. It accepts no event before [`Self::commit_identity`].
    pub fn new(organization: OrganizationId) -> Self {
        Self {
            log: CommitLog::new(organization.derive_control_realm()),
            recent_commits: VecDeque::new(),
            identity: None,
            checkpoint: AuthorityCheckpoint {
                organization,
                station_certificate: EvidenceId::ZERO,
                revocation_count: 0,
                revocation_hash: EvidenceId::ZERO,
            },
            live_grants: LiveGrants::default(),
            revoked_grants: RevokedGrants::default(),
        }
    }

    pub fn get_organization(&self) -> OrganizationId {
        self.checkpoint.organization
    }

    pub fn get_head(&self) -> Option<&Head> {
        self.log.head.as_ref()
    }

    /// Returns the current root chain and station certificate.
    pub fn get_identity(&self) -> Option<&StationIdentity> {
        self.identity.as_ref()
    }

    /// Returns the checkpoint for new admissions. Its certificate is zero without an identity.
    pub fn get_checkpoint(&self) -> AuthorityCheckpoint {
        self.checkpoint
    }

    pub fn get_grant(&self, grant: &GrantId) -> Option<&LiveGrant> {
        self.live_grants.get_grant(grant)
    }

    /// Returns the unrevoked grants in no particular order. Expired ones leave at the next commit.
    pub fn list_grants(&self) -> impl Iterator<Item = (&GrantId, &LiveGrant)> {
        self.live_grants.list_grants()
    }

    /// Returns the number of the commit in which `action` already took effect. `target_agent` is
    /// the agent that it revokes, if any. A revocation has not taken effect while its subject has a key.
    pub fn find_original(
        &self,
        action: &ControlAction,
        target_agent: Option<&AgentLineage>,
    ) -> Result<Option<u64>, Rejection> {
        let has_key = match (action, target_agent) {
            (ControlAction::RevokePerson { person, .. }, _) => self.has_person_key_at_head(*person),
            (_, Some(lineage)) => self.has_agent_grant(lineage.get_agent().to_revocation_id()),
            _ => false,
        };
        if has_key { Ok(None) } else { self.find_logged_commit(action, target_agent) }
    }

    /// Like [`Self::find_original`], but the subject's id in the revocation log suffices.
    fn find_logged_commit(
        &self,
        action: &ControlAction,
        target_agent: Option<&AgentLineage>,
    ) -> Result<Option<u64>, Rejection> {
        match action {
            ControlAction::Grant(_) | ControlAction::ReplaceGrants(_) => {
                let live = action.get_new_grant().and_then(|it| self.get_grant(&it.compute_id()));
                Ok(live.map(|live| live.commit_number))
            }
            ControlAction::RevokePerson { person, revocation_count } => {
                self.find_person_revocation(*person, *revocation_count)
            }
            ControlAction::Revoke(grant) | ControlAction::RevokeOnly(grant) => {
                let agent_id = target_agent.map(|lineage| lineage.get_agent().to_revocation_id());
                self.find_revocation_commit(&agent_id.unwrap_or(*grant))
            }
        }
    }

    /// Checks that this control realm holds `bundle`'s grant, unrevoked and unexpired at `time`.
    pub fn check_bundle(&self, bundle: &VerifiedBundle, time: Timestamp) -> Result<(), Rejection> {
        if self.get_grant(&bundle.grant_id).is_some_and(|live| !live.is_expired_at(time)) {
            return Ok(());
        }
        let mut revoked_ids = Vec::new();
        for link in bundle.list_revocable_links() {
            let is_revoked = self.find_revocation_commit(&link.grant_id)?.is_some()
                || self.is_agent_revoked(&link.grant)?;
            revoked_ids.extend(is_revoked.then_some(link.grant_id));
        }
        bundle.check_liveness(time, |grant| revoked_ids.contains(grant))?;
        // A revocation that a recovery returns late ends the person's later grants without naming them.
        let person = bundle.grant.person;
        require!(
            self.get_grant(&bundle.grant_id).is_some()
                || !self.read_revocation_status(person.0)?.is_revoked,
            GrantRevoked,
            "person {person} is revoked"
        );
        self.find_live_grant(&bundle.grant_id, time).map(drop)
    }

    /// Returns the key that must have signed each event, for [`verify_control_events`].
    ///
    /// A signer may be granted by an earlier item of `events`.
    pub fn resolve_signer_keys<'a>(
        &self,
        events: impl IntoIterator<Item = &'a SignedControlEvent>,
    ) -> Vec<Result<PublicKey, Rejection>> {
        let mut new_keys = HashMap::<GrantId, PublicKey>::default();
        let resolve = |event: &SignedControlEvent| {
            let new_key = event.signer.and_then(|signer| new_keys.get(&signer).copied());
            if let Some(grant) = event.action.get_new_grant() {
                new_keys.insert(grant.compute_id(), grant.subject_key);
            }
            new_key.map_or_else(|| self.find_signer_key(event.signer, 0), Ok)
        };
        events.into_iter().map(resolve).collect()
    }

    /// Builds the bundle part of a live grant under the head, whose certificate the caller supplies.
    ///
    /// `parent_evidence` is the parent grant's part, and is ignored if the root issued the grant.
    /// Returns `None` if the grant is not live or a needed `parent_evidence` is absent.
    pub fn build_bundle_part(
        &mut self,
        grant_id: &GrantId,
        certificate: CommitCertificate,
        parent_evidence: Option<EvidenceId>,
    ) -> Option<EvidenceObject> {
        let live = self.get_grant(grant_id)?;
        let (issuer, grant) = (live.issuing_root.or(parent_evidence)?, live.grant.clone());
        let proof = self
            .log
            .head
            .as_ref()?
            .build_proof(certificate, self.live_grants.build_proof(grant_id));
        Some(EvidenceObject::Grant(Box::new(GrantEvidence { issuer, grant, proof })))
    }

    fn find_signer_key(
        &self,
        signer: Option<GrantId>,
        time: Timestamp,
    ) -> Result<PublicKey, Rejection> {
        if let Some(signer) = signer {
            return Ok(self.find_live_grant(&signer, time)?.grant.subject_key);
        }
        let identity = self.get_identity().ok_or_else(|| {
            reject!(AuthorityUnavailable, "the control realm has no root key yet")
        })?;
        Ok(identity
            .rotations
            .last()
            .map_or(identity.genesis.root_key, |rotation| rotation.root_key))
    }

    fn find_live_grant(&self, grant: &GrantId, time: Timestamp) -> Result<&LiveGrant, Rejection> {
        require!(
            self.find_revocation_commit(grant)?.is_none(),
            GrantRevoked,
            "grant {grant} is revoked"
        );
        let live = self.get_grant(grant).ok_or_else(|| {
            reject!(
                UnknownGrant,
                "grant {grant} is not live in organization {}",
                self.get_organization()
            )
        })?;
        require!(
            !live.is_expired_at(time),
            GrantExpired,
            "grant {grant} or one of its ancestors has expired at time {time}"
        );
        Ok(live)
    }
}
