//! The terms and name of a grant that is about to be issued.

use std::time::Duration;

use realmlog_protocol::{Grant, GrantKind, GrantTerms, PublicKey, Scope};

use crate::signed_lifetime::{decode_lifetime, encode_lifetime};
use crate::{SaltedName, get_time_after};

/// A grant to issue. The constructors give no expiry. They let an agent read and write content
/// only, and do not restrict the other kinds.
#[derive(Clone, Debug)]
pub struct GrantRequest {
    /// The fields of the grant that the issuer chooses.
    pub terms: GrantTerms,
    /// The preimage of `terms.name_hash`, unless the organization already has it.
    pub name: Option<SaltedName>,
}

impl GrantRequest {
    /// Requests a grant for a new identity.
    pub fn new(kind: GrantKind, name: impl Into<String>, subject_key: PublicKey) -> Self {
        let name = SaltedName { salt: rand::random(), text: name.into() };
        let scope = if kind == GrantKind::Agent { Scope::default() } else { Scope::ANY };
        let terms = GrantTerms {
            name_hash: name.compute_hash(),
            scope,
            ..GrantTerms::new(kind, subject_key)
        };
        Self { terms, name: Some(name) }
    }

    /// Requests a grant for a new administrator.
    pub fn administrator(name: impl Into<String>, subject_key: PublicKey) -> Self {
        Self::new(GrantKind::Administrator, name, subject_key)
    }

    /// Requests a grant for a new person.
    pub fn person(name: impl Into<String>, subject_key: PublicKey) -> Self {
        Self::new(GrantKind::Person, name, subject_key)
    }

    /// Requests a grant for a new agent or sub-agent.
    pub fn agent(name: impl Into<String>, subject_key: PublicKey) -> Self {
        Self::new(GrantKind::Agent, name, subject_key)
    }

    /// Requests a grant with the identity, name and terms of `grant`, for `subject_key`.
    pub fn renewal(grant: &Grant, subject_key: PublicKey) -> Self {
        let mut terms = GrantTerms::from_grant(grant, subject_key);
        if let Some(lifetime) = decode_lifetime(grant.nonce) {
            terms.nonce = encode_lifetime(terms.nonce, lifetime);
        }
        Self { terms, name: None }
    }

    /// Gives the grant `name`.
    pub fn with_name(mut self, name: impl Into<String>) -> Self {
        let name = SaltedName { salt: rand::random(), text: name.into() };
        (self.terms.name_hash, self.name) = (name.compute_hash(), Some(name));
        self
    }

    /// Limits the grant to `scope`.
    pub fn with_scope(mut self, scope: Scope) -> Self {
        self.terms.scope = scope;
        self
    }

    /// Makes the grant expire after `lifetime`, by the local clock.
    pub fn with_lifetime(mut self, lifetime: Duration) -> Self {
        self.terms.expires_at = Some(get_time_after(lifetime));
        self.terms.nonce = encode_lifetime(self.terms.nonce, lifetime);
        self
    }
}
