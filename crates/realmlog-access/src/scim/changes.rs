//! Creates and changes users, so that the station's grants agree with each answer.
//!
//! A provider repeats a request that got no answer, and then goes on. So any request can be
//! interrupted after any write, or continue after a later one has completed.

use std::pin::pin;
use std::time::Duration;

use axum::http::StatusCode;
use realmlog_client::PersonStatus;
use realmlog_protocol::{ExpectedVersion, PersonId, Timestamp};
use serde_json::Value;

use super::user::replace_user;
use crate::accounts::{Account, AccountKey, AccountState};
use crate::directory::{Directory, MAX_WRITE_ATTEMPTS, report_contention};
use crate::error::{AccessError, Result};
use crate::keys::generate_id;
use crate::server::Arrival;

/// A deactivation that has not stored its records in this time revokes without them.
const MAX_REVOCATION_DELAY: Duration = Duration::from_secs(3);
/// Requests that arrive within this time of each other have no order.
const ARRIVAL_TOLERANCE_MS: u64 = 20;
/// A `changed_at` that is further in the future is from a wrong clock.
const MAX_CLOCK_OFFSET_MS: u64 = 1_000;

/// One SCIM request that writes.
pub struct UserChange<'a> {
    directory: &'a Directory,
    arrival: Arrival,
    /// By the station's clock.
    arrived_at: Timestamp,
}

/// What a request has read before it writes.
struct Snapshot {
    /// Read before the account.
    status: PersonStatus,
    stored: Option<Account>,
    version: ExpectedVersion,
}

pub fn report_not_found() -> AccessError {
    AccessError::new(StatusCode::NOT_FOUND, "not_found", "there is no such resource")
}

fn report_overtaken_request() -> AccessError {
    AccessError::unavailable("another request has changed the user meanwhile; repeat this one")
}

impl<'a> UserChange<'a> {
    pub async fn new(directory: &'a Directory, arrival: Arrival) -> Result<Self> {
        let arrived_at = arrival.fetch_station_time(&directory.store).await?;
        Ok(Self { directory, arrival, arrived_at })
    }

    /// Returns whether a request that arrived after this one has written `account`.
    fn is_overtaken(&self, account: &Account) -> bool {
        let latest_time = self.arrived_at + self.arrival.count_elapsed_ms() + MAX_CLOCK_OFFSET_MS;
        (self.arrived_at + ARRIVAL_TOLERANCE_MS..latest_time).contains(&account.changed_at)
    }

