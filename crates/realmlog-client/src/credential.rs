//! A signer's private key and evidence bundle, and everything that is signed with them.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;
use realmlog_protocol::{
    Action, Basis, Body, CircleId, Event, EvidenceBundle, EvidenceId, Grant, GrantId, Hash,
    Idempotency, Identity, OrganizationId, ReadToken, RealmId, Signable, Signed, SigningKey,
    Submission, Timestamp, encode, link_transaction,
};
use serde::{Deserialize, Serialize};

use crate::files::{KeyFile, read_json_file, write_json_file};
use crate::signed_lifetime::require_signed_lifetime;
use crate::types::encoding::base64_borsh;
use crate::{ClientError, Draft, Result};

/// Returns the local clock's time.
pub fn get_current_time() -> Timestamp {
    get_time_after(Duration::ZERO)
}

/// Returns the local clock's time plus `duration`.
pub fn get_time_after(duration: Duration) -> Timestamp {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(duration);
    time.as_millis().try_into().unwrap_or(Timestamp::MAX)
}

/// A private key and the evidence of its grant. Clones share one copy.
#[derive(Clone, Debug)]
pub struct Credential(Arc<CredentialData>);

#[derive(Clone, Debug)]
struct CredentialData {
    key: SigningKey,
    bundle: EvidenceBundle,
    evidence_id: EvidenceId,
    grant: Grant,
    /// The lifetime that the issuer chose, if it is known.
    lifetime: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
struct CredentialFile {
    #[serde(flatten)]
    key: KeyFile,
    #[serde(with = "base64_borsh")]
    bundle: EvidenceBundle,
    #[serde(skip_serializing_if = "Option::is_none")]
    lifetime_ms: Option<u64>,
}

impl Credential {
    /// Pairs `key` with `bundle`, whose last grant must be for that key.
    pub fn new(key: SigningKey, bundle: EvidenceBundle) -> Result<Self> {
        let public_key = key.public_key();
        let grant =
            bundle.list_grants().next_back().filter(|grant| grant.subject_key == public_key);
        let (Some(grant), Some(evidence_id)) = (grant.cloned(), bundle.compute_id()) else {
            let message = format!("the bundle does not end in a grant for key {public_key}");
            return Err(ClientError::InvalidInput(message));
        };
        Ok(Self(Arc::new(CredentialData { key, bundle, evidence_id, grant, lifetime: None })))
    }

    /// Records the lifetime with which the grant was issued.
    pub fn with_lifetime(mut self, lifetime: Option<Duration>) -> Self {
        Arc::make_mut(&mut self.0).lifetime = lifetime;
        self
    }

    /// Reads a credential file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let file: CredentialFile = read_json_file(path)?;
        let credential = Self::new(file.key.into_key(path)?, file.bundle)
            .map_err(|error| ClientError::from_file(path, error))?;
        // No signature covers `lifetime_ms`, so a value that the grant rules out is ignored.
        let max_lifetime = credential.find_lifetime();
        let lifetime = file.lifetime_ms.map(Duration::from_millis);
        Ok(credential.with_lifetime(lifetime.filter(|_| lifetime <= max_lifetime)))
    }

