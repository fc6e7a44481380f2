//! Arithmetic modulo p = 2^255 - 19 on eight elements at once, in five limbs of radix 2^51.
//!
//! The two types carry the limb bounds, so no formula that compiles can overflow:
//!
//! | Type | Limb bound | Produced by | Consumed by |
//! |---|---|---|---|
//! | `Field` | below 2^52, the IFMA operand width | `combine` | `*`, `square` |
//! | `Product` | below `PRODUCT_BOUND` | `*`, `square`, `Field::widen` | `combine` |

use std::ops::Mul;

use super::vector::{Mask, Vector};

pub const LIMB_COUNT: usize = 5;
const LIMB_BITS: u64 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const PRIME_LIMBS: [u64; LIMB_COUNT] = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// Each half of a limb product is below 2^52, and a high half counts twice in radix 2^51. In units
/// of 2^52, the ten columns of a product are therefore below 1, 4, 7, 10, 13, 14, 11, 8, 5 and 2.
/// Limb `i` is column `i` plus 19 times column `i + 5`; the largest is 1 + 19 * 14 = 267.
pub const PRODUCT_BOUND: u64 = 267 << 52;
/// `combine` adds 2^11 p before it subtracts, which keeps every limb non-negative.
const BIAS_SHIFT: u32 = 11;

/// Eight field elements. Use the aliases `Field` and `Product`.
#[derive(Clone, Copy)]
pub struct Elements<const IS_REDUCED: bool>(pub [Vector; LIMB_COUNT]);

/// Elements whose limbs are below 2^52.
pub type Field = Elements<true>;
/// Elements whose limbs are below `PRODUCT_BOUND`.
pub type Product = Elements<false>;

/// Evaluates `$body` for each limb index. Unlike a closure, it is always inlined and unrolled.
macro_rules! map_limbs {
    (|$index:ident| $body:expr) => {
        map_limbs!($index, $body, 0 1 2 3 4)
    };
    ($index:ident, $body:expr, $($value:literal)*) => {
        [$({
            let $index: usize = $value;
            $body
        }),*]
    };
}

impl<const IS_REDUCED: bool> Elements<IS_REDUCED> {
    /// Takes the lanes in `mask` from `other` and the remaining lanes from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        Self(map_limbs!(|index| self.0[index].blend(mask, other.0[index])))
    }

    /// Returns the elements whose lane `i` is lane `indexes[i] % 8` of `self`.
    #[inline(always)]
    pub fn permute(self, indexes: Vector) -> Self {
        Self(map_limbs!(|index| self.0[index].permute(indexes)))
    }

    /// Sets the lanes in `mask` to zero.
    #[inline(always)]
    pub fn clear_lanes(self, mask: Mask) -> Self {
        self.blend(mask, Self([self.0[0].with_all_lanes(0); LIMB_COUNT]))
    }
}

impl Field {
    /// Puts the value of four little-endian `words` in every lane.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn splat([first, second, third, fourth]: [u64; 4]) -> Self {
        Self::from_words([
            Vector::splat(first),
            Vector::splat(second),
            Vector::splat(third),
            Vector::splat(fourth),
        ])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_integer(value: u64) -> Self {
        Self::splat([value, 0, 0, 0])
    }

    /// Unpacks bits 0 to 254 of four little-endian `words`.
    #[inline(always)]
    pub fn from_words(words: [Vector; 4]) -> Self {
        Self([
            words[0] & LIMB_MASK,
            (words[0] >> 51 | words[1] << 13) & LIMB_MASK,
            (words[1] >> 38 | words[2] << 26) & LIMB_MASK,
            (words[2] >> 25 | words[3] << 39) & LIMB_MASK,
            (words[3] >> 12) & LIMB_MASK,
        ])
    }

