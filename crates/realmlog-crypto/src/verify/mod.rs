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
pub(crate) use self::scalar::{ScalarBytes, is_less_than};
use crate::{Hash, PublicKey, Signature, VerifyingKey};
#[cfg(target_arch = "x86_64")]
use crate::{cpu::KERNELS, simd::AffinePoint};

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
    Vector(AffinePoint),
}

/// Evaluates `$body` with `$backend` bound to the fastest backend that this process may use.
macro_rules! with_backend {
    (|$backend:ident| $body:expr) => {
        match () {
            #[cfg(target_arch = "x86_64")]
            () if let Some($backend) = KERNELS.ifma => $body,
            #[cfg(target_arch = "x86_64")]
            () if let Some($backend) = KERNELS.avx2 => $body,
            () => {
                let $backend = Portable;
                $body
            }
        }
    };
}

/// Returns whether each item's signature is valid, in the order of `items`.
///
/// A verdict does not depend on the other items or on the backend. The cost per signature falls
/// with the batch size, up to a few thousand items.
#[must_use]
pub fn verify_batch(items: &[BatchItem<'_>]) -> Vec<bool> {
    with_backend!(|backend| batch::verify_items(backend, items))
}

/// Returns the name of this process's verification backend: `avx512-ifma`, `avx2` or `portable`.
pub fn get_verifier_backend_name() -> &'static str {
    with_backend!(|backend| backend.get_name())
}

pub(crate) fn decompress_keys(public_keys: &[PublicKey]) -> Vec<Option<KeyPoint>> {
    with_backend!(|backend| backend.decompress_keys(public_keys))
}
