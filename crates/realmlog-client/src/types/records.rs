//! Records.

use realmlog_protocol::{
    BodyDigest, CircleId, Cursor, EventId, Hold, OrganizationId, RecordKey, StateProof,
    StoredPolicy, TaskState,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::encoding::{cursor_text, optional_cursor, optional_proof};
use super::{Author, BodyStatus, Content, Head, RecordOrigin};

/// Where the caller's person or their agents hold records that they can no longer read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnreadableHolds {
    /// The circles of those records. The person is a member of none of them.
    #[schema(value_type = Vec<String>)]
    pub circles: Vec<CircleId>,
}

/// A circle and its realm.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct CircleReference {
    #[schema(value_type = String)]
    pub realm: realmlog_protocol::RealmId,
    #[schema(value_type = String)]
    pub circle: CircleId,
}

/// The current version of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordView {
    /// The plaintext key. Null unless `body_status` is `available`.
    pub key: Option<String>,
    #[schema(value_type = String)]
    pub hashed_key: RecordKey,
    /// Pass it as the expected version to compare and set.
    pub version: u64,
    /// The put that wrote this version. It is also the `after` value that continues a listing here.
    #[schema(value_type = Option<String>)]
    pub event_id: Option<EventId>,
    /// The signer of that put. A node of 0.3.0 omits it.
    #[serde(default)]
    pub author: Option<Author>,
    /// Present if that put is a copy from a predecessor realm. `author` is then only the copier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Box<RecordOrigin>>,
    /// The creator's policy: `author`, `writers`, `excludes_agents` and `is_immutable`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub protection: Option<StoredPolicy>,
    /// An admin's policy for the key, with the same fields.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub reservation: Option<StoredPolicy>,
    /// `attempt_count`, `is_last_attempt` and `available_at`, once this version has been claimed as a task.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub task: Option<TaskState>,
    /// `holder` and `until`. A hold has ended once commit time reaches `until`.
    #[schema(value_type = Option<Object>)]
    pub hold: Option<Hold>,
    /// The holder of `hold`, with the names that this organization knows.
    pub holder: Option<Author>,
    pub body_status: BodyStatus,
    pub value: Option<Content>,
    /// The `hash` and `length` of the body, as the state holds them.
    #[schema(value_type = Object)]
    pub body_digest: BodyDigest,
    /// The body's salt in hexadecimal. Zero unless `body_status` is `available`.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub salt: [u8; 16],
}

impl RecordView {
    /// Returns whether nobody can put, delete or claim the record.
    pub fn is_immutable(&self) -> bool {
        self.protection.iter().chain(&self.reservation).any(|stored| stored.policy.is_immutable)
    }
}

/// Selects one record.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RecordQuery {
    /// The plaintext key.
    pub key: String,
    /// Include a proof of the record or of its absence.
    #[serde(default)]
    pub proof: bool,
    /// The read reflects at least this commit, or fails with `replica_behind`.
    pub min_commit: Option<u64>,
}

/// One record, or its absence.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecordResponse {
    pub head: Head,
    pub record: Option<RecordView>,
    /// The base64 of a Borsh `StateProof` at `head`.
    #[serde(with = "optional_proof")]
    #[schema(value_type = Option<String>)]
    pub proof: Option<StateProof>,
    /// The organization that certified `proof`, if `head` is the commit that transferred the realm.
    #[schema(value_type = Option<String>)]
    pub former_station: Option<OrganizationId>,
    /// The key's reservation, also if the record is absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub reservation: Option<StoredPolicy>,
}

/// Asks for free tasks to claim.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FreeTaskQuery {
    /// Only records whose plaintext key starts with this text.
    pub prefix: Option<String>,
    /// The maximum number of records, from 1, the default, to 1,000.
    pub limit: Option<usize>,
    /// How many claims of the previous response were lost to other workers.
    pub lost_count: Option<usize>,
    /// If no task is free, wait up to 200 ms for a commit.
    #[serde(default)]
    pub wait: bool,
    /// The read reflects at least this commit, or fails with `replica_behind`.
    pub min_commit: Option<u64>,
}

/// Selects a page of records.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RecordListQuery {
    /// Omit records whose plaintext key does not start with this text.
    pub prefix: Option<String>,
    /// The `next` value of the previous page.
    #[param(value_type = Option<String>)]
    pub after: Option<EventId>,
    /// The maximum number of records.
    pub limit: Option<usize>,
    /// The read reflects at least this commit, or fails with `replica_behind`.
    pub min_commit: Option<u64>,
}

/// Records of one circle in the order of their keys' UTF-8 bytes. A page with more to come can be
/// short, or empty.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecordPage {
    pub head: Head,
    pub records: Vec<RecordView>,
    /// The `after` value for the next page, or null on the last page.
    #[schema(value_type = Option<String>)]
    pub next: Option<EventId>,
    /// Whether the realm can have transactions, which pages with different heads could show in part.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_transactions: bool,
}

/// Selects the writes to a circle's records between two cursors.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RecordChangeQuery {
    /// Omit puts whose plaintext key does not start with this text.
    pub prefix: Option<String>,
    /// Only writes after this cursor, `COMMIT.INDEX`.
    #[serde(with = "cursor_text")]
    #[param(value_type = String)]
    pub after: Cursor,
    /// Only writes through this cursor.
    #[serde(with = "cursor_text")]
    #[param(value_type = String)]
    pub through: Cursor,
    /// It has no effect: the read waits for `through`.
    pub min_commit: Option<u64>,
}

/// A put, a deletion, or a change of a claim.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecordChange {
    #[schema(value_type = String)]
    pub hashed_key: RecordKey,
    /// Null for a deletion.
    pub record: Option<RecordView>,
}

/// Writes to a circle's records, in log order. A page with more to come can be empty.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecordChangePage {
    pub head: Head,
    pub changes: Vec<RecordChange>,
    /// Whether the range now ends with the commit of `head`, because a later write has removed a
    /// value, policy or claim that the range needs. Pass that end as `through` from now on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_extended: bool,
    /// The `after` value for the next page, or null on the last page.
    #[serde(with = "optional_cursor")]
    #[schema(value_type = Option<String>)]
    pub next: Option<Cursor>,
}
