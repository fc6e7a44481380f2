//! The checks behind `realmlog doctor`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use futures::future::ready;
use futures::{StreamExt, stream};
use realmlog_federation::{FederationStatus, RealmCondition, RefusedHistory};
use realmlog_protocol::{GrantKind, KeyStanding, decode, encode, judge_key};
use realmlog_store::disk::{BudgetLevel, WriteClass};
use realmlog_transport::{
    BOTH_UNREACHABLE_MESSAGE, Channel, Frame, Link, NodeAddress, NodeId, Priority, Session,
    UPGRADE_MESSAGE, WITHDRAWAL_REASON,
};
use tokio::time::timeout;

use super::Severity::{Failure, Warning};
use super::routes::NodeState;
use super::{Finding, NodeStatus, Severity};
use crate::expiry::{DAY_SECONDS, ExpiringGrant, WARNING_SECONDS};
use crate::leader_health::describe_impairment;
use crate::node::Node;

/// A response has the node's time, followed by the request's payload. Release 0.3.0 omits the payload.
pub(crate) const CLOCK_CHANNEL: Channel = Channel::new(56, Priority::High);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Lets another member's attempt to dial this node time out.
const PORT_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_PROBES: usize = 128;
/// Few, since one answer suffices and each probe leaves a session open.
const MAX_ISOLATION_PROBES: usize = 4;
const MAX_CLOCK_OFFSET_MS: u64 = 1000;
const MIN_AVAILABLE_DISK_PERCENT: u64 = 10;
const MAX_LISTED_GRANTS: usize = 10;

pub(super) fn register_clock_handler(node: &Node) {
    let clock = node.clock.clone();
    let handler = move |_: &Session, frames: Vec<Frame>| {
        for Frame { payload, responder } in frames {
            let response = [&encode(&clock.get_time_ms()), &payload[..]].concat();
            responder.into_iter().for_each(|responder| responder.respond(&response));
        }
    };
    node.transport.register(CLOCK_CHANNEL, Arc::new(handler));
}

pub(super) async fn run_diagnostics(State(node): NodeState) -> Json<Vec<Finding>> {
    let status = node.build_status();
    let mut findings = vec![
        check_membership(&node, &status),
        check_station(&node, &status),
        check_disk(&node, &status),
    ];
    findings.extend(check_impairment(&node));
    findings.extend(check_station_key(&node, &status));
    findings.extend(check_station_time(&status));
    findings.extend(check_duplicates(&status));
    findings.extend(check_unpublished_members(&status));
    findings.extend(check_processes(&node, &status));
    findings.extend(check_root(&node));
    findings.extend(check_certificate(&node));
    findings.extend(check_grants(&node));
    findings.extend(check_files(&node));
    findings.extend(crate::stored_directory::check_identity_directory(&node));
    findings.extend(super::damage::check_mirror(&node));
    findings.extend(check_preserved_files(&node));
    findings.extend(super::archive::check_archive(&node));
    findings.extend(check_realms(&node));
    findings.extend(super::retention::check_retention(&node));
    let (port_finding, peer_findings) = tokio::join!(check_peer_port(&node), check_peers(&node));
    findings.extend(port_finding.into_iter().chain(peer_findings));
    findings.extend(check_unlinked_members(&node));
    // The probes have opened a session with every reachable node.
    findings.extend(super::successions::check_successions(&node));
    Json(findings)
}

fn check_membership(node: &Node, status: &NodeStatus) -> Finding {
    let (severity, message) = match &status.organization_name {
        Some(name) => {
            (Severity::Ok, format!("admitted as {name}, with key epoch {}", status.key_epoch))
        }
        None if node.transport.directory().get_own_organization().is_withdrawn() => {
            (Failure, "the consortium has withdrawn this organization".to_owned())
        }
        None => (Warning, "no membership is installed; run `realmlog consortium join`".to_owned()),
    };
    Finding::new("consortium", severity, message)
}

