//! Turns every failure into an RFC 9457 response.

use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use realmlog_client::Problem;
use realmlog_ledger::LedgerError;
use realmlog_protocol::{ErrorCode, RealmId, Rejection, reject};

pub(crate) type Result<T, E = ApiError> = std::result::Result<T, E>;

#[derive(Clone, Debug)]
pub(crate) struct ApiError(pub Rejection);

impl ApiError {
    pub fn from_unknown_realm(realm: &RealmId) -> Self {
        Self(reject!(UnknownRealm, "this node does not have realm {realm}"))
    }

    /// A node loses a realm for a time when it resets its mirror or moves the realm between ledgers.
    pub fn from_lost_realm(realm: &RealmId) -> Self {
        Self(reject!(ReplicaBehind, "this node is fetching realm {realm} again"))
    }

    /// Makes `unknown_realm` retryable, for a realm that this node had a moment ago.
    pub fn adjust_for_known_realm(self, realm: &RealmId) -> Self {
        if self.0.code == ErrorCode::UnknownRealm { Self::from_lost_realm(realm) } else { self }
    }
}

impl From<Rejection> for ApiError {
    fn from(rejection: Rejection) -> Self {
        Self(rejection)
    }
}

impl From<LedgerError> for ApiError {
    fn from(error: LedgerError) -> Self {
        if let LedgerError::UnknownRealm(realm) = &error {
            return Self::from_unknown_realm(realm);
        }
        if let LedgerError::UnverifiedAbsence = error {
            return Self(reject!(UnverifiedAbsence, "{error}"));
        }
        if error.is_remote_failure() || matches!(error, LedgerError::InsufficientMemory { .. }) {
            return Self(reject!(StorageUnavailable, "{error}"));
        }
        tracing::warn!(%error, "a read for a client failed");
        Self(reject!(
            StorageUnavailable,
            "this node cannot read its storage; its log has the cause"
        ))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (Extension(self.0.clone()), build_problem_response(self.0.into())).into_response()
    }
}

pub(crate) fn build_problem_response(problem: Problem) -> Response {
    let status = StatusCode::from_u16(problem.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    let retry = problem.retryable.then_some([(RETRY_AFTER, "1")]);
    let challenge = (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
    let content_type = [(CONTENT_TYPE, "application/problem+json")];
    (status, content_type, retry, challenge, Json(problem)).into_response()
}
