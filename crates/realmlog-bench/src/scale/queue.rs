//! `bench queue`: workers of three organizations drain one queue.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::{Client, EventQuery, Operation, Task};
use realmlog_protocol::{Action, ExpectedVersion, RealmId};
use realmlog_testkit::{FederationOptions, LocalFederation};
use serde::Serialize;

use super::setup::{create_realm, enroll_persons, list_identities};
use crate::observer::{ViolationKind, Violations};
use crate::report::LatencyHistogram;
use crate::session::report_progress;

const ORGANIZATION_COUNT: usize = 3;
const NODE_COUNT: usize = 3;
const TASK_PREFIX: &str = "task/";
const RESULT_PREFIX: &str = "result/";
const VALUE_BYTES: usize = 100;
const TASKS_PER_TRANSACTION: usize = 500;
const HOLD: Duration = Duration::from_secs(60);
/// The workers stop, and their tasks count as lost, if none has completed one for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(90);
const IDLE_INTERVAL: Duration = Duration::from_millis(20);

/// The arguments of `bench queue`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Tasks in the queue before the first claim
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(10..=2_000_000))]
    pending: u32,
    /// Workers, spread over the organizations
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..=4096))]
    workers: u16,
    /// Tasks that a worker claims at once. Each has its own claim and its own completion
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=1000))]
    batch: u16,
}

#[derive(Serialize)]
pub struct Figures {
    /// The slowest of the three organizations, whose nodes have no index of the queue yet.
    first_claim_ms: f64,
    tasks_per_second: f64,
    tasks_per_claim_call: u16,
    claim_p99_ms: f64,
    completion_p99_ms: f64,
    /// How many tasks that were queued after a task were completed before it, at the 99th percentile.
    overtaking_p99: usize,
    max_overtaking: usize,
}

#[derive(Clone)]
struct Worker {
    client: Client,
    realm: RealmId,
    remaining_count: Arc<AtomicUsize>,
}

impl Worker {
    /// Returns the latencies of its claims and of its completions.
    async fn drain_queue(self, batch: usize) -> Result<[LatencyHistogram; 2]> {
        let [mut claims, mut completions] = <[LatencyHistogram; 2]>::default();
        let mut progress = (usize::MAX, Instant::now());
        while let count @ 1.. = self.remaining_count.load(Ordering::Relaxed) {
            let start_time = Instant::now();
            if count < progress.0 {
                progress = (count, start_time);
            } else if start_time - progress.1 > STALL_TIMEOUT {
                break;
            }
            let tasks = self.claim_tasks(batch).await?;
            if tasks.is_empty() {
                tokio::time::sleep(IDLE_INTERVAL).await;
                continue;
            }
            claims.record(start_time.elapsed().as_micros() as _);
            let start_time = Instant::now();
            try_join_all(tasks.iter().map(|task| self.complete_task(task))).await?;
            completions.record(start_time.elapsed().as_micros() as _);
        }
        Ok([claims, completions])
    }

    async fn claim_tasks(&self, limit: usize) -> Result<Vec<Task>> {
        let Self { client, realm, .. } = self;
        Ok(client.claim_tasks(*realm, realm.get_root_circle(), TASK_PREFIX, limit, HOLD).await?)
    }

    /// The result has no precondition, so that only the claim keeps a second one from the log.
    async fn complete_task(&self, Task { claim, value, .. }: &Task) -> Result<()> {
        let key = claim.key.replacen(TASK_PREFIX, RESULT_PREFIX, 1);
        let result = Operation::put(claim.circle, key, value.clone(), ExpectedVersion::Any);
        if self.client.complete_task(self.realm, claim, &[result]).await?.is_some() {
            self.remaining_count
                .update(Ordering::Relaxed, Ordering::Relaxed, |count| count.saturating_sub(1));
        }
        Ok(())
    }
}

