//! Releasing history, and reading it from a remote source.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_ledger::*;
use realmlog_protocol::*;

use crate::fixture::{Fixture, TestLedger, wait_until};

/// Holds the commits of one realm as they were when they were copied. It erases nothing.
#[derive(Default)]
pub struct MemorySource {
    commits: Mutex<Vec<RemoteCommit>>,
    pub is_down: AtomicBool,
    is_kept: AtomicBool,
    is_governed: AtomicBool,
    pub call_count: AtomicUsize,
    /// The calls of `get_policy`, of which each scan of a span makes one per realm.
    policy_call_count: AtomicUsize,
    /// Whether every lookup gets an empty answer.
    pub omits_matches: AtomicBool,
    /// Runs once, while the next compaction is being planned.
    pub plan_hook: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

impl MemorySource {
    pub fn copy_commits(&self, ledger: &Ledger, realm: &RealmId) -> u64 {
        let mut commits = self.commits.lock();
        let first_number = commits.len() as u64;
        let copy_commit = |commit| {
            commits.push(commit);
            true
        };
        ledger.visit_commits(realm, first_number, copy_commit).unwrap();
        commits.len() as u64
    }

    fn begin_call(&self) -> Result<(), String> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        if self.is_down.load(Ordering::Relaxed) { Err("the source is down".into()) } else { Ok(()) }
    }
}

impl RemoteHistory for MemorySource {
    fn read_commits(&self, _: &RealmId, number: u64) -> Result<Vec<RemoteCommit>, String> {
        self.begin_call()?;
        Ok(self.commits.lock().chunks(7).nth(number as usize / 7).unwrap().to_vec())
    }

    fn find_commits(&self, realm: &RealmId, key: RemoteKey) -> Result<Vec<u64>, String> {
        self.begin_call()?;
        if self.omits_matches.load(Ordering::Relaxed) {
            return Ok(Vec::new());
        }
        let commits = self.commits.lock();
        let is_match = |commit: &&RemoteCommit| commit.list_keys(*realm).any(|other| other == key);
        Ok(commits.iter().filter(is_match).map(|commit| commit.number).collect())
    }

    fn get_coverage(&self, _: &RealmHead) -> Coverage {
        let hook = self.plan_hook.lock().take();
        hook.into_iter().for_each(|hook| hook());
        Coverage::from_commit_count(u64::MAX)
    }

    fn get_policy(&self, _: &RealmId) -> ReleasePolicy {
        self.policy_call_count.fetch_add(1, Ordering::Relaxed);
        match self.is_kept.load(Ordering::Relaxed) {
            true => ReleasePolicy::Keep,
            false if self.is_governed.load(Ordering::Relaxed) => {
                ReleasePolicy::ReleaseValuesBefore(u64::MAX)
            }
            false => ReleasePolicy::ReleaseWhenShort,
        }
    }
}

fn configure_release(options: &mut LedgerOptions) {
    options.span_bytes = 1;
    options.min_local_history = Duration::ZERO;
    options.maintenance_interval = Duration::from_millis(10);
}

/// Reopens `ledger` at a new checkpoint, with `source`.
pub fn reopen_with_source(ledger: &mut TestLedger, source: &Arc<MemorySource>) {
    ledger.write_checkpoint("");
    configure_release(&mut ledger.options);
    ledger.reopen().unwrap();
    ledger.set_remote_history(source.clone());
}

/// Like [`reopen_with_source`], with an exceeded budget.
pub fn reopen_over_budget(ledger: &mut TestLedger, source: &Arc<MemorySource>) {
    reopen_with_source(ledger, source);
    ledger.disk.get_budget().set_usage(u64::MAX, 1 << 40);
}

/// Waits until only packs are left. Each span takes about 30 fsyncs, and so has its own timeout.
pub fn wait_for_release(ledger: &TestLedger) {
    let count_segments = || {
        ledger.write_checkpoint("");
        ledger.confirm_remote_prefixes(ledger.mark_remote_prefixes());
        let paths = ledger.list_files(".records");
        paths.iter().filter(|path| !path.to_string_lossy().ends_with(".pack.records")).count()
    };
    for max_count in (0..count_segments()).rev() {
        wait_until("another span is released", || count_segments() <= max_count);
    }
}

