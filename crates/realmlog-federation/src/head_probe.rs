//! Finds a station's head with history requests alone, which every build answers.

use std::time::Duration;

use futures::future::join_all;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{RealmId, encode};
use realmlog_transport::{Link, Transport};

use crate::context::decode_response;
use crate::error::FederationError;
use crate::wire::{PageRequest, REQUEST_CHANNEL, Request};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the most commits that a node of the station of `head` serves of that realm. Returns
/// `None` unless a majority of those nodes answers and has reached `head`.
pub async fn probe_commit_count(transport: &Transport, head: RealmHead) -> Option<u64> {
    let nodes = transport.directory().list_nodes(&head.station);
    let searches = nodes.iter().map(|node| {
        Probe { transport, link: Link::Bulk(*node), realm: head.realm }
            .find_last_number(head.number)
    });
    let numbers = Vec::from_iter(join_all(searches).await.into_iter().flatten());
    numbers.iter().max().filter(|_| numbers.len() > nodes.len() / 2)?.checked_add(1)
}

/// Asks one node.
pub(crate) struct Probe<'a> {
    pub transport: &'a Transport,
    pub link: Link,
    pub realm: RealmId,
}

impl Probe<'_> {
    /// Searches upwards from `first_number` in doubling steps, and then by bisection.
    pub async fn find_last_number(self, first_number: u64) -> Option<u64> {
        if !self.has_commit(first_number).await? {
            return None;
        }
        let (mut present_number, mut step) = (first_number, 1u64);
        while self.has_commit(present_number.checked_add(step)?).await? {
            (present_number, step) = (present_number + step, step.checked_mul(2)?);
        }
        while step > 1 {
            step /= 2;
            if self.has_commit(present_number + step).await? {
                present_number += step;
            }
        }
        Some(present_number)
    }

    async fn has_commit(&self, number: u64) -> Option<bool> {
        let page = PageRequest::for_commit(self.realm, number, 1);
        let request = encode(&Request::History(page));
        let response = self.transport.call(self.link, REQUEST_CHANNEL, &request, PROBE_TIMEOUT);
        match decode_response(&response.await.ok()?) {
            Ok(_) => Some(true),
            Err(FederationError::NotFound) => Some(false),
            Err(_) => None,
        }
    }
}
