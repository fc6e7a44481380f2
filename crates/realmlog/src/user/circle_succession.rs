//! Keeps an offboarding from leaving a circle whose members nobody can manage.

use realmlog_client::{Client, ClientError, Result};
use realmlog_protocol::{Action, Identity, RealmId, Role, reject};

/// Gives the role of `person` to `new_owner` in each child circle that has other members and no
/// other admin. Fails with `last_owner` if `new_owner` is not one of those members, because adding
/// them would open the circle's history.
pub async fn hand_over_circles(
    person: &Client,
    realm: RealmId,
    new_owner: Option<Identity>,
) -> Result<()> {
    let (identity, mut unmanaged_circles) = (person.credential().identity(), Vec::new());
    for view in person.list_circles(realm).await?.circles {
        if view.parent.is_none() || view.role < Role::Admin || !view.readable {
            continue;
        }
        let mut others = person.list_members(realm, view.id).await?.members;
        others.retain(|other| other.member.get_identity() != identity);
        if others.is_empty() || others.iter().any(|other| other.role >= Role::Admin) {
            continue;
        }
        match new_owner.filter(|id| others.iter().any(|other| other.member.get_identity() == *id)) {
            Some(member) => {
                let action = Action::MemberSetRole { member, role: view.role };
                person.send(realm, view.id, action, "").await?;
            }
            None => unmanaged_circles.push(view.id.to_string()),
        }
    }
    if unmanaged_circles.is_empty() {
        return Ok(());
    }
    Err(ClientError::Refused(reject!(
        LastOwner,
        "the person is the only admin of circles that have other members, and the new owner must be one of them: {}",
        unmanaged_circles.join(", ")
    )))
}
