//! The index, compared with a map in memory.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use realmlog_store::disk::Disk;
use realmlog_store::{IndexKey, Store};

#[test]
fn colliding_keys_yield_all_locations_newest_first_across_merges_and_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let mut random = StdRng::seed_from_u64(3);
    let keys: Vec<u64> = (0..2000).map(|_| random.random()).chain([0, u64::MAX]).collect();
    let mut expected = BTreeMap::<u64, Vec<u64>>::new();
    for _ in 0..20 {
        let store = Store::open(&directory.path().join("store"), Disk::new(), 4096).unwrap();
        store.discard_tail(store.get_checkpoint_ends()).unwrap();
        for _ in 0..random.random_range(500..1500) {
            let key = keys[random.random_range(0..keys.len())];
            let mut writer = store.lock_writer();
            let location = writer.append_record(|_, output| output.push(0));
            writer.insert_key(IndexKey(key), location);
            expected.entry(key).or_default().insert(0, location);
        }
        store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
        store.merge_index_runs().unwrap();

        for key in &keys {
            let min_location = random.random_range(0..store.get_ends().get_record_end());
            let mut found = Vec::new();
            let collect_location = |location| {
                found.push(location);
                Ok(None::<()>)
            };
            store.find_by_key(IndexKey(*key), min_location, collect_location).unwrap();
            let mut locations = expected.get(key).cloned().unwrap_or_default();
            locations.retain(|location| *location >= min_location);
            assert_eq!(found, locations);
        }
    }
}
