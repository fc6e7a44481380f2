//! The ways in which a check can fail, separated by who is at fault.

use realmlog_protocol::{EvidenceId, Rejection};

/// There is no verdict yet. The state is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Pending {
    #[error("evidence {0} is missing")]
    MissingEvidence(EvidenceId),
    #[error("rules_version {0} is not supported by this build")]
    UnsupportedRulesVersion(u32),
    /// The [`crate::History`] could not be read.
    #[error("history is unavailable: {0}")]
    HistoryUnavailable(String),
}

/// Why an event, entry or evidence object did not pass.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckError {
    #[error(transparent)]
    Invalid(#[from] Rejection),
    #[error(transparent)]
    Pending(#[from] Pending),
}

/// Why a commit was not applied. The state is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    /// The realm's station did not certify this commit for the next position: the relay's fault.
    #[error(transparent)]
    Uncertified(Rejection),
    /// The station certified this commit after a different predecessor than the one applied here.
    #[error(transparent)]
    Fork(Rejection),
    /// The station certified an invalid commit.
    #[error("{}{rejection}", entry_index.map(|index| format!("entry {index}: ")).unwrap_or_default())]
    Invalid { entry_index: Option<u32>, rejection: Rejection },
    #[error(transparent)]
    Pending(#[from] Pending),
}
