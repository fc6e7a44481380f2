//! Tests of the public API. The reference hashes follow `docs/merkle.md` and use only `sha256`.

mod hash_plans;
mod hashes;
mod keys;
mod merkle_map;
mod merkle_paths;

use realmlog_crypto::{Hash, MerkleMap, MerkleTree, MountainRange, sha256};

fn generate_hashes(count: usize) -> Vec<Hash> {
    (0..count as u32).map(|index| sha256(&index.to_le_bytes())).collect()
}

fn hash_node(prefix: &[u8], left: Hash, right: Hash) -> Hash {
    sha256(&[prefix, &left.0, &right.0].concat())
}

/// Returns every value whose Borsh encoding differs from that of `value` in one bit.
fn list_bit_flips<T: borsh::BorshSerialize + borsh::BorshDeserialize>(value: &T) -> Vec<T> {
    let bytes = borsh::to_vec(value).unwrap();
    let flip_bit = |bit: usize| {
        let mut bytes = bytes.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        borsh::from_slice(&bytes).ok()
    };
    (0..8 * bytes.len()).filter_map(flip_bit).collect()
}

#[test]
fn documented_examples_are_current() {
    let leaves = [0x11, 0x22, 0x33].map(|byte| Hash([byte; 32]));
    let (mut range, mut map) = (MountainRange::default(), MerkleMap::default());
    (1..=7).for_each(|index| range.append(Hash([0x11 * index; 32])));
    leaves.iter().for_each(|key| map.insert(*key, Hash([0xff; 32])));
    for root in [MerkleTree::build(&leaves).root(), range.root(), map.compute_root()] {
        assert!(include_str!("../../../../docs/merkle.md").contains(&root.to_string()), "{root}");
    }
}
