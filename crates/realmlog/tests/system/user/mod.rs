//! What people and agents use: the HTTP API, the Rust SDK, the commands, MCP and the console.

mod agents;
mod all_realms;
mod bodies;
mod browser;
mod commands;
mod confidentiality;
mod console;
mod display_names;
mod enrolment;
mod erasure;
mod exact_input;
mod example;
mod http;
mod labels;
mod lagging_views;
mod mcp;
mod mirror_policy;
mod names;
mod pages;
mod pipelining;
mod policies;
mod record_pages;
mod removals;
mod sdk;
mod staleness;
mod subscriptions;
mod tampering;
mod tasks;
mod transactions;
mod workers;

use std::time::Duration;

use realmlog_client::{Client, Context, Contexts, EventQuery, EventView, Result};
use realmlog_protocol::{
    CircleId, CircleScope, ErrorCode, Permission, RealmId, Role, Scope, Selection,
};
use realmlog_testkit::LocalFederation;

use crate::support::{Cli, create_shared_realm, start_federation};

const HOUR: Duration = Duration::from_secs(60 * 60);

/// Realm `shared` at Alice's station. Bob, of another organization, is in `shared/tasks` and not in
/// `shared/private`.
struct Project {
    federation: LocalFederation,
    alice: Client,
    bob: Client,
    realm: RealmId,
    tasks: CircleId,
    private: CircleId,
}

impl Project {
    async fn start(node_count: usize) -> Self {
        let federation = start_federation(2, node_count).await;
        let alice = federation.organization(0).enroll_person("alice").await.unwrap();
        let bob = federation.organization(1).enroll_person("bob").await.unwrap();
        let realm = create_shared_realm(&alice, &bob).await;
        let tasks = alice.create_circle(realm, realm.get_root_circle(), "tasks").await.unwrap();
        let private = alice.create_circle(realm, realm.get_root_circle(), "private").await.unwrap();
        let added = alice
            .add_member(realm, tasks, bob.credential().identity(), Role::Writer)
            .await
            .unwrap();
        bob.wait_for_commit(realm, added.commit_number).await.unwrap();
        bob.accept_realm(&realm.to_string()).await.unwrap();
        Self { federation, alice, bob, realm, tasks, private }
    }

    /// Creates an agent of `person` that may do `actions` in `shared/tasks`.
    async fn create_agent(&self, person: &Client, name: &str, actions: &[Permission]) -> Client {
        let scope = Scope {
            realms: Selection::Only(vec![self.realm]),
            circles: Selection::Only(vec![CircleScope {
                circle: self.tasks,
                include_descendants: false,
            }]),
            actions: Selection::Only(actions.to_vec()),
        };
        Client::new(person.connection().clone(), person.delegate(name, scope, HOUR).await.unwrap())
    }

    fn list_endpoints(&self, client: &Client) -> Vec<String> {
        let mut organizations = self.federation.list_organizations().into_iter();
        let organization = organizations
            .find(|organization| organization.id() == client.credential().organization_id());
        organization.unwrap().get_connection_options().endpoints
    }

    /// Returns a command runner with the contexts `alice`, which is current, and `bob`.
    fn create_cli(&self) -> Cli {
        let cli = Cli::new();
        self.add_context(&cli, "alice", &self.alice);
        self.add_context(&cli, "bob", &self.bob);
        cli
    }

    fn add_context(&self, cli: &Cli, name: &str, client: &Client) {
        let path = cli.directory().join(format!("{name}.json"));
        client.credential().save(&path).unwrap();
        let mut contexts = Contexts::load(&cli.directory().join("contexts.toml")).unwrap();
        let endpoints = self.list_endpoints(client);
        contexts.insert(
            name,
            Context { endpoints, credential_path: Some(path), ca_certificate_path: None },
        );
        contexts.save().unwrap();
    }

    /// Starts an HTTP/1.1 request to the first node of `client`'s organization, with its token.
    fn build_request(&self, client: &Client, method: &str, path: &str) -> reqwest::RequestBuilder {
        let url = format!("{}{path}", self.list_endpoints(client)[0]);
        let request = create_http_client().request(method.parse().unwrap(), url);
        request.bearer_auth(client.credential().create_read_token(HOUR))
    }

    /// Selects the events of `circle` that commit from now on.
    async fn create_live_query(&self, circle: Option<CircleId>) -> EventQuery {
        let head = self.alice.get_head(self.realm).await.unwrap();
        EventQuery { after: Some(head.get_cursor()), circle, ..EventQuery::default() }
    }
}

fn create_http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

fn get_text(event: &EventView) -> &str {
    event.content.as_ref().and_then(|content| content.as_text()).unwrap_or_default()
}

fn get_error_code<T: std::fmt::Debug>(result: Result<T>) -> ErrorCode {
    result.unwrap_err().code()
}