/// Moves the whole log of the governed ledger to `source`.
fn release_governed(fixture: &mut Fixture, source: &Arc<MemorySource>) {
    let realm = fixture.realm.id;
    let commit_count = source.copy_commits(&fixture.governed, &realm);
    fixture.governed.write_batch(|batch| {
        batch.extend_remote_prefix(&realm, commit_count, Some(commit_count - 1))
    });
    reopen_over_budget(&mut fixture.governed, source);
    wait_for_release(&fixture.governed);
}

/// Lists the files again if a merge has removed one meanwhile.
fn sum_file_lengths(ledger: &TestLedger, suffix: &str) -> u64 {
    let paths = ledger.list_files(suffix);
    let sum: Option<u64> = paths.iter().map(|path| Some(path.metadata().ok()?.len())).sum();
    sum.unwrap_or_else(|| sum_file_lengths(ledger, suffix))
}

#[test]
fn every_kind_of_read_gives_the_same_answer_after_a_release() {
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let realm = fixture.realm.id;
    fixture.commit_posts(300, 1);
    fixture.commit_posts(3, 40);
    let last_number = fixture.governed.get_head(&realm).unwrap().number;
    let read_all = |ledger: &TestLedger| {
        let request = HistoryRequest {
            first_number: 0,
            last_number,
            max_bytes: 1 << 30,
            include_bodies: true,
        };
        let page = ledger.read_history_page(&realm, &request).unwrap().unwrap();
        let proofs =
            [0, 100, 290].map(|number| ledger.prove_commit(&realm, number, last_number).unwrap());
        let circles = [realm.get_root_circle()].into_iter().collect();
        let filter =
            EntryFilter { circles: &circles, author: None, action: None, since: None, until: None };
        let range = SearchRange {
            positions: Cursor::default()..Cursor { commit_number: last_number, entry_index: 0 },
            is_descending: true,
            max_entries: 150,
            max_bytes: 1 << 30,
            deadline: Instant::now() + Duration::from_secs(3600),
        };
        let resolve_author = |_: &EvidenceId| Err::<Identity, _>(LedgerError::UnknownRealm(realm));
        let found =
            SearchIndex::default().find_entries(ledger, &realm, &range, &filter, resolve_author);
        (page.run, page.bodies, proofs, found.unwrap().entries)
    };
    let expected = read_all(&fixture.governed);
    fixture.governed.write_checkpoint("");
    let index_bytes = sum_file_lengths(&fixture.governed, ".index");

    for _ in 0..3 {
        release_governed(&mut fixture, &source);
        fixture.commit_posts(5, 2);
        allow_remote_wait((), || {
            fixture.assert_all_entries(&fixture.governed);
            assert!(read_all(&fixture.governed) == expected);
        });
    }

    assert!(!fixture.governed.has_text_on_disk("post 17"));
    assert!(sum_file_lengths(&fixture.governed, ".index") < index_bytes / 4);
    fixture.governed.scrub_files(drop).unwrap();
}

#[test]
fn release_waits_for_at_most_one_pass_over_the_packs() {
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let realm = fixture.realm.id;
    reopen_with_source(&mut fixture.governed, &source);
    for span_count in 1..=4 {
        while fixture.governed.list_files(".records").len() <= span_count {
            fixture.commit_posts(1, 1);
            fixture.governed.write_checkpoint("");
        }
    }
    let commit_count = source.copy_commits(&fixture.governed, &realm);
    let ledger = &mut fixture.governed;
    ledger.write_batch(|batch| {
        batch.extend_remote_prefix(&realm, commit_count, Some(commit_count - 1))
    });
    ledger.write_checkpoint("");
    let mut segment_paths = ledger.list_files(".records");
    segment_paths.sort();
    // A release of such a span earns 1,024 sweeps of a small pack, and no timed sweep follows the first.
    ledger.options.span_bytes = 1 << 30;
    ledger.options.maintenance_interval = Duration::from_secs(3600);
    ledger.reopen().unwrap();
    ledger.set_remote_history(source.clone());
    ledger.confirm_remote_prefixes(ledger.mark_remote_prefixes());

    ledger.disk.get_budget().set_usage(u64::MAX, 1 << 40);
    wait_until("three spans are released", || !segment_paths[2].exists());

    let scan_count = source.policy_call_count.load(Ordering::Relaxed);
    assert!(scan_count < 500, "three releases took {scan_count} scans");
}

