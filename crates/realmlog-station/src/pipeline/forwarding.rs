//! Sends events to another organization's leader.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use realmlog_engine::sequencer::{
    Answers, Class, Job, Lookup, Message, Outbound, Response, Retry, estimate_job_bytes,
};
use realmlog_protocol::{OrganizationId, Rejection, encode_with_capacity, reject};
use realmlog_transport::{Link, Priority, ProtocolVersion, Session, TransportError};
use tokio::time::{Instant, timeout};

use super::Input;
use super::rules_versions::check_receiver;
use super::stage_output::{StageOutput, Step};
use super::wire::{EVENT_CHANNEL, WireItem};
use crate::node::Node;

/// How long content may be in transit before its outcome is unknown. It is delivered all the same.
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(60);

/// Passes `message` to the sequencer, in the encoding that its receiver reads.
pub(super) fn encode_message(node: &Node, mut message: Message, output: &mut StageOutput) {
    let Some(session) = find_session(node, message.route.organization) else {
        return output.push_input(build_message_retry(message));
    };
    if session.protocol_version() < ProtocolVersion::V3 {
        message.jobs = refuse_undecodable_events(&session, message.jobs, &mut output.answers);
        if message.jobs.is_empty() {
            return;
        }
    }
    let items = message.jobs.iter().map(convert_to_wire_item);
    let items = Vec::from_iter(items.chain(build_batch_item(&message.jobs)));
    let payload = encode_with_capacity(&items, estimate_job_bytes(&message.jobs));
    output.push_input(Input::Message(message, payload));
}

pub(super) fn send_message(
    node: &Node,
    message: Message,
    payload: &[u8],
    output: &mut StageOutput,
) {
    let Some(session) = find_session(node, message.route.organization) else {
        return output.push_input(build_message_retry(message));
    };
    let request_timeout = node.config.request_timeout;
    let (channel, max_duration) = match message.route.class {
        Class::Urgent => (EVENT_CHANNEL.with_priority(Priority::High), request_timeout),
        Class::Content | Class::Relay => (EVENT_CHANNEL, request_timeout + MAX_TRANSFER_DURATION),
    };
    let response = session.call_with_idle_timeout(channel, payload, request_timeout);
    node.counters.events_forwarded.add(message.jobs.len());
    let (start_time, deadline) = (Instant::now(), node.transport.ticker().get_response_deadline());
    output.push_wait(async move {
        let result = timeout(max_duration, response).await;
        let result = result.unwrap_or(Err(TransportError::Timeout(max_duration)));
        let result = result.map_err(|error| describe_failure(message.route.organization, &error));
        let now = Instant::now();
        let is_late = deadline.is_some_and(|deadline| now > deadline);
        Step::Input(Input::Response(Response {
            message,
            result,
            latency: now - start_time,
            is_late,
        }))
    });
}

pub(super) fn find_session(node: &Node, organization: OrganizationId) -> Option<Session> {
    node.transport.get_session(Link::Organization(organization))
}

/// Returns the input that keeps the events of a message until there is a session to its receiver.
fn build_message_retry(Message { route, jobs }: Message) -> Input {
    let organization = route.organization;
    let jobs = jobs.into_iter().map(|job| job.map_item(Outbound::into_event)).collect();
    let failure = describe_failure(organization, &TransportError::NotConnected);
    Input::Retry(Retry { organization, jobs, failure, needs_connection: true })
}

pub(super) async fn connect(node: Arc<Node>, organization: OrganizationId) -> Step {
    let (link, mut health) = (Link::Organization(organization), node.consensus.watch_health());
    let is_connected = tokio::select! {
        result = node.transport.connect(link, node.config.request_timeout) => result.is_ok(),
        _ = health.wait_for(|health| !health.is_leader()) => false,
    };
    Step::Input(Input::ConnectEnded { organization, is_connected })
}

/// Returns the `jobs` that the peer of `session` can decode, and refuses the others.
fn refuse_undecodable_events(
    session: &Session,
    jobs: Vec<Job<Outbound>>,
    answers: &mut Answers,
) -> Vec<Job<Outbound>> {
    let select_job = |job: Job<Outbound>| match check_receiver(session, job.item.get_event().0) {
        Ok(()) => Some(job),
        Err(rejection) => {
            answers.refuse_copy(job.slot, rejection);
            None
        }
    };
    jobs.into_iter().filter_map(select_job).collect()
}

/// Returns the item that tells the receiver which events belong to one batch, unless no batch has an
/// event that can commit beside another.
fn build_batch_item(jobs: &[Job<Outbound>]) -> Option<WireItem<'static>> {
    let batches = jobs.chunk_by(|left, right| left.slot.is_in_batch_of(&right.slot));
    let may_commit = |job: &Job<Outbound>| !matches!(job.item, Outbound::Lookup(..));
    batches.clone().find(|batch| batch.len() > 1 && batch.iter().any(may_commit))?;
    let lengths = Vec::from_iter(batches.map(<[_]>::len));
    Some(WireItem::Lookup(Cow::Owned(Lookup::from_batch_lengths(&lengths))))
}

fn convert_to_wire_item(job: &Job<Outbound>) -> WireItem<'_> {
    let body = Cow::Borrowed(&job.body);
    match &job.item {
        Outbound::Admitted(entry) => WireItem::Admitted(Cow::Borrowed(entry.get_entry()), body),
        Outbound::Lookup(_, lookup) => WireItem::Lookup(Cow::Borrowed(lookup)),
        Outbound::Bare(event) => WireItem::Bare(Cow::Borrowed(event.get_event()), body),
    }
}

pub(super) fn describe_failure(organization: OrganizationId, error: &TransportError) -> Rejection {
    reject!(StationUnavailable, "organization {organization} did not answer: {error}")
}
