//! `realmlog status`.

use anyhow::Result;
use realmlog_federation::FederationStatus;
use realmlog_server::operator::NodeStatus;
use serde::Deserialize;
use serde_json::json;

use super::Session;
use super::realm::format_organization;
use crate::output::{format_expiry, format_fields, shorten_id};

pub async fn print_status(session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (value, directory) = tokio::try_join!(client.get_status(), client.list_organizations())?;
    let (node, federation) =
        (NodeStatus::deserialize(&value)?, FederationStatus::deserialize(&value["federation"])?);
    let expires_at = client.credential().find_expiry();
    let mut fields = vec![
        ("organization".to_owned(), format_organization(&directory, node.organization)),
        (format!("node {}", node.node_index), describe_node(&node)),
    ];
    for link in node.links.iter().filter(|link| link.is_sibling) {
        fields.push((
            link.peer.clone(),
            if link.is_connected { "connected" } else { "disconnected" }.to_owned(),
        ));
    }
    for peer in &federation.peers {
        let state = match peer.is_connected {
            true => format!("{} commits to apply", peer.lag_commit_count),
            false => "disconnected".to_owned(),
        };
        let label = format!("peer {}", format_organization(&directory, peer.organization));
        fields.push((label, state));
    }
    for realm in &federation.realms {
        fields.push((format!("realm {}", shorten_id(realm.realm)), realm.condition.to_string()));
    }
    fields.push(("credential expires".to_owned(), format_expiry(expires_at)));
    session.output.print(
        &json!({ "credential_expires_at": expires_at, "node": value }),
        format_fields(fields),
    )
}

fn describe_node(node: &NodeStatus) -> String {
    let role = if node.is_leader { "leader" } else { "follower" };
    let readiness = if node.is_ready { "ready" } else { "not ready" };
    format!("{role}, {readiness}, version {}, answered this request", node.version)
}
