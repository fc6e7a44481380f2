//! Remembers the last requests that this node refused for lack of authority, for `GET /v1/denials`.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use realmlog_client::{Denial, get_current_time};
use realmlog_protocol::{
    ErrorCode, EvidenceId, GrantId, Outcome, Permission, RealmId, Rejection, Submission, Timestamp,
};
use realmlog_transport::NodeIndex;

use crate::ApiState;
use crate::error::Result;
use crate::extract::State;

pub(crate) const MAX_DENIALS: usize = 1_024;

/// The denials of an organization's other nodes.
#[derive(Default)]
pub struct SiblingDenials {
    /// Those of the nodes that have answered.
    pub denials: Vec<Denial>,
    /// The indexes of the remaining nodes.
    pub missing_nodes: Vec<NodeIndex>,
}

/// The part of a request that a denial shows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Attempt {
    pub realm: RealmId,
    pub evidence_id: EvidenceId,
    /// `None` for a lookup.
    pub permission: Option<Permission>,
}

impl From<&Submission> for Attempt {
    fn from(Submission { event, .. }: &Submission) -> Self {
        Self {
            realm: event.realm,
            evidence_id: event.evidence_id,
            permission: Some(event.action.get_permission()),
        }
    }
}

/// Returns whether `code` says that the signer lacks authority. A failed precondition does not, and
/// clients answer `role_newer_than_basis` by signing again.
fn is_denial(code: ErrorCode) -> bool {
    matches!(code.get_rule(), Some(5 | 8)) && code != ErrorCode::RoleNewerThanBasis
        || code == ErrorCode::NotAuthor
}

/// Returns whether `path` needs no `read` permission. Clients request such routes before writes too,
/// so their refusal does not show that the signer tried to read.
fn is_lookup(path: &str) -> bool {
    const CONTENT_SEGMENTS: [&str; 7] =
        ["audit", "events", "holds", "members", "record", "records", "subscription"];
    !path.split('/').any(|segment| CONTENT_SEGMENTS.contains(&segment))
}

/// A request's extension, which gets the signer of its token once that is verified.
#[derive(Clone, Default)]
pub(crate) struct TokenSigner(pub Arc<OnceLock<EvidenceId>>);

/// Middleware. A client reads before it writes, so most denials happen here.
pub(crate) async fn record_denied_read(state: State, mut request: Request, next: Next) -> Response {
    let (signer, uri) = (TokenSigner::default(), request.uri().clone());
    request.extensions_mut().insert(signer.clone());
    let response = next.run(request).await;
    if let Some(rejection) = response.extensions().get::<Rejection>()
        && is_denial(rejection.code)
        && let Some(&evidence_id) = signer.0.get()
    {
        let realm = uri.path().split('/').nth(3).and_then(|segment| segment.parse().ok());
        let realm = realm.unwrap_or(RealmId::ZERO);
        let permission = (!is_lookup(uri.path())).then_some(Permission::Read);
        let attempt = Attempt { realm, evidence_id, permission };
        state.denials.record_denials(&[attempt], vec![(0, rejection.clone())]);
    }
    response
}

/// Returns the denials among `outcomes`, by index.
pub(crate) fn select_denials(outcomes: &[Outcome]) -> Vec<(usize, Rejection)> {
    let select_denial = |(index, outcome): (usize, &Outcome)| match outcome {
        Outcome::Refused(rejection) if is_denial(rejection.code) => {
            Some((index, rejection.clone()))
        }
        _ => None,
    };
    outcomes.iter().enumerate().filter_map(select_denial).collect()
}

#[derive(Default)]
pub(crate) struct DenialLog(Mutex<VecDeque<(Timestamp, Attempt, Rejection)>>);

impl DenialLog {
    /// Records the result of [`select_denials`] for the request of `attempts`.
    pub fn record_denials(&self, attempts: &[Attempt], new_denials: Vec<(usize, Rejection)>) {
        for (index, rejection) in new_denials {
            let Some(&new_attempt) = attempts.get(index) else { continue };
            let mut denials = self.0.lock();
            // A client that repeats a read does not displace the other denials.
            denials.pop_front_if(|(_, attempt, earlier)| {
                (*attempt, earlier.code) == (new_attempt, rejection.code)
                    && matches!(attempt.permission, None | Some(Permission::Read))
            });
            denials.truncate(MAX_DENIALS - 1);
            #[expect(clippy::disallowed_methods, reason = "the time is only shown")]
            denials.push_front((get_current_time(), new_attempt, rejection));
        }
    }
}

impl ApiState {
    /// Returns this node's denials of requests under `grant` and the grants below it, newest first.
    pub(crate) fn list_local_denials(&self, grant: &GrantId) -> Result<Vec<Denial>> {
        let (entries, mut denials) = (self.denials.0.lock().clone(), Vec::new());
        for (timestamp, Attempt { realm, evidence_id, permission }, error) in entries {
            let Ok(signer) = self.station.resolve_bundle(&evidence_id) else { continue };
            if signer.list_revocable_links().any(|link| link.grant_id == *grant) {
                let author = self.get_author(&evidence_id)?;
                let action =
                    permission.map_or("lookup".to_owned(), |permission| permission.to_string());
                denials.push(Denial { timestamp, realm, author, action, error });
            }
        }
        Ok(denials)
    }
}
