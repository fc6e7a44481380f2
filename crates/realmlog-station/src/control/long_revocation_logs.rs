//! Replicates a partner's long revocation log apart from the cycles, so that only the events that
//! name it wait.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{AuthorityCheckpoint, OrganizationId, Rejection, reject};

use crate::node::Node;

/// A cycle's proposal carries at most this many new entries of one log, in 256 KiB.
const MAX_REVOCATIONS_PER_CYCLE: u64 = 8_192;

/// Lets one task at a time replicate each partner's log. The others then find it replicated.
#[derive(Default)]
pub(crate) struct ReplicationLocks(Mutex<HashMap<OrganizationId, Arc<tokio::sync::Mutex<()>>>>);

impl Node {
    /// Returns whether the replicated state lacks too much of the log of `checkpoint` for one cycle.
    pub fn lacks_long_log(&self, checkpoint: &AuthorityCheckpoint) -> bool {
        checkpoint.revocation_count > MAX_REVOCATIONS_PER_CYCLE
            && self.read_state().count_new_revocations(checkpoint) > MAX_REVOCATIONS_PER_CYCLE
            && !self.ledgers.governed.has_evidence(&checkpoint.revocation_hash).unwrap_or(true)
    }

    /// Replicates the log of `checkpoint` if [`Self::lacks_long_log`]. Its organization must be the
    /// peer that has sent it, and a ledger must hold the log. A replication that has begun outlives
    /// its caller, because it first reads all that is missing.
    pub async fn replicate_long_log(
        self: &Arc<Self>,
        checkpoint: &AuthorityCheckpoint,
    ) -> Result<(), Rejection> {
        if !self.lacks_long_log(checkpoint) {
            return Ok(());
        }
        let locks = &self.notices.replication_locks.0;
        let lock = locks.lock().entry(checkpoint.organization).or_default().clone();
        let guard = lock.lock_owned().await;
        let new_count = self.read_state().count_new_revocations(checkpoint);
        let priority = self.select_notice_priority(new_count);
        let (node, root) = (self.clone(), checkpoint.revocation_hash);
        let task = tokio::spawn(async move {
            let _guard = guard;
            node.replicate_large_closure(root, priority).await
        });
        task.await.map_err(|_| reject!(StationUnavailable, "the node is shutting down"))?
    }
}
