//! Arithmetic modulo p = 2^255 - 19 on eight elements at once, in five limbs of radix 2^51.
//!
//! The two types carry the limb bounds, so no formula that compiles can overflow:
//!
//! | Type | Limb bound | Produced by | Consumed by |
//! |---|---|---|---|
//! | `Field` | below `FIELD_BOUND` | `combine`, `from_words` | `multiply`, `square` |
//! | `Product` | below `PRODUCT_BOUND` | `multiply`, `square`, `widen` | `combine` |

use super::vector::{Mask, Simd, Vector};
use crate::unroll::unroll;

pub const LIMB_COUNT: usize = 5;
const LIMB_BITS: u64 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
pub const PRIME_LIMBS: [u64; LIMB_COUNT] =
    [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// A carry out of a 64-bit limb is below 2^13, and counts 19 times in limb 0.
pub const FIELD_BOUND: u64 = (1 << LIMB_BITS) + (19 << 13);
/// Each instruction set derives the bound of its products, which is at most this.
pub const PRODUCT_BOUND: u64 = 267 << 52;
/// `combine` adds 2^11 p before it subtracts, which keeps every limb non-negative.
const BIAS_SHIFT: u32 = 11;

pub type Limbs<S> = [Vector<S>; LIMB_COUNT];

/// Eight field elements. Use the aliases `Field` and `Product`.
#[derive(Clone, Copy)]
pub struct Elements<S: Simd, const IS_REDUCED: bool>(pub Limbs<S>);

/// Elements whose limbs are below `FIELD_BOUND` and have passed through [`Simd::encode_operand`].
pub type Field<S> = Elements<S, true>;
/// Elements whose limbs are integers below `PRODUCT_BOUND`.
pub type Product<S> = Elements<S, false>;

impl<S: Simd, const IS_REDUCED: bool> Elements<S, IS_REDUCED> {
    #[inline(always)]
    pub fn get_simd(&self) -> S {
        self.0[0].simd
    }

    /// Takes the lanes in `mask` from `other` and the remaining lanes from `self`.
    #[inline(always)]
    pub fn blend(&self, mask: Mask, other: &Self) -> Self {
        Self(unroll!(5, |index| S::blend(self.0[index], mask, other.0[index])))
    }

    /// Returns the elements whose lane `i` is lane `indexes[i] % 8` of `self`.
    #[inline(always)]
    pub fn permute(&self, indexes: Vector<S>) -> Self {
        Self(unroll!(5, |index| S::permute(self.0[index], indexes)))
    }

    /// Returns the element of `lane` in every lane.
    #[inline(always)]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        Self(unroll!(5, |index| self.get_simd().splat(self.0[index].as_lanes()[lane])))
    }

    /// Sets the lanes in `mask` to zero.
    #[inline(always)]
    pub fn clear_lanes(&self, mask: Mask) -> Self {
        self.blend(mask, &Self([self.get_simd().splat(0); LIMB_COUNT]))
    }
}

impl<S: Simd> Field<S> {
    /// Puts the value of four little-endian `words` in every lane.
    #[inline(always)]
    pub fn splat(simd: S, words: [u64; 4]) -> Self {
        Self::from_words(&unroll!(4, |index| simd.splat(words[index])))
    }

    #[inline(always)]
    pub fn from_integer(simd: S, value: u64) -> Self {
        Self::splat(simd, [value, 0, 0, 0])
    }

    /// Unpacks bits 0 to 254 of four little-endian `words`.
    #[inline(always)]
    pub fn from_words(words: &[Vector<S>; 4]) -> Self {
        Self::from_limbs([
            words[0] & LIMB_MASK,
            (words[0] >> 51 | words[1] << 13) & LIMB_MASK,
            (words[1] >> 38 | words[2] << 26) & LIMB_MASK,
            (words[2] >> 25 | words[3] << 39) & LIMB_MASK,
            (words[3] >> 12) & LIMB_MASK,
        ])
    }

    /// `limbs` are integers below `FIELD_BOUND`.
    #[inline(always)]
    fn from_limbs(limbs: Limbs<S>) -> Self {
        Self(unroll!(5, |index| S::encode_operand(limbs[index])))
    }

    /// Returns the canonical value, below p, as four little-endian words.
    pub fn to_words(self) -> [Vector<S>; 4] {
        self.get_simd().run(
            #[inline(always)]
            || {
                // The value is below 2p, so the quotient by p is bit 255 of value + 19.
                let mut limbs = self.widen().0;
                let mut quotient = self.get_simd().splat(19);
                for limb in limbs {
                    quotient = (limb + quotient) >> LIMB_BITS;
                }
                // Subtracting p is adding 19 and dropping bit 255.
                let mut carry = S::add_small_product(self.get_simd().splat(0), quotient, 19);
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
            },
        )
    }

    /// Returns the lanes that are zero modulo p.
    #[inline(always)]
    pub fn find_zero(self) -> Mask {
        let words = self.to_words();
        S::find_equal(words[0] | words[1] | words[2] | words[3], 0)
    }

    #[inline(always)]
    pub fn widen(&self) -> Product<S> {
        Elements(unroll!(5, |index| S::decode_operand(self.0[index])))
    }

    #[inline(always)]
    pub fn multiply(&self, other: &Self) -> Product<S> {
        Elements(S::multiply(&self.0, &other.0))
    }

    #[inline(always)]
    pub fn square(&self) -> Product<S> {
        Elements(S::square(&self.0))
    }
}

impl<S: Simd> Product<S> {
    #[inline(always)]
    pub fn reduce(&self) -> Field<S> {
        combine([self], [])
    }
}

/// Returns the sum of `added` minus the sum of `subtracted`.
///
/// The compile-time assertions show that no limb leaves the `u64` range.
#[inline(always)]
pub fn combine<S: Simd, const ADDED: usize, const SUBTRACTED: usize>(
    added: [&Product<S>; ADDED],
    subtracted: [&Product<S>; SUBTRACTED],
) -> Field<S> {
    const {
        assert!(SUBTRACTED as u64 * PRODUCT_BOUND <= PRIME_LIMBS[0] << BIAS_SHIFT);
        assert!(ADDED as u64 * PRODUCT_BOUND <= u64::MAX - (LIMB_MASK << BIAS_SHIFT));
    }
    let sums = unroll!(5, |index| {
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
    Field::from_limbs([
        S::add_small_product(sums[0] & LIMB_MASK, sums[4] >> LIMB_BITS, 19),
        (sums[1] & LIMB_MASK) + (sums[0] >> LIMB_BITS),
        (sums[2] & LIMB_MASK) + (sums[1] >> LIMB_BITS),
        (sums[3] & LIMB_MASK) + (sums[2] >> LIMB_BITS),
        (sums[4] & LIMB_MASK) + (sums[3] >> LIMB_BITS),
    ])
}
