//! Claims, extensions and releases.

use realmlog_protocol::{ErrorCode::*, ExpectedVersion::*, *};

use crate::fixture::*;

impl Fixture {
    fn get_task(&self) -> (Record, Option<TaskState>) {
        let (state, circle) = (&self.realm.state, self.realm.get_root_circle());
        (state.get_record(circle, RECORD_KEY).unwrap().clone(), state.get_task(circle, RECORD_KEY))
    }
}

#[test]
fn a_claim_excludes_even_its_holder_and_keeps_the_version() {
    let (mut fixture, Signers { owner, agent, .. }) = Fixture::create();
    let end = fixture.realm.time + 10;
    fixture.assert_last_refused(&agent, [build_claim(1, end, false)], UnknownRecord);
    fixture.commit_action(&owner, build_put(Absent, None));
    let (record, _) = fixture.get_task();
    fixture.assert_last_refused(&agent, [build_claim(2, end, false)], RecordHeld);
    fixture.commit_transaction(&agent, [build_claim(1, end, false)]);
    let holder = Actor { identity: agent.get_identity(), agent: agent.grant.agent };
    assert_eq!(
        fixture.get_task().0,
        Record { hold: Some(Box::new(Hold { holder, until: end })), ..record }
    );

    fixture.realm.time = end - 1;
    fixture.assert_last_refused(&agent, [build_claim(1, end, false)], VersionConflict);
    fixture.assert_last_refused(&agent, [build_claim(2, end, false)], RecordHeld);
    fixture.assert_last_refused(&owner, [build_extend(1, end)], RecordHeld);
    fixture.assert_last_refused(&owner, [build_release(1, 0)], RecordHeld);
    fixture.assert_action_refused(&owner, build_delete(false), RecordHeld);
    fixture.realm.time = end;
    fixture.commit_transaction(&agent, [build_claim(2, end + 10, false)]);
    fixture.assert_last_refused(&agent, [build_release(1, 0)], VersionConflict);
    fixture.commit_transaction(&agent, [build_release(2, 0), build_delete(false)]);
    assert!(fixture.realm.state.get_tasks().unwrap().is_empty());
}

#[test]
fn an_expired_claim_can_be_extended_and_a_released_one_cannot() {
    let (mut fixture, Signers { owner, agent, .. }) = Fixture::create();
    let time = fixture.realm.time;
    fixture.commit_action(&agent, build_put(Absent, Some(time + 1)));
    fixture.assert_last_refused(&agent, [build_extend(0, time)], VersionConflict);
    fixture.assert_last_refused(&agent, [build_claim(1, time, false)], RecordHeld);
    fixture.realm.time += 1;
    fixture.commit_transaction(&agent, [build_claim(1, time, false)]);
    fixture.commit_transaction(&agent, [build_extend(1, time + 5), build_release(1, time + 9)]);
    fixture.assert_last_refused(&agent, [build_extend(1, time + 5)], RecordHeld);
    fixture.realm.time = time + 8;
    fixture.assert_last_refused(&owner, [build_claim(2, time + 20, false)], RecordHeld);
    fixture.realm.time = time + 9;
    fixture.commit_transaction(&owner, [build_claim(2, time + 20, false)]);
}

#[test]
fn a_task_is_dead_after_its_last_attempt_until_it_is_written_again() {
    let (mut fixture, Signers { owner, agent, .. }) = Fixture::create();
    let end = fixture.realm.time + 10;
    fixture.commit_action(&owner, build_put(Absent, None));
    fixture.commit_transaction(&agent, [build_claim(1, end, true)]);
    let (record, task) = fixture.get_task();
    assert_eq!([end - 1, end].map(|time| task.unwrap().is_dead(&record, time)), [false, true]);
    fixture.realm.time = end;
    fixture.assert_last_refused(&agent, [build_claim(2, end, false)], VersionConflict);

    fixture.commit_action(&owner, build_put(Exact(record.version), None));
    let task = TaskAttempt { key: RECORD_KEY, expected: Exact(record.version), attempt: 1 };
    let outdated_claim = Action::TaskClaim { task, hold_until: end, is_last_attempt: false };
    fixture.assert_last_refused(&agent, [outdated_claim], VersionConflict);
    fixture.commit_transaction(&agent, [build_claim(1, end, false)]);
}
