//! Backup, restore, and the recovery of a whole station from its peers.

mod revocations;

use std::fs;

use realmlog_client::Client;
use realmlog_client::files::save_key;
use realmlog_protocol::{ErrorCode, Outcome, Role, Scope};
use realmlog_testkit::{Node, Organization, retry_until_ok};
use serde_json::json;

use crate::partners::*;
use crate::support::*;

async fn start_without_quorum(organization: &Organization) {
    for node in organization.nodes() {
        node.start().unwrap();
        assert!(!retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap().is_ready);
    }
}

#[tokio::test]
async fn restored_station_recovers_later_commits_realms_and_revocations_before_it_signs() {
    let partners = Partners::start(3).await;
    let (cli, station, owner, realm) =
        (&partners.cli, &partners.organizations[0], &partners.persons[0], partners.realm);
    let leaver = station.enroll_person("leaver").await.unwrap();
    owner
        .add_member(realm, realm.get_root_circle(), leaver.credential().identity(), Role::Writer)
        .await
        .unwrap();
    let leaver_post = [partners.sign_post(&leaver).await];
    let mut writer = BackgroundWriter::start(&partners.persons[1], realm);
    writer.wait_for_progress().await;
    let agent = owner.delegate("agent", Scope::default(), TIMEOUT * 60).await.unwrap();
    partners.run_station_command(0, "backup backup.bin").await;

    writer.wait_for_progress().await;
    writer.finish_and_verify(&partners.persons[2]).await;
    let later_realm = create_shared_realm(owner, &partners.persons[1]).await;
    let renewed_agent = owner.renew_credential(&agent).await.unwrap();
    owner.revoke_grant(renewed_agent.grant_id()).await.unwrap();
    let revocation = leaver.revoke_grant(leaver.credential().grant_id()).await.unwrap();
    assert_eq!(
        owner.wait_for_revocation(revocation.revocation_count).await.unwrap().stored.len(),
        2
    );
    let head = owner.get_head(realm).await.unwrap();
    let held_post = [partners.sign_post(owner).await];

    partners.organizations[2].nodes().iter().for_each(|node| node.kill().unwrap());
    for node in station.nodes() {
        node.kill().unwrap();
        node.wipe_disk().unwrap();
    }
    let mut damaged = fs::read(cli.directory().join("backup.bin")).unwrap();
    let middle = damaged.len() / 2;
    damaged[middle] ^= 1;
    fs::write(cli.directory().join("damaged.bin"), damaged).unwrap();
    cli.assert_failure(
        &partners.format_station_command(0, "restore damaged.bin"),
        "does not match its hash",
    )
    .await;
    cli.assert_failure(&partners.format_station_command(2, "restore backup.bin"), "is not empty")
        .await;
    partners.run_station_command(0, "restore backup.bin").await;
    start_without_quorum(station).await;
    partners.run_station_command(0, "request-key --output request.json").await;
    let certify = "station certify request.json --root-key root0.key --output key.json";
    let hint =
        String::from_utf8(cli.build_command(certify).output().await.unwrap().stdout).unwrap();
    assert!(
        hint.contains(": realmlog station recover key.json --members members.json\n"),
        "{hint}"
    );
    cli.assert_failure(
        &partners.format_station_command(0, "recover key.json --wait 1"),
        partners.organizations[2].name(),
    )
    .await;
    assert!(matches!(
        leaver.connection().submit_once(&leaver_post).await.as_deref(),
        Ok([Outcome::Unknown(_)]) | Err(_)
    ));

    partners.run_station_command(0, "recover key.json --wait 0 --skip-unreachable").await;
    let post = async |client: &Client, realm: realmlog_protocol::RealmId| {
        client.post_message(realm, realm.get_root_circle(), "after").await.unwrap()
    };
    assert_eq!(post(&partners.persons[1], later_realm).await.commit_number, 2);
    assert!(matches!(
        owner.connection().submit_once(&held_post).await.unwrap()[..],
        [Outcome::Unknown(_)]
    ));

    partners.organizations[2].start().await.unwrap();
    assert_eq!(
        partners.run_station_command(0, "recover key.json").await["unreported_organizations"],
        json!([])
    );
    assert_eq!(post(owner, realm).await.commit_number, head.commit_number + 1);
    let outcomes = leaver.connection().submit(&leaver_post).await;
    assert!(
        matches!(&outcomes[..], [Outcome::Refused(rejection)] if rejection.code == ErrorCode::GrantRevoked),
        "{outcomes:?}"
    );
    assert_eq!(owner.renew_credential(&agent).await.unwrap_err().code(), ErrorCode::GrantRevoked);
    partners.wait_for_equal_heads().await;
    assert_eq!(station.node(1).operator().count_bodies(realm).await.unwrap().unavailable, 0);
}

