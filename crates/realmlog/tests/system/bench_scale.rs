//! The scale benchmarks at small sizes.

use serde_json::Value;

use crate::support::Cli;

const HISTORY: &str = "--events 6000 --members 80 --revocations 500 --rate 100 --cache cache";

/// Runs `bench ARGUMENTS`, which must find no violation and report a positive value in `fields`.
async fn run_benchmark(cli: &Cli, arguments: &str, fields: &[&str]) -> Value {
    let report = cli.run_json(&format!("bench {arguments}")).await;
    assert_eq!(report["violation_count"], 0, "{report}");
    for field in fields {
        assert!(report[field].as_f64() > Some(0.0), "{field} is not positive in {report}");
    }
    report
}

#[tokio::test]
async fn joiner_completes_a_cached_history_although_either_side_is_killed() {
    let cli = Cli::new();
    for side in ["joiner", "source"] {
        let arguments = format!("replay {HISTORY} --cores 1 --control-seconds 1 --kill {side}");
        let fields = ["events_per_second", "join_seconds", "joiner_memory_mib", "live_p99_ratio"];
        run_benchmark(&cli, &arguments, &fields).await;
    }
}

#[tokio::test]
async fn restarted_nodes_serve_a_history_and_other_realms() {
    let arguments = format!("restart {HISTORY} --realms 10 --duration 0");
    let fields = ["member_restart_seconds", "station_restart_seconds"];
    run_benchmark(&Cli::new(), &arguments, &fields).await;
}

#[tokio::test]
async fn servers_get_lost_evidence_although_the_first_source_fails() {
    for source in ["dead", "slow", "lying"] {
        let arguments = format!(
            "evidence --servers 4 --bundles 50 --control-seconds 1 --first-source {source}"
        );
        let fields = [
            "max_fetches_per_node_per_object",
            "source_egress_bytes",
            "all_applied_seconds",
            "live_p99_ratio",
        ];
        let report = run_benchmark(&Cli::new(), &arguments, &fields).await;
        assert_eq!(report["max_builds_per_object"], 1, "{report}");
    }
}

#[tokio::test]
async fn wide_realm_is_delivered_past_failed_relays_without_leaking_bodies() {
    let arguments = "wide --organizations 12 --rate 50 --duration 1";
    run_benchmark(&Cli::new(), arguments, &["station_egress_fraction", "delivery_p99_ms"]).await;
}

#[tokio::test]
async fn idle_node_keeps_its_links_and_realms() {
    let arguments = "idle --peers 2 --realms 8 --duration 1";
    run_benchmark(&Cli::new(), arguments, &["resident_memory_mib"]).await;
}

#[tokio::test]
async fn nodes_archive_under_load_and_serve_a_join_from_the_archive() {
    let arguments =
        "disk --budget 16 --ratio 0.1 --rate 500 --control-seconds 2 --join-events 6000";
    let fields =
        ["live_p99_ratio", "sampled_event_count", "join_rate_ratio", "archived_bytes_per_event"];
    let report = run_benchmark(&Cli::new(), arguments, &fields).await;
    assert!(report["peak_to_budget_ratio"].as_f64() < Some(1.0), "{report}");
}
