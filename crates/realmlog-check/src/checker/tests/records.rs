//! Holds, deletions and listings of records.

use realmlog_protocol::{Actor, Hold, Selection, TaskAttempt, WritePolicy};

use super::*;

const KEY: RecordKey = RecordKey::ZERO;

/// Every commit of a built history has time 10.
fn put_record(
    history: &mut HistoryBuilder,
    signer: usize,
    hold_until: Option<u64>,
    overrides: bool,
) {
    let expected = ExpectedVersion::Any;
    let action = Action::RecordPut { key: KEY, expected, hold_until, override_hold: overrides };
    history.commit_action(signer, ROOT_CIRCLE, action);
}

fn delete_record(history: &mut HistoryBuilder) {
    let (expected, override_hold) = (ExpectedVersion::Any, false);
    history.commit_action(
        MEMBER,
        ROOT_CIRCLE,
        Action::RecordDelete { key: KEY, expected, override_hold },
    );
}

#[test]
fn write_to_a_held_record_violates_p3() {
    for (holder, until, signer, overrides, expected) in [
        (OWNER, 11, MEMBER, false, &["P3 hold_ignored"][..]),
        (OWNER, 11, MEMBER, true, &["P3 missing_role"]),
        (OWNER, 10, MEMBER, false, &[]),
        (MEMBER, 11, MEMBER, false, &[]),
        (MEMBER, 11, OWNER, true, &[]),
    ] {
        assert_violations(expected, |history| {
            put_record(history, holder, Some(until), false);
            put_record(history, signer, None, overrides);
        });
    }
    assert_violations(&["P3 hold_ignored"], |history| {
        put_record(history, OWNER, Some(11), false);
        delete_record(history);
    });
    assert_violations(&["P3 absent_record_deleted"], delete_record);
}

#[test]
fn listing_that_differs_from_its_commit_violates_p2() {
    let holder = Actor { identity: get_identity(MEMBER), agent: AgentId::ZERO };
    let (version, hold) = ((POST as u64 + 1) * 4096, Some(Hold { holder, until: 11 }));
    let record = ReadRecord { key: KEY, version, hold, value_checksum: Some(1) };
    let violation = &["P2 wrong_records"][..];
    for (records, expected) in [
        (vec![record], &[][..]),
        (vec![ReadRecord { value_checksum: None, ..record }], &[]),
        (vec![ReadRecord { value_checksum: Some(2), ..record }], violation),
        (vec![ReadRecord { version: version + 1, ..record }], violation),
        (vec![ReadRecord { hold: None, ..record }], violation),
        (vec![record, record], violation),
        (vec![], violation),
    ] {
        assert_violations(expected, |history| {
            put_record(history, MEMBER, Some(11), false);
            history.add_read(|read, _| read.records = Some((ROOT_CIRCLE, records)));
            delete_record(history);
        });
    }
    assert_violations(&["P6 read_by_outsider"], |history| {
        history.add_read(|read, _| read.records = Some((CHILD_CIRCLE, Vec::new())))
    });
}

#[test]
fn write_against_a_policy_violates_p3() {
    let writers = Selection::Only(vec![get_identity(OWNER).into()]);
    let policy = WritePolicy { writers, ..WritePolicy::default() };
    let reserve = Action::RecordReserve { key: KEY, policy: Some(policy.clone()) };
    let protect = Action::RecordProtect { key: KEY, policy };
    for (put_count, action, signer, expected) in [
        (0, &reserve, OWNER, &[][..]),
        (0, &reserve, MEMBER, &["P3 policy_ignored"]),
        (1, &reserve, OWNER, &["P3 existing_record_reserved"]),
        (1, &protect, OWNER, &[]),
        (1, &protect, MEMBER, &["P3 policy_ignored"]),
        (2, &protect, OWNER, &["P3 protection_by_other_person"]),
    ] {
        assert_violations(expected, |history| {
            (0..put_count).for_each(|_| put_record(history, OWNER, None, false));
            history.commit_action(OWNER, ROOT_CIRCLE, action.clone());
            put_record(history, signer, None, false);
        });
    }
    assert_violations(&["P3 hold_too_long"], |history| {
        history.commit_action(OWNER, ROOT_CIRCLE, Action::CircleSetMaxHold { max_hold_ms: 1 });
        put_record(history, MEMBER, Some(12), false);
    });
}

#[test]
fn claim_of_a_task_that_is_not_free_violates_p3() {
    let name = |attempt| TaskAttempt { key: KEY, expected: ExpectedVersion::Any, attempt };
    let claim = |attempt, hold_until, is_last_attempt| Action::TaskClaim {
        task: name(attempt),
        hold_until,
        is_last_attempt,
    };
    let release = |attempt, available_at| Action::TaskRelease { task: name(attempt), available_at };
    for (actions, is_valid) in [
        (vec![claim(1, 10, false), claim(2, 11, false), release(2, 10), claim(3, 11, true)], true),
        (vec![claim(1, 11, false), claim(2, 11, false)], false),
        (vec![claim(1, 10, false), claim(1, 11, false)], false),
        (vec![claim(1, 10, true), claim(2, 11, false)], false),
        (vec![claim(1, 10, false), release(1, 11), claim(2, 11, false)], false),
        (vec![claim(1, 10, false), claim(2, 11, false), release(1, 0)], false),
    ] {
        assert_violations(if is_valid { &[] } else { &["P3 invalid_claim"] }, |history| {
            put_record(history, OWNER, None, false);
            actions
                .into_iter()
                .for_each(|action| history.commit_action(MEMBER, ROOT_CIRCLE, action));
        });
    }
}
