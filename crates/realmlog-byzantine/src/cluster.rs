//! A federation with one mock organization, for scenarios that stop, restore or configure its nodes.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use realmlog_client::files::save_key;
use realmlog_client::{Client, Connection, ConnectionOptions, Draft, EventQuery};
use realmlog_core::testing::TestOrganization;
use realmlog_federation::wire::{EvidenceRequest, MAX_PAGE_BYTES, PageRequest, Request, Response};
use realmlog_protocol::{
    Action, CircleId, Identity, OrganizationId, PersonId, RealmId, Role, encode,
};
use realmlog_testkit::{
    FederationOptions, LocalFederation, NodeSpec, Organization, OrganizationSpec, retry_until_ok,
};
use realmlog_transport::Link;
use tokio::time::{sleep, timeout};

use crate::MockPeer;
use crate::fixture::Fixture;

pub const MOCK_SEED: u64 = 77;
pub const SETUP_TIMEOUT: Duration = Duration::from_secs(60);

/// Honest organizations, one person of each, and one mock organization of the same consortium.
pub struct Cluster {
    pub binary: PathBuf,
    pub federation: LocalFederation,
    pub organizations: Vec<Arc<Organization>>,
    pub persons: Vec<Client>,
    pub mock: Arc<MockPeer>,
    pub is_control: bool,
}

/// The honest nodes' program, and the options of a scenario.
pub struct Arguments {
    pub binary: PathBuf,
    pub is_control: bool,
    pub options: Vec<String>,
}

impl Arguments {
    pub fn has_option(&self, name: &str) -> bool {
        self.options.iter().any(|option| option == name)
    }
}

pub fn get_mock_id() -> OrganizationId {
    TestOrganization::new(MOCK_SEED, &Arc::default()).id
}

impl Cluster {
    /// `configs` has the node count and the extra `node.toml` text of each honest organization.
    pub async fn start(arguments: &Arguments, configs: &[(usize, &str)]) -> Result<Self> {
        let mut specs = OrganizationSpec::list_uniform(configs.len(), 1);
        for (spec, (node_count, config)) in specs.iter_mut().zip(configs) {
            let node = NodeSpec { extra_config: config.to_string(), ..NodeSpec::default() };
            spec.nodes = vec![node; *node_count];
        }
        let options = FederationOptions {
            fault_injection: false,
            ..FederationOptions::new(&arguments.binary)
        };
        let federation = LocalFederation::provision(options, specs)?;
        federation.start_organizations(0..configs.len()).await?;
        let key = federation.derive_consortium_key();
        let mock =
            MockPeer::start(&federation, &key, Ipv4Addr::LOCALHOST.into(), MOCK_SEED).await?;
        mock.report_nothing_to_recoveries();
        let (organizations, mut persons) = (federation.list_organizations(), Vec::new());
        for organization in &organizations {
            persons.push(organization.enroll_person("person").await?);
            mock.connect(organization.id()).await?;
        }
        let (binary, is_control) = (arguments.binary.clone(), arguments.is_control);
        Ok(Self { binary, federation, organizations, persons, mock, is_control })
    }

    pub fn get_mock_member(&self) -> Identity {
        Identity { organization: self.mock.id, person: PersonId(self.mock.id.0) }
    }

    /// Returns a client of organization `index` that makes one attempt for each request.
    pub fn create_reader(&self, index: usize) -> Result<Client> {
        let mut options = ConnectionOptions::new([self.organizations[index].node(0).client_url()]);
        (options.retry_timeout, options.request_timeout) =
            (Duration::ZERO, Duration::from_secs(40));
        Ok(Client::new(Connection::new(options)?, self.persons[index].credential()))
    }

    /// Returns the exit status and the output of the command line program.
    pub async fn run_command(&self, arguments: &str) -> Result<(i32, String)> {
        let directory = self.federation.directory();
        let mut command = tokio::process::Command::new(&self.binary);
        command.args(arguments.split_whitespace()).current_dir(directory).kill_on_drop(true);
        command.env("REALMLOG_HOME", directory).env("REALMLOG_PASSPHRASE", "a test passphrase");
        let output = command.output().await?;
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        Ok((output.status.code().unwrap_or(-1), text))
    }

