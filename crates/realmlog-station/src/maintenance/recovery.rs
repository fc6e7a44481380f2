//! Detects that the whole station has lost data, and fetches it back. `docs/recovery.md` states the rules.
//!
//! 1. `reports` asks each of the `sources`, and `claims` replicates what they hold.
//! 2. `decision` chooses each realm's history and next action, which `realms` carries out.
//! 3. `signing` ends the recovery. It and `reopening` have the operator's overrides.

mod claims;
mod decision;
mod denied_transfers;
mod halt;
mod key_reuse;
mod local_log;
mod missing_bodies;
mod other_branches;
mod partial_reports;
mod progress;
mod realms;
mod redactions;
mod reopening;
mod reports;
mod revocations;
mod rollback;
mod rotation_log;
mod signing;
mod sources;
mod unchecked_keys;

use std::sync::Arc;

use realmlog_protocol::{Rejection, reject};
use tokio::task::JoinSet;

pub(super) use self::halt::MAX_HEAD_CHECKS;
pub(super) use self::progress::RecoveryTasks;
pub use self::reopening::Reopening;
use crate::PeerServices;
use crate::node::Node;

const MAX_CONCURRENT_PEERS: usize = 32;
const MAX_CONCURRENT_REALMS: usize = 32;
const MAX_REALMS_PER_PROPOSAL: usize = 4_096;

pub(super) fn start_recovery(node: &Arc<Node>, tasks: &mut JoinSet<()>) {
    rollback::register_rollback_check(node);
    revocations::register_checkpoint_handler(node);
    key_reuse::register_used_keys_handler(node);
    tasks.spawn(reports::run_reports(node.clone()));
    tasks.spawn(reports::poll_missing_commits(node.clone()));
    tasks.spawn(unchecked_keys::run_key_checks(node.clone()));
    tasks.spawn(realms::run_openings(node.clone()));
}

impl Node {
    fn get_peers(&self) -> Result<&Arc<dyn PeerServices>, Rejection> {
        self.peers.get().ok_or_else(|| reject!(StationUnavailable, "this node is still starting"))
    }
}
