//! The leader's request that all voters measure at the same time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::{IndexedRandom, IteratorRandom};
use realmlog_engine::leader_health::{NodeIndex, Report, SurveyPlan};
use realmlog_protocol::{decode, encode};
use realmlog_transport::{
    Channel, Frame, Link, NodeId, Priority, create_call_handler, create_frame_handler,
};

use super::cpu_load::start_cpu_load;
use super::measurement::{MEASUREMENT_TIMEOUT, PROBING_DURATION, measure_node};
use crate::node::Node;

/// A sibling answers a list of witnesses and a load with a [`Report`]. A node of 0.3.0 has no
/// handler, or sends a report that does not decode.
const SURVEY_CHANNEL: Channel = Channel::new(51, Priority::High);
/// Tells a sibling how many millicores to use during the survey that follows. Both builds of 0.3.0 drop it.
const CPU_LOAD_CHANNEL: Channel = Channel::new(54, Priority::High);
/// The reports matter most when the links to the siblings are slowest.
const RESPONSE_TIMEOUT: Duration = MEASUREMENT_TIMEOUT.saturating_add(Duration::from_secs(2));
const MAX_WITNESS_COUNT: usize = 5;

pub(crate) fn register_survey_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, request: (Vec<NodeId>, u64), responder| {
        let node = node.clone();
        tokio::spawn(async move {
            responder.respond(&encode(&measure_node(&node, &request.0, request.1).await));
        });
    });
    node.transport.register_internal(SURVEY_CHANNEL, handler);
    let handler = create_frame_handler(node, |_, _, frame: Frame| {
        if let Ok(millicores) = decode(&frame.payload) {
            start_cpu_load(millicores, PROBING_DURATION);
        }
    });
    node.transport.register_internal(CPU_LOAD_CHANNEL, handler);
}

/// Has each other voter use `millicores` during the survey that starts next.
pub(super) fn request_cpu_load(node: &Node, millicores: u32) {
    for session in list_voters(node).filter_map(|it| node.transport.get_session(Link::Sibling(it)))
    {
        // A sibling whose session has closed sends no report either.
        let _ = session.send(CPU_LOAD_CHANNEL, &encode(&millicores));
    }
}

fn list_voters(node: &Node) -> impl Iterator<Item = NodeIndex> {
    let members = node.station.get_consensus().get_status().members;
    members.into_iter().filter(|member| member.is_voter).map(|member| member.node_index)
}

/// Returns the report of this node, and of each other voter that answers.
pub(super) async fn run_survey(node: &Node, plan: SurveyPlan) -> BTreeMap<NodeIndex, Report> {
    // A successor must be current, and deferred entries would count as its lag.
    node.station.get_consensus().expedite_replication();
    let witnesses = if plan.has_witnesses { select_witnesses(node) } else { Vec::new() };
    let request = encode(&(&witnesses, plan.load));
    let call_sibling = async |index: NodeIndex| {
        let session = node.transport.get_session(Link::Sibling(index))?;
        let response = session.call(SURVEY_CHANNEL, &request, RESPONSE_TIMEOUT).await;
        Some((index, decode::<Report>(&response.ok()?).ok()?))
    };
    let calls = join_all(Vec::from_iter(list_voters(node).map(call_sibling)));
    let (responses, own_report) = tokio::join!(calls, measure_node(node, &witnesses, 0));
    let reports = responses.into_iter().flatten().chain([(node.config.node_index, own_report)]);
    let reports = BTreeMap::from_iter(reports);
    tracing::debug!(?plan, ?reports, "surveyed the station");
    reports
}

/// Returns one node each of some organizations that share a realm: the gateway, if it is connected.
fn select_witnesses(node: &Node) -> Vec<NodeId> {
    let transport = &node.transport;
    let select_node = |link| match (link, transport.get_session(link)) {
        (Link::Organization(_), Some(session)) => Some(session.peer()),
        (Link::Organization(id), None) => {
            transport.directory().list_nodes(&id).choose(&mut rand::rng()).copied()
        }
        _ => None,
    };
    let nodes = transport.list_links().into_iter().filter_map(|status| select_node(status.link));
    nodes.sample(&mut rand::rng(), MAX_WITNESS_COUNT)
}
