//! Late, redacted, dropped and expired bodies.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use realmlog_ledger::RetentionPolicy;
use realmlog_ledger::{BodyStatus, HistoryRequest, StoredEntry};
use realmlog_protocol::{Action, Body, CircleId, Cursor, MessageReference};

use crate::fixture::{Fixture, TestLedger, wait_until};

const SHORT_INTERVAL: Duration = Duration::from_millis(10);

fn put_original_body(ledger: &TestLedger, event: &StoredEntry) -> bool {
    let BodyStatus::Present(body) = event.body.clone() else { panic!("the event has no body") };
    ledger.write_batch(|batch| batch.put_body(&event.entry.event.realm, event.position, body))
}

#[test]
fn redaction_hides_a_post_and_its_edits_at_once_and_erases_them_after_a_restart() {
    let mut fixture = Fixture::new();
    let post = fixture.commit_action(Action::MessagePost, "confidential post");
    let neighbour = fixture.commit_action(Action::MessagePost, "public post");
    let message = MessageReference { author: fixture.owner.get_identity(), post: post.event_id };
    let edit = fixture.commit_action(Action::MessageEdit(message), "confidential edit");
    fixture.commit_action(Action::MessageRedact(message), "");
    let later_edit = fixture.commit_action(Action::MessageEdit(message), "confidential too");
    fixture.commit_action(Action::MessageRedact(message), "");
    let assert_statuses = |ledger: &TestLedger| {
        for event in [&post, &edit, &later_edit] {
            assert_eq!(ledger.read_body(event), BodyStatus::Redacted);
        }
        assert_eq!(ledger.read_body(&neighbour), neighbour.body);
        let commit = ledger.read_commit(&post.entry.event.realm, post.position.commit_number);
        assert_eq!(commit.unwrap().unwrap().bodies, [None]);
    };
    assert_statuses(&fixture.governed);

    fixture.governed.write_checkpoint("");
    assert!(fixture.governed.has_text_on_disk("confidential"));
    fixture.governed.options.maintenance_interval = SHORT_INTERVAL;
    fixture.governed.reopen().unwrap();
    wait_until("the bodies are erased", || !fixture.governed.has_text_on_disk("confidential"));
    fixture.governed.write_checkpoint("");
    fixture.governed.reopen().unwrap();
    assert_statuses(&fixture.governed);
}

#[test]
fn redaction_before_its_post_covers_it_after_any_restart() {
    let mut fixture = Fixture::new();
    let mut mirror = fixture.create_mirror(|options| options.maintenance_interval = SHORT_INTERVAL);
    let (owner, guest) = (fixture.owner.clone(), fixture.guest.clone());
    let mut posts = Vec::new();
    for (redactor, text) in [(&owner, "withdrawn post"), (&guest, "kept post")] {
        let post = fixture.build_entry(&owner, Action::MessagePost, text);
        let author = redactor.get_identity();
        let message = MessageReference { author, post: post.0.event.compute_id() };
        fixture.commit_action_as(redactor.clone(), Action::MessageRedact(message), "");
        posts.push(post);
    }
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    mirror.reopen().unwrap();

    assert_eq!(fixture.commit_entries(posts), [None, None]);
    fixture.synchronize(&mirror, true);
    mirror.reopen().unwrap();

    let [withdrawn, kept] = fixture.expected_entries.last_chunk().unwrap();
    for ledger in [&fixture.governed, &mirror] {
        assert_eq!(ledger.read_body(withdrawn), BodyStatus::Redacted);
        assert_eq!(ledger.read_body(kept), kept.body);
    }
    assert!(mirror.has_text_on_disk("kept post"));
    wait_until("the post is erased", || !mirror.has_text_on_disk("withdrawn post"));
}

#[test]
fn redaction_is_misdirected_if_its_post_is_known_and_it_would_cover_nothing() {
    let mut fixture = Fixture::new();
    let (root, other_circle) = (fixture.realm.get_root_circle(), CircleId::default());
    let post = fixture.commit_action(Action::MessagePost, "post").event_id;
    let message = MessageReference { author: fixture.owner.get_identity(), post };
    let other_author = MessageReference { author: fixture.guest.get_identity(), post };
    let is_misdirected = |fixture: &Fixture, circle, message| {
        fixture
            .governed
            .check_redaction_target(&fixture.realm.id, circle, &message)
            .unwrap()
            .is_err()
    };

    assert!(!is_misdirected(&fixture, root, message));
    assert!(is_misdirected(&fixture, other_circle, message));
    assert!(is_misdirected(&fixture, root, other_author));
    let unknown_post = MessageReference { post: Default::default(), ..message };
    assert!(!is_misdirected(&fixture, other_circle, unknown_post));
    fixture.commit_action_as(fixture.guest.clone(), Action::MessageEdit(other_author), "edit");
    assert!(!is_misdirected(&fixture, root, other_author));
}

