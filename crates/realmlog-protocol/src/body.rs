//! Bodies, which travel beside events and never affect a verdict.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use realmlog_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::{Action, Domain, RecordKey, Rejection, decode, require};

/// An event's content. The salt keeps short content from being guessed from its hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    pub salt: [u8; 16],
    pub content: Bytes,
}

impl Body {
    /// Wraps `content` with a random salt.
    pub fn new(content: impl Into<Bytes>) -> Self {
        Self { salt: rand::random(), content: content.into() }
    }

    pub fn compute_digest(&self) -> BodyDigest {
        self.build_digest(Domain::Body.hash(self))
    }

    /// Returns the digest of each of `bodies`, computed in parallel lanes where the CPU allows.
    pub fn compute_digests<'a>(
        bodies: impl ExactSizeIterator<Item = &'a Self> + Clone,
    ) -> impl Iterator<Item = BodyDigest> {
        let hashes = Domain::Body.hash_batch(bodies.clone());
        bodies.zip(hashes).map(|(body, hash)| body.build_digest(hash))
    }

    fn build_digest(&self, hash: Hash) -> BodyDigest {
        BodyDigest { hash, length: u32::try_from(self.content.len()).unwrap_or(u32::MAX) }
    }
}

/// What an event header says about its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BodyDigest {
    pub hash: Hash,
    /// Bytes of content, without the salt.
    pub length: u32,
}

/// Hides a circle's record keys from servers outside the circle.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CircleSecret(#[serde(with = "hex")] pub [u8; 32]);

impl CircleSecret {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn hash_record_key(&self, key: &str) -> RecordKey {
        RecordKey(Domain::RecordKey.hash(&(self, key)))
    }

    /// Returns `None` unless `content` is a record body whose key hashes to `hashed_key`. A writer
    /// could otherwise show its value under the plaintext key of a record that it cannot write.
    pub fn decode_record_body(&self, content: &[u8], hashed_key: &RecordKey) -> Option<RecordBody> {
        crate::decode(content)
            .ok()
            .filter(|body: &RecordBody| self.hash_record_key(&body.key) == *hashed_key)
    }
}

impl fmt::Debug for CircleSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CircleSecret(..)")
    }
}

/// The body content of `realm.create` and `circle.create`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CircleDescriptor {
    pub secret: CircleSecret,
    pub name: String,
}

/// The body content of `record.put`.
///
/// The reducer never sees it, so a reader must check that `key` hashes to the event's record key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordBody {
    pub key: String,
    pub value: Bytes,
}

// Clients and the signer's organization apply the following rules, which make a name or key usable
// in every client. They never affect a verdict, so logs can hold other names and keys.

impl CircleDescriptor {
    /// Bytes in a new name.
    pub const MAX_NAME_BYTES: usize = 256;

    /// Checks a new name. `/` separates the parts of a path, an argument of a command cannot hold
    /// NUL, and 64 hexadecimal digits always mean an id.
    pub fn check_name(name: &str) -> Result<(), Rejection> {
        let max_bytes = Self::MAX_NAME_BYTES;
        require!(
            (1..=max_bytes).contains(&name.len())
                && !name.contains(['/', '\0'])
                && name.parse::<Hash>().is_err(),
            InvalidRequest,
            "name {:?} must have 1 to {max_bytes} bytes, no `/` or NUL, and not be an id",
            &name[..name.floor_char_boundary(max_bytes)]
        );
        Ok(())
    }
}

impl RecordBody {
    /// Bytes in a written key. Percent-encoded, it fits nginx's default request line of 8 KiB.
    pub const MAX_KEY_BYTES: usize = 2_048;

    /// Checks the key of a `record.put`.
    pub fn check_key(key: &[u8]) -> Result<(), Rejection> {
        require!(
            key.len() <= Self::MAX_KEY_BYTES && !key.contains(&0),
            InvalidRequest,
            "a record key must have at most {} bytes and no NUL; this one has {} bytes",
            Self::MAX_KEY_BYTES,
            key.len()
        );
        Ok(())
    }

    /// Returns the key of an encoded record body without copying its value.
    fn find_key(mut content: &[u8]) -> Option<&[u8]> {
        let key_length = u32::deserialize_reader(&mut content).ok()?;
        let (key, mut rest) = content.split_at_checked(key_length as usize)?;
        (u32::deserialize_reader(&mut rest).ok()? as usize == rest.len()).then_some(key)
    }
}

impl Body {
    /// Checks the name or key that `action` takes from this body, if the body has that layout.
    #[inline]
    pub fn check_names(&self, action: &Action) -> Result<(), Rejection> {
        match action {
            Action::RealmCreate(_) | Action::CircleCreate => decode(&self.content)
                .map_or(Ok(()), |CircleDescriptor { name, .. }| {
                    CircleDescriptor::check_name(&name)
                }),
            Action::RecordPut { .. } => {
                RecordBody::find_key(&self.content).map_or(Ok(()), RecordBody::check_key)
            }
            _ => Ok(()),
        }
    }
}
