//! The public handle of a node's connections, and the state that its tasks share.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::select_ok;
use parking_lot::RwLock;
use realmlog_crypto::{SigningKey, VerifyingKey};
use realmlog_protocol::{
    KeyEpoch, KeyLineage, KeyStanding, OrganizationId, Signable, Signed, StationIdentity,
};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::acceptor::accept_connections;
use crate::address_probe::SiblingAddresses;
use crate::counters::{AtomicCounters, TransportCounters};
use crate::descriptors::DescriptorBudget;
use crate::dialer::{
    DialOutcome, PeerResolvers, connect_tls, dial_node, ensure_link, exchange_greetings,
};
use crate::directory::Directory;
use crate::duplicates::{DUPLICATE_CHANNEL, DuplicateNotices};
use crate::error::{DirectoryError, TransportError};
use crate::faults::{FaultState, LinkFaults};
use crate::gossip::{GOSSIP_CHANNEL, GossipHandler, run_gossip};
use crate::handler::{Audience, Handler, HandlerTable, create_frame_handler};
use crate::handshake::{Purpose, SessionInfo};
use crate::io_threads::IoThreads;
use crate::link::{Link, NodeId, NodeIndex};
use crate::liveness::TICK_INTERVAL;
use crate::reachability::{
    REACHABILITY_CHANNEL, Reachability, ReachabilityHandler, monitor_reachability, open_by_callback,
};
use crate::records::{AddressRecord, DirectoryEntry, NodeAddress, NodeKey};
use crate::release_probe::ProbedProcesses;
use crate::root_gossip::{ROOT_GOSSIP_CHANNEL, RootGossipHandler};
use crate::session::Session;
use crate::session_table::{LinkStatus, SessionTable};
use crate::successor::{SUCCESSOR_NOTICE_CHANNEL, handle_successor_notice};
use crate::tick::{PROBE_CHANNEL, Ticker, answer_probes};
use crate::tls::{ProtocolVersion, TlsEndpoint};
use realmlog_engine::connection::framing::Channel;

/// The reason with which a node closes and refuses the sessions of a withdrawn organization.
pub const WITHDRAWAL_REASON: &str = "the consortium has withdrawn the organization's membership";

/// What a node needs to take part in a federation.
#[derive(Clone)]
pub struct TransportConfig {
    pub node_index: NodeIndex,
    /// The own organization's entry, whose identity certifies `station_key`.
    pub entry: DirectoryEntry,
    pub station_key: SigningKey,
    /// The key that signs memberships. Without one, only siblings can connect.
    pub consortium_key: Option<VerifyingKey>,
    /// Usually [`DEFAULT_MAX_TICK_INTERVAL`](crate::DEFAULT_MAX_TICK_INTERVAL).
    pub max_tick_interval: Duration,
    /// The cores for which the [`IoThreads`] are sized. With 1, there are none.
    pub core_count: usize,
}

/// A node's connections. Clones share them.
#[derive(Clone)]
pub struct Transport(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub local_node: NodeId,
    pub tls: TlsEndpoint,
    pub credential: RwLock<Credential>,
    pub directory: Arc<Directory>,
    pub gateway: watch::Sender<Gateway>,
    pub sessions: SessionTable,
    pub sibling_addresses: SiblingAddresses,
    pub resolvers: PeerResolvers,
    pub reachability: Reachability,
    pub duplicate_notices: Arc<DuplicateNotices>,
    pub probed_processes: ProbedProcesses,
    pub handlers: HandlerTable,
    pub ticker: Ticker,
    pub io_threads: IoThreads,
    pub descriptors: DescriptorBudget,
    pub faults: FaultState,
    pub counters: AtomicCounters,
    runtime: OnceLock<Handle>,
    shutdown: CancellationToken,
}

/// What this node presents in a handshake.
#[derive(Clone)]
pub(crate) struct Credential {
    station_key: SigningKey,
    pub addresses: Signed<AddressRecord>,
    pub node_key: Signed<NodeKey>,
}

