//! `realmlog dev`: a federation on this machine that keeps running between commands.

use std::cell::RefCell;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::{Args, Subcommand};
use futures::future::try_join_all;
use realmlog_client::files::{read_json_file, save_key, write_json_file};
use realmlog_client::{Context, Contexts, get_home_directory};
use realmlog_protocol::OrganizationId;
use realmlog_server::config::NodeConfig;
use realmlog_server::data_lock::DataLock;
use realmlog_testkit::{
    FederationOptions, LocalFederation, OperatorClient, Organization, OrganizationSpec,
    build_server_command, retry_until_ok,
};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use crate::dev_access_server;

const STATE_FILE_NAME: &str = "dev.json";
const DEFAULT_COUNT: u16 = 3;
const PERSON_NAMES: [&str; 6] = ["alice", "bob", "carol", "dave", "erin", "frank"];
const STATUS_TIMEOUT: Duration = Duration::from_secs(15);
const PROCESS_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_START_COUNT: usize = 5;

#[derive(Subcommand)]
pub enum Command {
    /// Start a federation with a person and an administrator context per organization, or start
    /// the stopped nodes of the existing one
    Up {
        /// The number of organizations [default: 3]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=300))]
        organizations: Option<u16>,
        /// The number of nodes per organization [default: 3]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=5))]
        nodes: Option<u16>,
        /// Also run an access server for the first organization, with the tables of this TOML file
        #[arg(long, value_name = "FILE")]
        access_server: Option<PathBuf>,
        /// The access server's loopback port
        #[arg(long, value_name = "PORT", default_value_t = 7480, requires = "access_server")]
        access_port: u16,
        #[command(flatten)]
        location: Location,
    },
    /// Show each node's address and role
    Status(Location),
    /// Stop the nodes and remove their data and contexts
    Down {
        /// Keep data and contexts, so that `dev up` resumes
        #[arg(long)]
        keep_data: bool,
        #[command(flatten)]
        location: Location,
    },
}

#[derive(Args)]
pub struct Location {
    /// Holds the federation's files [default: dev in the realmlog home directory]
    #[arg(long)]
    directory: Option<PathBuf>,
}

impl Location {
    fn resolve_directory(self) -> Result<PathBuf> {
        let directory = match self.directory {
            Some(directory) => directory,
            None => get_home_directory()?.join("dev"),
        };
        Ok(std::path::absolute(directory)?)
    }
}

/// The content of `dev.json`.
#[derive(Serialize, Deserialize)]
struct DevState {
    organizations: Vec<DevOrganization>,
}

#[derive(Serialize, Deserialize)]
struct DevOrganization {
    name: String,
    id: OrganizationId,
    /// Holds the root keys and the credentials.
    key_directory: PathBuf,
    /// The person's context, then the administrator's.
    contexts: [String; 2],
    nodes: Vec<DevNode>,
}

#[derive(Serialize, Deserialize)]
struct DevNode {
    directory: PathBuf,
    client_url: String,
    #[serde(skip_deserializing)]
    process_id: Option<u32>,
    #[serde(skip_deserializing)]
    role: String,
}

pub async fn run(command: Command, json: bool) -> Result<()> {
    match command {
        Command::Up { organizations, nodes, access_server, access_port, location } => {
            let directory = location.resolve_directory()?;
            if directory.join(STATE_FILE_NAME).exists() {
                resume_federation(&DevState::load(&directory)?, organizations, nodes).await?;
            } else {
                let [organization_count, node_count] =
                    [organizations, nodes].map(|count| count.unwrap_or(DEFAULT_COUNT).into());
                let specs = OrganizationSpec::list_uniform(organization_count, node_count);
                let result = create_federation(&directory, specs).await;
                result.context(
                    "cannot start the federation; `realmlog dev down` removes what was started",
                )?;
            }
            let DevOrganization { key_directory, nodes, .. } =
                DevState::load(&directory)?.organizations.swap_remove(0);
            if let Some(settings) = access_server {
                stop_processes(&[dev_access_server::get_directory(&key_directory)]).await?;
                let endpoints = Vec::from_iter(nodes.iter().map(|node| node.client_url.as_str()));
                dev_access_server::configure_server(
                    &key_directory,
                    &endpoints,
                    access_port,
                    &settings,
                )
                .await?;
            }
            dev_access_server::resume_server(&key_directory).await?;
            print_status(&directory, json).await
        }
        Command::Status(location) => print_status(&location.resolve_directory()?, json).await,
        Command::Down { keep_data, location } => {
            let directory = location.resolve_directory()?;
            let state = DevState::load(&directory)?;
            stop_processes(&[dev_access_server::get_directory(
                &state.organizations[0].key_directory,
            )])
            .await?;
            let configs = state.load_configs()?.into_iter();
            let stopped_node_count =
                stop_processes(&Vec::from_iter(configs.map(|config| config.data_directory)))
                    .await?;
            if !keep_data {
                remove_files(&directory, &state)?;
            }
            if json {
                println!("{}", serde_json::json!({ "stopped_node_count": stopped_node_count }));
            } else {
                let action = if keep_data { "kept" } else { "removed" };
                println!("Stopped {stopped_node_count} nodes and {action} their data.");
            }
            Ok(())
        }
    }
}

