//! The durability of a loaded checkpoint, and the stability of an exported one.

use std::fs;
use std::io::Read;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use realmlog_store::disk::{Disk, DiskFaults};
use realmlog_store::{BodyLog, DEFAULT_SEGMENT_BYTES, Store, StoreError};

#[test]
fn store_does_not_open_unless_its_manifest_is_durable() {
    let directory = tempfile::tempdir().unwrap();
    let (path, disk) = (directory.path().join("store"), Disk::with_fault_injection());
    drop(Store::open(&path, disk.clone(), DEFAULT_SEGMENT_BYTES).unwrap());
    disk.set_faults(DiskFaults { fail_sync: true, ..DiskFaults::default() });

    let result = Store::open(&path, disk, DEFAULT_SEGMENT_BYTES);

    assert!(matches!(result, Err(StoreError::SyncFailed(_))));
}

#[test]
fn age_that_a_wrong_clock_recorded_restarts_and_is_never_overestimated() {
    const RETENTION_MS: u64 = 1000;
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), Disk::new(), DEFAULT_SEGMENT_BYTES).unwrap();
    let body = store.lock_writer().append_body(BodyLog::Messages, &[b"message"]);
    store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
    let is_kept_at = |now| {
        store.expire_message_bodies(now, Some(0), RETENTION_MS).unwrap();
        store.create_reader().read_body(&body).unwrap().is_some()
    };

    assert!(is_kept_at(0..=9_000_000));
    assert!(is_kept_at(5000..=5000));
    assert!(is_kept_at(5999..=9_000_000));
    assert!(!is_kept_at(6000..=6000));
}

#[test]
fn age_counts_while_the_clock_is_not_trusted() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), Disk::new(), DEFAULT_SEGMENT_BYTES).unwrap();
    let body = store.lock_writer().append_body(BodyLog::Messages, &[b"message"]);
    store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
    store.expire_message_bodies(0..=0, None, 100).unwrap();
    store.expire_message_bodies(5000..=5000, None, 100).unwrap();
    assert!(store.create_reader().read_body(&body).unwrap().is_some());

    std::thread::sleep(std::time::Duration::from_millis(100));
    store.expire_message_bodies(5100..=5100, Some(0), 100).unwrap();
    assert_eq!(store.create_reader().read_body(&body).unwrap(), None);
}

#[test]
fn expiry_does_not_damage_an_open_export() {
    const RETENTION_MS: u64 = 1000;
    let (directory, output_directory) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let store = Store::open(directory.path(), Disk::new(), DEFAULT_SEGMENT_BYTES).unwrap();
    let body = store.lock_writer().append_body(BodyLog::Messages, &[b"message"]);
    store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
    store.expire_message_bodies(0..=0, Some(0), RETENTION_MS).unwrap();

    let files = store.export_checkpoint().unwrap();
    store.expire_message_bodies(RETENTION_MS..=RETENTION_MS, Some(0), RETENTION_MS).unwrap();
    files.into_iter().for_each(|file| file.copy_to(output_directory.path()).unwrap());

    let copy = Store::open(output_directory.path(), Disk::new(), DEFAULT_SEGMENT_BYTES).unwrap();
    assert_eq!(copy.create_reader().read_body(&body).unwrap().unwrap(), b"message"[..]);
    store.expire_message_bodies(RETENTION_MS..=RETENTION_MS, Some(0), RETENTION_MS).unwrap();
    assert_eq!(store.create_reader().read_body(&body).unwrap(), None);
}

#[test]
fn erasure_and_discarding_do_not_damage_a_partly_copied_export() {
    let (directory, output_directory) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let store = Store::open(directory.path(), Disk::new(), DEFAULT_SEGMENT_BYTES).unwrap();
    let [erased, discarded] =
        [(); 2].map(|()| store.lock_writer().append_body(BodyLog::Messages, &[&[b'x'; 100]]));
    store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
    let mut files = store.export_checkpoint().unwrap();
    let mut segment = files.extract_if(.., |file| file.name.ends_with(".messages")).next().unwrap();
    files.into_iter().for_each(|file| file.copy_to(output_directory.path()).unwrap());

    let mut bytes = vec![0; 50];
    segment.file.read_exact(&mut bytes).unwrap();
    let postponed_bodies = store.erase_bodies(vec![erased]).unwrap();
    let is_discarded = store.discard_bodies(vec![discarded]).unwrap();
    segment.file.read_to_end(&mut bytes).unwrap();
    fs::write(output_directory.path().join(&segment.name), bytes).unwrap();
    drop(segment.file);

    let copy = Store::open(output_directory.path(), Disk::new(), DEFAULT_SEGMENT_BYTES).unwrap();
    for body in [erased, discarded] {
        assert_eq!(copy.create_reader().read_body(&body).unwrap().unwrap(), [b'x'; 100][..]);
    }
    assert_eq!((&postponed_bodies[..], is_discarded), (&[erased][..], false));
    assert_eq!(store.erase_bodies(postponed_bodies).unwrap(), []);
    assert_eq!(store.create_reader().read_body(&erased).unwrap(), None);
    assert!(store.discard_bodies(vec![discarded]).unwrap());
    assert!(!fs::read(directory.path().join(&segment.name)).unwrap().contains(&b'x'));
}

