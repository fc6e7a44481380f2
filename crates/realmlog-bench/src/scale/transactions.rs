//! `bench transactions`: transfers between accounts in one realm of three organizations.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use foldhash::HashSet;
use futures::future::try_join_all;
use realmlog_client::{
    Client, Content, EventQuery, IdempotentRequest, Operation, RecordListQuery, Transaction,
};
use realmlog_protocol::{ExpectedVersion, RealmId};
use realmlog_testkit::{FederationOptions, LocalFederation};
use serde::Serialize;

use super::setup::{create_realm, enroll_persons, list_identities};
use crate::observer::{ViolationKind, Violations};
use crate::report::LatencyHistogram;
use crate::session::report_progress;

const ORGANIZATION_COUNT: usize = 3;
const NODE_COUNT: usize = 3;
/// Each kind of write runs this often, in turns, so that a change of the host's load affects all.
const ROUND_COUNT: u32 = 4;
const LISTING_INTERVAL: Duration = Duration::from_millis(200);
const SHARED_ACCOUNT_COUNT: usize = 64;
const CONTENDING_WORKER_COUNT: usize = 24;

/// The arguments of `bench transactions`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Seconds to measure each kind of write
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u64).range(1..=600))]
    duration: u64,
    /// Transfers in flight, each between its own two accounts
    #[arg(long, default_value_t = 768, value_parser = clap::value_parser!(u16).range(1..=4096))]
    workers: u16,
}

#[derive(Serialize)]
pub struct Figures {
    transactions_per_second: f64,
    single_events_per_second: f64,
    event_rate_ratio: f64,
    /// With an idempotency key on every transaction.
    keyed_event_rate_ratio: f64,
    transaction_p99_ms: f64,
    /// Of functions that read shared accounts, each called twice under one key.
    contended_transactions_per_second: f64,
    listing_count: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum WriteKind {
    Single,
    Transaction,
    KeyedTransaction,
    Contended,
}

#[derive(Default)]
struct Totals {
    /// One sample per transfer.
    latencies: LatencyHistogram,
    seconds: f64,
    listing_count: u64,
    violations: Violations,
}

impl Totals {
    fn compute_rate(&self) -> f64 {
        self.latencies.get_count() as f64 / self.seconds
    }
}

/// The balances of the accounts of one `WriteKind` add up to 0.
#[derive(Clone)]
struct Worker {
    client: Client,
    realm: RealmId,
    kind: WriteKind,
    index: usize,
    transfer_count: usize,
    versions: [ExpectedVersion; 2],
}

impl Worker {
    async fn run_until(mut self, deadline: Instant) -> Result<(Self, LatencyHistogram)> {
        let mut latencies = LatencyHistogram::default();
        while Instant::now() < deadline {
            let start_time = Instant::now();
            self.transfer_count += 1;
            let name = format!("{}/{}/{}", self.kind as u8, self.index, self.transfer_count);
            match self.kind {
                WriteKind::Contended => self.transfer_shared_money(&name).await?,
                _ => self.transfer_own_money(&name).await?,
            }
            latencies.record(start_time.elapsed().as_micros() as _);
        }
        Ok((self, latencies))
    }

    /// Writes two balances and posts `name`.
    async fn transfer_own_money(&mut self, name: &str) -> Result<()> {
        let Self { ref client, realm, kind, index, transfer_count, versions } = *self;
        let circle = realm.get_root_circle();
        let keys = [0, 1].map(|side| format!("{}/{side}/{index}", kind as u8));
        let values = [format!("-{transfer_count}"), transfer_count.to_string()];
        let receipts = if kind == WriteKind::Single {
            let put = |side: usize| {
                client.put_record(realm, circle, &keys[side], values[side].clone(), versions[side])
            };
            let post = client.post_message(realm, circle, name.to_owned());
            Vec::from(<[_; 3]>::from(tokio::try_join!(put(0), put(1), post)?))
        } else {
            let put = |side: usize| {
                Operation::put(circle, &keys[side], values[side].clone(), versions[side])
            };
            let operations = [put(0), put(1), Operation::post(circle, name.to_owned())];
            let key = (kind == WriteKind::KeyedTransaction).then_some(name);
            client.commit_transaction(realm, &operations, key).await?.operations
        };
        self.versions =
            [0, 1].map(|side| ExpectedVersion::Exact(receipts[side].get_record_version()));
        Ok(())
    }

