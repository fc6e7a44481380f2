//! The layout of the consensus directory, and its marker files.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use realmlog_store::disk::Disk;

use crate::{ConsensusConfig, ConsensusError, MAX_NODES, NodeIndex, RecoveryReason};

const INIT_MARKER_NAME: &str = "init";
const PREVIOUS_LOG_NAME: &str = "log.previous";

/// A reason to give up a Raft id. It is recorded as an empty file in the log's directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Doubt {
    Stale,
    CorruptLog,
    CorruptState,
    Removed,
    /// The log and the station's have different committed entries. Only `is_restored` lets the node run.
    LostCommit,
    /// The log is intact, but the disk cannot hold a snapshot beside the state.
    NoRoom,
    /// The log is intact, but the node needs a snapshot, and only a learner gets a damaged one.
    NoIntactSnapshot,
}

impl Doubt {
    const ALL: [Self; 7] = [
        Self::Stale,
        Self::CorruptLog,
        Self::CorruptState,
        Self::Removed,
        Self::LostCommit,
        Self::NoRoom,
        Self::NoIntactSnapshot,
    ];

    fn get_marker_path(self, config: &ConsensusConfig) -> PathBuf {
        get_log_directory(&config.directory).join(match self {
            Self::Stale => "doubt-stale",
            Self::CorruptLog => "doubt-corrupt-log",
            Self::CorruptState => "doubt-corrupt-state",
            Self::Removed => "doubt-removed",
            Self::LostCommit => "doubt-lost-commit",
            Self::NoRoom => "doubt-no-room",
            Self::NoIntactSnapshot => "doubt-no-intact-snapshot",
        })
    }

    pub fn get_reason(self) -> RecoveryReason {
        match self {
            Self::Stale | Self::LostCommit | Self::NoRoom | Self::NoIntactSnapshot => {
                RecoveryReason::Stale
            }
            Self::CorruptLog | Self::CorruptState => RecoveryReason::Corrupt,
            Self::Removed => RecoveryReason::Removed,
        }
    }
}

pub(crate) fn get_log_directory(directory: &Path) -> PathBuf {
    directory.join("log")
}

/// Durably bars the log, if there is one, from being used under its Raft id again.
pub(crate) fn record_doubt(config: &ConsensusConfig, doubt: Doubt) -> io::Result<()> {
    let log_directory = get_log_directory(&config.directory);
    if !log_directory.try_exists()? {
        return Ok(());
    }
    config.disk.create_file(&doubt.get_marker_path(config))?;
    config.disk.sync_directory(&log_directory)
}

pub(super) fn list_doubts(config: &ConsensusConfig) -> io::Result<Vec<Doubt>> {
    let mut doubts = Vec::new();
    for doubt in Doubt::ALL {
        if doubt.get_marker_path(config).try_exists()? {
            doubts.push(doubt);
        }
    }
    Ok(doubts)
}

/// Marks `directory` as part of a new station of the nodes `voters`. Call it on at least one of
/// them. The station forms when all of them run and none has any data.
pub fn initialize(directory: &Path, voters: &[NodeIndex]) -> Result<(), ConsensusError> {
    let voters: BTreeSet<NodeIndex> = voters.iter().copied().collect();
    if !(1..=MAX_NODES).contains(&voters.len()) {
        return Err(ConsensusError::InvalidOperation(format!(
            "a station has 1 to {MAX_NODES} nodes, not {}",
            voters.len()
        )));
    }
    if get_log_directory(directory).try_exists()? {
        return Err(ConsensusError::InvalidOperation(format!(
            "{} already holds a log",
            directory.display()
        )));
    }
    let disk = Disk::new();
    disk.create_directory(directory)?;
    let content: String = voters.iter().map(|voter| format!("{voter}\n")).collect();
    Ok(disk.replace_file(&directory.join(INIT_MARKER_NAME), content.as_bytes())?)
}

/// Returns the voters that were given to [`initialize`], until the station's first commit.
pub(crate) fn read_init_marker(config: &ConsensusConfig) -> Option<BTreeSet<NodeIndex>> {
    let content = fs::read_to_string(config.directory.join(INIT_MARKER_NAME)).ok()?;
    content.lines().map(|line| line.parse().ok()).collect()
}

pub(crate) fn remove_init_marker(config: &ConsensusConfig) -> io::Result<()> {
    ignore_not_found(config.disk.remove_file(&config.directory.join(INIT_MARKER_NAME)))?;
    // If this fails and the marker reappears, the next start removes it again.
    let (disk, directory) = (config.disk.clone(), config.directory.clone());
    tokio::task::spawn_blocking(move || disk.sync_directory(&directory));
    Ok(())
}

pub(crate) fn remove_directory(directory: &Path) -> io::Result<()> {
    ignore_not_found(fs::remove_dir_all(directory))
}

pub(super) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Replaces the log with the one that `write_log` writes into the directory given to it.
pub(super) fn replace_log(
    config: &ConsensusConfig,
    write_log: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let log_directory = get_log_directory(&config.directory);
    let (next_directory, previous_directory) =
        (config.directory.join("log.next"), config.directory.join(PREVIOUS_LOG_NAME));
    remove_directory(&next_directory)?;
    fs::create_dir_all(&next_directory)?;
    write_log(&next_directory)?;
    ignore_not_found(config.disk.rename(&log_directory, &previous_directory))?;
    config.disk.rename(&next_directory, &log_directory)?;
    remove_directory(&previous_directory)
}

/// Rolls back or completes a [`replace_log`] that a crash interrupted.
pub(super) fn repair_log_replacement(config: &ConsensusConfig) -> io::Result<()> {
    let (log_directory, previous_directory) =
        (get_log_directory(&config.directory), config.directory.join(PREVIOUS_LOG_NAME));
    if log_directory.try_exists()? {
        return remove_directory(&previous_directory);
    }
    ignore_not_found(config.disk.rename(&previous_directory, &log_directory))
}
