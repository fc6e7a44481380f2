//! Runs the state machine that makes a slow or cut-off leader hand over.

mod cpu_load;
mod measurement;
mod survey;

use std::sync::Arc;
use std::time::Instant;

use realmlog_engine::leader_health::{
    Action, Impairment, Input, LeaderHealth, NodeIndex, PROBE_TIMEOUT, Sample,
};
use realmlog_transport::{Link, LinkStatus};
use tokio::task::JoinSet;

use self::cpu_load::CpuMeter;
pub(crate) use self::survey::register_survey_handler;
use crate::node::Node;
use crate::operator::CLOCK_CHANNEL;

/// Completes the sentence "this node ...".
pub(crate) fn describe_impairment(impairment: Impairment) -> &'static str {
    match impairment {
        Impairment::Cpu => "waits for a CPU much longer than a sibling does",
        Impairment::Disk => "writes its log much more slowly than a sibling does",
        Impairment::SiblingLinks => {
            "reaches its siblings much more slowly than they reach each other"
        }
        Impairment::PeerLinks => "reaches other organizations much worse than a sibling does",
    }
}

pub(crate) async fn watch_leader_health(node: Arc<Node>) {
    let mut machine = LeaderHealth::new(node.config.node_index, Instant::now());
    let mut health = node.station.get_consensus().watch_health();
    health.mark_changed();
    let (mut tasks, mut is_leader) = (JoinSet::new(), false);
    let (mut probed_links, mut cpu_meter) = ([None; 2], CpuMeter::start());
    loop {
        let deadline = machine.poll_timeout();
        let input = tokio::select! {
            _ = health.changed() => {
                let was_leader = std::mem::replace(&mut is_leader, health.borrow().is_leader());
                if was_leader != is_leader {
                    tasks = JoinSet::new();
                }
                Input::RoleChanged { is_leader }
            }
            Some(Ok(input)) = tasks.join_next() => input,
            () = tokio::time::sleep_until(deadline.unwrap_or_else(Instant::now).into()), if deadline.is_some() => {
                Input::Sampled(take_sample(&node))
            }
        };
        machine.handle_input(input, Instant::now());
        *node.leader_condition.lock() = machine.get_condition();
        while let Some(action) = machine.poll_action() {
            let node = node.clone();
            match action {
                Action::ProbeSibling | Action::ProbePeer => {
                    let is_sibling = action == Action::ProbeSibling;
                    let previous = &mut probed_links[usize::from(is_sibling)];
                    *previous = select_next_link(&node, is_sibling, *previous);
                    previous.map(|link| tasks.spawn(probe_link(node, link)));
                }
                Action::StartSurvey(plan) => {
                    // A survey with a load starts as soon as the previous one has ended.
                    let previous_meter = std::mem::replace(&mut cpu_meter, CpuMeter::start());
                    if plan.has_cpu_load {
                        survey::request_cpu_load(
                            &node,
                            previous_meter.compute_millicores() * 3 / 2,
                        );
                    }
                    tasks.spawn(async move {
                        Input::SurveyEnded(survey::run_survey(&node, plan).await)
                    });
                }
                Action::HandOver { impairment, successors } => {
                    tokio::spawn(hand_over(node, impairment, successors));
                }
            }
        }
    }
}

fn take_sample(node: &Node) -> Sample {
    let (status, counters) =
        (node.station.get_consensus().get_status(), node.transport.get_counters());
    let voters = status.members.iter().filter(|member| member.is_voter);
    let unknown_index = if status.health.is_leader() { 0 } else { status.last_log_index };
    let is_waiting = |LinkStatus { link, .. }: &LinkStatus| {
        matches!(link, Link::Organization(_))
            && node.transport.get_session(*link).is_none_or(|session| session.queued_bytes() > 0)
    };
    Sample {
        last_log_index: status.last_log_index,
        durable_indexes: voters
            .map(|it| (it.node_index, it.matched_index.unwrap_or(unknown_index)))
            .collect(),
        peer_bytes: [counters.organization_sent_bytes, counters.organization_received_bytes],
        has_waiting_peer_link: node.transport.list_links().iter().any(is_waiting),
    }
}

/// Returns the connected sibling, or the maintained organization link, that follows `previous`.
fn select_next_link(node: &Node, is_sibling: bool, previous: Option<Link>) -> Option<Link> {
    let mut links = node.transport.list_links();
    links.retain(|status| match status.link {
        Link::Sibling(_) => is_sibling && status.is_connected,
        _ => !is_sibling,
    });
    let links = links.iter().map(|status| status.link);
    links.clone().filter(|link| Some(*link) > previous).min().or(links.min())
}

async fn probe_link(node: Arc<Node>, link: Link) -> Input {
    let (sent_at, session) = (Instant::now(), node.transport.get_session(link));
    let is_answered = match session {
        Some(session) => session.call(CLOCK_CHANNEL, &[], PROBE_TIMEOUT).await.is_ok(),
        None => false,
    };
    let round_trip = if is_answered { sent_at.elapsed().min(PROBE_TIMEOUT) } else { PROBE_TIMEOUT };
    match link {
        Link::Sibling(_) => Input::SiblingProbed(round_trip),
        _ => Input::PeerProbed(round_trip),
    }
}

async fn hand_over(node: Arc<Node>, impairment: Impairment, successors: Vec<NodeIndex>) {
    // Partners refuse this node's key from the first installation of the next one. A sibling that has it
    // would commit it as the leader, which disconnects the nodes that still lack it.
    let listed_epoch = node.transport.directory().get_own_organization().key_epoch;
    if listed_epoch > node.station.get_installed_identity().certificate.key_epoch {
        return tracing::warn!(key_epoch = %listed_epoch, "this leader lacks the newest station key; run `realmlog station install-key`");
    }
    let description = describe_impairment(impairment);
    tracing::warn!(?successors, "this node {description}, and hands over leadership");
    // With any other impairment, the notice period would cost more than it saves.
    let result = match impairment {
        Impairment::Cpu => node.hand_over_with_notice(|index| successors.contains(&index)).await,
        _ => None,
    };
    let result = match result {
        Some(result) => result,
        None => node.station.get_consensus().transfer_leadership_among(&successors).await,
    };
    if let Err(error) = result {
        tracing::warn!(%error, "cannot transfer leadership");
    }
}
