//! What a mirror keeps of the history that it drops.

use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use realmlog_core::CheckError;
use realmlog_ledger::*;
use realmlog_protocol::limits::BASIS_WINDOW_MILLISECONDS;
use realmlog_protocol::*;

use crate::erasure::put_record;
use crate::fixture::{Fixture, TestLedger, wait_until};
use crate::remote::{MemorySource, reopen_over_budget, reopen_with_source, wait_for_release};

/// Returns a mirror that has dropped all it can, and whose source is down.
fn create_dropped_mirror(
    fixture: &Fixture,
    include_bodies: bool,
) -> (TestLedger, Arc<MemorySource>) {
    let (mut mirror, source) = (fixture.create_mirror(|_| {}), Arc::new(MemorySource::default()));
    fixture.synchronize(&mirror, include_bodies);
    source.copy_commits(&fixture.governed, &fixture.realm.id);
    source.is_down.store(true, Ordering::Relaxed);
    reopen_over_budget(&mut mirror, &source);
    wait_for_release(&mirror);
    (mirror, source)
}

fn count_pack_bytes(mirror: &TestLedger) -> u64 {
    let paths = mirror.list_files(".pack.records").into_iter();
    paths.filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum()
}

/// Returns the verdict of rules V6 to V9 on `entry` after the mirror's head.
fn judge_entry(fixture: &Fixture, mirror: &TestLedger, entry: &Entry) -> Option<ErrorCode> {
    let bundle = fixture.cache.get_bundle(&entry.event.evidence_id).unwrap();
    let verdict = mirror.read_state_with_history(&fixture.realm.id, |state, history| {
        state.check_event(&entry.event, &bundle, 0, history)
    });
    verdict.unwrap().err().map(|error| match error {
        CheckError::Invalid(rejection) => rejection.code,
        CheckError::Pending(pending) => panic!("the verdict waits: {pending}"),
    })
}

#[test]
fn every_basis_gets_its_verdict_without_the_source() {
    let mut fixture = Fixture::new();
    let owner = fixture.owner.clone();
    let stale = fixture.build_entry(&owner, Action::MessagePost, "stale");
    fixture.commit_posts(3, 1);
    let after_pause = fixture.build_entry(&owner, Action::MessagePost, "after a pause");
    fixture.realm.time += 2 * BASIS_WINDOW_MILLISECONDS;
    fixture.commit_posts(3, 20);
    let delayed = fixture.build_entry(&owner, Action::MessagePost, "delayed");
    fixture.commit_posts(3, 20);
    let committed = fixture.expected_entries[fixture.expected_entries.len() - 22].entry.clone();

    let (mirror, source) = create_dropped_mirror(&fixture, true);

    assert!(!mirror.has_text_on_disk("post 5"));
    assert_eq!(judge_entry(&fixture, &mirror, &stale.0), Some(ErrorCode::StaleBasis));
    assert_eq!(judge_entry(&fixture, &mirror, &committed), Some(ErrorCode::DuplicateEvent));
    assert_eq!(fixture.commit_entries(vec![after_pause, delayed]), [None, None]);
    fixture.synchronize(&mirror, true);
    assert_eq!(source.call_count.load(Ordering::Relaxed), 0);
}

