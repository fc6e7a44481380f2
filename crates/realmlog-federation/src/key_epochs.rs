//! The highest key epoch that this node knows for each organization.

use foldhash::HashMap;
use parking_lot::RwLock;
use realmlog_core::VerifiedStation;
use realmlog_protocol::{KeyEpoch, OrganizationId};

use crate::context::Context;

#[derive(Default)]
pub(crate) struct KeyEpochs(RwLock<HashMap<OrganizationId, KeyEpoch>>);

impl KeyEpochs {
    pub fn get_highest(&self, organization: &OrganizationId) -> KeyEpoch {
        self.0.read().get(organization).copied().unwrap_or_default()
    }

    /// Returns whether certificates of `station` can no longer extend or quarantine a log.
    pub fn is_retired(&self, station: &VerifiedStation) -> bool {
        station.key_epoch < self.get_highest(&station.organization)
    }
}

impl Context {
    /// Records a key epoch from a verified station certificate.
    pub fn observe_key_epoch(&self, organization: OrganizationId, key_epoch: KeyEpoch) {
        if key_epoch <= self.key_epochs.get_highest(&organization) {
            return;
        }
        let mut epochs = self.key_epochs.0.write();
        let highest = epochs.entry(organization).or_default();
        *highest = key_epoch.max(*highest);
        drop(epochs);
        if organization != self.organization {
            self.transport.observe_key_epoch(organization, key_epoch);
        }
    }

    pub fn observe_directory_key_epochs(&self) {
        for record in self.transport.directory().list_organizations() {
            self.observe_key_epoch(record.id, record.key_epoch);
        }
    }
}
