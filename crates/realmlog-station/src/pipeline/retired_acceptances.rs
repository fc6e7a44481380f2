//! Asks a realm's next station about an acceptance whose key it has since retired.
//!
//! The signature no longer proves its operator's consent. Its record of the acceptance does, since
//! only its current key can open the session on which it answers.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{Action, Event, Hash, OrganizationId, Transfer, decode, encode};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};
use tokio::time::Instant;

use crate::node::Node;
use crate::scheduling::{Request, Work};

/// The request is the hash of an acceptance, and the response whether the station has recorded it.
const ACCEPTANCE_CHANNEL: Channel = Channel::new(24, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A refusal is kept only for the request that waits for it, since the operator may accept at any time.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(60);
const MAX_ANSWERS: usize = 1024;

/// The recent answers by the acceptance's hash, each with its expiry.
#[derive(Default)]
pub(crate) struct AcceptanceAnswers(Mutex<HashMap<Hash, (bool, Instant)>>);

impl AcceptanceAnswers {
    fn get_answer(&self, leaf: &Hash) -> Option<bool> {
        let answer = self.0.lock().get(leaf).copied();
        answer.filter(|(_, expiry)| Instant::now() < *expiry).map(|(is_recorded, _)| is_recorded)
    }

    /// Returns whether the next station has recently confirmed the transfer in `event`.
    pub(super) fn is_confirmed(&self, event: &Event) -> bool {
        find_acceptance(event).is_some_and(|(_, leaf)| self.get_answer(&leaf) == Some(true))
    }

    fn insert_answer(&self, leaf: Hash, is_recorded: bool) {
        let (mut answers, now) = (self.0.lock(), Instant::now());
        answers.retain(|_, (_, expiry)| now < *expiry);
        if answers.len() >= MAX_ANSWERS {
            answers.clear();
        }
        let lifetime = if is_recorded { CONFIRMATION_LIFETIME } else { REFUSAL_LIFETIME };
        answers.insert(leaf, (is_recorded, now + lifetime));
    }
}

fn find_acceptance(event: &Event) -> Option<(OrganizationId, Hash)> {
    let Action::RealmTransfer(transfer) = &event.action else { return None };
    Some((
        transfer.station,
        Transfer::hash_acceptance(event.realm, transfer.station, transfer.tenure),
    ))
}

pub(super) fn register_acceptance_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, leaf, responder| {
        responder.respond(&encode(&(node.has_acceptance_record(leaf) == Ok(true))))
    });
    node.transport.register(ACCEPTANCE_CHANNEL, handler);
}

/// Takes the requests with a retired key's acceptance, and queues them again with the answers.
pub(super) fn defer_transfers(node: &Arc<Node>, requests: &mut Vec<Request>) {
    let list_questions = |request: &Request| -> Vec<_> {
        let events = request.jobs.iter().filter_map(|job| match &job.item {
            Work::Bare(event) => Some(&event.content),
            Work::Verified(event) => Some(&event.get_event().content),
            Work::Admitted(entry) => Some(&entry[0].event.content),
            Work::Lookup(_) => None,
        });
        let retired = events.filter(|event| node.has_retired_acceptance(&event.action));
        // The events are unverified, and the transport keeps dialing each organization that it has called.
        let is_listed =
            |station: &_| node.transport.directory().get_organization(station).is_some();
        let acceptances =
            retired.filter_map(find_acceptance).filter(|(station, _)| is_listed(station));
        acceptances.filter(|(_, leaf)| node.acceptance_answers.get_answer(leaf).is_none()).collect()
    };
    let is_young = |request: &Request| {
        request.jobs.first().is_some_and(|job| job.slot.get_age(Instant::now()) < CALL_TIMEOUT)
    };
    let needs_answer =
        |request: &mut Request| !list_questions(request).is_empty() && is_young(request);
    for request in requests.extract_if(.., needs_answer) {
        // A request with further transfers is deferred again.
        let (node, question) = (node.clone(), list_questions(&request).pop());
        tokio::spawn(async move {
            if let Some((station, leaf)) = question {
                let (link, payload) = (Link::Organization(station), encode(&leaf));
                let response =
                    node.transport.call(link, ACCEPTANCE_CHANNEL, &payload, CALL_TIMEOUT).await;
                let is_recorded = response.is_ok_and(|response| decode(&response) == Ok(true));
                node.acceptance_answers.insert_answer(leaf, is_recorded);
            }
            node.queue.push_request(request);
        });
    }
}
