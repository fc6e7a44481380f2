//! The enrolling key, the keys that derive from it, and the tokens that they authenticate.

use aws_lc_rs::{constant_time, digest, hmac};
use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use realmlog_client::{ClientError, Credential, get_current_time};
use realmlog_protocol::{
    EvidenceBundle, Hash, PersonId, RealmId, SigningKey, Timestamp, decode, encode,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const KEYS_FILE_NAME: &str = "keys.json";
/// The hexadecimal digits of an account's id, or of the first part of a linked account's id.
pub const BASE_ID_LENGTH: usize = 32;

/// The content of `keys.json`, which all instances share.
#[derive(Serialize, Deserialize)]
pub struct KeysFile {
    /// The seed of the enrolling key.
    #[serde(with = "hex")]
    pub secret_key: [u8; 32],
    /// Of the enrolling key's administrator grant.
    pub bundle: String,
    /// Of the person who owns `state_realm`.
    pub service_bundle: String,
    pub state_realm: RealmId,
    /// `replace-key` has written the commits of `state_realm` before this time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copied_until: Option<Timestamp>,
    /// The revoked enrolling keys. They only identify the persons of the SCIM ids that they derived.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_keys: Vec<FormerKey>,
}

/// The seed of an enrolling key that `replace-key` has revoked.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FormerKey(#[serde(with = "hex")] pub [u8; 32]);

impl KeysFile {
    /// Returns the enrolling credential and the service person's credential.
    pub fn decode_credentials(&self) -> realmlog_client::Result<(Credential, Credential)> {
        let key = SigningKey::from_seed(self.secret_key);
        let service_key = Secret::new(&key).derive_service_key();
        let service = Credential::new(service_key, decode_bundle(&self.service_bundle)?)?;
        Ok((Credential::new(key, decode_bundle(&self.bundle)?)?, service))
    }
}

pub fn encode_bundle(bundle: &EvidenceBundle) -> String {
    BASE64_STANDARD.encode(encode(bundle))
}

pub fn decode_bundle(text: &str) -> realmlog_client::Result<EvidenceBundle> {
    let bundle = BASE64_STANDARD.decode(text).ok().and_then(|bytes| decode(&bytes).ok());
    bundle.ok_or_else(|| ClientError::InvalidResponse("a bundle does not decode".into()))
}

/// Returns 128 random bits in hexadecimal.
pub fn generate_id() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

/// Returns the unpadded base64url of the SHA-256 hash of `text`, as PKCE defines its challenge.
pub fn hash_text(text: &str) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(digest::digest(&digest::SHA256, text.as_bytes()))
}

/// Compares in a time that does not depend on where the texts differ.
pub fn is_same_secret(left: &str, right: &str) -> bool {
    constant_time::verify_slices_are_equal(hash_text(left).as_bytes(), hash_text(right).as_bytes())
        .is_ok()
}

/// The content of a token. `PURPOSE` keeps one kind of token from passing for another.
pub trait Claims: Serialize + DeserializeOwned {
    const PURPOSE: &str;

    fn get_expiry(&self) -> Timestamp;
}

/// Derives every other key of the server from the enrolling key.
pub struct Secret(hmac::Key);

