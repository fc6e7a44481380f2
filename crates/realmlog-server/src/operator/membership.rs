//! The routes by which an organization joins its consortium, and nodes join or leave it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::http::uri::{Authority, Uri};
use axum::{Extension, Json};
use realmlog_core::is_bug_planted;
use realmlog_crypto::sha256;
use realmlog_protocol::{Hash, Rejection, reject, require};
use realmlog_transport::{Link, NodeAddress, NodeIndex};
use tokio::sync::Mutex;

use super::client::load_built_in_authority;
use super::routes::{NodeState, RouteResult, hash_bearer_token};
use super::{InvitationRequest, JoinRequest, JoinResponse, JoinToken, MemberView};
use crate::identity::DirectoryFile;
use crate::node::Node;
use crate::stored_directory::save_directory;

const INVITATION_LIFETIME: Duration = Duration::from_secs(3600);
const MAX_INVITATIONS: usize = 64;
/// How long a node without a replica waits for its siblings to report a running station.
const STATION_DISCOVERY_TIMEOUT: Duration = Duration::from_secs(3);
const STATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Unredeemed invitations. A restart voids them.
pub(super) struct Invitations {
    by_secret_hash: Mutex<HashMap<Hash, (InvitationRequest, Instant)>>,
    /// The hash of the operator token that can create them.
    operator_token_hash: Hash,
}

impl Invitations {
    pub fn new(operator_token: &str) -> Self {
        let operator_token_hash = sha256(operator_token.as_bytes());
        Self { by_secret_hash: Mutex::default(), operator_token_hash }
    }
}

pub(super) async fn list_members(State(node): NodeState) -> Json<Vec<MemberView>> {
    let records = node.transport.directory().list_records();
    let mut members: Vec<_> = records
        .iter()
        .map(|record| MemberView {
            id: record.id,
            name: record.name.clone(),
            is_withdrawn: record.is_withdrawn(),
            key_epoch: record.key_epoch,
            nodes: record.nodes.clone(),
        })
        .collect();
    members.sort_by(|left, right| left.name.cmp(&right.name));
    Json(members)
}

pub(super) async fn import_directory(
    State(node): NodeState,
    Json(file): Json<DirectoryFile>,
) -> RouteResult<Vec<MemberView>> {
    let directory = node.transport.directory();
    require!(
        file.consortium_key == directory.consortium_key(),
        InvalidRequest,
        "the file's consortium_key is not the one that `realmlog init` pinned"
    );
    file.find_entry(node.transport.local_node().organization)
        .map_err(|error| reject!(InvalidRequest, "{error}"))?;
    for statement in file.roots {
        let result = directory.insert_confirmed_root(statement);
        result.map_err(|error| reject!(InvalidRequest, "{error}"))?;
    }
    for entry in file.entries {
        directory.insert_entry(entry).map_err(|error| reject!(InvalidRequest, "{error}"))?;
    }
    store_directory(&node).await?;
    Ok(list_members(State(node)).await)
}

pub(super) async fn create_invitation(
    State(node): NodeState,
    Extension(invitations): Extension<Arc<Invitations>>,
    Json(request): Json<InvitationRequest>,
) -> RouteResult<JoinToken> {
    select_index(&node, request)?;
    let address = node.transport.directory().get_address(node.transport.local_node());
    let token = JoinToken {
        url: address
            .ok_or_else(|| reject!(InvalidRequest, "this node was removed from its organization"))?
            .client_url,
        ca_certificate_pem: load_built_in_authority(&node.config)?.unwrap_or_default(),
        secret: hex::encode(rand::random::<[u8; 32]>()),
    };
    let mut invitations = invitations.by_secret_hash.lock().await;
    invitations.retain(|_, (_, created_at)| created_at.elapsed() < INVITATION_LIFETIME);
    require!(
        invitations.len() < MAX_INVITATIONS,
        Overloaded,
        "{MAX_INVITATIONS} join tokens are unused"
    );
    invitations.insert(sha256(token.secret.as_bytes()), (request, Instant::now()));
    Ok(Json(token))
}

