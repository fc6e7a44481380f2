//! Revokes the persons and enrolment codes of a deactivated user.
//!
//! The station's grants and revocations decide, because a recovery or a full disk can leave the
//! accounts behind them.

use std::collections::BTreeSet;

use realmlog_client::{GrantQuery, PersonStatus};
use realmlog_protocol::{ControlAction, ErrorCode, Grant, GrantKind, Hash, PersonId};
use realmlog_tools::offboarding::is_temporary_grant;

use crate::accounts::{ACCOUNT_PREFIX, Account, AccountKey, AccountState};
use crate::directory::{Directory, MAX_WRITE_ATTEMPTS, report_contention};
use crate::error::Result;

impl Directory {
    /// Returns an id of no person, whose revocation records a fact. Unlike a record, it commits on a
    /// full station, and returns from partners and the archive in a recovery.
    pub fn derive_marker(&self, purpose: &str, input: &str) -> PersonId {
        PersonId(Hash(self.secret.derive_bytes(purpose, input)))
    }

    /// It says that this server, and no administrator, has raised the count to `revocation_count`.
    fn derive_deactivation_marker(&self, person: PersonId, revocation_count: u32) -> PersonId {
        self.derive_marker("deactivation marker", &format!("{person}/{revocation_count}"))
    }

    /// It says that a reactivation has raised the count to `revocation_count`, to lift that revocation.
    pub fn derive_reactivation_marker(&self, person: PersonId, revocation_count: u32) -> PersonId {
        self.derive_marker("reactivation marker", &format!("{person}/{revocation_count}"))
    }

    pub async fn is_subject_revoked(&self, subject: PersonId) -> Result<bool> {
        Ok(self.enroller.get_person_status(subject).await?.is_revoked)
    }

