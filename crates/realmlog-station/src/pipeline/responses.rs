//! Turns the responses of other organizations into outcomes.

use realmlog_engine::sequencer::{Message, Outbound, Response, Retry};
use realmlog_protocol::{ErrorCode, OrganizationId, Outcome, decode};
use realmlog_transport::TransportError;

use super::Input;
use super::admission::find_station;
use super::foreign_receipts::{ExpectedReceipt, replace_invalid_receipts};
use super::forwarding::{describe_failure, find_session};
use super::stage_output::StageOutput;
use crate::node::Node;

/// A peer's message is copied for each event, and kept in the list of denials.
const MAX_MESSAGE_BYTES: usize = 2 << 10;

/// Answers the events of `responses`, or queues them for another attempt.
pub(super) fn answer_responses(node: &Node, responses: Vec<Response>, output: &mut StageOutput) {
    let event_count = responses.iter().map(|response| response.message.jobs.len()).sum();
    let mut outcomes = Vec::with_capacity(event_count);
    responses.iter().for_each(|response| outcomes.extend(decode_outcomes(response)));
    let expected = responses.iter().flat_map(|Response { message, .. }| {
        let sender = message.route.organization;
        message.jobs.iter().map(move |job| (sender, describe_receipt(node, &job.item, sender)))
    });
    replace_invalid_receipts(node, expected, &mut outcomes);
    output.answers.reserve(event_count);
    let mut outcomes = outcomes.into_iter();
    for response in responses {
        answer_message(node, response.message, &mut outcomes, output);
    }
}

/// Returns one outcome for each event of the response's message.
fn decode_outcomes(Response { message, result, .. }: &Response) -> Vec<Outcome> {
    let event_count = message.jobs.len();
    let decoded = result.as_ref().map_err(Clone::clone).and_then(|payload| {
        // The length comes first, so that a long list is never decoded.
        let is_complete = payload.starts_with(&(event_count as u32).to_le_bytes());
        let outcomes = is_complete.then(|| decode::<Vec<Outcome>>(payload).ok()).flatten();
        let mut outcomes = outcomes.ok_or_else(|| {
            describe_failure(message.route.organization, &TransportError::NoResponse)
        })?;
        outcomes.iter_mut().for_each(truncate_message);
        Ok(outcomes)
    });
    decoded.unwrap_or_else(|failure| vec![Outcome::Unknown(failure); event_count])
}

/// `destination` is the organization to which `item` was sent.
fn describe_receipt(node: &Node, item: &Outbound, destination: OrganizationId) -> ExpectedReceipt {
    let (event, event_id) = item.get_event();
    let realm = event.get_target_realm(event_id);
    let station = match item {
        Outbound::Bare(event) => find_station(node, event).ok().flatten(),
        _ => None,
    };
    ExpectedReceipt { event_id, realm, station: station.unwrap_or(destination) }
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
fn answer_message(
    node: &Node,
    message: Message,
    outcomes: impl Iterator<Item = Outcome>,
    output: &mut StageOutput,
) {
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
            outcome => output.answers.add_outcome(job.slot, outcome),
        }
    }
    if let Some(failure) = failure {
        let organization = message.route.organization;
        let needs_connection = find_session(node, organization).is_none();
        let retry = Retry { organization, jobs: failed_jobs, failure, needs_connection };
        output.push_input(Input::Retry(retry));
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
