//! Accounts, and the unique indexes by which they are found.
//!
//! An index record names an account, and counts only while that account has its key. So a write
//! that ends between two records leaves nothing to repair.

use std::sync::Arc;

use axum::http::StatusCode;
use realmlog_protocol::{ExpectedVersion, Hash, PersonId, PublicKey, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::error::{AccessError, Result};
use crate::keys::hash_text;
use crate::store::{Entry, Store};

pub const ACCOUNT_PREFIX: &str = "account/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountState {
    Active,
    /// Active, but the person's revocation may not have been lifted yet.
    Restoring,
    Inactive,
    Deleted,
}

/// A person of the organization, as the identity provider or a workload rule knows them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub id: String,
    pub name: String,
    pub state: AccountState,
    /// While `state` is `Restoring`, the person's revocation count at the reactivation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lifted_revocation_count: Option<u32>,
    /// When the SCIM request arrived that has last written the account, by the station's clock.
    #[serde(default)]
    pub changed_at: Timestamp,
    pub is_workload: bool,
    /// Whether an access server has created `person`, whose hosting key is then unrestricted.
    #[serde(default)]
    pub has_created_person: bool,
    /// The issuer and the subject that have signed in.
    pub subject: Option<(String, String)>,
    pub external_id: Option<String>,
    /// The other SCIM attributes.
    pub profile: Map<String, Value>,
    pub person: PersonId,
    /// With `identity_nonce`, the preimage of `person`.
    pub enrolling_key: Option<PublicKey>,
    #[serde(with = "hex")]
    pub identity_nonce: [u8; 16],
}

