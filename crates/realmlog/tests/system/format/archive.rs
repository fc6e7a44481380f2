//! Writes an archive, and starts and checks a federation from one.

use std::fs;
use std::path::Path;

use anyhow::{bail, ensure};
use realmlog_client::files::{read_json_file, save_key};
use realmlog_client::{Client, Credential, EventQuery};
use realmlog_protocol::{Action, ErrorCode, ExpectedVersion, RealmId};
use realmlog_server::identity::IdentityDirectory;
use realmlog_testkit::{
    FederationOptions, LocalFederation, Node, OrganizationSpec, retry_until_ok,
};
use serde_json::{Value, json};
use tokio::process::Command;

use super::contents::{describe_answers, describe_stored_realm, write_events};
use crate::archive::{format_archive_config, wait_for_release};
use crate::support::*;

/// Determines the organizations' first keys and their operator tokens.
const SEED: u64 = 1;
/// Per shared realm, its id, what the node stored of it, and the answers about it.
const EXPECTED_FILE_NAME: &str = "expected.json";
const FREQUENT_CHECKPOINTS: &str = "[storage]\ncheckpoint_interval_seconds = 1\n";

/// What the node starts from. Either is a copy, and so needs a recovery.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    DataDirectory,
    Backup,
}

pub fn provision_federation(organization_count: usize) -> LocalFederation {
    let options = FederationOptions { seed: Some(SEED), ..FederationOptions::new(BINARY) };
    let specs = OrganizationSpec::list_uniform(organization_count, 1);
    LocalFederation::provision(options, specs).unwrap()
}

async fn run_program(command: &mut Command) {
    assert!(command.status().await.unwrap().success(), "{command:?}");
}

pub async fn run_on_node(cli: &Cli, node: &Node, arguments: &str) {
    cli.run_json(&format!("{arguments} --config {}", node.directory().display())).await;
}

/// Runs `station COMMAND` with a new station key, which `certify ROOT_ARGUMENTS` certifies.
pub async fn replace_key(
    cli: &Cli,
    federation: &LocalFederation,
    node: &Node,
    root_arguments: &str,
    command: &str,
) {
    run_on_node(cli, node, "station request-key --output request.json").await;
    cli.run_json(&format!("station certify request.json {root_arguments} --output key.json")).await;
    let is_recovery = command.starts_with("recover");
    let members =
        if is_recovery { cli.sign_members(federation, "key.json") } else { String::new() };
    run_on_node(cli, node, &format!("station {command} key.json {members}")).await;
    fs::remove_file(cli.directory().join("key.json")).unwrap();
}

/// Waits until the mirror of `node` has written `text` to a file with `extension`.
async fn wait_for_mirror_file(node: &Node, extension: &str, text: &str) {
    let search = retry_until_ok(TIMEOUT, || async {
        for entry in fs::read_dir(node.data_directory().join("mirror"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|actual| actual == extension)
                && String::from_utf8_lossy(&fs::read(path)?).contains(text)
            {
                return Ok(());
            }
        }
        bail!("no {extension} file of the mirror contains {text:?}")
    });
    search.await.unwrap();
}

