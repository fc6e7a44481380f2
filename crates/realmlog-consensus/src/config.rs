//! The settings of one replica.

use std::path::PathBuf;
use std::time::Duration;

use realmlog_store::disk::Disk;

use crate::{Clock, ConsensusError, NodeIndex};

/// The settings of one replica. Start from [`ConsensusConfig::new`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ConsensusConfig {
    /// Holds the write-ahead log and incoming snapshots, and nothing else. It must be on the same
    /// file system as the state machine's files.
    pub directory: PathBuf,
    /// This node's index.
    pub node_index: NodeIndex,
    /// This node's wall clock.
    pub clock: Clock,
    /// This node's disk, through which faults are injected.
    pub disk: Disk,
    /// Declares that the disk was restored from a copy (`--restored`), which forces recovery.
    pub is_restored: bool,
    /// A file that records the log's progress. On another volume than `directory`, it exposes a
    /// rollback of that volume.
    pub witness_path: Option<PathBuf>,
    /// The interval between a leader's heartbeats.
    pub heartbeat_interval: Duration,
    /// The longest time that a follower waits for a silent leader before it starts an election.
    pub leader_timeout: Duration,
    /// A checkpoint starts once this many payload bytes were applied since the last one.
    pub checkpoint_log_bytes: u64,
    /// A checkpoint starts once an applied entry has been outside any checkpoint for this long.
    /// An entry leaves the log within twice this interval.
    pub checkpoint_interval: Duration,
    /// An incoming snapshot is removed after this time without a chunk, as it may hold erased data.
    pub snapshot_idle_timeout: Duration,
    /// Free disk space below which only [`Priority::High`](crate::Priority::High) proposals pass.
    pub reserved_disk_bytes: u64,
}

impl ConsensusConfig {
    /// Returns the default settings for the node `node_index` with its log in `directory`.
    pub fn new(directory: impl Into<PathBuf>, node_index: NodeIndex) -> Self {
        Self {
            directory: directory.into(),
            node_index,
            clock: Clock::default(),
            disk: Disk::new(),
            is_restored: false,
            witness_path: None,
            heartbeat_interval: Duration::from_millis(150),
            leader_timeout: Duration::from_millis(1300),
            checkpoint_log_bytes: 128 << 20,
            checkpoint_interval: Duration::from_secs(300),
            snapshot_idle_timeout: Duration::from_secs(30),
            reserved_disk_bytes: 256 << 20,
        }
    }

    pub(crate) fn check_intervals(&self) -> Result<(), ConsensusError> {
        let Self { heartbeat_interval, leader_timeout, .. } = self;
        if (Duration::from_millis(1)..*leader_timeout / 2).contains(heartbeat_interval) {
            return Ok(());
        }
        Err(ConsensusError::InvalidOperation(format!(
            "heartbeat_interval ({heartbeat_interval:?}) must be at least 1 ms and below half of leader_timeout ({leader_timeout:?})"
        )))
    }
}
