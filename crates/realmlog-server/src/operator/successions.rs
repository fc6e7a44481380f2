//! What `doctor` reports about a recovery and the realms that it has continued.

use super::{Finding, Severity};
use crate::node::Node;

fn describe_unfinished_recovery(node: &Node) -> Option<String> {
    let recovery = node.station.get_status().recovery?;
    let names = recovery.unreported_organizations.iter().map(|id| node.get_organization_name(id));
    let member_list = recovery.is_member_list_awaited.then(|| "the member list".to_owned());
    let sources = Vec::from_iter(names.chain(member_list)).join(", ");
    (!sources.is_empty()).then(|| {
        format!(
            "the recovery is unfinished, so the station transfers no realm; it waits for {sources}"
        )
    })
}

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
    let messages = upgrades.chain(transfers).chain(describe_unfinished_recovery(node));
    messages.map(|message| Finding::new("recovery", Severity::Warning, message)).collect()
}