/// Reports a confirmed root that is wrong, or that leaves a retired root key able to pose as this
/// organization towards a node that has not seen its rotation.
fn check_root(node: &Node) -> Option<Finding> {
    let directory = node.transport.directory();
    let record = directory.get_own_organization();
    let statement = directory.get_confirmed_root(&record.id);
    let confirmed = statement.as_ref().map(|statement| statement.get_lineage());
    let generation = record.key_epoch.root_generation;
    let (severity, problem) = match confirmed.map(|root| judge_key(record.get_lineage(), root)) {
        Some(KeyStanding::Retired | KeyStanding::Conflicting) => {
            (Failure, "is not the one that the consortium has confirmed, so members refuse it")
        }
        _ if generation > confirmed.map_or(0, |root| root.key_epoch.root_generation) => {
            (Warning, "is not confirmed; run `realmlog consortium request-root`")
        }
        _ => return None,
    };
    let message = format!("the root of generation {generation} {problem}");
    Some(Finding::new("consortium", severity, message))
}

fn check_station(node: &Node, status: &NodeStatus) -> Finding {
    let consensus = &status.consensus;
    let voter_count = consensus.members.iter().filter(|member| member.is_voter).count();
    let (severity, message) = match consensus.health.leader {
        _ if consensus.needs_forced_recovery => (
            Failure,
            "a majority of the disks is empty or restored; recovery needs the root key".to_owned(),
        ),
        None => (
            Failure,
            "no leader is known; a majority of the nodes must run and reach each other".to_owned(),
        ),
        Some(leader) if !consensus.health.may_sign() => {
            (Warning, format!("this node is catching up with node {leader}"))
        }
        Some(_) if let Some(reason) = node.station.get_status().signing_blocked_reason => {
            (Failure, reason)
        }
        Some(_) if voter_count < 3 => {
            (Warning, format!("voter_count is {voter_count}; tolerating a failure takes 3"))
        }
        Some(leader) => (Severity::Ok, format!("node {leader} leads {voter_count} voters")),
    };
    Finding::new("station", severity, message)
}

/// Reports that a survey has found this node much slower than a sibling.
fn check_impairment(node: &Node) -> Option<Finding> {
    let condition = *node.leader_condition.lock();
    if let Some(impairment) = condition.impairment {
        let message = format!("this node {}", describe_impairment(impairment));
        return Some(Finding::new("station", Failure, message));
    }
    let handover = condition.get_recent_handover(Instant::now())?;
    let message = format!(
        "this node handed over leadership {} s ago, after finding that it {}",
        handover.time.elapsed().as_secs(),
        describe_impairment(handover.impairment)
    );
    Some(Finding::new("station", Warning, message))
}

/// Reports a station key that only some nodes have. Other organizations refuse the nodes without it.
fn check_station_key(node: &Node, status: &NodeStatus) -> Option<Finding> {
    let station = node.station.get_status();
    let (installed, published) = (station.installed_key_epoch, status.key_epoch);
    let problem = if installed < published {
        format!("this node has key epoch {installed}, but the directory has {published}")
    } else if status.is_ready && station.key_epoch.is_some_and(|committed| committed < installed) {
        format!("this node has key epoch {installed}, which the leader has not committed")
    } else {
        return None;
    };
    let message = format!("{problem}; run `realmlog station install-key`");
    Some(Finding::new("keys", Failure, message))
}

fn check_unpublished_members(status: &NodeStatus) -> impl Iterator<Item = Finding> {
    status.list_unpublished_members().map(|index| {
        let message = format!(
            "node {index} is in the Raft group, but not in the directory; run `realmlog node remove {index}`"
        );
        Finding::new("station", Failure, message)
    })
}

fn check_duplicates(status: &NodeStatus) -> impl Iterator<Item = Finding> {
    status.links.iter().filter(|link| link.is_duplicated).map(|link| {
        let message = format!(
            "two processes run as {}; stop the one that is not at its published address",
            link.peer
        );
        Finding::new("station", Failure, message)
    })
}

/// Reports a copy of this node, and each sibling that is connected from another address than its own.
fn check_processes(node: &Node, status: &NodeStatus) -> Vec<Finding> {
    let check_node = |NodeAddress { index, peer_address, .. }: &NodeAddress| {
        let message = if *index == status.node_index && node.transport.is_duplicated() {
            format!("two processes run as node {index}; stop the one that is not at {peer_address}")
        } else if node.transport.is_at_published_address(*index) == Some(false) {
            format!(
                "the process that is connected as node {index} does not answer at {peer_address}; \
                 stop it if it is a removed node or a copy, and otherwise run `realmlog node set-address`"
            )
        } else {
            return None;
        };
        Some(Finding::new("station", Failure, message))
    };
    status.nodes.iter().filter_map(check_node).collect()
}

