//! Buckets: the smallest subtrees of a large Merkle map, stored as sorted leaves without hashes.

use super::map_proof::{MapLeaf, MapProofStep, get_bit};
use super::node::{ImmediateHasher, NodeHasher, NodeKind};
use crate::Hash;

/// A bucket then has 5.5 leaves on average, so a key takes 81 bytes instead of 144, and an update
/// about 6 more hashes.
pub(super) const MAX_BUCKET_LENGTH: usize = 8;

pub(super) fn find_first_differing_bit(left: &Hash, right: &Hash) -> Option<u8> {
    let byte_index = (0..32).find(|&index| left.0[index] != right.0[index])?;
    Some(8 * byte_index as u8 + (left.0[byte_index] ^ right.0[byte_index]).leading_zeros() as u8)
}

/// Returns the bit that the root of `leaves` tests, and its children. `None` for a single leaf.
pub(super) fn split_leaves(leaves: &[MapLeaf]) -> Option<(u8, [&[MapLeaf]; 2])> {
    let [first, .., last] = leaves else { return None };
    let bit_index = find_first_differing_bit(&first.key, &last.key)?;
    let left_length = leaves.partition_point(|leaf| get_bit(&leaf.key, bit_index) == 0);
    Some((bit_index, leaves.split_at(left_length).into()))
}

/// Returns the root of the subtree that holds `leaves`, of which there is at least one.
pub(super) fn hash_leaves<H: NodeHasher>(leaves: &[MapLeaf], hasher: &mut H) -> H::Node {
    let Some((bit_index, children)) = split_leaves(leaves) else {
        return leaves[0].hash_with(hasher);
    };
    let children = children.map(|child| hash_leaves(child, hasher));
    hasher.add_node(NodeKind::MapBranch(bit_index), children)
}

/// Appends the lookup of `key` in `leaves` to `steps`, and returns the leaf at which it ends.
pub(super) fn extend_proof(
    mut leaves: &[MapLeaf],
    key: &Hash,
    steps: &mut Vec<MapProofStep>,
) -> MapLeaf {
    while let Some((bit_index, children)) = split_leaves(leaves) {
        let side = get_bit(key, bit_index);
        let sibling = hash_leaves(children[1 - side], &mut ImmediateHasher);
        steps.push(MapProofStep { bit_index, sibling });
        leaves = children[side];
    }
    leaves[0]
}
