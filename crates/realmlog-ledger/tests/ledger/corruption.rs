//! Damaged files are reported and never give a wrong answer.

use std::fs;
use std::sync::mpsc;

use bytes::Bytes;
use realmlog_ledger::Result;

use crate::fixture::{Fixture, flip_bit};

/// Reopens the ledger and reads everything that it stores.
fn read_everything(fixture: &mut Fixture) -> Result<()> {
    fixture.governed.reopen()?;
    let (ledger, realm) = (&fixture.governed, &fixture.realm.id);
    assert_eq!(ledger.get_checkpoint_blob()?, Some("blob".into()));
    assert_eq!(ledger.read_all_entries(realm)?, fixture.expected_entries);
    let head = ledger.read_state_with_history(realm, |state, _| state.get_head().copied())?;
    assert_eq!(head.as_ref(), Some(fixture.realm.get_head()));
    for object in fixture.station.evidence.iter().chain(&fixture.partner.evidence) {
        assert_eq!(ledger.get_evidence(&object.compute_id())?.as_ref(), Some(object));
    }
    Ok(())
}

#[test]
fn flipped_bits_truncation_and_deletion_are_detected_in_every_file() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(2, 2);
    fixture.governed.write_checkpoint("blob");
    for path in fixture.governed.list_files("") {
        let original = fs::read(&path).unwrap();
        let mut assert_detected = |damage: &str| {
            let result = read_everything(&mut fixture);
            assert!(result.is_err_and(|error| error.is_corruption()), "{path:?}: {damage}");
            fs::write(&path, &original).unwrap();
        };
        for offset in (0..original.len()).step_by(5) {
            flip_bit(&path, offset);
            assert_detected(&format!("offset {offset}"));
        }
        fs::write(&path, &original[..original.len() - 1]).unwrap();
        assert_detected("truncation");
        fs::remove_file(&path).unwrap();
        assert_detected("deletion");
    }
    read_everything(&mut fixture).unwrap();
}

#[test]
fn corruption_found_by_a_read_is_reported_once_and_stops_writes_until_a_reset() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(1, 1);
    let ledger = &fixture.governed;
    ledger.write_checkpoint("");
    let (sender, receiver) = mpsc::channel();
    ledger.set_failure_handler(Box::new(move |failure| sender.send(failure.clone()).unwrap()));
    flip_bit(&ledger.list_files(".messages")[0], 10);

    for _ in 0..2 {
        assert!(ledger.read_all_entries(&fixture.realm.id).unwrap_err().is_corruption());
    }

    assert_eq!(receiver.try_iter().count(), 1);
    assert!(ledger.begin_batch().append_control_record(&[], b"").unwrap_err().is_corruption());
    assert!(ledger.begin_checkpoint(Bytes::new()).write().unwrap_err().is_corruption());
    ledger.reset().unwrap();
    assert_eq!(ledger.write_batch(|batch| batch.append_control_record(&[], b"")), 0);
}

#[test]
fn scrub_finds_a_flipped_bit_in_every_data_file_and_leaves_the_ledger_running() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(2, 2);
    fixture.governed.write_checkpoint("blob");
    let paths = fixture.governed.list_files("");
    assert_eq!(paths.len(), 6);
    for path in paths {
        let original = fs::read(&path).unwrap();
        for offset in (0..original.len()).step_by(5) {
            flip_bit(&path, offset);
            let result = fixture.governed.scrub_files(drop);
            assert!(result.is_err_and(|error| error.is_corruption()), "{path:?}: offset {offset}");
            fs::write(&path, &original).unwrap();
        }
        let moved_path = fixture.governed.root.path().join("moved");
        fs::rename(&path, &moved_path).unwrap();
        let result = fixture.governed.scrub_files(drop);
        assert!(result.is_err_and(|error| error.is_corruption()), "{path:?} is missing");
        fs::rename(&moved_path, &path).unwrap();
    }
    fixture.governed.scrub_files(drop).unwrap();
    fixture.commit_posts(1, 1);
    fixture.assert_all_entries(&fixture.governed);
}

#[test]
fn damage_that_imitates_an_erasure_is_reported() {
    let mut fixture = Fixture::new();
    let post = fixture.commit_action(realmlog_protocol::Action::MessagePost, "the only message");
    let ledger = &fixture.governed;
    ledger.write_checkpoint("");
    let path = &ledger.list_files(".messages")[0];
    let mut bytes = fs::read(path).unwrap();

    bytes[0] = !bytes[0];
    bytes[1..5].fill(0);
    fs::write(path, &bytes).unwrap();
    assert!(ledger.scrub_files(drop).unwrap_err().is_corruption());
    assert!(ledger.read_all_entries(&fixture.realm.id).unwrap_err().is_corruption());

    bytes[1..].fill(0);
    fs::write(path, &bytes).unwrap();
    assert_eq!(ledger.scrub_erasures(drop).unwrap(), Some((fixture.realm.id, post.event_id)));
}

#[test]
fn damaged_body_is_repaired_only_with_its_own_bytes_and_not_during_an_export() {
    let mut fixture = Fixture::new();
    let position = fixture.commit_action(realmlog_protocol::Action::MessagePost, "text").position;
    let (ledger, realm) = (&fixture.governed, &fixture.realm.id);
    ledger.write_checkpoint("");
    let bytes = ledger.read_intact_body(realm, position).unwrap().unwrap();
    flip_bit(&ledger.list_files(".messages")[0], 10);
    assert_eq!(ledger.list_damaged_bodies().unwrap(), [(*realm, position)]);
    assert_eq!(ledger.read_intact_body(realm, position).unwrap(), None);

    assert!(ledger.repair_body(realm, position, &vec![0; bytes.len()].into()).is_err());
    let export = ledger.export_checkpoint().unwrap();
    assert!(ledger.repair_body(realm, position, &bytes).is_err());
    drop(export);
    ledger.repair_body(realm, position, &bytes).unwrap();

    ledger.scrub_files(drop).unwrap();
    fixture.assert_all_entries(ledger);
    flip_bit(&ledger.list_files(".records")[0], 10);
    assert!(ledger.list_damaged_bodies().is_err());
}
