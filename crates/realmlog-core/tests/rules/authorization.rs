//! Rule V8.

use realmlog_protocol::{Action::MessagePost, ErrorCode::*, *};

use crate::fixture::*;

#[test]
fn v8_refuses_non_members_of_the_realm_and_of_the_circle() {
    let (mut fixture, Signers { owner, agent, .. }) = Fixture::create();
    let outsider = fixture.partner.add_person();
    fixture.assert_action_refused(&outsider, MessagePost, NotRealmMember);
    let circle = fixture.create_circle(&owner, fixture.realm.get_root_circle());
    fixture.assert_refused_in_circle(&agent, circle, MessagePost, NotCircleMember);
    fixture.assert_refused_in_circle(&agent, CircleId::ZERO, MessagePost, NotCircleMember);
}

#[test]
fn a_person_id_counts_only_with_the_organization_of_its_bundle() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let outsider = fixture.partner.add_person();
    let member = Identity { organization: fixture.station.id, person: outsider.grant.person };
    fixture.commit_action(&owner, Action::MemberAdd { member, role: Role::Writer });
    fixture.assert_action_refused(&outsider, MessagePost, NotRealmMember);
}

#[test]
fn v8_needs_exactly_the_documented_role_for_each_action() {
    let (fixture, Signers { owner, writer, .. }) = Fixture::create();
    let new_member = Identity { organization: OrganizationId::ZERO, person: PersonId::ZERO };
    let own_message = MessageReference { author: writer.get_identity(), post: EventId::ZERO };
    let cases = [
        (Role::Writer, MessagePost),
        (Role::Writer, Action::MessageEdit(own_message)),
        (Role::Writer, Action::MessageRedact(own_message)),
        (Role::Writer, build_put(ExpectedVersion::Any, None)),
        (Role::Writer, build_delete(false)),
        (Role::Admin, build_delete(true)),
        (
            Role::Admin,
            Action::MessageRedact(MessageReference { author: new_member, ..own_message }),
        ),
        (Role::Admin, Action::CircleCreate),
        (Role::Admin, Action::MemberAdd { member: new_member, role: Role::Reader }),
        (Role::Admin, build_remove(&writer)),
        (Role::Owner, Action::MemberAdd { member: new_member, role: Role::Owner }),
        (Role::Owner, build_set_role(&writer, Role::Owner)),
        (Role::Owner, build_set_role(&owner, Role::Reader)),
        (Role::Owner, build_remove(&owner)),
        (Role::Owner, Action::OrganizationRemove { organization: fixture.station.id }),
        (Role::Owner, Action::RealmClose),
        (Role::Owner, Action::RealmUpgrade { rules_version: 2 }),
        (Role::Owner, fixture.build_transfer(&fixture.partner, 1)),
    ];
    for (role, action) in cases {
        let (mut fixture, Signers { agent, .. }) = Fixture::create();
        fixture.commit_action(&owner, build_put(ExpectedVersion::Any, None));
        fixture.commit_action(&owner, build_set_role(&writer, Role::ALL[role as usize - 1]));
        fixture.assert_action_refused(&agent, action.clone(), InsufficientRole);
        fixture.commit_action(&owner, build_set_role(&writer, role));
        fixture.commit_action(&agent, action);
    }
}

#[test]
fn v8_needs_the_role_without_interruption_since_the_basis() {
    let (mut fixture, Signers { owner, writer, agent }) = Fixture::create();
    let [across_promotion, across_demotion] = [(); 2].map(|()| fixture.build_post(&agent));
    let before_promotion = fixture.build_entry(&agent, Action::CircleCreate, |_| {});
    fixture.commit_action(&owner, build_set_role(&writer, Role::Admin));
    fixture.commit_entry(across_promotion);
    fixture.assert_refused(before_promotion, RoleNewerThanBasis);

    fixture.commit_action(&owner, build_set_role(&writer, Role::Reader));
    fixture.commit_action(&owner, build_set_role(&writer, Role::Writer));
    fixture.assert_refused(across_demotion, RoleNewerThanBasis);

    let across_removal = fixture.build_post(&agent);
    fixture.commit_action(&owner, build_remove(&writer));
    fixture.assert_refused(across_removal.clone(), NotRealmMember);
    fixture.commit_action(&owner, build_add(&writer, Role::Writer));
    fixture.assert_refused(across_removal, RoleNewerThanBasis);
}

#[test]
fn each_kind_of_removal_cascades_and_rejoining_revives_nothing() {
    let (mut fixture, Signers { owner, writer, agent }) = Fixture::create();
    let outer = fixture.create_circle(&owner, fixture.realm.get_root_circle());
    let inner = fixture.create_circle(&owner, outer);
    let remove_organization = Action::OrganizationRemove { organization: fixture.partner.id };
    for (signer, removal) in [
        (&writer, Action::MemberLeave),
        (&owner, build_remove(&writer)),
        (&owner, remove_organization),
    ] {
        for circle in [outer, inner] {
            fixture.commit_in_circle(&owner, circle, build_add(&writer, Role::Writer));
            fixture.commit_in_circle(&agent, circle, MessagePost);
        }
        fixture.commit_action(signer, removal);
        assert_eq!(fixture.mirror.state.list_organizations().count(), 1);
        fixture.commit_action(&owner, build_add(&writer, Role::Writer));
        for circle in [outer, inner] {
            assert!(!fixture.mirror.state.has_organization_in_circle(&fixture.partner.id, &circle));
            fixture.assert_refused_in_circle(&agent, circle, MessagePost, NotCircleMember);
        }
    }
}

#[test]
fn v8_applies_the_scope_of_every_grant_in_the_chain() {
    let (mut fixture, Signers { owner, .. }) = Fixture::create();
    let root = fixture.realm.get_root_circle();
    let outer = fixture.create_circle(&owner, root);
    let inner = fixture.create_circle(&owner, outer);
    let limit_circles = |include_descendants| Scope {
        circles: Selection::Only(vec![CircleScope { circle: outer, include_descendants }]),
        ..Scope::ANY
    };
    let cases = [
        (limit_circles(false), [false, true, false]),
        (limit_circles(true), [false, true, true]),
        (Scope { realms: Selection::Only(vec![fixture.realm.id]), ..Scope::ANY }, [true; 3]),
        (Scope { realms: Selection::Only(vec![RealmId::ZERO]), ..Scope::ANY }, [false; 3]),
        (
            Scope {
                actions: Selection::Only(vec![Permission::MessagePost, Permission::Read]),
                ..Scope::ANY
            },
            [true; 3],
        ),
        (Scope { actions: Selection::Only(vec![Permission::RecordPut]), ..Scope::ANY }, [false; 3]),
    ];
    for (scope, expected) in cases {
        let agent = fixture
            .station
            .add_grant(Some(&owner), GrantKind::Agent, |terms| terms.scope = scope)
            .unwrap();
        let unrestricted_child = fixture.station.add_agent(&agent);
        let bundle = fixture.cache.get_bundle(&unrestricted_child.evidence_id).unwrap();
        for (circle, is_allowed) in [root, outer, inner].into_iter().zip(expected) {
            assert_eq!(fixture.mirror.state.check_read(&bundle, &circle).is_ok(), is_allowed);
            if is_allowed {
                fixture.commit_in_circle(&unrestricted_child, circle, MessagePost);
            } else {
                fixture.assert_refused_in_circle(
                    &unrestricted_child,
                    circle,
                    MessagePost,
                    OutOfScope,
                );
            }
        }
    }
}
