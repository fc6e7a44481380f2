//! Calls every `GET` route of the OpenAPI document, and the `POST` routes that only read.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_client::{Client, Credential};
use realmlog_protocol::{Generation, Hash};
use realmlog_testkit::LocalFederation;
use reqwest::{Method, RequestBuilder, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use super::events::EventGenerator;
use super::{EXTREME_NUMBERS, KEYS, choose_item};
use crate::support::TIMEOUT;

pub struct RequestGenerator {
    http_client: reqwest::Client,
    /// The URL of each organization's node, and a credential for it.
    nodes: Vec<(Url, Credential)>,
    rng: StdRng,
    /// That of the realm, which turns commit numbers into tokens.
    pub generation: Generation,
    /// The path and the parameters of each `GET` route.
    routes: Vec<(String, Vec<Value>)>,
    /// Each returns its route if the status is 200. One that names a future commit waits for seconds.
    responses: JoinSet<Option<String>>,
}

impl RequestGenerator {
    pub async fn new(federation: &LocalFederation, clients: &[Client], rng: StdRng) -> Self {
        let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT);
        let urls = federation.list_local_nodes().into_iter().map(|it| it.client_url().parse());
        let mut generator = Self {
            http_client: builder.build().unwrap(),
            nodes: urls.map(Result::unwrap).zip(clients.iter().map(Client::credential)).collect(),
            rng,
            generation: Generation::default(),
            routes: Vec::new(),
            responses: JoinSet::new(),
        };
        let document: Value = generator.fetch_json(0, "/v1/openapi.json").await;
        for (path, methods) in document["paths"].as_object().unwrap() {
            if let Some(operation) = methods.get("get") {
                let parameters = operation["parameters"].as_array().cloned().unwrap_or_default();
                generator.routes.push((path.clone(), parameters));
            }
        }
        generator
    }

    pub async fn fetch_json<T: DeserializeOwned>(&self, node_index: usize, path: &str) -> T {
        let response = self.build_request(node_index, Method::GET, path, &[]).send().await;
        response.unwrap().error_for_status().unwrap().json().await.unwrap()
    }

    /// Sends one request for each route to each node, without waiting for the responses.
    pub async fn call_every_route(&mut self, events: &mut EventGenerator, head_number: u64) {
        for node_index in 0..self.nodes.len() {
            for (route, parameters) in self.routes.clone() {
                let (mut path, mut query) = (route.clone(), Vec::new());
                for parameter in parameters.iter().filter(|it| it["in"] != "header") {
                    let name = parameter["name"].as_str().unwrap();
                    let value = self.generate_value(&route, parameter, events, head_number);
                    if parameter["in"] == "path" {
                        path = path.replace(&format!("{{{name}}}"), &value);
                    } else if parameter["required"] == true || self.rng.random_bool(0.3) {
                        query.push((name, value));
                    }
                }
                self.send_request(
                    route,
                    self.build_request(node_index, Method::GET, &path, &query),
                );
            }
            for (route, body) in self.generate_bodies(events, head_number) {
                let request = self.build_request(node_index, Method::POST, route, &[]).json(&body);
                self.send_request(route.into(), request);
            }
        }
    }

    /// Also asserts that each route of a realm has answered with status 200 at least once.
    pub async fn assert_responses(self) {
        let answered = BTreeSet::from_iter(self.responses.join_all().await.into_iter().flatten());
        for (route, _) in self.routes.iter().filter(|(route, _)| route.contains("{realm}")) {
            assert!(answered.contains(route), "every request for {route} has been refused");
        }
    }

    fn build_request(
        &self,
        node_index: usize,
        method: Method,
        path: &str,
        query: &[(&str, String)],
    ) -> RequestBuilder {
        let (url, credential) = &self.nodes[node_index];
        let mut url = url.join(path).unwrap();
        query.iter().for_each(|(name, value)| _ = url.query_pairs_mut().append_pair(name, value));
        self.http_client.request(method, url).bearer_auth(credential.create_read_token(TIMEOUT))
    }

    fn send_request(&mut self, route: String, request: RequestBuilder) {
        self.responses.spawn(async move {
            let mut response = request.send().await.unwrap();
            // A subscription has no end.
            let (status, chunk) = (response.status(), response.chunk().await.unwrap());
            assert_ne!(status, StatusCode::INTERNAL_SERVER_ERROR, "{}: {chunk:?}", response.url());
            status.is_success().then_some(route)
        });
    }

    fn generate_value(
        &mut self,
        route: &str,
        parameter: &Value,
        events: &EventGenerator,
        head_number: u64,
    ) -> String {
        let (_, message) = choose_item(&mut self.rng, &events.messages);
        let schema = parameter["schema"].to_string();
        match parameter["name"].as_str().unwrap() {
            _ if schema.contains("boolean") => self.rng.random::<bool>().to_string(),
            "min_commit" => self.generate_commit_token(head_number).to_string(),
            _ if schema.contains("integer") => self.generate_number(head_number).to_string(),
            "realm" => events.realm.to_string(),
            "circle" => choose_item(&mut self.rng, &events.circles).0.to_string(),
            "key" | "prefix" if parameter["in"] == "query" => {
                choose_item(&mut self.rng, &KEYS).into()
            }
            "after" if route.ends_with("/records") => self.generate_page_token(head_number),
            "after" | "before" | "through"
                if !(route.ends_with("/record-states") || route.ends_with("/dead-tasks")) =>
            {
                self.generate_cursor(head_number)
            }
            "order" => choose_item(&mut self.rng, &["oldest", "newest"]).into(),
            "action" => {
                choose_item(&mut self.rng, &["read", "record.put", "message.redact"]).into()
            }
            "author" => message.author.to_string(),
            _ => message.post.to_string(),
        }
    }

    fn generate_number(&mut self, head_number: u64) -> u64 {
        match self.rng.random_bool(0.7) {
            true => self.rng.random_range(0..=head_number),
            false => choose_item(&mut self.rng, &EXTREME_NUMBERS),
        }
    }

    fn generate_commit_token(&mut self, head_number: u64) -> u64 {
        let number = self.generate_number(head_number);
        if number <= head_number { self.generation.encode_commit(number) } else { number }
    }

    fn generate_cursor(&mut self, head_number: u64) -> String {
        let entry_index = choose_item(&mut self.rng, &[0, 1, 2, 4_095, 4_096, 8_192, u32::MAX]);
        format!("{}.{entry_index}", self.generate_commit_token(head_number))
    }

    /// Returns a `next` value in the node's format, with arbitrary versions.
    fn generate_page_token(&mut self, head_number: u64) -> String {
        let mut token = [0; 32];
        token[7] = self.rng.random_range(0..4);
        for offset in [8, 20] {
            let version = self.generate_number(head_number).saturating_mul(4_096);
            token[offset..offset + 8].copy_from_slice(&version.to_le_bytes());
        }
        Hash(token).to_string()
    }

    fn generate_bodies(
        &mut self,
        events: &mut EventGenerator,
        head_number: u64,
    ) -> [(&'static str, Value); 4] {
        let (realm, (_, message)) = (events.realm, choose_item(&mut self.rng, &events.messages));
        let draft = choose_item(&mut self.rng, &events.generate_drafts(message.author));
        let (number, cursor) =
            (self.generate_number(head_number), self.generate_cursor(head_number));
        [
            (
                "/v1/explain",
                json!({"realm": realm, "circle": draft.circle, "action": draft.action}),
            ),
            (
                "/v1/audit/pages",
                json!({"realm": realm, "first_commit": number, "include_bodies": true}),
            ),
            (
                "/v1/audit/proofs",
                json!({"realm": realm, "event_id": message.post, "include_body": true}),
            ),
            ("/v1/subscription", json!({"realms": {realm.to_string(): {"after": cursor}}})),
        ]
    }
}
