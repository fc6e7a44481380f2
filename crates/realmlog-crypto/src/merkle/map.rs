//! The Merkle map: a path-compressed binary trie (crit-bit tree) whose root depends only on its
//! contents. Branches are rehashed lazily, so a batch of updates hashes each shared branch once.
//!
//! An update of a large map is bound by cache misses. The descent therefore reads only small
//! `Branch` records, and prefetches the one cache line per branch that rehashing needs.

use std::mem;
use std::ops::{Index, IndexMut};

use super::map_proof::{MapLeaf, MapProof, MapProofStep, get_bit};
use super::node::{ImmediateHasher, NodeHasher, NodeKind};
use crate::{Hash, HashPlan, HashSlot, PlanResults, prefetch_value};

/// An authenticated map from `Hash` to `Hash`.
#[derive(Clone, Debug, Default)]
pub struct MerkleMap {
    root: Option<NodeId>,
    root_hash: Hash,
    root_status: HashStatus,
    leaves: Arena<MapLeaf>,
    branches: Arena<Branch>,
    /// Indexed like `branches`.
    child_hashes: Vec<ChildHashes>,
}

#[derive(Clone, Copy, Debug)]
enum NodeId {
    Leaf(u32),
    Branch(u32),
}

/// Each array has the left child first.
#[derive(Clone, Copy, Debug, Default)]
struct Branch {
    /// The first bit in which the keys below this branch differ.
    bit_index: u8,
    child_indexes: [u32; 2],
    is_leaf: [bool; 2],
    statuses: [HashStatus; 2],
}

/// The meaning of the 32 bytes that are stored for a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum HashStatus {
    #[default]
    Current,
    /// The node changed after its hash was stored.
    Dirty,
    /// The bytes encode the node's slot in a `HashPlan`.
    Planned,
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct ChildHashes([Hash; 2]);

impl Branch {
    /// Returns the side that a lookup of `key` takes.
    #[inline]
    fn select_side(&self, key: &Hash) -> usize {
        get_bit(key, self.bit_index)
    }

    #[inline]
    fn get_child(&self, side: usize) -> NodeId {
        let index = self.child_indexes[side];
        if self.is_leaf[side] { NodeId::Leaf(index) } else { NodeId::Branch(index) }
    }

    fn set_child(&mut self, side: usize, child: NodeId) {
        let (NodeId::Leaf(index) | NodeId::Branch(index)) = child;
        self.child_indexes[side] = index;
        self.is_leaf[side] = matches!(child, NodeId::Leaf(_));
        self.statuses[side] = HashStatus::Dirty;
    }
}

impl MerkleMap {
    /// Builds a map of `leaves`, whose keys are distinct, faster than single insertions do.
    pub fn from_leaves(mut leaves: Vec<MapLeaf>) -> Self {
        /// Sorted keys share most of their paths, so hashing after this many repeats few nodes.
        const GROUP_LENGTH: usize = 1024;
        // The spare slots keep the next insertions from copying the whole map.
        let (leaf_count, capacity) = (leaves.len(), leaves.len() + leaves.len() / 8);
        leaves.sort_unstable_by_key(|leaf| leaf.key);
        leaves.shrink_to(capacity);
        let mut map = Self::default();
        map.leaves.slots = leaves;
        map.branches.slots.reserve_exact(capacity);
        map.child_hashes.reserve_exact(capacity);
        for first_index in (0..leaf_count).step_by(GROUP_LENGTH) {
            let group = first_index..leaf_count.min(first_index + GROUP_LENGTH);
            for index in group.clone() {
                map.link_leaf(map.leaves.slots[index], |_| index as u32);
            }
            let mut plan = HashPlan::with_capacity(2 * group.len());
            map.plan_root(&mut plan);
            map.finish_plan(&plan.evaluate());
        }
        map
    }