/// A value that at most one account has.
#[derive(Clone, Copy)]
pub enum AccountKey<'a> {
    Name(&'a str),
    Subject(&'a (String, String)),
    /// An `externalId` or a subject, so that a deactivation reaches the account in which it signs in.
    ExternalId(&'a str),
    Person(PersonId),
}

impl AccountKey<'_> {
    fn build_record_key(self) -> String {
        match self {
            Self::Name(name) => format!("name/{}", hash_text(&name.to_ascii_lowercase())),
            Self::Subject(subject) => {
                format!("subject/{}", hash_text(&serde_json::json!(subject).to_string()))
            }
            Self::ExternalId(id) => format!("external-id/{}", hash_text(id)),
            Self::Person(person) => format!("person/{person}"),
        }
    }
}

impl Account {
    /// For tests and the fuzz target.
    pub fn build_example() -> Self {
        Self {
            id: String::new(),
            name: "a@example.org".to_owned(),
            state: AccountState::Active,
            lifted_revocation_count: None,
            changed_at: 0,
            is_workload: false,
            has_created_person: true,
            subject: None,
            external_id: None,
            profile: Map::new(),
            person: PersonId::ZERO,
            enrolling_key: None,
            identity_nonce: [0; 16],
        }
    }

    pub fn is_active(&self) -> bool {
        matches!(self.state, AccountState::Active | AccountState::Restoring)
    }

    /// Returns whether a reactivation in progress lifts the revocation that made the count `revocation_count`.
    pub fn may_lift_revocation(&self, revocation_count: u32) -> bool {
        self.state == AccountState::Restoring
            && self.lifted_revocation_count.is_none_or(|count| count == revocation_count)
    }

    pub fn is_scim_user(&self) -> bool {
        !self.is_workload && self.state != AccountState::Deleted
    }

    /// Returns the email addresses under which an administrator may have enrolled this user:
    /// the name, and the primary or only entry of `emails`.
    pub fn list_addresses(&self) -> Vec<String> {
        let emails = self.profile.get("emails").and_then(Value::as_array);
        let emails = emails.map_or(&[][..], Vec::as_slice);
        let primaries = emails.iter().filter(|email| email["primary"] == true || emails.len() == 1);
        let names = primaries.filter_map(|email| email["value"].as_str());
        let addresses = [&*self.name].into_iter().chain(names).filter(|name| name.contains('@'));
        let mut addresses = Vec::from_iter(addresses.map(str::to_ascii_lowercase));
        addresses.dedup();
        addresses
    }

    pub fn list_index_keys(&self) -> Vec<String> {
        let subject_value = self.subject.as_ref().map(|(_, value)| value);
        let other_id = subject_value.filter(|value| Some(*value) != self.external_id.as_ref());
        let keys = [
            other_id.map(|id| AccountKey::ExternalId(id)),
            Some(AccountKey::Name(&self.name)),
            self.subject.as_ref().map(AccountKey::Subject),
            self.external_id.as_deref().map(AccountKey::ExternalId),
            Some(AccountKey::Person(self.person)),
        ];
        let keys = keys.into_iter().flatten().filter(|_| self.state != AccountState::Deleted);
        keys.map(AccountKey::build_record_key).collect()
    }
}

/// All SCIM users, and the hash of the state realm's commit at which they were listed.
pub type UserListing = tokio::sync::Mutex<Option<(Hash, Arc<Vec<Account>>)>>;

impl Store {
    pub async fn read_account(&self, id: &str) -> Result<Entry<Account>> {
        Ok(self.read_entry(format!("{ACCOUNT_PREFIX}{id}")).await?)
    }

    /// Returns the account that has `key`, and its version.
    pub async fn find_account(
        &self,
        key: AccountKey<'_>,
    ) -> Result<Option<(Account, ExpectedVersion)>> {
        let index = self.read_entry::<String>(key.build_record_key()).await?;
        let Some(id) = &index.value else { return Ok(None) };
        let Entry { value, version, .. } = self.read_account(id).await?;
        let account = value.filter(|account| account.list_index_keys().contains(&index.key));
        Ok(account.map(|account| (account, version)))
    }

    /// Replaces `previous`, which was read at `version`. Returns false after a concurrent change.
    pub async fn save_account(
        &self,
        account: &Account,
        previous: Option<&Account>,
        version: ExpectedVersion,
    ) -> Result<bool> {
        let previous_keys = previous.map(Account::list_index_keys).unwrap_or_default();
        let new_keys = account.list_index_keys().into_iter();
        let new_keys = new_keys.filter(|key| !previous_keys.contains(key));
        let claims = Vec::from_iter(new_keys.map(|key| self.claim_index(key, &account.id)));
        let key = format!("{ACCOUNT_PREFIX}{}", account.id);
        Ok(!futures::future::try_join_all(claims).await?.contains(&false)
            && self.write_value(&key, version, account).await?)
    }

    /// Points the index record `key` to account `id`. Returns false after a concurrent change.
    async fn claim_index(&self, key: String, id: &str) -> Result<bool> {
        if self.write_value(&key, ExpectedVersion::Absent, &id).await? {
            return Ok(true);
        }
        let index = self.read_entry::<String>(key).await?;
        if let Some(other_id) = index.value.filter(|other_id| other_id != id) {
            let other = self.read_account(&other_id).await?;
            if other.value.as_ref().is_some_and(|it| it.list_index_keys().contains(&index.key)) {
                let attribute = index.key.split('/').next().unwrap_or_default();
                let message = format!("account {other_id} already has this {attribute}");
                return Err(AccessError::new(StatusCode::CONFLICT, "uniqueness", message));
            }
            // The new version fails a write of that account that has claimed the key and is still running.
            if !self.write_value(&other.key, other.version, &other.value).await? {
                return Ok(false);
            }
        }
        Ok(self.write_value(&index.key, index.version, &id).await?)
    }

    /// Returns all SCIM users in order of id. The pages of one listing share a `cache`.
    pub async fn list_users(&self, cache: &UserListing) -> Result<Arc<Vec<Account>>> {
        let commit_hash = self.client.get_station_head(self.realm).await?.commit_hash;
        let mut cache = cache.lock().await;
        if let Some((_, users)) = cache.as_ref().filter(|(hash, _)| *hash == commit_hash) {
            return Ok(users.clone());
        }
        let entries = self.list_entries::<Account>(ACCOUNT_PREFIX).await?.into_iter();
        let users = entries.filter_map(|entry| entry.value).filter(Account::is_scim_user);
        Ok(cache.insert((commit_hash, Arc::new(users.collect()))).1.clone())
    }
}
