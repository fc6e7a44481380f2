//! One organization of a local federation: its keys, nodes and clients.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use realmlog_client::{Client, Connection, ConnectionOptions, Credential, GrantRequest};
use realmlog_crypto::sha256;
use realmlog_protocol::{OrganizationId, Signable, SigningKey, StationIdentity, encode};
use realmlog_server::identity::{DirectoryFile, NodeSecrets, StationSecret};
use realmlog_server::provisioning::NodeSetup;
use realmlog_transport::{AddressRecord, ConsortiumMembership, DirectoryEntry, NodeId};
use tokio::sync::OnceCell;

use crate::{FederationOptions, Node, OrganizationSpec, retry_until_ok};

/// The secret from which every key of a federation is derived.
#[derive(Clone, Copy)]
pub(crate) struct KeySource([u8; 32]);

impl KeySource {
    pub fn new(seed: Option<u64>) -> Self {
        Self(seed.map_or_else(rand::random, |seed| sha256(&seed.to_le_bytes()).0))
    }

    pub fn derive_consortium_key(&self) -> SigningKey {
        SigningKey::from_seed(self.derive_seed("", "consortium"))
    }

    fn derive_seed(&self, organization_name: &str, purpose: &str) -> [u8; 32] {
        sha256(&encode(&(self.0, organization_name, purpose))).0
    }
}

/// A provisioned organization.
pub struct Organization {
    id: OrganizationId,
    name: String,
    options: Arc<FederationOptions>,
    root_key: SigningKey,
    next_root_key: SigningKey,
    secrets: NodeSecrets,
    entry: DirectoryEntry,
    nodes: Vec<Arc<Node>>,
    administrator: OnceCell<Credential>,
}

impl Organization {
    pub(crate) fn new(
        options: &Arc<FederationOptions>,
        key_source: KeySource,
        federation_directory: &Path,
        OrganizationSpec { name, nodes }: OrganizationSpec,
    ) -> Result<Self> {
        realmlog_transport::check_organization_name(&name)?;
        let [root_key, next_root_key, station_key] = ["root", "next root", "station"]
            .map(|purpose| SigningKey::from_seed(key_source.derive_seed(&name, purpose)));
        let identity = StationIdentity::create_organization(
            &root_key,
            &next_root_key.public_key(),
            station_key.public_key(),
        );
        let id = identity.genesis.compute_id();
        let station = StationSecret::new(identity.clone(), &station_key);
        let secrets = NodeSecrets::derive(station, key_source.derive_seed(&name, "node secrets"))?;
        let create_node = |(index, spec)| {
            let directory = federation_directory.join(format!("{name}-{index}"));
            let node_id = NodeId { organization: id, index };
            Node::new(options.clone(), node_id, directory, spec, &secrets).map(Arc::new)
        };
        let nodes: Vec<_> = (0..).zip(nodes).map(create_node).collect::<Result<_>>()?;
        let addresses = nodes.iter().map(|node| node.address().clone()).collect();
        let membership = ConsortiumMembership { organization: id, name: name.clone(), version: 0 };
        let entry = DirectoryEntry {
            addresses: AddressRecord { identity, version: 0, nodes: addresses }.sign(&station_key),
            membership: Some(membership.sign(&key_source.derive_consortium_key())),
        };
        let (options, administrator) = (options.clone(), OnceCell::new());
        Ok(Self {
            id,
            name,
            options,
            root_key,
            next_root_key,
            secrets,
            entry,
            nodes,
            administrator,
        })
    }

    pub(crate) fn write_node_files(&self, directory: &DirectoryFile) -> Result<()> {
        let initial_voters: Vec<_> = self.nodes.iter().map(|node| node.id().index).collect();
        for node in self.local_nodes() {
            let spec = node.spec();
            let setup = NodeSetup {
                node_index: node.id().index,
                listen: node.listen_addresses(),
                secrets: &self.secrets,
                directory,
                initial_voters: &initial_voters,
                extra_config: &format!(
                    "worker_threads = {}\n{}",
                    spec.worker_threads, spec.extra_config
                ),
            };
            setup
                .write(node.directory())
                .with_context(|| format!("cannot provision node {node}"))?;
        }
        Ok(())
    }

    pub fn id(&self) -> OrganizationId {
        self.id
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// The root key of generation 0.
    pub fn root_key(&self) -> &SigningKey {
        &self.root_key
    }

    pub fn next_root_key(&self) -> &SigningKey {
        &self.next_root_key
    }

    /// The first station key with its identity, the operator token and the client authority.
    pub fn secrets(&self) -> &NodeSecrets {
        &self.secrets
    }

    pub fn directory_entry(&self) -> &DirectoryEntry {
        &self.entry
    }

    pub fn nodes(&self) -> &[Arc<Node>] {
        &self.nodes
    }

    pub fn node(&self, index: usize) -> &Arc<Node> {
        &self.nodes[index]
    }

    pub fn local_nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.nodes.iter().filter(|node| node.spec().is_local)
    }

    /// Starts the local nodes that are not running, and waits until all local nodes are ready.
    pub async fn start(&self) -> Result<()> {
        self.local_nodes().filter(|node| !node.is_running()).try_for_each(|node| node.start())?;
        let waits: Vec<_> = self.local_nodes().map(|node| node.wait_until_ready()).collect();
        try_join_all(waits).await.map(drop)
    }

    /// Returns the responsive node that claims to lead in the highest term.
    pub async fn find_leader(&self) -> Option<Arc<Node>> {
        let requests: Vec<_> = self.nodes.iter().map(|node| node.get_status()).collect();
        let statuses = join_all(requests).await.into_iter().flatten();
        let leader = statuses
            .filter(|status| status.is_leader)
            .max_by_key(|status| status.consensus.health.term)?;
        self.nodes.get(usize::from(leader.node_index)).cloned()
    }

    pub async fn wait_for_leader(&self) -> Result<Arc<Node>> {
        retry_until_ok(self.options.ready_timeout, || async {
            self.find_leader().await.with_context(|| format!("{} has no leader", self.name))
        })
        .await
    }

    /// Returns the SDK's default options with the URLs of all nodes.
    pub fn get_connection_options(&self) -> ConnectionOptions {
        let mut options = ConnectionOptions::new(self.nodes.iter().map(|node| node.client_url()));
        options.ca_certificate_pem = Some(self.secrets.client_authority_certificate_pem.clone());
        options
    }

    /// Creates a new SDK connection to all nodes.
    pub fn connect(&self) -> Result<Connection> {
        Ok(Connection::new(self.get_connection_options())?)
    }

    /// Returns a client of the administrator, to whom the root key issues a grant on first use.
    pub async fn connect_administrator(&self) -> Result<Client> {
        let connection = self.connect()?;
        let issue_credential = || async {
            let key = SigningKey::generate();
            let request = GrantRequest::administrator("admin", key.public_key());
            let bundle = connection.issue_root_grants(&self.root_key, vec![request]).await?.pop();
            anyhow::Ok(Credential::new(key, bundle.context("the response holds no bundle")?)?)
        };
        let credential = self.administrator.get_or_try_init(issue_credential).await?.clone();
        Ok(Client::new(connection, credential))
    }

    /// Has the administrator enroll a person with a new key, and returns that person's client.
    pub async fn enroll_person(&self, name: &str) -> Result<Client> {
        let administrator = self.connect_administrator().await?;
        let credential = administrator.enroll_person(name).await?;
        Ok(Client::new(administrator.connection().clone(), credential))
    }
}
