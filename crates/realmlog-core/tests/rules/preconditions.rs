//! Rule V9.

use realmlog_core::{SignaturePolicy, testing::START_TIME};
use realmlog_protocol::{ErrorCode::*, ExpectedVersion::*, limits::*, *};

use crate::fixture::*;

fn get_record_version(fixture: &Fixture) -> u64 {
    fixture.mirror.state.get_root_circle().unwrap().records.get(&RECORD_KEY).unwrap().version
}

#[test]
fn v9_keeps_a_circle_a_subset_of_its_parent() {
    let (mut fixture, Signers { owner, writer, .. }) = Fixture::create();
    let outer = fixture.create_circle(&owner, fixture.realm.get_root_circle());
    let inner = fixture.create_circle(&owner, outer);
    fixture.assert_refused_in_circle(
        &owner,
        inner,
        build_add(&writer, Role::Reader),
        NotParentMember,
    );
    fixture.assert_refused_in_circle(
        &owner,
        outer,
        build_set_role(&writer, Role::Reader),
        UnknownMember,
    );
    fixture.assert_refused_in_circle(&owner, outer, build_remove(&writer), UnknownMember);
    fixture.assert_action_refused(&owner, build_add(&writer, Role::Reader), AlreadyMember);
}

#[test]
fn v9_keeps_the_last_owner() {
    let (mut fixture, Signers { owner, writer, .. }) = Fixture::create();
    let remove_organization = Action::OrganizationRemove { organization: fixture.station.id };
    for action in [
        Action::MemberLeave,
        build_remove(&owner),
        build_set_role(&owner, Role::Admin),
        remove_organization,
    ] {
        fixture.assert_action_refused(&owner, action, LastOwner);
    }
    fixture.commit_action(&owner, build_set_role(&writer, Role::Owner));
    fixture.commit_action(&owner, Action::MemberLeave);
    fixture.assert_action_refused(&writer, Action::MemberLeave, LastOwner);
}

#[test]
fn v9_lets_only_the_author_edit() {
    let (mut fixture, Signers { owner, agent, .. }) = Fixture::create();
    let post = fixture.commit_action(&agent, Action::MessagePost);
    let edit = Action::MessageEdit(MessageReference { author: agent.get_identity(), post });
    fixture.assert_action_refused(&owner, edit.clone(), NotAuthor);
    fixture.commit_action(&agent, edit);
}

#[test]
fn v9_compares_versions_and_never_reuses_one() {
    let (mut fixture, Signers { agent, .. }) = Fixture::create();
    fixture.assert_action_refused(&agent, build_delete(false), UnknownRecord);
    fixture.assert_action_refused(&agent, build_put(Exact(0), None), VersionConflict);
    fixture.commit_action(&agent, build_put(Absent, None));
    let first_version = get_record_version(&fixture);
    fixture.assert_action_refused(&agent, build_put(Absent, None), VersionConflict);

    fixture.commit_action(&agent, build_delete(false));
    fixture.commit_action(&agent, build_put(Absent, None));
    fixture.assert_action_refused(&agent, build_put(Exact(first_version), None), VersionConflict);
    fixture.commit_action(&agent, build_put(Exact(get_record_version(&fixture)), None));
}

#[test]
fn v9_reserves_a_held_record_until_expiry_or_an_explicit_override() {
    let (mut fixture, Signers { owner, writer, agent }) = Fixture::create();
    let sibling = fixture.partner.add_agent(&writer);
    fixture.commit_action(&agent, build_put(Any, Some(START_TIME + 5)));
    fixture.commit_action(&agent, build_put(Any, Some(START_TIME + 10)));
    fixture.realm.time += 9;
    fixture.assert_action_refused(&sibling, build_put(Any, None), RecordHeld);
    fixture.assert_action_refused(&owner, build_delete(false), RecordHeld);

    fixture.realm.time += 1;
    fixture.commit_action(&sibling, build_put(Any, Some(Timestamp::MAX)));
    fixture.commit_action(&owner, build_delete(true));
}

