//! The reports of nodes that have answered, and have failed in single realms. Such an organization
//! stays unreported, but only those realms count it as a silent member.

use std::collections::BTreeMap;

use realmlog_protocol::{OrganizationId, RealmId, Rejection};
use realmlog_transport::NodeId;

use crate::machine::{MarkKind, RealmMark};
use crate::node::Node;

#[derive(Clone)]
pub(super) struct RealmFailure {
    /// The listed head through which the node has not sent its log. `None` if only content is absent.
    pub unsent_head: Option<u64>,
    pub rejection: Rejection,
}

pub(super) type RealmFailures = BTreeMap<RealmId, RealmFailure>;

impl Node {
    /// Returns whether the last report of `node` is complete for `realm`.
    pub(super) fn has_node_reported_realm(&self, node: &NodeId, realm: &RealmId) -> bool {
        let progress = self.lock_progress();
        progress.report_failures.get(node).is_some_and(|failures| !failures.contains_key(realm))
    }

    /// Returns whether the last report of each node of `organization` is complete for `realm`.
    pub(super) fn has_reported_realm(
        &self,
        organization: &OrganizationId,
        realm: &RealmId,
    ) -> bool {
        let nodes = self.transport.directory().list_nodes(organization);
        !nodes.is_empty() && nodes.iter().all(|node| self.has_node_reported_realm(node, realm))
    }

    /// Returns the highest head of `realm` that a node has listed and not sent. A head is unsigned, so
    /// it counts only if the local log shows that the node's organization has been a member.
    pub(super) fn find_unsent_head(&self, realm: &RealmId) -> Option<(u64, NodeId, Rejection)> {
        let ledger = self.ledgers.select_ledger(realm)?;
        let mut heads = self.list_unsent_heads(realm);
        heads.retain(|(_, node, _)| {
            !self.has_reported(&node.organization)
                && ledger.get_last_visible_commit(realm, &node.organization).is_some()
        });
        heads.into_iter().max_by_key(|(number, ..)| *number)
    }

    pub(super) fn list_unsent_heads(&self, realm: &RealmId) -> Vec<(u64, NodeId, Rejection)> {
        let read_head = |(node, failures): (&NodeId, &RealmFailures)| {
            let RealmFailure { unsent_head, rejection } = failures.get(realm)?;
            Some(((*unsent_head)?, *node, rejection.clone()))
        };
        let mut heads =
            Vec::from_iter(self.lock_progress().report_failures.iter().filter_map(read_head));
        heads.retain(|(number, ..)| !self.is_head_abandoned(realm, *number));
        heads
    }

    /// Returns whether the operator has given up the unsent log of `realm` through commit `number`.
    pub(super) fn is_head_abandoned(&self, realm: &RealmId, number: u64) -> bool {
        matches!(
            MarkKind::KeptCount.read_mark(&self.ledgers.governed, realm),
            Some(RealmMark::KeptCount { abandoned_head, .. }) if Some(number) <= abandoned_head
        )
    }

    /// Describes the result of [`Self::find_unsent_head`], with the operator's remedy.
    pub(super) fn describe_unsent_head(&self, realm: &RealmId) -> Option<String> {
        let (number, node, rejection) = self.find_unsent_head(realm)?;
        Some(format!(
            "node {} of {} lists commit {number} and has not sent its log ({}); its `doctor` names any damage; {}",
            node.index,
            self.format_organization(&node.organization),
            rejection.message,
            self.describe_override(realm)
        ))
    }
}
