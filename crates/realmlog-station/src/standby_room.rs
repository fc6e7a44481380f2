//! Keeps room in the disk budget for the writes that a full station must not refuse.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tokio::time::sleep;

use crate::node::Node;
use crate::pipeline::read_thread_cpu_time;

/// The ledger bytes of a revocation or a removal in a commit of its own.
const EVENT_BYTES: u64 = 1 << 10;
const MIN_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after an estimate, in multiples of its CPU time, which grows with the realms and grants.
const PAUSE_FACTOR: u32 = 50;

/// Updates the budget's standby room for as long as the node runs.
pub(crate) async fn maintain_standby_room(node: Arc<Node>) {
    let budget = node.ledgers.governed.get_disk_budget();
    loop {
        let (mut pause, job_node) = (MIN_INTERVAL, node.clone());
        if budget.is_strict() {
            let job = move || run_estimate(|| estimate_standby_bytes(&job_node));
            let Ok((byte_count, job_pause)) = tokio::task::spawn_blocking(job).await else {
                return;
            };
            budget.set_standby_bytes(byte_count);
            pause = job_pause;
        }
        sleep(pause).await;
    }
}

/// Returns the result of `estimate` and the pause before the next one. Time spent waiting for a lock
/// or a core does not extend the pause, during which the standby room is stale.
fn run_estimate(estimate: impl FnOnce() -> u64) -> (u64, Duration) {
    let start_cpu_time = read_thread_cpu_time();
    let byte_count = estimate();
    let cpu_time = read_thread_cpu_time().saturating_sub(start_cpu_time);
    (byte_count, MIN_INTERVAL.max(cpu_time * PAUSE_FACTOR))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocked_time_does_not_extend_the_pause() {
        let blocked_time = Duration::from_millis(500);
        let (_, pause) = run_estimate(|| {
            std::thread::sleep(blocked_time);
            0
        });
        assert!(pause < blocked_time * PAUSE_FACTOR, "the pause is {pause:?}");
    }
}
