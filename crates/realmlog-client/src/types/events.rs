//! Committed events: pages, single events and subscription messages.

use std::collections::BTreeMap;
use std::fmt;

use realmlog_protocol::{
    Action, CircleId, Cursor, EventId, Identity, MessageId, MessageReference, Permission, RealmId,
    SignedEvent, Timestamp,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::encoding::{cursor_text, optional_cursor, optional_identity};
use super::{Author, Content, GrantView, Head, TransactionView};

/// Returns the message or record value that the event `event_id` of `author` creates, edits or
/// redacts. A redaction erases the events of its circle that have the same reference.
pub fn find_message_reference(
    action: &Action,
    event_id: EventId,
    author: Identity,
) -> Option<MessageReference> {
    match action {
        Action::MessagePost | Action::RecordPut { .. } | Action::RecordDelete { .. } => {
            Some(MessageReference { author, post: event_id })
        }
        Action::MessageEdit(message) | Action::MessageRedact(message) => Some(*message),
        _ => None,
    }
}

/// Selects the events of a page. A subscription takes only `after`, `circle` and `min_commit`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct EventQuery {
    /// Only events after this cursor, `COMMIT.INDEX`. The default is the start of the log.
    #[serde(default, with = "optional_cursor")]
    #[param(value_type = Option<String>)]
    pub after: Option<Cursor>,
    /// Only events before this cursor. The default is the end of the log.
    #[serde(default, with = "optional_cursor")]
    #[param(value_type = Option<String>)]
    pub before: Option<Cursor>,
    /// Which events come first: `oldest`, the default, or `newest`.
    #[serde(default, skip_serializing_if = "EventOrder::is_default")]
    #[param(value_type = Option<String>)]
    pub order: EventOrder,
    /// Only this circle. The default is every circle that the caller may read.
    #[param(value_type = Option<String>)]
    pub circle: Option<CircleId>,
    /// Only events of this person and their agents, as `PERSON_ID@ORGANIZATION_ID`.
    #[serde(default, with = "optional_identity")]
    #[param(value_type = Option<String>)]
    pub author: Option<Identity>,
    /// Only events with this type of action, such as `message.post`.
    #[param(value_type = Option<String>)]
    pub action: Option<Permission>,
    /// Only events committed at or after this time, in milliseconds since the Unix epoch.
    #[param(value_type = Option<u64>)]
    pub since: Option<Timestamp>,
    /// Only events committed before this time.
    #[param(value_type = Option<u64>)]
    pub until: Option<Timestamp>,
    /// Only the post with this event id, its edits and its redaction.
    #[param(value_type = Option<String>)]
    pub message: Option<EventId>,
    /// The number of events at which a page ends, or after the rest of its last transaction. A subscription ignores it.
    pub limit: Option<usize>,
    /// The read reflects at least this commit, or fails with `replica_behind`.
    pub min_commit: Option<u64>,
}

impl EventQuery {
    /// Returns the commit that a node needs to serve this query: a cursor's or `min_commit`.
    pub fn get_required_commit(&self) -> Option<u64> {
        let last_before = self.before.and_then(|cursor| match cursor.entry_index {
            0 => cursor.commit_number.checked_sub(1),
            _ => Some(cursor.commit_number),
        });
        self.min_commit.max(self.after.map(|cursor| cursor.commit_number)).max(last_before)
    }

    /// Returns whether the query has `author`, `action`, `since` or `until`.
    pub fn has_filter(&self) -> bool {
        self.author.is_some() || self.action.is_some() || self.since.or(self.until).is_some()
    }

    /// Returns whether the query has a parameter that a subscription does not take.
    pub fn needs_page(&self) -> bool {
        self.has_filter()
            || self.before.is_some()
            || self.message.is_some()
            || !self.order.is_default()
    }

    /// Returns the query for the page after `page`, or `None` if that was the last.
    pub fn continue_after(&self, page: &EventPage) -> Option<Self> {
        page.has_more.then_some(match self.order {
            EventOrder::Oldest => Self { after: Some(page.cursor), ..*self },
            EventOrder::Newest => Self { before: Some(page.cursor), ..*self },
        })
    }
}

/// Which events of a query come first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventOrder {
    /// Log order.
    #[default]
    Oldest,
    /// The reverse of log order.
    Newest,
}

impl EventOrder {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// Whether a body's content is in the response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BodyStatus {
    /// The content is included.
    Available,
    /// The event has no body.
    None,
    /// The body is still in transit. Only a read of one event by its id gives this.
    Unavailable,
    /// The body has expired or was lost, and is not expected to arrive.
    Gone,
    /// The message was redacted.
    Redacted,
    /// The signer's body does not have the layout or record key that the action requires.
    Malformed,
}

