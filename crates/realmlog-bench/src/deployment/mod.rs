//! A model's node processes on this host: placement, core limits, link conditions and faults.

pub mod cores;
pub mod cpu_time;
mod faults;
mod network;
mod resources;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use realmlog_testkit::{
    FederationOptions, ListenAddresses, LocalFederation, Node, NodeSpec, OrganizationSpec,
};

pub use resources::{NodeSnapshot, NodeUsage, ResourceMonitor, measure_directory};

use self::cores::{AVAILABLE_CPUS, CpuAssignment};
use crate::driver::OrganizationAccess;
use crate::hosts::{HostList, NodePlacement, balance_loads};
use crate::model::Model;
use crate::model::expected::{compute_organization_fractions, estimate_server_loads};
use crate::observer::NodeKey;
use crate::workload::FaultKind;

/// The cores of the single node of an organization that `server_join` adds.
const JOINING_NODE_CORES: usize = 4;

/// One host's role in a distributed run.
#[derive(Clone, Debug)]
pub struct HostRole {
    pub hosts: HostList,
    pub host_index: usize,
    /// Determines all keys and operator tokens, so that every host provisions the same federation.
    pub key_seed: u64,
    /// Whether the operator applies the faults that can be external, and the hosts observe them.
    pub has_external_faults: bool,
}

/// Where the nodes run.
#[derive(Clone, Debug, Default)]
pub struct DeploymentOptions {
    /// The `realmlog` executable. The default is the running one.
    pub binary: Option<PathBuf>,
    /// `None` runs everything on this machine.
    pub role: Option<HostRole>,
    /// Replaces the assignment that the workload's core limits give.
    pub cpus: Option<CpuAssignment>,
    /// TOML appended to every node's configuration.
    pub node_config: String,
}

/// The running nodes. Dropping it ends them and removes their data.
pub struct Deployment {
    pub model: Arc<Model>,
    pub federation: LocalFederation,
    pub monitor: Arc<ResourceMonitor>,
    pub cpus: CpuAssignment,
    pub role: Option<HostRole>,
}

impl Deployment {
    /// Provisions the model's organizations, starts this host's nodes and waits until they are ready.
    pub async fn start(model: Arc<Model>, options: DeploymentOptions) -> Result<Self> {
        let DeploymentOptions { binary, role, cpus, node_config } = options;
        let mut specs = place_organizations(&model, role.as_ref())?;
        let scale = &model.workload.scale;
        let cpus = cpus.unwrap_or_else(|| {
            let nodes = specs[..scale.organization_count].iter().flat_map(|spec| &spec.nodes);
            let node_core_limits: Vec<_> =
                nodes.filter(|node| node.is_local).map(|node| node.worker_threads).collect();
            let has_generator =
                role.as_ref().is_none_or(|role| role.hosts.hosts[role.host_index].runs_generator);
            CpuAssignment::divide(
                &AVAILABLE_CPUS,
                &node_core_limits,
                scale.server_core_limit,
                has_generator,
            )
        });
        for (index, node) in specs
            .iter_mut()
            .flat_map(|spec| &mut spec.nodes)
            .filter(|node| node.is_local)
            .enumerate()
        {
            node.cpus = cpus.node_cpus.get(index).unwrap_or(&AVAILABLE_CPUS).clone();
            node.extra_config.push_str(&node_config);
        }
        let binary = binary
            .map_or_else(std::env::current_exe, Ok)
            .context("cannot locate the realmlog executable")?;
        let options = FederationOptions {
            seed: role.as_ref().map(|role| role.key_seed),
            ..FederationOptions::new(binary)
        };
        let federation = LocalFederation::provision(options, specs)?;
        let deployment = Self {
            model,
            monitor: ResourceMonitor::start(federation.list_local_nodes()),
            federation,
            cpus,
            role,
        };
        deployment.apply_link_conditions(None).await?;
        let organizations = deployment.federation.list_organizations();
        // All processes start before any is awaited, because a node needs its siblings on other hosts to become ready.
        deployment.federation.list_local_nodes().iter().try_for_each(|node| node.start())?;
        deployment.federation.start_organizations(0..organizations.len()).await?;
        Ok(deployment)
    }

