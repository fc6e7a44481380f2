//! Station and root key rotation through the operator's commands, under load.

use std::fs;
use std::net::Ipv4Addr;

use anyhow::ensure;
use realmlog_byzantine::MockPeer;
use realmlog_client::files::save_key;
use realmlog_federation::{FederationStatus, RealmCondition};
use realmlog_protocol::{
    CertifiedRun, Commit, CommitCertificate, CommitHeader, CommitRun, ErrorCode,
};
use realmlog_testkit::{Organization, partition_nodes, retry_until_ok};
use serde_json::json;

use crate::partners::*;
use crate::support::*;

#[tokio::test]
async fn rotations_fail_no_write_and_the_history_still_verifies_from_the_start() {
    let partners = Partners::start(3).await;
    let (cli, realm) = (&partners.cli, partners.realm);
    let mut writer = BackgroundWriter::start(&partners.persons[1], realm);
    // Organization 0 certifies the writer's events, and organization 1 admits them.
    for index in [0, 1] {
        let organization = &partners.organizations[index];
        let leaver = organization.enroll_person("leaver").await.unwrap();
        leaver.revoke_grant(leaver.credential().grant_id()).await.unwrap();
        partners.certify_key(index, &format!("first{index}.json")).await;
        partners.run_station_command(index, &format!("install-key first{index}.json")).await;
        writer.wait_for_progress().await;

        save_key(cli.directory().join(format!("next{index}.key")), organization.next_root_key())
            .unwrap();
        let resume = if index == 0 { format!("--resume {realm}") } else { String::new() };
        partners
            .run_station_command(index, &format!("request-key --output request.json {resume}"))
            .await;
        let certify =
            format!("station certify request.json --output second{index}.json --root-key");
        cli.assert_failure(
            &format!("{certify} root2.key"),
            "neither the current nor the next root key",
        )
        .await;
        cli.assert_failure(&format!("{certify} next{index}.key"), "add --rotate-root").await;
        cli.run_json(&format!("{certify} next{index}.key --rotate-root third{index}.key")).await;
        let installed =
            partners.run_station_command(index, &format!("install-key second{index}.json")).await;
        assert_eq!(installed["key_epoch"]["root_generation"], json!(1));
        writer.wait_for_progress().await;
        partners.run_station_command(index, "request-key --output request.json").await;
        let endpoint = organization.wait_for_leader().await.unwrap().client_url().to_owned();
        for command in
            ["station certify request.json", &format!("grant issue admin --endpoint {endpoint}")]
        {
            let command = format!("{command} --output unused.json --root-key root{index}.key");
            cli.assert_failure(&command, "was retired by a root rotation").await;
        }
        organization.enroll_person("newcomer").await.unwrap().list_realms().await.unwrap();
    }
    cli.assert_failure(
        &partners.format_station_command(0, "install-key first0.json"),
        "is not above",
    )
    .await;
    cli.assert_failure(
        &partners.format_station_command(2, "install-key second0.json"),
        "belongs to organization",
    )
    .await;

    for node in partners.organizations[2].nodes() {
        node.stop().await.unwrap();
        fs::remove_dir_all(node.data_directory().join("mirror")).unwrap();
    }
    partners.organizations[2].start().await.unwrap();
    writer.finish_and_verify(&partners.persons[2]).await;
    partners.wait_for_equal_heads().await;
}

#[tokio::test]
async fn node_with_the_retired_key_is_excluded_until_it_gets_the_new_one() {
    let partners = Partners::start(3).await;
    let (cli, nodes) = (&partners.cli, partners.organizations[0].nodes());
    let mut writer = BackgroundWriter::start(&partners.persons[1], partners.realm);
    let install_key = async |index: usize| {
        cli.run_json(&format!(
            "station install-key key.json --local --config {}",
            nodes[index].directory().display()
        ))
        .await
    };
    nodes[2].stop().await.unwrap();
    partners.certify_key(0, "key.json").await;
    cli.assert_failure(
        &partners.format_station_command(0, "install-key key.json"),
        "node 2 must be running",
    )
    .await;
    install_key(0).await;
    install_key(1).await;
    let rotation_index = nodes[0].get_status().await.unwrap().consensus.applied_index;
    writer.wait_for_progress().await;

    nodes[2].start().unwrap();
    let get_refused_status = || async {
        let status = nodes[2].get_status().await?;
        let siblings: Vec<_> = status.links.iter().filter(|link| link.is_sibling).collect();
        ensure!(
            status.uptime_seconds >= 2 && siblings.len() == 2,
            "the node has not tried its siblings"
        );
        // A sibling's dial counts as connected until that sibling has rejected this node's key.
        ensure!(siblings.iter().all(|link| !link.is_connected), "a sibling is connected");
        Ok(status)
    };
    let first_status = retry_until_ok(TIMEOUT, get_refused_status).await.unwrap();
    writer.wait_for_progress().await;
    let last_status = retry_until_ok(TIMEOUT, get_refused_status).await.unwrap();
    assert!(!first_status.is_ready && !last_status.is_ready);
    assert!(last_status.consensus.applied_index <= rotation_index);
    nodes[2].stop().await.unwrap();
    install_key(2).await;
    nodes[2].start().unwrap();
    nodes[2].wait_until_ready().await.unwrap();
    writer.finish_and_verify(&partners.persons[2]).await;
    partners.wait_for_equal_heads().await;
}

