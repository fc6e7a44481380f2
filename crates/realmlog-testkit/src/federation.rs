//! A consortium of organizations whose nodes are child processes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use realmlog_client::files::{save_key, write_public_json_file};
use realmlog_protocol::SigningKey;
use realmlog_server::identity::DirectoryFile;
use realmlog_server::operator::Faults;
use realmlog_transport::{LinkRule, PeerSelector};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::organization::KeySource;
use crate::{FederationOptions, Node, Organization, OrganizationSpec};

const MAX_CONCURRENT_ORGANIZATION_STARTS: usize = 32;
/// If this variable is set, the temporary directory with the nodes' logs and data is kept.
const KEEP_DATA_VARIABLE: &str = "REALMLOG_KEEP_DATA";
/// Names the output of an instrumented build, which writes it only on a normal exit.
const PROFILE_VARIABLE: &str = "LLVM_PROFILE_FILE";
const PROFILE_EXIT_TIMEOUT: Duration = Duration::from_secs(30);

/// Dropping it kills its nodes and removes its temporary directory. On Linux the nodes also end
/// if this process is killed.
pub struct LocalFederation {
    options: Arc<FederationOptions>,
    key_source: KeySource,
    directory: PathBuf,
    organizations: RwLock<Vec<Arc<Organization>>>,
    _temporary_directory: Option<TempDir>,
}

impl LocalFederation {
    /// Provisions and starts `organization_count` organizations of `node_count` nodes each.
    pub async fn start(
        options: FederationOptions,
        organization_count: usize,
        node_count: usize,
    ) -> Result<Self> {
        let specs = OrganizationSpec::list_uniform(organization_count, node_count);
        let federation = Self::provision(options, specs)?;
        federation.start_organizations(0..organization_count).await?;
        Ok(federation)
    }

    /// Writes the files of all local nodes, each with the whole directory. Starts no process.
    pub fn provision(options: FederationOptions, specs: Vec<OrganizationSpec>) -> Result<Self> {
        realmlog_server::process::raise_open_file_limit();
        let (directory, temporary_directory) = match &options.directory {
            Some(directory) => (std::path::absolute(directory)?, None),
            None => {
                let directory = create_temporary_directory()?;
                (directory.path().to_owned(), Some(directory))
            }
        };
        let federation = Self {
            key_source: KeySource::new(options.seed),
            options: Arc::new(options),
            directory,
            organizations: RwLock::default(),
            _temporary_directory: temporary_directory,
        };
        federation.add_organizations(specs)?;
        Ok(federation)
    }

    /// Provisions further organizations. Running members learn of them once they start.
    pub fn add_organizations(
        &self,
        specs: Vec<OrganizationSpec>,
    ) -> Result<Vec<Arc<Organization>>> {
        let create = |spec| {
            Organization::new(&self.options, self.key_source, &self.directory, spec).map(Arc::new)
        };
        let added: Vec<_> = specs.into_iter().map(create).collect::<Result<_>>()?;
        self.organizations.write().extend(added.iter().cloned());
        let directory = self.build_directory_file();
        added.iter().try_for_each(|organization| organization.write_node_files(&directory))?;
        Ok(added)
    }

    /// Starts the organizations at `indexes`, several at a time, and waits until they are ready.
    pub async fn start_organizations(
        &self,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Result<()> {
        let start = |index| async move { self.organization(index).start().await };
        let starts: Vec<_> = indexes.into_iter().map(start).collect();
        stream::iter(starts)
            .buffer_unordered(MAX_CONCURRENT_ORGANIZATION_STARTS)
            .try_collect()
            .await
    }

    /// Returns the organization at `index` in the order of provisioning.
    pub fn organization(&self, index: usize) -> Arc<Organization> {
        self.organizations.read()[index].clone()
    }

    pub fn list_organizations(&self) -> Vec<Arc<Organization>> {
        self.organizations.read().clone()
    }

    pub fn list_local_nodes(&self) -> Vec<Arc<Node>> {
        let organizations = self.organizations.read();
        organizations.iter().flat_map(|organization| organization.local_nodes()).cloned().collect()
    }

    /// Holds one directory per local node.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn derive_consortium_key(&self) -> SigningKey {
        self.key_source.derive_consortium_key()
    }

