//! A station's node returns with an empty, stale or damaged disk while a client writes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use realmlog_testkit::{Node, retry_until_ok};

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
