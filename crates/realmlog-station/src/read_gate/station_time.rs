//! The call with which a node asks another station for the time by which it judges holds.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use realmlog_protocol::{OrganizationId, Timestamp, decode, encode};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};

use crate::Station;
use crate::node::Node;

/// An empty request to any node of a station. The response is an `Option<Timestamp>`.
const TIME_CHANNEL: Channel = Channel::new(40, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn register_time_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, (), responder| {
        let time = node.consensus.compute_time_bounds().map(|bounds| *bounds.start());
        responder.respond(&encode(&time));
    });
    node.transport.register(TIME_CHANNEL, handler);
}

impl Station {
    /// Returns a time that a majority of the clocks of `station` has reached, or `None` if none of
    /// its nodes reports one within a second. An earlier release lacks the call.
    pub async fn fetch_station_time(&self, station: OrganizationId) -> Option<Timestamp> {
        let call_node = async |node| {
            let session = self.node.transport.connect(Link::Bulk(node), CALL_TIMEOUT).await.ok()?;
            let call = session.call_with_idle_timeout(TIME_CHANNEL, &[], CALL_TIMEOUT);
            decode::<Option<Timestamp>>(&call.await.ok()?).ok()?
        };
        let nodes = self.node.list_nodes_to_call(&station).into_iter();
        let mut times = FuturesUnordered::from_iter(nodes.map(call_node)).filter_map(ready);
        tokio::time::timeout(CALL_TIMEOUT, times.next()).await.ok()?
    }
}
