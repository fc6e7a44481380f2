//! Records the stations whose realms the organization has mirrored. The record is replicated, so a
//! node that has lost its mirror and floors knows whose silence can hide a realm.

use std::sync::Weak;
use std::time::Duration;

use foldhash::HashSet;
use realmlog_ledger::ChangeCursor;
use realmlog_protocol::OrganizationId;

use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// Records the station of each mirrored realm that has changed, until `state` is dropped.
pub(crate) async fn record_mirrored_stations(state: Weak<ApiState>) {
    let (mut cursor, mut recorded_stations) = (ChangeCursor::default(), HashSet::default());
    while let Some(state) = state.upgrade() {
        let (heads, next_cursor) = state.ledgers.mirror.list_changes_since(cursor);
        let stations = heads.into_iter().map(|head| head.station);
        let stations = HashSet::from_iter(stations.filter(|id| !recorded_stations.contains(id)));
        if state.record_stations(Vec::from_iter(stations.iter().copied())).await.is_ok() {
            cursor = next_cursor;
            recorded_stations.extend(stations);
        }
        drop(state);
        tokio::time::sleep(SCAN_INTERVAL).await;
    }
}

impl ApiState {
    pub(crate) async fn record_stations(&self, stations: Vec<OrganizationId>) -> Result<()> {
        let mut annotations = Vec::new();
        for station in stations {
            let key = AnnotationKey::MirroredStation(station);
            if station != self.organization && self.read_annotation::<bool>(key)?.is_none() {
                annotations.push(key.with_value(&true));
            }
        }
        self.write_annotations(annotations).await
    }

    /// Returns whether a recorded station has not reported its realms since this node lost its floors.
    pub(crate) fn is_awaiting_mirrored_station(&self) -> Result<bool> {
        for station in self.station.list_unreported_stations() {
            let key = AnnotationKey::MirroredStation(station);
            if !self.node.is_station_denied(&station)
                && self.read_annotation::<bool>(key)?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