#[test]
fn dropped_realm_of_a_mirror_is_erased_before_the_checkpoint_interval_ends() {
    let mut fixture = Fixture::new();
    fixture.commit_action(Action::MessagePost, "dropped body");
    let mirror = fixture.create_mirror(|options| options.maintenance_interval = SHORT_INTERVAL);
    fixture.synchronize(&mirror, true);
    mirror.sync().unwrap();
    assert!(mirror.has_text_on_disk("dropped body"));

    mirror.write_batch(|batch| batch.drop_realm(&fixture.realm.id));

    wait_until("the body is erased", || !mirror.has_text_on_disk("dropped body"));
}

#[test]
fn drop_erases_the_commits_of_a_writer_that_it_waits_for() {
    let mut fixture = Fixture::new();
    let mirror = fixture.create_mirror(|options| options.maintenance_interval = SHORT_INTERVAL);
    fixture.synchronize(&mirror, true);
    let number = fixture.commit_action(Action::MessagePost, "racing body").position.commit_number;
    let (realm, max_bytes) = (fixture.realm.id, 1 << 20);
    let request = HistoryRequest {
        first_number: number,
        last_number: number,
        max_bytes,
        include_bodies: true,
    };
    let page = fixture.governed.read_history_page(&realm, &request).unwrap().unwrap();

    std::thread::scope(|scope| {
        // Both threads wait for this reader, the writer first.
        mirror.read_state(&realm, |_| {
            scope.spawn(|| fixture.apply_run(&mirror, page.run, page.bodies));
            std::thread::sleep(Duration::from_millis(300));
            scope.spawn(|| mirror.write_batch(|batch| batch.drop_realm(&realm)));
            std::thread::sleep(Duration::from_millis(100));
        });
    });

    mirror.sync().unwrap();
    wait_until("the body is erased", || !mirror.has_text_on_disk("racing body"));
}

#[test]
fn erasure_that_an_export_postpones_completes_after_it() {
    let mut fixture = Fixture::new();
    let exported_post = fixture.commit_action(Action::MessagePost, "exported body");
    let mirror = fixture.create_mirror(|options| options.maintenance_interval = SHORT_INTERVAL);
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    let files = mirror.export_checkpoint().unwrap();
    let later_post = fixture.commit_action(Action::MessagePost, "later body");
    fixture.synchronize(&mirror, true);
    mirror.sync().unwrap();

    for post in [exported_post.event_id, later_post.event_id] {
        let message = MessageReference { author: fixture.owner.get_identity(), post };
        fixture.commit_action(Action::MessageRedact(message), "");
    }
    fixture.synchronize(&mirror, true);

    wait_until("the later body is erased", || !mirror.has_text_on_disk("later body"));
    assert_eq!(mirror.read_body(&exported_post), BodyStatus::Redacted);
    assert!(mirror.has_text_on_disk("exported body"));
    drop(files);
    wait_until("the exported body is erased", || !mirror.has_text_on_disk("exported body"));
    mirror.scrub_files(drop).unwrap();
}

#[test]
fn redaction_that_names_another_author_or_a_non_message_covers_nothing() {
    let mut fixture = Fixture::new();
    let post = fixture.commit_action(Action::MessagePost, "by the owner");
    let forged = MessageReference { author: fixture.guest.get_identity(), post: post.event_id };
    fixture.commit_action_as(fixture.guest.clone(), Action::MessageRedact(forged), "");
    let circle = fixture.commit_action(Action::CircleCreate, "descriptor");
    let author = fixture.owner.get_identity();
    let non_message = MessageReference { author, post: circle.event_id };
    fixture.commit_action(Action::MessageRedact(non_message), "");

    fixture.assert_all_entries(&fixture.governed);
}

