//! The backend for every CPU, on `curve25519-dalek` and `sha2`.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use super::{Backend, Equation, KeyPoint, Term};

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Backend for Portable {
    type Point = EdwardsPoint;

    fn get_name(self) -> &'static str {
        "portable"
    }

    fn get_negated_base_point(self) -> &'static EdwardsPoint {
        static POINT: LazyLock<EdwardsPoint> = LazyLock::new(|| -ED25519_BASEPOINT_POINT);
        &POINT
    }

    fn wrap_key_point(point: EdwardsPoint) -> KeyPoint {
        KeyPoint::Portable(Box::new(point))
    }

    fn unwrap_key_point(point: &KeyPoint) -> &EdwardsPoint {
        match point {
            KeyPoint::Portable(point) => point,
            #[cfg(target_arch = "x86_64")]
            KeyPoint::Vector(_) => unreachable!("a process uses one backend"),
        }
    }

    fn decompress_points(self, encodings: &[[u8; 32]]) -> Vec<Option<EdwardsPoint>> {
        encodings.iter().map(|encoding| CompressedEdwardsY(*encoding).decompress()).collect()
    }

    fn hash_challenges(self, inputs: &[[[u8; 32]; 3]]) -> Vec<[u8; 64]> {
        inputs.iter().map(|input| Sha512::digest(input.as_flattened()).into()).collect()
    }

    fn is_sum_small_order(self, terms: &[Term<'_, EdwardsPoint>]) -> bool {
        let scalars = terms.iter().map(|term| Scalar::from_bytes_mod_order(term.scalar));
        let points = terms.iter().map(|term| term.point);
        EdwardsPoint::vartime_multiscalar_mul(scalars, points).is_small_order()
    }

    fn check_each_equation(self, equations: &[Equation<'_, EdwardsPoint>]) -> Vec<bool> {
        let check_equation = |Equation { commitment, key_term, base_term }: &Equation<'_, _>| {
            let sum = EdwardsPoint::vartime_double_scalar_mul_basepoint(
                &Scalar::from_bytes_mod_order(key_term.scalar),
                key_term.point,
                &-Scalar::from_bytes_mod_order(base_term.scalar),
            );
            (sum + *commitment).is_small_order()
        };
        equations.iter().map(check_equation).collect()
    }
}
