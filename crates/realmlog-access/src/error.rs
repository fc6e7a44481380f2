//! The failure of a request, in the form of OAuth 2.0.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use realmlog_client::{ClientError, Problem};
use realmlog_protocol::{ErrorCode, Rejection};
use serde_json::json;

/// No request causes these. All but the first mean that a recovery has discarded a commit which the server has seen.
const SERVER_FAULTS: [ErrorCode; 5] = {
    use ErrorCode::*;
    [UpgradeRequired, InvalidCursor, StaleBasis, UnknownBasis, WrongBasisDigest]
};

pub type Result<T, E = AccessError> = std::result::Result<T, E>;

#[derive(Debug)]
pub struct AccessError {
    pub status: StatusCode,
    /// An OAuth `error` or a SCIM `scimType`.
    pub code: &'static str,
    pub message: String,
    /// Whether a node has refused the request with `grant_revoked`.
    pub is_revoked: bool,
}

impl AccessError {
    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self { status, code, message: message.to_string(), is_revoked: false }
    }

    pub fn invalid(code: &'static str, message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, code, message)
    }

    pub fn denied(message: impl ToString) -> Self {
        Self::new(StatusCode::FORBIDDEN, "access_denied", message)
    }

    pub fn unauthenticated(message: impl ToString) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, "invalid_token", message)
    }

    pub fn over_limit(message: impl ToString) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, "temporarily_unavailable", message)
    }

    pub fn unavailable(message: impl ToString) -> Self {
        let error = Self::new(StatusCode::SERVICE_UNAVAILABLE, "temporarily_unavailable", message);
        tracing::warn!("a request failed: {error}");
        error
    }

    /// Replaces the code of a final refusal, and leaves a transient failure as it is.
    pub fn convert_refusal(self, convert: impl FnOnce(String) -> Self) -> Self {
        if self.status.is_server_error() { self } else { convert(self.message) }
    }
}

impl std::fmt::Display for AccessError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for AccessError {}

impl From<ClientError> for AccessError {
    fn from(error: ClientError) -> Self {
        let is_transient = error.is_retryable()
            || error.is_outcome_unknown()
            || matches!(error, ClientError::InvalidResponse(_));
        let Problem { status, code, .. } = error.to_rejection().into();
        match status {
            _ if is_transient || status >= 500 => Self::unavailable(error),
            _ if SERVER_FAULTS.contains(&code) => Self::unavailable(error),
            _ if code == ErrorCode::GrantRevoked => {
                Self { is_revoked: true, ..Self::denied(error) }
            }
            401 | 403 => Self::denied(error),
            _ => Self::invalid("invalid_request", error),
        }
    }
}

impl From<Rejection> for AccessError {
    fn from(rejection: Rejection) -> Self {
        ClientError::Refused(rejection).into()
    }
}

impl IntoResponse for AccessError {
    fn into_response(self) -> Response {
        let body = json!({ "error": self.code, "error_description": self.message });
        let is_over_limit = self.status == StatusCode::TOO_MANY_REQUESTS;
        (self.status, is_over_limit.then_some([(RETRY_AFTER, "1")]), Json(body)).into_response()
    }
}