#[test]
fn missing_bodies_can_be_added_later_unless_redacted() {
    let mut fixture = Fixture::new();
    let (realm, author) = (fixture.realm.id, fixture.owner.get_identity());
    let redact = |post: &StoredEntry| {
        Action::MessageRedact(MessageReference { author, post: post.event_id })
    };
    let late = fixture.commit_action(Action::MessagePost, "late body");
    let redacted = fixture.commit_action(Action::MessagePost, "redacted body");
    fixture.commit_action(redact(&redacted), "");
    let mut mirror = fixture.create_mirror(|options| options.maintenance_interval = SHORT_INTERVAL);
    fixture.synchronize(&mirror, false);
    assert_eq!(mirror.read_body(&late), BodyStatus::Unavailable);
    assert_eq!(mirror.read_body(&redacted), BodyStatus::Redacted);

    let wrong_body = Body::new("fake body");
    assert!(!mirror.write_batch(|batch| batch.put_body(&realm, late.position, wrong_body)));
    assert!(!put_original_body(&mirror, &redacted));
    assert!(put_original_body(&mirror, &late));
    assert!(!put_original_body(&mirror, &late));
    mirror.reopen().unwrap();

    assert_eq!(mirror.read_body(&late), late.body);
    let missing = mirror.list_missing_bodies(&realm, Cursor::default(), |_| true).unwrap().bodies;
    let numbers: Vec<_> = missing.iter().map(|body| body.position.commit_number).collect();
    assert_eq!(numbers, [0, 1, 4]);
    assert!(mirror.has_text_on_disk("late body"));
    fixture.commit_action(redact(&late), "");
    fixture.synchronize(&mirror, false);
    wait_until("the late body is erased", || !mirror.has_text_on_disk("late body"));
}

#[test]
fn dropped_realm_loses_its_bodies_and_can_be_mirrored_again() {
    let mut fixture = Fixture::new();
    fixture.commit_action(Action::MessagePost, "dropped body");
    let mut mirror = fixture.create_mirror(|options| options.maintenance_interval = SHORT_INTERVAL);
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    assert!(mirror.has_text_on_disk("dropped body"));

    mirror.write_batch(|batch| batch.drop_realm(&fixture.realm.id));
    mirror.reopen().unwrap();
    mirror.write_checkpoint("");
    mirror.reopen().unwrap();

    assert_eq!(mirror.list_heads(), []);
    wait_until("the body is erased", || !mirror.has_text_on_disk("dropped body"));
    fixture.synchronize(&mirror, true);
    mirror.reopen().unwrap();
    fixture.assert_all_entries(&mirror);
    mirror.write_checkpoint("");
    mirror.scrub_files(drop).unwrap();
}

#[test]
fn commit_with_a_future_timestamp_does_not_delay_retention() {
    const RETENTION_MS: u64 = 86_400_000;
    static CLOCK_MS: AtomicU64 = AtomicU64::new(0);
    static PASS_COUNT: AtomicU64 = AtomicU64::new(0);
    let mut fixture = Fixture::new();
    let post = fixture.commit_action(Action::MessagePost, "old post");
    let mirror = fixture.create_mirror(|options| {
        options.maintenance_interval = SHORT_INTERVAL;
    });
    mirror.set_retention_policy(RetentionPolicy::from_period(Duration::from_millis(RETENTION_MS)));
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    CLOCK_MS.store(fixture.realm.time, Ordering::SeqCst);
    mirror.set_retention_clock(Box::new(|| {
        PASS_COUNT.fetch_add(1, Ordering::SeqCst);
        let time_ms = CLOCK_MS.load(Ordering::SeqCst);
        Some(time_ms..=time_ms)
    }));
    // A pass reads the clock once, and again if the expiry is due, as it is after this sleep.
    std::thread::sleep(SHORT_INTERVAL);
    let expected_count = PASS_COUNT.load(Ordering::SeqCst) + 3;
    wait_until("an expiry has ended", || PASS_COUNT.load(Ordering::SeqCst) >= expected_count);

    fixture.realm.time += 10 * RETENTION_MS;
    let new_post = fixture.commit_action(Action::MessagePost, "new post");
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    CLOCK_MS.fetch_add(RETENTION_MS, Ordering::SeqCst);
    wait_until("the old post is removed", || !mirror.has_text_on_disk("old post"));
    assert_eq!(mirror.read_body(&post), BodyStatus::Gone);
    assert_eq!(mirror.read_body(&new_post), new_post.body);
}

