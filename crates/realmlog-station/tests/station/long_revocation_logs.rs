//! A partner's revocation log reaches every replica in segments, and delays no other event.

use realmlog_core::testing::TestOrganization;
use realmlog_ledger::EvidenceReader;
use realmlog_protocol::*;
use realmlog_station::StationConfig;
use realmlog_store::disk::DiskFaults;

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
    let log = create_log(&mut fixture.first, 100_000);
    let node = fixture.cluster.wait_for_leader().await;
    node.disk.set_faults(DiskFaults { sync_delay_ms: 100, ..DiskFaults::default() });
    let is_replicated = |id: &EvidenceId| node.ledgers.governed.has_evidence(id).unwrap();

    let post_as_owner = async {
        wait_for("the first entries", async || is_replicated(&log.get_ids()[0]).then_some(()))
            .await;
        expect_receipt(node.submit_event(&build_post(&fixture.owner, &fixture.head)).await);
        assert!(!is_replicated(&log.get_last_id()), "the post has waited for the whole log");
    };
    let post_as_partner = wait_for("a final outcome", async || {
        let outcome = fixture.submit_post(&fixture.first).await;
        (!matches!(outcome, Outcome::Unknown(_))).then_some(outcome)
    });
    let (outcome, ()) = tokio::join!(post_as_partner, post_as_owner);

    expect_receipt(outcome);
}
