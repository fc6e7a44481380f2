//! The lanes in two AVX2 registers. Limbs are multiplied exactly as `f64` values.
//!
//! For integers `a` and `b` whose product is below 2^103 - 2^51, write `a b = 2^51 q + r`, where
//! `q` is the quotient rounded to nearest, so that `|r| <= 2^50`. Two fused multiply-adds give both:
//!
//! | Value | Expression | Equals | Range | Unit in the last place |
//! |---|---|---|---|---|
//! | `high` | `a b + HIGH_OFFSET`, rounded | `HIGH_OFFSET + 2^51 q` | 2^103 to 2^104 | 2^51 |
//! | `low` | `a b + (HIGH_OFFSET + LOW_OFFSET - high)`, exact | `LOW_OFFSET + r` | 2^52 to 2^53 | 1 |
//!
//! Neither value leaves the exponent of its offset, so their bits as integers exceed those of the
//! offsets by `q` and `r`. The bits are summed with wrapping additions, and one constant per limb
//! removes the offsets. Rust requires the default rounding mode, to nearest.

#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::field::{FIELD_BOUND, LIMB_COUNT, PRIME_LIMBS};
use super::vector::{LANE_COUNT, Mask, Operator, Simd};
use crate::unroll::unroll;

type Vector = super::vector::Vector<Avx2>;
type Limbs = super::field::Limbs<Avx2>;

const HIGH_OFFSET: f64 = (1u128 << 103) as f64;
const LOW_OFFSET: f64 = (3u64 << 51) as f64;
/// The fraction bits of this plus an integer below 2^52 are that integer.
const CONVERSION_OFFSET: f64 = (1u64 << 52) as f64;
const _: () = assert!((FIELD_BOUND as u128).pow(2) < (1 << 103) - (1 << 51));

/// For each limb of a product, 64 p minus the offsets in its sum.
///
/// The weights (1 or 19) of a limb's remainders sum to at most 77, and those of its quotients to at
/// most 95. With 64 p, whose limbs are about 128 * 2^50, it lies between 2^55 and 100 * 2^52.
const CORRECTIONS: [u64; LIMB_COUNT] = {
    let mut corrections = unroll!(5, |index| 64 * PRIME_LIMBS[index]);
    let mut index = 0;
    while index < 2 * LIMB_COUNT * LIMB_COUNT {
        let (product_index, part) = (index / 2, index % 2);
        let column = product_index / LIMB_COUNT + product_index % LIMB_COUNT + part;
        let weight = if column < LIMB_COUNT { 1 } else { 19 };
        let offset = [LOW_OFFSET, HIGH_OFFSET][part].to_bits().wrapping_mul(weight);
        corrections[column % LIMB_COUNT] = corrections[column % LIMB_COUNT].wrapping_sub(offset);
        index += 1;
    }
    corrections
};

/// A value of this type proves that the CPU has AVX2 and FMA.
#[derive(Clone, Copy)]
pub(crate) struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Self(()))
    }
}

/// Builds a vector from `$body`, an expression of intrinsics, for lanes 0 to 3 and lanes 4 to 7.
macro_rules! map_halves {
    ($simd:expr, |$half:ident| $body:expr) => {{
        let simd: Avx2 = $simd;
        // SAFETY: `simd` proves that the CPU has the target features.
        let register = unsafe { unroll!(2, |$half| $body) };
        Vector { register, simd }
    }};
}

impl Simd for Avx2 {
    const NAME: &str = "avx2";

    type Register = [__m256i; 2];

    #[inline(never)]
    fn run<R>(self, function: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2,fma")]
        fn run_with_features<R>(function: impl FnOnce() -> R) -> R {
            function()
        }
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { run_with_features(function) }
    }

    #[inline(always)]
    fn apply_operator(operator: Operator, left: Vector, right: Vector) -> Vector {
        map_halves!(left.simd, |half| {
            let (left, right) = (left.register[half], right.register[half]);
            match operator {
                Operator::Add => _mm256_add_epi64(left, right),
                Operator::Sub => _mm256_sub_epi64(left, right),
                Operator::BitAnd => _mm256_and_si256(left, right),
                Operator::BitOr => _mm256_or_si256(left, right),
                Operator::BitXor => _mm256_xor_si256(left, right),
                Operator::Shl => _mm256_sllv_epi64(left, right),
                Operator::Shr => _mm256_srlv_epi64(left, right),
            }
        })
    }

