//! Queries that a realm's summary answers, so that background work loads no state for them.

use realmlog_core::{RealmState, find_tenure_station};
use realmlog_protocol::{Generation, OrganizationId, RealmId};

use crate::ledger::Ledger;
use crate::realm::{RealmSummary, RealmUsage};

/// The organizations that receive the next commit of a realm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RealmOrganizations {
    /// The organization that certifies the next commit.
    pub station: OrganizationId,
    /// The first commit that `station` certifies.
    pub tenure_start: u64,
    /// The station and each organization with a member, sorted.
    pub organizations: Vec<OrganizationId>,
}

impl Ledger {
    fn read_summary<R>(&self, realm: &RealmId, read: impl FnOnce(&RealmSummary) -> R) -> Option<R> {
        self.shared.lock_content().inspect_realm(realm, |realm| {
            let (summary, state) = (&realm.summary, realm.get_loaded_state());
            debug_assert!(state.is_none_or(|state| state.list_tenures() == summary.tenures));
            read(summary)
        })
    }

    /// Returns the generation of the last succession in the log of `realm`.
    pub fn get_generation(&self, realm: &RealmId) -> Option<Generation> {
        self.read_summary(realm, |summary| summary.generation).filter(|it| !it.is_original())
    }

    /// Returns the log bytes of `realm`.
    pub fn get_realm_usage(&self, realm: &RealmId) -> Option<RealmUsage> {
        self.read_summary(realm, |summary| summary.usage)
    }

    /// Returns the first commit number and the station of each tenure of `realm`, oldest first.
    pub fn list_tenures(&self, realm: &RealmId) -> Option<Vec<(u64, OrganizationId)>> {
        self.read_summary(realm, |summary| summary.tenures.clone())
    }

    /// Returns the station whose certificates count for commit `number`, as far as this log shows.
    pub fn find_station_at(&self, realm: &RealmId, number: u64) -> Option<OrganizationId> {
        self.read_summary(realm, |summary| find_tenure_station(&summary.tenures, number))?
    }

    /// Returns the present receivers of `realm`.
    pub fn get_organizations(&self, realm: &RealmId) -> Option<RealmOrganizations> {
        self.read_summary(realm, |summary| {
            let &(tenure_start, station) = summary.tenures.last()?;
            let current = summary.organizations.iter().filter(|(_, removal)| removal.is_none());
            let organizations = current.map(|(organization, _)| *organization).collect();
            Some(RealmOrganizations { station, tenure_start, organizations })
        })?
    }

    /// Lists the organizations that no longer receive `realm`, each with its last visible commit number.
    pub fn list_former_organizations(&self, realm: &RealmId) -> Vec<(OrganizationId, u64)> {
        let organizations = self.read_summary(realm, |summary| {
            let organizations = summary.organizations.iter();
            organizations.filter_map(|(id, removal)| Some((*id, (*removal)?))).collect()
        });
        organizations.unwrap_or_default()
    }

    /// Returns whether the log of `realm` holds a `realm.close`. It reads the state only if 0.3.0
    /// or an earlier release has saved the summary.
    pub fn is_closed(&self, realm: &RealmId) -> Option<bool> {
        let is_closed = self.read_summary(realm, |summary| summary.is_closed)?;
        is_closed.or_else(|| self.read_membership(realm, RealmState::is_closed))
    }
}
