//! Measures the transport by itself, on Linux: the cost and delay of the flush tick, then the idle
//! CPU use of a gateway with 299 peers and how soon its link follows a peer's new gateway.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{
    Channel, Frame, Link, LinkFaults, LinkRule, Priority, Session, Transport,
};
use tokio::runtime::{Builder, Runtime};
use tokio::time::sleep;

const CHANNEL: Channel = Channel::new(8, Priority::Normal);
const FRAME_BYTES: usize = 600;
const LOAD_DURATION: Duration = Duration::from_secs(3);
const PEER_COUNT: usize = 299;
const IDLE_DURATION: Duration = Duration::from_secs(45);
const TIMEOUT: Duration = Duration::from_secs(60);

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
    for frames_per_second in [200, 5_000, 20_000] {
        for interval_ms in [0, 5, 15, 30] {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(measure_flush_tick(frames_per_second, interval_ms))?;
        }
    }
    measure_wide_gateway()
}

/// Sends frames to 19 random peers. All run on this thread, so CPU time covers both ends.
async fn measure_flush_tick(frames_per_second: u32, interval_ms: u64) -> Result<()> {
    let mut network = TestNetwork::new();
    network.max_flush_interval = Duration::from_millis(interval_ms);
    let (origin, delays) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
    let handler_delays = delays.clone();
    let handler = Arc::new(move |_: &Session, frames: Vec<Frame>| {
        let now = origin.elapsed().as_micros();
        handler_delays.lock().extend(
            frames.into_iter().map(|mut frame| now - bytes::Buf::get_u128(&mut frame.payload)),
        );
    });
    let nodes: Vec<_> = (0..20)
        .flat_map(|index| network.add_generated_organization(&format!("org-{index}"), 1))
        .collect();
    for node in &nodes {
        node.register(CHANNEL, handler.clone());
        node.set_gateway(Some(0), 0);
        network.start(node);
    }
    let dials = nodes[1..].iter().map(|peer| nodes[0].connect(get_link(peer), TIMEOUT));
    let sessions = futures::future::try_join_all(dials).await?;
    sleep(Duration::from_secs(1)).await;

    let (started_at, cpu_time_before) = (Instant::now(), read_thread_cpu_time()?);
    let write_count_before = nodes[0].get_counters().socket_writes;
    let (mut sent_count, mut payload) = (0, [0; FRAME_BYTES]);
    while started_at.elapsed() < LOAD_DURATION {
        let send_at = started_at + Duration::from_secs(1) * sent_count / frames_per_second;
        if send_at > Instant::now() {
            tokio::time::sleep_until(send_at.into()).await;
        }
        payload[..16].copy_from_slice(&origin.elapsed().as_micros().to_be_bytes());
        sessions[rand::random_range(0..sessions.len())].send(CHANNEL, &payload)?;
        sent_count += 1;
    }
    let cpu_time_per_frame = (read_thread_cpu_time()? - cpu_time_before) / sent_count;
    let write_count = nodes[0].get_counters().socket_writes - write_count_before;
    let mut delays = delays.lock();
    delays.sort_unstable();
    println!(
        "{frames_per_second} frames/s, interval {interval_ms} ms: {cpu_time_per_frame:.1?} CPU per frame, {:.1} frames per write, median delay {} µs",
        f64::from(sent_count) / write_count as f64,
        delays[delays.len() / 2],
    );
    Ok(())
}

fn measure_wide_gateway() -> Result<()> {
    let peer_runtime = Runtime::new()?;
    let network = TestNetwork::new();
    let gateway = network.add_generated_organization("gateway", 1).remove(0);
    let replicas = network.add_generated_organization("replicated", 3);
    let add_peer = |index| network.add_generated_organization(&format!("peer-{index}"), 1);
    let peers: Vec<_> = (1..PEER_COUNT).flat_map(add_peer).chain(replicas.clone()).collect();
    let start_node = |node: &Transport| {
        let rules = vec![LinkRule { delay_ms: 20.0, ..LinkRule::default() }];
        node.set_faults(LinkFaults { rules, ..LinkFaults::default() });
        node.set_gateway(Some(0), 0);
        network.start(node);
    };
    peer_runtime.block_on(async { peers.iter().for_each(start_node) });

    // The gateway runs on this thread alone, so the thread's CPU time is the gateway's.
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        start_node(&gateway);
        let dials = peers.iter().map(|peer| gateway.connect(get_link(peer), TIMEOUT));
        futures::future::try_join_all(dials).await?;
        measure_idle_cpu().await?;
        measure_gateway_changes(&gateway, &replicas).await;
        Ok(())
    })
}

fn get_link(peer: &Transport) -> Link {
    Link::Organization(peer.local_node().organization)
}

async fn measure_idle_cpu() -> Result<()> {
    sleep(Duration::from_secs(2)).await;
    let cpu_time_before = read_thread_cpu_time()?;
    sleep(IDLE_DURATION).await;
    let fraction = (read_thread_cpu_time()? - cpu_time_before).div_duration_f64(IDLE_DURATION);
    println!("idle with {PEER_COUNT} peers: {:.3}% of a core", fraction * 100.0);
    Ok(())
}

async fn measure_gateway_changes(gateway: &Transport, replicas: &[Transport]) {
    let link = get_link(&replicas[0]);
    let mut term = 0;
    for dialing_side in ["only this side dials", "both sides dial"] {
        for index in [1, 2, 0, 2, 1, 0] {
            term += 1;
            let started_at = Instant::now();
            replicas.iter().for_each(|replica| replica.set_gateway(Some(index), term));
            while gateway.get_session(link).is_none_or(|session| session.peer().index != index) {
                sleep(Duration::from_millis(1)).await;
            }
            println!("gateway change, {dialing_side}: {} ms", started_at.elapsed().as_millis());
            sleep(Duration::from_secs(2)).await;
        }
        replicas
            .iter()
            .for_each(|replica| replica.maintain_link(gateway.local_node().organization));
    }
}

fn read_thread_cpu_time() -> Result<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(statistics.split(' ').next().unwrap_or_default().parse()?))
}
