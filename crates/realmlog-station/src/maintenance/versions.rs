//! Enables a `rules_version` or a proposal format once every replica runs a build that supports it.

use std::sync::Arc;

use bytes::Bytes;
use realmlog_protocol::{Rejection, decode, encode, reject, require};
use realmlog_transport::{Channel, Frame, Link, Priority, Session};

use crate::machine::{Command, ProposalFormat};
use crate::node::Node;

/// A sibling answers an empty request with its highest `rules_version`, and any other with its
/// newest proposal format. Version 0.1.0 gives the first answer to both.
const VERSION_CHANNEL: Channel = Channel::new(20, Priority::Normal);

pub(super) fn register_version_handler(node: &Node) {
    let max_rules_version = node.config.max_rules_version;
    let handle_frames = move |_: &Session, frames: Vec<Frame>| {
        for Frame { payload, responder } in frames {
            let Some(responder) = responder else { continue };
            responder.respond(&match payload.is_empty() {
                true => encode(&max_rules_version),
                false => encode(&ProposalFormat::Compact),
            });
        }
    };
    node.transport.register_internal(VERSION_CHANNEL, Arc::new(handle_frames));
}

/// Returns the answer of every other member of the station to `request`.
async fn query_siblings(node: &Node, request: &[u8]) -> Result<Vec<Bytes>, Rejection> {
    let (status, mut responses) = (node.consensus.get_status(), Vec::new());
    let indexes = status.members.iter().map(|member| member.node_index);
    for index in indexes.filter(|index| *index != status.node_index) {
        let timeout = node.config.request_timeout;
        let response = node.transport.call(Link::Sibling(index), VERSION_CHANNEL, request, timeout);
        responses.push(response.await.map_err(|error| {
            reject!(StationUnavailable, "node {index} did not report its versions: {error}")
        })?);
    }
    Ok(responses)
}

pub(super) async fn enable_compact_proposals(node: Arc<Node>) -> Result<(), Rejection> {
    if !node.is_leader() || node.shared_state.get_proposal_format() == ProposalFormat::Compact {
        return Ok(());
    }
    let expected = encode(&ProposalFormat::Compact);
    require!(
        query_siblings(&node, &expected).await?.iter().all(|response| *response == expected),
        UpgradeRequired,
        "a replica reads only proposal format 1, so format 2 stays disabled"
    );
    node.shared_state.enable_compact_proposals();
    Ok(())
}

pub(super) async fn enable_common_version(node: Arc<Node>) -> Result<(), Rejection> {
    let (own_version, enabled_version) =
        (node.config.max_rules_version, node.read_state().rules_version);
    if !node.is_leader() || own_version <= enabled_version {
        return Ok(());
    }
    let mut common_version = own_version;
    for response in query_siblings(&node, &[]).await? {
        common_version = common_version.min(decode(&response)?);
    }
    if common_version > enabled_version {
        node.replicate_command(
            Command::EnableRulesVersion(common_version),
            realmlog_consensus::Priority::Normal,
        )
        .await?;
    }
    require!(
        common_version == own_version,
        UpgradeRequired,
        "a replica supports only rules_version {common_version}, so {own_version} stays disabled"
    );
    Ok(())
}
