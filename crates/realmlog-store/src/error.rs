//! Storage errors.

use std::io;
use std::path::{Path, PathBuf};

/// The result of a storage operation.
pub type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Why a storage operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The operating system refused a read or write. A retry may succeed.
    #[error("storage I/O failed: {0}")]
    Io(#[from] io::Error),
    /// Stored bytes are missing or fail their checksum.
    #[error("{path} is corrupt: {reason}")]
    Corrupt { path: PathBuf, reason: String },
    /// The bytes have been released from this store.
    #[error("this part of the history is no longer stored on this node")]
    NotLocal,
    /// Released history could not be fetched. A retry may succeed.
    #[error("old history is not available now: {0}")]
    RemoteUnavailable(String),
    /// An fsync failed, so the state of earlier writes is unknown until the store is reopened.
    #[error("fsync failed: {0}")]
    SyncFailed(String),
    /// A change stopped part of the way through, so the state in memory is unusable until the store
    /// is reopened. `is_corruption` says whether damaged files caused that.
    #[error("{reason}")]
    Interrupted { reason: String, is_corruption: bool },
    /// The files were written in a format that this build does not read.
    #[error("{path} has storage format version {found}, but this build reads version {supported}")]
    UnsupportedVersion { path: PathBuf, found: u32, supported: u32 },
}

/// Turns [`StoreError::NotLocal`] into `None`.
pub fn filter_local<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StoreError::NotLocal) => Ok(None),
        result => result.map(Some),
    }
}

impl StoreError {
    /// Builds a [`StoreError::Corrupt`].
    pub fn corrupt(path: &Path, reason: impl Into<String>) -> Self {
        Self::Corrupt { path: path.to_owned(), reason: reason.into() }
    }

    /// Classifies an error from opening or reading bytes that must exist at `path`.
    pub(crate) fn from_read_error(path: &Path, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::corrupt(path, "the file is missing"),
            io::ErrorKind::UnexpectedEof => Self::corrupt(path, "the file is truncated"),
            _ => Self::Io(error),
        }
    }

    /// Classifies an error from appending to a log. Only a lack of space is worth waiting for.
    pub(crate) fn from_append_error(path: &Path, error: io::Error) -> Self {
        if is_out_of_space(&error) {
            return Self::Io(error);
        }
        let reason = format!("cannot write {}: {error}", path.display());
        Self::Interrupted { reason, is_corruption: false }
    }

    /// Returns whether stored data is damaged.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::Interrupted { is_corruption: true, .. })
    }

    /// Returns whether the operation can succeed once disk space is free.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io(error) if is_out_of_space(error))
    }
}

/// Returns whether `error` reports a full file system or an exhausted quota.
pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
