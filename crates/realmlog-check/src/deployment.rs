//! The organizations of a run, on this machine or on a list of hosts.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use realmlog_testkit::{FederationOptions, ListenAddresses, LocalFederation, OrganizationSpec};

use crate::archives::{create_archive, format_archive_table};
use crate::history::{SECOND, Time};
use crate::simulation::configure_network;

/// These have three or five nodes and take every kind of fault. Any further one has one node.
pub const CORE_ORGANIZATION_COUNT: usize = 3;
/// The limit of every wait for something that must happen: twice the promised catch-up time.
pub const LIVENESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Makes checkpoints, log truncation and snapshot transfers happen within a short run.
const FREQUENT_CHECKPOINTS: &str =
    "checkpoint_log_bytes = 262144\ncheckpoint_interval_seconds = 2\n";
const RETENTION: Time = 3 * SECOND;
/// Makes a realm of a few organizations use relays.
const EARLY_RELAYS: &str =
    "[federation.relay]\nmin_organization_count = 5\nmin_deliveries_per_second = 20\n";

/// How much a run contains.
#[derive(Clone, Copy)]
pub struct RunSize {
    pub organization_count: usize,
    /// Scales the rate of every kind of operation.
    pub load_factor: f64,
    /// Whether each realm starts with more bytes than one page of history holds.
    pub has_large_history: bool,
    pub has_lying_member: bool,
}

impl RunSize {
    pub const REAL_PROCESSES: Self = Self {
        organization_count: CORE_ORGANIZATION_COUNT,
        load_factor: 1.0,
        has_large_history: true,
        has_lying_member: false,
    };
}

/// The `[storage]` settings of a run.
pub struct StorageSettings {
    pub has_frequent_checkpoints: bool,
    /// Per core organization, its `message_retention`.
    pub retentions: [Option<Time>; CORE_ORGANIZATION_COUNT],
    /// The organizations with a lower index have an archive.
    pub archive_count: usize,
    pub disk_budget_bytes: Option<u64>,
}

impl StorageSettings {
    pub const SEPARATE_HOSTS: Self = Self {
        has_frequent_checkpoints: true,
        retentions: [None; CORE_ORGANIZATION_COUNT],
        archive_count: 0,
        disk_budget_bytes: None,
    };

    /// One pair of seeds in four keeps the default checkpoint settings. Of the others, each
    /// multiple of 5 sets a retention at one organization or at all. Of each seven seeds, two have
    /// no archive, and the others have one at the first two or four organizations. With a disk
    /// budget, every organization has one.
    pub fn new(seed: u64, disk_budget_bytes: Option<u64>) -> Self {
        let has_frequent_checkpoints = seed / 2 % 4 != 3;
        let selection = (seed / 5 % 7) as usize;
        let retentions = std::array::from_fn(|index| {
            let is_selected = selection == index || selection >= CORE_ORGANIZATION_COUNT;
            (has_frequent_checkpoints && seed.is_multiple_of(5) && is_selected).then_some(RETENTION)
        });
        let archive_count = [2, 4, 2, 0, 4, 2, 0][(seed % 7) as usize];
        let archive_count = if disk_budget_bytes.is_some() { usize::MAX } else { archive_count };
        Self { has_frequent_checkpoints, retentions, archive_count, disk_budget_bytes }
    }

    pub fn get_retention(&self, organization: usize) -> Option<Time> {
        self.retentions.get(organization).copied().flatten()
    }

    fn format_table(&self, organization: usize) -> String {
        let checkpoints = if self.has_frequent_checkpoints { FREQUENT_CHECKPOINTS } else { "" };
        let retention = self
            .get_retention(organization)
            .map(|duration| format!("message_retention = \"{}s\"\n", duration / SECOND));
        let budget =
            self.disk_budget_bytes.map(|bytes| format!("disk_budget = \"{} MiB\"\n", bytes >> 20));
        format!(
            "[storage]\nmin_local_history = \"1s\"\n{checkpoints}{}{}",
            retention.unwrap_or_default(),
            budget.unwrap_or_default()
        )
    }
}

