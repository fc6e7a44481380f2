//! `bench reads`: the latency of authenticated reads at random positions of one realm.

use std::fmt;
use std::time::Instant;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::IndexedRandom;
use realmlog_client::{Client, Content, Draft, EventQuery};
use realmlog_protocol::{Action, Cursor, EventId, ExpectedVersion, RealmId};
use realmlog_testkit::{FederationOptions, LocalFederation};
use serde::Serialize;

use crate::report::LatencyHistogram;

const NODE_COUNT: usize = 3;
const BATCH_EVENTS: usize = 1_000;
const CONCURRENT_BATCHES: usize = 8;
/// Every tenth event writes a record. The reads are aimed at those events.
const RECORD_INTERVAL: usize = 10;
const BODY_BYTES: usize = 256;
const PAGE_EVENTS: usize = 100;
const SAMPLE_COUNT: usize = 2_000;

/// The arguments of `bench reads`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The length of the log, rounded up to a multiple of 1000
    #[arg(long, default_value_t = 30_000, value_parser = clap::value_parser!(u32).range(1..))]
    events: u32,
}

/// Each latency includes the token check, the read barrier and the SDK's decoding and proof check.
#[derive(Serialize)]
pub struct Report {
    /// Reads that returned the wrong content.
    pub violation_count: u64,
    event_count: u64,
    page: Latency,
    record: Latency,
    event: Latency,
}

#[derive(Serialize)]
struct Latency {
    p50_ms: f64,
    p99_ms: f64,
}

/// A committed `record.put`, whose key is its number.
struct Target {
    number: usize,
    event_id: EventId,
    version: u64,
}

/// Runs the benchmark.
pub async fn run(arguments: Arguments) -> Result<Report> {
    let federation =
        LocalFederation::start(FederationOptions::new(std::env::current_exe()?), 1, NODE_COUNT)
            .await?;
    let client = federation.organization(0).enroll_person("reader").await?;
    let realm = client.create_realm("realm", client.credential().organization_id()).await?;
    let batches = stream::iter((0..arguments.events as usize).step_by(BATCH_EVENTS));
    let spawn_batch =
        async |first_number| tokio::spawn(write_batch(client.clone(), realm, first_number)).await?;
    let targets: Vec<_> =
        batches.map(spawn_batch).buffer_unordered(CONCURRENT_BATCHES).try_concat().await?;

    let read_page = async |target: &Target| {
        let query = EventQuery {
            after: Some(Cursor::from_record_version(target.version - 1)),
            limit: Some(PAGE_EVENTS),
            ..EventQuery::default()
        };
        Ok(client
            .list_events(realm, &query)
            .await?
            .events
            .into_iter()
            .next()
            .and_then(|event| event.content))
    };
    let read_record = async |target: &Target| {
        let record =
            client.get_record(realm, realm.get_root_circle(), &target.number.to_string()).await?;
        Ok(record.and_then(|record| record.value))
    };
    let read_event =
        async |target: &Target| Ok(client.get_event(realm, target.event_id).await?.event.content);
    let mut violation_count = 0;
    Ok(Report {
        event_count: client.get_head(realm).await?.event_count,
        page: measure_reads(&targets, read_page, &mut violation_count).await?,
        record: measure_reads(&targets, read_record, &mut violation_count).await?,
        event: measure_reads(&targets, read_event, &mut violation_count).await?,
        violation_count,
    })
}

fn create_content(number: usize) -> String {
    format!("{number:BODY_BYTES$}")
}

async fn write_batch(client: Client, realm: RealmId, first_number: usize) -> Result<Vec<Target>> {
    let (circle, mut drafts) = (realm.get_root_circle(), Vec::new());
    for number in first_number..first_number + BATCH_EVENTS {
        let content = create_content(number);
        drafts.push(match number % RECORD_INTERVAL {
            0 => {
                client
                    .create_record_draft(
                        realm,
                        circle,
                        &number.to_string(),
                        content,
                        ExpectedVersion::Absent,
                    )
                    .await?
            }
            _ => Draft::new(circle, Action::MessagePost, content),
        });
    }
    let commits =
        client.send_all(realm, drafts).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
    let puts = (first_number..).zip(commits).step_by(RECORD_INTERVAL);
    Ok(puts
        .map(|(number, put)| Target {
            number,
            event_id: put.event_id,
            version: put.get_record_version(),
        })
        .collect())
}

async fn measure_reads(
    targets: &[Target],
    read: impl AsyncFn(&Target) -> Result<Option<Content>>,
    violation_count: &mut u64,
) -> Result<Latency> {
    let mut latencies = LatencyHistogram::default();
    let samples = Vec::from_iter(targets.sample(&mut rand::rng(), SAMPLE_COUNT));
    for target in samples {
        let start = Instant::now();
        let content = read(target).await?;
        latencies.record(start.elapsed().as_micros().try_into()?);
        *violation_count +=
            u64::from(content.as_deref() != Some(create_content(target.number).as_bytes()));
    }
    Ok(Latency { p50_ms: latencies.get_quantile_ms(0.5), p99_ms: latencies.get_quantile_ms(0.99) })
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, Latency { p50_ms, p99_ms }) in
            [("page", &self.page), ("record", &self.record), ("event", &self.event)]
        {
            writeln!(formatter, "{name}: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms")?;
        }
        write!(formatter, "{} events, {} violations", self.event_count, self.violation_count)
    }
}
