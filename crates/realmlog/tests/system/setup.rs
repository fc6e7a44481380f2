//! The set-up and node commands of `docs/operations.md`, without `dev` or the test kit's provisioning.

mod keys_and_addresses;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;

use anyhow::ensure;
use realmlog_client::{Client, Connection, ConnectionOptions, Credential};
use realmlog_server::config::NodeConfig;
use realmlog_testkit::{OperatorClient, ReservedPort, retry_until_ok};
use tokio::process::Child;

use crate::support::*;

struct Deployment {
    servers: BTreeMap<String, Child>,
    ports: Vec<ReservedPort>,
    consortium_key: String,
    cli: Cli,
}

impl Deployment {
    async fn create() -> Self {
        let cli = Cli::new();
        let consortium_key =
            cli.run_json("consortium create").await["consortium_key"].as_str().unwrap().to_owned();
        Self { servers: BTreeMap::new(), ports: Vec::new(), consortium_key, cli }
    }

    fn format_node_arguments(&mut self, node: &str) -> String {
        let ports = [(); 2].map(|()| ReservedPort::reserve().unwrap());
        let [peer, client] = ports.each_ref().map(|port| port.address.port());
        self.ports.extend(ports);
        format!(
            "--node-directory {node} --host 127.0.0.1 --peer-port {peer} --client-port {client}"
        )
    }

    /// Creates the organization `name` with the node `NAME-0`, and returns the command's arguments.
    async fn initialize_organization(&mut self, name: &str) -> String {
        let node_arguments = self.format_node_arguments(&format!("{name}-0"));
        let arguments = format!(
            "init --key-directory {name} --consortium-key {} {node_arguments}",
            self.consortium_key
        );
        self.cli.run_json(&arguments).await;
        arguments
    }

    async fn add_organization(&mut self, name: &str) {
        self.initialize_organization(name).await;
        self.start_server(&format!("{name}-0")).await;
        self.cli
            .run_json(&format!("consortium admit {name}/membership-request.json --name {name}"))
            .await;
        self.cli.run_json(&format!("consortium join consortium.json --config {name}-0")).await;
    }

    fn spawn_server(&mut self, node: &str) {
        let mut command = self.cli.build_command(&format!(
            "server --config {node} --parent-process {}",
            std::process::id()
        ));
        self.servers.insert(node.to_owned(), command.stderr(Stdio::null()).spawn().unwrap());
    }

    async fn start_server(&mut self, node: &str) {
        self.spawn_server(node);
        self.cli.run_json(&format!("node status --wait 60 --config {node}")).await;
    }

    async fn kill_server(&mut self, node: &str) {
        self.servers.remove(node).unwrap().kill().await.unwrap();
    }

    /// Joins and starts `node`, and returns the used token.
    async fn add_node(&mut self, node: &str, invite_arguments: &str) -> String {
        let invitation = self.cli.run_json(&format!("node invite {invite_arguments}")).await;
        let (token, node_arguments) =
            (invitation["token"].as_str().unwrap(), self.format_node_arguments(node));
        self.cli.run_json(&format!("node join --token {token} {node_arguments}")).await;
        self.start_server(node).await;
        token.to_owned()
    }

    fn load_config(&self, node: &str) -> NodeConfig {
        NodeConfig::load(&self.cli.directory().join(node)).unwrap()
    }

    fn connect_operator(&self, node: &str) -> OperatorClient {
        OperatorClient::from_config(&self.load_config(node)).unwrap()
    }

    async fn enroll_person(&self, organization: &str) -> Client {
        let url = format!(
            "http://{}",
            self.load_config(&format!("{organization}-0")).client_listen_address
        );
        let file = format!("{organization}/person.json");
        self.cli.run_json(&format!("grant issue person --kind person --root-key {organization}/root.key --endpoint {url} --output {file}")).await;
        let credential = Credential::load(self.cli.directory().join(file)).unwrap();
        Client::new(Connection::new(ConnectionOptions::new([url])).unwrap(), credential)
    }

    async fn wait_for_voters(&self, node: &str, expected: &[u16]) {
        let membership = retry_until_ok(TIMEOUT, || async {
            let members = self.connect_operator(node).get_status().await?.consensus.members;
            let mut voters: Vec<_> = members
                .iter()
                .filter(|member| member.is_voter)
                .map(|member| member.node_index)
                .collect();
            voters.sort();
            ensure!(voters == expected, "the voters are {voters:?}");
            Ok(())
        });
        membership.await.unwrap();
    }
}

