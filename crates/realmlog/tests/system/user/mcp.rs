//! `realmlog mcp`, driven by the official MCP client.

use std::process::Stdio;

use realmlog_client::{Client, Content};
use realmlog_protocol::{ExpectedVersion, Permission, Scope};
use rmcp::model::{CallToolRequest, CallToolRequestParams, CancelledNotificationParam};
use rmcp::service::{PeerRequestOptions, RunningService};
use rmcp::transport::TokioChildProcess;
use rmcp::{RoleClient, ServiceExt};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use super::commands::assert_exit_status;
use super::{HOUR, Project};
use crate::support::Cli;

/// Calls a tool on `shared/tasks`, unless `arguments` has another `circle`.
pub async fn call_tool(
    service: &RunningService<RoleClient, ()>,
    name: &'static str,
    arguments: Value,
) -> Value {
    let mut arguments = arguments.as_object().unwrap().clone();
    arguments.entry("circle").or_insert(json!("shared/tasks"));
    let result = service
        .call_tool(CallToolRequestParams::new(name).with_arguments(arguments))
        .await
        .unwrap();
    let value = result.structured_content.unwrap();
    assert!(value.to_string().len() <= 32 << 10, "{name} returned too much");
    assert_eq!(result.is_error, Some(value["error"].is_object() && name != "explain"), "{value}");
    value
}

#[tokio::test]
async fn agent_works_through_every_tool() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let cli = project.create_cli();
    assert_exit_status(&cli, "mcp", 2, "invalid_request").await;
    let agent = project
        .create_agent(
            alice,
            "agent",
            &[Permission::Read, Permission::MessagePost, Permission::RecordPut],
        )
        .await;
    project.add_context(&cli, "agent", &agent);
    let service =
        ().serve(TokioChildProcess::new(cli.build_command("mcp -c agent")).unwrap()).await.unwrap();
    let call = async |name, arguments| call_tool(&service, name, arguments).await;
    let mut names: Vec<_> =
        service.list_all_tools().await.unwrap().into_iter().map(|tool| tool.name).collect();
    names.sort();
    assert_eq!(
        names,
        ["claim", "explain", "get", "list", "post", "put", "read", "task", "transact", "wait"]
    );

    assert_eq!(
        call("list", json!({ "circle": null })).await["circles"][1]["circle"],
        "shared/tasks"
    );
    let cursor = &call("list", json!({})).await["cursor"];
    assert_eq!(
        call("wait", json!({ "timeout_seconds": 0 })).await,
        json!({ "events": [], "stale_reason": null, "cursor": cursor })
    );
    alice.put_record(*realm, *tasks, "task", "open", ExpectedVersion::Absent).await.unwrap();
    assert_eq!(call("wait", json!({ "after": cursor })).await["events"][0]["key"], "task");

    let version = &call("claim", json!({ "key": "task" })).await["version"];
    let conflict =
        call("put", json!({ "key": "task", "value": "done", "expected_version": 0 })).await;
    assert_eq!(conflict["error"]["code"], "version_conflict");
    // The renewed credential is picked up, and it keeps the hold.
    cli.run_json("grant renew agent.json").await;
    alice.revoke_single_grant(agent.credential().grant_id()).await.unwrap();
    call("put", json!({ "key": "task", "value": "done", "expected_version": version })).await;
    assert_eq!(call("get", json!({ "key": "task" })).await["record"]["value"]["text"], "done");
    call("post", json!({ "text": "finished" })).await;
    assert_eq!(
        call("read", json!({ "after": cursor })).await["events"][3]["content"]["text"],
        "finished"
    );

    assert_eq!(
        call("post", json!({ "circle": "shared", "text": "" })).await["error"]["code"],
        "out_of_scope"
    );
    cli.run_json("grant revoke agent").await;
    let explanation = call("explain", json!({ "action": "message.post" })).await;
    assert_eq!(
        (&explanation["rule"], &explanation["failing_link"]["name"]),
        (&json!("V5"), &json!("agent"))
    );
    service.cancel().await.unwrap();
}

