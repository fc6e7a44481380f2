//! What clients and operators can do with history that their node has dropped.

use std::fs;
use std::sync::Arc;

use anyhow::ensure;
use realmlog_client::{Client, Draft, EventOrder, EventQuery, EventView};
use realmlog_protocol::{Action, ErrorCode, EventId, ExpectedVersion, RealmId, Role};
use realmlog_testkit::{Node, retry_until_ok};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::partners::*;
use crate::support::*;
use crate::transfer::transfer_realm;

const OLD_TEXT: &str = "an old post";

async fn restart_with_config(node: &Node, table: &str) {
    let path = node.directory().join("node.toml");
    node.stop().await.unwrap();
    fs::write(&path, fs::read_to_string(&path).unwrap() + table).unwrap();
    node.start().unwrap();
    node.wait_until_ready().await.unwrap();
}

/// Writes records, and then posts in many small commits and a few large ones.
async fn write_history(owner: &Client, realm: RealmId) {
    let root = realm.get_root_circle();
    for key in ["key", "second key", "third key"] {
        owner.put_record(realm, root, key, "value", ExpectedVersion::Any).await.unwrap();
    }
    for entry_count in [1; 20].into_iter().chain([700; 3]) {
        let drafts = (0..entry_count).map(|_| Draft::new(root, Action::MessagePost, OLD_TEXT));
        assert!(owner.send_all(realm, drafts.collect()).await.unwrap().iter().all(Result::is_ok));
    }
    owner.post_message(realm, root, "the head").await.unwrap();
}

fn has_posts(node: &Node) -> bool {
    has_text(&node.data_directory().join("mirror"), OLD_TEXT)
}

async fn wait_until_dropped(node: &Node) {
    let scan = retry_until_ok(TIMEOUT, || async {
        ensure!(!has_posts(node), "{node} has the posts");
        Ok(())
    });
    scan.await.unwrap();
}

async fn drop_posts(node: &Node) {
    // Once the next checkpoint has written the posts, their absence means that they were dropped.
    retry_until_ok(TIMEOUT, || async {
        ensure!(has_posts(node), "{node} lacks the posts");
        Ok(())
    })
    .await
    .unwrap();
    node.update_faults(|faults| faults.disk.is_short = true).await.unwrap();
    wait_until_dropped(node).await;
    node.update_faults(|faults| faults.disk.is_short = false).await.unwrap();
}

/// Makes both members drop the history that the owner has written.
pub async fn drop_history(partners: &Partners) -> [Arc<Node>; 2] {
    write_history(&partners.persons[0], partners.realm).await;
    partners.wait_for_equal_heads().await;
    make_members_drop_posts(partners).await
}

async fn make_members_drop_posts(partners: &Partners) -> [Arc<Node>; 2] {
    let drop_at = async |index: usize| {
        let node = partners.organizations[index].node(0).clone();
        restart_with_config(
            &node,
            "\n[storage]\nmin_local_history = \"1ms\"\ncheckpoint_interval_seconds = 1\n",
        )
        .await;
        drop_posts(&node).await;
        node
    };
    tokio::join!(drop_at(1), drop_at(2)).into()
}

/// Restores the station from `backup.bin`, and returns the output of `station recover`, which must
/// fail exactly if the station lacks reported commits.
async fn recover_from_backup(partners: &Partners, wait_seconds: u32) -> Value {
    let station = partners.organizations[0].node(0);
    station.kill().unwrap();
    station.wipe_disk().unwrap();
    partners.run_station_command(0, "restore backup.bin").await;
    station.start().unwrap();
    retry_until_ok(TIMEOUT, || station.get_status()).await.unwrap();
    partners.certify_key(0, "key.json").await;
    let arguments = format!("recover key.json --json --wait {wait_seconds}");
    let mut command = partners.cli.build_command(&partners.format_station_command(0, &arguments));
    let output = command.output().await.unwrap();
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.success(), result["realms_awaiting_commits"] == json!([]), "{result}");
    result
}

