//! Decides whether the control realm accepts an event, without changing its state.

use realmlog_protocol::{
    AgentId, Basis, ControlAction, Grant, GrantId, GrantKind, PersonId, Rejection, Signed,
    Timestamp, reject, require,
};

use super::{AgentLineage, ControlState, LiveGrant, VerifiedControlEvent};
use crate::{evidence::check_grant_link, realm::check_basis};

/// What an accepted event changes.
pub(super) enum Effect {
    AddGrant((GrantId, LiveGrant)),
    ReplaceGrants((GrantId, LiveGrant)),
    RevokePerson(PersonId),
    RevokeAgent(GrantId, AgentId),
    RevokeGrant(GrantId),
}

impl ControlState {
    /// Fails if a commit at `timestamp` would refuse `verified` as its first event. Returns the
    /// number of the commit in which its action has already taken effect.
    pub fn check_event(
        &self,
        verified: &VerifiedControlEvent,
        timestamp: Timestamp,
    ) -> Result<Option<u64>, Rejection> {
        let target_agent = self.find_target_agent(verified);
        let original = self.find_original(&verified.event.action, target_agent.as_ref())?;
        if original.is_none() {
            let timestamp = timestamp.max(self.log.get_head_timestamp());
            self.decide_effect(verified, target_agent, 0, timestamp)?;
        }
        Ok(original)
    }

    pub(super) fn decide_effect(
        &self,
        verified: &VerifiedControlEvent,
        target_agent: Option<AgentLineage>,
        entry_index: u32,
        timestamp: Timestamp,
    ) -> Result<Effect, Rejection> {
        let event = &verified.event;
        let organization = self.get_organization();
        require!(
            event.organization == organization,
            WrongRealm,
            "the event is addressed to organization {}, not {organization}",
            event.organization
        );
        let signer_key = self.find_signer_key(event.signer, timestamp)?;
        require!(
            verified.signer_key == signer_key,
            InvalidSignature,
            "control event {} is not signed by key {signer_key}",
            verified.id
        );
        match event.signer {
            Some(_) => self.check_control_basis(&event.basis, entry_index, timestamp)?,
            None => require!(
                event.basis == Basis::ZERO,
                Malformed,
                "a root-signed control event must have a zero basis"
            ),
        }
        let build_grant = |grant| {
            self.build_live_grant(self.find_issuer(event.signer).as_ref(), grant, timestamp)
        };
        match (&event.action, target_agent) {
            (ControlAction::Grant(grant), _) => {
                self.check_person_not_revoked(grant, timestamp)?;
                build_grant(grant).map(Effect::AddGrant)
            }
            (ControlAction::ReplaceGrants(replacement), _) => {
                self.check_replacement(replacement)?;
                build_grant(&replacement.grant).map(Effect::ReplaceGrants)
            }
            (ControlAction::RevokePerson { person, revocation_count }, _) => {
                self.check_person_revocation(verified, *person, *revocation_count)?;
                Ok(Effect::RevokePerson(*person))
            }
            (ControlAction::Revoke(grant) | ControlAction::RevokeOnly(grant), Some(lineage)) => {
                let agent = lineage.get_agent();
                if let Some(revoker) = event.signer {
                    require!(
                        self.get_grant(&revoker)
                            .is_some_and(|live| lineage.allows_revoker(&live.grant)),
                        RevocationNotPermitted,
                        "grant {revoker} may not revoke agent {agent}"
                    );
                }
                Ok(Effect::RevokeAgent(*grant, agent))
            }
            (ControlAction::Revoke(grant) | ControlAction::RevokeOnly(grant), None) => {
                self.check_revoker(event.signer, grant)?;
                Ok(Effect::RevokeGrant(*grant))
            }
        }
    }

    fn check_control_basis(
        &self,
        basis: &Basis,
        entry_index: u32,
        timestamp: Timestamp,
    ) -> Result<(), Rejection> {
        let first_number = self.log.get_next_number() - self.recent_commits.len() as u64;
        check_basis(basis, self.get_head(), entry_index, timestamp, |number| {
            let summary = number
                .checked_sub(first_number)
                .and_then(|index| self.recent_commits.get(index as usize));
            summary.copied().ok_or_else(|| {
                reject!(StaleBasis, "basis commit {number} is outside the basis window")
            })
        })
    }

    /// `issuer` is `None` for the root.
    pub(super) fn build_live_grant(
        &self,
        issuer: Option<&(GrantId, Grant)>,
        grant: &Signed<Grant>,
        timestamp: Timestamp,
    ) -> Result<(GrantId, LiveGrant), Rejection> {
        let id = grant.compute_id();
        require!(
            self.find_revocation_commit(&id)?.is_none(),
            GrantRevoked,
            "grant {id} is revoked"
        );
        let parent = issuer.and_then(|(id, _)| self.get_grant(id));
        check_grant_link(&self.get_organization(), issuer.map(|(id, it)| (*id, it)), grant)?;
        require!(
            !self.is_agent_revoked(grant)?,
            GrantRevoked,
            "agent {} is revoked and cannot be renewed; issue a grant to a new agent",
            grant.agent
        );
        let inherited_expiry = parent
            .filter(|_| grant.kind == GrantKind::Agent)
            .and_then(|parent| parent.effective_expires_at);
        let live = LiveGrant {
            grant: grant.clone(),
            commit_number: self.log.get_next_number(),
            effective_expires_at: grant.expires_at.into_iter().chain(inherited_expiry).min(),
            issuing_root: self
                .identity
                .as_ref()
                .filter(|_| issuer.is_none())
                .map(|identity| identity.certificate.root),
        };
        require!(
            !live.is_expired_at(timestamp),
            GrantExpired,
            "grant {id} has already expired at time {timestamp}"
        );
        Ok((id, live))
    }

    /// Checks that the live grant `revoker` (`None`: the root) may revoke `target_id`.
    fn check_revoker(
        &self,
        revoker: Option<GrantId>,
        target_id: &GrantId,
    ) -> Result<(), Rejection> {
        let target = self.find_live_grant(target_id, 0)?;
        let Some(revoker) = revoker else { return Ok(()) };
        let is_administrator = |live: &LiveGrant| live.grant.kind == GrantKind::Administrator;
        let mut lineage =
            std::iter::successors(Some(*target_id), |id| self.get_grant(id)?.grant.parent);
        require!(
            lineage.any(|id| id == revoker)
                || (self.get_grant(&revoker).is_some_and(is_administrator)
                    && !is_administrator(target)),
            RevocationNotPermitted,
            "grant {revoker} may not revoke grant {target_id}"
        );
        Ok(())
    }
}