/// A committed event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EventView {
    /// The event's position, `COMMIT.INDEX`.
    #[serde(with = "cursor_text")]
    #[schema(value_type = String)]
    pub cursor: Cursor,
    #[schema(value_type = String)]
    pub event_id: EventId,
    /// Commit time in milliseconds since the Unix epoch.
    #[schema(value_type = u64)]
    pub timestamp: Timestamp,
    /// The circle whose members may read the event. For `circle.create` it is the new circle.
    #[schema(value_type = String)]
    pub circle: CircleId,
    pub author: Author,
    /// The action's `type` and parameters.
    #[schema(value_type = Object)]
    pub action: Action,
    /// The message or record value that the event creates, edits or redacts.
    #[schema(value_type = Option<String>)]
    pub message_id: Option<MessageId>,
    pub body_status: BodyStatus,
    /// The plaintext key of a `record.put`, or of a `record.delete` that has a body.
    pub key: Option<String>,
    /// A message's content, a record's value, or the name of a new realm or circle.
    pub content: Option<Content>,
    /// Present if the event is an operation of a transaction.
    // Subscriptions rely on it being the last field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transaction: Option<TransactionView>,
}

impl EventView {
    /// Returns whether this event and `other` are operations of one transaction.
    pub fn shares_transaction(&self, other: &Self) -> bool {
        self.transaction.zip(other.transaction).is_some_and(|(left, right)| left.id == right.id)
    }

    /// Returns whether the next event of a subscription is another operation of this one's transaction.
    pub fn has_more_operations(&self) -> bool {
        self.transaction.is_some_and(|transaction| transaction.has_more)
    }
}

/// An event with its signed header and delegation chain.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EventDetail {
    pub head: Head,
    pub event: EventView,
    /// The protocol's `Event` as `content`, and its `signature`.
    #[schema(value_type = Object)]
    pub header: SignedEvent,
    /// From the grant that the root issued to the signer's.
    pub chain: Vec<GrantView>,
    /// The salt of the body of a `realm.create`, which the genesis of a successor repeats.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<u8>>)]
    pub salt: Option<[u8; 16]>,
}

/// The events of a range of the log that match a query and that the caller may read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EventPage {
    pub head: Head,
    pub events: Vec<EventView>,
    /// The `after` value for the next page, or its `before` value if the newest events come first.
    #[serde(with = "cursor_text")]
    #[schema(value_type = String)]
    pub cursor: Cursor,
    /// The number of other events that this page passed over.
    pub skipped_count: u64,
    /// Whether the query's range continues beyond `cursor`. A page with more to come can be empty.
    pub has_more: bool,
}

/// A subscription's position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// Every selected event through this cursor has been sent. Null at the start of the log.
    #[serde(with = "optional_cursor")]
    #[schema(value_type = Option<String>)]
    pub cursor: Option<Cursor>,
    /// Pass it when resuming, so that a lagging node does not judge membership at an older commit.
    pub min_commit: u64,
    /// The number of events of other circles passed over since the last `progress` message.
    pub skipped_count: u64,
    /// Why committed events may be delayed. Null while none is known to be.
    pub stale_reason: Option<StaleReason>,
}

/// Where the stream of all realms starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AllRealmsRequest {
    /// By realm id. Any other realm starts at its first event.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, StreamPosition>)]
    pub realms: BTreeMap<RealmId, StreamPosition>,
}

/// The values with which a realm's stream resumes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StreamPosition {
    /// The last cursor of an event or a progress.
    #[serde(default, with = "optional_cursor")]
    #[schema(value_type = Option<String>)]
    pub after: Option<Cursor>,
    /// The `min_commit` of the last progress.
    pub min_commit: Option<u64>,
}

/// A message of the stream of all realms. JSON: the fields of `item`, and `realm`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InRealm<T> {
    pub realm: RealmId,
    #[serde(flatten)]
    pub item: T,
}

/// Why a subscription may lack committed events. It delivers them once the cause has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StaleReason {
    /// The reader's organization gets no answer from the realm's station.
    StationUnreachable,
    /// The node is fetching commits.
    CatchingUp,
    /// The body of the next event is in transit.
    WaitingForBody,
    /// The realm is quarantined or has diverged.
    RealmStopped,
    /// In the stream of all realms, the reader may no longer read this realm.
    AccessEnded,
    /// The stream broke and the SDK is opening another. A node never sends this.
    Reconnecting,
    /// A reason that this version does not know.
    #[serde(other)]
    Unknown,
}

impl fmt::Display for StaleReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::StationUnreachable => "the realm's station is unreachable",
            Self::CatchingUp => "the node is fetching commits",
            Self::WaitingForBody => "the node is fetching the next event's body",
            Self::RealmStopped => "the realm is stopped",
            Self::AccessEnded => "you may no longer read the realm",
            Self::Reconnecting => "the connection to the node is lost",
            Self::Unknown => "the node gave an unknown reason",
        })
    }
}
