//! Keeps room in the disk budget for the writes that a full station must not refuse.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tokio::time::{Instant, sleep};

use crate::node::Node;

/// The ledger bytes of a revocation or a removal in a commit of its own.
const EVENT_BYTES: u64 = 1 << 10;
const MIN_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after an estimate, in multiples of its duration, which grows with the realms and grants.
const PAUSE_FACTOR: u32 = 50;

/// Updates the budget's standby room for as long as the node runs.
pub(crate) async fn maintain_standby_room(node: Arc<Node>) {
    let budget = node.ledgers.governed.get_disk_budget();
    loop {
        let (start_time, job_node) = (Instant::now(), node.clone());
        if budget.is_strict() {
            let estimate = tokio::task::spawn_blocking(move || estimate_standby_bytes(&job_node));
            let Ok(byte_count) = estimate.await else { return };
            budget.set_standby_bytes(byte_count);
        }
        sleep(MIN_INTERVAL.max(start_time.elapsed() * PAUSE_FACTOR)).await;
    }
}

/// Returns the room to revoke every live grant, to remove every member from each of the station's
/// realms, and to write a checkpoint of each ledger.
fn estimate_standby_bytes(node: &Node) -> u64 {
    let ledgers = &node.ledgers;
    // Expired grants leave the state only with the next control commit, which a full station may lack.
    let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let grant_count = node
        .read_state()
        .control
        .list_grants()
        .filter(|(_, live)| !live.is_expired_at(time))
        .count();
    (grant_count + ledgers.governed.count_realm_members()) as u64 * EVENT_BYTES
        + ledgers.governed.estimate_checkpoint_bytes()
        + ledgers.mirror.estimate_checkpoint_bytes()
}