pub async fn write_archive(path: &Path) {
    let (federation, cli) = (provision_federation(2), Cli::new());
    let (organization, peer) = (federation.organization(0), federation.organization(1));
    let config_path = organization.node(0).directory().join("node.toml");
    let default_config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("{default_config}{FREQUENT_CHECKPOINTS}")).unwrap();
    federation.start_organizations(0..2).await.unwrap();
    let (node, owner) = (organization.node(0), organization.enroll_person("alice").await.unwrap());
    let guest = peer.enroll_person("guest").await.unwrap();
    let enroll_and_save = async |name: &str, is_revoked: bool| {
        let person = organization.enroll_person(name).await.unwrap();
        person.credential().save(cli.directory().join(format!("{name}.json"))).unwrap();
        if is_revoked {
            person.revoke_grant(person.credential().grant_id()).await.unwrap();
        }
    };
    let shared_realms =
        [create_shared_realm(&owner, &guest).await, create_shared_realm(&guest, &owner).await];
    let write_shared_events = async |phase: &str| {
        for realm in shared_realms {
            write_events(&owner, realm, &format!("owner {phase}")).await;
            let last = write_events(&guest, realm, &format!("guest {phase}")).await;
            owner.wait_for_commit(realm, last).await.unwrap();
        }
    };

    owner.credential().save(cli.directory().join("alice.json")).unwrap();
    let realm = owner.create_realm("project", organization.id()).await.unwrap();
    let circle = owner.create_circle(realm, realm.get_root_circle(), "tasks").await.unwrap();
    owner.post_message(realm, circle, "in the checkpoint").await.unwrap();
    owner.put_record(realm, circle, "task", "open", ExpectedVersion::Absent).await.unwrap();
    enroll_and_save("bob", true).await;
    write_shared_events("checkpoint").await;
    save_key(cli.directory().join("root.key"), organization.next_root_key()).unwrap();
    replace_key(
        &cli,
        &federation,
        node,
        "--root-key root.key --rotate-root next-root.key",
        "install-key",
    )
    .await;
    wait_for_mirror_file(node, "snapshot", "").await;
    node.stop().await.unwrap();
    fs::write(&config_path, default_config).unwrap();
    organization.start().await.unwrap();
    run_on_node(&cli, node, "station backup station.backup").await;

    owner.post_message(realm, circle, "in the Raft log").await.unwrap();
    enroll_and_save("carol", false).await;
    enroll_and_save("dave", true).await;
    replace_key(&cli, &federation, node, "--root-key root.key", "install-key").await;
    write_shared_events("log").await;
    wait_for_mirror_file(node, "messages", "guest log by an agent").await;
    let export = format!("audit export --realm {realm} --bodies --output project.audit");
    run_on_node(&cli, node, &export).await;
    let mut expected = Vec::new();
    for realm in shared_realms {
        let answers = describe_answers(&owner, realm).await;
        expected.push((realm, describe_stored_realm(node, realm).await, answers));
        let export = format!("audit export --realm {realm} --bodies --output {realm}.audit");
        run_on_node(&cli, node, &export).await;
    }
    fs::write(cli.directory().join(EXPECTED_FILE_NAME), json!(expected).to_string()).unwrap();
    node.kill().unwrap();
    peer.node(0).kill().unwrap();
    peer.node(0).copy_disk(&cli.directory().join("peer-data")).unwrap();
    pack_files(path, &cli, node).await;
}

/// Writes the working directory of `cli` and the files of `node` to `path`.
pub async fn pack_files(path: &Path, cli: &Cli, node: &Node) {
    let mut tar = Command::new("tar");
    tar.arg("-czf").arg(path).arg("-C").arg(cli.directory()).arg(".");
    run_program(tar.arg("-C").arg(node.directory()).args(["data", "identity"])).await;
}

pub async fn unpack_files(path: &Path, cli: &Cli, node: &Node) {
    fs::remove_dir_all(node.data_directory()).unwrap();
    for directory in [cli.directory(), node.directory()] {
        run_program(Command::new("tar").arg("-xzmf").arg(path).arg("-C").arg(directory)).await;
    }
}

/// The first organization of an archive, recovered while its peer is down.
pub struct StartedArchive {
    federation: LocalFederation,
    cli: Cli,
    source: Source,
}

impl StartedArchive {
    pub async fn open(path: &Path, source: Source, organization_count: usize) -> Self {
        let (federation, cli) = (provision_federation(organization_count), Cli::new());
        let node = federation.organization(0).node(0).clone();
        unpack_files(path, &cli, &node).await;
        if organization_count > 1 {
            // The stored directory has the ports of another run, which no node may dial.
            let identity = IdentityDirectory::new(node.directory().join("identity"));
            assert_eq!(identity.load_directory().unwrap().entries.len(), organization_count);
            identity.save_directory(&federation.build_directory_file()).unwrap();
        }
        if source == Source::Backup {
            fs::remove_dir_all(node.data_directory()).unwrap();
            run_on_node(&cli, &node, "station restore station.backup").await;
        }
        let archive = Self { federation, cli, source };
        let root_arguments = "--root-key next-root.key --rotate-root third-root.key";
        archive.recover_node(&node, root_arguments, "recover --wait 0 --skip-unreachable").await;
        archive
    }

    async fn recover_node(&self, node: &Node, root_arguments: &str, command: &str) {
        node.start().unwrap();
        retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
        replace_key(&self.cli, &self.federation, node, root_arguments, command).await;
    }

