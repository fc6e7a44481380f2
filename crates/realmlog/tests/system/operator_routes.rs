//! Authentication of the operator routes, the feed, metrics, health and `realmlog doctor`.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use anyhow::ensure;
use realmlog_client::GrantRequest;
use realmlog_protocol::SigningKey;
use realmlog_server::config::NodeConfig;
use realmlog_server::operator::{OperatorClient, derive_metrics_token};
use realmlog_testkit::{
    Faults, FederationOptions, LocalFederation, Node, ReservedPort, retry_until_ok,
};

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
    wait_for_readiness_status(node, 503).await;
    assert_eq!(fetch_path(node, "/health", "").await.0, 200);
    cli.assert_failure(doctor, "node 2 of alpha is unreachable").await;
    cli.assert_failure(doctor, "no leader is known").await;

    node.kill().unwrap();
    cli.assert_failure(doctor, "cannot reach the node").await;
}

async fn wait_for_readiness_status(node: &Node, expected: u16) {
    let check = retry_until_ok(TIMEOUT, || async {
        let (status, body) = fetch_path(node, "/ready", "").await;
        ensure!(status == expected, "{node} answers {status}: {body}");
        Ok(())
    });
    check.await.unwrap();
}

fn append_configuration(node: &Node, table: &str) {
    let path = node.directory().join("node.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap() + table).unwrap();
}

#[tokio::test]
async fn follower_with_a_full_disk_is_not_ready() {
    let federation = start_federation(1, 3).await;
    let organization = federation.organization(0);
    let leader = organization.wait_for_leader().await.unwrap();
    let follower = organization.nodes().iter().find(|node| node.id() != leader.id()).unwrap();
    for (is_full, expected_status) in [(true, 503), (false, 200)] {
        follower.update_faults(|faults| faults.disk.is_full = is_full).await.unwrap();
        wait_for_readiness_status(follower, expected_status).await;
    }
}

#[tokio::test]
async fn leader_below_its_disk_reserve_stays_ready() {
    let federation = start_federation(1, 1).await;
    let node = federation.organization(0).node(0).clone();
    node.stop().await.unwrap();
    append_configuration(&node, &format!("[storage]\nreserved_disk_bytes = {}\n", i64::MAX));
    node.start().unwrap();
    node.wait_until_ready().await.unwrap();
    assert_eq!(node.operator().get_counters().await.unwrap()["disk_is_full"], 1);
}

#[tokio::test]
async fn doctor_and_metrics_report_expiring_grants_until_their_renewal() {
    const HOUR: Duration = Duration::from_secs(3600);
    let federation = start_federation(1, 1).await;
    let (organization, cli) = (federation.organization(0), Cli::new());
    let (node, key) = (organization.node(0), SigningKey::generate());
    let doctor = &format!("doctor --config {}", node.directory().display());
    let get_counts = async || {
        let counters = node.operator().get_counters().await.unwrap();
        ["administrators", "people", "agents"]
            .map(|kind| counters[&format!("grants_expiring_{kind}")])
    };
    let administrator = organization.connect_administrator().await.unwrap();
    let request = GrantRequest::person("alice", key.public_key()).with_lifetime(HOUR);
    let alice = administrator.issue_credential(key, request).await.unwrap();
    let request = GrantRequest::administrator("deputy", SigningKey::generate().public_key());
    let requests = vec![request.with_lifetime(HOUR)];
    administrator.connection().issue_root_grants(organization.root_key(), requests).await.unwrap();
    let bob = organization.enroll_person("bob").await.unwrap();
    for (name, lifetime) in [("expiring", HOUR / 12), ("current", HOUR)] {
        bob.delegate(name, Default::default(), lifetime).await.unwrap();
    }
    let report = cli.run_json(doctor).await.to_string();
    assert!(report.contains("the last grant of a person"), "{report}");
    assert!(report.contains("the last grant of an administrator"), "{report}");
    assert_eq!(get_counts().await, [1, 1, 1]);

    let renewal = GrantRequest::renewal(alice.grant(), SigningKey::generate().public_key());
    administrator.issue_grants(vec![renewal.with_lifetime(HOUR * 24 * 15)]).await.unwrap();
    let report = cli.run_json(doctor).await.to_string();
    assert!(!report.contains("the last grant of a person"), "{report}");
    assert_eq!(get_counts().await, [1, 0, 1]);
}

#[tokio::test]
async fn doctor_and_metrics_report_an_expiring_certificate() {
    const DAY: Duration = Duration::from_secs(24 * 3600);
    let federation = start_federation(1, 1).await;
    let (node, cli) = (federation.organization(0).node(0).clone(), Cli::new());
    let doctor = &format!("doctor --config {}", node.directory().display());
    let write_certificate = |remaining: Duration| {
        let key = rcgen::KeyPair::generate().unwrap();
        let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        let now = std::time::UNIX_EPOCH.elapsed().unwrap();
        parameters.not_after = rcgen::date_time_ymd(1970, 1, 1) + now + remaining;
        let certificate = parameters.self_signed(&key).unwrap();
        fs::write(node.directory().join("tls.key"), key.serialize_pem()).unwrap();
        fs::write(node.directory().join("tls.pem"), certificate.pem()).unwrap();
    };
    let fetch_remaining_days = || async {
        let operator = OperatorClient::from_config(&NodeConfig::load(node.directory())?)?;
        ensure!(operator.get_status().await?.is_ready, "the node is not ready");
        Ok(operator.get_counters().await?["tls_certificate_remaining_seconds"] / DAY.as_secs())
    };
    node.stop().await.unwrap();
    write_certificate(DAY * 7 / 2);
    append_configuration(
        &node,
        "[tls]\ncertificate_file = 'tls.pem'\nprivate_key_file = 'tls.key'\n",
    );
    node.start().unwrap();
    assert_eq!(retry_until_ok(TIMEOUT, fetch_remaining_days).await.unwrap(), 3);
    let report = cli.run_json(doctor).await.to_string();
    assert!(report.contains("tls.certificate_file expires in 3d"), "{report}");

    write_certificate(Duration::ZERO);
    cli.assert_failure(doctor, "tls.certificate_file has expired").await;

    write_certificate(DAY * 61 / 2);
    assert_eq!(fetch_remaining_days().await.unwrap(), 30);
    let report = cli.run_json(doctor).await.to_string();
    assert!(!report.contains("tls.certificate_file"), "{report}");
}

#[tokio::test]
async fn siblings_refuse_and_report_a_running_copy_of_a_node_but_not_its_restart() {
    let federation = start_federation(1, 3).await;
    let (organization, cli) = (federation.organization(0), Cli::new());
    let (sibling, original) = (organization.node(0), organization.node(2));
    let count_duplicates =
        async || sibling.operator().get_counters().await.unwrap()["transport_duplicated_siblings"];
    original.stop().await.unwrap();
    original.copy_disk(&cli.directory().join("data")).unwrap();
    original.start().unwrap();
    original.wait_until_ready().await.unwrap();
    assert_eq!(count_duplicates().await, 0);
    let raft_id = original.get_status().await.unwrap().consensus.raft_id;

    let [peer_port, client_port] = [(); 2].map(|()| ReservedPort::reserve().unwrap());
    let configuration = format!(
        "node_index = 2\npeer_listen_address = '{}'\nclient_listen_address = '{}'\n",
        peer_port.address, client_port.address
    );
    fs::write(cli.directory().join("node.toml"), configuration).unwrap();
    let mut copy_identity = tokio::process::Command::new("cp");
    copy_identity.arg("-Rp").arg(original.directory().join("identity")).arg(cli.directory());
    assert!(copy_identity.status().await.unwrap().success());
    let _copy = cli.build_command("server --config .").stderr(Stdio::null()).spawn().unwrap();
    let detection = retry_until_ok(TIMEOUT, || async {
        ensure!(count_duplicates().await == 1, "no duplicate is reported");
        Ok(())
    });
    detection.await.unwrap();
    let doctor = &format!("doctor --config {}", sibling.directory().display());
    cli.assert_failure(doctor, "two processes run as node 2").await;
    let original_doctor = &format!("doctor --config {}", original.directory().display());
    let notice = retry_until_ok(TIMEOUT, || async {
        let report = String::from_utf8(cli.build_command(original_doctor).output().await?.stdout)?;
        ensure!(report.contains("two processes run as node 2"), "the original reports {report}");
        Ok(())
    });
    notice.await.unwrap();

    // A sibling that starts has no session yet to tell it which process is the original.
    for node in &organization.nodes()[..2] {
        node.restart().unwrap();
        node.wait_until_ready().await.unwrap();
    }
    organization.enroll_person("alice").await.unwrap();
    original.wait_until_ready().await.unwrap();
    let status = sibling.get_status().await.unwrap().consensus;
    let members = status.members.iter().filter(|member| member.node_index == 2);
    assert_eq!(Vec::from_iter(members.map(|member| member.raft_id)), [raft_id]);
}
