//! `bench subscriptions`: many streams at one node of a three-node station, some of them paused.
//!
//! The active streams are measured in three phases: alone, beside the paused streams, and while
//! those catch up.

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
use tokio::runtime::{Builder, Runtime};
use tokio::time::Instant;

use crate::report::LatencyHistogram;

const NODE_COUNT: usize = 3;
const PAUSED_CLIENT_THREADS: usize = 2;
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
    /// Further streams that are not read in the second phase, and catch up in the third
    #[arg(long, default_value_t = 100)]
    paused: usize,
    /// The agents that share each kind of stream, each with its own key and connection
    #[arg(long, default_value_t = 1_000)]
    agents: usize,
    /// The realms that the streams are spread over
    #[arg(long, default_value_t = 100)]
    realms: usize,
    /// Events per second in each realm
    #[arg(long, default_value_t = 5)]
    rate: u32,
    /// Seconds of each phase
    #[arg(long, default_value_t = 10)]
    duration: u16,
    /// The size of each message
    #[arg(long, default_value_t = 256)]
    body_bytes: u16,
}

/// Latency is from an event's scheduled submission to its arrival at an active subscriber.
#[derive(Serialize)]
pub struct Report {
    /// Events that a stream got out of order or with the wrong content.
    pub violation_count: u64,
    subscription_count: usize,
    control: PhaseReport,
    #[serde(flatten)]
    paused: PhaseReport,
    resuming: PhaseReport,
}

#[derive(Serialize)]
struct PhaseReport {
    messages_per_second: f64,
    latency_p50_ms: f64,
    latency_p99_ms: f64,
    /// Leaves out the time in which the buffers of paused streams fill.
    second_half_p99_ms: f64,
    node_cores: f64,
    node_memory_mib: u64,
}

/// The latencies in a whole phase, and in its second half.
type Latencies = Arc<Mutex<[LatencyHistogram; 2]>>;

/// When each event of one phase in one realm is due, and what it holds.
#[derive(Clone, Copy)]
struct Schedule {
    phase: &'static str,
    start: Instant,
    arguments: Arguments,
}

impl Schedule {
    fn list_events(self) -> impl ExactSizeIterator<Item = (Instant, String)> {
        let Arguments { rate, duration, body_bytes, .. } = self.arguments;
        (0..rate.saturating_mul(duration.into())).map(move |number| {
            let content = format!("{} {number}", self.phase);
            let padding = " ".repeat(usize::from(body_bytes).saturating_sub(content.len()));
            (self.start + Duration::from_secs(number.into()) / rate, content + &padding)
        })
    }
}

/// Runs the paused clients, so that their work delays the active ones only through the node.
struct PausedClientRuntime(Option<Runtime>);

impl Drop for PausedClientRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[derive(Clone)]
struct Scenario {
    writer: Client,
    node: Arc<Node>,
    realms: Vec<RealmId>,
    arguments: Arguments,
}

/// Open streams, and the number of wrong events that they have returned.
struct Streams {
    subscriptions: Vec<Subscription>,
    violation_count: u64,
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
    let scenario = Scenario { writer, node, realms, arguments };
    let runtime =
        Builder::new_multi_thread().worker_threads(PAUSED_CLIENT_THREADS).enable_all().build()?;
    let (paused_runtime, _guard) = (runtime.handle().clone(), PausedClientRuntime(Some(runtime)));

    let mut active = scenario.clone().open_streams(arguments.subscriptions).await?;
    let control = scenario.measure_phase("control", &mut active).await?;
    let paused_streams =
        paused_runtime.spawn(scenario.clone().open_streams(arguments.paused)).await??;
    let paused = scenario.measure_phase("paused", &mut active).await?;
    let catch_up = |subscription| paused_runtime.spawn(read_backlog(subscription, arguments));
    let resumed_readers = Vec::from_iter(paused_streams.subscriptions.into_iter().map(catch_up));
    let resuming = scenario.measure_phase("resuming", &mut active).await?;
    let resumed_violations =
        try_join_all(resumed_readers).await?.into_iter().sum::<Result<u64>>()?;
    Ok(Report {
        violation_count: active.violation_count + resumed_violations,
        subscription_count: arguments.subscriptions + arguments.paused,
        control,
        paused,
        resuming,
    })
}

