//! `realmlog mcp`, driven by the official MCP client.

use realmlog_protocol::{ExpectedVersion, Permission};
use rmcp::model::CallToolRequestParams;
use rmcp::service::RunningService;
use rmcp::transport::TokioChildProcess;
use rmcp::{RoleClient, ServiceExt};
use serde_json::{Value, json};

use super::Project;
use super::commands::assert_exit_status;

/// Calls a tool on `shared/tasks`, unless `arguments` has another `circle`.
async fn call_tool(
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
    assert_eq!(names, ["claim", "explain", "get", "list", "post", "put", "read", "wait"]);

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
