//! Freeing the commits of dropped realms in a governed ledger without an archive.

use std::time::Duration;

use realmlog_ledger::{BodyStatus, LedgerKind};
use realmlog_protocol::{Action, MessageReference};

use crate::fixture::{Fixture, TestLedger, flip_bit, wait_until};

/// Returns a ledger whose spans each hold commits of all three realms, most of them of the first.
fn create_shared_ledger() -> (TestLedger, [Fixture; 3]) {
    let mut fixtures = [1, 2, 3].map(|byte| Fixture::with_genesis_nonce([byte; 8]));
    let ledger = TestLedger::new(LedgerKind::Governed, |options| {
        options.span_bytes = 32 << 10;
        options.segment_bytes = 32 << 10;
        options.maintenance_interval = Duration::from_millis(10);
    });
    fixtures.iter().for_each(|fixture| fixture.store_evidence(&ledger));
    fixtures[2].commit_action(Action::MessagePost, "confidential");
    for _ in 0..30 {
        for (fixture, entry_count) in fixtures.iter_mut().zip([60, 30, 2]) {
            fixture.commit_posts(1, entry_count);
            fixture.synchronize(&ledger, true);
        }
    }
    (ledger, fixtures)
}

fn drop_realm(ledger: &TestLedger, fixture: &Fixture) {
    ledger.write_batch(|batch| batch.drop_realm(&fixture.realm.id));
    ledger.write_checkpoint("");
}

fn count_record_bytes(ledger: &TestLedger) -> u64 {
    let paths = ledger.list_files(".records");
    let sum: Option<u64> = paths.iter().map(|path| Some(path.metadata().ok()?.len())).sum();
    sum.unwrap_or_else(|| count_record_bytes(ledger))
}

fn wait_for_record_bytes(ledger: &TestLedger, max_bytes: u64) {
    ledger.disk.get_budget().set_usage(85 << 30, 100 << 30);
    wait_until("the dropped commits are freed", || count_record_bytes(ledger) <= max_bytes);
}

#[test]
fn full_station_without_an_archive_frees_dropped_realms_and_keeps_the_others() {
    let (mut ledger, [first, second, mut kept]) = create_shared_ledger();
    let initial_bytes = count_record_bytes(&ledger);

    drop_realm(&ledger, &first);
    ledger.reopen().unwrap();
    wait_for_record_bytes(&ledger, initial_bytes * 3 / 5);
    second.assert_all_entries(&ledger);
    drop_realm(&ledger, &second);
    wait_for_record_bytes(&ledger, initial_bytes / 4);

    ledger.reopen().unwrap();
    kept.assert_all_entries(&ledger);
    first.synchronize(&ledger, true);
    first.assert_all_entries(&ledger);

    let post = kept.expected_entries[2].clone();
    let message = MessageReference { author: kept.owner.get_identity(), post: post.event_id };
    assert!(ledger.has_text_on_disk("confidential"));
    kept.commit_action(Action::MessageRedact(message), "");
    kept.synchronize(&ledger, true);
    wait_until("the post is erased", || !ledger.has_text_on_disk("confidential"));
    assert_eq!(ledger.read_body(&post), BodyStatus::Redacted);
    ledger.write_checkpoint("");
    ledger.scrub_files(drop).unwrap();
}

#[test]
fn damaged_span_is_kept_and_does_not_fail_the_ledger() {
    let (mut ledger, [first, _, mut kept]) = create_shared_ledger();
    let initial_bytes = count_record_bytes(&ledger);
    // The erasure of the dropped bodies reads the same records.
    ledger.options.maintenance_interval = Duration::from_secs(3600);
    ledger.write_checkpoint("");
    ledger.reopen().unwrap();
    drop_realm(&ledger, &first);
    ledger.close();
    let damaged_path = ledger.list_files(".records").remove(2);
    flip_bit(&damaged_path, 100);
    ledger.reopen().unwrap();

    wait_for_record_bytes(&ledger, initial_bytes * 3 / 5);

    assert!(damaged_path.exists());
    kept.commit_posts(1, 1);
    kept.synchronize(&ledger, true);
}
