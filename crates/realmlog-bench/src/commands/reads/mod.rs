//! `bench reads`: the latency of authenticated reads of one realm.

mod population;

use std::fmt;
use std::time::Instant;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use realmlog_client::{
    Client, Content, Context, Contexts, EventOrder, EventQuery, EventView, RecordListQuery,
};
use realmlog_protocol::Permission;
use realmlog_testkit::{FederationOptions, LocalFederation};
use serde::Serialize;

use self::population::{
    BATCH_EVENTS, Population, RECORD_INTERVAL, WrittenEvent, format_content, format_key,
};
use crate::report::LatencyHistogram;

const NODE_COUNT: usize = 3;
const FORWARD_PAGE_EVENTS: usize = 100;
/// The `limit` of the other pages.
const PAGE_ITEMS: usize = 50;
const MAX_SAMPLE_COUNT: usize = 2_000;
/// Of the posts, records and edits, 2 in 1,000 are edits. All circles are created at the start.
const ACTIONS: [Permission; 4] = [
    Permission::MessagePost,
    Permission::RecordPut,
    Permission::MessageEdit,
    Permission::CircleCreate,
];

/// The arguments of `bench reads`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The length of the log, rounded up to a multiple of 1000. A third of the events write records
    #[arg(long, default_value_t = 30_000, value_parser = clap::value_parser!(u32).range(1..))]
    events: u32,
    /// Afterwards, run this shell command in a context that reads the realm, whose name is `realm`
    #[arg(long, value_name = "COMMAND")]
    client_command: Option<String>,
}

/// Each latency includes the token check, the read barriers and the SDK's decoding and proof check.
#[derive(Serialize)]
pub struct Report {
    /// Reads that returned the wrong content.
    pub violation_count: u64,
    event_count: usize,
    record_count: usize,
    page: Latency,
    record: Latency,
    event: Latency,
    newest_page_p99_ms: f64,
    circle_page_p99_ms: f64,
    author_page_p99_ms: f64,
    action_page_p99_ms: f64,
    time_page_p99_ms: f64,
    message_page_p99_ms: f64,
    record_prefix_p99_ms: f64,
    /// The reads that build the indexes. The percentiles above leave them out.
    first_use_ms: FirstUse,
}

#[derive(Serialize)]
struct Latency {
    p50_ms: f64,
    p99_ms: f64,
}

#[derive(Serialize)]
struct FirstUse {
    newest_page: f64,
    /// All events of the rarest circle, which indexes the whole log.
    rare_circle: f64,
    /// All events of the rarest author, after that.
    rare_author: f64,
    record_prefix: f64,
}

