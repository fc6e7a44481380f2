//! Transports of several nodes in one process, with real TLS on loopback, for tests.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use realmlog_protocol::{Signable, SigningKey, StationIdentity, VerifyingKey};

use crate::{
    AddressRecord, Channel, ConsortiumMembership, DEFAULT_MAX_TICK_INTERVAL, DirectoryEntry, Frame,
    NodeAddress, NodeIndex, ProtocolVersion, Session, Transport, TransportConfig,
};
use realmlog_engine::connection::RELEASE_PROBE_CHANNEL;

/// A consortium whose transports all know each other. Dropping it shuts them down.
///
/// It keeps every port bound, so no other test can take the port of a stopped node. A stopped node
/// therefore leaves connection attempts unanswered instead of refusing them.
pub struct TestNetwork {
    /// Applies to organizations added later.
    pub max_tick_interval: Duration,
    consortium_key: SigningKey,
    nodes: Mutex<Vec<TestNode>>,
}

struct TestNode {
    config: TransportConfig,
    listener: TcpListener,
    transport: Transport,
}

impl TestNetwork {
    pub fn new() -> Self {
        Self::with_consortium_key(SigningKey::generate())
    }

    /// Creates a network whose members accept those of any other network with `consortium_key`.
    pub fn with_consortium_key(consortium_key: SigningKey) -> Self {
        Self {
            max_tick_interval: DEFAULT_MAX_TICK_INTERVAL,
            consortium_key,
            nodes: Mutex::default(),
        }
    }

    pub fn get_consortium_key(&self) -> &SigningKey {
        &self.consortium_key
    }

    /// Adds an organization with random keys. See [`TestNetwork::add_organization`].
    pub fn add_generated_organization(&self, name: &str, node_count: u16) -> Vec<Transport> {
        let [root_key, next_root_key, station_key] =
            std::array::from_fn(|_| SigningKey::generate());
        let identity = StationIdentity::create_organization(
            &root_key,
            &next_root_key.public_key(),
            station_key.public_key(),
        );
        self.add_organization(name, identity, station_key, node_count)
    }

    /// Returns transports that are bound and in every directory, but not started.
    pub fn add_organization(
        &self,
        name: &str,
        identity: StationIdentity,
        station_key: SigningKey,
        node_count: u16,
    ) -> Vec<Transport> {
        let (listeners, addresses): (Vec<_>, Vec<_>) = (0..node_count).map(bind_node).unzip();
        let organization = identity.genesis.compute_id();
        let membership = ConsortiumMembership { organization, name: name.to_owned(), version: 0 };
        let entry = DirectoryEntry {
            addresses: AddressRecord { identity, version: 0, nodes: addresses }.sign(&station_key),
            membership: Some(membership.sign(&self.consortium_key)),
        };
        let mut nodes = self.nodes.lock();
        let first_new_index = nodes.len();
        for (node_index, listener) in (0..).zip(listeners) {
            let config = TransportConfig {
                node_index,
                entry: entry.clone(),
                station_key: station_key.clone(),
                consortium_key: VerifyingKey::parse(&self.consortium_key.public_key()).ok(),
                max_tick_interval: self.max_tick_interval,
                core_count: 1,
            };
            let transport = create_transport(&config, ProtocolVersion::LATEST, &nodes);
            nodes.push(TestNode { config, listener, transport });
        }
        for node in &nodes[..first_new_index] {
            node.transport.directory().insert_entry(entry.clone()).expect("the entry is valid");
        }
        nodes[first_new_index..].iter().map(|node| node.transport.clone()).collect()
    }

    /// Starts `transport` on the current runtime.
    pub fn start(&self, transport: &Transport) {
        let nodes = self.nodes.lock();
        let listener = nodes[find_node(&nodes, transport)].listener.try_clone();
        transport.start(listener.and_then(TryInto::try_into).expect("the listener can be shared"));
    }

    /// Shuts `old` down and returns a new transport of the same node, as after a process restart.
    pub fn recreate(&self, old: &Transport) -> Transport {
        self.recreate_with_protocol(old, ProtocolVersion::LATEST)
    }

    /// Like [`Self::recreate`], but the new transport offers no protocol above `version`. With
    /// [`ProtocolVersion::V2`] it counts as release 0.3.0 if it runs a station or is passed to
    /// [`answer_release_probes`], and otherwise as an earlier one.
    pub fn recreate_with_protocol(&self, old: &Transport, version: ProtocolVersion) -> Transport {
        old.shutdown();
        let mut nodes = self.nodes.lock();
        let index = find_node(&nodes, old);
        nodes[index].transport = create_transport(&nodes[index].config, version, &nodes);
        nodes[index].transport.clone()
    }
}

impl Default for TestNetwork {
    fn default() -> Self {
        Self::new()
    }
}

impl Drop for TestNetwork {
    fn drop(&mut self) {
        self.nodes.get_mut().iter().for_each(|node| node.transport.shutdown());
    }
}

/// Starts node `node_index` of the organization of `entry` with other keys. It is in no directory,
/// so it can only dial.
pub fn start_unlisted_node(
    mut entry: DirectoryEntry,
    node_index: NodeIndex,
    identity: StationIdentity,
    station_key: SigningKey,
) -> Transport {
    entry.addresses.content.identity = identity;
    let config = TransportConfig {
        node_index,
        entry,
        station_key,
        consortium_key: None,
        max_tick_interval: DEFAULT_MAX_TICK_INTERVAL,
        core_count: 1,
    };
    let transport = create_transport(&config, ProtocolVersion::LATEST, &[]);
    let listener = bind_node(node_index).0.try_into().expect("a runtime is running");
    transport.start_without_gossip(listener);
    transport
}

/// Makes `transport`, which runs no station, answer the request that identifies release 0.3.0.
pub fn answer_release_probes(transport: &Transport) {
    let answer = |_: &Session, frames: Vec<Frame>| {
        frames.into_iter().filter_map(|frame| frame.responder).for_each(|it| it.respond(&[0]));
    };
    transport.register(RELEASE_PROBE_CHANNEL, Arc::new(answer));
}

/// Sends `payload` even if it exceeds the frame limit, followed by an empty frame that flushes it.
pub fn send_unchecked_frame(session: &Session, channel: Channel, payload: &[u8]) {
    session.push_unchecked_frame(channel, payload);
    let _ = session.send(channel, &[]);
}

fn bind_node(index: u16) -> (TcpListener, NodeAddress) {
    let listener = TcpListener::bind("127.0.0.1:0").expect("a loopback port is free");
    listener.set_nonblocking(true).expect("the listener supports non-blocking mode");
    let peer_address = listener.local_addr().expect("the listener is bound").to_string();
    (listener, NodeAddress { index, peer_address, client_url: String::new() })
}

fn create_transport(
    config: &TransportConfig,
    version: ProtocolVersion,
    known_nodes: &[TestNode],
) -> Transport {
    let transport = Transport::with_protocol_version(config.clone(), version)
        .expect("the identity certifies station_key");
    for node in known_nodes {
        transport.directory().insert_entry(node.config.entry.clone()).expect("the entry is valid");
    }
    transport
}

fn find_node(nodes: &[TestNode], transport: &Transport) -> usize {
    let index = nodes.iter().position(|node| node.transport.local_node() == transport.local_node());
    index.expect("the transport belongs to this network")
}