    fn get_node(&self, (organization, node): NodeKey) -> Arc<Node> {
        self.federation.organization(organization).node(node).clone()
    }

    /// Describes each local node that is not running, except `lost_nodes`, with the end of its log.
    pub fn describe_exited_nodes(&self, lost_nodes: &[NodeKey]) -> Vec<String> {
        let is_lost = |node| lost_nodes.iter().any(|key| Arc::ptr_eq(&self.get_node(*key), node));
        let nodes = self.federation.list_local_nodes();
        let nodes = nodes.iter().filter(|node| !node.is_running() && !is_lost(*node));
        nodes.map(|node| format!("node {node} exited:\n{}", node.read_log_tail())).collect()
    }

    /// Returns an error once a local node has exited. For phases without faults, whose requests would otherwise retry for ever.
    pub async fn wait_for_exit(&self) -> anyhow::Error {
        loop {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            if let Some(description) = self.describe_exited_nodes(&[]).pop() {
                return anyhow::Error::msg(description);
            }
        }
    }

    /// Returns what a generator needs to know about each organization.
    pub fn list_access(&self) -> Result<Vec<OrganizationAccess>> {
        let create_access = |organization: Arc<realmlog_testkit::Organization>| {
            Ok(OrganizationAccess {
                root_key: organization.root_key().clone(),
                station: organization.directory_entry().addresses.identity.verify()?,
                connection_options: organization.get_connection_options(),
            })
        };
        self.federation.list_organizations().into_iter().map(create_access).collect()
    }

    /// Lists the organizations whose traffic this host generates and whose nodes it observes.
    pub fn list_generated_organizations(&self) -> Vec<usize> {
        let Some(role) = &self.role else {
            return (0..self.model.schedule.final_organization_count).collect();
        };
        let generators = role.hosts.list_generators();
        let mut assignments =
            balance_loads(&compute_organization_fractions(&self.model), generators.len());
        // A join is timed against the station's log, so one generator observes both.
        for fault in self.model.schedule.list_faults(FaultKind::ServerJoin) {
            let generator = assignments[self.model.topology.realms[fault.realm].station];
            assignments.extend(std::iter::repeat_n(generator, fault.count));
        }
        (0..assignments.len())
            .filter(|index| generators[assignments[*index]] == role.host_index)
            .collect()
    }
}

/// Returns where each node of each organization runs.
pub fn place_nodes(model: &Model, hosts: &HostList) -> Result<Vec<Vec<NodePlacement>>> {
    let (mut loads, organization_count) =
        (estimate_server_loads(model), model.schedule.final_organization_count);
    let mut node_counts = vec![model.workload.common.topology.nodes_per_organization; loads.len()];
    node_counts.resize(organization_count, 1);
    loads.resize(organization_count, loads[0]);
    hosts.place_nodes(&node_counts, &loads)
}

fn place_organizations(model: &Model, role: Option<&HostRole>) -> Result<Vec<OrganizationSpec>> {
    let (scale, replica_count) =
        (&model.workload.scale, model.workload.common.topology.nodes_per_organization);
    let create_spec = |index: usize| {
        let (name, node_count, worker_threads) = match index < scale.organization_count {
            true => (format!("org-{index}"), replica_count, scale.get_node_core_limit(index)),
            false => (format!("joiner-{index}"), 1, JOINING_NODE_CORES),
        };
        OrganizationSpec {
            name,
            nodes: vec![NodeSpec { worker_threads, ..NodeSpec::default() }; node_count],
        }
    };
    let mut specs: Vec<_> = (0..model.schedule.final_organization_count).map(create_spec).collect();
    let Some(role) = role else { return Ok(specs) };
    let placements = place_nodes(model, &role.hosts)?;
    for (node, placement) in
        specs.iter_mut().flat_map(|spec| &mut spec.nodes).zip(placements.into_iter().flatten())
    {
        let peer = placement.address;
        node.addresses =
            Some(ListenAddresses { peer, client: SocketAddr::new(peer.ip(), peer.port() + 1) });
        node.is_local = placement.host_index == role.host_index;
    }
    Ok(specs)
}
