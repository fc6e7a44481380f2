//! Samples the nodes' CPU time and memory from the operating system, and enforces `node_core_limit`.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use realmlog_testkit::{Counters, Node};
use serde::{Deserialize, Serialize};

use super::cores::set_process_affinity;
use super::cpu_time::{ThreadSnapshot, ThreadUsage};
use crate::clock::{get_time, sleep_until};
use crate::model::Micros;

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The interval grows with the node count, so that sampling stays cheap.
const SAMPLE_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
/// A pinned node is released when it uses less than this fraction of its limit.
const RELEASE_FRACTION: f64 = 0.9;
const MIB: f64 = (1 << 20) as f64;

/// What one node used during the measurement.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct NodeUsage {
    pub name: String,
    pub cpu_seconds: f64,
    /// Anonymous resident memory: the peak since the node started, and at the measurement's start and end.
    pub peak_memory_mib: f64,
    pub start_memory_mib: f64,
    pub end_memory_mib: f64,
    /// Bytes sent to other organizations.
    pub egress_bytes: u64,
    /// The growth of the data directory.
    pub disk_bytes: u64,
    /// During the bursts, or the whole measurement if it has none.
    pub busiest_thread: ThreadUsage,
}

/// A node's totals at one instant.
pub struct NodeSnapshot {
    process_id: Option<u32>,
    cpu_seconds: f64,
    memory_mib: f64,
    disk_bytes: u64,
    /// Empty if the node is down.
    pub counters: Counters,
}

/// Watches nodes from a thread, which ends when the monitor is dropped.
pub struct ResourceMonitor {
    nodes: Vec<Arc<Node>>,
    peak_memory_bytes: Mutex<Vec<u64>>,
}

/// One node's previous sample.
#[derive(Clone, Copy, Default)]
struct Throttle {
    time: Micros,
    cpu_seconds: f64,
    is_pinned: bool,
}

impl ResourceMonitor {
    /// Starts watching `nodes`.
    pub fn start(nodes: Vec<Arc<Node>>) -> Arc<Self> {
        let interval = MIN_SAMPLE_INTERVAL.max(SAMPLE_INTERVAL_PER_NODE * nodes.len() as u32);
        let mut throttles = vec![Throttle::default(); nodes.len()];
        let monitor = Arc::new(Self { peak_memory_bytes: Mutex::new(vec![0; nodes.len()]), nodes });
        let weak_monitor = Arc::downgrade(&monitor);
        std::thread::spawn(move || {
            while Weak::upgrade(&weak_monitor)
                .map(|monitor| monitor.sample_nodes(&mut throttles))
                .is_some()
            {
                std::thread::sleep(interval);
            }
        });
        monitor
    }

    /// Reads every node's totals. CPU times are read first, so that they are nearly simultaneous.
    pub async fn take_snapshots(&self) -> Vec<NodeSnapshot> {
        let usages: Vec<_> =
            self.nodes.iter().map(|node| node.read_resource_usage().unwrap_or_default()).collect();
        let snapshots = self.nodes.iter().cloned().zip(usages).map(|(node, usage)| async move {
            NodeSnapshot {
                process_id: node.get_process_id(),
                cpu_seconds: usage.cpu_seconds,
                memory_mib: usage.anonymous_memory_bytes as f64 / MIB,
                counters: node.operator().get_counters().await.unwrap_or_default(),
                disk_bytes: measure_directory(&node.data_directory()),
            }
        });
        futures::future::join_all(snapshots.collect::<Vec<_>>()).await
    }

