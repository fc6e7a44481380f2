//! `realmlog check faults`: fixed schedules and seeds, judged by the history checker.

use std::fs;

use serde_json::Value;

use crate::support::Cli;

const LIGHT_LOAD: &str = "--write-rate 20";

/// Runs the check, which fails on any violation, and returns its report.
async fn run_check(cli: &Cli, arguments: &str) -> Value {
    let report = cli.run_json(&format!("check faults {LIGHT_LOAD} {arguments}")).await;
    assert_eq!(report["violation_count"], 0);
    for name in ["receipts", "applied_commits", "page_events", "committed_message.edit"] {
        assert!(report["observations"][name].as_u64() > Some(0), "no {name} in {report}");
    }
    report
}

/// Runs episodes with one fault of `kind` each, for one second.
async fn run_scenario(kind: &str, seed: u64) {
    let arguments = format!("--kinds {kind} --seed {seed} --duration 1 --hold 0");
    let report = run_check(&Cli::new(), &arguments).await;
    assert!(report["faults"][kind].as_u64() > Some(0), "{report}");
}

#[tokio::test]
async fn empty_voter_and_lagging_node_commit_nothing() {
    run_scenario("empty_voter", 2).await;
}

#[tokio::test]
async fn stale_voter_and_lagging_node_commit_nothing() {
    run_scenario("stale_voter", 3).await;
    run_scenario("stale_voter_copied_during_partition", 4).await;
}

#[tokio::test]
async fn commits_resume_when_one_node_of_a_killed_majority_restarts() {
    run_scenario("majority_restart", 2).await;
}

#[tokio::test]
async fn receipts_survive_a_power_loss_of_the_whole_station() {
    run_scenario("station_power_loss", 2).await;
}

#[tokio::test]
async fn leader_that_was_paused_during_a_revocation_serves_and_commits_nothing_under_it() {
    run_scenario("stale_leader", 2).await;
}

#[tokio::test]
async fn key_revoked_during_a_partition_commits_through_no_node() {
    run_scenario("partitioned_revocation", 2).await;
}

#[tokio::test]
async fn retry_of_a_revoked_signer_gets_the_receipt_that_was_lost() {
    run_scenario("lost_reply", 2).await;
}

#[tokio::test]
async fn restored_station_keeps_a_revocation_that_only_idle_peers_received() {
    run_scenario("station_restore", 2).await;
}

#[tokio::test]
async fn organization_that_restarts_in_isolation_serves_no_older_state() {
    run_scenario("isolated_restart", 2).await;
}

#[tokio::test]
async fn nodes_that_drop_history_serve_the_same_logs() {
    run_scenario("short_disk", 2).await;
}

#[tokio::test]
async fn overlapping_procedures_keep_every_promise() {
    let kinds = "realm_transfer,root_key_rotation,station_resize,node_replacement,kill_leader";
    let arguments = format!("--kinds {kinds} --seed 8 --duration 1 --max-overlap 12");
    let report = run_check(&Cli::new(), &arguments).await;
    assert!(report["faults"].as_object().unwrap().len() > 2, "{report}");
}

#[tokio::test]
async fn random_schedule_on_three_node_stations_keeps_every_promise() {
    run_check(&Cli::new(), "--seed 2 --duration 10").await;
}

#[tokio::test]
async fn random_schedule_with_a_five_node_station_keeps_every_promise() {
    run_check(&Cli::new(), "--seed 3 --duration 10").await;
}

#[tokio::test]
async fn saved_history_gives_the_same_report_and_fails_once_altered() {
    let cli = Cli::new();
    let report = run_check(&cli, "--seed 6 --duration 5 --output-directory run").await;
    assert_eq!(cli.run_json("check history run/history.jsonl").await, report);

    let history = fs::read_to_string(cli.directory().join("run/history.jsonl")).unwrap();
    let altered = history.replacen(r#""is_valid":true"#, r#""is_valid":false"#, 1);
    fs::write(cli.directory().join("altered.jsonl"), altered).unwrap();
    cli.assert_failure("check history altered.jsonl", "P1 invalid_receipt").await;
    cli.assert_failure("check faults --output-directory run", "is not empty").await;
}
