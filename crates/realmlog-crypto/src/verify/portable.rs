//! The backend for every CPU, on `curve25519-dalek` and `sha2`.

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use sha2::{Digest, Sha512};

use super::{Backend, Equation, KeyPoint, Term};
use crate::{PublicKey, VerifyingKey};

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Backend for Portable {
    type Point = EdwardsPoint;

    fn get_base_point(self) -> EdwardsPoint {
        ED25519_BASEPOINT_POINT
    }

    fn decompress_keys(self, public_keys: &[PublicKey]) -> Vec<Option<KeyPoint>> {
        let points = public_keys.iter().map(|key| CompressedEdwardsY(key.0).decompress());
        points.map(|point| Some(KeyPoint::Portable(Box::new(point?)))).collect()
    }

    fn get_key_point(self, key: &VerifyingKey) -> EdwardsPoint {
        match &key.point {
            KeyPoint::Portable(point) => **point,
            #[cfg(target_arch = "x86_64")]
            KeyPoint::Ifma(_) => unreachable!("a process uses one backend"),
        }
    }

    fn decompress_points(self, encodings: &[[u8; 32]]) -> Vec<Option<EdwardsPoint>> {
        encodings.iter().map(|encoding| CompressedEdwardsY(*encoding).decompress()).collect()
    }

    fn hash_challenges(self, inputs: &[[[u8; 32]; 3]]) -> Vec<[u8; 64]> {
        inputs.iter().map(|input| Sha512::digest(input.as_flattened()).into()).collect()
    }

    fn is_sum_small_order(self, terms: &[Term<EdwardsPoint>]) -> bool {
        let scalars = terms.iter().map(|term| &term.scalar);
        let points = terms.iter().map(|term| &term.point);
        EdwardsPoint::vartime_multiscalar_mul(scalars, points).is_small_order()
    }

    fn check_each_equation(self, equations: &[Equation<EdwardsPoint>]) -> Vec<bool> {
        let check_equation = |Equation { commitment, key_term, base_term }: &Equation<_>| {
            let sum = EdwardsPoint::vartime_double_scalar_mul_basepoint(
                &key_term.scalar,
                &key_term.point,
                &base_term.scalar,
            );
            (sum + commitment).is_small_order()
        };
        equations.iter().map(check_equation).collect()
    }
}