#[test]
fn marked_body_with_an_invalid_checksum_is_erased_only_if_a_sector_is_zero() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), Disk::new(), DEFAULT_SEGMENT_BYTES).unwrap();
    // The second body occupies the offsets 100..1300.
    let [_, body] = [95, 1195]
        .map(|length| store.lock_writer().append_body(BodyLog::Messages, &[&vec![b'x'; length]]));
    store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
    let mut names = store.export_checkpoint().unwrap().into_iter().map(|file| file.name);
    let path = directory.path().join(names.find(|name| name.ends_with(".messages")).unwrap());
    let intact_bytes = fs::read(&path).unwrap();

    for (zeroed_offsets, is_erased) in [
        (101..512, true),
        (512..1024, true),
        (1024..1300, true),
        (200..201, false),
        (600..1200, false),
        (1299..1300, false),
    ] {
        let mut bytes = intact_bytes.clone();
        bytes[100] = !bytes[100];
        bytes[zeroed_offsets.clone()].fill(0);
        fs::write(&path, bytes).unwrap();

        let result = store.create_reader().read_body(&body).map_err(|error| error.is_corruption());
        assert_eq!(result, if is_erased { Ok(None) } else { Err(true) }, "{zeroed_offsets:?}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn segments_stay_open_until_a_checkpoint_has_synced_them() {
    const SEGMENT_COUNT: usize = 40;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().canonicalize().unwrap();
    let count_open_segments = || {
        let descriptors = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        let files = descriptors.filter_map(|entry| entry.path().read_link().ok());
        files
            .filter(|file| file.starts_with(&path) && file.extension() == Some("messages".as_ref()))
            .count()
    };
    let store = Store::open(&path, Disk::new(), 1).unwrap();
    for _ in 0..SEGMENT_COUNT {
        let body = store.lock_writer().append_body(BodyLog::Messages, &[b"message"]);
        store.flush().unwrap();
        store.create_reader().read_body(&body).unwrap();
    }
    assert_eq!(count_open_segments(), SEGMENT_COUNT);

    store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();

    assert!(count_open_segments() < SEGMENT_COUNT / 2);
}

/// After a failed fsync, Linux keeps the unwritten pages readable, and no later fsync writes them.
#[test]
fn kept_tail_is_written_again_and_checkpointed_segments_are_not() {
    const SEGMENT_BYTES: u64 = 8;
    let directory = tempfile::tempdir().unwrap();
    let open_store = || Store::open(directory.path(), Disk::new(), SEGMENT_BYTES).unwrap();
    let store = open_store();
    let append_body = |content: &[u8]| {
        let body = store.lock_writer().append_body(BodyLog::Messages, &[content]);
        store.flush().unwrap();
        (body, directory.path().join(format!("{:016x}.messages", body.location)))
    };
    let checkpointed = append_body(b"checkpointed");
    store.write_checkpoint(&store.begin_checkpoint(), |_| Ok(())).unwrap();
    let long_content = vec![7; 600_000];
    let bodies = [checkpointed, append_body(b"first"), append_body(&long_content)];
    drop(store);
    for (_, path) in &bodies {
        fs::File::open(path).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }

    let store = open_store();
    store.discard_tail(store.get_ends()).unwrap();

    let is_written =
        |(_, path): &(_, PathBuf)| path.metadata().unwrap().modified().unwrap() > UNIX_EPOCH;
    assert_eq!(bodies.each_ref().map(is_written), [false, true, true]);
    assert_eq!(store.create_reader().read_body(&bodies[2].0).unwrap().unwrap(), long_content);
}
