//! What a node reports about itself.

use realmlog_protocol::OrganizationId;
use realmlog_transport::{Link, LinkStatus};

use crate::node::Node;
use crate::operator::{LinkView, NodeStatus};

impl Node {
    /// Whether this node is a voter in contact with a leader and may sign. A node with a full disk
    /// is not ready while its leader has space, because it falls behind and fails reads. Once the
    /// leader's disk is full too, the station commits no content and still serves revocations. Nor is
    /// a node ready that a survey has found much slower than a sibling.
    pub fn is_ready(&self) -> bool {
        let status = self.station.get_status();
        status.leader_node.is_some()
            && status.signing_blocked_reason.is_none()
            && !self.station.get_consensus().is_full_behind_leader()
            && self.leader_condition.lock().impairment.is_none()
    }

    pub fn is_disk_full(&self, status: &NodeStatus) -> bool {
        status.consensus.is_disk_full
            || self.ledgers.governed.is_disk_full()
            || self.ledgers.mirror.is_disk_full()
    }

    pub fn build_status(&self) -> NodeStatus {
        let record = self.transport.directory().get_own_organization();
        let consensus = self.station.get_consensus().get_status();
        let file_system = rustix::fs::statvfs(&self.config.data_directory).ok();
        let (disk_available_bytes, disk_size_bytes) = file_system.map_or((0, 0), |space| {
            (space.f_bavail * space.f_frsize, space.f_blocks * space.f_frsize)
        });
        NodeStatus {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            organization: record.id,
            organization_name: record.name.clone(),
            node_index: self.config.node_index,
            process_id: std::process::id(),
            is_ready: self.is_ready(),
            is_leader: consensus.health.is_leader(),
            time_ms: self.clock.get_time_ms(),
            uptime_seconds: self.started_at.elapsed().as_secs(),
            key_epoch: record.key_epoch,
            nodes: record.nodes.clone(),
            links: self.describe_links(self.transport.list_links().into_iter()),
            disk_available_bytes,
            disk_size_bytes,
            consensus,
            station: serde_json::to_value(self.station.get_status()).unwrap_or_default(),
            federation: serde_json::to_value(self.federation.get_status()).unwrap_or_default(),
        }
    }

    /// Like [`Self::build_status`], but a peer or sibling counts as connected only if it answers,
    /// and the peers are those of the gateway on every node.
    pub async fn probe_status(&self) -> NodeStatus {
        let mut federation = self.federation.get_status();
        let organizations = Vec::from_iter(federation.peers.iter().map(|peer| peer.organization));
        let states = self.peer_contact.list_peer_states(&organizations).await;
        for (peer, state) in federation.peers.iter_mut().zip(states) {
            (peer.is_connected, peer.lag_commit_count) =
                (state.is_reachable, state.lag_commit_count);
        }
        let probe_link = |status: LinkStatus| match status.link {
            Link::Sibling(_) => LinkStatus {
                is_connected: self.peer_contact.is_link_responsive(status.link),
                ..status
            },
            _ => status,
        };
        NodeStatus {
            links: self.describe_links(self.transport.list_links().into_iter().map(probe_link)),
            federation: serde_json::to_value(federation).unwrap_or_default(),
            ..self.build_status()
        }
    }

    /// Returns the directory name of `organization`, or else its id.
    pub fn get_organization_name(&self, organization: &OrganizationId) -> String {
        let record = self.transport.directory().get_organization(organization);
        record.and_then(|record| record.name.clone()).unwrap_or_else(|| organization.to_string())
    }

    fn describe_links(&self, links: impl Iterator<Item = LinkStatus>) -> Vec<LinkView> {
        let mut views = Vec::from_iter(links.map(|link| self.describe_link(link)));
        views.sort_by(|left, right| left.peer.cmp(&right.peer));
        views
    }

    fn describe_link(
        &self,
        LinkStatus { link, is_connected, is_duplicated, last_error }: LinkStatus,
    ) -> LinkView {
        let peer = match link {
            Link::Sibling(index) => format!("node {index}"),
            Link::Organization(organization) => self.get_organization_name(&organization),
            Link::Bulk(node) => node.to_string(),
        };
        LinkView {
            peer,
            is_sibling: matches!(link, Link::Sibling(_)),
            is_connected,
            is_duplicated,
            last_error,
        }
    }
}
