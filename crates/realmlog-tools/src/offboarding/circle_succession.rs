//! Keeps an offboarding from leaving a circle whose members nobody can manage.

use realmlog_client::{Client, ClientError, EventQuery, MemberView, Result};
use realmlog_protocol::{Action, Cursor, ErrorCode, Identity, Permission, RealmId, Role, reject};

use super::is_temporary_grant;

/// Gives the role of `person` to `new_owner` in the root circle if no other owner has a key, and in
/// each child circle that has other members and no other admin with a key. Fails with `last_owner`
/// if it needs a `new_owner` and has none. It adds nobody to a child circle, which would open its history.
pub async fn hand_over_circles(
    person: &Client,
    realm: RealmId,
    new_owner: Option<Identity>,
) -> Result<()> {
    let (identity, mut unmanaged_circles) = (person.credential().identity(), Vec::new());
    let mut lacks_owner = false;
    for view in person.list_circles(realm).await?.circles {
        if view.parent.is_none() {
            if view.role == Role::Owner {
                let members = person.list_members(realm, view.id).await?.members;
                undo_interrupted_appointments(person, realm, &members).await?;
                if !has_other_key_holder(person, &members, Role::Owner).await? {
                    match new_owner {
                        Some(member) => appoint_owner(person, realm, member).await?,
                        None => lacks_owner = true,
                    }
                }
            }
            continue;
        }
        if view.role < Role::Admin || !view.readable {
            continue;
        }
        let mut others = person.list_members(realm, view.id).await?.members;
        others.retain(|other| other.member.get_identity() != identity);
        if others.is_empty() || has_other_key_holder(person, &others, Role::Admin).await? {
            continue;
        }
        match new_owner.filter(|id| others.iter().any(|other| other.member.get_identity() == *id)) {
            Some(member) => {
                let action = Action::MemberSetRole { member, role: view.role };
                person.send(realm, view.id, action, "").await?;
                // The offboarding of `member` may have checked the circle before that commit.
                if !has_key(person, member).await? {
                    unmanaged_circles.push(view.id.to_string());
                }
            }
            // An admin without a key may be leaving too, but any of these that stays can manage it.
            None if others.iter().all(|other| other.role >= Role::Admin) => {}
            None => unmanaged_circles.push(view.id.to_string()),
        }
    }
    if unmanaged_circles.is_empty() {
        let rejection = reject!(LastOwner, "the realm has no other owner with a live grant");
        return if lacks_owner { Err(ClientError::Refused(rejection)) } else { Ok(()) };
    }
    Err(ClientError::Refused(reject!(
        LastOwner,
        "the person is the only admin of circles that have other members, and the new owner must be one of them: {}",
        unmanaged_circles.join(", ")
    )))
}

/// Makes `member` an owner of the root circle of `realm`, whether or not they are in it.
/// Fails with `last_owner` if `member` has no key.
async fn appoint_owner(person: &Client, realm: RealmId, member: Identity) -> Result<()> {
    let (circle, role) = (realm.get_root_circle(), Role::Owner);
    require_owner_key(person, member).await?;
    let was_member = match person.send(realm, circle, Action::MemberAdd { member, role }, "").await
    {
        Err(error) if error.code() == ErrorCode::AlreadyMember => true,
        result => result.map(|_| false)?,
    };
    if was_member {
        person.send(realm, circle, Action::MemberSetRole { member, role }, "").await?;
    }
    // The offboarding of `member` may have left the realm before that commit.
    let result = require_owner_key(person, member).await;
    if !was_member && result.as_ref().is_err_and(|error| error.code() == ErrorCode::LastOwner) {
        remove_member(person, realm, member).await?;
    }
    result
}

async fn remove_member(person: &Client, realm: RealmId, member: Identity) -> Result<()> {
    match person.send(realm, realm.get_root_circle(), Action::MemberRemove { member }, "").await {
        Err(error) if error.code() == ErrorCode::UnknownMember => Ok(()),
        result => result.map(drop),
    }
}

/// Removes each owner without a key whom an earlier offboarding of `person` has added, as
/// [`appoint_owner`] would have done.
async fn undo_interrupted_appointments(
    person: &Client,
    realm: RealmId,
    members: &[MemberView],
) -> Result<()> {
    let own_identity = person.credential().identity();
    for view in members.iter().filter(|view| view.role == Role::Owner) {
        let member = view.member.get_identity();
        if member != own_identity
            && !has_key(person, member).await?
            && is_added_by_offboarding(person, realm, view).await?
        {
            remove_member(person, realm, member).await?;
        }
    }
    Ok(())
}

async fn is_added_by_offboarding(
    person: &Client,
    realm: RealmId,
    view: &MemberView,
) -> Result<bool> {
    let first_version = Cursor { commit_number: view.since, entry_index: 0 }.to_record_version();
    let query = EventQuery {
        circle: Some(realm.get_root_circle()),
        author: Some(person.credential().identity()),
        action: Some(Permission::MemberAdd),
        after: first_version.checked_sub(1).map(Cursor::from_record_version),
        limit: Some(1),
        ..EventQuery::default()
    };
    let action = Action::MemberAdd { member: view.member.get_identity(), role: Role::Owner };
    let mut events = person.list_events(realm, &query).await?.events.into_iter();
    let event = events.find(|it| it.cursor.commit_number == view.since && it.action == action);
    let Some(event) = event else { return Ok(false) };
    let chain = person.get_event(realm, event.event_id).await?.chain;
    Ok(chain.last().is_some_and(|view| is_temporary_grant(&view.grant)))
}

async fn require_owner_key(person: &Client, new_owner: Identity) -> Result<()> {
    if has_key(person, new_owner).await? {
        return Ok(());
    }
    Err(ClientError::Refused(reject!(LastOwner, "the new owner no longer has a live grant")))
}

/// Returns whether one of `members` other than `person` has `min_role` and a key.
async fn has_other_key_holder(
    person: &Client,
    members: &[MemberView],
    min_role: Role,
) -> Result<bool> {
    let own_identity = person.credential().identity();
    let members = members.iter().filter(|view| view.role >= min_role);
    for identity in members.map(|view| view.member.get_identity()).filter(|id| *id != own_identity)
    {
        if has_key(person, identity).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether `member` has a live grant, or is of another organization, whose grants cannot be read.
async fn has_key(person: &Client, member: Identity) -> Result<bool> {
    if member.organization != person.credential().organization_id() {
        return Ok(true);
    }
    let grants = person.list_person_grants(Some(member.person)).await?;
    Ok(grants.iter().any(|view| !is_temporary_grant(&view.grant)))
}