    pub async fn require_command(&self, arguments: &str) -> Result<String> {
        let (status, text) = self.run_command(arguments).await?;
        ensure!(status == 0, "`realmlog {arguments}` exited with {status}: {text}");
        Ok(text)
    }

    pub fn format_config(&self, index: usize) -> String {
        format!("--config {}", self.organizations[index].node(0).directory().display())
    }

    /// Returns the findings of `doctor` that are not `ok`.
    pub async fn read_doctor(&self, index: usize) -> Result<String> {
        let (status, text) =
            self.run_command(&format!("doctor {}", self.format_config(index))).await?;
        let lines = text.lines().filter(|line| !line.to_lowercase().starts_with("ok"));
        Ok(format!("status {status}: {}", Vec::from_iter(lines).join(" | ")))
    }

    pub async fn add_person(&self, realm: RealmId, index: usize) -> Result<u64> {
        let member = self.persons[index].credential().identity();
        let root = realm.get_root_circle();
        Ok(self.persons[0].add_member(realm, root, member, Role::Writer).await?.commit_number)
    }

    pub async fn post_messages(
        &self,
        realm: RealmId,
        circle: CircleId,
        count: usize,
    ) -> Result<()> {
        let drafts = (0..count)
            .map(|index| Draft::new(circle, Action::MessagePost, format!("post {index}")));
        for result in self.persons[0].send_all(realm, drafts.collect()).await? {
            result?;
        }
        Ok(())
    }

    /// Transfers `realm` from organization 0 to organization `index`.
    pub async fn transfer_realm(&self, realm: RealmId, index: usize) -> Result<()> {
        let directory = self.federation.directory();
        let name = format!("acceptance-{realm}.json");
        let _ = self.persons[0].credential().save(directory.join("owner.json"));
        let config = self.format_config(index);
        self.require_command(&format!("station accept-transfer {realm} --output {name} {config}"))
            .await?;
        let endpoint = self.organizations[0].node(0).client_url();
        self.require_command(&format!(
            "realm transfer {name} --credential owner.json --endpoint {endpoint}"
        ))
        .await?;
        Ok(())
    }

    /// Posts until one post commits. Returns how long that took, or the last error after `limit`.
    pub async fn measure_post(&self, realm: RealmId, limit: Duration) -> Result<Duration, String> {
        let (start, mut last_error) = (Instant::now(), "no answer".to_owned());
        while start.elapsed() < limit {
            let post = self.persons[0].post_message(realm, realm.get_root_circle(), "later");
            match timeout(limit.saturating_sub(start.elapsed()), post).await {
                Ok(Ok(_)) => return Ok(start.elapsed()),
                Ok(Err(error)) => last_error = error.to_string(),
                Err(_) => break,
            }
            sleep(Duration::from_millis(200)).await;
        }
        Err(last_error)
    }

    /// Lists events at organization `index` until that succeeds, like [`Self::measure_post`].
    pub async fn measure_read(
        &self,
        index: usize,
        realm: RealmId,
        limit: Duration,
    ) -> Result<Duration, String> {
        let reader = self.create_reader(index).map_err(|error| error.to_string())?;
        let (start, mut last_error) = (Instant::now(), String::new());
        while start.elapsed() < limit {
            match reader.collect_events(realm, &EventQuery::default(), usize::MAX).await {
                Ok(_) => return Ok(start.elapsed()),
                Err(error) => last_error = format!("{:?}: {error}", error.code()),
            }
            sleep(Duration::from_millis(200)).await;
        }
        Err(last_error)
    }

