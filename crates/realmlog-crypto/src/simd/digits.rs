//! Recoding of a scalar into signed digits of `WIDTH` bits, in groups of eight.
//!
//! Adding 2^(WIDTH - 1) to every window of the scalar, with carries, and subtracting it from each
//! window of the sum gives digits in `-2^(WIDTH - 1)..2^(WIDTH - 1)` with the same value.

use super::vector::{LANE_COUNT, Mask, Simd, Vector};
use crate::verify::ScalarBytes;

/// The number of groups at the smallest width, 4.
const MAX_GROUP_COUNT: usize = 8;

/// One signed digit per lane.
#[derive(Clone, Copy)]
pub struct Digits<S: Simd> {
    pub magnitudes: Vector<S>,
    pub negative: Mask,
}

/// A recoded scalar. Digit `i` of group `g` has weight 2^(WIDTH (8 g + i)).
pub struct RecodedScalar<const WIDTH: usize> {
    /// Eight biased digits per word, least significant first.
    pub groups: [u64; MAX_GROUP_COUNT],
}

impl<const WIDTH: usize> RecodedScalar<WIDTH> {
    /// A group covers `WIDTH` bytes. A scalar is below 2^253, so the last group has no carry.
    pub const GROUP_COUNT: usize = 32usize.div_ceil(WIDTH);
    /// The bias of a digit, which is also its largest magnitude.
    pub const DIGIT_BIAS: u64 = 1 << (WIDTH - 1);
    const DIGIT_MASK: u64 = (1 << WIDTH) - 1;
    const GROUP_MASK: u64 = u64::MAX >> (64 - LANE_COUNT * WIDTH);
    /// `DIGIT_BIAS` in all eight windows: the group whose digits are all zero.
    const GROUP_BIAS: u64 = Self::GROUP_MASK / Self::DIGIT_MASK * Self::DIGIT_BIAS;

    pub const ZERO: Self = Self { groups: [Self::GROUP_BIAS; MAX_GROUP_COUNT] };

    #[inline(always)]
    pub fn new(scalar: &ScalarBytes) -> Self {
        const { assert!(WIDTH >= 4 && WIDTH <= 8) };
        let mut groups = Self::ZERO.groups;
        let mut carry = 0;
        for (group, bytes) in groups.iter_mut().zip(scalar.chunks(WIDTH)) {
            let mut word = [0; 8];
            word[..bytes.len()].copy_from_slice(bytes);
            let sum = u128::from(u64::from_le_bytes(word)) + u128::from(Self::GROUP_BIAS) + carry;
            (*group, carry) = (sum as u64 & Self::GROUP_MASK, sum >> (LANE_COUNT * WIDTH));
        }
        Self { groups }
    }

    /// Returns whether all digits from the group `group_index` on are zero.
    pub fn is_zero_from(&self, group_index: usize) -> bool {
        self.groups[group_index..].iter().all(|group| *group == Self::GROUP_BIAS)
    }

    /// Returns the eight digits of a group, or `None` if all are zero.
    #[inline(always)]
    pub fn get_digits<S: Simd>(&self, simd: S, group_index: usize) -> Option<Digits<S>> {
        let group = self.groups[group_index];
        if group == Self::GROUP_BIAS {
            return None;
        }
        let shifts = simd.load_lanes(std::array::from_fn(|lane| (lane * WIDTH) as u64));
        Some(Self::extract_digits(simd.splat(group) >> shifts))
    }

    /// Returns the digit in the lowest `WIDTH` bits of each lane.
    #[inline(always)]
    pub fn extract_digits<S: Simd>(shifted_groups: Vector<S>) -> Digits<S> {
        let digits = (shifted_groups & Self::DIGIT_MASK) - Self::DIGIT_BIAS;
        let negative = S::find_negative(digits);
        Digits { magnitudes: S::blend(digits, negative, digits.simd.splat(0) - digits), negative }
    }
}
