//! The batch tree and the mountain range.

use realmlog_crypto::{Hash, MerklePath, MerkleTree, MountainProof, MountainRange};

use crate::{generate_hashes, hash_node, list_bit_flips};

fn compute_tree_root(tag: u8, leaves: &[Hash]) -> Hash {
    if leaves.len() < 2 {
        return leaves.first().copied().unwrap_or(Hash::ZERO);
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    hash_node(&[tag], compute_tree_root(tag, left), compute_tree_root(tag, right))
}

fn compute_mountain_root(leaves: &[Hash]) -> Hash {
    if leaves.len().count_ones() < 2 {
        return compute_tree_root(0x01, leaves);
    }
    let (older, newest) = leaves.split_at(leaves.len() & (leaves.len() - 1));
    hash_node(&[0x01], compute_mountain_root(older), compute_tree_root(0x01, newest))
}

#[test]
fn tree_roots_and_paths_match_the_reference() {
    for leaves in (0..70).map(generate_hashes) {
        let tree = MerkleTree::build(&leaves);
        assert_eq!(tree.root(), compute_tree_root(0x00, &leaves));
        for (index, leaf) in leaves.iter().enumerate() {
            assert_eq!(tree.build_path(index).compute_root(*leaf), Some(tree.root()));
        }
    }
}

#[test]
fn mountain_roots_and_proofs_match_the_reference_across_serialization() {
    let leaves = generate_hashes(70);
    let mut range = MountainRange::default();
    for (count, next_leaf) in leaves.iter().enumerate() {
        assert_eq!(
            (range.len(), range.root()),
            (count as u64, compute_mountain_root(&leaves[..count]))
        );
        let build_proof = |index| MountainProof::build(leaves[..count].iter().copied(), index);
        for (leaf, index) in leaves[..count].iter().zip(0..) {
            assert_eq!(build_proof(index).unwrap().compute_root(*leaf), Some(range.root()));
        }
        assert_eq!(build_proof(range.len()), None);
        range = borsh::from_slice(&borsh::to_vec(&range).unwrap()).unwrap();
        range.append(*next_leaf);
    }
}

#[test]
fn every_bit_of_a_path_affects_the_root() {
    let leaves = generate_hashes(11);
    for (index, &leaf) in leaves.iter().enumerate() {
        let path = MerkleTree::build(&leaves).build_path(index);
        for altered in list_bit_flips(&path) {
            assert_ne!(altered.compute_root(leaf), path.compute_root(leaf));
        }
        let proof = MountainProof::build(leaves.iter().copied(), index as u64).unwrap();
        for altered in list_bit_flips(&proof) {
            assert_ne!(altered.compute_root(leaf), proof.compute_root(leaf));
        }
    }
}

#[test]
fn paths_above_the_maximum_length_are_refused() {
    for length in [24, 25, 32, 128, 129] {
        let path = MerklePath { directions: 1, siblings: generate_hashes(length) };
        assert_eq!(path.compute_root(Hash::ZERO).is_some(), length <= 24);
        let proof = MountainProof { directions: 1, siblings: path.siblings };
        assert_eq!(proof.compute_root(Hash::ZERO).is_some(), length <= 128);
    }
}