    /// Returns the consortium directory as it was provisioned.
    pub fn build_directory_file(&self) -> DirectoryFile {
        let organizations = self.organizations.read();
        DirectoryFile {
            roots: Vec::new(),
            consortium_key: Some(self.derive_consortium_key().public_key()),
            entries: organizations.iter().map(|member| member.directory_entry().clone()).collect(),
        }
    }

    /// Writes `consortium.key` and `consortium.json` for the commands of `realmlog consortium`.
    pub fn save_consortium_files(&self, output_directory: &Path) -> Result<()> {
        let key_path = output_directory.join("consortium.key");
        if !key_path.exists() {
            save_key(key_path, &self.derive_consortium_key())?;
        }
        let path = output_directory.join("consortium.json");
        Ok(write_public_json_file(&path, &self.build_directory_file())?)
    }

    /// Removes every rule that blocks a link from every local node. Other faults stay.
    pub async fn heal_partitions(&self) -> Result<()> {
        let remove_blocks = |faults: &mut Faults| {
            faults.link.rules.retain(|rule| !rule.block_inbound && !rule.block_outbound);
        };
        update_all_faults(&self.list_local_nodes(), remove_blocks).await
    }
}

impl Drop for LocalFederation {
    fn drop(&mut self) {
        if self.options.is_detached {
            return;
        }
        let nodes = self.list_local_nodes();
        if std::env::var_os(PROFILE_VARIABLE).is_some() {
            nodes.iter().for_each(|node| _ = node.send_signal(Signal::TERM));
            let deadline = Instant::now() + PROFILE_EXIT_TIMEOUT;
            while nodes.iter().any(|node| node.is_running()) && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(50));
            }
        }
        nodes.iter().for_each(|node| node.send_kill_signal());
        for node in &nodes {
            let _ = node.kill();
        }
        if std::thread::panicking() {
            match copy_logs(&nodes) {
                Ok(directory) => eprintln!("the nodes' logs are in {}", directory.display()),
                Err(error) => eprintln!("cannot keep the nodes' logs: {error:#}"),
            }
        }
    }
}

/// Returns a new directory with the log of each of `nodes` that has one.
fn copy_logs(nodes: &[Arc<Node>]) -> Result<PathBuf> {
    let directory = tempfile::Builder::new().prefix("realmlog-logs-").tempdir()?.keep();
    for node in nodes.iter().filter(|node| node.log_path().exists()) {
        let name = format!("{node}.log").replace('/', "-");
        std::fs::copy(node.log_path(), directory.join(name))?;
    }
    Ok(directory)
}

/// Silently blocks both directions between `left` and `right`. Clients still reach every node.
pub async fn partition_nodes(left: &[Arc<Node>], right: &[Arc<Node>]) -> Result<()> {
    add_rule(left, LinkRule::block(select_nodes(right))).await
}

/// Silently blocks what `senders` send to `receivers`.
pub async fn partition_nodes_one_way(senders: &[Arc<Node>], receivers: &[Arc<Node>]) -> Result<()> {
    add_rule(senders, LinkRule { block_inbound: false, ..LinkRule::block(select_nodes(receivers)) })
        .await
}

fn select_nodes(nodes: &[Arc<Node>]) -> PeerSelector {
    PeerSelector::Nodes(nodes.iter().map(|node| node.id()).collect())
}

async fn add_rule(nodes: &[Arc<Node>], rule: LinkRule) -> Result<()> {
    update_all_faults(nodes, |faults| faults.link.rules.push(rule.clone())).await
}

async fn update_all_faults(nodes: &[Arc<Node>], update: impl Fn(&mut Faults)) -> Result<()> {
    let updates: Vec<_> = nodes.iter().map(|node| node.update_faults(&update)).collect();
    try_join_all(updates).await.map(drop)
}

/// Creates a directory that is removed when dropped, unless `REALMLOG_KEEP_DATA` is set.
pub fn create_temporary_directory() -> Result<TempDir> {
    let is_kept = std::env::var_os(KEEP_DATA_VARIABLE).is_some();
    let directory = tempfile::Builder::new().prefix("realmlog-").disable_cleanup(is_kept).tempdir();
    let directory = directory.context("cannot create a temporary directory")?;
    if is_kept {
        eprintln!("{KEEP_DATA_VARIABLE} is set: keeping {}", directory.path().display());
    }
    Ok(directory)
}