fn check_certificate(node: &Node) -> Option<Finding> {
    let (severity, message) = match node.read_certificate_remaining_seconds() {
        Err(error) => (Failure, format!("{error:#}")),
        Ok(0) => (Failure, "the certificate in tls.certificate_file has expired".to_owned()),
        Ok(seconds) if seconds < WARNING_SECONDS => {
            let duration = format_duration(seconds);
            (Warning, format!("the certificate in tls.certificate_file expires in {duration}"))
        }
        Ok(_) => return None,
    };
    Some(Finding::new("tls", severity, message))
}

/// Reports administrators and people. Agents are left out, because many are meant to expire.
fn check_grants(node: &Node) -> Vec<Finding> {
    let describe_grant = |grant: ExpiringGrant| {
        let holder = match grant.kind {
            GrantKind::Administrator => "an administrator",
            GrantKind::Person => "a person",
            GrantKind::Agent => return None,
        };
        let duration = format_duration(grant.remaining_seconds);
        Some(format!("the last grant of {holder}, {}, expires in {duration}", grant.id))
    };
    let mut messages = node.list_expiring_grants().into_iter().filter_map(describe_grant);
    let mut listed = Vec::from_iter(messages.by_ref().take(MAX_LISTED_GRANTS));
    if let unlisted_count @ 1.. = messages.count() {
        listed.push(format!("{unlisted_count} more expire soon; run `realmlog grant list`"));
    }
    listed.into_iter().map(|message| Finding::new("grants", Warning, message)).collect()
}

fn format_duration(seconds: u64) -> String {
    format!("{}d {}h {}m", seconds / DAY_SECONDS, seconds / 3600 % 24, seconds / 60 % 60)
}

fn check_station_time(status: &NodeStatus) -> Option<Finding> {
    let jump_seconds = status.consensus.ignored_clock_jump_ms / 1000;
    let lead_ms = status.consensus.time_ms.saturating_sub(status.time_ms);
    let message = if jump_seconds > 0 {
        format!(
            "a majority's clocks jumped ahead by {jump_seconds} s, which station time ignores; \
             correct them or, if they are right, restart each node"
        )
    } else if lead_ms > MAX_CLOCK_OFFSET_MS {
        format!(
            "station time is {} s ahead of this node's clock; grants and holds expire that much early",
            lead_ms / 1000
        )
    } else {
        return None;
    };
    Some(Finding::new("clocks", Failure, message))
}

fn check_disk(node: &Node, status: &NodeStatus) -> Finding {
    let percent = status.disk_available_bytes * 100 / status.disk_size_bytes.max(1);
    let budget = node.disk.get_budget();
    let (severity, consequence) = if node.is_disk_full(status) {
        (Failure, "; writes are refused")
    } else if percent < MIN_AVAILABLE_DISK_PERCENT || budget.get_level() >= BudgetLevel::Warning {
        (Warning, "; add space or an archive soon")
    } else {
        (Severity::Ok, "")
    };
    let available_mib = status.disk_available_bytes >> 20;
    let (used_mib, budget_mib) = (budget.get_used_bytes() >> 20, budget.get_limit_bytes() >> 20);
    let standby = match budget.compute_standby_offset(WriteClass::Content) >> 20 {
        0 => String::new(),
        standby_mib => format!(" and keeps {standby_mib} MiB as standby room"),
    };
    let message = format!(
        "{available_mib} MiB ({percent}%) is available, and the node uses {used_mib} of its {budget_mib} MiB{standby}{consequence}"
    );
    Finding::new("disk", severity, message)
}

/// Reports the last scrub, if one has finished.
fn check_files(node: &Node) -> Option<Finding> {
    let status = node.scrubber.get_status();
    let (severity, message) = if status.errors.is_empty() {
        (Severity::Ok, "the last scrub found no damage".to_owned())
    } else {
        (Failure, format!("{}; see \"Scrub\" in storage.md", status.errors.join("; ")))
    };
    (status.finished_count > 0).then(|| Finding::new("files", severity, message))
}

