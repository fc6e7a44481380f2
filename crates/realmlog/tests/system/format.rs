//! Every later version must open the files of format 1. Never replace `format-1.tar.gz`.
//!
//! The archive holds a node's identity and data directories, with a checkpoint and later Raft
//! entries, a protected root key, a credential, a backup and an audit export. Its keys protect nothing.

use std::fs;
use std::path::Path;

use realmlog_client::files::save_key;
use realmlog_client::{Client, Credential, EventQuery};
use realmlog_protocol::{Action, ErrorCode, ExpectedVersion};
use realmlog_testkit::{
    FederationOptions, LocalFederation, Node, OrganizationSpec, retry_until_ok,
};
use tokio::process::Command;

use crate::support::*;

const FROZEN_ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/system/format-1.tar.gz");
/// Determines the organization's first keys and its operator token.
const SEED: u64 = 1;

fn provision_federation() -> LocalFederation {
    let options = FederationOptions { seed: Some(SEED), ..FederationOptions::new(BINARY) };
    LocalFederation::provision(options, OrganizationSpec::list_uniform(1, 1)).unwrap()
}

async fn run_program(command: &mut Command) {
    assert!(command.status().await.unwrap().success(), "{command:?}");
}

/// Makes `root_key` the root, and runs `station COMMAND` with a station key that it certifies.
async fn rotate_root_key(
    cli: &Cli,
    node: &Node,
    [root_key, next_root_key]: [&str; 2],
    command: &str,
) {
    let config = format!("--config {}", node.directory().display());
    cli.run_json(&format!("station request-key --output request.json {config}")).await;
    cli.run_json(&format!("station certify request.json --root-key {root_key} --rotate-root {next_root_key} --output key.json")).await;
    cli.run_json(&format!("station {command} key.json {config}")).await;
    fs::remove_file(cli.directory().join("key.json")).unwrap();
}

async fn write_archive(path: &Path) {
    let (federation, cli) = (provision_federation(), Cli::new());
    let organization = federation.organization(0);
    organization.start().await.unwrap();
    let (node, owner) = (organization.node(0), organization.enroll_person("alice").await.unwrap());
    let leaver = organization.enroll_person("bob").await.unwrap();
    owner.credential().save(cli.directory().join("alice.json")).unwrap();
    leaver.credential().save(cli.directory().join("bob.json")).unwrap();
    let realm = owner.create_realm("project", organization.id()).await.unwrap();
    let circle = owner.create_circle(realm, realm.get_root_circle(), "tasks").await.unwrap();
    owner.post_message(realm, circle, "in the checkpoint").await.unwrap();
    owner.put_record(realm, circle, "task", "open", ExpectedVersion::Absent).await.unwrap();
    leaver.revoke_grant(leaver.credential().grant_id()).await.unwrap();
    save_key(cli.directory().join("root.key"), organization.next_root_key()).unwrap();
    rotate_root_key(&cli, node, ["root.key", "next-root.key"], "install-key").await;

    let config = format!("--config {}", node.directory().display());
    cli.run_json(&format!("station backup station.backup {config}")).await;
    owner.post_message(realm, circle, "in the Raft log").await.unwrap();
    cli.run_json(&format!("audit export --realm {realm} --bodies --output project.audit {config}"))
        .await;
    node.kill().unwrap();
    let mut tar = Command::new("tar");
    tar.arg("-czf").arg(path).arg("-C").arg(cli.directory()).arg(".");
    run_program(tar.arg("-C").arg(node.directory()).args(["data", "identity"])).await;
}

/// Starts a node from the archive's data directory or from its backup. A copy needs a recovery.
async fn check_archive(path: &Path, uses_backup: bool) {
    let (federation, cli) = (provision_federation(), Cli::new());
    let organization = federation.organization(0);
    let node = organization.node(0);
    fs::remove_dir_all(node.data_directory()).unwrap();
    for directory in [cli.directory(), node.directory()] {
        run_program(Command::new("tar").arg("-xzmf").arg(path).arg("-C").arg(directory)).await;
    }
    let mut expected_texts = vec!["in the checkpoint", "in the Raft log", "new"];
    if uses_backup {
        fs::remove_dir_all(node.data_directory()).unwrap();
        cli.run_json(&format!(
            "station restore station.backup --config {}",
            node.directory().display()
        ))
        .await;
        expected_texts.remove(1);
    }
    node.start().unwrap();
    retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
    rotate_root_key(&cli, node, ["next-root.key", "third-root.key"], "recover").await;

    let load_client = |name| {
        Client::new(
            organization.connect().unwrap(),
            Credential::load(cli.directory().join(name)).unwrap(),
        )
    };
    let owner = load_client("alice.json");
    let (realm, circle) = owner.resolve_circle("project/tasks").await.unwrap();
    owner.post_message(realm, circle, "new").await.unwrap();
    let events = owner.list_events(realm, &EventQuery::default()).await.unwrap().events;
    let posts = events.iter().filter(|event| event.action == Action::MessagePost);
    assert_eq!(
        posts.filter_map(|post| post.content.as_ref()?.as_text()).collect::<Vec<_>>(),
        expected_texts
    );
    assert!(owner.get_record(realm, circle, "task").await.unwrap().is_some());
    assert_eq!(
        load_client("bob.json").list_realms().await.unwrap_err().code(),
        ErrorCode::GrantRevoked
    );
    cli.run_json(&format!("audit verify project.audit --realm {realm}")).await;
}

#[tokio::test]
async fn files_of_format_1_still_open() {
    for uses_backup in [false, true] {
        check_archive(Path::new(FROZEN_ARCHIVE), uses_backup).await;
    }
}

/// `REALMLOG_ARCHIVE_PATH` keeps the archive, to freeze a later format. Run it under a clock set
/// to the past then, because station time never goes back.
#[tokio::test]
async fn files_of_this_build_open() {
    let directory = tempfile::tempdir().unwrap();
    let path = std::env::var_os("REALMLOG_ARCHIVE_PATH")
        .map_or(directory.path().join("current.tar.gz"), Into::into);
    write_archive(&path).await;
    check_archive(&path, false).await;
}