impl Secret {
    pub fn new(enrolling_key: &SigningKey) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &enrolling_key.to_seed()))
    }

    pub fn derive_bytes(&self, purpose: &str, input: &str) -> [u8; 32] {
        let tag = hmac::sign(&self.0, &encode(&("realmlog access server", purpose, input)));
        tag.as_ref().try_into().expect("HMAC-SHA-256 has 32 bytes")
    }

    pub fn derive_nonce(&self, purpose: &str, input: &str) -> [u8; 16] {
        let bytes = self.derive_bytes(purpose, input);
        std::array::from_fn(|index| bytes[index])
    }

    /// Returns the nonce of the person whom the enrolling key creates for the account `account_id`.
    pub fn derive_identity_nonce(&self, account_id: &str) -> [u8; 16] {
        self.derive_nonce("identity nonce", account_id)
    }

    /// Returns the id of the account with `index` among those that have had `external_id`.
    pub fn derive_base_id(&self, external_id: &str, index: u32) -> String {
        hex::encode(self.derive_nonce("SCIM id", &format!("{index}/{external_id}")))
    }

    /// Returns the id of an account whose `person` another key has enrolled: `base_id`, the person
    /// and a tag. It identifies the person after a recovery has lost the account.
    pub fn derive_linked_id(&self, base_id: &str, person: PersonId) -> String {
        let tag = self.derive_nonce("linked id", &format!("{base_id}/{person}"));
        format!("{base_id}{}{}", hex::encode(person.0.0), hex::encode(tag))
    }

    /// Returns the person of `id`, if [`Self::derive_linked_id`] has returned it.
    pub fn verify_linked_id(&self, id: &str) -> Option<PersonId> {
        let (base_id, suffix) = id.split_at_checked(BASE_ID_LENGTH)?;
        let person = PersonId(Hash(*hex::decode(suffix).ok()?.first_chunk()?));
        is_same_secret(id, &self.derive_linked_id(base_id, person)).then_some(person)
    }

    pub fn derive_service_key(&self) -> SigningKey {
        SigningKey::from_seed(self.derive_bytes("service key", ""))
    }

    /// Returns the key from whose grant the hosted agents of `person` descend.
    pub fn derive_hosting_key(&self, person: PersonId) -> SigningKey {
        SigningKey::from_seed(self.derive_bytes("hosting key", &person.to_string()))
    }

    pub fn derive_agent_key(&self, connection_id: &str) -> SigningKey {
        SigningKey::from_seed(self.derive_bytes("agent key", connection_id))
    }

    /// Authenticates `claims`, without hiding them.
    pub fn sign_token<T: Claims>(&self, claims: &T) -> String {
        let json = serde_json::to_vec(claims).expect("claims have only string keys");
        let payload = BASE64_URL_SAFE_NO_PAD.encode(json);
        format!("{payload}.{}", self.compute_tag::<T>(&payload))
    }

    /// Returns the claims of `token` if it is authentic and has not expired.
    pub fn verify_token<T: Claims>(&self, token: &str) -> Option<T> {
        let (payload, tag) = token.split_once('.')?;
        is_same_secret(tag, &self.compute_tag::<T>(payload)).then_some(())?;
        let claims: T =
            serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(payload).ok()?).ok()?;
        (get_current_time() < claims.get_expiry()).then_some(claims)
    }

    fn compute_tag<T: Claims>(&self, payload: &str) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(self.derive_bytes(T::PURPOSE, payload))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Expiry<const IS_FIRST_PURPOSE: bool>(Timestamp);

    impl<const IS_FIRST_PURPOSE: bool> Claims for Expiry<IS_FIRST_PURPOSE> {
        const PURPOSE: &str = if IS_FIRST_PURPOSE { "first" } else { "second" };

        fn get_expiry(&self) -> Timestamp {
            self.0
        }
    }

    #[test]
    fn linked_id_needs_its_key_and_every_character() {
        let [secret, other_secret] = [(); 2].map(|()| Secret::new(&SigningKey::generate()));
        let person = PersonId(Hash(rand::random()));
        let id = secret.derive_linked_id(&generate_id(), person);
        assert_eq!(secret.verify_linked_id(&id), Some(person));
        assert_eq!(other_secret.verify_linked_id(&id), None);
        for index in 0..id.len() {
            assert_eq!(secret.verify_linked_id(&id[..index]), None);
            for text in ["", "0", "1", "A", "é"] {
                let other_id = format!("{}{text}{}", &id[..index], &id[index + 1..]);
                assert_eq!(secret.verify_linked_id(&other_id).is_some(), other_id == id);
            }
        }
    }

    #[test]
    fn token_needs_its_key_purpose_content_and_expiry() {
        let [secret, other_secret] = [(); 2].map(|()| Secret::new(&SigningKey::generate()));
        let is_valid = |token: &str| secret.verify_token::<Expiry<true>>(token).is_some();
        let token = secret.sign_token(&Expiry::<true>(Timestamp::MAX));
        let expired_token = secret.sign_token(&Expiry::<true>(1));
        assert!(is_valid(&token) && !is_valid(&expired_token));
        assert!(!is_valid(&other_secret.sign_token(&Expiry::<true>(Timestamp::MAX))));
        assert!(!is_valid(&secret.sign_token(&Expiry::<false>(Timestamp::MAX))));
        let (payload, _) = token.split_once('.').unwrap();
        assert!(!is_valid(&format!("{payload}.{}", expired_token.split_once('.').unwrap().1)));
    }
}
