//! Ed25519 keys and signatures. Every signed message is a 32-byte `Hash`.

use std::fmt;
use std::sync::{Arc, LazyLock};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::constants::EIGHT_TORSION;
use rand::TryRng;
use rand::rngs::SysRng;

use crate::byte_array::define_byte_array;
use crate::verify::{KeyPoint, decompress_keys, is_less_than};
use crate::{BatchItem, Hash, verify_batch};

define_byte_array!(
    /// An encoded Ed25519 public key. [`VerifyingKey::parse`] validates it.
    PublicKey,
    32
);

define_byte_array!(
    /// An encoded Ed25519 signature: the point `R`, then the scalar `s`.
    Signature,
    64
);

/// 2^255 - 19, little-endian.
const FIELD_PRIME: [u8; 32] = {
    let mut bytes = [0xff; 32];
    (bytes[0], bytes[31]) = (0xed, 0x7f);
    bytes
};

static SMALL_ORDER_Y_COORDINATES: LazyLock<[[u8; 32]; 8]> =
    LazyLock::new(|| EIGHT_TORSION.map(|point| clear_sign_bit(point.compress().0)));

/// The reason that a [`PublicKey`] is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// No curve point has the encoded y coordinate.
    #[error("public key {0} is not a point on the Ed25519 curve")]
    NotOnCurve(PublicKey),
    /// The encoded y coordinate is not reduced modulo 2^255 - 19.
    #[error("public key {0} is not canonically encoded")]
    NonCanonical(PublicKey),
    /// The point's order divides 8, so anyone can sign for it.
    #[error("public key {0} has small order")]
    SmallOrder(PublicKey),
}

/// An Ed25519 private key. Clones share one copy of the secret, and `Debug` omits it.
#[derive(Clone)]
pub struct SigningKey(Arc<Secret>);

struct Secret {
    seed: [u8; 32],
    key_pair: Ed25519KeyPair,
}

impl SigningKey {
    /// Generates a key from the system's secure random number generator.
    pub fn generate() -> Self {
        let mut seed = [0; 32];
        SysRng.try_fill_bytes(&mut seed).expect("the system random number generator works");
        Self::from_seed(seed)
    }

    /// Derives a key from `seed`, the private key of RFC 8032.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair =
            Ed25519KeyPair::from_seed_unchecked(&seed).expect("every 32-byte seed is valid");
        Self(Arc::new(Secret { seed, key_pair }))
    }

    /// Returns the secret that [`Self::from_seed`] accepts.
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.seed
    }

    /// Returns the encoded public key.
    pub fn public_key(&self) -> PublicKey {
        let bytes = self.0.key_pair.public_key().as_ref();
        PublicKey(bytes.try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    /// Signs the 32 bytes of `message`. The signature is deterministic.
    pub fn sign(&self, message: &Hash) -> Signature {
        let signature = self.0.key_pair.sign(&message.0);
        Signature(signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes"))
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SigningKey")
            .field("public_key", &self.public_key())
            .finish_non_exhaustive()
    }
}

/// A validated public key with its decompressed point. Parse a key once and cache it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyingKey {
    public_key: PublicKey,
    pub(crate) point: KeyPoint,
}

impl VerifyingKey {
    /// Decompresses `public_key`. Refuses small-order points and non-canonical encodings.
    pub fn parse(public_key: &PublicKey) -> Result<Self, KeyError> {
        Self::parse_batch(&[*public_key]).swap_remove(0)
    }

    /// Returns [`Self::parse`] of each of `public_keys`, computed in parallel lanes.
    pub fn parse_batch(public_keys: &[PublicKey]) -> Vec<Result<Self, KeyError>> {
        let inputs = public_keys.iter().zip(decompress_keys(public_keys));
        inputs.map(|(public_key, point)| Self::from_point(*public_key, point)).collect()
    }

    /// `point` is the result of decompressing `public_key`.
    pub(crate) fn from_point(
        public_key: PublicKey,
        point: Option<KeyPoint>,
    ) -> Result<Self, KeyError> {
        let y_coordinate = clear_sign_bit(public_key.0);
        if !is_less_than(&y_coordinate, &FIELD_PRIME) {
            return Err(KeyError::NonCanonical(public_key));
        }
        // This also covers the other non-canonical form, x = 0 with the sign bit set.
        if SMALL_ORDER_Y_COORDINATES.contains(&y_coordinate) {
            return Err(KeyError::SmallOrder(public_key));
        }
        let point = point.ok_or(KeyError::NotOnCurve(public_key))?;
        Ok(Self { public_key, point })
    }

    /// Returns the encoded public key.
    #[inline]
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Verifies one signature by the ZIP-215 rules. [`verify_batch`] is faster for two or more.
    #[must_use]
    pub fn verify(&self, message: &Hash, signature: &Signature) -> bool {
        verify_batch(&[BatchItem { key: self, message: *message, signature }])[0]
    }
}

fn clear_sign_bit(mut encoding: [u8; 32]) -> [u8; 32] {
    encoding[31] &= 0x7f;
    encoding
}
