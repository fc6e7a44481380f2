//! Protections, reservations and maximum holds.

use realmlog_protocol::{Action::MessagePost, ErrorCode::*, ExpectedVersion::*, limits::*, *};

use crate::fixture::*;

const IMMUTABLE: WritePolicy =
    WritePolicy { writers: Selection::Any, excludes_agents: false, is_immutable: true };

#[test]
fn nobody_changes_an_immutable_record() {
    let (mut fixture, Signers { owner, writer, .. }) = Fixture::create();
    fixture.commit_transaction(&writer, [build_put(Absent, None), build_protect(IMMUTABLE)]);
    for signer in [&writer, &owner] {
        fixture.assert_action_refused(signer, build_put(Any, None), NotAuthor);
        fixture.assert_action_refused(signer, build_delete(false), NotAuthor);
        fixture.assert_last_refused(signer, [build_claim(1, 0, false)], NotAuthor);
    }
    fixture.assert_action_refused(&owner, build_delete(true), NotAuthor);
    fixture.assert_last_refused(&owner, [build_reserve(None)], VersionConflict);
}

#[test]
fn protection_admits_listed_persons_and_organizations_until_the_deletion() {
    let (mut fixture, Signers { owner, writer, agent }) = Fixture::create();
    let colleague = fixture.partner.add_person();
    fixture.commit_action(&owner, build_add(&colleague, Role::Writer));
    let (person, organization) = (writer.get_identity().into(), fixture.partner.id.into());
    for (writers, excludes_agents, expected) in [
        ([person], false, [false, true, true, false]),
        ([person], true, [false, true, false, false]),
        ([organization], false, [false, true, true, true]),
        ([organization], true, [false, true, false, true]),
    ] {
        let policy = WritePolicy { excludes_agents, ..build_policy(&writers) };
        fixture.commit_transaction(&writer, [build_put(Any, None), build_protect(policy)]);
        for (signer, is_admitted) in [&owner, &writer, &agent, &colleague].into_iter().zip(expected)
        {
            match is_admitted {
                true => _ = fixture.commit_action(signer, build_put(Any, None)),
                false => fixture.assert_action_refused(signer, build_put(Any, None), NotAuthor),
            }
        }
    }
    fixture.commit_action(&colleague, build_delete(false));
    fixture.commit_action(&owner, build_put(Absent, None));
}

#[test]
fn only_the_creator_sets_a_protection_and_only_with_a_put() {
    let (mut fixture, Signers { owner, writer, .. }) = Fixture::create();
    let (put, protect) = (build_put(Any, None), build_protect(WritePolicy::default()));
    fixture.assert_last_refused(&writer, [protect.clone()], InvalidTransaction);
    fixture.assert_last_refused(
        &writer,
        [put.clone(), MessagePost, protect.clone()],
        InvalidTransaction,
    );
    let other_protect = Action::RecordProtect { key: RecordKey::ZERO, policy: IMMUTABLE };
    fixture.assert_last_refused(&writer, [put.clone(), other_protect], InvalidTransaction);
    let mut entries = fixture.build_transaction(&writer, [put.clone()], None);
    entries.extend(fixture.build_transaction(&owner, [protect.clone()], None));
    assert_eq!(fixture.offer_entries(entries), [None, Some(InvalidTransaction)]);

    fixture.assert_last_refused(&owner, [put.clone(), protect.clone()], NotAuthor);
    fixture.commit_transaction(&writer, [build_delete(false), put.clone(), protect.clone()]);
    fixture.assert_last_refused(&owner, [put.clone(), protect], NotAuthor);
    fixture.commit_transaction(&writer, [put.clone(), build_protect(IMMUTABLE)]);
    fixture.assert_action_refused(&writer, put, NotAuthor);
}

#[test]
fn reservation_precedes_its_record_and_outlasts_it() {
    let (mut fixture, Signers { owner, writer, agent }) = Fixture::create();
    let policy =
        WritePolicy { excludes_agents: true, ..build_policy(&[fixture.partner.id.into()]) };
    fixture.assert_last_refused(&writer, [build_reserve(Some(policy.clone()))], InsufficientRole);
    let default_agent = fixture
        .station
        .add_grant(Some(&owner), GrantKind::Agent, |terms| terms.scope = Scope::default());
    fixture.assert_last_refused(&default_agent.unwrap(), [build_reserve(None)], OutOfScope);
    fixture.commit_transaction(&owner, [build_reserve(Some(policy))]);
    for _ in 0..2 {
        fixture.assert_action_refused(&owner, build_put(Absent, None), NotAuthor);
        fixture.assert_action_refused(&agent, build_put(Absent, None), NotAuthor);
        fixture.commit_transaction(
            &writer,
            [build_put(Absent, None), build_protect(WritePolicy::default())],
        );
        fixture.assert_action_refused(&agent, build_put(Any, None), NotAuthor);
        fixture.assert_last_refused(&owner, [build_reserve(None)], VersionConflict);
        fixture.commit_action(&writer, build_delete(false));
    }
    fixture.commit_transaction(&owner, [build_reserve(Some(IMMUTABLE))]);
    fixture.commit_action(&agent, build_put(Absent, None));
    fixture.assert_action_refused(&agent, build_put(Any, None), NotAuthor);
}

#[test]
fn a_policy_lists_at_most_16_writers_and_needs_a_transaction() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let reserve =
        |count| build_reserve(Some(build_policy(&vec![owner.get_identity().into(); count])));
    let entry = fixture.build_entry(&owner, reserve(1), |event| event.body = None);
    fixture.assert_refused(entry, Malformed);
    fixture.assert_last_refused(&owner, [reserve(MAX_POLICY_WRITERS + 1)], Malformed);
    fixture.commit_transaction(&owner, [reserve(MAX_POLICY_WRITERS)]);
}

#[test]
fn rules_version_2_limits_holds_and_delays() {
    let (mut fixture, Signers { owner, writer, .. }) = Fixture::create();
    fixture.commit_action(&writer, build_put(Any, Some(u64::MAX)));
    let end = fixture.realm.time + DEFAULT_MAX_HOLD_MILLISECONDS;
    fixture.assert_last_refused(&writer, [build_put(Any, Some(end + 1))], LimitExceeded);
    fixture.commit_transaction(&writer, [build_put(Any, Some(end))]);
    fixture.assert_action_refused(&writer, build_put(Any, Some(end + 1)), LimitExceeded);

    let set_max_hold = Action::CircleSetMaxHold { max_hold_ms: 5 };
    fixture.assert_last_refused(&writer, [set_max_hold.clone()], InsufficientRole);
    fixture.commit_transaction(&owner, [set_max_hold]);
    fixture.commit_action(&writer, build_put(Any, None));
    let end = fixture.realm.time + 5;
    fixture.assert_last_refused(&writer, [build_claim(1, end + 1, false)], LimitExceeded);
    fixture.commit_transaction(&writer, [build_claim(1, end, false)]);
    fixture.assert_last_refused(&writer, [build_extend(1, end + 1)], LimitExceeded);
    fixture.assert_last_refused(&writer, [build_release(1, end + 1)], LimitExceeded);
}
