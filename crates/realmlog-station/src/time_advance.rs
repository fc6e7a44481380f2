//! Advances station time in an idle station while it is ahead of the clocks. Clients then measure
//! holds by station time, which only a proposal changes.

use std::sync::Arc;
use std::time::Duration;

use realmlog_consensus::{MAX_UNSLEWED_LEAD_MS, Priority};
use realmlog_protocol::Timestamp;

use crate::machine::Proposal;
use crate::node::Node;

const ADVANCE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn advance_station_time(node: Arc<Node>) {
    loop {
        tokio::time::sleep(ADVANCE_INTERVAL).await;
        if node.is_leader()
            && node.find_time_ahead_of_clocks().is_some()
            && node.read_state().check_operational().is_ok()
        {
            // The next interval repeats a proposal that has failed.
            let _ = node.replicate(Proposal::default(), Vec::new(), Priority::Normal).await;
        }
    }
}

impl Node {
    /// Returns station time if a majority's clocks are behind it.
    pub fn find_time_ahead_of_clocks(&self) -> Option<Timestamp> {
        let (clock_time, max_time) = self.consensus.compute_time_bounds()?.into_inner();
        let is_ahead = |time: &Timestamp| *time > clock_time + MAX_UNSLEWED_LEAD_MS;
        // `max_time` is not below station time, and is cheaper to read.
        is_ahead(&max_time).then(|| self.consensus.get_status().time_ms).filter(is_ahead)
    }
}
