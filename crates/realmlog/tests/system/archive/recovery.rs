//! Recovery from a backup that is older than the archive.

use realmlog_client::{EventOrder, GrantRequest};
use realmlog_protocol::Action;
use realmlog_testkit::partition_nodes;
use serde_json::json;

use super::*;
use crate::dropping::{drop_history, list_contents};

/// Returns once the archive has everything that the first station has committed so far.
async fn wait_until_archived(partners: &Partners) {
    let (station, owner) = (&partners.organizations[0], &partners.persons[0]);
    let owner = create_new_client(partners, owner);
    // A round that archives this realm began after the call.
    owner.create_realm("marker", station.id()).await.unwrap();
    let count_events = || async {
        let heads = station.node(0).operator().list_heads().await?;
        let report = partners.cli.run_json(&format_verification(station.node(0), "")).await;
        let report_count = report["event_count"].as_u64().unwrap();
        let event_count = heads.iter().map(|head| head.event_count).sum::<u64>();
        ensure!(report_count == event_count, "{report_count} of {event_count} events are archived");
        Ok(())
    };
    retry_until_ok(TIMEOUT, count_events).await.unwrap();
}

/// Returns a client of `person` at the first station that has seen no token.
fn create_new_client(partners: &Partners, person: &Client) -> Client {
    Client::new(connect_to_node(partners.organizations[0].node(0)), person.credential())
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_continues_from_the_archive_where_no_peer_has_the_commits_or_the_revocation() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(3, &config).await;
    let Partners { organizations, persons, realm: shared, .. } = &partners;
    let (station, owner, shared) = (&organizations[0], &persons[0], *shared);
    let (unshared, leaver) = (
        owner.create_realm("unshared", station.id()).await.unwrap(),
        station.enroll_person("leaver").await.unwrap(),
    );
    partners.run_station_command(0, "backup backup.bin").await;
    drop_history(&partners).await;
    let circle = owner.create_circle(shared, shared.get_root_circle(), "private").await.unwrap();
    owner.post_message(shared, circle, "a private post").await.unwrap();
    let secret_post = post_text(owner, unshared, "classified post").await.event_id;
    let (newcomer, created) = (
        station.enroll_person("newcomer").await.unwrap(),
        create_shared_realm(owner, &persons[1]).await,
    );
    let (root, identity) = (created.get_root_circle(), newcomer.credential().identity());
    owner.add_member(created, root, identity, Role::Writer).await.unwrap();
    post_text(&newcomer, created, "under a grant that the backup lacks").await;
    for peer in &organizations[1..] {
        partition_nodes(station.nodes(), peer.nodes()).await.unwrap();
    }
    wait_until_archived(&partners).await;
    // No later event carries this revocation.
    let manifest_count = count_manifests(directory.path());
    leaver.revoke_grant(leaver.credential().grant_id()).await.unwrap();
    let has_new_manifest = || async {
        ensure!(count_manifests(directory.path()) > manifest_count, "no volume has the revocation");
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_new_manifest).await.unwrap();
    let (realms, mut expected) = ([shared, unshared, created], Vec::new());
    for realm in realms {
        expected.push(list_contents(owner, realm, EventOrder::Oldest).await);
    }

    restore_backup(&partners).await;
    partners.federation.heal_partitions().await.unwrap();
    let result = partners.run_station_command(0, "recover key.json").await;

    assert_eq!(result["realms_awaiting_commits"], json!([]));
    let marker =
        create_new_client(&partners, owner).create_realm("marker", station.id()).await.unwrap();
    post_text(owner, marker, "the last post").await;
    wait_for_release(station.nodes(), "the last post").await;
    for node in station.nodes() {
        let reader = Client::new(connect_to_node(node), owner.credential());
        for (realm, expected) in realms.into_iter().zip(&expected) {
            assert!(list_contents(&reader, realm, EventOrder::Oldest).await == *expected);
        }
    }
    let refusal = leaver.create_realm("revived", station.id()).await.unwrap_err();
    assert_eq!(refusal.code(), ErrorCode::GrantRevoked, "{refusal}");
    post_text(&persons[1], shared, "after the recovery").await;
    partners.wait_for_equal_heads().await;
    redact_event(owner, unshared, secret_post).await.unwrap();
    wait_for_text(directory.path(), "classified post", false).await;
}

fn copy_directory(source: &Path, target: &Path) {
    let mut command = std::process::Command::new("cp");
    assert!(command.arg("-R").args([source, target]).status().unwrap().success());
}

