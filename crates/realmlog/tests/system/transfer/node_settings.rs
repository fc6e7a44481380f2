//! Transfers to a station whose own settings have kept its mirror incomplete.

use realmlog_client::{BodyStatus, Client};
use realmlog_protocol::Action;

use super::*;

/// Restarts the node of organization 1 with `table` added, and returns its earlier `node.toml`.
async fn add_table(partners: &Partners, table: &str) -> String {
    let config =
        fs::read_to_string(partners.organizations[1].node(0).directory().join("node.toml"));
    let config = config.unwrap();
    replace_config(partners, &format!("{config}\n{table}")).await;
    config
}

async fn replace_config(partners: &Partners, config: &str) {
    let node = partners.organizations[1].node(0);
    node.stop().await.unwrap();
    fs::write(node.directory().join("node.toml"), config).unwrap();
    partners.organizations[1].start().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn transfer_fetches_the_messages_that_the_mirror_had_expired() {
    let partners = Partners::start(1).await;
    let (owner, member, realm) = (&partners.persons[0], &partners.persons[1], partners.realm);
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    let table = "[storage]\nmessage_retention = \"1s\"\ncheckpoint_interval_seconds = 1\n";
    let original_config = add_table(&partners, table).await;
    let post = owner.post_message(realm, realm.get_root_circle(), "an old post").await.unwrap();
    member.wait_for_commit(realm, post.commit_number).await.unwrap();
    let read_status =
        async || member.get_event(realm, post.event_id).await.unwrap().event.body_status;
    let has_expired = || async {
        ensure!(read_status().await == BodyStatus::Gone, "the post has not expired");
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_expired).await.unwrap();
    replace_config(&partners, &original_config).await;

    transfer_realm(&partners, 1).await;
    member.post_message(realm, realm.get_root_circle(), "after the transfer").await.unwrap();

    assert_eq!(read_status().await, BodyStatus::Available);
}

#[tokio::test(flavor = "multi_thread")]
async fn station_accepts_no_realm_that_its_mirror_refuses() {
    let partners = Partners::start(1).await;
    let realm = partners.realm;
    partners.wait_for_equal_heads().await;
    add_table(&partners, &format!("[federation.mirror_policy]\ndenied_realms = [\"{realm}\"]\n"))
        .await;

    let arguments = format!("accept-transfer {realm} --output acceptance.json");

    let command = partners.format_station_command(1, &arguments);
    partners.cli.assert_failure(&command, "would not apply its transfer").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn station_without_an_archive_accepts_no_realm_whose_private_bodies_exceed_its_budget() {
    assert_size_refusal("", Some("private"), 60).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn station_without_an_archive_accepts_no_realm_whose_bodies_exceed_its_budget() {
    assert_size_refusal("min_local_history = \"2s\"\n", None, 80).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unexpired_messages_count_against_the_budget_of_a_station_with_retention() {
    assert_size_refusal("message_retention = \"90d\"\n", Some("private"), 60).await;
}

/// Posts `post_count` bodies of 500 kB to a new circle `circle_name`, or else to the root circle.
async fn assert_size_refusal(storage_settings: &str, circle_name: Option<&str>, post_count: u32) {
    let partners = Partners::start(1).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    add_table(&partners, &format!("[storage]\ndisk_budget = \"32 MiB\"\n{storage_settings}")).await;
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    let circle = match circle_name {
        Some(name) => owner.create_circle(realm, realm.get_root_circle(), name).await.unwrap(),
        None => realm.get_root_circle(),
    };
    let arguments = format!("accept-transfer {realm} --shorten-retention --output acceptance.json");
    partners.run_station_command(1, &arguments).await;

    for _ in 0..post_count {
        owner.post_message(realm, circle, "x".repeat(500_000)).await.unwrap();
    }
    partners.wait_for_equal_heads().await;

    let endpoint = partners.organizations[0].node(0).client_url();
    let command =
        format!("realm transfer acceptance.json --credential owner.json --endpoint {endpoint}");
    partners.cli.assert_failure(&command, "raise the budget or add an archive").await;
    owner.post_message(realm, circle, "after the refusal").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_returns_a_realm_whose_first_station_is_denied() {
    let partners = Partners::start(3).await;
    let Partners { persons, organizations, .. } = &partners;
    let realm = create_shared_realm(&persons[1], &persons[0]).await;
    let root = realm.get_root_circle();
    partners.run_station_command(0, "backup backup.bin").await;
    let operators =
        [0, 1].map(|index| organizations[index].nodes().iter().map(|node| node.operator().clone()));
    let operators = Vec::from_iter(operators.into_iter().flatten());
    wait_for_equal_heads(&operators, realm).await;
    let arguments = format!("accept-transfer {realm} --output acceptance.json");
    let transfer = partners.run_station_command(0, &arguments).await["transfer"].take();
    let action = Action::RealmTransfer(serde_json::from_value(transfer).unwrap());
    persons[1].send(realm, root, action, "").await.unwrap();
    let post = persons[0].post_message(realm, root, "after the transfer").await.unwrap();
    persons[1].wait_for_commit(realm, post.commit_number).await.unwrap();
    let table =
        format!("[federation.mirror_policy]\ndenied_stations = [\"{}\"]\n", organizations[1].id());
    for node in organizations[0].nodes() {
        let path = node.directory().join("node.toml");
        fs::write(&path, format!("{}\n{table}", fs::read_to_string(&path).unwrap())).unwrap();
    }
    partners.restore_station().await;

    partners.run_station_command(0, "recover key.json").await;

    for node in organizations[0].nodes() {
        let reader = crate::partners::create_reader(&persons[0], node);
        let read_post = || async { anyhow::Ok(reader.get_event(realm, post.event_id).await?) };
        let event = retry_until_ok(TIMEOUT, read_post).await.unwrap().event;
        assert_eq!(event.body_status, BodyStatus::Available);
        let writer = Client::new(crate::partners::connect_to_node(node), persons[0].credential());
        writer.post_message(realm, root, "after the recovery").await.unwrap();
    }
}
