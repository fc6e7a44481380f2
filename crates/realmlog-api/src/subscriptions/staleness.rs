//! Knows which realms may have commits that this node lacks.

use std::sync::Arc;

use foldhash::HashSet;
use parking_lot::Mutex;
use realmlog_client::StaleReason;
use realmlog_protocol::{OrganizationId, RealmId};

use crate::NodeView;

pub(super) struct StationMonitor {
    node: Arc<dyn NodeView>,
    own_organization: OrganizationId,
    unreachable_stations: Mutex<HashSet<OrganizationId>>,
}

impl StationMonitor {
    pub fn new(node: Arc<dyn NodeView>, own_organization: OrganizationId) -> Self {
        Self { node, own_organization, unreachable_stations: Mutex::default() }
    }

    /// Updates the reachability of `stations`, and returns whether any has changed.
    pub async fn check_stations(&self, mut stations: HashSet<OrganizationId>) -> bool {
        // Read barriers detect the loss of the own station.
        stations.remove(&self.own_organization);
        if stations.is_empty() {
            return false;
        }
        let stations = Vec::from_iter(stations);
        let results = self.node.check_reachability(&stations).await;
        let mut unreachable = self.unreachable_stations.lock();
        let update = |(station, is_reachable)| match is_reachable {
            true => unreachable.remove(&station),
            false => unreachable.insert(station),
        };
        stations.into_iter().zip(results).map(update).filter(|is_change| *is_change).count() > 0
    }

    /// Uses the last result of [`Self::check_stations`] for `station`, which orders `realm`.
    pub fn get_stale_reason(
        &self,
        realm: &RealmId,
        station: OrganizationId,
    ) -> Option<StaleReason> {
        if self.node.check_realm(realm).is_err() {
            Some(StaleReason::RealmStopped)
        } else if self.unreachable_stations.lock().contains(&station) {
            Some(StaleReason::StationUnreachable)
        } else {
            self.node.is_catching_up(realm).then_some(StaleReason::CatchingUp)
        }
    }
}
