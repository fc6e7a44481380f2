//! Each fault that the test kit injects, while an agent of another organization writes.

use std::fs;
use std::sync::Arc;

use anyhow::ensure;
use realmlog_client::Client;
use realmlog_protocol::RealmId;
use realmlog_server::operator::Finding;
use realmlog_testkit::{LocalFederation, Node, Organization, partition_nodes, retry_until_ok};

use crate::support::*;

struct Scenario {
    federation: LocalFederation,
    owner: Client,
    realm: RealmId,
    writer: BackgroundWriter,
}

impl Scenario {
    async fn start() -> Self {
        let federation = start_federation(2, 3).await;
        let owner = federation.organization(0).enroll_person("alice").await.unwrap();
        let member = federation.organization(1).enroll_person("bob").await.unwrap();
        let realm = create_shared_realm(&owner, &member).await;
        let mut writer = BackgroundWriter::start(&member, realm);
        writer.wait_for_progress().await;
        Self { federation, owner, realm, writer }
    }

    async fn finish_and_verify(mut self) {
        let nodes = self.federation.list_local_nodes();
        for node in &nodes {
            node.wait_until_ready().await.unwrap();
        }
        self.writer.wait_for_progress().await;
        self.writer.finish_and_verify(&self.owner).await;
        let operators: Vec<_> = nodes.iter().map(|node| node.operator().clone()).collect();
        wait_for_equal_heads(&operators, self.realm).await;
    }
}

async fn wait_for_other_leader(organization: &Organization, old_leader: &Arc<Node>) {
    let election = retry_until_ok(TIMEOUT, || async {
        ensure!(
            organization.wait_for_leader().await?.id() != old_leader.id(),
            "{old_leader} still leads"
        );
        Ok(())
    });
    election.await.unwrap();
}

#[tokio::test]
async fn rolling_restart_fails_no_write() {
    let mut scenario = Scenario::start().await;
    for node in scenario.federation.list_local_nodes() {
        node.stop().await.unwrap();
        scenario.writer.wait_for_progress().await;
        node.start().unwrap();
        node.wait_until_ready().await.unwrap();
    }
    scenario.finish_and_verify().await;
}

#[tokio::test]
async fn writes_continue_past_paused_and_partitioned_leaders() {
    let mut scenario = Scenario::start().await;
    for organization in scenario.federation.list_organizations() {
        let leader = organization.wait_for_leader().await.unwrap();
        leader.pause().unwrap();
        scenario.writer.wait_for_progress().await;
        leader.resume().await.unwrap();
        wait_for_other_leader(&organization, &leader).await;

        let isolated = [organization.wait_for_leader().await.unwrap()];
        partition_nodes(&isolated, organization.nodes()).await.unwrap();
        wait_for_other_leader(&organization, &isolated[0]).await;
        scenario.writer.wait_for_progress().await;
        scenario.federation.heal_partitions().await.unwrap();
    }
    scenario.finish_and_verify().await;
}

#[tokio::test]
async fn confirmed_writes_survive_power_loss_and_lost_disks() {
    let mut scenario = Scenario::start().await;
    for organization in scenario.federation.list_organizations() {
        for node in organization.nodes() {
            node.cut_power().await.unwrap();
        }
        let copy = scenario.federation.directory().join(format!("{}-copy", organization.name()));
        organization.node(0).copy_disk(&copy).unwrap();
        organization.start().await.unwrap();
        scenario.writer.wait_for_progress().await;

        organization.wait_for_leader().await.unwrap().wipe_disk().unwrap();
        organization.start().await.unwrap();
        scenario.writer.wait_for_progress().await;

        organization.node(0).restore_disk(&copy).unwrap();
        organization.start().await.unwrap();
    }
    scenario.finish_and_verify().await;
}

#[tokio::test]
async fn mirror_that_is_damaged_while_running_is_fetched_again() {
    let scenario = Scenario::start().await;
    let node = scenario.federation.organization(1).node(1).clone();
    node.stop().await.unwrap();
    node.start().unwrap();
    node.wait_until_ready().await.unwrap();
    for entry in fs::read_dir(node.data_directory().join("mirror")).unwrap().map(Result::unwrap) {
        let metadata = entry.metadata().unwrap();
        if metadata.is_file() {
            fs::write(entry.path(), vec![0x55; metadata.len() as usize]).unwrap();
        }
    }
    assert!(node.operator().count_bodies(scenario.realm).await.is_err());
    let counts =
        retry_until_ok(TIMEOUT, || node.operator().count_bodies(scenario.realm)).await.unwrap();
    assert!(counts.present > 0, "{counts:?}");
    scenario.finish_and_verify().await;
}

