//! A state machine that records every payload with its time.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use realmlog_consensus::{
    CheckpointJob, CommittedProposal, Snapshot, SnapshotFile, StateMachine, StateMachineError,
};
use realmlog_store::disk::Disk;

pub type History = Vec<(u64, Bytes)>;
type Result<T> = std::result::Result<T, StateMachineError>;

const SNAPSHOT_PATH: &str = "nested/checkpoint";
/// A file of this name beside the checkpoint makes each exported snapshot fail its verification.
pub const DAMAGE_MARKER_NAME: &str = "damaged";
/// A file of this name beside the checkpoint makes each checkpoint exceed the disk quota.
pub const QUOTA_MARKER_NAME: &str = "over-quota";

/// A file of this name beside the checkpoint makes each snapshot's verification take 5 s.
pub const SLOW_VERIFICATION_MARKER_NAME: &str = "slow-verification";

/// A file of this name beside the checkpoint makes each exported snapshot lack its last byte.
pub const TRUNCATION_MARKER_NAME: &str = "truncated";

/// This payload is not applied while [`APPLY_GATE`] is locked.
pub const GATED_PAYLOAD: &str = "gated";
pub static APPLY_GATE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// Compares what each replica applies with what was first applied at that position.
#[derive(Default)]
pub struct Oracle {
    pub history: History,
    pub violations: Vec<String>,
}

pub struct RecordingMachine {
    pub path: PathBuf,
    pub disk: Disk,
    pub history: Arc<Mutex<History>>,
    pub oracle: Arc<Mutex<Oracle>>,
}

fn read_checkpoint(path: &Path) -> Result<(Bytes, History)> {
    match fs::read(path)?.split_last_chunk() {
        Some((content, checksum)) if crc32fast::hash(content).to_le_bytes() == *checksum => {
            Ok(borsh::from_slice(content)?)
        }
        _ => Err(StateMachineError::Corrupt("checksum mismatch".to_owned())),
    }
}

impl StateMachine for RecordingMachine {
    type Context = Bytes;
    /// The payload's position in the history, and the context.
    type Output = (usize, Option<Bytes>);

    fn get_checkpoint_metadata(&mut self) -> Result<Option<Bytes>> {
        if !self.path.exists() {
            return Ok(None);
        }
        let (metadata, history) = read_checkpoint(&self.path)?;
        *self.history.lock() = history;
        Ok(Some(metadata))
    }

    async fn apply(
        &mut self,
        proposals: Vec<CommittedProposal<Bytes>>,
    ) -> Result<Vec<Self::Output>> {
        if proposals.iter().any(|proposal| proposal.payload == GATED_PAYLOAD) {
            drop(APPLY_GATE.lock().await);
        }
        let (mut history, mut oracle) = (self.history.lock(), self.oracle.lock());
        let apply = |proposal: CommittedProposal<Bytes>| {
            let (position, record) = (history.len(), (proposal.time_ms, proposal.payload));
            match oracle.history.get(position) {
                None => oracle.history.push(record.clone()),
                Some(expected) if *expected == record => {}
                Some(_) => oracle.violations.push(format!("two records at position {position}")),
            }
            history.push(record);
            (position, proposal.context)
        };
        Ok(proposals.into_iter().map(apply).collect())
    }

    fn begin_checkpoint(&mut self, metadata: Bytes) -> Result<CheckpointJob> {
        let mut content = borsh::to_vec(&(metadata, &*self.history.lock()))?;
        content.extend(crc32fast::hash(&content).to_le_bytes());
        if self.path.with_file_name(QUOTA_MARKER_NAME).exists() {
            return Ok(Box::new(|| Err(io::Error::from(io::ErrorKind::QuotaExceeded).into())));
        }
        let (disk, path) = (self.disk.clone(), self.path.clone());
        Ok(Box::new(move || Ok(disk.replace_file(&path, &content)?)))
    }

    fn export_snapshot(&mut self) -> Result<Snapshot> {
        let (metadata, _) = read_checkpoint(&self.path)?;
        let file = File::open(&self.path)?;
        let is_truncated = self.path.with_file_name(TRUNCATION_MARKER_NAME).exists();
        let files = vec![
            SnapshotFile {
                relative_path: "empty".to_owned(),
                byte_count: 0,
                file: file.try_clone()?,
            },
            SnapshotFile {
                relative_path: SNAPSHOT_PATH.to_owned(),
                byte_count: file.metadata()?.len() - u64::from(is_truncated),
                file,
            },
        ];
        let is_damaged = self.path.with_file_name(DAMAGE_MARKER_NAME).exists();
        let is_slow = self.path.with_file_name(SLOW_VERIFICATION_MARKER_NAME).exists();
        let verify_files = move || {
            if is_slow {
                std::thread::sleep(std::time::Duration::from_secs(5));
            }
            match is_damaged {
                true => {
                    Err(StateMachineError::Corrupt("the snapshot is marked as damaged".to_owned()))
                }
                false => Ok(()),
            }
        };
        Ok(Snapshot { metadata, files, verify_files: Box::new(verify_files) })
    }

    fn install_snapshot(&mut self, directory: &Path) -> Result<()> {
        assert_eq!(fs::read(directory.join("empty"))?, b"");
        if let Err(StateMachineError::Corrupt(reason)) =
            read_checkpoint(&directory.join(SNAPSHOT_PATH))
        {
            return Err(StateMachineError::InvalidSnapshot(reason));
        }
        self.disk.rename(&directory.join(SNAPSHOT_PATH), &self.path)?;
        self.get_checkpoint_metadata().map(drop)
    }

    fn move_state(&mut self, output_directory: &Path) -> Result<()> {
        fs::create_dir(output_directory)?;
        if self.path.exists() {
            fs::rename(&self.path, output_directory.join("checkpoint"))?;
        }
        self.reset()
    }

    fn reset(&mut self) -> Result<()> {
        self.history.lock().clear();
        if self.path.exists() {
            fs::remove_file(&self.path)?;
        }
        Ok(())
    }
}
