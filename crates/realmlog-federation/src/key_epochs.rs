//! The station keys that this node knows to be retired.
//!
//! As in rule V4, a higher key epoch supersedes only certificates of its own root and of that root's
//! predecessors. The holder of a retired root key can sign its rotation again and rotate on to any
//! generation, which must not retire the genuine keys. The order of observations has no effect.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;
use realmlog_core::VerifiedStation;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{EvidenceId, KeyEpoch, OrganizationId};
use realmlog_transport::{Link, OrganizationRecord};

use crate::context::Context;

/// For each root, the highest key epoch that it or one of its successors has certified.
#[derive(Default)]
pub(crate) struct KeyEpochs(RwLock<HashMap<EvidenceId, KeyEpoch>>);

impl KeyEpochs {
    /// Returns whether certificates of `station` can no longer extend or quarantine a log.
    pub fn is_retired(&self, station: &VerifiedStation) -> bool {
        station.key_epoch < self.get_highest(&station.root.get_evidence_id())
    }

    fn get_highest(&self, root: &EvidenceId) -> KeyEpoch {
        self.0.read().get(root).copied().unwrap_or_default()
    }

    /// Returns the key epoch below which the organization of `record` may not connect.
    fn get_required_epoch(&self, record: &OrganizationRecord) -> KeyEpoch {
        self.get_highest(&record.entry.addresses.identity.certificate.root)
    }

    /// Returns whether `key_epoch` is new for the last root of `lineage`.
    fn insert_epoch(&self, lineage: &[EvidenceId], key_epoch: KeyEpoch) -> bool {
        if lineage.last().is_none_or(|root| key_epoch <= self.get_highest(root)) {
            return false;
        }
        let mut epochs = self.0.write();
        for root in lineage {
            let highest = epochs.entry(*root).or_default();
            *highest = key_epoch.max(*highest);
        }
        true
    }
}

impl Context {
    /// Retires the keys that `station` supersedes, and closes their sessions.
    pub fn observe_key_epoch(&self, station: &VerifiedStation) {
        if self.key_epochs.insert_epoch(&station.root.lineage, station.key_epoch) {
            let record = self.transport.directory().get_organization(&station.organization);
            let required_epoch = record.map(|record| self.key_epochs.get_required_epoch(&record));
            self.close_retired_sessions(
                station.organization,
                required_epoch.unwrap_or(station.key_epoch),
            );
        }
    }

    pub fn observe_directory_key_epochs(&self) {
        for record in self.transport.directory().list_records() {
            let identity = &record.entry.addresses.identity;
            let predecessors = identity.rotations.iter().map(|rotation| rotation.predecessor);
            let lineage: Vec<_> = predecessors.chain([identity.certificate.root]).collect();
            if self.key_epochs.insert_epoch(&lineage, record.key_epoch) {
                self.close_retired_sessions(record.id, record.key_epoch);
            }
        }
    }

    fn close_retired_sessions(&self, organization: OrganizationId, required_epoch: KeyEpoch) {
        if organization != self.organization {
            self.transport.observe_key_epoch(organization, required_epoch);
        }
    }

    /// Returns the station certificate `id`, if this node stores it.
    pub fn load_station(&self, id: &EvidenceId) -> Option<Arc<VerifiedStation>> {
        self.load_local_evidence(id).ok()?;
        self.evidence_cache.get_station(id).ok()
    }

    /// Fetches a current certificate for every head whose stored one is retired, once per station and
    /// epoch. A head that the new epoch does not certify shows that this node has diverged.
    pub fn refresh_retired_certificates(
        self: &Arc<Self>,
        refreshed_epochs: &mut HashMap<OrganizationId, KeyEpoch>,
    ) {
        for record in self.transport.directory().list_organizations() {
            let (station, key_epoch) = (record.id, self.key_epochs.get_required_epoch(&record));
            if key_epoch > KeyEpoch::default()
                && self.transport.get_session(Link::Organization(station)).is_some()
                && refreshed_epochs.insert(station, key_epoch) != Some(key_epoch)
            {
                self.spawn_task(self.clone().refresh_certificates(station));
            }
        }
    }

    async fn refresh_certificates(self: Arc<Self>, station: OrganizationId) {
        let link = Link::Organization(station);
        for head in self.list_mirrored_heads(&station) {
            if !self.has_current_certificate(&head)
                && let Err(error) = self.compare_commit(head.realm, link, head.number).await
            {
                tracing::debug!(realm = %head.realm, %error, "cannot refresh a certificate");
            }
        }
    }

    fn has_current_certificate(&self, head: &RealmHead) -> bool {
        let certificate = self.ledgers.mirror.read_certificate(&head.realm, head.number);
        let Ok(Some(certificate)) = certificate else { return false };
        self.load_station(&certificate.station_certificate)
            .is_some_and(|station| !self.key_epochs.is_retired(&station))
    }
}