#[tokio::test]
async fn station_restored_from_a_copy_of_its_disk_continues_after_its_lost_commit() {
    let partners = Partners::start(1).await;
    let (station, owner, realm) =
        (&partners.organizations[0], &partners.persons[0], partners.realm);
    let (node, copy) = (station.node(0), partners.cli.directory().join("copy"));
    node.stop().await.unwrap();
    node.copy_disk(&copy).unwrap();
    station.start().await.unwrap();
    let lost = owner.post_message(realm, realm.get_root_circle(), "lost").await.unwrap();
    partners.wait_for_equal_heads().await;
    node.kill().unwrap();
    node.restore_disk(&copy).unwrap();
    start_without_quorum(station).await;

    partners.certify_key(0, "key.json").await;
    partners.run_station_command(0, "recover key.json").await;
    let next = owner.post_message(realm, realm.get_root_circle(), "next").await.unwrap();
    assert_eq!(next.receipt.header.previous_hash, lost.receipt.header.compute_hash());
    partners.wait_for_equal_heads().await;
}

#[tokio::test]
async fn revocation_survives_at_idle_peers_that_restart_before_the_recovery() {
    let partners = Partners::start(1).await;
    let (station, peers) = partners.organizations.split_first().unwrap();
    let leaver = station.enroll_person("leaver").await.unwrap();
    partners.run_station_command(0, "backup backup.bin").await;
    let peer = peers[0].node(0);
    // The entries of the peer's start must not count as the revocation's.
    let read_idle_index = || async {
        let index = peer.get_status().await?.consensus.applied_index;
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        let is_idle = peer.get_status().await?.consensus.applied_index == index;
        anyhow::ensure!(is_idle, "the peer's log is still growing");
        Ok(index)
    };
    let idle_index = retry_until_ok(TIMEOUT, read_idle_index).await.unwrap();
    // No later event carries this revocation, and nobody waits for the peers to store it.
    leaver.revoke_grant(leaver.credential().grant_id()).await.unwrap();
    let has_stored = || async {
        anyhow::ensure!(
            peer.get_status().await?.consensus.applied_index > idle_index,
            "the peer has stored nothing"
        );
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_stored).await.unwrap();

    station.node(0).kill().unwrap();
    station.node(0).wipe_disk().unwrap();
    peers.iter().for_each(|peer| peer.node(0).restart().unwrap());
    partners.run_station_command(0, "restore backup.bin").await;
    start_without_quorum(station).await;
    partners.certify_key(0, "key.json").await;
    partners.run_station_command(0, "recover key.json").await;
    assert_eq!(leaver.list_realms().await.unwrap_err().code(), ErrorCode::GrantRevoked);
}

