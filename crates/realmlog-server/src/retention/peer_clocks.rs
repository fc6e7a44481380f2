//! Asks siblings and other organizations for the time, since a reboot hides the steps of the clocks.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use realmlog_protocol::{Timestamp, decode, encode};
use realmlog_station::run_peer_queries;
use realmlog_transport::{Channel, Link, NodeId, Priority, create_call_handler};
use tokio::time::{Instant, timeout_at};

use super::MIN_CLOCK_STEP_MS;
use super::saved_boot_time::SavedBootTime;
use crate::node::Node;
use crate::operator::CLOCK_CHANNEL;

/// A sibling responds with its [`SavedBootTime::compute_expected_time`]. Release 0.3.0 lacks it.
const EXPECTED_TIME_CHANNEL: Channel = Channel::new(60, Priority::High);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) fn register_expected_time_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, (): (), responder| {
        let path = node.config.identity().get_boot_time_path();
        tokio::task::spawn_blocking(move || {
            responder.respond(&encode(&SavedBootTime::read(path).compute_expected_time()));
        });
    });
    node.transport.register_internal(EXPECTED_TIME_CHANNEL, handler);
}

/// Returns the time that the clocks would show without a step. Other organizations count only if no
/// sibling has a reading of its present boot.
pub(super) async fn find_expected_time(node: &Node) -> Option<Timestamp> {
    let mut sibling_time = pin!(find_sibling_time(node));
    let mut peer_reading =
        pin!(async { Some((find_earlier_peer_time(node).await?, Instant::now())) });
    let peer_reading = tokio::select! {
        time = &mut sibling_time => match time {
            Some(time) => return Some(time),
            None => peer_reading.await,
        },
        reading = &mut peer_reading => match sibling_time.await {
            Some(time) => return Some(time),
            None => reading,
        },
    };
    peer_reading.map(|(time, instant)| time + instant.elapsed().as_millis() as u64)
}

/// Returns the first expected time that a sibling reports.
async fn find_sibling_time(node: &Node) -> Option<Timestamp> {
    let mut siblings = node.transport.directory().list_nodes(&node.station.get_organization());
    siblings.retain(|sibling| sibling.index != node.config.node_index);
    let mut responses = FuturesUnordered::from_iter(siblings.iter().map(|sibling| {
        node.transport.call(Link::Sibling(sibling.index), EXPECTED_TIME_CHANNEL, &[], QUERY_TIMEOUT)
    }));
    while let Some(response) = responses.next().await {
        if let Some(Ok(Some(time))) = response.ok().map(|it| decode(&it)) {
            return Some(time);
        }
    }
    None
}

/// Returns the highest time that a peer shows, if every peer that answers is a step behind this node. A
/// false answer can only postpone expiry, and only while no other peer agrees with this node.
async fn find_earlier_peer_time(node: &Node) -> Option<Timestamp> {
    let (directory, own_id) = (node.transport.directory(), node.station.get_organization());
    let records = directory.list_organizations();
    let others = records.iter().filter(|record| record.id != own_id && !record.is_withdrawn());
    let peers = Vec::from_iter(others.flat_map(|record| directory.list_nodes(&record.id)));
    let queries = peers.into_iter().map(|peer| measure_lead_ms(node, peer));
    let mut leads = pin!(run_peer_queries(queries.collect()));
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
