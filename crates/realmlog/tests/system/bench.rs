//! `realmlog bench run` on one machine, and split into parts.

use std::fs;
use std::net::TcpListener;

use serde_json::{Value, json};

use crate::support::Cli;

const WORKLOAD: &str = include_str!("bench_workload.toml");
const PORTS_PER_HOST: u16 = 10;

fn assert_passed(report: &Value, expected_operations: &[&str]) {
    let verdict = ["passed", "failed_limits", "skipped_keys", "violation_count"]
        .map(|field| report[field].clone());
    let details =
        ["violations", "node_problems", "failure_counts"].map(|field| report[field].to_string());
    assert_eq!(verdict, [json!(true), json!([]), json!([]), json!(0)], "{details:?}");
    for name in expected_operations {
        let counts = &report["operation_counts"];
        assert!(counts[name].as_u64() > Some(0), "no {name} in {counts}");
    }
}

#[tokio::test]
async fn workload_with_churn_invalid_events_and_faults_passes() {
    let format_fault = |(at_seconds, kind, target, count): (f64, &str, &str, usize)| {
        format!(
            "{{ at_seconds = {at_seconds:?}, duration_seconds = 0.5, kind = {kind:?}, target = {target:?}, count = {count}, event_count = 400 }}"
        )
    };
    let faults = [
        (0.0, "backlog_revocation", "organization_rank:1", 1),
        (0.0, "invalid_relay", "class:largest", 2),
        (0.0, "invalid_station", "all", 2),
        (0.2, "new_signers", "class:largest", 10),
        (0.4, "mass_key_rotation", "all", 10),
        (0.6, "server_join", "class:largest", 1),
        (1.0, "leader_crash", "organization_rank:1", 1),
        (1.5, "node_loss", "organization_rank:3", 1),
        (2.0, "partition", "organization_rank:2", 1),
    ];
    let (cli, faults) = (Cli::new(), format!("faults = [{}]", faults.map(format_fault).join(",")));
    fs::write(cli.directory().join("workload.toml"), WORKLOAD.replace("faults = []", &faults))
        .unwrap();

    let report = cli.run_json("bench run workload.toml --size small --subscriptions 3 --largest-cores 3 --plot latency.svg").await;
    let operations = [
        "agent_revocation",
        "realm_member_remove",
        "invalid.revoked_grant.grant_revoked",
        "new_signers",
        "mass_key_rotation",
        "read_by_outsider",
    ];
    assert_passed(&report, &operations);
    assert!(
        report["join_seconds"].as_f64() > Some(0.0)
            && report["failover_seconds"].as_f64() > Some(0.0)
    );
    assert_eq!(report["subscription_count"], 9);
    assert!(report["subscriber_p50_ms"].as_f64() >= Some(20.0), "the link delay is missing");
    assert!(report["busiest_thread_cores"].as_f64() > Some(0.0));
    assert!(report["steal_cores"].as_f64() >= Some(0.0));
    assert_eq!(
        fs::read_dir(cli.directory()).unwrap().count(),
        2,
        "expected only the workload and the plot"
    );
}

#[tokio::test]
async fn distant_siblings_overlap_their_rounds_through_churn_and_a_failover() {
    let crash = "faults = [{ at_seconds = 1.5, duration_seconds = 0.5, kind = \"leader_crash\", target = \"organization_rank:1\", count = 1, event_count = 0 }]";
    let workload = WORKLOAD
        .replace("local_round_trip_ms = 0", "local_round_trip_ms = 6")
        .replace("events_per_second = 200", "events_per_second = 900")
        .replace("faults = []", crash);
    let cli = Cli::new();
    fs::write(cli.directory().join("workload.toml"), workload).unwrap();
    let report = cli.run_json("bench run workload.toml --size small").await;
    assert_passed(&report, &["agent_revocation", "invalid.revoked_grant.grant_revoked"]);
    assert!(report["counters"]["station_overlapped_cycles"].as_u64() > Some(0));
}

#[tokio::test]
async fn parts_on_a_host_list_merge_into_one_report() {
    let cli = Cli::new();
    // These ports are below the range from which other tests get theirs.
    let is_free = |first: &u16| {
        (*first..first + 4 * PORTS_PER_HOST)
            .all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok())
    };
    let first_port =
        std::iter::repeat_with(|| rand::random_range(4_000..10_000)).find(is_free).unwrap();
    let format_host = |(index, role): (u16, &str)| {
        format!("127.0.0.1:{} {role}\n", first_port + index * PORTS_PER_HOST)
    };
    let hosts: String =
        (0..).zip(["servers", "generator", "servers", ""]).map(format_host).collect();
    fs::write(cli.directory().join("hosts.txt"), hosts).unwrap();
    fs::write(cli.directory().join("workload.toml"), WORKLOAD).unwrap();

    let run_part = async |index: usize| {
        cli.run_json(&format!("bench part workload.toml --hosts hosts.txt --host-index {index} --key-seed 7 --external-faults --subscriptions 2 --output {index}.json")).await
    };
    tokio::join!(run_part(0), run_part(1), run_part(2), run_part(3));
    let report = cli
        .run_json("bench merge workload.toml --subscriptions 2 0.json 1.json 2.json 3.json")
        .await;
    assert_passed(&report, &["realm_creation", "circle_member_change", "read_by_member"]);
    assert_eq!(report["nodes"].as_array().unwrap().len(), 9);
    assert!(report["delivery_p50_ms"].as_f64() >= Some(20.0), "the link delay was not applied");
    cli.assert_failure(
        "bench merge workload.toml --subscriptions 2 0.json 1.json 2.json",
        "result is missing",
    )
    .await;
}

#[tokio::test]
async fn isolation_cases_get_right_results() {
    let command =
        "bench isolation --divisor 100 names removal redaction follower-uploads idle-connections";
    let report = Cli::new().run_json(command).await;
    assert_eq!(report["violation_count"], 0);
    assert_eq!(report["cases"].as_array().unwrap().len(), 5);
}