pub async fn start_server(project: &Project) -> (RunningService<RoleClient, ()>, Cli) {
    let (alice, cli) = (&project.alice, project.create_cli());
    let credential = alice.delegate("agent", Scope::default(), HOUR).await.unwrap();
    project.add_context(&cli, "agent", &Client::new(alice.connection().clone(), credential));
    (
        ().serve(TokioChildProcess::new(cli.build_command("mcp -c agent")).unwrap()).await.unwrap(),
        cli,
    )
}

#[tokio::test]
async fn record_with_the_empty_key_is_readable() {
    let project = Project::start(1).await;
    let (service, _cli) = start_server(&project).await;
    call_tool(&service, "put", json!({ "key": "", "value": "text" })).await;
    let result = call_tool(&service, "get", json!({ "key": "", "event_id": "" })).await;
    assert_eq!(result["record"]["value"]["text"], "text", "{result}");
}

#[tokio::test]
async fn put_expects_the_version_of_the_servers_conditional_put() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let (service, _cli) = start_server(&project).await;
    call_tool(&service, "put", json!({ "key": "plan", "value": "1", "expected_version": 0 })).await;
    alice.put_record(*realm, *tasks, "plan", "2", ExpectedVersion::Any).await.unwrap();
    let result = call_tool(&service, "put", json!({ "key": "plan", "value": "3" })).await;
    assert_eq!(result["error"]["code"], "version_conflict", "{result}");
}

/// Follows `truncated` to the end of `content`.
async fn read_whole_content(
    service: &RunningService<RoleClient, ()>,
    mut content: Value,
) -> Vec<u8> {
    let mut bytes = Vec::new();
    loop {
        let marker = content.as_object_mut().unwrap().remove("truncated");
        bytes.extend(serde_json::from_value::<Content>(content).unwrap().0);
        let Some(marker) = marker else { return bytes };
        let arguments = json!({ "event_id": marker["event_id"], "offset": marker["offset"] });
        content = call_tool(service, "get", arguments).await["event"]["content"].take();
    }
}

#[tokio::test]
async fn results_are_bounded_and_lead_to_the_rest() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let (service, _cli) = start_server(&project).await;
    let mut contents = vec!["é\u{1}\"😀".repeat(9_000).into_bytes(), [0xff, 1, 2].repeat(30_000)];
    contents.extend((0..150).map(|number| format!("{number:0300}").into_bytes()));
    for (index, content) in contents.iter().enumerate() {
        alice
            .put_record(
                *realm,
                *tasks,
                &format!("{index:03}"),
                content.clone(),
                ExpectedVersion::Any,
            )
            .await
            .unwrap();
    }

    for (tool, items, field, token) in
        [("list", "records", "value", "next"), ("read", "events", "content", "cursor")]
    {
        let (mut arguments, mut read_contents) = (json!({ "limit": 1_000 }), Vec::new());
        loop {
            let result = call_tool(&service, tool, arguments.clone()).await;
            for item in
                result[items].as_array().unwrap().iter().filter(|item| item["key"].is_string())
            {
                read_contents.push(read_whole_content(&service, item[field].clone()).await);
            }
            if result[token].is_null() || result["has_more"] == false {
                break;
            }
            arguments["after"] = result[token].clone();
        }
        assert!(read_contents == contents, "{tool}");
    }
    let cursor = call_tool(&service, "list", json!({})).await["cursor"].take();
    for (tool, arguments, pointer) in [
        ("get", json!({ "key": "000" }), "/record/value"),
        ("claim", json!({ "key": "000" }), "/value"),
        ("wait", json!({ "after": cursor }), "/events/0/content"),
    ] {
        let content = call_tool(&service, tool, arguments).await.pointer(pointer).unwrap().clone();
        assert!(read_whole_content(&service, content).await == contents[0], "{tool}");
    }
    let first = call_tool(&service, "list", json!({ "circle": null, "limit": 2 })).await;
    let second =
        call_tool(&service, "list", json!({ "circle": null, "after": first["next"] })).await;
    assert_eq!([&first, &second].map(|page| page["circles"].as_array().unwrap().len()), [2, 1]);
    assert!(second["next"].is_null());
}

