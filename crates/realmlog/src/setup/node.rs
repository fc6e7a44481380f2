//! `realmlog node`: adds, replaces, removes and inspects the nodes of an organization.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Subcommand;
use realmlog_client::files::{create_directories, write_private_file};
use realmlog_server::operator::{
    ArchiveSetup, InvitationRequest, JoinRequest, JoinResponse, JoinToken, NodeStatus,
    OperatorClient, derive_metrics_token,
};
use realmlog_server::provisioning::{
    NodeSetup, begin_move, check_directory_is_unused, finish_move,
};
use realmlog_testkit::retry_until_ok;
use realmlog_transport::{NodeAddress, NodeIndex};
use serde_json::json;

use super::{ConfigArgument, NewNodeArguments};
use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    /// Show a node's role and its station's members
    Status {
        /// First wait up to this many seconds until the node is a voter in contact with a leader
        #[arg(long, value_name = "SECONDS")]
        wait: Option<u64>,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Print a token with which one new node can join within an hour
    Invite {
        /// Give the new node the index of this stopped node
        #[arg(long, value_name = "INDEX")]
        replace: Option<NodeIndex>,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Redeem a join token and write the new node's directory
    Join {
        /// The output of `realmlog node invite`
        #[arg(long, env = "REALMLOG_JOIN_TOKEN", hide_env_values = true)]
        token: String,
        #[command(flatten)]
        node: NewNodeArguments,
    },
    /// Remove another node from the station and the directory
    Remove {
        index: NodeIndex,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Publish new addresses of a node to the whole consortium
    SetAddress {
        index: NodeIndex,
        /// Where other nodes reach it
        #[arg(long, value_name = "HOST:PORT")]
        peer_address: String,
        /// Where clients reach it
        #[arg(long, value_name = "URL")]
        client_url: String,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Seal the data of this stopped node, so that a copy of it can run on another disk
    BeginMove(ConfigArgument),
    /// Unseal the copy that is to run, or the original to cancel the move
    FinishMove {
        /// The output of `realmlog node begin-move`
        code: String,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Print the bearer token that can read /metrics and nothing else
    MetricsToken(ConfigArgument),
}

pub async fn run(command: Command, json: bool) -> Result<()> {
    match command {
        Command::Status { wait, config } => {
            let operator = config.connect()?;
            let status = match wait {
                Some(seconds) => wait_until_ready(&operator, Duration::from_secs(seconds)).await?,
                None => operator.get_status().await?,
            };
            Output { json }.print(&status, format_status(&status))
        }
        Command::Invite { replace, config } => {
            let request = InvitationRequest { replaced_index: replace };
            let token: JoinToken =
                config.connect()?.post("/operator/invitations", &request).await?;
            Output { json }.print(&json!({ "token": token.to_string() }), &token)
        }
        Command::Join { token, node } => join_organization(token.parse()?, &node, json).await,
        Command::Remove { index, config } => {
            let operator = config.connect()?;
            operator.post::<()>(&format!("/operator/nodes/{index}/removal"), &()).await?;
            let consensus = operator.get_status().await?.consensus;
            let scope = match consensus.members.is_empty() && consensus.health.leader.is_none() {
                true => " from the directory only, for `station recover`",
                false => "",
            };
            let text = format!(
                "Removed node {index}{scope}. Stop it and erase its directory, which holds the station key."
            );
            Output { json }.print(&json!({ "removed_index": index }), text)
        }
        Command::SetAddress { index, peer_address, client_url, config } => {
            let address = NodeAddress { index, peer_address, client_url };
            config.connect()?.post::<()>("/operator/nodes", &address).await?;
            Output { json }.print(&address, format!("Published the addresses of node {index}."))
        }
        Command::BeginMove(config) => {
            let code = begin_move(&config.load()?)?;
            let text = format!(
                "Sealed the node's data. Copy its directory, then run `realmlog node finish-move {code}` on the copy."
            );
            Output { json }.print(&json!({ "code": code }), text)
        }
        Command::FinishMove { code, config: argument } => {
            let config = argument.load()?;
            finish_move(&config, &argument.config, &code)?;
            let text = "Unsealed this copy. Start the node, and erase every other copy.";
            Output { json }.print(&json!({ "data_directory": config.data_directory }), text)
        }
        Command::MetricsToken(config) => {
            let token =
                derive_metrics_token(&config.load()?.identity().load_secrets()?.operator_token);
            Output { json }.print(&json!({ "token": token }), &token)
        }
    }
}

async fn wait_until_ready(operator: &OperatorClient, timeout: Duration) -> Result<NodeStatus> {
    retry_until_ok(timeout, || async {
        let status = operator.get_status().await?;
        ensure!(status.is_ready, "the node is not ready:\n{}", format_status(&status));
        Ok(status)
    })
    .await
}

async fn join_organization(token: JoinToken, node: &NewNodeArguments, json: bool) -> Result<()> {
    // The token works once, so everything that can fail locally is tried first.
    check_directory_is_unused(&node.node_directory)?;
    create_directories(&node.node_directory, 0o777)?;
    let listen = node.select_listen_addresses()?;
    let NodeAddress { peer_address, client_url, .. } = node.build_address(0)?;

    let inviter = OperatorClient::new(&token.url, &token.secret, Some(&token.ca_certificate_pem))?;
    let JoinResponse { node_index, secrets, directory, archive, message_retention } =
        inviter.post("/join", &JoinRequest { peer_address, client_url }).await?;
    let ArchiveSetup { config_table, secret_access_key } = archive.unwrap_or_default();
    let retention_line =
        message_retention.map(|period| format!("default_message_retention = {period:?}\n"));
    let setup = NodeSetup {
        node_index,
        listen,
        secrets: &secrets,
        directory: &directory,
        initial_voters: &[],
        extra_config: &(retention_line.unwrap_or_default() + &config_table),
    };
    setup.write(&node.node_directory)?;
    if let Some(secret) = secret_access_key {
        write_private_file(
            &node.node_directory.join(ArchiveSetup::SECRET_PATH),
            secret.as_bytes(),
        )?;
    }
    let text = format!(
        "Joined as node {node_index}. Start it with `realmlog server --config {}`.",
        node.node_directory.display()
    );
    Output { json }.print(&json!({ "node_index": node_index }), text)
}

fn format_status(status: &NodeStatus) -> String {
    let consensus = &status.consensus;
    let name = status.organization_name.as_deref().unwrap_or("(not admitted)");
    let role = format!("{:?}", consensus.health.role).to_lowercase();
    let readiness = if status.is_ready { "ready" } else { "not ready" };
    let mut lines = vec![
        format!("Organization  {name} {}", status.organization),
        format!("This node     {}, {role}, {readiness}", status.node_index),
        format!("Version       {}, up for {} s", status.version, status.uptime_seconds),
        format!("Key epoch     {}", status.key_epoch),
        format!(
            "Raft log      {} of {} entries applied, term {}",
            consensus.applied_index, consensus.last_log_index, consensus.health.term
        ),
    ];
    for NodeAddress { index, peer_address, client_url } in &status.nodes {
        let membership = match consensus.members.iter().find(|member| member.node_index == *index) {
            _ if consensus.health.leader == Some(*index) => "leader",
            Some(member) if member.is_voter => "voter",
            Some(_) => "learner",
            None => "not started",
        };
        lines.push(format!("Node {index:<8} {peer_address}  {client_url}  {membership}"));
    }
    for index in status.list_unpublished_members() {
        lines.push(format!("Node {index:<8} in the Raft group, but not in the directory"));
    }
    lines.join("\n")
}
