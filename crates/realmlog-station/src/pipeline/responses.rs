//! Turns the responses of other organizations into outcomes.
//!
//! One response holds few receipts, but costs a signature check and a write to each client's socket.
//! So all that one tick has read are handled together.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use realmlog_protocol::{ErrorCode, Outcome, decode};
use realmlog_transport::TransportError;

use super::foreign_receipts::replace_invalid_receipts;
use super::forwarding::{Message, Outbound, describe_failure, retry_later};
use crate::node::Node;

/// Verifying more receipts than this costs more than waking a worker.
const MAX_INLINE_RECEIPTS: usize = 64;
/// A peer's message is copied for each event, and kept in the list of denials.
const MAX_MESSAGE_BYTES: usize = 2 << 10;

type Response = (Message, Result<Bytes, TransportError>);

/// The responses that wait. Their events hold a share of the queue's budget.
#[derive(Default)]
pub(crate) struct ResponsePool(Mutex<Vec<Response>>);

impl ResponsePool {
    /// Returns whether `response` is the first, whose task must handle all.
    fn add_response(&self, response: Response) -> bool {
        let mut responses = self.0.lock();
        responses.push(response);
        responses.len() == 1
    }
}

/// Answers the events of `message`, or queues them for another attempt.
pub(super) async fn handle_response(
    node: Arc<Node>,
    message: Message,
    result: Result<Bytes, TransportError>,
    is_late: bool,
) {
    if is_late && message.jobs.len() <= MAX_INLINE_RECEIPTS {
        return deliver_responses(&node, vec![(message, result)]);
    }
    if !node.response_pool.add_response((message, result)) {
        return;
    }
    let _hold = node.transport.ticker().join_tick().await;
    let responses = std::mem::take(&mut *node.response_pool.0.lock());
    let event_count: usize = responses.iter().map(|(message, _)| message.jobs.len()).sum();
    match event_count > MAX_INLINE_RECEIPTS {
        true => node.workers.clone().spawn_job(move || deliver_responses(&node, responses)),
        false => deliver_responses(&node, responses),
    }
}

fn deliver_responses(node: &Arc<Node>, responses: Vec<Response>) {
    let (mut outcomes, mut expected) = (Vec::new(), Vec::new());
    for (Message { route, jobs }, result) in &responses {
        jobs.iter().for_each(|job| job.slot.prefetch_request());
        let sender = route.organization;
        expected.extend(jobs.iter().map(|job| (sender, job.item.describe_receipt(node, sender))));
        let decoded = result.as_ref().and_then(|payload| {
            // The length comes first, so that a long list is never decoded.
            let is_complete = payload.starts_with(&(jobs.len() as u32).to_le_bytes());
            let outcomes = is_complete.then(|| decode::<Vec<Outcome>>(payload).ok());
            let mut outcomes = outcomes.flatten().ok_or(&TransportError::NoResponse)?;
            outcomes.iter_mut().for_each(truncate_message);
            Ok(outcomes)
        });
        outcomes.extend(decoded.unwrap_or_else(|error| {
            vec![Outcome::Unknown(describe_failure(route.organization, error)); jobs.len()]
        }));
    }
    replace_invalid_receipts(node, expected.into_iter(), &mut outcomes);
    let mut outcomes = outcomes.into_iter();
    responses.into_iter().for_each(|(message, _)| answer_message(node, message, &mut outcomes));
}

fn truncate_message(outcome: &mut Outcome) {
    if let Outcome::Refused(rejection) | Outcome::Expired(rejection) | Outcome::Unknown(rejection) =
        outcome
        && rejection.message.len() > MAX_MESSAGE_BYTES
    {
        let length = rejection.message.floor_char_boundary(MAX_MESSAGE_BYTES);
        rejection.message = rejection.message[..length].to_owned();
    }
}

/// Takes one of `outcomes` for each event of `message`.
fn answer_message(node: &Arc<Node>, message: Message, outcomes: impl Iterator<Item = Outcome>) {
    let (mut failed_jobs, mut failure) = (Vec::new(), None);
    for (mut job, outcome) in message.jobs.into_iter().zip(outcomes) {
        match outcome {
            // A station gives this code to all the remaining events of a realm, so a retry keeps
            // their order.
            Outcome::Unknown(rejection) if rejection.code == ErrorCode::StationUnavailable => {
                job.slot.is_in_doubt = true;
                failed_jobs.push(job.map_item(Outbound::into_event));
                failure = Some(rejection);
            }
            outcome => job.slot.send_outcome(outcome),
        }
    }
    if let Some(failure) = failure {
        retry_later(node, message.route.organization, failed_jobs, || failure);
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Rejection;

    use super::*;

    #[test]
    fn long_message_is_truncated_and_releases_its_allocation() {
        let mut outcome =
            Outcome::Refused(Rejection::new(ErrorCode::NotAuthor, "€".repeat(1 << 20)));
        truncate_message(&mut outcome);
        let Outcome::Refused(Rejection { message, .. }) = outcome else { unreachable!() };
        assert_eq!(message, "€".repeat(MAX_MESSAGE_BYTES / 3));
        assert!(message.capacity() <= MAX_MESSAGE_BYTES);
    }
}
