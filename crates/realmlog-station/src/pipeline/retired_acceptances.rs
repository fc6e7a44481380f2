//! Asks a realm's next station about an acceptance whose key it has since retired.
//!
//! The signature no longer proves its operator's consent. Its record of the acceptance does, since
//! only its current key can open the session on which it answers.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use realmlog_protocol::{Action, Event, Hash, OrganizationId, Transfer, decode, encode};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};
use tokio::time::Instant;

use crate::node::Node;
use crate::scheduling::Request;

/// The request is the hash of an acceptance, and the response whether the station has recorded it.
const ACCEPTANCE_CHANNEL: Channel = Channel::new(24, Priority::Normal);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A refusal is kept only for the request that waits for it, since the operator may accept at any time.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(60);
/// The most confirmations, and the most refusals, that are kept of one station.
const MAX_ANSWERS: usize = 1024;
const MAX_CONCURRENT_QUESTIONS: usize = 256;
/// Precedes the next scan of a request that has more questions than that.
const RESCAN_DELAY: Duration = Duration::from_millis(250);

/// The next station, and the hash of its acceptance.
type Question = (OrganizationId, Hash);
type Expiries = HashMap<Hash, Instant>;

/// The recent answers by station and value, so that forged acceptances evict no confirmation.
#[derive(Default)]
pub(crate) struct AcceptanceAnswers(Mutex<HashMap<(OrganizationId, bool), Expiries>>);

impl AcceptanceAnswers {
    fn get_answer(&self, (station, leaf): Question) -> Option<bool> {
        let answers = self.0.lock();
        [true, false].into_iter().find(|is_recorded| {
            let expiry = answers.get(&(station, *is_recorded)).and_then(|leaves| leaves.get(&leaf));
            expiry.is_some_and(|expiry| Instant::now() < *expiry)
        })
    }

    /// Returns whether the next station has recently confirmed the transfer in `event`.
    pub(super) fn is_confirmed(&self, event: &Event) -> bool {
        find_acceptance(event).is_some_and(|question| self.get_answer(question) == Some(true))
    }

    fn insert_answer(&self, (station, leaf): Question, is_recorded: bool) {
        let (mut answers, now) = (self.0.lock(), Instant::now());
        let answers = answers.entry((station, is_recorded)).or_default();
        answers.retain(|_, expiry| now < *expiry);
        if answers.len() >= MAX_ANSWERS {
            answers.clear();
        }
        let lifetime = if is_recorded { CONFIRMATION_LIFETIME } else { REFUSAL_LIFETIME };
        answers.insert(leaf, now + lifetime);
    }
}

pub(crate) fn find_acceptance(event: &Event) -> Option<Question> {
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
        let events = request.jobs.iter().filter_map(|job| job.item.get_event());
        let retired = events.filter(|event| node.has_retired_acceptance(&event.action));
        // The events are unverified, and the transport keeps dialing each organization that it has called.
        let is_listed =
            |station: &_| node.transport.directory().get_organization(station).is_some();
        let acceptances = retired.filter_map(|event| Some((event.realm, find_acceptance(event)?)));
        acceptances
            .filter(|(_, (station, _))| is_listed(station))
            .filter(|(_, question)| node.acceptance_answers.get_answer(*question).is_none())
            .collect()
    };
    let is_young = |request: &Request| {
        request.jobs.first().is_some_and(|job| job.slot.get_age(Instant::now()) < CALL_TIMEOUT)
    };
    let needs_answer =
        |request: &mut Request| !list_questions(request).is_empty() && is_young(request);
    for request in requests.extract_if(.., needs_answer) {
        // A request with further transfers is deferred again.
        let (node, questions) = (node.clone(), list_questions(&request));
        tokio::spawn(async move {
            let ask_station = async |(realm, question @ (station, leaf)): (_, Question)| {
                let (link, payload) = (Link::Organization(station), encode(&leaf));
                let response =
                    node.transport.call(link, ACCEPTANCE_CHANNEL, &payload, CALL_TIMEOUT).await;
                let is_recorded = response.is_ok_and(|response| decode(&response) == Ok(true));
                if is_recorded {
                    node.announce_pending_transfer(realm, station, leaf).await;
                }
                node.acceptance_answers.insert_answer(question, is_recorded);
            };
            let is_last_scan = questions.len() <= MAX_CONCURRENT_QUESTIONS;
            join_all(questions.into_iter().take(MAX_CONCURRENT_QUESTIONS).map(ask_station)).await;
            if !is_last_scan {
                tokio::time::sleep(RESCAN_DELAY).await;
            }
            node.queue.push_request(request);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forged_acceptances_evict_no_confirmation() {
        let [honest, dishonest] = [1, 2].map(|byte| OrganizationId(Hash([byte; 32])));
        let answers = AcceptanceAnswers::default();
        answers.insert_answer((honest, Hash::ZERO), true);
        for _ in 0..=MAX_ANSWERS {
            answers.insert_answer((honest, Hash(rand::random())), false);
            answers.insert_answer((dishonest, Hash(rand::random())), true);
        }
        assert_eq!(answers.get_answer((honest, Hash::ZERO)), Some(true));
    }
}
