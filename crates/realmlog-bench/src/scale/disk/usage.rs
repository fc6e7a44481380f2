//! Samples the disk, memory and descriptors of nodes from outside, while a job runs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use realmlog_testkit::{DiskUsage, Node};

use crate::clock::get_time;
use crate::deployment::measure_directory;
use crate::model::Micros;

const DISK_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const DISK_SAMPLES_PER_SAMPLE: usize = 5;

pub struct Sample {
    time: Micros,
    written_bytes: u64,
    pub memory_bytes: u64,
    pub descriptor_count: u64,
}

/// What one node used during a job. The other fields than `samples` and the peak are from its end.
#[derive(Default)]
pub struct NodeHistory {
    samples: Vec<Sample>,
    pub peak_disk_bytes: u64,
    /// What stays of released history.
    pub pack_bytes: u64,
    pub archive_bytes: u64,
    pub stored_event_count: u64,
    pub governed_event_count: u64,
}

impl NodeHistory {
    /// Returns the bytes appended to the ledgers. The Raft log, indexes and states do not count.
    pub fn get_written_bytes(&self) -> f64 {
        self.samples.last().map_or(0.0, |sample| sample.written_bytes as f64)
    }

    /// Returns bytes per second, over the middle half of the time in which the node wrote.
    pub fn compute_write_rate(&self) -> f64 {
        let [first, last] = [0.25, 0.75].map(|fraction| {
            let min_bytes = (self.get_written_bytes() * fraction) as u64;
            &self.samples[self.samples.partition_point(|sample| sample.written_bytes < min_bytes)]
        });
        (last.written_bytes - first.written_bytes) as f64 * 1e6
            / (last.time - first.time).max(1) as f64
    }

    /// Returns the median of the last quarter of the job over that of the second quarter.
    pub fn compute_growth(&self, read: fn(&Sample) -> u64) -> f64 {
        let [second, last] = [1, 3].map(|quarter| {
            let length = self.samples.len();
            let samples = &self.samples[length * quarter / 4..(length * (quarter + 1)).div_ceil(4)];
            let mut values = Vec::from_iter(samples.iter().map(read));
            values.sort_unstable();
            values[values.len() / 2] as f64
        });
        last / second
    }

    pub fn get_peak_descriptor_count(&self) -> u64 {
        self.samples.iter().map(|sample| sample.descriptor_count).max().unwrap_or(0)
    }

    async fn sample_node(&mut self, node: &Arc<Node>) -> Result<()> {
        for _ in 0..DISK_SAMPLES_PER_SAMPLE {
            tokio::time::sleep(DISK_SAMPLE_INTERVAL).await;
            let directory = node.data_directory();
            let disk_bytes =
                tokio::task::spawn_blocking(move || measure_directory(&directory)).await?;
            self.peak_disk_bytes = self.peak_disk_bytes.max(disk_bytes);
        }
        let counters = node.operator().get_counters().await?;
        self.samples.push(Sample {
            time: get_time(),
            written_bytes: counters["disk_appended_bytes"],
            memory_bytes: node.read_resource_usage()?.anonymous_memory_bytes,
            descriptor_count: counters["node_open_files"],
        });
        Ok(())
    }

    async fn read_totals(&mut self, node: &Arc<Node>) -> Result<()> {
        self.sample_node(node).await?;
        let usage: DiskUsage = node.operator().get("/operator/disk").await?;
        self.archive_bytes = usage.archived_bytes;
        for realm in usage.realms {
            self.stored_event_count += realm.event_count;
            self.governed_event_count += if realm.is_governed { realm.event_count } else { 0 };
        }
        for ledger_name in ["governed", "mirror"] {
            let entries = std::fs::read_dir(node.data_directory().join(ledger_name))?.flatten();
            let packs =
                entries.filter(|entry| entry.file_name().to_string_lossy().contains(".pack."));
            self.pack_bytes +=
                packs.filter_map(|pack| Some(pack.metadata().ok()?.len())).sum::<u64>();
        }
        Ok(())
    }
}

/// Returns the result of `job`, and the history of each of `nodes` while it ran.
pub async fn watch_nodes<T>(
    nodes: &[Arc<Node>],
    job: impl Future<Output = Result<T>>,
) -> Result<(T, Vec<NodeHistory>)> {
    let mut histories = Vec::from_iter(nodes.iter().map(|_| NodeHistory::default()));
    let watch_node = async |(history, node): (&mut NodeHistory, &Arc<Node>)| -> Result<std::convert::Infallible> {
        loop {
            history.sample_node(node).await?;
        }
    };
    let value = tokio::select! {
        value = job => value?,
        Err(error) = try_join_all(histories.iter_mut().zip(nodes).map(watch_node)) => return Err(error),
    };
    try_join_all(histories.iter_mut().zip(nodes).map(|(history, node)| history.read_totals(node)))
        .await?;
    Ok((value, histories))
}
