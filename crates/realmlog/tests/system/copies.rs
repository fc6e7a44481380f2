//! Commands call a copy good only after checking all of it, and replace no key.

use std::fs;
use std::path::Path;

use realmlog_testkit::{LocalFederation, Node};

use crate::support::*;

/// Starts a station of one node that has a post.
async fn start_station() -> (LocalFederation, Cli) {
    let federation = start_federation(1, 1).await;
    let organization = federation.organization(0);
    let owner = organization.enroll_person("alice").await.unwrap();
    let realm = owner.create_realm("notes", organization.id()).await.unwrap();
    owner.post_message(realm, realm.get_root_circle(), "confirmed").await.unwrap();
    (federation, Cli::new())
}

fn format_command(node: &Node, arguments: &str) -> String {
    format!("{arguments} --config {}", node.directory().display())
}

fn flip_last_bit(path: &Path) {
    let mut content = fs::read(path).unwrap();
    *content.last_mut().unwrap() ^= 1;
    fs::write(path, content).unwrap();
}

#[tokio::test]
async fn restore_accepts_a_damaged_ledger_only_on_request() {
    let (federation, cli) = start_station().await;
    let node = &federation.organization(0).node(0).clone();
    cli.run_json(&format_command(node, "station backup intact.bin")).await;
    flip_last_bit(&node.data_directory().join("governed/0000000000000000.messages"));
    cli.run_json(&format_command(node, "station backup damaged.bin --skip-scrub")).await;
    node.wipe_disk().unwrap();

    cli.assert_failure(&format_command(node, "station restore damaged.bin"), "fails its checksum")
        .await;

    cli.run_json(&format_command(node, "station restore damaged.bin --skip-scrub")).await;
}

#[tokio::test]
async fn one_of_several_overlapping_backups_gets_the_path() {
    let (federation, cli) = start_station().await;
    let node = &federation.organization(0).node(0).clone();
    // Every command passes its check for an existing file before any gets an answer.
    node.pause().unwrap();
    let command = format_command(node, "station backup backup.bin");
    let children = [(); 3].map(|()| cli.build_command(&command).spawn().unwrap());
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    node.resume().await.unwrap();

    let mut success_count = 0;
    for mut child in children {
        success_count += usize::from(child.wait().await.unwrap().success());
    }

    assert_eq!((success_count, fs::read_dir(cli.directory()).unwrap().count()), (1, 1));
    node.wipe_disk().unwrap();
    cli.run_json(&format_command(node, "station restore backup.bin")).await;
}

#[tokio::test]
async fn move_finishes_only_with_every_byte_of_the_ledger() {
    let (federation, cli) = start_station().await;
    let node = &federation.organization(0).node(0).clone();
    node.stop().await.unwrap();
    let code = cli.run_json(&format_command(node, "node begin-move")).await["code"].take();
    let finish = format_command(node, &format!("node finish-move {}", code.as_str().unwrap()));
    let path = node.data_directory().join("governed/0000000000000000.messages");
    let content = fs::read(&path).unwrap();

    flip_last_bit(&path);
    cli.assert_failure(&finish, "messages differs from the original").await;
    fs::remove_file(&path).unwrap();
    cli.assert_failure(&finish, "0000000000000000.messages").await;

    fs::write(&path, content).unwrap();
    cli.run_json(&finish).await;
}

#[tokio::test]
async fn output_option_replaces_an_earlier_output_and_no_key() {
    let (federation, cli) = start_station().await;
    let node = &federation.organization(0).node(0).clone();
    cli.run_json("key generate root.key").await;
    let key_path = cli.directory().join("root.key");
    let key = fs::read(&key_path).unwrap();
    let accept_transfer = format!("station accept-transfer {}", "0".repeat(64));

    for command in ["station request-key", "consortium request-root", &accept_transfer] {
        let arguments = format_command(node, &format!("{command} --output root.key"));
        cli.assert_failure(&arguments, "root.key already exists").await;
    }

    assert_eq!(fs::read(&key_path).unwrap(), key);
    for _ in 0..2 {
        cli.run_json(&format_command(node, "station request-key --output request.json")).await;
        cli.run_json(&format_command(node, "consortium request-root --output root.json")).await;
    }
}
