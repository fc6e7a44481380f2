//! Commands that act on what they have read, on a node whose view lags or is partial.

use std::time::Duration;

use anyhow::ensure;
use realmlog_client::{Client, EventQuery};
use realmlog_protocol::{Action, ExpectedVersion, RealmId, Role};
use realmlog_testkit::retry_until_ok;
use realmlog_transport::{LinkRule, PeerSelector};
use serde_json::json;

use super::commands::assert_exit_status;
use super::enrolment::create_administrator_cli;
use super::{Project, get_text};
use crate::partners::{Partners, create_reader};
use crate::support::{TIMEOUT, create_shared_realm};
use crate::transfer::transfer_realm;

/// Longer than a command takes to start and read.
const LINK_DELAY_MS: f64 = 1_000.0;

/// Delays what organization `sender` sends to the other one, whose mirror then lags.
async fn delay_commits(project: &Project, sender: usize) {
    let receiver = project.federation.organization(1 - sender).node(0).id();
    let peers = PeerSelector::Nodes(vec![receiver]);
    let rule = LinkRule { peers, delay_ms: LINK_DELAY_MS, ..LinkRule::default() };
    let organization = project.federation.organization(sender);
    organization.node(0).update_faults(|faults| faults.link.rules.push(rule)).await.unwrap();
}

async fn make_bob_owner(Project { alice, bob, realm, tasks, .. }: &Project) {
    for circle in [realm.get_root_circle(), *tasks] {
        let action =
            Action::MemberSetRole { member: bob.credential().identity(), role: Role::Owner };
        let committed = alice.send(*realm, circle, action, "").await.unwrap();
        bob.wait_for_commit(*realm, committed.commit_number).await.unwrap();
    }
}

#[tokio::test]
async fn invite_sees_content_that_the_mirror_lacks() {
    let project = Project::start(1).await;
    let (cli, realm) = (project.create_cli(), project.realm);
    project.federation.organization(1).enroll_person("guest").await.unwrap();
    make_bob_owner(&project).await;
    delay_commits(&project, 0).await;

    project.alice.post_message(realm, realm.get_root_circle(), "internal").await.unwrap();
    assert_exit_status(&cli, "invite guest shared/tasks -c bob", 2, "invalid_request").await;
}

#[tokio::test]
async fn erase_redacts_values_that_the_mirror_lacks() {
    let project = Project::start(1).await;
    let (cli, Project { alice, realm, tasks, .. }) = (project.create_cli(), &project);
    make_bob_owner(&project).await;
    delay_commits(&project, 0).await;

    for value in ["secret", "replaced"] {
        alice.put_record(*realm, *tasks, "password", value, ExpectedVersion::Any).await.unwrap();
    }
    cli.run_json("record erase shared/tasks password -c bob").await;
    let events = alice.list_events(*realm, &EventQuery::default()).await.unwrap().events;
    let has_value = |value| events.iter().any(|event| get_text(event) == value);
    assert_eq!((has_value("secret"), has_value("replaced")), (false, true));
}

#[tokio::test]
async fn new_circle_and_successor_see_commits_that_the_mirror_lacks() {
    let project = Project::start(1).await;
    let (cli, Project { alice, bob, realm, tasks, .. }) = (project.create_cli(), &project);
    make_bob_owner(&project).await;
    delay_commits(&project, 0).await;

    let circle = alice.create_circle(*realm, *tasks, "child").await.unwrap();
    alice.add_member(*realm, circle, bob.credential().identity(), Role::Reader).await.unwrap();
    assert_exit_status(&cli, "circle create shared/tasks/child -c bob", 2, "invalid_request").await;

    let closure = cli.run_json("realm close shared").await;
    cli.run_json("realm create next --predecessor shared -c bob").await;
    let successor = cli.run_json("realm show next -c bob").await;
    assert_eq!(successor["settings"]["predecessor"]["commit_number"], closure["commit_number"]);
}

async fn count_members(client: &Client, realm: RealmId) -> usize {
    client.list_members(realm, realm.get_root_circle()).await.unwrap().members.len()
}

#[tokio::test]
async fn offboarding_leaves_a_realm_that_the_mirror_lacks() {
    let project = Project::start(1).await;
    let (cli, Project { alice, bob, .. }) = (create_administrator_cli(&project).await, &project);
    let realm = bob.create_realm("new", bob.credential().organization_id()).await.unwrap();
    delay_commits(&project, 1).await;

    let member = alice.credential().identity();
    bob.add_member(realm, realm.get_root_circle(), member, Role::Writer).await.unwrap();
    let offboard = format!("person offboard {} -c admin --root-key root.json", member.person);
    let run_until_confirmed = retry_until_ok(TIMEOUT, || async {
        let report = cli.run_json(&offboard).await;
        ensure!(report["may_have_other_realms"] != true, "{report}");
        Ok(())
    });
    run_until_confirmed.await.unwrap();
    assert_eq!(count_members(bob, realm).await, 1);
}

#[tokio::test]
async fn offboarding_is_unfinished_while_a_replaced_disk_hides_a_realm() {
    let project = Project::start(3).await;
    let (cli, Project { alice, bob, .. }) = (create_administrator_cli(&project).await, &project);
    let (own, other) = (project.federation.organization(0), project.federation.organization(1));
    let leaver = own.enroll_person("leaver").await.unwrap();
    let realm = create_shared_realm(bob, &leaver).await;
    other.nodes().iter().for_each(|node| node.kill().unwrap());
    own.node(0).wipe_disk().unwrap();
    own.node(0).start().unwrap();
    own.node(0).wait_until_ready().await.unwrap();

    // The node refuses every list for its first 30 s.
    let options = format!("--endpoint {} --retry-timeout 90s", own.node(0).client_url());
    let list = cli.run_json(&format!("realm list {options}")).await;
    assert_eq!(list["is_incomplete"], true, "{list}");
    let tail = format!("tail --all --count 0 --endpoint {}", own.node(0).client_url());
    cli.assert_failure(&format!("{tail} --retry-timeout 0s"), "replica_behind").await;
    let person = leaver.credential().identity().person;
    let offboard = format!("person offboard {person} -c admin --root-key root.json");
    let report = cli.run_json(&format!("{offboard} {options}")).await;
    assert_eq!(report["has_left_all_realms"], false, "{report}");
    assert_eq!(report["unconfirmed_stations"], json!([other.id()]), "{report}");

    other.start().await.unwrap();
    alice.get_station_head(create_shared_realm(bob, alice).await).await.unwrap();
    cli.run_json(&offboard).await;
    assert_eq!(count_members(bob, realm).await, 1);
}

#[tokio::test]
async fn mirror_serves_a_realm_of_a_rotated_station_without_asking_at_the_first_read() {
    let partners = Partners::start(3).await;
    let (realm, owner) = (partners.realm, &partners.persons[0]);
    partners.certify_key(1, "key.json").await;
    partners.run_station_command(1, "install-key key.json").await;
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    transfer_realm(&partners, 1).await;
    owner.post_message(realm, realm.get_root_circle(), "after the transfer").await.unwrap();
    partners.wait_for_equal_heads().await;
    // A read would itself start the confirmation, so nothing can wait for it.
    tokio::time::sleep(Duration::from_secs(5)).await;

    partners.organizations[1].nodes().iter().for_each(|node| node.kill().unwrap());
    for node in partners.organizations[2].nodes() {
        let views = create_reader(&partners.persons[2], node).list_realms().await.unwrap();
        assert_eq!(Vec::from_iter(views.iter().map(|view| view.id)), [realm], "{node}");
    }
}
