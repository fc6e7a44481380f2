//! No writer takes a node beyond its disk budget, and a full station still erases.

use std::time::Duration;

use anyhow::ensure;
use realmlog_client::{BodyStatus, Client, Committed};
use realmlog_protocol::{Action, ErrorCode, MessageReference, Outcome, RealmId, Role, Submission};
use realmlog_testkit::{
    DiskWatcher, FederationOptions, LocalFederation, Node, OrganizationSpec, retry_until_ok,
};
use tempfile::TempDir;

use crate::partners::*;
use crate::support::*;
use crate::transfer::transfer_realm;

const BUDGET_BYTES: u64 = 32 << 20;
const POST_BYTES: usize = 200_000;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// Only organization 1 has a budget, `node_count` nodes, and `archive`.
async fn start_partners(node_count: usize, archive: Option<&TempDir>) -> (Partners, DiskWatcher) {
    let mut config = "[storage]\ndisk_budget = \"32 MiB\"\nmin_local_history = \"2s\"\n".to_owned();
    config.extend(archive.map(|archive| format!("[archive]\ndirectory = {:?}\n", archive.path())));
    let mut specs = OrganizationSpec::list_uniform(3, 1);
    specs[1] = OrganizationSpec::new("limited", node_count);
    specs[1].nodes.iter_mut().for_each(|node| node.extra_config = config.clone());
    let federation = LocalFederation::provision(FederationOptions::new(BINARY), specs).unwrap();
    federation.start_organizations(0..3).await.unwrap();
    let partners = Partners::from_federation(federation).await;
    partners.persons[0].credential().save(partners.cli.directory().join("owner.json")).unwrap();
    let watcher = DiskWatcher::start(partners.organizations[1].nodes(), SAMPLE_INTERVAL);
    (partners, watcher)
}

fn assert_within_budget(watcher: &DiskWatcher) {
    let peaks = watcher.list_peaks();
    assert!(peaks.iter().all(|peak| (BUDGET_BYTES / 2..=BUDGET_BYTES).contains(peak)), "{peaks:?}");
}

fn format_text(index: u64) -> String {
    format!("{index:010}").repeat(POST_BYTES / 10)
}

/// Posts `byte_count` bytes as fast as the station takes them. Returns the first and the last post.
async fn post_bytes(author: &Client, realm: RealmId, byte_count: u64) -> [Committed; 2] {
    let post = async |index| {
        author.post_message(realm, realm.get_root_circle(), format_text(index)).await.unwrap()
    };
    let first_post = post(0).await;
    for index in 1..byte_count / POST_BYTES as u64 {
        post(index).await;
    }
    [first_post, post(0).await]
}