    /// Returns the number of keys.
    pub fn len(&self) -> usize {
        self.leaves.slots.len() - self.leaves.free_indexes.len()
    }

    /// Returns whether there are no keys.
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &Hash) -> Option<&Hash> {
        let leaf = &self.leaves[self.find_leaf(key, |_| {})?];
        (leaf.key == *key).then_some(&leaf.value)
    }

    /// Sets the value of `key`.
    pub fn insert(&mut self, key: Hash, value: Hash) {
        let leaf = MapLeaf { key, value };
        self.link_leaf(leaf, |leaves| leaves.allocate(leaf));
    }

    /// Sets the value of `leaf.key`. If that key is new, `get_index` returns a slot that holds `leaf`.
    fn link_leaf(&mut self, leaf: MapLeaf, get_index: impl FnOnce(&mut Arena<MapLeaf>) -> u32) {
        let key = leaf.key;
        self.root_status = HashStatus::Dirty;
        let prefetch_hashes = |index| prefetch_value(&self.child_hashes[index as usize]);
        let Some(nearest_index) = self.find_leaf(&key, prefetch_hashes) else {
            self.root = Some(NodeId::Leaf(get_index(&mut self.leaves)));
            return;
        };
        let differing_bit = find_first_differing_bit(&key, &self.leaves[nearest_index].key);
        let (parent, subtree) = self.invalidate_path(&key, differing_bit);
        let Some(bit_index) = differing_bit else {
            self.leaves[nearest_index] = leaf;
            return;
        };
        let mut branch = Branch { bit_index, ..Branch::default() };
        let side = branch.select_side(&key);
        branch.set_child(side, NodeId::Leaf(get_index(&mut self.leaves)));
        branch.set_child(1 - side, subtree);
        let branch_index = self.branches.allocate(branch);
        self.child_hashes.resize(self.branches.slots.len(), ChildHashes::default());
        self.replace_child(parent, &key, NodeId::Branch(branch_index));
    }

    /// Removes `key` and returns its value, if it was present.
    pub fn remove(&mut self, key: &Hash) -> Option<Hash> {
        let mut parent = None;
        let leaf_index = self.find_leaf(key, |index| parent = Some(index))?;
        let leaf = self.leaves[leaf_index];
        if leaf.key != *key {
            return None;
        }
        self.root_status = HashStatus::Dirty;
        self.leaves.free_indexes.push(leaf_index);
        if let Some(parent_index) = parent {
            let branch = self.branches[parent_index];
            let (grandparent, _) = self.invalidate_path(key, Some(branch.bit_index));
            self.replace_child(grandparent, key, branch.get_child(1 - branch.select_side(key)));
            self.branches.free_indexes.push(parent_index);
        } else {
            self.root = None;
        }
        Some(leaf.value)
    }

    /// Rehashes the changed branches and returns the root, or [`Hash::ZERO`] if the map is empty.
    pub fn compute_root(&mut self) -> Hash {
        if mem::take(&mut self.root_status) != HashStatus::Current {
            self.root_hash = self.root.map_or(Hash::ZERO, |root| self.compute_hash(root));
        }
        self.root_hash
    }

    /// Adds the changed branches to `plan` and returns the slot of the current root.
    ///
    /// The map may change between calls, so one plan can hold the roots of many versions. Call
    /// [`Self::finish_plan`] before the map takes part in another plan.
    pub fn plan_root(&mut self, plan: &mut HashPlan) -> HashSlot {
        let slot = match (self.root_status, self.root) {
            (HashStatus::Planned, _) => return HashSlot::decode(&self.root_hash),
            (HashStatus::Current, _) => return plan.add_hash(&self.root_hash),
            (HashStatus::Dirty, Some(root)) => self.plan_hash(root, plan),
            (HashStatus::Dirty, None) => plan.add_hash(&Hash::ZERO),
        };
        (self.root_hash, self.root_status) = (slot.encode(), HashStatus::Planned);
        slot
    }

    /// Stores the hashes of the plan that [`Self::plan_root`] has extended.
    pub fn finish_plan(&mut self, results: &PlanResults) {
        if store_result(&mut self.root_status, &mut self.root_hash, results)
            && let Some(NodeId::Branch(index)) = self.root
        {
            self.store_results_below(index, results);
        }
    }

    /// Builds a proof of the value of `key`, or of its absence.
    pub fn prove(&mut self, key: &Hash) -> MapProof {
        self.compute_root();
        let mut steps = Vec::new();
        let leaf_index = self.find_leaf(key, |index| {
            let branch = &self.branches[index];
            let sibling = self.child_hashes[index as usize].0[1 - branch.select_side(key)];
            steps.push(MapProofStep { bit_index: branch.bit_index, sibling });
        });
        steps.reverse();
        let leaf = leaf_index.map(|index| self.leaves[index]);
        MapProof { other_leaf: leaf.filter(|leaf| leaf.key != *key), steps }
    }

    /// Loads what an update of each key in the map beside it will read into the CPU's cache.
    ///
    /// All paths descend one level at a time, so that their cache misses overlap.
    pub fn prefetch_paths<'a>(lookups: impl Iterator<Item = (&'a Self, &'a Hash)>) {
        let mut descents: Vec<_> =
            lookups.filter_map(|(map, key)| Some((map, key, map.root?))).collect();
        while !descents.is_empty() {
            for (map, _, node) in &descents {
                match *node {
                    NodeId::Leaf(index) => prefetch_value(&map.leaves[index]),
                    NodeId::Branch(index) => {
                        prefetch_value(&map.branches[index]);
                        prefetch_value(&map.child_hashes[index as usize]);
                    }
                }
            }
            descents.retain_mut(|(map, key, node)| {
                let NodeId::Branch(index) = *node else { return false };
                let branch = &map.branches[index];
                *node = branch.get_child(branch.select_side(key));
                true
            });
        }
    }

    /// Returns the index of the leaf at which a lookup of `key` ends, and calls `visit_branch`
    /// with the index of each branch from the root to it.
    fn find_leaf(&self, key: &Hash, mut visit_branch: impl FnMut(u32)) -> Option<u32> {
        let mut node = self.root?;
        loop {
            match node {
                NodeId::Leaf(index) => return Some(index),
                NodeId::Branch(index) => {
                    visit_branch(index);
                    let branch = &self.branches[index];
                    node = branch.get_child(branch.select_side(key));
                }
            }
        }
    }

    /// Marks the path of `key` dirty in each branch that tests a bit before `end_bit` (`None`: any
    /// bit). Returns the index of the last such branch and the node after it.
    fn invalidate_path(&mut self, key: &Hash, end_bit: Option<u8>) -> (Option<u32>, NodeId) {
        let (mut parent, mut node) = (None, self.root.expect("the map is not empty"));
        while let NodeId::Branch(index) = node {
            let branch = &mut self.branches[index];
            if end_bit.is_some_and(|end_bit| branch.bit_index >= end_bit) {
                break;
            }
            let side = branch.select_side(key);
            branch.statuses[side] = HashStatus::Dirty;
            (parent, node) = (Some(index), branch.get_child(side));
        }
        (parent, node)
    }

    /// Replaces the child of `parent` on the path of `key`, or the root if `parent` is `None`.
    fn replace_child(&mut self, parent: Option<u32>, key: &Hash, child: NodeId) {
        match parent.map(|index| &mut self.branches[index]) {
            Some(branch) => branch.set_child(branch.select_side(key), child),
            None => self.root = Some(child),
        }
    }

    /// Recurses through at most 256 branches, because `bit_index` increases along every path.
    fn compute_hash(&mut self, node: NodeId) -> Hash {
        let index = match node {
            NodeId::Leaf(index) => return self.leaves[index].hash_with(&mut ImmediateHasher),
            NodeId::Branch(index) => index,
        };
        for side in 0..2 {
            if mem::take(&mut self.branches[index].statuses[side]) != HashStatus::Current {
                let child = self.branches[index].get_child(side);
                self.child_hashes[index as usize].0[side] = self.compute_hash(child);
            }
        }
        let kind = NodeKind::MapBranch(self.branches[index].bit_index);
        ImmediateHasher.add_node(kind, self.child_hashes[index as usize].0)
    }

    fn plan_hash(&mut self, node: NodeId, plan: &mut HashPlan) -> HashSlot {
        let index = match node {
            NodeId::Leaf(index) => return self.leaves[index].hash_with(plan),
            NodeId::Branch(index) => index,
        };
        // Usually one random side is dirty. Selecting it as an index avoids a mispredicted branch.
        let first_side = usize::from(self.branches[index].statuses[1] == HashStatus::Dirty);
        let mut children = [self.plan_child(index, first_side, plan); 2];
        children[1 - first_side] = self.plan_child(index, 1 - first_side, plan);
        plan.add_node(NodeKind::MapBranch(self.branches[index].bit_index), children)
    }

    #[inline(always)]
    fn plan_child(&mut self, index: u32, side: usize, plan: &mut HashPlan) -> HashSlot {
        let (branch, stored) =
            (&mut self.branches[index], &self.child_hashes[index as usize].0[side]);
        match branch.statuses[side] {
            HashStatus::Current => plan.add_hash(stored),
            HashStatus::Planned => HashSlot::decode(stored),
            HashStatus::Dirty => {
                branch.statuses[side] = HashStatus::Planned;
                let child = branch.get_child(side);
                let slot = self.plan_hash(child, plan);
                self.child_hashes[index as usize].0[side] = slot.encode();
                slot
            }
        }
    }

    fn store_results_below(&mut self, index: u32, results: &PlanResults) {
        let first_side = usize::from(self.branches[index].statuses[1] != HashStatus::Current);
        for side in [first_side, 1 - first_side] {
            let (branch, hashes) =
                (&mut self.branches[index], &mut self.child_hashes[index as usize]);
            if store_result(&mut branch.statuses[side], &mut hashes.0[side], results)
                && let NodeId::Branch(child_index) = branch.get_child(side)
            {
                self.store_results_below(child_index, results);
            }
        }
    }
}

