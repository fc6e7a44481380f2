//! Loading and unloading of large states, and runs that end many memberships.

use std::sync::Arc;

use realmlog_core::RealmState;
use realmlog_ledger::*;
use realmlog_protocol::*;

use crate::fixture::{Fixture, TestLedger, flip_bit, wait_until};

/// Enough for a large state of about 2.3 MB.
const RECORD_COUNT: u64 = 10_000;

fn commit_actions(fixture: &mut Fixture, actions: impl Iterator<Item = Action>) {
    let owner = fixture.owner.clone();
    for actions in Vec::from_iter(actions).chunks(2_500) {
        let entries =
            actions.iter().map(|it| fixture.build_entry(&owner, it.clone(), "")).collect();
        assert!(fixture.commit_entries(entries).iter().all(Option::is_none));
    }
}

fn create_large_realm(nonce: u8) -> Fixture {
    let mut fixture = Fixture::with_genesis_nonce([nonce; 8]);
    let build_put = |index: u64| Action::RecordPut {
        key: RecordKey(Domain::RecordKey.hash(&index)),
        expected: ExpectedVersion::Any,
        hold_until: None,
        override_hold: false,
    };
    commit_actions(&mut fixture, (0..RECORD_COUNT).map(build_put));
    fixture
}

fn unload_states(ledger: &mut TestLedger) {
    ledger.write_checkpoint("");
    ledger.reopen().unwrap();
}

fn count_records(state: &RealmState) -> u64 {
    state.get_root_circle().unwrap().records.len() as u64
}

#[test]
fn members_heads_and_scans_of_a_large_realm_need_no_load() {
    let mut fixture = create_large_realm(0);
    unload_states(&mut fixture.governed);
    let (ledger, realm) = (&fixture.governed, fixture.realm.id);
    let mut record_count = 0;
    ledger.scan_records(&realm, |_, _| record_count += 1).unwrap();
    assert_eq!(record_count, RECORD_COUNT);

    mark_event_loop_thread();
    let read =
        |state: &RealmState| (*state.get_head().unwrap(), state.list_organizations().count());
    assert_eq!(ledger.read_partial_state(&realm, read), Some((*fixture.realm.get_head(), 2)));
    assert_eq!(ledger.count_loaded_states(), 0);
    assert!(ledger.needs_state_preparation(&realm, StateUse::Access));
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "the event loop decodes")]
fn a_large_load_on_the_event_loop_fails_an_assertion() {
    let mut fixture = create_large_realm(0);
    unload_states(&mut fixture.governed);
    mark_event_loop_thread();
    fixture.governed.read_state(&fixture.realm.id, |_| ());
}

#[tokio::test]
async fn a_damaged_large_state_fails_its_load_and_its_scan() {
    let mut fixture = create_large_realm(0);
    unload_states(&mut fixture.governed);
    let (ledger, realm) = (&fixture.governed, fixture.realm.id);
    flip_bit(ledger.list_files(".snapshot").last().unwrap(), 300_000);
    assert!(ledger.prepare_state(realm, StateUse::Access).await.unwrap_err().is_corruption());
    assert!(ledger.scan_records(&realm, |_, _| {}).unwrap_err().is_corruption());
}

#[tokio::test]
async fn a_load_replaces_the_state_of_another_ledger_after_its_checkpoint() {
    let fixtures = [0, 1].map(create_large_realm);
    // One state fits, and two do not.
    let budget = Arc::new(StateBudget::new(5 << 20));
    let [mut first, mut second] = fixtures.each_ref().map(|fixture| {
        let mut mirror = fixture.create_mirror(|_| {});
        fixture.synchronize(&mirror, false);
        mirror.options.state_budget = budget.clone();
        mirror
    });
    unload_states(&mut second);
    // Its replayed commits are in no checkpoint.
    first.reopen().unwrap();
    assert_eq!([&first, &second].map(|it| it.count_loaded_states()), [1, 0]);

    let [first_realm, second_realm] = fixtures.each_ref().map(|fixture| fixture.realm.id);
    second.prepare_state(second_realm, StateUse::Access).await.unwrap();
    assert_eq!([&first, &second].map(|it| it.count_loaded_states()), [0, 1]);
    assert_eq!(first.read_state(&first_realm, count_records), Some(RECORD_COUNT));
    drop((first, second));
    wait_until("the budget is unused", || budget.get_used_bytes() == 0);
}

#[tokio::test]
async fn a_state_above_the_memory_limit_neither_grows_nor_loads() {
    let fixture = create_large_realm(0);
    let (realm, budget) = (fixture.realm.id, Arc::new(StateBudget::new(2 << 20)));
    let mut mirror = fixture.create_mirror(|options| options.state_budget = budget);
    fixture.synchronize(&mirror, false);
    let is_refused = |result| matches!(result, Err(LedgerError::InsufficientMemory { .. }));
    assert!(mirror.needs_state_preparation(&realm, StateUse::Growth));
    assert!(is_refused(mirror.prepare_state(realm, StateUse::Growth).await));
    unload_states(&mut mirror);
    assert!(is_refused(mirror.prepare_state(realm, StateUse::Access).await));
    assert_eq!((mirror.count_loaded_states(), mirror.get_failure()), (0, None));
}

#[test]
fn a_run_with_a_long_removal_is_applied_whole() {
    let mut fixture = Fixture::new();
    let organization = OrganizationId(Hash([9; 32]));
    let build_addition = |index: u64| Action::MemberAdd {
        member: Identity { organization, person: PersonId(Domain::RecordKey.hash(&index)) },
        role: Role::Reader,
    };
    commit_actions(&mut fixture, (0..9_000).map(build_addition));
    let mut mirror = fixture.create_mirror(|_| {});
    fixture.synchronize(&mirror, true);
    fixture.commit_posts(1, 2);
    fixture.commit_action(Action::OrganizationRemove { organization }, "");
    fixture.commit_posts(2, 1);
    fixture.synchronize(&mirror, true);

    let (realm, head) = (fixture.realm.id, *fixture.realm.get_head());
    assert!(mirror.read_certificate(&realm, head.header.number).unwrap().is_some());
    mirror.reopen().unwrap();
    assert_eq!(mirror.read_state(&realm, |state| *state.get_head().unwrap()), Some(head));
    let last_post = fixture.expected_entries.last().unwrap();
    assert_eq!(mirror.read_body(last_post), last_post.body);
}