#[tokio::test]
async fn service_resumes_after_a_clock_jump_is_corrected() {
    const HOUR_MS: i64 = 3_600_000;
    let federation = start_federation(1, 1).await;
    let (organization, node) = (federation.organization(0), &federation.list_local_nodes()[0]);
    let get_lead_hours = async || {
        let status = node.get_status().await.unwrap();
        (status.consensus.time_ms as i64 - status.time_ms as i64 + HOUR_MS / 2) / HOUR_MS
    };
    let owner = organization.enroll_person("alice").await.unwrap();
    let realm = owner.create_realm("project", organization.id()).await.unwrap();
    let circle = realm.get_root_circle();
    owner.post_message(realm, circle, "before any jump").await.unwrap();

    for (jump_hours, expected_lead_hours) in [(48, 0), (20, 20)] {
        node.update_faults(|faults| faults.clock_offset_ms = jump_hours * HOUR_MS).await.unwrap();
        owner.post_message(realm, circle, "during the jump").await.unwrap();
        node.update_faults(|faults| faults.clock_offset_ms = 0).await.unwrap();

        assert_eq!(get_lead_hours().await, expected_lead_hours);
        owner.get_realm(realm).await.unwrap();
        owner.post_message(realm, circle, "after the correction").await.unwrap();
        let findings: Vec<Finding> = node.operator().get("/operator/diagnostics").await.unwrap();
        let is_reported = findings.iter().any(|finding| finding.message.contains("station time"));
        assert_eq!(is_reported, expected_lead_hours > 0);
    }
}

#[tokio::test]
async fn removed_node_stays_out_when_an_outdated_sibling_publishes_it_again() {
    let federation = start_federation(1, 5).await;
    let leader = federation.organization(0).wait_for_leader().await.unwrap();
    let mut followers = federation.list_local_nodes();
    followers.retain(|node| node.id() != leader.id());
    partition_nodes(&followers[..1], &followers[1..2]).await.unwrap();

    for (node, removed) in followers.iter().zip(&followers[2..]) {
        let path = format!("/operator/nodes/{}/removal", removed.id().index);
        node.operator().post::<()>(&path, &()).await.unwrap();
    }
    federation.heal_partitions().await.unwrap();

    let mut expected = [&leader, &followers[0], &followers[1]].map(|node| node.id().index);
    expected.sort_unstable();
    let convergence = retry_until_ok(TIMEOUT, || async {
        let status = leader.get_status().await?;
        let members: Vec<_> = status.consensus.members.iter().map(|item| item.node_index).collect();
        assert_eq!(members, expected);
        for node in [&leader, &followers[0], &followers[1]] {
            let addresses = node.get_status().await?.nodes;
            let published: Vec<_> = addresses.iter().map(|address| address.index).collect();
            ensure!(published == expected, "the directory of {node} lists {published:?}");
        }
        Ok(())
    });
    convergence.await.unwrap();
}

#[tokio::test]
async fn starting_node_removes_no_voter_from_the_directory_alone() {
    let federation = start_federation(1, 3).await;
    let organization = federation.organization(0);
    let (node, sibling) = (organization.node(0), organization.node(1));
    node.stop().await.unwrap();
    // The replica makes several fsyncs before it lists any member.
    node.update_faults(|faults| faults.disk.sync_delay_ms = 400).await.unwrap();
    node.start().unwrap();
    retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();

    let result = node.operator().post::<()>("/operator/nodes/2/removal", &()).await;

    let published = node.get_status().await.unwrap().nodes;
    assert_eq!(published.len(), if result.is_ok() { 2 } else { 3 }, "{result:?}");
    let agreement = retry_until_ok(TIMEOUT, || async {
        let members = sibling.get_status().await?.consensus.members;
        ensure!(result.is_err() || members.len() == 2, "the members are {members:?}");
        Ok(())
    });
    agreement.await.unwrap();
}