    /// Revokes a person, code or marker, unless that is in force.
    pub async fn revoke_subject(&self, subject: PersonId) -> Result<()> {
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let status = self.enroller.get_person_status(subject).await?;
            if status.is_revoked || self.commit_revocation(subject, status).await? {
                return Ok(());
            }
        }
        Err(report_contention())
    }

    /// Returns false if `person` has been revoked and restored since `status`.
    async fn commit_revocation(&self, person: PersonId, status: PersonStatus) -> Result<bool> {
        let action =
            ControlAction::RevokePerson { person, revocation_count: status.revocation_count };
        match self.enroller.commit_control_action(action).await {
            Err(error) if error.code() == ErrorCode::VersionConflict => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Like [`Self::commit_revocation`], and marks the revocation as one that SCIM can lift.
    pub async fn deactivate_person(&self, person: PersonId, status: PersonStatus) -> Result<bool> {
        let marker = self.derive_deactivation_marker(person, status.revocation_count + 1);
        // An interruption must neither unmark a revoked person, nor mark the future offboarding of a live one.
        if status.is_revoked {
            self.revoke_subject(marker).await?;
        }
        let is_committed = self.commit_revocation(person, status).await?;
        if is_committed && !status.is_revoked {
            self.revoke_subject(marker).await?;
        }
        Ok(is_committed)
    }

    /// Makes `account` inactive if the station has a deactivation that its record lacks.
    pub async fn apply_deactivation(
        &self,
        account: &mut Account,
        status: PersonStatus,
    ) -> Result<()> {
        let marker = self.derive_deactivation_marker(account.person, status.revocation_count);
        if account.is_active()
            && status.is_revoked
            && !account.may_lift_revocation(status.revocation_count)
            && self.is_subject_revoked(marker).await?
        {
            account.state = AccountState::Inactive;
        }
        Ok(())
    }

    /// Stores the records of each deactivation of which a recovery has kept only the revocation.
    pub async fn repeat_lost_deactivations(&self) -> Result<()> {
        // A reactivation after this read changes the account's version, which fails the write below.
        let entries = self.store.list_entries::<Account>(ACCOUNT_PREFIX).await?;
        let views = self.enroller.list_person_grants(None).await?.into_iter();
        let grants = views.map(|view| view.grant).filter(|grant| !is_temporary_grant(grant));
        let live_persons = BTreeSet::from_iter(grants.map(|grant| grant.person));
        let mut is_complete = true;
        for entry in entries {
            let is_suspect = |it: &Account| it.is_active() && !live_persons.contains(&it.person);
            let Some(stored) = entry.value.filter(is_suspect) else { continue };
            let mut account = stored.clone();
            let status = self.enroller.get_person_status(account.person).await?;
            self.apply_deactivation(&mut account, status).await?;
            // A lost reactivation also leaves a revocation, but the user's memberships must stay.
            let marker = self.derive_reactivation_marker(account.person, status.revocation_count);
            if !account.is_active() && !self.is_subject_revoked(marker).await? {
                // Its addresses may belong to a later user by now.
                self.schedule_offboarding(&account, &[]).await?;
                is_complete &=
                    self.store.save_account(&account, Some(&stored), entry.version).await?;
            }
        }
        is_complete.then_some(()).ok_or_else(report_contention)
    }

    /// Revokes `person` unless their account is active, and returns that inactive account.
    ///
    /// `is_fence` also repeats a revocation that is in force, which fails a restoration in progress.
    pub async fn revoke_inactive_person(
        &self,
        account_id: &str,
        person: PersonId,
        is_fence: bool,
    ) -> Result<Option<Account>> {
        for _ in 0..MAX_WRITE_ATTEMPTS {
            // A reactivation after the read of the account raises this count, which fails the revocation.
            let status = self.enroller.get_person_status(person).await?;
            let account = self.store.read_account(account_id).await?.value;
            let account = account.filter(|account| !account.is_active());
            if account.is_none()
                || (status.is_revoked && !is_fence)
                || self.deactivate_person(person, status).await?
            {
                return Ok(account);
            }
        }
        Err(report_contention())
    }

    /// Revokes the enrolment codes of `addresses`, and the user's persons other than that of `account`:
    /// those whom an administrator has enrolled, and those whose account a recovery has lost.
    pub async fn revoke_other_persons(
        &self,
        account: &Account,
        addresses: &[String],
    ) -> Result<()> {
        let names = BTreeSet::from_iter(addresses.iter().cloned());
        // The codes come first, so that the approvals which are read afterwards are the last ones.
        for code in self.roster_cache.list_subjects(&self.enroller, &names).await?.codes {
            self.revoke_subject(code).await?;
        }
        let mut persons = self.roster_cache.list_subjects(&self.enroller, &names).await?.persons;
        for name in names.union(&[account.name.to_ascii_lowercase()].into()) {
            let is_candidate = |grant: &Grant| {
                !is_temporary_grant(grant)
                    && (names.contains(name) || !self.is_foreign_grant(grant))
            };
            let (kind, name) = (Some(GrantKind::Person), Some(name.clone()));
            let query = GrantQuery { kind, name: name.clone(), ..GrantQuery::default() };
            let views = self.enroller.list_grants(query).await?.into_iter();
            let grants = views.map(|view| view.grant).filter(is_candidate);
            persons.extend(grants.map(|grant| grant.person).zip(std::iter::repeat(name).flatten()));
        }
        let service_person = self.store.client.credential().grant().person;
        for (person, name) in persons {
            if [account.person, service_person].contains(&person) {
                continue;
            }
            let owner = self.store.find_account(AccountKey::Person(person)).await?;
            if owner.is_some_and(|(owner, _)| !owner.shares_address(&name))
                || self.is_subject_revoked(person).await?
            {
                continue;
            }
            self.revoke_subject(person).await?;
            tracing::warn!(
                "person {person} with the name {name:?} is revoked; to end their memberships, run `realmlog person offboard {person} --root-key FILE`"
            );
        }
        Ok(())
    }
}

impl Account {
    /// Returns whether the account has its person only through `address`, which is not its own name.
    fn shares_address(&self, address: &String) -> bool {
        !self.has_created_person
            && !self.name.eq_ignore_ascii_case(address)
            && self.list_addresses().contains(address)
    }
}
