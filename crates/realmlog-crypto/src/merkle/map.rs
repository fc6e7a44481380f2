//! The Merkle map: a path-compressed binary trie (crit-bit tree) whose root depends only on its
//! contents. Branches are rehashed lazily, so a batch of updates hashes each shared branch once.
//!
//! An update of a large map is bound by cache misses. The descent therefore reads only small
//! `Branch` records, and prefetches the one cache line per branch that rehashing needs.
//! A large map stores its smallest subtrees as [buckets](super::map_bucket).

use std::mem;
use std::ops::{Index, IndexMut};

use super::map_bucket::{
    MAX_BUCKET_LENGTH, extend_proof, find_first_differing_bit, hash_leaves, split_leaves,
};
use super::map_proof::{MapLeaf, MapProof, MapProofStep, get_bit};
use super::node::{ImmediateHasher, NodeHasher, NodeKind};
use crate::{Hash, HashPlan, HashSlot, PlanResults, prefetch_value};

/// A map with fewer keys creates no buckets, because its updates matter more than its memory.
const MIN_BUCKETED_LENGTH: usize = 1 << 14;

/// An authenticated map from `Hash` to `Hash`.
#[derive(Clone, Debug, Default)]
pub struct MerkleMap {
    root: Option<NodeId>,
    root_hash: Hash,
    root_status: HashStatus,
    length: usize,
    /// `None` until the map has had [`MIN_BUCKETED_LENGTH`] keys.
    buckets: Option<Box<Arena<Box<[MapLeaf]>>>>,
    leaves: Arena<MapLeaf>,
    branches: Arena<Branch>,
    /// Indexed like `branches`.
    child_hashes: Vec<ChildHashes>,
}

#[derive(Clone, Copy, Debug)]
struct NodeId {
    arena: ArenaKind,
    index: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum ArenaKind {
    #[default]
    Branches,
    Leaves,
    Buckets,
}

impl NodeId {
    #[inline]
    fn get_branch_index(self) -> Option<u32> {
        (self.arena == ArenaKind::Branches).then_some(self.index)
    }
}

/// Each array has the left child first.
#[derive(Clone, Copy, Debug, Default)]
struct Branch {
    /// The first bit in which the keys below this branch differ.
    bit_index: u8,
    child_indexes: [u32; 2],
    child_arenas: [ArenaKind; 2],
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
        NodeId { arena: self.child_arenas[side], index: self.child_indexes[side] }
    }

    fn set_child(&mut self, side: usize, child: NodeId) {
        (self.child_arenas[side], self.child_indexes[side]) = (child.arena, child.index);
        self.statuses[side] = HashStatus::Dirty;
    }
}

impl MerkleMap {
    /// Returns an empty map with the layout and memory for `key_count` keys.
    pub(super) fn with_capacity(key_count: usize) -> Self {
        // The spare slots keep the next insertions from copying the whole map.
        let (mut map, mut capacity) = (Self::default(), key_count + key_count / 8);
        if key_count >= MIN_BUCKETED_LENGTH {
            capacity /= 5;
            map.buckets.get_or_insert_default().slots.reserve_exact(capacity);
        } else {
            map.leaves.slots.reserve_exact(capacity);
        }
        map.branches.slots.reserve_exact(capacity);
        map.child_hashes.reserve_exact(capacity);
        map
    }

    /// Returns the number of keys.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns about the memory that the keys occupy.
    pub fn estimate_heap_bytes(&self) -> usize {
        let branch_count = self.branches.slots.len();
        let bucket_count = self.buckets.as_ref().map_or(0, |buckets| buckets.slots.len());
        self.length * size_of::<MapLeaf>()
            + branch_count * size_of::<(Branch, [Hash; 2])>()
            + bucket_count * size_of::<Box<[MapLeaf]>>()
    }

