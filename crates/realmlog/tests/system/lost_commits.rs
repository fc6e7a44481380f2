//! A node returns with a confirmed commit that an undetectable rollback took from its station.

use std::fs;
use std::path::Path;

use anyhow::ensure;
use realmlog_client::Client;
use realmlog_client::files::save_key;
use realmlog_testkit::retry_until_ok;

use crate::disk::{find_files_with_text, start_with_storage_config};
use crate::partners::connect_to_node;
use crate::support::*;

fn list_files(directory: &Path) -> Vec<std::path::PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// Returns a function that rolls the stopped node in `directory` back to its present state. Like a
/// block-level snapshot, it keeps the inodes of the files that identify the Raft log.
fn take_snapshot(directory: &Path) -> impl FnOnce() {
    let read_file = |path: std::path::PathBuf| (fs::read(&path).unwrap(), path);
    let files = Vec::from_iter(list_files(directory).into_iter().map(read_file));
    move || {
        let is_marker = |path: &Path| path.to_string_lossy().contains("/position-");
        for path in list_files(directory) {
            match files
                .iter()
                .find(|(_, other)| *other == path || (is_marker(other) && is_marker(&path)))
            {
                Some((_, original_path)) => fs::rename(&path, original_path).unwrap(),
                None => fs::remove_file(&path).unwrap(),
            }
        }
        for (content, path) in &files {
            if fs::read(path).ok().as_ref() != Some(content) {
                fs::write(path, content).unwrap();
            }
        }
    }
}

#[tokio::test]
async fn snapshot_does_not_replace_a_ledger_with_a_commit_that_it_lacks() {
    let federation = start_with_storage_config(3, "").await;
    let organization = federation.organization(0);
    let owner = organization.enroll_person("alice").await.unwrap();
    let realm = owner.create_realm("notes", organization.id()).await.unwrap();
    let [holder, restored, absent] = [0, 1, 2].map(|index| organization.node(index));
    // A client that has seen the lost commit would name it as its basis.
    let post = async |text| {
        let client = Client::new(connect_to_node(restored), owner.credential());
        client.post_message(realm, realm.get_root_circle(), text).await.unwrap()
    };
    absent.stop().await.unwrap();
    restored.stop().await.unwrap();
    let roll_back = take_snapshot(restored.directory());
    restored.start().unwrap();
    let confirmed = post("confirmed post").await;
    wait_for_equal_heads(&[holder, restored].map(|node| node.operator().clone()), realm).await;
    let holder_term = holder.get_status().await.unwrap().consensus.health.term;
    holder.kill().unwrap();
    restored.kill().unwrap();
    roll_back();
    restored.start().unwrap();
    absent.start().unwrap();
    assert_eq!(post("forked post").await.commit_number, confirmed.commit_number);
    // With the higher term, the holder would lead and the other nodes would meet the conflict.
    while absent.get_status().await.unwrap().consensus.health.term <= holder_term {
        [restored, absent].iter().for_each(|node| node.restart().unwrap());
        absent.wait_until_ready().await.unwrap();
    }
    for _ in 0..10 {
        post("last post").await;
    }
    let purge = retry_until_ok(TIMEOUT, || async {
        let find_files = |node: &realmlog_testkit::Node| {
            find_files_with_text(&node.data_directory().join("raft"), "last post")
        };
        ensure!(
            find_files(restored).is_empty() && find_files(absent).is_empty(),
            "the logs are not purged"
        );
        Ok(())
    });
    purge.await.unwrap();

    holder.start().unwrap();

    holder.wait_until_exited().await.unwrap();
    let log = fs::read_to_string(holder.log_path()).unwrap();
    assert!(log.contains(&format!("snapshot lacks commit 1 of realm {realm}")), "{log}");
    assert!(!find_files_with_text(&holder.data_directory(), "confirmed post").is_empty());

    // The documented steps that keep the other nodes' history. The holder has exposed the rollback.
    holder.wipe_disk().unwrap();
    holder.start_with_arguments(&["--restored"]).unwrap();
    let wait_for_request = retry_until_ok(TIMEOUT, || async {
        ensure!(
            absent.get_status().await?.consensus.needs_forced_recovery,
            "no recovery is needed"
        );
        Ok(())
    });
    wait_for_request.await.unwrap();
    let cli = Cli::new();
    save_key(cli.directory().join("root.key"), organization.root_key()).unwrap();
    let config = format!("--config {}", absent.directory().display());
    cli.run_json(&format!("station request-key --output request.json {config}")).await;
    cli.run_json("station certify request.json --root-key root.key --output key.json").await;
    let members = cli.sign_members(&federation, "key.json");
    cli.run_json(&format!("station recover key.json {members} {config}")).await;
    holder.wait_until_ready().await.unwrap();
    post("after the recovery").await;
    wait_for_equal_heads(&[holder, restored].map(|node| node.operator().clone()), realm).await;
}
