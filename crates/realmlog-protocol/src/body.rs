//! Bodies, which travel beside events and never affect a verdict.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use realmlog_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::{Domain, RecordKey};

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
