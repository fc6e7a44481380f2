//! Restarts, power loss, full disks, and exported checkpoints.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use realmlog_ledger::LedgerKind;
use realmlog_protocol::Hash;
use realmlog_store::disk::DiskFaults;

use crate::fixture::{Fixture, TestLedger, wait_until};

#[test]
fn governed_ledger_reopens_at_the_state_in_which_its_checkpoint_began() {
    let mut fixture = Fixture::new();
    let (realm, key) = (fixture.realm.id, Hash([1; 32]));
    fixture.commit_posts(30, 2);
    fixture.governed.write_batch(|batch| batch.append_control_record(&[key], b"saved"));
    let (saved_model, saved_count) = (fixture.realm.clone(), fixture.expected_entries.len());
    drop(fixture.governed.begin_checkpoint(Bytes::from("abandoned")));
    let superseded = fixture.governed.begin_checkpoint(Bytes::from("superseded"));
    let checkpoint = fixture.governed.begin_checkpoint(Bytes::from("blob"));

    fixture.commit_posts(30, 2);
    fixture.governed.write_batch(|batch| {
        batch.append_control_record(&[key], b"unsaved")?;
        batch.set_realm_metadata(&realm, "note", Some(Bytes::from("unsaved")))
    });
    checkpoint.write().unwrap();
    superseded.write().unwrap();
    assert_eq!(fixture.governed.find_control_record(&key).unwrap(), Some((1, "unsaved".into())));
    fixture.governed.disk.simulate_power_loss().unwrap();
    fixture.governed.reopen().unwrap();

    let ledger = &fixture.governed;
    assert_eq!(ledger.get_checkpoint_blob().unwrap(), Some("blob".into()));
    assert_eq!(ledger.find_control_record(&key).unwrap(), Some((0, "saved".into())));
    assert_eq!(ledger.write_batch(|batch| batch.append_control_record(&[], b"next")), 1);
    assert_eq!(ledger.list_realm_metadata("note"), []);
    fixture.assert_entries(ledger, saved_count);

    fixture.realm = saved_model;
    fixture.expected_entries.truncate(saved_count);
    fixture.commit_posts(5, 3);
    fixture.assert_all_entries(&fixture.governed);
}

#[test]
fn mirror_keeps_its_synced_tail_through_a_power_loss() {
    let mut fixture = Fixture::new();
    let mut mirror = fixture.create_mirror(|_| {});
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    fixture.commit_posts(8, 20);
    fixture.synchronize(&mirror, true);
    mirror.sync().unwrap();
    let synced_count = fixture.expected_entries.len();
    fixture.commit_posts(8, 20);
    fixture.synchronize(&mirror, true);

    mirror.disk.simulate_power_loss().unwrap();
    mirror.reopen().unwrap();

    fixture.assert_entries(&mirror, synced_count);
    fixture.synchronize(&mirror, true);
    let usage = mirror.get_realm_usage(&fixture.realm.id);
    mirror.reopen().unwrap();
    fixture.assert_all_entries(&mirror);
    assert_eq!(mirror.get_realm_usage(&fixture.realm.id), usage);
}

#[test]
fn mirror_with_a_torn_tail_reopens_at_a_whole_commit() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(4, 20);
    for (suffix, removed_bytes) in [(".records", 1), (".records", 1500), (".messages", 1)] {
        let mut mirror = fixture.create_mirror(|options| options.segment_bytes = 1 << 20);
        fixture.synchronize(&mirror, true);
        mirror.close();
        let path = mirror.list_files(suffix).pop().unwrap();
        let bytes = fs::read(&path).unwrap();
        fs::write(&path, &bytes[..bytes.len() - removed_bytes]).unwrap();

        mirror.reopen().unwrap();

        fixture.assert_entries(&mirror, fixture.expected_entries.len() - 20);
        fixture.synchronize(&mirror, true);
        mirror.reopen().unwrap();
        fixture.assert_all_entries(&mirror);
    }
}

#[test]
fn commits_continue_on_a_full_disk_and_become_durable_later() {
    let mut fixture = Fixture::new();
    fixture.governed.disk.set_faults(DiskFaults { is_full: true, ..DiskFaults::default() });
    fixture.commit_posts(10, 100);
    let error = fixture.governed.begin_checkpoint(Bytes::new()).write().unwrap_err();
    assert!(error.is_disk_full() && fixture.governed.is_disk_full());
    fixture.assert_all_entries(&fixture.governed);

    fixture.governed.disk.set_faults(DiskFaults::default());
    assert!(!fixture.governed.is_disk_full());
    fixture.governed.write_checkpoint("");
    fixture.governed.reopen().unwrap();
    fixture.assert_all_entries(&fixture.governed);
}

