//! Grants, revocations, keys and rules versions.

use bytes::Bytes;
use realmlog_core::EvidenceCache;
use realmlog_protocol::*;
use realmlog_station::Annotation;
use realmlog_station::{ClientId, MAX_CONTROL_EVENTS, StationConfig, StationKeys};

use crate::harness::*;

#[tokio::test]
async fn bulk_grants_give_credentials_that_verify_offline_and_a_retry_repeats_them() {
    let cluster = Cluster::start(3).await;
    let follower = &cluster.find_follower().station;
    let (person, person_event) = cluster.build_grant(None);
    let mut events = vec![person_event];
    events.extend((0..600).map(|_| cluster.build_grant(Some(&person)).1));
    events[300].signature = events[301].signature;
    let results = follower.submit_control(ClientId::generate(), events.clone()).await;
    let failures: Vec<_> = results
        .iter()
        .enumerate()
        .filter_map(|(index, result)| Some((index, result.as_ref().err()?.code)))
        .collect();
    assert_eq!(failures, [(300, ErrorCode::InvalidSignature)]);
    let evidence_id = results[600].as_ref().unwrap().evidence_id.unwrap();
    let cache = EvidenceCache::default();
    cache.verify_and_insert(&follower.load_credential(&evidence_id).unwrap().objects);
    assert_eq!(cache.get_bundle(&evidence_id).unwrap().get_identity(), person.get_identity());
    assert_eq!(follower.submit_control(ClientId::generate(), events.clone()).await, results);
    let oversized = follower
        .submit_control(ClientId::generate(), vec![events.remove(0); MAX_CONTROL_EVENTS + 1])
        .await;
    assert_eq!(oversized[0].as_ref().unwrap_err().code, ErrorCode::RequestTooLarge);
}

#[tokio::test]
async fn every_node_refuses_a_reader_as_soon_as_the_revocation_is_confirmed() {
    let cluster = Cluster::start(3).await;
    let person = cluster.add_signer(None).await;
    let agent = cluster.add_signer(Some(&person)).await;
    let check_reader = async |node: &TestNode| {
        let authority = node.station.read_authority().await.unwrap();
        authority
            .check_reader(&node.station.resolve_bundle(&agent.evidence_id).unwrap())
            .map_err(|rejection| rejection.code)
    };
    assert_eq!(check_reader(cluster.find_follower()).await, Ok(()));
    cluster
        .wait_for_leader()
        .await
        .submit_control_event(cluster.build_revocation(&person))
        .await
        .unwrap();
    for node in &cluster.nodes {
        assert_eq!(check_reader(node).await, Err(ErrorCode::GrantRevoked));
        // The entries of the grant and of its person.
        assert_eq!(*node.station.watch_revocation_count().borrow(), 2);
    }
}

#[tokio::test]
async fn the_first_annotation_of_a_key_stays() {
    let cluster = Cluster::start(3).await;
    let station = &cluster.find_follower().station;
    for value in ["first", "second"] {
        station
            .write_annotations(vec![Annotation {
                key: Hash::ZERO,
                previous_key: None,
                value: value.into(),
            }])
            .await
            .unwrap();
        assert_eq!(station.read_annotation(&Hash::ZERO), Ok(Some(Bytes::from("first"))));
    }
    let oversized = station
        .write_annotations(vec![Annotation {
            key: Hash::ZERO,
            previous_key: None,
            value: vec![0; 1025].into(),
        }])
        .await;
    assert_eq!(oversized.unwrap_err().code, ErrorCode::RequestTooLarge);
}

#[tokio::test]
async fn an_installed_key_becomes_current_and_old_credentials_still_work() {
    let cluster = Cluster::start(3).await;
    let (owner, genesis) = cluster.create_realm().await;
    let (signing_key, old_identity) = (SigningKey::generate(), &cluster.keys.identity);
    let key_epoch = KeyEpoch { root_generation: 0, counter: 1 };
    let certificate = StationCertificate {
        station_key: signing_key.public_key(),
        key_epoch,
        ..old_identity.certificate.content
    };
    let build_keys = |root_key| StationKeys {
        signing_key: signing_key.clone(),
        identity: StationIdentity {
            certificate: certificate.clone().sign(root_key),
            ..old_identity.clone()
        },
    };
    let keys = build_keys(&cluster.root_key);
    for node in &cluster.nodes {
        assert_eq!(
            node.station.install_keys(build_keys(&signing_key)).unwrap_err().code,
            ErrorCode::InvalidEvidence
        );
        node.station.install_keys(keys.clone()).unwrap();
    }
    let node = &cluster.nodes[0];
    wait_for("the new key epoch", async || {
        node.station.get_status().key_epoch.filter(|current| *current == key_epoch)
    })
    .await;
    let post = build_post(&owner, &genesis);
    expect_receipt(node.submit_event(&post).await)
        .verify(&post.event.compute_id(), &keys.identity.verify().unwrap())
        .unwrap();
    assert_eq!(
        node.station.install_keys(cluster.keys.clone()).unwrap_err().code,
        ErrorCode::RetiredKeyEpoch
    );
}

#[tokio::test]
async fn a_rules_version_is_enabled_only_when_every_replica_supports_it() {
    let mut cluster = Cluster::start(3).await;
    let upgraded_config =
        StationConfig { max_rules_version: RULES_VERSION + 1, ..StationConfig::default() };
    for index in 0..3 {
        cluster.add_signer(None).await;
        assert_eq!(cluster.nodes[0].station.get_status().rules_version, RULES_VERSION);
        cluster.restart_node(index, upgraded_config.clone(), false).await;
    }
    let is_enabled = |node: &TestNode| node.station.get_status().rules_version == RULES_VERSION + 1;
    wait_for("the new version", async || cluster.nodes.iter().all(is_enabled).then_some(())).await;
}

#[tokio::test]
async fn revocations_that_have_left_the_control_state_stay_in_force_after_a_restart() {
    let mut cluster = Cluster::start(1).await;
    let (signers, grants): (Vec<_>, Vec<_>) = (0..1_100).map(|_| cluster.build_grant(None)).unzip();
    let revocations: Vec<_> =
        signers.iter().map(|signer| cluster.build_revocation(signer)).collect();
    let station = &cluster.wait_for_leader().await.station;
    let granted = station.submit_control(ClientId::generate(), grants.clone()).await;
    let evidence_id = granted[0].as_ref().unwrap().evidence_id.unwrap();
    let receipts = station.submit_control(ClientId::generate(), revocations.clone()).await;
    assert!(receipts.iter().all(Result::is_ok));
    let state_bytes = station.read_control_state(|control| encode(control).len());
    assert!(state_bytes < 10 * signers.len(), "the control state has {state_bytes} bytes");

    cluster.restart_node(0, StationConfig::default(), false).await;
    let station = &cluster.wait_for_leader().await.station;
    let authority = station.read_authority().await.unwrap();
    let verdict = authority.check_reader(&station.resolve_bundle(&evidence_id).unwrap());
    assert_eq!(verdict.unwrap_err().code, ErrorCode::GrantRevoked);
    for (repeated, original) in
        station.submit_control(ClientId::generate(), revocations).await.into_iter().zip(receipts)
    {
        assert_eq!(repeated.unwrap().commit_number, original.unwrap().commit_number);
    }
    for result in station.submit_control(ClientId::generate(), grants).await {
        assert_eq!(result.unwrap_err().code, ErrorCode::GrantRevoked);
    }
}
