//! What clients see of a realm that their organization has stopped mirroring.

use std::fs;
use std::time::Duration;

use realmlog_client::EventQuery;
use realmlog_protocol::{Action, ErrorCode, Role};
use realmlog_testkit::Node;
use tokio::time::{sleep, timeout};

use super::commands::assert_exit_status;
use super::{Project, get_error_code, get_text};
use crate::support::TIMEOUT;

async fn restart_with_policy(node: &Node, policy: &str) {
    const SECTION: &str = "\n[federation.mirror_policy]\n";
    node.stop().await.unwrap();
    let config_path = node.directory().join("node.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    let other_settings = config.split(SECTION).next().unwrap();
    fs::write(&config_path, format!("{other_settings}{SECTION}{policy}")).unwrap();
    node.start().unwrap();
    node.wait_until_ready().await.unwrap();
}

fn is_in_mirror_files(node: &Node, text: &str) -> bool {
    let entries = fs::read_dir(node.data_directory().join("mirror")).unwrap();
    let mut contents = entries.filter_map(|entry| fs::read(entry.unwrap().path()).ok());
    contents.any(|content| content.windows(text.len()).any(|window| window == text.as_bytes()))
}

#[tokio::test]
async fn denied_realm_is_erased_and_fetched_again_once_it_is_allowed() {
    const TEXT: &str = "a message in a denied realm";
    let project = Project::start(3).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    let [station, member] = [0, 1].map(|index| project.federation.organization(index));
    let nodes = [0, 1, 2].map(|index| member.node(index).clone());
    let wait_for_files = async |is_expected: bool| {
        while nodes.iter().any(|node| is_in_mirror_files(node, TEXT) != is_expected) {
            sleep(Duration::from_millis(200)).await;
        }
    };
    let post = alice.post_message(*realm, *tasks, TEXT).await.unwrap();
    bob.wait_for_commit(*realm, post.commit_number).await.unwrap();
    timeout(TIMEOUT, wait_for_files(true)).await.unwrap();
    let (root, removal) =
        (realm.get_root_circle(), Action::OrganizationRemove { organization: member.id() });
    alice.send(*realm, root, removal, "").await.unwrap();
    let wait_for_removal = async || {
        while bob.get_head(*realm).await.is_ok() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, wait_for_removal()).await.unwrap();

    // Restarting every node in turn also changes the leader.
    let policy = format!("denied_realms = [\"{realm}\"]");
    for node in nodes.iter().chain([station.node(0)]) {
        restart_with_policy(node, &policy).await;
    }
    timeout(TIMEOUT, wait_for_files(false)).await.unwrap();
    for node in &nodes {
        restart_with_policy(node, &policy).await;
    }
    assert_eq!(get_error_code(bob.get_head(*realm).await), ErrorCode::Forbidden);
    let path = format!("/v1/realms/{realm}");
    assert_eq!(project.build_request(bob, "GET", &path).send().await.unwrap().status(), 403);
    let listing = project.build_request(bob, "GET", "/v1/realms").send().await.unwrap();
    assert_eq!(listing.status(), 200);

    for node in nodes.iter().chain([station.node(0)]) {
        restart_with_policy(node, "").await;
    }
    assert_eq!(get_error_code(bob.get_head(*realm).await), ErrorCode::NotRealmMember);
    for circle in [root, *tasks] {
        let identity = bob.credential().identity();
        let added = alice.add_member(*realm, circle, identity, Role::Writer).await.unwrap();
        bob.wait_for_commit(*realm, added.commit_number).await.unwrap();
    }
    let query = EventQuery { circle: Some(*tasks), ..EventQuery::default() };
    let mut subscription = bob.subscribe(*realm, query);
    while get_text(&timeout(TIMEOUT, subscription.next_event()).await.unwrap().unwrap()) != TEXT {}
    bob.post_message(*realm, *tasks, "text").await.unwrap();
}

#[tokio::test]
async fn quota_closes_streams_and_refuses_reads_and_writes_until_it_is_lifted() {
    let project = Project::start(1).await;
    let (Project { alice, bob, realm, tasks, .. }, cli) = (&project, project.create_cli());
    let node = project.federation.organization(1).node(0).clone();
    restart_with_policy(&node, "max_bytes_per_station = 100_000").await;
    let mut subscription = bob.subscribe(*realm, project.create_live_query(None).await);
    subscription.next_item().await.unwrap();

    alice.post_message(*realm, *tasks, "x".repeat(100_000)).await.unwrap();

    let error = loop {
        if let Err(error) = timeout(TIMEOUT, subscription.next_event()).await.unwrap() {
            break error;
        }
    };
    assert!(error.to_string().contains("max_bytes_per_station"), "{error}");
    // This client has a basis, so its write reaches admission.
    assert_eq!(
        get_error_code(bob.post_message(*realm, *tasks, "text").await),
        ErrorCode::Forbidden
    );
    for command in ["events shared", "record list shared/tasks", "tail shared", "post shared text"]
    {
        assert_exit_status(&cli, &format!("{command} -c bob"), 3, "forbidden").await;
    }
    let explanation = bob.explain(*realm, *tasks, Some(Action::MessagePost)).await.unwrap();
    assert!(explanation.remedy.unwrap().contains("mirror policy"));
    assert_eq!(cli.run_json("realm show shared -c bob").await["stop_reason"]["code"], "forbidden");
    cli.run_json("realm create successor --predecessor shared -c bob").await;

    restart_with_policy(&node, "").await;
    let post = bob.post_message(*realm, *tasks, "text").await.unwrap();
    bob.wait_for_commit(*realm, post.commit_number).await.unwrap();
}
