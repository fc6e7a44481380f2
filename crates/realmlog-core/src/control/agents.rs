//! Revokes an agent as a whole: all of its grants, and every later one.
//!
//! The agent's id goes into the revocation log after its live grants. It therefore reaches peers,
//! backups and a restored station as any revocation does.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{AgentId, ControlAction, Grant, GrantId, GrantKind, PersonId, Rejection};

use super::{ControlState, VerifiedControlEvent};

/// An agent and everyone above it, by the ids that survive renewals.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AgentLineage {
    agent: AgentId,
    parent_agents: Vec<AgentId>,
    person: PersonId,
}

impl AgentLineage {
    /// Takes a committed grant, followed by its ancestors. Returns `None` unless it is an agent's.
    pub fn from_chain<'a>(chain: impl Iterator<Item = &'a Grant>) -> Option<Self> {
        let mut agents = chain.take_while(|grant| grant.kind == GrantKind::Agent);
        let &Grant { agent, person, .. } = agents.next()?;
        Some(Self { agent, parent_agents: agents.map(|grant| grant.agent).collect(), person })
    }

    pub fn get_agent(&self) -> AgentId {
        self.agent
    }

    /// Returns whether `revoker` is an administrator, or any key of this lineage.
    pub(super) fn allows_revoker(&self, revoker: &Grant) -> bool {
        match revoker.kind {
            GrantKind::Administrator => true,
            GrantKind::Person => revoker.person == self.person,
            GrantKind::Agent => {
                revoker.agent == self.agent || self.parent_agents.contains(&revoker.agent)
            }
        }
    }
}

impl VerifiedControlEvent {
    /// Makes a `Revoke` of an agent's grant end the whole agent. Without this call it acts as
    /// `RevokeOnly`, which is how Raft entries from before version 0.2.0 replay.
    ///
    /// `lineage` is that of the grant. It is needed only if the grant is no longer live.
    pub fn include_agent(mut self, lineage: Option<AgentLineage>) -> Self {
        (self.includes_agent, self.lineage) = (true, lineage);
        self
    }
}

impl ControlState {
    /// Returns the lineage of `grant`, if it is a live grant of an agent.
    pub fn find_agent_lineage(&self, grant: &GrantId) -> Option<AgentLineage> {
        let chain = std::iter::successors(self.get_grant(grant), |live| {
            self.get_grant(&live.grant.parent?)
        });
        AgentLineage::from_chain(chain.map(|live| &live.grant.content))
    }

    /// Returns the agent that `verified` revokes, if any.
    pub(super) fn find_target_agent(
        &self,
        verified: &VerifiedControlEvent,
    ) -> Option<AgentLineage> {
        let ControlAction::Revoke(grant) = &verified.event.action else { return None };
        let find_lineage = || verified.lineage.clone().or_else(|| self.find_agent_lineage(grant));
        verified.includes_agent.then(find_lineage)?
    }

    pub(super) fn has_agent_grant(&self, revocation_id: GrantId) -> bool {
        !self.live_grants.list_agent_grants(revocation_id).is_empty()
    }

    /// Returns whether `grant` is of an agent that has been revoked as a whole.
    pub(super) fn is_agent_revoked(&self, grant: &Grant) -> Result<bool, Rejection> {
        Ok(grant.kind == GrantKind::Agent
            && self.find_revocation_commit(&grant.agent.to_revocation_id())?.is_some())
    }
}
