//! A write load for a replicated store on loopback: closed loop, or open loop at a fixed rate.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::generate_body;

const CONNECTION_COUNT: usize = 8;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const STARTUP_RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Options {
    /// The client port of each node on 127.0.0.1, in node order.
    #[arg(long, required = true, value_delimiter = ',')]
    ports: Vec<u16>,
    /// Seconds of load before the measurement.
    #[arg(long)]
    warmup: u32,
    /// Seconds of measured load.
    #[arg(long)]
    duration: u32,
    /// Batches per second, timed from the scheduled send. Without it the loop is closed.
    #[arg(long)]
    rate: Option<u32>,
    /// Concurrent writes, not batches, in the closed loop.
    #[arg(long, default_value_t = 512)]
    in_flight: usize,
}

/// A connection to a store's leader.
pub trait Store: Sized + Send + Sync + 'static {
    /// The options that only this store has.
    type Settings: Copy;

    /// Prepares the cluster for writes and returns its leader's port.
    async fn find_leader(ports: &[u16], settings: Self::Settings) -> Result<u16>;

    async fn connect(port: u16, settings: Self::Settings) -> Result<Self>;

    fn get_batch_size(&self) -> usize;

    /// Writes `get_batch_size` copies of `value` and waits for their acknowledgement.
    fn write_batch(&self, value: Bytes) -> impl Future<Output = Result<()>> + Send;

    async fn count_stored_writes(&self) -> Result<u64>;
}

/// When a batch was due and when it was acknowledged.
type Sample = (Instant, Instant);

/// Like `realmlog bench station`, the rate is of the writes that were acknowledged during the
/// measurement, and the latencies are of those that were due then.
pub fn measure_writes<S: Store>(options: Options, settings: S::Settings) -> Result<Value> {
    let runtime = Runtime::new()?;
    let connections = runtime.block_on(connect_to_leader::<S>(&options.ports, settings))?;
    let (batch_size, seconds) =
        (connections[0].get_batch_size(), options.warmup + options.duration);
    let load = Load { runtime, connections, value: generate_body().into(), start: Instant::now() };
    let samples = match options.rate {
        Some(rate) => load.run_open_loop(seconds, rate)?,
        None => load.run_closed_loop(seconds, options.in_flight.div_ceil(batch_size))?,
    };

    let stored_count = load.runtime.block_on(load.connections[0].count_stored_writes())?;
    let expected = (samples.len() * batch_size) as u64;
    ensure!(
        stored_count == expected,
        "{stored_count} writes are stored, but {expected} were acknowledged"
    );
    let get_time = |seconds: u32| load.start + Duration::from_secs(seconds.into());
    let measurement = get_time(options.warmup)..get_time(seconds);
    let batch_count = samples.iter().filter(|(_, end)| measurement.contains(end)).count();
    let measured_samples = samples.iter().filter(|(start, _)| measurement.contains(start));
    let mut latencies = Vec::from_iter(measured_samples.map(|(start, end)| *end - *start));
    ensure!(!latencies.is_empty(), "no write was due during the measurement");
    latencies.sort();
    let get_percentile =
        |percent: usize| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3;
    Ok(json!({
        "events_per_second": (batch_count * batch_size) as f64 / f64::from(options.duration),
        "commit_p50_ms": get_percentile(50),
        "commit_p99_ms": get_percentile(99),
    }))
}

async fn connect_to_leader<S: Store>(ports: &[u16], settings: S::Settings) -> Result<Vec<Arc<S>>> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    let port = loop {
        match S::find_leader(ports, settings).await {
            Ok(port) => break port,
            Err(error) if Instant::now() > deadline => {
                return Err(error.context("the cluster has no leader"));
            }
            Err(_) => tokio::time::sleep(STARTUP_RETRY_INTERVAL).await,
        }
    };
    let mut connections = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        connections.push(Arc::new(S::connect(port, settings).await?));
    }
    Ok(connections)
}

struct Load<S> {
    connections: Vec<Arc<S>>,
    runtime: Runtime,
    value: Bytes,
    start: Instant,
}

impl<S: Store> Load<S> {
    fn run_closed_loop(&self, seconds: u32, batch_count: usize) -> Result<Vec<Sample>> {
        let deadline = self.start + Duration::from_secs(seconds.into());
        let mut tasks = Vec::new();
        for connection in self.connections.iter().cycle().take(batch_count) {
            let (connection, value) = (connection.clone(), self.value.clone());
            tasks.push(self.runtime.spawn(async move {
                let mut samples = Vec::new();
                while let sent = Instant::now()
                    && sent < deadline
                {
                    connection.write_batch(value.clone()).await?;
                    samples.push((sent, Instant::now()));
                }
                anyhow::Ok(samples)
            }));
        }
        let results = tasks.into_iter().map(|task| self.runtime.block_on(task)?);
        Ok(results.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Paces on the calling thread, because tokio's timer would add up to 1 ms to each latency.
    fn run_open_loop(&self, seconds: u32, rate: u32) -> Result<Vec<Sample>> {
        let mut tasks = Vec::new();
        for (index, connection) in (0..seconds * rate).zip(self.connections.iter().cycle()) {
            let scheduled = self.start + Duration::from_secs(index.into()) / rate;
            std::thread::sleep(scheduled.saturating_duration_since(Instant::now()));
            let (connection, value) = (connection.clone(), self.value.clone());
            tasks.push(self.runtime.spawn(async move {
                connection.write_batch(value).await.map(|()| (scheduled, Instant::now()))
            }));
        }
        tasks.into_iter().map(|task| self.runtime.block_on(task)?).collect()
    }
}
