//! Enrolment: a person sends their public key to an administrator under a one-time code.
//!
//! A code is the seed of a signing key. The server learns only the public half, so it cannot
//! replace the key in a redemption with one of its own.

use std::fmt;
use std::str::FromStr;

use realmlog_protocol::{
    Domain, EvidenceBundle, EvidenceId, Hash, PersonId, PublicKey, Signature, SigningKey,
    Timestamp, VerifyingKey,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::encoding::optional_bundle;

const CODE_KEY_TAG: u8 = 0;
const REDEMPTION_TAG: u8 = 1;
pub(super) const ROSTER_CHANGE_TAG: u8 = 2;
const CODE_ENCRYPTION_TAG: u8 = 3;
const CODE_SUBJECT_TAG: u8 = 4;
pub(super) const GRANT_RENAME_TAG: u8 = 5;

/// Returns the id that `RevokePerson` names to revoke the code `code_id`. It is the id of no person.
pub fn derive_code_subject(code_id: &PublicKey) -> PersonId {
    PersonId(Domain::Enrolment.hash(&(CODE_SUBJECT_TAG, code_id)))
}

/// XORs `bytes` with a key stream that is used for no other code.
fn apply_key_stream(bytes: [u8; 16], code_id: &PublicKey, key: &SigningKey) -> [u8; 16] {
    let stream = Domain::Enrolment.hash(&(CODE_ENCRYPTION_TAG, key.to_seed(), code_id));
    std::array::from_fn(|index| bytes[index] ^ stream.0[index])
}

/// A one-time secret, written as eight groups of four hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnrolmentCode(#[serde(with = "hex")] [u8; 16]);

impl EnrolmentCode {
    /// Returns a random code.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Returns the id under which the server knows this code.
    pub fn derive_id(&self) -> PublicKey {
        self.derive_key().public_key()
    }

    /// Asks for a grant for `subject_key`.
    pub fn sign_redemption(&self, subject_key: PublicKey) -> Redemption {
        let signature = self.derive_key().sign(&hash_redemption(&subject_key));
        Redemption { id: self.derive_id(), subject_key, signature }
    }

    /// Returns the code in a form that only the holder of `key` can read.
    pub fn encrypt_with_key(&self, key: &SigningKey) -> [u8; 16] {
        apply_key_stream(self.0, &self.derive_id(), key)
    }

    /// Returns the code of `code_id`, if `key` has encrypted it to `bytes`.
    pub fn decrypt_with_key(
        bytes: [u8; 16],
        code_id: &PublicKey,
        key: &SigningKey,
    ) -> Option<Self> {
        Some(Self(apply_key_stream(bytes, code_id, key))).filter(|it| it.derive_id() == *code_id)
    }

    fn derive_key(&self) -> SigningKey {
        SigningKey::from_seed(Domain::Enrolment.hash(&(CODE_KEY_TAG, self.0)).0)
    }
}

impl fmt::Display for EnrolmentCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&Vec::from_iter(self.0.chunks(2).map(hex::encode)).join("-"))
    }
}

impl fmt::Debug for EnrolmentCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("EnrolmentCode(..)")
    }
}

impl FromStr for EnrolmentCode {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut bytes = [0; 16];
        hex::decode_to_slice(text.trim().replace(['-', ' '], ""), &mut bytes)
            .map_err(|error| format!("expected 32 hexadecimal digits: {error}"))?;
        Ok(Self(bytes))
    }
}

fn hash_redemption(subject_key: &PublicKey) -> Hash {
    Domain::Enrolment.hash(&(REDEMPTION_TAG, subject_key))
}

/// Allows one redemption of a code.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EnrolmentOffer {
    #[schema(value_type = String)]
    pub id: PublicKey,
    /// The first instant at which the code can no longer be redeemed.
    #[schema(value_type = u64)]
    pub expires_at: Timestamp,
}

/// A person's public key, signed with a code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Redemption {
    #[schema(value_type = String)]
    pub id: PublicKey,
    #[schema(value_type = String)]
    pub subject_key: PublicKey,
    #[schema(value_type = String)]
    pub signature: Signature,
}

impl Redemption {
    /// Returns whether the code of `id` signed a valid `subject_key`.
    pub fn is_valid_for(&self, id: &PublicKey) -> bool {
        let message = hash_redemption(&self.subject_key);
        VerifyingKey::parse(&self.subject_key).is_ok()
            && VerifyingKey::parse(id).is_ok_and(|key| key.verify(&message, &self.signature))
    }
}

/// Publishes the grant that an administrator issued for a redemption.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EnrolmentApproval {
    #[schema(value_type = String)]
    pub id: PublicKey,
    #[schema(value_type = String)]
    pub evidence_id: EvidenceId,
}

/// The progress of one code.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EnrolmentView {
    #[schema(value_type = u64)]
    pub expires_at: Timestamp,
    /// The first redemption.
    pub redemption: Option<Redemption>,
    /// Whether an administrator has removed the code.
    #[serde(default)]
    pub is_revoked: bool,
    /// Once approved, the base64 of the person's Borsh `EvidenceBundle`.
    #[serde(with = "optional_bundle")]
    #[schema(value_type = Option<String>)]
    pub bundle: Option<EvidenceBundle>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redemption_binds_the_code_and_the_key() {
        let code = EnrolmentCode::generate();
        assert_eq!(code.to_string().to_uppercase().parse(), Ok(code));
        let redemption = code.sign_redemption(SigningKey::generate().public_key());
        assert!(redemption.is_valid_for(&code.derive_id()));
        assert!(!redemption.is_valid_for(&EnrolmentCode::generate().derive_id()));
        let altered = Redemption { subject_key: SigningKey::generate().public_key(), ..redemption };
        assert!(!altered.is_valid_for(&code.derive_id()));
    }

    #[test]
    fn only_the_encrypting_key_reads_a_code() {
        let (code, key) = (EnrolmentCode::generate(), SigningKey::generate());
        let (bytes, id) = (code.encrypt_with_key(&key), code.derive_id());
        assert_ne!(bytes, code.0);
        assert_eq!(EnrolmentCode::decrypt_with_key(bytes, &id, &key), Some(code));
        assert_eq!(EnrolmentCode::decrypt_with_key(bytes, &id, &SigningKey::generate()), None);
    }
}