/// Known issue: with a short `min_local_history`, a small budget gives up the basis window.
#[test]
#[should_panic = "RemoteUnavailable"]
fn small_budget_needs_no_source_for_a_verdict() {
    let mut fixture = Fixture::new();
    let owner = fixture.owner.clone();
    let delayed = fixture.build_entry(&owner, Action::MessagePost, "delayed");
    fixture.commit_posts(3, 200);
    let (mirror, _) = create_dropped_mirror(&fixture, true);

    mirror.disk.get_budget().set_usage(u64::MAX, 1 << 10);

    for _ in 0..2_000 {
        assert_eq!(judge_entry(&fixture, &mirror, &delayed.0), None);
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn old_basis_gets_its_verdict_although_no_fetched_block_stays_cached() {
    let mut fixture = Fixture::new();
    let (owner, realm) = (fixture.owner.clone(), fixture.realm.id);
    fixture.commit_posts(3, 3);
    let delayed = fixture.build_entry(&owner, Action::MessagePost, "delayed");
    let committed = fixture.build_entry(&owner, Action::MessagePost, "committed");
    fixture.commit_posts(20, 20);
    assert_eq!(fixture.commit_entries(vec![committed.clone()]), [None]);
    fixture.commit_posts(20, 20);
    let (mirror, source) = create_dropped_mirror(&fixture, true);
    let find_verdict = |entry: &Entry| {
        let bundle = fixture.cache.get_bundle(&entry.event.evidence_id).unwrap();
        let verdict = mirror.read_state_with_history(&realm, |state, history| {
            state.check_event(&entry.event, &bundle, 0, history).is_ok()
        });
        verdict.ok()
    };
    mirror.disk.get_budget().set_usage(u64::MAX, 1 << 10);
    wait_until("the stubs are dropped", || find_verdict(&delayed.0).is_none());

    source.is_down.store(false, Ordering::Relaxed);

    wait_until("the delayed event is valid", || {
        mirror.forget_remote_commits(&realm);
        find_verdict(&delayed.0) == Some(true)
    });
    wait_until("the committed event is invalid", || find_verdict(&committed.0) == Some(false));
}

#[test]
fn tail_with_a_dropped_basis_is_replayed_without_the_source() {
    let mut fixture = Fixture::new();
    let (owner, realm) = (fixture.owner.clone(), fixture.realm.id);
    fixture.commit_posts(3, 3);
    let delayed = fixture.build_entry(&owner, Action::MessagePost, "delayed");
    fixture.commit_posts(20, 20);
    let (mut mirror, source) = create_dropped_mirror(&fixture, true);
    let bundle = fixture.cache.get_bundle(&delayed.0.event.evidence_id).unwrap();
    mirror.disk.get_budget().set_usage(u64::MAX, 1 << 10);
    wait_until("the stubs are dropped", || {
        let verdict = mirror.read_state_with_history(&realm, |state, history| {
            state.check_event(&delayed.0.event, &bundle, 0, history)
        });
        verdict.is_err()
    });
    // Within its budget, the mirror writes no checkpoint after the next commits.
    reopen_with_source(&mut mirror, &source);
    source.is_down.store(false, Ordering::Relaxed);
    assert_eq!(fixture.commit_entries(vec![delayed]), [None]);
    fixture.commit_posts(1, 1);
    allow_remote_wait((), || fixture.synchronize(&mirror, true));
    mirror.sync().unwrap();

    mirror.reopen().unwrap();

    let expected_number = fixture.governed.get_head(&realm).unwrap().number;
    assert_eq!(mirror.get_head(&realm).unwrap().number, expected_number);
}

#[test]
fn current_value_stays_local_until_it_is_replaced() {
    let mut fixture = Fixture::new();
    put_record(&mut fixture, "first value");
    let current = put_record(&mut fixture, "second value");
    fixture.commit_posts(2, 1);

    let (mirror, _) = create_dropped_mirror(&fixture, true);

    assert!(!mirror.has_text_on_disk("first value"));
    assert_eq!(mirror.read_entry(&fixture.realm.id, current.position).unwrap(), Some(current));
    put_record(&mut fixture, "third value");
    fixture.synchronize(&mirror, true);
    wait_until("the replaced value is dropped", || !mirror.has_text_on_disk("second value"));
}

#[test]
fn commits_that_a_checkpoint_has_saved_before_their_seal_are_dropped() {
    let mut fixture = Fixture::new();
    fixture.commit_action(Action::MessagePost, "old post");
    fixture.commit_posts(1, 1);
    let mut mirror = fixture.create_mirror(|_| {});
    fixture.synchronize(&mirror, true);

    reopen_with_source(&mut mirror, &Arc::default());
    assert!(mirror.has_text_on_disk("old post"));
    mirror.disk.get_budget().set_usage(7 << 40, 10 << 40);

    wait_until("the post is dropped", || !mirror.has_text_on_disk("old post"));
}

#[test]
fn secrets_and_current_values_that_arrive_after_the_drop_are_stored() {
    let mut fixture = Fixture::new();
    let (realm, genesis) = (fixture.realm.id, fixture.expected_entries[0].clone());
    put_record(&mut fixture, "first value");
    let current = put_record(&mut fixture, "second value");
    fixture.commit_posts(2, 1);
    let (mirror, _) = create_dropped_mirror(&fixture, false);

    let missing = mirror.list_missing_bodies(&realm, Cursor::default(), |_| true).unwrap().bodies;

    assert_eq!(
        Vec::from_iter(missing.iter().map(|body| body.position)),
        [genesis.position, current.position]
    );
    for entry in [&genesis, &current] {
        let body = entry.body.get_present().unwrap().clone();
        assert!(mirror.write_batch(|batch| batch.put_body(&realm, entry.position, body)));
        wait_for_release(&mirror);
        assert_eq!(mirror.read_entry(&realm, entry.position).unwrap().as_ref(), Some(entry));
    }
}

#[test]
fn redaction_before_its_post_still_covers_it_after_a_drop() {
    let mut fixture = Fixture::new();
    let owner = fixture.owner.clone();
    let post = fixture.build_entry(&owner, Action::MessagePost, "withdrawn");
    let message =
        MessageReference { author: owner.get_identity(), post: post.0.event.compute_id() };
    fixture.commit_action(Action::MessageRedact(message), "");
    fixture.commit_posts(2, 1);
    let (mirror, _) = create_dropped_mirror(&fixture, true);

    fixture.commit_entries(vec![post.clone()]);
    let run = fixture.realm.take_run(&fixture.station).run;
    let mut bodies = vec![None; fixture.expected_entries.len() - 1];
    bodies.push(Some(post.1));
    let failure = fixture.apply_run(&mirror, run, bodies).failure;

    assert_eq!(failure, None);
    assert_eq!(mirror.read_body(fixture.expected_entries.last().unwrap()), BodyStatus::Redacted);
}

#[test]
fn blocks_cover_the_prefix_and_stubs_leave_with_the_basis_window() {
    let mut fixture = Fixture::new();
    let realm = fixture.realm.id;
    fixture.commit_posts(300, 1);
    fixture.commit_action(Action::MessagePost, &"x".repeat(40_000));
    fixture.commit_posts(30, 40);
    let (mirror, _) = create_dropped_mirror(&fixture, true);
    let (window_bytes, commit_count) =
        (count_pack_bytes(&mirror), mirror.count_remote_commits(&realm));

    fixture.realm.time += 2 * BASIS_WINDOW_MILLISECONDS;
    fixture.commit_posts(1, 1);
    fixture.synchronize(&mirror, true);

    wait_until("the stubs are dropped", || count_pack_bytes(&mirror) < window_bytes / 4);
    let (mut starts, mut number) = (Vec::new(), 0);
    while number < commit_count {
        let block = mirror.locate_dropped_block(&realm, number).unwrap();
        let read_header =
            |number| fixture.governed.read_commit_header(&realm, number).unwrap().unwrap();
        let count_events = |commit_number| {
            let end = Cursor { commit_number, entry_index: 0 };
            fixture.expected_entries.partition_point(|entry| entry.position < end) as u64
        };
        assert_eq!(block.previous_hash, read_header(number).previous_hash);
        assert_eq!(block.last_hash, read_header(block.numbers.end - 1).compute_hash());
        assert_eq!(block.ordinals, count_events(number)..count_events(block.numbers.end));
        starts.push(block.numbers.start);
        number = block.numbers.end;
    }
    assert_eq!(starts, [0, 256, 302, 321]);
}

const WHOLE_LOG: EntryRequest = EntryRequest {
    start: Cursor { commit_number: 0, entry_index: 0 },
    max_entries: 1000,
    max_bytes: 1 << 30,
};

#[test]
fn full_page_does_not_fetch_the_following_commit() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(3, 1);
    let (mirror, source) = create_dropped_mirror(&fixture, true);

    let page = mirror
        .read_selected_entry_page(&fixture.realm.id, &WHOLE_LOG, 1, |_| EntryAccess::WithBody);

    assert_eq!(page.unwrap().entries, fixture.expected_entries[..1]);
    assert_eq!(source.call_count.load(Ordering::Relaxed), 0);
}

#[test]
fn fetched_commit_is_read_whole_before_any_file_is_compacted() {
    let mut fixture = Fixture::new();
    let realm = fixture.realm.id;
    fixture.commit_posts(3, 40);
    let (mirror, source) = (fixture.create_mirror(|_| {}), Arc::new(MemorySource::default()));
    fixture.synchronize(&mirror, false);
    let commit_count = source.copy_commits(&fixture.governed, &realm);
    mirror.set_remote_history(source);
    mirror.write_batch(|batch| batch.extend_remote_prefix(&realm, commit_count, None));

    let page = allow_remote_wait((), || {
        mirror.read_entry_page(&realm, &WHOLE_LOG, |_| EntryAccess::WithBody)
    });

    assert_eq!(page.unwrap().entries, fixture.expected_entries);
}

#[test]
fn redaction_erases_a_late_body_that_is_stored_after_dropped_history() {
    let mut fixture = Fixture::new();
    let (realm, author) = (fixture.realm.id, fixture.owner.get_identity());
    fixture.commit_action(Action::MessagePost, "a late body");
    let post = fixture.expected_entries.last().unwrap().clone();
    fixture.commit_posts(3, 1);
    let (mut mirror, source) = (fixture.create_mirror(|_| {}), Arc::new(MemorySource::default()));
    fixture.synchronize(&mirror, false);
    mirror.options.span_bytes = 1;
    mirror.options.maintenance_interval = Duration::from_millis(10);
    mirror.write_checkpoint("");
    mirror.reopen().unwrap();
    // Meanwhile the first span is sealed. The recent commit keeps the second one from being released.
    std::thread::sleep(Duration::from_secs(1));
    fixture.realm.time = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    fixture.commit_posts(1, 1);
    fixture.synchronize(&mirror, true);
    let body = post.body.get_present().unwrap().clone();
    assert!(mirror.write_batch(|batch| batch.put_body(&realm, post.position, body)));
    mirror.write_checkpoint("");
    mirror.set_remote_history(source);
    mirror.disk.get_budget().set_usage(u64::MAX, 1 << 40);
    wait_until("the first span is released", || !mirror.list_files(".pack.records").is_empty());
    assert!(mirror.has_text_on_disk("a late body"));

    let message = MessageReference { author, post: post.event_id };
    fixture.commit_action(Action::MessageRedact(message), "");
    fixture.synchronize(&mirror, true);

    wait_until("the body is erased", || !mirror.has_text_on_disk("a late body"));
}

#[test]
fn late_body_that_is_dropped_during_a_read_comes_from_the_source() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(3, 1);
    let (realm, expected) = (fixture.realm.id, fixture.expected_entries[1].clone());
    let (mut mirror, source) = (fixture.create_mirror(|_| {}), Arc::new(MemorySource::default()));
    fixture.synchronize(&mirror, false);
    let body = expected.body.get_present().unwrap().clone();
    assert!(mirror.write_batch(|batch| batch.put_body(&realm, expected.position, body)));
    source.copy_commits(&fixture.governed, &realm);
    reopen_with_source(&mut mirror, &source);
    let request = EntryRequest { start: expected.position, max_entries: 1, max_bytes: usize::MAX };
    let drop_history = |_: &Event| {
        mirror.disk.get_budget().set_usage(u64::MAX, 1 << 40);
        wait_for_release(&mirror);
        EntryAccess::WithBody
    };

    let page = allow_remote_wait((), || mirror.read_entry_page(&realm, &request, drop_history));

    assert_eq!(page.unwrap().entries, [expected]);
    assert!(source.call_count.load(Ordering::Relaxed) > 0);
}

