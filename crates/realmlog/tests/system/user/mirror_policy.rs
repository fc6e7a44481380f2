//! What clients see of a realm that their organization has stopped mirroring.

use std::fs;

use realmlog_protocol::{Action, ErrorCode};
use tokio::time::timeout;

use super::commands::assert_exit_status;
use super::{Project, get_error_code};
use crate::support::TIMEOUT;

#[tokio::test]
async fn quota_closes_streams_and_refuses_reads_and_writes_until_it_is_lifted() {
    let project = Project::start(1).await;
    let (Project { alice, bob, realm, tasks, .. }, cli) = (&project, project.create_cli());
    let node = project.federation.organization(1).node(0).clone();
    let config_path = node.directory().join("node.toml");
    let original_config = fs::read_to_string(&config_path).unwrap();
    let restart_with_policy = async |policy: &str| {
        node.stop().await.unwrap();
        fs::write(&config_path, format!("{original_config}\n[federation.mirror_policy]\n{policy}"))
            .unwrap();
        node.start().unwrap();
        node.wait_until_ready().await.unwrap();
    };
    restart_with_policy("max_bytes_per_station = 100_000").await;
    let mut subscription = bob.subscribe(*realm, project.create_live_query(None).await);
    subscription.next_item().await.unwrap();

    alice.post_message(*realm, *tasks, "x".repeat(100_000)).await.unwrap();

    let error = loop {
        if let Err(error) = timeout(TIMEOUT, subscription.next_event()).await.unwrap() {
            break error;
        }
    };
    assert!(error.to_string().contains("max_bytes_per_station"), "{error}");
    // This client has a basis, so its write reaches admission.
    assert_eq!(
        get_error_code(bob.post_message(*realm, *tasks, "text").await),
        ErrorCode::Forbidden
    );
    for command in ["events shared", "record list shared/tasks", "tail shared", "post shared text"]
    {
        assert_exit_status(&cli, &format!("{command} -c bob"), 3, "forbidden").await;
    }
    let explanation = bob.explain(*realm, *tasks, Some(Action::MessagePost)).await.unwrap();
    assert!(explanation.remedy.unwrap().contains("mirror policy"));
    assert_eq!(cli.run_json("realm show shared -c bob").await["stop_reason"]["code"], "forbidden");
    cli.run_json("realm create successor --predecessor shared -c bob").await;

    restart_with_policy("").await;
    let post = bob.post_message(*realm, *tasks, "text").await.unwrap();
    bob.wait_for_commit(*realm, post.commit_number).await.unwrap();
}
