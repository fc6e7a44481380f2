//! The life of a realm: its creation at another station, transfers under load, and its end.

mod lost_former_station;
mod node_settings;
mod retry_outcomes;

use std::fs;
use std::time::Duration;

use anyhow::ensure;
use realmlog_client::EventQuery;
use realmlog_protocol::{Action, ErrorCode, Outcome, Predecessor, RULES_VERSION};
use realmlog_testkit::{
    FederationOptions, LocalFederation, OrganizationSpec, TransferFault, partition_nodes,
    retry_until_ok,
};

use crate::partners::*;
use crate::support::*;

pub async fn transfer_realm(partners: &Partners, new_station: usize) {
    partners
        .run_station_command(
            new_station,
            &format!("accept-transfer {} --output acceptance.json", partners.realm),
        )
        .await;
    submit_transfer(partners).await;
}

/// Makes organization `index` order transfers without a copy, as a dishonest station can and version 0.3.0 did.
pub async fn commit_transfers_before_copy(partners: &Partners, index: usize) {
    for node in partners.organizations[index].nodes() {
        let fault = Some(TransferFault::CommitBeforeCopy);
        node.update_faults(|faults| faults.transfer = fault).await.unwrap();
    }
}

async fn submit_transfer(partners: &Partners) {
    let endpoint = partners.organizations[0].node(0).client_url();
    partners
        .cli
        .run_json(&format!(
            "realm transfer acceptance.json --credential owner.json --endpoint {endpoint}"
        ))
        .await;
}

#[tokio::test]
async fn realm_moves_between_stations_and_back_with_every_event_and_body() {
    let partners = Partners::start(3).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    let private_circle =
        owner.create_circle(realm, realm.get_root_circle(), "private").await.unwrap();
    for _ in 0..3 {
        owner.send(realm, private_circle, Action::CircleCreate, vec![0; 1 << 20]).await.unwrap();
    }
    let basis = owner.get_head(realm).await.unwrap().get_basis();
    let early_event = [owner.credential().sign_event(
        realm,
        private_circle,
        basis,
        Action::CircleCreate,
        "x".into(),
    )];
    let submit_early_event = async || match owner.connection().submit(&early_event).await.remove(0)
    {
        Outcome::Committed(receipt) => receipt.header,
        other => panic!("{other:?}"),
    };
    let early_commit = submit_early_event().await;

    let mut writer = BackgroundWriter::start(&partners.persons[2], realm);
    for new_station in [1, 2, 0, 1] {
        writer.wait_for_progress().await;
        transfer_realm(&partners, new_station).await;
        writer.wait_for_progress().await;
        let station = &partners.organizations[new_station];
        let leader = station.wait_for_leader().await.unwrap();
        assert_eq!(leader.operator().get_head(realm).await.unwrap().unwrap().station, station.id());
        assert_eq!(leader.operator().count_bodies(realm).await.unwrap().unavailable, 0);
        assert_eq!(submit_early_event().await, early_commit);
    }
    partners.organizations[0].nodes().iter().for_each(|node| node.kill().unwrap());
    writer.wait_for_progress().await;
    partners.organizations[0].start().await.unwrap();
    writer.finish_and_verify(owner).await;
    partners.wait_for_equal_heads().await;
    let has_private_bodies = || async {
        let counts = partners.organizations[0].node(0).operator().count_bodies(realm).await?;
        ensure!(
            counts.unavailable == 0,
            "the former station lacks bodies of its own circle: {counts:?}"
        );
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_private_bodies).await.unwrap();
}

#[tokio::test]
async fn acceptance_stays_valid_after_the_new_station_rotates_its_key() {
    let partners = Partners::start(1).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    let accept = format!("accept-transfer {realm} --output acceptance.json");
    partners.run_station_command(1, &accept).await;
    partners.certify_key(1, "key.json").await;
    partners.run_station_command(1, "install-key key.json").await;
    // Its admission shows the new key to the realm's station.
    partners.persons[1].post_message(realm, realm.get_root_circle(), "rotated").await.unwrap();

    submit_transfer(&partners).await;

    owner.post_message(realm, realm.get_root_circle(), "transferred").await.unwrap();
    assert_eq!(owner.get_head(realm).await.unwrap().station, partners.organizations[1].id());
}

