//! What `doctor` reports about the realms that a recovery has continued.

use super::{Finding, Severity};
use crate::node::Node;

pub(super) fn check_successions(node: &Node) -> Vec<Finding> {
    let members = node.federation.list_members_awaiting_upgrade().into_iter();
    let upgrades = members.map(|(member, realms)| {
        let (name, realm) = (node.get_organization_name(&member), realms[0]);
        let others = match realms.len() - 1 {
            0 => String::new(),
            count => format!(" and of {count} more"),
        };
        format!("{name} gets no commits after the recovery or first transaction of realm {realm}{others} until it has upgraded all its nodes")
    });
    let mut transfers = node.station.list_late_transfers();
    let confirmed = transfers.iter().filter(|(_, transfer)| transfer.is_confirmed);
    let confirmed_realms = Vec::from_iter(confirmed.map(|(realm, _)| *realm));
    transfers.retain(|(realm, _)| !confirmed_realms.contains(realm));
    let transfers = transfers.into_iter().map(|(realm, transfer)| {
        let (name, commit) = (node.get_organization_name(&transfer.station), transfer.commit);
        format!(
            "lost commit {} transferred realm {realm} to {name}; if an owner of the realm made that \
             transfer, run `realmlog station confirm-transfer {realm} {}`",
            commit.number, commit.hash
        )
    });
    let messages = upgrades.chain(transfers);
    messages.map(|message| Finding::new("recovery", Severity::Warning, message)).collect()
}
