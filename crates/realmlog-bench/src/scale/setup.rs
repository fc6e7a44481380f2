//! Federations, realms and readings that the scale benchmarks share.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use realmlog_client::{Client, Draft};
use realmlog_protocol::{Action, CircleId, Identity, RealmId, Role};
use realmlog_testkit::{
    FederationOptions, LinkRule, LocalFederation, Node, Organization, OrganizationSpec,
    PeerSelector,
};

use crate::deployment::cores::{AVAILABLE_CPUS, set_process_affinity};
use crate::session::report_progress;

const ONE_WAY_DELAY_MS: f64 = 20.0;
pub const BYTES_PER_MIB: f64 = (1 << 20) as f64;

/// The arguments that select the nodes' executable.
#[derive(Debug, Default, clap::Args)]
pub struct ServerArguments {
    /// Run the nodes from this executable, to compare two builds under one generator
    #[arg(long, value_name = "PATH")]
    server_binary: Option<PathBuf>,
}

impl ServerArguments {
    /// Provisions `specs`, starts them and waits until they are ready.
    pub async fn start_federation(&self, specs: Vec<OrganizationSpec>) -> Result<LocalFederation> {
        let organization_count = specs.len();
        report_progress(format!("starting {organization_count} organizations"));
        let federation = self.provision_federation(specs, None).await?;
        federation.start_organizations(0..organization_count).await?;
        Ok(federation)
    }

    /// Provisions `specs` with a round trip of 40 ms between organizations. Starts no process.
    pub async fn provision_federation(
        &self,
        specs: Vec<OrganizationSpec>,
        seed: Option<u64>,
    ) -> Result<LocalFederation> {
        let binary = self.server_binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let options = FederationOptions { seed, ..FederationOptions::new(binary) };
        let federation = LocalFederation::provision(options, specs)?;
        let peers = PeerSelector::OtherOrganizations;
        let delay = LinkRule { peers, delay_ms: ONE_WAY_DELAY_MS, ..LinkRule::default() };
        add_link_rule(&federation.list_local_nodes(), &delay).await?;
        Ok(federation)
    }
}

/// Lists `count` organizations of one node each, named `PREFIX-INDEX`.
pub fn list_single_node_specs(prefix: &str, count: usize) -> Vec<OrganizationSpec> {
    (0..count).map(|index| OrganizationSpec::new(format!("{prefix}-{index}"), 1)).collect()
}

/// Gives the first `reserved_count` organizations and this process a quarter of the CPUs, and the
/// others the rest. The scheduler would otherwise give a station one share among hundreds.
pub fn reserve_cpus(specs: &mut [OrganizationSpec], reserved_count: usize) {
    let (reserved_cpus, other_cpus) = AVAILABLE_CPUS.split_at(AVAILABLE_CPUS.len() / 4);
    if reserved_cpus.is_empty() {
        return;
    }
    set_process_affinity(std::process::id(), reserved_cpus);
    for (index, spec) in specs.iter_mut().enumerate() {
        let cpus = if index < reserved_count { reserved_cpus } else { other_cpus };
        spec.nodes.iter_mut().for_each(|node| node.cpus = cpus.into());
    }
}

pub fn list_nodes(organizations: &[Arc<Organization>]) -> Vec<Arc<Node>> {
    organizations.iter().flat_map(|organization| organization.nodes()).cloned().collect()
}

pub async fn add_link_rule(nodes: &[Arc<Node>], rule: &LinkRule) -> Result<()> {
    let updates =
        nodes.iter().map(|node| node.update_faults(|faults| faults.link.rules.push(rule.clone())));
    try_join_all(updates).await.map(drop)
}

/// Enrolls one person in each of `organizations`.
pub async fn enroll_persons(organizations: &[Arc<Organization>]) -> Result<Vec<Client>> {
    try_join_all(organizations.iter().map(|member| member.enroll_person("member"))).await
}

pub fn list_identities(persons: &[Client]) -> Vec<Identity> {
    persons.iter().map(|person| person.credential().identity()).collect()
}

/// Creates a realm at the organization of `owner`, with `members` as writers.
pub async fn create_realm(owner: &Client, members: &[Identity]) -> Result<RealmId> {
    let realm = owner.create_realm("benchmark", owner.credential().organization_id()).await?;
    add_writers(owner, realm, &[realm.get_root_circle()], members).await?;
    Ok(realm)
}

/// Adds each of `members` to each of `circles`, which come parents first, with one event each.
pub async fn add_writers(
    administrator: &Client,
    realm: RealmId,
    circles: &[CircleId],
    members: &[Identity],
) -> Result<()> {
    let drafts = members.iter().flat_map(|&member| {
        let action = Action::MemberAdd { member, role: Role::Writer };
        circles.iter().map(move |circle| Draft::new(*circle, action.clone(), ""))
    });
    send_drafts(administrator, realm, drafts.collect()).await
}

/// Fails unless all `drafts` commit.
pub async fn send_drafts(signer: &Client, realm: RealmId, drafts: Vec<Draft>) -> Result<()> {
    Ok(signer.send_all(realm, drafts).await?.into_iter().try_for_each(|result| result.map(drop))?)
}

/// Returns the counter `name` of each of `nodes`.
pub async fn read_counters(nodes: &[Arc<Node>], name: &str) -> Result<Vec<u64>> {
    let read_counter = async |node: &Arc<Node>| {
        let counters = node.operator().get_counters().await?;
        counters.get(name).copied().with_context(|| format!("node {node} has no counter {name}"))
    };
    try_join_all(nodes.iter().map(read_counter)).await
}

/// Returns the CPU time that `nodes` have used.
pub fn sum_cpu_seconds(nodes: &[Arc<Node>]) -> Result<f64> {
    nodes.iter().map(|node| Ok(node.read_resource_usage()?.cpu_seconds)).sum()
}
