//! Builds a Merkle map faster than single insertions do, and in hardly more memory than its own.

use super::{MapLeaf, MerkleMap};
use crate::HashPlan;

/// Sorted keys share most of their paths, so hashing after this many repeats few nodes.
const GROUP_LENGTH: usize = 1024;

/// The allocator reuses freed blocks of this many leaves for buckets, but not those of megabytes.
const BLOCK_LENGTH: usize = 256;

/// Collects the leaves of a [`MerkleMap`] in any order.
pub struct MapBuilder {
    /// Indexed by the first byte of the key. Each is freed once the map has its leaves.
    partitions: [Vec<Vec<MapLeaf>>; 256],
}

impl Default for MapBuilder {
    fn default() -> Self {
        Self { partitions: [const { Vec::new() }; _] }
    }
}

impl MapBuilder {
    /// Adds `leaf`, whose key no other leaf has.
    pub fn add_leaf(&mut self, leaf: MapLeaf) {
        let partition = &mut self.partitions[usize::from(leaf.key.0[0])];
        match partition.last_mut() {
            Some(block) if block.len() < BLOCK_LENGTH => block.push(leaf),
            _ => partition.push(vec![leaf]),
        }
    }

    /// Returns the map, with all its hashes computed.
    pub fn build_map(self) -> MerkleMap {
        let leaf_count = self.partitions.iter().flatten().map(Vec::len).sum();
        let mut map = MerkleMap::with_capacity(leaf_count);
        let leaves = self.partitions.into_iter().flat_map(|blocks| {
            let mut partition = blocks.concat();
            partition.sort_unstable_by_key(|leaf| leaf.key);
            partition
        });
        for leaf in leaves {
            map.insert(leaf.key, leaf.value);
            if map.len().is_multiple_of(GROUP_LENGTH) || map.len() == leaf_count {
                let mut plan = HashPlan::with_capacity(2 * map.len().min(GROUP_LENGTH));
                map.plan_root(&mut plan);
                map.finish_plan(&plan.evaluate());
            }
        }
        map
    }
}