pub(super) async fn redeem_invitation(
    State(node): NodeState,
    Extension(invitations): Extension<Arc<Invitations>>,
    headers: HeaderMap,
    Json(JoinRequest { peer_address, client_url }): Json<JoinRequest>,
) -> RouteResult<JoinResponse> {
    let Invitations { by_secret_hash, operator_token_hash } = &*invitations;
    // Holding the lock to the end keeps two joins from taking one index.
    let mut invitations = by_secret_hash.lock().await;
    let token_hash = hash_bearer_token(&headers).unwrap_or(Hash::ZERO);
    let invitation = invitations
        .get(&token_hash)
        .filter(|(_, created_at)| created_at.elapsed() < INVITATION_LIFETIME);
    let (request, _) = invitation
        .ok_or_else(|| reject!(Unauthenticated, "the join token is unknown, used or expired"))?;

    let node_index = select_index(&node, *request)?;
    let secrets = node.config.identity().load_secrets()?;
    // The holder of the replaced token must not receive the new one.
    require!(
        sha256(secrets.operator_token.as_bytes()) == *operator_token_hash,
        Unauthenticated,
        "the inviting node's operator.token has changed; restart that node and repeat `realmlog node invite`"
    );
    let archive = node.config.archive.as_ref().map(|config| config.export_setup()).transpose()?;
    let address = NodeAddress { index: node_index, peer_address, client_url };
    check_address(&node, &address)?;
    // A replacement needs no majority, unless this node's directory still lists a removed node.
    let status = node.station.get_consensus().get_status();
    if request.replaced_index.is_none()
        || !(status.members.is_empty() || status.has_member(node_index))
    {
        let result = node.station.get_consensus().add_node(node_index).await;
        result.map_err(|error| {
            reject!(StationUnavailable, "cannot add node {node_index}: {error}")
        })?;
    }
    publish_address(&node, address).await?;
    invitations.remove(&token_hash);
    let directory = node.export_directory();
    let message_retention = crate::retention::read_latest_period(&node)
        .map(|period| crate::config::Period(period).to_string());
    Ok(Json(JoinResponse { node_index, secrets, directory, archive, message_retention }))
}

pub(super) async fn set_address(
    State(node): NodeState,
    Json(address): Json<NodeAddress>,
) -> RouteResult<()> {
    check_node_exists(&node, address.index)?;
    check_address(&node, &address)?;
    Ok(Json(publish_address(&node, address).await?))
}

pub(super) async fn remove_node(
    State(node): NodeState,
    Path(index): Path<NodeIndex>,
) -> RouteResult<()> {
    require!(
        index != node.config.node_index,
        InvalidRequest,
        "node {index} cannot remove itself; use another node"
    );
    let consensus = node.station.get_consensus();
    let status = consensus.get_status();
    if !status.has_member(index) {
        check_node_exists(&node, index)?;
    }
    // A node that has lost its replica removes an absent node only from the directory, from which a
    // recovery takes its voters. A node that is merely starting lists no members either.
    let is_directory_only = status.members.is_empty()
        && (is_bug_planted("remove_node_while_starting")
            || (status.recovery_reason.is_some()
                && !wait_for_running_station(&node).await
                && node.transport.get_session(Link::Sibling(index)).is_none()));
    node.station.prepare_node_removal();
    if !is_directory_only {
        let result = consensus.remove_node(index).await;
        result
            .map_err(|error| reject!(StationUnavailable, "cannot remove node {index}: {error}"))?;
    }
    tracing::info!(node_index = index, "removed a node");
    let result = replace_address(&node, index, None).await;
    let published_epoch = node.transport.directory().get_own_organization().key_epoch;
    require!(
        result.is_ok()
            || is_directory_only
            || published_epoch <= node.station.get_status().installed_key_epoch,
        InvalidRequest,
        "node {index} has left the Raft group, but this node cannot change the directory without key epoch {published_epoch}; \
         run `realmlog station install-key`, which also completes the removal"
    );
    Ok(Json(result?))
}

