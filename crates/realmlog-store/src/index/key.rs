//! Derivation of index keys from ids.

use crate::files::decode_integer;

/// Consecutive numbers of one sequence that are adjacent in the index and read together.
pub const SEQUENCE_GROUP_SIZE: u64 = 64;

/// A hashed index key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IndexKey(pub u64);

/// Hashes ids under a store's secret seed, so that peers cannot choose ids that share a bucket.
/// The function is part of the storage format.
#[derive(Clone, Copy, Debug)]
pub struct KeyHasher {
    pub(crate) seed: u64,
}

impl KeyHasher {
    /// Returns the key of `id` in the caller's key space `namespace`.
    #[inline]
    pub fn hash_id(&self, namespace: u8, id: &[u8; 32]) -> IndexKey {
        let initial = mix(self.seed, u64::from(namespace));
        IndexKey(id.chunks_exact(8).map(decode_integer).fold(initial, mix))
    }

    /// Returns the key of element `number` of the sequence `id`.
    pub fn hash_sequence_number(&self, namespace: u8, id: &[u8; 32], number: u64) -> IndexKey {
        let group_hash = mix(self.hash_id(namespace, id).0, number / SEQUENCE_GROUP_SIZE);
        IndexKey(group_hash - group_hash % SEQUENCE_GROUP_SIZE + number % SEQUENCE_GROUP_SIZE)
    }
}

/// One round of a folded multiplication.
fn mix(state: u64, word: u64) -> u64 {
    let product = u128::from(state ^ word) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}
