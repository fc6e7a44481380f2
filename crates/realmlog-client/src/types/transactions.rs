//! Transactions and idempotency keys.

use realmlog_protocol::{
    Cursor, EventId, Hash, Receipt, Rejection, Timestamp, TransactionId, TransactionLink,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::encoding::{base64_borsh, cursor_text};
use super::{Head, RejectionSchema, SubmitRequest};

/// Bytes in an idempotency key.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;

/// The transaction of which an event is an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionView {
    #[schema(value_type = String)]
    pub id: TransactionId,
    /// The operation's index.
    pub index: u16,
    /// The number of operations, including checks and those in circles that the caller may not read.
    pub count: u16,
    /// Whether the next message of a subscription is another operation. False outside subscriptions.
    pub has_more: bool,
}

impl From<TransactionLink> for TransactionView {
    fn from(TransactionLink { id, index, count, .. }: TransactionLink) -> Self {
        Self { id, index, count, has_more: false }
    }
}

/// Hides the caller's idempotency keys and fingerprints from other organizations. It never changes.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
pub struct IdempotencySecret {
    #[schema(value_type = String)]
    pub secret: Hash,
}

/// A committed operation.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OperationReceipt {
    #[schema(value_type = String)]
    pub event_id: EventId,
    /// The event's position, `COMMIT.INDEX`.
    #[serde(with = "cursor_text")]
    #[schema(value_type = String)]
    pub cursor: Cursor,
    /// The base64 of a Borsh `Receipt`.
    #[serde(with = "base64_borsh")]
    #[schema(value_type = String)]
    pub receipt: Box<Receipt>,
}

/// The transaction that has used an idempotency key.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IdempotentTransaction {
    #[schema(value_type = String)]
    pub id: TransactionId,
    #[schema(value_type = String)]
    pub fingerprint: Hash,
    /// The commit time from which the key is free again.
    #[schema(value_type = u64)]
    pub expires_at: Timestamp,
    pub operations: Vec<OperationReceipt>,
}

/// The use of one of the caller's idempotency keys, or its absence.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IdempotencyKeyResponse {
    /// It covers every commit that the realm's station had made before the request.
    pub head: Head,
    pub transaction: Option<IdempotentTransaction>,
}

/// The state of one of the caller's idempotency keys at the node's head, which can be outdated.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct LocalKeyUse {
    pub is_used: bool,
}

/// The signed operations of one transaction, in order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactionRequest {
    pub operations: Vec<SubmitRequest>,
}

/// How the submission of a transaction ended.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum TransactionResponse {
    /// Every operation is in the log.
    Committed {
        #[schema(value_type = String)]
        id: TransactionId,
        /// Whether this is the earlier transaction with the same idempotency key.
        is_repeated: bool,
        operations: Vec<OperationReceipt>,
    },
    /// No operation of this copy will commit, because of the one at `operation_index`.
    Refused {
        operation_index: usize,
        #[schema(value_type = RejectionSchema)]
        error: Rejection,
    },
    /// No copy is in the log, and none ever can be.
    Expired {
        #[schema(value_type = RejectionSchema)]
        error: Rejection,
    },
    /// The transaction may or may not commit. Submit the same bytes again.
    Unknown {
        #[schema(value_type = RejectionSchema)]
        error: Rejection,
    },
}
