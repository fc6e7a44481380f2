//! Membership, key epochs and the spread of the directory.

use realmlog_protocol::{KeyEpoch, Signable, SigningKey, StationCertificate, StationIdentity};
use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{
    DEFAULT_MAX_TICK_INTERVAL, DirectoryEntry, DirectoryError, Link, Transport, TransportConfig,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::*;

fn get_own_entry(node: &Transport) -> DirectoryEntry {
    node.directory().get_own_organization().entry.clone()
}

fn create_identity() -> (SigningKey, SigningKey, StationIdentity) {
    let [root_key, next_key, station_key] = std::array::from_fn(|_| SigningKey::generate());
    let identity = StationIdentity::create_organization(
        &root_key,
        &next_key.public_key(),
        station_key.public_key(),
    );
    (root_key, station_key, identity)
}

#[tokio::test]
async fn organization_without_membership_is_refused() {
    let consortium_key = SigningKey::generate();
    let network = TestNetwork::with_consortium_key(consortium_key.clone());
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (_, station_key, identity) = create_identity();
    let other_member =
        TestNetwork::new().add_organization("beta", identity, station_key.clone(), 1);
    let outsider = Transport::new(TransportConfig {
        node_index: 0,
        entry: get_own_entry(&other_member[0]),
        station_key,
        consortium_key: realmlog_protocol::VerifyingKey::parse(&consortium_key.public_key()).ok(),
        max_tick_interval: DEFAULT_MAX_TICK_INTERVAL,
        core_count: 1,
    })
    .unwrap();
    outsider.directory().insert_entry(get_own_entry(&alpha[0])).unwrap();
    let error = outsider.connect(Link::Bulk(alpha[0].local_node()), TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("no membership"), "{error}");
    assert_eq!(alpha[0].directory().list_organizations().len(), 1);
}

#[tokio::test]
async fn altered_entries_are_refused() {
    let network = TestNetwork::new();
    let alpha = network.add_generated_organization("alpha", 1);
    let beta = network.add_generated_organization("beta", 1);
    let beta_id = beta[0].local_node().organization;
    let mut entry = get_own_entry(&beta[0]);
    entry.addresses.content.version += 1;
    let result = alpha[0].directory().insert_entry(entry);
    assert_eq!(result, Err(DirectoryError::InvalidAddressSignature(beta_id)));
    let entry = DirectoryEntry {
        membership: get_own_entry(&alpha[0]).membership,
        ..get_own_entry(&beta[0])
    };
    assert_eq!(alpha[0].directory().insert_entry(entry), Err(DirectoryError::NotAMember(beta_id)));
}

#[tokio::test]
async fn retired_station_key_loses_its_sessions() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (root_key, old_key, mut identity) = create_identity();
    let beta = network.add_organization("beta", identity.clone(), old_key, 2);
    start_nodes(&network, &beta);
    let link = Link::Bulk(alpha[0].local_node());
    let retired_session = connect_stable(&beta[1], link).await;
    let sibling_session = connect_stable(&beta[0], Link::Sibling(1)).await;

    let (new_key, key_epoch) =
        (SigningKey::generate(), KeyEpoch { root_generation: 0, counter: 1 });
    let station_key = new_key.public_key();
    identity.certificate =
        StationCertificate { station_key, key_epoch, ..identity.certificate.content }
            .sign(&root_key);
    beta[0].replace_identity(identity.clone(), new_key.clone()).unwrap();
    wait_until("the retired session is closed", || retired_session.is_closed()).await;
    let error = beta[1].connect(link, TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("retired key epoch"), "{error}");

    assert!(!sibling_session.is_closed());
    beta[0].observe_key_epoch(beta[0].local_node().organization, key_epoch);
    assert!(sibling_session.is_closed());
    beta[1].replace_identity(identity, new_key).unwrap();
    connect_stable(&beta[1], link).await;
    connect_stable(&beta[1], Link::Sibling(0)).await;
}

