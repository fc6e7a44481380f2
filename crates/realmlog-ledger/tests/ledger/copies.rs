//! A mirror that follows another one's copy stream holds the same data.

use std::time::Duration;

use realmlog_ledger::*;
use realmlog_protocol::*;

use crate::fixture::{Fixture, TestLedger, wait_until};

struct Siblings {
    fixture: Fixture,
    gateway: TestLedger,
    follower: TestLedger,
    decoder: CopyDecoder,
}

impl Siblings {
    fn new() -> Self {
        let fixture = Fixture::new();
        let gateway = fixture.create_mirror(|_| {});
        let follower = fixture
            .create_mirror(|options| options.maintenance_interval = Duration::from_millis(20));
        // Gives the two logs different locations.
        let padding = Some(vec![0; 20_000].into());
        follower.write_batch(|batch| batch.set_realm_metadata(&RealmId::ZERO, "padding", padding));
        Self { fixture, gateway, follower, decoder: CopyDecoder::default() }
    }

    /// Brings the gateway to the station's head and returns the resulting frame.
    fn take_frame(&self, include_bodies: bool) -> Vec<u8> {
        self.fixture.synchronize(&self.gateway, include_bodies);
        let mut frame = Vec::new();
        self.gateway.take_copy_frame(&mut frame);
        frame
    }

    /// Returns the last commit number of each run that was not applied.
    fn apply_frame(&mut self, frame: &[u8]) -> Vec<u64> {
        let frame = CopyFrame::parse(frame).unwrap();
        let has_evidence = |id: &_| self.follower.has_evidence(id).unwrap();
        let mut batch = self.follower.begin_batch();
        let unapplied = batch.apply_copies(&mut self.decoder, &frame, |_| true, has_evidence);
        batch.finish().unwrap();
        unapplied.iter().map(|header| header.number).collect()
    }

    fn copy_commits(&mut self) -> Vec<u64> {
        self.apply_frame(&self.take_frame(true))
    }

    fn put_record(&mut self, key_index: u8) {
        let (key, expected) = (RecordKey(Hash([key_index; 32])), ExpectedVersion::Any);
        let action = Action::RecordPut { key, expected, hold_until: None, override_hold: false };
        self.fixture.commit_action(action, "value");
    }

    fn assert_equal_ledgers(&self) {
        let realm = &self.fixture.realm.id;
        self.fixture.assert_all_entries(&self.follower);
        let request = HistoryRequest {
            first_number: 0,
            last_number: u64::MAX,
            max_bytes: usize::MAX,
            include_bodies: true,
        };
        let [expected, actual] = [&self.gateway, &self.follower].map(|ledger| {
            let page = ledger.read_history_page(realm, &request).unwrap().unwrap();
            let proof = ledger.prove_commit(realm, 0, page.last_header.number).unwrap();
            (ledger.get_head(realm), page.run, page.certificate, page.bodies, proof)
        });
        assert!(actual == expected);
        assert!(self.follower.read_state(realm, encode) == Some(encode(&self.fixture.realm.state)));
    }
}

#[test]
fn a_follower_holds_the_same_log_and_state_also_after_restarts() {
    let mut siblings = Siblings::new();
    for round in 0..6 {
        let generation = Generation::default().create_successor(2, Hash([round; 32]));
        siblings.fixture.realm.generation = Some(generation);
        siblings.fixture.commit_posts(1, 40);
        siblings.fixture.commit_action(Action::CircleCreate, "name");
        for index in 0..30 {
            siblings.fixture.commit_posts(1, 1);
            siblings.put_record(index % 7 + round);
            assert_eq!(siblings.copy_commits(), [0; 0]);
        }
        if round % 3 == 1 {
            siblings.follower.write_checkpoint("");
        }
        if round % 3 > 0 {
            siblings.follower.reopen().unwrap();
        }
        assert_eq!(siblings.follower.get_generation(&siblings.fixture.realm.id), Some(generation));
        if round != 1 {
            siblings.assert_equal_ledgers();
        }
    }
}

#[test]
fn a_copied_commit_takes_as_few_bytes_as_a_checked_one() {
    let mut siblings = Siblings::new();
    siblings.fixture.commit_posts(50, 2);
    siblings.copy_commits();
    let [checked, copied] = [&siblings.gateway, &siblings.follower]
        .map(|ledger| ledger.get_realm_usage(&siblings.fixture.realm.id).unwrap());
    // The padding makes the location of commit 0 one byte longer in each of the 52 records.
    assert!(
        copied.commit_bytes.abs_diff(checked.commit_bytes + 52) < 10,
        "{copied:?}, {checked:?}"
    );
    assert_eq!(copied.body_bytes, checked.body_bytes);
}

