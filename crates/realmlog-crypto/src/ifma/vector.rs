//! Eight 64-bit lanes: a safe wrapper around the AVX-512 intrinsics. It uses no pointers.
//!
//! Every function that creates a `Vector` without taking one has a `target_feature` attribute, so
//! a `Vector` exists only on a CPU with those features. The other functions rely on this invariant
//! instead of the attribute, which Rust allows neither on operators nor with `inline(always)`.

#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::{Add, BitAnd, BitOr, BitXor, Mul, Shl, Shr, Sub};

pub const LANE_COUNT: usize = 8;

/// One bit per lane; bit 0 is lane 0.
pub type Mask = u8;

/// Eight `u64` values. Arithmetic operators wrap.
#[derive(Clone, Copy)]
pub struct Vector(__m512i);

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $intrinsic:ident) => {
        impl $operator for Vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                // SAFETY: `self` proves that the CPU has the target features.
                Self(unsafe { $intrinsic(self.0, other.0) })
            }
        }

        impl $operator<u64> for Vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: u64) -> Self {
                self.$method(self.with_all_lanes(other))
            }
        }
    };
}

implement_operator!(Add, add, _mm512_add_epi64);
implement_operator!(Sub, sub, _mm512_sub_epi64);
implement_operator!(Mul, mul, _mm512_mullo_epi64);
implement_operator!(BitAnd, bitand, _mm512_and_epi64);
implement_operator!(BitOr, bitor, _mm512_or_epi64);
implement_operator!(BitXor, bitxor, _mm512_xor_epi64);
implement_operator!(Shl, shl, _mm512_sllv_epi64);
implement_operator!(Shr, shr, _mm512_srlv_epi64);

impl Vector {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn splat(value: u64) -> Self {
        Self::from_lanes([value; LANE_COUNT])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_lanes(lanes: [u64; LANE_COUNT]) -> Self {
        // SAFETY: both types have 64 bytes, and every bit pattern is valid for both.
        Self(unsafe { transmute::<[u64; LANE_COUNT], __m512i>(lanes) })
    }

    #[inline(always)]
    pub fn to_lanes(self) -> [u64; LANE_COUNT] {
        // SAFETY: both types have 64 bytes, and every bit pattern is valid for both.
        unsafe { transmute::<__m512i, [u64; LANE_COUNT]>(self.0) }
    }

    /// Like `splat`, with `self` serving only as the proof of CPU support.
    #[inline(always)]
    pub fn with_all_lanes(self, value: u64) -> Self {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { Self::splat(value) }
    }

    /// Adds bits 0 to 51 of `left * right`. Bits above 51 of both factors are ignored.
    #[inline(always)]
    pub fn add_low_product(self, left: Self, right: Self) -> Self {
        // SAFETY: `self` proves that the CPU has the target features.
        Self(unsafe { _mm512_madd52lo_epu64(self.0, left.0, right.0) })
    }

    /// Adds bits 52 to 103 of `left * right`. Bits above 51 of both factors are ignored.
    #[inline(always)]
    pub fn add_high_product(self, left: Self, right: Self) -> Self {
        // SAFETY: `self` proves that the CPU has the target features.
        Self(unsafe { _mm512_madd52hi_epu64(self.0, left.0, right.0) })
    }

    /// Returns the lanes that equal `value`.
    #[inline(always)]
    pub fn find_equal(self, value: u64) -> Mask {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { _mm512_cmpeq_epu64_mask(self.0, self.with_all_lanes(value).0) }
    }

    /// Interprets the lanes as `i64`. Returns their absolute values and the negative lanes.
    #[inline(always)]
    pub fn split_sign(self) -> (Self, Mask) {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { (Self(_mm512_abs_epi64(self.0)), _mm512_movepi64_mask(self.0)) }
    }

    /// Takes the lanes in `mask` from `other` and the remaining lanes from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        // SAFETY: `self` proves that the CPU has the target features.
        Self(unsafe { _mm512_mask_blend_epi64(mask, self.0, other.0) })
    }

    /// Returns the vector whose lane `i` is lane `indexes[i] % 8` of `self`.
    #[inline(always)]
    pub fn permute(self, indexes: Self) -> Self {
        // SAFETY: `self` proves that the CPU has the target features.
        Self(unsafe { _mm512_permutexvar_epi64(indexes.0, self.0) })
    }

    /// Like `permute`, with indexes 8 to 15 selecting the lanes of `other`.
    #[inline(always)]
    fn permute_pair(self, other: Self, indexes: [u64; LANE_COUNT]) -> Self {
        // SAFETY: `self` proves that the CPU has the target features.
        Self(unsafe { _mm512_permutex2var_epi64(self.0, Self::from_lanes(indexes).0, other.0) })
    }
}

/// Transposes an 8 by 8 matrix with three perfect shuffles.
#[inline(always)]
pub fn transpose(mut rows: [Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
    for _ in 0..3 {
        let input = rows;
        for index in 0..4 {
            let (first, second) = (input[index], input[index + 4]);
            rows[2 * index] = first.permute_pair(second, [0, 8, 1, 9, 2, 10, 3, 11]);
            rows[2 * index + 1] = first.permute_pair(second, [4, 12, 5, 13, 6, 14, 7, 15]);
        }
    }
    rows
}

/// Returns the vector whose lane `i` is `get_word(&items[i])`. Unused lanes repeat the last item.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn gather_lanes<T>(items: &[T], get_word: impl Fn(&T) -> u64) -> Vector {
    let mut lanes = [0; LANE_COUNT];
    for (index, lane) in lanes.iter_mut().enumerate() {
        *lane = get_word(&items[index.min(items.len() - 1)]);
    }
    Vector::from_lanes(lanes)
}