#[test]
fn commits_and_circle_secrets_need_no_source_and_other_reads_fail_until_it_answers() {
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let (realm, owner) = (fixture.realm.id, fixture.owner.clone());
    let stale_event = fixture.build_entry(&owner, Action::MessagePost, "stale");
    let post = fixture.commit_action(Action::MessagePost, "old post");
    let idle_events = [0, 1].map(|_| fixture.build_entry(&owner, Action::MessagePost, "idle"));
    release_governed(&mut fixture, &source);
    source.is_down.store(true, Ordering::Relaxed);

    for event in &idle_events {
        assert_eq!(fixture.commit_entries(vec![event.clone()]), [None]);
    }
    assert_eq!(
        fixture.commit_entries(vec![idle_events[0].clone()]),
        [Some(ErrorCode::DuplicateEvent)]
    );
    let verifier = Verifier::new(&fixture.cache, SignaturePolicy::Trusted);
    let entry = verifier.verify_entries(vec![stale_event.0]).remove(0).unwrap();
    let outcome = fixture.governed.write_batch(|batch| {
        batch.build_commit(
            &realm,
            &fixture.station.id,
            fixture.realm.time,
            None,
            vec![(entry, None)],
        )
    });
    assert_eq!(outcome.verdicts[0].as_ref().unwrap_err().code, ErrorCode::StaleBasis);
    let genesis = &fixture.expected_entries[0];
    assert_eq!(
        fixture.governed.read_event(&realm, &genesis.event_id).unwrap().as_ref(),
        Some(genesis)
    );
    assert_eq!(source.call_count.load(Ordering::Relaxed), 0);

    let find_post = || fixture.governed.find_event_after(&realm, &post.event_id, 0);
    wait_until("the source's error is reported", || {
        let error = find_post().unwrap_err();
        assert!(!error.is_corruption());
        error.to_string().contains("the source is down")
    });
    source.is_down.store(false, Ordering::Relaxed);
    wait_until("a retry succeeds", || find_post().is_ok());
    assert_eq!(find_post().unwrap(), Some(post.position));
}

#[test]
fn redactions_cover_released_posts_and_later_edits_after_they_are_released_themselves() {
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let posts = ["redacted", "kept"].map(|text| fixture.commit_action(Action::MessagePost, text));
    let message =
        MessageReference { author: fixture.owner.get_identity(), post: posts[0].event_id };
    let edit = fixture.commit_action(Action::MessageEdit(message), "first edit");
    release_governed(&mut fixture, &source);

    let redaction = fixture.commit_action(Action::MessageRedact(message), "");
    let guest = fixture.guest.clone();
    let misdirected = MessageReference { author: guest.get_identity(), post: posts[1].event_id };
    fixture.commit_action_as(guest, Action::MessageRedact(misdirected), "");
    for _ in 0..2 {
        let later_edit = fixture.commit_action(Action::MessageEdit(message), "later edit");
        allow_remote_wait((), || {
            for event in [&posts[0], &edit, &later_edit] {
                assert_eq!(fixture.governed.read_body(event), BodyStatus::Redacted);
            }
            assert_eq!(fixture.governed.read_body(&posts[1]), posts[1].body);
        });
        release_governed(&mut fixture, &source);
    }

    let range = SearchRange {
        positions: Cursor::default()..Cursor { entry_index: 1, ..redaction.position },
        is_descending: false,
        max_entries: 10,
        max_bytes: 1 << 20,
        deadline: Instant::now(),
    };
    let (realm, circle) = (fixture.realm.id, fixture.realm.get_root_circle());
    let page = allow_remote_wait((), || {
        fixture.governed.find_message_entries(&realm, &range, circle, &message)
    });
    let found_ids = Vec::from_iter(page.unwrap().entries.iter().map(|entry| entry.event_id));
    assert_eq!(found_ids, [posts[0].event_id, edit.event_id, redaction.event_id]);
}