impl Scenario {
    /// Opens `stream_count` streams at the realms' heads, in turn over the realms.
    async fn open_streams(self, stream_count: usize) -> Result<Streams> {
        let Self { writer, node, realms, arguments } = &self;
        let heads = &try_join_all(realms.iter().map(|realm| writer.get_head(*realm))).await?;
        let create_agent = |_| async {
            let connection = Connection::new(ConnectionOptions::new([node.client_url()]))?;
            let credential = writer.delegate("reader", Scope::ANY, GRANT_LIFETIME).await?;
            anyhow::Ok(Client::new(connection, credential))
        };
        let agents = stream::iter(0..arguments.agents.min(stream_count)).map(create_agent);
        let agents: &Vec<_> = &agents.buffered(SETUP_CONCURRENCY).try_collect().await?;
        let open_subscription = |index: usize| async move {
            let after = Some(heads[index % realms.len()].get_cursor());
            let mut subscription = agents[index * agents.len() / stream_count].subscribe(
                realms[index % realms.len()],
                EventQuery { after, ..EventQuery::default() },
            );
            subscription.next_item().await.map(|_| subscription)
        };
        let subscriptions = stream::iter(0..stream_count).map(open_subscription);
        let subscriptions = subscriptions.buffered(SETUP_CONCURRENCY).try_collect().await?;
        Ok(Streams { subscriptions, violation_count: 0 })
    }

    async fn measure_phase(
        &self,
        phase: &'static str,
        streams: &mut Streams,
    ) -> Result<PhaseReport> {
        let Self { writer, node, realms, arguments } = self;
        let (start, usage_before) = (Instant::now(), node.read_resource_usage()?);
        let realm_interval = Duration::from_secs(1) / arguments.rate / realms.len() as u32;
        let get_schedule = |index: usize| Schedule {
            phase,
            start: start + realm_interval * (index % realms.len()) as u32,
            arguments: *arguments,
        };
        let latencies = Latencies::default();
        let spawn_reader = |(index, mut subscription)| {
            let (schedule, latencies) = (get_schedule(index), latencies.clone());
            tokio::spawn(async move {
                (read_events(&mut subscription, schedule, &latencies).await, subscription)
            })
        };
        let readers = Vec::from_iter(streams.subscriptions.drain(..).enumerate().map(spawn_reader));
        let post_to_realm =
            |(index, realm): (usize, &RealmId)| post_events(writer, *realm, get_schedule(index));
        try_join_all(realms.iter().enumerate().map(post_to_realm)).await?;
        for (violation_count, subscription) in try_join_all(readers).await? {
            streams.violation_count += violation_count?;
            streams.subscriptions.push(subscription);
        }
        let (seconds, usage) = (start.elapsed().as_secs_f64(), node.read_resource_usage()?);
        let [whole_phase, second_half] = &*latencies.lock();
        Ok(PhaseReport {
            messages_per_second: whole_phase.get_count() as f64 / seconds,
            latency_p50_ms: whole_phase.get_quantile_ms(0.5),
            latency_p99_ms: whole_phase.get_quantile_ms(0.99),
            second_half_p99_ms: second_half.get_quantile_ms(0.99),
            node_cores: (usage.cpu_seconds - usage_before.cpu_seconds) / seconds,
            node_memory_mib: usage.anonymous_memory_bytes >> 20,
        })
    }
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
    subscription: &mut Subscription,
    schedule: Schedule,
    latencies: &Latencies,
) -> Result<u64> {
    let (event_count, mut violation_count) = (schedule.list_events().len(), 0);
    for (index, (due_time, expected)) in schedule.list_events().enumerate() {
        let event = tokio::time::timeout(EVENT_TIMEOUT, subscription.next_event()).await??;
        let latency_us = due_time.elapsed().as_micros().try_into()?;
        violation_count += u64::from(event.content.as_deref() != Some(expected.as_bytes()));
        let [whole_phase, second_half] = &mut *latencies.lock();
        whole_phase.record(latency_us);
        if index >= event_count / 2 {
            second_half.record(latency_us);
        }
    }
    Ok(violation_count)
}

/// Reads all events since a paused stream was opened, and returns the number of wrong ones.
async fn read_backlog(mut subscription: Subscription, arguments: Arguments) -> Result<u64> {
    let (unused_latencies, mut violation_count) = (Latencies::default(), 0);
    for phase in ["paused", "resuming"] {
        let schedule = Schedule { phase, start: Instant::now(), arguments };
        violation_count += read_events(&mut subscription, schedule, &unused_latencies).await?;
    }
    Ok(violation_count)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { violation_count, subscription_count, control, paused, resuming } = self;
        write!(
            formatter,
            "control:  {control}\npaused:   {paused}\nresuming: {resuming}\n\
             {subscription_count} subscriptions, {violation_count} violations"
        )
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            messages_per_second,
            latency_p50_ms,
            latency_p99_ms,
            second_half_p99_ms,
            node_cores,
            node_memory_mib,
        } = self;
        write!(
            formatter,
            "{messages_per_second:.0} messages/s, p50 {latency_p50_ms:.1} ms, \
             p99 {latency_p99_ms:.1} ms (second half {second_half_p99_ms:.1} ms), \
             {node_cores:.2} cores, {node_memory_mib} MiB"
        )
    }
}