#[test]
fn redaction_erases_a_body_that_arrives_while_its_commit_is_being_dropped() {
    let mut fixture = Fixture::new();
    let (realm, author) = (fixture.realm.id, fixture.owner.get_identity());
    fixture.commit_action(Action::MessagePost, "a late body");
    let post = fixture.expected_entries.last().unwrap().clone();
    fixture.commit_action(Action::MessagePost, &"x".repeat(100_000));
    let large_post = fixture.expected_entries.last().unwrap().clone();
    fixture.commit_posts(1, 1);
    let (mut mirror, source) = (fixture.create_mirror(|_| {}), Arc::new(MemorySource::default()));
    fixture.synchronize(&mirror, false);
    let store_body = |mirror: &TestLedger, entry: &StoredEntry| {
        let body = entry.body.get_present().unwrap().clone();
        assert!(mirror.write_batch(|batch| batch.put_body(&realm, entry.position, body)));
    };
    // This body fills the first span. The second one is never sealed.
    store_body(&mirror, &large_post);
    mirror.options.span_bytes = 100_000;
    mirror.options.min_local_history = Duration::ZERO;
    mirror.options.maintenance_interval = Duration::from_millis(10);
    mirror.options.mirror_checkpoint_interval = Duration::from_millis(10);
    mirror.write_checkpoint("");
    mirror.reopen().unwrap();
    let ((plan_sender, plan_receiver), (body_sender, body_receiver)) =
        (mpsc::channel(), mpsc::channel());
    *source.plan_hook.lock() = Some(Box::new(move || {
        plan_sender.send(()).unwrap();
        _ = body_receiver.recv();
    }));
    mirror.set_remote_history(source);
    mirror.disk.get_budget().set_usage(7 << 40, 10 << 40);

    plan_receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    store_body(&mirror, &post);
    body_sender.send(()).unwrap();
    wait_until("the first span is compacted", || mirror.get_released_time() > 0);
    assert!(mirror.has_text_on_disk("a late body"));
    let message = MessageReference { author, post: post.event_id };
    fixture.commit_action(Action::MessageRedact(message), "");
    fixture.synchronize(&mirror, true);

    wait_until("the body is erased", || !mirror.has_text_on_disk("a late body"));
}

