//! Compares `MerkleMap` with tries of arity 2, 4 and 16 that have no path compression.

use std::hint::black_box;
use std::time::Instant;

use realmlog_crypto::{Hash, MerkleMap, hash_tagged, sha256};

const UPDATES_PER_PASS: usize = 1024;
const PASS_COUNT: usize = 101;

trait Map {
    fn insert(&mut self, key: Hash, value: Hash);
    fn compute_root(&mut self) -> Hash;
    fn count_proof_bytes(&mut self, key: &Hash) -> usize;
}

impl Map for MerkleMap {
    fn insert(&mut self, key: Hash, value: Hash) {
        MerkleMap::insert(self, key, value)
    }

    fn compute_root(&mut self) -> Hash {
        MerkleMap::compute_root(self)
    }

    fn count_proof_bytes(&mut self, key: &Hash) -> usize {
        33 * self.prove(key).steps.len()
    }
}

#[derive(Clone, Copy)]
enum Child {
    Empty,
    Leaf(u32),
    Branch(u32),
}

struct Branch<const ARITY: usize> {
    children: [Child; ARITY],
    hashes: [Hash; ARITY],
    dirty_mask: u16,
}

impl<const ARITY: usize> Branch<ARITY> {
    const EMPTY: Self =
        Self { children: [Child::Empty; ARITY], hashes: [Hash::ZERO; ARITY], dirty_mask: 0 };
}

/// A leaf is at the first level where its key is alone. Branch 0 is the root.
struct Trie<const ARITY: usize> {
    branches: Vec<Branch<ARITY>>,
    leaves: Vec<(Hash, Hash)>,
}

impl<const ARITY: usize> Trie<ARITY> {
    fn create() -> Box<dyn Map> {
        Box::new(Self { branches: vec![Branch::EMPTY], leaves: Vec::new() })
    }

    fn get_digit(key: &Hash, level: u32) -> usize {
        (read_prefix(key) >> (level * ARITY.ilog2())) % ARITY
    }

    fn hash_branch(&mut self, index: usize) -> Hash {
        while self.branches[index].dirty_mask != 0 {
            let digit = self.branches[index].dirty_mask.trailing_zeros() as usize;
            self.branches[index].dirty_mask ^= 1 << digit;
            self.branches[index].hashes[digit] = match self.branches[index].children[digit] {
                Child::Empty => Hash::ZERO,
                Child::Leaf(leaf) => hash_tagged(2, &self.leaves[leaf as usize]),
                Child::Branch(child) => self.hash_branch(child as usize),
            };
        }
        hash_tagged(3, &self.branches[index].hashes)
    }
}

impl<const ARITY: usize> Map for Trie<ARITY> {
    fn insert(&mut self, key: Hash, value: Hash) {
        let mut index = 0;
        for level in 0.. {
            let digit = Self::get_digit(&key, level);
            self.branches[index].dirty_mask |= 1 << digit;
            match self.branches[index].children[digit] {
                Child::Branch(child) => index = child as usize,
                Child::Empty => {
                    self.branches[index].children[digit] = Child::Leaf(self.leaves.len() as u32);
                    return self.leaves.push((key, value));
                }
                Child::Leaf(leaf) if self.leaves[leaf as usize].0 == key => {
                    self.leaves[leaf as usize].1 = value;
                    return;
                }
                Child::Leaf(leaf) => {
                    let other_digit = Self::get_digit(&self.leaves[leaf as usize].0, level + 1);
                    let mut branch = Branch { dirty_mask: 1 << other_digit, ..Branch::EMPTY };
                    branch.children[other_digit] = Child::Leaf(leaf);
                    self.branches[index].children[digit] =
                        Child::Branch(self.branches.len() as u32);
                    index = self.branches.len();
                    self.branches.push(branch);
                }
            }
        }
    }

    fn compute_root(&mut self) -> Hash {
        self.hash_branch(0)
    }

    /// Counts a bitmap per level and the siblings that are not empty.
    fn count_proof_bytes(&mut self, key: &Hash) -> usize {
        let (mut child, mut level, mut byte_count) = (Child::Branch(0), 0, 0);
        while let Child::Branch(index) = child {
            let children = &self.branches[index as usize].children;
            let child_count =
                children.iter().filter(|child| !matches!(child, Child::Empty)).count();
            byte_count += ARITY.div_ceil(8) + 32 * (child_count - 1);
            (child, level) = (children[Self::get_digit(key, level)], level + 1);
        }
        byte_count
    }
}

fn read_prefix(hash: &Hash) -> usize {
    usize::from_le_bytes(hash.0.as_chunks().0[0])
}

fn measure_microseconds(map: &mut dyn Map, updates: &[(Hash, Hash)], batch_length: usize) -> f64 {
    let start = Instant::now();
    for batch in updates.chunks(batch_length) {
        batch.iter().for_each(|(key, value)| map.insert(*key, *value));
        black_box(map.compute_root());
    }
    start.elapsed().as_secs_f64() * 1e6 / updates.len() as f64
}

fn main() {
    let mut hashes = (0u64..).map(|index| sha256(&index.to_le_bytes()));
    for key_count in [30, 100_000, 2_000_000] {
        let keys: Vec<_> = hashes.by_ref().take(key_count).collect();
        let mut maps = [
            ("crit-bit", Box::new(MerkleMap::default()) as Box<dyn Map>),
            ("arity 2", Trie::<2>::create()),
            ("arity 4", Trie::<4>::create()),
            ("arity 16", Trie::<16>::create()),
        ]
        .map(|(name, mut map)| {
            keys.iter().for_each(|key| map.insert(*key, *key));
            map.compute_root();
            (name, map, [Vec::new(), Vec::new()])
        });
        for _ in 0..PASS_COUNT {
            for (_, map, costs) in &mut maps {
                for (costs, batch_length) in costs.iter_mut().zip([1, 64]) {
                    let values = hashes.by_ref().take(UPDATES_PER_PASS);
                    let updates: Vec<_> = values
                        .map(|value| (keys[read_prefix(&value) % key_count], value))
                        .collect();
                    costs.push(measure_microseconds(map.as_mut(), &updates, batch_length));
                }
            }
        }
        for (name, mut map, costs) in maps {
            let [single, batched] = costs
                .map(|mut costs| *costs.select_nth_unstable_by(PASS_COUNT / 2, f64::total_cmp).1);
            let proof_bytes =
                keys.iter().map(|key| map.count_proof_bytes(key)).sum::<usize>() / key_count;
            println!(
                "{key_count} keys, {name}: {single:.2} us, batched {batched:.2} us, proof {proof_bytes} bytes"
            );
        }
    }
}
