//! The barrier before a cycle's admissions.
//!
//! A proposal that was made after the events arrived, and that this node has applied, proves what a
//! read barrier does: the node led then, and has applied every earlier commit. It saves two messages.

use std::time::Duration;

use realmlog_protocol::{Rejection, Timestamp};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::CarryOver;
use crate::node::Node;

/// After this long a read barrier starts too, so that a slow fsync delays no forwarded event further.
const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(15);

/// Returns the time for admissions once the control realm is current. `applied` gets the station
/// time of the cycle's proposal, and is closed if there is none or it fails.
pub(super) async fn wait_for_admission(
    node: &Node,
    carry_over: &CarryOver,
    applied: Option<oneshot::Receiver<Timestamp>>,
) -> Result<Timestamp, Rejection> {
    let read_barrier = async {
        let start_time = Instant::now();
        let time = node.wait_for_control_realm().await;
        carry_over.record_barrier(start_time.elapsed());
        time
    };
    let Some(mut applied) = applied else { return read_barrier.await };
    let station_time = match timeout(PROPOSAL_TIMEOUT, &mut applied).await {
        Ok(Ok(time)) => time,
        Ok(Err(_)) => return read_barrier.await,
        Err(_) => tokio::select! {
            time = read_barrier => return time,
            Ok(time) = applied => time,
        },
    };
    if node.consensus.get_status().ignored_clock_jump_ms > 0 {
        // Grants are judged by the clocks, also while station time ignores their jump.
        return node.wait_for_control_realm().await;
    }
    node.read_state().check_operational()?;
    Ok(station_time)
}
