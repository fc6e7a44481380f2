//! The lanes in one AVX-512 register. IFMA instructions multiply 52-bit integers.

#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::field::LIMB_COUNT;
use super::vector::{LANE_COUNT, Mask, Operator, Simd};
use crate::unroll::unroll;

type Vector = super::vector::Vector<Ifma>;
type Limbs = super::field::Limbs<Ifma>;

/// A value of this type proves that the CPU has AVX-512 F, DQ and IFMA.
#[derive(Clone, Copy)]
pub(crate) struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        is_supported.then_some(Self(()))
    }
}

impl Simd for Ifma {
    const NAME: &str = "avx512-ifma";

    type Register = __m512i;

    #[inline(never)]
    fn run<R>(self, function: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512dq,avx512ifma")]
        fn run_with_features<R>(function: impl FnOnce() -> R) -> R {
            function()
        }
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { run_with_features(function) }
    }

    #[inline(always)]
    fn apply_operator(operator: Operator, left: Vector, right: Vector) -> Vector {
        let (simd, left, right) = (left.simd, left.register, right.register);
        // SAFETY: `simd` proves that the CPU has the target features.
        let register = unsafe {
            match operator {
                Operator::Add => _mm512_add_epi64(left, right),
                Operator::Sub => _mm512_sub_epi64(left, right),
                Operator::BitAnd => _mm512_and_epi64(left, right),
                Operator::BitOr => _mm512_or_epi64(left, right),
                Operator::BitXor => _mm512_xor_epi64(left, right),
                Operator::Shl => _mm512_sllv_epi64(left, right),
                Operator::Shr => _mm512_srlv_epi64(left, right),
            }
        };
        Vector { register, simd }
    }

    #[inline(always)]
    fn add_small_product(sum: Vector, left: Vector, right: u64) -> Vector {
        sum.add_low_product(left, sum.simd.splat(right))
    }

    #[inline(always)]
    fn find_equal(vector: Vector, value: u64) -> Mask {
        // SAFETY: `vector` proves that the CPU has the target features.
        unsafe { _mm512_cmpeq_epu64_mask(vector.register, vector.simd.splat(value).register) }
    }

    #[inline(always)]
    fn find_negative(vector: Vector) -> Mask {
        // SAFETY: `vector` proves that the CPU has the target features.
        unsafe { _mm512_movepi64_mask(vector.register) }
    }

    #[inline(always)]
    fn blend(default: Vector, mask: Mask, selected: Vector) -> Vector {
        // SAFETY: `default` proves that the CPU has the target features.
        let register =
            unsafe { _mm512_mask_blend_epi64(mask, default.register, selected.register) };
        Vector { register, ..default }
    }

    #[inline(always)]
    fn permute(vector: Vector, indexes: Vector) -> Vector {
        // SAFETY: `vector` proves that the CPU has the target features.
        let register = unsafe { _mm512_permutexvar_epi64(indexes.register, vector.register) };
        Vector { register, ..vector }
    }

