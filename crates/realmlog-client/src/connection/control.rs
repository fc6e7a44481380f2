//! Signs and submits the events of the control realm.

use realmlog_protocol::{
    Basis, ControlAction, ControlEvent, ErrorCode, EvidenceBundle, Grant, GrantId,
    GrantReplacement, OrganizationId, Outcome, Signable, Signed, SignedControlEvent, SigningKey,
};

use super::attempts::convert_error;
use super::submit::measure_chunk;
use crate::transport::{MAX_BATCH_BYTES, Request};
use crate::{
    ClientError, Connection, ControlCommit, ControlOutcome, ControlSubmission, GrantRequest,
    Result, collect_write_results,
};

/// Control events in one request.
const MAX_CHUNK_EVENTS: usize = 256;

/// The signer of control events: the root, or the subject of `grant`.
pub(crate) struct Issuer {
    pub organization: OrganizationId,
    pub key: SigningKey,
    pub grant: Option<Grant>,
    pub basis: Basis,
}

impl Issuer {
    pub fn sign_action(&self, action: ControlAction) -> SignedControlEvent {
        let signer = self.grant.as_ref().map(Grant::compute_id);
        ControlEvent { organization: self.organization, signer, basis: self.basis, action }
            .sign(&self.key)
    }

    fn sign_grant(
        &self,
        GrantRequest { terms, name }: GrantRequest,
        create_action: impl FnOnce(Signed<Grant>) -> ControlAction,
    ) -> ControlSubmission {
        let grant = Grant::new(self.organization, self.grant.as_ref(), terms).sign(&self.key);
        ControlSubmission { event: self.sign_action(create_action(grant)), name }
    }
}

impl ControlOutcome {
    /// Converts a refusal or an unknown outcome to an error, whose code is then `unknown_outcome`.
    pub fn into_result(self) -> Result<ControlCommit> {
        match self {
            Self::Committed(commit) => Ok(commit),
            Self::Refused { error } => Err(ClientError::Refused(error)),
            Self::Unknown { error } => Err(ClientError::UnknownControl { reason: error }),
        }
    }

    fn into_bundle(self) -> Result<EvidenceBundle> {
        let bundle = self.into_result()?.bundle;
        bundle.ok_or_else(|| ClientError::from_response("a committed grant has no bundle"))
    }
}

impl Connection {
    /// Returns the basis for a control event.
    pub async fn get_control_head(&self) -> Result<Basis> {
        self.fetch_json(&Request::get("/v1/control/head", &())?).await
    }

    /// Submits any number of control events in order and returns one outcome for each. Control
    /// events are idempotent, so unknown outcomes are retried until `retry_timeout`.
    pub async fn submit_control(
        &self,
        submissions: &[ControlSubmission],
    ) -> Result<Vec<ControlOutcome>> {
        let mut outcomes = Vec::with_capacity(submissions.len());
        let measure = |item: &_| serde_json::to_vec(item).map_or(0, |json| json.len() + 1);
        while outcomes.len() < submissions.len() {
            let remaining = &submissions[outcomes.len()..];
            let sizes = remaining.iter().take(MAX_CHUNK_EVENTS).map(measure);
            let chunk = &remaining[..measure_chunk(sizes, MAX_BATCH_BYTES).0];
            outcomes.extend(self.submit_control_chunk(chunk).await);
        }
        Ok(outcomes)
    }

    /// Issues administrator or person grants with the organization's root key.
    pub async fn issue_root_grants(
        &self,
        root_key: &SigningKey,
        requests: Vec<GrantRequest>,
    ) -> Result<Vec<EvidenceBundle>> {
        self.issue_grants(&self.create_root_issuer(root_key).await?, requests).await
    }

    /// Like [`Client::replace_grants`](crate::Client::replace_grants), with the organization's root key.
    pub async fn replace_grants_with_root(
        &self,
        root_key: &SigningKey,
        request: GrantRequest,
        revocation_count: u32,
        required_grant: Option<GrantId>,
    ) -> Result<EvidenceBundle> {
        let issuer = self.create_root_issuer(root_key).await?;
        self.replace_grants(&issuer, request, revocation_count, required_grant).await
    }

    /// Like [`Client::revoke_grant`](crate::Client::revoke_grant), for any grant, with the
    /// organization's root key.
    pub async fn revoke_with_root(
        &self,
        root_key: &SigningKey,
        grant: GrantId,
    ) -> Result<ControlCommit> {
        self.commit_root_action(root_key, ControlAction::Revoke(grant)).await
    }