impl DevState {
    fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(STATE_FILE_NAME);
        ensure!(
            path.exists(),
            "{} holds no federation; run `realmlog dev up`",
            directory.display()
        );
        Ok(read_json_file(&path)?)
    }

    fn load_configs(&self) -> Result<Vec<NodeConfig>> {
        self.nodes().map(|node| NodeConfig::load(&node.directory)).collect()
    }

    fn nodes(&self) -> impl Iterator<Item = &DevNode> {
        self.organizations.iter().flat_map(|organization| &organization.nodes)
    }
}

async fn create_federation(directory: &Path, specs: Vec<OrganizationSpec>) -> Result<()> {
    let is_empty = fs::read_dir(directory).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "directory {} is not empty", directory.display());
    let options = FederationOptions {
        directory: Some(directory.to_owned()),
        fault_injection: false,
        is_detached: true,
        ..FederationOptions::new(std::env::current_exe()?)
    };
    let federation = LocalFederation::provision(options, specs)?;
    federation.save_consortium_files(federation.directory())?;
    let members: Vec<_> =
        federation.list_organizations().into_iter().zip(PERSON_NAMES.into_iter().cycle()).collect();
    let described =
        members.iter().map(|(member, person)| describe_organization(directory, member, person));
    let state = DevState { organizations: described.collect() };
    write_json_file(&directory.join(STATE_FILE_NAME), &state)?;
    federation.start_organizations(0..members.len()).await?;

    let mut new_contexts = Contexts::default();
    for ((organization, person_name), description) in members.iter().zip(&state.organizations) {
        create_contexts(organization, person_name, description, &mut new_contexts).await?;
    }
    Contexts::update_default(|contexts| {
        new_contexts.iter().for_each(|(name, context)| contexts.insert(name, context.clone()));
        contexts.set_current(&state.organizations[0].contexts[0])
    })?;
    Ok(())
}

fn describe_organization(
    directory: &Path,
    organization: &Organization,
    person_name: &str,
) -> DevOrganization {
    let name = organization.name();
    let nodes = organization.nodes().iter().map(|node| DevNode {
        directory: node.directory().to_owned(),
        client_url: node.client_url().to_owned(),
        process_id: None,
        role: String::new(),
    });
    DevOrganization {
        name: name.to_owned(),
        id: organization.id(),
        key_directory: directory.join(name),
        contexts: [format!("{person_name}@{name}"), format!("admin@{name}")],
        nodes: nodes.collect(),
    }
}

async fn create_contexts(
    organization: &Organization,
    person_name: &str,
    description: &DevOrganization,
    contexts: &mut Contexts,
) -> Result<()> {
    let key_directory = &description.key_directory;
    save_key(key_directory.join("root.key"), organization.root_key())?;
    save_key(key_directory.join("next-root.key"), organization.next_root_key())?;
    let clients = [
        (person_name, organization.enroll_person(person_name).await?),
        ("admin", organization.connect_administrator().await?),
    ];
    for ((name, client), context_name) in clients.iter().zip(&description.contexts) {
        let path = key_directory.join(format!("{name}.json"));
        client.credential().save(&path)?;
        let endpoints = organization.get_connection_options().endpoints;
        contexts.insert(
            context_name,
            Context { endpoints, credential_path: Some(path), ..Context::default() },
        );
    }
    Ok(())
}

async fn resume_federation(
    state: &DevState,
    organization_count: Option<u16>,
    node_count: Option<u16>,
) -> Result<()> {
    let is_compatible =
        |requested: Option<u16>, actual| requested.is_none_or(|count| usize::from(count) == actual);
    let organizations = &state.organizations;
    ensure!(
        is_compatible(organization_count, organizations.len())
            && organizations.iter().all(|member| is_compatible(node_count, member.nodes.len())),
        "a federation of another size exists; run `realmlog dev down` first"
    );
    try_join_all(state.nodes().map(resume_node)).await.map(drop)
}

