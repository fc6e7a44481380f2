//! Entries that break V9.

use anyhow::Result;
use realmlog_protocol::limits::MAX_CIRCLE_DEPTH;
use realmlog_protocol::{
    Action, Entry, ErrorCode, EventId, ExpectedVersion, MessageReference, RecordKey, Role,
};

use crate::fixture::Fixture;

declare_cases! {
    Entry:
    build_post_in_closed_realm => ErrorCode::RealmClosed,
    build_repeated_member => ErrorCode::AlreadyMember,
    build_circle_member_outside_parent => ErrorCode::NotParentMember,
    build_removal_of_unknown_member => ErrorCode::UnknownMember,
    build_removal_of_last_owner => ErrorCode::LastOwner,
    build_edit_by_other_person => ErrorCode::NotAuthor,
    build_wrong_record_version => ErrorCode::VersionConflict,
    build_write_to_held_record => ErrorCode::RecordHeld,
    build_deletion_of_absent_record => ErrorCode::UnknownRecord,
    build_circle_beyond_depth_limit => ErrorCode::LimitExceeded,
    build_unaccepted_transfer => ErrorCode::InvalidTransfer,
}

fn create_put(expected: ExpectedVersion, hold_until: Option<u64>) -> Action {
    Action::RecordPut { key: RecordKey::ZERO, expected, hold_until, override_hold: false }
}

async fn commit_owner_record(fixture: &mut Fixture, hold_until: Option<u64>) -> Result<()> {
    let action = create_put(ExpectedVersion::Absent, hold_until);
    fixture.commit_owner_action(fixture.get_root_circle(), action).await.map(drop)
}

async fn build_post_in_closed_realm(fixture: &mut Fixture) -> Result<Entry> {
    let action = fixture.select_twin(Action::MessagePost, Action::RealmClose);
    fixture.commit_owner_action(fixture.get_root_circle(), action).await?;
    Ok(fixture.build_post())
}

async fn build_repeated_member(fixture: &mut Fixture) -> Result<Entry> {
    let outsider = fixture.writer_organization.add_person();
    let member = fixture.select_twin(&outsider, &fixture.writer).get_identity();
    Ok(fixture.build_owner_entry(
        fixture.get_root_circle(),
        Action::MemberAdd { member, role: Role::Writer },
    ))
}

async fn build_circle_member_outside_parent(fixture: &mut Fixture) -> Result<Entry> {
    let circle = fixture.create_circle(fixture.get_root_circle()).await?;
    let outsider = fixture.writer_organization.add_person();
    let member = fixture.select_twin(&fixture.writer, &outsider).get_identity();
    Ok(fixture.build_owner_entry(circle, Action::MemberAdd { member, role: Role::Reader }))
}

async fn build_removal_of_unknown_member(fixture: &mut Fixture) -> Result<Entry> {
    let mut member = fixture.writer.get_identity();
    fixture.corrupt_bytes(&mut member.person.0.0);
    Ok(fixture.build_owner_entry(fixture.get_root_circle(), Action::MemberRemove { member }))
}

async fn build_removal_of_last_owner(fixture: &mut Fixture) -> Result<Entry> {
    let organization =
        fixture.select_twin(&fixture.writer_organization, &fixture.owner_organization).id;
    Ok(fixture
        .build_owner_entry(fixture.get_root_circle(), Action::OrganizationRemove { organization }))
}

async fn build_edit_by_other_person(fixture: &mut Fixture) -> Result<Entry> {
    let author = fixture.select_twin(&fixture.writer, &fixture.owner).get_identity();
    Ok(fixture
        .build_entry(Action::MessageEdit(MessageReference { author, post: EventId::ZERO }), |_| {}))
}

async fn build_wrong_record_version(fixture: &mut Fixture) -> Result<Entry> {
    commit_owner_record(fixture, None).await?;
    let version = 4_096 * fixture.get_head().number + fixture.select_twin(0, 1);
    Ok(fixture.build_entry(create_put(ExpectedVersion::Exact(version), None), |_| {}))
}

async fn build_write_to_held_record(fixture: &mut Fixture) -> Result<Entry> {
    let hold_until = fixture.get_head().timestamp + fixture.select_twin(0, 3_600_000);
    commit_owner_record(fixture, Some(hold_until)).await?;
    Ok(fixture.build_entry(create_put(ExpectedVersion::Any, None), |_| {}))
}

async fn build_deletion_of_absent_record(fixture: &mut Fixture) -> Result<Entry> {
    commit_owner_record(fixture, None).await?;
    let mut key = RecordKey::ZERO;
    fixture.corrupt_bytes(&mut key.0.0);
    let action = Action::RecordDelete { key, expected: ExpectedVersion::Any, override_hold: false };
    Ok(fixture.build_entry(action, |_| {}))
}

async fn build_circle_beyond_depth_limit(fixture: &mut Fixture) -> Result<Entry> {
    let mut circle = fixture.get_root_circle();
    for _ in 0..fixture.select_twin(MAX_CIRCLE_DEPTH - 1, MAX_CIRCLE_DEPTH) {
        circle = fixture.create_circle(circle).await?;
    }
    Ok(fixture.build_owner_entry(circle, Action::CircleCreate))
}

async fn build_unaccepted_transfer(fixture: &mut Fixture) -> Result<Entry> {
    let acceptor = fixture.select_twin(&fixture.writer_organization, &fixture.owner_organization);
    let transfer = fixture.build_transfer(fixture.writer_organization.id, acceptor);
    Ok(fixture.build_owner_entry(fixture.get_root_circle(), transfer))
}
