//! Redactions of record values, and redactions in closed realms.

use std::time::Duration;

use realmlog_ledger::{BodyStatus, LedgerKind, StoredEntry};
use realmlog_protocol::{Action, ExpectedVersion, Hash, Identity, MessageReference, RecordKey};
use realmlog_store::ExportedFile;

use crate::fixture::{Fixture, TestLedger, wait_until};

const KEY: RecordKey = RecordKey(Hash([7; 32]));

fn build_put() -> Action {
    let expected = ExpectedVersion::Any;
    Action::RecordPut { key: KEY, expected, hold_until: None, override_hold: false }
}

pub fn put_record(fixture: &mut Fixture, value: &str) -> StoredEntry {
    fixture.commit_action(build_put(), value)
}

/// Returns the put, which holds the current value.
pub fn commit_put_and_redaction(fixture: &mut Fixture, is_redaction_first: bool) -> StoredEntry {
    let owner = fixture.owner.clone();
    let put = fixture.build_entry(&owner, build_put(), "confidential value");
    let (author, post) = (owner.get_identity(), put.0.event.compute_id());
    let redaction = Action::MessageRedact(MessageReference { author, post });
    if is_redaction_first {
        fixture.commit_action(redaction.clone(), "");
    }
    assert_eq!(fixture.commit_entries(vec![put]), [None]);
    let put = fixture.expected_entries.last().unwrap().clone();
    if !is_redaction_first {
        fixture.commit_action(redaction, "");
    }
    put
}

fn build_redaction(author: Identity, target: &StoredEntry) -> Action {
    Action::MessageRedact(MessageReference { author, post: target.event_id })
}

fn create_erasing_mirror(fixture: &Fixture) -> TestLedger {
    fixture.create_mirror(|options| options.maintenance_interval = Duration::from_millis(10))
}

#[test]
fn redaction_erases_a_replaced_value_of_its_author_and_never_the_current_one() {
    let mut fixture = Fixture::new();
    let mut mirror = create_erasing_mirror(&fixture);
    let (owner, guest) = (fixture.owner.get_identity(), fixture.guest.get_identity());
    let [erased, misattributed, current] = ["confidential value", "second value", "third value"]
        .map(|value| put_record(&mut fixture, value));
    for (author, target, is_valid) in
        [(owner, &erased, true), (guest, &misattributed, false), (owner, &current, false)]
    {
        let message = MessageReference { author, post: target.event_id };
        let (realm, circle) = (fixture.realm.id, fixture.realm.get_root_circle());
        let verdict = fixture.governed.check_redaction_target(&realm, circle, &message).unwrap();
        assert_eq!(verdict.is_ok(), is_valid, "{verdict:?}");
        fixture.commit_action(Action::MessageRedact(message), "");
    }
    fixture.synchronize(&mirror, true);
    mirror.flush().unwrap();

    wait_until("the value is erased", || !mirror.has_text_on_disk("confidential"));
    mirror.reopen().unwrap();
    for ledger in [&fixture.governed, &mirror] {
        assert_eq!(ledger.read_body(&erased), BodyStatus::Redacted);
        assert_eq!(ledger.read_body(&misattributed), misattributed.body);
        assert_eq!(ledger.read_body(&current), current.body);
    }
}