    #[inline(always)]
    fn add_small_product(sum: Vector, left: Vector, right: u64) -> Vector {
        let right = sum.simd.splat(right);
        sum + map_halves!(sum.simd, |half| {
            _mm256_mul_epu32(left.register[half], right.register[half])
        })
    }

    #[inline(always)]
    fn find_equal(vector: Vector, value: u64) -> Mask {
        Self::find_negative(map_halves!(vector.simd, |half| {
            _mm256_cmpeq_epi64(vector.register[half], _mm256_set1_epi64x(value as i64))
        }))
    }

    #[inline(always)]
    fn find_negative(vector: Vector) -> Mask {
        let [lower, upper]: [__m256d; 2] = bytemuck::must_cast(vector.register);
        // SAFETY: `vector` proves that the CPU has the target features.
        unsafe { (_mm256_movemask_pd(lower) | _mm256_movemask_pd(upper) << 4) as Mask }
    }

    #[inline(always)]
    fn blend(default: Vector, mask: Mask, selected: Vector) -> Vector {
        let shifts = default.simd.load_lanes([63, 62, 61, 60, 59, 58, 57, 56]);
        blend_by_sign(default, default.simd.splat(mask.into()) << shifts, selected)
    }

    #[inline(always)]
    fn permute(vector: Vector, indexes: Vector) -> Vector {
        // The instruction permutes the eight 32-bit words of one register.
        let low_words = (indexes & 3) << 1;
        let words = (low_words | (low_words + 1) << 32).register;
        let (simd, [lower, upper]) = (vector.simd, vector.register);
        let lower = map_halves!(simd, |half| _mm256_permutevar8x32_epi32(lower, words[half]));
        let upper = map_halves!(simd, |half| _mm256_permutevar8x32_epi32(upper, words[half]));
        blend_by_sign(lower, indexes << 61, upper)
    }