/// Returns a mirror that has dropped a post and its edit, and whose source denies both.
fn create_mirror_with_false_lookups(
    fixture: &mut Fixture,
) -> (TestLedger, MessageReference, StoredEntry) {
    fixture.commit_action(Action::MessagePost, "the original text");
    let post = fixture.expected_entries.last().unwrap().event_id;
    let message = MessageReference { author: fixture.owner.get_identity(), post };
    fixture.realm.time += 2 * BASIS_WINDOW_MILLISECONDS;
    fixture.commit_action(Action::MessageEdit(message), "the edited text");
    let edit = fixture.expected_entries.last().unwrap().clone();
    fixture.commit_posts(100, 1);
    let (mirror, source) = create_dropped_mirror(fixture, true);
    let window_bytes = count_pack_bytes(&mirror);
    fixture.realm.time += 2 * BASIS_WINDOW_MILLISECONDS;
    fixture.commit_posts(1, 1);
    fixture.synchronize(&mirror, true);
    wait_until("the basis window is dropped", || count_pack_bytes(&mirror) < window_bytes / 2);
    // The remote prefix can include the head.
    source.copy_commits(&fixture.governed, &fixture.realm.id);
    source.is_down.store(false, Ordering::Relaxed);
    source.omits_matches.store(true, Ordering::Relaxed);
    (mirror, message, edit)
}

