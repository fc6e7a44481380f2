//! Transactions and idempotency keys through the Rust SDK, HTTP, the commands and MCP.

use futures::future::join_all;
use realmlog_client::{
    Client, ClientError, Content, Draft, EventOrder, EventQuery, EventView, Operation,
    RecordListQuery, Transaction, TransactionRequest,
};
use realmlog_protocol::ExpectedVersion::{Absent, Any, Exact};
use realmlog_protocol::limits::MAX_TRANSACTION_OPERATIONS;
use realmlog_protocol::{Action, ErrorCode, Hash, Idempotency, Scope, Submission};
use serde_json::{Value, json};

use super::commands::assert_exit_status;
use super::http::build_submit_request;
use super::mcp::{call_tool, start_server};
use super::{HOUR, Project, get_error_code, get_text};
use crate::partners::Partners;
use crate::transfer::transfer_realm;

fn get_refusal<T: std::fmt::Debug>(result: Result<T, ClientError>) -> (usize, ErrorCode) {
    match result {
        Err(ClientError::RefusedOperation { operation_index, reason }) => {
            (operation_index, reason.code)
        }
        result => panic!("{result:?}"),
    }
}

fn list_texts(events: &[EventView]) -> Vec<&str> {
    events.iter().map(get_text).collect()
}

