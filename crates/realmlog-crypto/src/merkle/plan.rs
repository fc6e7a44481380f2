//! Hashes the nodes of many Merkle structures together.
//!
//! Each node of one path depends on the one below it, so a path alone uses one SHA-256 lane. A plan
//! records the nodes of many paths, and then hashes all nodes of equal height in parallel lanes.

use std::ops::Index;

use super::node::{NodeHasher, NodeInput, NodeKind};
use crate::Hash;
use crate::hash::{LANE_COUNT, hash_padded_inputs};

/// Merkle nodes whose hashes have not been computed yet.
#[derive(Debug, Default)]
pub struct HashPlan {
    /// Indexed by slot. The items of nodes are zero until they are evaluated.
    hashes: Vec<Hash>,
    nodes: Vec<PlannedNode>,
}

/// Identifies one hash of a [`HashPlan`].
#[derive(Clone, Copy, Debug)]
pub struct HashSlot {
    index: u32,
    /// Zero for a given hash. A node is higher than both its children.
    height: u32,
}

#[derive(Clone, Copy, Debug)]
struct PlannedNode {
    slot: HashSlot,
    child_indexes: [u32; 2],
    kind: NodeKind,
}

/// The hashes of an evaluated [`HashPlan`], indexed by [`HashSlot`].
#[derive(Debug)]
pub struct PlanResults(Vec<Hash>);

impl HashPlan {
    /// Creates a plan that holds paths of `node_count` nodes in total without reallocating.
    pub fn with_capacity(node_count: usize) -> Self {
        Self { hashes: Vec::with_capacity(3 * node_count), nodes: Vec::with_capacity(node_count) }
    }

    /// Computes every hash.
    pub fn evaluate(mut self) -> PlanResults {
        if self.nodes.is_empty() {
            return PlanResults(self.hashes);
        }
        let mut inputs = [NodeInput::ZERO; LANE_COUNT];
        let nodes = sort_by_height(self.nodes);
        let levels = nodes.chunk_by(|left, right| left.slot.height == right.slot.height);
        for group in levels.flat_map(|level| level.chunks(LANE_COUNT)) {
            for (input, node) in inputs.iter_mut().zip(group) {
                input.set_node(
                    node.kind,
                    node.child_indexes.map(|index| &self.hashes[index as usize]),
                );
            }
            let blocks = inputs.each_ref().map(|input| input.0.as_slice());
            hash_padded_inputs(&blocks[..group.len()], |lane, digest| {
                self.hashes[group[lane].slot.index as usize] = digest;
            });
        }
        PlanResults(self.hashes)
    }
}

impl NodeHasher for HashPlan {
    type Node = HashSlot;

    #[inline(always)]
    fn add_hash(&mut self, hash: &Hash) -> HashSlot {
        let index = u32::try_from(self.hashes.len()).expect("a plan has at most 2^32 hashes");
        self.hashes.push(*hash);
        HashSlot { index, height: 0 }
    }

    #[inline(always)]
    fn add_node(&mut self, kind: NodeKind, [left, right]: [HashSlot; 2]) -> HashSlot {
        let slot =
            HashSlot { height: left.height.max(right.height) + 1, ..self.add_hash(&Hash::ZERO) };
        self.nodes.push(PlannedNode { slot, child_indexes: [left.index, right.index], kind });
        slot
    }
}

impl HashSlot {
    /// Returns bytes that a structure can store where the node's hash will be.
    pub(super) fn encode(self) -> Hash {
        Hash(bytemuck::must_cast([self.index, self.height, 0, 0, 0, 0, 0, 0]))
    }

    /// Reverses [`Self::encode`].
    pub(super) fn decode(bytes: &Hash) -> Self {
        let [index, height, ..]: [u32; 8] = bytemuck::must_cast(bytes.0);
        Self { index, height }
    }
}

impl Index<HashSlot> for PlanResults {
    type Output = Hash;

    #[inline]
    fn index(&self, slot: HashSlot) -> &Hash {
        &self.0[slot.index as usize]
    }
}

/// A counting sort.
fn sort_by_height(nodes: Vec<PlannedNode>) -> Vec<PlannedNode> {
    if nodes.is_sorted_by_key(|node| node.slot.height) {
        return nodes;
    }
    let max_height = nodes.iter().map(|node| node.slot.height).max().unwrap_or(0);
    let mut next_indexes = vec![0; max_height as usize + 1];
    nodes.iter().for_each(|node| next_indexes[node.slot.height as usize] += 1);
    let mut start = 0;
    for next_index in &mut next_indexes {
        start += std::mem::replace(next_index, start);
    }
    let mut sorted = nodes.clone();
    for node in nodes {
        let next_index = &mut next_indexes[node.slot.height as usize];
        sorted[*next_index] = node;
        *next_index += 1;
    }
    sorted
}
