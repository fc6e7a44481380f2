//! A recovery opens no realm while a node that has not reported may hold later commits of it.

use std::fs;

use anyhow::ensure;
use realmlog_client::{Client, EventQuery};
use realmlog_protocol::{
    Action, Basis, CircleDescriptor, CircleId, CircleSecret, ErrorCode, Genesis, Outcome, RealmId,
    Role, Submission, encode,
};
use realmlog_server::identity::IdentityDirectory;
use realmlog_testkit::{Node, retry_until_ok};
use serde_json::{Value, json};

use crate::partners::*;
use crate::support::*;

impl Partners {
    /// Destroys the data of organization 0, starts it from `backup.bin` and writes `key.json`.
    pub async fn restore_station(&self) {
        self.restore_backup().await;
        self.certify_key(0, "key.json").await;
    }

    /// Recovers organization 0 without the organizations that are down.
    pub async fn recover_with_skip(&self, options: &str) -> Value {
        let arguments = format!("recover key.json --wait 3 --skip-unreachable {options}");
        self.run_station_command(0, &arguments).await
    }

    pub async fn wait_for_recovery_end(&self) {
        let operator = self.organizations[0].node(0).operator();
        let check_status = || async {
            let status: Value = operator.get("/operator/station/status").await?;
            ensure!(status["recovery"].is_null(), "the station still recovers: {status}");
            Ok(())
        };
        retry_until_ok(TIMEOUT, check_status).await.unwrap();
    }

    /// Creates a realm of organization 0, backs it up, and then lets organization 1 join and post.
    /// Returns the realm and the number of that post's commit.
    async fn join_after_backup(&self) -> (RealmId, u64) {
        let Self { persons, organizations, .. } = self;
        let realm = persons[0].create_realm("private", organizations[0].id()).await.unwrap();
        self.run_station_command(0, "backup backup.bin").await;
        let (circle, joiner) = (realm.get_root_circle(), persons[1].credential().identity());
        let added = persons[0].add_member(realm, circle, joiner, Role::Writer).await.unwrap();
        persons[1].wait_for_commit(realm, added.commit_number).await.unwrap();
        let number = post_text(&persons[1], realm).await;
        persons[1].wait_for_commit(realm, number).await.unwrap();
        organizations[1].node(0).stop().await.unwrap();
        (realm, number)
    }

    async fn assert_realm_is_closed(&self, realm: RealmId) {
        let reader = create_reader(&self.persons[0], self.organizations[0].node(0));
        assert_eq!(reader.get_head(realm).await.unwrap_err().code(), ErrorCode::ReplicaBehind);
    }
}

/// Returns the commit number of a new post, without the offset of a generation.
async fn post_text(client: &Client, realm: RealmId) -> u64 {
    let post = client.post_message(realm, realm.get_root_circle(), "text").await;
    post.unwrap().receipt.header.number
}

fn sign_genesis(owner: &Client) -> Submission {
    let credential = owner.credential();
    let (station, owner) = (credential.organization_id(), credential.identity());
    let genesis = Genesis { station, owner, rules_version: 1, predecessor: None };
    let descriptor = CircleDescriptor { secret: CircleSecret::generate(), name: "lost".to_owned() };
    let (action, content) = (Action::RealmCreate(Box::new(genesis)), encode(&descriptor).into());
    credential.sign_event(RealmId::ZERO, CircleId::ZERO, Basis::ZERO, action, content)
}

async fn wait_for_finding(node: &Node, expected_text: &str) {
    let check_findings = || async {
        let findings: Value = node.operator().get("/operator/diagnostics").await?;
        ensure!(findings.to_string().contains(expected_text), "{node} reports {findings}");
        Ok(())
    };
    retry_until_ok(TIMEOUT, check_findings).await.unwrap();
}

#[tokio::test]
async fn recovery_waits_for_the_only_member_node_that_holds_a_commit() {
    let partners = Partners::start(3).await;
    let Partners { persons, organizations, cli, .. } = &partners;
    let (realm, member) = (create_shared_realm(&persons[0], &persons[1]).await, &organizations[1]);
    partners.run_station_command(0, "backup backup.bin").await;
    let number = post_text(&persons[0], realm).await;
    let nodes = [organizations[0].node(0), member.node(2)].map(|node| node.operator().clone());
    wait_for_equal_heads(&nodes, realm).await;
    organizations[0].nodes().iter().for_each(|node| node.kill().unwrap());
    for node in member.nodes() {
        node.stop().await.unwrap();
    }
    for node in &member.nodes()[..2] {
        fs::remove_dir_all(node.data_directory().join("mirror")).unwrap();
        node.start().unwrap();
    }
    member.wait_for_leader().await.unwrap();

    partners.restore_station().await;
    let recover = partners.format_station_command(0, "recover key.json --wait 1");
    let names_node = || async {
        let output = cli.build_command(&recover).output().await?;
        assert!(!output.status.success(), "{output:?}");
        ensure!(String::from_utf8(output.stderr)?.contains("(node 2)"), "node 2 is not named");
        Ok(())
    };
    retry_until_ok(TIMEOUT, names_node).await.unwrap();
    member.node(2).start().unwrap();
    partners.run_station_command(0, "recover key.json").await;

    assert_eq!(post_text(&persons[0], realm).await, number + 1);
}

