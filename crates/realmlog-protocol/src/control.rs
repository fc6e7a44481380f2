//! The events of an organization's control realm.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AgentId, Basis, Domain, EventId, Grant, GrantId, OrganizationId, Signable, Signed};

/// A change to an organization's grants.
///
/// Each action takes effect at most once, whichever event carries it, so there is no nonce.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ControlEvent {
    pub organization: OrganizationId,
    /// The grant whose subject key signs this event, or `None` for the root key.
    pub signer: Option<GrantId>,
    /// A recent commit of the control realm, or zero if the root signs.
    pub basis: Basis,
    pub action: ControlAction,
}

impl Signable for ControlEvent {
    const DOMAIN: Domain = Domain::ControlEvent;
}

pub type SignedControlEvent = Signed<ControlEvent>;

impl ControlEvent {
    /// Builds an event for the root key to sign offline.
    pub fn from_root(organization: OrganizationId, action: ControlAction) -> Self {
        Self { organization, signer: None, basis: Basis::ZERO, action }
    }

    pub fn compute_id(&self) -> EventId {
        EventId(self.compute_hash())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlAction {
    /// The event's signer is the grant's issuer.
    Grant(Box<Signed<Grant>>),
    /// Ends a grant and its descendants. If it is an agent's, also ends the agent's other grants
    /// and forbids new ones.
    Revoke(GrantId),
    /// Like `Revoke`, but an agent keeps its other grants and can be renewed.
    RevokeOnly(GrantId),
}

impl AgentId {
    /// Returns what a revocation log holds once this agent is revoked. It is the id of no grant,
    /// because the two hashes have different domains.
    pub fn to_revocation_id(self) -> GrantId {
        GrantId(self.0)
    }
}