#[test]
fn v9_limits_circle_depth_and_count() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let root = fixture.realm.get_root_circle();
    let deepest =
        (0..MAX_CIRCLE_DEPTH).fold(root, |parent, _| fixture.create_circle(&owner, parent));
    fixture.assert_refused_in_circle(&owner, deepest, Action::CircleCreate, LimitExceeded);

    let circle_count = fixture.realm.state.list_circles().count();
    let entries = (circle_count..MAX_CIRCLES)
        .map(|_| fixture.build_entry(&owner, Action::CircleCreate, |_| {}))
        .collect();
    assert!(fixture.realm.commit_entries(entries).iter().all(Result::is_ok));
    fixture.synchronize_mirror();
    fixture.assert_action_refused(&owner, Action::CircleCreate, LimitExceeded);
}

#[test]
fn v9_refuses_everything_in_a_closed_realm() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    fixture.commit_action(&owner, Action::RealmClose);
    fixture.assert_action_refused(&owner, Action::MessagePost, RealmClosed);
}

#[test]
fn v9_needs_a_fresh_acceptance_by_the_new_station() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let station = fixture.partner.id;
    let build_transfer = |signer: &realmlog_core::testing::TestOrganization, realm| {
        let acceptance = signer.sign_leaf(Transfer::hash_acceptance(realm, station, 1));
        Action::RealmTransfer(Box::new(Transfer { station, tenure: 1, acceptance }))
    };
    let transfers = [
        fixture.build_transfer(&fixture.station, 1),
        fixture.build_transfer(&fixture.partner, 0),
        fixture.build_transfer(&fixture.partner, 2),
        build_transfer(&fixture.station, fixture.realm.id),
        build_transfer(&fixture.partner, RealmId::ZERO),
    ];
    for transfer in transfers {
        fixture.assert_action_refused(&owner, transfer, InvalidTransfer);
    }
}

#[test]
fn v9_ends_a_commit_at_an_upgrade_or_a_transfer() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    fixture.assert_action_refused(
        &owner,
        Action::RealmUpgrade { rules_version: 1 },
        InvalidUpgrade,
    );
    for action in
        [Action::RealmUpgrade { rules_version: 2 }, fixture.build_transfer(&fixture.partner, 1)]
    {
        let entries = vec![fixture.build_entry(&owner, action, |_| {}), fixture.build_post(&owner)];
        assert_code(fixture.realm.clone().commit_entries(entries).remove(1), EntryAfterFinal);
    }
}

#[test]
fn v9_refuses_to_remove_an_organization_without_members() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let action = Action::OrganizationRemove { organization: OrganizationId::ZERO };
    fixture.assert_action_refused(&owner, action, UnknownMember);
}

#[test]
fn v9_limits_members_and_a_commit_limits_entries() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    // Signing 100,000 events would dominate the suite, so they reuse one unverified signature.
    fixture.realm.policy = SignaturePolicy::Trusted;
    let template = fixture.build_post(&owner);
    let mut codes = std::collections::BTreeSet::new();
    let mut person_indexes = 0_u64..;
    while !codes.contains(&LimitExceeded) && person_indexes.start < 2 * MAX_MEMBERS as u64 {
        let entries = person_indexes.by_ref().take(MAX_ENTRIES_PER_COMMIT + 1).map(|index| {
            let member = Identity {
                organization: OrganizationId::ZERO,
                person: PersonId(Domain::Person.hash(&index)),
            };
            let mut entry = template.clone();
            entry.event.content.action = Action::MemberAdd { member, role: Role::Reader };
            entry
        });
        let verdicts = fixture.realm.commit_entries(entries.collect());
        codes.extend(verdicts.into_iter().filter_map(|verdict| Some(verdict.err()?.code)));
    }
    assert_eq!(codes, [LimitExceeded, InvalidEntryCount].into());
    assert_eq!(fixture.realm.state.get_root_circle().unwrap().members.len(), MAX_MEMBERS);
}
