//! The batch tree, which lets one signature over its root cover many hashes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::node::{ImmediateHasher, NodeHasher, NodeKind};
use crate::{Hash, HashPlan, HashSlot};

/// A binary Merkle tree over a fixed list of leaves.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    /// All levels, concatenated from the leaves to the root.
    nodes: Vec<Hash>,
    leaf_count: usize,
}

impl MerkleTree {
    /// Builds the tree. Each leaf must be a hash with a tag above `0x0f`.
    ///
    /// Paths verify only in trees of at most 2^[`MerklePath::MAX_LENGTH`] leaves.
    pub fn build(leaves: &[Hash]) -> Self {
        Self::build_batch([leaves]).swap_remove(0)
    }

    /// Builds one tree per list of leaves, hashing the nodes of all trees in parallel lanes.
    pub fn build_batch<'a>(leaf_lists: impl IntoIterator<Item = &'a [Hash]>) -> Vec<Self> {
        let mut plan = HashPlan::default();
        let plan_tree = |leaves: &[Hash]| (plan_nodes(leaves, &mut plan), leaves.len());
        let trees: Vec<_> = leaf_lists.into_iter().map(plan_tree).collect();
        let results = plan.evaluate();
        let build_tree = |(slots, leaf_count): (Vec<_>, _)| Self {
            nodes: slots.into_iter().map(|slot| results[slot]).collect(),
            leaf_count,
        };
        trees.into_iter().map(build_tree).collect()
    }

    /// Adds the tree over `leaves` to `plan` and returns its [`Self::root`].
    pub fn plan_root(leaves: &[Hash], plan: &mut HashPlan) -> HashSlot {
        match leaves {
            [] => plan.add_hash(&Hash::ZERO),
            [leaf] => plan.add_hash(leaf),
            _ => plan_nodes(leaves, plan).pop().expect("there are leaves"),
        }
    }

    /// Returns the root, or [`Hash::ZERO`] if there are no leaves.
    pub fn root(&self) -> Hash {
        self.nodes.last().copied().unwrap_or_default()
    }

    /// Builds the path from the leaf at `index` to the root.
    ///
    /// # Panics
    /// If `index` is out of range.
    pub fn build_path(&self, mut index: usize) -> MerklePath {
        assert!(index < self.leaf_count, "index {index} is not below {}", self.leaf_count);
        let height = self.leaf_count.next_power_of_two().ilog2() as usize;
        let mut path = MerklePath { directions: 0, siblings: Vec::with_capacity(height) };
        let (mut level_start, mut level_length) = (0, self.leaf_count);
        while level_length > 1 {
            if index ^ 1 < level_length {
                path.directions |= (index as u32 & 1) << path.siblings.len();
                path.siblings.push(self.nodes[level_start + (index ^ 1)]);
            }
            level_start += level_length;
            level_length = level_length.div_ceil(2);
            index /= 2;
        }
        path
    }
}

/// Returns all levels, concatenated from the leaves to the root.
fn plan_nodes(leaves: &[Hash], plan: &mut HashPlan) -> Vec<HashSlot> {
    let mut nodes = Vec::with_capacity(2 * leaves.len().next_power_of_two());
    nodes.extend(leaves.iter().map(|leaf| plan.add_hash(leaf)));
    let mut level = 0..nodes.len();
    while level.len() > 1 {
        for index in level.clone().step_by(2) {
            nodes.push(if index + 1 < level.end {
                plan.add_node(NodeKind::Tree, [nodes[index], nodes[index + 1]])
            } else {
                nodes[index]
            });
        }
        level = level.end..nodes.len();
    }
    nodes
}

/// A proof that a leaf is in a [`MerkleTree`].
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize
)]
pub struct MerklePath {
    /// Bit `i` is set if `siblings[i]` is a left child.
    pub directions: u32,
    /// Sibling hashes, from the leaf to the root.
    pub siblings: Vec<Hash>,
}

impl MerklePath {
    /// The maximum number of siblings.
    pub const MAX_LENGTH: usize = 24;

    /// Returns the root that this path implies for `leaf`, or `None` if the path is too long or
    /// sets an unused direction bit.
    pub fn compute_root(&self, leaf: Hash) -> Option<Hash> {
        self.hash_with(&leaf, &mut ImmediateHasher)
    }

    /// Like [`Self::compute_root`], as part of `plan`.
    pub fn plan_root(&self, leaf: &Hash, plan: &mut HashPlan) -> Option<HashSlot> {
        self.hash_with(leaf, plan)
    }

    fn hash_with<H: NodeHasher>(&self, leaf: &Hash, hasher: &mut H) -> Option<H::Node> {
        let directions = self.directions.into();
        hasher.add_path(NodeKind::Tree, leaf, directions, &self.siblings, Self::MAX_LENGTH)
    }
}