/// Replaces a planned `hash` with its result. Returns whether nodes below it may be planned.
#[inline(always)]
fn store_result(status: &mut HashStatus, hash: &mut Hash, results: &PlanResults) -> bool {
    let was_current = *status == HashStatus::Current;
    if *status == HashStatus::Planned {
        (*status, *hash) = (HashStatus::Current, results[HashSlot::decode(hash)]);
    }
    !was_current
}

fn find_first_differing_bit(left: &Hash, right: &Hash) -> Option<u8> {
    let byte_index = (0..32).find(|&index| left.0[index] != right.0[index])?;
    Some(8 * byte_index as u8 + (left.0[byte_index] ^ right.0[byte_index]).leading_zeros() as u8)
}

/// A vector with 32-bit indexes that reuses freed slots.
#[derive(Clone, Debug)]
struct Arena<T> {
    slots: Vec<T>,
    free_indexes: Vec<u32>,
}

impl<T> Arena<T> {
    fn allocate(&mut self, value: T) -> u32 {
        if let Some(index) = self.free_indexes.pop() {
            self[index] = value;
            return index;
        }
        self.slots.push(value);
        u32::try_from(self.slots.len() - 1).expect("a map has at most 2^32 keys")
    }
}

impl<T> Default for Arena<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), free_indexes: Vec::new() }
    }
}

impl<T> Index<u32> for Arena<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        &self.slots[index as usize]
    }
}

impl<T> IndexMut<u32> for Arena<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.slots[index as usize]
    }
}