#[tokio::test]
async fn refused_operation_is_named_and_nothing_commits() {
    let project = Project::start(1).await;
    let Project { ref alice, ref bob, realm, tasks, private, .. } = project;
    let version = alice.put_record(realm, tasks, "a", "1", Any).await.unwrap().get_record_version();
    let query = project.create_live_query(None).await;
    for (last, expected) in [
        (Operation::check(tasks, "a", Exact(version)), ErrorCode::VersionConflict),
        (Operation::delete(tasks, "missing", Any), ErrorCode::UnknownRecord),
        (Operation::post(private, "intrusion"), ErrorCode::NotCircleMember),
    ] {
        let operations =
            [Operation::put(tasks, "a", "2", Exact(version)), Operation::post(tasks, "paid"), last];
        assert_eq!(
            get_refusal(bob.commit_transaction(realm, &operations, Some("key")).await),
            (2, expected)
        );
    }
    assert!(alice.list_events(realm, &query).await.unwrap().events.is_empty());

    // A refusal leaves the key free.
    let operations =
        [Operation::check(tasks, "b", Absent), Operation::put(tasks, "a", "2", Exact(version))];
    let committed = bob.commit_transaction(realm, &operations, Some("key")).await.unwrap();
    let record = bob.get_record(realm, tasks, "a").await.unwrap().unwrap();
    assert_eq!(record.version, committed.operations[1].get_record_version());
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_transaction_crosses_organizations_and_stays_in_one_page() {
    let project = Project::start(3).await;
    let Project { ref bob, realm, tasks, .. } = project;
    let query = EventQuery { limit: Some(7), ..project.create_live_query(Some(tasks)).await };
    let create_put =
        |index: usize| Operation::put(tasks, index.to_string(), vec![b'x'; 4_100], Absent);
    let mut operations = Vec::from_iter((0..=MAX_TRANSACTION_OPERATIONS).map(create_put));
    assert_eq!(
        get_error_code(bob.commit_transaction(realm, &operations, None).await),
        ErrorCode::InvalidRequest
    );
    operations.pop();
    let first = bob.commit_transaction(realm, &operations, Some("key")).await.unwrap();
    let second = bob.commit_transaction(realm, &operations, Some("key")).await.unwrap();
    assert_eq!((second.id, second.operations.len(), second.is_repeated), (first.id, 1_000, true));
    for order in [EventOrder::Oldest, EventOrder::Newest] {
        let page = bob.list_events(realm, &EventQuery { order, ..query }).await.unwrap();
        assert_eq!(page.events.len(), MAX_TRANSACTION_OPERATIONS);
    }
}

#[tokio::test]
async fn subscriber_learns_which_readable_operation_is_the_last() {
    let project = Project::start(1).await;
    let Project { ref alice, ref bob, realm, tasks, private, .. } = project;
    let query = project.create_live_query(None).await;
    // The first subscriber at each node fills the cache of messages that the second one copies.
    for reader in [bob, bob, alice, alice] {
        let query = EventQuery {
            after: Some(reader.get_station_head(realm).await.unwrap().get_cursor()),
            ..query
        };
        let mut subscription = reader.subscribe(realm, query);
        let operations = [
            Operation::post(tasks, "first"),
            Operation::check(tasks, "a", Absent),
            Operation::post(tasks, "second"),
            Operation::post(private, "hidden"),
        ];
        alice.commit_transaction(realm, &operations, None).await.unwrap();
        let is_alice = reader.credential().identity() == alice.credential().identity();
        let mut events = vec![subscription.next_event().await.unwrap()];
        while events.last().unwrap().has_more_operations() {
            events.push(subscription.next_event().await.unwrap());
        }
        assert_eq!(list_texts(&events), ["first", "second", "hidden"][..2 + usize::from(is_alice)]);
    }
    let query = EventQuery { circle: Some(tasks), ..query };
    let mut subscription = alice.subscribe(realm, query);
    for expected in [true, false].repeat(4) {
        assert_eq!(subscription.next_event().await.unwrap().has_more_operations(), expected);
    }
}

fn parse_balance(value: Option<Content>) -> i64 {
    value.unwrap().as_text().unwrap().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_of_several_pages_keeps_the_total_during_transfers() {
    let Project { federation: _federation, alice, bob, realm, tasks, .. } = Project::start(1).await;
    for thousand in 0..3 {
        let create_put =
            |index| Operation::put(tasks, format!("{thousand}{index:03}"), "0", Absent);
        alice
            .commit_transaction(realm, &Vec::from_iter((0..1_000).map(create_put)), None)
            .await
            .unwrap();
    }
    let transfer = async |transaction: &mut Transaction| {
        for (key, amount) in [("0000", -1), ("2999", 1)] {
            let balance = parse_balance(transaction.get_record(tasks, key).await?.map(Content));
            transaction.put_record(tasks, key, (balance + amount).to_string());
        }
        Ok::<_, ClientError>(())
    };
    let run_transfers = async |client: &Client| {
        client.get_station_head(realm).await.unwrap();
        for _ in 0..40 {
            client.run_transaction(realm, None, transfer).await.unwrap();
        }
    };
    let check_listings = async |client: &Client| loop {
        let page =
            client.collect_records(realm, tasks, &RecordListQuery::default(), usize::MAX).await;
        let balances =
            Vec::from_iter(page.unwrap().records.into_iter().map(|it| parse_balance(it.value)));
        assert_eq!(balances.iter().sum::<i64>(), 0);
        if balances.last() == Some(&80) {
            break;
        }
    };
    tokio::join!(
        run_transfers(&alice),
        run_transfers(&bob),
        check_listings(&alice),
        check_listings(&bob)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn key_survives_concurrency_a_renewal_a_restart_and_a_transfer() {
    let partners = Partners::start(1).await;
    let (realm, circle, owner) =
        (partners.realm, partners.realm.get_root_circle(), &partners.persons[0]);
    let person = &partners.persons[1];
    let credential = person.delegate("agent", Scope::default(), HOUR).await.unwrap();
    let create_agent = |credential| Client::new(person.connection().clone(), credential);
    let post = async |client: Client| {
        client.post_message_once(realm, circle, "paid", "invoice").await.unwrap().event_id
    };
    let ids = join_all((0..8).map(|_| post(create_agent(credential.clone())))).await;
    assert_eq!(ids, [ids[0]; 8]);
    assert_ne!(post(person.clone()).await, ids[0], "each actor has its own keys");

    let renewed = person.renew_credential(&credential).await.unwrap();
    assert_eq!(post(create_agent(renewed.clone())).await, ids[0]);
    for node in partners.federation.list_local_nodes() {
        node.restart().unwrap();
        node.wait_until_ready().await.unwrap();
    }
    assert_eq!(post(create_agent(renewed.clone())).await, ids[0]);
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    transfer_realm(&partners, 1).await;
    let agent = create_agent(renewed);
    assert_eq!(post(agent.clone()).await, ids[0]);
    let result = agent.post_message_once(realm, circle, "paid twice", "invoice").await;
    assert_eq!(get_error_code(result), ErrorCode::IdempotencyConflict);
}

#[tokio::test]
async fn http_route_commits_only_a_whole_transaction_and_only_once() {
    let project = Project::start(1).await;
    let Project { ref bob, realm, tasks, .. } = project;
    let basis = bob.get_head(realm).await.unwrap().get_basis();
    let sign = || {
        let drafts = ["one", "two"].map(|text| Draft::new(tasks, Action::MessagePost, text));
        let idempotency = Idempotency { key: Hash::ZERO, fingerprint: Hash::ZERO };
        bob.credential().sign_transaction(realm, basis, drafts, Some(idempotency))
    };
    let submit = async |submissions: &[Submission]| -> Value {
        let body = TransactionRequest {
            operations: submissions.iter().cloned().map(build_submit_request).collect(),
        };
        let request = project.build_request(bob, "POST", "/v1/transactions").json(&body);
        request.send().await.unwrap().json().await.unwrap()
    };
    let (first, second) = (sign(), sign());
    for part in [&first[..1], &first[1..], &[first[0].clone(), second[1].clone()]] {
        let response = submit(part).await;
        assert_eq!(response["code"], "invalid_request", "{response}");
    }
    let mut expected = submit(&first).await;
    assert_eq!(
        (&expected["status"], &expected["is_repeated"]),
        (&json!("committed"), &json!(false))
    );
    assert_eq!(submit(&first).await, expected);
    expected["is_repeated"] = true.into();
    assert_eq!(submit(&second).await, expected);
}

#[tokio::test]
async fn command_commits_a_file_once_and_names_the_failed_operation() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    let save = |operations: Value| {
        std::fs::write(cli.directory().join("t.json"), operations.to_string()).unwrap()
    };
    let version = &cli.run_json("record put shared/tasks a 100").await["version"];
    save(json!([
        { "action": "message.post", "text": "paid" },
        { "action": "record.put", "circle": "tasks", "key": "a", "value": "90", "expect": version },
        { "action": "record.check", "circle": "tasks", "key": "frozen", "expect": "absent" },
        { "action": "record.put", "circle": "private", "key": "b", "value": { "base64": "MTA=" } },
    ]));
    let command = "transaction shared --file t.json";
    let mut first = cli.run_json(&format!("{command} --idempotency-key pay")).await;
    let record = cli.run_json("record get shared/private b").await;
    assert_eq!(
        (&record["value"]["text"], &record["version"]),
        (&json!("10"), &first["operations"][3]["version"])
    );
    // The read makes the omitted `expect` unknown, which must not fail the repetition.
    first["is_repeated"] = true.into();
    assert_eq!(cli.run_json(&format!("{command} --idempotency-key pay")).await, first);

    save(json!([{ "action": "message.post", "text": "paid" },
        { "action": "record.delete", "circle": "tasks", "key": "a", "expect": version }]));
    let output = cli.build_command(&format!("{command} --json")).output().await.unwrap();
    let error = &serde_json::from_slice::<Value>(&output.stderr).unwrap()["error"];
    assert_eq!((output.status.code(), &error["operation_index"]), (Some(5), &json!(1)), "{error}");
    assert_exit_status(
        &cli,
        &format!("{command} --idempotency-key pay"),
        5,
        "idempotency_conflict",
    )
    .await;
    assert_exit_status(
        &cli,
        "explain shared message.post --idempotency-key pay",
        5,
        "duplicate_transaction",
    )
    .await;
    cli.run_json("explain shared/tasks record.check --key a --idempotency-key new").await;
    for operations in [
        json!([]),
        json!({}),
        json!([{ "action": "record.check", "key": "unread" }]),
        json!([{ "action": "record.put", "key": "a", "value": "1", "expected": 7 }]),
        json!([{ "action": "message.post", "text": "paid", "expect": 7 }]),
    ] {
        save(operations);
        assert_exit_status(&cli, command, 2, "invalid_request").await;
    }
    let first = cli.run_json("post shared hello --idempotency-key greeting").await;
    let second = cli.run_json("post shared hello --idempotency-key greeting").await;
    assert_eq!((&second["event_id"], &second["is_repeated"]), (&first["event_id"], &json!(true)));
}

#[tokio::test]
async fn tool_expects_the_versions_that_the_agent_has_read() {
    let project = Project::start(1).await;
    let Project { ref alice, realm, tasks, .. } = project;
    let (service, _cli) = start_server(&project).await;
    let call = async |name, arguments| call_tool(&service, name, arguments).await;
    call("get", json!({ "key": "b" })).await;
    alice.put_record(realm, tasks, "b", "other", Any).await.unwrap();
    for is_repeated in [false, true] {
        let result = call("post", json!({ "text": "once", "idempotency_key": "post" })).await;
        assert_eq!(result["is_repeated"], is_repeated);
    }
    let put = |key| json!({ "action": "record.put", "circle": "tasks", "key": key, "value": "1" });
    let operations = json!([put("a"), put("b"), put("b")]);
    let arguments = json!({ "circle": null, "realm": "shared", "operations": operations, "idempotency_key": "k" });
    let error = &call("transact", arguments.clone()).await["error"];
    assert_eq!(
        (&error["code"], &error["operation_index"]),
        (&json!("version_conflict"), &json!(1))
    );
    call("get", json!({ "key": "b" })).await;
    let cursor = &call("list", json!({ "prefix": "z" })).await["cursor"];
    for is_repeated in [false, true] {
        assert_eq!(call("transact", arguments.clone()).await["is_repeated"], is_repeated);
    }
    for (name, arguments) in
        [("wait", json!({ "after": cursor })), ("read", json!({ "after": cursor, "limit": 1 }))]
    {
        assert_eq!(call(name, arguments).await["events"].as_array().unwrap().len(), 3);
    }

    // `call_tool` asserts the size of each result.
    let operations = Vec::from_iter((0..300).map(|_| put("a")));
    let arguments = json!({ "circle": null, "realm": "shared", "operations": operations });
    assert_eq!(
        call("transact", arguments).await["omitted_operation_count"]
            .as_u64()
            .map(|count| count > 0),
        Some(true)
    );
    let page = call("read", json!({ "after": cursor })).await;
    assert_eq!((page["events"].as_array().unwrap().len(), &page["has_more"]), (3, &json!(true)));
    let page = call("read", json!({ "after": page["cursor"] })).await;
    assert_eq!(page["events"].as_array().unwrap().last().unwrap()["transaction"]["has_more"], true);
}
