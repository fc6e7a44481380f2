//! Compacting and merging spans.

use std::path::Path;

use realmlog_store::disk::{Disk, DiskFaults};
use realmlog_store::{BodyLog, KeptItems, Store, StoreError};

#[test]
fn merged_packs_have_exactly_the_kept_items() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || Store::open(directory.path(), Disk::new(), 4096).unwrap();
    let (store, mut items) = (open_store(), Vec::new());
    for _ in 0..8 {
        let first_index = items.len();
        for value in 0..200u8 {
            let mut writer = store.lock_writer();
            let body = writer.append_body(BodyLog::Messages, &[&[value; 40]]);
            items.push((value, writer.append_record(|_, output| output.extend([value; 40])), body));
        }
        store.seal_span(|| 0, 0).unwrap();
        store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
        let mut kept = KeptItems::default();
        for (_, location, body) in items[first_index..].iter().step_by(2) {
            kept.keep_record(&store.create_reader().read_record(*location).unwrap());
            kept.keep_body(body);
        }
        store.compact_span(store.list_spans().last().unwrap(), kept).unwrap();
    }

    while store.merge_compacted_spans(u64::MAX).unwrap() {}

    drop(store);
    let store = open_store();
    // Merging goes from the oldest pair on, and leaves each pack over twice the size of the next.
    assert!(store.list_spans().len() <= 3, "{:?}", store.list_spans());
    let mut reader = store.create_reader();
    for (value, location, body) in items {
        match (reader.read_record(location), reader.read_body(&body)) {
            (Ok(record), Ok(Some(content))) if value % 2 == 0 => {
                assert_eq!(
                    (&record.payload[..], &content[..]),
                    (&[value; 40][..], &[value; 40][..])
                )
            }
            (Err(StoreError::NotLocal), Err(StoreError::NotLocal)) if value % 2 == 1 => {}
            other => panic!("item {value}: {other:?}"),
        }
    }
}

#[test]
fn disk_usage_counts_a_span_once_during_its_compaction() {
    let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::with_fault_injection());
    let store = Store::open(directory.path(), disk.clone(), 1 << 20).unwrap();
    let mut kept = KeptItems::default();
    for _ in 0..100 {
        kept.keep_body(&store.lock_writer().append_body(BodyLog::Messages, &[&[1; 10_000]]));
    }
    store.seal_span(|| 0, 0).unwrap();
    store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
    disk.set_faults(DiskFaults { sync_delay_ms: 50, ..DiskFaults::default() });

    std::thread::scope(|scope| {
        let compaction = scope.spawn(|| store.compact_span(&store.list_spans()[0], kept).unwrap());
        while !compaction.is_finished() {
            let byte_count = store.measure_disk_usage().unwrap();
            assert!((900_000..1_800_000).contains(&byte_count), "measured {byte_count} bytes");
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    });
}

#[test]
fn packs_allocate_no_blocks_for_erased_bodies() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || Store::open(directory.path(), Disk::new(), 1 << 20).unwrap();
    let (store, mut bodies) = (open_store(), Vec::new());
    let contents = [vec![1; 5000], vec![0; 9000], [vec![0; 9000], vec![2]].concat()];
    for _ in 0..2 {
        let (mut kept, mut erased_bodies) = (KeptItems::default(), Vec::new());
        for content in &contents {
            for content in [content, &vec![3; 600_000]] {
                let body = store.lock_writer().append_body(BodyLog::Messages, &[content]);
                let is_erased = content[0] == 3;
                kept.keep_body(&body);
                erased_bodies.extend(is_erased.then_some(body));
                bodies.push((body, (!is_erased).then(|| content.clone())));
            }
        }
        store.seal_span(|| 0, 0).unwrap();
        store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
        assert!(store.erase_bodies(erased_bodies).unwrap().is_empty());
        let span = *store.list_spans().last().unwrap();
        let (_, remaining_bytes) = store.estimate_compaction(&span, &mut kept).unwrap();
        assert!(remaining_bytes < 300_000, "estimated {remaining_bytes} bytes");
        store.compact_span(&span, kept).unwrap();
    }

    assert!(store.merge_compacted_spans(u64::MAX).unwrap());

    drop(store);
    let store = open_store();
    let byte_count = store.measure_disk_usage().unwrap();
    assert!(byte_count < 600_000, "measured {byte_count} bytes");
    for (body, expected) in bodies {
        let content = store.create_reader().read_body(&body).unwrap();
        assert_eq!(content.as_deref(), expected.as_deref());
    }
}

/// Opens a store that keeps its whole tail, or else only the records before `record_end`.
fn open_with_tail(directory: &Path, record_end: Option<u64>) -> Store {
    let store = Store::open_with_manifest_copy(directory, Disk::new(), 1 << 20).unwrap();
    let mut ends = store.get_ends();
    ends.extend_record_log(record_end.unwrap_or(ends.get_record_end()));
    store.discard_tail(ends).unwrap();
    store
}

/// Appends a span of one record with `byte_count` bytes, and returns its end.
fn append_span(store: &Store, byte_count: usize, time: u64) -> u64 {
    store.lock_writer().append_record(|_, output| output.extend(vec![1; byte_count]));
    assert!(store.seal_span(|| time, 0).unwrap());
    store.get_ends().get_record_end()
}

fn list_saved_seals(store: &Store) -> Vec<(u64, u64)> {
    store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
    let spans = store.list_spans().into_iter();
    spans.map(|span| (span.get_record_locations().end, span.get_seal_time())).collect()
}

#[test]
fn seals_after_the_last_checkpoint_survive_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_with_tail(directory.path(), None);
    append_span(&store, 100, 1);
    let mut expected_seals = list_saved_seals(&store);
    expected_seals.extend([2, 3, 4].map(|time| (append_span(&store, 100, time), time)));
    drop(store);

    drop(open_with_tail(directory.path(), None));
    let store = open_with_tail(directory.path(), None);

    assert_eq!(list_saved_seals(&store), expected_seals);
    let mut names = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    assert!(!names.any(|name| name.to_string_lossy().ends_with(".seal")));
}

#[test]
fn seal_in_a_discarded_tail_does_not_return() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_with_tail(directory.path(), None);
    let [first_end, second_end] = [1, 2].map(|time| append_span(&store, 100, time));
    drop(store);
    let store = open_with_tail(directory.path(), Some(first_end));
    store.lock_writer().append_record(|_, output| output.extend([2; 100]));
    store.flush().unwrap();
    assert_eq!(store.get_ends().get_record_end(), second_end);
    drop(store);

    let store = open_with_tail(directory.path(), None);

    assert_eq!(list_saved_seals(&store), [(first_end, 1)]);
}
