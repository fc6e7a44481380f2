//! The background tasks that keep a node's components consistent with each other.

use std::sync::Arc;
use std::time::Duration;

use realmlog_transport::NodeIndex;
use tokio::time::sleep;

use crate::disk_budget::watch_disk_usage;
use crate::leader_health::watch_leader_health;
use crate::node::Node;
use crate::retention::follow_retention;
use crate::stalls::watch_stalls;
use crate::stored_directory::save_directory_changes;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn spawn_tasks(node: &Arc<Node>) {
    tokio::spawn(follow_leader(node.clone()));
    tokio::spawn(watch_leader_health(node.clone()));
    tokio::spawn(save_directory_changes(node.clone()));
    tokio::spawn(unpublish_removed_nodes(node.clone()));
    tokio::spawn(follow_retention(node.clone()));
    tokio::spawn(watch_stalls(node.clone()));
    tokio::spawn(node.station.clone().run_replacement_checks());
    tokio::spawn(node.station.clone().follow_archive_ownership());
    if let Some(archive) = &node.archive {
        tokio::spawn(node.station.clone().run_archiving(archive.clone()));
    }
    let budget_bytes = node.config.storage.disk_budget.map(|budget| budget.0);
    tokio::spawn(watch_disk_usage(
        node.config.data_directory.clone(),
        budget_bytes,
        node.disk.clone(),
    ));
    let scrub_interval = node.config.storage.scrub_interval.map(|period| period.0);
    tokio::spawn(node.scrubber.clone().run_schedule(node.ledgers.clone(), scrub_interval));
}

/// Makes the Raft leader the organization's gateway.
async fn follow_leader(node: Arc<Node>) {
    let mut changes = node.station.get_consensus().watch_health();
    changes.mark_changed();
    while changes.changed().await.is_ok() {
        let health = *changes.borrow_and_update();

        // An elected node serves peers only once it has applied its predecessors' entries.
        let gateway =
            health.leader.filter(|&leader| leader != node.config.node_index || health.is_leader());
        node.transport.set_gateway(gateway, health.term);
    }
}

/// On the leader, removes each node that is not in the Raft group from the own directory entry. A
/// sibling with an outdated entry can publish a removed node again. The node must be missing twice
/// in a row, so that a deposed leader has time to learn of a node that its successor added.
async fn unpublish_removed_nodes(node: Arc<Node>) {
    let mut previously_removed = Vec::new();
    loop {
        sleep(RETRY_INTERVAL).await;
        let removed = list_removed_nodes(&node);
        if !removed.is_empty() && removed == previously_removed {
            let mut nodes = node.transport.directory().get_own_organization().nodes.clone();
            nodes.retain(|address| !removed.contains(&address.index));
            if let Err(error) = node.transport.publish_addresses(nodes) {
                tracing::warn!(?removed, %error, "cannot remove nodes from the directory");
            }
        }
        previously_removed = removed;
    }
}

fn list_removed_nodes(node: &Node) -> Vec<NodeIndex> {
    let is_removed = |index: &NodeIndex| node.station.get_consensus().is_removal_committed(*index);
    let record = node.transport.directory().get_own_organization();
    record.nodes.iter().map(|address| address.index).filter(is_removed).collect()
}
