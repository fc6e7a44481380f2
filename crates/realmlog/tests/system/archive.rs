//! The disk budget, and a station's history in a directory or in MinIO.

mod recovery;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use realmlog_client::{BodyStatus, Client, Committed, EventQuery};
use realmlog_protocol::{
    ErrorCode, EventId, ExpectedVersion, MessageReference, Outcome, RealmId, Role,
};
use realmlog_testkit::{
    FederationOptions, LocalFederation, Node, OrganizationSpec, S3Server, retry_until_ok,
};
use tempfile::TempDir;

use crate::disk::find_files_with_text;
use crate::partners::*;
use crate::support::*;
use crate::transfer::transfer_realm;

/// Returns the tables of a node that archives everything within seconds, to the store of `settings`.
pub fn format_archive_config(settings: &str) -> String {
    format!(
        "[archive]\n{settings}\ninterval = \"200ms\"\n[storage]\ncheckpoint_interval_seconds = 1\nmin_local_history = \"1s\"\n"
    )
}

async fn wait_for_text(path: &Path, text: &str, is_expected: bool) {
    let search = retry_until_ok(TIMEOUT, || async {
        let files = find_files_with_text(path, text);
        ensure!(files.is_empty() != is_expected, "{} has {text:?} in {files:?}", path.display());
        Ok(())
    });
    search.await.unwrap();
}

/// Makes `nodes` short of disk, and waits until each has released a span and has `text` in no ledger file.
pub async fn wait_for_release(nodes: &[Arc<Node>], text: &str) {
    for node in nodes {
        node.update_faults(|faults| faults.disk.is_short = true).await.unwrap();
    }
    for node in nodes {
        let ledger_directory = node.data_directory().join("governed");
        // A body is in no file either while it is in a write buffer.
        let check_checkpoint = |applied_index| async move {
            ensure!(
                node.get_status().await?.consensus.checkpoint_index >= applied_index,
                "{node} has no new checkpoint"
            );
            Ok(())
        };
        node.wait_until_ready().await.unwrap();
        let applied_index = node.get_status().await.unwrap().consensus.applied_index;
        retry_until_ok(TIMEOUT, || check_checkpoint(applied_index)).await.unwrap();
        wait_for_text(&ledger_directory, text, false).await;
    }
}

/// Only the first of three organizations has an archive, and `node_count` nodes.
async fn start_partners(node_count: usize, config: &str) -> Partners {
    let mut specs = OrganizationSpec::list_uniform(3, 1);
    specs[0] = OrganizationSpec::new("alpha", node_count);
    specs[0].nodes.iter_mut().for_each(|node| node.extra_config = config.to_owned());
    let federation = LocalFederation::provision(FederationOptions::new(BINARY), specs).unwrap();
    federation.start_organizations(0..3).await.unwrap();
    let partners = Partners::from_federation(federation).await;
    partners.persons[0].credential().save(partners.cli.directory().join("owner.json")).unwrap();
    partners
}

fn create_archive_directory() -> (TempDir, String) {
    let directory = TempDir::new().unwrap();
    let config = format_archive_config(&format!("directory = {:?}", directory.path()));
    (directory, config)
}

async fn post_text(author: &Client, realm: RealmId, text: &str) -> Committed {
    author.post_message(realm, realm.get_root_circle(), text.to_owned()).await.unwrap()
}

async fn read_text(
    reader: &Client,
    realm: RealmId,
    event_id: EventId,
) -> Result<String, BodyStatus> {
    let event = reader.get_event(realm, event_id).await.unwrap().event;
    event.content.and_then(|content| content.as_text().map(str::to_owned)).ok_or(event.body_status)
}

async fn redact_event(
    author: &Client,
    realm: RealmId,
    post: EventId,
) -> realmlog_client::Result<Option<Committed>> {
    let message = MessageReference { author: author.credential().identity(), post };
    author.redact_message(realm, realm.get_root_circle(), message).await
}

