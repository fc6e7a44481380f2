//! The events of an organization's control realm.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AgentId, Basis, Domain, EventId, Grant, GrantId, Hash, OrganizationId, PersonId, Signable,
    Signed,
};

/// The number of leading bytes that the revocation ids of one subject share.
pub const REVOCATION_PREFIX_BYTES: usize = 28;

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
    /// and forbids new ones. If it is a person's last, acts as `RevokePerson`.
    Revoke(GrantId),
    /// Like `Revoke`, but an agent keeps its other grants and can be renewed.
    RevokeOnly(GrantId),
    /// Ends all grants of `person` and forbids new ones. `revocation_count` is the number of their
    /// earlier revocations.
    RevokePerson { person: PersonId, revocation_count: u32 },
    /// Ends all grants of a person and issues one. Only this action restores a revoked person.
    ReplaceGrants(Box<GrantReplacement>),
}

/// A person's new grant, and the state that its issuer has seen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct GrantReplacement {
    pub grant: Signed<Grant>,
    /// The number of the person's revocations. The action lifts the last one.
    pub revocation_count: u32,
    /// A grant of the person that must still be live.
    pub required_grant: Option<GrantId>,
}

impl ControlAction {
    /// Returns the grant that this action issues.
    pub fn get_new_grant(&self) -> Option<&Signed<Grant>> {
        match self {
            Self::Grant(grant) => Some(grant),
            Self::ReplaceGrants(replacement) => Some(&replacement.grant),
            Self::Revoke(_) | Self::RevokeOnly(_) | Self::RevokePerson { .. } => None,
        }
    }
}

/// Returns what a revocation log holds for the revocation with `index` of `subject`, which is a
/// person id or a keyed hash of an address: `subject`, with `index` XORed into its last 4 bytes.
pub fn derive_revocation_id(mut subject: Hash, index: u32) -> GrantId {
    let suffix = subject.0[REVOCATION_PREFIX_BYTES..].iter_mut();
    suffix.zip(index.to_be_bytes()).for_each(|(byte, index_byte)| *byte ^= index_byte);
    GrantId(subject)
}

impl AgentId {
    /// Returns what a revocation log holds once this agent is revoked. It is the id of no grant,
    /// because the two hashes have different domains.
    pub fn to_revocation_id(self) -> GrantId {
        GrantId(self.0)
    }
}
