//! The events that one cycle sends to another organization's leader.

use std::time::Duration;

use bytes::Bytes;
use realmlog_core::{VerifiedEntry, VerifiedEvent};
use realmlog_protocol::{Event, EventId, OrganizationId, Rejection};

use super::{Job, Lookup};

/// Events of different classes travel in separate messages, because a message is answered whole.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Urgent,
    Content,
    /// Bare events on their way to their signer's organization.
    Relay,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub organization: OrganizationId,
    pub class: Class,
}

/// An event that is leaving. Each variant keeps the verified event for a retry.
pub enum Outbound {
    Admitted(VerifiedEntry),
    Lookup(VerifiedEvent, Box<Lookup>),
    Bare(VerifiedEvent),
}

impl Outbound {
    pub fn get_event(&self) -> (&Event, EventId) {
        match self {
            Self::Admitted(entry) => (entry.get_event(), entry.get_event_id()),
            Self::Lookup(event, _) | Self::Bare(event) => (event.get_event(), event.get_event_id()),
        }
    }

    pub fn into_event(self) -> VerifiedEvent {
        match self {
            Self::Admitted(entry) => entry.into_verified_event(),
            Self::Lookup(event, _) | Self::Bare(event) => event,
        }
    }
}

pub struct Message {
    pub route: Route,
    pub jobs: Vec<Job<Outbound>>,
}

/// The end of one attempt to deliver `message`.
pub struct Response {
    pub message: Message,
    /// The encoded outcomes.
    pub result: Result<Bytes, Rejection>,
    pub latency: Duration,
    /// Whether it has missed the tick that expected it, and so waits for no other.
    pub is_late: bool,
}