#[test]
fn redaction_in_a_closed_realm_is_listed_once_and_survives_a_restart() {
    let mut fixture = Fixture::new();
    let mut mirror = create_erasing_mirror(&fixture);
    let (realm, owner) = (fixture.realm.id, fixture.owner.clone());
    let post = fixture.commit_action(Action::MessagePost, "confidential post");
    let message = MessageReference { author: owner.get_identity(), post: post.event_id };
    let edit = fixture.commit_action(Action::MessageEdit(message), "confidential edit");
    let value = put_record(&mut fixture, "confidential value");
    let kept = fixture.commit_action(Action::MessagePost, "public post");
    fixture.commit_action(Action::RealmClose, "");
    fixture.synchronize(&mirror, true);
    let author = owner.get_identity();
    let actions = [
        build_redaction(author, &post),
        build_redaction(author, &value),
        build_redaction(fixture.guest.get_identity(), &kept),
        build_redaction(author, &post),
    ];
    let entries = actions.map(|action| fixture.build_entry(&owner, action, "").0);

    entries
        .iter()
        .for_each(|entry| mirror.write_batch(|batch| batch.store_closed_redaction(entry)));

    wait_until("the bodies are erased", || !mirror.has_text_on_disk("confidential"));
    for makes_checkpoint in [false, true] {
        if makes_checkpoint {
            mirror.write_checkpoint("");
        }
        mirror.reopen().unwrap();
        for event in [&post, &edit, &value] {
            assert_eq!(mirror.read_body(event), BodyStatus::Redacted);
        }
        assert_eq!(mirror.read_body(&kept), kept.body);
        assert_eq!(mirror.read_closed_redactions(&realm, 1, 9).unwrap(), entries[1..3]);
    }
    mirror.write_batch(|batch| batch.drop_realm(&realm));
    assert_eq!(mirror.list_closed_redactions(), []);
}

#[test]
fn redaction_of_a_current_value_takes_effect_with_the_next_write_in_any_batching() {
    for is_redaction_first in [false, true] {
        let mut fixture = Fixture::new();
        let mut live_mirror = create_erasing_mirror(&fixture);
        let put = commit_put_and_redaction(&mut fixture, is_redaction_first);
        fixture.synchronize(&live_mirror, true);
        live_mirror.write_checkpoint("");
        live_mirror.reopen().unwrap();
        for ledger in [&fixture.governed, &live_mirror] {
            assert_eq!(ledger.read_body(&put), put.body);
        }

        let current = put_record(&mut fixture, "public value");
        let mut late_mirror = create_erasing_mirror(&fixture);
        for mirror in [&mut live_mirror, &mut late_mirror] {
            fixture.synchronize(mirror, true);
            assert_eq!(mirror.read_body(&put), BodyStatus::Redacted);
            mirror.flush().unwrap();
            wait_until("the value is erased", || !mirror.has_text_on_disk("confidential"));
            mirror.reopen().unwrap();
        }

        for ledger in [&fixture.governed, &live_mirror, &late_mirror] {
            assert_eq!(ledger.read_body(&put), BodyStatus::Redacted);
            assert_eq!(ledger.read_body(&current), current.body);
        }
    }
}

/// Returns a ledger whose last checkpoint has a post but not its redaction, and that post.
fn redact_after_checkpoint<T>(
    prepare: impl FnOnce(&TestLedger) -> T,
) -> (TestLedger, StoredEntry, T) {
    let mut fixture = Fixture::new();
    let post = fixture.commit_action(Action::MessagePost, "checkpointed body");
    let mirror =
        fixture.create_mirror(|options| options.maintenance_interval = Duration::from_millis(5));
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    let prepared = prepare(&mirror);
    let message = MessageReference { author: fixture.owner.get_identity(), post: post.event_id };
    fixture.commit_action(Action::MessageRedact(message), "");
    fixture.synchronize(&mirror, true);
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(mirror.read_body(&post), BodyStatus::Redacted);
    (mirror, post, prepared)
}

fn install_export(files: Vec<ExportedFile>) -> TestLedger {
    let copy = TestLedger::new(LedgerKind::Mirror, |_| {});
    let input_directory = copy.root.path().join("received");
    std::fs::create_dir(&input_directory).unwrap();
    files.into_iter().for_each(|file| file.copy_to(&input_directory).unwrap());
    copy.install_checkpoint(&input_directory).unwrap();
    copy
}

#[test]
fn export_keeps_a_body_that_is_redacted_before_its_file_is_copied() {
    let (_ledger, post, files) =
        redact_after_checkpoint(|ledger| ledger.export_checkpoint().unwrap());

    assert_eq!(install_export(files).read_body(&post), post.body);
}

