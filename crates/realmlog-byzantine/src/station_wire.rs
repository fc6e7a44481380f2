//! The messages between stations, declared again so that a change of their bytes fails the check.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Admission, Basis, Body, Entry, EventId, RealmId, Rejection, SignedEvent};
use realmlog_transport::{Channel, Priority};

use crate::runs::build_body;

/// Carries calls with a list of [`EventItem`]s, answered with one outcome for each.
pub const EVENT_CHANNEL: Channel = Channel::new(16, Priority::Normal);
/// Carries a [`Notice`]. A call is answered once the notice is durable.
pub const NOTICE_CHANNEL: Channel = Channel::new(19, Priority::High);
/// Carries a restored station's call for the checkpoints that it signed, answered with a list.
pub const CHECKPOINT_CHANNEL: Channel = Channel::new(21, Priority::Normal);
/// Carries a member's call for a realm's generation, answered with it and the log's length.
pub const HINT_CHANNEL: Channel = Channel::new(10, Priority::Normal);
pub const USED_KEYS_CHANNEL: Channel = Channel::new(53, Priority::Normal);

#[derive(BorshSerialize, BorshDeserialize)]
pub enum EventItem {
    Admitted(Box<Entry>, Option<Body>),
    /// Asks for the first receipt of an event that its organization no longer admits.
    Lookup {
        realm: RealmId,
        event_id: EventId,
        basis: Basis,
        not_after: Option<u64>,
        rejection: Rejection,
    },
    Bare(Box<SignedEvent>, Option<Body>),
}

impl EventItem {
    /// Pairs `entry` with the default body, unless it names none.
    pub fn from_entry(entry: Entry) -> Self {
        let body = entry.event.body.map(|_| build_body());
        Self::Admitted(Box::new(entry), body)
    }
}

/// An organization's checkpoint, proved by an admission of any event id.
#[derive(BorshSerialize)]
pub struct Notice {
    pub event_id: EventId,
    pub admission: Admission,
}
