//! Archive errors.

use std::sync::OnceLock;

use realmlog_ledger::LedgerError;
use realmlog_protocol::KeyEpoch;

/// The result of an archive operation.
pub type Result<T, E = ArchiveError> = std::result::Result<T, E>;

/// Why an archive operation failed. None of these affects the local ledger.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The store refused a request or did not answer.
    #[error("the archive cannot be reached: {0}")]
    Unreachable(String),
    /// An object is missing, truncated or altered.
    #[error("archive object {name} {reason}")]
    Damaged { name: String, reason: String },
    /// The archive holds a history that this station cannot continue.
    #[error("{0}")]
    Conflict(String),
    /// The archive holds a history that only a later key can continue. No skip gives it up.
    #[error(
        "the archive has volumes of key epoch {key_epoch}, expected only epochs below {own_epoch}; certify a later key and recover with it"
    )]
    LaterKeyEpoch { key_epoch: KeyEpoch, own_epoch: KeyEpoch },
    /// The node's own files could not be read, or do not list what was asked for.
    #[error("the archive's catalog cannot be used: {0}")]
    Catalog(String),
}

impl ArchiveError {
    pub(crate) fn damaged(name: &str, reason: impl Into<String>) -> Self {
        Self::Damaged { name: name.to_owned(), reason: reason.into() }
    }

    pub(crate) fn describe_empty_location() -> Self {
        Self::Unreachable(
            "its location has no volume of this organization, so it may be unmounted or wrong"
                .to_owned(),
        )
    }

    /// Returns whether the same request may succeed later, without a repair.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable(_) | Self::Catalog(_))
    }

    /// Leaves out the store's address, which only the operator needs.
    pub(crate) fn describe_for_client(&self) -> String {
        match self {
            Self::Unreachable(_) => "the station's archive does not answer".to_owned(),
            other => other.to_string(),
        }
    }
}

impl From<LedgerError> for ArchiveError {
    fn from(error: LedgerError) -> Self {
        Self::Catalog(error.to_string())
    }
}

/// Remembers the first damage, so that an operation goes on in the intact objects.
#[derive(Default)]
pub(crate) struct FirstDamage(OnceLock<ArchiveError>);

impl FirstDamage {
    pub fn tolerate<T: Default>(&self, result: Result<T>) -> Result<T> {
        match result {
            Err(error @ ArchiveError::Damaged { .. }) => {
                self.record_error(error);
                Ok(T::default())
            }
            result => result,
        }
    }

    pub fn record_error(&self, error: ArchiveError) {
        self.0.get_or_init(|| error);
    }

    pub fn into_result(self) -> Result<()> {
        self.0.into_inner().map_or(Ok(()), Err)
    }
}
