//! Sends events to another organization's leader, and queues them again if that fails.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use realmlog_core::{VerifiedEntry, VerifiedEvent};
use realmlog_protocol::{Event, EventId, OrganizationId, Rejection, encode_with_capacity, reject};
use realmlog_transport::{Link, Priority, ProtocolVersion, Session, TransportError};
use tokio::time::Instant;

use super::Lookup;
use super::admission::find_station;
use super::batch_order::list_batch_lengths;
use super::foreign_receipts::ExpectedReceipt;
use super::responses::handle_response;
use super::rules_versions::check_receiver;
use super::wire::{EVENT_CHANNEL, WireItem};
use crate::node::Node;
use crate::scheduling::{Job, estimate_job_bytes, reject_jobs};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long content may be in transit before its outcome is unknown. It is delivered all the same.
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(60);

/// Events of different classes travel in separate messages, because a message is answered whole.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Urgent,
    Content,
    /// Bare events on their way to their signer's organization.
    Relay,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub organization: OrganizationId,
    pub class: Class,
}

/// An event that is leaving. Each variant keeps the verified event for a retry.
pub(super) enum Outbound {
    Admitted(VerifiedEntry),
    Lookup(VerifiedEvent, Lookup),
    Bare(VerifiedEvent),
}

impl Outbound {
    fn get_event(&self) -> (&Event, EventId) {
        match self {
            Self::Admitted(entry) => (entry.get_event(), entry.get_event_id()),
            Self::Lookup(event, _) | Self::Bare(event) => (event.get_event(), event.get_event_id()),
        }
    }

    /// `destination` is the organization to which the event was sent.
    pub fn describe_receipt(&self, node: &Node, destination: OrganizationId) -> ExpectedReceipt {
        let (event, event_id) = self.get_event();
        let realm = event.get_target_realm(event_id);
        let station = match self {
            Self::Bare(event) => find_station(node, event).ok().flatten(),
            _ => None,
        };
        ExpectedReceipt { event_id, realm, station: station.unwrap_or(destination) }
    }

    pub fn into_event(self) -> VerifiedEvent {
        match self {
            Self::Admitted(entry) => entry.into_verified_event(),
            Self::Lookup(event, _) | Self::Bare(event) => event,
        }
    }
}

pub(super) struct Message {
    pub route: Route,
    pub jobs: Vec<Job<Outbound>>,
}

pub(super) fn send_message(node: &Arc<Node>, Message { route, mut jobs }: Message) {
    let organization = route.organization;
    let Some(session) = node.transport.get_session(Link::Organization(organization)) else {
        let jobs = jobs.into_iter().map(|job| job.map_item(Outbound::into_event)).collect();
        return retry_later(node, organization, jobs, || {
            describe_failure(organization, &TransportError::NotConnected)
        });
    };
    if session.protocol_version() < ProtocolVersion::V3 {
        jobs = refuse_undecodable_events(&session, jobs);
        if jobs.is_empty() {
            return;
        }
    }
    let channel = match route.class {
        Class::Urgent => EVENT_CHANNEL.with_priority(Priority::High),
        Class::Content | Class::Relay => EVENT_CHANNEL,
    };
    let (mut items, byte_count): (Vec<_>, _) =
        (jobs.iter().map(convert_to_wire_item).collect(), estimate_job_bytes(&jobs));
    items.extend(build_batch_item(&jobs));
    let payload = encode_with_capacity(&items, byte_count);
    let response = session.call_with_idle_timeout(channel, &payload, node.config.request_timeout);
    let max_duration = match route.class {
        Class::Urgent => node.config.request_timeout,
        Class::Content | Class::Relay => node.config.request_timeout + MAX_TRANSFER_DURATION,
    };
    node.counters.events_forwarded.add(jobs.len());
    let (node, start_time) = (node.clone(), Instant::now());
    let deadline = node.transport.ticker().get_response_deadline();
    tokio::spawn(async move {
        let response = tokio::time::timeout(max_duration, response).await;
        let response = response.unwrap_or(Err(TransportError::Timeout(max_duration)));
        if response.is_ok() && route.class == Class::Content {
            node.send_windows.record_answer(organization, byte_count, start_time.elapsed());
        }
        let is_late = deadline.is_some_and(|deadline| Instant::now() > deadline);
        handle_response(node, Message { route, jobs }, response, is_late).await;
    });
}

/// Returns the `jobs` that the peer of `session` can decode, and refuses the others.
fn refuse_undecodable_events(session: &Session, jobs: Vec<Job<Outbound>>) -> Vec<Job<Outbound>> {
    let select_job = |job: Job<Outbound>| match check_receiver(session, job.item.get_event().0) {
        Ok(()) => Some(job),
        Err(rejection) => {
            job.slot.refuse_copy(rejection);
            None
        }
    };
    jobs.into_iter().filter_map(select_job).collect()
}

/// Returns the item that tells the receiver which events belong to one batch, if that matters.
fn build_batch_item(jobs: &[Job<Outbound>]) -> Option<WireItem<'static>> {
    let lengths = list_batch_lengths(jobs, |item| match item {
        Outbound::Admitted(entry) => Some(entry.get_event()),
        Outbound::Bare(event) => Some(event.get_event()),
        Outbound::Lookup(..) => None,
    })?;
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

/// Queues `jobs` for a new admission once `organization` is reachable. Those that time out first,
/// or do not fit in its share of memory, are answered with the result of `build_failure`.
pub(super) fn retry_later(
    node: &Arc<Node>,
    organization: OrganizationId,
    mut jobs: Vec<Job<VerifiedEvent>>,
    build_failure: impl FnOnce() -> Rejection,
) {
    let now = Instant::now();
    let Some(age) = jobs.iter().map(|job| job.slot.get_age(now)).min() else { return };
    let failure = build_failure();
    jobs.iter_mut().for_each(|job| job.slot.window_share = None);
    let reservation = node.retry_budget.try_reserve(organization, estimate_job_bytes(&jobs));
    if reservation.is_none() {
        return reject_jobs(jobs, &failure);
    }
    let node = node.clone();
    tokio::spawn(async move {
        wait_before_retry(&node, organization, age).await;
        drop(reservation);
        let (now, is_leader) = (Instant::now(), node.is_leader());
        let (jobs, failed_jobs): (Vec<_>, Vec<_>) = jobs
            .into_iter()
            .partition(|job| is_leader && job.slot.get_age(now) < node.config.request_timeout);
        reject_jobs(failed_jobs, &failure);
        node.counters.events_retried.add(jobs.len());
        node.queue.resume_jobs(organization, jobs);
    });
}

async fn wait_before_retry(node: &Node, organization: OrganizationId, age: Duration) {
    let link = Link::Organization(organization);
    if organization != node.organization && node.transport.get_session(link).is_none() {
        let mut health = node.consensus.watch_health();
        tokio::select! {
            result = node.transport.connect(link, node.config.request_timeout.saturating_sub(age)) => if result.is_ok() { return },
            _ = health.wait_for(|health| !health.is_leader()) => return,
        }
    }
    tokio::time::sleep((age / 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
}

pub(super) fn describe_failure(organization: OrganizationId, error: &TransportError) -> Rejection {
    reject!(StationUnavailable, "organization {organization} did not answer: {error}")
}
