//! An agent's default rights, its renewal and its revocation, through the commands and the SDK.

use std::process::Stdio;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use realmlog_client::{Client, Credential, GrantQuery, GrantRequest, get_current_time};
use realmlog_protocol::{ErrorCode, GrantKind, Role, Scope, SigningKey};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Child;
use tokio::time::sleep;

use super::commands::assert_exit_status;
use super::{HOUR, Project, get_error_code};
use crate::support::{Cli, start_federation};

const RACING_AGENT_COUNT: usize = 1_000;

pub(super) fn load_credential(cli: &Cli, name: &str) -> Credential {
    Credential::load(cli.directory().join(format!("{name}.json"))).unwrap()
}

pub(super) fn start_command(cli: &Cli, arguments: &str) -> Child {
    cli.build_command(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
}

pub(super) async fn wait_until_expired(credential: &Credential) {
    let remaining = credential.find_expiry().unwrap().saturating_sub(get_current_time());
    sleep(Duration::from_millis(remaining + 500)).await;
}

#[tokio::test]
async fn no_renewal_survives_a_racing_revocation_across_a_leader_change() {
    let federation = start_federation(1, 3).await;
    let organization = federation.organization(0);
    let person = organization.enroll_person("person").await.unwrap();
    let administrator = organization.connect_administrator().await.unwrap();
    let delegate = |_| person.delegate("agent", Scope::default(), HOUR);
    let agents = stream::iter(0..RACING_AGENT_COUNT).map(delegate).buffered(100);
    let agents: Vec<_> = agents.map(Result::unwrap).collect().await;
    let (leader, started_count) =
        (organization.wait_for_leader().await.unwrap(), AtomicUsize::new(0));

    let run_race = async |(index, first): (usize, &Credential)| {
        if started_count.fetch_add(1, Ordering::Relaxed) == RACING_AGENT_COUNT / 2 {
            leader.kill().unwrap();
        }
        let revoke = async {
            // Every other revocation follows a renewal, and races with the next one.
            let renewed = match index % 2 {
                0 => person.renew_credential(first).await.ok(),
                _ => None,
            };
            let commit = administrator.revoke_grant(first.grant_id()).await.unwrap();
            assert_eq!(commit.revoked_agent, Some(first.grant().agent));
            renewed
        };
        let renew_until_refused = async {
            let mut credentials = vec![first.clone()];
            loop {
                match person.renew_credential(credentials.last().unwrap()).await {
                    Ok(renewed) => credentials.push(renewed),
                    Err(error) => break assert_eq!(error.code(), ErrorCode::GrantRevoked),
                }
                assert!(credentials.len() < 1_000, "agent {index} is still renewed");
            }
            credentials
        };
        let (mut credentials, renewed) = tokio::join!(renew_until_refused, revoke);
        credentials.extend(renewed);
        credentials
    };
    let races = stream::iter(agents.iter().enumerate()).map(run_race).buffer_unordered(64);
    let credentials = races.concat().await;
    assert!(credentials.len() >= RACING_AGENT_COUNT * 3 / 2, "{}", credentials.len());
    assert_ne!(organization.wait_for_leader().await.unwrap().id(), leader.id());

    let query = GrantQuery { kind: Some(GrantKind::Agent), ..GrantQuery::default() };
    assert_eq!(administrator.list_grants(query).await.unwrap().len(), 0);
    for credentials in credentials.chunks(100) {
        let read_chain = async |credential: &Credential| {
            Client::new(person.connection().clone(), credential.clone()).get_own_chain().await
        };
        for result in join_all(credentials.iter().map(read_chain)).await {
            assert_eq!(get_error_code(result), ErrorCode::GrantRevoked);
        }
    }
}

#[tokio::test]
async fn revocation_by_a_retired_grant_id_ends_the_agent_and_its_renewer() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    let first_id =
        cli.run_json("grant issue worker -o worker.json -c bob").await["grant_id"].clone();
    let first_id = first_id.as_str().unwrap();
    cli.run_json("grant renew worker.json -c bob").await;
    let result = cli.run_json(&format!("grant revoke {first_id} --single-grant -c bob")).await;
    assert_eq!(result["revoked_agent"], Value::Null);
    cli.run_json("post shared text -c bob --credential worker.json").await;
    let previous = load_credential(&cli, "worker");
    previous.save(cli.directory().join("previous.json")).unwrap();
    let mut renewer = start_command(&cli, "grant renew worker.json --repeat --lifetime 4s -c bob");
    let mut renewals = BufReader::new(renewer.stdout.take().unwrap()).lines();
    renewals.next_line().await.unwrap().unwrap();

    let result = cli.run_json(&format!("grant revoke {first_id} --wait -c bob")).await;
    assert_eq!(result["revoked_agent"], json!(previous.grant().agent));
    assert_eq!(result["delivery"]["stored"], json!([project.alice.credential().organization_id()]));
    assert_eq!(renewer.wait().await.unwrap().code(), Some(3));
    for file in ["worker.json", "previous.json"] {
        let post = format!("post shared text -c bob --credential {file}");
        assert_exit_status(&cli, &post, 3, "grant_revoked").await;
    }
}

#[tokio::test]
async fn renewal_does_not_restore_a_revoked_person() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    let administrator = project.federation.organization(0).connect_administrator().await.unwrap();
    project.add_context(&cli, "admin", &administrator);
    cli.run_json("grant issue carol -o carol.json -c admin").await;
    assert_eq!(cli.run_json("grant renew carol.json -c admin").await["expires_at"], Value::Null);
    assert_exit_status(&cli, "grant renew carol.json --repeat -c admin", 2, "invalid_request")
        .await;
    cli.run_json("person offboard carol --keep-memberships -c admin").await;
    assert_exit_status(&cli, "grant renew carol.json -c admin", 3, "grant_revoked").await;
}

