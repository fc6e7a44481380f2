//! The clients that a disturbance must not delay: writers of other realms, an administrator who
//! revokes agents, and an operator.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{FutureExt, try_join_all};
use realmlog_client::Client;
use realmlog_protocol::{RealmId, Scope};
use realmlog_testkit::{LocalFederation, Node};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::report::LatencyHistogram;

const WRITE_INTERVAL: Duration = Duration::from_millis(5);
const CONTROL_INTERVAL: Duration = Duration::from_millis(100);
const LARGE_POST_BYTES: usize = 1_000_000;
const LARGE_POST_INTERVAL: Duration = Duration::from_secs(1);
/// The probes go on for this long, while members and background work follow the disturbance.
const TRAILING_DURATION: Duration = Duration::from_secs(2);

pub struct Probe {
    nodes: Vec<Arc<Node>>,
    trailing_duration: Duration,
    /// A person and a realm of each organization, and of the first again for large posts.
    writers: Vec<(Client, RealmId)>,
}

#[derive(Serialize)]
pub struct Measurement {
    duration_seconds: f64,
    write_p99_ms: f64,
    max_write_ms: f64,
    /// The same at the organization that mirrors the heavy realm.
    max_member_write_ms: f64,
    max_large_post_ms: f64,
    max_revocation_ms: f64,
    max_operator_ms: f64,
    /// The longest that a timer of the probes' own thread was late. The other figures include such delays.
    max_probe_delay_ms: f64,
    election_count: u64,
    /// The highest of any node since its start.
    peak_memory_mib: u64,
}

impl Probe {
    pub async fn create(federation: &LocalFederation, divisor: u32) -> Result<Self> {
        let mut writers = Vec::new();
        for organization in [0, 1, 0].map(|index| federation.organization(index)) {
            let credential = organization.enroll_person("probe").await?.credential();
            let writer = Client::new(organization.connect()?, credential);
            let realm = writer.create_realm("probe", organization.id()).await?;
            writers.push((writer, realm));
        }
        Ok(Self {
            nodes: federation.list_local_nodes(),
            trailing_duration: TRAILING_DURATION / divisor,
            writers,
        })
    }

    /// Probes from a thread of its own while `disturbance` runs.
    pub async fn measure<T>(
        self,
        disturbance: impl Future<Output = Result<T>>,
    ) -> Result<(Measurement, T)> {
        let ((sender, receiver), trailing_duration) =
            (watch::channel(false), self.trailing_duration);
        let probes = tokio::task::spawn_blocking(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(self.run_probes(&receiver))
        });
        let start_time = Instant::now();
        let output = disturbance.await?;
        let duration_seconds = start_time.elapsed().as_secs_f64();
        sleep(trailing_duration).await;
        sender.send_replace(true);
        Ok((Measurement { duration_seconds, ..probes.await?? }, output))
    }

    async fn run_probes(&self, is_finished: &watch::Receiver<bool>) -> Result<Measurement> {
        let first_term = self.sum_terms().await?;
        let post = async |index: usize, length: usize| {
            let (writer, realm) = &self.writers[index];
            time_request(writer.post_message(*realm, realm.get_root_circle(), vec![0; length]))
                .await
        };
        let revoke = async || {
            let issuer = &self.writers[0].0;
            let agent =
                issuer.delegate("probe", Scope::default(), Duration::from_secs(600)).await?;
            time_request(issuer.revoke_grant(agent.grant_id())).await
        };
        let read_status = async || time_request(self.sum_terms()).await;
        let measure_delay = async || {
            let deadline = Instant::now() + WRITE_INTERVAL;
            sleep_until(deadline).await;
            Ok(deadline.elapsed())
        };
        let (writes, member_writes, large_posts, revocations, operator_reads, delays) = tokio::try_join!(
            repeat_request(is_finished, WRITE_INTERVAL, async || post(0, 256).await),
            repeat_request(is_finished, WRITE_INTERVAL, async || post(1, 256).await),
            repeat_request(is_finished, LARGE_POST_INTERVAL, async || post(2, LARGE_POST_BYTES)
                .await),
            repeat_request(is_finished, CONTROL_INTERVAL, revoke),
            repeat_request(is_finished, CONTROL_INTERVAL, read_status),
            repeat_request(is_finished, Duration::ZERO, measure_delay),
        )?;
        let mut peak_bytes = 0;
        for node in &self.nodes {
            peak_bytes = peak_bytes.max(node.read_resource_usage()?.peak_resident_memory_bytes);
        }
        Ok(Measurement {
            duration_seconds: 0.0,
            write_p99_ms: writes.get_quantile_ms(0.99),
            max_write_ms: writes.get_quantile_ms(1.0),
            max_member_write_ms: member_writes.get_quantile_ms(1.0),
            max_large_post_ms: large_posts.get_quantile_ms(1.0),
            max_revocation_ms: revocations.get_quantile_ms(1.0),
            max_operator_ms: operator_reads.get_quantile_ms(1.0),
            max_probe_delay_ms: delays.get_quantile_ms(1.0),
            election_count: self.sum_terms().await? - first_term,
            peak_memory_mib: peak_bytes >> 20,
        })
    }

    /// Asks every node for its status, and adds up the terms of the first node of each organization.
    async fn sum_terms(&self) -> Result<u64> {
        let statuses =
            try_join_all(self.nodes.iter().map(|node| node.get_status().boxed())).await?;
        let first_nodes = statuses.iter().filter(|status| status.node_index == 0);
        Ok(first_nodes.map(|status| status.consensus.health.term).sum())
    }
}

async fn time_request<T, E: Into<anyhow::Error>>(
    request: impl Future<Output = Result<T, E>>,
) -> Result<Duration> {
    let start_time = Instant::now();
    request.await.map_err(Into::into)?;
    Ok(start_time.elapsed())
}

async fn repeat_request(
    is_finished: &watch::Receiver<bool>,
    interval: Duration,
    request: impl AsyncFn() -> Result<Duration>,
) -> Result<LatencyHistogram> {
    let mut latencies = LatencyHistogram::default();
    while is_finished.has_changed().is_ok_and(|has_changed| !has_changed) {
        latencies.record(request().await?.as_micros() as u64);
        let _ = timeout(interval, is_finished.clone().changed()).await;
    }
    Ok(latencies)
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.1} s; write p99 {:.0} ms; slowest write {:.0} ms, at the member {:.0} ms, of 1 MB {:.0} ms, \
             revocation {:.0} ms, operator request {:.0} ms; own delay {:.0} ms; {} elections; {} MiB",
            self.duration_seconds,
            self.write_p99_ms,
            self.max_write_ms,
            self.max_member_write_ms,
            self.max_large_post_ms,
            self.max_revocation_ms,
            self.max_operator_ms,
            self.max_probe_delay_ms,
            self.election_count,
            self.peak_memory_mib
        )
    }
}
