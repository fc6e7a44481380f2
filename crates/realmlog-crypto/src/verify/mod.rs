//! Ed25519 verification by the ZIP-215 rules, and the run-time choice of backend.
//!
//! A signature `(R, s)` by key `A` on message `M` is valid if `R` decodes to a curve point, `s` is
//! below the group order, and `8 (R + k A - s B)` is the identity, where `k = SHA-512(R, A, M)`
//! and `B` is the base point.

mod batch;
mod portable;
mod scalar;
#[cfg(test)]
mod tests;

use curve25519_dalek::EdwardsPoint;

pub(crate) use self::batch::{Backend, Equation, Term};
use self::portable::Portable;
pub(crate) use self::scalar::is_less_than;
#[cfg(target_arch = "x86_64")]
use crate::ifma::{AffinePoint, IFMA_BACKEND};
use crate::{Hash, PublicKey, Signature, VerifyingKey};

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

/// A decompressed public key in the representation of this process's backend.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum KeyPoint {
    Portable(Box<EdwardsPoint>),
    #[cfg(target_arch = "x86_64")]
    Ifma(AffinePoint),
}

/// Returns whether each item's signature is valid, in the order of `items`.
///
/// A verdict does not depend on the other items or on the backend. The cost per signature falls
/// with the batch size, up to a few thousand items.
#[must_use]
pub fn verify_batch(items: &[BatchItem<'_>]) -> Vec<bool> {
    #[cfg(target_arch = "x86_64")]
    if let Some(backend) = *IFMA_BACKEND {
        return batch::verify_items(backend, items);
    }
    batch::verify_items(Portable, items)
}

/// Returns the name of this process's verification backend: `avx512-ifma` or `portable`.
pub fn get_verifier_backend_name() -> &'static str {
    #[cfg(target_arch = "x86_64")]
    if IFMA_BACKEND.is_some() {
        return "avx512-ifma";
    }
    "portable"
}

pub(crate) fn decompress_keys(public_keys: &[PublicKey]) -> Vec<Option<KeyPoint>> {
    #[cfg(target_arch = "x86_64")]
    if let Some(backend) = *IFMA_BACKEND {
        return backend.decompress_keys(public_keys);
    }
    Portable.decompress_keys(public_keys)
}
