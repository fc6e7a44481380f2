//! The operator's commands that set up an organization, its nodes and its consortium.

pub mod consortium;
pub mod doctor;
pub mod init;
pub mod node;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use realmlog_server::config::NodeConfig;
use realmlog_server::operator::OperatorClient;
use realmlog_server::provisioning::ListenAddresses;
use realmlog_transport::{NodeAddress, NodeIndex};

/// Selects a node on this machine.
#[derive(Args)]
pub struct ConfigArgument {
    /// The node's configuration file, or the directory that holds node.toml
    #[arg(
        long,
        value_name = "PATH",
        env = "REALMLOG_CONFIG",
        hide_env_values = true,
        default_value = "/var/lib/realmlog"
    )]
    pub config: PathBuf,
}

impl ConfigArgument {
    pub fn load(&self) -> Result<NodeConfig> {
        NodeConfig::load(&self.config)
    }

    pub fn connect(&self) -> Result<OperatorClient> {
        OperatorClient::from_config(&self.load()?)
    }
}

/// Where a new node keeps its files and how others reach it.
#[derive(Args)]
pub struct NewNodeArguments {
    /// Receives the node's configuration, keys and data
    #[arg(long, value_name = "DIRECTORY")]
    node_directory: PathBuf,
    /// The DNS name or IP address at which other nodes and clients reach this node
    #[arg(long, value_parser = parse_host)]
    host: String,
    /// The TCP port for other nodes
    #[arg(long, default_value_t = 7401, value_parser = clap::value_parser!(u16).range(1..))]
    peer_port: u16,
    /// The TCP port for clients and operators
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    client_port: u16,
}

impl NewNodeArguments {
    /// Listens on loopback for a loopback host, else on all interfaces, which also works behind NAT.
    fn select_listen_addresses(&self) -> Result<ListenAddresses> {
        ensure!(
            self.peer_port != self.client_port,
            "--peer-port and --client-port are both {}",
            self.peer_port
        );
        let ip: IpAddr = match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        Ok(ListenAddresses {
            peer: (ip, self.peer_port).into(),
            client: (ip, self.client_port).into(),
        })
    }

    fn build_address(&self, index: NodeIndex) -> Result<NodeAddress> {
        let host =
            if self.host.contains(':') { format!("[{}]", self.host) } else { self.host.clone() };
        let is_loopback = self.select_listen_addresses()?.client.ip().is_loopback();
        let scheme = if is_loopback { "http" } else { "https" };
        Ok(NodeAddress {
            index,
            peer_address: format!("{host}:{}", self.peer_port),
            client_url: format!("{scheme}://{host}:{}", self.client_port),
        })
    }
}

fn parse_host(text: &str) -> Result<String> {
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    let is_valid =
        text.parse::<IpAddr>().map_or(text.split('.').all(is_label), |ip| !ip.is_unspecified());
    ensure!(is_valid, "expected a DNS name or a reachable IP address, without a scheme or port");
    Ok(text.to_ascii_lowercase())
}
