//! The generator's side of a run: set-up, live traffic, and the final checks.
//!
//! A benchmark starts a [`Deployment`], prepares a [`LoadSession`], sends traffic with
//! [`LoadSession::run_schedule`] or through its generator, and calls [`LoadSession::finish`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use realmlog_protocol::Basis;
use realmlog_testkit::{OperatorClient, retry_until_ok};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::clock::{get_time, sleep_until, to_instant};
use crate::deployment::Deployment;
use crate::deployment::cores::set_process_affinity;
use crate::driver::{Backlog, Driver, Generator, Subscribers, TrafficOptions};
use crate::hosts::Exchange;
use crate::mock_faults::MockFaults;
use crate::model::Micros;
use crate::model::schedule::{Schedule, ScheduledFault};
use crate::observer::{FeedSession, NodeKey, Observer};
use crate::report::LoadResult;
use crate::workload::FaultKind;

/// A node writes to its feed at most once per interval. The wait counts as delivery latency.
const FEED_INTERVAL: Duration = Duration::from_millis(10);
const FEED_RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const FEED_CONNECT_TIMEOUT: Duration = Duration::from_secs(180);
/// How long a node that is down after the run may take to return.
const FEED_RETURN_TIMEOUT: Duration = Duration::from_secs(15);
const CONVERGENCE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Waiting for lagging nodes ends once they have applied nothing for this long.
const CONVERGENCE_STALL_TIMEOUT: Micros = 30_000_000;
/// More threads would only spread an organization's requests over more connections.
const MAX_GENERATOR_THREADS: usize = 8;
/// A silent feed's node is probed this often, because a lost machine closes no connection.
const FEED_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const SETUP_STALL_TIMEOUT: Micros = 90_000_000;
const SETUP_PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const PROGRESS_INTERVAL: Micros = 1_000_000;

/// A generator with its population, and feeds from the nodes of its organizations.
pub struct LoadSession {
    pub generator: Generator,
    /// The node count of each observed organization.
    replica_counts: BTreeMap<usize, usize>,
    /// The signed events of `backlog_revocation` faults, by fault index.
    backlogs: BTreeMap<usize, Backlog>,
    mock_faults: MockFaults,
    subscribers: Subscribers,
    /// Set-up events without a receipt that may have committed.
    unresolved_count: u64,
    _feed_tasks: JoinSet<()>,
}

/// Writes a progress line to standard error.
pub fn report_progress(message: impl std::fmt::Display) {
    eprintln!("[{:7.1} s] {message}", get_time() as f64 / 1e6);
}

impl LoadSession {
    /// Moves this process to the generator's CPUs, and creates the model's keys, realms and history.
    pub async fn prepare(deployment: &Deployment, exchange: &mut Exchange) -> Result<Self> {
        set_process_affinity(std::process::id(), &deployment.cpus.generator_cpus);
        let (observer, organizations) =
            (Arc::new(Observer::default()), deployment.list_generated_organizations());
        let (mut feed_tasks, mut replica_counts) = (JoinSet::new(), BTreeMap::new());
        for &index in &organizations {
            let organization = deployment.federation.organization(index);
            replica_counts.insert(index, organization.nodes().len());
            for (node_index, node) in organization.nodes().iter().enumerate() {
                feed_tasks.spawn(follow_feed(
                    observer.clone(),
                    (index, node_index),
                    node.operator().clone(),
                ));
            }
        }
        let driver = Driver::new(
            deployment.model.clone(),
            observer,
            deployment.list_access()?,
            organizations,
        );
        let generator = Generator::start(
            Arc::new(driver),
            deployment.cpus.generator_cpus.len().min(MAX_GENERATOR_THREADS),
        )?;
        let mut session = Self {
            generator,
            replica_counts,
            backlogs: BTreeMap::new(),
            mock_faults: MockFaults::default(),
            subscribers: Subscribers::default(),
            unresolved_count: 0,
            _feed_tasks: feed_tasks,
        };
        session.wait_for_feeds(FEED_CONNECT_TIMEOUT, &[]).await?;
        tokio::select! {
            result = session.populate(exchange) => (session.unresolved_count, session.backlogs) = result?,
            error = session.wait_for_stall() => return Err(error),
        }
        if deployment.model.workload.scale.subscriptions_per_organization > 0 {
            report_progress("opening the subscriptions");
            let subscribers = session.generator.enroll_subscribers().await?;
            session.wait_for_convergence(exchange, None).await?;
            session.subscribers =
                Subscribers::open(&session.generator.driver, &subscribers).await?;
        }
        session.mock_faults = MockFaults::prepare(deployment, &session.generator).await?;
        Ok(session)
    }

