//! The barrier and all-gather through which the parts of a distributed run share data.
//!
//! Every part connects to the first generator part. Only data passes: identifiers, the start time
//! and commit records. The connections are not authenticated, so use a private network.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{join_all, try_join_all};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::{HostList, LinkProbe, LinkReport};
use crate::clock::get_time;
use crate::model::Micros;

const MAX_FRAME_BYTES: u64 = 4 << 30;
/// How long a part waits for the others to be started.
const JOIN_TIMEOUT: Duration = Duration::from_secs(600);
const GREETING_TIMEOUT: Duration = Duration::from_secs(30);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(250);
/// A server host that takes longer to send its link report counts as lost.
const LINK_REPORT_TIMEOUT: Duration = Duration::from_secs(20);
const CLOCK_PROBE_COUNT: usize = 16;
/// Time for every part to receive the start time before it arrives.
const DISTRIBUTED_START_DELAY: Micros = 2_000_000;
const LOCAL_START_DELAY: Micros = 100_000;

/// One part's connections to the others.
pub enum Exchange {
    /// The first generator part, which is the only part of a run on one machine.
    Hub { generators: Vec<TcpStream>, servers: Vec<TcpStream> },
    /// Any other part.
    Spoke(TcpStream),
}

impl Exchange {
    /// Returns the exchange of a run that has one part.
    pub fn create_local() -> Self {
        Self::Hub { generators: Vec::new(), servers: Vec::new() }
    }

    /// Joins as part `host_index`. Every part must give the same `run_fingerprint`.
    pub async fn join(hosts: &HostList, host_index: usize, run_fingerprint: &str) -> Result<Self> {
        let hub_index = hosts.list_generators()[0];
        let address = hosts.hosts[hub_index].get_exchange_address();
        let join = async {
            if host_index == hub_index {
                let listener = TcpListener::bind(address)
                    .await
                    .with_context(|| format!("cannot listen on {address}"))?;
                return accept_parts(listener, hosts, hub_index, run_fingerprint).await;
            }
            let mut stream = loop {
                match TcpStream::connect(address).await {
                    Ok(stream) => break stream,
                    Err(_) => tokio::time::sleep(RECONNECT_INTERVAL).await,
                }
            };
            stream.set_nodelay(true)?;
            write_value(&mut stream, &(host_index, run_fingerprint)).await?;
            Ok(Self::Spoke(stream))
        };
        let joined = tokio::time::timeout(JOIN_TIMEOUT, join).await;
        joined
            .with_context(|| format!("not every part reached {address} within {JOIN_TIMEOUT:?}"))?
    }

    /// Returns whether [`Self::share`] reaches any other part.
    pub fn has_other_generators(&self) -> bool {
        !matches!(self, Self::Hub { generators, .. } if generators.is_empty())
    }

    /// Sends `value` to the other generator parts and returns their values. All of them must call it.
    pub async fn share<T: BorshSerialize + BorshDeserialize>(
        &mut self,
        value: &T,
    ) -> Result<Vec<T>> {
        match self {
            Self::Spoke(stream) => {
                write_value(stream, value).await?;
                let mut values = Vec::new();
                for _ in 0..read_value::<usize>(stream).await? {
                    values.push(read_value(stream).await?);
                }
                Ok(values)
            }
            Self::Hub { generators, .. } if generators.is_empty() => Ok(Vec::new()),
            Self::Hub { generators, .. } => {
                let mut frames = try_join_all(generators.iter_mut().map(read_frame)).await?;
                frames.push(borsh::to_vec(value)?);
                let streams = generators.iter_mut().enumerate();
                try_join_all(streams.map(|(index, stream)| forward_frames(stream, &frames, index)))
                    .await?;
                frames.pop();
                frames.iter().map(|frame| Ok(borsh::from_slice(frame)?)).collect()
            }
        }
    }

    /// Returns the start of the warmup on this part's clock. Every part must call it.
    pub async fn agree_on_start(&mut self) -> Result<Micros> {
        match self {
            Self::Spoke(stream) => {
                for _ in 0..CLOCK_PROBE_COUNT {
                    read_frame(stream).await?;
                    write_value(stream, &get_time()).await?;
                }
                read_value(stream).await
            }
            Self::Hub { generators, servers } => {
                let offsets = try_join_all(
                    generators.iter_mut().chain(&mut *servers).map(measure_clock_offset),
                )
                .await?;
                let start = get_time()
                    + if offsets.is_empty() { LOCAL_START_DELAY } else { DISTRIBUTED_START_DELAY };
                for (stream, offset) in generators.iter_mut().chain(servers).zip(offsets) {
                    write_value(stream, &start.saturating_add_signed(offset)).await?;
                }
                Ok(start)
            }
        }
    }

