//! Transactions and idempotency keys.

use realmlog_core::CommitError;
use realmlog_protocol::{Action::MessagePost, ErrorCode::*, ExpectedVersion::*, limits::*, *};

use crate::fixture::*;

impl Fixture {
    /// Asserts that the station commits no operation among `entries`, and that a mirror convicts one
    /// that commits them all.
    #[track_caller]
    fn assert_not_whole(&mut self, entries: Vec<Entry>) {
        let verdicts = self.realm.clone().commit_entries(entries.clone());
        for (verdict, entry) in verdicts.into_iter().zip(&entries) {
            if entry.event.transaction.is_some() {
                assert_code(verdict, InvalidTransaction);
            }
        }
        match self.mirror.apply_run(self.station.certify_run(self.build_unchecked_run(entries))) {
            Err(CommitError::Invalid { rejection, .. }) => {
                assert_eq!(rejection.code, InvalidTransaction)
            }
            other => panic!("the mirror answered {other:?}, expected invalid_transaction"),
        }
    }

    fn get_rules_version(&self) -> u32 {
        self.realm.state.get_settings().unwrap().rules_version
    }
}

#[test]
fn failed_operation_takes_back_the_earlier_ones_and_spares_other_entries() {
    let (mut fixture, Signers { agent, owner, .. }) = Fixture::create();
    let actions = [build_put(Absent, None), MessagePost, build_check(Absent), MessagePost];
    let mut entries = vec![fixture.build_post(&owner)];
    entries.extend(fixture.build_transaction(&agent, actions, build_idempotency(1, 1)));
    entries.push(fixture.build_entry(&owner, build_put(Absent, None), |_| {}));
    let aborted = Some(TransactionAborted);
    let expected = [None, aborted, aborted, Some(VersionConflict), aborted, None];
    assert_eq!(fixture.offer_entries(entries), expected);
    assert_eq!(fixture.get_rules_version(), 1);
    assert!(fixture.realm.state.get_frontier(&fixture.partner.id).is_none());

    let version = Cursor { commit_number: 2, entry_index: 1 }.to_record_version();
    let actions = [build_check(Exact(version)), build_delete(false), build_check(Absent)];
    assert_eq!(fixture.offer_transaction(&agent, actions, build_idempotency(1, 2)), [None; 3]);
    assert_eq!(fixture.get_rules_version(), 2);
}

#[test]
fn aborted_transaction_can_commit_later_in_the_same_commit() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let transaction = fixture.build_transaction(&agent, [MessagePost, build_delete(false)], None);
    let put = vec![fixture.build_entry(&agent, build_put(Any, None), |_| {})];
    let codes =
        fixture.offer_entries([&transaction[..], &put, &transaction, &transaction].concat());
    let aborted = Some(TransactionAborted);
    assert_eq!(
        codes,
        [aborted, Some(UnknownRecord), None, None, None, Some(DuplicateEvent), aborted]
    );
}

#[test]
fn split_reordered_interleaved_and_mixed_transactions_convict_the_station() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let mut entries =
        fixture.build_transaction(&agent, [MessagePost, MessagePost, MessagePost], None);
    entries.extend(fixture.build_transaction(
        &agent,
        [MessagePost, MessagePost, MessagePost],
        None,
    ));
    entries.push(fixture.build_post(&agent));
    for indexes in [
        &[0][..],
        &[0, 1],
        &[1, 2],
        &[0, 2],
        &[0, 2, 1],
        &[0, 6, 1, 2],
        &[0, 4, 2],
        &[0, 1, 5, 3, 4, 2],
    ] {
        fixture.assert_not_whole(indexes.iter().map(|index| entries[*index].clone()).collect());
    }
    assert_eq!(fixture.offer_entries(entries), [None; 7]);
}

#[test]
fn operations_must_hash_to_the_id_share_their_header_and_fit_the_size_limit() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let circle = fixture.realm.get_root_circle();
    let mut build = |before: fn(&mut [Event]), after: fn(&mut [Event])| {
        let mut events = [(); 5].map(|()| fixture.realm.build_event(&agent, circle, MessagePost));
        before(&mut events);
        link_transaction(&mut events, None);
        after(&mut events);
        fixture.partner.admit_events(events.map(|event| event.sign(&agent.key)).into())
    };
    fn set_lengths(events: &mut [Event], last_length: u32) {
        for (event, length) in
            events.iter_mut().rev().zip([last_length, 1 << 20, 1 << 20, 1 << 20, 1 << 20])
        {
            event.body = Some(BodyDigest { hash: Hash::ZERO, length });
        }
    }
    let invalid_transactions = [
        build(|_| {}, |events| events[1].nonce = [0xff; 8]),
        build(
            |_| {},
            |events| events[0].transaction.as_mut().unwrap().idempotency = build_idempotency(1, 1),
        ),
        build(|events| events[2].not_after = Some(u64::MAX), |_| {}),
        build(|events| set_lengths(events, 1), |_| {}),
    ];
    let largest = build(|events| set_lengths(events, 0), |_| {});
    invalid_transactions.into_iter().for_each(|entries| fixture.assert_not_whole(entries));
    assert_eq!(fixture.offer_entries(largest), [None; 5]);
}

