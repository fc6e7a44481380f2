//! The vector backends: Ed25519 curve arithmetic and SHA-512 on eight 64-bit lanes.
//!
//! They handle only public data and run in variable time. From the bottom up: `vector` defines the
//! operations that `ifma` and `avx2` implement, `field` states the limb bounds, `point` and
//! `packed_point` hold the curve formulas, and `decompress`, `multiscalar`, `per_lane` and `sha512`
//! implement a backend's operations. Only `ifma` and `avx2` use `unsafe`, and neither uses pointers.

mod avx2;
mod buckets;
mod decompress;
mod digits;
mod field;
mod ifma;
mod multiscalar;
mod packed_point;
mod per_lane;
mod point;
mod sha512;
#[cfg(test)]
mod tests;
mod vector;

use std::sync::OnceLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;

pub(crate) use self::avx2::Avx2;
pub(crate) use self::ifma::Ifma;
pub(crate) use self::point::AffinePoint;
pub(crate) use self::sha512::ROUND_CONSTANTS as SHA512_ROUND_CONSTANTS;
use self::vector::{LANE_COUNT, Simd};
use crate::verify::{Backend, Equation, KeyPoint, Term};

impl<S: Simd> Backend for S {
    type Point = AffinePoint;

    fn get_name(self) -> &'static str {
        S::NAME
    }

    fn get_negated_base_point(self) -> &'static AffinePoint {
        static POINT: OnceLock<AffinePoint> = OnceLock::new();
        POINT.get_or_init(|| {
            self.decompress_points(&[(-ED25519_BASEPOINT_POINT).compress().0])[0]
                .expect("the base point is on the curve")
        })
    }

    fn wrap_key_point(point: AffinePoint) -> KeyPoint {
        KeyPoint::Vector(point)
    }

    fn unwrap_key_point(point: &KeyPoint) -> &AffinePoint {
        match point {
            KeyPoint::Vector(point) => point,
            KeyPoint::Portable(_) => unreachable!("a process uses one backend"),
        }
    }

    fn decompress_points(self, encodings: &[[u8; 32]]) -> Vec<Option<AffinePoint>> {
        decompress::decompress_points(self, encodings)
    }

    fn hash_challenges(self, inputs: &[[[u8; 32]; 3]]) -> Vec<[u8; 64]> {
        let mut digests = Vec::with_capacity(inputs.len());
        for chunk in inputs.chunks(LANE_COUNT) {
            digests.extend_from_slice(&sha512::hash_lanes(self, chunk)[..chunk.len()]);
        }
        digests
    }

    fn is_sum_small_order(self, terms: &[Term<'_, AffinePoint>]) -> bool {
        multiscalar::is_sum_small_order(self, terms)
    }

    fn check_each_equation(self, equations: &[Equation<'_, AffinePoint>]) -> Vec<bool> {
        let mut verdicts = Vec::with_capacity(equations.len());
        for chunk in equations.chunks(LANE_COUNT) {
            if let [Equation { commitment, key_term, base_term }] = *chunk {
                // One equation is faster when it is spread over all lanes.
                let commitment = Term { point: commitment, scalar: Scalar::ONE.to_bytes() };
                verdicts.push(self.is_sum_small_order(&[commitment, key_term, base_term]));
            } else {
                let mask = per_lane::find_valid_equations(self, chunk);
                verdicts.extend((0..chunk.len()).map(|lane| mask >> lane & 1 == 1));
            }
        }
        verdicts
    }
}