    /// Writes a credential file with mode 0600, replacing `path` atomically.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<()> {
        let lifetime_ms = self.0.lifetime.and_then(|lifetime| lifetime.as_millis().try_into().ok());
        let file = CredentialFile {
            key: KeyFile::new(self.key()),
            bundle: self.bundle().clone(),
            lifetime_ms,
        };
        write_json_file(path.as_ref(), &file)
    }

    /// Returns the private key.
    pub fn key(&self) -> &SigningKey {
        &self.0.key
    }

    /// Returns the public evidence.
    pub fn bundle(&self) -> &EvidenceBundle {
        &self.0.bundle
    }

    /// Returns the id that this signer's events carry.
    pub fn evidence_id(&self) -> EvidenceId {
        self.0.evidence_id
    }

    /// Returns the signer's own grant.
    pub fn grant(&self) -> &Grant {
        &self.0.grant
    }

    /// Returns the id of the signer's own grant.
    pub fn grant_id(&self) -> GrantId {
        self.grant().compute_id()
    }

    /// Returns the signer's organization.
    pub fn organization_id(&self) -> OrganizationId {
        self.grant().organization
    }

    /// Returns the signer's person, as realms name members.
    pub fn identity(&self) -> Identity {
        self.grant().get_identity()
    }

    /// Returns the earliest expiry from the person downward. An administrator's expiry does not
    /// end the persons that they enrolled.
    pub fn find_expiry(&self) -> Option<Timestamp> {
        self.bundle().find_expiry()
    }

    /// Returns whether [`Self::find_expiry`] has passed, by the local clock.
    pub fn is_expired(&self) -> bool {
        self.find_expiry().is_some_and(|expiry| get_current_time() >= expiry)
    }

    /// Returns the lifetime of the signer's own grant, or `None` if its issuer has signed none.
    pub fn find_lifetime(&self) -> Option<Duration> {
        require_signed_lifetime(self.grant()).ok()?.map(|signed| self.0.lifetime.unwrap_or(signed))
    }

    /// Signs an event with a random nonce and salt. The event has no body if `content` is empty
    /// and the action needs none.
    pub fn sign_event(
        &self,
        realm: RealmId,
        circle: CircleId,
        basis: Basis,
        action: Action,
        content: Bytes,
    ) -> Submission {
        self.sign_draft(realm, basis, Draft::new(circle, action, content))
    }

    /// Like [`Self::sign_event`], with the nonce and salt of the draft's citation if it has one.
    pub fn sign_draft(&self, realm: RealmId, basis: Basis, draft: Draft) -> Submission {
        let (event, body) = self.build_event(realm, basis, draft);
        Submission { event: event.sign(self.key()), body }
    }

    /// Like [`Self::sign_event`], for the operations of one transaction.
    pub fn sign_transaction(
        &self,
        realm: RealmId,
        basis: Basis,
        drafts: impl IntoIterator<Item = Draft>,
        idempotency: Option<Idempotency>,
    ) -> Vec<Submission> {
        let build_event = |draft: Draft| self.build_event(realm, basis, draft);
        let (mut events, bodies): (Vec<_>, Vec<_>) = drafts.into_iter().map(build_event).unzip();
        link_transaction(&mut events, idempotency);
        let sign = |(event, body): (Event, _)| Submission { event: event.sign(self.key()), body };
        events.into_iter().zip(bodies).map(sign).collect()
    }

    fn build_event(
        &self,
        realm: RealmId,
        basis: Basis,
        Draft { circle, action, content, citation }: Draft,
    ) -> (Event, Option<Body>) {
        let is_message = matches!(action, Action::MessagePost | Action::MessageEdit(_));
        let body = (is_message || !content.is_empty()).then(|| match citation {
            Some(citation) => Body { salt: citation.salt, content },
            None => Body::new(content),
        });
        let event = Event {
            realm,
            circle,
            evidence_id: self.evidence_id(),
            basis,
            nonce: citation.map_or_else(rand::random, |citation| citation.nonce.to_le_bytes()),
            not_after: None,
            transaction: None,
            action,
            body: body.as_ref().map(Body::compute_digest),
        };
        (event, body)
    }

    /// Returns a bearer token that reads as this signer until `lifetime` has passed.
    pub fn create_read_token(&self, lifetime: Duration) -> String {
        self.create_token(lifetime, ReadToken::compute_hash)
    }

    /// Like [`Self::create_read_token`], but an administrator's cannot change enrolments.
    pub fn create_console_token(&self, lifetime: Duration) -> String {
        self.create_token(lifetime, ReadToken::compute_console_hash)
    }

    fn create_token(&self, lifetime: Duration, compute_hash: fn(&ReadToken) -> Hash) -> String {
        let token = ReadToken {
            evidence_id: self.evidence_id(),
            audience: self.organization_id(),
            expires_at: get_time_after(lifetime),
        };
        let signature = self.key().sign(&compute_hash(&token));
        BASE64_URL_SAFE_NO_PAD.encode(encode(&Signed { content: token, signature }))
    }
}