/// Where the nodes of a run on separate machines listen.
#[derive(Args)]
pub struct HostArguments {
    /// One host per node, 9 or 11 in all. The last six form two organizations of three
    #[arg(long, value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// Node N listens on this port plus 2N and plus 2N + 1
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..65_000))]
    base_port: u16,
    /// Determines every key and operator token, so use it on a private network only
    #[arg(long)]
    key_seed: u64,
}

fn list_specs(
    organization_count: usize,
    five_node_organization: Option<usize>,
    settings: &StorageSettings,
) -> Vec<OrganizationSpec> {
    let mut specs = OrganizationSpec::list_uniform(organization_count, 3);
    specs[CORE_ORGANIZATION_COUNT..].iter_mut().for_each(|spec| spec.nodes.truncate(1));
    if let Some(index) = five_node_organization {
        specs[index].nodes.resize(5, Default::default());
    }
    for (index, spec) in specs.iter_mut().enumerate() {
        let mut config = settings.format_table(index) + EARLY_RELAYS;
        if index < settings.archive_count {
            config += &format_archive_table(&spec.name);
        }
        spec.nodes.iter_mut().for_each(|node| node.extra_config.clone_from(&config));
    }
    specs
}

fn create_options(directory: Option<PathBuf>, key_seed: Option<u64>) -> Result<FederationOptions> {
    let defaults = FederationOptions::new(std::env::current_exe()?);
    Ok(FederationOptions { directory, seed: key_seed, ready_timeout: LIVENESS_TIMEOUT, ..defaults })
}

/// Starts all nodes here. An odd `seed` gives one station five nodes.
pub async fn start_local_federation(
    seed: u64,
    size: RunSize,
    settings: &StorageSettings,
    has_debug_log: bool,
    directory: Option<PathBuf>,
) -> Result<LocalFederation> {
    let five_node_organization =
        (seed % 2 == 1).then_some((seed % CORE_ORGANIZATION_COUNT as u64) as usize);
    let mut specs = list_specs(size.organization_count, five_node_organization, settings);
    for node in specs.iter_mut().flat_map(|spec| &mut spec.nodes).filter(|_| has_debug_log) {
        node.extra_config += "[log]\nlevel = \"debug\"\n";
    }
    let federation = LocalFederation::provision(create_options(directory, None)?, specs)?;
    for organization in federation.list_organizations().iter().take(settings.archive_count) {
        create_archive(organization)?;
    }
    if realmlog_simulator::is_active() {
        configure_network(&federation);
    }
    federation.start_organizations(0..size.organization_count).await?;
    Ok(federation)
}

impl HostArguments {
    /// Describes the federation. With `local_node`, writes that node's files into the directory.
    pub fn provision_federation(
        &self,
        local_node: Option<(usize, PathBuf)>,
    ) -> Result<LocalFederation> {
        let (host_count, (local_index, directory)) = (self.hosts.len(), local_node.unzip());
        ensure!([9, 11].contains(&host_count), "--hosts has {host_count} items, expected 9 or 11");
        ensure!(local_index < Some(host_count), "--node-index must be below {host_count}");
        let mut specs = list_specs(
            CORE_ORGANIZATION_COUNT,
            (host_count == 11).then_some(0),
            &StorageSettings::SEPARATE_HOSTS,
        );
        for (index, node) in specs.iter_mut().flat_map(|spec| &mut spec.nodes).enumerate() {
            let (host, port) = (self.hosts[index].as_str(), self.base_port + 2 * index as u16);
            let peer =
                (host, port).to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
            let peer = peer.with_context(|| format!("cannot resolve host {host:?}"))?;
            node.addresses =
                Some(ListenAddresses { peer, client: SocketAddr::new(peer.ip(), port + 1) });
            node.is_local = local_index == Some(index);
        }
        LocalFederation::provision(create_options(directory, Some(self.key_seed))?, specs)
    }
}

/// Lists the files below `directory` in order of path. An unreadable directory counts as empty.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let expand = |path: PathBuf| if path.is_dir() { list_files(&path) } else { vec![path] };
    let mut paths: Vec<_> = entries.flat_map(|entry| expand(entry.path())).collect();
    paths.sort();
    paths
}
