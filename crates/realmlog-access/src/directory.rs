//! Turns accounts into persons, and issues their grants.

use std::path::Path;

use realmlog_client::files::read_json_file;
use realmlog_client::{
    Client, Connection, Credential, GrantRename, GrantRequest, is_valid_person_name,
};
use realmlog_protocol::{
    ErrorCode, EvidenceBundle, ExpectedVersion, Grant, GrantId, GrantKind, PersonId, PublicKey,
    Scope, SigningKey, Timestamp,
};
use realmlog_tools::offboarding::is_temporary_grant;

use crate::accounts::{ACCOUNT_PREFIX, Account, AccountKey, AccountState};
use crate::error::{AccessError, Result};
use crate::keys::{KeysFile, Secret, decode_bundle, encode_bundle};
use crate::roster_cache::RosterCache;
use crate::store::Store;

/// Of a compare-and-set that concurrent writes keep failing.
pub const MAX_WRITE_ATTEMPTS: usize = 16;

pub struct Directory {
    /// The administrator whose key is the enrolling key.
    pub enroller: Client,
    pub secret: Secret,
    /// See [`KeysFile::former_keys`].
    pub former_secrets: Vec<Secret>,
    pub store: Store,
    pub roster_cache: RosterCache,
}

pub fn report_contention() -> AccessError {
    AccessError::unavailable("concurrent requests keep changing the record; repeat the request")
}

pub fn check_name(name: &str) -> Result<()> {
    let message = "a name must have 1 to 256 bytes and no control character";
    is_valid_person_name(name)
        .then_some(())
        .ok_or_else(|| AccessError::invalid("invalidValue", message))
}

/// Returns whether the chain of `client` is neither revoked nor expired.
pub async fn is_grant_live(client: &Client) -> Result<bool> {
    use ErrorCode::{GrantExpired, GrantRevoked, Unauthenticated, UnknownEvidence, UnknownGrant};
    match client.get_own_chain().await {
        Ok(_) => Ok(true),
        Err(error) => match error.code() {
            GrantExpired | GrantRevoked | Unauthenticated | UnknownEvidence | UnknownGrant => {
                Ok(false)
            }
            _ => Err(error.into()),
        },
    }
}

/// Issues one grant below that of `issuer`.
pub async fn issue_grant(issuer: &Client, request: GrantRequest) -> Result<EvidenceBundle> {
    Ok(issuer.issue_grants(vec![request]).await?.swap_remove(0))
}

/// Issues a grant for a device or agent, unless the grants of the person of `host` have ended.
pub async fn issue_hosted_grant(
    issuer: &Client,
    host: &Client,
    request: GrantRequest,
) -> Result<EvidenceBundle> {
    let check_host = || async { host.get_own_chain().await.map(drop) };
    Ok(issuer.issue_checked_grant(request, check_host).await?)
}

impl Account {
    /// Gives this account the person of `grant`.
    pub fn adopt_person(&mut self, grant: &Grant) {
        (self.person, self.enrolling_key) = (grant.person, grant.enrolling_key);
        (self.identity_nonce, self.has_created_person) = (grant.identity_nonce, false);
    }

    /// Requests an unrestricted grant of this person for `key`.
    pub fn request_grant(&self, key: PublicKey) -> GrantRequest {
        let mut request = GrantRequest::person(&self.name, key);
        request.terms.identity_nonce = self.identity_nonce;
        request.terms.enrolling_key = self.enrolling_key;
        request
    }
}

impl Directory {
    pub fn load(connection: &Connection, keys_path: &Path) -> realmlog_client::Result<Self> {
        let file: KeysFile = read_json_file(keys_path)?;
        let ((enroller, service), realm) = (file.decode_credentials()?, file.state_realm);
        let former_keys = file.former_keys.iter().map(|key| SigningKey::from_seed(key.0));
        Ok(Self {
            secret: Secret::new(enroller.key()),
            former_secrets: former_keys.map(|key| Secret::new(&key)).collect(),
            enroller: Client::new(connection.clone(), enroller),
            store: Store { client: Client::new(connection.clone(), service), realm },
            roster_cache: RosterCache::default(),
        })
    }

    pub fn create_client(&self, credential: Credential) -> Client {
        Client::new(self.enroller.connection().clone(), credential)
    }

