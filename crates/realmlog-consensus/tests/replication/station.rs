//! A station of in-process replicas.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use realmlog_consensus::{
    Clock, Consensus, ConsensusConfig, ConsensusError, NodeIndex, Priority, Proposer, Status,
};
use realmlog_store::disk::{Disk, DiskFaults};
use tempfile::TempDir;

use crate::machine::{History, Oracle, RecordingMachine};
use crate::network::{Endpoint, Links};

const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct TestNode {
    pub consensus: Consensus,
    pub proposer: Proposer<RecordingMachine>,
    pub history: Arc<Mutex<History>>,
    pub disk: Disk,
    pub clock: Clock,
}

impl TestNode {
    /// Returns the payload's position in the history.
    pub async fn propose(
        &self,
        payload: impl Into<Bytes>,
        priority: Priority,
    ) -> Result<usize, ConsensusError> {
        Ok(self.proposer.propose(payload.into(), priority, Bytes::new()).await?.0)
    }
}

/// The content of a node's files.
pub type DiskImage = BTreeMap<PathBuf, Vec<u8>>;

pub struct Station {
    directory: TempDir,
    configure: fn(&mut ConsensusConfig),
    nodes: Mutex<BTreeMap<NodeIndex, TestNode>>,
    pub links: Arc<Mutex<Links>>,
    pub oracle: Arc<Mutex<Oracle>>,
}

impl Station {
    pub async fn start(node_count: NodeIndex) -> Self {
        Self::start_with(node_count, |_| {}).await
    }

