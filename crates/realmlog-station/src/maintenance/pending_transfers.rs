//! Orders a transfer after a recovery of its next station, without comparing clocks.
//!
//! A recovery retires the key of every earlier acceptance. Before the realm's station orders such a
//! transfer, it announces that the transfer has not committed, so the recovery has lost no tenure after it.

use std::sync::Arc;
use std::time::Duration;

use realmlog_core::RealmState;
use realmlog_protocol::{
    Domain, Hash, KeyEpoch, OrganizationId, RealmId, Rejection, Transfer, encode,
};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::errors::convert_ledger_error;
use crate::machine::{RecordKey, read_last_recovery};
use crate::node::Node;

/// The request is the hash of an acceptance. The empty response follows the record, if one is needed.
const PENDING_TRANSFER_CHANNEL: Channel = Channel::new(49, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_RECORDS: usize = 1024;

/// Returns the key of the record that `station` had not ordered the acceptance `leaf` when the recovery
/// under `recovery_epoch` let this station sign.
pub(super) fn compute_pending_key(
    station: OrganizationId,
    leaf: Hash,
    recovery_epoch: KeyEpoch,
) -> RecordKey {
    RecordKey::Annotation(Domain::StateKey.hash(&(
        "pending transfer",
        station,
        leaf,
        recovery_epoch,
    )))
}

pub(super) fn register_pending_transfer_handler(node: &Arc<Node>) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_RECORDS));
    let handler = create_call_handler(node, move |node, session, leaf, responder| {
        let key = node.find_absent_pending_key(session.peer().organization, leaf);
        let (Ok(Some(key)), Ok(permit)) = (key, permits.clone().try_acquire_owned()) else {
            return responder.respond(&[]);
        };
        let node = node.clone();
        tokio::spawn(async move {
            if let Err(rejection) = node.put_empty_record(key).await {
                tracing::warn!(%rejection, "cannot record a pending transfer");
            }
            responder.respond(&[]);
            drop(permit);
        });
    });
    node.transport.register(PENDING_TRANSFER_CHANNEL, handler);
}

impl Node {
    /// Returns `None` if the announcement of `leaf` by `caller` is recorded, or needs no record.
    fn find_absent_pending_key(
        &self,
        caller: OrganizationId,
        leaf: Hash,
    ) -> Result<Option<RecordKey>, Rejection> {
        let recovery = read_last_recovery(&self.ledgers.governed).map_err(convert_ledger_error)?;
        let Some((recovery_epoch, _)) = recovery else { return Ok(None) };
        let key = compute_pending_key(caller, leaf, recovery_epoch);
        Ok((self.has_acceptance_record(leaf)? && !self.is_recorded(key)?).then_some(key))
    }

    /// Calls `next_station` if `leaf` is its acceptance of the tenure that follows this station's present
    /// one in `realm`. After a failure, the takeover starts a generation that it does not need.
    pub async fn announce_pending_transfer(
        &self,
        realm: RealmId,
        next_station: OrganizationId,
        leaf: Hash,
    ) {
        let governed = &self.ledgers.governed;
        let is_pending = |state: &RealmState| {
            state.get_settings().is_some_and(|settings| {
                settings.station == self.organization
                    && Transfer::hash_acceptance(realm, next_station, settings.tenure + 1) == leaf
            })
        };
        // A client can submit a transfer again that has committed.
        if matches!(timeout(CALL_TIMEOUT, self.wait_for_barrier()).await, Ok(Ok(_)))
            && self.read_state().check_realm_complete(governed, &realm).is_ok()
            && governed.read_state(&realm, is_pending) == Some(true)
        {
            let (link, request) = (Link::Organization(next_station), encode(&leaf));
            _ = self.transport.call(link, PENDING_TRANSFER_CHANNEL, &request, CALL_TIMEOUT).await;
        }
    }
}