    /// Commits any control action with the organization's root key.
    pub async fn commit_root_action(
        &self,
        root_key: &SigningKey,
        action: ControlAction,
    ) -> Result<ControlCommit> {
        self.commit_action(&self.create_root_issuer(root_key).await?, action).await
    }

    pub(crate) async fn issue_grants(
        &self,
        issuer: &Issuer,
        requests: Vec<GrantRequest>,
    ) -> Result<Vec<EvidenceBundle>> {
        let sign = |request| issuer.sign_grant(request, |it| ControlAction::Grant(Box::new(it)));
        let outcomes = self.submit_control(&Vec::from_iter(requests.into_iter().map(sign))).await?;
        collect_write_results(outcomes.into_iter().map(ControlOutcome::into_bundle))
    }

    pub(crate) async fn replace_grants(
        &self,
        issuer: &Issuer,
        request: GrantRequest,
        revocation_count: u32,
        required_grant: Option<GrantId>,
    ) -> Result<EvidenceBundle> {
        let submission = issuer.sign_grant(request, |grant| {
            let replacement = GrantReplacement { grant, revocation_count, required_grant };
            ControlAction::ReplaceGrants(Box::new(replacement))
        });
        self.submit_control_chunk(&[submission]).await.swap_remove(0).into_bundle()
    }

    pub(crate) async fn commit_action(
        &self,
        issuer: &Issuer,
        action: ControlAction,
    ) -> Result<ControlCommit> {
        let submission = issuer.sign_action(action).into();
        self.submit_control_chunk(&[submission]).await.swap_remove(0).into_result()
    }

    async fn create_root_issuer(&self, root_key: &SigningKey) -> Result<Issuer> {
        let organization = self.get_node_info().await?.organization;
        Ok(Issuer { organization, key: root_key.clone(), grant: None, basis: Basis::ZERO })
    }

    async fn submit_control_chunk(&self, chunk: &[ControlSubmission]) -> Vec<ControlOutcome> {
        let request = Request::post_json("/v1/control/events", &chunk);
        let mut backoff = self.transport().start_backoff();
        let mut outcomes = vec![None; chunk.len()];
        loop {
            let node_index = self.transport().get_preferred_index();
            let may_retry = match self.send_control_request(&request, chunk.len()).await {
                Ok(latest) => {
                    for (outcome, latest) in outcomes.iter_mut().zip(latest) {
                        if !matches!(outcome, Some(ControlOutcome::Committed(_))) {
                            *outcome = Some(latest);
                        }
                    }
                    let is_undecided = outcomes.iter().any(is_unknown);
                    if is_undecided {
                        self.transport().report_node_fault(node_index);
                    }
                    is_undecided
                }
                Err(error) => {
                    outcomes.iter_mut().for_each(|outcome| record_request_error(outcome, &error));
                    error.is_retryable()
                }
            };
            if !may_retry || !backoff.wait().await {
                return outcomes.into_iter().flatten().collect();
            }
        }
    }

    async fn send_control_request(
        &self,
        request: &Request,
        event_count: usize,
    ) -> Result<Vec<ControlOutcome>> {
        let response = self.transport().send_once(request).await?;
        let outcomes: Vec<ControlOutcome> =
            serde_json::from_slice(&response).map_err(ClientError::from_response)?;
        if outcomes.len() != event_count {
            let message = format!("{} outcomes for {event_count} control events", outcomes.len());
            return Err(ClientError::InvalidResponse(message));
        }
        Ok(outcomes)
    }
}

fn is_unknown(outcome: &Option<ControlOutcome>) -> bool {
    matches!(outcome, Some(ControlOutcome::Unknown { .. }))
}

/// The `error` of a whole request is no verdict on an earlier copy of the event.
fn record_request_error(outcome: &mut Option<ControlOutcome>, error: &ClientError) {
    // A node can answer `overloaded` after the commit, when it stores the grant's name.
    let was_not_processed = matches!(convert_error(error), Outcome::Refused(_))
        && error.code() != ErrorCode::Overloaded;
    let error = error.to_rejection();
    *outcome = Some(match outcome {
        Some(ControlOutcome::Committed(_)) => return,
        Some(ControlOutcome::Unknown { .. }) => ControlOutcome::Unknown { error },
        _ if was_not_processed => ControlOutcome::Refused { error },
        _ => ControlOutcome::Unknown { error },
    });
}