#[tokio::test]
async fn operator_reopens_a_realm_without_one_node_of_a_member() {
    let partners = Partners::start(3).await;
    let Partners { persons, organizations, realm, .. } = &partners;
    partners.run_station_command(0, "backup backup.bin").await;
    let number = post_text(&persons[0], *realm).await;
    partners.wait_for_equal_heads().await;
    organizations[1].node(2).stop().await.unwrap();
    partners.restore_station().await;

    let result = partners.recover_with_skip("--reopen-all").await;
    assert_eq!(result["closed_realms"], json!([realm]));
    let reopen = format!("recover key.json --wait 1 --skip-unreachable --reopen {realm}");
    let reopen = partners.format_station_command(0, &reopen);
    let reopen_realm = || async {
        let output = partners.cli.build_command(&reopen).output().await?;
        ensure!(output.status.success(), "{output:?}");
        Ok(())
    };
    retry_until_ok(TIMEOUT, reopen_realm).await.unwrap();

    assert_eq!(post_text(&persons[0], *realm).await, number + 1);
}

#[tokio::test]
async fn skip_keeps_a_realm_closed_that_the_skipped_organization_may_have_joined() {
    let partners = Partners::start(1).await;
    let (owner, station) = (&partners.persons[0], partners.organizations[0].id());
    let intact_realm = owner.create_realm("intact", station).await.unwrap();
    let (realm, number) = partners.join_after_backup().await;
    partners.restore_station().await;

    let result = partners.recover_with_skip("").await;

    assert!(result["closed_realms"].as_array().unwrap().contains(&json!(realm)), "{result}");
    partners.assert_realm_is_closed(realm).await;
    assert_eq!(post_text(owner, intact_realm).await, 1);
    assert_eq!(post_text(owner, owner.create_realm("new", station).await.unwrap()).await, 1);
    partners.organizations[1].start().await.unwrap();
    assert_eq!(post_text(owner, realm).await, number + 1);
}

#[tokio::test]
async fn fork_of_a_reopened_realm_is_reported_on_both_sides() {
    let partners = Partners::start(1).await;
    let (realm, _) = partners.join_after_backup().await;
    partners.restore_station().await;
    partners.recover_with_skip(&format!("--reopen {realm}")).await;
    let [station, member] = [0, 1].map(|index| partners.organizations[index].node(0));
    let owner = Client::new(connect_to_node(station), partners.persons[0].credential());
    assert_eq!(post_text(&owner, realm).await, 1);

    partners.organizations[1].start().await.unwrap();

    wait_for_finding(member, "has diverged from its station").await;
    wait_for_finding(station, "a member has diverged").await;
    partners.wait_for_recovery_end().await;
    assert_eq!(post_text(&owner, realm).await, 2);
}

#[tokio::test]
async fn reopened_realm_without_new_commits_takes_those_that_a_skipped_member_returns() {
    let partners = Partners::start(1).await;
    let (realm, number) = partners.join_after_backup().await;
    partners.restore_station().await;
    partners.recover_with_skip("--reopen-all").await;

    partners.organizations[1].start().await.unwrap();
    partners.wait_for_recovery_end().await;

    let station = partners.organizations[0].node(0);
    let owner = Client::new(connect_to_node(station), partners.persons[0].credential());
    assert_eq!(post_text(&owner, realm).await, number + 1);
}

#[tokio::test]
async fn recovery_waits_for_a_member_that_the_restored_directory_lacks() {
    let partners = Partners::start(1).await;
    let Partners { organizations, federation, cli, realm, .. } = &partners;
    partners.run_station_command(0, "backup backup.bin").await;
    federation.list_local_nodes().iter().for_each(|node| node.kill().unwrap());
    let mut directory = federation.build_directory_file();
    directory.entries.retain(|entry| entry == organizations[0].directory_entry());
    let identity_path = organizations[0].node(0).directory().join("identity");
    IdentityDirectory::new(identity_path).save_directory(&directory).unwrap();
    partners.restore_station().await;

    let config = organizations[0].node(0).directory().display();
    let without_list = format!("station recover key.json --wait 1 --config {config}");
    cli.assert_failure(&without_list, "the station signs nothing").await;
    // The station learns of those members from its realms' openings, which it creates in the background.
    let has_opening = || async {
        let operator = organizations[0].node(0).operator();
        let status: realmlog_testkit::StationStatus =
            operator.get("/operator/station/status").await?;
        ensure!(status.closed_realms.iter().any(|closed| closed.realm == *realm), "no opening");
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_opening).await.unwrap();
    cli.assert_failure(&without_list, "(not in the directory)").await;
    cli.run_json(&format!("{without_list} --skip-unreachable")).await;
    partners.assert_realm_is_closed(*realm).await;

    cli.run_json(&format!("{without_list} --skip-unreachable --reopen {realm}")).await;
    post_text(&partners.persons[0], *realm).await;
    // The member list has the addresses that the restored directory lacks.
    federation.start_organizations(1..3).await.unwrap();
    partners.run_station_command(0, "recover key.json").await;
    partners.wait_for_recovery_end().await;
}

