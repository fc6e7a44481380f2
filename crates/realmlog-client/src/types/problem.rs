//! Error responses.

use http::StatusCode;
use realmlog_protocol::{ErrorCode, Rejection};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::secrets::redact_secrets;

/// An RFC 9457 problem document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// `urn:realmlog:error:` followed by `code`.
    #[serde(rename = "type")]
    pub type_uri: String,
    /// `code` in words.
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    /// A message that names the values. Its wording can change.
    pub detail: String,
    /// The stable error code.
    #[schema(value_type = String)]
    pub code: ErrorCode,
    /// Whether the same request can succeed later.
    pub retryable: bool,
}

impl From<Rejection> for Problem {
    fn from(Rejection { code, message }: Rejection) -> Self {
        // Only these codes quote a request's text, and the others are frequent under overload.
        let detail = match code {
            ErrorCode::InvalidRequest | ErrorCode::InvalidCursor | ErrorCode::NotFound => {
                redact_secrets(&message).into_owned()
            }
            _ => message,
        };
        Self {
            type_uri: format!("urn:realmlog:error:{code}"),
            title: code.as_str().replace('_', " "),
            status: get_http_status(code).as_u16(),
            detail,
            code,
            retryable: code.is_retryable(),
        }
    }
}

fn get_http_status(code: ErrorCode) -> StatusCode {
    use ErrorCode::*;
    match code {
        Unauthenticated => StatusCode::UNAUTHORIZED,
        Forbidden | RevocationNotPermitted => StatusCode::FORBIDDEN,
        NotFound | UnknownRealm | UnknownEvidence | UnknownGrant | UnverifiedAbsence => {
            StatusCode::NOT_FOUND
        }
        Quarantined | Diverged | DuplicateTransaction | IdempotencyConflict
        | TransactionAborted => StatusCode::CONFLICT,
        RequestTooLarge | BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        Overloaded => StatusCode::TOO_MANY_REQUESTS,
        Internal => StatusCode::INTERNAL_SERVER_ERROR,
        _ if code.is_retryable() => StatusCode::SERVICE_UNAVAILABLE,
        _ => match code.get_rule() {
            Some(5 | 8) => StatusCode::FORBIDDEN,
            Some(9) => StatusCode::CONFLICT,
            _ => StatusCode::BAD_REQUEST,
        },
    }
}

/// The schema of a `Rejection`: why an event was not accepted.
#[derive(ToSchema)]
#[schema(as = Rejection)]
pub struct RejectionSchema {
    /// The stable error code.
    pub code: String,
    /// A message that names the values.
    pub message: String,
}
