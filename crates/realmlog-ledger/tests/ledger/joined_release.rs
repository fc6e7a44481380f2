//! Releases of several spans at a time, while a writer waits for room.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use realmlog_ledger::*;
use realmlog_protocol::*;
use realmlog_store::disk::WriteClass;

use crate::fixture::{Fixture, TestLedger, wait_until};
use crate::remote::MemorySource;

const SPAN_BYTES: usize = 64 << 10;
const SPAN_COUNT: usize = 6;

fn configure_spans(options: &mut LedgerOptions) {
    (options.span_bytes, options.min_local_history) = (SPAN_BYTES as u64, Duration::ZERO);
}

fn format_text(span_index: usize) -> String {
    format!("span {span_index}.").repeat(SPAN_BYTES / 6)
}

/// Gives `ledger` its `source`, and refuses a writer until the span with `span_index` is released.
fn release_through(ledger: &TestLedger, source: &Arc<MemorySource>, span_index: usize) {
    let budget = ledger.disk.get_budget();
    let is_refused = || !budget.has_room(WriteClass::Bulk, 1);
    budget.set_usage(100 << 40, 100 << 40);
    assert!(is_refused());
    ledger.set_remote_history(source.clone());
    wait_until("the span is released", || {
        is_refused() && !ledger.has_text_on_disk(&format!("span {span_index}."))
    });
}

#[test]
fn mirror_releases_several_spans_in_one_compaction() {
    let mut fixture = Fixture::new();
    let (mirror, realm) = (fixture.create_mirror(configure_spans), fixture.realm.id);
    for span_index in 0..SPAN_COUNT {
        fixture.commit_action(Action::MessagePost, &format_text(span_index));
        fixture.synchronize(&mirror, true);
    }
    let source = Arc::new(MemorySource::default());
    let commit_count = source.copy_commits(&fixture.governed, &realm);
    fixture.commit_posts(1, 1);
    fixture.synchronize(&mirror, true);
    mirror.write_checkpoint("");

    release_through(&mirror, &source, 0);

    assert_eq!(mirror.count_remote_commits(&realm), commit_count);
    allow_remote_wait((), || fixture.assert_all_entries(&mirror));
}

#[test]
fn joined_release_keeps_the_commits_that_are_not_archived() {
    const ARCHIVED_SPAN_COUNT: usize = 3;
    let (mut fixture, source) = (Fixture::new(), Arc::new(MemorySource::default()));
    let realm = fixture.realm.id;
    fixture.governed.write_checkpoint("");
    configure_spans(&mut fixture.governed.options);
    fixture.governed.reopen().unwrap();
    let mut posts = Vec::new();
    for span_index in 0..SPAN_COUNT {
        if span_index == ARCHIVED_SPAN_COUNT {
            let count = source.copy_commits(&fixture.governed, &realm);
            fixture.governed.write_batch(|batch| batch.extend_remote_prefix(&realm, count, None));
        }
        posts.push(fixture.commit_action(Action::MessagePost, &format_text(span_index)));
    }
    let governed = &fixture.governed;
    governed.write_checkpoint("");
    governed.confirm_remote_prefixes(governed.mark_remote_prefixes());

    release_through(governed, &source, ARCHIVED_SPAN_COUNT - 1);

    allow_remote_wait((), || fixture.assert_all_entries(governed));
    source.is_down.store(true, Ordering::Relaxed);
    governed.forget_remote_commits(&realm);
    for post in &posts[ARCHIVED_SPAN_COUNT..] {
        assert_eq!(governed.read_body(post), post.body);
    }
}