    /// Returns whether the enrolling key can bind a new key to the person of `account`.
    pub fn is_enroller_of(&self, account: &Account) -> bool {
        account.enrolling_key == Some(self.enroller.credential().key().public_key())
    }

    /// Returns whether a grant that `account` requests is of its `person`. A thief of the enrolling
    /// key can write other values, to have the root grant them another person's key.
    pub fn has_valid_identity(&self, account: &Account) -> bool {
        let organization = self.enroller.credential().organization_id();
        let terms = account.request_grant(PublicKey::ZERO).terms;
        Grant::new(organization, None, terms).person == account.person
    }

    /// Returns an unsaved account whose person is new.
    pub fn build_account(&self, id: String, name: &str) -> Account {
        let credential = self.enroller.credential();
        let mut terms = GrantRequest::person(name, credential.key().public_key()).terms;
        terms.identity_nonce = self.secret.derive_identity_nonce(&id);
        let grant = Grant::new(credential.organization_id(), Some(credential.grant()), terms);
        Account {
            id,
            name: name.to_owned(),
            state: AccountState::Active,
            lifted_revocation_count: None,
            changed_at: 0,
            is_workload: false,
            has_created_person: true,
            subject: None,
            external_id: None,
            profile: Default::default(),
            person: grant.person,
            enrolling_key: grant.enrolling_key,
            identity_nonce: grant.identity_nonce,
        }
    }

    /// Returns whether `grant` is a lasting one of a person whom another key has enrolled.
    pub fn is_foreign_grant(&self, grant: &Grant) -> bool {
        let own_key = self.enroller.credential().key().public_key();
        !is_temporary_grant(grant) && grant.enrolling_key != Some(own_key)
    }

    /// Gives `account` the person who is already enrolled under one of its addresses and has no
    /// account, if there is one. Returns whether an administrator has revoked such an address.
    pub async fn adopt_enrolled_person(&self, account: &mut Account) -> Result<bool> {
        let statuses = self.enroller.list_address_statuses(&account.list_addresses()).await?;
        for person in statuses.iter().filter_map(|status| status.person) {
            // Any other grant is of a deleted account, whose offboarding is still running.
            let views = self.enroller.list_person_grants(Some(person)).await?;
            if let Some(view) = views.iter().find(|view| self.is_foreign_grant(&view.grant))
                && self.store.find_account(AccountKey::Person(person)).await?.is_none()
            {
                account.adopt_person(&view.grant);
                return Ok(false);
            }
        }
        Ok(statuses.iter().any(|status| status.person.is_some() && status.is_revoked))
    }

    /// Returns the account `id` if it may act, after completing its restoration.
    pub async fn load_active_account(&self, id: &str) -> Result<Account> {
        let mut account = self.store.read_account(id).await?.value;
        if let Some(Account { state: AccountState::Restoring, person, .. }) = account {
            account = self.restore_person(id, person).await?;
        }
        account
            .filter(Account::is_active)
            .ok_or_else(|| AccessError::denied("the account is deactivated"))
    }

    /// Lifts the revocation of an account that is `Restoring`, and returns the account.
    async fn restore_person(&self, id: &str, person: PersonId) -> Result<Option<Account>> {
        for _ in 0..MAX_WRITE_ATTEMPTS {
            // A deactivation after the read of the account raises this count, which fails the replacement.
            let status = self.enroller.get_person_status(person).await?;
            let entry = self.store.read_account(id).await?;
            let account = match entry.value {
                Some(account) if account.state == AccountState::Restoring => account,
                account => return Ok(account),
            };
            if status.is_revoked {
                // An offboarding or a deactivation has followed the reactivation.
                if !account.may_lift_revocation(status.revocation_count) {
                    return Ok(Some(account));
                }
                self.require_enroller(&account)?;
                let request =
                    account.request_grant(self.secret.derive_hosting_key(person).public_key());
                match self.enroller.replace_grants(request, status.revocation_count, None).await {
                    Err(error) if error.code() == ErrorCode::GrantRevoked => continue,
                    result => self.save_hosting_bundle(person, &result?).await?,
                };
            }
            let restored = Account { state: AccountState::Active, ..account };
            if self.store.write_value(&entry.key, entry.version, &restored).await? {
                return Ok(Some(restored));
            }
        }
        Err(report_contention())
    }

    fn require_enroller(&self, account: &Account) -> Result<()> {
        let message = format!(
            "another key has enrolled {0}; an administrator must run `realmlog access-server link {0}`",
            account.name
        );
        self.is_enroller_of(account).then_some(()).ok_or_else(|| AccessError::denied(message))
    }