#[test]
fn mirror_releases_by_itself_and_keeps_a_chosen_realm_whole_and_erasable() {
    for is_kept in [false, true] {
        let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
        source.is_kept.store(is_kept, Ordering::Relaxed);
        let mut mirror = fixture.create_mirror(|_| {});
        let post = fixture.commit_action(Action::MessagePost, "confidential");
        for _ in 0..2 {
            fixture.commit_posts(30, 3);
            fixture.synchronize(&mirror, true);
            source.copy_commits(&fixture.governed, &fixture.realm.id);
            reopen_over_budget(&mut mirror, &source);
            wait_for_release(&mirror);
        }

        allow_remote_wait((), || fixture.assert_all_entries(&mirror));
        assert_eq!(source.call_count.load(Ordering::Relaxed) == 0, is_kept);
        assert_eq!(mirror.has_text_on_disk("confidential"), is_kept);

        let message =
            MessageReference { author: fixture.owner.get_identity(), post: post.event_id };
        fixture.commit_action(Action::MessageRedact(message), "");
        fixture.synchronize(&mirror, true);
        wait_until("the post is erased", || !mirror.has_text_on_disk("confidential"));
        assert_eq!(allow_remote_wait((), || mirror.read_body(&post)), BodyStatus::Redacted);
        mirror.scrub_files(drop).unwrap();
    }
}

#[test]
fn mirror_drops_young_commits_that_the_governed_ledger_holds() {
    let mut fixture = Fixture::new();
    let source = Arc::new(MemorySource { is_governed: true.into(), ..MemorySource::default() });
    let mirror = fixture.create_mirror(|options| {
        configure_release(options);
        options.min_local_history = Duration::MAX;
    });
    fixture.commit_action(Action::MessagePost, "confidential");
    fixture.commit_posts(30, 3);
    fixture.synchronize(&mirror, true);

    mirror.set_remote_history(source);
    mirror.disk.get_budget().set_usage(u64::MAX, 1 << 40);

    wait_for_release(&mirror);
    assert!(!mirror.has_text_on_disk("confidential"));
}

#[test]
fn cached_message_is_gone_once_its_commit_is_past_retention() {
    const RETENTION_MS: u64 = 60_000;
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let expired_post = fixture.commit_action(Action::MessagePost, "expired");
    fixture.realm.time = expired_post.timestamp + 1;
    let unexpired_post = fixture.commit_action(Action::MessagePost, "unexpired");
    fixture.commit_posts(30, 3);
    release_governed(&mut fixture, &source);
    let read_body = |post| allow_remote_wait((), || fixture.governed.read_body(post));
    assert_eq!(read_body(&expired_post), expired_post.body);

    let time = expired_post.timestamp + RETENTION_MS;
    let policy = realmlog_ledger::RetentionPolicy::from_period(Duration::from_millis(RETENTION_MS));
    fixture.governed.set_retention_policy(policy);
    fixture.governed.set_retention_clock(Box::new(move || Some(time..=u64::MAX)));

    wait_until("the post is gone", || read_body(&expired_post) == BodyStatus::Gone);
    assert_eq!(read_body(&unexpired_post), unexpired_post.body);
}

#[test]
fn power_loss_during_releases_loses_nothing() {
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let realm = fixture.realm.id;
    for round in 0..30 {
        fixture.commit_posts(4, 2);
        let commit_count = source.copy_commits(&fixture.governed, &realm);
        fixture.governed.write_batch(|batch| {
            batch.extend_remote_prefix(&realm, commit_count, Some(commit_count - 1))
        });
        reopen_over_budget(&mut fixture.governed, &source);
        std::thread::sleep(Duration::from_millis(2));
        fixture.governed.confirm_remote_prefixes(fixture.governed.mark_remote_prefixes());
        fixture.governed.write_checkpoint("");
        if round % 10 == 5 {
            wait_for_release(&fixture.governed);
        }
        std::thread::sleep(Duration::from_micros(round * 400));
        fixture.governed.disk.simulate_power_loss().unwrap();

        fixture.governed.reopen().unwrap();
        fixture.governed.set_remote_history(source.clone());
        allow_remote_wait((), || fixture.assert_all_entries(&fixture.governed));
    }
    assert!(source.call_count.load(Ordering::Relaxed) > 0, "nothing was released");
}

