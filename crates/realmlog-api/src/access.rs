//! What a reader may see of a realm beyond `RealmState::check_read`, which guards all content.

use foldhash::HashSet;
use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_protocol::{CircleId, Permission, Rejection, Role};

/// See [`RealmState::check_realm_access`].
pub(crate) fn check_realm(state: &RealmState, bundle: &VerifiedBundle) -> Result<Role, Rejection> {
    state.check_realm_access(bundle)
}

/// Returns `only_circle`, or without it every circle that the reader may read.
pub(crate) fn select_readable_circles(
    state: &RealmState,
    bundle: &VerifiedBundle,
    only_circle: Option<CircleId>,
) -> Result<HashSet<CircleId>, Rejection> {
    check_realm(state, bundle)?;
    if let Some(circle) = only_circle {
        state.check_read(bundle, &circle)?;
        return Ok(HashSet::from_iter([circle]));
    }
    let is_readable = |circle: &CircleId| state.check_read(bundle, circle).is_ok();
    let circles: HashSet<_> =
        list_member_circles(state, bundle).into_iter().filter(is_readable).collect();
    if circles.is_empty() {
        state.check_read(bundle, &state.get_realm().get_root_circle())?;
    }
    Ok(circles)
}

/// Returns the circles whose names the reader may see, parents first: those in which the scope
/// allows anything, and their ancestors. The person is a member of each.
pub(crate) fn list_visible_circles(state: &RealmState, bundle: &VerifiedBundle) -> Vec<CircleId> {
    let mut circles = list_member_circles(state, bundle);
    let mut visible = HashSet::from_iter([state.get_realm().get_root_circle()]);
    for circle in circles.iter().rev() {
        if visible.contains(circle) || allows_any(state, bundle, circle, Permission::ALL) {
            visible.insert(*circle);
            visible.extend(state.get_circle(circle).and_then(|circle| circle.parent));
        }
    }
    circles.retain(|circle| visible.contains(circle));
    circles
}

/// Returns whether a member of `circle` may have its secret under this scope.
pub(crate) fn may_hold_secret(
    state: &RealmState,
    bundle: &VerifiedBundle,
    circle: &CircleId,
) -> bool {
    allows_any(
        state,
        bundle,
        circle,
        &[Permission::Read, Permission::RecordPut, Permission::RecordDelete],
    )
}

fn allows_any(
    state: &RealmState,
    bundle: &VerifiedBundle,
    circle: &CircleId,
    permissions: &[Permission],
) -> bool {
    let is_granted = |permission: &&Permission| {
        let mut links = bundle.list_links();
        links.all(|link| link.grant.scope.actions.has_match(|allowed| allowed == *permission))
    };
    // The lists of realms and circles treat all permissions alike, except that any list excludes `realm.create`.
    let mut granted = permissions.iter().filter(is_granted);
    let permission = granted.clone().find(|permission| **permission != Permission::RealmCreate);
    let permission = permission.or_else(|| granted.next());
    permission.is_some_and(|permission| state.check_scope(bundle, circle, *permission).is_ok())
}

/// Walks down from the root, parents first. A circle's members are a subset of its parent's.
fn list_member_circles(state: &RealmState, bundle: &VerifiedBundle) -> Vec<CircleId> {
    let (mut circles, mut pending) = (Vec::new(), vec![state.get_realm().get_root_circle()]);
    while let Some(id) = pending.pop() {
        if let Some(circle) = state.get_circle(&id)
            && circle.members.contains_key(&bundle.get_identity())
        {
            circles.push(id);
            let mut children = Vec::from_iter(&circle.children);
            children.sort_unstable();
            pending.extend(children);
        }
    }
    circles
}
