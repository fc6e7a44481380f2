//! Recoding of a scalar into signed digits, in groups of eight digits of equal width.
//!
//! Adding 2^(width - 1) to every window of the scalar, with carries, and subtracting it from each
//! window of the sum gives digits in `-2^(width - 1)..2^(width - 1)` with the same value.

use super::vector::{LANE_COUNT, Mask, Simd, Vector};
use crate::verify::ScalarBytes;

/// One signed digit per lane.
#[derive(Clone, Copy)]
pub struct Digits<S: Simd> {
    pub magnitudes: Vector<S>,
    pub negative: Mask,
}

/// Eight consecutive windows in one half of a scalar.
#[derive(Clone, Copy)]
pub struct DigitGroup {
    pub first_bit: u64,
    pub width: u64,
}

/// The windows of a 128-bit half of a scalar. They fill all lanes of all groups.
pub struct Layout {
    /// Least significant first.
    pub groups: &'static [DigitGroup],
    /// The highest bit of every window, which is the recoded half whose digits are all zero.
    pub bias: u128,
}

impl Layout {
    pub const NARROW: Self = Self::new(&list_groups([4, 4, 4, 4]));
    pub const MEDIUM: Self = Self::new(&list_groups([5, 5, 6]));
    pub const WIDE: Self = Self::new(&list_groups([8, 8]));

    const fn new(groups: &'static [DigitGroup]) -> Self {
        let (mut bias, mut end_bit, mut window) = (0, 0, 0);
        while window < groups.len() * LANE_COUNT {
            end_bit += groups[window / LANE_COUNT].width;
            bias |= 1 << (end_bit - 1);
            window += 1;
        }
        assert!(end_bit == 128);
        Self { groups, bias }
    }
}

const fn list_groups<const COUNT: usize>(widths: [u64; COUNT]) -> [DigitGroup; COUNT] {
    let (mut groups, mut first_bit, mut index) =
        ([DigitGroup { first_bit: 0, width: 0 }; COUNT], 0, 0);
    while index < COUNT {
        groups[index] = DigitGroup { first_bit, width: widths[index] };
        first_bit += LANE_COUNT as u64 * widths[index];
        index += 1;
    }
    groups
}

/// Returns the lower and the upper half of `scalar` with the biases of `layouts` added.
///
/// A scalar is below 2^253, so the upper half has no carry. One below 2^126 has none in the lower.
#[inline(always)]
pub fn recode_scalar(scalar: &ScalarBytes, layouts: [&Layout; 2]) -> [u128; 2] {
    let halves = scalar.as_chunks().0;
    let (lower, carry) = u128::from_le_bytes(halves[0]).overflowing_add(layouts[0].bias);
    [lower, u128::from_le_bytes(halves[1]) + layouts[1].bias + u128::from(carry)]
}

impl DigitGroup {
    #[inline(always)]
    pub fn get_max_magnitude(self) -> u64 {
        1 << (self.width - 1)
    }

    /// Returns this group's digits of a recoded half.
    #[inline(always)]
    pub fn get_digits<S: Simd>(self, simd: S, half: u128) -> Digits<S> {
        let shifts = simd.load_lanes(std::array::from_fn(|lane| lane as u64 * self.width));
        self.extract_digits(simd.splat((half >> self.first_bit) as u64) >> shifts)
    }

    /// Returns the digit in the lowest `width` bits of each lane.
    #[inline(always)]
    pub fn extract_digits<S: Simd>(self, windows: Vector<S>) -> Digits<S> {
        let digits = (windows & ((1 << self.width) - 1)) - self.get_max_magnitude();
        let negative = S::find_negative(digits);
        Digits { magnitudes: S::blend(digits, negative, digits.simd.splat(0) - digits), negative }
    }
}
