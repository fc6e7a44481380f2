//! A member keeps the messages that it has, but does not pass on those that their station has expired.

use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::RealmState;
use realmlog_protocol::{Action, Event, OrganizationId, RealmId, Timestamp, decode, encode};
use realmlog_transport::Link;

use crate::context::Context;
use crate::error::Result;
use crate::wire::StationRetention;

/// The mirror's metadata that holds a [`StationExpiry`] under the id of each station.
const METADATA_NAME: &str = "station_expiry";

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct StationExpiry {
    retention_ms: Option<u64>,
    /// The commit time before which the station's earlier settings have expired all messages.
    earlier_cutoff: Timestamp,
}

impl StationExpiry {
    /// Returns the commit time before which the station's messages have expired at `now`.
    fn get_cutoff(self, now: Timestamp) -> Timestamp {
        self.retention_ms.map_or(0, |period| now.saturating_sub(period)).max(self.earlier_cutoff)
    }

    /// Returns the expiry after a change to `retention_ms`. A longer period makes the cutoff at `now`
    /// permanent, so the result is `None` until a majority's clocks supply `now`.
    fn change_retention(self, retention_ms: Option<u64>, now: Option<Timestamp>) -> Option<Self> {
        let is_longer = retention_ms.unwrap_or(u64::MAX) > self.retention_ms.unwrap_or(u64::MAX);
        let earlier_cutoff = if is_longer { self.get_cutoff(now?) } else { self.earlier_cutoff };
        Some(Self { retention_ms, earlier_cutoff })
    }
}

/// Decides which bodies of one realm are withheld from one caller.
#[derive(Default)]
pub(crate) struct ExpiryFilter {
    /// The first commit and the cutoff of each tenure.
    cutoffs: Vec<(u64, Timestamp)>,
}

impl ExpiryFilter {
    pub fn is_expired(&self, event: &Event, commit_number: u64, commit_time: Timestamp) -> bool {
        let tenure = self.cutoffs.iter().rfind(|(start, _)| *start <= commit_number);
        matches!(event.action, Action::MessagePost | Action::MessageEdit(_))
            && tenure.is_some_and(|(_, cutoff)| commit_time < *cutoff)
    }
}

impl Context {
    /// A message expires with the station that committed it, and with each later one. Nothing is
    /// withheld from the station of the head, which asks only for what it has lost.
    pub fn build_expiry_filter(&self, state: &RealmState, caller: &OrganizationId) -> ExpiryFilter {
        let station = state.get_head().and_then(|head| state.find_station_at(head.header.number));
        if *caller == self.organization
            || station == Some(*caller)
            || station == Some(self.organization)
        {
            return ExpiryFilter::default();
        }
        let (mut cutoffs, mut cutoff, now) = (Vec::new(), 0, self.read_expiry_time());
        for (start, station) in state.list_tenures().iter().rev() {
            cutoff = self.read_station_expiry(station).get_cutoff(now).max(cutoff);
            cutoffs.push((*start, cutoff));
        }
        cutoffs.reverse();
        ExpiryFilter { cutoffs }
    }

    /// Returns the commit time before which the stations of the mirrored `realm` have expired its
    /// messages, each until the end of its tenure.
    pub fn find_expiry_cutoff(&self, realm: &RealmId) -> Timestamp {
        let mirror = &self.ledgers.mirror;
        let tenures = mirror.list_tenures(realm);
        let tenures = tenures.unwrap_or_default();
        let cutoffs = tenures.iter().enumerate().map(|(index, (_, station))| {
            let end_time = tenures.get(index + 1).map_or(Timestamp::MAX, |(next_start, _)| {
                let transfer = mirror.read_commit_header(realm, next_start - 1).ok().flatten();
                transfer.map_or(0, |header| header.timestamp)
            });
            let expiry = self.read_station_expiry(station);
            let max_cutoff = end_time.saturating_sub(expiry.retention_ms.unwrap_or(0));
            expiry.get_cutoff(self.read_expiry_time()).min(max_cutoff)
        });
        cutoffs.max().unwrap_or(0)
    }

    pub(super) fn get_own_retention(&self) -> Option<u64> {
        let retention = self.ledgers.governed.get_message_retention()?;
        Some(u64::try_from(retention.as_millis()).unwrap_or(u64::MAX))
    }

    pub(super) fn list_known_retentions(&self) -> Vec<StationRetention> {
        let ids = self.ledgers.mirror.list_realm_metadata(METADATA_NAME).into_iter();
        let stations = ids.map(|(id, _)| OrganizationId(id.0));
        stations.map(|station| (station, self.read_station_expiry(&station).retention_ms)).collect()
    }

    /// Another organization can announce only its own retention.
    pub(super) fn store_retentions(
        &self,
        link: Link,
        retentions: &[StationRetention],
    ) -> Result<()> {
        let sender = self.get_link_organization(link);
        let max_count = if sender == self.organization { usize::MAX } else { 1 };
        for &(station, retention_ms) in retentions.iter().take(max_count) {
            let known = self.read_station_expiry(&station);
            if known.retention_ms != retention_ms
                && [station, self.organization].contains(&sender)
                && let Some(expiry) =
                    known.change_retention(retention_ms, self.ledgers.mirror.read_retention_time())
            {
                let mut batch = self.ledgers.mirror.begin_batch();
                let value = Some(encode(&expiry).into());
                batch.set_realm_metadata(&RealmId(station.0), METADATA_NAME, value)?;
                batch.finish()?;
            }
        }
        Ok(())
    }

    /// Returns the time by a majority's clocks, or else by this node's, so it must not be stored.
    fn read_expiry_time(&self) -> Timestamp {
        self.ledgers.mirror.read_retention_time().unwrap_or_else(|| {
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Timestamp
        })
    }

    fn read_station_expiry(&self, station: &OrganizationId) -> StationExpiry {
        let value = self.ledgers.mirror.get_realm_metadata(&RealmId(station.0), METADATA_NAME);
        value.and_then(|value| decode(&value).ok()).unwrap_or_default()
    }
}