    /// Returns a client with the person's hosting key, and grants that key if it has no live grant.
    ///
    /// That grant never expires. So it outlives the devices' grants, and the revocation of a device
    /// is never that of the person's last key.
    pub async fn load_host(&self, account: &Account) -> Result<Client> {
        let key = self.secret.derive_hosting_key(account.person);
        if let Some(bundle) =
            self.store.read_entry::<String>(build_bundle_key(account.person)).await?.value
        {
            let host = self.create_client(Credential::new(key.clone(), decode_bundle(&bundle)?)?);
            if is_grant_live(&host).await? {
                return Ok(host);
            }
        }
        Ok(self.create_client(Credential::new(key, self.grant_hosting_key(account).await?)?))
    }

    /// Also gives the person the account's current name.
    pub async fn grant_hosting_key(&self, account: &Account) -> Result<EvidenceBundle> {
        self.require_enroller(account)?;
        let key = self.secret.derive_hosting_key(account.person);
        let bundle = issue_grant(&self.enroller, account.request_grant(key.public_key())).await?;
        self.save_hosting_bundle(account.person, &bundle).await?;
        Ok(bundle)
    }

    /// Gives the hosting grants of a linked person the name of their stored account. Returns false if
    /// they have no such grant, or the nodes cannot rename one.
    pub async fn rename_hosting_grants(&self, account: &Account) -> Result<bool> {
        let key = self.secret.derive_hosting_key(account.person);
        let mut views = self.enroller.list_person_grants(Some(account.person)).await?;
        views.retain(|it| {
            it.grant.subject_key == key.public_key() && !is_temporary_grant(&it.grant)
        });
        // It also writes an unchanged name, because the new version fails every delayed write. The
        // repetition of an interrupted rename looks like a request that keeps the name.
        for view in &views {
            match self.rename_hosting_grant(&account.id, view.id, &key).await {
                // A node of an earlier release lacks the route.
                Err(error) if error.code() == ErrorCode::NotFound => return Ok(false),
                // The grant has ended since the listing.
                Err(error) if error.code() == ErrorCode::UnknownGrant => {}
                result => result?.then_some(()).ok_or_else(report_contention)?,
            }
        }
        Ok(!views.is_empty())
    }

    /// Returns false if concurrent changes keep failing the write.
    async fn rename_hosting_grant(
        &self,
        account_id: &str,
        grant: GrantId,
        key: &SigningKey,
    ) -> realmlog_client::Result<bool> {
        let mut version = 0;
        for _ in 0..MAX_WRITE_ATTEMPTS {
            // A rename after the read of the account raises the version, which fails the write.
            let entry = self.store.read_entry::<Account>(format!("{ACCOUNT_PREFIX}{account_id}"));
            let Some(Account { name, .. }) = entry.await?.value else { return Ok(true) };
            let rename = GrantRename::new(grant, &name, version, key);
            let outcome = self.enroller.rename_grant(&rename).await?;
            if outcome.is_applied {
                return Ok(true);
            }
            version = outcome.rename_count;
        }
        Ok(false)
    }

    pub async fn save_hosting_bundle(
        &self,
        person: PersonId,
        bundle: &EvidenceBundle,
    ) -> Result<()> {
        let (key, bundle) = (build_bundle_key(person), encode_bundle(bundle));
        Ok(self.store.write_value(&key, ExpectedVersion::Any, &bundle).await.map(drop)?)
    }

    /// Returns the issuer and the request of a grant for a device's `key`. It is the person's own if
    /// this server has enrolled them, and otherwise that of an unrestricted agent named `device_name`.
    pub fn request_device_grant(
        &self,
        account: &Account,
        host: &Client,
        device_name: &str,
        key: PublicKey,
        expires_at: Timestamp,
    ) -> (Client, GrantRequest) {
        let (issuer, mut request) = match self.is_enroller_of(account) {
            true => (&self.enroller, account.request_grant(key)),
            false => {
                (host, GrantRequest::new(GrantKind::Agent, device_name, key).with_scope(Scope::ANY))
            }
        };
        request.terms.expires_at = Some(expires_at);
        (issuer.clone(), request)
    }
}

fn build_bundle_key(person: PersonId) -> String {
    format!("hosting/{person}")
}
