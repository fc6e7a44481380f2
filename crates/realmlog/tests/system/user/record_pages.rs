//! Pages of records in key order, against a model of the circle.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use realmlog_client::{Client, RecordListQuery, RecordPage};
use realmlog_protocol::{Action, CircleId, ErrorCode, EventId, ExpectedVersion, Hash, RealmId};
use realmlog_testkit::partition_nodes;

use super::{Project, get_error_code};

/// Returns the key and version of each listed record.
async fn list_pages(
    reader: &Client,
    (realm, circle): (RealmId, CircleId),
    prefix: &str,
    limit: usize,
) -> Vec<(Option<String>, u64)> {
    let mut query = RecordListQuery { prefix: Some(prefix.to_owned()), ..Default::default() };
    let mut records = Vec::new();
    loop {
        let page = reader.collect_records(realm, circle, &query, limit).await.unwrap();
        assert!(page.records.len() == limit || page.next.is_none());
        records.extend(page.records.into_iter().map(|view| (view.key, view.version)));
        query.after = page.next;
        if query.after.is_none() {
            return records;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_listing_equals_the_records_with_its_prefix() {
    let (project, mut rng) = (Project::start(1).await, StdRng::seed_from_u64(1));
    let Project { alice, bob, realm, tasks, private, .. } = &project;
    alice.put_record(*realm, *private, "1", "hidden", ExpectedVersion::Any).await.unwrap();
    let mut model = BTreeMap::new();
    // Small rounds follow the log, and those larger than the circle index it again.
    for (put_count, deletion_count) in [(5, 0), (5_000, 0), (300, 40), (1, 1), (5_000, 40), (0, 40)]
    {
        let keys = Vec::from_iter((0..put_count).map(|_| rng.random_range(0..6_000).to_string()));
        let mut drafts = Vec::new();
        for key in &keys {
            drafts.push(
                alice
                    .create_record_draft(*realm, *tasks, key, "value", ExpectedVersion::Any)
                    .await
                    .unwrap(),
            );
        }
        for (key, result) in keys.into_iter().zip(alice.send_all(*realm, drafts).await.unwrap()) {
            model.insert(key, result.unwrap().get_record_version());
        }
        for key in model.keys().cloned().sample(&mut rng, deletion_count) {
            alice.delete_record(*realm, *tasks, &key, ExpectedVersion::Any).await.unwrap();
            model.remove(&key);
        }
        bob.wait_for_commit(*realm, alice.get_head(*realm).await.unwrap().commit_number)
            .await
            .unwrap();
        for (reader, prefix, limit) in
            [(alice, "", 1_500), (bob, "1", 97), (alice, "59", 7), (bob, "x", 1)]
        {
            let matches = model.iter().filter(|(key, _)| key.starts_with(prefix));
            let expected =
                Vec::from_iter(matches.map(|(key, version)| (Some(key.clone()), *version)));
            assert!(
                list_pages(reader, (*realm, *tasks), prefix, limit).await == expected,
                "{prefix:?}"
            );
        }
    }
}

#[tokio::test]
async fn record_without_a_key_comes_last_until_it_is_written_again() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let put =
        async |key| alice.put_record(*realm, *tasks, key, "", ExpectedVersion::Any).await.unwrap();
    let list_keys = async |prefix| {
        let records = list_pages(alice, (*realm, *tasks), prefix, 1).await;
        Vec::from_iter(records.into_iter().map(|(key, _)| key.unwrap_or("?".to_owned()))).join(" ")
    };
    for key in ["a", "b", "c"] {
        put(key).await;
    }
    assert_eq!(list_keys("").await, "a b c");

    let key = alice.hash_record_key(*realm, *tasks, "a").await.unwrap();
    let action = Action::RecordPut {
        key,
        expected: ExpectedVersion::Any,
        hold_until: None,
        override_hold: false,
    };
    alice.send(*realm, *tasks, action, vec![0xff]).await.unwrap();
    assert_eq!((list_keys("").await, list_keys("c").await), ("b c ?".into(), "c ?".into()));
    put("a").await;
    assert_eq!(list_keys("").await, "a b c");
}

#[tokio::test]
async fn command_continues_after_a_deleted_record_and_takes_no_token_of_another_circle() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, private, .. } = &project;
    let hidden = alice.put_record(*realm, *private, "b", "", ExpectedVersion::Any).await.unwrap();
    for key in ["c", "a", "b"] {
        alice.put_record(*realm, *tasks, key, "", ExpectedVersion::Any).await.unwrap();
    }
    let cli = project.create_cli();
    let list = async |options: &str| -> RecordPage {
        serde_json::from_value(cli.run_json(&format!("record list shared/tasks {options}")).await)
            .unwrap()
    };

    let first = list("--limit 2").await;
    alice.delete_record(*realm, *tasks, "b", ExpectedVersion::Any).await.unwrap();
    let second = list(&format!("--after {}", first.next.unwrap())).await;

    let keys = first.records.iter().chain(&second.records).filter_map(|view| view.key.as_deref());
    assert_eq!((Vec::from_iter(keys), second.next), (vec!["a", "b", "c"], None));
    bob.wait_for_commit(*realm, hidden.commit_number).await.unwrap();
    let query = RecordListQuery { after: Some(hidden.event_id), ..Default::default() };
    let result = bob.collect_records(*realm, *tasks, &query, 1).await;
    assert_eq!(get_error_code(result), ErrorCode::InvalidCursor);
}

#[tokio::test]
async fn lagging_mirror_answers_a_newer_token_with_a_retryable_error() {
    let project = Project::start(1).await;
    let Project { federation, alice, bob, realm, tasks, .. } = &project;
    let put = async |key| alice.put_record(*realm, *tasks, key, "", ExpectedVersion::Any).await;
    bob.wait_for_commit(*realm, put("b").await.unwrap().commit_number).await.unwrap();
    assert_eq!(list_pages(bob, (*realm, *tasks), "", 1).await.len(), 1);
    let [station, member] = [0, 1].map(|index| federation.organization(index));
    partition_nodes(station.nodes(), member.nodes()).await.unwrap();
    let token = put("a").await.unwrap().event_id;
    let read_error_code = async |reader, after: EventId| {
        let path = format!("/v1/realms/{realm}/circles/{tasks}/records?after={after}");
        let response = project.build_request(reader, "GET", &path).send().await.unwrap();
        response.json::<serde_json::Value>().await.unwrap()["code"].take()
    };

    assert_eq!(read_error_code(bob, token).await, "replica_behind");
    assert_eq!(read_error_code(alice, EventId(Hash([7; 32]))).await, "invalid_cursor");

    federation.heal_partitions().await.unwrap();
    let query = RecordListQuery { after: Some(token), ..Default::default() };
    let page = bob.collect_records(*realm, *tasks, &query, 1).await.unwrap();
    assert_eq!(page.records[0].key.as_deref(), Some("b"));
}
