//! Each vector backend that the CPU supports, against `num-bigint`, `curve25519-dalek` and `sha2`.

use std::array::from_fn;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;
use rand::prelude::*;
use sha2::{Digest, Sha512};

use super::digits::Layout;
use super::field::{Elements, FIELD_BOUND, Field, PRODUCT_BOUND, Product, combine};
use super::multiscalar::{sum_with_buckets, sum_with_tables};
use super::vector::{LANE_COUNT, Simd, Vector};
use super::{AffinePoint, Avx2, Ifma};
use crate::verify::{Backend, Term};

macro_rules! kernel_test {
    ($name:ident, |$simd:pat_param, $rng:pat_param| $body:block) => {
        #[test]
        fn $name() {
            fn run_test<S: Simd>(simd: Option<S>, $rng: &mut StdRng) {
                let Some($simd) = simd else { return eprintln!("skipped backend {}", S::NAME) };
                println!("backend {}", S::NAME);
                $body
            }
            run_test(Ifma::detect(), &mut StdRng::seed_from_u64(1));
            run_test(Avx2::detect(), &mut StdRng::seed_from_u64(1));
        }
    };
}

fn get_prime() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

/// Lane 0 has every limb at its maximum. The other lanes mix boundary and random limbs.
fn generate_limbs<S: Simd>(simd: S, bound: u64, rng: &mut StdRng) -> [Vector<S>; 5] {
    // Products of 2^25 or 2^50 with odd numbers are ties for the rounding of the AVX2 backend.
    let small = [0, 1, 3, 1 << 25, (1 << 50) - 1, 1 << 50, (1 << 50) + 1];
    let large = [(1 << 51) - 19, (1 << 51) - 1, 1 << 51, bound - (1 << 26), bound - 1];
    let boundaries = [small.as_slice(), &large].concat();
    from_fn(|_| {
        simd.load_lanes(from_fn(|lane| match lane {
            0 => bound - 1,
            1..4 => *boundaries.choose(rng).unwrap(),
            4 => rng.random_range(bound - (1 << 40)..bound),
            5 => rng.random_range(1 << 25..(1 << 25) + (1 << 20)),
            _ => rng.random_range(0..bound),
        }))
    })
}

fn generate_field<S: Simd>(simd: S, rng: &mut StdRng) -> Field<S> {
    Elements(generate_limbs(simd, FIELD_BOUND, rng).map(S::encode_operand))
}

fn to_integer<S: Simd>(limbs: &[Vector<S>], limb_bits: usize, lane: usize) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |sum, limb| (sum << limb_bits) + limb.as_lanes()[lane])
}

fn assert_elements<S: Simd>(actual: Product<S>, bound: u64, expected: impl Fn(usize) -> BigUint) {
    assert!(actual.0.iter().flat_map(Vector::as_lanes).all(|limb| *limb < bound));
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
fn product_bound_is_the_largest_possible_ifma_limb() {
    let mut limb_bounds = [0; 5];
    for (left, right) in (0..25).map(|index| (index / 5, index % 5)) {
        for (column, weight) in [(left + right, 1), (left + right + 1, 2)] {
            limb_bounds[column % 5] += (1 << 52) * weight * if column < 5 { 1 } else { 19 };
        }
    }
    assert_eq!(limb_bounds.into_iter().max(), Some(PRODUCT_BOUND));
}

kernel_test!(products_are_exact_and_within_bounds, |simd, rng| {
    for _ in 0..5000 {
        let [left, right] = from_fn(|_| generate_field(simd, rng));
        let get_value = |field: &Field<S>, lane| to_integer(&field.widen().0, 51, lane);
        assert_elements(left.multiply(&right), PRODUCT_BOUND, |lane| {
            get_value(&left, lane) * get_value(&right, lane)
        });
        assert_elements(left.square(), PRODUCT_BOUND, |lane| get_value(&left, lane).pow(2));
    }
});

kernel_test!(the_largest_combinations_are_exact_and_within_bounds, |simd, rng| {
    let zero = Field::from_integer(simd, 0).widen();
    for _ in 0..5000 {
        let product = Elements(generate_limbs(simd, PRODUCT_BOUND, rng));
        let get_value = |lane| to_integer(&product.0, 51, lane);
        let (sum, difference) = (combine([&product; 11], [&zero]), combine([&zero], [&product; 3]));
        assert_elements(sum.widen(), FIELD_BOUND, |lane| get_value(lane) * 11u8);
        assert_elements(difference.widen(), FIELD_BOUND, |lane| {
            (get_prime() << 20) - get_value(lane) * 3u8
        });
    }
});

kernel_test!(words_are_canonical, |simd, rng| {
    let mut inputs: Vec<_> = (0..5000).map(|_| generate_field(simd, rng)).collect();
    let low_words = u64::MAX - 40..=u64::MAX;
    inputs.extend(low_words.map(|word| Field::splat(simd, [word, u64::MAX, u64::MAX, u64::MAX])));
    for input in inputs {
        let get_value = |lane| to_integer(&input.widen().0, 51, lane);
        for lane in 0..LANE_COUNT {
            assert_eq!(to_integer(&input.to_words(), 64, lane), get_value(lane) % get_prime());
        }
        assert_elements(Field::from_words(&input.to_words()).widen(), FIELD_BOUND, get_value);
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
        let (mut operands, mut expected) = (Vec::new(), EdwardsPoint::default());
        for _ in 0..term_count {
            let [logarithm, scalar] = from_fn(|_| match rng.random() {
                true => Scalar::from_bytes_mod_order(rng.random()),
                false => *boundary_scalars.choose(rng).unwrap(),
            });
            let point = EdwardsPoint::mul_base(&logarithm) + EIGHT_TORSION.choose(rng).unwrap();
            expected += point * scalar;
            operands.push((to_affine(point), scalar.to_bytes()));
        }
        let terms: Vec<_> =
            operands.iter().map(|(point, scalar)| Term { point, scalar: *scalar }).collect();
        let [x, y] =
            from_fn(|index| Field::splat(backend, to_affine(expected).0.as_chunks().0[index]));
        for sum in [
            sum_with_tables(backend, &terms),
            sum_with_buckets(backend, &terms, [&Layout::MEDIUM, &Layout::NARROW]),
            sum_with_buckets(backend, &terms, [&Layout::WIDE, &Layout::MEDIUM]),
            sum_with_buckets(backend, &terms, [&Layout::NARROW, &Layout::WIDE]),
        ] {
            let sum = sum.unpack();
            let z = sum.z.reduce();
            assert_eq!(z.find_zero(), 0);
            assert_eq!(
                combine([&sum.x], [&x.multiply(&z)]).find_zero(),
                0xff,
                "{term_count} terms"
            );
            assert_eq!(
                combine([&sum.y], [&y.multiply(&z)]).find_zero(),
                0xff,
                "{term_count} terms"
            );
        }
    }
});
