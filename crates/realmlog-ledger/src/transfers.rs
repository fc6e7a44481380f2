//! The transfers in a node's logs.

use std::ops::RangeBounds;

use realmlog_protocol::{Hash, OrganizationId, RealmId};

use crate::error::Result;
use crate::ledger::Ledger;
use crate::ledgers::Ledgers;
use crate::realm::Realm;

/// The realm metadata of a governed ledger's copy for a transfer that has not committed.
pub const INCOMING_COPY_METADATA: &str = "incoming_copy";

impl Ledger {
    /// Returns whether this ledger holds `realm` for a transfer that has not committed. Such a copy can
    /// end in any earlier tenure, and the mirror still follows the realm.
    pub fn has_incoming_copy(&self, realm: &RealmId) -> bool {
        self.get_realm_metadata(realm, INCOMING_COPY_METADATA).is_some()
    }

    /// Returns whether this ledger holds `realm` and `station` orders its next commit.
    pub fn is_governed_by(&self, realm: &RealmId, station: &OrganizationId) -> bool {
        self.get_head(realm).is_some_and(|head| head.station == *station)
            && !self.has_incoming_copy(realm)
    }

    /// Lists, in id order, the realms for which [`Self::has_incoming_copy`] holds.
    pub fn list_incoming_copies(&self) -> Vec<RealmId> {
        let values = self.list_realm_metadata(INCOMING_COPY_METADATA);
        values.into_iter().map(|(realm, _)| realm).collect()
    }
}

/// The commit that ends a tenure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferCommit {
    /// The realm's id.
    pub realm: RealmId,
    /// The commit's number.
    pub number: u64,
    /// The commit's hash.
    pub hash: Hash,
    /// The station that certified the commit.
    pub former_station: OrganizationId,
}

impl Ledgers {
    /// Lists the transfers among the commits `numbers` in the longer log of `realm`, oldest first.
    /// It loads no state.
    pub fn list_transfers(
        &self,
        realm: &RealmId,
        numbers: impl RangeBounds<u64>,
    ) -> Result<Vec<TransferCommit>> {
        let Some(ledger) = self.select_ledger(realm) else { return Ok(Vec::new()) };
        let list_ends = |realm: &Realm| {
            let ends = realm.summary.tenures.windows(2).map(|pair| (pair[1].0 - 1, pair[0].1));
            Vec::from_iter(ends.filter(|(number, _)| numbers.contains(number)))
        };
        let ends = ledger.shared.lock_content().inspect_realm(realm, list_ends);
        let mut transfers = Vec::new();
        for (number, former_station) in ends.unwrap_or_default() {
            if let Some(header) = ledger.read_commit_header(realm, number)? {
                let hash = header.compute_hash();
                transfers.push(TransferCommit { realm: *realm, number, hash, former_station });
            }
        }
        Ok(transfers)
    }
}
