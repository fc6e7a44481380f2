//! `bench evidence`: many servers lack the same bundles at once, because the pushes were lost.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use realmlog_client::{Client, Credential, GrantRequest};
use realmlog_protocol::{Basis, RealmId, SigningKey, Submission};
use realmlog_testkit::{
    LinkRule, LocalFederation, Node, OrganizationSpec, PeerSelector, partition_nodes,
    partition_nodes_one_way,
};
use serde::Serialize;

use super::checks::{ExpectedHead, wait_for_current_head, wait_for_links};
use super::deliveries::DeliveryRecorder;
use super::lying_source::LyingSource;
use super::setup::{
    ServerArguments, add_link_rule, create_realm, enroll_persons, list_identities, list_nodes,
    list_single_node_specs, read_counters, reserve_cpus, sum_cpu_seconds,
};
use super::traffic::{
    LiveTraffic, Sample, TrafficLog, Writer, commit_events, count_seconds, observe_interval,
    sign_post,
};
use crate::clock::get_time;
use crate::model::Micros;
use crate::observer::Violations;
use crate::session::report_progress;

const SIGNER_INDEX: usize = 0;
const STATION_INDEX: usize = 1;
const FIRST_SERVER_INDEX: usize = 2;
/// The station and this many servers share the realm of the live traffic.
const LIVE_SERVER_COUNT: usize = 2;
const LIVE_EVENTS_PER_SECOND: u64 = 500;
const EVENTS_PER_REQUEST: usize = 1000;
/// Just below the timeout of a small evidence request, so that a slow source never fails outright.
const SLOW_SOURCE_DELAY_MS: f64 = 1200.0;
/// The workloads' `failover_seconds`. A post that is answered later counts with its whole latency.
const FAILOVER_LIMIT: Micros = 2_000_000;
/// A killed leader is assumed to answer no post that is scheduled this much later.
const CRASH_MARGIN: Micros = 100_000;
const APPLY_TIMEOUT: Duration = Duration::from_secs(120);

/// The arguments of `bench evidence`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Member organizations of one node each that lack the bundles
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(3..=1000))]
    servers: u16,
    /// New agents, each of which signs one event
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u16).range(1..=30_000))]
    bundles: u16,
    /// The behaviour of the node that the servers ask first
    #[arg(long, default_value = "healthy")]
    first_source: FirstSource,
    /// Seconds of live traffic before the agents' events, which are the control
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..=300))]
    control_seconds: u64,
    #[command(flatten)]
    server: ServerArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum FirstSource {
    /// The station's leader answers
    Healthy,
    /// The leader receives no request, and is killed once the events have committed
    Dead,
    /// Requests take 1.2 s to reach the leader
    Slow,
    /// A mock member relays the commits first, and serves altered evidence
    Lying,
}

/// `docs/benchmarks.md` defines the fields.
#[derive(Serialize)]
pub struct Figures {
    max_builds_per_object: u64,
    max_fetches_per_node_per_object: u64,
    source_egress_bytes: u64,
    all_applied_seconds: f64,
    live_p99_ratio: f64,
    live_p99_ms: f64,
    control_p99_ms: f64,
    failover_seconds: Option<f64>,
    is_failover_within_limit: Option<bool>,
    commit_seconds: f64,
    mean_fetches_per_node_per_object: f64,
    server_cpu_seconds: f64,
    station_cpu_seconds: f64,
}

struct Scenario {
    federation: LocalFederation,
    /// One person of each organization.
    persons: Vec<Client>,
    servers: Vec<Arc<Node>>,
    realm: RealmId,
    agents: Vec<Credential>,
    first_source: FirstSource,
    lying_source: Option<LyingSource>,
}

/// Totals whose increase the report gives.
struct Totals {
    egress_bytes: u64,
    request_count: u64,
    server_cpu_seconds: f64,
    station_cpu_seconds: f64,
}

