//! `bench subscriptions`: many streams at one node of a three-node station, some of them paused.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use realmlog_client::{Client, Connection, ConnectionOptions, EventQuery, Subscription};
use realmlog_protocol::{RealmId, Scope};
use realmlog_testkit::{FederationOptions, LocalFederation, Node};
use serde::Serialize;
use tokio::time::Instant;

use crate::report::LatencyHistogram;

const NODE_COUNT: usize = 3;
const SETUP_CONCURRENCY: usize = 128;
const GRANT_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
/// A stream that takes longer for one event fails the run.
const EVENT_TIMEOUT: Duration = Duration::from_secs(120);

/// The arguments of `bench subscriptions`.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Arguments {
    /// Streams that are read continuously
    #[arg(long, default_value_t = 10_000)]
    subscriptions: usize,
    /// Further streams that are read only after the measurement
    #[arg(long, default_value_t = 100)]
    paused: usize,
    /// The agents that share the streams, each with its own key and connection
    #[arg(long, default_value_t = 1_000)]
    agents: usize,
    /// The realms that the streams are spread over
    #[arg(long, default_value_t = 100)]
    realms: usize,
    /// Events per second in each realm
    #[arg(long, default_value_t = 5)]
    rate: u32,
    /// Seconds to measure
    #[arg(long, default_value_t = 10)]
    duration: u16,
    /// The size of each message
    #[arg(long, default_value_t = 256)]
    body_bytes: u16,
}

/// Latency is from an event's scheduled submission to its arrival at a subscriber.
#[derive(Serialize)]
pub struct Report {
    /// Events that a stream got out of order or with the wrong content.
    pub violation_count: u64,
    subscription_count: usize,
    messages_per_second: f64,
    latency_p50_ms: f64,
    latency_p99_ms: f64,
    node_cores: f64,
    node_memory_mib: u64,
}

/// When each event of a realm is due, and what it holds.
#[derive(Clone, Copy)]
struct Schedule {
    start: Instant,
    arguments: Arguments,
}

impl Schedule {
    fn list_events(self) -> impl Iterator<Item = (Instant, String)> {
        let Arguments { rate, duration, body_bytes, .. } = self.arguments;
        (0..rate.saturating_mul(duration.into())).map(move |number| {
            let content = number.to_string();
            let padding = " ".repeat(usize::from(body_bytes).saturating_sub(content.len()));
            (self.start + Duration::from_secs(number.into()) / rate, content + &padding)
        })
    }
}

/// Runs the benchmark.
pub async fn run(arguments: Arguments) -> Result<Report> {
    let Arguments { agents, realms, rate, duration, .. } = arguments;
    ensure!(
        agents > 0 && realms > 0 && rate > 0 && duration > 0,
        "--agents, --realms, --rate and --duration must be above 0"
    );
    let federation =
        LocalFederation::start(FederationOptions::new(std::env::current_exe()?), 1, NODE_COUNT)
            .await?;
    let organization = federation.organization(0);
    let (writer, node) =
        (organization.enroll_person("writer").await?, organization.wait_for_leader().await?);
    let realms =
        try_join_all((0..realms).map(|_| writer.create_realm("realm", organization.id()))).await?;
    let subscriptions = open_subscriptions(&writer, &node, &realms, arguments).await?;

    let (start, usage_before) = (Instant::now(), node.read_resource_usage()?);
    let realm_interval = Duration::from_secs(1) / rate / realms.len() as u32;
    let get_schedule = |index: usize| Schedule {
        start: start + realm_interval * (index % realms.len()) as u32,
        arguments,
    };
    let latencies = Arc::new(Mutex::new(LatencyHistogram::default()));
    let mut readers = subscriptions.into_iter().enumerate().map(|(index, subscription)| {
        tokio::spawn(read_events(subscription, get_schedule(index), latencies.clone()))
    });
    let active_readers = Vec::from_iter(readers.by_ref().take(arguments.subscriptions));
    try_join_all(
        realms
            .iter()
            .enumerate()
            .map(|(index, realm)| post_events(&writer, *realm, get_schedule(index))),
    )
    .await?;
    let mut violation_counts = try_join_all(active_readers).await?;
    let (seconds, usage, measured) =
        (start.elapsed().as_secs_f64(), node.read_resource_usage()?, latencies.lock().clone());
    violation_counts.extend(try_join_all(readers).await?);

    Ok(Report {
        violation_count: violation_counts.into_iter().sum::<Result<_>>()?,
        subscription_count: arguments.subscriptions + arguments.paused,
        messages_per_second: measured.get_count() as f64 / seconds,
        latency_p50_ms: measured.get_quantile_ms(0.5),
        latency_p99_ms: measured.get_quantile_ms(0.99),
        node_cores: (usage.cpu_seconds - usage_before.cpu_seconds) / seconds,
        node_memory_mib: usage.anonymous_memory_bytes >> 20,
    })
}

/// Opens the streams at `node`, in turn over `realms`, each after the genesis.
async fn open_subscriptions(
    person: &Client,
    node: &Node,
    realms: &[RealmId],
    arguments: Arguments,
) -> Result<Vec<Subscription>> {
    let create_agent = async |_| {
        let connection = Connection::new(ConnectionOptions::new([node.client_url()]))?;
        anyhow::Ok(Client::new(
            connection,
            person.delegate("reader", Scope::ANY, GRANT_LIFETIME).await?,
        ))
    };
    let agents: Vec<_> = stream::iter(0..arguments.agents)
        .map(create_agent)
        .buffered(SETUP_CONCURRENCY)
        .try_collect()
        .await?;
    let subscription_count = arguments.subscriptions + arguments.paused;
    let open_subscription = async |index: usize| {
        let query = EventQuery { after: Some(Default::default()), ..EventQuery::default() };
        let mut subscription = agents[index * agents.len() / subscription_count]
            .subscribe(realms[index % realms.len()], query);
        subscription.next_item().await?;
        Ok(subscription)
    };
    stream::iter(0..subscription_count)
        .map(open_subscription)
        .buffered(SETUP_CONCURRENCY)
        .try_collect()
        .await
}

async fn post_events(writer: &Client, realm: RealmId, schedule: Schedule) -> Result<()> {
    for (due_time, content) in schedule.list_events() {
        tokio::time::sleep_until(due_time).await;
        writer.post_message(realm, realm.get_root_circle(), content).await?;
    }
    Ok(())
}

/// Reads every scheduled event and returns the number of wrong ones.
async fn read_events(
    mut subscription: Subscription,
    schedule: Schedule,
    latencies: Arc<Mutex<LatencyHistogram>>,
) -> Result<u64> {
    let mut violation_count = 0;
    for (due_time, expected) in schedule.list_events() {
        let event = tokio::time::timeout(EVENT_TIMEOUT, subscription.next_event()).await??;
        latencies.lock().record(due_time.elapsed().as_micros().try_into()?);
        violation_count += u64::from(event.content.as_deref() != Some(expected.as_bytes()));
    }
    Ok(violation_count)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            violation_count,
            subscription_count,
            messages_per_second,
            latency_p50_ms,
            latency_p99_ms,
            node_cores,
            node_memory_mib,
        } = self;
        write!(
            formatter,
            "{subscription_count} subscriptions, {messages_per_second:.0} messages/s, \
             p50 {latency_p50_ms:.1} ms, p99 {latency_p99_ms:.1} ms, \
             {node_cores:.2} cores, {node_memory_mib} MiB, {violation_count} violations"
        )
    }
}