impl Credential {
    fn new(station_key: SigningKey, addresses: AddressRecord, node_key: NodeKey) -> Self {
        let addresses = addresses.sign(&station_key);
        Self { addresses, node_key: node_key.sign(&station_key), station_key }
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Gateway {
    pub index: Option<NodeIndex>,
    pub term: u64,
}

impl Transport {
    /// Creates a transport that does nothing until [`Transport::start`].
    pub fn new(config: TransportConfig) -> Result<Self, DirectoryError> {
        Self::with_protocol_version(config, ProtocolVersion::LATEST)
    }

    pub(crate) fn with_protocol_version(
        config: TransportConfig,
        max_protocol_version: ProtocolVersion,
    ) -> Result<Self, DirectoryError> {
        let tls = TlsEndpoint::generate(max_protocol_version)
            .expect("aws-lc-rs supports TLS 1.3 with Ed25519");
        let node_key = NodeKey { index: config.node_index, tls_key: tls.public_key.clone() };
        let DirectoryEntry { addresses, membership } = config.entry;
        let credential = Credential::new(config.station_key, addresses.content, node_key);
        let entry = DirectoryEntry { addresses: credential.addresses.clone(), membership };
        let record = entry.verify(config.consortium_key.as_ref())?;
        let local_node = NodeId { organization: record.id, index: config.node_index };
        let directory = Arc::new(Directory::new(record.clone(), config.consortium_key));
        // The replicated state may be empty or old, so the key on disk must retire earlier ones.
        directory.observe_key(record.get_lineage());
        let transport = Self(Arc::new(Shared {
            local_node,
            tls,
            credential: RwLock::new(credential),
            directory: directory.clone(),
            gateway: watch::Sender::default(),
            sessions: SessionTable::default(),
            sibling_addresses: SiblingAddresses::default(),
            resolvers: PeerResolvers::new(local_node.organization),
            reachability: Reachability::default(),
            duplicate_notices: Arc::default(),
            probed_processes: ProbedProcesses::default(),
            handlers: HandlerTable::new(),
            ticker: Ticker::new(config.max_tick_interval),
            io_threads: IoThreads::new(config.core_count),
            descriptors: DescriptorBudget::default(),
            faults: FaultState::new(local_node.organization),
            counters: AtomicCounters::default(),
            runtime: OnceLock::new(),
            shutdown: CancellationToken::new(),
        }));
        transport.register(GOSSIP_CHANNEL, Arc::new(GossipHandler(directory.clone())));
        transport.register(ROOT_GOSSIP_CHANNEL, Arc::new(RootGossipHandler(directory)));
        transport.register(PROBE_CHANNEL, Arc::new(answer_probes));
        let reachability_handler = ReachabilityHandler(Arc::downgrade(&transport.0));
        transport.register(REACHABILITY_CHANNEL, Arc::new(reachability_handler));
        let successor_handler = create_frame_handler(&transport.0, handle_successor_notice);
        transport.register(SUCCESSOR_NOTICE_CHANNEL, successor_handler);
        let notices = transport.0.duplicate_notices.clone();
        let handle_notices = move |_: &Session, _| notices.record_notice();
        transport.register_internal(DUPLICATE_CHANNEL, Arc::new(handle_notices));
        Ok(transport)
    }

    /// Accepts on `listener` and dials, on the current runtime. Register all handlers first.
    pub fn start(&self, listener: TcpListener) {
        self.start_without_gossip(listener);
        self.0.spawn(run_gossip(self.clone()));
        self.0.spawn(monitor_reachability(self.clone()));
    }

    /// Like [`Self::start`], but never dials a peer to exchange directory entries or to check its own
    /// reachability. Mock peers need this: in one process, their sessions exhaust the file descriptors.
    pub fn start_without_gossip(&self, listener: TcpListener) {
        let shared = &self.0;
        shared.runtime.set(Handle::current()).expect("the transport is started once");
        shared.spawn(accept_connections(shared.clone(), listener));
        shared.spawn(shared.ticker.clone().run_ticks(shared.io_threads.clone()));
        shared.spawn(shared.clone().follow_directory());
        shared.spawn(shared.clone().detect_dead_peers());
    }

    /// Closes the listener and all sessions, and drops all handlers.
    pub fn shutdown(&self) {
        self.0.shutdown.cancel();
        self.0.reconcile_sessions();
        self.0.handlers.clear();
        self.0.ticker.stop();
    }

    pub fn local_node(&self) -> NodeId {
        self.0.local_node
    }

    pub fn io_threads(&self) -> &IoThreads {
        &self.0.io_threads
    }

    pub fn get_descriptor_budget(&self) -> &DescriptorBudget {
        &self.0.descriptors
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.0.directory
    }

    /// Routes the frames of `channel` from any consortium member to `handler`.
    pub fn register(&self, channel: Channel, handler: Arc<dyn Handler>) {
        self.0.handlers.insert(channel, Audience::Consortium, handler);
    }

    /// Routes the frames of `channel` from the own organization to `handler`, and drops others.
    pub fn register_internal(&self, channel: Channel, handler: Arc<dyn Handler>) {
        self.0.handlers.insert(channel, Audience::OwnOrganization, handler);
    }

    pub fn get_session(&self, link: Link) -> Option<Session> {
        self.0.sessions.get(link)
    }

    pub fn list_sessions(&self) -> Vec<Session> {
        self.0.sessions.list()
    }

    /// Lists the sibling links and, on the gateway, the maintained organization links.
    pub fn list_links(&self) -> Vec<LinkStatus> {
        self.0.sessions.list_required_links(&self.0)
    }

    /// Returns the session of `link`. Without one it waits, or makes one attempt for a bulk link.
    pub async fn connect(&self, link: Link, timeout: Duration) -> Result<Session, TransportError> {
        if let Ok(session) = self.require_session(link) {
            return Ok(session);
        }
        let opened = tokio::time::timeout(timeout, Box::pin(self.open_session(link))).await;
        opened.unwrap_or(Err(TransportError::NotConnected))
    }

    /// Queues a one-way frame on the session of `link`. Nothing is buffered without a session.
    pub fn send(&self, link: Link, channel: Channel, payload: &[u8]) -> Result<(), TransportError> {
        self.require_session(link)?.send(channel, payload)
    }

    /// Connects, sends a request and waits for its response, all within `timeout`.
    pub async fn call(
        &self,
        link: Link,
        channel: Channel,
        payload: &[u8],
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        let started_at = tokio::time::Instant::now();
        let session = self.connect(link, timeout).await?;
        session.call(channel, payload, timeout.saturating_sub(started_at.elapsed())).await
    }

    /// Connects within `timeout`, and then uses [`Session::call_with_idle_timeout`].
    pub async fn call_with_idle_timeout(
        &self,
        link: Link,
        channel: Channel,
        payload: &[u8],
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        self.connect(link, timeout).await?.call_with_idle_timeout(channel, payload, timeout).await
    }

    /// Names the own organization's gateway. Losing the role closes all organization sessions;
    /// gaining it dials all maintained links. Peers prefer the gateway of the highest `term`.
    pub fn set_gateway(&self, gateway: Option<NodeIndex>, term: u64) {
        self.0.gateway.send_replace(Gateway { index: gateway, term });
        self.0.reconcile_sessions();
    }

    pub fn gateway(&self) -> Option<NodeIndex> {
        self.0.gateway.borrow().index
    }

    /// Keeps the link to `organization` connected whenever this node is the gateway.
    pub fn maintain_link(&self, organization: OrganizationId) {
        let link = Link::Organization(organization);
        if organization != self.0.local_node.organization && self.0.sessions.mark_maintained(link) {
            ensure_link(&self.0, link);
        }
    }

    /// The tick on which organization links are read and written.
    pub fn ticker(&self) -> &Ticker {
        &self.0.ticker
    }

    /// Switches to a rotated station key and publishes the own addresses under it.
    pub fn replace_identity(
        &self,
        identity: StationIdentity,
        station_key: SigningKey,
    ) -> Result<(), DirectoryError> {
        let mut credential = self.0.credential.write();
        let current = self.0.directory.get_own_organization().entry.addresses.content.clone();
        let node_key = credential.node_key.content.clone();
        let replacement =
            Credential::new(station_key, AddressRecord { identity, ..current }, node_key);
        self.0.publish_own_record(replacement.addresses.clone())?;
        *credential = replacement;
        Ok(())
    }

    /// Replaces the own organization's nodes in the directory of every member.
    pub fn publish_addresses(&self, mut nodes: Vec<NodeAddress>) -> Result<(), DirectoryError> {
        nodes.sort_by_key(|node| node.index);
        let credential = self.0.credential.write();
        let current = self.0.directory.get_own_organization();
        if current.key_epoch > credential.addresses.content.identity.certificate.key_epoch {
            return Err(DirectoryError::OutdatedKey);
        }
        let current_version = current.entry.addresses.content.version;
        // The clock outranks versions that a node restored from a backup has forgotten.
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let version = now_ms.max(current_version.saturating_add(1));
        let identity = credential.addresses.content.identity.clone();
        let addresses = AddressRecord { identity, version, nodes };
        self.0.publish_own_record(addresses.sign(&credential.station_key))
    }

    /// Retires the keys that a verified `key` of another organization supersedes, and closes their
    /// sessions. Siblings switch keys one after another, so an own key has no effect here.
    pub fn observe_key(&self, key: KeyLineage<'_>) {
        if key.get_organization() != self.0.local_node.organization {
            self.0.retire_keys_below(key);
        }
    }

    /// Retires the keys of `organization` below `key_epoch`, in the lineage of its entry. The
    /// station calls it with each key epoch that it commits, which cuts off the siblings without it.
    pub fn observe_key_epoch(&self, organization: OrganizationId, key_epoch: KeyEpoch) {
        if let Some(record) = self.0.directory.get_organization(&organization) {
            self.0.retire_keys_below(KeyLineage { key_epoch, ..record.get_lineage() });
        }
    }

    /// Returns the epoch of an own key for which another organization has refused this node, unless a
    /// sibling is rotating to that key. The station has then been replaced, or has lost that rotation.
    /// `reported_epoch` is one for which a sibling was refused.
    pub fn find_unknown_own_epoch(&self, reported_epoch: KeyEpoch) -> Option<KeyEpoch> {
        let key_epoch = reported_epoch.max(*self.0.directory.shown_own_epoch.borrow());
        if key_epoch <= self.0.credential.read().addresses.identity.certificate.key_epoch {
            return None;
        }
        // The entry can also be that of the station which has replaced this one, at other addresses.
        let record = self.0.directory.get_own_organization();
        let credential = self.0.credential.read();
        let address =
            credential.addresses.nodes.iter().find(|it| it.index == self.0.local_node.index);
        let is_listed = address.is_some_and(|address| record.nodes.contains(address));
        Some(key_epoch).filter(|_| record.key_epoch < key_epoch || !is_listed)
    }

    /// Subscribes to the highest epoch of an own key for which another organization has refused this node.
    pub fn watch_shown_own_epoch(&self) -> watch::Receiver<KeyEpoch> {
        self.0.directory.shown_own_epoch.subscribe()
    }

    /// Makes a handshake with `node` that opens no session, and returns whether it has accepted this
    /// node's key. It has no timeout.
    pub async fn probe_acceptance(&self, node: NodeId) -> bool {
        let shared = &self.0;
        let attempt = async {
            let address = shared.directory.get_address(node)?;
            let _reservation = shared.descriptors.reserve_peer_socket(false, true).ok()?;
            let resolved = shared.resolvers.resolve_peer(node, &address.peer_address).await.ok()?;
            let mut stream = connect_tls(shared, &resolved, node).await.ok()?;
            exchange_greetings(shared, &mut stream, node, Purpose::Bulk).await.ok()
        };
        attempt.await.is_some()
    }

    /// Replaces the injected link faults.
    pub fn set_faults(&self, faults: LinkFaults) {
        self.0.faults.replace_faults(faults);
        self.list_sessions().iter().for_each(Session::wake_connection);
    }

    pub fn get_counters(&self) -> TransportCounters {
        self.0.counters.take_snapshot(self.0.ticker.get_tick_count())
    }

    fn require_session(&self, link: Link) -> Result<Session, TransportError> {
        let session = self.get_session(link);
        if let (None, Link::Organization(organization)) = (&session, link) {
            self.maintain_link(organization);
        }
        session.ok_or(TransportError::NotConnected)
    }

    async fn open_session(&self, link: Link) -> Result<Session, TransportError> {
        if let Link::Bulk(target) = link {
            return self.open_bulk_session(target).await;
        }
        loop {
            let opened = self.0.sessions.session_opened.notified();
            match self.get_session(link) {
                Some(session) => return Ok(session),
                None => opened.await,
            }
        }
    }

    async fn open_bulk_session(&self, target: NodeId) -> Result<Session, TransportError> {
        let direct = self.dial_bulk_session(target);
        if !self.0.reachability.is_peer_outbound_only(&target.organization) {
            return direct.await;
        }
        // Only its gateway is known to be unreachable, so either attempt may succeed.
        let attempts = [open_by_callback(self, target).boxed(), direct.boxed()];
        Ok(select_ok(attempts).await?.0)
    }

    pub(crate) async fn dial_bulk_session(
        &self,
        target: NodeId,
    ) -> Result<Session, TransportError> {
        let _guard = self.0.sessions.get_bulk_dial_lock(Link::Bulk(target)).lock_owned().await;
        if let Some(session) = self.get_session(Link::Bulk(target)) {
            return Ok(session);
        }
        match dial_node(&self.0, target, Purpose::Bulk).await {
            Ok(DialOutcome::Connected(session)) => Ok(session),
            Ok(DialOutcome::Redirected(_)) => Err(TransportError::NotConnected),
            Err(error) => Err(TransportError::ConnectFailed(error.to_string())),
        }
    }
}

impl Shared {
    pub fn is_running(&self) -> bool {
        self.runtime.get().is_some() && !self.shutdown.is_cancelled()
    }

    pub fn is_gateway(&self) -> bool {
        self.gateway.borrow().index == Some(self.local_node.index)
    }

    /// Runs `task` until it ends or the transport shuts down. Callable from any thread.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(runtime) = self.runtime.get() {
            runtime.spawn(self.shutdown.clone().run_until_cancelled_owned(task));
        }
    }

