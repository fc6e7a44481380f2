//! Injected disk faults.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;

use realmlog_store::disk::{BudgetLevel, Disk, DiskFaults, WriteClass};
use realmlog_store::{BodyLog, IndexKey, SnapshotWriter, Store};

#[test]
fn power_loss_undoes_only_unsynced_changes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("log");
    let disk = Disk::with_fault_injection();
    let file = disk.create_file(&path).unwrap();
    file.write_all_at(b"durable", 0).unwrap();
    file.sync().unwrap();
    disk.sync_directory(directory.path()).unwrap();
    file.write_all_at(b"overwritten and extended", 3).unwrap();
    file.set_length(2).unwrap();

    disk.simulate_power_loss().unwrap();

    assert_eq!(fs::read(&path).unwrap(), b"durable");
    assert!(file.write_all_at(b"late", 0).is_err());
    assert!(file.sync().is_err());
}

#[test]
fn full_disk_refuses_growth_and_allows_overwrites() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Disk::with_fault_injection();
    let file = disk.create_file(&directory.path().join("log")).unwrap();
    file.write_all_at(&[0; 8], 0).unwrap();
    disk.set_faults(DiskFaults { is_full: true, ..DiskFaults::default() });

    file.write_all_at(&[1; 8], 0).unwrap();
    assert_eq!(file.write_all_at(&[1; 8], 1).unwrap_err().kind(), ErrorKind::StorageFull);
}

#[test]
fn failed_replacement_keeps_previous_content() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("manifest");
    let disk = Disk::with_fault_injection();
    disk.replace_file(&path, b"first").unwrap();
    disk.set_faults(DiskFaults { fail_sync: true, ..DiskFaults::default() });

    assert!(disk.replace_file(&path, b"second").is_err());
    assert_eq!(fs::read(&path).unwrap(), b"first");
}

#[test]
fn power_loss_undoes_creations_and_removals_after_the_last_directory_sync() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    let disk = Disk::with_fault_injection();
    let write_file = |name: &str| {
        let file = disk.create_file(&get_path(name)).unwrap();
        file.write_all_at(name.as_bytes(), 0).unwrap();
        file.sync().unwrap();
    };
    write_file("synced removal");
    write_file("unsynced removal");
    disk.remove_file(&get_path("synced removal")).unwrap();
    disk.sync_directory(directory.path()).unwrap();
    disk.remove_file(&get_path("unsynced removal")).unwrap();
    write_file("unsynced creation");

    disk.simulate_power_loss().unwrap();

    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    assert_eq!(fs::read(get_path("unsynced removal")).unwrap(), b"unsynced removal");
}

#[test]
fn budget_counts_a_hole_that_is_filled_after_a_measurement() {
    const CHUNK_BYTES: u64 = 512 << 10;
    let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let file = disk.create_file(&directory.path().join("incoming")).unwrap();
    let write_chunk =
        |index| file.write_all_at(&vec![1; CHUNK_BYTES as usize], index * CHUNK_BYTES).unwrap();
    write_chunk(2);
    disk.get_budget().update_usage(None, || Ok((CHUNK_BYTES, 1 << 30))).unwrap();

    [0, 1, 1].into_iter().for_each(write_chunk);

    assert_eq!(disk.get_budget().get_used_bytes(), 3 * CHUNK_BYTES);
}

#[test]
fn sparse_chunks_in_any_order_allocate_only_their_nonzero_blocks() {
    const CHUNK_BYTES: usize = 512 << 10;
    let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let file = disk.create_file(&directory.path().join("incoming")).unwrap();
    let mut content = vec![0; 4 * CHUNK_BYTES - 100];
    for offset in [0, 4_095, 4_096, CHUNK_BYTES - 1, 2 * CHUNK_BYTES + 10_000] {
        content[offset] = 1;
    }

    for index in [2, 0, 3, 1, 2] {
        let chunk = content.chunks(CHUNK_BYTES).nth(index).unwrap();
        file.write_sparse_at(chunk, (index * CHUNK_BYTES) as u64).unwrap();
    }

    assert!(fs::read(file.get_path()).unwrap() == content);
    let allocated_bytes = file.get_metadata().unwrap().blocks() * 512;
    for byte_count in [allocated_bytes, disk.get_budget().get_used_bytes()] {
        assert!((16 << 10..=32 << 10).contains(&byte_count), "{byte_count} bytes are in use");
    }
}