#[tokio::test]
async fn new_member_and_new_addresses_reach_every_node() {
    let consortium_key = SigningKey::generate();
    let network = TestNetwork::with_consortium_key(consortium_key.clone());
    let members =
        ["alpha", "beta", "gamma"].map(|name| start_organization(&network, name, 2).0).concat();
    let newcomer_network = TestNetwork::with_consortium_key(consortium_key);
    let newcomer = start_organization(&newcomer_network, "delta", 1).0.remove(0);
    newcomer.directory().insert_entry(get_own_entry(&members[0])).unwrap();
    wait_until("the newcomer knows all", || newcomer.directory().list_organizations().len() == 4)
        .await;

    let mut addresses = newcomer.directory().get_own_organization().nodes.clone();
    addresses[0].client_url = "https://delta.example".to_owned();
    newcomer.publish_addresses(addresses.clone()).unwrap();
    let has_addresses = |node: &Transport| {
        node.directory().find_by_name("delta").is_some_and(|record| record.nodes == addresses)
    };
    wait_until("all know the new addresses", || members.iter().all(has_addresses)).await;
}

#[tokio::test]
async fn non_tls_input_closes_only_its_own_connection() {
    let network = TestNetwork::new();
    let (nodes, _) = start_organization(&network, "alpha", 2);
    let address = nodes[0].directory().get_address(nodes[0].local_node()).unwrap().peer_address;
    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(tokio::time::timeout(TIMEOUT, socket.read_to_end(&mut Vec::new())).await.is_ok());
    connect_stable(&nodes[1], Link::Bulk(nodes[0].local_node())).await;
}

#[tokio::test]
async fn second_rotation_from_one_root_key_is_neither_stored_nor_connected() {
    let consortium_key = SigningKey::generate();
    let network = TestNetwork::with_consortium_key(consortium_key.clone());
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let [first_root, second_root, station_key] = std::array::from_fn(|_| SigningKey::generate());
    let identity = StationIdentity::create_organization(
        &first_root,
        &second_root.public_key(),
        station_key.public_key(),
    );
    let beta = network.add_organization("beta", identity.clone(), station_key.clone(), 1);
    let entries = [0, 1].map(|counter| {
        let mut identity = identity.clone();
        let rotation = realmlog_protocol::RootRotation {
            predecessor: identity.certificate.root,
            root_key: second_root.public_key(),
            next_root_key_hash: realmlog_protocol::hash_root_key(
                &SigningKey::generate().public_key(),
            ),
        };
        identity.rotations.push(rotation.sign(&second_root));
        let root = identity.verify_root().unwrap().get_evidence_id();
        let key_epoch = KeyEpoch { root_generation: 1, counter };
        identity.certificate =
            StationCertificate { root, key_epoch, ..identity.certificate.content }
                .sign(&second_root);
        let addresses = realmlog_transport::AddressRecord {
            identity,
            ..get_own_entry(&beta[0]).addresses.content
        };
        DirectoryEntry { addresses: addresses.sign(&station_key), ..get_own_entry(&beta[0]) }
    });

    entries.iter().for_each(|entry| alpha[0].directory().insert_entry(entry.clone()).unwrap());

    let stored = alpha[0].directory().find_by_name("beta").unwrap();
    assert_eq!(stored.entry, entries[0]);
    let conflicting_node = Transport::new(TransportConfig {
        node_index: 0,
        entry: entries[1].clone(),
        station_key,
        consortium_key: realmlog_protocol::VerifyingKey::parse(&consortium_key.public_key()).ok(),
        max_tick_interval: DEFAULT_MAX_TICK_INTERVAL,
        core_count: 1,
    })
    .unwrap();
    conflicting_node.directory().insert_entry(get_own_entry(&alpha[0])).unwrap();
    let result = conflicting_node.connect(Link::Bulk(alpha[0].local_node()), TIMEOUT).await;
    assert!(result.unwrap_err().to_string().contains("rotation that conflicts"));
}