    pub async fn recover_peer(&self) {
        let (peer, directory) = (self.federation.organization(1), self.cli.directory());
        peer.node(0).restore_disk(&directory.join("peer-data")).unwrap();
        save_key(directory.join("peer-root.key"), peer.root_key()).unwrap();
        self.recover_node(peer.node(0), "--root-key peer-root.key", "recover").await;
    }

    fn load_client(&self, name: &str) -> Client {
        let credential = Credential::load(self.cli.directory().join(format!("{name}.json")));
        Client::new(self.federation.organization(0).connect().unwrap(), credential.unwrap())
    }

    fn load_expected(&self) -> Vec<(RealmId, Value, Value)> {
        read_json_file(&self.cli.directory().join(EXPECTED_FILE_NAME)).unwrap()
    }

    async fn assert_revoked(&self, name: &str) {
        let error = self.load_client(name).list_realms().await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::GrantRevoked);
    }

    /// Checks the realm that has no peer, and its export.
    pub async fn check_project(&self) {
        let mut expected_texts = vec!["in the checkpoint", "in the Raft log", "new"];
        if self.source == Source::Backup {
            expected_texts.remove(1);
        }
        let owner = self.load_client("alice");
        let (realm, circle) = owner.resolve_circle("project/tasks").await.unwrap();
        owner.post_message(realm, circle, "new").await.unwrap();
        let events = owner.list_events(realm, &EventQuery::default()).await.unwrap().events;
        let posts = events.iter().filter(|event| event.action == Action::MessagePost);
        assert_eq!(
            posts.filter_map(|post| post.content.as_ref()?.as_text()).collect::<Vec<_>>(),
            expected_texts
        );
        assert!(owner.get_record(realm, circle, "task").await.unwrap().is_some());
        self.assert_revoked("bob").await;
        self.cli.run_json(&format!("audit verify project.audit --realm {realm}")).await;
    }

    /// Checks what follows the checkpoints in a data directory, before the peer can supply it.
    pub async fn check_stored_realms(&self) {
        if self.source == Source::Backup {
            return;
        }
        let node = self.federation.organization(0).node(0).clone();
        for (realm, stored, _) in self.load_expected() {
            assert_eq!(describe_stored_realm(&node, realm).await, stored);
        }
        self.load_client("carol").get_realm_list().await.unwrap();
        self.assert_revoked("dave").await;
    }

    /// Restarts the first organization's node with an archive, and waits until it has released its history.
    pub async fn release_history(&self) {
        let node = self.federation.organization(0).node(0).clone();
        node.stop().await.unwrap();
        let directory = self.cli.directory().join("archive");
        fs::create_dir(&directory).unwrap();
        node.append_config(&format_archive_config(&format!("directory = {directory:?}"))).unwrap();
        node.start().unwrap();
        wait_for_release(std::slice::from_ref(&node), "in the checkpoint").await;
    }

    /// Waits until the node lists Alice's realms, with or without those of a stopped peer.
    pub async fn wait_for_realm_list(&self) {
        let alice = self.load_client("alice");
        retry_until_ok(TIMEOUT, || async { Ok(alice.get_realm_list().await?) }).await.unwrap();
    }

    /// Returns how many of Alice's realms are pending. Another person created one and invited her.
    pub async fn count_pending_realms(&self) -> usize {
        let views = self.load_client("alice").list_realms().await.unwrap();
        assert_eq!(views.len(), 3);
        views.iter().filter(|view| view.is_pending).count()
    }

    /// Checks that both shared realms give the recorded answers and take new events.
    pub async fn check_answers(&self) {
        let owner = self.load_client("alice");
        for (realm, stored, answers) in self.load_expected() {
            owner.wait_for_commit(realm, stored[0].as_u64().unwrap()).await.unwrap();
            // A body may arrive after its commit.
            let comparison = retry_until_ok(TIMEOUT, || async {
                let actual = describe_answers(&owner, realm).await;
                ensure!(actual == answers, "realm {realm} has {actual}; expected {answers}");
                Ok(())
            });
            comparison.await.unwrap();
            write_events(&owner, realm, &format!("new in {realm}")).await;
            self.cli.run_json(&format!("audit verify {realm}.audit --realm {realm}")).await;
        }
    }
}