#[tokio::test]
async fn closed_realm_stays_readable_and_continues_in_a_successor_at_another_station() {
    let partners = Partners::start(1).await;
    let (owner, member, realm) = (&partners.persons[0], &partners.persons[1], partners.realm);
    let send = async |action| owner.send(realm, realm.get_root_circle(), action, "").await;
    let upgrade = Action::RealmUpgrade { rules_version: RULES_VERSION + 1 };
    assert_eq!(send(upgrade).await.unwrap_err().code(), ErrorCode::UpgradeRequired);
    let header = send(Action::RealmClose).await.unwrap().receipt.header;
    assert_eq!(
        member.post_message(realm, realm.get_root_circle(), "late").await.unwrap_err().code(),
        ErrorCode::RealmClosed
    );
    let query = EventQuery { min_commit: Some(header.number), ..EventQuery::default() };
    assert_eq!(
        member.list_events(realm, &query).await.unwrap().events.last().unwrap().action,
        Action::RealmClose
    );

    let predecessor =
        Predecessor { realm, commit_number: header.number, state_digest: header.state_digest };
    let successor = member
        .create_successor_realm("next", partners.organizations[2].id(), predecessor)
        .await
        .unwrap();
    member.post_message(successor, successor.get_root_circle(), "first").await.unwrap();
    assert_eq!(member.get_realm(successor).await.unwrap().settings.predecessor, Some(predecessor));
}