    /// Sends the schedule's traffic and the faults that consist of requests. Returns by the end of the drain.
    pub async fn run_schedule(&self, options: TrafficOptions, start_time: Micros) -> Result<()> {
        let schedule = &self.generator.driver.model.schedule;
        let (_, end_time) = watch::channel(start_time + schedule.measurement.end);
        let traffic = self.generator.run_traffic(
            options,
            start_time,
            end_time,
            schedule.drain_end - schedule.measurement.end,
        );
        let faults: Vec<_> = schedule
            .faults
            .iter()
            .enumerate()
            .map(|(index, fault)| self.run_fault(index, fault, start_time))
            .collect();
        // Requests that the timeout cancels count as unanswered.
        let faults = async {
            tokio::time::timeout_at(
                to_instant(start_time + schedule.drain_end),
                try_join_all(faults),
            )
            .await
            .ok()
            .transpose()
        };
        tokio::select! {
            result = async { tokio::try_join!(traffic, faults) } => result.map(drop),
            never = self.print_progress(start_time) => match never {},
        }
    }

    /// Waits for the nodes to catch up, runs the final checks, and accounts for the run that began at `start_time`.
    /// `schedule` holds the faults that took place.
    pub async fn finish(
        &self,
        exchange: &mut Exchange,
        schedule: &Schedule,
        start_time: Micros,
    ) -> Result<LoadResult> {
        let (driver, observer) = (&self.generator.driver, &self.generator.driver.observer);
        report_progress("checking the logs");
        let mut problems = Vec::from_iter(
            self.wait_for_feeds(FEED_RETURN_TIMEOUT, &schedule.list_lost_nodes()).await.err(),
        );
        // Events in doubt may commit during the first wait, so the heads are shared again with the receipts.
        let _ = self.wait_for_convergence(exchange, None).await;
        problems.extend(self.wait_for_convergence(exchange, Some(start_time)).await.err());
        problems.extend(self.mock_faults.check_results(driver).await.err());
        problems.extend(self.subscribers.check_streams(observer).await.err());
        self.generator.read_back_bodies().await?;
        let mut tally = self.generator.take_tally();
        tally.unresolved_count += self.unresolved_count;
        let unexplained_entry_count = observer.check_logs(&self.replica_counts);
        // No part may end its nodes before every part has checked them.
        exchange.share(&0_u8).await?;
        let convergence_problems = problems.iter().map(|problem| format!("{problem:#}")).collect();
        Ok(LoadResult {
            unexplained_entry_count,
            convergence_problems,
            ..LoadResult::compute(driver, schedule, tally, &self.subscribers.logs, start_time)
        })
    }

    /// Shares the realms' heads with the other parts, and waits until every connected node has applied them.
    /// With `start_time`, receipts are shared too.
    pub async fn wait_for_convergence(
        &self,
        exchange: &mut Exchange,
        start_time: Option<Micros>,
    ) -> Result<()> {
        let observer = &self.generator.driver.observer;
        if exchange.has_other_generators() {
            let summaries = exchange.share(&observer.export_summaries(start_time)).await?;
            summaries.into_iter().for_each(|summaries| {
                observer.import_summaries(summaries, start_time.unwrap_or(0))
            });
        }
        let (mut last_missing_count, mut last_progress_time) = (0, get_time());
        loop {
            let lagging = observer.list_lagging_replicas();
            let Some(((organization, node), realm, count)) = lagging.first() else { return Ok(()) };
            let missing_count: u64 = lagging.iter().map(|replica| replica.2).sum();
            if std::mem::replace(&mut last_missing_count, missing_count) != missing_count {
                last_progress_time = get_time();
            }
            ensure!(
                get_time() < last_progress_time + CONVERGENCE_STALL_TIMEOUT,
                "{} realm replicas stopped catching up; node org-{organization}-{node} lacks {count} commits of realm {realm}",
                lagging.len()
            );
            tokio::time::sleep(CONVERGENCE_POLL_INTERVAL).await;
        }
    }

    /// Reports the set-up's progress, and returns an error once submitted events get no answers.
    async fn wait_for_stall(&self) -> anyhow::Error {
        let (mut previous_count, mut progress_time) = (0, get_time());
        loop {
            tokio::time::sleep(SETUP_PROGRESS_INTERVAL).await;
            let (submitted_count, answered_count) = self.generator.get_progress();
            report_progress(format!(
                "set-up: {answered_count} of {submitted_count} submitted events answered"
            ));
            if std::mem::replace(&mut previous_count, answered_count) != answered_count
                || answered_count == submitted_count
            {
                progress_time = get_time();
            } else if get_time() > progress_time + SETUP_STALL_TIMEOUT {
                return anyhow::anyhow!(
                    "no set-up event was answered within {} s",
                    SETUP_STALL_TIMEOUT / 1_000_000
                );
            }
        }
    }

