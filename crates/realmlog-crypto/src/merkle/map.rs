//! The Merkle map: a path-compressed binary trie (crit-bit tree) whose root depends only on its
//! contents. Branches are rehashed lazily, so a batch of updates hashes each shared branch once.

use std::ops::{Index, IndexMut};

use super::map_proof::{MapLeaf, MapProof, MapProofStep, get_bit, hash_branch, hash_leaf};
use crate::Hash;

/// An authenticated map from `Hash` to `Hash`.
#[derive(Clone, Debug, Default)]
pub struct MerkleMap {
    root: Option<NodeId>,
    leaves: Arena<Leaf>,
    branches: Arena<Branch>,
}

#[derive(Clone, Copy, Debug)]
enum NodeId {
    Leaf(u32),
    Branch(u32),
}

#[derive(Clone, Copy, Debug)]
struct Leaf {
    entry: MapLeaf,
    hash: Hash,
}

#[derive(Clone, Copy, Debug)]
struct Branch {
    /// The first bit in which the keys below this branch differ.
    bit_index: u8,
    children: [NodeId; 2],
    /// `None` if a descendant changed after the last `compute_root`.
    hash: Option<Hash>,
}

impl Branch {
    /// Returns the child that a lookup of `key` enters, then the other child.
    fn select_children(&self, key: &Hash) -> (NodeId, NodeId) {
        let side = get_bit(key, self.bit_index);
        (self.children[side], self.children[1 - side])
    }
}

impl MerkleMap {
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
        let entry = &self.leaves[self.find_leaf(key)?.0].entry;
        (entry.key == *key).then_some(&entry.value)
    }

    /// Sets the value of `key`.
    pub fn insert(&mut self, key: Hash, value: Hash) {
        let entry = MapLeaf { key, value };
        let leaf = Leaf { entry, hash: hash_leaf(&entry) };
        let Some((nearest_index, _)) = self.find_leaf(&key) else {
            self.root = Some(NodeId::Leaf(self.leaves.allocate(leaf)));
            return;
        };
        let differing_bit = find_first_differing_bit(&key, &self.leaves[nearest_index].entry.key);
        let (parent, subtree) = self.invalidate_path(&key, differing_bit);
        let Some(bit_index) = differing_bit else {
            self.leaves[nearest_index] = leaf;
            return;
        };
        let mut children = [subtree; 2];
        children[get_bit(&key, bit_index)] = NodeId::Leaf(self.leaves.allocate(leaf));
        let branch_index = self.branches.allocate(Branch { bit_index, children, hash: None });
        self.set_child(parent, &key, NodeId::Branch(branch_index));
    }

    /// Removes `key` and returns its value, if it was present.
    pub fn remove(&mut self, key: &Hash) -> Option<Hash> {
        let (leaf_index, parent) = self.find_leaf(key)?;
        let entry = self.leaves[leaf_index].entry;
        if entry.key != *key {
            return None;
        }
        self.leaves.free_indexes.push(leaf_index);
        if let Some(parent_index) = parent {
            let branch = self.branches[parent_index];
            let (grandparent, _) = self.invalidate_path(key, Some(branch.bit_index));
            self.set_child(grandparent, key, branch.select_children(key).1);
            self.branches.free_indexes.push(parent_index);
        } else {
            self.root = None;
        }
        Some(entry.value)
    }

    /// Rehashes the changed branches and returns the root, or [`Hash::ZERO`] if the map is empty.
    pub fn compute_root(&mut self) -> Hash {
        self.root.map_or(Hash::ZERO, |root| self.compute_hash(root))
    }

    /// Builds a proof of the value of `key`, or of its absence.
    pub fn prove(&mut self, key: &Hash) -> MapProof {
        let Some(mut node) = self.root else { return MapProof::default() };
        let mut steps = Vec::new();
        let entry = loop {
            let branch = match node {
                NodeId::Leaf(index) => break self.leaves[index].entry,
                NodeId::Branch(index) => self.branches[index],
            };
            let (child, sibling) = branch.select_children(key);
            let sibling = self.compute_hash(sibling);
            steps.push(MapProofStep { bit_index: branch.bit_index, sibling });
            node = child;
        };
        steps.reverse();
        MapProof { other_leaf: (entry.key != *key).then_some(entry), steps }
    }

    /// Returns the indexes of the leaf at which a lookup of `key` ends and of its parent branch.
    fn find_leaf(&self, key: &Hash) -> Option<(u32, Option<u32>)> {
        let (mut node, mut parent) = (self.root?, None);
        loop {
            match node {
                NodeId::Leaf(index) => return Some((index, parent)),
                NodeId::Branch(index) => {
                    parent = Some(index);
                    node = self.branches[index].select_children(key).0;
                }
            }
        }
    }

    /// Clears the hash of each branch on the path of `key` that tests a bit before `end_bit`
    /// (`None`: any bit). Returns the index of the last such branch and the node after it.
    fn invalidate_path(&mut self, key: &Hash, end_bit: Option<u8>) -> (Option<u32>, NodeId) {
        let (mut parent, mut node) = (None, self.root.expect("the map is not empty"));
        while let NodeId::Branch(index) = node {
            let branch = &mut self.branches[index];
            if end_bit.is_some_and(|end_bit| branch.bit_index >= end_bit) {
                break;
            }
            branch.hash = None;
            (parent, node) = (Some(index), branch.select_children(key).0);
        }
        (parent, node)
    }

    /// Replaces the child of `parent` on the path of `key`, or the root if `parent` is `None`.
    fn set_child(&mut self, parent: Option<u32>, key: &Hash, child: NodeId) {
        match parent {
            Some(index) => {
                let branch = &mut self.branches[index];
                branch.children[get_bit(key, branch.bit_index)] = child;
            }
            None => self.root = Some(child),
        }
    }

    /// Recurses through at most 256 branches, because `bit_index` increases along every path.
    fn compute_hash(&mut self, node: NodeId) -> Hash {
        let index = match node {
            NodeId::Leaf(index) => return self.leaves[index].hash,
            NodeId::Branch(index) => index,
        };
        let Branch { bit_index, children: [left, right], hash } = self.branches[index];
        hash.unwrap_or_else(|| {
            let hash = hash_branch(bit_index, &[self.compute_hash(left), self.compute_hash(right)]);
            *self.branches[index].hash.insert(hash)
        })
    }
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
