//! The time by which a realm's station judges holds. This node's own clock may be wrong.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_core::RealmState;
use realmlog_protocol::{ErrorCode, OrganizationId, RealmId, Timestamp};

use crate::error::Result;
use crate::reader::{Reader, RealmSource};
use crate::{ApiState, access};

/// A step of a station's time reaches the estimates within this long.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(1);

/// The last time that each station has reported, and when that report arrived.
#[derive(Default)]
pub(crate) struct StationTimes(Mutex<HashMap<OrganizationId, (Timestamp, Instant)>>);

impl StationTimes {
    /// Returns the last report of `station` plus its age, if that is below `max_age`.
    fn extrapolate_time(&self, station: &OrganizationId, max_age: Duration) -> Option<Timestamp> {
        let (time, arrival) = *self.0.lock().get(station)?;
        let age = arrival.elapsed();
        (age < max_age).then(|| time.saturating_add(age.as_millis() as u64))
    }
}

impl Reader {
    /// Returns the station that judges the holds of `realm`, or this organization if the reader cannot
    /// write to it.
    pub fn find_judging_station(&self, state: &ApiState, realm: RealmId) -> Result<OrganizationId> {
        let read_station = |state: &RealmState| {
            access::check_realm(state, &self.bundle)?;
            let settings = state.get_settings().filter(|settings| !settings.closed);
            Ok(settings.map(|settings| settings.station))
        };
        match RealmSource::open_stored(state, realm)
            .and_then(|source| source.read_partial_state(read_station))
        {
            Ok(Some(station)) if state.node.check_realm(&realm).is_ok() => Ok(station),
            Err(error) if error.0.code.is_retryable() => Err(error),
            _ => Ok(state.organization),
        }
    }

    /// Returns a time that the station of `realm` has reached. It asks at most once per second.
    pub async fn estimate_station_time(
        &self,
        state: &ApiState,
        realm: RealmId,
    ) -> Result<Timestamp> {
        // The read that follows reports the cause to a reader who may learn it.
        let station = self.find_judging_station(state, realm).unwrap_or(state.organization);
        if let Some(time) = state.station_times.extrapolate_time(&station, MAX_SAMPLE_AGE) {
            return Ok(time);
        }
        let mut time = self.authorize(state).await?.get_time();
        if station != state.organization {
            time = state.station.fetch_station_time(station).await?;
        }
        state.station_times.0.lock().insert(station, (time, Instant::now()));
        Ok(time)
    }

    /// Like [`Self::estimate_station_time`], for an answer that only advises. While the station is
    /// unavailable, it continues from its last report, or else takes this organization's time.
    pub async fn estimate_advisory_time(
        &self,
        state: &ApiState,
        realm: RealmId,
    ) -> Result<Timestamp> {
        match self.estimate_station_time(state, realm).await {
            Err(error) if error.0.code == ErrorCode::StationUnavailable => {
                let station = self.find_judging_station(state, realm).unwrap_or(state.organization);
                match state.station_times.extrapolate_time(&station, Duration::MAX) {
                    Some(time) => Ok(time),
                    None => Ok(self.authorize(state).await?.get_time()),
                }
            }
            result => result,
        }
    }
}
