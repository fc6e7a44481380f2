//! A failed ledger keeps its files, and only damaged bytes count as corruption.

use std::fs;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use realmlog_ledger::{Ledger, LedgerKind};
use realmlog_store::disk::DiskFaults;

use crate::fixture::{Fixture, TestLedger, flip_bit};

#[test]
fn failed_fsync_in_maintenance_is_no_corruption() {
    let mut ledger = TestLedger::new(LedgerKind::Mirror, |options| {
        options.mirror_checkpoint_interval = Duration::from_millis(10)
    });
    let (sender, receiver) = mpsc::channel();
    ledger.set_failure_handler(Box::new(move |failure| sender.send(failure.clone()).unwrap()));
    ledger.disk.set_faults(DiskFaults { fail_sync: true, ..DiskFaults::default() });
    ledger.write_batch(|batch| batch.append_control_record(&[], b"record"));

    let failure = receiver.recv_timeout(Duration::from_secs(60)).unwrap();

    assert!(!failure.is_corruption, "{failure:?}");
    assert!(!ledger.begin_batch().append_control_record(&[], b"").unwrap_err().is_corruption());
    ledger.reopen().unwrap();
}

#[test]
fn failed_sync_fails_the_ledger_at_once() {
    let ledger = TestLedger::new(LedgerKind::Mirror, |_| {});
    ledger.write_batch(|batch| batch.append_control_record(&[], b"record"));
    ledger.disk.set_faults(DiskFaults { fail_sync: true, ..DiskFaults::default() });

    ledger.sync().unwrap_err();

    assert!(ledger.get_failure().is_some_and(|failure| !failure.is_corruption));
}

#[test]
fn governed_ledger_with_a_missing_file_is_unchanged_by_opening() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(2, 2);
    let ledger = &mut fixture.governed;
    ledger.write_checkpoint("");
    ledger.close();
    let (index_path, moved_path) =
        (&ledger.list_files(".index")[0], ledger.root.path().join("moved"));
    fs::rename(index_path, &moved_path).unwrap();

    let (kind, disk, options) = (LedgerKind::Governed, ledger.disk.clone(), ledger.options.clone());
    let (substitute, reason) =
        Ledger::open_or_substitute(&ledger.get_path(), kind, Arc::default(), disk, options)
            .unwrap();

    assert!(reason.unwrap().contains("missing"));
    assert!(substitute.begin_batch().append_control_record(&[], b"").unwrap_err().is_corruption());
    drop(substitute);
    fs::rename(&moved_path, index_path).unwrap();
    ledger.reopen().unwrap();
    fixture.assert_all_entries(&fixture.governed);
}

#[test]
fn damage_in_an_irreplaceable_ledger_fails_only_the_read() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(1, 1);
    fixture.governed.write_checkpoint("");
    fixture.governed.set_damage_handler(Box::new(|| {}));
    flip_bit(&fixture.governed.list_files(".messages")[0], 10);

    assert!(fixture.governed.read_all_entries(&fixture.realm.id).unwrap_err().is_corruption());

    assert_eq!(fixture.governed.get_failure(), None);
    fixture.commit_posts(1, 1);
}

#[test]
fn export_repairs_a_damaged_manifest() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(1, 1);
    fixture.governed.write_checkpoint("");
    flip_bit(&fixture.governed.get_path().join("manifest"), 40);

    fixture.governed.export_checkpoint().unwrap();

    fixture.governed.reopen().unwrap();
    fixture.assert_all_entries(&fixture.governed);
}
