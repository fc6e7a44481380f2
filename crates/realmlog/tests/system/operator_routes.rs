//! Authentication of the operator routes, the feed, metrics, health and `realmlog doctor`.

use std::time::Duration;

use anyhow::ensure;
use realmlog_server::operator::derive_metrics_token;
use realmlog_testkit::{Faults, FederationOptions, LocalFederation, Node, retry_until_ok};

use crate::support::*;

const ALERT_RULES: &str = include_str!("../../../../packaging/prometheus/alerts.yml");

async fn fetch_path(node: &Node, path: &str, token: &str) -> (u16, String) {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let response =
        client.get(format!("{}{path}", node.client_url())).bearer_auth(token).send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

#[tokio::test]
async fn routes_need_their_token_and_faults_need_the_flag() {
    let options = FederationOptions { fault_injection: false, ..FederationOptions::new(BINARY) };
    let federation = LocalFederation::start(options, 1, 1).await.unwrap();
    let organization = federation.organization(0);
    let (node, operator_token) = (organization.node(0), &organization.secrets().operator_token);
    let metrics_token = &derive_metrics_token(operator_token);
    for (path, expected_statuses) in [
        ("/health", [200, 200, 200]),
        ("/ready", [200, 200, 200]),
        ("/metrics", [401, 200, 200]),
        ("/operator/status", [401, 401, 200]),
        ("/operator/heads", [401, 401, 200]),
        ("/operator/directory", [401, 401, 200]),
    ] {
        for (token, expected) in
            ["wrong", metrics_token, operator_token].into_iter().zip(expected_statuses)
        {
            assert_eq!(
                fetch_path(node, path, token).await.0,
                expected,
                "{path} with token {token}"
            );
        }
    }
    let operator = node.operator();
    for result in
        [operator.set_faults(&Faults::default()).await, operator.simulate_power_loss().await]
    {
        assert!(result.unwrap_err().to_string().contains("without --fault-injection"));
    }

    let (_, metrics) = fetch_path(node, "/metrics", metrics_token).await;
    let words =
        ALERT_RULES.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("realmlog_")) {
        assert!(metrics.contains(&format!("\n{name} ")), "an alert uses the unknown metric {name}");
    }
}

#[tokio::test]
async fn feed_gives_the_heads_and_then_each_commit() {
    let federation = start_federation(2, 1).await;
    let alice = federation.organization(0).enroll_person("alice").await.unwrap();
    let bob = federation.organization(1).enroll_person("bob").await.unwrap();
    let realm = create_shared_realm(&alice, &bob).await;
    let mut feed =
        federation.organization(1).node(0).operator().open_feed(Duration::ZERO).await.unwrap();
    for (commit_number, entry_count) in [(1, 0), (2, 1), (3, 1)] {
        let state_digest = alice.get_head(realm).await.unwrap().state_digest;
        let expected =
            realmlog_testkit::FeedRecord { realm, commit_number, entry_count, state_digest };
        assert_eq!(
            tokio::time::timeout(TIMEOUT, feed.read_records()).await.unwrap().unwrap(),
            [expected]
        );
        alice.post_message(realm, realm.get_root_circle(), "hello").await.unwrap();
    }
}

#[tokio::test]
async fn doctor_and_readiness_report_each_fault() {
    let federation = start_federation(1, 3).await;
    let (organization, cli) = (federation.organization(0), Cli::new());
    let node = organization.node(0);
    let doctor = &format!("doctor --config {}", node.directory().display());
    assert_eq!(cli.run_json(doctor).await["failure_count"], 0);

    organization.node(1).update_faults(|faults| faults.clock_offset_ms = 60_000).await.unwrap();
    cli.assert_failure(doctor, "the clock of node 1 of alpha differs").await;

    organization.nodes()[1..].iter().for_each(|sibling| sibling.kill().unwrap());
    let readiness = retry_until_ok(TIMEOUT, || async {
        ensure!(fetch_path(node, "/ready", "").await.0 == 503, "the node is ready");
        Ok(())
    });
    readiness.await.unwrap();
    assert_eq!(fetch_path(node, "/health", "").await.0, 200);
    cli.assert_failure(doctor, "node 2 of alpha is unreachable").await;
    cli.assert_failure(doctor, "no leader is known").await;

    node.kill().unwrap();
    cli.assert_failure(doctor, "cannot reach the node").await;
}
