//! A node returns with an empty, stale or damaged disk.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use realmlog_client::{Client, EventQuery};
use realmlog_testkit::{Node, retry_until_ok};
use realmlog_transport::LinkRule;

use crate::partners::connect_to_node;
use crate::support::*;

fn list_files(node: &Node, directory_name: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(node.data_directory().join(directory_name)).unwrap();
    let mut paths: Vec<PathBuf> =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect();
    paths.sort();
    paths
}

fn modify_file(path: &Path, modify: fn(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    modify(&mut content);
    fs::write(path, content).unwrap();
}

#[tokio::test]
async fn node_with_a_doubtful_disk_rejoins_under_a_new_raft_id() {
    let federation = start_federation(1, 3).await;
    let organization = federation.organization(0);
    let owner = organization.enroll_person("alice").await.unwrap();
    let realm = owner.create_realm("notes", organization.id()).await.unwrap();
    let mut writer = BackgroundWriter::start(&owner, realm);
    let (node, copy) = (organization.node(0), federation.directory().join("copy"));
    node.pause().unwrap();
    node.copy_disk(&copy).unwrap();
    node.resume().await.unwrap();
    let modify_first_segment = |modify| modify_file(&list_files(node, "raft/log")[0], modify);
    let faults: [(&str, &dyn Fn()); 5] = [
        ("stale", &|| node.restore_disk(&copy).unwrap()),
        ("corrupt", &|| modify_first_segment(|content| content[600] ^= 1)),
        ("corrupt", &|| modify_first_segment(|content| content.truncate(1024))),
        ("empty", &|| node.wipe_disk().unwrap()),
        ("corrupt", &|| {
            list_files(node, "governed")
                .iter()
                .for_each(|path| modify_file(path, |content| content.fill(0x55)))
        }),
    ];

    for (expected_reason, inject_fault) in faults {
        let old_id = node.get_status().await.unwrap().consensus.raft_id;
        node.stop().await.unwrap();
        inject_fault();
        writer.wait_for_progress().await;
        node.start().unwrap();

        let recovery = retry_until_ok(TIMEOUT, || async {
            let status = node.get_status().await?.consensus;
            ensure!(status.health.may_sign(), "{status:?}");
            Ok(status)
        });
        let status = recovery.await.unwrap();
        assert_ne!(status.raft_id, old_id);
        assert_eq!(serde_json::json!(status.recovery_reason), expected_reason);
    }

    writer.finish_and_verify(&owner).await;
    let operators: Vec<_> =
        organization.nodes().iter().map(|node| node.operator().clone()).collect();
    wait_for_equal_heads(&operators, realm).await;
}

#[tokio::test]
async fn node_catches_up_with_its_siblings_before_it_serves_its_mirror() {
    let federation = start_federation(2, 3).await;
    let organization = federation.organization(1);
    let owner = federation.organization(0).enroll_person("alice").await.unwrap();
    let member = organization.enroll_person("bob").await.unwrap();
    let realm = create_shared_realm(&owner, &member).await;
    let (node, copy) = (organization.node(2), federation.directory().join("copy"));
    let operators: Vec<_> =
        federation.list_local_nodes().iter().map(|node| node.operator().clone()).collect();
    wait_for_equal_heads(&operators, realm).await;
    node.stop().await.unwrap();
    node.copy_disk(&copy).unwrap();
    organization.start().await.unwrap();
    let post = owner.post_message(realm, realm.get_root_circle(), "later").await.unwrap();
    // Pulling a realm and its evidence then takes longer than a read barrier.
    let delay = LinkRule { delay_ms: 100.0, ..LinkRule::default() };
    node.update_faults(|faults| faults.link.rules.push(delay)).await.unwrap();

    for has_stale_mirror in [false, true] {
        wait_for_equal_heads(&operators, realm).await;
        node.stop().await.unwrap();
        let mirror = node.data_directory().join("mirror");
        fs::remove_dir_all(&mirror).unwrap();
        if has_stale_mirror {
            fs::rename(copy.join("mirror"), &mirror).unwrap();
        }
        node.start().unwrap();
        retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();

        // A new client passes no `min_commit`.
        let [reader, lister, subscriber] =
            [(); 3].map(|()| Client::new(connect_to_node(node), member.credential()));
        let mut subscription = subscriber.subscribe(realm, EventQuery::default());
        let (head, realms, event) =
            tokio::join!(reader.get_head(realm), lister.list_realms(), subscription.next_event());
        assert_eq!(head.unwrap().commit_number, post.commit_number);
        let numbers: Vec<_> = realms.unwrap().iter().map(|view| view.head.commit_number).collect();
        assert_eq!(numbers, [post.commit_number]);
        event.unwrap();
    }
}

#[tokio::test]
async fn stopped_station_moves_to_new_disks_without_a_recovery() {
    let (federation, cli) = (start_federation(1, 3).await, Cli::new());
    let organization = federation.organization(0);
    let owner = organization.enroll_person("alice").await.unwrap();
    let realm = owner.create_realm("notes", organization.id()).await.unwrap();
    let members = organization.node(0).get_status().await.unwrap().consensus.members;
    let format_command = |node: &Node, arguments: &str| {
        format!("{arguments} --config {}", node.directory().display())
    };
    cli.assert_failure(&format_command(organization.node(0), "node begin-move"), "in use").await;
    for node in organization.nodes() {
        node.stop().await.unwrap();
    }

    for (index, node) in organization.nodes().iter().enumerate() {
        let code = cli.run_json(&format_command(node, "node begin-move")).await["code"].take();
        let copy = cli.directory().join(index.to_string());
        node.copy_disk(&copy).unwrap();
        node.restore_disk(&copy).unwrap();
        cli.assert_failure(&format_command(node, "server"), "realmlog node finish-move").await;
        let finish = format!("node finish-move {}", code.as_str().unwrap());
        cli.run_json(&format_command(node, &finish)).await;
        cli.assert_failure(&format_command(node, &finish), "has already finished; start").await;
    }

    organization.start().await.unwrap();
    let post = owner.post_message(realm, realm.get_root_circle(), "moved").await.unwrap();
    assert_eq!(post.commit_number, 1);
    for (node, member) in organization.nodes().iter().zip(members) {
        assert_eq!(node.get_status().await.unwrap().consensus.raft_id, member.raft_id);
    }
}