    /// Returns each node's thread with the highest mean use in any of `windows`.
    pub async fn find_busiest_threads(
        &self,
        windows: impl Iterator<Item = Range<Micros>>,
    ) -> Vec<ThreadUsage> {
        let read_threads_at = async |time| {
            sleep_until(time).await;
            let process_ids = Vec::from_iter(self.nodes.iter().map(|node| node.get_process_id()));
            let read = || Vec::from_iter(process_ids.into_iter().map(ThreadSnapshot::read));
            tokio::task::spawn_blocking(read).await.unwrap_or_default()
        };
        let measurements = Vec::from_iter(windows.map(|window| async move {
            (read_threads_at(window.start).await, read_threads_at(window.end).await)
        }));
        let mut busiest_threads = vec![ThreadUsage::default(); self.nodes.len()];
        for (start, end) in futures::future::join_all(measurements).await {
            for (busiest, (start, end)) in busiest_threads.iter_mut().zip(start.iter().zip(&end)) {
                match end.find_busiest_thread(start) {
                    Some(thread) if thread.cores > busiest.cores => *busiest = thread,
                    _ => {}
                }
            }
        }
        busiest_threads
    }

    /// Returns what each node used between two snapshots, and the sum of their counters' increases.
    /// A node that restarted meanwhile contributes only the counters of its latest process.
    pub fn compute_usage(
        &self,
        start: &[NodeSnapshot],
        end: &[NodeSnapshot],
        busiest_threads: &[ThreadUsage],
    ) -> (Vec<NodeUsage>, Counters) {
        let (mut usages, mut totals) = (Vec::new(), Counters::new());
        for (index, (start, end)) in start.iter().zip(end).enumerate() {
            let get_increase = |name: &str| {
                let start_value =
                    start.counters.get(name).filter(|_| start.process_id == end.process_id);
                end.counters.get(name).unwrap_or(&0).saturating_sub(*start_value.unwrap_or(&0))
            };
            end.counters
                .keys()
                .for_each(|name| *totals.entry(name.clone()).or_default() += get_increase(name));
            usages.push(NodeUsage {
                name: self.nodes[index].to_string(),
                cpu_seconds: end.cpu_seconds - start.cpu_seconds,
                peak_memory_mib: (self.peak_memory_bytes.lock()[index] as f64 / MIB)
                    .max(end.memory_mib),
                start_memory_mib: start.memory_mib,
                end_memory_mib: end.memory_mib,
                egress_bytes: get_increase("transport_egress_bytes"),
                disk_bytes: end.disk_bytes.saturating_sub(start.disk_bytes),
                busiest_thread: busiest_threads[index].clone(),
            });
        }
        (usages, totals)
    }

    /// A node has `node_core_limit` worker threads, but its other threads can take it above that
    /// limit. While they do, it is pinned to that many of its CPUs.
    fn sample_nodes(&self, throttles: &mut [Throttle]) {
        for (index, (node, throttle)) in self.nodes.iter().zip(throttles).enumerate() {
            let (Some(process_id), Ok(usage)) = (node.get_process_id(), node.read_resource_usage())
            else {
                continue;
            };
            let peak = &mut self.peak_memory_bytes.lock()[index];
            *peak = usage.anonymous_memory_bytes.max(*peak);

            let (cpus, limit, time) = (&node.spec().cpus, node.spec().worker_threads, get_time());
            let core_count =
                (usage.cpu_seconds - throttle.cpu_seconds) * 1e6 / (time - throttle.time) as f64;
            let is_pinned = cpus.len() > limit
                && core_count
                    > limit as f64 * if throttle.is_pinned { RELEASE_FRACTION } else { 1.0 };
            if is_pinned != throttle.is_pinned {
                let allowed = cpus.iter().copied().cycle().skip(index * limit).take(if is_pinned {
                    limit
                } else {
                    cpus.len()
                });
                set_process_affinity(process_id, &allowed.collect::<Vec<_>>());
            }
            *throttle = Throttle { time, cpu_seconds: usage.cpu_seconds, is_pinned };
        }
    }
}

/// Returns the total size of the files below `directory`, without those that disappear meanwhile.
pub fn measure_directory(directory: &Path) -> u64 {
    let measure_entry = |entry: std::fs::DirEntry| {
        entry.metadata().map_or(0, |metadata| {
            if metadata.is_dir() { measure_directory(&entry.path()) } else { metadata.len() }
        })
    };
    std::fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}
