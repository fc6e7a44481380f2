//! The AVX-512 IFMA backend: Ed25519 curve arithmetic and SHA-512 on eight 64-bit lanes.
//!
//! It handles only public data and runs in variable time. From the bottom up: `vector` wraps the
//! intrinsics, `field` states the limb bounds, `point` and `packed_point` hold the curve formulas,
//! and `decompress`, `multiscalar`, `per_lane` and `sha512` implement the backend's operations.
//! `sha256` is independent of them and serves batch hashing.

mod decompress;
mod digits;
mod field;
mod multiscalar;
mod packed_point;
mod per_lane;
mod point;
mod sha256;
mod sha512;
#[cfg(test)]
mod tests;
mod vector;

use std::sync::{LazyLock, OnceLock};

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

pub(crate) use self::point::AffinePoint;
use self::vector::LANE_COUNT;
use crate::verify::{Backend, Equation, KeyPoint, Term};
use crate::{PublicKey, VerifyingKey};

/// The IFMA backend, if this process uses it.
///
/// `REALMLOG_PORTABLE_VERIFIER=1` restricts signatures and hashes to library code. It is off by
/// default because the check then takes about three times as long. Set it to measure the portable
/// backend or to rule out a fault in this one. See `journal/signature-verification.md`.
pub(crate) static IFMA_BACKEND: LazyLock<Option<Ifma>> = LazyLock::new(|| {
    let setting = std::env::var_os("REALMLOG_PORTABLE_VERIFIER");
    Ifma::detect().filter(|_| setting.is_none_or(|value| value != "1"))
});

/// The backend. A value of this type proves that the CPU has AVX-512 F, DQ and IFMA.
#[derive(Clone, Copy)]
pub(crate) struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        is_supported.then_some(Self(()))
    }

    /// Compresses `blocks[i]` into the SHA-256 state `states[i]` for each `i`.
    #[allow(unsafe_code)]
    pub fn compress_sha256(self, states: &mut [[u32; 8]; 16], blocks: &[&[[u8; 64]]; 16]) {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { sha256::compress_lanes(states, blocks) }
    }
}

#[allow(unsafe_code)]
impl Backend for Ifma {
    type Point = AffinePoint;

    fn get_base_point(self) -> AffinePoint {
        static BASE_POINT: OnceLock<AffinePoint> = OnceLock::new();
        *BASE_POINT.get_or_init(|| {
            self.decompress_points(&[ED25519_BASEPOINT_COMPRESSED.0])[0]
                .expect("the base point is on the curve")
        })
    }

    fn decompress_keys(self, public_keys: &[PublicKey]) -> Vec<Option<KeyPoint>> {
        let encodings: Vec<_> = public_keys.iter().map(|key| key.0).collect();
        self.decompress_points(&encodings)
            .into_iter()
            .map(|point| point.map(KeyPoint::Ifma))
            .collect()
    }

    fn get_key_point(self, key: &VerifyingKey) -> AffinePoint {
        match key.point {
            KeyPoint::Ifma(point) => point,
            KeyPoint::Portable(_) => unreachable!("a process uses one backend"),
        }
    }

    fn decompress_points(self, encodings: &[[u8; 32]]) -> Vec<Option<AffinePoint>> {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { decompress::decompress_points(encodings) }
    }

    fn hash_challenges(self, inputs: &[[[u8; 32]; 3]]) -> Vec<[u8; 64]> {
        let mut digests = Vec::with_capacity(inputs.len());
        for chunk in inputs.chunks(LANE_COUNT) {
            // SAFETY: `self` proves that the CPU has the target features.
            let lanes = unsafe { sha512::hash_lanes(chunk) };
            digests.extend_from_slice(&lanes[..chunk.len()]);
        }
        digests
    }

    fn is_sum_small_order(self, terms: &[Term<AffinePoint>]) -> bool {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { multiscalar::is_sum_small_order(terms) }
    }

    fn check_each_equation(self, equations: &[Equation<AffinePoint>]) -> Vec<bool> {
        let mut verdicts = Vec::with_capacity(equations.len());
        for chunk in equations.chunks(LANE_COUNT) {
            if let [Equation { commitment, key_term, base_term }] = *chunk {
                // One equation is faster when it is spread over all lanes.
                let terms = [Term { point: commitment, scalar: Scalar::ONE }, key_term, base_term];
                verdicts.push(self.is_sum_small_order(&terms));
            } else {
                // SAFETY: `self` proves that the CPU has the target features.
                let mask = unsafe { per_lane::find_valid_equations(chunk) };
                verdicts.extend((0..chunk.len()).map(|lane| mask >> lane & 1 == 1));
            }
        }
        verdicts
    }
}
