//! The ages of messages whose realm moves between the ledgers of a node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use realmlog_ledger::*;
use realmlog_protocol::*;

use crate::fixture::{Fixture, TestLedger, wait_until};

const RETENTION_MS: u64 = 86_400_000;

fn configure_retention(options: &mut LedgerOptions) {
    options.maintenance_interval = Duration::from_millis(10);
    options.message_retention = Some(Duration::from_millis(RETENTION_MS));
}

/// The retention clock of one ledger.
#[derive(Default)]
struct Clock {
    time_ms: AtomicU64,
    read_count: AtomicU64,
}

impl Clock {
    fn attach(ledger: &TestLedger, time_ms: u64) -> Arc<Self> {
        let clock = Arc::new(Self { time_ms: time_ms.into(), ..Self::default() });
        let shared = clock.clone();
        ledger.set_retention_clock(Box::new(move || {
            shared.read_count.fetch_add(1, Ordering::SeqCst);
            let time_ms = shared.time_ms.load(Ordering::SeqCst);
            Some(time_ms..=time_ms)
        }));
        clock.set_time(time_ms);
        clock
    }

    /// Returns after a whole maintenance pass at `time_ms`.
    fn set_time(&self, time_ms: u64) {
        self.time_ms.store(time_ms, Ordering::SeqCst);
        let min_count = self.read_count.load(Ordering::SeqCst) + 2;
        wait_until("a pass has ended", || self.read_count.load(Ordering::SeqCst) >= min_count);
    }
}

fn drop_copy(ledgers: &Ledgers, ledger: &TestLedger, realm: RealmId) {
    ledger.write_batch(|batch| batch.drop_realm(&realm));
    ledger.write_checkpoint("");
    wait_until("the ages are saved", || ledgers.save_inherited_ages().unwrap() == [realm]);
}

#[test]
fn only_messages_that_the_dropped_copy_held_keep_their_age() {
    let mut fixture = Fixture::new();
    let posts = ["first", "absent", "third", "late"]
        .map(|text| fixture.commit_action(Action::MessagePost, &format!("the {text} post")));
    let circle = fixture.commit_action(Action::CircleCreate, "descriptor");
    let (realm, start_time) = (fixture.realm.id, fixture.realm.time + RETENTION_MS);
    let mut mirror = fixture.create_mirror(configure_retention);
    fixture.synchronize(&mirror, false);
    let store_body = |entry: &StoredEntry| {
        let body = entry.body.get_present().unwrap().clone();
        mirror.write_batch(|batch| batch.put_body(&realm, entry.position, body));
        mirror.write_checkpoint("");
    };
    [&posts[0], &posts[2], &circle].into_iter().for_each(store_body);
    let mirror_clock = Clock::attach(&mirror, start_time);
    mirror_clock.set_time(start_time + RETENTION_MS / 2);
    store_body(&posts[3]);
    // The mirror expires its own copies before it is dropped.
    mirror_clock.set_time(start_time + RETENTION_MS);
    configure_retention(&mut fixture.governed.options);
    fixture.governed.write_checkpoint("");
    fixture.governed.reopen().unwrap();
    let governed = &fixture.governed;
    let clock = Clock::attach(governed, start_time + RETENTION_MS - 1);
    let build_ledgers = |mirror: &TestLedger| Ledgers {
        governed: Arc::clone(governed),
        mirror: Arc::clone(mirror),
    };
    drop_copy(&build_ledgers(&mirror), &mirror, realm);
    mirror.reopen().unwrap();
    let ledgers = build_ledgers(&mirror);
    let list_expired =
        |max_count| ledgers.list_expired_messages(governed, &realm, max_count).unwrap();
    assert_eq!(list_expired(9), []);

    clock.set_time(start_time + RETENTION_MS);
    for post in [&posts[0], &posts[2]] {
        assert_eq!(list_expired(1), [post.position]);
        governed.write_batch(|batch| batch.expire_messages(&realm, &[post.position]));
        assert_eq!(governed.read_body(post), BodyStatus::Gone);
    }

    assert_eq!(list_expired(9), []);
    wait_until("the body is erased", || !governed.has_text_on_disk("the third post"));
    drop(ledgers);
    fixture.governed.write_checkpoint("");
    fixture.governed.options.message_retention = None;
    fixture.governed.reopen().unwrap();
    assert_eq!(fixture.governed.read_body(&posts[2]), BodyStatus::Gone);
    for entry in [&posts[1], &posts[3], &circle] {
        assert_eq!(fixture.governed.read_body(entry), entry.body);
    }
    assert_eq!(fixture.governed.scrub_erasures(drop).unwrap(), None);
}

#[test]
fn inherited_age_expires_no_message_whose_commit_is_younger() {
    let mut fixture = Fixture::new();
    let posts = [(); 2].map(|()| fixture.commit_action(Action::MessagePost, "post"));
    configure_retention(&mut fixture.governed.options);
    fixture.governed.write_checkpoint("");
    fixture.governed.reopen().unwrap();
    Clock::attach(&fixture.governed, posts[1].timestamp);
    // The same realm, with a later message at the second position.
    let mut fork = Fixture::new();
    fork.commit_action(Action::MessagePost, "post");
    fork.realm.time += 1;
    fork.commit_action(Action::MessagePost, "another post");
    let (realm, mirror) = (fork.realm.id, fork.create_mirror(configure_retention));
    fork.synchronize(&mirror, true);
    Clock::attach(&mirror, posts[1].timestamp + RETENTION_MS);
    let ledgers = Ledgers { governed: Arc::clone(&fixture.governed), mirror: Arc::clone(&mirror) };

    drop_copy(&ledgers, &fixture.governed, realm);

    assert_eq!(ledgers.list_expired_messages(&mirror, &realm, 9).unwrap(), [posts[0].position]);
}
