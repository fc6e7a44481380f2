//! The highest key epoch that this node knows for each organization.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;
use realmlog_core::VerifiedStation;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{KeyEpoch, OrganizationId};
use realmlog_transport::Link;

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

    /// Fetches a current certificate for every head whose stored one is retired, once per station and
    /// epoch. A head that the new epoch does not certify shows that this node has diverged.
    pub fn refresh_retired_certificates(
        self: &Arc<Self>,
        refreshed_epochs: &mut HashMap<OrganizationId, KeyEpoch>,
    ) {
        let epochs = self.key_epochs.0.read().clone();
        for (station, key_epoch) in epochs {
            let link = Link::Organization(station);
            if self.transport.get_session(link).is_none()
                || refreshed_epochs.insert(station, key_epoch) == Some(key_epoch)
            {
                continue;
            }
            let context = self.clone();
            self.spawn_task(async move {
for head in context.list_mirrored_heads(&station) {
if !context.has_current_certificate(&head) && let Err(error) = context.compare_commit(head.realm, link, head.number).await {
tracing::debug!(realm = %head.realm, %error, "cannot refresh a certificate");
}
}
});
        }
    }

    fn has_current_certificate(&self, head: &RealmHead) -> bool {
        let certificate = self.ledgers.mirror.read_certificate(&head.realm, head.number);
        let Ok(Some(certificate)) = certificate else { return false };
        let id = certificate.station_certificate;
        self.load_local_evidence(&id).is_ok()
            && self
                .evidence_cache
                .get_station(&id)
                .is_ok_and(|station| !self.key_epochs.is_retired(&station))
    }

    pub fn observe_directory_key_epochs(&self) {
        for record in self.transport.directory().list_records() {
            self.observe_key_epoch(record.id, record.key_epoch);
        }
    }
}