    /// Returns the report of every server host that still answers. All generator parts must call it.
    pub async fn gather_link_reports(
        &mut self,
        probe: Option<&LinkProbe>,
    ) -> Result<Vec<LinkReport>> {
        let mut reports = Vec::from_iter(probe.map(LinkProbe::get_report));
        if let Self::Hub { servers, .. } = self {
            let request_report = async |stream: &mut TcpStream| {
                write_frame(stream, &[]).await?;
                tokio::time::timeout(LINK_REPORT_TIMEOUT, read_value::<LinkReport>(stream)).await?
            };
            reports.extend(
                join_all(servers.iter_mut().map(request_report)).await.into_iter().flatten(),
            );
        }
        reports.extend(self.share(&reports).await?.into_iter().flatten());
        Ok(reports)
    }

    /// Answers requests for the report of `probe` until the hub has ended its part. Returns at once on the hub.
    pub async fn wait_for_end(&mut self, probe: Option<&LinkProbe>) {
        if let Self::Spoke(stream) = self {
            while read_frame(stream).await.is_ok() {
                let report = probe.map(LinkProbe::get_report).unwrap_or_default();
                // The next read fails too.
                let _ = write_value(stream, &report).await;
            }
        }
    }
}

async fn accept_parts(
    listener: TcpListener,
    hosts: &HostList,
    hub_index: usize,
    run_fingerprint: &str,
) -> Result<Exchange> {
    let (mut generators, mut servers, mut joined_indexes) =
        (Vec::new(), Vec::new(), vec![hub_index]);
    while joined_indexes.len() < hosts.hosts.len() {
        let (mut stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        let greeting =
            tokio::time::timeout(GREETING_TIMEOUT, read_value::<(usize, String)>(&mut stream))
                .await;
        let Ok(Ok((index, fingerprint))) = greeting else { continue };
        ensure!(
            fingerprint == run_fingerprint,
            "the part with --host-index {index} has another workload, host list or options"
        );
        ensure!(!joined_indexes.contains(&index), "two parts have --host-index {index}");
        joined_indexes.push(index);
        if hosts.list_generators().contains(&index) {
            generators.push(stream)
        } else {
            servers.push(stream)
        }
    }
    Ok(Exchange::Hub { generators, servers })
}

async fn forward_frames(
    stream: &mut TcpStream,
    frames: &[Vec<u8>],
    receiver_index: usize,
) -> Result<()> {
    write_value(stream, &(frames.len() - 1)).await?;
    for frame in frames[..receiver_index].iter().chain(&frames[receiver_index + 1..]) {
        write_frame(stream, frame).await?;
    }
    Ok(())
}

/// Returns the spoke's clock minus the hub's, from the probe with the shortest round trip.
async fn measure_clock_offset(stream: &mut TcpStream) -> Result<i64> {
    let mut best = (Micros::MAX, 0);
    for _ in 0..CLOCK_PROBE_COUNT {
        let send_time = get_time();
        write_frame(stream, &[]).await?;
        let remote_time: Micros = read_value(stream).await?;
        let round_trip = get_time() - send_time;
        best = best.min((round_trip, remote_time as i64 - (send_time + round_trip / 2) as i64));
    }
    Ok(best.1)
}

async fn write_value(stream: &mut TcpStream, value: &impl BorshSerialize) -> Result<()> {
    write_frame(stream, &borsh::to_vec(value)?).await
}

async fn read_value<T: BorshDeserialize>(stream: &mut TcpStream) -> Result<T> {
    Ok(borsh::from_slice(&read_frame(stream).await?)?)
}

async fn write_frame(stream: &mut TcpStream, frame: &[u8]) -> Result<()> {
    stream.write_u64_le(frame.len() as u64).await?;
    stream.write_all(frame).await.context("cannot write to another part")
}

async fn read_frame(stream: &mut TcpStream) -> Result<Vec<u8>> {
    let length =
        stream.read_u64_le().await.context("another part ended before the run was complete")?;
    ensure!(length <= MAX_FRAME_BYTES, "frame length {length} exceeds {MAX_FRAME_BYTES} bytes");
    let mut frame = Vec::new();
    stream.take(length).read_to_end(&mut frame).await?;
    ensure!(frame.len() as u64 == length, "another part sent {} of {length} bytes", frame.len());
    Ok(frame)
}