#[test]
fn source_cannot_omit_a_dropped_edit() {
    let mut fixture = Fixture::new();
    let (mirror, message, edit) = create_mirror_with_false_lookups(&mut fixture);
    let (realm, circle) = (fixture.realm.id, fixture.realm.get_root_circle());
    let range = SearchRange {
        positions: Cursor::default()..Cursor { entry_index: 1, ..edit.position },
        is_descending: false,
        max_entries: 10,
        max_bytes: 1 << 20,
        deadline: std::time::Instant::now(),
    };

    let page =
        allow_remote_wait((), || mirror.find_message_entries(&realm, &range, circle, &message));

    assert!(!mirror.has_text_on_disk("the edited text"));
    assert_eq!(page.unwrap().entries.last(), Some(&edit));
}

#[test]
fn source_cannot_deny_a_dropped_event() {
    let mut fixture = Fixture::new();
    let (mirror, message, _) = create_mirror_with_false_lookups(&mut fixture);

    let position = allow_remote_wait((), || mirror.find_event(&fixture.realm.id, &message.post));

    assert!(
        matches!(position, Err(realmlog_ledger::LedgerError::UnverifiedAbsence)),
        "{position:?}"
    );
}

#[test]
fn page_that_must_not_wait_needs_only_one_fetched_block() {
    let mut fixture = Fixture::new();
    fixture.commit_posts(30, 1);
    let (mut mirror, source) = create_dropped_mirror(&fixture, true);
    // A collection of bundles would evict the fetched block.
    mirror.disk.get_budget().set_usage(0, 1 << 40);
    reopen_with_source(&mut mirror, &source);
    source.is_down.store(false, Ordering::Relaxed);
    let read_page =
        || mirror.read_entry_page(&fixture.realm.id, &WHOLE_LOG, |_| EntryAccess::WithBody);

    wait_until("a page is readable", || read_page().is_ok());

    assert_eq!(read_page().unwrap().entries, fixture.expected_entries[..7]);
    assert_eq!(source.call_count.load(Ordering::Relaxed), 1);
}

/// A source without commits, which calls its function whenever a compaction is being planned.
struct PlanObserver<F>(F);

