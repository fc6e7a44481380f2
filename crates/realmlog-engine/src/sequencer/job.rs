//! An event on the leader, and the slot through which it gets its outcome.

use std::time::{Duration, Instant};

use realmlog_core::{BoxedEntry, VerifiedEvent};
use realmlog_protocol::limits::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS};
use realmlog_protocol::{Action, Body, OrganizationId, SignedEvent};

use super::send_windows::WindowShare;
use super::{Lookup, Sender};

/// What one event counts for, beside its body, in memory bounds and in fair shares.
pub(super) const EVENT_OVERHEAD_BYTES: usize = 1024;
/// The part of [`EVENT_OVERHEAD_BYTES`] that stands for the action. A policy or a transfer can be larger.
const TYPICAL_ACTION_BYTES: usize = 128;
/// Exceeds the encoded size of every valid operation's action. A policy of 16 persons makes 1,081 bytes.
const MAX_OPERATION_ACTION_BYTES: usize = 1152;
/// The largest request. With its admissions and evidence it fits in one Raft proposal.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// A request that is one transaction cannot be divided, so it may be this large. It fits in a proposal too.
pub const MAX_TRANSACTION_REQUEST_BYTES: usize = MAX_TRANSACTION_BYTES
    + MAX_TRANSACTION_OPERATIONS
        * (EVENT_OVERHEAD_BYTES + MAX_OPERATION_ACTION_BYTES - TYPICAL_ACTION_BYTES);

pub fn estimate_event_bytes(action: &Action, body: &Option<Body>) -> usize {
    let action_bytes = borsh::object_length(action).unwrap_or(0);
    estimate_body_bytes(body) + action_bytes.saturating_sub(TYPICAL_ACTION_BYTES)
}

/// Like [`estimate_event_bytes`], for a typical action.
fn estimate_body_bytes(body: &Option<Body>) -> usize {
    EVENT_OVERHEAD_BYTES + body.as_ref().map_or(0, |body| body.content.len())
}

pub fn estimate_job_bytes<'a, Stage: 'a>(jobs: impl IntoIterator<Item = &'a Job<Stage>>) -> usize {
    jobs.into_iter().map(|job| job.slot.get_byte_count()).sum()
}

/// One event, at the stage in which it enters a cycle.
pub enum Work {
    /// From a client, or relayed by another organization.
    Bare(Box<SignedEvent>),
    /// Verified in an earlier cycle, in which it did not reach its station.
    Verified(VerifiedEvent),
    /// Admitted by another organization.
    Admitted(BoxedEntry),
    /// Refused by its own organization, which asks whether an earlier copy has committed.
    Lookup(Box<Lookup>),
}

impl Work {
    /// Returns the event, unless it is only looked up.
    pub(super) fn get_event(&self) -> Option<&SignedEvent> {
        match self {
            Self::Bare(event) => Some(event),
            Self::Verified(event) => Some(event.get_event()),
            Self::Admitted(entry) => Some(&entry[0].event),
            Self::Lookup(_) => None,
        }
    }

    pub(super) fn estimate_bytes(&self, body: &Option<Body>) -> usize {
        match self.get_event() {
            Some(event) => estimate_event_bytes(&event.action, body),
            None => estimate_body_bytes(body),
        }
    }
}

/// An event at any stage, with what travels beside it.
pub struct Job<Stage> {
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
pub struct Request {
    pub sender: Sender,
    pub jobs: Vec<Job<Work>>,
}

/// Identifies the events of one client request, also within a peer's request, while any is unanswered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BatchId {
    pub(super) request_key: u32,
    /// A client's request is one batch, and a peer's holds many.
    pub(super) batch_index: u32,
}

/// The duty to answer one event. Its request stays unanswered until the slot returns in [`super::Answers`].
pub struct Slot {
    pub(super) sender: Sender,
    pub(super) batch_id: BatchId,
    pub(super) index: u32,
    /// The event's [`estimate_event_bytes`].
    pub(super) byte_count: u32,
    pub(super) arrival_time: Instant,
    /// Whether the request holds no content, only changes of membership or settings.
    pub(super) is_urgent: bool,
    /// Set once an attempt has left for another organization and brought back no verdict.
    pub is_in_doubt: bool,
    /// Cleared when the event first enters a cycle.
    pub(super) is_new: bool,
    /// Whether the event arrived without an admission or a verdict of its organization.
    pub(super) is_bare: bool,
    /// Whether its batch counts as undecided until this slot is answered.
    pub(super) is_undecided: bool,
    /// Held from the decision to send the event to another station until that attempt ends.
    pub(super) window_share: Option<WindowShare>,
}

impl Slot {
    pub fn get_sender(&self) -> Sender {
        self.sender
    }

    /// Returns the time from the arrival of the request to `now`. Use one `now` for all the events
    /// of a request, so that a timeout never separates them.
    pub fn get_age(&self, now: Instant) -> Duration {
        now - self.arrival_time
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count as usize
    }

    pub fn get_batch_id(&self) -> BatchId {
        self.batch_id
    }

    /// Returns the event's index in its request.
    pub fn get_index(&self) -> u32 {
        self.index
    }

    /// Returns the organization that has admitted the event or asks for it, unless it is this one.
    pub fn get_signer_peer(&self) -> Option<OrganizationId> {
        match self.sender {
            Sender::Peer(organization) if !self.is_bare => Some(organization),
            _ => None,
        }
    }

    /// Returns whether one client request holds the events of both slots.
    pub fn is_in_batch_of(&self, other: &Slot) -> bool {
        self.batch_id == other.batch_id
    }

    pub fn follows_in_batch(&self, other: &Slot) -> bool {
        self.is_in_batch_of(other) && self.index > other.index
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Returns whether the event may leave although its station's send window is full.
    pub fn has_window_share(&self) -> bool {
        self.window_share.is_some()
    }
}