fn check_preserved_files(node: &Node) -> Option<Finding> {
    let directory = realmlog_consensus::get_preserved_directory(&node.config.raft_directory());
    std::fs::read_dir(&directory).ok()?.next()?.ok()?;
    let message = format!(
        "{} holds files that a recovery replaced and that no other node is known to hold; \
         move or delete them once nothing is missing",
        directory.display()
    );
    Some(Finding::new("files", Warning, message))
}

fn check_realms(node: &Node) -> Vec<Finding> {
    let FederationStatus {
        realms: mut statuses,
        refused_histories,
        realms_with_diverged_members,
        ..
    } = node.federation.get_status();
    let stalls = node.stalls.list_stalls();
    statuses.retain(|status| !stalls.contains_key(&status.realm));
    let stalled = stalls.into_iter().map(|(realm, stall)| {
        let severity = if stall.is_local { Failure } else { Warning };
        Finding::new("realms", severity, format!("{realm} is stalled: {}", stall.cause))
    });
    let others = statuses.into_iter().map(|status| {
        let severity = match status.condition {
            RealmCondition::CatchingUp { .. } | RealmCondition::RefusedByPolicy { .. } => Warning,
            _ => Failure,
        };
        Finding::new("realms", severity, format!("{} {}", status.realm, status.condition))
    });
    let refused = refused_histories.into_iter().map(|RefusedHistory { realm, source, reason }| {
        let name = node.get_organization_name(&source);
        Finding::new("realms", Warning, format!("{realm} refuses the history of {name}: {reason}"))
    });
    let mut forked_realms =
        [realms_with_diverged_members, node.station.list_forked_realms()].concat();
    forked_realms.sort_unstable();
    forked_realms.dedup();
    let forked = forked_realms.into_iter().map(|realm| {
        let message = format!("{realm} has forked: a member has diverged from its station, and needs a successor realm");
        Finding::new("realms", Warning, message)
    });
    let mut findings: Vec<_> = stalled.chain(others).chain(refused).chain(forked).collect();
    if findings.is_empty() {
        let message = "no realm is stopped, stalled or known to be behind";
        findings.push(Finding::new("realms", Severity::Ok, message));
    }
    findings
}

/// Returns whether the directory lists other members, and none of their nodes accepts a connection.
pub(super) async fn probe_isolation(State(node): NodeState) -> Json<bool> {
    if node.transport.list_sessions().iter().any(|session| !session.is_own_organization()) {
        return Json(false);
    }
    let mut peers = list_peers(&node);
    peers.retain(|peer| peer.organization != node.transport.local_node().organization);
    let connect = |&peer| node.transport.connect(Link::Bulk(peer), PROBE_TIMEOUT);
    let probes = stream::iter(Vec::from_iter(peers.iter().map(connect)));
    let search = probes.buffer_unordered(MAX_ISOLATION_PROBES).any(|result| ready(result.is_ok()));
    Json(!peers.is_empty() && timeout(2 * PROBE_TIMEOUT, search).await != Ok(true))
}

fn list_peers(node: &Node) -> Vec<NodeId> {
    let directory = node.transport.directory();
    let records = directory.list_organizations();
    let nodes = records.iter().flat_map(|record| directory.list_nodes(&record.id));
    nodes.filter(|&peer| peer != node.transport.local_node()).collect()
}

/// Reports that other members cannot connect to this node's published address.
async fn check_peer_port(node: &Node) -> Option<Finding> {
    let transport = &node.transport;
    let reason = timeout(PORT_CHECK_TIMEOUT, transport.check_reachability()).await.ok()??.err()?;
    let address = transport.directory().get_address(transport.local_node())?.peer_address;
    let message = format!(
        "other members cannot connect to this node at {address} ({reason}), so it works only with \
         members that it can dial; open the port in the firewall, or run `realmlog node set-address`"
    );
    Some(Finding::new("peers", Warning, message))
}

