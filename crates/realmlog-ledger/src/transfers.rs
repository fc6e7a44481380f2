//! The transfers in a node's logs.

use realmlog_protocol::{Hash, OrganizationId, RealmId};

use crate::error::Result;
use crate::ledgers::Ledgers;
use crate::realm::Realm;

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
    /// Lists the transfers in the longer log of `realm`, oldest first. It loads no state.
    pub fn list_transfers(&self, realm: &RealmId) -> Result<Vec<TransferCommit>> {
        let Some(ledger) = self.select_ledger(realm) else { return Ok(Vec::new()) };
        let copy_tenures = |realm: &Realm| realm.summary.tenures.clone();
        let tenures = ledger.shared.lock_content().inspect_realm(realm, copy_tenures);
        let mut transfers = Vec::new();
        for pair in tenures.unwrap_or_default().windows(2) {
            let (number, former_station) = (pair[1].0 - 1, pair[0].1);
            if let Some(header) = ledger.read_commit_header(realm, number)? {
                let hash = header.compute_hash();
                transfers.push(TransferCommit { realm: *realm, number, hash, former_station });
            }
        }
        Ok(transfers)
    }
}
