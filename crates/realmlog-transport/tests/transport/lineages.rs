//! Retired root keys, conflicting rotations and the consortium's root statements.

use realmlog_protocol::{
    KeyEpoch, KeyLineage, KeyStanding, RootRotation, Signable, Signed, SigningKey,
    StationCertificate, StationIdentity, hash_root_key,
};
use realmlog_transport::testing::{TestNetwork, start_unlisted_node};
use realmlog_transport::{ConsortiumRoot, DirectoryError, Link, Transport};

use crate::support::*;

#[derive(Clone)]
struct Keys {
    identity: StationIdentity,
    next_root_key: SigningKey,
    station_key: SigningKey,
}

impl Keys {
    fn generate() -> Self {
        let [root_key, next_root_key, station_key] =
            std::array::from_fn(|_| SigningKey::generate());
        let (next, station) = (next_root_key.public_key(), station_key.public_key());
        let identity = StationIdentity::create_organization(&root_key, &next, station);
        Self { identity, next_root_key, station_key }
    }

    /// Each call commits to another next key, so two calls on one value conflict.
    fn rotate_root(&self) -> Self {
        let (root_key, mut identity) = (&self.next_root_key, self.identity.clone());
        let [next_root_key, station_key] = std::array::from_fn(|_| SigningKey::generate());
        let rotation = RootRotation {
            predecessor: identity.certificate.root,
            root_key: root_key.public_key(),
            next_root_key_hash: hash_root_key(&next_root_key.public_key()),
        };
        identity.rotations.push(rotation.sign(root_key));
        let root = identity.verify_root().unwrap();
        let certificate = StationCertificate {
            root: root.get_evidence_id(),
            station_key: station_key.public_key(),
            key_epoch: KeyEpoch { root_generation: root.get_generation(), counter: 0 },
            ..identity.certificate.content
        };
        identity.certificate = certificate.sign(root_key);
        Self { identity, next_root_key, station_key }
    }

    fn start_nodes(&self, network: &TestNetwork, node_count: u16) -> Vec<Transport> {
        let (identity, key) = (self.identity.clone(), self.station_key.clone());
        let nodes = network.add_organization("beta", identity, key, node_count);
        start_nodes(network, &nodes);
        nodes
    }

    fn confirm_root(&self, consortium_key: &SigningKey, version: u64) -> Signed<ConsortiumRoot> {
        let root = self.identity.verify_root().unwrap();
        ConsortiumRoot { organization: root.organization, lineage: root.lineage.to_vec(), version }
            .sign(consortium_key)
    }

    fn get_standing(&self, node: &Transport) -> KeyStanding {
        let roots = &self.identity.verify_root().unwrap().lineage;
        node.directory()
            .judge_key(KeyLineage { roots, key_epoch: self.identity.certificate.key_epoch })
    }
}

#[tokio::test]
async fn only_the_current_lineage_connects_as_a_sibling() {
    let (network, first) = (TestNetwork::new(), Keys::generate());
    let second = first.rotate_root();
    let third = second.rotate_root();
    // The node has no replicated state that could tell it which key epoch has committed.
    let node = third.start_nodes(&network, 1).remove(0);
    let connect = async |keys: Keys| {
        let entry = node.directory().get_own_organization().entry.clone();
        let dialer = start_unlisted_node(entry, 7, keys.identity, keys.station_key);
        let result = dialer.connect(Link::Bulk(node.local_node()), TIMEOUT).await;
        dialer.shutdown();
        result.map(drop).map_err(|error| error.to_string())
    };
    let conflicting = first.rotate_root();
    for (keys, reason) in [
        (first, "retired key epoch"),
        (second.rotate_root(), "rotation that conflicts"),
        (second, "retired key epoch"),
        (conflicting.rotate_root().rotate_root(), "rotation that conflicts"),
        (conflicting, "rotation that conflicts"),
    ] {
        let error = connect(keys).await.unwrap_err();
        assert!(error.contains("the peer refused") && error.contains(reason), "{error}");
    }
    assert_eq!(node.directory().get_own_organization().entry.addresses.identity, third.identity);
    connect(third).await.unwrap();
}

