//! The commands for a rotated root, a lost station key and changed addresses.

use std::fs;

use anyhow::ensure;
use realmlog_protocol::Scope;
use realmlog_server::identity::DirectoryFile;
use realmlog_testkit::{ReservedPort, retry_until_ok};

use super::Deployment;
use crate::support::*;

async fn start_two_organizations() -> Deployment {
    let mut deployment = Deployment::create().await;
    deployment.add_organization("alpha").await;
    deployment.add_organization("beta").await;
    deployment
}

#[tokio::test]
async fn root_key_replaces_a_station_key_that_every_node_has_lost() {
    let mut deployment = start_two_organizations().await;
    let (alice, bob) =
        (deployment.enroll_person("alpha").await, deployment.enroll_person("beta").await);
    let realm = create_shared_realm(&alice, &bob).await;
    let agent = alice.delegate("agent", Scope::ANY, TIMEOUT * 10).await.unwrap();
    alice.revoke_grant(agent.grant_id()).await.unwrap();
    let get_revocation_hash = async |deployment: &Deployment| {
        let status: realmlog_testkit::StationStatus =
            deployment.connect_operator("alpha-0").get("/operator/station/status").await.unwrap();
        status.checkpoint.revocation_hash
    };
    let revocation_hash = get_revocation_hash(&deployment).await;
    let mut backup = deployment.cli.build_command("station backup station.backup --config alpha-0");
    assert!(String::from_utf8(backup.output().await.unwrap().stdout).unwrap().contains("no keys"));
    deployment.kill_server("alpha-0").await;
    let cli = &deployment.cli;
    fs::remove_file(cli.directory().join("alpha-0/identity/station.json")).unwrap();
    cli.assert_failure("server --config alpha-0", "station request-key").await;

    cli.run_json("station request-key --output request.json --config alpha-0").await;
    let certify = "station certify request.json --output key.json --root-key";
    cli.assert_failure(&format!("{certify} consortium.key"), "belongs to no organization").await;
    cli.run_json(&format!("{certify} alpha/root.key")).await;
    cli.run_json("station install-key key.json --local --config alpha-0").await;
    deployment.start_server("alpha-0").await;

    for person in [&alice, &bob] {
        person.post_message(realm, realm.get_root_circle(), "text").await.unwrap();
    }
    assert_eq!(get_revocation_hash(&deployment).await, revocation_hash);
}

#[tokio::test]
async fn organizations_that_move_together_reconnect_through_the_directory_file() {
    let mut deployment = start_two_organizations().await;
    let (alice, bob) =
        (deployment.enroll_person("alpha").await, deployment.enroll_person("beta").await);
    let realm = create_shared_realm(&alice, &bob).await;
    for node in ["alpha-0", "beta-0"] {
        deployment.kill_server(node).await;
    }

    for node in ["alpha-0", "beta-0"] {
        let (config, port) = (deployment.load_config(node), ReservedPort::reserve().unwrap());
        let (old, new) = (config.peer_listen_address.to_string(), port.address.to_string());
        deployment.ports.push(port);
        let path = deployment.cli.directory().join(node).join("node.toml");
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(&old, &new)).unwrap();
        deployment.start_server(node).await;
        let url = format!("http://{}", config.client_listen_address);
        for command in [
            &format!("node set-address 0 --peer-address {new} --client-url {url}"),
            "consortium update consortium.json",
        ] {
            deployment.cli.run_json(&format!("{command} --config {node}")).await;
        }
    }

    bob.post_message(realm, realm.get_root_circle(), "text").await.unwrap();
}

#[tokio::test]
async fn operator_reaches_a_node_whose_certificate_and_published_url_do_not_match() {
    let mut deployment = Deployment::create().await;
    deployment.initialize_organization("alpha").await;
    let directory = deployment.cli.directory().join("alpha-0");
    let config = fs::read_to_string(directory.join("node.toml")).unwrap();
    let table = "[tls]\ncertificate_file = 'tls.pem'\nprivate_key_file = 'tls.key'\n";
    fs::write(directory.join("node.toml"), config + table).unwrap();
    let write_certificate = || {
        let certified = rcgen::generate_simple_self_signed(["proxy.example".to_owned()]).unwrap();
        fs::write(directory.join("tls.key"), certified.signing_key.serialize_pem()).unwrap();
        fs::write(directory.join("tls.pem"), certified.cert.pem()).unwrap();
    };
    write_certificate();
    deployment.start_server("alpha-0").await;
    let earlier_operator = deployment.connect_operator("alpha-0");

    write_certificate();

    deployment.cli.run_json("node status --config alpha-0").await;
    let error = format!("{:#}", earlier_operator.get_status().await.unwrap_err());
    assert!(error.contains("not the one in tls.certificate_file"), "{error}");
}

#[tokio::test]
async fn confirmed_root_spreads_survives_a_restart_and_is_not_replaced_by_accident() {
    let mut deployment = start_two_organizations().await;
    let cli = &deployment.cli;
    cli.run_json("station request-key --output request.json --config alpha-0").await;
    let rotate_root = "station certify request.json --root-key alpha/next-root.key";
    for name in ["genuine", "conflicting"] {
        cli.run_json(&format!("{rotate_root} --rotate-root {name}.key --output {name}.json")).await;
    }
    cli.run_json("station install-key genuine.json --config alpha-0").await;
    let install = "station install-key conflicting.json --local --config alpha-0";
    cli.assert_failure(install, "conflict with the installed ones").await;
    let has_warning = async || {
        let report = cli.run_json("doctor --config alpha-0").await;
        report.to_string().contains("is not confirmed")
    };
    assert!(has_warning().await);

    let request = cli.run_json("consortium request-root --output root.json --config alpha-0").await;
    let confirmation = cli.run_json("consortium confirm-root root.json").await;
    assert_eq!((&confirmation["root"], &confirmation["generation"]), (&request["root"], &1.into()));
    cli.run_json("consortium update consortium.json --config beta-0").await;

    let files = deployment.load_config("alpha-0").identity();
    let is_stored = || async {
        ensure!(files.load_directory()?.roots.len() == 1, "alpha has not stored the statement");
        Ok(())
    };
    retry_until_ok(TIMEOUT, is_stored).await.unwrap();
    assert!(!has_warning().await);

    let key = fs::read(cli.directory().join("conflicting.json")).unwrap();
    let key: serde_json::Value = serde_json::from_slice(&key).unwrap();
    fs::write(cli.directory().join("root.json"), key["station"]["identity"].to_string()).unwrap();
    cli.assert_failure("consortium confirm-root root.json", "does not extend").await;
    cli.run_json("consortium confirm-root root.json --replace").await;

    for node in ["alpha-0", "beta-0"] {
        deployment.kill_server(node).await;
    }
    deployment.start_server("alpha-0").await;
    let operator = deployment.connect_operator("alpha-0");
    let loaded: DirectoryFile = operator.get("/operator/directory/file").await.unwrap();
    assert_eq!(loaded.roots.len(), 1);
    deployment.cli.run_json("consortium update consortium.json --config alpha-0").await;
    deployment.cli.assert_failure("doctor --config alpha-0", "members refuse it").await;
}
