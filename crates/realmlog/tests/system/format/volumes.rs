//! A station whose history is only in the volumes of its `[archive]`, some later than its backup.

use std::fs;
use std::path::Path;

use realmlog_client::files::{read_json_file, save_key};
use realmlog_client::{Client, Credential};
use realmlog_protocol::RealmId;
use realmlog_testkit::{Node, retry_until_ok};
use serde_json::{Value, json};

use super::archive::{
    Source, pack_files, provision_federation, replace_key, run_on_node, unpack_files,
};
use super::contents::{describe_answers, write_events};
use crate::archive::{format_archive_config, wait_for_release};
use crate::support::*;

/// The realm's id and the answers about it.
const EXPECTED_FILE_NAME: &str = "expected.json";

fn configure_archive(cli: &Cli, node: &Node) {
    let directory = cli.directory().join("volumes");
    fs::create_dir_all(&directory).unwrap();
    node.append_config(&format_archive_config(&format!("directory = {directory:?}"))).unwrap();
}

pub async fn write_volumes(path: &Path) {
    let (federation, cli) = (provision_federation(1), Cli::new());
    let organization = federation.organization(0);
    let node = organization.node(0);
    configure_archive(&cli, node);
    federation.start_organizations(0..1).await.unwrap();
    let owner = organization.enroll_person("alice").await.unwrap();
    owner.credential().save(cli.directory().join("alice.json")).unwrap();
    save_key(cli.directory().join("root.key"), organization.root_key()).unwrap();
    let realm = owner.create_realm("project", organization.id()).await.unwrap();

    write_events(&owner, realm, "early").await;
    wait_for_release(organization.nodes(), "early by an agent").await;
    run_on_node(&cli, node, "station backup station.backup").await;
    write_events(&owner, realm, "late").await;
    wait_for_release(organization.nodes(), "late by an agent").await;

    let expected = json!([realm, describe_answers(&owner, realm).await]);
    fs::write(cli.directory().join(EXPECTED_FILE_NAME), expected.to_string()).unwrap();
    node.kill().unwrap();
    pack_files(path, &cli, node).await;
}

pub async fn check_volumes(path: &Path, source: Source) {
    let (federation, cli) = (provision_federation(1), Cli::new());
    let node = federation.organization(0).node(0).clone();
    unpack_files(path, &cli, &node).await;
    configure_archive(&cli, &node);
    if source == Source::Backup {
        fs::remove_dir_all(node.data_directory()).unwrap();
        run_on_node(&cli, &node, "station restore station.backup").await;
    }
    node.start().unwrap();
    retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
    replace_key(&cli, &federation, &node, "--root-key root.key", "recover").await;
    run_on_node(&cli, &node, "archive take-over").await;

    let (realm, answers): (RealmId, Value) =
        read_json_file(&cli.directory().join(EXPECTED_FILE_NAME)).unwrap();
    let credential = Credential::load(cli.directory().join("alice.json")).unwrap();
    let owner = Client::new(federation.organization(0).connect().unwrap(), credential);
    assert_eq!(describe_answers(&owner, realm).await, answers);
    write_events(&owner, realm, "new").await;
    run_on_node(&cli, &node, "archive verify").await;
}
