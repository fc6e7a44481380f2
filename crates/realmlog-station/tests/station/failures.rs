//! Partitions, restarts, lost and full disks.

use realmlog_protocol::*;
use realmlog_station::{ClientId, StationConfig};
use realmlog_store::disk::DiskFaults;
use realmlog_transport::{LinkFaults, PeerSelector};

use crate::harness::*;

#[tokio::test]
async fn a_leader_without_a_majority_admits_and_signs_nothing() {
    let cluster = Cluster::start(3).await;
    let (owner, genesis) = cluster.create_realm().await;
    let (old_leader, follower) = (cluster.wait_for_leader().await, cluster.find_follower());
    let signature_count = old_leader.station.get_counters().signatures_made;
    old_leader.transport.set_faults(LinkFaults::block(PeerSelector::All));
    let post = build_post(&owner, &genesis);
    let outcome =
        old_leader.station.submit(ClientId::generate(), vec![post.clone()]).await.remove(0);
    assert!(
        matches!(&outcome, Outcome::Unknown(rejection) if rejection.code == ErrorCode::AuthorityUnavailable),
        "{outcome:?}"
    );
    assert_eq!(old_leader.station.get_counters().signatures_made, signature_count);
    follower.submit_control_event(cluster.build_revocation(&owner)).await.unwrap();
    old_leader.transport.set_faults(LinkFaults::default());
    assert_eq!(expect_refusal(old_leader.submit_event(&post).await), ErrorCode::GrantRevoked);
}

#[tokio::test]
async fn receipts_revocations_and_frontiers_survive_a_restart() {
    let mut cluster = Cluster::start(1).await;
    let (owner, genesis) = cluster.create_realm().await;
    let agent = cluster.add_signer(Some(&owner)).await;
    cluster.nodes[0].submit_control_event(cluster.build_revocation(&agent)).await.unwrap();
    let post = build_post(&owner, &genesis);
    let receipt = expect_receipt(cluster.nodes[0].submit_event(&post).await);
    cluster.restart_node(0, StationConfig::default(), false).await;
    let node = &cluster.nodes[0];
    assert_eq!(expect_receipt(node.submit_event(&post).await), receipt);
    assert_eq!(
        expect_refusal(node.submit_event(&build_post(&agent, &genesis)).await),
        ErrorCode::GrantRevoked
    );
    assert_eq!(
        expect_receipt(node.submit_event(&build_post(&owner, &genesis)).await).header.number,
        2
    );
}

#[tokio::test]
async fn a_wiped_replica_gets_the_whole_state_from_a_snapshot() {
    let mut cluster = Cluster::start(3).await;
    let (owner, genesis) = cluster.create_realm().await;
    let agent = cluster.add_signer(Some(&owner)).await;
    cluster.nodes[0].submit_control_event(cluster.build_revocation(&agent)).await.unwrap();
    for node in &cluster.nodes {
        node.station.read_authority().await.unwrap();
        node.station.get_consensus().compact_log().await.unwrap();
    }
    cluster.restart_node(2, StationConfig::default(), true).await;
    let receipt =
        expect_receipt(cluster.nodes[0].submit_event(&build_post(&owner, &genesis)).await);
    let node = &cluster.nodes[2];
    let authority =
        wait_for("the replica to rejoin", async || node.station.read_authority().await.ok()).await;
    assert_eq!(
        node.ledgers.governed.get_head(&genesis.realm).unwrap().state_digest,
        receipt.header.state_digest
    );
    // One entry for the grant, and one for the agent.
    assert_eq!(authority.get_revocation_count(), 2);
    assert_eq!(node.station.find_credential_id(&owner.grant_id), Ok(Some(owner.evidence_id)));
}

#[tokio::test]
async fn revocation_works_on_full_disks_and_content_resumes_afterwards() {
    let cluster = Cluster::start(3).await;
    let (node, (owner, genesis)) = (&cluster.nodes[0], cluster.create_realm().await);
    let agent = cluster.add_signer(Some(&owner)).await;
    let set_disks_full = |is_full| {
        cluster
            .nodes
            .iter()
            .for_each(|node| node.disk.set_faults(DiskFaults { is_full, ..DiskFaults::default() }))
    };
    set_disks_full(true);
    let has_noticed = |node: &TestNode| node.station.get_consensus().get_status().is_disk_full;
    wait_for("the replicas to notice", async || {
        cluster.nodes.iter().all(has_noticed).then_some(())
    })
    .await;
    let post = build_post(&owner, &genesis);
    // A leader whose disk fills first hands over to a sibling.
    let is_leader_change = |outcome: &Outcome| matches!(outcome, Outcome::Unknown(rejection) if matches!(rejection.code, ErrorCode::StationUnavailable | ErrorCode::AuthorityUnavailable));
    let submit_post = async || {
        node.station
            .submit(ClientId::generate(), vec![post.clone()])
            .await
            .pop()
            .filter(|outcome| !is_leader_change(outcome))
    };
    let outcome = wait_for("a stable leader", submit_post).await;
    assert!(
        matches!(&outcome, Outcome::Unknown(rejection) if rejection.code == ErrorCode::StorageUnavailable),
        "{outcome:?}"
    );
    node.submit_control_event(cluster.build_revocation(&agent)).await.unwrap();
    set_disks_full(false);
    expect_receipt(node.submit_event(&post).await);
    assert_eq!(
        expect_refusal(node.submit_event(&build_post(&agent, &genesis)).await),
        ErrorCode::GrantRevoked
    );
}

#[tokio::test]
async fn a_certificate_beyond_the_head_halts_every_replica() {
    let cluster = Cluster::start(3).await;
    let (station, (owner, genesis)) =
        (&cluster.find_follower().station, cluster.create_realm().await);
    station.report_peer_ahead(genesis.realm, 0, KeyEpoch::default());
    expect_receipt(cluster.nodes[0].submit_event(&build_post(&owner, &genesis)).await);
    assert!(station.read_authority().await.is_ok());
    station.report_peer_ahead(genesis.realm, 2, KeyEpoch::default());
    wait_for("the halt", async || {
        cluster.nodes.iter().all(|node| node.station.get_status().is_halted).then_some(())
    })
    .await;
    assert_eq!(station.certify_commits(&[genesis.compute_hash()]), None);
    assert!(matches!(
        station.submit(ClientId::generate(), vec![build_post(&owner, &genesis)]).await[0],
        Outcome::Unknown(_)
    ));
}
