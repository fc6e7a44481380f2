//! What a caller chooses about a federation, its organizations and their nodes.

use std::path::PathBuf;
use std::time::Duration;

use realmlog_server::provisioning::ListenAddresses;

const FIRST_NAMES: [&str; 6] = ["alpha", "beta", "gamma", "delta", "epsilon", "zeta"];

/// The settings that all nodes of a federation share.
#[derive(Clone, Debug)]
pub struct FederationOptions {
    /// The `realmlog` executable.
    pub binary: PathBuf,
    /// Holds the nodes' files and is kept. The default is a temporary directory that is removed.
    pub directory: Option<PathBuf>,
    /// Determines every key and token, so that several hosts can provision one federation without
    /// talking to each other. Anyone who knows it has those keys. The default is random keys.
    pub seed: Option<u64>,
    /// Whether nodes accept injected faults.
    pub fault_injection: bool,
    /// Whether nodes keep running after the federation is dropped and this process ends.
    pub is_detached: bool,
    /// How long a node may take to become ready, or an organization to elect a leader.
    pub ready_timeout: Duration,
}

impl FederationOptions {
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            directory: None,
            seed: None,
            fault_injection: true,
            is_detached: false,
            ready_timeout: Duration::from_secs(120),
        }
    }
}

/// One organization to provision.
#[derive(Clone, Debug)]
pub struct OrganizationSpec {
    /// Its name in the consortium directory.
    pub name: String,
    pub nodes: Vec<NodeSpec>,
}

impl OrganizationSpec {
    pub fn new(name: impl Into<String>, node_count: usize) -> Self {
        Self { name: name.into(), nodes: vec![NodeSpec::default(); node_count] }
    }

    /// Lists organizations named `alpha` to `zeta`, then `org-7` and so on.
    pub fn list_uniform(organization_count: usize, node_count: usize) -> Vec<Self> {
        let get_name = |index: usize| {
            FIRST_NAMES.get(index).map_or_else(|| format!("org-{}", index + 1), |&name| name.into())
        };
        (0..organization_count).map(|index| Self::new(get_name(index), node_count)).collect()
    }
}

/// One node to provision.
#[derive(Clone, Debug)]
pub struct NodeSpec {
    /// The default is free loopback ports. Clients use TLS on any other address.
    pub addresses: Option<ListenAddresses>,
    /// False for a node that another host runs, or that the caller mocks: it is in the directory,
    /// but has no files or process here.
    pub is_local: bool,
    /// The CPUs that the process may run on. Empty means all.
    pub cpus: Vec<usize>,
    pub worker_threads: usize,
    /// TOML appended to the node's configuration file.
    pub extra_config: String,
}

impl Default for NodeSpec {
    fn default() -> Self {
        Self {
            addresses: None,
            is_local: true,
            cpus: Vec::new(),
            worker_threads: 2,
            extra_config: String::new(),
        }
    }
}