    /// Returns whether there are no keys.
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &Hash) -> Option<&Hash> {
        let leaves = self.get_leaves(self.find_terminal(key, |_| {})?);
        leaves.iter().find(|leaf| leaf.key == *key).map(|leaf| &leaf.value)
    }

    /// Sets the value of `key`.
    pub fn insert(&mut self, key: Hash, value: Hash) {
        let leaf = MapLeaf { key, value };
        self.root_status = HashStatus::Dirty;
        let prefetch_hashes = |index| prefetch_value(&self.child_hashes[index as usize]);
        let Some(terminal) = self.find_terminal(&key, prefetch_hashes) else {
            (self.root, self.length) = (Some(self.create_subtree(&[leaf])), 1);
            return;
        };
        let leaves = self.get_leaves_mut(terminal);
        if let Some(existing) = leaves.iter_mut().find(|existing| existing.key == key) {
            existing.value = value;
            self.invalidate_path(&key, None);
            return;
        }
        let differing_bit = find_first_differing_bit(&key, &leaves[0].key);
        let (parent, subtree) = self.invalidate_path(&key, differing_bit);
        let replacement = match differing_bit {
            Some(bit_index) if self.buckets.is_none() || subtree.get_branch_index().is_some() => {
                let mut children = [subtree; 2];
                children[get_bit(&key, bit_index)] = self.create_subtree(&[leaf]);
                self.create_branch(bit_index, children)
            }
            _ => {
                let (leaves, mut merged) =
                    (self.get_leaves(terminal), [leaf; MAX_BUCKET_LENGTH + 1]);
                let (index, length) = (leaves.partition_point(|it| it.key < key), leaves.len() + 1);
                merged[..index].copy_from_slice(&leaves[..index]);
                merged[index + 1..length].copy_from_slice(&leaves[index..]);
                self.free_terminal(terminal);
                self.create_subtree(&merged[..length])
            }
        };
        self.replace_child(parent, &key, replacement);
        self.length += 1;
        if self.length == MIN_BUCKETED_LENGTH {
            self.buckets.get_or_insert_default();
        }
    }

    /// Removes `key` and returns its value, if it was present.
    pub fn remove(&mut self, key: &Hash) -> Option<Hash> {
        let mut parent = None;
        let terminal = self.find_terminal(key, |index| parent = Some(index))?;
        let leaves = self.get_leaves(terminal);
        let value = leaves.iter().find(|leaf| leaf.key == *key)?.value;
        let others = Vec::from_iter(leaves.iter().filter(|leaf| leaf.key != *key).copied());
        (self.root_status, self.length) = (HashStatus::Dirty, self.length - 1);
        self.free_terminal(terminal);
        if !others.is_empty() {
            self.invalidate_path(key, None);
            let replacement = self.create_subtree(&others);
            self.replace_child(parent, key, replacement);
        } else if let Some(parent_index) = parent {
            let branch = self.branches[parent_index];
            let (grandparent, _) = self.invalidate_path(key, Some(branch.bit_index));
            self.replace_child(grandparent, key, branch.get_child(1 - branch.select_side(key)));
            self.branches.free_indexes.push(parent_index);
        } else {
            self.root = None;
        }
        Some(value)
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
            && let Some(index) = self.root.and_then(NodeId::get_branch_index)
        {
            self.store_results_below(index, results);
        }
    }

    /// Builds a proof of the value of `key`, or of its absence.
    pub fn prove(&mut self, key: &Hash) -> MapProof {
        self.compute_root();
        let mut steps = Vec::new();
        let terminal = self.find_terminal(key, |index| {
            let branch = &self.branches[index];
            let sibling = self.child_hashes[index as usize].0[1 - branch.select_side(key)];
            steps.push(MapProofStep { bit_index: branch.bit_index, sibling });
        });
        let leaf = terminal.map(|node| extend_proof(self.get_leaves(node), key, &mut steps));
        steps.reverse();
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
                match node.get_branch_index() {
                    None => prefetch_value(map.get_leaves(*node)),
                    Some(index) => {
                        prefetch_value(&map.branches[index]);
                        prefetch_value(&map.child_hashes[index as usize]);
                    }
                }
            }
            descents.retain_mut(|(map, key, node)| {
                let Some(index) = node.get_branch_index() else { return false };
                let branch = &map.branches[index];
                *node = branch.get_child(branch.select_side(key));
                true
            });
        }
    }

    /// Returns the leaf or bucket at which a lookup of `key` ends, and calls `visit_branch`
    /// with the index of each branch from the root to it.
    fn find_terminal(&self, key: &Hash, mut visit_branch: impl FnMut(u32)) -> Option<NodeId> {
        let mut node = self.root?;
        while let Some(index) = node.get_branch_index() {
            visit_branch(index);
            let branch = &self.branches[index];
            node = branch.get_child(branch.select_side(key));
        }
        Some(node)
    }

    /// Returns the sorted content of a leaf or bucket.
    #[inline]
    fn get_leaves(&self, terminal: NodeId) -> &[MapLeaf] {
        match (terminal.arena, &self.buckets) {
            (ArenaKind::Buckets, Some(buckets)) => &buckets[terminal.index],
            _ => std::slice::from_ref(&self.leaves[terminal.index]),
        }
    }

    #[inline]
    fn get_leaves_mut(&mut self, terminal: NodeId) -> &mut [MapLeaf] {
        match (terminal.arena, &mut self.buckets) {
            (ArenaKind::Buckets, Some(buckets)) => &mut buckets[terminal.index],
            _ => std::slice::from_mut(&mut self.leaves[terminal.index]),
        }
    }

    fn free_terminal(&mut self, terminal: NodeId) {
        match (terminal.arena, &mut self.buckets) {
            (ArenaKind::Buckets, Some(buckets)) => {
                buckets[terminal.index] = Box::default();
                buckets.free_indexes.push(terminal.index);
            }
            _ => self.leaves.free_indexes.push(terminal.index),
        }
    }

    /// Stores the sorted `leaves`, of which there is at least one.
    fn create_subtree(&mut self, leaves: &[MapLeaf]) -> NodeId {
        match (split_leaves(leaves), &mut self.buckets) {
            (None, _) => {
                NodeId { arena: ArenaKind::Leaves, index: self.leaves.allocate(leaves[0]) }
            }
            (_, Some(buckets)) if leaves.len() <= MAX_BUCKET_LENGTH => {
                NodeId { arena: ArenaKind::Buckets, index: buckets.allocate(leaves.into()) }
            }
            (Some((bit_index, children)), _) => {
                let children = children.map(|child| self.create_subtree(child));
                self.create_branch(bit_index, children)
            }
        }
    }

    fn create_branch(&mut self, bit_index: u8, [left, right]: [NodeId; 2]) -> NodeId {
        let mut branch = Branch { bit_index, ..Branch::default() };
        branch.set_child(0, left);
        branch.set_child(1, right);
        let index = self.branches.allocate(branch);
        self.child_hashes.resize(self.branches.slots.len(), ChildHashes::default());
        NodeId { arena: ArenaKind::Branches, index }
    }

    /// Marks the path of `key` dirty in each branch that tests a bit before `end_bit` (`None`: any
    /// bit). Returns the index of the last such branch and the node after it.
    fn invalidate_path(&mut self, key: &Hash, end_bit: Option<u8>) -> (Option<u32>, NodeId) {
        let (mut parent, mut node) = (None, self.root.expect("the map is not empty"));
        while let Some(index) = node.get_branch_index() {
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
        let Some(index) = node.get_branch_index() else {
            return hash_leaves(self.get_leaves(node), &mut ImmediateHasher);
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
        let index = match node.arena {
            ArenaKind::Branches => node.index,
            ArenaKind::Leaves => return self.leaves[node.index].hash_with(plan),
            ArenaKind::Buckets => return hash_leaves(self.get_leaves(node), plan),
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
                && let Some(child_index) = branch.get_child(side).get_branch_index()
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