#[test]
fn a_missed_frame_stops_the_stream_until_it_restarts() {
    let mut siblings = Siblings::new();
    siblings.copy_commits();
    siblings.fixture.commit_posts(1, 1);
    siblings.take_frame(true);
    siblings.fixture.synchronize(&siblings.follower, true);
    siblings.fixture.commit_posts(1, 1);
    assert_eq!(siblings.copy_commits(), [3]);

    siblings.gateway.restart_copy_stream();
    siblings.fixture.commit_posts(1, 1);
    assert_eq!(siblings.copy_commits(), [4], "the run follows a gap");
    siblings.fixture.commit_posts(2, 20);
    siblings.fixture.synchronize(&siblings.follower, true);
    siblings.fixture.commit_posts(2, 1);
    assert_eq!(siblings.copy_commits(), [0; 0], "the run overlaps the log");
    siblings.assert_equal_ledgers();
}

#[test]
fn runs_that_arrive_during_a_pull_are_applied_after_it() {
    let mut siblings = Siblings::new();
    siblings.fixture.commit_posts(2, 5);
    siblings.copy_commits();
    // The follower misses this run. The pull for it ends after the next runs have arrived.
    siblings.fixture.commit_posts(1, 1);
    siblings.take_frame(true);
    siblings.gateway.restart_copy_stream();
    let request =
        HistoryRequest { first_number: 4, last_number: 4, max_bytes: 0, include_bodies: true };
    let page = siblings.gateway.read_history_page(&siblings.fixture.realm.id, &request);
    let page = page.unwrap().unwrap();
    for index in 0..3 {
        siblings.fixture.commit_posts(2, 20);
        siblings.put_record(index);
        assert_eq!(siblings.copy_commits().len(), 1);
    }
    siblings.fixture.apply_run(&siblings.follower, page.run, page.bodies);

    siblings.fixture.commit_posts(1, 1);
    assert_eq!(siblings.copy_commits(), [0; 0]);
    siblings.assert_equal_ledgers();
}

#[test]
fn a_run_of_more_entries_than_one_commit_can_hold_is_not_copied() {
    let mut siblings = Siblings::new();
    siblings.copy_commits();
    siblings.fixture.commit_posts(2, limits::MAX_ENTRIES_PER_COMMIT / 2 + 1);
    let request = HistoryRequest {
        first_number: 2,
        last_number: 3,
        max_bytes: usize::MAX,
        include_bodies: true,
    };
    let page = siblings.fixture.governed.read_history_page(&siblings.fixture.realm.id, &request);
    let page = page.unwrap().unwrap();
    assert_eq!(page.run.commits.len(), 2);

    siblings.fixture.apply_run(&siblings.gateway, page.run, page.bodies);

    assert!(siblings.take_frame(true).is_empty());
}

#[test]
fn a_run_is_applied_only_with_its_evidence() {
    let mut siblings = Siblings::new();
    siblings.follower.reset().unwrap();
    let evidence = &siblings.fixture.station.evidence;
    siblings.follower.write_batch(|batch| batch.put_evidence(evidence));
    assert_eq!(siblings.copy_commits(), [0; 0]);
    siblings.fixture.commit_posts(1, 1);
    assert_eq!(siblings.copy_commits(), [2]);

    // The stream has now carried the guest's evidence id, so a second copy only refers to it.
    let realm = siblings.fixture.realm.id;
    siblings.gateway.write_batch(|batch| batch.drop_realm(&realm));
    assert_eq!(siblings.copy_commits(), [2]);
    siblings.follower.reset().unwrap();
    siblings.fixture.store_evidence(&siblings.follower);
    siblings.gateway.write_batch(|batch| batch.drop_realm(&realm));
    assert_eq!(siblings.copy_commits(), [0; 0]);
    siblings.assert_equal_ledgers();
}

#[test]
fn a_run_of_another_history_is_not_applied() {
    let mut siblings = Siblings::new();
    siblings.copy_commits();
    siblings.fixture.commit_posts(1, 1);
    let mut frame = siblings.take_frame(true);
    let head = siblings.follower.get_head(&siblings.fixture.realm.id).unwrap();
    alter_value(&mut frame, &head.commit_hash.0);
    assert_eq!(siblings.apply_frame(&frame), [2]);
    assert_eq!(siblings.follower.get_head(&head.realm), Some(head));
}