/// Each read returns whether its result was right.
struct Reads<'a> {
    population: &'a Population,
    client: &'a Client,
    /// The events of each circle, and of each author, in log order.
    circle_events: Vec<Vec<&'a WrittenEvent>>,
    author_events: Vec<Vec<&'a WrittenEvent>>,
    /// The events of each of [`ACTIONS`].
    action_events: [Vec<&'a WrittenEvent>; 4],
    /// The `record.put` events, in order of number and so of key.
    puts: Vec<(usize, &'a WrittenEvent)>,
}

struct Timer {
    sample_count: usize,
    violation_count: u64,
}

/// Runs the benchmark.
pub async fn run(arguments: Arguments) -> Result<Report> {
    let options = FederationOptions::new(std::env::current_exe()?);
    let federation = LocalFederation::start(options, 1, NODE_COUNT).await?;
    let event_count = (arguments.events as usize).next_multiple_of(BATCH_EVENTS);
    let population = Population::create(&federation.organization(0), event_count).await?;
    let sample_count = MAX_SAMPLE_COUNT.min(event_count / 10);
    let (reads, mut timer) = (Reads::new(&population), Timer { sample_count, violation_count: 0 });
    let (circle_count, author_count) = (population.circles.len(), population.authors.len());
    let first_use_ms = FirstUse {
        newest_page: timer.time_read(reads.read_newest_page()).await?,
        rare_circle: timer.time_read(reads.read_circle(circle_count - 1, usize::MAX)).await?,
        rare_author: timer.time_read(reads.read_author(author_count - 1, usize::MAX)).await?,
        record_prefix: timer.time_read(reads.read_record_prefix(0)).await?,
    };
    let read_circle = async |rng: &mut StdRng| {
        reads.read_circle(rng.random_range(0..circle_count), PAGE_ITEMS).await
    };
    let read_author = async |rng: &mut StdRng| {
        reads.read_author(rng.random_range(0..author_count), PAGE_ITEMS).await
    };
    let read_prefix =
        async |rng: &mut StdRng| reads.read_record_prefix(reads.choose_put(rng).0).await;
    let report = Report {
        event_count: population.events.len(),
        record_count: reads.puts.len(),
        page: timer.sample_reads(async |rng| reads.read_forward_page(rng).await).await?,
        record: timer.sample_reads(async |rng| reads.read_record(rng).await).await?,
        event: timer.sample_reads(async |rng| reads.read_event(rng).await).await?,
        newest_page_p99_ms: timer
            .sample_reads(async |_| reads.read_newest_page().await)
            .await?
            .p99_ms,
        circle_page_p99_ms: timer.sample_reads(read_circle).await?.p99_ms,
        author_page_p99_ms: timer.sample_reads(read_author).await?.p99_ms,
        action_page_p99_ms: timer
            .sample_reads(async |rng| reads.read_action(rng).await)
            .await?
            .p99_ms,
        time_page_p99_ms: timer.sample_reads(async |rng| reads.read_time(rng).await).await?.p99_ms,
        message_page_p99_ms: timer
            .sample_reads(async |rng| reads.read_message(rng).await)
            .await?
            .p99_ms,
        record_prefix_p99_ms: timer.sample_reads(read_prefix).await?.p99_ms,
        first_use_ms,
        violation_count: timer.violation_count,
    };
    if let Some(command) = &arguments.client_command {
        run_client_command(command, &federation, reads.client).await?;
    }
    Ok(report)
}

/// Runs `command` with a context of `client`. Its output goes to standard error.
async fn run_client_command(
    command: &str,
    federation: &LocalFederation,
    client: &Client,
) -> Result<()> {
    let directory = federation.directory();
    let credential_path = directory.join("reader.json");
    client.credential().save(&credential_path)?;
    let endpoints = federation.organization(0).get_connection_options().endpoints;
    let mut contexts = Contexts::load(&directory.join("contexts.toml"))?;
    let context =
        Context { endpoints, credential_path: Some(credential_path), ca_certificate_path: None };
    contexts.insert("reader", context);
    contexts.save()?;
    let mut shell = tokio::process::Command::new("sh");
    shell.args(["-c", command]).env("REALMLOG_HOME", directory).stdout(std::io::stderr());
    let status = shell.status().await?;
    ensure!(status.success(), "--client-command {command:?} ended with {status}");
    Ok(())
}

impl Timer {
    /// Returns the milliseconds that `read` took.
    async fn time_read(&mut self, read: impl Future<Output = Result<bool>>) -> Result<f64> {
        let start = Instant::now();
        self.violation_count += u64::from(!read.await?);
        Ok(start.elapsed().as_secs_f64() * 1e3)
    }

    async fn sample_reads(
        &mut self,
        read: impl AsyncFn(&mut StdRng) -> Result<bool>,
    ) -> Result<Latency> {
        let (mut latencies, mut rng) = (LatencyHistogram::default(), StdRng::seed_from_u64(1));
        for _ in 0..self.sample_count {
            latencies.record((self.time_read(read(&mut rng)).await? * 1e3) as _);
        }
        Ok(Latency {
            p50_ms: latencies.get_quantile_ms(0.5),
            p99_ms: latencies.get_quantile_ms(0.99),
        })
    }
}

impl<'a> Reads<'a> {
    fn new(population: &'a Population) -> Self {
        let mut circle_events = vec![Vec::new(); population.circles.len()];
        let mut author_events = vec![Vec::new(); population.authors.len()];
        let mut puts = Vec::new();
        for event in &population.events {
            circle_events[event.circle_index].push(event);
            author_events[event.author_index].push(event);
            puts.extend(
                event.number.filter(|number| number % RECORD_INTERVAL == 0).zip(Some(event)),
            );
        }
        puts.sort_unstable_by_key(|(number, _)| *number);
        let action_events = ACTIONS.map(|action| {
            Vec::from_iter(population.events.iter().filter(|event| event.action == action))
        });
        Self {
            population,
            client: &population.authors[0],
            circle_events,
            author_events,
            action_events,
            puts,
        }
    }

    fn choose_put(&self, rng: &mut StdRng) -> (usize, &WrittenEvent) {
        *self.puts.choose(rng).expect("the first numbered event is a put")
    }

    async fn read_forward_page(&self, rng: &mut StdRng) -> Result<bool> {
        let events = &self.population.events;
        let index = rng.random_range(0..events.len());
        let query = EventQuery { after: Some(events[index].cursor), ..EventQuery::default() };
        self.read_events(query, FORWARD_PAGE_EVENTS, events[index + 1..].iter()).await
    }

    async fn read_newest_page(&self) -> Result<bool> {
        self.read_events(select_newest(), PAGE_ITEMS, self.population.events.iter().rev()).await
    }

    async fn read_circle(&self, index: usize, limit: usize) -> Result<bool> {
        let query = EventQuery { circle: Some(self.population.circles[index]), ..select_newest() };
        self.read_events(query, limit, self.circle_events[index].iter().rev().copied()).await
    }

    async fn read_author(&self, index: usize, limit: usize) -> Result<bool> {
        let author = Some(self.population.authors[index].credential().identity());
        let expected = self.author_events[index].iter().rev().copied();
        self.read_events(EventQuery { author, ..select_newest() }, limit, expected).await
    }

    async fn read_action(&self, rng: &mut StdRng) -> Result<bool> {
        let index = rng.random_range(0..ACTIONS.len());
        let query = EventQuery { action: Some(ACTIONS[index]), ..select_newest() };
        self.read_events(query, PAGE_ITEMS, self.action_events[index].iter().rev().copied()).await
    }

    /// Reads the first events from the time of a random one.
    async fn read_time(&self, rng: &mut StdRng) -> Result<bool> {
        let events = &self.population.events;
        let since = events[rng.random_range(0..events.len())].timestamp;
        let expected = &events[events.partition_point(|event| event.timestamp < since)..];
        let query = EventQuery { since: Some(since), ..EventQuery::default() };
        self.read_events(query, PAGE_ITEMS, expected.iter()).await
    }

    /// Reads the edits of a random edited post, newest first, and then the post.
    async fn read_message(&self, rng: &mut StdRng) -> Result<bool> {
        let [_, _, edits, _] = &self.action_events;
        let message = edits.choose(rng).and_then(|edit| edit.post);
        let query = EventQuery { message, ..select_newest() };
        let page = self.client.collect_events(self.population.realm, &query, PAGE_ITEMS).await?;
        let expected = edits.iter().rev().filter(|edit| edit.post == message).map(|edit| edit.id);
        Ok(page.events.iter().map(|event| event.event_id).eq(expected.chain(message)))
    }

    async fn read_events(
        &self,
        query: EventQuery,
        limit: usize,
        expected: impl Iterator<Item = &'a WrittenEvent>,
    ) -> Result<bool> {
        let events = self.client.collect_events(self.population.realm, &query, limit).await?.events;
        let expected = Vec::from_iter(expected.take(limit));
        Ok(events.len() == expected.len() && events.iter().zip(expected).all(is_same_event))
    }

    async fn read_event(&self, rng: &mut StdRng) -> Result<bool> {
        let (_, put) = self.choose_put(rng);
        let event = self.client.get_event(self.population.realm, put.id).await?.event;
        Ok(is_same_event((&event, put)))
    }

    async fn read_record(&self, rng: &mut StdRng) -> Result<bool> {
        let ((number, _), realm) = (self.choose_put(rng), self.population.realm);
        let view =
            self.client.get_record(realm, realm.get_root_circle(), &format_key(number)).await?;
        Ok(view.is_some_and(|view| has_content(&view.value, number)))
    }

    /// Reads the first page of the about 333 keys that differ from that of `number` in three digits.
    async fn read_record_prefix(&self, number: usize) -> Result<bool> {
        let (mut prefix, realm) = (format_key(number), self.population.realm);
        prefix.truncate(prefix.len() - 3);
        let query = RecordListQuery { prefix: Some(prefix), ..RecordListQuery::default() };
        let page =
            self.client.collect_records(realm, realm.get_root_circle(), &query, PAGE_ITEMS).await?;
        let first_index = self.puts.partition_point(|(other, _)| other / 1_000 < number / 1_000);
        let numbers = self.puts[first_index..].iter().map(|(other, _)| *other).take(PAGE_ITEMS);
        let expected = Vec::from_iter(numbers.take_while(|other| other / 1_000 == number / 1_000));
        Ok(page.records.len() == expected.len()
            && page
                .records
                .iter()
                .zip(expected)
                .all(|(view, number)| has_content(&view.value, number)))
    }
}

fn select_newest() -> EventQuery {
    EventQuery { order: EventOrder::Newest, ..EventQuery::default() }
}

fn is_same_event((view, event): (&EventView, &WrittenEvent)) -> bool {
    view.event_id == event.id
        && event.number.is_none_or(|number| has_content(&view.content, number))
}

fn has_content(content: &Option<Content>, number: usize) -> bool {
    content.as_deref() == Some(format_content(number).as_bytes())
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, Latency { p50_ms, p99_ms }) in
            [("page", &self.page), ("record", &self.record), ("event", &self.event)]
        {
            writeln!(formatter, "{name}: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms")?;
        }
        let first = &self.first_use_ms;
        for (name, p99_ms, first_ms) in [
            ("newest page", self.newest_page_p99_ms, first.newest_page),
            ("circle page", self.circle_page_p99_ms, first.rare_circle),
            ("author page", self.author_page_p99_ms, first.rare_author),
            ("record prefix", self.record_prefix_p99_ms, first.record_prefix),
        ] {
            writeln!(formatter, "{name}: p99 {p99_ms:.2} ms, first use {first_ms:.0} ms")?;
        }
        for (name, p99_ms) in [
            ("action page", self.action_page_p99_ms),
            ("time page", self.time_page_p99_ms),
            ("message page", self.message_page_p99_ms),
        ] {
            writeln!(formatter, "{name}: p99 {p99_ms:.2} ms")?;
        }
        let Self { event_count, record_count, violation_count, .. } = self;
        write!(
            formatter,
            "{event_count} events, {record_count} records, {violation_count} violations"
        )
    }
}
