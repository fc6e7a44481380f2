//! The kernel against `num-bigint`, `curve25519-dalek` and `sha2`. Skipped on CPUs without IFMA.

#![allow(unsafe_code)]

use std::array::from_fn;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;
use rand::prelude::*;
use sha2::{Digest, Sha512};

use super::field::{Elements, Field, PRODUCT_BOUND, Product, combine};
use super::multiscalar::{sum_with_buckets, sum_with_tables};
use super::vector::{LANE_COUNT, Vector};
use super::{AffinePoint, Ifma};
use crate::verify::{Backend, Term};

const FIELD_BOUND: u64 = 1 << 52;

macro_rules! kernel_test {
    ($name:ident, |$backend:pat_param, $rng:pat_param| $body:block) => {
        #[test]
        fn $name() {
            #[target_feature(enable = "avx512dq,avx512ifma")]
            fn run_test($backend: Ifma, $rng: &mut StdRng) $body

            match Ifma::detect() {
                // SAFETY: `backend` proves that the CPU has the target features.
                Some(backend) => unsafe { run_test(backend, &mut StdRng::seed_from_u64(1)) },
                None => eprintln!("skipped: the CPU has no AVX-512 IFMA"),
            }
        }
    };
}

fn get_prime() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

/// Lane 0 has every limb at its maximum. The other lanes mix boundary and random limbs.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn generate_elements<const IS_REDUCED: bool>(rng: &mut StdRng) -> Elements<IS_REDUCED> {
    let bound = if IS_REDUCED { FIELD_BOUND } else { PRODUCT_BOUND };
    let boundaries = [0, 1, (1 << 51) - 19, (1 << 51) - 1, 1 << 51, bound - (1 << 26), bound - 1];
    Elements(from_fn(|_| {
        Vector::from_lanes(from_fn(|lane| match lane {
            0 => bound - 1,
            1..4 => *boundaries.choose(rng).unwrap(),
            4 => rng.random_range(bound - (1 << 40)..bound),
            _ => rng.random_range(0..bound),
        }))
    }))
}

fn to_integer(limbs: &[Vector], limb_bits: usize, lane: usize) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |sum, limb| (sum << limb_bits) + limb.to_lanes()[lane])
}

fn assert_elements<const IS_REDUCED: bool>(
    actual: Elements<IS_REDUCED>,
    expected: impl Fn(usize) -> BigUint,
) {
    let bound = if IS_REDUCED { FIELD_BOUND } else { PRODUCT_BOUND };
    assert!(actual.0.iter().flat_map(|limb| limb.to_lanes()).all(|limb| limb < bound));
    for lane in 0..LANE_COUNT {
        assert_eq!(to_integer(&actual.0, 51, lane) % get_prime(), expected(lane) % get_prime());
    }
}

fn compress(point: AffinePoint) -> CompressedEdwardsY {
    let mut bytes: [u8; 32] = from_fn(|index| point.0[4 + index / 8].to_le_bytes()[index % 8]);
    bytes[31] |= (point.0[0] as u8) << 7;
    CompressedEdwardsY(bytes)
}

#[test]
fn product_bound_is_the_largest_possible_limb() {
    let mut limb_bounds = [0; 5];
    for (left, right) in (0..25).map(|index| (index / 5, index % 5)) {
        for (column, weight) in [(left + right, 1), (left + right + 1, 2)] {
            limb_bounds[column % 5] += FIELD_BOUND * weight * if column < 5 { 1 } else { 19 };
        }
    }
    assert_eq!(limb_bounds.into_iter().max(), Some(PRODUCT_BOUND));
}

kernel_test!(products_are_exact_and_within_bounds, |_, rng| {
    for _ in 0..5000 {
        let [left, right]: [Field; 2] = from_fn(|_| generate_elements(rng));
        assert_elements(left * right, |lane| {
            to_integer(&left.0, 51, lane) * to_integer(&right.0, 51, lane)
        });
        assert_eq!(left.square().0.map(Vector::to_lanes), (left * left).0.map(Vector::to_lanes));
    }
});