#[tokio::test]
async fn backup_from_before_two_root_rotations_recovers_by_repeating_them() {
    let partners = Partners::start(1).await;
    let Partners { organizations, persons, realm, cli, .. } = &partners;
    let (station, node) = (&organizations[0], organizations[0].node(0));
    partners.run_station_command(0, "backup backup.bin").await;
    let identity_files = ["station.json", "directory.bin"].map(|name| {
        let path = node.directory().join("identity").join(name);
        (fs::read(&path).unwrap(), path)
    });
    save_key(cli.directory().join("second.key"), station.next_root_key()).unwrap();
    let certify = async |arguments: &str| {
        partners.run_station_command(0, "request-key --output request.json").await;
        cli.run_json(&format!("station certify request.json {arguments}")).await
    };
    for (root, next) in [("second", "third"), ("third", "fourth")] {
        certify(&format!("--root-key {root}.key --rotate-root {next}.key --output {root}.json"))
            .await;
        partners.run_station_command(0, &format!("install-key {root}.json")).await;
    }
    let lost = persons[0].post_message(*realm, realm.get_root_circle(), "lost").await.unwrap();
    partners.wait_for_equal_heads().await;

    node.kill().unwrap();
    node.wipe_disk().unwrap();
    identity_files.iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    partners.run_station_command(0, "restore backup.bin").await;
    start_without_quorum(station).await;
    let rotations = "--repeat-rotation third.key --repeat-rotation fourth.key";
    certify(&format!("--root-key second.key {rotations} --output key.json")).await;
    let recovered = partners.run_station_command(0, "recover key.json").await;

    assert_eq!(recovered["key_epoch"]["root_generation"], json!(2));
    let next = persons[0].post_message(*realm, realm.get_root_circle(), "next").await.unwrap();
    assert_eq!(next.receipt.header.previous_hash, lost.receipt.header.compute_hash());
    partners.wait_for_equal_heads().await;
}

#[tokio::test]
async fn restored_station_gets_circle_bodies_from_a_member_that_reports_last() {
    let partners = Partners::start(1).await;
    let Partners { organizations, persons, realm, cli, .. } = &partners;
    let (owner, node, member) = (&persons[0], organizations[0].node(0), &organizations[1]);
    partners.run_station_command(0, "backup backup.bin").await;
    let circle = owner.create_circle(*realm, realm.get_root_circle(), "private").await.unwrap();
    owner
        .add_member(*realm, circle, persons[1].credential().identity(), Role::Reader)
        .await
        .unwrap();
    owner.post_message(*realm, circle, "held by one peer").await.unwrap();
    partners.wait_for_equal_heads().await;
    let has_all_bodies = async |node: &Node| {
        let counts = node.operator().count_bodies(*realm).await?;
        anyhow::ensure!(counts.unavailable == 0, "{node} has {counts:?}");
        Ok(())
    };
    retry_until_ok(TIMEOUT, || has_all_bodies(member.node(0))).await.unwrap();

    member.node(0).stop().await.unwrap();
    node.wipe_disk().unwrap();
    partners.run_station_command(0, "restore backup.bin").await;
    start_without_quorum(&organizations[0]).await;
    partners.certify_key(0, "key.json").await;
    cli.assert_failure(
        &partners.format_station_command(0, "recover key.json --wait 1"),
        member.name(),
    )
    .await;
    let operators = [0, 2].map(|index| organizations[index].node(0).operator().clone());
    wait_for_equal_heads(&operators, *realm).await;
    has_all_bodies(node).await.unwrap_err();

    member.start().await.unwrap();
    partners.run_station_command(0, "recover key.json").await;
    has_all_bodies(node).await.unwrap();
}

/// A second `station recover` can read the status just before the first one's key commits.
#[tokio::test]
async fn late_declaration_of_data_loss_does_not_void_the_key_of_its_recovery() {
    let partners = Partners::start(1).await;
    let (node, peer) = (partners.organizations[0].node(0), &partners.organizations[1]);
    peer.node(0).kill().unwrap();
    partners.certify_key(0, "key.json").await;
    let recover = partners.format_station_command(0, "recover key.json --wait 0");
    partners.cli.assert_failure(&recover, peer.name()).await;

    let key_epoch = node.get_status().await.unwrap().key_epoch;
    node.operator().post::<()>("/operator/station/data-loss", &key_epoch).await.unwrap();

    peer.start().await.unwrap();
    partners.run_station_command(0, "recover key.json").await;
    let realm = partners.realm;
    partners.persons[0].post_message(realm, realm.get_root_circle(), "after").await.unwrap();
}