/// Runs the benchmark.
pub async fn run(
    Arguments { pending, workers, batch }: Arguments,
) -> Result<(Figures, Violations)> {
    let options = FederationOptions::new(std::env::current_exe()?);
    let federation = LocalFederation::start(options, ORGANIZATION_COUNT, NODE_COUNT).await?;
    let persons = enroll_persons(&federation.list_organizations()).await?;
    let realm = create_realm(&persons[0], &list_identities(&persons[1..])).await?;
    let task_count = pending as usize;
    report_progress(format!("queueing {task_count} tasks"));
    let versions = fill_queue(&persons[0], realm, task_count).await?;
    let head = persons[0].get_head(realm).await?;
    try_join_all(persons.iter().map(|it| it.wait_for_commit(realm, head.commit_number))).await?;

    let remaining_count = Arc::new(AtomicUsize::new(task_count));
    let create_worker = |index: usize| Worker {
        client: persons[index % ORGANIZATION_COUNT].clone(),
        realm,
        remaining_count: remaining_count.clone(),
    };
    let mut first_claim_time = Duration::ZERO;
    for worker in (0..ORGANIZATION_COUNT).map(create_worker) {
        let start_time = Instant::now();
        let tasks = worker.claim_tasks(1).await?;
        first_claim_time = first_claim_time.max(start_time.elapsed());
        worker.complete_task(tasks.first().context("the first claim found no task")?).await?;
    }

    report_progress(format!("draining the queue with {workers} workers"));
    let (start_time, start_count) = (Instant::now(), remaining_count.load(Ordering::Relaxed));
    let spawn_worker = |index| tokio::spawn(create_worker(index).drain_queue(batch.into()));
    let [mut claims, mut completions] = <[LatencyHistogram; 2]>::default();
    for result in try_join_all((0..workers.into()).map(spawn_worker)).await? {
        let [worker_claims, worker_completions] = result?;
        claims.merge(&worker_claims);
        completions.merge(&worker_completions);
    }
    let completed_count = start_count - remaining_count.load(Ordering::Relaxed);
    let tasks_per_second = completed_count as f64 / start_time.elapsed().as_secs_f64();

    let query =
        EventQuery { after: Some(head.get_cursor()), limit: Some(10_000), ..EventQuery::default() };
    let orders = try_join_all(persons.iter().map(|it| list_results(it, realm, query))).await?;
    let mut violations = Violations::default();
    orders.iter().for_each(|order| check_results(order, task_count, &mut violations));
    let mut overtaking = measure_overtaking(&orders[0], &versions);
    overtaking.sort_unstable();
    let figures = Figures {
        first_claim_ms: first_claim_time.as_secs_f64() * 1e3,
        tasks_per_second,
        tasks_per_claim_call: batch,
        claim_p99_ms: claims.get_quantile_ms(0.99),
        completion_p99_ms: completions.get_quantile_ms(0.99),
        overtaking_p99: overtaking.get(overtaking.len() * 99 / 100).copied().unwrap_or(0),
        max_overtaking: overtaking.last().copied().unwrap_or(0),
    };
    Ok((figures, violations))
}

/// Returns the version of each task.
async fn fill_queue(client: &Client, realm: RealmId, task_count: usize) -> Result<Vec<u64>> {
    let commit_tasks = async |first: usize| {
        let build_put = |index| {
            let key = format!("{TASK_PREFIX}{index}");
            Operation::put(
                realm.get_root_circle(),
                key,
                vec![b'x'; VALUE_BYTES],
                ExpectedVersion::Absent,
            )
        };
        let puts =
            Vec::from_iter((first..task_count.min(first + TASKS_PER_TRANSACTION)).map(build_put));
        let transaction = client.commit_transaction(realm, &puts, None).await?;
        anyhow::Ok(Vec::from_iter(transaction.operations.iter().map(|it| it.get_record_version())))
    };
    let starts = (0..task_count).step_by(TASKS_PER_TRANSACTION);
    stream::iter(starts).map(commit_tasks).buffered(4).try_concat().await
}

/// Returns the index of the task of each result in the log, in log order.
async fn list_results(client: &Client, realm: RealmId, query: EventQuery) -> Result<Vec<usize>> {
    client.get_station_head(realm).await?;
    let (mut indexes, mut next_query) = (Vec::new(), Some(query));
    while let Some(query) = next_query {
        let page = client.list_events(realm, &query).await?;
        next_query = query.continue_after(&page);
        for event in
            page.events.iter().filter(|event| matches!(event.action, Action::RecordPut { .. }))
        {
            let index = event.key.as_deref().and_then(|key| key.strip_prefix(RESULT_PREFIX));
            indexes.push(index.context("a put after the tasks is no result")?.parse()?);
        }
    }
    Ok(indexes)
}

fn check_results(order: &[usize], task_count: usize, violations: &mut Violations) {
    let mut counts = vec![0u64; task_count];
    order.iter().for_each(|index| counts[*index] += 1);
    for (index, count) in counts.into_iter().enumerate() {
        let describe = || format!("task {index} has {count} results; expected 1");
        violations.record(ViolationKind::LostCommits, u64::from(count == 0), describe);
        violations.record(ViolationKind::DuplicateCommits, count.saturating_sub(1), describe);
    }
}

/// Returns by how much each task's rank among the results exceeds its rank in the queue.
fn measure_overtaking(order: &[usize], versions: &[u64]) -> Vec<usize> {
    let mut sorted_versions = versions.to_vec();
    sorted_versions.sort_unstable();
    let get_rank = |index: usize| sorted_versions.partition_point(|other| *other < versions[index]);
    order.iter().enumerate().map(|(rank, index)| rank.saturating_sub(get_rank(*index))).collect()
}