#[test]
fn export_without_the_redaction_has_the_body_until_erasure_resumes_and_then_reads_gone() {
    let (ledger, post, suspension) = redact_after_checkpoint(|ledger| ledger.suspend_erasure());
    let read_exported_body =
        || install_export(ledger.export_checkpoint().unwrap()).read_body(&post);
    assert_eq!(read_exported_body(), post.body);

    drop(suspension);

    wait_until("the body is erased", || !ledger.has_text_on_disk("checkpointed body"));
    assert_eq!(read_exported_body(), BodyStatus::Gone);
}

#[test]
fn erasure_ahead_of_the_log_is_not_gone() {
    let mut fixture = Fixture::new();
    let post = fixture.commit_action(Action::MessagePost, "secret");
    fixture.governed.write_checkpoint("");
    fixture.governed.options.maintenance_interval = std::time::Duration::from_millis(10);
    fixture.governed.reopen().unwrap();
    let message = MessageReference { author: fixture.owner.get_identity(), post: post.event_id };
    fixture.commit_action(Action::MessageRedact(message), "");
    wait_until("the body is erased", || !fixture.governed.has_text_on_disk("secret"));
    let follower = TestLedger::new(LedgerKind::Governed, |_| {});
    let barrier_start = std::sync::Arc::new(parking_lot::Mutex::new(std::time::Instant::now()));
    let last_start = barrier_start.clone();
    follower.set_catch_up_check(std::sync::Arc::new(move |time| *last_start.lock() >= time));
    let input_directory = follower.root.path().join("incoming");
    std::fs::create_dir(&input_directory).unwrap();
    for file in fixture.governed.export_checkpoint().unwrap() {
        file.copy_to(&input_directory).unwrap();
    }

    follower.install_checkpoint(&input_directory).unwrap();

    assert_eq!(follower.read_body(&post), BodyStatus::Unavailable);
    *barrier_start.lock() = std::time::Instant::now();
    assert_eq!(follower.read_body(&post), BodyStatus::Gone, "a recovery has lost the redaction");
}

/// Returns a mirror that has synced the target of a redaction and then 3 MB more, and that target.
/// It has erased the target's body and lost power.
fn lose_power_after_erasure(fixture: &mut Fixture, action: Action) -> (TestLedger, StoredEntry) {
    let mut mirror = create_erasing_mirror(fixture);
    let target = fixture.commit_action(action.clone(), "confidential text");
    fixture.synchronize(&mirror, true);
    mirror.sync().unwrap();
    for _ in 0..15 {
        fixture.commit_action(action.clone(), &"x".repeat(200_000));
    }
    fixture.commit_action(build_redaction(fixture.owner.get_identity(), &target), "");
    fixture.synchronize(&mirror, true);
    wait_until("the body is erased", || !mirror.has_text_on_disk("confidential"));
    mirror.disk.simulate_power_loss().unwrap();
    mirror.reopen().unwrap();
    (mirror, target)
}

#[test]
fn busy_mirror_erases_a_message_without_a_sync_and_still_reports_it_redacted_after_a_power_loss() {
    let mut fixture = Fixture::new();
    let (mut mirror, post) = lose_power_after_erasure(&mut fixture, Action::MessagePost);
    assert_eq!(mirror.get_head(&fixture.realm.id).unwrap().number, post.position.commit_number);
    assert_eq!(mirror.read_body(&post), BodyStatus::Redacted);
    mirror.write_checkpoint("");
    mirror.reopen().unwrap();
    assert_eq!(mirror.read_body(&post), BodyStatus::Redacted);

    fixture.synchronize(&mirror, true);
    fixture.expected_entries[2].body = BodyStatus::Redacted;
    fixture.assert_all_entries(&mirror);
}

#[test]
fn busy_mirror_syncs_before_it_erases_a_record_value() {
    let mut fixture = Fixture::new();
    let (mirror, put) = lose_power_after_erasure(&mut fixture, build_put());
    assert_eq!(mirror.get_head(&fixture.realm.id), fixture.governed.get_head(&fixture.realm.id));
    assert_eq!(mirror.read_body(&put), BodyStatus::Redacted);
}
