//! Ledger errors.

use realmlog_core::Pending;
use realmlog_protocol::{EvidenceId, RealmId};
use realmlog_store::StoreError;

/// The result of a ledger operation.
pub type Result<T, E = LedgerError> = std::result::Result<T, E>;

/// Why a ledger operation failed. None of these is a verdict on an event or a commit.
#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    /// Reading or writing the files failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The ledger holds no commit of the realm.
    #[error("realm {0} is not stored on this node")]
    UnknownRealm(RealmId),
    /// A required evidence object is absent.
    #[error("evidence {0} is missing")]
    MissingEvidence(EvidenceId),
    /// No stored commit has the event, and the mirror cannot verify its source's lookup.
    #[error(
        "this node has dropped old commits, and cannot verify the station's statement that they lack the event"
    )]
    UnverifiedAbsence,
    /// The realm's state does not fit in memory beside those that are in use.
    #[error(
        "the state of realm {realm} needs about {} MiB, and this node's memory has no room for it",
        byte_count >> 20
    )]
    InsufficientMemory {
        /// The realm whose state was needed.
        realm: RealmId,
        /// The estimated memory of that state.
        byte_count: usize,
    },
    /// The check could not reach a verdict, for another reason than missing evidence.
    #[error(transparent)]
    Pending(Pending),
}

impl From<Pending> for LedgerError {
    fn from(pending: Pending) -> Self {
        match pending {
            Pending::MissingEvidence(id) => Self::MissingEvidence(id),
            other => Self::Pending(other),
        }
    }
}

impl LedgerError {
    /// Returns whether stored data is damaged, so that the ledger must be reset or replaced.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Store(error) if error.is_corruption())
    }

    /// Returns whether a change or an fsync stopped part of the way through, which fails the ledger.
    pub(crate) fn is_interruption(&self) -> bool {
        matches!(self, Self::Store(StoreError::Interrupted { .. } | StoreError::SyncFailed(_)))
    }

    /// Returns whether released history could not be read. The message is then fit for a client.
    pub fn is_remote_failure(&self) -> bool {
        matches!(self, Self::Store(StoreError::NotLocal | StoreError::RemoteUnavailable(_)))
    }

    /// Returns whether the operation can succeed once disk space is free.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Store(error) if error.is_disk_full())
    }
}
