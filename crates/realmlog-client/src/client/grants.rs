//! Issues, lists, renews and revokes grants.

use std::convert::Infallible;
use std::time::Duration;

use realmlog_protocol::{EvidenceBundle, Grant, GrantId, Scope, SigningKey};

use crate::connection::Issuer;
use crate::{
    Client, ClientError, ControlCommit, Credential, GrantPage, GrantQuery, GrantRequest, GrantView,
    Result, RevocationDelivery, get_current_time,
};

const RENEWAL_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Client {
    /// Issues grants below this client's own and returns their bundles in order.
    pub async fn issue_grants(&self, requests: Vec<GrantRequest>) -> Result<Vec<EvidenceBundle>> {
        self.connection.issue_grants(&self.create_issuer().await?, requests).await
    }

    /// Issues one grant, whose subject key is that of `key`, and returns the credential.
    pub async fn issue_credential(
        &self,
        key: SigningKey,
        request: GrantRequest,
    ) -> Result<Credential> {
        Credential::new(key, self.issue_grants(vec![request]).await?.swap_remove(0))
    }

    /// As an administrator, generates a key and enrols a person with it.
    pub async fn enroll_person(&self, name: &str) -> Result<Credential> {
        let key = SigningKey::generate();
        let request = GrantRequest::person(name, key.public_key());
        self.issue_credential(key, request).await
    }

    /// Generates a key for a new agent or sub-agent.
    pub async fn delegate(
        &self,
        name: &str,
        scope: Scope,
        lifetime: Duration,
    ) -> Result<Credential> {
        let key = SigningKey::generate();
        let request =
            GrantRequest::agent(name, key.public_key()).with_scope(scope).with_lifetime(lifetime);
        self.issue_credential(key, request).await
    }

    /// As the issuer of `grant`, binds a new key to the same identity with the same scope. The old
    /// grant stays valid until it expires, and the agent keeps its holds.
    pub async fn renew_grant(&self, grant: &Grant, lifetime: Duration) -> Result<Credential> {
        let key = SigningKey::generate();
        let request = self.create_renewal(grant, key.public_key())?.with_lifetime(lifetime);
        self.issue_credential(key, request).await
    }

    /// Like [`GrantRequest::renewal`], but fails if this client would create another identity
    /// because it is not the issuer of `grant`.
    pub fn create_renewal(
        &self,
        grant: &Grant,
        subject_key: realmlog_protocol::PublicKey,
    ) -> Result<GrantRequest> {
        let (issuer, request) = (self.credential(), GrantRequest::renewal(grant, subject_key));
        let renewed =
            Grant::new(issuer.organization_id(), Some(issuer.grant()), request.terms.clone());
        if renewed.get_actor() != grant.get_actor() {
            let message = format!(
                "only the issuer of grant {} can bind a new key to its identity",
                grant.compute_id()
            );
            return Err(ClientError::InvalidInput(message));
        }
        Ok(request)
    }

    /// Has `issuer` renew this client's grant whenever less than half of `lifetime` remains, so no
    /// write meets an expired grant. Returns only if a renewal is refused; spawn it as a task.
    pub async fn run_renewal(self, issuer: Client, lifetime: Duration) -> Result<Infallible> {
        loop {
            let credential = self.credential();
            let expires_at = credential.grant().expires_at.unwrap_or_default();
            let remaining = Duration::from_millis(expires_at.saturating_sub(get_current_time()));
            tokio::time::sleep(remaining.saturating_sub(lifetime / 2)).await;
            match issuer.renew_grant(credential.grant(), lifetime).await {
                Ok(renewed) => self.set_credential(renewed),
                Err(error) if error.is_retryable() => tokio::time::sleep(RENEWAL_RETRY_DELAY).await,
                Err(error) => return Err(error),
            }
        }
    }

    /// Revokes `grant` and its descendants. No event submitted after this returns commits under it.
    pub async fn revoke_grant(&self, grant: GrantId) -> Result<ControlCommit> {
        self.connection.revoke_grant(&self.create_issuer().await?, grant).await
    }

    /// Pushes the first `revocation_count` revocations to every station that shares a realm with
    /// this organization, and reports which of them have stored it.
    pub async fn wait_for_revocation(&self, revocation_count: u64) -> Result<RevocationDelivery> {
        self.get_json(&format!("/v1/control/revocations/{revocation_count}/delivery"), &()).await
    }

    /// Returns all live grants that match `query` and that this client may see.
    pub async fn list_grants(&self, mut query: GrantQuery) -> Result<Vec<GrantView>> {
        let mut grants = Vec::new();
        loop {
            let page: GrantPage = self.get_json("/v1/grants", &query).await?;
            grants.extend(page.grants);
            query.after = page.next;
            if query.after.is_none() {
                return Ok(grants);
            }
        }
    }

    /// Returns this client's delegation chain with names. Fails if a link is revoked or expired.
    pub async fn get_own_chain(&self) -> Result<Vec<GrantView>> {
        self.get_json("/v1/chain", &()).await
    }

    async fn create_issuer(&self) -> Result<Issuer> {
        let (credential, basis) = (self.credential(), self.connection.get_control_head().await?);
        let (key, grant) = (credential.key().clone(), Some(credential.grant().clone()));
        Ok(Issuer { organization: credential.organization_id(), key, grant, basis })
    }
}