#[tokio::test]
async fn realm_that_a_skipped_former_member_returns_gets_a_generation() {
    let partners = Partners::start(1).await;
    let Partners { persons, organizations, .. } = &partners;
    partners.run_station_command(0, "backup backup.bin").await;
    let realm = create_shared_realm(&persons[0], &persons[1]).await;
    let removal = Action::MemberRemove { member: persons[1].credential().identity() };
    persons[0].send(realm, realm.get_root_circle(), removal, "").await.unwrap();
    let nodes = [0, 1].map(|index| organizations[index].node(0).operator().clone());
    wait_for_equal_heads(&nodes, realm).await;
    let lost = persons[0].post_message(realm, realm.get_root_circle(), "lost").await.unwrap();
    organizations[1].node(0).stop().await.unwrap();
    partners.restore_station().await;
    partners.recover_with_skip("").await;

    organizations[1].start().await.unwrap();
    partners.wait_for_recovery_end().await;

    let owner = Client::new(connect_to_node(organizations[0].node(0)), persons[0].credential());
    assert_eq!(post_text(&owner, realm).await, lost.commit_number);
    let query = EventQuery { after: Some(lost.get_cursor()), ..EventQuery::default() };
    assert_eq!(
        owner.list_events(realm, &query).await.unwrap_err().code(),
        ErrorCode::InvalidCursor
    );
}

#[tokio::test]
async fn repeated_genesis_of_a_lost_realm_gets_a_generation() {
    for has_head_log in [true, false] {
        let partners = Partners::start(1).await;
        let (owner, station) = (&partners.persons[0], &partners.organizations[0]);
        partners.run_station_command(0, "backup backup.bin").await;
        let genesis = [sign_genesis(owner)];
        let realm = RealmId(genesis[0].event.compute_id().0);
        let submit_genesis = async || {
            let outcomes = owner.connection().submit(&genesis).await;
            assert!(matches!(outcomes[..], [Outcome::Committed(_)]), "{outcomes:?}");
        };
        submit_genesis().await;
        let lost = owner.post_message(realm, realm.get_root_circle(), "lost").await.unwrap();
        if !has_head_log {
            station.node(0).kill().unwrap();
            fs::remove_file(station.node(0).directory().join("identity/heads.log")).unwrap();
        }
        partners.restore_station().await;
        partners.run_station_command(0, "recover key.json").await;

        submit_genesis().await;

        let owner = Client::new(connect_to_node(station.node(0)), owner.credential());
        assert_eq!(post_text(&owner, realm).await, lost.commit_number);
        let query = EventQuery { after: Some(lost.get_cursor()), ..EventQuery::default() };
        let error = owner.list_events(realm, &query).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::InvalidCursor);
        // Only a grant from before the loss can have signed a lost genesis.
        let newcomer = station.enroll_person("newcomer").await.unwrap();
        for (creator, is_original) in [(&owner, has_head_log), (&newcomer, true)] {
            let realm = creator.create_realm("new", station.id()).await.unwrap();
            let post = creator.post_message(realm, realm.get_root_circle(), "text").await.unwrap();
            let head = creator.get_head(realm).await.unwrap();
            assert_eq!(head.generation.is_original(), is_original);
            assert_eq!(post.commit_number, head.get_cursor().commit_number);
        }
    }
}

#[tokio::test]
async fn former_member_that_stops_after_its_report_keeps_no_realm_closed() {
    let partners = Partners::start(1).await;
    let Partners { persons, organizations, realm, .. } = &partners;
    let former_member = persons[2].credential().identity();
    persons[0].remove_member(*realm, realm.get_root_circle(), former_member).await.unwrap();
    partners.run_station_command(0, "backup backup.bin").await;
    organizations[1].node(0).stop().await.unwrap();
    organizations[0].node(0).stop().await.unwrap();
    fs::remove_file(organizations[0].node(0).directory().join("identity/heads.log")).unwrap();
    partners.restore_station().await;
    let wait_for_report = || async {
        let result = partners.recover_with_skip("").await;
        ensure!(result["unreported_organizations"] == json!([organizations[1].id()]), "{result}");
        Ok(())
    };
    retry_until_ok(TIMEOUT, wait_for_report).await.unwrap();
    organizations[2].node(0).stop().await.unwrap();

    organizations[1].start().await.unwrap();

    post_text(&persons[0], *realm).await;
    partners.wait_for_recovery_end().await;
}
