//! Issues, lists and revokes grants.

use std::time::Duration;

use realmlog_protocol::{
    ControlAction, EvidenceBundle, GrantId, GrantKind, PersonId, Scope, SigningKey,
};

use crate::connection::Issuer;
use crate::{
    Client, ControlCommit, Credential, GrantPage, GrantQuery, GrantRequest, GrantView,
    PersonStatus, Result, RevocationDelivery,
};

impl Client {
    /// Returns the last grant of `person`, even if it has ended. Only an administrator can call it.
    pub async fn find_last_person_grant(&self, person: PersonId) -> Result<Option<GrantView>> {
        self.get_json(&format!("/v1/persons/{person}/last-grant"), &()).await
    }

    /// Returns whether `person` is revoked, and how often they have been.
    pub async fn get_person_status(&self, person: PersonId) -> Result<PersonStatus> {
        self.get_from_upgraded_node(&format!("/v1/persons/{person}/status"), &()).await
    }

    /// As an administrator, revokes all grants of `person` and forbids new ones.
    pub async fn revoke_person(&self, person: PersonId) -> Result<ControlCommit> {
        let PersonStatus { revocation_count, .. } = self.get_person_status(person).await?;
        self.commit_control_action(ControlAction::RevokePerson { person, revocation_count }).await
    }

    /// Issues a person's grant and revokes their others in one commit. This restores a revoked person.
    ///
    /// It fails with `grant_revoked` unless they have `revocation_count` revocations and
    /// `required_grant` is live.
    pub async fn replace_grants(
        &self,
        request: GrantRequest,
        revocation_count: u32,
        required_grant: Option<GrantId>,
    ) -> Result<EvidenceBundle> {
        let request = &request;
        self.run_as_issuer(|issuer| async move {
            let request = request.clone();
            self.connection.replace_grants(&issuer, request, revocation_count, required_grant).await
        })
        .await
    }

    /// Issues grants below this client's own and returns their bundles in order.
    pub async fn issue_grants(&self, requests: Vec<GrantRequest>) -> Result<Vec<EvidenceBundle>> {
        let requests = &requests;
        self.run_as_issuer(|issuer| async move {
            self.connection.issue_grants(&issuer, requests.clone()).await
        })
        .await
    }

    /// Issues one grant if `check_subject` succeeds, which runs after the grant's basis is fixed. The
    /// station therefore refuses the grant of a person whose grants are all revoked after that check.
    pub async fn issue_checked_grant<F: Future<Output = Result<()>>>(
        &self,
        request: GrantRequest,
        check_subject: impl Fn() -> F,
    ) -> Result<EvidenceBundle> {
        let (request, check_subject) = (&request, &check_subject);
        self.run_as_issuer(|issuer| async move {
            check_subject().await?;
            Ok(self.connection.issue_grants(&issuer, vec![request.clone()]).await?.swap_remove(0))
        })
        .await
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

    /// Generates a key for a new agent or sub-agent. Start `scope` from [`Scope::default`], which
    /// allows content only: with [`Scope::ANY`] the agent can add members, who outlive it.
    pub async fn delegate(
        &self,
        name: &str,
        scope: Scope,
        lifetime: Duration,
    ) -> Result<Credential> {
        let key = SigningKey::generate();
        let request =
            GrantRequest::agent(name, key.public_key()).with_scope(scope).with_lifetime(lifetime);
        Ok(self.issue_credential(key, request).await?.with_lifetime(Some(lifetime)))
    }

    /// Revokes `grant` and its descendants. No event submitted after this returns commits under it.
    ///
    /// If `grant` is or ever was an agent's, this revokes the agent: all of its grants end, and it
    /// cannot be renewed.
    pub async fn revoke_grant(&self, grant: GrantId) -> Result<ControlCommit> {
        self.commit_control_action(ControlAction::Revoke(grant)).await
    }

    /// Revokes only `grant` and its descendants, such as the key that a renewal has replaced. An
    /// agent can be renewed, and keeps its grants for other keys.
    pub async fn revoke_single_grant(&self, grant: GrantId) -> Result<ControlCommit> {
        // `grant` goes last: a repetition needs it to find the others.
        for other in self.list_other_grants_of_key(grant).await? {
            self.commit_control_action(ControlAction::RevokeOnly(other)).await?;
        }
        self.commit_control_action(ControlAction::RevokeOnly(grant)).await
    }

    /// Returns the other live grants of the agent and key of `grant`, which `realmlog grant move` issues.
    pub async fn list_other_grants_of_key(&self, grant: GrantId) -> Result<Vec<GrantId>> {
        let query = GrantQuery { kind: Some(GrantKind::Agent), ..GrantQuery::default() };
        let views = self.list_grants(query).await?;
        let get_key = |view: &GrantView| (view.grant.get_actor(), view.grant.subject_key);
        let key = views.iter().find(|view| view.id == grant).map(get_key);
        let others = views.iter().filter(|view| view.id != grant && Some(get_key(view)) == key);
        Ok(others.map(|view| view.id).collect())
    }

    /// Commits any control action.
    pub async fn commit_control_action(&self, action: ControlAction) -> Result<ControlCommit> {
        let action = &action;
        self.run_as_issuer(|issuer| async move {
            self.connection.commit_action(&issuer, action.clone()).await
        })
        .await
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

    /// Runs `submit` again if it fails because this client's grant has since been renewed.
    async fn run_as_issuer<T, F: Future<Output = Result<T>>>(
        &self,
        submit: impl Fn(Issuer) -> F,
    ) -> Result<T> {
        loop {
            let (basis, credential) =
                (self.connection.get_control_head().await?, self.credential());
            let (key, grant) = (credential.key().clone(), Some(credential.grant().clone()));
            match submit(Issuer { organization: credential.organization_id(), key, grant, basis })
                .await
            {
                // The new grant has expired during an outage, which no renewal of this one changes.
                Err(error)
                    if error.code() == realmlog_protocol::ErrorCode::GrantExpired
                        && !credential.is_expired()
                        && self.reload_credential().evidence_id() == credential.evidence_id() =>
                {
                    return Err(error);
                }
                Err(error) if self.wait_for_renewal(&credential, error.code()).await => {}
                result => return result,
            }
        }
    }
}