/// Waits until `node` is ready, and starts it whenever it has no process: one that was just killed
/// can still hold its lock or its ports.
async fn resume_node(node: &DevNode) -> Result<()> {
    let config = NodeConfig::load(&node.directory)?;
    let operator = OperatorClient::from_config(&config)?.with_timeout(STATUS_TIMEOUT);
    let children = RefCell::new(Vec::<Child>::new());
    let start_if_stopped = || {
        let mut children = children.borrow_mut();
        let has_live_child = children.last_mut().map(Child::try_wait).transpose()? == Some(None);
        if !has_live_child && DataLock::find_owner(&config.data_directory)?.is_none() {
            ensure!(children.len() < MAX_START_COUNT, "the node exited {MAX_START_COUNT} times");
            children
                .push(build_server_command(&std::env::current_exe()?, &node.directory)?.spawn()?);
        }
        Ok(())
    };
    let ready = retry_until_ok(PROCESS_TIMEOUT, || async {
        start_if_stopped()?;
        ensure!(operator.get_status().await?.is_ready, "the node is not ready");
        Ok(())
    });
    ready.await.with_context(|| format!("see node.log in {}", node.directory.display()))
}

async fn print_status(directory: &Path, json: bool) -> Result<()> {
    let mut state = DevState::load(directory)?;
    for node in state.organizations.iter_mut().flat_map(|organization| &mut organization.nodes) {
        let config = NodeConfig::load(&node.directory)?;
        node.process_id = DataLock::find_owner(&config.data_directory)?;
        node.role = match node.process_id {
            Some(_) => fetch_role(&config).await.unwrap_or_else(|_| "unreachable".to_owned()),
            None => "stopped".to_owned(),
        };
    }
    if json {
        println!("{}", serde_json::to_string(&state)?);
        return Ok(());
    }
    for DevOrganization { name, contexts, nodes, .. } in &state.organizations {
        println!("{name}  (contexts: {})", contexts.join(", "));
        for (index, node) in nodes.iter().enumerate() {
            println!("  node {index}  {}  {}", node.client_url, node.role);
        }
    }
    if let Some(url) = dev_access_server::find_server_url(&state.organizations[0].key_directory)? {
        println!("Access server of {}: {url}", state.organizations[0].name);
    }
    println!("Files and logs: {}", directory.display());
    Ok(())
}

async fn fetch_role(config: &NodeConfig) -> Result<String> {
    let status =
        OperatorClient::from_config(config)?.with_timeout(STATUS_TIMEOUT).get_status().await?;
    Ok(format!("{:?}", status.consensus.health.role).to_lowercase())
}

/// Kills the processes that hold the locks of `directories`, and returns their number.
async fn stop_processes(directories: &[PathBuf]) -> Result<usize> {
    let mut stopped_count = 0;
    for directory in directories {
        if let Some(process_id) = DataLock::find_owner(directory)? {
            let process_id =
                Pid::from_raw(process_id.try_into()?).context("the process id is 0")?;
            match kill_process(process_id, Signal::KILL) {
                Err(Errno::SRCH) => {}
                result => result.map(|()| stopped_count += 1)?,
            }
        }
    }
    for directory in directories.iter().filter(|directory| directory.exists()) {
        retry_until_ok(PROCESS_TIMEOUT, || async { DataLock::acquire(directory) }).await?;
    }
    Ok(stopped_count)
}

fn remove_files(directory: &Path, state: &DevState) -> Result<()> {
    Contexts::update_default(|contexts| {
        for organization in &state.organizations {
            for name in &organization.contexts {
                let path =
                    contexts.get(name).ok().and_then(|context| context.credential_path.as_ref());
                if path.is_some_and(|path| path.starts_with(&organization.key_directory)) {
                    contexts.remove(name);
                }
            }
        }
        Ok(())
    })?;
    let key_directories = state.organizations.iter().map(|member| &member.key_directory);
    for path in state
        .nodes()
        .map(|node| &node.directory)
        .chain(key_directories)
        .filter(|path| path.exists())
    {
        fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    for name in ["consortium.key", "consortium.json"] {
        // An earlier version wrote neither.
        let _ = fs::remove_file(directory.join(name));
    }
    fs::remove_file(directory.join(STATE_FILE_NAME))?;
    // The directory stays if the user has put other files in it.
    let _ = fs::remove_dir(directory);
    Ok(())
}
