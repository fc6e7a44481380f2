//! Write policies: who may put, delete or claim one record.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_POLICY_WRITERS;
use crate::{Actor, AgentId, Identity, OrganizationId, PersonId, Rejection, Selection, require};

/// Restricts the writers of a record beyond their roles. The default restricts nobody.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default)]
pub struct WritePolicy {
    pub writers: Selection<PolicyWriter>,
    /// Admits only a person's own keys.
    pub excludes_agents: bool,
    /// Nobody may put, delete or claim the record once it exists.
    pub is_immutable: bool,
}

/// One person, or without `person` every person of `organization`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PolicyWriter {
    pub organization: OrganizationId,
    pub person: Option<PersonId>,
}

impl From<Identity> for PolicyWriter {
    fn from(Identity { organization, person }: Identity) -> Self {
        Self { organization, person: Some(person) }
    }
}

impl From<OrganizationId> for PolicyWriter {
    fn from(organization: OrganizationId) -> Self {
        Self { organization, person: None }
    }
}

/// A record's protection or a key's reservation, as the state holds it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StoredPolicy {
    /// The record's creator, or the admin who has reserved the key.
    pub author: Identity,
    #[serde(flatten)]
    pub policy: WritePolicy,
}

impl WritePolicy {
    /// Returns whether `writers` and `excludes_agents` admit `actor`.
    pub fn has_writer(&self, &Actor { identity, agent }: &Actor) -> bool {
        let is_listed = |writer: &PolicyWriter| {
            writer.organization == identity.organization
                && writer.person.is_none_or(|person| person == identity.person)
        };
        (!self.excludes_agents || agent == AgentId::ZERO) && self.writers.has_match(is_listed)
    }

    /// Checks the part of rule V1 that concerns a policy.
    pub fn check_structure(&self) -> Result<(), Rejection> {
        let count = self.writers.count_items();
        require!(
            count <= MAX_POLICY_WRITERS,
            Malformed,
            "the policy lists {count} writers; the limit is {MAX_POLICY_WRITERS}"
        );
        Ok(())
    }
}