pub async fn run(arguments: Arguments) -> Result<(Figures, Violations)> {
    let scenario = Scenario::create(&arguments).await?;
    let Scenario { federation, persons, servers, realm, agents, .. } = &scenario;
    let (organizations, owner) = (federation.list_organizations(), &persons[STATION_INDEX]);
    let initial_head = wait_for_current_head(owner, *realm, &federation.list_local_nodes()).await?;
    let sign_event = |agent| sign_post(agent, *realm, initial_head.commit);
    let posts: Vec<_> = agents.iter().map(sign_event).collect();

    let live_members = STATION_INDEX..FIRST_SERVER_INDEX + LIVE_SERVER_COUNT;
    let live_realm =
        create_realm(owner, &list_identities(&persons[live_members.clone()])[1..]).await?;
    let live_nodes = list_nodes(&organizations[live_members.clone()]);
    wait_for_current_head(owner, live_realm, &live_nodes).await?;
    let writers =
        live_members.clone().map(|index| Writer::new(&organizations[index], &persons[index]));
    let recorder = DeliveryRecorder::start(servers, *realm).await?;
    let traffic =
        LiveTraffic::start(owner, live_realm, writers.collect(), LIVE_EVENTS_PER_SECOND).await?;
    let control = observe_interval(arguments.control_seconds).await;

    report_progress(format!("committing one event of each of {} agents", posts.len()));
    let (leader, initial) = (scenario.impair_leader().await?, scenario.read_totals().await?);
    let (start_time, mut violations) = (get_time(), Violations::default());
    let commits = scenario.commit_posts(&posts, &mut violations).await?;
    let commit_seconds = count_seconds(&(start_time..get_time()));
    let head = ExpectedHead::new(*realm, initial_head.event_count, commits.into_iter());
    let fault_time = get_time();
    scenario.fail_sources(&leader, initial_head.commit, head.commit).await?;
    let fetch = start_time..recorder.wait_for_commit(head.commit, APPLY_TIMEOUT).await?;
    let (totals, mut log) = (scenario.read_totals().await?, traffic.stop().await?);

    report_progress("checking the logs");
    let nodes = select_running(federation.list_local_nodes());
    let live_nodes = select_running(live_nodes);
    head.check_nodes(&nodes, &mut violations).await?;
    violations.merge(&log.check_nodes(live_realm, live_members.len() as u64, &live_nodes).await?);
    let find_maximum = async |name| {
        read_counters(&nodes, name).await?.into_iter().max().context("no node is running")
    };
    let failover_seconds = (scenario.first_source == FirstSource::Dead)
        .then(|| remove_failover_samples(&mut log, fault_time));
    let [live_p99_ms, control_p99_ms] =
        [&fetch, &control].map(|interval| log.compute_p99_ms(interval, None));
    let figures = Figures {
        max_builds_per_object: find_maximum("federation_evidence_max_builds_per_object").await?,
        max_fetches_per_node_per_object: find_maximum(
            "federation_evidence_max_requests_per_object",
        )
        .await?,
        source_egress_bytes: totals.egress_bytes.saturating_sub(initial.egress_bytes),
        all_applied_seconds: count_seconds(&fetch),
        live_p99_ratio: live_p99_ms / control_p99_ms,
        live_p99_ms,
        control_p99_ms,
        failover_seconds,
        is_failover_within_limit: failover_seconds
            .map(|seconds| seconds <= count_seconds(&(0..FAILOVER_LIMIT))),
        commit_seconds,
        mean_fetches_per_node_per_object: (totals.request_count - initial.request_count) as f64
            / (servers.len() * posts.len()) as f64,
        server_cpu_seconds: totals.server_cpu_seconds - initial.server_cpu_seconds,
        station_cpu_seconds: totals.station_cpu_seconds - initial.station_cpu_seconds,
    };
    Ok((figures, violations))
}

impl Scenario {
    async fn create(arguments: &Arguments) -> Result<Self> {
        let mut specs =
            vec![OrganizationSpec::new("signer", 1), OrganizationSpec::new("station", 3)];
        specs[SIGNER_INDEX].nodes[0].extra_config = "[federation]\npush_evidence = false\n".into();
        specs.extend(list_single_node_specs("server", arguments.servers.into()));
        reserve_cpus(&mut specs, FIRST_SERVER_INDEX + LIVE_SERVER_COUNT);
        let federation = arguments.server.start_federation(specs).await?;
        let organizations = federation.list_organizations();
        let persons = enroll_persons(&organizations).await?;
        let lying_source = match arguments.first_source {
            FirstSource::Lying => Some(LyingSource::start(&federation).await?),
            _ => None,
        };
        let mut members = list_identities(&persons);
        members.remove(STATION_INDEX);
        members.extend(lying_source.as_ref().map(LyingSource::get_identity));
        let realm = create_realm(&persons[STATION_INDEX], &members).await?;
        report_progress(format!("granting {} agents", arguments.bundles));
        let agents = grant_agents(&persons[SIGNER_INDEX], arguments.bundles).await?;
        let (servers, first_source) =
            (list_nodes(&organizations[FIRST_SERVER_INDEX..]), arguments.first_source);
        wait_for_links(&servers, organizations.len() - 1).await?;
        Ok(Self { federation, persons, servers, realm, agents, first_source, lying_source })
    }