    /// Makes the mock answer each request of `caller` for bodies with one `None` after `delay`.
    pub fn answer_bodies_slowly(&self, caller: OrganizationId, delay: Duration) -> Arc<AtomicU64> {
        let request_count = Arc::new(AtomicU64::new(0));
        let counter = request_count.clone();
        self.answer_requests(caller, move |request| match request {
            Request::Bodies { .. } => {
                counter.fetch_add(1, Ordering::Relaxed);
                (delay, Response::Bodies(vec![None]))
            }
            _ => (Duration::ZERO, Response::NotFound),
        });
        request_count
    }

    /// Answers each request of `caller` with the result of `build_response`, after its delay.
    pub fn answer_requests(
        &self,
        caller: OrganizationId,
        mut build_response: impl FnMut(Request) -> (Duration, Response) + Send + 'static,
    ) {
        let mock = self.mock.clone();
        let take_calls = move || {
            let mut exchange = mock.lock_exchange(caller);
            let responders = exchange.unanswered_calls.replace(Vec::new()).unwrap_or_default();
            Vec::from_iter(std::mem::take(&mut exchange.requests).into_iter().zip(responders))
        };
        take_calls();
        tokio::spawn(async move {
            loop {
                for (request, responder) in take_calls() {
                    let (delay, response) = build_response(request);
                    tokio::spawn(async move {
                        sleep(delay).await;
                        responder.respond(&encode(&response));
                    });
                }
                sleep(Duration::from_millis(5)).await;
            }
        });
    }
}

pub async fn write_backup(cluster: &Cluster) -> Result<()> {
    let config = cluster.format_config(0);
    cluster.require_command(&format!("station backup backup.bin {config}")).await.map(drop)
}

pub async fn restore_backup(cluster: &Cluster) -> Result<()> {
    let (config, node) = (cluster.format_config(0), cluster.organizations[0].node(0));
    node.wipe_disk()?;
    std::fs::remove_file(node.directory().join("identity/heads.log"))?;
    cluster.require_command(&format!("station restore backup.bin {config}")).await?;
    node.start()?;
    retry_until_ok(SETUP_TIMEOUT, || node.get_status()).await?;
    certify_key(cluster, "key.json").await
}

/// Writes a new station key of organization 0 to `file_name`, and its member list to `file_name`.members.
pub async fn certify_key(cluster: &Cluster, file_name: &str) -> Result<()> {
    let (config, root_key) = (cluster.format_config(0), cluster.organizations[0].root_key());
    save_key(cluster.federation.directory().join(format!("{file_name}.root")), root_key)?;
    cluster
        .require_command(&format!("station request-key --output {file_name}.request {config}"))
        .await?;
    let options = format!("--root-key {file_name}.root --output {file_name}");
    cluster.require_command(&format!("station certify {file_name}.request {options}")).await?;
    let directory = cluster.federation.directory();
    cluster.federation.save_consortium_files(directory)?;
    let key: serde_json::Value =
        realmlog_client::files::read_json_file(&directory.join(file_name))?;
    let id = anyhow::Context::context(
        key["certificate_id"].as_str(),
        "the key file has no certificate_id",
    )?;
    let command = format!("consortium sign-members {id} --output {file_name}.members");
    cluster.require_command(&command).await.map(drop)
}

pub fn build_evidence_response(fixture: &Fixture, requests: &[EvidenceRequest]) -> Response {
    let mut objects = fixture.list_evidence();
    objects.retain(|object| requests.iter().any(|request| request.id == object.compute_id()));
    Response::Evidence(objects)
}

/// Returns commits `first_number` to `last_number` of `realm`, as its station certifies them for the mock.
pub async fn fetch_page(
    cluster: &Cluster,
    realm: RealmId,
    first_number: u64,
    last_number: u64,
) -> Result<Vec<u8>> {
    let request = PageRequest { realm, first_number, last_number, max_bytes: MAX_PAGE_BYTES };
    let link = Link::Organization(cluster.organizations[0].id());
    match cluster.mock.send_request(link, &Request::History(request)).await? {
        Response::History(page) => Ok(page),
        response => bail!("the response for commit {first_number} is {response:?}"),
    }
}