/// Certifies a commit without entries after `head`, as the holder of a stolen station key can.
fn certify_invalid_commit(station: &Organization, head: &CommitHeader) -> CertifiedRun {
    let CommitHeader { realm, timestamp, state_digest, .. } = *head;
    let (first_number, previous_hash) = (head.number + 1, head.compute_hash());
    let commit = Commit { timestamp, state_digest, handoff: None, entries: Vec::new() };
    let secret = &station.secrets().station;
    let certificate = CommitCertificate::sign_leaf(
        &secret.to_signing_key(),
        secret.identity.list_evidence().last().unwrap().compute_id(),
        commit.compute_header(realm, first_number, previous_hash).compute_hash(),
    );
    let run = CommitRun { realm, first_number, previous_hash, commits: vec![commit] };
    CertifiedRun { run, certificate }
}

async fn wait_for_quarantine(partners: &Partners, is_expected: bool) {
    for node in partners.organizations[1..].iter().flat_map(|member| member.nodes()) {
        let comparison = retry_until_ok(TIMEOUT, || async {
            let status: FederationStatus =
                serde_json::from_value(node.get_status().await?.federation)?;
            let mut conditions = status.realms.iter().map(|realm| &realm.condition);
            let is_quarantined =
                conditions.any(|condition| matches!(condition, RealmCondition::Quarantined { .. }));
            ensure!(is_quarantined == is_expected, "{node} reports {:?}", status.realms);
            Ok(())
        });
        comparison.await.unwrap();
    }
}

#[tokio::test]
async fn rotation_with_resume_lifts_the_quarantine_that_a_stolen_key_caused() {
    let partners = Partners::start(3).await;
    let Partners { federation, organizations, persons, realm, cli } = &partners;
    let post = |index: usize| persons[index].post_message(*realm, realm.get_root_circle(), "text");
    let head = post(0).await.unwrap().receipt.header;
    partners.wait_for_equal_heads().await;
    let consortium_key = federation.derive_consortium_key();
    let relay =
        MockPeer::start(federation, &consortium_key, Ipv4Addr::LOCALHOST.into(), 1).await.unwrap();
    relay
        .push_run(organizations[1].id(), &certify_invalid_commit(&organizations[0], &head))
        .await
        .unwrap();
    wait_for_quarantine(&partners, true).await;
    post(0).await.unwrap();

    partners
        .run_station_command(0, &format!("request-key --output request.json --resume {realm}"))
        .await;
    cli.run_json("station certify request.json --root-key root0.key --output key.json").await;
    let member_head = organizations[1].node(0).operator().get_head(*realm).await.unwrap();
    assert_eq!(member_head.unwrap().commit_number, head.number);
    partners.run_station_command(0, "install-key key.json").await;

    wait_for_quarantine(&partners, false).await;
    partners.wait_for_equal_heads().await;
    assert_eq!(post(1).await.unwrap().commit_number, head.number + 2);
    partners.wait_for_equal_heads().await;
}

#[tokio::test]
async fn restored_node_serves_no_older_state_of_a_quarantined_realm() {
    let partners = Partners::start(1).await;
    let Partners { federation, organizations, persons, realm, cli } = &partners;
    let post = || persons[0].post_message(*realm, realm.get_root_circle(), "text");
    let head = post().await.unwrap().receipt.header;
    partners.wait_for_equal_heads().await;
    let consortium_key = federation.derive_consortium_key();
    let relay =
        MockPeer::start(federation, &consortium_key, Ipv4Addr::LOCALHOST.into(), 1).await.unwrap();
    let (member, copy) = (&organizations[1], cli.directory().join("copy"));
    relay.push_run(member.id(), &certify_invalid_commit(&organizations[0], &head)).await.unwrap();
    wait_for_quarantine(&partners, true).await;
    let node = member.node(0);
    node.stop().await.unwrap();
    node.copy_disk(&copy).unwrap();
    member.start().await.unwrap();
    post().await.unwrap();
    partners
        .run_station_command(0, &format!("request-key --output request.json --resume {realm}"))
        .await;
    cli.run_json("station certify request.json --root-key root0.key --output resume.json").await;
    partners.run_station_command(0, "install-key resume.json").await;
    wait_for_quarantine(&partners, false).await;
    persons[1].wait_for_commit(*realm, head.number + 1).await.unwrap();

    node.restore_disk(&copy).unwrap();
    let others = [0, 2].map(|index| organizations[index].node(0).clone());
    partition_nodes(member.nodes(), &others).await.unwrap();
    node.start().unwrap();
    retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
    partners.certify_key(1, "key.json").await;
    partners.run_station_command(1, "recover key.json --wait 0 --skip-unreachable").await;

    let reader = create_reader(&persons[1], node);
    let read_head = || async {
        let result = reader.get_head(*realm).await;
        let result = result.map(|head| head.commit_number).map_err(|error| error.code());
        ensure!(result != Err(ErrorCode::AuthorityUnavailable), "{node} answers {result:?}");
        Ok(result)
    };
    assert_eq!(retry_until_ok(TIMEOUT, read_head).await.unwrap(), Err(ErrorCode::ReplicaBehind));
    partners.run_station_command(1, &format!("accept-state {realm}")).await;
    assert_eq!(retry_until_ok(TIMEOUT, read_head).await.unwrap(), Ok(head.number));
}
