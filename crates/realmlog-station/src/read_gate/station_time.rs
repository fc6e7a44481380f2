//! The call with which a node asks another station for the time by which it judges holds.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use realmlog_protocol::{OrganizationId, Rejection, Timestamp, decode, encode, reject};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};
use tokio::time::{Instant, timeout_at};

use crate::Station;
use crate::node::Node;

/// An empty request to any node of a station. The response is an `Option<Timestamp>`.
const TIME_CHANNEL: Channel = Channel::new(40, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The estimates of the siblings' clocks vary, so a smaller lead of station time is ignored.
const CLOCK_TOLERANCE_MS: u64 = 1000;

impl Node {
    /// Returns station time if a majority's clocks are behind it.
    fn find_time_ahead_of_clocks(&self) -> Option<Timestamp> {
        let (clock_time, max_time) = self.consensus.compute_time_bounds()?.into_inner();
        let is_ahead = |time: &Timestamp| *time > clock_time + CLOCK_TOLERANCE_MS;
        // `max_time` is not below station time, and is cheaper to read.
        is_ahead(&max_time).then(|| self.consensus.get_status().time_ms).filter(is_ahead)
    }

    /// Returns the times that station time has passed and a majority's clocks have not reached.
    /// One slow clock does not cause such a range.
    pub fn find_skipped_times(&self) -> Option<Range<Timestamp>> {
        let station_time = self.find_time_ahead_of_clocks()?;
        let (clock_time, max_time) = self.consensus.compute_time_bounds()?.into_inner();
        (max_time <= station_time).then_some(clock_time..station_time)
    }
}

pub(super) fn register_time_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, (), responder| {
        let clock_time = node.consensus.compute_time_bounds().map(|bounds| *bounds.start());
        let time = node.find_time_ahead_of_clocks().or(clock_time);
        responder.respond(&encode(&time));
    });
    node.transport.register(TIME_CHANNEL, handler);
}

impl Station {
    /// Returns the time by which `station` judges holds.
    /// Fails with `station_unavailable` if none of its nodes reports a time.
    pub async fn fetch_station_time(
        &self,
        station: OrganizationId,
    ) -> Result<Timestamp, Rejection> {
        let call_node = |node_id| {
            let node = self.node.clone();
            // The call outlives this request, so that a slow handshake completes for the next one.
            tokio::spawn(async move {
                let session = node.transport.connect(Link::Bulk(node_id), CONNECT_TIMEOUT).await?;
                session.call_with_idle_timeout(TIME_CHANNEL, &[], CALL_TIMEOUT).await
            })
        };
        let nodes = self.node.list_nodes_to_call(&station).into_iter();
        let mut calls = FuturesUnordered::from_iter(nodes.map(call_node));
        let deadline = Instant::now() + CALL_TIMEOUT;
        while let Ok(Some(Ok(result))) = timeout_at(deadline, calls.next()).await {
            if let Ok(Ok(Some(time))) = result.map(|response| decode(&response)) {
                return Ok(time);
            }
        }
        Err(reject!(StationUnavailable, "station {station} has not reported its time"))
    }
}
