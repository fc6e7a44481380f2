//! The SDK's error type.

use std::path::{Path, PathBuf};
use std::{fmt, io};

use realmlog_protocol::{ErrorCode, Rejection, Submission};

use crate::Problem;
use crate::secrets::{redact_path, redact_secrets};

/// The result of an SDK call.
pub type Result<T, E = ClientError> = std::result::Result<T, E>;

/// Why an SDK call failed. Its `Display` and `Debug` texts hold no secret.
#[derive(thiserror::Error)]
pub enum ClientError {
    /// No copy of the event committed, and none will.
    #[error("refused: {}", redact_secrets(&.0.to_string()))]
    Refused(Rejection),
    /// The event is not in the log, and it is too old to commit.
    #[error("expired: {0}")]
    Expired(Rejection),
    /// The event may have committed or may still commit. Pass `submission` to
    /// [`Connection::submit`](crate::Connection::submit) to find out; a newly signed event could
    /// commit beside it.
    #[error("the outcome of event {} is unknown: {reason}", submission.event.compute_id())]
    Unknown {
        /// The last failure. It is no verdict on the event.
        reason: Rejection,
        /// The signed event.
        submission: Box<Submission>,
    },
    /// No operation of the transaction committed, and none will.
    #[error("refused: operation {operation_index}: {}", redact_secrets(&reason.to_string()))]
    RefusedOperation {
        /// The index of the operation that has failed.
        operation_index: usize,
        /// The verdict on that operation.
        reason: Rejection,
    },
    /// The transaction may have committed or may still commit. To find out, repeat it with its
    /// idempotency key, or pass `submissions` to [`Connection::submit`](crate::Connection::submit).
    #[error("the outcome of the transaction{} is unknown: {reason}", name_first_event(submissions))]
    UnknownTransaction {
        /// The last failure. It is no verdict on the transaction.
        reason: Rejection,
        /// The signed operations.
        submissions: Vec<Submission>,
    },
    /// A change outside a realm's log, such as a grant, a revocation, an acceptance or a label, may
    /// have taken effect or may still do so.
    #[error("the outcome of the change is unknown: {reason}")]
    UnknownControl {
        /// The last failure. It is no verdict on the event.
        reason: Rejection,
    },
    /// The server answered with a problem document.
    #[error("{}: {}", .0.code, redact_secrets(&.0.detail))]
    Api(Box<Problem>),
    /// No response arrived.
    #[error("request to {url} failed: {cause}")]
    Transport {
        /// The node of the last attempt.
        url: String,
        /// The failure of that attempt.
        cause: io::Error,
    },
    /// A response could not be decoded, or its receipt or proof is wrong.
    #[error("invalid response: {0}")]
    InvalidResponse(String),
    /// An argument or setting is invalid.
    #[error("{}", redact_secrets(.0))]
    InvalidInput(String),
    /// Nothing visible to the caller has the given name.
    #[error("{}", redact_secrets(.0))]
    NotFound(String),
    /// A local file could not be read, parsed or written.
    #[error("{}: {}", redact_path(path), redact_secrets(reason))]
    File {
        /// The file.
        path: PathBuf,
        /// What went wrong.
        reason: String,
    },
}

fn name_first_event(submissions: &[Submission]) -> String {
    let name_event = |first: &Submission| format!(" of event {}", first.event.compute_id());
    submissions.first().map(name_event).unwrap_or_default()
}

impl fmt::Debug for ClientError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("ClientError").field(&self.code()).field(&self.to_string()).finish()
    }
}

impl ClientError {
    /// Returns the stable error code. It is `unknown_outcome` for a write that may take effect,
    /// so that no such write matches the code of a refusal.
    pub fn code(&self) -> ErrorCode {
        match self {
            Self::Refused(reason)
            | Self::Expired(reason)
            | Self::RefusedOperation { reason, .. } => reason.code,
            Self::Unknown { .. }
            | Self::UnknownTransaction { .. }
            | Self::UnknownControl { .. } => ErrorCode::UnknownOutcome,
            Self::Api(problem) => problem.code,
            Self::Transport { cause, .. } if cause.kind() == io::ErrorKind::TimedOut => {
                ErrorCode::Timeout
            }
            Self::Transport { .. } => ErrorCode::StationUnavailable,
            Self::InvalidResponse(_) => ErrorCode::Malformed,
            Self::InvalidInput(_) | Self::File { .. } => ErrorCode::InvalidRequest,
            Self::NotFound(_) => ErrorCode::NotFound,
        }
    }

    /// Returns whether the write may have taken effect or may still do so.
    pub fn is_outcome_unknown(&self) -> bool {
        self.code() == ErrorCode::UnknownOutcome
    }

    /// Returns whether the call had no effect and its cause is transient, so that it can be repeated.
    pub fn is_retryable(&self) -> bool {
        self.code().is_retryable()
    }

    /// Returns the code, and a message that does not repeat it.
    pub fn to_rejection(&self) -> Rejection {
        match self {
            Self::Refused(reason) | Self::Expired(reason) => reason.clone(),
            Self::RefusedOperation { operation_index, reason } => Rejection::new(
                reason.code,
                format!("operation {operation_index}: {}", reason.message),
            ),
            Self::Api(problem) => Rejection::new(problem.code, &problem.detail),
            _ => Rejection::new(self.code(), self.to_string()),
        }
    }

    /// Returns whether a node may have acted on the request that has failed with this error.
    pub(crate) fn may_have_been_processed(&self) -> bool {
        match self {
            Self::Api(problem) => problem.status >= 500,
            Self::Transport { cause, .. } => cause.kind() != io::ErrorKind::ConnectionRefused,
            _ => true,
        }
    }

    pub(crate) fn from_file(path: &Path, reason: impl ToString) -> Self {
        Self::File { path: path.to_owned(), reason: reason.to_string() }
    }

    pub(crate) fn from_response(reason: impl ToString) -> Self {
        Self::InvalidResponse(reason.to_string())
    }
}

/// Collects the results of several writes. An unknown outcome takes precedence over other errors,
/// which would hide it.
pub fn collect_write_results<T>(results: impl IntoIterator<Item = Result<T>>) -> Result<Vec<T>> {
    let (mut values, mut first_error) = (Vec::new(), None);
    for result in results {
        match result {
            Ok(value) => values.push(value),
            Err(error) if error.is_outcome_unknown() => return Err(error),
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    first_error.map_or(Ok(values), Err)
}
