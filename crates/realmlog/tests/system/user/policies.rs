//! Protected records, reserved keys and maximum holds through the commands and MCP.

use realmlog_client::{BodyStatus, EventQuery};
use realmlog_protocol::{ErrorCode, ExpectedVersion::Any, Permission};
use serde_json::json;

use super::commands::assert_exit_status;
use super::mcp::{call_tool, start_server};
use super::{Project, get_error_code};

#[tokio::test]
async fn commands_reserve_an_approval_and_explain_its_refusals() {
    let project = Project::start(1).await;
    let Project { ref alice, ref bob, realm, tasks, .. } = project;
    let (cli, organization) = (project.create_cli(), bob.credential().organization_id());
    let query = project.create_live_query(Some(tasks)).await;
    cli.run_json(&format!("record reserve shared/tasks vote --writer @{organization} --no-agents"))
        .await;
    let reservation = &cli.run_json("record reserve shared/tasks vote").await["reservation"];
    assert_eq!(reservation["writers"], json!([{ "organization": organization, "person": null }]));
    assert_exit_status(&cli, "record put shared/tasks vote yes", 5, "not_author").await;
    assert_exit_status(&cli, "explain shared/tasks record.put --key vote", 5, "not_author").await;
    assert_exit_status(&cli, "explain shared/tasks record.reserve -c bob", 3, "insufficient_role")
        .await;
    // An agent without `read` learns nothing of the policy.
    let agent = project.create_agent(bob, "agent", &[Permission::RecordPut]).await;
    let error =
        agent.put_record(realm, tasks, "vote", "yes", Any).await.unwrap_err().to_rejection();
    assert_eq!(
        (error.code, &*error.message),
        (ErrorCode::NotAuthor, "the details need `read` in the circle")
    );

    cli.run_json("explain shared/tasks record.protect --key vote -c bob").await;
    let put = cli.run_json("record put shared/tasks vote yes --immutable -c bob").await;
    let record = cli.run_json("record get shared/tasks vote").await;
    assert_eq!(
        (&record["author"]["person"], &record["event_id"], &record["protection"]["is_immutable"]),
        (&json!(bob.credential().identity().person), &put["event_id"], &json!(true))
    );
    assert_exit_status(
        &cli,
        "record delete shared/tasks vote --expect any -c bob",
        5,
        "not_author",
    )
    .await;
    assert_exit_status(&cli, "record reserve shared/tasks vote --remove", 5, "version_conflict")
        .await;

    // A client of 0.3.0 cannot decode the new actions, so only the filter `read` shows them.
    for (action, expected) in [
        (None, &["record.put"][..]),
        (Some(Permission::RecordPut), &["record.put"]),
        (Some(Permission::MemberSetRole), &[]),
        (Some(Permission::Read), &["record.reserve", "record.protect"]),
    ] {
        let page = alice.list_events(realm, &EventQuery { action, ..query }).await.unwrap();
        assert_eq!(Vec::from_iter(page.events.iter().map(|it| it.action.get_name())), expected);
    }
}

#[tokio::test]
async fn erasure_of_an_immutable_value_keeps_its_digest_in_each_organization() {
    let project = Project::start(1).await;
    let Project { ref alice, ref bob, realm, tasks, .. } = project;
    let cli = project.create_cli();
    cli.run_json("record put shared/tasks order draft --any-writer").await;
    assert_eq!(cli.run_json("record erase shared/tasks order").await["erased_count"], 0);
    cli.run_json("record put shared/tasks order final --immutable").await;
    let head = alice.get_head(realm).await.unwrap();
    let before = alice.get_record(realm, tasks, "order").await.unwrap().unwrap();
    bob.wait_for_commit(realm, head.commit_number).await.unwrap();
    assert_eq!(cli.run_json("record erase shared/tasks order").await["erased_count"], 2);
    let erased = cli.run_json("record get shared/tasks order").await;
    assert_eq!(
        (&erased["body_status"], &erased["body_digest"]),
        (&json!("redacted"), &json!(before.body_digest))
    );
    for reader in [alice, bob] {
        reader.get_station_head(realm).await.unwrap();
        let record = reader.get_record(realm, tasks, "order").await.unwrap().unwrap();
        assert_eq!((record.body_status, &record.value), (BodyStatus::Redacted, &None));
        assert_eq!((record.version, record.body_digest), (before.version, before.body_digest));
        assert_eq!(reader.list_records(realm, tasks, "").await.unwrap().records, [record]);
        let result = reader.put_record(realm, tasks, "order", "other", Any).await;
        assert_eq!(get_error_code(result), ErrorCode::NotAuthor);
    }
}

#[tokio::test]
async fn maximum_hold_applies_before_and_after_rules_version_2() {
    let project = Project::start(1).await;
    let cli = project.create_cli();
    let (put, explain) =
        ("record put shared/tasks k v --hold 32d", "explain shared/tasks record.put --hold 32d");
    for rules_version in [1, 2] {
        let settings = project.alice.get_realm(project.realm).await.unwrap().settings;
        assert_eq!(settings.rules_version, rules_version);
        for command in [put, explain] {
            assert_exit_status(&cli, command, 5, "limit_exceeded").await;
        }
        cli.run_json("circle set-max-hold shared 40d").await;
    }
    cli.run_json("circle set-max-hold shared/tasks 33d").await;
    cli.run_json(put).await;
    let circles = project.alice.list_circles(project.realm).await.unwrap().circles;
    let view = circles.iter().find(|view| view.id == project.tasks).unwrap();
    assert_eq!(view.max_hold_ms, Some(33 * 86_400_000));
}

#[tokio::test]
async fn tool_protects_a_record_that_it_creates() {
    let project = Project::start(1).await;
    let Project { ref bob, realm, tasks, .. } = project;
    let (service, _cli) = start_server(&project).await;
    let call = async |name, arguments| call_tool(&service, name, arguments).await;
    let misspelt = json!({ "key": "k", "value": "1", "protection": { "immutable": true } });
    assert_eq!(call("put", misspelt).await["error"]["code"], "invalid_request");
    call("put", json!({ "key": "k", "value": "1", "protection": { "writers": ["alice"] } })).await;
    let record = &call("get", json!({ "key": "k" })).await["record"];
    assert_eq!(record["protection"]["writers"], json!([project.alice.credential().identity()]));
    assert_eq!(
        get_error_code(bob.put_record(realm, tasks, "k", "2", Any).await),
        ErrorCode::NotAuthor
    );
    let reserve = json!([{ "action": "record.reserve", "circle": "tasks", "key": "other" }]);
    let result =
        call("transact", json!({ "circle": null, "realm": "shared", "operations": reserve })).await;
    assert_eq!(result["error"]["code"], "out_of_scope");
}
