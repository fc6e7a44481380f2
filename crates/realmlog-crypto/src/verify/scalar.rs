//! Variable-time integer arithmetic on public scalars.

use std::sync::LazyLock;

use curve25519_dalek::Scalar;

/// A little-endian integer below the group order.
pub(crate) type ScalarBytes = [u8; 32];

/// 2^252 + 27742317777372353535851937790883648493, little-endian.
pub(super) const GROUP_ORDER: [u8; 32] = [
    0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14,
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x10,
];

/// Item `i` is 2^(64 (i + 4)) modulo the group order.
static WORD_WEIGHTS: LazyLock<[ScalarBytes; 8]> = LazyLock::new(|| {
    let radix = Scalar::from(1u128 << 64);
    std::array::from_fn(|index| {
        std::iter::repeat_n(radix, index + 4).product::<Scalar>().to_bytes()
    })
});

/// Compares two little-endian integers.
pub(crate) fn is_less_than(left: &[u8; 32], right: &[u8; 32]) -> bool {
    left.iter().rev().lt(right.iter().rev())
}

/// A sum of 640-bit products that is reduced once, at the end.
///
/// Column `i` has weight 2^(64 i). Each product adds less than 2^66 to a column, so 2^61 products
/// overflow neither a column nor the 768-bit total.
#[derive(Clone, Default)]
pub(super) struct ProductSum {
    columns: [u128; 10],
}

impl ProductSum {
    /// Adds `coefficient` times the little-endian integer `scalar`.
    #[inline]
    pub fn add_product<const LENGTH: usize>(&mut self, coefficient: u128, scalar: &[u8; LENGTH]) {
        const { assert!(LENGTH == 16 || LENGTH == 32 || LENGTH == 64) };
        self.add_shifted_product(coefficient as u64, scalar, 0);
        self.add_shifted_product((coefficient >> 64) as u64, scalar, 1);
    }

    /// Returns the sum modulo the group order.
    pub fn reduce(&self) -> ScalarBytes {
        let words = self.to_words::<12>();
        let mut folded = Self::default();
        for (column, word) in folded.columns.iter_mut().zip(&words[..4]) {
            *column = u128::from(*word);
        }
        for (word, weight) in words[4..].iter().zip(&*WORD_WEIGHTS) {
            folded.add_shifted_product(*word, weight, 0);
        }

        // `folded` is below 2^320. With the group order 2^252 + c, 2^252 q + r is congruent to
        // r - q c, which lies between -2^193 and 2^252.
        let [first, second, third, fourth, fifth] = folded.to_words::<5>();
        let quotient = u128::from(fifth) << 4 | u128::from(fourth >> 60);
        let mut subtrahend = Self::default();
        subtrahend.add_product(quotient, &GROUP_ORDER.as_chunks::<16>().0[0]);
        let mut result = [first, second, third, fourth & (u64::MAX >> 4)];
        let mut is_negative = false;
        for (word, other) in result.iter_mut().zip(subtrahend.to_words::<4>()) {
            (*word, is_negative) = word.borrowing_sub(other, is_negative);
        }
        if is_negative {
            let mut carry = false;
            for (word, other) in result.iter_mut().zip(GROUP_ORDER.as_chunks().0) {
                (*word, carry) = word.carrying_add(u64::from_le_bytes(*other), carry);
            }
        }
        bytemuck::must_cast(result.map(u64::to_le_bytes))
    }

    /// Adds `factor` times `scalar` times 2^(64 `offset`).
    #[inline(always)]
    fn add_shifted_product(&mut self, factor: u64, scalar: &[u8], offset: usize) {
        for (index, word) in scalar.as_chunks().0.iter().enumerate() {
            let product = u128::from(factor) * u128::from(u64::from_le_bytes(*word));
            self.columns[offset + index] += u128::from(product as u64);
            self.columns[offset + index + 1] += product >> 64;
        }
    }

    /// Returns the lowest `COUNT` words of the sum.
    #[inline(always)]
    fn to_words<const COUNT: usize>(&self) -> [u64; COUNT] {
        let mut carry = 0;
        std::array::from_fn(|index| {
            let sum = carry + self.columns.get(index).unwrap_or(&0);
            carry = sum >> 64;
            sum as u64
        })
    }
}
