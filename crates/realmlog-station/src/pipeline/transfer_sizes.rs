//! Holds a transfer back while the station checks that the realm still fits at the next one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use realmlog_protocol::{Action, Event, OrganizationId, RealmId, Rejection};
use tokio::time::Instant;

use crate::node::Node;
use crate::scheduling::Request;

/// A verdict is kept for the requests that wait for it. The operator may raise the budget at any time.
const VERDICT_LIFETIME: Duration = Duration::from_secs(5);
/// An older request is ordered without a verdict.
const MAX_REQUEST_AGE: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_CHECKS: usize = 256;

/// A realm and its next station.
type TransferKey = (RealmId, OrganizationId);
/// The result of [`Node::check_room_at_next_station`], and its expiry.
type Verdict = (Result<(), Rejection>, Instant);

#[derive(Default)]
pub(crate) struct TransferVerdicts(Mutex<HashMap<TransferKey, Verdict>>);

impl TransferVerdicts {
    fn get_verdict(&self, key: &TransferKey) -> Option<Result<(), Rejection>> {
        let (result, expiry) = self.0.lock().get(key)?.clone();
        (Instant::now() < expiry).then_some(result)
    }

    /// Fails if `event` is a transfer for which the next station has recently had no room.
    pub(super) fn check_event(&self, event: &Event) -> Result<(), Rejection> {
        find_transfer_key(event).and_then(|key| self.get_verdict(&key)).unwrap_or(Ok(()))
    }
}

fn find_transfer_key(event: &Event) -> Option<TransferKey> {
    let Action::RealmTransfer(transfer) = &event.action else { return None };
    Some((event.realm, transfer.station))
}

/// Takes the requests with a transfer that needs a check, and queues them again with the verdicts.
pub(super) fn defer_transfers(node: &Arc<Node>, requests: &mut Vec<Request>) {
    let list_keys = |request: &Request| -> BTreeSet<_> {
        let keys = request.jobs.iter().filter_map(|job| {
            let key @ (realm, station) = find_transfer_key(job.item.get_event()?)?;
            let needs_check = job.slot.get_age(Instant::now()) < MAX_REQUEST_AGE
                && node.transfer_verdicts.get_verdict(&key).is_none()
                && node.needs_room_check(&realm, &station);
            needs_check.then_some(key)
        });
        keys.take(MAX_CONCURRENT_CHECKS).collect()
    };
    for request in requests.extract_if(.., |request| !list_keys(request).is_empty()) {
        let (node, keys) = (node.clone(), list_keys(&request));
        tokio::spawn(async move {
            let checks = keys
                .iter()
                .map(|&(realm, station)| node.check_room_at_next_station(realm, station));
            let results = join_all(Vec::from_iter(checks)).await;
            let (mut verdicts, now) = (node.transfer_verdicts.0.lock(), Instant::now());
            verdicts.retain(|_, (_, expiry)| now < *expiry);
            for (key, result) in keys.into_iter().zip(results) {
                verdicts.insert(key, (result, now + VERDICT_LIFETIME));
            }
            drop(verdicts);
            node.queue.push_request(request);
        });
    }
}
