//! Compares this node's clock with those of other organizations, since a reboot hides its steps.

use std::time::Duration;

use futures::{StreamExt, stream};
use realmlog_protocol::{Timestamp, decode};
use realmlog_transport::{Link, NodeId};
use tokio::time::{Instant, timeout_at};

use super::MIN_CLOCK_STEP_MS;
use crate::node::Node;
use crate::operator::CLOCK_CHANNEL;

const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_QUERIES: usize = 6;

/// Returns the highest time that a peer shows, if every peer that answers is a step behind this node. A
/// false answer can only postpone expiry, and only while no other peer agrees with this node.
pub(super) async fn find_earlier_peer_time(node: &Node) -> Option<Timestamp> {
    let (directory, own_id) = (node.transport.directory(), node.station.get_organization());
    let records = directory.list_organizations();
    let others = records.iter().filter(|record| record.id != own_id && !record.is_withdrawn());
    let peers = Vec::from_iter(others.flat_map(|record| directory.list_nodes(&record.id)));
    let queries = stream::iter(peers).map(|peer| measure_lead_ms(node, peer));
    let mut leads = queries.buffer_unordered(MAX_CONCURRENT_QUERIES);
    let (deadline, mut min_lead_ms) = (Instant::now() + QUERY_TIMEOUT, None);
    while let Ok(Some(lead_ms)) = timeout_at(deadline, leads.next()).await {
        min_lead_ms = min_lead_ms.into_iter().chain(lead_ms).min();
        if min_lead_ms.is_some_and(|lead_ms| lead_ms < MIN_CLOCK_STEP_MS) {
            return None;
        }
    }
    Some(node.clock.get_time_ms().saturating_sub(min_lead_ms?))
}

/// Returns how far this node's clock is ahead of that of `peer`, or 0.
async fn measure_lead_ms(node: &Node, peer: NodeId) -> Option<u64> {
    let response = node.transport.call(Link::Bulk(peer), CLOCK_CHANNEL, &[], QUERY_TIMEOUT).await;
    let peer_time: Timestamp = decode(&response.ok()?).ok()?;
    Some(node.clock.get_time_ms().saturating_sub(peer_time))
}
