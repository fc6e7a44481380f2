//! The Merkle map against a recursive reference, and forged proofs.

use std::collections::BTreeMap;

use rand::prelude::*;
use realmlog_crypto::{Hash, HashPlan, MapBuilder, MapLeaf, MapProof, MapProofStep, MerkleMap};

use crate::{generate_hashes, hash_node, list_bit_flips};

const VALUE: Hash = Hash([9; 32]);

fn compute_reference_root(sorted_entries: &[(&Hash, &Hash)]) -> Hash {
    let is_set = |key: &Hash, bit: usize| key.0[bit / 8] & (0x80 >> (bit % 8)) != 0;
    match *sorted_entries {
        [] => Hash::ZERO,
        [(key, value)] => hash_node(&[0x02], *key, *value),
        [(first, _), .., (last, _)] => {
            let bit = (0..256).find(|&bit| is_set(first, bit) != is_set(last, bit)).unwrap();
            let (left, right) = sorted_entries
                .split_at(sorted_entries.partition_point(|(key, _)| !is_set(key, bit)));
            hash_node(
                &[0x03, bit as u8],
                compute_reference_root(left),
                compute_reference_root(right),
            )
        }
    }
}

fn build_map(keys: &[Hash]) -> MerkleMap {
    let mut map = MerkleMap::default();
    keys.iter().for_each(|key| map.insert(*key, VALUE));
    map
}

/// A map keeps its buckets once it has been large.
fn create_empty_bucketed_map() -> MerkleMap {
    let keys = generate_hashes(17_000);
    let mut map = build_map(&keys);
    keys.iter().for_each(|key| assert_eq!(map.remove(key), Some(VALUE)));
    map
}

#[test]
fn random_updates_match_the_reference() {
    let rng = &mut StdRng::seed_from_u64(1);
    // Keys with one set bit make the deepest possible trie.
    let mut deep_keys = vec![Hash::ZERO; 257];
    (0..256).for_each(|bit| deep_keys[bit].0[bit / 8] = 1 << (bit % 8));
    for keys in [generate_hashes(3), generate_hashes(200), deep_keys] {
        for mut map in [MerkleMap::default(), create_empty_bucketed_map()] {
            let mut model = BTreeMap::new();
            for round in 0..1000 {
                for _ in 0..rng.random_range(1..5) {
                    let (key, value) = (*keys.choose(rng).unwrap(), Hash(rng.random()));
                    if rng.random_bool(0.6) {
                        map.insert(key, value);
                        model.insert(key, value);
                    } else {
                        assert_eq!(map.remove(&key), model.remove(&key));
                    }
                }
                let expected = compute_reference_root(&Vec::from_iter(&model));
                if round % 2 == 0 {
                    let mut plan = HashPlan::default();
                    let slot = map.plan_root(&mut plan);
                    let results = plan.evaluate();
                    map.finish_plan(&results);
                    assert_eq!(results[slot], expected);
                }
                let key = keys.choose(rng).unwrap();
                assert_eq!(map.prove(key).compute_root(key, model.get(key)), Some(expected));
                assert_eq!(
                    (map.compute_root(), map.len(), map.get(key)),
                    (expected, model.len(), model.get(key))
                );
            }
        }
    }
}

#[test]
fn a_large_map_takes_under_100_bytes_per_key() {
    let keys = generate_hashes(100_000);
    assert!(build_map(&keys).estimate_heap_bytes() < 100 * keys.len());
}

#[test]
fn a_bulk_load_equals_single_insertions() {
    for keys in [0, 1, 2500, 17_000].map(generate_hashes) {
        let mut builder = MapBuilder::default();
        keys.iter().for_each(|&key| builder.add_leaf(MapLeaf { key, value: VALUE }));
        let (mut map, mut expected) = (builder.build_map(), build_map(&keys));
        assert_eq!(map.compute_root(), expected.compute_root());
        assert!(keys.iter().all(|key| map.prove(key) == expected.prove(key)));
    }
}

#[test]
fn every_bit_of_a_proof_affects_the_root() {
    let keys = generate_hashes(20);
    let mut map = build_map(&keys[..10]);
    let root = Some(map.compute_root());
    for key in &keys {
        for altered in list_bit_flips(&map.prove(key)) {
            assert_ne!(altered.compute_root(key, map.get(key)), root);
        }
    }
}

#[test]
fn no_combination_of_path_and_leaf_proves_a_false_claim() {
    let keys = generate_hashes(24);
    let mut map = build_map(&keys[..16]);
    let root = Some(map.compute_root());
    let leaves = keys.iter().map(|&key| Some(MapLeaf { key, value: VALUE })).chain([None]);
    for other_leaf in leaves {
        for path_key in &keys {
            let proof = MapProof { other_leaf, ..map.prove(path_key) };
            for key in &keys {
                let false_claim = map.get(key).is_none().then_some(&VALUE);
                assert_ne!(proof.compute_root(key, false_claim), root);
                assert_ne!(proof.compute_root(key, Some(&Hash::ZERO)), root);
            }
        }
    }
}

#[test]
fn a_branch_does_not_pass_as_a_leaf() {
    let keys = [Hash::ZERO, Hash([0xff; 32])];
    let [key, value] = keys.map(|key| hash_node(&[0x02], key, VALUE));
    let proof = MapProof { other_leaf: Some(MapLeaf { key, value }), steps: Vec::new() };
    assert_ne!(proof.compute_root(&keys[0], None), Some(build_map(&keys).compute_root()));
}

#[test]
fn malformed_proofs_are_refused() {
    let key = Hash::ZERO;
    let other_leaf = Some(MapLeaf { key: Hash([0xff; 32]), value: VALUE });
    let step = MapProofStep { bit_index: 3, sibling: VALUE };
    for (reason, other_leaf, steps, value) in [
        ("unhashed leaf", other_leaf, vec![], Some(&VALUE)),
        ("absence without a leaf", None, vec![step], None),
        ("leaf outside the lookup path", other_leaf, vec![step], None),
        ("repeated bit index", None, vec![step, step], Some(&VALUE)),
    ] {
        assert_eq!(MapProof { other_leaf, steps }.compute_root(&key, value), None, "{reason}");
    }
}
