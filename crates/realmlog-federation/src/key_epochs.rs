//! Applies the directory's judgment of station keys to certificates.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use realmlog_core::VerifiedStation;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{EvidenceId, KeyEpoch, KeyLineage, KeyStanding, OrganizationId};
use realmlog_transport::{Directory, Link};

use crate::context::Context;
use crate::intake::Route;

/// A station publishes a new key before it signs with it, and its link can fail.
const REFRESH_RETRY_DELAY: Duration = Duration::from_secs(1);
/// With a doubling delay, the attempts span about an hour.
const MAX_REFRESH_ATTEMPTS: u32 = 12;

pub(crate) struct KeyEpochs(pub Arc<Directory>);

impl KeyEpochs {
    /// Returns whether certificates of `station` can neither extend nor stop a log. A key of a
    /// conflicting lineage counts as retired.
    pub fn is_retired(&self, station: &VerifiedStation) -> bool {
        self.0.judge_key(station.get_lineage()) != KeyStanding::Current
    }

    /// Returns whether certificates of `station` have never been its organization's.
    pub fn is_conflicting(&self, station: &VerifiedStation) -> bool {
        self.0.judge_key(station.get_lineage()) == KeyStanding::Conflicting
    }

    /// Judges the root that signed `station`, which is current while any key under it could be.
    pub fn judge_root(&self, station: &VerifiedStation) -> KeyStanding {
        let key_epoch = KeyEpoch { counter: u32::MAX, ..station.key_epoch };
        self.0.judge_key(KeyLineage { key_epoch, ..station.get_lineage() })
    }
}

impl Context {
    /// Returns whether a certificate of `certifier` covers the commits before its own. A
    /// recovery needs only what its own station has certified.
    pub fn covers_history(&self, route: Route, certifier: &VerifiedStation) -> bool {
        let Route::Recovery { min_key_epoch } = route else {
            return !self.key_epochs.is_retired(certifier);
        };
        certifier.organization == self.organization
            && certifier.key_epoch >= min_key_epoch
            && !self.key_epochs.is_conflicting(certifier)
    }

    /// Retires the keys that `station` supersedes, and closes their sessions.
    pub fn observe_key_epoch(&self, station: &VerifiedStation) {
        self.transport.observe_key(station.get_lineage());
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
        let directory = self.transport.directory();
        for record in directory.list_organizations() {
            let (station, key_epoch) = (record.id, directory.get_required_key_epoch(&record));
            if key_epoch > KeyEpoch::default()
                && self.transport.get_session(Link::Organization(station)).is_some()
                && refreshed_epochs.insert(station, key_epoch) != Some(key_epoch)
            {
                self.spawn_task(self.clone().refresh_certificates(station, key_epoch));
            }
        }
    }

    /// Ends early once `key_epoch` is retired, because the next epoch has a task of its own.
    async fn refresh_certificates(self: Arc<Self>, station: OrganizationId, key_epoch: KeyEpoch) {
        let link = Link::Organization(station);
        for attempt in 0..MAX_REFRESH_ATTEMPTS {
            let mut is_complete = true;
            for head in self.list_mirrored_heads(&station) {
                if self.has_current_certificate(&head) {
                    continue;
                }
                is_complete = false;
                if let Err(error) = self.compare_commit(head.realm, link, head.number).await {
                    tracing::debug!(realm = %head.realm, %error, "cannot refresh a certificate");
                }
            }
            if is_complete {
                return;
            }
            tokio::time::sleep(REFRESH_RETRY_DELAY * (1 << attempt)).await;
            let directory = self.transport.directory();
            let record = directory.get_organization(&station);
            if record.is_none_or(|record| directory.get_required_key_epoch(&record) != key_epoch) {
                return;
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