#[test]
fn no_checkpoint_succeeds_after_a_failed_fsync() {
    let mut fixture = Fixture::new();
    fixture.governed.write_checkpoint("durable");
    fixture.commit_posts(1, 1);
    fixture.governed.disk.set_faults(DiskFaults { fail_sync: true, ..DiskFaults::default() });
    assert!(fixture.governed.begin_checkpoint(Bytes::new()).write().is_err());
    fixture.governed.disk.set_faults(DiskFaults::default());
    assert!(fixture.governed.begin_checkpoint(Bytes::new()).write().is_err());

    fixture.governed.reopen().unwrap();
    assert_eq!(fixture.governed.get_checkpoint_blob().unwrap(), Some("durable".into()));
    fixture.assert_entries(&fixture.governed, 2);
}

#[test]
fn exported_checkpoint_replaces_another_ledger_although_the_source_moved_on() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(40, 2);
    fixture.governed.write_checkpoint("exported");
    let exported_count = fixture.expected_entries.len();
    let files = fixture.governed.export_checkpoint().unwrap();
    for _ in 0..6 {
        fixture.commit_posts(40, 2);
        fixture.governed.write_checkpoint("later");
    }
    assert!(fixture.governed.list_files(".snapshot").len() <= 2);

    let replica = TestLedger::new(LedgerKind::Governed, |_| {});
    let key = Hash([1; 32]);
    replica.write_batch(|batch| batch.append_control_record(&[key], b"replaced"));
    let stale_checkpoint = replica.begin_checkpoint(Bytes::from("stale"));
    let input_directory = replica.root.path().join("received");
    fs::create_dir(&input_directory).unwrap();
    files.into_iter().for_each(|file| file.copy_to(&input_directory).unwrap());
    replica.install_checkpoint(&input_directory).unwrap();
    stale_checkpoint.write().unwrap();

    assert_eq!(replica.get_checkpoint_blob().unwrap(), Some("exported".into()));
    assert_eq!(replica.find_control_record(&key).unwrap(), None);
    assert_eq!(replica.write_batch(|batch| batch.append_control_record(&[], b"next")), 0);
    fixture.assert_entries(&replica, exported_count);
    replica.reset().unwrap();
    assert_eq!((replica.list_heads(), replica.get_checkpoint_blob().unwrap()), (vec![], None));
}

#[test]
fn reads_stay_correct_during_automatic_checkpoints_merges_and_unloading() {
    let mut fixture = Fixture::new();
    let mut mirror = fixture.create_mirror(|options| {
        options.maintenance_interval = Duration::from_millis(1);
        options.mirror_checkpoint_interval = Duration::ZERO;
        options.idle_realm_timeout = Duration::ZERO;
    });
    fixture.synchronize(&mirror, true);
    let (realm, is_finished) = (fixture.realm.id, Arc::new(AtomicBool::new(false)));
    let reader = std::thread::spawn({
        let (mirror, is_finished) = (Arc::clone(&mirror), Arc::clone(&is_finished));
        move || {
            while !is_finished.load(Ordering::Relaxed) {
                let head = mirror.read_state(&realm, |state| *state.get_head().unwrap()).unwrap();
                let header = mirror.read_commit_header(&realm, head.header.number).unwrap();
                assert_eq!(header, Some(head.header));
                assert!(mirror.read_commit(&realm, head.header.number / 2).unwrap().is_some());
                std::thread::sleep(Duration::from_millis(3));
            }
        }
    });
    for round in 0..100 {
        fixture.commit_posts(5, 2);
        fixture.synchronize(&mirror, true);
        if round % 10 == 9 {
            wait_until("a checkpoint is durable", || mirror.get_bytes_since_checkpoint() == 0);
        }
    }
    is_finished.store(true, Ordering::Relaxed);
    reader.join().unwrap();

    mirror.disk.simulate_power_loss().unwrap();
    mirror.reopen().unwrap();
    fixture.assert_all_entries(&mirror);
}
