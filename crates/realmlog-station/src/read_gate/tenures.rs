//! Keeps the last known transfer of each mirrored realm in the replicated state, and so in backups.
//!
//! A node without floors asks the station that its copy names. Before that transfer the copy names a
//! former station, whose head proves nothing.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{RealmId, Rejection};
use tokio::sync::Notify;

use crate::machine::{MarkKind, RealmMark};
use crate::node::Node;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The tenure starts that this node has seen and the replicated state may lack.
#[derive(Default)]
pub(super) struct PendingTenures {
    first_commits: Mutex<HashMap<RealmId, u64>>,
    added: Notify,
}

/// Replicates the pending tenure starts while this node leads. Never returns.
pub(super) async fn replicate_tenures(node: Arc<Node>) {
    let pending = &node.read_gate.pending_tenures;
    loop {
        pending.added.notified().await;
        while !matches!(node.replicate_pending_tenures().await, Ok(true)) {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

impl Node {
    /// Notes that the current station of `realm` orders it from `first_commit` on.
    pub(crate) fn observe_tenure(&self, realm: RealmId, first_commit: u64) {
        if first_commit > self.get_tenure_start(&realm) {
            let pending = &self.read_gate.pending_tenures;
            pending.first_commits.lock().insert(realm, first_commit);
            pending.added.notify_one();
        }
    }

    /// Returns the number of commits through the last replicated transfer of `realm`, or 0.
    pub(super) fn get_tenure_start(&self, realm: &RealmId) -> u64 {
        match MarkKind::Transferred.read_mark(&self.ledgers.governed, realm) {
            Some(RealmMark::Transferred(first_commit)) => first_commit,
            _ => 0,
        }
    }

    /// Returns false if some remain pending.
    async fn replicate_pending_tenures(&self) -> Result<bool, Rejection> {
        let pending = &self.read_gate.pending_tenures.first_commits;
        let first_commits = pending.lock().clone();
        for (realm, first_commit) in first_commits {
            if first_commit > self.get_tenure_start(&realm) {
                if !self.is_leader() {
                    return Ok(false);
                }
                self.add_marks(RealmMark::Transferred(first_commit), &[realm]).await?;
            }
            let mut pending = pending.lock();
            if pending.get(&realm) == Some(&first_commit) {
                pending.remove(&realm);
            }
        }
        Ok(true)
    }
}
