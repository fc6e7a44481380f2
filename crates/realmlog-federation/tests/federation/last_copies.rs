//! A mirror that is short of disk keeps the commits that their station cannot supply or recover.

use std::time::Duration;

use realmlog_core::testing::TestRealm;
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_protocol::Action;

use crate::dropping::{enable_dropping, is_dropped};
use crate::support::{Consortium, Node, wait_until};

fn set_used_percent(node: &Node, percent: u64) {
    node.disk.get_budget().set_usage(percent << 40, 100 << 40);
}

/// Returns a realm of `station` with 100 posts, once organization 1 has mirrored it.
async fn create_filled_realm(consortium: &mut Consortium, station: usize) -> TestRealm {
    let mut realm = consortium.create_realm(station, &[1]);
    consortium.commit_posts(&mut realm, station, 100);
    consortium.wait_for_head(&realm, &[1]).await;
    realm
}

/// Returns once each node of organization 1 has dropped a new realm of `station`. It has by then
/// passed the spans of all earlier realms.
async fn drop_later_realm(consortium: &mut Consortium, station: usize) {
    let realm = create_filled_realm(consortium, station).await;
    consortium
        .wait_for_nodes(&[1], "has dropped the later realm", |node| is_dropped(node, &realm, 50))
        .await;
}

fn assert_whole_copies(consortium: &Consortium, realm: &TestRealm) {
    for node in &consortium.organizations[1].nodes {
        assert_eq!(node.ledgers.mirror.count_remote_commits(&realm.id), 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_drops_commits_that_the_station_has_lost() {
    let mut consortium = Consortium::start(&[1, 2]);
    let realm = create_filled_realm(&mut consortium, 0).await;
    consortium.restart_node(0, 0, false).await;

    enable_dropping(&mut consortium, 1, true).await;
    drop_later_realm(&mut consortium, 0).await;
    assert_whole_copies(&consortium, &realm);

    consortium.change_gateway(1, 1);
    consortium.restart_node(1, 0, true).await;
    set_used_percent(&consortium.organizations[1].nodes[0], 70);
    drop_later_realm(&mut consortium, 0).await;
    assert_whole_copies(&consortium, &realm);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_lacks_the_removal_of_its_organization_keeps_the_realm() {
    let mut consortium = Consortium::start(&[1, 2]);
    let mut realm = create_filled_realm(&mut consortium, 0).await;
    let later_realm = create_filled_realm(&mut consortium, 0).await;
    consortium.block_links(0, &[1]);
    enable_dropping(&mut consortium, 1, false).await;
    let [gateway, follower] = &consortium.organizations[1].nodes[..] else { unreachable!() };
    // Without room, the follower does not get the removal.
    set_used_percent(follower, 100);
    let (root, member) =
        (realm.get_root_circle(), consortium.organizations[1].person.get_identity());
    consortium.append_action(&mut realm, 0, root, Action::MemberRemove { member });
    let certified = consortium.commit_at_station(&mut realm, 0);
    gateway.store_evidence(&consortium.get_keys(0).evidence);
    let verifier = Verifier::new(&gateway.cache, SignaturePolicy::Trusted);
    let run = verifier.verify_runs(vec![certified]).remove(0).unwrap();
    let mut batch = gateway.ledgers.mirror.begin_batch();
    batch.apply_commits(&realm.id, run.commits, Vec::new(), Some(run.certificate)).unwrap();
    batch.finish().unwrap();

    consortium.block_links(0, &[]);

    wait_until("the later realm is dropped", || is_dropped(follower, &later_realm, 50)).await;
    assert!(follower.get_head_number(&realm) < gateway.get_head_number(&realm));
    assert_whole_copies(&consortium, &realm);
}

#[tokio::test(flavor = "multi_thread")]
async fn unarchived_commits_are_dropped_last() {
    let mut consortium = Consortium::start(&[1, 2, 1]);
    *consortium.organizations[0].station.archived_time.lock() = 0;
    let realm = create_filled_realm(&mut consortium, 0).await;
    // A span can be compacted only after a checkpoint.
    consortium.organizations[1].ledger_options.mirror_checkpoint_interval =
        Duration::from_millis(100);
    enable_dropping(&mut consortium, 1, true).await;

    drop_later_realm(&mut consortium, 2).await;
    assert_whole_copies(&consortium, &realm);

    consortium.organizations[1].nodes.iter().for_each(|node| set_used_percent(node, 85));
    consortium
        .wait_for_nodes(&[1], "has dropped the realm", |node| is_dropped(node, &realm, 50))
        .await;
}