#[test]
fn station_judges_bases_in_released_history_without_a_source_while_they_are_in_the_window() {
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let (realm, owner) = (fixture.realm.id, fixture.owner.clone());
    let [committed, late, withdrawn] = ["committed", "late", "withdrawn"]
        .map(|text| fixture.build_entry(&owner, Action::MessagePost, text));
    fixture.commit_posts(2, 1);
    fixture.commit_entries(vec![committed.clone()]);
    let message =
        MessageReference { author: owner.get_identity(), post: withdrawn.0.event.compute_id() };
    fixture.commit_action(Action::MessageRedact(message), "");
    fixture.commit_posts(2, 1);
    let commit_count = source.copy_commits(&fixture.governed, &realm);
    fixture.governed.write_batch(|batch| batch.extend_remote_prefix(&realm, commit_count, None));
    reopen_over_budget(&mut fixture.governed, &source);
    wait_for_release(&fixture.governed);

    let verdicts = fixture.commit_entries(vec![committed, late, withdrawn]);

    assert_eq!(verdicts, [Some(ErrorCode::DuplicateEvent), None, None]);
    assert_eq!(
        fixture.governed.read_body(fixture.expected_entries.last().unwrap()),
        BodyStatus::Redacted
    );
    assert_eq!(source.call_count.load(Ordering::Relaxed), 0);
    assert!(!fixture.governed.has_text_on_disk("committed"));
}

#[test]
fn packs_of_many_releases_are_merged() {
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    for _ in 0..24 {
        fixture.commit_posts(2, 1);
        release_governed(&mut fixture, &source);
    }
    // Each pack is over twice the size of the next, so their number is logarithmic.
    wait_until("small packs are merged", || fixture.governed.list_files(".pack.records").len() < 8);
}

#[test]
fn released_value_with_an_early_redaction_is_readable_until_it_is_replaced() {
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let put = crate::erasure::commit_put_and_redaction(&mut fixture, true);
    release_governed(&mut fixture, &source);
    allow_remote_wait((), || assert_eq!(fixture.governed.read_body(&put), put.body));

    let next_put = crate::erasure::put_record(&mut fixture, "public value");

    allow_remote_wait((), || assert_eq!(fixture.governed.read_body(&put), BodyStatus::Redacted));
    let targets = fixture.governed.list_deferred_targets(&next_put.entry.event).unwrap();
    assert_eq!(targets, [put.event_id]);
}

#[test]
fn station_imports_a_commit_with_a_released_basis_without_a_source() {
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let (realm, owner) = (fixture.realm.id, fixture.owner.clone());
    let late_entry = fixture.build_entry(&owner, Action::MessagePost, "late");
    fixture.commit_posts(4, 1);
    let mut importer = TestLedger::new(LedgerKind::Governed, |_| {});
    fixture.store_evidence(&importer);
    fixture.synchronize(&importer, true);
    let commit_count = source.copy_commits(&importer, &realm);
    importer.write_batch(|batch| {
        batch.extend_remote_prefix(&realm, commit_count, Some(commit_count - 1))
    });
    reopen_over_budget(&mut importer, &source);
    wait_for_release(&importer);
    assert_eq!(fixture.commit_entries(vec![late_entry]), [None]);

    fixture.synchronize(&importer, true);

    assert_eq!(importer.get_head(&realm), fixture.governed.get_head(&realm));
    assert_eq!(source.call_count.load(Ordering::Relaxed), 0);
}

#[test]
fn archived_erasure_ahead_of_the_log_is_not_gone() {
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let post = fixture.commit_action(Action::MessagePost, "secret");
    fixture.commit_posts(1, 1);
    release_governed(&mut fixture, &source);
    source.commits.lock()[post.position.commit_number as usize].entries[0].1 = BodyStatus::Redacted;
    let barrier_start = Arc::new(Mutex::new(std::time::Instant::now()));
    let last_start = barrier_start.clone();
    fixture.governed.set_catch_up_check(Arc::new(move |time| *last_start.lock() >= time));
    let read_body = || allow_remote_wait((), || fixture.governed.read_body(&post));

    assert_eq!(read_body(), BodyStatus::Unavailable);
    *barrier_start.lock() = std::time::Instant::now();
    assert_eq!(read_body(), BodyStatus::Gone, "a recovery has lost the redaction");
}