    pub async fn create_user(&self, resource: &Value) -> Result<Account> {
        let directory = self.directory;
        let mut user = directory.build_account(String::new(), "");
        replace_user(&mut user, resource)?;
        // Some providers rename a user by deactivating them and creating another.
        if let Some(id) = &user.external_id
            && let Some((other, _)) =
                directory.store.find_account(AccountKey::ExternalId(id)).await?
            && other.state == AccountState::Inactive
            && other.external_id == user.external_id
            && !other.name.eq_ignore_ascii_case(&user.name)
        {
            let change = |account: &mut Account| {
                replace_user(account, resource)?;
                account.state = user.state;
                Ok(())
            };
            return self.update_user(&other.id, change).await;
        }
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let lost_grant = directory.find_recorded_grant(&user).await?;
            let lost_person = lost_grant.as_ref().map(|grant| grant.person);
            let (mut account, mut snapshot) = self.build_new_account(&user, lost_person).await?;
            replace_user(&mut account, resource)?;
            if directory.enroller.list_person_grants(Some(account.person)).await?.is_empty() {
                match &lost_grant {
                    Some(grant) => account.adopt_person(grant),
                    None => drop(directory.adopt_enrolled_person(&mut account).await?),
                }
                snapshot.status = directory.enroller.get_person_status(account.person).await?;
            }
            if !account.has_created_person {
                account.id = directory.secret.derive_linked_id(&account.id, account.person);
                let entry = directory.store.read_account(&account.id).await?;
                if entry.value.is_some() {
                    continue;
                }
                snapshot.version = entry.version;
            }
            if self.commit_account(&mut account, &snapshot).await? {
                return Ok(account);
            }
        }
        Err(report_contention())
    }

    /// The id derives from the `externalId`. So a user whose account a recovery has lost gets the same
    /// person again, whose keys a deactivation then reaches.
    async fn build_new_account(
        &self,
        user: &Account,
        lost_person: Option<PersonId>,
    ) -> Result<(Account, Snapshot)> {
        let (directory, mut index) = (self.directory, 0);
        let addresses = directory.enroller.list_address_statuses(&user.list_addresses()).await?;
        loop {
            let derive_id = |external_id| directory.secret.derive_base_id(external_id, index);
            let id = user.external_id.as_deref().map_or_else(generate_id, derive_id);
            let account = directory.build_account(id, &user.name);
            let status = directory.enroller.get_person_status(account.person).await?;
            let entry = directory.store.read_account(&account.id).await?;
            let mut stored = entry.value;
            for person in addresses.iter().filter_map(|address| address.person).chain(lost_person) {
                let linked_id = directory.secret.derive_linked_id(&account.id, person);
                stored = stored.or(directory.store.read_account(&linked_id).await?.value);
            }
            match stored {
                None if !status.is_revoked => {
                    return Ok((
                        account,
                        Snapshot { status, stored: None, version: entry.version },
                    ));
                }
                Some(it) if it.state == AccountState::Deleted && self.is_overtaken(&it) => {
                    return Err(report_overtaken_request());
                }
                _ => index += 1,
            }
        }
    }

    /// Returns once `change` is stored and the person's grants agree with it.
    pub async fn update_user(
        &self,
        id: &str,
        change: impl Fn(&mut Account) -> Result<()>,
    ) -> Result<Account> {
        let (directory, store) = (self.directory, &self.directory.store);
        let first_entry = store.read_account(id).await?;
        let Some(person) = first_entry.value.as_ref().map(|account| account.person) else {
            self.deactivate_lost_user(id, first_entry.version, change).await?;
            return Err(report_not_found());
        };
        let (mut first_count, mut own_version) = (None, first_entry.version);
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let status = directory.enroller.get_person_status(person).await?;
            let entry = store.read_account(id).await?;
            let stored = entry.value.filter(|it| !it.is_workload).ok_or_else(report_not_found)?;
            if stored.state == AccountState::Deleted {
                // A provider takes this answer for the success of a deletion that it has repeated.
                directory.revoke_inactive_person(id, person, false).await?;
                return Err(report_not_found());
            }
            let mut previous = stored.clone();
            directory.apply_deactivation(&mut previous, status).await?;
            let mut account = previous.clone();
            change(&mut account)?;
            let refusal = keep_bound_subject(&mut account, &previous)?;

            let is_reactivation = account.is_active() && !previous.is_active();
            let was_restored = *first_count.get_or_insert(status.revocation_count)
                != status.revocation_count
                && !status.is_revoked;
            let is_overtaken = was_restored
                || self.is_overtaken(&previous)
                || (is_reactivation && entry.version != own_version);
            // The repetition of a deactivation undoes nothing.
            if is_overtaken && (account.is_active() || previous.is_active()) {
                return Err(report_overtaken_request());
            }
            if is_reactivation {
                self.check_client()?;
                // Of concurrent reactivations only the last to write goes on, so none revokes another's result.
                if own_version == first_entry.version {
                    let version = store.replace_value(&entry.key, entry.version, &previous).await?;
                    own_version = version.unwrap_or(own_version);
                    continue;
                }
                // The new count fails each delayed revocation of the deactivation.
                if !directory.deactivate_person(person, status).await? {
                    return Err(report_overtaken_request());
                }
                let count = status.revocation_count + 1;
                let marker = directory.derive_reactivation_marker(person, count);
                directory.revoke_subject(marker).await?;
                account.state = AccountState::Restoring;
                account.lifted_revocation_count = Some(count);
            }
            let snapshot = Snapshot { status, stored: Some(stored), version: entry.version };
            if self.commit_account(&mut account, &snapshot).await? {
                return refusal.map_or(Ok(account), Err);
            }
        }
        Err(report_contention())
    }

    /// Revokes the user `id`, who has no account, if `change` is a deactivation.
    async fn deactivate_lost_user(
        &self,
        id: &str,
        version: ExpectedVersion,
        change: impl Fn(&mut Account) -> Result<()>,
    ) -> Result<()> {
        let directory = self.directory;
        let mut account = directory.build_account(id.to_owned(), id);
        let lost_grant = directory.find_lost_grant(id).await?;
        if let Some(grant) = &lost_grant {
            account.adopt_person(grant);
        }
        let status = directory.enroller.get_person_status(account.person).await?;
        let mut views = directory.enroller.list_person_grants(Some(account.person)).await?;
        let is_enrolled = lost_grant.is_some() || !views.is_empty();
        if views.windows(2).any(|pair| pair[0].name != pair[1].name) {
            // The address of an earlier grant may be another person's by now.
            views =
                Vec::from_iter(directory.enroller.find_last_person_grant(account.person).await?);
        }
        account.name = views.pop().and_then(|view| view.name).unwrap_or(account.name);
        if change(&mut account).is_err() || account.is_active() {
            return match lost_grant {
                Some(_) => directory.store_lost_id(id).await,
                None => Ok(()),
            };
        }
        if !is_enrolled {
            tracing::warn!(
                "the deactivated SCIM id {id:?} has no account and identifies no live person; if a recovery has lost the account, run `realmlog person offboard` for that user"
            );
            return directory.revoke_other_persons(&account, &account.list_addresses()).await;
        }
        account.state = AccountState::Deleted;
        let snapshot = Snapshot { status, stored: None, version };
        self.commit_account(&mut account, &snapshot)
            .await?
            .then_some(())
            .ok_or_else(report_contention)
    }

    /// The provider may have sent later requests since it stopped waiting.
    fn check_client(&self) -> Result<()> {
        match self.arrival.is_abandoned() {
            true => Err(AccessError::unavailable("the client no longer waits for the request")),
            false => Ok(()),
        }
    }

    /// Stores `account` and applies it. Returns false after a concurrent change.
    ///
    /// It also writes an unchanged account, because the new version fails every delayed write.
    async fn commit_account(&self, account: &mut Account, snapshot: &Snapshot) -> Result<bool> {
        if !self.is_overtaken(account) {
            account.changed_at = self.arrived_at;
        }
        let Snapshot { stored, version, .. } = snapshot;
        let is_deactivated = account.state == AccountState::Deleted
            && stored.as_ref().is_some_and(|stored| !stored.is_active());
        self.check_client()?;
        if !account.is_active() && !is_deactivated {
            return self.commit_deactivation(account, snapshot).await;
        }
        let is_saved =
            self.directory.store.save_account(account, stored.as_ref(), *version).await?;
        if is_saved && account.is_active() {
            let is_renamed = stored.as_ref().is_some_and(|stored| stored.name != account.name);
            self.apply_active_account(account, is_renamed).await?;
        }
        Ok(is_saved)
    }

    async fn commit_deactivation(&self, account: &Account, snapshot: &Snapshot) -> Result<bool> {
        let (directory, Snapshot { status, stored, version }) = (self.directory, snapshot);
        let (Account { id, name, person, .. }, stored) = (account, stored.as_ref());
        let addresses =
            Vec::from_iter(stored.into_iter().chain([account]).flat_map(Account::list_addresses));
        // With these records, any instance completes the deactivation.
        let mut write_records = pin!(async {
            directory.schedule_offboarding(account, &addresses).await?;
            directory.store.save_account(account, stored, *version).await
        });
        // A full station stores no record, and still commits revocations.
        let revoke_without_records = async {
            let mut current = stored.unwrap_or(account).clone();
            directory.apply_deactivation(&mut current, *status).await?;
            if (status.is_revoked && !current.is_active())
                || directory.deactivate_person(*person, *status).await?
            {
                directory.revoke_other_persons(account, &addresses).await?;
            }
            Ok::<_, AccessError>(())
        };
        let is_saved = match tokio::time::timeout(MAX_REVOCATION_DELAY, &mut write_records).await {
            Ok(Ok(is_saved)) => is_saved,
            // The creation of a duplicate must not revoke the user who has the name.
            Ok(Err(error)) if stored.is_none() && !error.status.is_server_error() => Err(error)?,
            Ok(Err(error)) => revoke_without_records.await.and(Err(error))?,
            Err(_) => {
                let (revocation, result) = tokio::join!(revoke_without_records, write_records);
                revocation.and(result)?
            }
        };
        // This server cannot restore another key's person, nor replace their key from `replace-key`.
        let is_fence = directory.is_enroller_of(account) || stored.is_none_or(Account::is_active);
        if is_saved && directory.revoke_inactive_person(id, *person, is_fence).await?.is_some() {
            directory.complete_address_revocations(account, &addresses).await?;
            tracing::info!("{name:?} is deactivated, and person {person} is revoked");
        }
        Ok(is_saved)
    }

    /// Restores and names the person of the stored `account`.
    async fn apply_active_account(&self, account: &Account, is_renamed: bool) -> Result<()> {
        let (directory, Account { id, name, person, .. }) = (self.directory, account);
        if account.state == AccountState::Restoring {
            let mut current = directory.load_active_account(id).await?;
            let status = directory.enroller.get_person_status(*person).await?;
            directory.apply_deactivation(&mut current, status).await?;
            current.is_active().then_some(()).ok_or_else(report_overtaken_request)?;
        }
        if !directory.is_enroller_of(account) {
            if !directory.rename_hosting_grants(account).await? && is_renamed {
                tracing::warn!(
                    "to give person {person} the name {name:?}, run `realmlog access-server link {name}`"
                );
            }
            return Ok(());
        }
        let views = directory.enroller.list_person_grants(Some(*person)).await?;
        if is_renamed || !views.iter().any(|view| view.name.as_ref() == Some(name)) {
            match directory.grant_hosting_key(account).await {
                Err(error) if error.status.is_server_error() => return Err(error),
                // An administrator has offboarded the person, which a change of name does not undo.
                _ => {}
            }
        }
        Ok(())
    }
}

/// Refuses another `externalId` for a user who has signed in with theirs, since it could never sign
/// in. A deactivation takes effect without it, and the caller then returns the refusal.
fn keep_bound_subject(account: &mut Account, previous: &Account) -> Result<Option<AccessError>> {
    let subject = previous.subject.as_ref().map(|(_, subject)| subject);
    if subject.is_none()
        || subject != previous.external_id.as_ref()
        || account.external_id.as_ref().is_none_or(|id| Some(id) == subject)
    {
        return Ok(None);
    }
    let message =
        "this user has signed in, so externalId cannot change; delete the user and create another";
    let refusal = AccessError::invalid("mutability", message);
    account.external_id = previous.external_id.clone();
    if account.is_active() { Err(refusal) } else { Ok(Some(refusal)) }
}
