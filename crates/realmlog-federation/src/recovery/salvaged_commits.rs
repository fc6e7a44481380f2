//! Returns to a recovering station the commits that only a damaged mirror's files hold. No state
//! of their realm is known, so no other organization is entitled to them.

use realmlog_ledger::{HistoryRequest, SalvagedPage, SalvagedRealm};
use realmlog_protocol::{CertifiedRun, OrganizationId, RealmId};

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{MAX_PAGE_BYTES, PageRequest, RunWithBodies};

impl Context {
    /// Raises `heads`, the last commits of `station` that this node can serve, to those that only a
    /// damaged mirror's files hold. Returns `None` if such commits may belong to any station.
    pub fn include_salvaged_heads(
        &self,
        station: &OrganizationId,
        mut heads: Vec<(RealmId, u64)>,
    ) -> Option<Vec<(RealmId, u64)>> {
        for (_, salvaged) in self.ledgers.mirror.list_salvaged_realms() {
            let realm = salvaged.realm?;
            let head = self.ledgers.get_head(&realm);
            let certifier = self.find_last_certifier(&salvaged).map(|(_, certifier)| certifier);
            let stations = [salvaged.station, head.map(|head| head.station), certifier];
            stations.iter().flatten().next()?;
            if stations.contains(&Some(*station))
                && head.is_none_or(|head| head.number + 1 < salvaged.commit_count)
            {
                heads.retain(|(other, _)| *other != realm);
                heads.push((realm, salvaged.commit_count - 1));
            }
        }
        Some(heads)
    }

    /// Returns the last commit of `realm` in a damaged mirror's files at which `caller` is the station.
    pub fn find_last_salvaged_commit(
        &self,
        realm: &RealmId,
        caller: &OrganizationId,
    ) -> Option<u64> {
        let salvaged = self.ledgers.mirror.get_salvaged_realm(realm)?;
        if salvaged.station == Some(*caller) {
            return salvaged.commit_count.checked_sub(1);
        }
        let (number, certifier) = self.find_last_certifier(&salvaged)?;
        (certifier == *caller).then_some(number)
    }

    /// Returns whether `caller` gets commit `number` from a damaged mirror's files, if from this node.
    pub fn is_salvaged_commit(
        &self,
        realm: &RealmId,
        number: u64,
        caller: &OrganizationId,
    ) -> bool {
        self.find_last_salvaged_commit(realm, caller) >= Some(number)
            && self.ledgers.get_head(realm).is_none_or(|head| head.number < number)
    }

    /// [`Self::is_salvaged_commit`] holds for the first commit of `request`.
    pub fn read_salvaged_page(&self, request: PageRequest) -> Result<RunWithBodies> {
        if request.is_authority_probe() || request.is_for_dropped_commits() {
            return Err(FederationError::NotFound);
        }
        let PageRequest { realm, first_number, last_number, max_bytes } = request;
        let max_bytes = max_bytes.min(MAX_PAGE_BYTES) as usize;
        let request = HistoryRequest { first_number, last_number, max_bytes, include_bodies: true };
        let page = match self.ledgers.mirror.read_salvaged_page(&realm, &request)? {
            SalvagedPage::Intact(page) => page,
            SalvagedPage::Dropped => return Err(FederationError::Dropped),
            SalvagedPage::Damaged => return Err(FederationError::Unavailable),
        };
        let certificate = page.certificate.ok_or(FederationError::Unavailable)?;
        let certified = CertifiedRun { run: page.run, certificate };
        Ok(RunWithBodies { certified, bodies: page.bodies })
    }

    /// Returns the number of the last certified commit of `salvaged`, and the certifying organization.
    fn find_last_certifier(&self, salvaged: &SalvagedRealm) -> Option<(u64, OrganizationId)> {
        let (header, certificate) = salvaged.certified_header.as_ref()?;
        Some((header.number, self.load_station(&certificate.station_certificate)?.organization))
    }
}