#[tokio::test]
async fn station_grows_replaces_and_removes_nodes_under_load() {
    let mut deployment = Deployment::create().await;
    deployment.add_organization("alpha").await;
    deployment.add_organization("beta").await;
    let (alice, bob) =
        (deployment.enroll_person("alpha").await, deployment.enroll_person("beta").await);
    let realm = create_shared_realm(&alice, &bob).await;
    let mut writer = BackgroundWriter::start(&bob, realm);

    let used_token = deployment.add_node("alpha-1", "--config alpha-0").await;
    let arguments =
        format!("node join --token {used_token} {}", deployment.format_node_arguments("unused"));
    deployment.cli.assert_failure(&arguments, "unknown, used or expired").await;
    for (node, inviter) in [
        ("alpha-2", "alpha-1"),
        ("alpha-3", "alpha-0"),
        ("alpha-4", "alpha-0"),
        ("beta-1", "beta-0"),
    ] {
        deployment.add_node(node, &format!("--config {inviter}")).await;
    }
    deployment.wait_for_voters("alpha-0", &[0, 1, 2, 3, 4]).await;

    deployment
        .cli
        .assert_failure("node invite --replace 2 --config alpha-0", "node 2 is running")
        .await;
    deployment.kill_server("alpha-2").await;
    writer.wait_for_progress().await;
    deployment.add_node("alpha-2-new", "--replace 2 --config alpha-0").await;

    // Beta was configured with node 0's address only, so it must have learned the others.
    deployment.cli.run_json("node remove 0 --config alpha-1").await;
    deployment.kill_server("alpha-0").await;
    deployment.wait_for_voters("alpha-1", &[1, 2, 3, 4]).await;
    writer.wait_for_progress().await;

    writer.finish_and_verify(&bob).await;
    let operators: Vec<_> =
        deployment.servers.keys().map(|node| deployment.connect_operator(node)).collect();
    wait_for_equal_heads(&operators, realm).await;

    let set_address =
        "node set-address 1 --config alpha-4 --client-url https://alpha.example --peer-address";
    deployment.cli.assert_failure(&format!("{set_address} no-port"), "is not HOST:PORT").await;
    let peer_address = deployment.load_config("alpha-1").peer_listen_address;
    let published = deployment.cli.run_json(&format!("{set_address} {peer_address}")).await;
    let propagation = retry_until_ok(TIMEOUT, || async {
        let members = deployment.cli.run_json("consortium list --config beta-1").await;
        ensure!(members[0]["nodes"][0] == published, "beta knows {members}");
        Ok(())
    });
    propagation.await.unwrap();
}

#[tokio::test]
async fn withdrawn_organization_receives_nothing_until_it_is_admitted_again() {
    let mut deployment = Deployment::create().await;
    for name in ["alpha", "beta", "gamma"] {
        deployment.add_organization(name).await;
    }
    let (alice, bob) =
        (deployment.enroll_person("alpha").await, deployment.enroll_person("beta").await);
    let realm = create_shared_realm(&alice, &bob).await;

    deployment.cli.run_json("consortium withdraw beta").await;
    deployment.cli.assert_failure("consortium withdraw beta", "has no member").await;
    deployment.cli.run_json("consortium update consortium.json --config gamma-0").await;
    let persistence = retry_until_ok(TIMEOUT, || async {
        let directory = deployment.load_config("alpha-0").identity().load_directory()?;
        let membership = &directory.find_entry(bob.credential().organization_id())?.membership;
        ensure!(membership.as_ref().unwrap().is_withdrawal(), "alpha has stored {membership:?}");
        Ok(())
    });
    persistence.await.unwrap();
    for is_restarted in [false, true] {
        if is_restarted {
            for node in ["alpha-0", "beta-0"] {
                deployment.kill_server(node).await;
                deployment.start_server(node).await;
            }
        }
        let post = alice.post_message(realm, realm.get_root_circle(), "text").await.unwrap();
        let refusal = retry_until_ok(TIMEOUT, || async {
            let links = deployment.connect_operator("beta-0").get_status().await?.links;
            ensure!(format!("{links:?}").contains("has withdrawn"), "beta's links are {links:?}");
            Ok(())
        });
        refusal.await.unwrap();
        assert!(bob.get_head(realm).await.unwrap().commit_number < post.commit_number);
    }

    deployment.cli.run_json("consortium admit beta/membership-request.json --name beta").await;
    deployment.cli.run_json("consortium join consortium.json --config beta-0").await;
    let post = bob.post_message(realm, realm.get_root_circle(), "text").await.unwrap();
    bob.wait_for_commit(realm, post.commit_number).await.unwrap();
}