    /// Returns the values of `unresolved_count` and `backlogs`.
    async fn populate(&self, exchange: &mut Exchange) -> Result<(u64, BTreeMap<usize, Backlog>)> {
        let (driver, model) = (self.generator.driver.clone(), &self.generator.driver.model);
        let scale = &model.workload.scale;
        report_progress(format!(
            "granting {} keys and creating {} realms",
            scale.person_count + scale.agent_count,
            scale.realm_count
        ));
        self.generator.create_population(exchange).await?;
        self.wait_for_convergence(exchange, None).await?;
        let history_count: usize =
            model.topology.realms.iter().map(|realm| realm.history_event_count).sum();
        report_progress(format!("committing {history_count} events of history"));
        self.generator.create_history().await?;
        self.wait_for_convergence(exchange, None).await?;
        let tally = self.generator.take_tally();
        if let Some(failure) = tally.failed_events.first() {
            bail!(
                "{} valid events of the history did not commit; the first failed with {}",
                tally.failed_events.len(),
                failure.code
            );
        }
        let mut backlogs = BTreeMap::new();
        for (index, fault) in model.schedule.faults.iter().enumerate() {
            if fault.kind == FaultKind::BacklogRevocation && driver.is_local(fault.organizations[0])
            {
                report_progress(format!("signing a backlog of {} events", fault.event_count));
                backlogs.insert(
                    index,
                    self.generator
                        .sign_backlog(fault.organizations[0], fault.count, fault.event_count)
                        .await?,
                );
            }
        }
        Ok((tally.unresolved_count, backlogs))
    }

    async fn run_fault(
        &self,
        index: usize,
        fault: &ScheduledFault,
        start_time: Micros,
    ) -> Result<()> {
        sleep_until(start_time + fault.interval.start).await;
        let (generator, measurement_end) =
            (&self.generator, self.generator.driver.model.schedule.measurement.end);
        match (fault.kind, self.backlogs.get(&index)) {
            (FaultKind::NewSigners, _) => generator.add_new_signers(fault).await,
            (FaultKind::MassKeyRotation, _) => generator.rotate_keys(fault).await,
            (FaultKind::ServerJoin, _) => {
                generator
                    .add_organizations(
                        fault.realm,
                        &Vec::from_iter(fault.joining_organizations.clone()),
                    )
                    .await
            }
            (FaultKind::InvalidRelay | FaultKind::InvalidStation, _) => {
                self.mock_faults.run_fault(&generator.driver, index, fault).await
            }
            (_, Some(backlog)) => {
                generator
                    .offer_backlog(
                        backlog,
                        start_time + fault.interval.end,
                        start_time + measurement_end,
                    )
                    .await
            }
            _ => Ok(()),
        }
    }

    async fn wait_for_feeds(&self, timeout: Duration, lost_nodes: &[NodeKey]) -> Result<()> {
        retry_until_ok(timeout, || async {
            let connected = self.generator.driver.observer.list_connected_nodes();
            let nodes = self
                .replica_counts
                .iter()
                .flat_map(|(organization, count)| (0..*count).map(|node| (*organization, node)));
            // The feed of a lost machine ends only when its probe times out.
            let missing: Vec<_> = nodes
                .filter(|node| connected.contains(node) == lost_nodes.contains(node))
                .collect();
            missing.first().map_or(Ok(()), |(organization, node)| {
                bail!("{} nodes are unreachable, such as org-{organization}-{node}", missing.len())
            })
        })
        .await
    }

    async fn print_progress(&self, start_time: Micros) -> std::convert::Infallible {
        let (mut time, mut previous_answered_count) = (0, 0);
        loop {
            time += PROGRESS_INTERVAL;
            sleep_until(start_time + time).await;
            let measurement = &self.generator.driver.model.schedule.measurement;
            let phase = if time <= measurement.start {
                "warmup"
            } else if time <= measurement.end {
                "measurement"
            } else {
                "drain"
            };
            let (submitted_count, answered_count) = self.generator.get_progress();
            let (rate, in_flight_count) =
                (answered_count - previous_answered_count, submitted_count - answered_count);
            let (elapsed, total) = (time / PROGRESS_INTERVAL, measurement.end / PROGRESS_INTERVAL);
            report_progress(format!(
                "{phase} {elapsed}/{total} s: {rate} answers/s, {in_flight_count} in flight"
            ));
            previous_answered_count = answered_count;
        }
    }
}

/// Reads a node's feed into `observer`, and reconnects whenever it ends.
async fn follow_feed(observer: Arc<Observer>, node: NodeKey, operator: OperatorClient) {
    loop {
        // A node that stays down is reported by `wait_for_feeds`.
        let _ = read_feed(&observer, node, &operator).await;
        tokio::time::sleep(FEED_RECONNECT_INTERVAL).await;
    }
}

async fn read_feed(observer: &Observer, node: NodeKey, operator: &OperatorClient) -> Result<()> {
    let mut feed = operator.open_feed(FEED_INTERVAL).await?;
    let mut session = FeedSession::new(observer, node);
    loop {
        let Ok(records) = tokio::time::timeout(FEED_PROBE_INTERVAL, feed.read_records()).await
        else {
            operator.with_timeout(FEED_PROBE_INTERVAL).get_counters().await?;
            continue;
        };
        let time = get_time();
        for record in records? {
            let commit =
                Basis { commit_number: record.commit_number, state_digest: record.state_digest };
            session.record_commit(record.realm, commit, record.entry_count, time);
        }
    }
}
