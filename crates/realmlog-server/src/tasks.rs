//! The background tasks that keep a node's components consistent with each other.

use std::sync::Arc;
use std::time::Duration;

use realmlog_transport::{Link, NodeIndex};
use tokio::time::sleep;

use crate::node::Node;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn spawn_tasks(node: &Arc<Node>) {
    tokio::spawn(follow_leader(node.clone()));
    tokio::spawn(save_directory_changes(node.clone()));
    tokio::spawn(add_joined_nodes(node.clone()));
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

async fn save_directory_changes(node: Arc<Node>) {
    let mut changes = node.transport.directory().subscribe();
    changes.mark_changed();
    while changes.changed().await.is_ok() {
        let (identity, directory) = (node.config.identity(), node.export_directory());
        let save = move || match identity.load_directory() {
            Ok(stored) if stored == directory => Ok(()),
            _ => identity.save_directory(&directory),
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(save).await {
            tracing::warn!(%error, "cannot save the consortium directory");
            changes.mark_changed();
            sleep(RETRY_INTERVAL * 10).await;
        }
    }
}

/// On the leader, adds each connected node of the own directory entry to the Raft group. A node
/// must be missing twice in a row, so that its removal from the directory has time to arrive.
async fn add_joined_nodes(node: Arc<Node>) {
    let mut previously_missing = Vec::new();
    loop {
        sleep(RETRY_INTERVAL).await;
        let missing = list_missing_members(&node);
        for &node_index in missing.iter().filter(|index| previously_missing.contains(*index)) {
            match node.station.get_consensus().add_node(node_index).await {
                Ok(()) => tracing::info!(node_index, "added a node to the station"),
                Err(error) => {
                    tracing::warn!(node_index, %error, "cannot add a node to the station")
                }
            }
        }
        previously_missing = missing;
    }
}

fn list_missing_members(node: &Node) -> Vec<NodeIndex> {
    let status = node.station.get_consensus().get_status();
    let is_missing = |index: &NodeIndex| {
        status.health.is_leader()
            && status.members.iter().all(|member| member.node_index != *index)
            && node.transport.get_session(Link::Sibling(*index)).is_some()
    };
    let record = node.transport.directory().get_own_organization();
    record.nodes.iter().map(|address| address.index).filter(is_missing).collect()
}
