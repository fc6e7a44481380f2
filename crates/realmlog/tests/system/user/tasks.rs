//! Queues through the Rust SDK, the commands and MCP.

use futures::future::try_join_all;
use realmlog_client::{Client, ClientError, Operation};
use realmlog_protocol::ExpectedVersion::{Absent, Any};
use realmlog_protocol::{ErrorCode, Permission, Role};
use rmcp::ServiceExt;
use rmcp::transport::TokioChildProcess;
use serde_json::{Value, json};

use super::commands::assert_exit_status;
use super::mcp::call_tool;
use super::{HOUR, Project, get_error_code};

#[tokio::test(flavor = "multi_thread")]
async fn competing_workers_complete_each_task_once_behind_other_records() {
    let project = Project::start(1).await;
    let Project { ref alice, ref bob, realm, tasks, .. } = project;
    for (prefix, count) in [("other", 500), ("job", 120)] {
        let put = |index| Operation::put(tasks, format!("{prefix}/{index}"), "todo", Absent);
        alice.commit_transaction(realm, &Vec::from_iter((0..count).map(put)), None).await.unwrap();
    }
    let first = bob.claim_next(realm, tasks, "job/", HOUR).await.unwrap().unwrap();
    assert_eq!(first.claim.key, "job/0");
    let drain_queue = async |(index, worker): (usize, &Client)| {
        let mut count = 0;
        while let claimed @ [_, ..] =
            &worker.claim_tasks(realm, tasks, "job/", 1 + index % 3, HOUR).await?[..]
        {
            for task in claimed {
                let result = Operation::put(tasks, format!("done/{}", task.claim.key), "", Absent);
                assert!(worker.complete_task(realm, &task.claim, &[result]).await?.is_some());
                count += 1;
            }
        }
        Ok::<_, ClientError>(count)
    };
    let workers = [alice, bob].into_iter().cycle().take(8).enumerate();
    assert_eq!(try_join_all(workers.map(drain_queue)).await.unwrap().iter().sum::<usize>(), 119);
    alice.get_station_head(realm).await.unwrap();
    let remaining = alice.list_records(realm, tasks, "job/").await.unwrap().records;
    let [record] = &remaining[..] else { panic!("{remaining:?}") };
    let persons = [&record.author, &record.holder].map(|it| it.as_ref().unwrap().get_identity());
    assert_eq!(persons, [alice, bob].map(|it| it.credential().identity()));
}

#[tokio::test]
async fn only_a_worker_that_may_claim_gets_proposals() {
    let project = Project::start(1).await;
    let Project { ref alice, ref bob, realm, tasks, private, .. } = project;
    alice.put_record(realm, tasks, "job", "todo", Any).await.unwrap();
    for permission in [Permission::Read, Permission::RecordPut] {
        let agent = project.create_agent(alice, permission.as_str(), &[permission]).await;
        assert_eq!(
            get_error_code(agent.claim_next(realm, tasks, "", HOUR).await),
            ErrorCode::OutOfScope
        );
    }
    let set_role = realmlog_protocol::Action::MemberSetRole {
        member: bob.credential().identity(),
        role: Role::Reader,
    };
    alice.send(realm, tasks, set_role, "").await.unwrap();
    bob.get_station_head(realm).await.unwrap();
    assert_eq!(
        get_error_code(bob.claim_next(realm, tasks, "", HOUR).await),
        ErrorCode::InsufficientRole
    );
    assert_eq!(
        get_error_code(bob.claim_next(realm, private, "", HOUR).await),
        ErrorCode::NotCircleMember
    );
    assert_eq!(
        get_error_code(bob.list_dead_tasks(realm, private, "", 1).await),
        ErrorCode::NotCircleMember
    );
    assert_eq!(
        get_error_code(alice.claim_tasks(realm, tasks, "", 0, HOUR).await),
        ErrorCode::InvalidRequest
    );
    assert!(alice.claim_next(realm, tasks, "", HOUR).await.unwrap().is_some());
}

