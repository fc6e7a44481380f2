//! Compares a realm with the room of its next station before the transfer is ordered. The realm can
//! have grown since the acceptance, and only its station knows which private bodies it still has.

use std::sync::Arc;
use std::time::Duration;

use realmlog_ledger::allow_remote_wait;
use realmlog_protocol::{
    OrganizationId, RealmId, Rejection, Timestamp, Transfer, decode, encode, reject,
};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::transfer_size::{measure_import, measure_room};
use crate::node::Node;

/// The request is a realm and its next tenure. The response has the bytes that an import may store, if
/// the station has accepted that tenure and has no archive.
const TRANSFER_ROOM_CHANNEL: Channel = Channel::new(50, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_CONCURRENT_ANSWERS: usize = 32;
pub(super) const MAX_CONCURRENT_MEASUREMENTS: usize = 4;
/// A smaller realm has not grown noticeably since its acceptance.
const MIN_CHECKED_BYTES: u64 = 1 << 20;

pub(super) fn register_transfer_room_handler(node: &Arc<Node>) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_ANSWERS));
    let handler = create_call_handler(node, move |node, session, (realm, tenure), responder| {
        let caller = session.peer().organization;
        let is_limited = node.maintenance.archive.get().is_none()
            && node.ledgers.mirror.get_head(&realm).is_some_and(|head| head.station == caller)
            && node.has_acceptance_record(Transfer::hash_acceptance(
                realm,
                node.organization,
                tenure,
            )) == Ok(true);
        let (true, Ok(permit)) = (is_limited, permits.clone().try_acquire_owned()) else {
            return responder.respond(&encode(&None::<u64>));
        };
        let governed = node.ledgers.governed.clone();
        spawn_blocking(move || {
            responder.respond(&encode(&measure_room(&governed, &realm).ok()));
            drop(permit);
        });
    });
    node.transport.register(TRANSFER_ROOM_CHANNEL, handler);
}

impl Node {
    /// Returns an upper bound on the bytes that an import of the governed `realm` stores.
    fn get_max_import_bytes(&self, realm: &RealmId) -> u64 {
        self.ledgers.governed.get_realm_usage(realm).map_or(0, |usage| usage.get_total_bytes())
    }

    /// Returns whether a transfer of `realm` to `next_station`, which may be forged, needs a check.
    pub fn needs_room_check(&self, realm: &RealmId, next_station: &OrganizationId) -> bool {
        self.ledgers.governed.get_head(realm).is_some_and(|head| head.station == self.organization)
            && self.get_max_import_bytes(realm) >= MIN_CHECKED_BYTES
            && self.transport.directory().get_organization(next_station).is_some()
    }

    /// Fails if `realm` exceeds the room that `next_station` reports. It passes without an answer, since
    /// a realm can be transferred to a station that is down.
    pub async fn check_room_at_next_station(
        &self,
        realm: RealmId,
        next_station: OrganizationId,
    ) -> Result<(), Rejection> {
        let room_bytes = self.fetch_transfer_room(realm, next_station).await;
        let Some(room_bytes) =
            room_bytes.filter(|count| *count < self.get_max_import_bytes(&realm))
        else {
            return Ok(());
        };
        match timeout(MEASUREMENT_TIMEOUT, self.measure_governed_realm(realm)).await {
            Ok(Some(import_bytes)) if import_bytes > room_bytes => Err(reject!(
                LimitExceeded,
                "realm {realm} needs about {import_bytes} bytes, and the storage.disk_budget of station {next_station} leaves {room_bytes} for an import; its operator must raise the budget or add an archive"
            )),
            _ => Ok(()),
        }
    }

    async fn fetch_transfer_room(
        &self,
        realm: RealmId,
        next_station: OrganizationId,
    ) -> Option<u64> {
        let tenure = self
            .ledgers
            .governed
            .read_state(&realm, |state| Some(state.get_settings()?.tenure + 1))??;
        let (link, request) = (Link::Organization(next_station), encode(&(realm, tenure)));
        let response =
            self.transport.call(link, TRANSFER_ROOM_CHANNEL, &request, CALL_TIMEOUT).await;
        decode(&response.ok()?).ok()?
    }

    async fn measure_governed_realm(&self, realm: RealmId) -> Option<u64> {
        let permit = self.maintenance.size_measurements.clone().acquire_owned().await;
        let governed = self.ledgers.governed.clone();
        let measure = move || {
            let _permit = permit;
            // A message that the station lacks is not imported, whatever its age.
            allow_remote_wait((), || measure_import(&governed, &realm, Timestamp::MAX)).ok()
        };
        spawn_blocking(measure).await.ok()?
    }
}