#[tokio::test]
async fn arguments_are_lenient_and_every_error_has_a_code() {
    let project = Project::start(1).await;
    let (service, _cli) = start_server(&project).await;
    let call = async |name, arguments| call_tool(&service, name, arguments).await;

    call(
        "put",
        json!({ "key": 7, "value": { "a": [1] }, "expected_version": "0", "overwrite": null }),
    )
    .await;
    let result =
        call("read", json!({ "limit": 1.0, "newest_first": "True", "after": "", "since": "1h" }))
            .await;
    assert_eq!(result["events"].as_array().unwrap().len(), 1);
    assert_eq!(
        (&result["events"][0]["key"], &result["events"][0]["content"]["text"]),
        (&json!("7"), &json!(r#"{"a":[1]}"#))
    );

    for (tool, arguments, expected_code) in [
        ("put", json!({ "key": "7", "value": "", "expected": 1 }), "invalid_request"),
        ("put", json!({ "key": "7" }), "invalid_request"),
        ("read", json!({ "limit": "many" }), "invalid_request"),
        ("read", json!({ "after": 7.10 }), "invalid_request"),
        ("read", json!({ "after": "x".repeat(100_000) }), "invalid_cursor"),
        ("get", json!({ "key": "7", "offset": 1 }), "invalid_request"),
        ("list", json!({ "circle": "absent" }), "not_found"),
    ] {
        let error = call(tool, arguments).await["error"].take();
        assert_eq!(
            (error["code"].as_str(), error["retryable"].as_bool()),
            (Some(expected_code), Some(false)),
            "{error}"
        );
    }
}

#[tokio::test]
async fn late_result_does_not_overwrite_another_with_the_same_credential() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let cli = project.create_cli();
    let agent =
        project.create_agent(alice, "agent", &[Permission::Read, Permission::RecordPut]).await;
    project.add_context(&cli, "agent", &agent);
    let start_worker = async || {
        ().serve(TokioChildProcess::new(cli.build_command("mcp -c agent")).unwrap()).await.unwrap()
    };
    let workers = [start_worker().await, start_worker().await];
    alice.put_record(*realm, *tasks, "task", "todo", ExpectedVersion::Absent).await.unwrap();
    for (worker_index, tool, mut arguments, expected_code) in [
        (0, "claim", json!({}), None),
        (1, "claim", json!({}), Some("record_held")),
        (1, "claim", json!({ "extend": true }), Some("version_conflict")),
        (1, "put", json!({ "value": "unread" }), Some("invalid_request")),
        (0, "claim", json!({}), Some("record_held")),
        (0, "claim", json!({ "extend": true, "hold_seconds": 0 }), None),
        (1, "claim", json!({}), None),
        (1, "put", json!({ "value": "first result" }), None),
        (0, "get", json!({}), None),
        (0, "put", json!({ "value": "late result" }), Some("version_conflict")),
        (0, "claim", json!({ "extend": true }), Some("version_conflict")),
        (0, "put", json!({ "value": "late result" }), Some("version_conflict")),
        (0, "put", json!({ "value": "correction", "overwrite": true }), None),
        (1, "put", json!({ "value": "unaware" }), Some("version_conflict")),
        (1, "get", json!({}), None),
        (1, "put", json!({ "value": "aware" }), None),
    ] {
        arguments["key"] = "task".into();
        let result = call_tool(&workers[worker_index], tool, arguments.clone()).await;
        assert_eq!(result["error"]["code"].as_str(), expected_code, "{tool} {arguments}: {result}");
    }
}

#[tokio::test]
async fn result_of_a_cancelled_call_does_not_count_as_read() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let (service, _cli) = start_server(&project).await;
    for (key, is_answered_first) in [("pending", false), ("answered", true)] {
        alice.put_record(*realm, *tasks, key, "old", ExpectedVersion::Any).await.unwrap();
        let cursor = &call_tool(&service, "list", json!({})).await["cursor"];
        let arguments = json!({ "circle": "shared/tasks", "after": cursor });
        let wait = CallToolRequestParams::new("wait")
            .with_arguments(arguments.as_object().unwrap().clone());
        let options = PeerRequestOptions::no_options();
        let handle = service
            .send_cancellable_request(CallToolRequest::new(wait).into(), options)
            .await
            .unwrap();
        let cancellation = CancelledNotificationParam::new(Some(handle.id.clone()), None);
        let write = alice.put_record(*realm, *tasks, key, "new", ExpectedVersion::Any);
        if is_answered_first {
            write.await.unwrap();
            handle.await_response().await.unwrap();
            service.notify_cancelled(cancellation).await.unwrap();
        } else {
            service.notify_cancelled(cancellation).await.unwrap();
            write.await.unwrap();
        }
        // A later call lets a `wait` that is still running receive the event.
        call_tool(&service, "post", json!({ "text": "next" })).await;
        let put = json!({ "key": key, "value": "outdated" });
        let result = call_tool(&service, "put", put.clone()).await;
        assert_eq!(result["error"]["code"], "version_conflict", "{key}");
        call_tool(&service, "get", json!({ "key": key })).await;
        assert!(call_tool(&service, "put", put).await["version"].is_u64());
    }
}

