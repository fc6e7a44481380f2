//! Keeps the events of rules version 2 from the nodes of release 0.3.0, which cannot decode them.

use realmlog_core::{RealmState, VerifiedEntry};
use realmlog_protocol::limits::DEFAULT_MAX_HOLD_MILLISECONDS;
use realmlog_protocol::{Action, Event, OrganizationId, RULES_VERSION, Rejection, require};
use realmlog_transport::{ProtocolVersion, Session};

use crate::node::Node;

/// Checks that the node at the other end of `session` can decode `event`.
pub(crate) fn check_receiver(session: &Session, event: &Event) -> Result<(), Rejection> {
    let rules_version = event.get_rules_version();
    require!(
        rules_version == 1 || session.protocol_version() >= ProtocolVersion::V3,
        UpgradeRequired,
        "the event needs rules_version {rules_version}, and the leader of organization {} has not been upgraded",
        session.peer().organization
    );
    Ok(())
}

/// Refuses an entry with which a replica, a member or the next station could not follow its realm.
/// A member that joins later waits instead, until it is upgraded.
#[inline]
pub(super) fn check_rules_support(node: &Node, entry: &VerifiedEntry) -> Result<(), Rejection> {
    let event = entry.get_event();
    match (event.get_rules_version(), &event.action) {
        (1, Action::RealmUpgrade { rules_version: rules_version @ 2..=RULES_VERSION }) => {
            check_members(node, entry, *rules_version)
        }
        (1, Action::RealmTransfer(transfer)) => check_next_station(node, entry, &transfer.station),
        (1, Action::RecordPut { hold_until: Some(_), .. }) => check_default_max_hold(node, entry),
        (1, _) => Ok(()),
        (rules_version, _) => {
            require!(
                rules_version <= node.read_state().rules_version,
                UpgradeRequired,
                "the event needs rules_version {rules_version}, and not all nodes of the realm's station support it"
            );
            // Without its first operation, the rest of a transaction is refused.
            match event.continues_transaction() {
                true => Ok(()),
                false => check_members(node, entry, rules_version),
            }
        }
    }
}

/// Passes the state of the entry's realm and its rules version to `read`, unless the signer is an
/// outsider, who must learn nothing of the realm from a refusal.
fn read_as_member<T>(
    node: &Node,
    entry: &VerifiedEntry,
    read: impl FnOnce(&RealmState, u32) -> T,
) -> Option<T> {
    let result = node.ledgers.governed.read_membership(&entry.get_event().realm, |state| {
        state.check_realm_access(entry.get_bundle()).ok()?;
        Some(read(state, state.get_settings()?.rules_version))
    });
    result.flatten()
}

/// Rules version 1 lets a hold last forever, so the station applies the maximum of version 2 itself.
fn check_default_max_hold(node: &Node, entry: &VerifiedEntry) -> Result<(), Rejection> {
    let (event, bounds) = (entry.get_event(), node.consensus.compute_time_bounds());
    let time = bounds.map_or(entry.get_entry().admission.time, |bounds| *bounds.end());
    if event.action.get_hold_end() <= Some(time.saturating_add(DEFAULT_MAX_HOLD_MILLISECONDS)) {
        return Ok(());
    }
    // A transaction raises the version without an authority change, so the delta must be applied.
    let check = |state: &RealmState| {
        state.check_realm_access(entry.get_bundle()).ok()?;
        (state.get_settings()?.rules_version == 1).then(|| state.check_max_hold(event, time))
    };
    node.ledgers.governed.read_partial_state(&event.realm, check).flatten().unwrap_or(Ok(()))
}

fn has_support(node: &Node, organization: &OrganizationId) -> bool {
    *organization == node.organization || node.has_known_peer_support(organization)
}

fn check_members(node: &Node, entry: &VerifiedEntry, rules_version: u32) -> Result<(), Rejection> {
    let members = read_as_member(node, entry, |state, current_version| match current_version {
        version if version < rules_version => state.list_organizations().copied().collect(),
        _ => Vec::new(),
    });
    let directory = node.transport.directory();
    let is_outdated =
        |id: &OrganizationId| !has_support(node, id) && !directory.is_peer_withdrawn(id);
    let describe = |id: OrganizationId| {
        let name = directory.get_organization(&id).and_then(|record| record.name.clone());
        name.unwrap_or_else(|| id.to_string())
    };
    let mut names = Vec::from_iter(members.into_iter().flatten().filter(is_outdated).map(describe));
    names.sort_unstable();
    require!(
        names.is_empty(),
        UpgradeRequired,
        "realm {} cannot use rules_version {rules_version} until these members have upgraded all their nodes and connected to its station: {}",
        entry.get_event().realm,
        names.join(", ")
    );
    Ok(())
}

fn check_next_station(
    node: &Node,
    entry: &VerifiedEntry,
    station: &OrganizationId,
) -> Result<(), Rejection> {
    let rules_version = read_as_member(node, entry, |_, version| version).unwrap_or(1);
    require!(
        rules_version == 1 || has_support(node, station),
        UpgradeRequired,
        "realm {} has rules_version {rules_version}, and organization {station} has not announced that all its nodes support it",
        entry.get_event().realm
    );
    Ok(())
}
