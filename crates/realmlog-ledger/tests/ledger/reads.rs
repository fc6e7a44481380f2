//! Reads, lookups and notifications.

use std::sync::{Arc, Mutex};

use realmlog_core::CommitError;
use realmlog_core::testing::{TestMirror, TestRealm};
use realmlog_ledger::*;
use realmlog_protocol::*;

use crate::fixture::{Fixture, TestLedger, wait_until};

fn request_history(first_number: u64, max_bytes: usize) -> HistoryRequest {
    HistoryRequest { first_number, last_number: u64::MAX, max_bytes, include_bodies: true }
}

#[test]
fn entries_are_found_in_buffers_runs_and_merged_runs() {
    let mut fixture = Fixture::new();
    for entry_count in [1, 16, 17, 50, 1, 2, 1, 1, 1, 1, 1, 1] {
        fixture.commit_posts(10, 1);
        fixture.commit_posts(1, entry_count);
        fixture.governed.write_checkpoint("");
    }
    fixture.commit_posts(3, 1);
    wait_until("runs are merged", || fixture.governed.list_files(".index").len() < 8);

    fixture.assert_all_entries(&fixture.governed);
    for expected in &fixture.expected_entries {
        let found = fixture.governed.read_entry(&fixture.realm.id, expected.position).unwrap();
        assert_eq!(found.as_ref(), Some(expected));
    }
    for (commit_number, entry_index) in [(2, 1), (2, u32::MAX), (u64::MAX, 0)] {
        let position = Cursor { commit_number, entry_index };
        assert_eq!(fixture.governed.read_entry(&fixture.realm.id, position).unwrap(), None);
    }
}

#[test]
fn old_bases_and_duplicates_get_the_same_verdicts_after_a_restart() {
    let mut fixture = Fixture::new();
    let guest = fixture.guest.clone();
    let [duplicate, delayed, stale] =
        ["a", "b", "c"].map(|text| fixture.build_entry(&guest, Action::MessagePost, text));
    fixture.commit_entries(vec![duplicate.clone()]);
    assert_eq!(fixture.commit_entries(vec![duplicate.clone()]), [Some(ErrorCode::DuplicateEvent)]);
    fixture.commit_posts(80, 1);
    fixture.governed.write_checkpoint("");
    fixture.governed.reopen().unwrap();

    let verdicts = fixture.commit_entries(vec![duplicate.clone(), delayed]);
    assert_eq!(verdicts, [Some(ErrorCode::DuplicateEvent), None]);
    fixture.realm.time += limits::BASIS_WINDOW_MILLISECONDS;
    assert_eq!(fixture.commit_entries(vec![stale]), [Some(ErrorCode::StaleBasis)]);

    let (realm, id) = (fixture.realm.id, duplicate.0.event.compute_id());
    let position = fixture.governed.find_event_after(&realm, &id, 1).unwrap().unwrap();
    let commit = fixture.governed.read_commit(&realm, position.commit_number).unwrap().unwrap();
    let certificate = fixture.station.sign_leaf(commit.header.compute_hash());
    assert!(commit.to_receipt_builder().build_receipt(0, certificate).includes_event(&id));
    assert_eq!(fixture.governed.find_event_after(&realm, &id, u64::MAX).unwrap(), None);
}

#[test]
fn every_history_page_of_a_mirror_ends_in_a_valid_certificate() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(90, 1);
    fixture.commit_posts(2, 40);
    let mirror = fixture.create_mirror(|_| {});
    fixture.synchronize(&mirror, true);

    for max_bytes in [0, 4000, 1 << 20] {
        let mut joiner = TestMirror::new(fixture.realm.id, &fixture.cache);
        let mut request = request_history(0, max_bytes);
        while let Some(page) = mirror.read_history_page(&fixture.realm.id, &request).unwrap() {
            let entries: Vec<_> = page.run.commits.iter().flat_map(|c| &c.entries).collect();
            assert_eq!(entries.len(), page.bodies.len());
            for (entry, body) in entries.iter().zip(&page.bodies) {
                entry.event.check_body(body.as_ref()).unwrap();
            }
            request.first_number = page.last_header.number + 1;
            let certificate = page.certificate.unwrap();
            joiner.apply_run(CertifiedRun { run: page.run, certificate }).unwrap();
        }
        assert_eq!(joiner.state.get_head(), Some(fixture.realm.get_head()));
    }
}

#[test]
fn a_later_certificate_replaces_the_stored_one() {
    let mut fixture = Fixture::new();
    let mut mirror = fixture.create_mirror(|_| {});
    fixture.synchronize(&mirror, true);
    fixture.station.rotate_station_key();
    let certificate = fixture.station.sign_leaf(fixture.realm.get_head().hash);
    mirror.write_batch(|batch| batch.put_certificate(&fixture.realm.id, 1, &certificate));
    mirror.reopen().unwrap();

    let page = mirror.read_history_page(&fixture.realm.id, &request_history(0, 0)).unwrap();
    assert_eq!(page.unwrap().certificate.as_ref(), Some(&certificate));
    assert_eq!(mirror.read_certificate(&fixture.realm.id, 1).unwrap(), Some(certificate));
    assert_eq!(mirror.read_certificate(&fixture.realm.id, 0).unwrap(), None);
}

