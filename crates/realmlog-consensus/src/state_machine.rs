//! The interface between the replicated log and the application.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

/// The start of the description by which a leader recognizes [`StateMachineError::InvalidSnapshot`].
pub(crate) const INVALID_SNAPSHOT_PREFIX: &str = "the leader's snapshot cannot be loaded";

/// Application state that is a pure function of the log.
///
/// After a restart the state must be exactly that of the last durable checkpoint: the replica
/// applies every later proposal again.
pub trait StateMachine: Send + 'static {
    /// Node-local data that travels from `propose` to `apply`, such as the decoded payload.
    type Context: Send + 'static;
    /// The result of one proposal, returned to its proposer.
    type Output: Send + 'static;

    /// Returns the `metadata` of the last durable checkpoint, or `None` if there is none. Returns
    /// [`StateMachineError::Corrupt`] if the state could not be loaded.
    fn get_checkpoint_metadata(&mut self) -> Result<Option<Bytes>, StateMachineError>;

    /// Applies committed proposals in order and returns one output for each. The effects must be
    /// visible to readers on return, and need not be durable.
    fn apply(
        &mut self,
        proposals: Vec<CommittedProposal<Self::Context>>,
    ) -> impl Future<Output = Result<Vec<Self::Output>, StateMachineError>> + Send;

    /// Captures the current state together with the opaque `metadata`. The returned job makes the
    /// checkpoint durable on a blocking thread while `apply` continues. Jobs never overlap one
    /// another, `export_snapshot`, `install_snapshot` or `reset`.
    fn begin_checkpoint(&mut self, metadata: Bytes) -> Result<CheckpointJob, StateMachineError>;

    /// Returns whether a checkpoint should not wait for its interval. It is polled once per second.
    fn is_checkpoint_urgent(&self) -> bool {
        false
    }

    /// Returns the access to the items of the state that another replica can repair, if it has such.
    fn get_item_store(&self) -> Option<Arc<dyn ItemStore>> {
        None
    }

    /// Opens the files of the last durable checkpoint, to send them to another replica.
    fn export_snapshot(&mut self) -> Result<Snapshot, StateMachineError>;

    /// Durably replaces the state with another replica's exported snapshot. Its files are in
    /// `directory`, synced, and may be moved. Fails with [`StateMachineError::InvalidSnapshot`] before
    /// any change, if it cannot load them. Called on a blocking thread.
    fn install_snapshot(&mut self, directory: &Path) -> Result<(), StateMachineError>;

    /// Durably discards all state and checkpoints. Called on a blocking thread.
    fn reset(&mut self) -> Result<(), StateMachineError>;

    /// Like `reset`, but moves the files to `output_directory`, which does not exist yet.
    fn move_state(&mut self, output_directory: &Path) -> Result<(), StateMachineError>;
}

/// Items of a state whose keys are equal on all replicas. Called on a blocking thread, while entries are applied.
pub trait ItemStore: Send + Sync {
    /// Verifies the last checkpoint, and fails on any other damage than that of the items with these keys.
    fn list_damaged_items(&self) -> Result<Vec<Bytes>, StateMachineError>;

    /// Returns the content of the item with `key`, if the state has it intact.
    fn read_item(&self, key: &[u8]) -> Result<Option<Bytes>, StateMachineError>;

    /// Durably replaces the item with `key` by another replica's `content`.
    fn repair_item(&self, key: &[u8], content: &Bytes) -> Result<(), StateMachineError>;
}

/// The blocking half of a checkpoint: writes and fsyncs what `begin_checkpoint` captured.
pub type CheckpointJob = Box<dyn FnOnce() -> Result<(), StateMachineError> + Send>;

/// A proposal that is durable on a majority.
#[derive(Debug)]
pub struct CommittedProposal<Context> {
    /// The Raft log index. It increases, with gaps.
    pub log_index: u64,
    /// Station time: equal on every replica, non-decreasing, and reached by a majority of clocks.
    pub time_ms: u64,
    /// The proposed bytes.
    pub payload: Bytes,
    /// The proposer's context, only on the node that proposed, and only if it has led since.
    /// The resulting state must not depend on its presence.
    pub context: Option<Context>,
}

/// A checkpoint as a set of open files.
pub struct Snapshot {
    /// The `metadata` that was given to `begin_checkpoint`.
    pub metadata: Bytes,
    /// The files that `install_snapshot` needs.
    pub files: Vec<SnapshotFile>,
    /// Verifies the files' checksums. Called on a blocking thread, while entries are applied.
    pub verify_files: Box<dyn FnOnce() -> Result<(), StateMachineError> + Send>,
}

/// One file of a [`Snapshot`].
#[derive(Debug)]
pub struct SnapshotFile {
    /// The path below the snapshot directory, with `/` as the separator.
    pub relative_path: String,
    /// The open file. It may be unlinked or appended to during the transfer.
    pub file: File,
    /// The length of the prefix to send.
    pub byte_count: u64,
}

/// A failure of the state machine's storage.
#[derive(Debug, thiserror::Error)]
pub enum StateMachineError {
    /// Stored data is damaged. The replica recovers from a sibling that has an intact copy.
    #[error("the state machine's data is corrupt: {0}")]
    Corrupt(String),
    /// A write or fsync failed. The replica stops, except that a checkpoint that failed for
    /// lack of space or quota is tried again later.
    #[error("the state machine's storage failed: {0}")]
    Io(#[from] io::Error),
    /// A snapshot lacks a commit of the state that it would replace. The replica halts and keeps its files.
    #[error("the leader's snapshot lacks {0}")]
    LostCommit(String),
    /// A snapshot cannot be loaded, and the state is unchanged. The replica refuses the snapshot.
    #[error("{INVALID_SNAPSHOT_PREFIX}: {0}")]
    InvalidSnapshot(String),
}
