//! Finds the person of an account that a recovery has lost or `replace-key` has discarded.
//!
//! Only the id that the provider has kept identifies them. A provider that gets 404 for it creates
//! the user again, so the id is stored first.

use std::collections::BTreeSet;

use realmlog_protocol::{ExpectedVersion, Grant};

use crate::accounts::{Account, AccountKey};
use crate::directory::Directory;
use crate::error::Result;
use crate::keys::{BASE_ID_LENGTH, Secret};

const LOST_ID_PREFIX: &str = "lost-id/";
/// A lost id is found if fewer accounts have had its `externalId` before it.
const MAX_BASE_ID_INDEX: u32 = 256;

impl Directory {
    fn list_secrets(&self) -> impl Iterator<Item = &Secret> {
        self.former_secrets.iter().chain([&self.secret])
    }

    /// Returns a grant, which may have expired, of the person whom `id` identifies. Omits a person
    /// who is revoked, has an account, or was enrolled by the present key.
    pub(super) async fn find_lost_grant(&self, id: &str) -> Result<Option<Grant>> {
        let view = match self.list_secrets().find_map(|secret| secret.verify_linked_id(id)) {
            Some(person) => {
                let mut views = self.enroller.list_person_grants(Some(person)).await?.into_iter();
                match views.find(|view| self.is_foreign_grant(&view.grant)) {
                    None => self.enroller.find_last_person_grant(person).await?,
                    view => view,
                }
            }
            None if self.former_secrets.is_empty() || id.len() != BASE_ID_LENGTH => None,
            None => {
                let secrets = self.former_secrets.iter();
                let nonces = Vec::from_iter(secrets.map(|it| it.derive_identity_nonce(id)));
                let mut views = self.enroller.list_person_grants(None).await?.into_iter();
                views.find(|it| {
                    nonces.contains(&it.grant.identity_nonce) && self.is_foreign_grant(&it.grant)
                })
            }
        };
        // A thief of a former key must not be able to name the service person.
        let grant = view.map(|view| view.grant).filter(|grant| self.is_foreign_grant(grant));
        let Some(grant) = grant else { return Ok(None) };
        let is_omitted = self.is_subject_revoked(grant.person).await?
            || self.store.find_account(AccountKey::Person(grant.person)).await?.is_some();
        Ok((!is_omitted).then_some(grant))
    }

    /// Reads the account `id` for the provider, and stores `id` if that account is lost.
    pub(super) async fn read_requested_account(&self, id: &str) -> Result<Option<Account>> {
        let account = self.store.read_account(id).await?.value;
        if account.is_none() && self.find_lost_grant(id).await?.is_some() {
            self.store_lost_id(id).await?;
        }
        Ok(account)
    }

    pub(super) async fn store_lost_id(&self, id: &str) -> Result<()> {
        let key = format!("{LOST_ID_PREFIX}{id}");
        Ok(self.store.write_value(&key, ExpectedVersion::Absent, &id).await.map(drop)?)
    }

    /// Like [`Self::find_lost_grant`], for the stored ids that derive from the `externalId` of `user`.
    pub(super) async fn find_recorded_grant(&self, user: &Account) -> Result<Option<Grant>> {
        let Some(external_id) = &user.external_id else { return Ok(None) };
        let entries = self.store.list_entries::<String>(LOST_ID_PREFIX).await?;
        if entries.is_empty() {
            return Ok(None);
        }
        let base_ids = BTreeSet::from_iter(self.list_secrets().flat_map(|secret| {
            (0..MAX_BASE_ID_INDEX).map(|index| secret.derive_base_id(external_id, index))
        }));
        for id in entries.iter().filter_map(|entry| entry.value.as_ref()) {
            if id.get(..BASE_ID_LENGTH).is_some_and(|base_id| base_ids.contains(base_id))
                && let Some(grant) = self.find_lost_grant(id).await?
            {
                return Ok(Some(grant));
            }
        }
        Ok(None)
    }
}
