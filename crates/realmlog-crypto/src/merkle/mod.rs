//! Merkle structures. `docs/merkle.md` specifies their hashes and proofs.

mod map;
mod map_proof;
mod mountain_range;
mod tree;

pub use map::MerkleMap;
pub use map_proof::{MapLeaf, MapProof, MapProofStep};
pub use mountain_range::{MountainProof, MountainRange};
pub use tree::{MerklePath, MerkleTree};

use crate::{Hash, hash_tagged};

const TREE_NODE_TAG: u8 = 0x00;
const MOUNTAIN_NODE_TAG: u8 = 0x01;
const MAP_LEAF_TAG: u8 = 0x02;
const MAP_BRANCH_TAG: u8 = 0x03;

fn hash_pair(tag: u8, left: &Hash, right: &Hash) -> Hash {
    hash_tagged(tag, &(left, right))
}

/// Hashes from `leaf` to the root. Bit `i` of `directions` is set if `siblings[i]` is a left child.
///
/// Returns `None` for more than `max_length` siblings or a set bit that has no sibling.
fn compute_path_root(
    tag: u8,
    leaf: Hash,
    directions: u128,
    siblings: &[Hash],
    max_length: usize,
) -> Option<Hash> {
    if siblings.len() > max_length || directions.unbounded_shr(siblings.len() as u32) != 0 {
        return None;
    }
    Some(siblings.iter().enumerate().fold(leaf, |node, (index, sibling)| {
        if directions >> index & 1 == 1 {
            hash_pair(tag, sibling, &node)
        } else {
            hash_pair(tag, &node, sibling)
        }
    }))
}