pub async fn list_contents(
    reader: &Client,
    realm: RealmId,
    order: EventOrder,
) -> Vec<impl PartialEq + use<>> {
    let query = EventQuery { order, ..EventQuery::default() };
    let events = reader.collect_events(realm, &query, usize::MAX).await.unwrap().events;
    events
        .into_iter()
        .map(|event: EventView| (event.cursor, event.event_id, event.content))
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_read_crosses_the_boundary_or_fails_with_a_retryable_error() {
    let partners = Partners::start(1).await;
    let Partners { realm, cli, persons, organizations, .. } = &partners;
    let (realm, root, member) = (*realm, realm.get_root_circle(), &persons[1]);
    let [node, _] = drop_history(&partners).await;
    // The index of the records then has to pass commits that are dropped.
    assert_eq!(member.list_records(realm, root, "").await.unwrap().records.len(), 3);
    for text in [OLD_TEXT, "the head"] {
        let post = persons[0].post_message(realm, root, text).await.unwrap();
        member.wait_for_commit(realm, post.commit_number).await.unwrap();
    }
    drop_posts(&node).await;
    let events =
        persons[0].collect_events(realm, &EventQuery::default(), usize::MAX).await.unwrap().events;
    let old_id = events[10].event_id;

    let station = organizations[0].node(0);
    station.stop().await.unwrap();
    let reader = create_reader(member, &node);
    assert_eq!(
        reader.get_record(realm, root, "key").await.unwrap().unwrap().value.as_deref(),
        Some(&b"value"[..])
    );
    assert_eq!(reader.list_records(realm, root, "").await.unwrap().records.len(), 3);
    let newest = EventQuery { order: EventOrder::Newest, limit: Some(1), ..EventQuery::default() };
    assert_eq!(
        reader.list_events(realm, &newest).await.unwrap().events[0].event_id,
        events[events.len() - 1].event_id
    );
    let old_page = EventQuery { after: Some(events[9].cursor), ..EventQuery::default() };
    let (page, event) =
        tokio::join!(reader.list_events(realm, &old_page), reader.get_event(realm, old_id));
    for error in [page.unwrap_err(), event.unwrap_err()] {
        assert_eq!(error.code(), ErrorCode::StorageUnavailable, "{error}");
    }
    let mut subscription = member.subscribe(realm, EventQuery::default());
    station.start().unwrap();

    for expected in &events {
        let event = timeout(TIMEOUT, subscription.next_event()).await.unwrap().unwrap();
        assert_eq!((event.event_id, event.content), (expected.event_id, expected.content.clone()));
    }
    for order in [EventOrder::Oldest, EventOrder::Newest] {
        assert!(
            list_contents(member, realm, order).await
                == list_contents(&persons[0], realm, order).await
        );
    }
    let error = member.get_event(realm, EventId::ZERO).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::UnverifiedAbsence, "{error}");
    let as_operator = format!("--realm {realm} --config {}", node.directory().display());
    cli.run_json(&format!("audit export --bodies -o mirror.audit {as_operator}")).await;
    cli.run_json(&format!("audit prove {old_id} --body -o old.proof {as_operator}")).await;
    for file in ["mirror.audit", "old.proof"] {
        cli.run_json(&format!("audit verify {file} --realm {realm}")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn station_recovers_from_and_transfers_to_members_that_have_dropped_history() {
    let partners = Partners::start(1).await;
    let (realm, owner, station) =
        (partners.realm, &partners.persons[0], partners.organizations[0].node(0));
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    let [node, _] = drop_history(&partners).await;
    partners.run_station_command(0, "backup backup.bin").await;
    owner.post_message(realm, realm.get_root_circle(), "after the backup").await.unwrap();
    partners.wait_for_equal_heads().await;
    let body_count = station.operator().count_bodies(realm).await.unwrap().present;

    assert_eq!(recover_from_backup(&partners, 60).await["realms_awaiting_commits"], json!([]));
    transfer_realm(&partners, 1).await;

    partners.persons[1]
        .post_message(realm, realm.get_root_circle(), "after the transfer")
        .await
        .unwrap();
    let counts = node.operator().count_bodies(realm).await.unwrap();
    assert_eq!((counts.present, counts.unavailable), (body_count + 1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn leaving_frees_the_realm_and_former_members_are_told_so() {
    let partners = Partners::start(1).await;
    let (realm, member, node) =
        (partners.realm, &partners.persons[1], partners.organizations[1].node(0));
    write_history(&partners.persons[0], realm).await;
    partners.wait_for_equal_heads().await;

    member.send(realm, realm.get_root_circle(), Action::MemberLeave, "").await.unwrap();

    wait_until_dropped(node).await;
    restart_with_config(node, "").await;
    let error = member.list_events(realm, &EventQuery::default()).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::NotRealmMember);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_commits_that_all_members_have_dropped_stop_only_their_realm() {
    let partners = Partners::start(1).await;
    let (realm, owner, station) =
        (partners.realm, &partners.persons[0], partners.organizations[0].node(0));
    let other =
        owner.create_realm("other", owner.credential().identity().organization).await.unwrap();
    let member = partners.persons[1].credential().identity();
    let action = Action::MemberAdd { member, role: Role::Writer };
    owner.send(other, other.get_root_circle(), action, "").await.unwrap();
    partners.run_station_command(0, "backup backup.bin").await;
    drop_history(&partners).await;

    let result = recover_from_backup(&partners, 15).await;

    assert_eq!(result["realms_awaiting_commits"], json!([realm]));
    let (resolved, circle) = owner.resolve_circle("other").await.unwrap();
    assert_eq!(resolved, other);
    partners.persons[1].post_message(other, circle, "after the recovery").await.unwrap();
    let client = create_reader(owner, station);
    let error = client.post_message(realm, realm.get_root_circle(), "a fork").await.unwrap_err();
    assert!(error.to_string().contains("may have lost commits"), "{error}");
}

#[tokio::test]
async fn dropped_commits_that_return_after_two_recoveries_open_their_realm() {
    for is_in_backup in [true, false] {
        let mut partners = Partners::start(1).await;
        partners.run_station_command(0, "backup backup.bin").await;
        if !is_in_backup {
            let [owner, first, second] = &partners.persons[..] else { unreachable!() };
            let realm = create_shared_realm(owner, first).await;
            let member = second.credential().identity();
            owner.add_member(realm, realm.get_root_circle(), member, Role::Writer).await.unwrap();
            partners.realm = realm;
        }
        let (realm, holder) = (partners.realm, partners.organizations[1].node(0).clone());
        let (mirror, copy) =
            (holder.data_directory().join("mirror"), partners.cli.directory().join("copy"));
        write_history(&partners.persons[0], realm).await;
        partners.wait_for_equal_heads().await;
        holder.stop().await.unwrap();
        holder.copy_disk(&copy).unwrap();
        partners.organizations[1].start().await.unwrap();
        make_members_drop_posts(&partners).await;
        let head = partners.persons[0].get_head(realm).await.unwrap();
        for _ in 0..2 {
            let result = recover_from_backup(&partners, 15).await;
            assert_eq!(result["realms_awaiting_commits"], json!([realm]));
            fs::remove_file(partners.cli.directory().join("key.json")).unwrap();
            fs::remove_file(partners.cli.directory().join("backup.bin")).unwrap();
            partners.run_station_command(0, "backup backup.bin").await;
        }

        holder.stop().await.unwrap();
        fs::remove_dir_all(&mirror).unwrap();
        fs::rename(copy.join("mirror"), &mirror).unwrap();
        partners.organizations[1].start().await.unwrap();

        let owner = create_reader(&partners.persons[0], partners.organizations[0].node(0));
        let returned = retry_until_ok(TIMEOUT, || async { Ok(owner.get_head(realm).await?) });
        assert_eq!(returned.await.unwrap().state_digest, head.state_digest);
        let post = owner.post_message(realm, realm.get_root_circle(), "next").await.unwrap();
        assert_eq!(post.receipt.header.number, head.commit_number + 1);
    }
}