async fn wait_for_posts(person: &Client, node: &Node, realm: RealmId, posts: &[Committed]) {
    for post in posts {
        let read_post = || async {
            let event = create_reader(person, node).get_event(realm, post.event_id).await?.event;
            let content = event.content.and_then(|content| content.as_text().map(str::to_owned));
            ensure!(content == Some(format_text(0)), "the body is {:?}", event.body_status);
            Ok(())
        };
        retry_until_ok(TIMEOUT, read_post).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn join_transfer_and_refill_stay_within_the_budget_while_own_realms_commit() {
    let archive = TempDir::new().unwrap();
    let (mut partners, watcher) = start_partners(3, Some(&archive)).await;
    let (owner, member) = (partners.persons[0].clone(), partners.persons[1].clone());
    let target = partners.organizations[1].clone();
    let realm = owner.create_realm("large", partners.organizations[0].id()).await.unwrap();
    let posts = post_bytes(&owner, realm, 3 * BUDGET_BYTES).await;
    let own_realm = member.create_realm("own", target.id()).await.unwrap();
    let mut writer = BackgroundWriter::start(&member, own_realm);

    let identity = member.credential().identity();
    owner.add_member(realm, realm.get_root_circle(), identity, Role::Writer).await.unwrap();
    for node in target.nodes() {
        wait_for_posts(&member, node, realm, &posts).await;
    }
    target.node(2).wipe_disk().unwrap();
    target.start().await.unwrap();
    wait_for_posts(&member, target.node(2), realm, &posts).await;
    partners.realm = realm;
    transfer_realm(&partners, 1).await;
    let post = || async {
        let author = create_reader(&member, target.node(0));
        Ok(author.post_message(realm, realm.get_root_circle(), "after the transfer").await?)
    };
    retry_until_ok(TIMEOUT, post).await.unwrap();

    writer.wait_for_progress().await;
    writer.finish_and_verify(&member).await;
    for node in target.nodes() {
        wait_for_posts(&member, node, realm, &posts).await;
    }
    let logs = target.nodes().iter().map(|node| std::fs::read_to_string(node.log_path()).unwrap());
    let full_count = logs.filter(|log| log.contains("is_full=true")).count();
    assert!(full_count <= 1, "a majority has been full, so the station has refused content");
    assert_within_budget(&watcher);
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_replaces_a_state_beside_which_it_does_not_fit() {
    let (partners, watcher) = start_partners(3, None).await;
    let (station, owner) = (&partners.organizations[1], &partners.persons[1]);
    let realm = owner.create_realm("large", station.id()).await.unwrap();
    post_bytes(owner, realm, BUDGET_BYTES * 4 / 10).await;
    station.node(2).stop().await.unwrap();
    let posts = post_bytes(owner, realm, BUDGET_BYTES * 3 / 10).await;
    let check_log = || async {
        let status = station.wait_for_leader().await?.get_status().await?.consensus;
        ensure!(status.log_bytes < BUDGET_BYTES / 8, "the log has {} bytes", status.log_bytes);
        Ok(())
    };
    retry_until_ok(TIMEOUT, check_log).await.unwrap();

    station.start().await.unwrap();

    wait_for_posts(owner, station.node(2), realm, &posts).await;
    assert_within_budget(&watcher);
}

#[tokio::test(flavor = "multi_thread")]
async fn fast_writer_is_refused_before_any_replica_exceeds_the_budget() {
    let (partners, watcher) = start_partners(3, None).await;
    let (station, owner) = (&partners.organizations[1], &partners.persons[1]);
    let realm = owner.create_realm("large", station.id()).await.unwrap();
    let writer = create_reader(owner, station.node(0));

    for _ in 0..100 {
        let post = |index| writer.post_message(realm, realm.get_root_circle(), format_text(index));
        futures::future::join_all((0..8).map(post)).await;
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }

    assert_within_budget(&watcher);
}

async fn fill_disks(station: &realmlog_testkit::Organization) {
    for node in station.nodes() {
        let used_bytes = realmlog_server::measure_path(&node.data_directory()).unwrap();
        let filler = vec![1; (BUDGET_BYTES * 92 / 100 - used_bytes) as usize];
        std::fs::write(node.data_directory().join("filler"), filler).unwrap();
    }
    for node in station.nodes() {
        let check_disk = || async {
            ensure!(node.get_status().await?.consensus.is_disk_full, "{node} is not full");
            Ok(())
        };
        retry_until_ok(TIMEOUT, check_disk).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn full_station_answers_retries_and_keeps_the_order_of_a_forwarded_request() {
    let (partners, _watcher) = start_partners(1, None).await;
    let (owner, member) = (&partners.persons[1], &partners.persons[0]);
    let realm = create_shared_realm(owner, member).await;
    let root = realm.get_root_circle();
    let post = member.post_message(realm, root, "secret").await.unwrap().event_id;
    let basis = member.get_head(realm).await.unwrap().get_basis();
    let sign = |action| member.credential().sign_event(realm, root, basis, action, "".into());
    let committed = [sign(Action::MessagePost)];
    let Outcome::Committed(receipt) = member.connection().submit(&committed).await.remove(0) else {
        panic!("the post did not commit")
    };
    fill_disks(&partners.organizations[1]).await;
    let message = MessageReference { author: member.credential().identity(), post };
    let batch = [sign(Action::MessagePost), sign(Action::MessageRedact(message))];

    let outcomes = member.connection().submit_once(&batch).await.unwrap();
    let retry = member.connection().submit_once(&committed).await.unwrap().remove(0);

    assert!(matches!(outcomes[..], [Outcome::Unknown(_), Outcome::Unknown(_)]), "{outcomes:?}");
    assert!(
        matches!(&retry, Outcome::Committed(copy) if copy.header == receipt.header),
        "{retry:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn full_station_commits_a_removal_behind_large_posts() {
    submit_removal_behind_posts(Vec::from_iter((0..8).map(format_text)), async |owner, batch| {
        owner.connection().submit_once(batch).await.unwrap();
        owner.connection().submit_once(batch).await.unwrap()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn client_gets_the_receipt_of_a_removal_that_has_overtaken_a_post() {
    submit_removal_behind_posts(vec!["short".into()], async |owner, batch| {
        owner.connection().submit(batch).await
    })
    .await;
}

async fn submit_removal_behind_posts(
    texts: Vec<String>,
    submit_batch: impl AsyncFnOnce(&Client, &[Submission]) -> Vec<Outcome>,
) {
    let (partners, _watcher) = start_partners(1, None).await;
    let (owner, member) = (&partners.persons[1], &partners.persons[0]);
    let realm = create_shared_realm(owner, member).await;
    let (root, basis) = (realm.get_root_circle(), owner.get_head(realm).await.unwrap().get_basis());
    let sign = |action, text: String| {
        owner.credential().sign_event(realm, root, basis, action, text.into())
    };
    let mut batch = Vec::from_iter(texts.into_iter().map(|text| sign(Action::MessagePost, text)));
    batch
        .push(sign(Action::MemberRemove { member: member.credential().identity() }, String::new()));
    fill_disks(&partners.organizations[1]).await;

    let mut outcomes = submit_batch(owner, &batch).await;

    let outcome = outcomes.pop();
    assert!(
        matches!(outcome, Some(Outcome::Committed(_))),
        "the removal did not commit: {outcome:?}"
    );
    // The client reports a refusal that follows an unknown outcome as unknown.
    let is_overtaken = |outcome: &Outcome| match outcome {
        Outcome::Refused(reason) | Outcome::Unknown(reason) => reason.code == ErrorCode::Overtaken,
        _ => false,
    };
    assert!(outcomes.iter().all(is_overtaken), "{outcomes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn full_station_commits_redactions_and_removals() {
    let (partners, watcher) = start_partners(3, None).await;
    let (station, owner) = (&partners.organizations[1], &partners.persons[1]);
    let realm = create_shared_realm(owner, &partners.persons[0]).await;
    let root = realm.get_root_circle();
    let post = owner.post_message(realm, root, "secret").await.unwrap().event_id;
    fill_disks(station).await;

    let message = MessageReference { author: owner.credential().identity(), post };
    owner.redact_message(realm, root, message).await.unwrap();
    let member = partners.persons[0].credential().identity();
    owner.remove_member(realm, root, member).await.unwrap();

    assert_eq!(owner.get_event(realm, post).await.unwrap().event.body_status, BodyStatus::Redacted);
    let writer = create_reader(owner, station.node(0));
    let refusal = writer.add_member(realm, root, member, Role::Reader).await.unwrap_err();
    let realmlog_client::ClientError::Unknown { reason, .. } = refusal else { panic!("{refusal}") };
    assert_eq!(reason.code, ErrorCode::StorageUnavailable);
    assert_within_budget(&watcher);
}
