//! Renews grants, once or for as long as an agent runs.

use std::convert::Infallible;
use std::time::Duration;

use realmlog_protocol::{ErrorCode, Grant, GrantKind, PublicKey, SigningKey};

use crate::{
    Client, ClientError, Credential, GrantRequest, LatestLifetime, Result, get_current_time,
    get_time_after, require_signed_lifetime, verify_grant,
};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Timers stop while the machine is suspended, so the wall clock is polled.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Client {
    /// As the issuer of `credential`, binds a new key to the same identity, with the same scope and
    /// lifetime. The old grant stays valid until it expires, and the agent keeps its holds. Fails
    /// with `grant_revoked` if the agent or person has been revoked, and with `invalid_request` if
    /// the grant has an expiry and records no lifetime.
    pub async fn renew_credential(&self, credential: &Credential) -> Result<Credential> {
        let lifetime = self.fetch_default_lifetime(credential).await?;
        self.renew_credential_with_lifetime(credential, lifetime).await
    }

    /// An agent can restore an earlier file, so its latest grant limits the lifetime of `credential`.
    async fn fetch_default_lifetime(&self, credential: &Credential) -> Result<Option<Duration>> {
        require_signed_lifetime(credential.grant()).map_err(ClientError::Refused)?;
        let path = format!("/v1/grants/{}/latest-lifetime", credential.grant_id());
        let LatestLifetime { lifetime_ms } = self.get_json(&path, &()).await?;
        Ok(lifetime_ms
            .map(Duration::from_millis)
            .into_iter()
            .chain(credential.find_lifetime())
            .min())
    }

    /// Like [`Self::renew_credential`], with another `lifetime`. `None` keeps the grant's expiry.
    pub async fn renew_credential_with_lifetime(
        &self,
        credential: &Credential,
        lifetime: Option<Duration>,
    ) -> Result<Credential> {
        self.issue_renewal(credential, lifetime, || self.check_renewable(credential)).await
    }

    /// Fails if `credential` is a person's key that was revoked or replaced, also if it has expired.
    /// The station accepts a new grant for as long as the person has another key.
    pub async fn check_renewable(&self, credential: &Credential) -> Result<()> {
        if credential.grant().kind == GrantKind::Agent {
            return Ok(());
        }
        match Self::new(self.connection.clone(), credential.clone()).get_own_chain().await {
            Err(error) if error.code() != ErrorCode::GrantExpired => Err(error),
            _ => Ok(()),
        }
    }

    /// Like [`Self::renew_credential_with_lifetime`], but it also renews a revoked key of a person
    /// who has another one.
    pub async fn renew_grant(
        &self,
        credential: &Credential,
        lifetime: impl Into<Option<Duration>>,
    ) -> Result<Credential> {
        self.issue_renewal(credential, lifetime.into(), || async { Ok(()) }).await
    }

    async fn issue_renewal<F: Future<Output = Result<()>>>(
        &self,
        credential: &Credential,
        lifetime: Option<Duration>,
        check_subject: impl Fn() -> F,
    ) -> Result<Credential> {
        let grant = verify_grant(credential.bundle(), credential.grant_id())?;
        let key = SigningKey::generate();
        let mut request = self.create_renewal(grant, key.public_key())?;
        if let Some(lifetime) = lifetime {
            request = request.with_lifetime(lifetime);
        }
        let bundle = self.issue_checked_grant(request, check_subject).await?;
        Ok(Credential::new(key, bundle)?.with_lifetime(lifetime))
    }

    /// Like [`GrantRequest::renewal`], but fails if this client would create another identity
    /// because it is not the issuer of `grant`. Pass a `grant` from a file through
    /// [`verify_grant`] first.
    pub fn create_renewal(&self, grant: &Grant, subject_key: PublicKey) -> Result<GrantRequest> {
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

    /// Has `issuer` renew this agent when half of its lifetime has passed, and whenever `issuer`
    /// has been renewed. A `lifetime` of `None` keeps the current one. Returns only if a renewal is
    /// refused, as after a revocation; spawn it as a task.
    pub async fn run_renewal(
        self,
        issuer: Client,
        lifetime: impl Into<Option<Duration>>,
    ) -> Result<Infallible> {
        let _renewer_handle = self.signer.lock().renewer_handle.clone();
        let lifetime = lifetime.into();
        if lifetime.is_none() {
            require_signed_lifetime(self.credential().grant()).map_err(ClientError::Refused)?;
        }
        let get_lifetime = |credential: &Credential| lifetime.or(credential.find_lifetime());
        let mut renewed_id = None;
        loop {
            let credential = self.credential();
            issuer.wait_until_renewal_is_due(&credential, get_lifetime(&credential)).await;
            let credential = self.credential();
            // The lifetime of this loop's own renewal needs no lookup.
            let is_known = renewed_id == Some(credential.grant_id());
            let lifetime = if is_known { get_lifetime(&credential) } else { lifetime };
            let renewed = issuer.renew_with_retries(&credential, lifetime, |_| {}).await?;
            renewed_id = Some(renewed.grant_id());
            self.set_credential(renewed);
        }
    }

    /// As the issuer of `credential`, waits until under half of `lifetime` remains, or until this
    /// client has a newer grant than the one with which `credential` would end.
    pub async fn wait_until_renewal_is_due(
        &self,
        credential: &Credential,
        lifetime: Option<Duration>,
    ) {
        let Grant { parent, expires_at, .. } = *credential.grant();
        loop {
            let expiry = credential.find_expiry().unwrap_or(u64::MAX);
            let remaining = Duration::from_millis(expiry.saturating_sub(get_current_time()));
            tokio::time::sleep((remaining / 8).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
            if credential.is_expired()
                || lifetime.is_some_and(|lifetime| expires_at < Some(get_time_after(lifetime / 2)))
                || parent != Some(self.reload_credential().grant_id())
            {
                return;
            }
        }
    }

    /// Renews an agent for a process that runs unattended: an outage is retried without a limit.
    /// A `lifetime` of `None` keeps the current one. `report_retry` receives each retried failure.
    pub async fn renew_with_retries(
        &self,
        credential: &Credential,
        lifetime: Option<Duration>,
        mut report_retry: impl FnMut(&ClientError),
    ) -> Result<Credential> {
        if credential.grant().kind != GrantKind::Agent {
            let message = "only an agent's grant can be renewed automatically";
            return Err(ClientError::InvalidInput(message.into()));
        }
        let mut backoff = None;
        loop {
            let renewal = async {
                let lifetime = match lifetime {
                    None => self.fetch_default_lifetime(credential).await?,
                    Some(_) => lifetime,
                };
                self.renew_grant(credential, lifetime).await
            };
            let error = match renewal.await {
                Ok(renewed) => return Ok(renewed),
                Err(error) => error,
            };
            match error.code() {
                // A second renewal is harmless: nobody has the key of the first.
                code if code.is_retryable() || error.is_outcome_unknown() => backoff = None,
                // A suspend has outdated the request, or the issuer awaits its own renewal.
                ErrorCode::GrantExpired | ErrorCode::UnknownGrant | ErrorCode::StaleBasis => {
                    let transport = self.connection.transport();
                    if !backoff.get_or_insert_with(|| transport.start_backoff()).wait().await {
                        return Err(error);
                    }
                }
                _ => return Err(error),
            }
            report_retry(&error);
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
