//! The tools' arguments. Their comments are the descriptions that a model reads.

use schemars::JsonSchema;
use serde::Deserialize;

use crate::policies::PolicyInput;
use crate::transactions::OperationInput;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListParameters {
    /// REALM/CIRCLE, to list its records. Omit it to list the circles.
    pub circle: Option<String>,
    /// Only record keys that start with this text.
    pub prefix: Option<String>,
    /// The `next` value of the previous result.
    pub after: Option<String>,
    /// The maximum number of items. The default is 50 records, or as many circles as fit.
    pub limit: Option<usize>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadParameters {
    /// REALM/CIRCLE, or REALM for every readable circle.
    pub circle: String,
    /// The `cursor` of an earlier result. The default is the start of the log.
    pub after: Option<String>,
    /// Read the newest events first. To continue, pass the returned `cursor` as `before`.
    #[serde(default)]
    pub newest_first: bool,
    /// Only events before this cursor.
    pub before: Option<String>,
    /// Only this type of action, such as `message.post`.
    pub action: Option<String>,
    /// Only events of this person and their agents: a name, or PERSON_ID@ORGANIZATION.
    pub author: Option<String>,
    /// Only events from this time on: 2027-01-31T09:00:00Z, 2027-01-31, or an age such as 2h.
    pub since: Option<String>,
    /// Only events before this time.
    pub until: Option<String>,
    /// Only the post with this event id, its edits and its redaction.
    pub message: Option<String>,
    /// The maximum number of events. The default is 50.
    pub limit: Option<usize>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WaitParameters {
    /// REALM/CIRCLE, or REALM for every readable circle.
    pub circle: String,
    /// The `cursor` of an earlier result. The default is now.
    pub after: Option<String>,
    /// The default is 30. The maximum is 600, or 50 if your host accepts no progress notifications.
    pub timeout_seconds: Option<u64>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PostParameters {
    /// REALM/CIRCLE.
    pub circle: String,
    pub text: String,
    /// Any unique text. For 24 hours, a repetition with it returns the first result and posts nothing.
    pub idempotency_key: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactParameters {
    pub realm: String,
    /// Up to 1,000. Each sees the effects of those before it.
    pub operations: Vec<OperationInput>,
    /// Any unique text. For 24 hours, a repetition with it returns the first result and writes nothing.
    pub idempotency_key: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct GetParameters {
    /// REALM/CIRCLE.
    pub circle: String,
    /// The record to read.
    pub key: Option<String>,
    /// Instead of `key`, the event to read.
    pub event_id: Option<String>,
    /// With `event_id`, the first byte of its content to return.
    pub offset: Option<usize>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PutParameters {
    /// REALM/CIRCLE.
    pub circle: String,
    pub key: String,
    pub value: String,
    /// Write only if the record has this version, or with 0 only if it does not exist. The default
    /// is the version that you last read or claimed.
    pub expected_version: Option<u64>,
    /// Without `expected_version`, replace the record even if it has changed since you saw it.
    #[serde(default)]
    pub overwrite: bool,
    /// Restricts the writers of a record that this put creates.
    pub protection: Option<PolicyInput>,
}

#[derive(Clone, Copy, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(inline)]
pub enum TaskAction {
    ClaimNext,
    Complete,
    Extend,
    Release,
    ListDead,
    Retry,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TaskParameters {
    /// REALM/CIRCLE.
    pub circle: String,
    pub action: TaskAction,
    /// With `claim_next` and `list_dead`, only record keys that start with this text.
    pub prefix: Option<String>,
    /// With the other actions, the task's key.
    pub key: Option<String>,
    /// With `complete`, `extend` and `release`, the `claim` that `claim_next` has returned.
    pub claim: Option<String>,
    /// With `claim_next` and `extend`. The default is 300.
    pub hold_seconds: Option<u64>,
    /// With `claim_next`, the claims after which a task is dead. The default is 10.
    pub max_attempts: Option<u32>,
    /// With `claim_next`, how long to wait for a free task, at most 50. The default is 0.
    pub timeout_seconds: Option<u64>,
    /// With `release`, how long nobody can claim the task. The default is 0.
    pub delay_seconds: Option<u64>,
    /// With `complete`, what commits together with it, as in `transact`. `circle` defaults to the task's.
    pub operations: Option<Vec<OperationInput>>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ClaimParameters {
    /// REALM/CIRCLE.
    pub circle: String,
    pub key: String,
    /// Claim only if the record has this version. By default, its value must be the one that you read.
    pub expected_version: Option<u64>,
    /// The default is 300.
    pub hold_seconds: Option<u64>,
    /// Continue your own claim for `hold_seconds` from now.
    #[serde(default)]
    pub extend: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ExplainParameters {
    /// REALM/CIRCLE.
    pub circle: String,
    /// `read`, `message.post`, `record.put` or another action.
    pub action: String,
    /// The record of a record action.
    pub key: Option<String>,
    /// The hold of `record.put` or `task.claim`.
    pub hold_seconds: Option<u64>,
    /// Also says whether you have used this idempotency key.
    pub idempotency_key: Option<String>,
}