/// Returns whether a leader, or a majority that can elect one, is known within the timeout.
async fn wait_for_running_station(node: &Node) -> bool {
    let poll_status = async {
        loop {
            let status = node.station.get_consensus().get_status();
            if status.health.leader.is_some() || status.is_election_pending {
                return;
            }
            tokio::time::sleep(STATION_POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(STATION_DISCOVERY_TIMEOUT, poll_status).await.is_ok()
}

fn select_index(node: &Node, request: InvitationRequest) -> Result<NodeIndex, Rejection> {
    let Some(index) = request.replaced_index else {
        let record = node.transport.directory().get_own_organization();
        let members = node.station.get_consensus().get_status().members;
        let published = record.nodes.iter().map(|address| address.index);
        let last = published.chain(members.iter().map(|member| member.node_index)).max();
        return Ok(last.map_or(0, |last| last.saturating_add(1)));
    };
    check_node_exists(node, index)?;
    let is_running = index == node.config.node_index
        || node.transport.get_session(Link::Sibling(index)).is_some();
    require!(!is_running, InvalidRequest, "node {index} is running; stop it before replacing it");
    Ok(index)
}

fn check_node_exists(node: &Node, index: NodeIndex) -> Result<(), Rejection> {
    let record = node.transport.directory().get_own_organization();
    let indexes: Vec<_> = record.nodes.iter().map(|address| address.index).collect();
    require!(
        indexes.contains(&index),
        NotFound,
        "there is no node {index}; the nodes are {indexes:?}"
    );
    Ok(())
}

fn list_other_nodes(node: &Node, index: NodeIndex) -> Vec<NodeAddress> {
    let record = node.transport.directory().get_own_organization();
    record.nodes.iter().filter(|address| address.index != index).cloned().collect()
}

fn check_address(node: &Node, address: &NodeAddress) -> Result<(), Rejection> {
    let NodeAddress { index, peer_address, client_url } = address;
    let has_port =
        peer_address.parse::<Authority>().is_ok_and(|authority| authority.port().is_some());
    require!(has_port, InvalidRequest, "peer_address {peer_address:?} is not HOST:PORT");
    let is_url = client_url
        .parse::<Uri>()
        .is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")));
    require!(is_url, InvalidRequest, "client_url {client_url:?} is not an http or https URL");
    for other in list_other_nodes(node, *index) {
        require!(
            other.peer_address != *peer_address,
            InvalidRequest,
            "node {} already has peer_address {peer_address}",
            other.index
        );
    }
    Ok(())
}

async fn store_directory(node: &Arc<Node>) -> Result<(), Rejection> {
    save_directory(node).await.map_err(|error| reject!(StorageUnavailable, "{error:#}"))
}

async fn publish_address(node: &Arc<Node>, address: NodeAddress) -> Result<(), Rejection> {
    let NodeAddress { index, peer_address, client_url } = &address;
    tracing::info!(node_index = index, peer_address, client_url, "publishing a node's addresses");
    replace_address(node, *index, Some(address)).await
}

/// Sets or removes the address of node `index`. The latest whole list wins, so this node first takes
/// its siblings' changes, and returns only once it has offered them its own and stored it.
async fn replace_address(
    node: &Arc<Node>,
    index: NodeIndex,
    address: Option<NodeAddress>,
) -> Result<(), Rejection> {
    node.transport.reconcile_with_siblings().await;
    let mut nodes = list_other_nodes(node, index);
    nodes.extend(address);
    node.transport.publish_addresses(nodes).map_err(|error| reject!(InvalidRequest, "{error}"))?;
    node.transport.reconcile_with_siblings().await;
    store_directory(node).await
}
