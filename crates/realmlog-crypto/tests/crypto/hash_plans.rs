//! Planned hashes against those that are computed one node at a time.

use rand::prelude::*;
use realmlog_crypto::{Hash, HashPlan, MerkleMap, MountainRange, PlannedRange};

use crate::generate_hashes;

#[test]
fn one_plan_gives_the_roots_of_many_versions() {
    let rng = &mut StdRng::seed_from_u64(1);
    for keys in [1, 3, 200].map(generate_hashes) {
        let (mut map, mut range) = (MerkleMap::default(), MountainRange::default());
        let (mut expected_map, mut expected_range) = (map.clone(), range.clone());
        for _ in 0..200 {
            let (mut plan, mut planned_range, mut roots) =
                (HashPlan::default(), PlannedRange::new(&range), Vec::new());
            for _ in 0..rng.random_range(0..40) {
                let (key, value) = (*keys.choose(rng).unwrap(), Hash(rng.random()));
                match rng.random_range(0..6) {
                    0 | 1 => [&mut map, &mut expected_map]
                        .into_iter()
                        .for_each(|map| map.insert(key, value)),
                    2 => assert_eq!(map.remove(&key), expected_map.remove(&key)),
                    3 => {
                        let leaves = &[key, value].repeat(5)[..rng.random_range(0..10)];
                        planned_range.plan_appends(&range, leaves, &mut plan);
                        leaves.iter().for_each(|leaf| expected_range.append(*leaf));
                    }
                    _ => {
                        roots.push((map.plan_root(&mut plan), expected_map.compute_root()));
                        roots.push((
                            planned_range.plan_root(&range, &mut plan),
                            expected_range.root(),
                        ));
                    }
                }
            }
            let results = plan.evaluate();
            roots.into_iter().for_each(|(slot, expected)| assert_eq!(results[slot], expected));
            map.finish_plan(&results);
            planned_range.finish(&mut range, &results);
            assert_eq!(map.clone().prove(&keys[0]), expected_map.prove(&keys[0]));
            assert_eq!(range, expected_range);
        }
    }
}
