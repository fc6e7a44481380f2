//! Node hashes of the Merkle map, and its proofs of presence and absence.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::node::{ImmediateHasher, NodeHasher, NodeKind};
use crate::{Hash, HashPlan, HashSlot};

/// A key and its value.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize
)]
pub struct MapLeaf {
    /// The key.
    pub key: Hash,
    /// The value stored under `key`.
    pub value: Hash,
}

/// One branch on a key's lookup path.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize
)]
pub struct MapProofStep {
    /// The key bit that the branch tests. Bit 0 is the most significant bit of byte 0.
    pub bit_index: u8,
    /// The hash of the child that the lookup does not enter.
    pub sibling: Hash,
}

/// A key's lookup path in a [`MerkleMap`](crate::MerkleMap), which proves its value or absence.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize
)]
pub struct MapProof {
    /// The leaf at which the lookup ends, if that leaf has a different key.
    pub other_leaf: Option<MapLeaf>,
    /// The branches from the leaf to the root, in strictly decreasing order of `bit_index`.
    pub steps: Vec<MapProofStep>,
}

impl MapProof {
    /// Returns the root of a map in which `key` has `value` (`None`: in which `key` is absent).
    ///
    /// Returns `None` if the proof is malformed for that claim. The claim is proven only if the
    /// result equals a trusted root.
    pub fn compute_root(&self, key: &Hash, value: Option<&Hash>) -> Option<Hash> {
        self.hash_path(key, value, &mut ImmediateHasher)
    }

    /// Like [`Self::compute_root`], as part of `plan`.
    pub fn plan_root(
        &self,
        key: &Hash,
        value: Option<&Hash>,
        plan: &mut HashPlan,
    ) -> Option<HashSlot> {
        self.hash_path(key, value, plan)
    }

    fn hash_path<H: NodeHasher>(
        &self,
        key: &Hash,
        value: Option<&Hash>,
        hasher: &mut H,
    ) -> Option<H::Node> {
        let leaf = match (value, self.other_leaf) {
            (Some(value), None) => MapLeaf { key: *key, value: *value },
            (None, Some(other_leaf)) if other_leaf.key != *key => other_leaf,
            (None, None) if self.steps.is_empty() => return Some(hasher.add_hash(&Hash::ZERO)),
            _ => return None,
        };
        if !self.steps.is_sorted_by(|lower, upper| lower.bit_index > upper.bit_index) {
            return None;
        }
        self.steps.iter().try_fold(leaf.hash_with(hasher), |node, step| {
            let side = get_bit(key, step.bit_index);
            let mut children = [hasher.add_hash(&step.sibling); 2];
            children[side] = node;
            (get_bit(&leaf.key, step.bit_index) == side)
                .then(|| hasher.add_node(NodeKind::MapBranch(step.bit_index), children))
        })
    }
}

impl MapLeaf {
    pub(super) fn hash_with<H: NodeHasher>(&self, hasher: &mut H) -> H::Node {
        let children = [hasher.add_hash(&self.key), hasher.add_hash(&self.value)];
        hasher.add_node(NodeKind::MapLeaf, children)
    }
}

/// Returns bit `bit_index` of `key`: 0 selects the left child and 1 the right child.
#[inline]
pub(super) fn get_bit(key: &Hash, bit_index: u8) -> usize {
    usize::from(key.0[usize::from(bit_index / 8)] >> (7 - bit_index % 8) & 1)
}