fn count_manifests(directory: &Path) -> usize {
    let count_in = |path: std::path::PathBuf| match path.is_dir() {
        true => count_manifests(&path),
        false => usize::from(path.extension().is_some_and(|extension| extension == "manifest")),
    };
    fs::read_dir(directory).unwrap().flatten().map(|entry| count_in(entry.path())).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_from_before_the_archive_recovers_twice_and_revives_no_lost_token() {
    let partners = start_partners(1, "").await;
    let (station, owner) = (&partners.organizations[0], &partners.persons[0]);
    let realm = owner.create_realm("unshared", station.id()).await.unwrap();
    partners.run_station_command(0, "backup backup.bin").await;
    let (directory, config) = create_archive_directory();
    let (node, path) = (station.node(0), station.node(0).directory().join("node.toml"));
    let set_config = async |config: &str| {
        node.stop().await.unwrap();
        fs::write(&path, config).unwrap();
        station.start().await.unwrap();
    };
    let config = fs::read_to_string(&path).unwrap() + &config;
    set_config(&config).await;
    let first_post = post_text(owner, realm, "the first post").await.event_id;
    wait_until_archived(&partners).await;
    set_config(&config.replace("\"1s\"", "\"1h\"")).await;
    let lost_post = post_text(owner, realm, "too young for the archive").await;
    fs::write(&path, &config).unwrap();

    restore_station(&partners).await;
    let second_post =
        post_text(&create_new_client(&partners, owner), realm, "the second post").await;
    wait_until_archived(&partners).await;
    restore_station(&partners).await;

    let reader = create_new_client(&partners, owner);
    assert_eq!(second_post.receipt.get_cursor(), lost_post.receipt.get_cursor());
    assert_eq!(read_text(&reader, realm, first_post).await.unwrap(), "the first post");
    assert_eq!(read_text(&reader, realm, second_post.event_id).await.unwrap(), "the second post");
    let query = EventQuery { after: Some(lost_post.get_cursor()), ..EventQuery::default() };
    assert_eq!(
        reader.list_events(realm, &query).await.unwrap_err().code(),
        ErrorCode::InvalidCursor
    );
    wait_until_archived(&partners).await;
    assert_eq!(find_files_with_text(directory.path(), "the first post").len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_waits_for_a_damaged_volume_until_the_operator_skips_it() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (station, owner) = (&partners.organizations[0], &partners.persons[0]);
    let mut realms = Vec::new();
    for name in ["damaged", "intact"] {
        realms.push(owner.create_realm(name, station.id()).await.unwrap());
    }
    wait_until_archived(&partners).await;
    partners.run_station_command(0, "backup backup.bin").await;
    let mut posts = Vec::new();
    for (realm, text) in
        [(0, "in the damaged volume"), (0, "after the gap"), (1, "in another realm")]
    {
        posts.push(post_text(owner, realms[realm], text).await);
        wait_until_archived(&partners).await;
    }
    let path = find_files_with_text(directory.path(), "in the damaged volume")
        .remove(0)
        .with_extension("commits");
    fs::write(&path, Vec::from_iter(fs::read(&path).unwrap().iter().map(|byte| byte ^ 1))).unwrap();

    restore_backup(&partners).await;
    let command =
        partners.format_station_command(0, "recover key.json --wait 0 --skip-unreachable");
    partners.cli.assert_failure(&command, "commits differs from its manifest").await;
    partners
        .run_station_command(0, "recover key.json --wait 0 --skip-archive --skip-unreachable")
        .await;

    let client = create_new_client(&partners, owner);
    assert_eq!(read_text(&client, realms[1], posts[2].event_id).await.unwrap(), "in another realm");
    // The new history uses the same commit numbers.
    for text in ["another post", "yet another post"] {
        post_text(&client, realms[0], text).await;
    }
    let report =
        partners.cli.run_json(&format_verification(station.node(0), "--remove-unlisted")).await;
    let number = posts[1].commit_number;
    assert_eq!(report["lost_commits"][realms[0].to_string()], json!([number, number]));
    wait_for_text(directory.path(), "after the gap", true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn realm_that_left_and_returned_keeps_its_private_bodies_although_it_exceeds_the_budget() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &(config + "disk_budget = \"32 MiB\"\n")).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let circle = owner.create_circle(realm, realm.get_root_circle(), "private").await.unwrap();
    let post = owner.post_message(realm, circle, "a private post").await.unwrap().event_id;
    wait_for_release(partners.organizations[0].nodes(), "a private post").await;
    partners.run_station_command(0, "backup backup.bin").await;
    post_filler(owner, realm).await;
    transfer_realm(&partners, 1).await;
    post_text(owner, realm, "at the other station").await;
    wait_for_text(directory.path(), "a private post", false).await;
    transfer_realm(&partners, 0).await;
    let last_post = post_after_import(&partners, "at the first station").await;
    partners.persons[1].wait_for_commit(realm, last_post.commit_number).await.unwrap();

    restore_station(&partners).await;

    post_after_import(&partners, "after the restore").await;
    assert_eq!(read_text(owner, realm, post).await.unwrap(), "a private post");
    let counts = partners.organizations[0].node(0).operator().count_bodies(realm).await.unwrap();
    assert_eq!(counts.unavailable, 0);
    let message = MessageReference { author: owner.credential().identity(), post };
    owner.redact_message(realm, circle, message).await.unwrap();
    wait_for_text(directory.path(), "a private post", false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn members_supply_the_bodies_of_a_returned_realm_that_was_not_archived_again() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let post = post_text(owner, realm, "an old post").await.event_id;
    wait_for_release(partners.organizations[0].nodes(), "an old post").await;
    partners.run_station_command(0, "backup backup.bin").await;
    transfer_realm(&partners, 1).await;
    post_text(owner, realm, "at the other station").await;
    wait_for_text(directory.path(), "an old post", false).await;
    // The restored station gets a copy of the archive from before the return.
    let moved_directory = partners.cli.directory().join("moved");
    let node = partners.organizations[0].node(0);
    node.stop().await.unwrap();
    copy_directory(directory.path(), &moved_directory);
    partners.organizations[0].start().await.unwrap();
    transfer_realm(&partners, 0).await;
    post_text(owner, realm, "at the first station").await;
    partners.wait_for_equal_heads().await;
    node.kill().unwrap();
    fs::remove_dir_all(directory.path()).unwrap();

    restore_backup(&partners).await;
    let command = partners.format_station_command(0, "recover key.json --wait 0");
    partners.cli.assert_failure(&command, "the archive cannot be reached").await;
    fs::rename(&moved_directory, directory.path()).unwrap();
    partners.run_station_command(0, "recover key.json").await;

    assert_eq!(read_text(owner, realm, post).await.unwrap(), "an old post");
    wait_for_text(directory.path(), "an old post", true).await;
    redact_event(owner, realm, post).await.unwrap();
    wait_for_text(directory.path(), "an old post", false).await;
    assert_eq!(read_text(owner, realm, post).await, Err(BodyStatus::Redacted));
}

/// Transfers a realm with a private post away from organization 0, waits until its archive in `directory`
/// has erased that post, and moves the archive. Returns its new path.
async fn depart_and_move_archive(partners: &Partners, directory: &Path) -> PathBuf {
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let circle = owner.create_circle(realm, realm.get_root_circle(), "private").await.unwrap();
    owner.post_message(realm, circle, "a private post").await.unwrap();
    wait_for_text(directory, "a private post", true).await;
    transfer_realm(partners, 1).await;
    post_text(owner, realm, "at the other station").await;
    wait_for_text(directory, "a private post", false).await;
    let moved_directory = partners.cli.directory().join("moved");
    fs::rename(directory, &moved_directory).unwrap();
    moved_directory
}

#[tokio::test(flavor = "multi_thread")]
async fn realm_returns_only_once_its_history_is_archived_again() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let moved_directory = depart_and_move_archive(&partners, directory.path()).await;

    let restore_archive = async {
        tokio::time::sleep(Duration::from_secs(6)).await;
        post_text(owner, realm, "during the copy").await;
        assert_eq!(owner.get_head(realm).await.unwrap().station, partners.organizations[1].id());
        fs::rename(&moved_directory, directory.path()).unwrap();
    };
    tokio::join!(transfer_realm(&partners, 0), restore_archive);

    assert_eq!(find_files_with_text(directory.path(), "a private post").len(), 1);
    post_after_import(&partners, "at the first station").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn returned_realm_opens_only_once_its_history_is_archived_again() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (node, owner, realm) =
        (partners.organizations[0].node(0), &partners.persons[0], partners.realm);
    let moved_directory = depart_and_move_archive(&partners, directory.path()).await;
    crate::transfer::commit_transfers_before_copy(&partners, 1).await;

    transfer_realm(&partners, 0).await;

    let doctor = format!("doctor --config {}", node.directory().display());
    let reports_cause = || async {
        let output = partners.cli.build_command(&doctor).output().await?;
        let text = String::from_utf8(output.stdout)?;
        ensure!(text.contains("until its history is archived again"), "{text}");
        Ok(())
    };
    retry_until_ok(TIMEOUT, reports_cause).await.unwrap();
    let author = create_reader(owner, node);
    let error = author.post_message(realm, realm.get_root_circle(), "too early").await.unwrap_err();
    assert!(error.to_string().contains("does not hold the whole log"), "{error}");
    fs::rename(&moved_directory, directory.path()).unwrap();
    post_after_import(&partners, "at the first station").await;
    assert_eq!(find_files_with_text(directory.path(), "a private post").len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_refuses_an_empty_archive_and_a_later_one_imports_the_skipped_history() {
    let partners = start_partners(1, "").await;
    let (station, owner) = (&partners.organizations[0], &partners.persons[0]);
    let realm = owner.create_realm("unshared", station.id()).await.unwrap();
    let leaver = station.enroll_person("leaver").await.unwrap();
    partners.run_station_command(0, "backup backup.bin").await;
    let ((directory, config), node) = (create_archive_directory(), station.node(0));
    node.stop().await.unwrap();
    node.append_config(&config).unwrap();
    station.start().await.unwrap();
    leaver.revoke_grant(leaver.credential().grant_id()).await.unwrap();
    let post = post_text(owner, realm, "an archived post").await.event_id;
    wait_until_archived(&partners).await;
    node.kill().unwrap();
    let moved_directory = partners.cli.directory().join("moved");
    fs::rename(directory.path(), &moved_directory).unwrap();
    fs::create_dir(directory.path()).unwrap();

    restore_backup(&partners).await;
    let command = partners.format_station_command(0, "recover key.json --wait 0");
    partners.cli.assert_failure(&command, "has no volume of this organization").await;
    partners
        .run_station_command(0, "recover key.json --wait 3 --skip-archive --skip-unreachable")
        .await;
    let has_new_history = || async {
        ensure!(count_manifests(directory.path()) > 0, "the new key epoch has no volume");
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_new_history).await.unwrap();
    node.kill().unwrap();
    copy_directory(&moved_directory.join("."), directory.path());
    restore_station(&partners).await;

    let reader = create_new_client(&partners, owner);
    assert_eq!(read_text(&reader, realm, post).await.unwrap(), "an archived post");
    let refusal = leaver.create_realm("revived", station.id()).await.unwrap_err();
    assert_eq!(refusal.code(), ErrorCode::GrantRevoked, "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn skipping_a_damaged_volume_keeps_its_intact_blocks_and_bodies() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (station, owner) = (&partners.organizations[0], &partners.persons[0]);
    let (node, mut realms) = (station.node(0), Vec::new());
    for name in ["first", "second"] {
        realms.push(owner.create_realm(name, station.id()).await.unwrap());
    }
    wait_until_archived(&partners).await;
    partners.run_station_command(0, "backup backup.bin").await;
    // All posts enter one volume once the directory is back.
    let moved_directory = partners.cli.directory().join("moved");
    node.stop().await.unwrap();
    fs::rename(directory.path(), &moved_directory).unwrap();
    station.start().await.unwrap();
    let mut posts = Vec::new();
    for (realm, text) in realms.iter().flat_map(|realm| [(*realm, "altered"), (*realm, "intact")]) {
        posts.push((realm, post_text(owner, realm, text).await.event_id));
    }
    node.stop().await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    fs::rename(&moved_directory, directory.path()).unwrap();
    station.start().await.unwrap();
    wait_for_text(directory.path(), "altered", true).await;
    wait_until_archived(&partners).await;
    let [path] = &find_files_with_text(directory.path(), "altered")[..] else {
        panic!("the posts are not in one volume")
    };
    let mut messages = fs::read(path).unwrap();
    let offset = messages.windows(7).rposition(|bytes| bytes == b"altered").unwrap();
    messages[offset] ^= 1;
    fs::write(path, messages).unwrap();
    let mut commits = fs::read(path.with_extension("commits")).unwrap();
    commits[10] ^= 1;
    fs::write(path.with_extension("commits"), commits).unwrap();

    restore_backup(&partners).await;
    partners
        .run_station_command(0, "recover key.json --wait 3 --skip-archive --skip-unreachable")
        .await;

    let (reader, mut texts) = (create_new_client(&partners, owner), Vec::new());
    for (realm, post) in posts {
        if reader.get_event(realm, post).await.is_ok() {
            texts.push(read_text(&reader, realm, post).await);
        }
    }
    assert_eq!(texts, [Err(BodyStatus::Gone), Ok("intact".to_owned())]);
}

#[tokio::test(flavor = "multi_thread")]
async fn former_member_supplies_a_body_after_its_commit_was_recovered_and_archived() {
    let (directory, config) = create_archive_directory();
    let partners = start_partners(1, &config.replace("\"1s\"", "\"1h\"")).await;
    let Partners { organizations, persons, realm, .. } = &partners;
    let (owner, realm, root) = (&persons[0], *realm, realm.get_root_circle());
    // A recovery refuses an empty archive.
    let has_volume = || async {
        ensure!(count_manifests(directory.path()) > 0, "the archive has no volume");
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_volume).await.unwrap();
    partners.run_station_command(0, "backup backup.bin").await;
    let circle = owner.create_circle(realm, root, "private").await.unwrap();
    owner
        .add_member(realm, circle, persons[2].credential().identity(), Role::Reader)
        .await
        .unwrap();
    let post = owner.post_message(realm, circle, "a private post").await.unwrap();
    persons[2].wait_for_commit(realm, post.commit_number).await.unwrap();
    assert_eq!(read_text(&persons[2], realm, post.event_id).await.unwrap(), "a private post");
    let removal = Action::OrganizationRemove { organization: organizations[2].id() };
    owner.send(realm, root, removal, "").await.unwrap();
    let last_post = post_text(owner, realm, "after the removal").await;
    persons[1].wait_for_commit(realm, last_post.commit_number).await.unwrap();
    let path = organizations[0].node(0).directory().join("node.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"1h\"", "\"1s\"")).unwrap();
    restore_backup(&partners).await;
    organizations[2].node(0).stop().await.unwrap();
    partners
        .run_station_command(0, "recover key.json --wait 5 --skip-unreachable --reopen-all")
        .await;
    wait_for_text(directory.path(), "after the removal", true).await;
    assert!(find_files_with_text(directory.path(), "a private post").is_empty());

    organizations[2].start().await.unwrap();

    wait_for_text(directory.path(), "a private post", true).await;
    let has_body = || async {
        let text = read_text(&create_new_client(&partners, owner), realm, post.event_id).await;
        ensure!(text.as_deref() == Ok("a private post"), "{text:?}");
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_body).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn grants_after_the_backup_return_from_the_archive_unless_they_were_revoked() {
    let (_directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let station = &partners.organizations[0];
    partners.run_station_command(0, "backup backup.bin").await;
    let newcomer = station.enroll_person("newcomer").await.unwrap();
    let leaver = station.enroll_person("leaver").await.unwrap();
    wait_until_archived(&partners).await;
    leaver.revoke_grant(leaver.credential().grant_id()).await.unwrap();
    wait_until_archived(&partners).await;

    restore_station(&partners).await;

    create_new_client(&partners, &newcomer).create_realm("new", station.id()).await.unwrap();
    let refusal = leaver.create_realm("revived", station.id()).await.unwrap_err();
    assert_eq!(refusal.code(), ErrorCode::GrantRevoked, "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn name_that_is_stored_after_its_grant_was_archived_returns() {
    let (_directory, config) = create_archive_directory();
    let partners = start_partners(1, &config).await;
    let (owner, key) = (&partners.persons[0], realmlog_protocol::SigningKey::generate());
    partners.run_station_command(0, "backup backup.bin").await;
    let request = GrantRequest::agent("reader", key.public_key());
    let unnamed_request = GrantRequest { name: None, ..request.clone() };
    let credential = owner.issue_credential(key, unnamed_request).await.unwrap();
    wait_until_archived(&partners).await;
    owner.issue_grants(vec![request]).await.unwrap();
    wait_until_archived(&partners).await;

    restore_station(&partners).await;

    let agent = Client::new(connect_to_node(partners.organizations[0].node(0)), credential);
    let own_grant = agent.get_own_chain().await.unwrap().pop().unwrap();
    assert_eq!(own_grant.name.as_deref(), Some("reader"));
}
