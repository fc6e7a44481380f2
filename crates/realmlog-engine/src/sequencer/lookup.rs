//! The question whether an earlier copy of an event has committed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::VerifiedEntry;
use realmlog_protocol::{Action, Basis, ErrorCode, Event, EventId, RealmId, Rejection, Timestamp};

use super::ProposalReceipts;

/// Returns whether the action can be refused at one position and pass at a later one.
pub fn has_precondition(action: &Action) -> bool {
    !matches!(action, Action::MessagePost | Action::MessageEdit(_) | Action::RealmCreate(_))
}

/// What is needed to find an event in the log and to tell whether it has expired.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct EventKey {
    pub realm: RealmId,
    pub event_id: EventId,
    pub basis: Basis,
    pub not_after: Option<Timestamp>,
    /// False in a peer's lookup, whose event can no longer commit. True for any overtaken event.
    #[borsh(skip)]
    pub has_precondition: bool,
}

impl EventKey {
    pub fn new(event: &Event, event_id: EventId) -> Self {
        Self {
            realm: event.get_target_realm(event_id),
            event_id,
            basis: event.basis,
            not_after: event.not_after,
            has_precondition: has_precondition(&event.action),
        }
    }

    pub fn from_entry(entry: &VerifiedEntry) -> Self {
        Self::new(entry.get_event(), entry.get_event_id())
    }
}

/// An event whose present copy cannot commit. An earlier copy's receipt takes precedence.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Lookup {
    pub key: EventKey,
    pub rejection: Rejection,
    /// Those of a recent proposal in which the event has committed.
    #[borsh(skip)]
    pub receipts: Option<Arc<ProposalReceipts>>,
}

impl Lookup {
    pub fn new(key: EventKey, rejection: Rejection) -> Self {
        Self { key, rejection, receipts: None }
    }

    pub fn from_entry(entry: &VerifiedEntry, rejection: Rejection) -> Self {
        Self::new(EventKey::from_entry(entry), rejection)
    }

    /// Notes that a later event of its batch overtakes this one. While this one's outcome is
    /// `unknown`, so is that of the later event, which a repetition then includes.
    pub fn mark_overtaken(&mut self) {
        self.key.has_precondition = true;
    }

    /// Builds the last item of a message, which divides the others into batches. A station of an
    /// older version answers it as a lookup in an unknown realm.
    pub fn from_batch_lengths(lengths: &[usize]) -> Self {
        let (realm, event_id) = (RealmId::ZERO, EventId::ZERO);
        let text = lengths.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
        let key = EventKey {
            realm,
            event_id,
            basis: Basis::ZERO,
            not_after: None,
            has_precondition: false,
        };
        Self::new(key, Rejection::new(ErrorCode::InvalidRequest, text))
    }

    /// Reverses [`Self::from_batch_lengths`], for at most `max_count` batches.
    pub fn to_batch_lengths(&self, max_count: usize) -> Option<Vec<usize>> {
        let lengths = self.rejection.message.split(',').map_while(|text| text.parse().ok());
        (self.key.event_id == EventId::ZERO).then(|| lengths.take(max_count).collect())
    }
}