#[test]
fn retention_frees_old_message_bodies_and_keeps_everything_else() {
    let mut fixture = Fixture::new();
    let read_system_time = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    fixture.realm.time = read_system_time();
    let large_text = "x".repeat(200_000);
    let posts = [(); 10].map(|()| fixture.commit_action(Action::MessagePost, &large_text));
    let circle = fixture.commit_action(Action::CircleCreate, "descriptor");
    let mut mirror = fixture.create_mirror(|options| {
        options.maintenance_interval = SHORT_INTERVAL;
    });
    mirror.set_retention_policy(RetentionPolicy::from_period(Duration::from_secs(3600)));
    let set_system_clock = |ledger: &realmlog_ledger::Ledger| {
        ledger.set_retention_clock(Box::new(move || {
            let time_ms = read_system_time();
            Some(time_ms..=time_ms)
        }))
    };
    set_system_clock(&mirror);
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    std::thread::sleep(10 * SHORT_INTERVAL);
    fixture.assert_all_entries(&mirror);
    assert!(mirror.measure_disk_usage().unwrap() > 2_000_000);

    mirror.reopen().unwrap();
    mirror.set_retention_policy(RetentionPolicy::from_period(SHORT_INTERVAL));
    // The node's own clock removes nothing.
    std::thread::sleep(10 * SHORT_INTERVAL);
    fixture.assert_all_entries(&mirror);
    set_system_clock(&mirror);
    wait_until("the bodies are removed", || !mirror.has_text_on_disk(&large_text[..64]));

    assert!(mirror.measure_disk_usage().unwrap() < 600_000);
    mirror.set_retention_policy(RetentionPolicy::from_period(Duration::from_secs(3600)));
    let new_post = fixture.commit_action(Action::MessagePost, "within the longer period");
    fixture.synchronize(&mirror, true);
    mirror.reopen().unwrap();
    assert!(posts.iter().all(|post| mirror.read_body(post) == BodyStatus::Gone));
    assert!(!put_original_body(&mirror, &posts[0]));
    assert_eq!(mirror.read_body(&circle), circle.body);
    assert_eq!(mirror.read_body(&new_post), new_post.body);
    mirror.scrub_files(drop).unwrap();
}

#[test]
fn message_that_is_stored_late_expires_by_its_commit_and_the_start_of_retention() {
    const PERIOD_MS: u64 = 60_000;
    static CLOCK_MS: AtomicU64 = AtomicU64::new(0);
    let mut fixture = Fixture::new();
    let old_posts = [(); 40].map(|()| fixture.commit_action(Action::MessagePost, "old post"));
    let circle = fixture.commit_action(Action::CircleCreate, "descriptor");
    fixture.realm.time += 2 * PERIOD_MS;
    let new_post = fixture.commit_action(Action::MessagePost, "new post");
    let mut mirror = fixture.create_mirror(|options| options.maintenance_interval = SHORT_INTERVAL);
    CLOCK_MS.store(new_post.timestamp, Ordering::SeqCst);
    mirror.set_retention_clock(Box::new(|| {
        Some(CLOCK_MS.load(Ordering::SeqCst)).map(|time| time..=time)
    }));
    let policy = RetentionPolicy::from_period(Duration::from_millis(PERIOD_MS));
    mirror.set_retention_policy(RetentionPolicy {
        start_time: new_post.timestamp - PERIOD_MS / 2,
        ..policy
    });
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    std::thread::sleep(10 * SHORT_INTERVAL);
    fixture.assert_all_entries(&mirror);

    CLOCK_MS.fetch_add(PERIOD_MS / 2, Ordering::SeqCst);
    wait_until("the old posts are erased", || !mirror.has_text_on_disk("old post"));

    assert_eq!(mirror.read_body(&new_post), new_post.body);
    assert_eq!(mirror.read_body(&circle), circle.body);
    assert_eq!(mirror.scrub_erasures(drop).unwrap(), None);
    mirror.reopen().unwrap();
    assert!(old_posts.iter().all(|post| mirror.read_body(post) == BodyStatus::Gone));
}

#[test]
fn expired_body_that_awaits_its_erasure_is_no_damage_before_readers_know_the_cutoff() {
    const PERIOD_MS: u64 = 60_000;
    static CLOCK_READ_COUNT: AtomicU64 = AtomicU64::new(0);
    let mut fixture = Fixture::new();
    let post = fixture.commit_action(Action::MessagePost, "expired post");
    // Reads consult the erasure queue only in a realm with a redaction.
    let other_post = fixture.commit_action(Action::MessagePost, "redacted post");
    let message =
        MessageReference { author: fixture.owner.get_identity(), post: other_post.event_id };
    fixture.commit_action(Action::MessageRedact(message), "");
    let mut mirror = fixture.create_mirror(|options| options.maintenance_interval = SHORT_INTERVAL);
    let suspension = mirror.suspend_erasure();
    fixture.synchronize(&mirror, true);
    let time_ms = fixture.realm.time + 2 * PERIOD_MS;
    mirror.set_retention_policy(RetentionPolicy::from_period(Duration::from_millis(PERIOD_MS)));
    mirror.set_retention_clock(Box::new(move || {
        CLOCK_READ_COUNT.fetch_add(1, Ordering::SeqCst);
        Some(time_ms..=time_ms)
    }));
    wait_until("a pass has queued the body", || CLOCK_READ_COUNT.load(Ordering::SeqCst) >= 10);
    mirror.write_checkpoint("");

    mirror.options.maintenance_interval = Duration::from_secs(3_600);
    mirror.reopen().unwrap();
    drop(suspension);

    assert_eq!(mirror.read_body(&post).get_present(), None);
    assert_eq!(mirror.get_mirror_damage().first_error, None);
}
