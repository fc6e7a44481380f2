//! The errors of the federation layer.

use realmlog_ledger::LedgerError;
use realmlog_protocol::{EvidenceId, OrganizationId, RealmId, Rejection};
use realmlog_transport::TransportError;

use crate::history::Refusal;

/// Why data could not be obtained or accepted.
#[derive(Debug, thiserror::Error)]
pub enum FederationError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("the peer lacks the data or refuses to send it")]
    NotFound,
    #[error("the peer is overloaded or cannot sign")]
    Unavailable,
    #[error("the peer has dropped the commits")]
    Dropped,
    #[error("the peer's response is invalid: {0}")]
    InvalidResponse(String),
    #[error("no reachable node supplied evidence {0}")]
    EvidenceUnavailable(EvidenceId),
    #[error(
        "organization {sender} has used up federation.evidence_quota_bytes before evidence {id}"
    )]
    EvidenceQuotaExceeded { sender: OrganizationId, id: EvidenceId },
    /// `is_awaited` if no source has failed, and the node only waits for other work.
    #[error("bodies of realm {realm} are missing: {cause}")]
    BodiesUnavailable { realm: RealmId, cause: String, is_awaited: bool },
    #[error("realm {0} is stopped on this node")]
    RealmStopped(RealmId),
    #[error("the commits are certified only by a retired station key")]
    RetiredKey,
    #[error(transparent)]
    HistoryRefused(#[from] Refusal),
    #[error("the node is shutting down")]
    ShuttingDown,
}

impl FederationError {
    /// Returns whether the same peer may succeed later without being asked for anything else.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Transport(_)
                | Self::Ledger(_)
                | Self::Unavailable
                | Self::Dropped
                | Self::EvidenceUnavailable(_)
                | Self::EvidenceQuotaExceeded { .. }
        )
    }
}

pub(crate) type Result<T, E = FederationError> = std::result::Result<T, E>;
