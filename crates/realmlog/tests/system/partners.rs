//! Three organizations that share one realm, and the operator's commands on them.

use std::sync::Arc;

use bytes::Bytes;
use realmlog_client::files::save_key;
use realmlog_client::{Client, Connection, ConnectionOptions};
use realmlog_protocol::{Action, RealmId, Role, Submission};
use realmlog_testkit::{LocalFederation, Node, Organization};
use serde_json::Value;

use crate::support::*;

/// Organization 0 is the station, and `persons[0]` the owner.
pub struct Partners {
    pub federation: LocalFederation,
    pub organizations: Vec<Arc<Organization>>,
    pub persons: Vec<Client>,
    pub realm: RealmId,
    pub cli: Cli,
}

impl Partners {
    pub async fn start(node_count: usize) -> Self {
        Self::from_federation(start_federation(3, node_count).await).await
    }

    /// `federation` has three running organizations.
    pub async fn from_federation(federation: LocalFederation) -> Self {
        let cli = Cli::new();
        let (organizations, mut persons) = (federation.list_organizations(), Vec::new());
        for (index, organization) in organizations.iter().enumerate() {
            persons.push(organization.enroll_person("person").await.unwrap());
            save_key(cli.directory().join(format!("root{index}.key")), organization.root_key())
                .unwrap();
        }
        let realm = create_shared_realm(&persons[0], &persons[1]).await;
        let added = persons[0]
            .add_member(
                realm,
                realm.get_root_circle(),
                persons[2].credential().identity(),
                Role::Writer,
            )
            .await
            .unwrap();
        for person in &persons {
            person.wait_for_commit(realm, added.commit_number).await.unwrap();
        }
        Self { federation, organizations, persons, realm, cli }
    }

    /// Returns the arguments that run `realmlog station` on the first node of organization `index`.
    /// `recover` gets the consortium's member list.
    pub fn format_station_command(&self, index: usize, arguments: &str) -> String {
        let members = match Vec::from_iter(arguments.split_whitespace())[..] {
            ["recover", key_file, ..] => self.cli.sign_members(&self.federation, key_file),
            _ => String::new(),
        };
        format!(
            "station {arguments} {members} --config {}",
            self.organizations[index].node(0).directory().display()
        )
    }

    pub async fn run_station_command(&self, index: usize, arguments: &str) -> Value {
        self.cli.run_json(&self.format_station_command(index, arguments)).await
    }

    /// Writes a new station key of organization `index` to `key_file`.
    pub async fn certify_key(&self, index: usize, key_file: &str) {
        self.run_station_command(index, "request-key --output request.json").await;
        self.cli
            .run_json(&format!(
                "station certify request.json --root-key root{index}.key --output {key_file}"
            ))
            .await;
    }

    /// Signs a post on the head that `signer` sees.
    pub async fn sign_post(&self, signer: &Client) -> Submission {
        let basis = signer.get_head(self.realm).await.unwrap().get_basis();
        signer.credential().sign_event(
            self.realm,
            self.realm.get_root_circle(),
            basis,
            Action::MessagePost,
            Bytes::from("text"),
        )
    }

    pub async fn wait_for_equal_heads(&self) {
        let nodes: Vec<_> =
            self.federation.list_local_nodes().iter().map(|node| node.operator().clone()).collect();
        wait_for_equal_heads(&nodes, self.realm).await;
    }
}

/// Returns a connection that never fails over to another node.
pub fn connect_to_node(node: &Node) -> Connection {
    Connection::new(ConnectionOptions::new([node.client_url()])).unwrap()
}

/// Returns a client of `person` that makes one attempt at `node`, without `min_commit`.
pub fn create_reader(person: &Client, node: &Node) -> Client {
    let mut options = ConnectionOptions::new([node.client_url()]);
    (options.retry_timeout, options.request_timeout) = (Default::default(), TIMEOUT);
    Client::new(Connection::new(options).unwrap(), person.credential())
}
