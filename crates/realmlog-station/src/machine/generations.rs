//! Starts a new generation in each realm whose lost commits no peer could return.

use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{Generation, RealmId, decode, encode};

use super::Machine;

/// The realm metadata of the governed ledger. It outlives a transfer, as clients' tokens do.
const METADATA_NAME: &str = "generation";

/// Returns the generation of `realm` that the `governed` ledger holds.
pub(crate) fn read_generation(governed: &Ledger, realm: &RealmId) -> Generation {
    let value = governed.get_realm_metadata(realm, METADATA_NAME);
    value.and_then(|value| decode(&value).ok()).unwrap_or_default()
}

impl Machine {
    /// Does nothing once the recovering station signs again, and is idempotent until then.
    pub(super) fn begin_generations(&self, batch: &mut LedgerBatch<'_>) -> Result<(), LedgerError> {
        let state = self.shared.state.read();
        if state.recovery.as_ref().is_none_or(|recovery| recovery.is_authority_restored) {
            return Ok(());
        }
        // Each recovery has a new station key.
        let seed = state.control.get_checkpoint().station_certificate.0;
        drop(state);
        for realm in self.ledger.list_unshared_realms(&self.organization) {
            let commit_count = self.ledger.get_head(&realm).map_or(0, |head| head.number + 1);
            let generation =
                read_generation(&self.ledger, &realm).create_successor(commit_count, seed);
            batch.set_realm_metadata(&realm, METADATA_NAME, Some(encode(&generation).into()))?;
        }
        Ok(())
    }
}
