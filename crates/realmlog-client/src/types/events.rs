//! Committed events: pages, single events and subscription messages.

use realmlog_protocol::{Action, CircleId, Cursor, EventId, MessageId, SignedEvent, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::encoding::{cursor_text, optional_cursor};
use super::{Author, Content, GrantView, Head};

/// Selects the events of a page or subscription.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct EventQuery {
    /// Start after this cursor, `COMMIT.INDEX`. The default is the start of the log.
    #[serde(default, with = "optional_cursor")]
    #[param(value_type = Option<String>)]
    pub after: Option<Cursor>,
    /// Only this circle. The default is every circle that the caller may read.
    #[param(value_type = Option<String>)]
    pub circle: Option<CircleId>,
    /// The maximum number of events in a page. A subscription ignores it.
    pub limit: Option<usize>,
    /// The read reflects at least this commit, or fails with `replica_behind`.
    pub min_commit: Option<u64>,
}

impl EventQuery {
    /// Returns the commit that a node needs to serve this query: the cursor's or `min_commit`.
    pub fn get_required_commit(&self) -> Option<u64> {
        self.min_commit.max(self.after.map(|cursor| cursor.commit_number))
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
    /// This node has not received the body yet.
    Unavailable,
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
    /// The message that a post creates, or that an edit or redaction changes.
    #[schema(value_type = Option<String>)]
    pub message_id: Option<MessageId>,
    pub body_status: BodyStatus,
    /// The plaintext key of a `record.put`, or of a `record.delete` that has a body.
    pub key: Option<String>,
    /// A message's content, a record's value, or the name of a new realm or circle.
    pub content: Option<Content>,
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
}

/// Consecutive events that the caller may read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EventPage {
    pub head: Head,
    pub events: Vec<EventView>,
    /// The `after` value for the next page.
    #[serde(with = "cursor_text")]
    #[schema(value_type = String)]
    pub cursor: Cursor,
    /// The number of events of other circles that this page passed over.
    pub skipped_count: u64,
    /// Whether `cursor` is before the end of the log. A page with more to come can be empty.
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
}