kernel_test!(the_largest_combinations_are_exact_and_within_bounds, |_, rng| {
    let zero = Field::from_integer(0).widen();
    for _ in 0..5000 {
        let product: Product = generate_elements(rng);
        let get_value = |lane| to_integer(&product.0, 51, lane);
        assert_elements(combine([product; 11], [zero]), |lane| get_value(lane) * 11u8);
        assert_elements(combine([zero], [product; 3]), |lane| {
            (get_prime() << 20) - get_value(lane) * 3u8
        });
    }
});

kernel_test!(words_are_canonical, |_, rng| {
    let mut inputs: Vec<Field> = (0..5000).map(|_| generate_elements(rng)).collect();
    for low_word in u64::MAX - 40..=u64::MAX {
        let near_prime = Field::splat([low_word, u64::MAX, u64::MAX, u64::MAX]);
        inputs.extend([near_prime, Elements(near_prime.0.map(|limb| limb + limb))]);
    }
    for input in inputs {
        for lane in 0..LANE_COUNT {
            assert_eq!(
                to_integer(&input.to_words(), 64, lane),
                to_integer(&input.0, 51, lane) % get_prime()
            );
        }
        assert_elements(Field::from_words(input.to_words()), |lane| to_integer(&input.0, 51, lane));
    }
});

kernel_test!(sha512_matches_the_library, |backend, rng| {
    let inputs: Vec<[[u8; 32]; 3]> = (0..1003).map(|_| rng.random()).collect();
    let expected: Vec<[u8; 64]> =
        inputs.iter().map(|input| Sha512::digest(input.as_flattened()).into()).collect();
    assert_eq!(backend.hash_challenges(&inputs), expected);
});

kernel_test!(decompression_matches_dalek, |backend, rng| {
    let mut encodings: Vec<[u8; 32]> = (0..5000).map(|_| rng.random()).collect();
    for (filler, last_byte) in [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)] {
        for first_byte in 0..=u8::MAX {
            let mut encoding = [filler; 32];
            (encoding[0], encoding[31]) = (first_byte, last_byte);
            encodings.push(encoding);
        }
    }
    let expected: Vec<_> = encodings
        .iter()
        .map(|encoding| CompressedEdwardsY(*encoding).decompress().map(|point| point.compress()))
        .collect();
    for length in [1, 8, 9, 23, 32, 77] {
        let points = encodings.chunks(length).flat_map(|chunk| backend.decompress_points(chunk));
        assert!(
            points.map(|point| point.map(compress)).eq(expected.iter().copied()),
            "length {length}"
        );
    }
});

kernel_test!(multiscalar_methods_match_dalek, |backend, rng| {
    let to_affine =
        |point: EdwardsPoint| backend.decompress_points(&[point.compress().0])[0].unwrap();
    let mut boundary_scalars = vec![Scalar::ZERO, Scalar::ONE, -Scalar::ONE, u128::MAX.into()];
    boundary_scalars.extend([0x77, 0x78, 0x7f, 0x80, 0x88, 0xff].map(|byte| {
        Scalar::from_bytes_mod_order(from_fn(|index| if index == 31 { 0x0f } else { byte }))
    }));
    for term_count in (0..60).chain([600]) {
        let (mut terms, mut expected) = (Vec::new(), EdwardsPoint::default());
        for _ in 0..term_count {
            let [logarithm, scalar] = from_fn(|_| match rng.random() {
                true => Scalar::from_bytes_mod_order(rng.random()),
                false => *boundary_scalars.choose(rng).unwrap(),
            });
            let point = EdwardsPoint::mul_base(&logarithm) + EIGHT_TORSION.choose(rng).unwrap();
            expected += point * scalar;
            terms.push(Term { point: to_affine(point), scalar });
        }
        let [x, y] = from_fn(|index| Field::splat(to_affine(expected).0.as_chunks().0[index]));
        for sum in
            [sum_with_tables(&terms), sum_with_buckets::<6>(&terms), sum_with_buckets::<8>(&terms)]
        {
            let sum = sum.unpack();
            let z = sum.z.reduce();
            assert_eq!(z.find_zero(), 0);
            assert_eq!(combine([sum.x], [x * z]).find_zero(), 0xff, "{term_count} terms");
            assert_eq!(combine([sum.y], [y * z]).find_zero(), 0xff, "{term_count} terms");
        }
    }
});