#[test]
fn write_in_progress_does_not_count_twice_toward_exhaustion() {
    let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let budget = disk.get_budget();
    budget.update_usage(Some(10_000), || Ok((7_000, 1 << 30))).unwrap();

    let _room = budget.try_reserve_room(WriteClass::Bulk, 1_400).unwrap();
    let file = disk.create_file(&directory.path().join("page")).unwrap();
    file.write_all_at(&[1; 1_400], 0).unwrap();

    assert!(!budget.is_exhausted());
    let _unapplied_room = budget.reserve_deferred_room(700);
    assert!(budget.is_exhausted());
}

#[test]
fn buffered_bytes_count_once_against_the_budget() {
    const BODY_BYTES: u64 = 1 << 20;
    let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let store = Store::open(directory.path(), disk.clone(), 1 << 20).unwrap();
    let budget = disk.get_budget();
    budget.update_usage(Some(100 << 20), || Ok((80 << 20, 1 << 30))).unwrap();
    // A write of content may end at 95 MiB.
    let list_admissions = || {
        [13, 14].map(|count| budget.has_room(WriteClass::Content, count * BODY_BYTES + (1 << 16)))
    };
    assert_eq!(list_admissions(), [true, true]);

    store.lock_writer().append_body(BodyLog::Messages, &[&vec![1; BODY_BYTES as usize]]);

    assert_eq!(list_admissions(), [true, false]);
    store.flush().unwrap();
    assert_eq!(list_admissions(), [true, false]);
}

#[test]
fn index_entries_reduce_the_share_before_and_after_their_checkpoint() {
    const KEY_COUNT: u64 = 100_000;
    let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let store = Store::open(directory.path(), disk.clone(), 1 << 20).unwrap();
    let budget = disk.get_budget();
    budget.update_usage(Some(100_000_000), || Ok((85_000_000, 1 << 30))).unwrap();
    assert_eq!(budget.get_share_bytes(), Some(5_000_000));
    // An entry has 14 bytes.
    let assert_share = || {
        let share_bytes = budget.get_share_bytes().unwrap();
        assert!((3_500_000..3_700_000).contains(&share_bytes), "the share is {share_bytes} bytes");
    };

    let mut writer = store.lock_writer();
    let location = writer.append_record(|_, output| output.push(1));
    (0..KEY_COUNT).for_each(|index| writer.insert_key(IndexKey(index.reverse_bits()), location));
    drop(writer);

    assert_share();
    let position = store.begin_checkpoint();
    store.flush().unwrap();
    assert_share();
    store.write_checkpoint(&position, |_| Ok(())).unwrap();
    assert_share();
}

#[test]
fn standby_room_lowers_the_warning_and_holds_a_checkpoint() {
    let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let store = Store::open(directory.path(), disk.clone(), 1 << 20).unwrap();
    let budget = disk.get_budget();
    budget.update_usage(Some(20 << 20), || Ok((13 << 20, 1 << 30))).unwrap();
    budget.set_standby_bytes(4 << 20);
    let mut levels = vec![budget.get_level()];

    let write_values = |writer: &mut SnapshotWriter| {
        writer.put_value((0, [0; 32]), &vec![1; 4 << 20])?;
        levels.push(budget.get_level());
        Ok(())
    };
    store.write_checkpoint(&store.begin_checkpoint(), write_values).unwrap();

    // This checkpoint has replaced no earlier copy.
    levels.push(budget.get_level());
    assert_eq!(levels, [BudgetLevel::Warning, BudgetLevel::Warning, BudgetLevel::Exhausted]);
}

#[test]
fn standby_room_stops_content_but_not_erasures() {
    let disk = Disk::default();
    let budget = disk.get_budget();
    budget.update_usage(Some(16 << 20), || Ok((10 << 20, 1 << 30))).unwrap();
    budget.set_standby_bytes(8 << 20);

    assert!(!budget.has_room(WriteClass::Content, 1));
    assert!(budget.has_room(WriteClass::LegacyErasure, 1));
    assert!(budget.has_room(WriteClass::Replication, 1));
}
