//! Keeps an offboarding from leaving a circle whose members nobody can manage.

use realmlog_client::{Client, ClientError, MemberView, Result};
use realmlog_protocol::{Action, ErrorCode, Identity, RealmId, Role, reject};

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
        match person.send(realm, circle, Action::MemberRemove { member }, "").await {
            Err(error) if error.code() != ErrorCode::UnknownMember => return Err(error),
            _ => {}
        }
    }
    result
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
