//! Replicates which organizations have announced that all their nodes support rules version 2. An
//! announcement reaches only the running nodes, and no organization can downgrade.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashSet;
use realmlog_consensus::Priority;
use realmlog_protocol::{Domain, OrganizationId, Rejection};

use crate::machine::{Command, RecordKey};
use crate::node::Node;

const SCAN_INTERVAL: Duration = Duration::from_millis(200);

/// The replicas of every release can store an annotation.
fn build_record_key(organization: &OrganizationId) -> RecordKey {
    RecordKey::Annotation(Domain::Annotation.hash(&("rules support", organization)))
}

/// Has the leader store each announcement that this node has received.
pub(super) async fn record_peer_support(node: Arc<Node>) {
    let mut recorded_peers = HashSet::default();
    loop {
        tokio::time::sleep(SCAN_INTERVAL).await;
        if node.is_leader()
            && let Err(rejection) = node.record_announcements(&mut recorded_peers).await
        {
            tracing::debug!(%rejection, "cannot store the support that peers have announced");
        }
    }
}

impl Node {
    /// Returns whether `organization` has announced its support to this node or to an earlier leader.
    pub fn has_known_peer_support(&self, organization: &OrganizationId) -> bool {
        self.has_peer_succession_support(organization) || self.has_support_record(organization)
    }

    fn has_support_record(&self, organization: &OrganizationId) -> bool {
        matches!(build_record_key(organization).read_value(&self.ledgers.governed), Ok(Some(_)))
    }

    async fn record_announcements(
        &self,
        recorded_peers: &mut HashSet<OrganizationId>,
    ) -> Result<(), Rejection> {
        let organizations = self.transport.directory().list_organizations();
        let new_peers = Vec::from_iter(organizations.iter().map(|record| record.id).filter(|id| {
            *id != self.organization
                && !recorded_peers.contains(id)
                && self.has_peer_succession_support(id)
        }));
        let unrecorded = new_peers.iter().filter(|id| !self.has_support_record(id));
        let records = Vec::from_iter(unrecorded.map(|id| (build_record_key(id), Bytes::new())));
        if !records.is_empty() {
            self.replicate_command(Command::PutRecords(records), Priority::Normal).await?;
        }
        recorded_peers.extend(new_peers);
        Ok(())
    }
}