    #[inline(always)]
    fn transpose(rows: &[Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
        unroll!(8, |column| select_column(rows, column))
    }

    #[inline(always)]
    fn encode_operand(limb: Vector) -> Vector {
        add_float(limb | CONVERSION_OFFSET.to_bits(), -CONVERSION_OFFSET)
    }

    #[inline(always)]
    fn decode_operand(limb: Vector) -> Vector {
        add_float(limb, CONVERSION_OFFSET) - CONVERSION_OFFSET.to_bits()
    }

    #[inline(always)]
    fn multiply(left: &Limbs, right: &Limbs) -> Limbs {
        multiply_limbs::<false>(left, right)
    }

    #[inline(always)]
    fn square(limbs: &Limbs) -> Limbs {
        multiply_limbs::<true>(limbs, limbs)
    }

    #[inline(always)]
    fn multiply_four_lanes(left: &Limbs, right: &Limbs) -> Limbs {
        let lower = multiply_half::<false>(left, right, 0);
        join_halves(left[0].simd, [lower, lower])
    }

    #[inline(always)]
    fn square_four_lanes(limbs: &Limbs) -> Limbs {
        let lower = multiply_half::<true>(limbs, limbs, 0);
        join_halves(limbs[0].simd, [lower, lower])
    }
}

/// Takes from `selected` the lanes in which `selectors` has the highest bit set.
#[inline(always)]
fn blend_by_sign(default: Vector, selectors: Vector, selected: Vector) -> Vector {
    map_halves!(default.simd, |half| _mm256_castpd_si256(_mm256_blendv_pd(
        _mm256_castsi256_pd(default.register[half]),
        _mm256_castsi256_pd(selected.register[half]),
        _mm256_castsi256_pd(selectors.register[half]),
    )))
}

/// Adds `value` to each lane as an `f64`.
#[inline(always)]
fn add_float(vector: Vector, value: f64) -> Vector {
    map_halves!(vector.simd, |half| {
        let lanes = _mm256_castsi256_pd(vector.register[half]);
        _mm256_castpd_si256(_mm256_add_pd(lanes, _mm256_set1_pd(value)))
    })
}

/// Returns lane `column` of each row.
#[inline(always)]
fn select_column(rows: &[Vector; LANE_COUNT], column: usize) -> Vector {
    map_halves!(rows[0].simd, |half| {
        let get_row = |index: usize| rows[4 * half + index].register[column / 4];
        let (first, second, third, fourth) = (get_row(0), get_row(1), get_row(2), get_row(3));
        let (upper_rows, lower_rows) = match column % 2 {
            0 => (_mm256_unpacklo_epi64(first, second), _mm256_unpacklo_epi64(third, fourth)),
            _ => (_mm256_unpackhi_epi64(first, second), _mm256_unpackhi_epi64(third, fourth)),
        };
        match column / 2 % 2 {
            0 => _mm256_permute2x128_si256::<0x20>(upper_rows, lower_rows),
            _ => _mm256_permute2x128_si256::<0x31>(upper_rows, lower_rows),
        }
    })
}

/// Multiplies four lanes at a time, because their operands already fill the 16 registers.
#[inline(always)]
fn multiply_limbs<const IS_SQUARE: bool>(left: &Limbs, right: &Limbs) -> Limbs {
    left[0].simd.run(
        #[inline(always)]
        move || {
            join_halves(
                left[0].simd,
                unroll!(2, |half| multiply_half::<IS_SQUARE>(left, right, half)),
            )
        },
    )
}

#[inline(always)]
fn join_halves(simd: Avx2, [lower, upper]: [[__m256i; LIMB_COUNT]; 2]) -> Limbs {
    unroll!(5, |index| Vector { register: [lower[index], upper[index]], simd })
}

#[inline(always)]
fn multiply_half<const IS_SQUARE: bool>(
    left: &Limbs,
    right: &Limbs,
    half: usize,
) -> [__m256i; LIMB_COUNT] {
    // Item `i` has the sums of `low` and `high` over the limb products whose indexes add up to `i`.
    let sums = unroll!(10, |index_sum| sum_products::<IS_SQUARE>(left, right, half, index_sum));
    // SAFETY: `left` proves that the CPU has the target features.
    unsafe {
        unroll!(5, |index| {
            let lower = _mm256_add_epi64(sums[index].0, sums[(index + 9) % 10].1);
            let upper = _mm256_add_epi64(sums[index + 5].0, sums[index + 4].1);
            // 2^255 = 19 (mod p).
            let twice = pin_value(_mm256_add_epi64(upper, upper));
            let eighteen_times = _mm256_add_epi64(twice, pin_value(_mm256_slli_epi64::<4>(upper)));
            let corrected = _mm256_add_epi64(lower, _mm256_set1_epi64x(CORRECTIONS[index] as i64));
            _mm256_add_epi64(_mm256_add_epi64(corrected, upper), eighteen_times)
        })
    }
}

/// Sums the bits of `low` and of `high` over the products `left[i] * right[index_sum - i]`.
#[inline(always)]
fn sum_products<const IS_SQUARE: bool>(
    left: &Limbs,
    right: &Limbs,
    half: usize,
    index_sum: usize,
) -> (__m256i, __m256i) {
    // SAFETY: `left` proves that the CPU has the target features.
    unsafe {
        let (mut low_sum, mut high_sum) = (_mm256_setzero_si256(), _mm256_setzero_si256());
        let _ = unroll!(5, |index| {
            if IS_SQUARE && index == index_sum.div_ceil(2) {
                // Each product so far also occurs with its factors exchanged.
                low_sum = _mm256_add_epi64(low_sum, low_sum);
                high_sum = _mm256_add_epi64(high_sum, high_sum);
            }
            if let Some(factor) = right.get(index_sum.wrapping_sub(index))
                && !(IS_SQUARE && 2 * index > index_sum)
            {
                let a = _mm256_castsi256_pd(left[index].register[half]);
                let b = _mm256_castsi256_pd(factor.register[half]);
                let high = _mm256_fmadd_pd(a, b, _mm256_set1_pd(HIGH_OFFSET));
                let offset = _mm256_sub_pd(_mm256_set1_pd(HIGH_OFFSET + LOW_OFFSET), high);
                let low = _mm256_fmadd_pd(a, b, offset);
                low_sum = pin_value(_mm256_add_epi64(low_sum, _mm256_castpd_si256(low)));
                high_sum = pin_value(_mm256_add_epi64(high_sum, _mm256_castpd_si256(high)));
            }
        });
        (low_sum, high_sum)
    }
}

/// Returns `value`. Without this barrier, the compiler postpones all additions and spills every
/// limb product to the stack.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn pin_value(mut value: __m256i) -> __m256i {
    // SAFETY: the block holds no instruction.
    unsafe {
        std::arch::asm!("/* {0} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags))
    };
    value
}
