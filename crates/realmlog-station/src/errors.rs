//! Converts the failures of lower layers into rejections with stable codes.

use realmlog_archive::ArchiveError;
use realmlog_consensus::ConsensusError;
use realmlog_core::{CheckError, Pending};
use realmlog_ledger::LedgerError;
use realmlog_protocol::{ErrorCode, Outcome, Rejection, reject};

pub(crate) fn convert_consensus_error(error: ConsensusError) -> Rejection {
    match error {
        ConsensusError::Overloaded => reject!(Overloaded, "{error}"),
        ConsensusError::DiskFull | ConsensusError::Storage(_) => {
            reject!(StorageUnavailable, "{error}")
        }
        ConsensusError::ProposalTooLarge { .. } => reject!(RequestTooLarge, "{error}"),
        ConsensusError::InvalidOperation(_) => reject!(InvalidRequest, "{error}"),
        _ => reject!(StationUnavailable, "{error}"),
    }
}

pub(crate) fn convert_ledger_error(error: LedgerError) -> Rejection {
    match error {
        LedgerError::MissingEvidence(_) => reject!(UnknownEvidence, "{error}"),
        _ => reject!(StorageUnavailable, "{error}"),
    }
}

pub(crate) fn convert_archive_error(error: ArchiveError) -> Rejection {
    reject!(StorageUnavailable, "{error}")
}

pub(crate) fn convert_check_error(error: CheckError) -> Rejection {
    match error {
        CheckError::Invalid(rejection) => rejection,
        CheckError::Pending(Pending::MissingEvidence(id)) => {
            reject!(UnknownEvidence, "this organization does not hold evidence {id}")
        }
        CheckError::Pending(pending @ Pending::UnsupportedRulesVersion(_)) => {
            reject!(UpgradeRequired, "{pending}")
        }
        CheckError::Pending(pending) => reject!(StorageUnavailable, "{pending}"),
    }
}

/// Gives a retryable code to a failure that is no verdict on an event, such as that of its proposal.
pub(crate) fn make_retryable(failure: Rejection) -> Rejection {
    if failure.code.is_retryable() { failure } else { reject!(Internal, "{failure}") }
}

/// Converts a verdict on one event. A transient one is `unknown`, which tells the client to submit the same bytes again.
pub(crate) fn convert_to_outcome(rejection: Rejection) -> Outcome {
    match rejection.code.is_retryable() {
        true => Outcome::Unknown(rejection),
        false => Outcome::Refused(rejection),
    }
}

const OVERTAKEN_MESSAGE: &str =
    "an earlier attempt committed a later event of this request, and did not commit this one";

/// Refuses an event that would commit behind the events that follow it in its batch.
pub(crate) fn build_overtaken_rejection() -> Rejection {
    Rejection::new(ErrorCode::VersionConflict, OVERTAKEN_MESSAGE)
}

/// Returns the outcome of a submission of which an earlier attempt went unanswered. That attempt
/// may still commit, so a refusal of the later one proves nothing.
pub(crate) fn weaken_refusal(outcome: Outcome) -> Outcome {
    let rejection = match outcome {
        // Every copy of an overtaken event's batch gets the same refusal.
        Outcome::Refused(rejection) if rejection.message != OVERTAKEN_MESSAGE => rejection,
        // This code tells the client that its copy has gone nowhere.
        Outcome::Unknown(rejection) if rejection.code == ErrorCode::UnknownRealm => rejection,
        certain => return certain,
    };
    Outcome::Unknown(reject!(
        Timeout,
        "one attempt went unanswered, and the next was refused with {rejection}"
    ))
}