#[tokio::test]
async fn offline_keys_are_protected_and_never_replaced() {
    let mut deployment = Deployment::create().await;
    let init_arguments = deployment.initialize_organization("alpha").await;
    deployment.initialize_organization("beta").await;
    let cli = &deployment.cli;
    cli.assert_failure(&init_arguments.replace("alpha-0", "other"), "root.key already exists")
        .await;
    cli.assert_failure(
        "consortium create --directory-file other.json",
        "consortium.key already exists",
    )
    .await;
    let mut create =
        cli.build_command("consortium create --key-file new.key --directory-file new.json");
    assert_failure(create.env("REALMLOG_PASSPHRASE", "short"), "the minimum is 12").await;

    let admit = "consortium admit alpha/membership-request.json --name alpha";
    assert_failure(
        cli.build_command(admit).env("REALMLOG_PASSPHRASE", "another passphrase"),
        "passphrase is wrong",
    )
    .await;
    cli.run_json(admit).await;
    for (name, expected_mode) in [
        ("consortium.key", 0o600),
        ("alpha/root.key", 0o600),
        ("consortium.json", 0o644),
        ("alpha/client-ca.pem", 0o644),
    ] {
        assert_eq!(
            fs::metadata(cli.directory().join(name)).unwrap().mode() & 0o777,
            expected_mode,
            "{name}"
        );
    }
    cli.assert_failure(&admit.replace("alpha/", "beta/"), "name alpha belongs to organization")
        .await;
    cli.assert_failure(&format!("{admit}<b>"), "must be 1 to 63 characters").await;
}

#[tokio::test]
async fn clients_use_the_operators_certificate_and_then_its_renewal() {
    let mut deployment = Deployment::create().await;
    deployment.initialize_organization("alpha").await;
    let directory = deployment.cli.directory().join("alpha-0");
    let config = fs::read_to_string(directory.join("node.toml")).unwrap();
    fs::write(
        directory.join("node.toml"),
        config + "[tls]\ncertificate_file = 'tls.pem'\nprivate_key_file = 'tls.key'\n",
    )
    .unwrap();
    let url = format!("https://{}", deployment.load_config("alpha-0").client_listen_address);
    for is_renewal in [false, true] {
        let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs::write(directory.join("tls.key"), certified.signing_key.serialize_pem()).unwrap();
        fs::write(directory.join("tls.pem"), certified.cert.pem()).unwrap();
        if !is_renewal {
            deployment.spawn_server("alpha-0");
        }
        let mut options = ConnectionOptions::new([&url]);
        options.ca_certificate_pem = Some(certified.cert.pem());
        let connection = Connection::new(options).unwrap();
        retry_until_ok(TIMEOUT, || async { Ok(connection.get_node_info().await?) }).await.unwrap();
    }
}

#[tokio::test]
async fn organization_added_to_a_running_federation_replays_a_realm() {
    let federation = start_federation(1, 1).await;
    let alice = federation.organization(0).enroll_person("alice").await.unwrap();
    let spec = realmlog_testkit::OrganizationSpec::new("newcomer", 1);
    let newcomer = federation.add_organizations(vec![spec]).unwrap().remove(0);
    let realm = alice.create_realm("shared", federation.organization(0).id()).await.unwrap();
    let mut writer = BackgroundWriter::start(&alice, realm);
    writer.wait_for_progress().await;

    newcomer.start().await.unwrap();
    let bob = newcomer.enroll_person("bob").await.unwrap();
    let role = realmlog_protocol::Role::Reader;
    alice
        .add_member(realm, realm.get_root_circle(), bob.credential().identity(), role)
        .await
        .unwrap();
    writer.finish_and_verify(&bob).await;
}

#[tokio::test]
async fn joining_node_gets_the_archive_table_and_its_key() {
    let mut deployment = Deployment::create().await;
    deployment.add_organization("alpha").await;
    let store = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", store.local_addr().unwrap());
    let path = deployment.cli.directory().join("alpha-0/node.toml");
    let table = format!(
        "\n[archive]\nurl = \"s3://bucket\"\nendpoint = \"{endpoint}\"\naccess_key_id = \"id\"\nsecret_access_key_file = \"key\"\ninterval = \"2m\"\n"
    );
    std::fs::write(path.with_file_name("key"), "secret").unwrap();
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + &table).unwrap();
    deployment.servers.remove("alpha-0").unwrap().kill().await.unwrap();
    deployment.start_server("alpha-0").await;

    deployment.add_node("alpha-1", "--config alpha-0").await;

    let archive = deployment.load_config("alpha-1").archive.unwrap();
    assert_eq!((archive.endpoint, archive.interval.unwrap().0.as_secs()), (Some(endpoint), 120));
    assert_eq!(std::fs::read(archive.secret_access_key_file.unwrap()).unwrap(), b"secret");
}
