//! The generator's threads, and which of them serves which organization.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use realmlog_client::{Connection, ConnectionOptions};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;

use super::content::ContentEvent;
use super::read_back::BodyReservoir;
use super::receipts::ReceiptVerifier;
use super::setup::SETUP_CONCURRENCY;
use super::{Driver, OrganizationAccess, Tally};
use crate::hosts::balance_loads;
use crate::model::expected::compute_organization_fractions;

/// How long the SDK repeats a grant, a revocation or a read.
const SDK_RETRY_TIMEOUT: Duration = Duration::from_secs(120);
/// An organization's traffic is divided once it exceeds this fraction of one thread's share. Each
/// further connection means fewer requests per socket write, which costs the servers CPU time.
const MAX_SHARD_LOAD: f64 = 0.7;

/// One generator thread with its own connections.
pub struct Worker {
    pub driver: Arc<Driver>,
    /// One connection per organization. Sockets are opened on first use.
    pub connections: Vec<Connection>,
    pub(super) index: usize,
    pub(super) tally: Mutex<Tally>,
    pub(super) verifier: Mutex<ReceiptVerifier>,
    /// A backlog comes from other clients than the live traffic, so it shares no connection or retry queue with it.
    pub(super) backlog_connections: Vec<Connection>,
    pub(super) body_samples: Mutex<BodyReservoir>,
    pub(super) presigned_events: Mutex<Vec<ContentEvent>>,
    pub(super) setup_permits: Semaphore,
    pub(super) administrators: Arc<Administrators>,
    runtime: Handle,
}

/// The thread and the connections that revocations use. An administrator is another client than the
/// agents, so the generator's own backlog does not count as the time that a revocation takes.
pub(super) struct Administrators {
    pub runtime: Handle,
    /// One connection per organization.
    pub connections: Vec<Connection>,
}

/// A driver and its threads, which end when it is dropped.
pub struct Generator {
    pub driver: Arc<Driver>,
    pub workers: Vec<Arc<Worker>>,
    /// For each organization, the worker of each shard of its traffic. Empty unless it is local.
    pub(super) shard_workers: Arc<Vec<Vec<usize>>>,
    _shutdown_senders: Vec<oneshot::Sender<()>>,
}

impl Generator {
    /// Starts `thread_count` workers.
    pub fn start(driver: Arc<Driver>, thread_count: usize) -> Result<Self> {
        let request_timeout = Duration::from_secs_f64(
            driver.model.workload.common.traffic.submission_timeout_ms / 1000.0,
        );
        let connect = |access: &OrganizationAccess| {
            Connection::new(ConnectionOptions {
                request_timeout,
                retry_timeout: SDK_RETRY_TIMEOUT,
                ..access.connection_options.clone()
            })
        };
        let (mut workers, mut shutdown_senders) = (Vec::new(), Vec::new());
        let mut start_thread = |name: String| {
            // A current-thread runtime runs tasks in order, so one tick's requests share a socket write.
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, (sender, receiver)) = (runtime.handle().clone(), oneshot::channel());
            std::thread::Builder::new().name(name).spawn(move || runtime.block_on(receiver))?;
            shutdown_senders.push(sender);
            anyhow::Ok(handle)
        };
        let connect_all = || driver.organizations.iter().map(connect).collect::<Result<_, _>>();
        let administrators = Arc::new(Administrators {
            runtime: start_thread("administrators".to_owned())?,
            connections: connect_all()?,
        });
        for index in 0..thread_count {
            workers.push(Arc::new(Worker {
                driver: driver.clone(),
                connections: connect_all()?,
                backlog_connections: connect_all()?,
                index,
                tally: Mutex::default(),
                verifier: Mutex::default(),
                body_samples: Mutex::default(),
                presigned_events: Mutex::default(),
                setup_permits: Semaphore::new(SETUP_CONCURRENCY),
                administrators: administrators.clone(),
                runtime: start_thread(format!("generator-{index}"))?,
            }));
        }
        let shard_workers = Arc::new(assign_shards(&driver, thread_count));
        Ok(Self { driver, workers, shard_workers, _shutdown_senders: shutdown_senders })
    }

    /// Returns a worker that serves the local `organization`.
    pub fn get_worker(&self, organization: usize) -> &Arc<Worker> {
        &self.workers[self.shard_workers[organization][0]]
    }

    /// Runs `task` once per local organization, on that organization's worker. Results are in no particular order.
    pub async fn run_per_organization<T, F>(
        &self,
        task: impl Fn(Arc<Worker>, usize) -> F,
    ) -> Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let organizations =
            self.driver.local_organizations.iter().map(|index| (self.get_worker(*index), *index));
        run_tasks(
            organizations.map(|(worker, index)| (worker, task(worker.clone(), index))).collect(),
        )
        .await
    }

    /// Runs `task` once on each worker. Results are in no particular order.
    pub async fn run_per_worker<T, F>(&self, task: impl Fn(Arc<Worker>) -> F) -> Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        run_tasks(self.workers.iter().map(|worker| (worker, task(worker.clone()))).collect()).await
    }

    /// Verifies the remaining receipts and returns the sum of the workers' tallies, which start again from zero.
    pub fn take_tally(&self) -> Tally {
        let mut total = Tally::default();
        for worker in &self.workers {
            worker.verifier.lock().verify_signatures(&self.driver);
            total.merge(std::mem::take(&mut worker.tally.lock()));
        }
        total
    }

    /// Returns how many events have been submitted, and how many of them answered.
    pub fn get_progress(&self) -> (u64, u64) {
        let tallies = self.workers.iter().map(|worker| worker.tally.lock());
        tallies.fold((0, 0), |sum, tally| {
            (sum.0 + tally.submitted_count, sum.1 + tally.answered_count)
        })
    }
}

/// Dropping the returned future cancels the tasks.
async fn run_tasks<T: Send + 'static>(
    tasks: Vec<(&Arc<Worker>, impl Future<Output = Result<T>> + Send + 'static)>,
) -> Result<Vec<T>> {
    let (mut running, mut results) = (JoinSet::new(), Vec::new());
    for (worker, task) in tasks {
        running.spawn_on(task, &worker.runtime);
    }
    while let Some(result) = running.join_next().await {
        results.push(result??);
    }
    Ok(results)
}

fn assign_shards(driver: &Driver, thread_count: usize) -> Vec<Vec<usize>> {
    let mut fractions = compute_organization_fractions(&driver.model);
    fractions.resize(driver.organizations.len(), 0.0);
    let thread_share =
        driver.local_organizations.iter().map(|index| fractions[*index]).sum::<f64>()
            / thread_count as f64;
    let (mut shard_organizations, mut shard_loads) = (Vec::new(), Vec::new());
    for &organization in &driver.local_organizations {
        let shard_count = ((fractions[organization] / (thread_share * MAX_SHARD_LOAD)).ceil()
            as usize)
            .clamp(1, thread_count);
        shard_organizations.extend(std::iter::repeat_n(organization, shard_count));
        shard_loads
            .extend(std::iter::repeat_n(fractions[organization] / shard_count as f64, shard_count));
    }
    let mut shard_workers = vec![Vec::new(); fractions.len()];
    for (organization, worker) in
        shard_organizations.into_iter().zip(balance_loads(&shard_loads, thread_count))
    {
        shard_workers[organization].push(worker);
    }
    shard_workers
}