#[test]
fn v1_limits_the_actions_and_the_number_of_operations() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let bare_check = fixture.build_entry(&owner, build_check(Absent), |event| event.body = None);
    fixture.assert_refused(bare_check, Malformed);
    let entry = fixture.build_transaction(&owner, [Action::RealmClose], None).remove(0);
    fixture.assert_refused(entry, Malformed);
    let posts = |count| std::iter::repeat_n(MessagePost, count);
    let entry =
        fixture.build_transaction(&owner, posts(MAX_TRANSACTION_OPERATIONS + 1), None).remove(0);
    fixture.assert_refused(entry, Malformed);
    let entries = fixture.build_transaction(&owner, posts(MAX_TRANSACTION_OPERATIONS), None);
    assert_eq!(fixture.offer_entries(entries), [None; MAX_TRANSACTION_OPERATIONS]);
}

#[test]
fn reader_can_check_a_record_only_beside_a_write_elsewhere() {
    let (mut fixture, Signers { owner, writer, .. }) = Fixture::create();
    let root = fixture.realm.get_root_circle();
    let circle = fixture.create_circle(&owner, root);
    fixture.commit_in_circle(&owner, circle, build_add(&writer, Role::Reader));
    let (check, post) = ((circle, build_check(Absent)), (root, MessagePost));
    for (operations, expected) in [
        ([check.clone(), post.clone()], [None; 2]),
        ([post, check.clone()], [None; 2]),
        ([check.clone(), (root, build_check(Absent))], [None; 2]),
        ([check.clone(), check], [Some(TransactionAborted), Some(InsufficientRole)]),
    ] {
        let events = fixture.realm.build_transaction(&writer, operations, None);
        assert_eq!(fixture.offer_entries(fixture.partner.admit_events(events)), expected);
    }
}

#[test]
fn key_belongs_to_one_actor_until_it_expires() {
    let (mut fixture, Signers { writer, agent, .. }) = Fixture::create();
    let (key, put) = (build_idempotency(1, 1), || [build_put(Absent, None)]);
    assert_eq!(fixture.offer_transaction(&agent, put(), key), [None]);
    fixture.mirror.state = decode(&encode(&fixture.mirror.state)).unwrap();

    fixture.realm.time += IDEMPOTENCY_WINDOW_MILLISECONDS - 1;
    // The key is judged before the precondition, which the first request has made false.
    let repetition = fixture.build_transaction(&agent, put(), key).remove(0);
    fixture.assert_refused(repetition, DuplicateTransaction);
    let conflict = fixture.build_transaction(&agent, put(), build_idempotency(1, 2)).remove(0);
    fixture.assert_refused(conflict, IdempotencyConflict);
    assert_eq!(fixture.offer_transaction(&writer, [MessagePost], key), [None]);

    fixture.realm.time += 1;
    assert_eq!(fixture.offer_transaction(&agent, [MessagePost], build_idempotency(1, 2)), [None]);
    assert_eq!(
        fixture.offer_transaction(&writer, [MessagePost], key),
        [Some(DuplicateTransaction)]
    );
}

#[test]
fn new_keys_delete_expired_ones() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    let mut use_key = |byte, delay| {
        fixture.realm.time += delay;
        let codes = fixture.offer_transaction(&agent, [MessagePost], build_idempotency(byte, 0));
        assert_eq!(codes, [None]);
        let actor = Actor { identity: agent.get_identity(), agent: agent.grant.agent };
        let is_stored = |byte: &u8| {
            fixture.realm.state.find_idempotency_record(&actor, &Hash([*byte; 32]), 0).is_some()
        };
        Vec::from_iter((0..=byte).filter(is_stored))
    };
    (0..10).for_each(|byte| _ = use_key(byte, 0));
    assert_eq!(use_key(10, IDEMPOTENCY_WINDOW_MILLISECONDS), [8, 9, 10]);
    assert_eq!(use_key(11, 0), [10, 11]);
}