    #[inline(always)]
    fn transpose(rows: &[Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
        // SAFETY: `rows` proves that the CPU has the target features.
        unsafe {
            // Each step separates the even and the odd items of two neighboring rows: first lanes,
            // then twice pairs of lanes.
            let mut registers = unroll!(8, |index| {
                let (first, second) =
                    (rows[index % 4 * 2].register, rows[index % 4 * 2 + 1].register);
                if index < 4 {
                    _mm512_unpacklo_epi64(first, second)
                } else {
                    _mm512_unpackhi_epi64(first, second)
                }
            });
            for _ in 0..2 {
                registers = unroll!(8, |index| {
                    let (first, second) = (registers[index % 4 * 2], registers[index % 4 * 2 + 1]);
                    if index < 4 {
                        _mm512_shuffle_i64x2::<0x88>(first, second)
                    } else {
                        _mm512_shuffle_i64x2::<0xdd>(first, second)
                    }
                });
            }
            unroll!(8, |index| Vector { register: registers[index], simd: rows[0].simd })
        }
    }

    #[inline(always)]
    fn encode_operand(limb: Vector) -> Vector {
        limb
    }

    #[inline(always)]
    fn decode_operand(limb: Vector) -> Vector {
        limb
    }

    /// Each half of a limb product is below 2^52, and a high half counts twice in radix 2^51. In
    /// units of 2^52, the ten columns are therefore below 1, 4, 7, 10, 13, 14, 11, 8, 5 and 2.
    /// Limb `i` is column `i` plus 19 times column `i + 5`; the largest is 1 + 19 * 14 = 267.
    #[inline(always)]
    fn multiply(left: &Limbs, right: &Limbs) -> Limbs {
        unroll!(5, |index| fold_columns(
            multiply_column(left, right, index + LIMB_COUNT),
            multiply_column(left, right, index)
        ))
    }

    #[inline(always)]
    fn square(limbs: &Limbs) -> Limbs {
        // Partial columns, by the factor with which they count.
        let [mut once, mut twice, mut four_times] = [[limbs[0].simd.splat(0); 10]; 3];
        for i in 0..LIMB_COUNT {
            once[2 * i] = once[2 * i].add_low_product(limbs[i], limbs[i]);
            twice[2 * i + 1] = twice[2 * i + 1].add_high_product(limbs[i], limbs[i]);
        }
        for (i, j) in
            [(3, 4), (2, 4), (2, 3), (1, 4), (1, 3), (1, 2), (0, 4), (0, 3), (0, 2), (0, 1)]
        {
            twice[i + j] = twice[i + j].add_low_product(limbs[i], limbs[j]);
            four_times[i + j + 1] = four_times[i + j + 1].add_high_product(limbs[i], limbs[j]);
        }
        for index in 0..10 {
            once[index] = once[index] + (four_times[index] << 2) + (twice[index] << 1);
        }
        unroll!(5, |index| fold_columns(once[index + LIMB_COUNT], once[index]))
    }
}

impl Vector {
    /// Adds bits 0 to 51 of `left * right`. Bits above 51 of both factors are ignored.
    #[inline(always)]
    fn add_low_product(self, left: Self, right: Self) -> Self {
        // SAFETY: `self` proves that the CPU has the target features.
        let register =
            unsafe { _mm512_madd52lo_epu64(self.register, left.register, right.register) };
        Self { register, ..self }
    }

    /// Adds bits 52 to 103 of `left * right`. Bits above 51 of both factors are ignored.
    #[inline(always)]
    fn add_high_product(self, left: Self, right: Self) -> Self {
        // SAFETY: `self` proves that the CPU has the target features.
        let register =
            unsafe { _mm512_madd52hi_epu64(self.register, left.register, right.register) };
        Self { register, ..self }
    }
}

/// Returns one of the ten columns of `left * right`. A single accumulator avoids register spills.
#[inline(always)]
fn multiply_column(left: &Limbs, right: &Limbs, column: usize) -> Vector {
    let mut sum = left[0].simd.splat(0);
    for (index, limb) in left.iter().enumerate() {
        if let Some(factor) = right.get(column.wrapping_sub(index + 1)) {
            sum = sum.add_high_product(*limb, *factor);
        }
    }
    sum = sum << 1;
    for (index, limb) in left.iter().enumerate() {
        if let Some(factor) = right.get(column.wrapping_sub(index)) {
            sum = sum.add_low_product(*limb, *factor);
        }
    }
    sum
}

/// Merges two columns that are five limbs apart, with 2^255 = 19 (mod p).
#[inline(always)]
fn fold_columns(upper: Vector, lower: Vector) -> Vector {
    // SAFETY: `upper` proves that the CPU has the target features.
    let register = unsafe { _mm512_mullo_epi64(upper.register, upper.simd.splat(19).register) };
    Vector { register, ..upper } + lower
}
