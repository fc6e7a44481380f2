//! Measures the peak size of nodes' data directories from outside.

use std::sync::Arc;
use std::time::Duration;

use realmlog_server::measure_path;
use tokio::sync::watch;

use crate::Node;

/// Samples until it is dropped.
pub struct DiskWatcher(watch::Receiver<Vec<u64>>);

impl DiskWatcher {
    /// Measures each of `nodes` once per `interval`.
    pub fn start(nodes: &[Arc<Node>], interval: Duration) -> Self {
        let directories = Vec::from_iter(nodes.iter().map(|node| node.data_directory()));
        let (sender, receiver) = watch::channel(vec![0; nodes.len()]);
        std::thread::spawn(move || {
            while !sender.is_closed() {
                for (index, directory) in directories.iter().enumerate() {
                    let (measure, peak) =
                        (|| measure_path(directory).unwrap_or(0), sender.borrow()[index]);
                    // One walk can count a directory twice while it is renamed.
                    let new_peak = Some(measure()).filter(|bytes| *bytes > peak);
                    if let Some(bytes) = new_peak.map(|bytes| bytes.min(measure()).max(peak)) {
                        sender.send_modify(|peaks| peaks[index] = bytes);
                    }
                }
                std::thread::sleep(interval);
            }
        });
        Self(receiver)
    }

    /// Returns the most allocated bytes that each node has had.
    pub fn list_peaks(&self) -> Vec<u64> {
        self.0.borrow().clone()
    }
}
