//! A request on the leader: its events, and the slots through which each gets an outcome.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use realmlog_core::VerifiedEvent;
use realmlog_protocol::{
    Body, Entry, EvidenceId, OrganizationId, Outcome, Rejection, SignedEvent, encode, reject,
};
use realmlog_transport::Responder;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::budget::Reservation;
use super::send_window::WindowShare;
use crate::errors::{convert_to_outcome, weaken_refusal};
use crate::pipeline::Lookup;

/// What one event counts for, beside its body, in memory bounds and in fair shares.
const EVENT_OVERHEAD_BYTES: usize = 1024;

pub(crate) fn estimate_event_bytes(body: &Option<Body>) -> usize {
    EVENT_OVERHEAD_BYTES + body.as_ref().map_or(0, |body| body.content.len())
}

pub(crate) fn estimate_job_bytes<'a, Stage: 'a>(
    jobs: impl IntoIterator<Item = &'a Job<Stage>>,
) -> usize {
    jobs.into_iter().map(|job| estimate_event_bytes(&job.body)).sum()
}

/// The unit of fairness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Sender {
    /// A client, named by the bundle of its request's first event.
    Signer(EvidenceId),
    /// Another organization's leader.
    Peer(OrganizationId),
}

/// One event, at the stage in which it enters a cycle.
pub(crate) enum Work {
    /// From a client, or relayed by another organization.
    Bare(SignedEvent),
    /// Verified in an earlier cycle, in which it did not reach its station.
    Verified(VerifiedEvent),
    /// Admitted by another organization.
    Admitted(Entry),
    /// Refused by its own organization, which asks whether an earlier copy has committed.
    Lookup(Lookup),
}

/// An event at any stage, with what travels beside it.
pub(crate) struct Job<Stage> {
    pub item: Stage,
    pub body: Option<Body>,
    pub slot: Slot,
}

impl<Stage> Job<Stage> {
    pub fn map_item<Next>(self, convert: impl FnOnce(Stage) -> Next) -> Job<Next> {
        Job { item: convert(self.item), body: self.body, slot: self.slot }
    }
}

/// Events that stay in one cycle, which keeps their order.
pub(crate) struct Request {
    pub sender: Sender,
    pub jobs: Vec<Job<Work>>,
}

/// Where the outcomes of a request go.
pub(crate) enum Reply {
    Local(oneshot::Sender<Vec<Outcome>>),
    Remote(Responder),
}

impl Reply {
    pub fn send_outcomes(self, outcomes: Vec<Outcome>) {
        match self {
            Self::Local(sender) => drop(sender.send(outcomes)),
            Self::Remote(responder) => responder.respond(&encode(&outcomes)),
        }
    }
}

/// Sends the reply when the last slot is gone, so that no path can leave a request unanswered.
pub(super) struct Completion {
    pub sender: Sender,
    pub arrival_time: Instant,
    /// Whether the request holds no content, only changes of membership or settings.
    pub is_urgent: bool,
    pub outcomes: Mutex<Vec<Option<Outcome>>>,
    pub reply: Option<Reply>,
    pub _reservation: Reservation<Sender>,
}

impl Drop for Completion {
    fn drop(&mut self) {
        let build_default =
            || Outcome::Unknown(reject!(StationUnavailable, "the node is shutting down"));
        let outcomes = std::mem::take(self.outcomes.get_mut()).into_iter();
        if let Some(reply) = self.reply.take() {
            reply.send_outcomes(
                outcomes.map(|outcome| outcome.unwrap_or_else(build_default)).collect(),
            );
        }
    }
}

/// The right to answer one event of a request.
pub(crate) struct Slot {
    completion: Arc<Completion>,
    index: usize,
    /// Set once an attempt has left for another organization and brought back no verdict.
    pub is_in_doubt: bool,
    /// Cleared when the event first enters a cycle.
    pub(super) is_new: bool,
    /// Held from the decision to send the event to another station until that attempt ends.
    pub window_share: Option<Arc<WindowShare>>,
}

impl Slot {
    pub(super) fn new(completion: &Arc<Completion>, index: usize) -> Self {
        Self {
            completion: completion.clone(),
            index,
            is_in_doubt: false,
            is_new: true,
            window_share: None,
        }
    }

    pub fn get_sender(&self) -> Sender {
        self.completion.sender
    }

    /// Returns the time from the arrival of the request to `now`. Use one `now` for all the events
    /// of a request, so that a timeout never separates them.
    pub fn get_age(&self, now: Instant) -> Duration {
        now - self.completion.arrival_time
    }

    pub fn is_urgent(&self) -> bool {
        self.completion.is_urgent
    }

    pub fn send_outcome(self, outcome: Outcome) {
        let outcome = if self.is_in_doubt { weaken_refusal(outcome) } else { outcome };
        self.completion.outcomes.lock()[self.index] = Some(outcome);
    }

    pub fn send_rejection(self, rejection: Rejection) {
        self.send_outcome(convert_to_outcome(rejection));
    }
}

/// Answers every job with `rejection`.
pub(crate) fn reject_jobs<Stage>(
    jobs: impl IntoIterator<Item = Job<Stage>>,
    rejection: &Rejection,
) {
    jobs.into_iter().for_each(|job| job.slot.send_rejection(rejection.clone()));
}