    pub fn list_sibling_links(&self) -> Vec<Link> {
        let nodes = self.directory.list_nodes(&self.local_node.organization).into_iter();
        nodes
            .filter(|&node| node != self.local_node)
            .map(|node| Link::Sibling(node.index))
            .collect()
    }

    pub fn find_reason_to_close(&self, info: &SessionInfo) -> Option<&'static str> {
        if self.shutdown.is_cancelled() {
            Some("the node is shutting down")
        } else if matches!(info.link, Link::Organization(_)) && !self.is_gateway() {
            Some("this node is not the gateway")
        } else if self.directory.judge_key(info.record.get_lineage()) != KeyStanding::Current {
            Some("the station key is no longer current")
        } else if self.directory.is_peer_withdrawn(&info.peer.organization) {
            Some(WITHDRAWAL_REASON)
        } else {
            None
        }
    }

    fn publish_own_record(&self, addresses: Signed<AddressRecord>) -> Result<(), DirectoryError> {
        let record = DirectoryEntry { addresses, membership: None }.verify(None)?;
        let expected = self.local_node.organization;
        if record.id != expected {
            return Err(DirectoryError::WrongOrganization { expected, actual: record.id });
        }
        self.directory.merge_record(Arc::new(record))
    }

    fn retire_keys_below(self: &Arc<Self>, key: KeyLineage<'_>) {
        if self.directory.observe_key(key) {
            self.reconcile_sessions();
        }
    }

    /// Closes the sessions that are no longer allowed and dials the links that lack one.
    pub fn reconcile_sessions(self: &Arc<Self>) {
        for session in self.sessions.list() {
            if let Some(reason) = self.find_reason_to_close(session.info()) {
                session.close_with_reason(reason);
            }
        }
        let required =
            self.sessions.list_required_links(self).into_iter().map(|status| status.link);
        for link in required.chain(self.list_sibling_links()) {
            ensure_link(self, link);
        }
        if self.reachability.is_outbound_only() {
            let mut records = self.directory.list_organizations();
            records.retain(|record| record.id != self.local_node.organization);
            records.iter().for_each(|record| ensure_link(self, Link::Organization(record.id)));
        }
    }

    async fn follow_directory(self: Arc<Self>) {
        let mut changes = self.directory.subscribe();
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            self.reconcile_sessions();
        }
    }

    async fn detect_dead_peers(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TICK_INTERVAL).await;
            self.sessions.list().iter().for_each(Session::advance_liveness_tick);
        }
    }
}