#[tokio::test]
async fn commands_claim_release_retry_and_complete_a_task() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    let claim_next = "task claim-next shared/tasks --prefix job/ --max-attempts 1 -c bob";
    assert_exit_status(&cli, claim_next, 4, "not_found").await;
    cli.run_json("record put shared/tasks job/1 todo").await;
    let task = cli.run_json(claim_next).await;
    assert_eq!((&task["value"]["text"], &task["is_last_attempt"]), (&json!("todo"), &json!(true)));
    let claim = format!("shared/tasks job/1 {} -c bob", task["claim"].as_str().unwrap());
    cli.run_json(&format!("task extend {claim} --hold 1h")).await;
    assert_exit_status(&cli, "task retry shared/tasks job/1 -c bob", 5, "version_conflict").await;
    cli.run_json(&format!("task release {claim}")).await;
    assert_exit_status(&cli, &format!("task complete {claim}"), 5, "version_conflict").await;
    assert_exit_status(&cli, "task complete shared/tasks job/1 7", 2, "invalid_request").await;
    assert_exit_status(&cli, "explain shared/tasks task.claim --key job/1", 5, "version_conflict")
        .await;
    assert_eq!(cli.run_json("task list-dead shared/tasks").await["records"][0]["key"], "job/1");

    cli.run_json("task retry shared/tasks job/1").await;
    cli.run_json("explain shared/tasks task.claim --key job/1").await;
    let task = cli.run_json(claim_next).await;
    let result = json!([{ "action": "record.put", "key": "result/1", "value": "done" }]);
    std::fs::write(cli.directory().join("t.json"), result.to_string()).unwrap();
    let claim = task["claim"].as_str().unwrap();
    let completion = cli
        .run_json(&format!("task complete shared/tasks job/1 {claim} --file t.json -c bob"))
        .await;
    let records = &cli.run_json("record list shared/tasks").await["records"];
    assert_eq!(
        (records.as_array().unwrap().len(), &records[0]["version"]),
        (1, &completion["operations"][0]["version"])
    );
}

#[tokio::test]
async fn tool_claims_and_completes_a_task() {
    let project = Project::start(1).await;
    let Project { ref alice, realm, tasks, .. } = project;
    let cli = project.create_cli();
    project.add_context(
        &cli,
        "agent",
        &project.create_agent(alice, "worker", Permission::CONTENT).await,
    );
    let service =
        ().serve(TokioChildProcess::new(cli.build_command("mcp -c agent")).unwrap()).await.unwrap();
    let call = async |arguments| call_tool(&service, "task", arguments).await;
    let claim_next = json!({ "action": "claim_next", "prefix": "job/", "max_attempts": 1 });
    assert_eq!(call(claim_next.clone()).await, json!({ "task": null }));
    alice.put_record(realm, tasks, "job/1", vec![b'x'; 100_000], Any).await.unwrap();
    let task = &call(claim_next.clone()).await["task"];
    assert_eq!(task["value"]["truncated"]["total_bytes"], 100_000);
    let name_claim =
        |action, task: &Value| json!({ "action": action, "key": "job/1", "claim": task["claim"] });
    for action in ["extend", "release"] {
        assert_eq!(call(name_claim(action, task)).await, json!({ "key": "job/1" }));
    }
    assert_eq!(call(name_claim("complete", task)).await["error"]["code"], "version_conflict");
    assert_eq!(call(json!({ "action": "list_dead" })).await["records"][0]["key"], "job/1");
    call(json!({ "action": "retry", "key": "job/1" })).await;
    let mut completion = name_claim("complete", &call(claim_next).await["task"]);
    completion["operations"] =
        json!([{ "action": "record.put", "key": "result", "value": "done" }]);
    let version = &call(completion).await["operations"][0]["version"];
    let records = alice.list_records(realm, tasks, "").await.unwrap().records;
    assert_eq!(json!(Vec::from_iter(records.iter().map(|it| it.version))), json!([version]));
}