    /// Returns the canonical value, below p, as four little-endian words.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_words(self) -> [Vector; 4] {
        // After `reduce` the value is below 2p, so the quotient by p is bit 255 of value + 19.
        let mut limbs = self.widen().reduce().0;
        let mut quotient = Vector::splat(19);
        for limb in limbs {
            quotient = (limb + quotient) >> LIMB_BITS;
        }
        // Subtracting p is adding 19 and dropping bit 255.
        let mut carry = quotient * 19;
        for limb in &mut limbs {
            let sum = *limb + carry;
            (*limb, carry) = (sum & LIMB_MASK, sum >> LIMB_BITS);
        }
        [
            limbs[0] | limbs[1] << 51,
            limbs[1] >> 13 | limbs[2] << 38,
            limbs[2] >> 26 | limbs[3] << 25,
            limbs[3] >> 39 | limbs[4] << 12,
        ]
    }

    /// Returns the lanes that are zero modulo p.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_zero(self) -> Mask {
        let words = self.to_words();
        (words[0] | words[1] | words[2] | words[3]).find_equal(0)
    }

    #[inline(always)]
    pub fn widen(self) -> Product {
        Elements(self.0)
    }

    /// Returns the same limbs as `self * self`, with 30 IFMA instructions instead of 50.
    #[inline(always)]
    pub fn square(self) -> Product {
        let limbs = self.0;
        // Partial columns, by the factor with which they count.
        let [mut once, mut twice, mut four_times] = [[limbs[0].with_all_lanes(0); 10]; 3];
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
        Elements(map_limbs!(|index| fold_columns(once[index + LIMB_COUNT], once[index])))
    }
}

impl Mul for Field {
    type Output = Product;

    #[inline(always)]
    fn mul(self, other: Self) -> Product {
        Elements(map_limbs!(|index| fold_columns(
            multiply_column(&self, &other, index + LIMB_COUNT),
            multiply_column(&self, &other, index)
        )))
    }
}

impl Product {
    #[inline(always)]
    pub fn reduce(self) -> Field {
        combine([self], [])
    }
}

/// Returns one of the ten columns of `left * right`. A single accumulator avoids register spills.
#[inline(always)]
fn multiply_column(left: &Field, right: &Field, column: usize) -> Vector {
    let mut sum = left.0[0].with_all_lanes(0);
    for index in 0..LIMB_COUNT {
        if let Some(factor) = right.0.get(column.wrapping_sub(index + 1)) {
            sum = sum.add_high_product(left.0[index], *factor);
        }
    }
    sum = sum << 1;
    for index in 0..LIMB_COUNT {
        if let Some(factor) = right.0.get(column.wrapping_sub(index)) {
            sum = sum.add_low_product(left.0[index], *factor);
        }
    }
    sum
}

/// Merges two columns that are five limbs apart, with 2^255 = 19 (mod p).
#[inline(always)]
fn fold_columns(upper: Vector, lower: Vector) -> Vector {
    upper * 19 + lower
}

/// Returns the sum of `added` minus the sum of `subtracted`.
///
/// The compile-time assertions show that no limb leaves the `u64` range. Each carry is then below
/// 2^13, so each result limb is below 2^51 + 19 * 2^13.
#[inline(always)]
pub fn combine<const ADDED: usize, const SUBTRACTED: usize>(
    added: [Product; ADDED],
    subtracted: [Product; SUBTRACTED],
) -> Field {
    const {
        assert!(SUBTRACTED as u64 * PRODUCT_BOUND <= PRIME_LIMBS[0] << BIAS_SHIFT);
        assert!(ADDED as u64 * PRODUCT_BOUND <= u64::MAX - (LIMB_MASK << BIAS_SHIFT));
    }
    let sums = map_limbs!(|index| {
        let bias = if SUBTRACTED == 0 { 0 } else { PRIME_LIMBS[index] << BIAS_SHIFT };
        let mut sum = added[0].0[index] + bias;
        for term in &added[1..] {
            sum = sum + term.0[index];
        }
        for term in &subtracted {
            sum = sum - term.0[index];
        }
        sum
    });
    Elements([
        (sums[0] & LIMB_MASK).add_low_product(sums[4] >> LIMB_BITS, sums[4].with_all_lanes(19)),
        (sums[1] & LIMB_MASK) + (sums[0] >> LIMB_BITS),
        (sums[2] & LIMB_MASK) + (sums[1] >> LIMB_BITS),
        (sums[3] & LIMB_MASK) + (sums[2] >> LIMB_BITS),
        (sums[4] & LIMB_MASK) + (sums[3] >> LIMB_BITS),
    ])
}
