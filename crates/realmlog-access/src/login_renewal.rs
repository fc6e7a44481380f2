//! Lets a repeated login keep its agent id, to which claims, idempotency keys and read versions belong.
//!
//! The second half of such an agent's identity nonce authenticates the first half, the person and the
//! agent's name. So a caller can continue only an agent that the same sign-in would have given it.

use realmlog_client::GrantRequest;
use realmlog_protocol::{EvidenceBundle, GrantKind, PersonId};

use crate::error::Result;
use crate::keys::{Secret, is_same_secret};

/// The most nonces that one request can name.
pub const MAX_PREVIOUS_NONCES: usize = 32;
const SEED_BYTES: usize = 8;

/// A caller's claim to its earlier agent.
pub struct LoginRenewal<'a> {
    pub secret: &'a Secret,
    pub person: PersonId,
    /// A workload token's subject, or the kind of a device.
    pub subject: &'a str,
    /// The identity nonces of the credentials that the login may replace, in hexadecimal with commas.
    pub previous_nonces: &'a str,
}

impl LoginRenewal<'_> {
    /// Issues `request` for the caller's earlier agent, or for a new one if it has none or that is revoked.
    pub async fn issue_grant<F: Future<Output = Result<EvidenceBundle>>>(
        &self,
        mut request: GrantRequest,
        issue: impl Fn(GrantRequest) -> F,
    ) -> Result<EvidenceBundle> {
        if request.terms.kind != GrantKind::Agent {
            return issue(request).await;
        }
        if let Some(nonce) = self.find_previous_nonce() {
            request.terms.identity_nonce = nonce;
            match issue(request.clone()).await {
                Err(error) if error.is_revoked => {}
                result => return result,
            }
        }
        request.terms.identity_nonce = self.complete_nonce(rand::random());
        issue(request).await
    }

    fn find_previous_nonce(&self) -> Option<[u8; 16]> {
        self.previous_nonces.split(',').take(MAX_PREVIOUS_NONCES).find_map(|text| {
            let nonce = self.complete_nonce(hex::FromHex::from_hex(text).ok()?);
            is_same_secret(text, &hex::encode(nonce)).then_some(nonce)
        })
    }

    /// Replaces the second half of `nonce` with the tag of its first half.
    fn complete_nonce(&self, mut nonce: [u8; 16]) -> [u8; 16] {
        let seed = hex::encode(&nonce[..SEED_BYTES]);
        let input = format!("{seed} {} {}", self.person, self.subject);
        let tag = self.secret.derive_nonce("login agent", &input);
        nonce[SEED_BYTES..].copy_from_slice(&tag[SEED_BYTES..]);
        nonce
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{ErrorCode, Hash, Rejection, SigningKey};

    use super::*;

    #[tokio::test]
    async fn only_a_revocation_replaces_the_agent() {
        let key = SigningKey::from_seed([1; 32]);
        let (secret, person) = (&Secret::new(&key), PersonId::ZERO);
        let first = LoginRenewal { secret, person, subject: "pod", previous_nonces: "" };
        let nonce = first.complete_nonce([3; 16]);
        let renewal = LoginRenewal { previous_nonces: &hex::encode(nonce), ..first };
        for (code, expected_count) in [
            (ErrorCode::GrantRevoked, 2),
            (ErrorCode::GrantExpired, 1),
            (ErrorCode::LimitExceeded, 1),
            (ErrorCode::Unauthenticated, 1),
        ] {
            let count = std::cell::Cell::new(0);
            let refuse = |_| {
                count.set(count.get() + 1);
                async { Err(Rejection::new(code, "refused").into()) }
            };
            let request = GrantRequest::agent("pod", key.public_key());
            assert!(renewal.issue_grant(request, refuse).await.is_err());
            assert_eq!(count.get(), expected_count, "{code}");
        }
    }

    #[test]
    fn nonce_continues_only_the_agent_of_the_same_person_and_subject() {
        let secret = &Secret::new(&SigningKey::from_seed([1; 32]));
        let (person, subject) = (PersonId(Hash([2; 32])), "pod");
        let first = LoginRenewal { secret, person, subject, previous_nonces: "" };
        let nonce = first.complete_nonce([3; 16]);
        let list = format!("zz,{},{}", hex::encode([3; 16]), hex::encode(nonce));
        let second = LoginRenewal { previous_nonces: &list, ..first };
        assert_eq!(
            (first.find_previous_nonce(), second.find_previous_nonce()),
            (None, Some(nonce))
        );
        assert_eq!(LoginRenewal { subject: "other", ..second }.find_previous_nonce(), None);
        assert_eq!(LoginRenewal { person: PersonId::ZERO, ..second }.find_previous_nonce(), None);
    }
}