    /// Applies the faults that start before the events are sent, and returns the station's leader.
    async fn impair_leader(&self) -> Result<Arc<Node>> {
        let station = self.federation.organization(STATION_INDEX);
        let leader = station.wait_for_leader().await?;
        // The live traffic must measure the fetches, and not a fault on its own path.
        let servers = &self.servers[LIVE_SERVER_COUNT..];
        match self.first_source {
            FirstSource::Healthy => {}
            FirstSource::Dead => {
                partition_nodes_one_way(servers, std::slice::from_ref(&leader)).await?
            }
            FirstSource::Slow => {
                let peers = PeerSelector::Nodes(vec![leader.id()]);
                let rule =
                    LinkRule { peers, delay_ms: SLOW_SOURCE_DELAY_MS, ..LinkRule::default() };
                add_link_rule(servers, &rule).await?;
            }
            FirstSource::Lying => partition_nodes(station.nodes(), servers).await?,
        }
        Ok(leader)
    }

    async fn commit_posts(
        &self,
        posts: &[Submission],
        violations: &mut Violations,
    ) -> Result<Vec<Basis>> {
        let connection = self.persons[SIGNER_INDEX].connection();
        let station = self.federation.organization(STATION_INDEX).id();
        let commit_chunk = async |chunk| {
            let mut violations = Violations::default();
            let commits = commit_events(connection, station, chunk, &mut violations).await?;
            anyhow::Ok((commits, violations))
        };
        let results = try_join_all(posts.chunks(EVENTS_PER_REQUEST).map(commit_chunk)).await?;
        results.iter().for_each(|(_, chunk_violations)| violations.merge(chunk_violations));
        Ok(results.into_iter().flat_map(|(commits, _)| commits).collect())
    }

    /// Takes the signers' organization offline, and applies the faults that follow the commits.
    async fn fail_sources(&self, leader: &Node, initial: Basis, last: Basis) -> Result<()> {
        self.federation.organization(SIGNER_INDEX).node(0).kill()?;
        if self.first_source == FirstSource::Dead {
            leader.kill()?;
        }
        if let Some(source) = &self.lying_source {
            let numbers = initial.commit_number + 1..=last.commit_number;
            let runs = source.fetch_runs(leader.id().organization, self.realm, numbers).await?;
            let servers = &self.servers[LIVE_SERVER_COUNT..];
            source.relay_runs(runs, &self.agents, servers).await?;
            self.federation.heal_partitions().await?;
            source.wait_for_request(servers).await?;
        }
        Ok(())
    }

    async fn read_totals(&self) -> Result<Totals> {
        let station_nodes = self.federation.organization(STATION_INDEX).nodes().to_vec();
        let sources = select_running(station_nodes.clone());
        let byte_counts = read_counters(&sources, "federation_evidence_bytes_served").await?;
        let request_counts =
            read_counters(&self.servers, "federation_evidence_objects_requested").await?;
        Ok(Totals {
            egress_bytes: byte_counts.iter().sum(),
            request_count: request_counts.iter().sum(),
            server_cpu_seconds: sum_cpu_seconds(&self.servers)?,
            station_cpu_seconds: sum_cpu_seconds(&station_nodes)?,
        })
    }
}

/// Removes the posts that were answered within [`FAILOVER_LIMIT`] of the leader's death, and returns
/// how many seconds after it the last one that was scheduled by then committed.
fn remove_failover_samples(log: &mut TrafficLog, crash_time: Micros) -> f64 {
    let get_answer_time = |sample: &Sample| sample.scheduled_time + sample.commit_latency;
    let interrupted =
        log.samples.iter().filter(|sample| sample.scheduled_time < crash_time + CRASH_MARGIN);
    let end_time = interrupted.map(get_answer_time).fold(crash_time, Micros::max);
    let exempt_interval = crash_time..crash_time + FAILOVER_LIMIT;
    log.samples.retain(|sample| !exempt_interval.contains(&get_answer_time(sample)));
    count_seconds(&(crash_time..end_time))
}

fn select_running(nodes: Vec<Arc<Node>>) -> Vec<Arc<Node>> {
    nodes.into_iter().filter(|node| node.is_running()).collect()
}

async fn grant_agents(person: &Client, count: u16) -> Result<Vec<Credential>> {
    let keys: Vec<_> = (0..count).map(|_| SigningKey::generate()).collect();
    let create_request = |(index, key): (usize, &SigningKey)| {
        GrantRequest::agent(format!("agent-{index}"), key.public_key())
    };
    let bundles =
        person.issue_grants(keys.iter().enumerate().map(create_request).collect()).await?;
    keys.into_iter().zip(bundles).map(|(key, bundle)| Ok(Credential::new(key, bundle)?)).collect()
}
