//! A request on the leader: its events, and the slots through which each gets an outcome.

use std::iter::{Enumerate, RepeatN, repeat_n};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use realmlog_core::{BoxedEntry, VerifiedEvent};
use realmlog_crypto::prefetch_value;
use realmlog_protocol::{
    Body, OrganizationId, Outcome, Rejection, SignedEvent, encode_with_capacity, reject,
};
use realmlog_transport::Responder;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Sender;
use super::budget::Reservation;
use super::send_window::WindowShare;
use crate::errors::{convert_to_outcome, make_retryable, weaken_refusal};
use crate::pipeline::Lookup;

/// What one event counts for, beside its body, in memory bounds and in fair shares.
pub(super) const EVENT_OVERHEAD_BYTES: usize = 1024;
/// The encoded size of a typical receipt, rounded up.
const ENCODED_OUTCOME_BYTES: usize = 704;

pub(crate) fn estimate_event_bytes(body: &Option<Body>) -> usize {
    EVENT_OVERHEAD_BYTES + body.as_ref().map_or(0, |body| body.content.len())
}

pub(crate) fn estimate_job_bytes<'a, Stage: 'a>(
    jobs: impl IntoIterator<Item = &'a Job<Stage>>,
) -> usize {
    jobs.into_iter().map(|job| estimate_event_bytes(&job.body)).sum()
}

/// Returns the Borsh encoding of `outcomes`.
pub fn encode_outcomes(outcomes: &[Outcome]) -> Vec<u8> {
    encode_with_capacity(&outcomes, outcomes.len() * ENCODED_OUTCOME_BYTES)
}

/// One event, at the stage in which it enters a cycle.
pub(crate) enum Work {
    /// From a client, or relayed by another organization.
    Bare(Box<SignedEvent>),
    /// Verified in an earlier cycle, in which it did not reach its station.
    Verified(VerifiedEvent),
    /// Admitted by another organization.
    Admitted(BoxedEntry),
    /// Refused by its own organization, which asks whether an earlier copy has committed.
    Lookup(Box<Lookup>),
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

/// Receives the outcomes of a request, with the token under which it was submitted.
pub(crate) type OutcomeHandler = dyn Fn(usize, &[Outcome]) + Send + Sync;

/// Where the outcomes of a request go.
pub(crate) enum Reply {
    Task(oneshot::Sender<Vec<Outcome>>),
    Handler(Arc<OutcomeHandler>, usize),
    Remote(Responder),
}

impl Reply {
    pub fn send_outcomes(self, outcomes: impl AsRef<[Outcome]> + Into<Vec<Outcome>>) {
        match self {
            Self::Task(sender) => drop(sender.send(outcomes.into())),
            Self::Handler(handler, token) => handler(token, outcomes.as_ref()),
            Self::Remote(responder) => responder.respond(&encode_outcomes(outcomes.as_ref())),
        }
    }
}

/// Sends the reply when the last slot is gone, so that no path can leave a request unanswered.
pub(super) struct Completion {
    sender: Sender,
    event_count: usize,
    /// Empty until the first outcome. A request of one event never uses it.
    outcomes: Mutex<Vec<Option<Outcome>>>,
    reply: Option<(Reply, Reservation<Sender>)>,
}

impl Completion {
    pub fn new(
        sender: Sender,
        event_count: usize,
        reply: Reply,
        reservation: Reservation<Sender>,
    ) -> Arc<Self> {
        let (outcomes, reply) = (Mutex::default(), Some((reply, reservation)));
        Arc::new(Self { sender, event_count, outcomes, reply })
    }

    /// Releases the request's memory, which a client that has its answer may use again at once.
    fn take_reply(&mut self) -> Option<Reply> {
        self.reply.take().map(|(reply, _reservation)| reply)
    }
}

impl Drop for Completion {
    fn drop(&mut self) {
        let Some(reply) = self.take_reply() else { return };
        let build_default =
            || Outcome::Unknown(reject!(StationUnavailable, "the node is shutting down"));
        let mut outcomes = std::mem::take(self.outcomes.get_mut());
        outcomes.resize(self.event_count, None);
        let outcomes = outcomes.into_iter().map(|outcome| outcome.unwrap_or_else(build_default));
        reply.send_outcomes(outcomes.collect::<Vec<_>>());
    }
}

/// The slots of one request, in order.
pub(super) struct Slots {
    completions: Enumerate<RepeatN<Arc<Completion>>>,
    arrival_time: Instant,
    is_urgent: bool,
}

impl Slots {
    pub fn new(completion: Arc<Completion>, is_urgent: bool) -> Self {
        let event_count = completion.event_count;
        let completions = repeat_n(completion, event_count).enumerate();
        Self { completions, arrival_time: Instant::now(), is_urgent }
    }
}

impl Iterator for Slots {
    type Item = Slot;

