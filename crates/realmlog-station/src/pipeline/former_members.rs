//! Answers the organizations that left a realm before it moved away from this station.
//!
//! Their copy of the log ends before the transfer, so they never learn of the new station. All
//! their events are in this node's mirror, and none can commit later.

use realmlog_protocol::{OrganizationId, RealmId, Rejection, reject};

use crate::node::Node;

/// Returns the verdict on an event of `organization` that the mirror of `realm` lacks, if that
/// mirror shows that no copy can commit: rule V8 needs a role that is held since `basis_number`.
pub(super) fn refuse_former_member(
    node: &Node,
    organization: OrganizationId,
    realm: &RealmId,
    basis_number: u64,
) -> Option<Rejection> {
    let mirror = &node.ledgers.mirror;
    let head = mirror.get_head(realm)?;
    if head.station == node.organization || head.number < basis_number {
        return None;
    }
    let is_former_member = mirror.read_partial_state(realm, |state| {
        state.find_station_at(basis_number) == Some(node.organization)
            && state.list_organizations().all(|member| *member != organization)
    })?;
    is_former_member.then(|| {
        reject!(NotRealmMember, "organization {organization} has no member in realm {realm}")
    })
}

/// Returns whether this organization ordered the mirror's commit `number`, and so may sign it.
pub(super) fn is_own_commit(node: &Node, realm: &RealmId, number: u64) -> bool {
    let station =
        node.ledgers.mirror.read_partial_state(realm, |state| state.find_station_at(number));
    station.flatten() == Some(node.organization)
}
