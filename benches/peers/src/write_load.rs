//! A write load for a replicated store on loopback: closed loop, or open loop at a fixed rate.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::generate_body;

const CONNECTION_COUNT: usize = 8;
const WARMUP_WRITE_COUNT: usize = 200;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const STARTUP_RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Options {
    /// The client port of each node on 127.0.0.1, in node order.
    #[arg(long, required = true, value_delimiter = ',')]
    ports: Vec<u16>,
    /// Seconds of load.
    #[arg(long)]
    duration: u32,
    /// Writes per second, timed from the scheduled send. Without it the loop is closed.
    #[arg(long)]
    rate: Option<u32>,
    /// Concurrent writes in the closed loop.
    #[arg(long, default_value_t = 512)]
    in_flight: usize,
}

/// A connection to a store's leader.
pub trait Store: Sized + Send + Sync + 'static {
    /// Prepares the cluster for writes and returns its leader's port.
    async fn find_leader(ports: &[u16]) -> Result<u16>;

    async fn connect(port: u16) -> Result<Self>;

    /// Writes `value` and waits for the acknowledgement.
    fn write_value(&self, value: Bytes) -> impl Future<Output = Result<()>> + Send;

    async fn count_stored_writes(&self) -> Result<u64>;
}

pub fn measure_writes<S: Store>(options: Options) -> Result<Value> {
    let runtime = Runtime::new()?;
    let value = Bytes::from(generate_body());
    let connections = runtime.block_on(connect_to_leader::<S>(&options.ports, &value))?;
    let load = Load { runtime, connections, value, start: Instant::now() };
    let mut latencies = match options.rate {
        Some(rate) => load.run_open_loop(options.duration, rate)?,
        None => load.run_closed_loop(options.duration, options.in_flight)?,
    };
    let seconds = load.start.elapsed().as_secs_f64();

    let stored_count = load.runtime.block_on(load.connections[0].count_stored_writes())?;
    let expected = (WARMUP_WRITE_COUNT + latencies.len()) as u64;
    ensure!(
        stored_count == expected,
        "{stored_count} writes are stored, but {expected} were acknowledged"
    );
    ensure!(!latencies.is_empty(), "--duration, --rate and --in-flight must be above 0");
    latencies.sort();
    let get_percentile =
        |percent: usize| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3;
    Ok(json!({
        "events_per_second": latencies.len() as f64 / seconds,
        "commit_p50_ms": get_percentile(50),
        "commit_p99_ms": get_percentile(99),
    }))
}

async fn connect_to_leader<S: Store>(ports: &[u16], warmup_value: &Bytes) -> Result<Vec<Arc<S>>> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    let port = loop {
        match S::find_leader(ports).await {
            Ok(port) => break port,
            Err(error) if Instant::now() > deadline => {
                return Err(error.context("the cluster has no leader"));
            }
            Err(_) => tokio::time::sleep(STARTUP_RETRY_INTERVAL).await,
        }
    };
    let mut connections = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        connections.push(Arc::new(S::connect(port).await?));
    }
    for connection in connections.iter().cycle().take(WARMUP_WRITE_COUNT) {
        connection.write_value(warmup_value.clone()).await?;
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
    fn run_closed_loop(&self, seconds: u32, in_flight: usize) -> Result<Vec<Duration>> {
        let deadline = self.start + Duration::from_secs(seconds.into());
        let mut tasks = Vec::new();
        for connection in self.connections.iter().cycle().take(in_flight) {
            let (connection, value) = (connection.clone(), self.value.clone());
            tasks.push(self.runtime.spawn(async move {
                let mut latencies = Vec::new();
                while let sent = Instant::now()
                    && sent < deadline
                {
                    connection.write_value(value.clone()).await?;
                    latencies.push(sent.elapsed());
                }
                anyhow::Ok(latencies)
            }));
        }
        let results = tasks.into_iter().map(|task| self.runtime.block_on(task)?);
        Ok(results.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Paces on the calling thread, because tokio's timer would add up to 1 ms to each latency.
    fn run_open_loop(&self, seconds: u32, rate: u32) -> Result<Vec<Duration>> {
        let mut tasks = Vec::new();
        for (index, connection) in (0..seconds * rate).zip(self.connections.iter().cycle()) {
            let scheduled = self.start + Duration::from_secs(index.into()) / rate;
            std::thread::sleep(scheduled.saturating_duration_since(Instant::now()));
            let (connection, value) = (connection.clone(), self.value.clone());
            tasks.push(self.runtime.spawn(async move {
                connection.write_value(value).await.map(|()| scheduled.elapsed())
            }));
        }
        tasks.into_iter().map(|task| self.runtime.block_on(task)?).collect()
    }
}