#[tokio::test]
async fn confirmed_root_replaces_a_conflicting_entry_on_every_node() {
    let consortium_key = SigningKey::generate();
    let [network, genuine_network] =
        std::array::from_fn(|_| TestNetwork::with_consortium_key(consortium_key.clone()));
    let members = ["alpha", "gamma"].map(|name| start_organization(&network, name, 2).0).concat();
    let first = Keys::generate();
    let (genuine, conflicting) = (first.rotate_root(), first.rotate_root().rotate_root());
    let impostor = conflicting.start_nodes(&network, 1).remove(0);
    let impostor_session = connect_stable(&impostor, Link::Bulk(members[3].local_node())).await;
    let genuine_node = genuine.start_nodes(&genuine_network, 1).remove(0);
    let genuine_entry = genuine_node.directory().get_own_organization().entry.clone();
    assert_eq!(genuine.get_standing(&members[0]), KeyStanding::Conflicting);

    let directory = members[0].directory();
    directory.insert_confirmed_root(genuine.confirm_root(&consortium_key, 2)).unwrap();
    directory.insert_entry(genuine_entry.clone()).unwrap();

    let has_genuine_entry =
        |node: &Transport| node.directory().find_by_name("beta").unwrap().entry == genuine_entry;
    wait_until("all list the genuine entry", || members.iter().all(has_genuine_entry)).await;
    wait_until("the impostor's session is closed", || impostor_session.is_closed()).await;
    for node in &members {
        node.directory()
            .insert_confirmed_root(conflicting.confirm_root(&consortium_key, 1))
            .unwrap();
        assert_eq!(conflicting.get_standing(node), KeyStanding::Conflicting);
        assert_eq!(first.get_standing(node), KeyStanding::Retired);
        assert_eq!(genuine.rotate_root().get_standing(node), KeyStanding::Current);
    }
}

#[tokio::test]
async fn root_statement_needs_the_consortium_key_and_disconnects_no_sibling() {
    let consortium_key = SigningKey::generate();
    let (network, first) =
        (TestNetwork::with_consortium_key(consortium_key.clone()), Keys::generate());
    let (genuine, conflicting) = (first.rotate_root(), first.rotate_root());
    let nodes = genuine.start_nodes(&network, 2);
    let (directory, organization) = (nodes[0].directory(), nodes[0].local_node().organization);
    let empty = ConsortiumRoot { organization, lineage: Vec::new(), version: 1 };
    for invalid in [conflicting.confirm_root(&first.next_root_key, 1), empty.sign(&consortium_key)]
    {
        let result = directory.insert_confirmed_root(invalid);
        assert_eq!(result, Err(DirectoryError::InvalidRootStatement(organization)));
    }

    directory.insert_confirmed_root(conflicting.confirm_root(&consortium_key, 1)).unwrap();

    assert_eq!(genuine.get_standing(&nodes[0]), KeyStanding::Current);
    assert_eq!(conflicting.get_standing(&nodes[0]), KeyStanding::Conflicting);
    connect_stable(&nodes[1], Link::Sibling(0)).await;
}

#[tokio::test]
async fn new_key_on_an_outdated_sibling_reverts_no_address() {
    let (network, keys) = (TestNetwork::new(), Keys::generate());
    let nodes =
        network.add_organization("beta", keys.identity.clone(), keys.station_key.clone(), 3);
    let Keys { identity, station_key, .. } = keys.rotate_root();
    let install_key =
        |node: &Transport| node.replace_identity(identity.clone(), station_key.clone());
    let get_record = |node: &Transport| node.directory().get_own_organization();
    let send_entry = |source, target: &Transport| {
        target.directory().insert_entry(get_record(source).entry.clone()).unwrap()
    };
    let mut addresses = get_record(&nodes[0]).nodes.clone();
    addresses[0].peer_address = "127.0.0.1:1".to_owned();
    nodes[0].publish_addresses(addresses.clone()).unwrap();

    install_key(&nodes[1]).unwrap();
    send_entry(&nodes[1], &nodes[0]);
    install_key(&nodes[0]).unwrap();

    for node in &nodes {
        send_entry(&nodes[0], node);
        assert_eq!(get_record(node).nodes, addresses);
    }
    assert_eq!(nodes[2].publish_addresses(addresses), Err(DirectoryError::OutdatedKey));
}