#[tokio::test]
async fn mcp_keeps_json_text_and_answers_every_request() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let cli = project.create_cli();
    let agent =
        project.create_agent(alice, "agent", &[Permission::Read, Permission::RecordPut]).await;
    project.add_context(&cli, "agent", &agent);
    let mut command = cli.build_command("mcp -c agent");
    let mut server = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut input = server.stdin.take().unwrap();
    let mut output = BufReader::new(server.stdout.take().unwrap()).lines();
    let mut send_request = async |method: &str, parameters: &str| -> Value {
        let line =
            format!(r#"{{"jsonrpc":"2.0","id":7,"method":"{method}","params":{parameters}}}"#);
        input.write_all((line + "\n").as_bytes()).await.unwrap();
        let response = tokio::time::timeout(HOUR / 60, output.next_line()).await.unwrap();
        serde_json::from_str(&response.unwrap().unwrap()).unwrap()
    };
    let client_info = json!({ "name": "test", "version": "1" });
    let parameters =
        json!({ "protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client_info });
    send_request("initialize", &parameters.to_string()).await;
    let format_put = |value: &str| {
        let arguments = r#""circle":"shared/tasks","key":1.10,"overwrite":true"#;
        format!(r#"{{"name":"put","arguments":{{{arguments},"value":{value}}}}}"#)
    };

    let nested = "[".repeat(200) + &"]".repeat(200);
    for (value, expected) in [
        ("123456789012345678901234", "123456789012345678901234"),
        (r#"{"b": [0.10, 1e999], "a": "\\\" x\\"}"#, r#"{"b":[0.10,1e999],"a":"\\\" x\\"}"#),
        (r#"{"json_text": "1"}"#, r#"{"json_text":"1"}"#),
        (&nested, &nested),
    ] {
        let response = send_request("tools/call", &format_put(value)).await;
        assert_eq!(response["result"]["isError"], false, "{response}");
        let record = agent.get_record(*realm, *tasks, "1.10").await.unwrap().unwrap();
        assert_eq!(record.value.unwrap().as_text(), Some(expected));
    }
    let response = send_request("tools/call", &format_put(r#""\ud83d""#)).await;
    assert_eq!(response["result"]["structuredContent"]["error"]["code"], "invalid_request");
    let response = send_request("tools/call", r#"{"name":"\ud83d"}"#).await;
    assert!(response["id"] == 7 && response["error"].is_object(), "{response}");
}