    async fn transfer_shared_money(&self, name: &str) -> Result<()> {
        let (circle, kind) = (self.realm.get_root_circle(), self.kind);
        let source = rand::random_range(0..SHARED_ACCOUNT_COUNT);
        let target = (source + rand::random_range(1..SHARED_ACCOUNT_COUNT)) % SHARED_ACCOUNT_COUNT;
        let text = name.to_owned();
        let transfer = async move |transaction: &mut Transaction| {
            for (account, amount) in [(source, -1), (target, 1)] {
                let key = format!("{}/{account}", kind as u8);
                let value = transaction.get_record(circle, &key).await?.map(Content);
                let balance = value.as_ref().map_or(Ok(0), parse_balance)?;
                transaction.put_record(circle, &key, (balance + amount).to_string());
            }
            transaction.post_message(circle, text.clone());
            anyhow::Ok(())
        };
        for _ in 0..2 {
            let request = IdempotentRequest { key: name, content: &[] };
            self.client.run_transaction(self.realm, Some(request), transfer.clone()).await?;
        }
        Ok(())
    }
}

fn parse_balance(value: &Content) -> Result<i64> {
    Ok(std::str::from_utf8(value)?.parse()?)
}

/// Runs the benchmark.
pub async fn run(arguments: Arguments) -> Result<(Figures, Violations)> {
    let options = FederationOptions::new(std::env::current_exe()?);
    let federation = LocalFederation::start(options, ORGANIZATION_COUNT, NODE_COUNT).await?;
    let persons = enroll_persons(&federation.list_organizations()).await?;
    let realm = create_realm(&persons[0], &list_identities(&persons[1..])).await?;
    let head = persons[0].get_head(realm).await?;
    try_join_all(persons.iter().map(|it| it.wait_for_commit(realm, head.commit_number))).await?;

    use WriteKind::*;
    let mut groups = [Single, Transaction, KeyedTransaction, Contended].map(|kind| {
        let count =
            if kind == Contended { CONTENDING_WORKER_COUNT } else { arguments.workers.into() };
        let create_worker = |index: usize| Worker {
            client: persons[index % ORGANIZATION_COUNT].clone(),
            realm,
            kind,
            index,
            transfer_count: 0,
            versions: [ExpectedVersion::Absent; 2],
        };
        (Vec::from_iter((0..count).map(create_worker)), Totals::default())
    });
    let duration = Duration::from_secs(arguments.duration) / ROUND_COUNT;
    for round in 1..=ROUND_COUNT {
        report_progress(format!("round {round} of {ROUND_COUNT}"));
        for (workers, totals) in &mut groups {
            run_round(&persons, workers, totals, duration).await?;
        }
    }

    let all_totals = groups.map(|(_, totals)| totals);
    let mut violations = Violations::default();
    all_totals.iter().for_each(|totals| violations.merge(&totals.violations));
    let transfer_count = all_totals.iter().map(|totals| totals.latencies.get_count()).sum();
    let query = EventQuery { after: Some(head.get_cursor()), ..EventQuery::default() };
    let check = |person| check_log(person, realm, query, transfer_count);
    try_join_all(persons.iter().map(check)).await?.iter().for_each(|found| violations.merge(found));
    let [single, plain, keyed, contended] = &all_totals;
    let figures = Figures {
        transactions_per_second: plain.compute_rate(),
        single_events_per_second: 3.0 * single.compute_rate(),
        event_rate_ratio: plain.compute_rate() / single.compute_rate(),
        keyed_event_rate_ratio: keyed.compute_rate() / single.compute_rate(),
        transaction_p99_ms: plain.latencies.get_quantile_ms(0.99),
        contended_transactions_per_second: contended.compute_rate(),
        listing_count: plain.listing_count + keyed.listing_count + contended.listing_count,
    };
    Ok((figures, violations))
}

/// Runs `workers` for `duration`, while each of `persons` lists their accounts.
async fn run_round(
    persons: &[Client],
    workers: &mut Vec<Worker>,
    totals: &mut Totals,
    duration: Duration,
) -> Result<()> {
    let Worker { realm, kind, .. } = workers[0];
    let start_time = Instant::now();
    let deadline = start_time + duration;
    let write = async {
        let tasks = workers.drain(..).map(|worker| tokio::spawn(worker.run_until(deadline)));
        let results = try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?;
        anyhow::Ok((results, start_time.elapsed()))
    };
    let list = try_join_all(persons.iter().map(|it| sum_listings(it, realm, kind, deadline)));
    let ((results, elapsed), sums) = tokio::try_join!(write, list)?;
    for (worker, latencies) in results {
        workers.push(worker);
        totals.latencies.merge(&latencies);
    }
    totals.seconds += elapsed.as_secs_f64();
    for sum in sums.concat() {
        totals.listing_count += 1;
        let count = u64::from(sum != 0 && kind != WriteKind::Single);
        let describe = || format!("the balances of a listing add up to {sum}; expected 0");
        totals.violations.record(ViolationKind::PartialTransactions, count, describe);
    }
    Ok(())
}

/// Returns the sum of the balances in each listing.
async fn sum_listings(
    client: &Client,
    realm: RealmId,
    kind: WriteKind,
    deadline: Instant,
) -> Result<Vec<i64>> {
    let query = RecordListQuery { prefix: Some(format!("{}/", kind as u8)), ..Default::default() };
    let mut sums = Vec::new();
    while Instant::now() + LISTING_INTERVAL < deadline {
        tokio::time::sleep(LISTING_INTERVAL).await;
        let page =
            client.collect_records(realm, realm.get_root_circle(), &query, usize::MAX).await?;
        let values = page.records.iter().map(|record| record.value.as_ref().context("no value"));
        sums.push(values.map(|value| parse_balance(value?)).sum::<Result<_>>()?);
    }
    Ok(sums)
}

/// Checks that the events of `query` are `transfer_count` different transfers in whole transactions.
async fn check_log(
    client: &Client,
    realm: RealmId,
    query: EventQuery,
    transfer_count: u64,
) -> Result<Violations> {
    client.get_station_head(realm).await?;
    let (mut violations, mut names) = (Violations::default(), HashSet::default());
    let mut next_query = Some(EventQuery { limit: Some(1_000), ..query });
    while let Some(query) = next_query {
        let page = client.list_events(realm, &query).await?;
        next_query = query.continue_after(&page);
        for group in page.events.chunk_by(|left, right| left.shares_transaction(right)) {
            let (first, last) = (&group[0], &group[group.len() - 1]);
            let is_partial = first.transaction.is_some()
                && (group.len() != 3 || first.cursor.commit_number != last.cursor.commit_number);
            let describe = || format!("{} events at {}", group.len(), first.cursor);
            violations.record(ViolationKind::PartialTransactions, is_partial.into(), describe);
            let name = last.content.as_ref().filter(|_| last.key.is_none());
            let is_repeated = name.is_some_and(|name| !names.insert(name.0.clone()));
            violations.record(ViolationKind::DuplicateCommits, is_repeated.into(), describe);
        }
    }
    let describe = || format!("the log has {} transfers; expected {transfer_count}", names.len());
    violations.record(
        ViolationKind::LostCommits,
        transfer_count.abs_diff(names.len() as u64),
        describe,
    );
    Ok(violations)
}
