//! The JSON form of submissions and their outcomes, and dry runs.

use realmlog_protocol::{
    Action, Body, CircleId, Hash, Outcome, RealmId, Receipt, Rejection, SignedEvent, Submission,
    Timestamp,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::encoding::base64_borsh;
use super::{Author, Content, GrantView, RejectionSchema};

/// One signed event.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitRequest {
    /// The base64 of a Borsh `SignedEvent`.
    #[serde(with = "base64_borsh")]
    #[schema(value_type = String)]
    pub event: SignedEvent,
    /// The body that the event's header describes.
    pub body: Option<SubmittedBody>,
}

/// An event's body.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmittedBody {
    /// 16 random bytes in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub salt: [u8; 16],
    pub content: Content,
}

impl From<SubmitRequest> for Submission {
    fn from(SubmitRequest { event, body }: SubmitRequest) -> Self {
        Self { event, body: body.map(|body| Body { salt: body.salt, content: body.content.0 }) }
    }
}

/// How a submission ended.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum SubmitResponse {
    /// The event is in the log.
    Committed {
        #[schema(value_type = Object)]
        receipt: Box<Receipt>,
    },
    /// This copy will never commit.
    Refused {
        #[schema(value_type = RejectionSchema)]
        error: Rejection,
    },
    /// No copy is in the log, and none ever can be.
    Expired {
        #[schema(value_type = RejectionSchema)]
        error: Rejection,
    },
    /// The event may or may not commit. Submit the same bytes again.
    Unknown {
        #[schema(value_type = RejectionSchema)]
        error: Rejection,
    },
}

impl From<Outcome> for SubmitResponse {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Committed(receipt) => Self::Committed { receipt },
            Outcome::Refused(error) => Self::Refused { error },
            Outcome::Expired(error) => Self::Expired { error },
            Outcome::Unknown(error) => Self::Unknown { error },
        }
    }
}

/// Asks whether the caller could perform an action now.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExplainRequest {
    #[schema(value_type = String)]
    pub realm: RealmId,
    #[schema(value_type = String)]
    pub circle: CircleId,
    /// The action, or null to ask about reading the circle.
    #[schema(value_type = Option<Object>)]
    pub action: Option<Action>,
    /// The lowest commit to judge against.
    pub min_commit: Option<u64>,
    /// Asks about the action as the first operation of a transaction with this hashed key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub idempotency_key: Option<Hash>,
}

/// The result of a dry run.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    pub allowed: bool,
    /// The commit judged against. Null if the caller may not see the realm.
    pub commit_number: Option<u64>,
    /// The rule that fails, such as `V8`.
    pub rule: Option<String>,
    #[schema(value_type = Option<RejectionSchema>)]
    pub error: Option<Rejection>,
    /// The grant in the caller's chain that is revoked, expired or too narrow.
    pub failing_link: Option<GrantView>,
    /// What would make the action succeed.
    pub remedy: Option<String>,
}

/// A recent request that was refused because its signer lacked authority.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Denial {
    /// The node's time of the refusal.
    #[schema(value_type = u64)]
    pub timestamp: Timestamp,
    /// Zero for a read that names no realm.
    #[schema(value_type = String)]
    pub realm: RealmId,
    pub author: Author,
    /// The action's type, such as `message.post`, or `read`. It is `lookup` for a request that
    /// precedes writes too, such as for a head or a name.
    pub action: String,
    #[schema(value_type = RejectionSchema)]
    pub error: Rejection,
}
