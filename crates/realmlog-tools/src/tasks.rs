//! The tasks of one circle, as `realmlog task` and the tool `task` claim and finish them.

use std::time::Duration;

use anyhow::Result;
use realmlog_client::{Task, TaskClaim};
use realmlog_protocol::{CircleId, Rejection, reject};
use serde_json::{Value, json};

use crate::record_access::RecordAccess;

/// Reads the `VERSION.ATTEMPT.COMMIT` that [`describe_task`] gives as `claim`. Earlier releases give
/// no `COMMIT`.
pub fn parse_claim(circle: CircleId, key: String, text: &str) -> Result<TaskClaim> {
    let parse_numbers = || {
        let mut parts = text.splitn(3, '.');
        let (version, attempt) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        Some((version, attempt, parts.next().unwrap_or("0").parse().ok()?))
    };
    let (version, attempt, commit_number) = parse_numbers().ok_or_else(|| {
        reject!(
            InvalidRequest,
            "the claim is {text:?}, expected the VERSION.ATTEMPT.COMMIT of a claimed task"
        )
    })?;
    Ok(TaskClaim { circle, key, version, attempt, commit_number })
}

pub fn describe_task(Task { claim, is_last_attempt, record, .. }: &Task) -> Value {
    let mut task = json!({
        "key": claim.key,
        "claim": format!("{}.{}.{}", claim.version, claim.attempt, claim.commit_number),
        "attempt_count": claim.attempt,
        "is_last_attempt": is_last_attempt,
        "author": record.author,
        "value": record.value,
    });
    if let Some(origin) = &record.origin {
        task["origin"] = json!(origin);
    }
    task
}

pub(crate) fn reject_lost_claim(TaskClaim { key, attempt, .. }: &TaskClaim) -> Rejection {
    reject!(
        VersionConflict,
        "attempt {attempt} of task {key:?} is lost: it was released, or the task has been claimed or written since"
    )
}

impl RecordAccess<'_> {
    pub async fn extend_task(&self, claim: &TaskClaim, hold: Duration) -> Result<()> {
        if self.client.extend_task(self.realm, claim, hold).await? {
            return Ok(());
        }
        self.observe_claim_end(&claim.key);
        Err(reject_lost_claim(claim).into())
    }

    pub async fn release_task(&self, claim: &TaskClaim, delay: Duration) -> Result<()> {
        let is_released = self.client.release_task(self.realm, claim, delay).await?;
        self.observe_claim_end(&claim.key);
        Ok(is_released.then_some(()).ok_or_else(|| reject_lost_claim(claim))?)
    }

    /// Fails unless the record `key` is a dead task.
    pub async fn retry_task(&self, key: &str) -> Result<()> {
        let Self { client, realm, circle, .. } = *self;
        client.get_station_head(realm).await?;
        let record = client.get_record(realm, circle, key).await?;
        let record = record.ok_or_else(|| reject!(NotFound, "record {key:?} does not exist"))?;
        let version = match record.task.is_some_and(|task| task.is_last_attempt) {
            true => client.requeue_task(realm, circle, &record).await?,
            false => None,
        };
        let version =
            version.ok_or_else(|| reject!(VersionConflict, "task {key:?} is not dead"))?;
        // The caller has not seen the value that was queued again, unless it has read that version.
        let seen_version = self.resolve_expected_version(key).await.ok();
        if seen_version == Some(realmlog_protocol::ExpectedVersion::Exact(record.version)) {
            self.observe_task_retry(key, &record, version);
        }
        Ok(())
    }
}