    fn next(&mut self) -> Option<Slot> {
        let (index, completion) = self.completions.next()?;
        let is_client = matches!(completion.sender, Sender::Client(..));
        Some(Slot {
            completion,
            batch_index: if is_client { 0 } else { index as u32 },
            index: index as u32,
            arrival_time: self.arrival_time,
            is_urgent: self.is_urgent,
            is_in_doubt: false,
            is_new: true,
            is_bare: true,
            window_share: None,
        })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.completions.size_hint()
    }
}

/// The right to answer one event of a request.
pub(crate) struct Slot {
    completion: Arc<Completion>,
    index: u32,
    /// A client's request is one batch, and a peer's holds many.
    pub(super) batch_index: u32,
    arrival_time: Instant,
    /// Whether the request holds no content, only changes of membership or settings.
    is_urgent: bool,
    /// Set once an attempt has left for another organization and brought back no verdict.
    pub is_in_doubt: bool,
    /// Cleared when the event first enters a cycle.
    pub(super) is_new: bool,
    /// Whether the event arrived without an admission or a verdict of its organization.
    pub(super) is_bare: bool,
    /// Held from the decision to send the event to another station until that attempt ends.
    pub window_share: Option<Arc<WindowShare>>,
}

impl Slot {
    pub fn get_sender(&self) -> Sender {
        self.completion.sender
    }

    /// Returns the time from the arrival of the request to `now`. Use one `now` for all the events
    /// of a request, so that a timeout never separates them.
    pub fn get_age(&self, now: Instant) -> Duration {
        now - self.arrival_time
    }

    /// Returns what the slots of one request share, while any of them exists.
    pub fn get_request_id(&self) -> usize {
        Arc::as_ptr(&self.completion).addr()
    }

    /// Like [`Self::get_request_id`], for one client request within a peer's.
    pub fn get_batch_id(&self) -> (usize, u32) {
        (self.get_request_id(), self.batch_index)
    }

    /// Returns the event's index in its request.
    pub fn get_index(&self) -> u32 {
        self.index
    }

    /// Returns the organization that has admitted the event or asks for it, unless it is this one.
    pub fn get_signer_peer(&self) -> Option<OrganizationId> {
        match self.get_sender() {
            Sender::Peer(organization) if !self.is_bare => Some(organization),
            _ => None,
        }
    }

    /// Returns whether one client request holds the events of both slots.
    pub fn is_in_batch_of(&self, other: &Slot) -> bool {
        self.get_batch_id() == other.get_batch_id()
    }

    pub fn follows_in_batch(&self, other: &Slot) -> bool {
        self.is_in_batch_of(other) && self.index > other.index
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Loads what [`Self::send_outcome`] reads into the CPU's cache.
    pub fn prefetch_request(&self) {
        prefetch_value(&*self.completion);
    }

    pub fn send_outcome(mut self, outcome: Outcome) {
        let outcome = if self.is_in_doubt { weaken_refusal(outcome) } else { outcome };
        if self.completion.event_count == 1
            && let Some(reply) = Arc::get_mut(&mut self.completion).and_then(Completion::take_reply)
        {
            return reply.send_outcomes([outcome]);
        }
        let mut outcomes = self.completion.outcomes.lock();
        outcomes.resize(self.completion.event_count, None);
        outcomes[self.index as usize] = Some(outcome);
    }

    /// Answers `unknown`, whatever the code of `rejection`. A refusal needs a [`Lookup`], which
    /// searches the log first, or [`Self::refuse_copy`].
    pub fn send_rejection(self, rejection: Rejection) {
        self.send_outcome(Outcome::Unknown(make_retryable(rejection)));
    }

    /// Refuses without a search of the log, because this copy is invalid or cannot be routed.
    pub fn refuse_copy(self, verdict: Rejection) {
        self.send_outcome(convert_to_outcome(verdict));
    }
}

/// Answers every job `unknown`, with `rejection` as the reason.
pub(crate) fn reject_jobs<Stage>(
    jobs: impl IntoIterator<Item = Job<Stage>>,
    rejection: &Rejection,
) {
    jobs.into_iter().for_each(|job| job.slot.send_rejection(rejection.clone()));
}