/// Reports each member that shares a realm with an outbound-only gateway, which cannot dial it.
fn check_unlinked_members(node: &Node) -> impl Iterator<Item = Finding> {
    node.transport.list_links().into_iter().filter_map(|status| {
        let Link::Organization(organization) = status.link else { return None };
        let error = status.last_error.filter(|error| error.ends_with(BOTH_UNREACHABLE_MESSAGE))?;
        let name = node.get_organization_name(&organization);
        Some(Finding::new("peers", Failure, format!("{name} accepts no connection: {error}")))
    })
}

/// Connects to every node of the directory and compares its clock with this node's.
async fn check_peers(node: &Node) -> Vec<Finding> {
    let (peers, local_node) = (list_peers(node), node.transport.local_node());
    let probes: Vec<_> = peers.iter().map(|&peer| measure_clock_offset(node, peer)).collect();
    let offsets: Vec<_> = stream::iter(probes).buffered(MAX_CONCURRENT_PROBES).collect().await;

    let is_foreign = |(peer, _): &(&NodeId, _)| peer.organization != local_node.organization;
    let foreign_offsets = peers.iter().zip(&offsets).filter(is_foreign).map(|(_, offset)| offset);
    let mut findings = Vec::from_iter(check_withdrawal_refusals(foreign_offsets));
    let has_foreign_session =
        node.transport.list_sessions().iter().any(|session| !session.is_own_organization());
    let is_isolated = peers.iter().any(|peer| peer.organization != local_node.organization)
        && !has_foreign_session;
    if is_isolated && findings.is_empty() {
        let message = "this node cannot connect to any other member, and none is connected to it; \
            of two members, at least one must accept connections on its peer port";
        findings.push(Finding::new("peers", Warning, message));
    }
    for (peer, offset) in peers.iter().zip(&offsets) {
        let name =
            format!("node {} of {}", peer.index, node.get_organization_name(&peer.organization));
        let severity = if peer.organization == local_node.organization { Failure } else { Warning };
        match offset {
            Err(_) if node.transport.needs_upgrade(*peer) => {
                findings.push(Finding::new("peers", severity, format!("{name} {UPGRADE_MESSAGE}")));
            }
            Err(error) => findings.push(Finding::new(
                "peers",
                severity,
                format!("{name} is unreachable: {error}"),
            )),
            Ok(offset_ms) if *offset_ms > MAX_CLOCK_OFFSET_MS => {
                let message = format!(
                    "the clock of {name} differs from this node's by at least {offset_ms} ms"
                );
                findings.push(Finding::new("clocks", severity, message));
            }
            Ok(_) => {}
        }
    }
    for (subject, message) in [
        ("peers", format!("all {} other nodes answer", peers.len())),
        (
            "clocks",
            format!("no reachable node's clock differs by more than {MAX_CLOCK_OFFSET_MS} ms"),
        ),
    ] {
        if findings.iter().all(|finding| finding.subject != subject) {
            findings.push(Finding::new(subject, Severity::Ok, message));
        }
    }
    findings
}

/// A withdrawn organization learns of that only from refusals. They are unsigned, so they count only
/// if none of `probe_results`, those of other organizations' nodes, is a success.
fn check_withdrawal_refusals<'a>(
    probe_results: impl Iterator<Item = &'a anyhow::Result<u64>>,
) -> Option<Finding> {
    let errors: Option<Vec<_>> = probe_results.map(|result| result.as_ref().err()).collect();
    let message = "no other member accepts a connection, and at least one reports that the consortium has withdrawn this organization";
    let is_withdrawn = errors?.iter().any(|error| error.to_string().contains(WITHDRAWAL_REASON));
    is_withdrawn.then(|| Finding::new("consortium", Failure, message))
}

/// Returns a lower bound of the difference between the clocks, in milliseconds.
async fn measure_clock_offset(node: &Node, peer: NodeId) -> anyhow::Result<u64> {
    let session = node.transport.connect(Link::Bulk(peer), PROBE_TIMEOUT).await?;
    let (sent_at, local_time_ms) = (Instant::now(), node.clock.get_time_ms());
    let remote_time_ms: u64 = decode(&session.call(CLOCK_CHANNEL, &[], PROBE_TIMEOUT).await?)?;
    let uncertainty_ms = sent_at.elapsed().as_millis() as u64 / 2;
    Ok(remote_time_ms.abs_diff(local_time_ms + uncertainty_ms).saturating_sub(uncertainty_ms))
}
