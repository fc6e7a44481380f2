//! Measures the transport by itself, on Linux: the idle CPU use of a gateway with 299 peers, and how
//! soon its link follows a peer's new gateway.

use std::time::{Duration, Instant};

use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{Link, LinkFaults, LinkRule, Transport};
use tokio::runtime::{Builder, Runtime};
use tokio::time::sleep;

const PEER_COUNT: usize = 299;
const IDLE_DURATION: Duration = Duration::from_secs(45);
const TIMEOUT: Duration = Duration::from_secs(60);

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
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
