//! Measures a three-node station on loopback TLS with real fsyncs: CPU time and latency per Raft
//! round and per read barrier, idle CPU, and the time to the first commit after a leader's death.
//!
//! Each node has its own current-thread runtime. CPU time is the sum over all three nodes.

use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::executor::block_on;
use realmlog_consensus::{
    CheckpointJob, CommittedProposal, Consensus, ConsensusConfig, Priority, Proposer, Snapshot,
    StateMachine, StateMachineError,
};
use realmlog_transport::Transport;
use realmlog_transport::testing::TestNetwork;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};

const MEASUREMENT_TIME: Duration = Duration::from_secs(3);
const PACING_INTERVAL: Duration = Duration::from_millis(2);

/// Discards every proposal. It supports no snapshots, so its log is never purged.
struct DiscardingMachine;

type Result<T> = std::result::Result<T, StateMachineError>;

fn refuse_operation<T>() -> Result<T> {
    Err(std::io::Error::from(std::io::ErrorKind::Unsupported).into())
}

impl StateMachine for DiscardingMachine {
    type Context = ();
    type Output = ();

    fn get_checkpoint_metadata(&mut self) -> Result<Option<Bytes>> {
        Ok(None)
    }

    async fn apply(&mut self, proposals: Vec<CommittedProposal<()>>) -> Result<Vec<()>> {
        Ok(vec![(); proposals.len()])
    }

    fn begin_checkpoint(&mut self, _metadata: Bytes) -> Result<CheckpointJob> {
        refuse_operation()
    }

    fn export_snapshot(&mut self) -> Result<Snapshot> {
        refuse_operation()
    }

    fn install_snapshot(&mut self, _directory: &Path) -> Result<()> {
        refuse_operation()
    }

    fn move_state(&mut self, _output_directory: &Path) -> Result<()> {
        Ok(())
    }

    fn reset(&mut self) -> Result<()> {
        Ok(())
    }
}

#[derive(Clone)]
struct Node {
    runtime: Handle,
    transport: Transport,
    consensus: Consensus,
    proposer: Proposer<DiscardingMachine>,
}

fn start_station(network: &TestNetwork, directory: &Path) -> Vec<Node> {
    let start_node = |transport: Transport| {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let node_index = transport.local_node().index;
        let mut config = ConsensusConfig::new(directory.join(node_index.to_string()), node_index);
        config.checkpoint_log_bytes = u64::MAX;
        realmlog_consensus::initialize(&config.directory, &[0, 1, 2]).unwrap();
        let (consensus, proposer) = runtime.block_on(async {
            let handles =
                Consensus::start_on_transport(config, &transport, DiscardingMachine).await;
            network.start(&transport);
            handles.unwrap()
        });
        let node = Node { runtime: runtime.handle().clone(), transport, consensus, proposer };
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
        node
    };
    network.add_generated_organization("station", 3).into_iter().map(start_node).collect()
}

fn take_leader(nodes: &mut Vec<Node>) -> Node {
    loop {
        if let Some(position) =
            nodes.iter().position(|node| node.consensus.get_health().is_leader())
        {
            return nodes.remove(position);
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

/// Repeats `operation` on the node's runtime. A `concurrency` of 1 is paced, so that every thread
/// sleeps between operations as it does under a moderate load.
fn measure_operation<F: Future<Output = ()> + Send>(
    name: &str,
    node: &Node,
    concurrency: usize,
    operation: impl Fn(Node) -> F + Send + Sync + 'static,
) {
    let (started_at, initial_cpu_time, task_node) = (Instant::now(), get_cpu_time(), node.clone());
    let task = node.runtime.spawn(async move {
        let time_operation = || async {
            if concurrency == 1 {
                tokio::time::sleep(PACING_INTERVAL).await;
            }
            let operation_started_at = Instant::now();
            operation(task_node.clone()).await;
            operation_started_at.elapsed()
        };
        let operations =
            std::iter::from_fn(|| (started_at.elapsed() < MEASUREMENT_TIME).then(time_operation));
        futures::stream::iter(operations).buffer_unordered(concurrency).collect::<Vec<_>>().await
    });
    let mut latencies = block_on(task).unwrap();
    latencies.sort_unstable();
    let count = latencies.len();
    println!(
        "{name:<28} {:>7}/s  CPU {:>4} us  p50 {:>6} us  p99 {:>6} us",
        count as u64 / MEASUREMENT_TIME.as_secs(),
        (get_cpu_time() - initial_cpu_time).as_micros() / count as u128,
        latencies[count / 2].as_micros(),
        latencies[count * 99 / 100].as_micros(),
    );
}

fn measure_proposals(leader: &Node, byte_count: usize, concurrency: usize) {
    let payload = Bytes::from(vec![1; byte_count]);
    measure_operation(
        &format!("propose {byte_count} B x {concurrency}"),
        leader,
        concurrency,
        move |node| {
            let pending = node.proposer.propose(payload.clone(), Priority::Normal, ());
            async { pending.await.unwrap() }
        },
    );
}

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let network = TestNetwork::new();
    let mut followers = start_station(&network, directory.path());
    let leader = take_leader(&mut followers);

    measure_operation("pacing alone", &leader, 1, |_| async {});
    for (byte_count, concurrency) in [(600, 1), (20_000, 1), (600, 64), (20_000, 16)] {
        measure_proposals(&leader, byte_count, concurrency);
    }
    for (name, node) in
        [("barrier on the leader", &leader), ("barrier on a follower", &followers[0])]
    {
        measure_operation(name, node, 1, |node| async move {
            node.consensus.wait_for_read_barrier().await.unwrap();
        });
    }

    let initial_cpu_time = get_cpu_time();
    std::thread::sleep(2 * MEASUREMENT_TIME);
    let core_share = (get_cpu_time() - initial_cpu_time).div_duration_f64(2 * MEASUREMENT_TIME);
    println!("idle: {:.2}% of a core per node", 100.0 * core_share / 3.0);

    let killed_at = Instant::now();
    leader.transport.shutdown();
    block_on(take_leader(&mut followers).proposer.propose(Bytes::new(), Priority::Normal, ()))
        .unwrap();
    println!("first commit after the leader's death: {} ms", killed_at.elapsed().as_millis());
}
