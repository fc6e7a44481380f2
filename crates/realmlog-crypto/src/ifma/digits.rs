//! Recoding of a scalar into signed digits of `WIDTH` bits, in groups of eight.
//!
//! Adding 2^(WIDTH - 1) to every window of the scalar, with carries, and subtracting it from each
//! window of the sum gives digits in `-2^(WIDTH - 1)..2^(WIDTH - 1)` with the same value.

use curve25519_dalek::Scalar;

use super::vector::{LANE_COUNT, Mask, Vector};

/// The number of groups at the smallest width, 4.
const MAX_GROUP_COUNT: usize = 8;

/// One signed digit per lane.
#[derive(Clone, Copy)]
pub struct Digits {
    pub magnitudes: Vector,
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

    pub fn new(scalar: &Scalar) -> Self {
        const { assert!(WIDTH >= 4 && WIDTH <= 8) };
        let mut groups = [Self::GROUP_BIAS; MAX_GROUP_COUNT];
        let mut carry = 0;
        for (group, bytes) in groups.iter_mut().zip(scalar.as_bytes().chunks(WIDTH)) {
            let mut word = [0; 8];
            word[..bytes.len()].copy_from_slice(bytes);
            let sum = u128::from(u64::from_le_bytes(word)) + u128::from(Self::GROUP_BIAS) + carry;
            (*group, carry) = (sum as u64 & Self::GROUP_MASK, sum >> (LANE_COUNT * WIDTH));
        }
        Self { groups }
    }

    /// Returns the eight digits of a group, or `None` if all are zero.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn get_digits(&self, group_index: usize) -> Option<Digits> {
        let group = self.groups[group_index];
        if group == Self::GROUP_BIAS {
            return None;
        }
        Some(Self::extract_digits(
            Vector::splat(group),
            Vector::from_lanes([0, 1, 2, 3, 4, 5, 6, 7]),
        ))
    }

    /// Returns, in each lane, the digit of `groups` that `digit_indexes` selects.
    #[inline(always)]
    pub fn extract_digits(groups: Vector, digit_indexes: Vector) -> Digits {
        let biased = (groups >> (digit_indexes * WIDTH as u64)) & Self::DIGIT_MASK;
        let (magnitudes, negative) = (biased - Self::DIGIT_BIAS).split_sign();
        Digits { magnitudes, negative }
    }
}
