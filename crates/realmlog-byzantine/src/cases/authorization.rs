//! Entries that break V8.

use anyhow::Result;
use realmlog_protocol::{
    Action, CircleId, CircleScope, Entry, ErrorCode, GrantKind, Permission, Role, Scope, Selection,
};

use crate::fixture::Fixture;

declare_cases! {
    Entry:
    build_non_member => ErrorCode::NotRealmMember,
    build_basis_from_before_removal => ErrorCode::NotRealmMember,
    build_person_id_added_for_other_organization => ErrorCode::NotRealmMember,
    build_post_outside_circle => ErrorCode::NotCircleMember,
    build_nested_circle_after_rejoining => ErrorCode::NotCircleMember,
    build_post_by_reader => ErrorCode::InsufficientRole,
    build_self_promotion => ErrorCode::InsufficientRole,
    build_interrupted_role => ErrorCode::RoleNewerThanBasis,
    build_action_beyond_parent_scope => ErrorCode::OutOfScope,
    build_realm_beyond_parent_scope => ErrorCode::OutOfScope,
    build_circle_beyond_parent_scope => ErrorCode::OutOfScope,
}

async fn set_writer_role(fixture: &mut Fixture, role: Role) -> Result<()> {
    let action = Action::MemberSetRole { member: fixture.writer.get_identity(), role };
    fixture.commit_owner_action(fixture.get_root_circle(), action).await.map(drop)
}

async fn create_writer_circle(fixture: &mut Fixture, parent: CircleId) -> Result<CircleId> {
    let circle = fixture.create_circle(parent).await?;
    fixture.add_member(circle, fixture.writer.get_identity(), Role::Writer).await?;
    Ok(circle)
}

/// Makes the writer a sub-agent that lists everything, below an agent that is limited to `scope`.
fn delegate_through_scope(fixture: &mut Fixture, scope: Scope) -> Result<()> {
    let Fixture { writer, writer_organization: organization, .. } = fixture;
    let agent =
        organization.add_grant(Some(writer), GrantKind::Agent, |terms| terms.scope = scope)?;
    *writer = organization.add_agent(&agent);
    Ok(())
}

async fn build_non_member(fixture: &mut Fixture) -> Result<Entry> {
    if !fixture.is_control {
        fixture.writer = fixture.writer_organization.add_person();
    }
    Ok(fixture.build_post())
}

async fn build_basis_from_before_removal(fixture: &mut Fixture) -> Result<Entry> {
    let entry = fixture.build_post();
    let removal = Action::MemberRemove { member: fixture.writer.get_identity() };
    let action = fixture.select_twin(Action::MessagePost, removal);
    fixture.commit_owner_action(fixture.get_root_circle(), action).await?;
    Ok(entry)
}

async fn build_person_id_added_for_other_organization(fixture: &mut Fixture) -> Result<Entry> {
    fixture.writer = fixture.writer_organization.add_person();
    let mut member = fixture.writer.get_identity();
    member.organization = fixture.select_twin(member.organization, fixture.owner_organization.id);
    fixture.add_member(fixture.get_root_circle(), member, Role::Writer).await?;
    Ok(fixture.build_post())
}

async fn build_post_outside_circle(fixture: &mut Fixture) -> Result<Entry> {
    let own_circle = create_writer_circle(fixture, fixture.get_root_circle()).await?;
    let child_circle = fixture.create_circle(own_circle).await?;
    let circle = fixture.select_twin(own_circle, child_circle);
    Ok(fixture.build_entry(Action::MessagePost, |event| event.circle = circle))
}

async fn build_nested_circle_after_rejoining(fixture: &mut Fixture) -> Result<Entry> {
    let root = fixture.get_root_circle();
    let parent_circle = create_writer_circle(fixture, root).await?;
    let nested_circle = create_writer_circle(fixture, parent_circle).await?;
    let departure = fixture.build_entry(Action::MemberLeave, |_| {});
    fixture.commit_entry(departure).await?;
    for circle in [root, parent_circle] {
        fixture.add_member(circle, fixture.writer.get_identity(), Role::Writer).await?;
    }
    let circle = fixture.select_twin(parent_circle, nested_circle);
    Ok(fixture.build_entry(Action::MessagePost, |event| event.circle = circle))
}

async fn build_post_by_reader(fixture: &mut Fixture) -> Result<Entry> {
    set_writer_role(fixture, fixture.select_twin(Role::Writer, Role::Reader)).await?;
    Ok(fixture.build_post())
}

async fn build_self_promotion(fixture: &mut Fixture) -> Result<Entry> {
    set_writer_role(fixture, Role::Admin).await?;
    let (member, role) =
        (fixture.writer.get_identity(), fixture.select_twin(Role::Writer, Role::Owner));
    Ok(fixture.build_entry(Action::MemberSetRole { member, role }, |_| {}))
}

async fn build_interrupted_role(fixture: &mut Fixture) -> Result<Entry> {
    let entry = fixture.build_post();
    set_writer_role(fixture, fixture.select_twin(Role::Admin, Role::Reader)).await?;
    set_writer_role(fixture, Role::Writer).await?;
    Ok(entry)
}

async fn build_action_beyond_parent_scope(fixture: &mut Fixture) -> Result<Entry> {
    let permission = fixture.select_twin(Permission::MessagePost, Permission::Read);
    delegate_through_scope(
        fixture,
        Scope { actions: Selection::Only(vec![permission]), ..Scope::ANY },
    )?;
    Ok(fixture.build_post())
}

async fn build_realm_beyond_parent_scope(fixture: &mut Fixture) -> Result<Entry> {
    let mut realm = fixture.realm.id;
    fixture.corrupt_bytes(&mut realm.0.0);
    delegate_through_scope(fixture, Scope { realms: Selection::Only(vec![realm]), ..Scope::ANY })?;
    Ok(fixture.build_post())
}

async fn build_circle_beyond_parent_scope(fixture: &mut Fixture) -> Result<Entry> {
    let root = fixture.get_root_circle();
    let child_circle = create_writer_circle(fixture, root).await?;
    let circles = vec![CircleScope { circle: root, include_descendants: fixture.is_control }];
    delegate_through_scope(fixture, Scope { circles: Selection::Only(circles), ..Scope::ANY })?;
    Ok(fixture.build_entry(Action::MessagePost, |event| event.circle = child_circle))
}
