//! Asks other stations for their heads on behalf of reads that must reflect every earlier commit.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_protocol::{OrganizationId, RealmId, Rejection, reject};
use realmlog_transport::Channel;
use tokio::time::{Instant, sleep, timeout};

use super::station_heads::{HEADS_CHANNEL, LEFT_REALMS_CHANNEL, StationHeads};
use crate::Station;
use crate::node::Node;

/// Leaves time to wait for the reported commits within a client's request timeout.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// A node refuses a call while it answers another one of the same organization.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The last response of one station, and the start time of its call. The lock is held during a call.
type LastResponse = tokio::sync::Mutex<Option<(Instant, Arc<StationHeads>)>>;

/// Lets concurrent reads share calls, so that this node has at most one open per station.
#[derive(Default)]
pub(super) struct HeadRequests(Mutex<HashMap<OrganizationId, Weak<LastResponse>>>);

impl HeadRequests {
    fn get_last_response(&self, station: OrganizationId) -> Arc<LastResponse> {
        let mut responses = self.0.lock();
        let entry = responses.entry(station).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let response = Arc::default();
            *entry = Arc::downgrade(&response);
            response
        })
    }
}

impl Station {
    /// Lists the consortium's other organizations, also those that have no name in the directory.
    pub fn list_other_organizations(&self) -> Vec<OrganizationId> {
        let records = self.node.transport.directory().list_organizations();
        records.iter().map(|record| record.id).filter(|id| *id != self.node.organization).collect()
    }

    /// Returns the realms in which `station` states that this organization has no member any more.
    /// The set is empty if `station` does not answer, or if its build lacks the call.
    pub async fn fetch_left_realms(&self, station: OrganizationId) -> HashSet<RealmId> {
        self.node.fetch_left_realms(station).await
    }

    /// Returns the heads of `station` as of a time after this call began, or fails with
    /// `station_unavailable`. They are unsigned, and valid only for that station's own realms.
    pub async fn fetch_station_heads(
        &self,
        station: OrganizationId,
    ) -> Result<Arc<StationHeads>, Rejection> {
        self.node.fetch_station_heads(station).await
    }
}

impl Node {
    /// See [`Station::fetch_left_realms`].
    pub(super) async fn fetch_left_realms(&self, station: OrganizationId) -> HashSet<RealmId> {
        let heads = self.poll_channel(station, LEFT_REALMS_CHANNEL).await.unwrap_or_default();
        heads.commit_counts.into_iter().map(|(realm, _)| realm).collect()
    }

    /// Returns the first heads that `station` reports within [`REQUEST_TIMEOUT`]. It answers one call of
    /// an organization at a time.
    pub(crate) async fn poll_station_heads(&self, station: OrganizationId) -> Option<StationHeads> {
        self.poll_channel(station, HEADS_CHANNEL).await
    }

    async fn poll_channel(
        &self,
        station: OrganizationId,
        channel: Channel,
    ) -> Option<StationHeads> {
        let fetch = async {
            loop {
                match self.race_station_heads(station, channel).await {
                    Some(heads) => return heads,
                    None => sleep(RETRY_DELAY).await,
                }
            }
        };
        timeout(REQUEST_TIMEOUT, fetch).await.ok()
    }

    /// See [`Station::fetch_station_heads`].
    pub(crate) async fn fetch_station_heads(
        self: &Arc<Self>,
        station: OrganizationId,
    ) -> Result<Arc<StationHeads>, Rejection> {
        let requested_at = Instant::now();
        let last_response = self.read_gate.head_requests.get_last_response(station);
        let fetch = async {
            loop {
                let mut response = last_response.clone().lock_owned().await;
                if let Some((called_at, heads)) = &*response
                    && *called_at >= requested_at
                {
                    return heads.clone();
                }
                // The call outlives this read, so that a slow handshake completes for the next one.
                let node = self.clone();
                let call = tokio::spawn(async move {
                    let called_at = Instant::now();
                    match node.race_station_heads(station, HEADS_CHANNEL).await {
                        Some(heads) => *response = Some((called_at, Arc::new(heads))),
                        None => sleep(RETRY_DELAY).await,
                    }
                });
                let _ = call.await;
            }
        };
        timeout(REQUEST_TIMEOUT, fetch).await.map_err(|_| {
            reject!(StationUnavailable, "station {station} has not reported its current heads")
        })
    }
}