impl<F: Fn() + Send + Sync + 'static> RemoteHistory for PlanObserver<F> {
    fn read_commits(&self, _: &RealmId, _: u64) -> Result<Vec<RemoteCommit>, String> {
        Err("the source has no commits".into())
    }

    fn find_commits(&self, _: &RealmId, _: RemoteKey) -> Result<Vec<u64>, String> {
        Err("the source has no commits".into())
    }

    fn get_policy(&self, _: &RealmId) -> ReleasePolicy {
        self.0();
        ReleasePolicy::ReleaseWhenShort
    }
}

/// Makes the disk short, and returns how many commits of `realm` are dropped when the bundle `id` goes.
fn count_drops_before_release(mirror: &TestLedger, realm: RealmId, id: EvidenceId) -> u64 {
    mirror.write_checkpoint("");
    let ledger = Arc::downgrade(mirror);
    let (sender, receiver) = mpsc::channel();
    mirror.set_remote_history(Arc::new(PlanObserver(move || {
        if let Some(ledger) = ledger.upgrade()
            && ledger.get_evidence(&id).unwrap().is_none()
        {
            _ = sender.send(ledger.count_remote_commits(&realm));
        }
    })));

    mirror.disk.get_budget().set_usage(85 << 40, 100 << 40);

    receiver.recv_timeout(Duration::from_secs(60)).unwrap()
}

#[test]
fn bundles_are_released_while_spans_still_await_their_release() {
    let mut fixture = Fixture::new();
    let mirror = fixture.create_mirror(|options| {
        (options.span_bytes, options.min_local_history) = (1, Duration::ZERO);
    });
    let append_spans = |fixture: &mut Fixture, span_count| {
        for _ in 0..span_count {
            fixture.commit_posts(1, 1);
            fixture.synchronize(&mirror, true);
        }
    };
    // The first cycle of the collection ends its marking before these spans have been released.
    append_spans(&mut fixture, 8);
    let agents = [(); 50].map(|()| fixture.station.add_agent(&fixture.owner));
    fixture.store_evidence(&fixture.governed);
    fixture.store_evidence(&mirror);
    fixture.commit_action_as(agents[0].clone(), Action::MessagePost, "by an agent");
    append_spans(&mut fixture, 60);

    let dropped_count =
        count_drops_before_release(&mirror, fixture.realm.id, agents[0].evidence_id);

    assert!((11..60).contains(&dropped_count), "released after {dropped_count} commits");
}

#[test]
fn collection_steps_do_not_each_wait_for_a_release() {
    let mut fixture = Fixture::new();
    let agents = [(); 50].map(|()| fixture.station.add_agent(&fixture.owner));
    fixture.store_evidence(&fixture.governed);
    fixture.commit_action_as(agents[0].clone(), Action::MessagePost, "by an agent");
    let mut mirror = fixture.create_mirror(|_| {});
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");
    (mirror.options.span_bytes, mirror.options.min_local_history) = (1, Duration::ZERO);
    mirror.reopen().unwrap();
    for _ in 0..20 {
        fixture.commit_posts(1, 1);
        fixture.synchronize(&mirror, true);
    }

    let dropped_count =
        count_drops_before_release(&mirror, fixture.realm.id, agents[0].evidence_id);

    // The first span has 3 or 4 commits. One more span is released before the marking may begin.
    assert!((4..=5).contains(&dropped_count), "released after {dropped_count} commits");
}

#[test]
fn writer_seals_no_small_spans_during_a_slow_release() {
    let mut fixture = Fixture::new();
    let mirror = fixture.create_mirror(|options| options.span_bytes = 1);
    fixture.synchronize(&mirror, true);
    mirror.disk.get_budget().set_usage(70 << 40, 100 << 40);
    let (entry_sender, entry_receiver) = mpsc::channel();
    let (resume_sender, resume_receiver) = mpsc::channel::<()>();
    let resume_receiver = std::sync::Mutex::new(resume_receiver);
    mirror.set_remote_history(Arc::new(PlanObserver(move || {
        _ = entry_sender.send(());
        _ = resume_receiver.lock().unwrap().recv();
    })));
    // The maintenance thread blocks from here until `resume_sender` is dropped.
    entry_receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    let initial_file_count = mirror.list_files(".records").len();

    for _ in 0..20 {
        fixture.commit_posts(1, 1);
        fixture.synchronize(&mirror, true);
    }

    let new_file_count = mirror.list_files(".records").len() - initial_file_count;
    drop(resume_sender);
    assert!(new_file_count <= 1, "20 batches created {new_file_count} segments");
}
