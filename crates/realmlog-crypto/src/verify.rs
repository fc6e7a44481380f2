//! Ed25519 verification by the ZIP-215 rules.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::{Hash, Signature, VerifyingKey};

/// One signature to verify.
#[derive(Clone, Copy, Debug)]
pub struct BatchItem<'a> {
    /// The signer's key.
    pub key: &'a VerifyingKey,
    /// The signed hash.
    pub message: Hash,
    /// The signature over `message`.
    pub signature: &'a Signature,
}

/// Returns whether each item's signature is valid, in the order of `items`.
#[must_use]
pub fn verify_batch(items: &[BatchItem<'_>]) -> Vec<bool> {
    items.iter().map(|item| verify_item(item) == Some(true)).collect()
}

fn verify_item(item: &BatchItem<'_>) -> Option<bool> {
    let halves = item.signature.0.as_chunks::<32>().0;
    let commitment = CompressedEdwardsY(halves[0]).decompress()?;
    let response = Scalar::from_canonical_bytes(halves[1]).into_option()?;
    let digest =
        Sha512::digest([halves[0], item.key.public_key().0, item.message.0].as_flattened());
    let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
    let expected =
        EdwardsPoint::vartime_double_scalar_mul_basepoint(&challenge, &-item.key.point, &response);
    Some((expected - commitment).is_small_order())
}