#[tokio::test]
async fn agent_handles_only_content_by_default() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, private, .. } = &project;
    let cli = project.create_cli();
    cli.run_json("grant issue worker -o worker.json").await;
    cli.run_json("grant issue manager -o manager.json --action content,member.add").await;
    cli.run_json("grant issue deputy -o deputy.json --action any").await;
    cli.run_json("circle create shared/new --credential deputy.json").await;
    assert_exit_status(&cli, "circle create shared/x --credential manager.json", 3, "out_of_scope")
        .await;
    let key = SigningKey::generate();
    let request = GrantRequest::agent("requested", key.public_key());
    let (root, outsider) = (realm.get_root_circle(), bob.credential().identity());
    for credential in [
        load_credential(&cli, "worker"),
        alice.delegate("delegated", Scope::default(), HOUR).await.unwrap(),
        alice.issue_credential(key, request).await.unwrap(),
    ] {
        let agent = Client::new(alice.connection().clone(), credential);
        agent.post_message(*realm, *private, "text").await.unwrap();
        let addition = agent.add_member(*realm, *private, outsider, Role::Owner).await;
        assert_eq!(get_error_code(addition), ErrorCode::OutOfScope);
        assert_eq!(
            get_error_code(agent.remove_member(*realm, root, outsider).await),
            ErrorCode::OutOfScope
        );
    }
    let manager = Client::new(alice.connection().clone(), load_credential(&cli, "manager"));
    manager.add_member(*realm, *private, outsider, Role::Reader).await.unwrap();
}

#[tokio::test]
async fn renewal_keeps_the_lifetime_and_the_expiry_shown_is_that_of_the_chain() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    let lifetime = Duration::from_secs(600);
    cli.run_json("grant issue parent -o parent.json --lifetime 10m").await;
    let issued = load_credential(&cli, "parent");
    // Files of earlier versions, and installed bundles, do not record the lifetime.
    let derived = Credential::new(issued.key().clone(), issued.bundle().clone()).unwrap();
    assert!(derived.find_lifetime().unwrap().abs_diff(lifetime) < lifetime / 10);
    let earliest_expiry = get_current_time() + lifetime.as_millis() as u64;
    let expiry = cli.run_json("grant renew parent.json").await["expires_at"].as_u64().unwrap();
    assert!((earliest_expiry..=get_current_time() + lifetime.as_millis() as u64).contains(&expiry));
    assert_eq!(load_credential(&cli, "parent").find_lifetime(), Some(lifetime));

    for command in [
        "grant issue child -o child.json --credential parent.json",
        "grant renew child.json --credential parent.json",
        "console --credential child.json",
    ] {
        assert_eq!(cli.run_json(command).await["expires_at"], expiry, "{command}");
    }
    assert_eq!(
        cli.run_json("whoami --credential child.json").await["chain"][3]["expires_at"],
        expiry
    );
    assert_eq!(cli.run_json("grant list --kind agent").await["grants"][0]["expires_at"], expiry);
}

/// Both grants expire while no renewer runs, as they do during a suspend.
#[tokio::test]
async fn commands_of_a_sub_agent_outlast_its_parents_grants() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    cli.run_json("grant issue parent -o parent.json --lifetime 6s").await;
    cli.run_json("grant issue child -o child.json --credential parent.json").await;
    let cursor = project.create_live_query(None).await.after.unwrap();
    let follow = format!("tail shared/tasks --after {cursor} --json --credential child.json");
    let mut follower = start_command(&cli, &follow);
    let mut poster =
        start_command(&cli, "post shared/tasks --lines --file - --credential child.json");
    let mut input = poster.stdin.take().unwrap();
    let mut output = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut read_text = async || {
        let line = output.next_line().await.unwrap().expect("the follower has exited");
        serde_json::from_str::<Value>(&line).unwrap()["content"]["text"].clone()
    };
    input.write_all(b"first\n").await.unwrap();
    assert_eq!(read_text().await, "first");

    // Each command is refused before the child's renewer starts, and that one before the parent's.
    wait_until_expired(&load_credential(&cli, "child")).await;
    project.alice.post_message(project.realm, project.tasks, "second").await.unwrap();
    input.write_all(b"third\n").await.unwrap();
    let mut renewers = Vec::new();
    for arguments in ["child.json --credential parent.json", "parent.json --lifetime 3s"] {
        sleep(Duration::from_millis(500)).await;
        renewers.push(start_command(&cli, &format!("grant renew --repeat {arguments}")));
    }
    assert_eq!([read_text().await, read_text().await], ["second", "third"]);

    wait_until_expired(&load_credential(&cli, "child")).await;
    input.write_all(b"fourth\n").await.unwrap();
    assert_eq!(read_text().await, "fourth");
    drop(input);
    assert!(poster.wait().await.unwrap().success());
}

#[tokio::test]
async fn scope_shown_is_that_of_the_chain() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    cli.run_json(
        "grant issue parent -o parent.json --circle shared/tasks --action read,member.add",
    )
    .await;
    cli.run_json("grant issue child -o child.json --credential parent.json").await;
    let expected = json!({
        "realms": [project.realm],
        "circles": [{ "circle": project.tasks, "include_descendants": false }],
        "actions": ["read"],
        "within_circles": [],
    });
    assert_eq!(
        cli.run_json("grant list --kind agent").await["grants"][0]["effective_scope"],
        expected
    );
    assert_eq!(
        cli.run_json("whoami --credential child.json").await["chain"][3]["effective_scope"],
        expected
    );
    let table = cli.build_command("grant list --kind agent").output().await.unwrap().stdout;
    assert!(!String::from_utf8(table).unwrap().contains("message.post"));
}
