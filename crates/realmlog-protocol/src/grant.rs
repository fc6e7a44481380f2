//! Grants: the links of a delegation chain.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{
    Actor, AgentId, Domain, GrantId, Identity, OrganizationId, PersonId, Scope, Signable,
    Timestamp, limits::MAX_CHAIN_LENGTH,
};

/// An offboarding key lasts an hour. The remainder allows for the clock of its issuer.
const MAX_OFFBOARDING_KEY_MILLISECONDS: u64 = 24 * 60 * 60 * 1000;

/// Returns the salted hash that a grant holds instead of its subject's name.
pub fn hash_name(salt: &[u8; 16], name: &str) -> Hash {
    Domain::Name.hash(&(salt, name))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GrantKind {
    Administrator,
    Person,
    Agent,
}

/// Delegates authority to `subject_key`. The parent's subject key signs it, or the root key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Grant {
    pub organization: OrganizationId,
    pub kind: GrantKind,
    /// `None` if the root issues this grant.
    pub parent: Option<GrantId>,
    pub subject_key: PublicKey,
    /// Zero for an administrator.
    pub person: PersonId,
    /// Zero unless `kind` is `Agent`.
    pub agent: AgentId,
    /// For a person whom an administrator first enrolled, that administrator's key.
    pub enrolling_key: Option<PublicKey>,
    /// The nonce in the preimage of `person` or `agent`.
    #[serde(with = "hex")]
    pub identity_nonce: [u8; 16],
    pub name_hash: Hash,
    pub scope: Scope,
    /// The first instant at which the grant is no longer valid.
    pub expires_at: Option<Timestamp>,
    /// How many more links may follow this one.
    pub delegation_depth: u8,
    /// Gives grants with equal terms different ids.
    #[serde(with = "hex")]
    pub nonce: [u8; 16],
}

impl Signable for Grant {
    const DOMAIN: Domain = Domain::Grant;
}

/// The fields of a new grant that its issuer chooses.
#[derive(Clone, Debug)]
pub struct GrantTerms {
    pub kind: GrantKind,
    pub subject_key: PublicKey,
    pub name_hash: Hash,
    pub scope: Scope,
    pub expires_at: Option<Timestamp>,
    /// `None` selects the largest depth that the issuer can give.
    pub delegation_depth: Option<u8>,
    /// Repeat an earlier grant's value to bind a new key to the same person or agent id.
    pub identity_nonce: [u8; 16],
    /// Set only when the root binds a new key to a person whom an administrator enrolled.
    pub enrolling_key: Option<PublicKey>,
    pub nonce: [u8; 16],
}

impl GrantTerms {
    /// Returns unrestricted terms for a new identity, with random nonces.
    pub fn new(kind: GrantKind, subject_key: PublicKey) -> Self {
        Self {
            kind,
            subject_key,
            name_hash: Hash::ZERO,
            scope: Scope::ANY,
            expires_at: None,
            delegation_depth: None,
            identity_nonce: rand::random(),
            enrolling_key: None,
            nonce: rand::random(),
        }
    }

    /// Returns the terms of `grant`, its identity included, for a new key.
    pub fn from_grant(grant: &Grant, subject_key: PublicKey) -> Self {
        Self {
            name_hash: grant.name_hash,
            scope: grant.scope.clone(),
            expires_at: grant.expires_at,
            delegation_depth: Some(grant.delegation_depth),
            identity_nonce: grant.identity_nonce,
            enrolling_key: grant.enrolling_key,
            ..Self::new(grant.kind, subject_key)
        }
    }
}

impl Grant {
    /// Builds a grant below `parent` (`None`: the root) and derives its person and agent ids.
    pub fn new(organization: OrganizationId, parent: Option<&Grant>, terms: GrantTerms) -> Self {
        let parent_depth = parent.map_or(MAX_CHAIN_LENGTH as u8, |parent| parent.delegation_depth);
        let enrolling_key = parent.map(|parent| parent.subject_key).or(terms.enrolling_key);
        let mut grant = Self {
            organization,
            kind: terms.kind,
            parent: parent.map(Self::compute_id),
            subject_key: terms.subject_key,
            person: PersonId::ZERO,
            agent: AgentId::ZERO,
            enrolling_key: enrolling_key.filter(|_| terms.kind == GrantKind::Person),
            identity_nonce: terms.identity_nonce,
            name_hash: terms.name_hash,
            scope: terms.scope,
            expires_at: terms.expires_at,
            delegation_depth: terms.delegation_depth.unwrap_or(parent_depth.saturating_sub(1)),
            nonce: terms.nonce,
        };
        (grant.person, grant.agent) = grant.derive_ids(parent);
        grant
    }

    pub fn compute_id(&self) -> GrantId {
        GrantId(self.compute_hash())
    }

    /// Returns the values that `person` and `agent` must have below `parent`.
    pub fn derive_ids(&self, parent: Option<&Grant>) -> (PersonId, AgentId) {
        match self.kind {
            GrantKind::Administrator => (PersonId::ZERO, AgentId::ZERO),
            GrantKind::Person => {
                let preimage = (self.organization, self.enrolling_key, self.identity_nonce);
                (PersonId(Domain::Person.hash(&preimage)), AgentId::ZERO)
            }
            GrantKind::Agent => {
                let (person, parent_agent) =
                    parent.map(|parent| (parent.person, parent.agent)).unwrap_or_default();
                (person, AgentId(Domain::Agent.hash(&(person, parent_agent, self.identity_nonce))))
            }
        }
    }

    #[inline]
    pub fn get_identity(&self) -> Identity {
        Identity { organization: self.organization, person: self.person }
    }

    pub fn get_actor(&self) -> Actor {
        Actor { identity: self.get_identity(), agent: self.agent }
    }

    /// Takes a grant followed by its ancestors, and returns the earliest expiry that ends it. An
    /// administrator's expiry does not end the persons that they enrolled.
    pub fn find_chain_expiry<'a>(mut chain: impl Iterator<Item = &'a Self>) -> Option<Timestamp> {
        let own_grant = chain.next();
        let ancestors = chain.filter(|grant| grant.kind != GrantKind::Administrator);
        ancestors.chain(own_grant).filter_map(|grant| grant.expires_at).min()
    }

    /// Returns whether this grant has, at `time`, the terms of the temporary key with which an
    /// offboarding acts in a person's name.
    pub fn is_offboarding_key(&self, time: Timestamp) -> bool {
        self.is_expired_at(time.saturating_add(MAX_OFFBOARDING_KEY_MILLISECONDS))
            && self.scope == Scope::for_offboarding()
    }

    pub fn is_expired_at(&self, time: Timestamp) -> bool {
        self.expires_at.is_some_and(|expires_at| time >= expires_at)
    }
}
