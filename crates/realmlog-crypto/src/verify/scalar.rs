//! Variable-time integer arithmetic on public scalars.

use curve25519_dalek::Scalar;

/// 2^252 + 27742317777372353535851937790883648493, little-endian.
pub(super) const GROUP_ORDER: [u8; 32] = [
    0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14,
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x10,
];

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
    pub fn add_product<const LENGTH: usize>(&mut self, coefficient: u128, scalar: &[u8; LENGTH]) {
        const { assert!(LENGTH == 32 || LENGTH == 64) };
        for (offset, factor) in
            [coefficient as u64, (coefficient >> 64) as u64].into_iter().enumerate()
        {
            for (index, word) in scalar.as_chunks().0.iter().enumerate() {
                let product = u128::from(factor) * u128::from(u64::from_le_bytes(*word));
                self.columns[offset + index] += u128::from(product as u64);
                self.columns[offset + index + 1] += product >> 64;
            }
        }
    }

    /// Returns the sum modulo the group order.
    pub fn reduce(&self) -> Scalar {
        let mut bytes = [0; 96];
        let mut carry = 0;
        for (index, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            carry += self.columns.get(index).unwrap_or(&0);
            *word = (carry as u64).to_le_bytes();
            carry >>= 64;
        }
        let reduce_wide = |bytes: &[u8]| Scalar::from_bytes_mod_order_wide(&bytes.as_chunks().0[0]);
        let upper = reduce_wide(&bytes[32..]);
        bytes[32..64].copy_from_slice(upper.as_bytes());
        reduce_wide(&bytes[..64])
    }
}
