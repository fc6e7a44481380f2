//! Signs and submits the events of the control realm.

use realmlog_protocol::{
    Basis, ControlAction, ControlEvent, EvidenceBundle, Grant, GrantId, OrganizationId, Signable,
    SignedControlEvent, SigningKey,
};

use super::submit::measure_chunk;
use crate::transport::{MAX_BATCH_BYTES, Request};
use crate::{
    ClientError, Connection, ControlCommit, ControlOutcome, ControlSubmission, GrantRequest, Result,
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

    fn sign_grant(&self, GrantRequest { terms, name }: GrantRequest) -> ControlSubmission {
        let grant = Grant::new(self.organization, self.grant.as_ref(), terms).sign(&self.key);
        ControlSubmission { event: self.sign_action(ControlAction::Grant(Box::new(grant))), name }
    }
}

impl ControlOutcome {
    /// Converts a refusal or an unknown outcome to an error.
    pub fn into_result(self) -> Result<ControlCommit> {
        match self {
            Self::Committed(commit) => Ok(commit),
            Self::Refused { error } => Err(ClientError::Refused(error)),
            Self::Unknown { error } => Err(ClientError::Api(Box::new(error.into()))),
        }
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
            outcomes.extend(self.submit_control_chunk(chunk).await?);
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
        let submissions: Vec<_> =
            requests.into_iter().map(|request| issuer.sign_grant(request)).collect();
        let take_bundle = |outcome: ControlOutcome| {
            outcome
                .into_result()?
                .bundle
                .ok_or_else(|| ClientError::from_response("a committed grant has no bundle"))
        };
        self.submit_control(&submissions).await?.into_iter().map(take_bundle).collect()
    }

    pub(crate) async fn commit_action(
        &self,
        issuer: &Issuer,
        action: ControlAction,
    ) -> Result<ControlCommit> {
        let submission = issuer.sign_action(action).into();
        self.submit_control_chunk(&[submission]).await?.swap_remove(0).into_result()
    }

    async fn create_root_issuer(&self, root_key: &SigningKey) -> Result<Issuer> {
        let organization = self.get_node_info().await?.organization;
        Ok(Issuer { organization, key: root_key.clone(), grant: None, basis: Basis::ZERO })
    }

    async fn submit_control_chunk(
        &self,
        chunk: &[ControlSubmission],
    ) -> Result<Vec<ControlOutcome>> {
        let request = Request::post_json("/v1/control/events", &chunk);
        let mut backoff = self.transport().start_backoff();
        loop {
            let node_index = self.transport().get_preferred_index();
            let outcomes: Vec<ControlOutcome> = self.fetch_json(&request).await?;
            if outcomes.len() != chunk.len() {
                let message =
                    format!("{} outcomes for {} control events", outcomes.len(), chunk.len());
                return Err(ClientError::InvalidResponse(message));
            }
            let is_unknown =
                |outcome: &ControlOutcome| matches!(outcome, ControlOutcome::Unknown { .. });
            if !outcomes.iter().any(is_unknown) || !backoff.wait().await {
                return Ok(outcomes);
            }
            self.transport().prefer_next_node(node_index);
        }
    }
}