fn format_verification(node: &Node, flags: &str) -> String {
    format!("archive verify {flags} --config {}", node.directory().display())
}

/// An import can outlast `min_local_history`, and with it the basis of a waiting post.
async fn post_after_import(partners: &Partners, text: &'static str) -> Committed {
    let Partners { persons, organizations, realm, .. } = partners;
    let post = || async {
        let author = create_reader(&persons[0], organizations[0].node(0));
        Ok(author.post_message(*realm, realm.get_root_circle(), text).await?)
    };
    retry_until_ok(TIMEOUT, post).await.unwrap()
}

/// Posts 48 MB, at a rate that a budget of 32 MiB can take.
async fn post_filler(author: &Client, realm: RealmId) {
    for _ in 0..200 {
        post_text(author, realm, &"filler".repeat(40_000)).await;
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
}

/// Wipes the first station, and recovers it from `backup.bin`.
async fn restore_station(partners: &Partners) -> serde_json::Value {
    restore_backup(partners).await;
    partners.run_station_command(0, "recover key.json").await
}

/// Wipes the first station, starts it from `backup.bin`, and certifies `key.json`.
async fn restore_backup(partners: &Partners) {
    let nodes = partners.organizations[0].nodes();
    nodes.iter().for_each(|node| node.wipe_disk().unwrap());
    partners.run_station_command(0, "restore backup.bin").await;
    nodes.iter().for_each(|node| node.start().unwrap());
    for node in partners.federation.list_local_nodes() {
        retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
    }
    drop(fs::remove_file(partners.cli.directory().join("key.json")));
    partners.certify_key(0, "key.json").await;
}

/// Kills the leader and cuts the power of all nodes while they archive, and then uses the history.
async fn check_archived_history(settings: &str, store_directory: &Path) {
    let partners = start_partners(3, &format_archive_config(settings)).await;
    let Partners { organizations, persons, realm, cli, .. } = &partners;
    let (station, owner, realm) = (&organizations[0], &persons[0], *realm);
    let retried_event = [partners.sign_post(owner).await];
    let first_outcome = owner.connection().submit(&retried_event).await.remove(0);
    let old_post = post_text(owner, realm, "an old post").await;
    let secret_post = post_text(owner, realm, "classified post").await;
    let root = realm.get_root_circle();
    owner.put_record(realm, root, "key", "an old value", ExpectedVersion::Any).await.unwrap();
    let busy_realm = create_shared_realm(owner, &persons[1]).await;
    let mut writer = BackgroundWriter::start(&persons[1], busy_realm);
    wait_for_release(station.nodes(), "an old post").await;
    for round in 0..3 {
        writer.wait_for_progress().await;
        let leader = station.wait_for_leader().await.unwrap();
        let victims = if round == 1 { station.nodes().to_vec() } else { vec![leader] };
        for node in victims {
            if round == 0 { node.kill().unwrap() } else { node.cut_power().await.unwrap() }
        }
        station.start().await.unwrap();
    }
    // This replica's files come from a snapshot.
    station.node(2).wipe_disk().unwrap();
    station.start().await.unwrap();
    writer.finish_and_verify(owner).await;
    let last_post = post_text(owner, busy_realm, "the last post").await;
    wait_for_release(station.nodes(), "the last post").await;

    let report = cli.run_json(&format_verification(station.node(1), "")).await;
    let heads = station.node(0).operator().list_heads().await.unwrap();
    assert_eq!(report["event_count"], heads.iter().map(|head| head.event_count).sum::<u64>());
    assert_eq!(find_files_with_text(store_directory, "an old post").len(), 1);
    for node in station.nodes() {
        let reader = create_reader(owner, node);
        assert_eq!(read_text(&reader, realm, old_post.event_id).await.unwrap(), "an old post");
        let page = reader.list_events(busy_realm, &EventQuery::default()).await.unwrap();
        assert_eq!(page.events[0].cursor.commit_number, 0);
        let record = reader.get_record(realm, root, "key").await.unwrap().unwrap();
        assert_eq!(record.value.unwrap().as_text(), Some("an old value"));
    }
    let mut subscription = owner.subscribe(busy_realm, EventQuery::default());
    for expected_number in 0..=last_post.commit_number {
        assert_eq!(subscription.next_event().await.unwrap().cursor.commit_number, expected_number);
    }
    match (first_outcome, owner.connection().submit(&retried_event).await.remove(0)) {
        (Outcome::Committed(first), Outcome::Committed(second)) => {
            assert_eq!(first.header, second.header)
        }
        outcomes => panic!("{outcomes:?}"),
    }
    let session = format!("--credential owner.json --endpoint {}", station.node(2).client_url());
    cli.run_json(&format!("audit export --realm {busy_realm} --bodies -o busy.audit {session}"))
        .await;
    cli.run_json(&format!("audit verify busy.audit --realm {busy_realm}")).await;
    cli.run_json(&format!(
        "audit prove --realm {realm} {} --body -o old.proof {session}",
        old_post.event_id
    ))
    .await;
    cli.run_json(&format!("audit verify old.proof --realm {realm}")).await;

    // The only other member is down, so the joiner gets everything from the archive.
    organizations[1].node(0).kill().unwrap();
    let joiner = persons[2].credential().identity();
    let added = owner
        .add_member(busy_realm, busy_realm.get_root_circle(), joiner, Role::Reader)
        .await
        .unwrap();
    persons[2].wait_for_commit(busy_realm, added.commit_number).await.unwrap();
    assert_eq!(
        read_text(&persons[2], busy_realm, last_post.event_id).await.unwrap(),
        "the last post"
    );
    organizations[1].start().await.unwrap();

    partners.run_station_command(0, "backup backup.bin").await;
    redact_event(owner, realm, secret_post.event_id).await.unwrap().expect("a receipt");
    assert_eq!(read_text(owner, realm, secret_post.event_id).await, Err(BodyStatus::Redacted));
    wait_for_text(store_directory, "classified", false).await;
    let later_post = post_text(owner, realm, "after the backup").await;
    wait_for_release(station.nodes(), "after the backup").await;

    restore_station(&partners).await;
    // A realm's newest commits stay in a pack until its recovery has settled, and a pack is
    // rewritten only if that frees an eighth of it.
    post_text(owner, realm, &"after the restore ".repeat(4_000)).await;
    wait_for_release(station.nodes(), "after the restore").await;
    post_text(owner, realm, "after the recovery has settled").await;
    wait_for_release(station.nodes(), "after the recovery has settled").await;
    let report = cli.run_json(&format_verification(station.node(0), "--remove-unlisted")).await;
    assert_eq!(report["preserved_object_count"], 0, "{report}");
    assert_eq!(find_files_with_text(store_directory, "after the backup").len(), 1);
    assert_eq!(read_text(owner, realm, old_post.event_id).await.unwrap(), "an old post");
    assert_eq!(read_text(owner, realm, later_post.event_id).await.unwrap(), "after the backup");
    assert_eq!(read_text(owner, realm, secret_post.event_id).await, Err(BodyStatus::Redacted));
}

#[tokio::test(flavor = "multi_thread")]
async fn history_in_a_directory_survives_crashes_and_serves_every_kind_of_read() {
    let directory = TempDir::new().unwrap();
    check_archived_history(&format!("directory = {:?}", directory.path()), directory.path()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs minio"]
async fn history_in_s3_survives_crashes_and_serves_every_kind_of_read() {
    let server = S3Server::start().await.unwrap();
    check_archived_history(&server.format_archive_settings(), &server.get_bucket_directory()).await;
}

/// Asserts that `post` cannot be read from a node that has just started, and that events still commit.
async fn assert_only_old_reads_fail(partners: &Partners, post: EventId, expected_text: &str) {
    let (node, owner, realm) =
        (partners.organizations[0].node(0), &partners.persons[0], partners.realm);
    node.restart().unwrap();
    node.wait_until_ready().await.unwrap();
    let error = create_reader(owner, node).get_event(realm, post).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::StorageUnavailable);
    assert!(error.to_string().contains(expected_text), "{error}");
    post_text(owner, realm, "written during the failure").await;
    owner
        .put_record(realm, realm.get_root_circle(), "key", "value", ExpectedVersion::Any)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs minio"]
async fn frozen_s3_server_fails_old_reads_and_stalls_no_commit() {
    let server = S3Server::start().await.unwrap();
    let partners =
        start_partners(1, &format_archive_config(&server.format_archive_settings())).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let post = post_text(owner, realm, "an old post").await.event_id;
    wait_for_release(partners.organizations[0].nodes(), "an old post").await;

    server.set_paused(true).unwrap();
    assert_only_old_reads_fail(&partners, post, "does not answer").await;

    server.set_paused(false).unwrap();
    assert_eq!(read_text(owner, realm, post).await.unwrap(), "an old post");
    wait_for_release(partners.organizations[0].nodes(), "during the failure").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_or_absent_directory_fails_old_reads_and_releases_nothing_more() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (node, owner, realm) =
        (partners.organizations[0].node(0), &partners.persons[0], partners.realm);
    let post = post_text(owner, realm, "an old post").await.event_id;
    wait_for_release(std::slice::from_ref(node), "an old post").await;
    let path = find_files_with_text(directory.path(), "an old post").remove(0);

    for extension in ["messages", "commits"] {
        let path: PathBuf = path.with_extension(extension);
        let original = fs::read(&path).unwrap();
        fs::write(&path, Vec::from_iter(original.iter().map(|byte| byte ^ 1))).unwrap();
        assert_only_old_reads_fail(&partners, post, "is damaged").await;
        partners.cli.assert_failure(&format_verification(node, ""), extension).await;
        fs::write(&path, original).unwrap();
    }
    // An index stays damaged only while the commits from which it is rebuilt are.
    let paths = ["commits", "index"].map(|extension| path.with_extension(extension));
    let originals = paths.each_ref().map(|path| fs::read(path).unwrap());
    for (path, original) in paths.iter().zip(&originals) {
        fs::write(path, Vec::from_iter(original.iter().map(|byte| byte ^ 1))).unwrap();
    }
    assert_only_old_reads_fail(&partners, post, "is damaged").await;
    fs::write(&paths[0], &originals[0]).unwrap();
    assert_eq!(read_text(owner, realm, post).await.unwrap(), "an old post");
    partners.cli.run_json(&format_verification(node, "")).await;
    assert!(fs::read(&paths[1]).unwrap() == originals[1]);
    wait_for_release(std::slice::from_ref(node), "during the failure").await;
    let moved_directory = partners.cli.directory().join("moved");
    fs::rename(directory.path(), &moved_directory).unwrap();
    assert_only_old_reads_fail(&partners, post, "is missing").await;
    let doctor = format!("doctor --config {}", node.directory().display());
    partners.cli.assert_failure(&doctor, "archive").await;
    wait_for_text(&node.data_directory().join("governed"), "during the failure", true).await;
    assert!(!directory.path().exists());

    fs::rename(&moved_directory, directory.path()).unwrap();
    assert_eq!(read_text(owner, realm, post).await.unwrap(), "an old post");
    wait_for_release(std::slice::from_ref(node), "during the failure").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_keeps_history_whose_object_was_altered_after_it_was_archived() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (node, owner, realm) =
        (partners.organizations[0].node(0), &partners.persons[0], partners.realm);
    let post = post_text(owner, realm, "an old post").await.event_id;
    wait_for_text(directory.path(), "an old post", true).await;
    post_text(owner, realm, "in a later volume").await;
    wait_for_text(directory.path(), "in a later volume", true).await;
    let path = find_files_with_text(directory.path(), "an old post").remove(0);
    let original = fs::read(&path).unwrap();
    fs::write(&path, Vec::from_iter(original.iter().map(|byte| byte ^ 1))).unwrap();

    node.update_faults(|faults| faults.disk.is_short = true).await.unwrap();

    let is_reported = || async {
        ensure!(node.operator().get_counters().await?["archive_is_failing"] == 1, "no failure");
        Ok(())
    };
    retry_until_ok(TIMEOUT, is_reported).await.unwrap();
    assert_eq!(read_text(owner, realm, post).await.unwrap(), "an old post");
    fs::write(&path, original).unwrap();
    wait_for_release(std::slice::from_ref(node), "an old post").await;
    assert_eq!(read_text(owner, realm, post).await.unwrap(), "an old post");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_cannot_see_the_volumes_keeps_its_history() {
    let (directories, mut specs) =
        ([(); 2].map(|()| create_archive_directory()), OrganizationSpec::list_uniform(1, 3));
    for (index, node) in specs[0].nodes.iter_mut().enumerate() {
        node.extra_config = directories[index / 2].1.clone();
    }
    let federation = LocalFederation::provision(FederationOptions::new(BINARY), specs).unwrap();
    let station = federation.organization(0);
    station.start().await.unwrap();
    station.node(2).stop().await.unwrap();
    let owner = station.enroll_person("alice").await.unwrap();
    let realm = owner.create_realm("notes", station.id()).await.unwrap();
    station.node(2).update_faults(|faults| faults.disk.is_short = true).await.unwrap();
    station.start().await.unwrap();

    for text in ["first post", "second post"] {
        post_text(&owner, realm, text).await;
        wait_for_release(&station.nodes()[..2], text).await;
    }

    assert_eq!(
        find_files_with_text(&station.node(2).data_directory().join("governed"), "first post")
            .len(),
        1
    );
    assert_eq!(station.node(2).operator().get_counters().await.unwrap()["archive_is_failing"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn full_budget_refuses_content_until_an_archive_is_configured() {
    const BUDGET_BYTES: u64 = 32 << 20;
    let partners =
        start_partners(1, "[storage]\ndisk_budget = \"32 MiB\"\nmin_local_history = \"1s\"\n")
            .await;
    let (station, owner) = (&partners.organizations[0], &partners.persons[0]);
    let (node, realm) = (station.node(0), owner.create_realm("large", station.id()).await.unwrap());
    let (writer, leaver) =
        (create_reader(owner, node), station.enroll_person("leaver").await.unwrap());
    let mut posts = Vec::new();
    let error = loop {
        let text = format!("{:010}", posts.len()).repeat(20_000);
        match writer.post_message(realm, realm.get_root_circle(), text.clone()).await {
            Ok(post) => posts.push((post.event_id, text)),
            Err(error) => break error,
        }
        assert!((posts.len() as u64) * 200_000 < 2 * BUDGET_BYTES, "nothing is refused");
        tokio::time::sleep(Duration::from_millis(20)).await;
    };
    assert!(error.to_string().contains("disk"), "{error}");
    // The warning follows the next periodic measurement, and the refusal does not wait for that.
    wait_for_text(&node.log_path(), "the disk budget is nearly used up", true).await;
    leaver.revoke_grant(leaver.credential().grant_id()).await.unwrap();

    let directory = TempDir::new().unwrap();
    node.stop().await.unwrap();
    node.append_config(&format!(
        "[archive]\ndirectory = {:?}\ninterval = \"1s\"\n",
        directory.path()
    ))
    .unwrap();
    station.start().await.unwrap();

    for _ in 0..100 {
        let text = format!("{:010}", posts.len()).repeat(20_000);
        posts.push((post_text(owner, realm, &text).await.event_id, text));
    }
    for (event_id, text) in posts {
        assert!(read_text(owner, realm, event_id).await == Ok(text));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn transfer_moves_archived_history_and_erases_the_former_archive() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let circle = owner.create_circle(realm, realm.get_root_circle(), "private").await.unwrap();
    let post = owner.post_message(realm, circle, "a private post").await.unwrap().event_id;
    let shared_post = post_text(owner, realm, "a shared post").await.event_id;
    wait_for_release(partners.organizations[0].nodes(), "a shared post").await;
    partners.run_station_command(0, "backup backup.bin").await;

    for station in [1, 0] {
        transfer_realm(&partners, station).await;
        post_text(owner, realm, &format!("at station {station}")).await;
        wait_for_text(directory.path(), "a private post", station == 0).await;
        assert_eq!(read_text(owner, realm, post).await.unwrap(), "a private post");
    }

    wait_for_release(partners.organizations[0].nodes(), "at station 0").await;
    assert_eq!(read_text(owner, realm, post).await.unwrap(), "a private post");

    // The first transfer has erased the volumes that the backup lists.
    restore_station(&partners).await;
    post_text(owner, realm, "after the restore").await;
    assert_eq!(read_text(owner, realm, shared_post).await.unwrap(), "a shared post");
    assert_eq!(read_text(owner, realm, post).await.unwrap(), "a private post");
}

#[tokio::test(flavor = "multi_thread")]
async fn erasure_and_proof_succeed_on_more_archived_bytes_than_the_cache_holds() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (station, owner) = (&partners.organizations[0], &partners.persons[0]);
    let realm = owner.create_realm("large", station.id()).await.unwrap();
    let post = post_text(owner, realm, "an old post").await.event_id;
    for index in 0..70 {
        let value = format!("old value {index:010} ").repeat(40_000);
        let put =
            owner.put_record(realm, realm.get_root_circle(), "key", value, ExpectedVersion::Any);
        put.await.unwrap();
    }
    owner
        .put_record(realm, realm.get_root_circle(), "key", "new", ExpectedVersion::Any)
        .await
        .unwrap();
    wait_for_release(station.nodes(), "old value").await;

    let session = format!("--credential owner.json --endpoint {}", station.node(0).client_url());
    partners
        .cli
        .run_json(&format!("audit prove --realm {realm} {post} -o old.proof {session}"))
        .await;
    let report = partners.cli.run_json(&format!("record erase {realm} key {session}")).await;
    assert_eq!(report["erased_count"], 70);
    wait_for_text(directory.path(), "old value", false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn realm_larger_than_the_budget_is_restored_and_late_uploads_are_removed() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &(config + "disk_budget = \"32 MiB\"\n")).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let old_post = post_text(owner, realm, "an old post").await.event_id;
    post_filler(owner, realm).await;
    let path = find_files_with_text(directory.path(), "an old post").remove(0);
    fs::write(path.with_file_name(format!("0.0-{:032}.messages", 0)), "late upload").unwrap();
    wait_for_text(directory.path(), "late upload", false).await;
    partners.run_station_command(0, "backup backup.bin").await;
    let later_post = post_text(owner, realm, "after the backup").await;
    partners.persons[1].wait_for_commit(realm, later_post.commit_number).await.unwrap();

    restore_station(&partners).await;
    post_text(owner, realm, "after the restore").await;
    assert_eq!(read_text(owner, realm, old_post).await.unwrap(), "an old post");
    assert_eq!(read_text(owner, realm, later_post.event_id).await.unwrap(), "after the backup");
}

#[tokio::test(flavor = "multi_thread")]
async fn realm_larger_than_the_budget_is_transferred_in() {
    let (_directory, config) = create_archive_directory();
    let partners = start_partners(1, &(config + "disk_budget = \"32 MiB\"\n")).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let old_post = post_text(owner, realm, "an old post").await.event_id;
    transfer_realm(&partners, 1).await;
    post_filler(owner, realm).await;
    let last_post = post_text(owner, realm, "the last post").await;
    owner.wait_for_commit(realm, last_post.commit_number).await.unwrap();

    transfer_realm(&partners, 0).await;
    post_after_import(&partners, "after the transfer").await;
    assert_eq!(read_text(owner, realm, old_post).await.unwrap(), "an old post");
}

#[tokio::test(flavor = "multi_thread")]
async fn redaction_in_a_damaged_volume_waits_for_the_repair_and_stops_no_archiving() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (station, owner, realm) =
        (&partners.organizations[0], &partners.persons[0], partners.realm);
    let mut posts = Vec::new();
    for text in ["in the damaged volume", "in an intact volume"] {
        posts.push(post_text(owner, realm, text).await.event_id);
        wait_for_text(directory.path(), text, true).await;
    }
    let path = find_files_with_text(directory.path(), "in the damaged volume").remove(0);
    let path = path.with_extension("commits");
    let original = fs::read(&path).unwrap();
    fs::write(&path, Vec::from_iter(original.iter().map(|byte| byte ^ 1))).unwrap();

    for post in posts {
        redact_event(owner, realm, post).await.unwrap().expect("a receipt");
    }
    post_text(owner, realm, "a later post").await;

    wait_for_text(directory.path(), "a later post", true).await;
    wait_for_text(directory.path(), "in an intact volume", false).await;
    let is_failing = || async {
        let counters = station.node(0).operator().get_counters().await?;
        ensure!(counters["archive_is_failing"] == 1, "the node reports no failure");
        Ok(())
    };
    retry_until_ok(TIMEOUT, is_failing).await.unwrap();
    fs::write(&path, original).unwrap();
    wait_for_text(directory.path(), "in the damaged volume", false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn record_values_closed_realms_and_retention_reach_the_archive() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (station, owner, realm) =
        (&partners.organizations[0], &partners.persons[0], partners.realm);
    let put_value = async |value: &'static str| {
        owner
            .put_record(realm, realm.get_root_circle(), "key", value, ExpectedVersion::Any)
            .await
            .unwrap()
    };
    let (replaced, current) = (put_value("replaced value").await, put_value("current value").await);
    let closed_post = post_text(owner, realm, "erased after the close").await.event_id;
    let expired_post = post_text(owner, realm, "expired post").await.event_id;
    wait_for_release(station.nodes(), "expired post").await;

    let refusal = redact_event(owner, realm, current.event_id).await.unwrap_err();
    assert_eq!(refusal.code(), ErrorCode::InvalidRequest);
    redact_event(owner, realm, replaced.event_id).await.unwrap().expect("a receipt");
    wait_for_text(directory.path(), "replaced value", false).await;
    let session = format!("--credential owner.json --endpoint {}", station.node(0).client_url());
    partners.cli.run_json(&format!("realm close {realm} {session}")).await;
    drop(redact_event(owner, realm, closed_post).await);
    wait_for_text(directory.path(), "erased after the close", false).await;
    assert_eq!(read_text(owner, realm, expired_post).await.unwrap(), "expired post");

    partners.run_station_command(0, "backup backup.bin").await;
    let config_path = station.node(0).directory().join("node.toml");
    let config_without_retention = fs::read(&config_path).unwrap();
    station.node(0).stop().await.unwrap();
    station.node(0).append_config("message_retention = \"1s\"\n").unwrap();
    station.start().await.unwrap();
    wait_for_text(directory.path(), "expired post", false).await;
    assert_eq!(read_text(owner, realm, expired_post).await, Err(BodyStatus::Gone));
    let record = owner.get_record(realm, realm.get_root_circle(), "key").await.unwrap().unwrap();
    assert_eq!(record.value.unwrap().as_text(), Some("current value"));
    partners.cli.run_json(&format_verification(station.node(0), "--remove-unlisted")).await;

    // The catalog in the backup does not have the expiry.
    fs::write(config_path, config_without_retention).unwrap();
    restore_station(&partners).await;
    station.node(0).wait_until_ready().await.unwrap();
    assert_eq!(read_text(owner, realm, expired_post).await, Err(BodyStatus::Gone));
    partners.cli.run_json(&format_verification(station.node(0), "")).await;
}