    pub async fn start_with(node_count: NodeIndex, configure: fn(&mut ConsensusConfig)) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_ansi(false)
            .with_test_writer()
            .try_init();
        let directory = tempfile::tempdir().unwrap();
        let station = Self {
            directory,
            configure,
            nodes: Mutex::default(),
            links: Arc::default(),
            oracle: Arc::default(),
        };
        let voters: Vec<NodeIndex> = (0..node_count).collect();
        for &index in &voters {
            realmlog_consensus::initialize(&station.get_directory(index).join("raft"), &voters)
                .unwrap();
            station.start_node(index).await;
        }
        station.wait_until_converged().await;
        // Each node but the seed deletes an empty segment in the background, which lowers its disk use.
        let has_first_segment = |index: &&NodeIndex| {
            station.get_directory(**index).join("raft/log/000000000000.wal").exists()
        };
        let is_deleted = || voters.iter().filter(has_first_segment).count() <= 1;
        station.wait_until("the deletion of the empty segments", is_deleted).await;
        station
    }

    pub fn get_directory(&self, index: NodeIndex) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub fn get_node(&self, index: NodeIndex) -> TestNode {
        self.nodes.lock()[&index].clone()
    }

    pub fn list_nodes(&self) -> Vec<TestNode> {
        self.nodes.lock().values().cloned().collect()
    }

    pub fn get_status(&self, index: NodeIndex) -> Status {
        self.get_node(index).consensus.get_status()
    }

    pub fn list_statuses(&self) -> Vec<Status> {
        self.list_nodes().iter().map(|node| node.consensus.get_status()).collect()
    }

    pub async fn start_node(&self, index: NodeIndex) {
        self.start_node_with(index, |_| {}).await;
    }

    pub async fn start_node_with(
        &self,
        node_index: NodeIndex,
        configure: fn(&mut ConsensusConfig),
    ) {
        let directory = self.get_directory(node_index);
        let mut config = ConsensusConfig::new(directory.join("raft"), node_index);
        config.disk = Disk::with_fault_injection();
        config.reserved_disk_bytes = 0;
        (self.configure)(&mut config);
        configure(&mut config);
        let (disk, clock, history) = (config.disk.clone(), config.clock.clone(), Arc::default());
        let machine = RecordingMachine {
            path: directory.join("checkpoint"),
            disk: disk.clone(),
            history: Arc::clone(&history),
            oracle: Arc::clone(&self.oracle),
        };
        let endpoint = Arc::new(Endpoint { node_index, links: Arc::clone(&self.links) });
        let (consensus, proposer) = Consensus::start(config, endpoint, machine).await.unwrap();
        let (inbox, mut messages) = tokio::sync::mpsc::unbounded_channel();
        self.links.lock().inboxes.insert(node_index, inbox);
        self.nodes.lock().insert(
            node_index,
            TestNode { consensus: consensus.clone(), proposer, history, disk, clock },
        );
        tokio::spawn(async move {
            while let Some((sender, message)) = messages.recv().await {
                consensus.handle_message(sender, message);
            }
        });
    }

    fn disconnect_node(&self, index: NodeIndex) -> TestNode {
        self.links.lock().inboxes.remove(&index);
        self.nodes.lock().remove(&index).unwrap()
    }

    /// Stops a node without letting it send or sync anything more. Unsynced writes survive.
    pub async fn kill_node(&self, index: NodeIndex) {
        let node = self.disconnect_node(index);
        node.disk.set_faults(DiskFaults { fail_sync: true, ..DiskFaults::default() });
        node.consensus.shut_down().await;
    }

    /// Stops nodes at one instant and drops their unsynced writes.
    pub async fn cut_power(&self, indexes: &[NodeIndex]) {
        let nodes: Vec<TestNode> =
            indexes.iter().map(|index| self.disconnect_node(*index)).collect();
        nodes.iter().for_each(|node| node.disk.simulate_power_loss().unwrap());
        futures::future::join_all(nodes.iter().map(|node| node.consensus.shut_down())).await;
    }

    pub fn isolate_node(&self, index: NodeIndex) {
        let pairs = (0..realmlog_consensus::MAX_NODES as NodeIndex)
            .flat_map(|other| [(index, other), (other, index)]);
        self.links.lock().blocked.extend(pairs);
    }

    pub fn block_link(&self, sender: NodeIndex, receiver: NodeIndex) {
        self.links.lock().blocked.insert((sender, receiver));
    }

    pub fn reconnect_nodes(&self, first: NodeIndex, second: NodeIndex) {
        self.links.lock().blocked.retain(|pair| ![(first, second), (second, first)].contains(pair));
    }

    pub fn heal_network(&self) {
        let mut links = self.links.lock();
        links.blocked.clear();
        links.fault_generator = None;
    }

    pub fn wipe_disk(&self, index: NodeIndex) {
        fs::remove_dir_all(self.get_directory(index)).unwrap();
    }

    pub fn read_disk(&self, index: NodeIndex) -> DiskImage {
        let mut image = DiskImage::new();
        read_files(&self.get_directory(index), &mut image);
        image
    }

    /// Restores `image` and keeps the identity of existing files, as a block-level snapshot does.
    pub fn roll_back_disk(&self, index: NodeIndex, image: &DiskImage) {
        let find_marker = |image: &DiskImage| {
            image.keys().find(|path| path.to_string_lossy().contains("/position-")).cloned()
        };
        if let (Some(source), Some(destination)) =
            (find_marker(&self.read_disk(index)), find_marker(image))
        {
            fs::rename(source, destination).unwrap();
        }
        let current = self.read_disk(index);
        current
            .keys()
            .filter(|path| !image.contains_key(*path))
            .for_each(|path| fs::remove_file(path).unwrap());
        for (path, content) in
            image.iter().filter(|(path, content)| current.get(*path) != Some(content))
        {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
    }

    pub async fn wait_for<T>(
        &self,
        description: &str,
        mut poll: impl AsyncFnMut() -> Option<T>,
    ) -> T {
        let started_at = Instant::now();
        while started_at.elapsed() < TIMEOUT {
            if let Ok(Some(value)) = tokio::time::timeout(TIMEOUT, poll()).await {
                return value;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        panic!("timed out waiting for {description}: {:?}", self.list_statuses());
    }

    pub async fn wait_until(&self, description: &str, condition: impl Fn() -> bool) {
        self.wait_for(description, async || condition().then_some(())).await;
    }

    pub fn find_leader(&self) -> Option<NodeIndex> {
        let leaders = self.list_statuses().into_iter().filter(|status| status.health.is_leader());
        leaders.max_by_key(|status| status.health.term).map(|status| status.node_index)
    }

    pub async fn wait_for_leader(&self) -> NodeIndex {
        self.wait_for("a leader", async || self.find_leader()).await
    }

    /// Returns the leader and the followers of a three-node station.
    pub async fn wait_for_roles(&self) -> [NodeIndex; 3] {
        let leader = self.wait_for_leader().await;
        [leader, (leader + 1) % 3, (leader + 2) % 3]
    }

    /// Proposes `payload` until a leader confirms it, and returns its position.
    pub async fn commit_payload(&self, payload: impl Into<Bytes>) -> usize {
        let payload = payload.into();
        self.wait_for("a commit", async || {
            self.get_node(self.find_leader()?).propose(payload.clone(), Priority::Normal).await.ok()
        })
        .await
    }

    /// Waits until the running nodes are exactly the voters and each holds all that any node has
    /// ever applied, and checks that no two nodes applied different records at one position.
    pub async fn wait_until_converged(&self) {
        let is_converged = |node: &TestNode| {
            let status = node.consensus.get_status();
            let history = node.history.lock().clone();
            assert_eq!(self.oracle.lock().violations, [""; 0]);
            status.health.may_sign()
                && status.health.leader.is_some()
                && status.health.leader == self.find_leader()
                && status.members.len() == self.nodes.lock().len()
                && status.members.iter().all(|member| member.is_voter)
                && history == self.oracle.lock().history
        };
        self.wait_until("convergence", || self.list_nodes().iter().all(is_converged)).await;
    }

    /// Checks that `indexes` elect no leader and pass no read barrier for several election timeouts.
    pub async fn assert_no_quorum(&self, indexes: &[NodeIndex]) {
        let check_node = async |node: TestNode| {
            let mut health = node.consensus.watch_health();
            let election = tokio::time::timeout(
                Duration::from_secs(4),
                health.wait_for(|health| health.is_leader()),
            );
            assert!(election.await.is_err(), "{:?}", self.list_statuses());
            assert_eq!(node.consensus.wait_for_read_barrier().await, Err(ConsensusError::NoQuorum));
        };
        futures::future::join_all(indexes.iter().map(|index| check_node(self.get_node(*index))))
            .await;
    }
}

/// Skips files that a running node deletes during the walk.
fn read_files(directory: &Path, image: &mut DiskImage) {
    for path in fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path()) {
        match fs::read(&path) {
            Ok(content) => _ = image.insert(path, content),
            Err(_) => read_files(&path, image),
        }
    }
}
