//! A partner's revocation log reaches every replica in segments, and delays no other event.

use std::time::Duration;

use futures::future::join_all;
use realmlog_core::testing::TestOrganization;
use realmlog_ledger::EvidenceReader;
use realmlog_protocol::*;
use realmlog_station::StationConfig;
use realmlog_store::disk::DiskFaults;
use tokio::time::sleep;

use crate::harness::*;
use crate::lineages::Fixture;

/// Gives `keys`, which has no revocation, a log of `length` entries.
fn create_log(keys: &mut TestOrganization, length: u64) -> HashedSegment {
    let grants = (0..length).map(|index| GrantId(Domain::Grant.hash(&index))).collect();
    let (organization, previous) = (keys.id, EvidenceId::ZERO);
    let log =
        HashedSegment::new(RevocationSegment { organization, first_count: 1, previous, grants });
    let entries = Vec::from_iter((0..log.grants.len()).map(|index| log.get_entry(index)));
    let commit = keys.control.commit_recovered_revocations(0, &entries).unwrap().unwrap();
    keys.publish_evidence(commit.evidence);
    log
}

async fn wait_for_log(fixture: &Fixture, log: &HashedSegment) {
    for node in &fixture.cluster.nodes {
        let read_log = async || {
            node.ledgers.governed.read_revocation_segment(&log.get_last_id(), 1 << 20).ok()?
        };
        assert_eq!(wait_for("the replicated log", read_log).await, **log);
    }
}

#[tokio::test]
async fn every_replica_stores_a_log_and_uses_segments_only_once_all_can_read_them() {
    let latest_version = StationConfig::default().max_machine_version;
    for (max_machine_version, length) in
        [(6, 300), (6, 9_000), (latest_version, 300), (latest_version, 9_000)]
    {
        let config = StationConfig { max_machine_version, ..StationConfig::default() };
        let mut fixture = Fixture::start(3, config.clone(), true).await;
        let log = create_log(&mut fixture.first, length);

        assert!(fixture.store_notice(&fixture.first).await);
        wait_for_log(&fixture, &log).await;
        fixture.cluster.restart_node(1, config.clone(), false).await;
        wait_for_log(&fixture, &log).await;
        fixture.cluster.restart_node(2, config, true).await;
        wait_for_log(&fixture, &log).await;

        for node in &fixture.cluster.nodes {
            let expected = max_machine_version == latest_version;
            assert_eq!(node.ledgers.governed.has_revocation_segments(), expected);
        }
    }
}

#[tokio::test]
async fn a_post_commits_while_a_partners_long_log_is_replicated() {
    let mut fixture = Fixture::start(1, StationConfig::default(), true).await;
    let log = create_log(&mut fixture.first, 300_000);
    let evidence = std::mem::take(&mut fixture.first.evidence);
    let node = fixture.cluster.wait_for_leader().await;
    node.ledgers.mirror.get_evidence_cache().verify_and_insert(&evidence);
    let mut batch = node.ledgers.mirror.begin_batch();
    batch.put_evidence(&evidence).unwrap();
    batch.finish().unwrap();
    node.disk.set_faults(DiskFaults { sync_delay_ms: 100, ..DiskFaults::default() });

    // The posts are so close that some of both signers share a cycle.
    let post_as_partner = async |index: u64| {
        sleep(Duration::from_millis(5 * index)).await;
        let submit_post = async || {
            let outcome = fixture.submit_post(&fixture.first).await;
            (!matches!(outcome, Outcome::Unknown(_))).then_some(outcome)
        };
        expect_receipt(wait_for("a final outcome", submit_post).await);
    };
    let post_as_owner = async |index: u64| {
        sleep(Duration::from_millis(index)).await;
        expect_receipt(node.submit_event(&build_post(&fixture.owner, &fixture.head)).await);
        let is_replicated = node.ledgers.governed.has_evidence(&log.get_last_id()).unwrap();
        assert!(!is_replicated, "post {index} has waited for the whole log");
    };

    tokio::join!(join_all((0..20).map(post_as_partner)), join_all((0..100).map(post_as_owner)));
}
