//! Measures the data directory against the node's disk budget, and sizes the node's files to it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use realmlog_consensus::ConsensusConfig;
use realmlog_ledger::LedgerOptions;
use realmlog_store::disk::{BudgetLevel, Disk};

use crate::config::StorageConfig;

/// The rate at which a node could fill 1% of its budget between two measurements.
const MAX_GROWTH_BYTES_PER_SECOND: f64 = 200e6;
const MIN_INTERVAL: Duration = Duration::from_millis(250);
const MAX_INTERVAL: Duration = Duration::from_secs(10);
/// A span, the Raft log between two checkpoints and a mirror's tail each take this share at most.
const BUDGET_DIVISOR: u64 = 32;

impl StorageConfig {
    fn get_budget_share(&self) -> u64 {
        self.disk_budget.map_or(u64::MAX, |budget| budget.0 / BUDGET_DIVISOR)
    }

    /// Lowers the default sizes of a ledger's files, so that a small budget holds many of them.
    pub(crate) fn fit_ledger_options(&self, options: &mut LedgerOptions) {
        let share = self.get_budget_share();
        options.span_bytes = options.span_bytes.min(share);
        options.segment_bytes = options.segment_bytes.min(share);
        options.mirror_checkpoint_bytes = options.mirror_checkpoint_bytes.min(share);
        if let Some(period) = self.min_local_history {
            options.min_local_history = period.0;
        }
    }

    pub(crate) fn fit_consensus_config(&self, consensus: &mut ConsensusConfig) {
        consensus.checkpoint_log_bytes =
            consensus.checkpoint_log_bytes.min(self.get_budget_share());
    }
}

/// Corrects the budget's own count of writes, and warns of a shortage. Without `budget_bytes`, or if
/// less is free, the limit is what the file system has room for.
pub(crate) async fn watch_disk_usage(directory: PathBuf, budget_bytes: Option<u64>, disk: Disk) {
    let mut previous_level = BudgetLevel::Ample;
    loop {
        let (path, budget) = (directory.clone(), disk.get_budget());
        let counted_budget = budget.clone();
        let measure = move || {
            let used_bytes = measure_path(&path).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot measure data_directory, so only this run's writes count");
                counted_budget.get_used_bytes()
            });
            let space = rustix::fs::statvfs(&path)?;
            Ok((used_bytes, space.f_bavail.saturating_mul(space.f_frsize)))
        };
        let shared_budget = budget.clone();
        let update = move || shared_budget.update_usage(budget_bytes, measure);
        match tokio::task::spawn_blocking(update).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::warn!(%error, "cannot measure the data directory"),
            Err(_) => return,
        }
        let (level, limit_bytes) = (budget.get_level(), budget.get_limit_bytes());
        if level >= BudgetLevel::Warning && level > previous_level {
            let used_bytes = budget.get_used_bytes();
            tracing::warn!(used_bytes, limit_bytes, ?level, "the disk budget is nearly used up");
        }
        previous_level = level;
        let seconds = limit_bytes as f64 / 100.0 / MAX_GROWTH_BYTES_PER_SECOND;
        tokio::time::sleep(Duration::from_secs_f64(seconds).clamp(MIN_INTERVAL, MAX_INTERVAL))
            .await;
    }
}

/// Returns the allocated bytes at and below `path`. A file may be removed meanwhile. An entry that the
/// node may not read, such as `lost+found`, is not its own and counts as empty.
pub fn measure_path(path: &Path) -> io::Result<u64> {
    let result = fs::metadata(path).and_then(|metadata| match metadata.is_dir() {
        true => fs::read_dir(path)?.map(|entry| measure_path(&entry?.path())).sum(),
        false => Ok(metadata.blocks() * 512),
    });
    result.or_else(|error| match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied => Ok(0),
        _ => Err(error),
    })
}
