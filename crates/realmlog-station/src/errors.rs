//! Converts the failures of lower layers into rejections with stable codes.

use realmlog_archive::ArchiveError;
use realmlog_consensus::ConsensusError;
use realmlog_core::{CheckError, Pending};
pub(crate) use realmlog_engine::sequencer::make_retryable;
use realmlog_ledger::LedgerError;
use realmlog_protocol::{Rejection, reject};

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
