//! The messages between stations, declared again so that a change of their bytes fails the check.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{
    Admission, Basis, Body, Entry, EventId, Hash, RealmId, Rejection, SignedEvent,
};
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
/// Carries a [`CopyRequest`] to a realm's next station, answered with a [`CopyStatus`].
pub const COPY_CHANNEL: Channel = Channel::new(11, Priority::Normal);
/// Carries the next station's calls to the realm's station.
pub const SOURCE_CHANNEL: Channel = Channel::new(12, Priority::Normal);
/// The first byte of the call for a transfer's status on [`SOURCE_CHANNEL`].
pub const SOURCE_STATUS_TAG: u8 = 1;
/// The response on [`SOURCE_CHANNEL`] that leaves a transfer's outcome open.
pub const UNKNOWN_SOURCE_STATUS: [u8; 1] = [3];

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct CopyRequest {
    pub realm: RealmId,
    pub tenure: u32,
    pub head_number: u64,
    pub head_hash: Hash,
    pub timeout_ms: u32,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum CopyStatus {
    Replicated,
    Copying {
        commit_count: u64,
        failure: Option<Rejection>,
        awaits_archive: bool,
    },
    Refused(Rejection),
    /// The next station claims to have a node of version 0.3.0.
    Unsupported,
}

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