#[tokio::test]
async fn former_station_whose_mirror_went_back_does_not_take_the_realm_again() {
    let partners = Partners::start(1).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    let former_station = &partners.organizations[1];
    let (node, copy) = (former_station.node(0), partners.cli.directory().join("copy"));
    transfer_realm(&partners, 1).await;
    partners.wait_for_equal_heads().await;
    let post = [partners.sign_post(&partners.persons[1]).await];
    // The new station soon drops its mirror of the realm, so copy another member's equal one.
    let member = &partners.organizations[2];
    member.node(0).stop().await.unwrap();
    member.node(0).copy_disk(&copy).unwrap();
    member.start().await.unwrap();
    transfer_realm(&partners, 0).await;
    owner.post_message(realm, realm.get_root_circle(), "back").await.unwrap();
    let is_released = || async {
        ensure!(
            node.operator().get_counters().await?["station_realms_released"] == 1,
            "the realm is not released"
        );
        Ok(())
    };
    retry_until_ok(TIMEOUT, is_released).await.unwrap();

    // Cut off, the node keeps a mirror that ends in the transfer to its own station.
    partition_nodes(former_station.nodes(), partners.organizations[0].nodes()).await.unwrap();
    partition_nodes(former_station.nodes(), partners.organizations[2].nodes()).await.unwrap();
    node.stop().await.unwrap();
    fs::remove_dir_all(node.data_directory().join("mirror")).unwrap();
    fs::rename(copy.join("mirror"), node.data_directory().join("mirror")).unwrap();
    former_station.start().await.unwrap();
    assert_eq!(
        node.operator().get_head(realm).await.unwrap().unwrap().station,
        former_station.id()
    );
    for _ in 0..10 {
        let outcomes = partners.persons[1].connection().submit_once(&post).await.unwrap();
        assert!(matches!(outcomes[..], [Outcome::Unknown(_)]), "{outcomes:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    partners.federation.heal_partitions().await.unwrap();
    assert!(matches!(
        partners.persons[1].connection().submit(&post).await[..],
        [Outcome::Committed(_)]
    ));
    partners.wait_for_equal_heads().await;
}

#[tokio::test]
async fn station_restored_from_before_a_transfer_does_not_continue_the_realm() {
    let partners = Partners::start(1).await;
    let (owner, realm, node) =
        (&partners.persons[0], partners.realm, partners.organizations[0].node(0));
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    partners.run_station_command(0, "backup backup.bin").await;
    transfer_realm(&partners, 1).await;
    let last = owner.post_message(realm, realm.get_root_circle(), "moved").await.unwrap();
    node.kill().unwrap();
    node.wipe_disk().unwrap();
    partners.run_station_command(0, "restore backup.bin").await;
    node.start().unwrap();
    retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
    partners.certify_key(0, "key.json").await;
    partners.run_station_command(0, "recover key.json").await;
    assert_eq!(
        node.operator().get_head(realm).await.unwrap().unwrap().station,
        partners.organizations[1].id()
    );
    let next = owner.post_message(realm, realm.get_root_circle(), "next").await.unwrap();
    assert_eq!(next.receipt.header.previous_hash, last.receipt.header.compute_hash());
    partners.wait_for_equal_heads().await;
}

#[tokio::test]
async fn station_hosts_only_its_quota_of_another_organizations_realms() {
    let mut specs = OrganizationSpec::list_uniform(2, 1);
    specs[0].nodes[0].extra_config = "max_hosted_realms_per_organization = 1".to_owned();
    let federation = LocalFederation::provision(FederationOptions::new(BINARY), specs).unwrap();
    federation.start_organizations(0..2).await.unwrap();
    let (station, guest) = (
        federation.organization(0),
        federation.organization(1).enroll_person("guest").await.unwrap(),
    );
    guest.create_realm("first", station.id()).await.unwrap();
    assert_eq!(
        guest.create_realm("second", station.id()).await.unwrap_err().code(),
        ErrorCode::Forbidden
    );
    let member = station.enroll_person("member").await.unwrap();
    for name in ["first", "second"] {
        member.create_realm(name, station.id()).await.unwrap();
    }
}

#[tokio::test]
async fn station_that_recovers_a_finished_tenure_exports_and_releases_the_realm() {
    let partners = Partners::start(1).await;
    let (owner, realm, cli) = (&partners.persons[0], partners.realm, &partners.cli);
    owner.credential().save(cli.directory().join("owner.json")).unwrap();
    partners.run_station_command(1, "backup backup.bin").await;
    for new_station in [1, 2] {
        transfer_realm(&partners, new_station).await;
        owner.post_message(realm, realm.get_root_circle(), "moved").await.unwrap();
        partners.wait_for_equal_heads().await;
    }
    let node = partners.organizations[1].node(0);
    node.wipe_disk().unwrap();
    partners.run_station_command(1, "restore backup.bin").await;
    node.start().unwrap();
    retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
    partners.certify_key(1, "key.json").await;

    // An unreachable peer delays the last import until the mirror ends in organization 2's tenure.
    let peer = &partners.organizations[0];
    peer.node(0).kill().unwrap();
    let recover = partners.format_station_command(1, "recover key.json --wait 1");
    cli.assert_failure(&recover, peer.name()).await;
    let operators = [1, 2].map(|index| partners.organizations[index].node(0).operator().clone());
    wait_for_equal_heads(&operators, realm).await;
    peer.start().await.unwrap();
    let recovery = retry_until_ok(TIMEOUT, || async {
        let status = serde_json::to_value(node.get_status().await?)?;
        ensure!(status["station"]["recovery"].is_null(), "still recovering: {status}");
        Ok(())
    });
    recovery.await.unwrap();

    let config = format!("--config {}", node.directory().display());
    cli.run_json(&format!("audit export --realm {realm} -o recovered.audit {config}")).await;
    cli.run_json(&format!("audit verify recovered.audit --realm {realm}")).await;

    owner.post_message(realm, realm.get_root_circle(), "after the recovery").await.unwrap();
    let release = retry_until_ok(TIMEOUT, || async {
        let usage = cli.run_json(&format!("disk {config}")).await;
        let copies = usage["realms"].as_array().unwrap();
        ensure!(copies.iter().all(|copy| copy["is_governed"] == false), "not released: {usage}");
        Ok(())
    });
    release.await.unwrap();
}

#[tokio::test]
async fn stalled_transfer_is_reported_with_its_cause_until_it_completes() {
    let partners = Partners::start(1).await;
    let (owner, realm, cli) = (&partners.persons[0], partners.realm, &partners.cli);
    owner.credential().save(cli.directory().join("owner.json")).unwrap();
    partners.persons[1].credential().save(cli.directory().join("member.json")).unwrap();
    // Only the former station has the body of this event.
    owner.create_circle(realm, realm.get_root_circle(), "private").await.unwrap();
    let [former, next] = [0, 1].map(|index| &partners.organizations[index]);
    partners
        .run_station_command(1, &format!("accept-transfer {realm} --output acceptance.json"))
        .await;
    // This event gives the former station the certificate of the acceptance.
    partners.persons[1].post_message(realm, realm.get_root_circle(), "ready").await.unwrap();
    commit_transfers_before_copy(&partners, 0).await;
    partition_nodes(former.nodes(), next.nodes()).await.unwrap();
    let endpoint = former.node(0).client_url();
    cli.run_json(&format!(
        "realm transfer acceptance.json --credential owner.json --endpoint {endpoint}"
    ))
    .await;
    let doctor = format!("doctor --config {}", next.node(0).directory().display());
    let wait_for_count = async |expected| {
        let has_count = || async {
            let count = next.node(0).operator().get_counters().await?["federation_stalled_realms"];
            ensure!(count == expected, "{count} realms are stalled");
            Ok(())
        };
        retry_until_ok(TIMEOUT, has_count).await.unwrap()
    };

    wait_for_count(1).await;
    cli.assert_failure(&doctor, &format!("{realm} is stalled")).await;
    let arguments =
        format!("realm list --credential member.json --endpoint {}", next.node(0).client_url());
    let table =
        String::from_utf8(cli.build_command(&arguments).output().await.unwrap().stdout).unwrap();
    assert!(table.contains("has not sent all bodies"), "{table}");

    partners.federation.heal_partitions().await.unwrap();
    wait_for_count(0).await;
    owner.post_message(realm, realm.get_root_circle(), "moved").await.unwrap();
}
