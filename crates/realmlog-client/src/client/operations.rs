//! The operations of a transaction, and their conversion to actions.

use std::time::Duration;

use bytes::Bytes;
use realmlog_protocol::{
    Action, CircleId, ExpectedVersion, RealmId, RecordBody, RecordKey, TaskAttempt, Timestamp,
    WritePolicy, encode, reject,
};

use super::records::count_milliseconds;
use crate::{Client, ClientError, Draft, RecordWrite, Result, TaskClaim};

/// One step of a transaction. Each sees the effects of those before it.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields are the parameters of the methods that they name")]
pub enum Operation {
    /// See [`Client::put_record`].
    Put { circle: CircleId, key: String, value: Bytes, write: RecordWrite },
    /// See [`Client::delete_record`].
    Delete { circle: CircleId, key: String, write: RecordWrite },
    /// Requires a record's version. It needs only `read`.
    Check { circle: CircleId, key: String, expected: ExpectedVersion },
    /// See [`Client::post_message`].
    Post { circle: CircleId, content: Bytes },
    /// Must directly follow a put of `key`. See [`Client::put_protected_record`].
    Protect { circle: CircleId, key: String, policy: WritePolicy },
    /// See [`Client::reserve_record`].
    Reserve { circle: CircleId, key: String, policy: Option<WritePolicy> },
    /// See [`Client::set_max_hold`].
    SetMaxHold { circle: CircleId, max_hold: Duration },
    /// See [`Client::claim_tasks`].
    Task { claim: TaskClaim, change: TaskChange },
}

impl Operation {
    /// Creates a `record.put`.
    pub fn put(
        circle: CircleId,
        key: impl Into<String>,
        value: impl Into<Bytes>,
        write: impl Into<RecordWrite>,
    ) -> Self {
        Self::Put { circle, key: key.into(), value: value.into(), write: write.into() }
    }

    /// Creates a `record.delete`.
    pub fn delete(circle: CircleId, key: impl Into<String>, write: impl Into<RecordWrite>) -> Self {
        Self::Delete { circle, key: key.into(), write: write.into() }
    }

    /// Creates a `record.check`.
    pub fn check(circle: CircleId, key: impl Into<String>, expected: ExpectedVersion) -> Self {
        Self::Check { circle, key: key.into(), expected }
    }

    /// Creates a `message.post`.
    pub fn post(circle: CircleId, content: impl Into<Bytes>) -> Self {
        Self::Post { circle, content: content.into() }
    }

    /// Returns the operation's circle, and its record's key if it has one.
    pub fn get_target(&self) -> (CircleId, Option<&str>) {
        match self {
            Self::Put { circle, key, .. }
            | Self::Delete { circle, key, .. }
            | Self::Check { circle, key, .. }
            | Self::Protect { circle, key, .. }
            | Self::Reserve { circle, key, .. }
            | Self::Task { claim: TaskClaim { circle, key, .. }, .. } => (*circle, Some(key)),
            Self::Post { circle, .. } | Self::SetMaxHold { circle, .. } => (*circle, None),
        }
    }

    /// Returns the length of its hold or delay.
    pub(super) fn get_duration(&self) -> Option<Duration> {
        match *self {
            Self::Put { write, .. } => write.hold,
            Self::Task {
                change: TaskChange::Claim { hold, .. } | TaskChange::Extend { hold },
                ..
            } => Some(hold),
            Self::Task { change: TaskChange::Release { delay }, .. } => {
                Some(delay).filter(|it| !it.is_zero())
            }
            _ => None,
        }
    }

    /// `end` is the commit time at which [`Self::get_duration`] ends.
    pub(super) fn build_action(&self, key: RecordKey, end: Option<Timestamp>) -> Action {
        match *self {
            Self::Put { write: RecordWrite { expected, override_hold, .. }, .. } => {
                Action::RecordPut { key, expected, hold_until: end, override_hold }
            }
            Self::Delete { write: RecordWrite { expected, override_hold, .. }, .. } => {
                Action::RecordDelete { key, expected, override_hold }
            }
            Self::Check { expected, .. } => Action::RecordCheck { key, expected },
            Self::Post { .. } => Action::MessagePost,
            Self::Protect { ref policy, .. } => {
                Action::RecordProtect { key, policy: policy.clone() }
            }
            Self::Reserve { ref policy, .. } => {
                Action::RecordReserve { key, policy: policy.clone() }
            }
            Self::SetMaxHold { max_hold, .. } => {
                Action::CircleSetMaxHold { max_hold_ms: count_milliseconds(max_hold) }
            }
            Self::Task { claim: TaskClaim { version, attempt, .. }, change } => {
                let task = TaskAttempt { key, expected: ExpectedVersion::Exact(version), attempt };
                let end = end.unwrap_or(0);
                match change {
                    TaskChange::Claim { is_last_attempt, .. } => {
                        Action::TaskClaim { task, hold_until: end, is_last_attempt }
                    }
                    TaskChange::Extend { .. } => Action::TaskExtend { task, hold_until: end },
                    TaskChange::Release { .. } => Action::TaskRelease { task, available_at: end },
                }
            }
        }
    }
}

/// What an [`Operation::Task`] does to its claim.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the fields are the parameters of the methods that they name")]
pub enum TaskChange {
    /// See [`Client::claim_tasks`].
    Claim { hold: Duration, is_last_attempt: bool },
    /// See [`Client::extend_task`].
    Extend { hold: Duration },
    /// See [`Client::release_task`].
    Release { delay: Duration },
}

impl Client {
    pub(super) async fn create_draft(
        &self,
        realm: RealmId,
        operation: &Operation,
    ) -> Result<Draft> {
        let content = match operation {
            Operation::Put { key, value, .. } => {
                RecordBody::check_key(key.as_bytes()).map_err(ClientError::Refused)?;
                encode(&RecordBody { key: key.clone(), value: value.clone() }).into()
            }
            Operation::Delete { key, .. } => {
                encode(&RecordBody { key: key.clone(), value: Bytes::new() }).into()
            }
            Operation::Post { content, .. } => content.clone(),
            Operation::Protect { policy, .. } | Operation::Reserve { policy: Some(policy), .. } => {
                // The node's `malformed` would read as that of a node without transactions.
                let result = policy.check_structure();
                result.map_err(|it| {
                    ClientError::Refused(reject!(InvalidRequest, "{}", it.message))
                })?;
                Bytes::new()
            }
            _ => Bytes::new(),
        };
        let (circle, key) = operation.get_target();
        let key = match key {
            Some(key) => self.hash_record_key(realm, circle, key).await?,
            None => RecordKey::ZERO,
        };
        let end = match operation.get_duration() {
            Some(duration) => Some(self.compute_hold_end(realm, duration).await?),
            None => None,
        };
        Ok(Draft::new(circle, operation.build_action(key, end), content))
    }
}
