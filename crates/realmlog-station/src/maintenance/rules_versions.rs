//! Enables a `rules_version` once every replica runs a build that supports it.

use std::sync::Arc;

use realmlog_protocol::{Rejection, decode, encode, reject, require};
use realmlog_transport::{Channel, Frame, Link, Priority, Session};

use crate::machine::Command;
use crate::node::Node;

/// An empty request to a sibling, which answers with its highest version as a `u32`.
const VERSION_CHANNEL: Channel = Channel::new(20, Priority::Normal);

pub(super) fn register_version_handler(node: &Node) {
    let response = encode(&node.config.max_rules_version);
    let handle_frames = move |_: &Session, frames: Vec<Frame>| {
        frames
            .into_iter()
            .filter_map(|frame| frame.responder)
            .for_each(|responder| responder.respond(&response));
    };
    node.transport.register_internal(VERSION_CHANNEL, Arc::new(handle_frames));
}

pub(super) async fn enable_common_version(node: Arc<Node>) -> Result<(), Rejection> {
    let (own_version, enabled_version) =
        (node.config.max_rules_version, node.read_state().rules_version);
    if !node.is_leader() || own_version <= enabled_version {
        return Ok(());
    }
    let status = node.consensus.get_status();
    let mut common_version = own_version;
    for index in status
        .members
        .iter()
        .map(|member| member.node_index)
        .filter(|index| *index != status.node_index)
    {
        let response = node
            .transport
            .call(Link::Sibling(index), VERSION_CHANNEL, &[], node.config.request_timeout)
            .await;
        let response = response.map_err(|error| {
            reject!(StationUnavailable, "node {index} did not report its rules_version: {error}")
        })?;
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