#[test]
fn a_copied_redaction_erases_the_post_and_its_edits() {
    let mut siblings = Siblings::new();
    let post = siblings.fixture.commit_action(Action::MessagePost, "secret post");
    let message =
        MessageReference { author: siblings.fixture.owner.get_identity(), post: post.event_id };
    let edit = siblings.fixture.commit_action(Action::MessageEdit(message), "secret edit");
    siblings.copy_commits();
    wait_until("the bodies are written", || siblings.follower.has_text_on_disk("secret edit"));
    siblings.fixture.commit_action(Action::MessageRedact(message), "");
    let late_edit = siblings.fixture.commit_action(Action::MessageEdit(message), "secret again");
    siblings.copy_commits();
    for event in [&post, &edit, &late_edit] {
        assert_eq!(siblings.follower.read_body(event), BodyStatus::Redacted);
    }
    siblings.follower.sync().unwrap();
    wait_until("the bodies are erased", || !siblings.follower.has_text_on_disk("secret"));
}

#[test]
fn a_body_that_the_gateway_lacks_is_missing_at_the_follower() {
    let mut siblings = Siblings::new();
    siblings.copy_commits();
    let post = siblings.fixture.commit_action(Action::MessagePost, "text");
    siblings.apply_frame(&siblings.take_frame(false));
    let plan =
        siblings
            .follower
            .plan_body_repair(&siblings.fixture.realm.id, RepairScope::All, |_, _| true);
    assert_eq!(plan.unwrap().unwrap().cursors, [post.position]);
}

#[test]
fn a_state_with_the_wrong_digest_is_neither_read_nor_saved() {
    for is_read_first in [true, false] {
        let mut siblings = Siblings::new();
        let realm = siblings.fixture.realm.id;
        siblings.put_record(7);
        let mut frame = siblings.take_frame(true);
        alter_value(&mut frame, &[7; 32]);
        assert_eq!(siblings.apply_frame(&frame), [0; 0]);
        if is_read_first {
            assert_eq!(siblings.follower.read_state(&realm, |_| ()), None);
        }
        let checkpoint = siblings.follower.begin_checkpoint("".into());
        assert!(checkpoint.write().unwrap_err().is_corruption());
        assert_eq!(siblings.follower.read_state(&realm, |_| ()), None);
        assert_eq!(siblings.follower.read_membership(&realm, |_| ()), None);
        siblings.follower.reopen().unwrap();
        siblings.fixture.synchronize(&siblings.follower, true);
        siblings.assert_equal_ledgers();
    }
}

#[test]
fn a_truncated_frame_is_refused() {
    let mut siblings = Siblings::new();
    siblings.put_record(1);
    let frame = siblings.take_frame(true);
    for length in 0..frame.len() {
        assert!(CopyFrame::parse(&frame[..length]).is_err(), "{length} bytes");
    }
}

#[test]
fn no_altered_byte_of_a_frame_causes_a_panic() {
    let mut siblings = Siblings::new();
    siblings.fixture.commit_posts(1, 2);
    siblings.put_record(1);
    let (frame, realm) = (siblings.take_frame(true), siblings.fixture.realm.id);
    let mut failure_count = 0;
    for offset in (0..frame.len()).step_by(29) {
        let mut altered = frame.clone();
        altered[offset] ^= 1 << (offset % 8);
        let Ok(altered) = CopyFrame::parse(&altered) else { continue };
        let (follower, mut batch) = (&siblings.follower, siblings.follower.begin_batch());
        batch.apply_copies(&mut siblings.decoder, &altered, |_| true, |_| true);
        let _ = (follower.read_all_entries(&realm), follower.read_state(&realm, |_| ()));
        if batch.drop_realm(&realm).is_err_and(|error| error.is_corruption()) {
            follower.reset().unwrap();
            failure_count += 1;
        }
    }
    assert!(failure_count > 0, "an altered state write must fail the ledger");
    siblings.fixture.store_evidence(&siblings.follower);
    assert_eq!(siblings.apply_frame(&frame), [0; 0]);
    siblings.assert_equal_ledgers();
}

/// Flips a bit in the first occurrence of `value`.
fn alter_value(frame: &mut [u8], value: &[u8; 32]) {
    frame[frame.windows(32).position(|window| window == value).unwrap()] ^= 1;
}
