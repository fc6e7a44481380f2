//! A transfer to or from a station with a node of version 0.3.0. It commits before the next station has
//! copied the realm and cannot be undone, so the realm's station first asks about space and consent.

use std::sync::Arc;
use std::time::Duration;

use realmlog_ledger::allow_remote_wait;
use realmlog_protocol::{
    Action, KeyStanding, OrganizationId, RealmId, Rejection, Timestamp, Transfer, decode, encode,
    reject,
};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::transfer_size::{measure_free_space, measure_import};
use crate::node::Node;

/// The request is a realm and its next tenure. The response has the bytes that an import may store, if
/// the station has accepted that tenure and has no archive.
const TRANSFER_SPACE_CHANNEL: Channel = Channel::new(50, Priority::Normal);
/// The request is the hash of an acceptance, and the response whether the station has recorded it.
const ACCEPTANCE_CHANNEL: Channel = Channel::new(24, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_CONCURRENT_ANSWERS: usize = 32;
pub(super) const MAX_CONCURRENT_MEASUREMENTS: usize = 4;
/// A smaller realm has not grown noticeably since its acceptance.
const MIN_CHECKED_BYTES: u64 = 1 << 20;

pub(super) fn register_transfer_handlers(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, leaf, responder| {
        responder.respond(&encode(&(node.has_acceptance_record(leaf) == Ok(true))))
    });
    node.transport.register(ACCEPTANCE_CHANNEL, handler);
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
            responder.respond(&encode(&measure_free_space(&governed, &realm).ok()));
            drop(permit);
        });
    });
    node.transport.register(TRANSFER_SPACE_CHANNEL, handler);
}

impl Node {
    /// Returns an upper bound on the bytes that an import of the governed `realm` stores.
    fn get_max_import_bytes(&self, realm: &RealmId) -> u64 {
        self.ledgers.governed.get_realm_usage(realm).map_or(0, |usage| usage.get_total_bytes())
    }

    /// Fails if the next station does not confirm an acceptance whose key it has retired, or reports too
    /// little space for `realm`.
    pub(super) async fn check_uncopied_transfer(
        &self,
        realm: RealmId,
        transfer: &Transfer,
    ) -> Result<(), Rejection> {
        let action = Action::RealmTransfer(Box::new(transfer.clone()));
        if let Some((_, KeyStanding::Retired)) = self.judge_acceptance_key(&action)? {
            // Only its current key can open the session on which it answers.
            let leaf = Transfer::hash_acceptance(realm, transfer.station, transfer.tenure);
            let (link, request) = (Link::Organization(transfer.station), encode(&leaf));
            let response =
                self.transport.call(link, ACCEPTANCE_CHANNEL, &request, CALL_TIMEOUT).await;
            let is_recorded = response.is_ok_and(|response| decode(&response) == Ok(true));
            self.check_acceptance_key(&action, is_recorded)?;
        }
        if self.get_max_import_bytes(&realm) < MIN_CHECKED_BYTES {
            return Ok(());
        }
        self.check_space_at_next_station(realm, transfer.station).await
    }

    /// Fails if `realm` exceeds the space that `next_station` reports. A station with an archive reports none.
    async fn check_space_at_next_station(
        &self,
        realm: RealmId,
        next_station: OrganizationId,
    ) -> Result<(), Rejection> {
        let free_bytes = self.fetch_free_bytes(realm, next_station).await;
        let Some(free_bytes) =
            free_bytes.filter(|count| *count < self.get_max_import_bytes(&realm))
        else {
            return Ok(());
        };
        match timeout(MEASUREMENT_TIMEOUT, self.measure_governed_realm(realm)).await {
            Ok(Some(import_bytes)) if import_bytes > free_bytes => Err(reject!(
                LimitExceeded,
                "realm {realm} needs about {import_bytes} bytes, and the storage.disk_budget of station {next_station} leaves {free_bytes} for an import; its operator must raise the budget or add an archive"
            )),
            _ => Ok(()),
        }
    }

    async fn fetch_free_bytes(&self, realm: RealmId, next_station: OrganizationId) -> Option<u64> {
        let tenure = self
            .ledgers
            .governed
            .read_partial_state(&realm, |state| Some(state.get_settings()?.tenure + 1))??;
        let (link, request) = (Link::Organization(next_station), encode(&(realm, tenure)));
        let response =
            self.transport.call(link, TRANSFER_SPACE_CHANNEL, &request, CALL_TIMEOUT).await;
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