#[test]
fn a_run_applies_from_the_head_up_to_its_first_invalid_commit() {
    let mut fixture = Fixture::new();
    let mirror = fixture.create_mirror(|_| {});
    fixture.synchronize(&mirror, true);
    let notified_runs = Arc::new(Mutex::new(Vec::new()));
    let sink = Arc::clone(&notified_runs);
    mirror.add_listener(Arc::new(move |batch| sink.lock().unwrap().extend(batch.runs.clone())));
    fixture.commit_posts(4, 2);
    let request = request_history(0, 1 << 20);
    let mut page =
        fixture.governed.read_history_page(&fixture.realm.id, &request).unwrap().unwrap();
    page.run.commits[4].state_digest = Hash::ZERO;

    let outcome = fixture.apply_run(&mirror, page.run, page.bodies);

    assert!(matches!(outcome.failure, Some(CommitError::Invalid { .. })));
    assert_eq!((outcome.applied_count, outcome.unapplied.len()), (2, 2));
    fixture.assert_entries(&mirror, 6);
    let [run] = &notified_runs.lock().unwrap()[..] else { panic!("expected one run") };
    assert_eq!((run.head.number, run.commits.len()), (3, 2));
    assert!(run.certificate.is_none() && !run.membership_changed);
}

#[test]
fn membership_queries_follow_removals_and_survive_a_restart() {
    let mut fixture = Fixture::new();
    let (realm, guest) = (fixture.realm.id, fixture.guest.get_identity());
    assert_eq!(fixture.governed.list_realms_of_person(&guest), [realm]);
    fixture.commit_action(Action::MemberRemove { member: guest }, "");
    fixture.commit_action(Action::CircleCreate, "");
    fixture.governed.write_checkpoint("");
    fixture.governed.reopen().unwrap();

    let ledger = &fixture.governed;
    assert_eq!(ledger.list_realms_of_person(&guest), []);
    assert_eq!(ledger.list_realms_of_person(&fixture.owner.get_identity()), [realm]);
    assert_eq!(ledger.list_realms_of_organization(&guest.organization), [realm]);
    assert_eq!(ledger.get_last_visible_commit(&realm, &guest.organization), Some(2));
    assert_eq!(ledger.get_last_visible_commit(&realm, &fixture.station.id), Some(3));
    assert_eq!(ledger.get_last_visible_commit(&realm, &OrganizationId::ZERO), None);
}

#[test]
fn change_list_names_only_realms_that_changed() {
    let mut fixture = Fixture::new();
    let mut mirror = fixture.create_mirror(|_| {});
    fixture.synchronize(&mirror, true);
    let idle_realm = TestRealm::create(&fixture.station, &fixture.guest, &fixture.partner);
    fixture.apply_run(&mirror, idle_realm.run, Vec::new());
    let (heads, cursor) = mirror.list_changes_since(ChangeCursor::default());
    assert_eq!(heads.len(), 2);

    fixture.commit_posts(12, 1);
    fixture.synchronize(&mirror, true);
    let (heads, cursor) = mirror.list_changes_since(cursor);
    assert_eq!(heads, fixture.governed.list_heads());
    assert_eq!(mirror.list_changes_since(cursor).0, []);
    mirror.reopen().unwrap();
    assert_eq!(mirror.list_changes_since(cursor).0.len(), 2);
}

#[test]
fn evidence_is_stored_with_its_dependencies_and_loads_into_an_empty_cache() {
    let mut fixture = Fixture::new();
    let agent = fixture.partner.add_agent(&fixture.guest);
    let mut ledger = TestLedger::new(LedgerKind::Mirror, |_| {});
    let objects = &fixture.partner.evidence;
    let error = ledger.begin_batch().put_evidence(&objects[objects.len() - 1..]).unwrap_err();
    assert!(matches!(error, LedgerError::MissingEvidence(_)));
    assert!(!ledger.has_evidence(&agent.evidence_id).unwrap());
    assert!(!ledger.load_evidence(&agent.evidence_id).unwrap());

    ledger.write_batch(|batch| batch.put_evidence(objects));
    ledger.reopen().unwrap();

    assert!(ledger.load_evidence(&agent.evidence_id).unwrap());
    assert!(ledger.get_evidence_cache().get_bundle(&agent.evidence_id).is_ok());
    let closure = EvidenceClosure::find(&**ledger, &[agent.evidence_id], |_| false).unwrap();
    let closure = closure.collect_objects().unwrap();
    assert_eq!(closure.len(), objects.len());
    for (index, (_, object)) in closure.iter().enumerate() {
        let is_earlier = |dependency| closure[..index].iter().any(|(id, _)| *id == dependency);
        assert!(object.list_dependencies().all(is_earlier));
    }
}

#[test]
fn every_earlier_commit_has_a_proof_under_the_head() {
    let mut fixture = Fixture::new();
    for commit_count in [0, 1, 253, 1, 1, 520] {
        fixture.commit_posts(commit_count, 1);
        let (ledger, realm, head) = (&fixture.governed, fixture.realm.id, fixture.realm.get_head());
        let head_number = head.header.number;
        for number in 0..head_number {
            let hash = ledger.read_commit_header(&realm, number).unwrap().unwrap().compute_hash();
            let proof = ledger.prove_commit(&realm, number, head_number).unwrap().unwrap();
            assert_eq!(proof.compute_root(hash), Some(head.history_root), "commit {number}");
        }
        assert_eq!(ledger.prove_commit(&realm, head_number, head_number).unwrap(), None);
        assert_eq!(ledger.prove_commit(&realm, 0, head_number + 1).unwrap(), None);
    }
}
