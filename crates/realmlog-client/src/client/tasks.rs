//! Queues: the records of a prefix, which workers claim oldest first.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, try_join3};
use realmlog_protocol::{CircleId, ErrorCode, ExpectedVersion, RealmId, reject};
use serde::Serialize;
use tokio::time::Instant;

use super::idempotency::build_upgrade_error;
use super::transactions::remove_operation_index;
use crate::transport::Backoff;
use crate::{
    Client, ClientError, CommittedTransaction, FreeTaskQuery, Operation, RecordListQuery,
    RecordPage, RecordView, Result, TaskChange,
};

/// The claims of a task after which it is dead, unless the worker chooses another number.
pub const DEFAULT_MAX_ATTEMPTS: u32 = 10;

/// After this many lost proposals or unfinished searches in a row, the retry timeout applies. A loser
/// then pauses, and waits for the station's head.
const MAX_IMMEDIATE_RETRIES: u32 = 3;

/// How to claim tasks. A hold's [`Duration`] converts to it.
#[derive(Clone, Copy, Debug)]
pub struct ClaimOptions {
    /// How long no other worker can claim the task.
    pub hold: Duration,
    /// A task is dead once a claim with this attempt number, or a higher one, has ended.
    pub max_attempts: u32,
    /// How long to wait for a task if none is free.
    pub timeout: Duration,
}

impl From<Duration> for ClaimOptions {
    fn from(hold: Duration) -> Self {
        Self { hold, max_attempts: DEFAULT_MAX_ATTEMPTS, timeout: Duration::ZERO }
    }
}

/// Names one attempt at a task.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TaskClaim {
    /// The record's circle.
    pub circle: CircleId,
    /// The record's key.
    pub key: String,
    /// The record's version, which no claim changes.
    pub version: u64,
    /// 1 for the first claim of that version.
    pub attempt: u32,
    /// The commit of the claim, as a `min_commit`, or 0. A recovery can lose it, and `attempt` is then
    /// used again.
    pub commit_number: u64,
}

/// A claimed task.
#[derive(Clone, Debug)]
pub struct Task {
    /// Pass it to complete, extend or release the task.
    pub claim: TaskClaim,
    /// The record's value.
    pub value: Bytes,
    /// Whether the task is dead if this attempt does not complete it.
    pub is_last_attempt: bool,
    /// The record as it was before the claim, with its author.
    pub record: RecordView,
}

/// Returns whether another write or claim has come first.
fn is_lost(error: &ClientError) -> bool {
    matches!(error.code(), ErrorCode::VersionConflict | ErrorCode::RecordHeld)
}

impl Client {
    /// Claims the oldest free record whose key starts with `prefix`. See [`Self::claim_tasks`].
    pub async fn claim_next(
        &self,
        realm: RealmId,
        circle: CircleId,
        prefix: &str,
        options: impl Into<ClaimOptions>,
    ) -> Result<Option<Task>> {
        Ok(self.claim_tasks(realm, circle, prefix, 1, options).await?.pop())
    }

    /// Claims up to `limit` of the oldest free records whose key starts with `prefix`, without
    /// listing the rest. The result is empty if, until the timeout, each task at the station's head is
    /// held, delayed, dead, or has just been proposed to another worker. It fails with `timeout` if
    /// neither a claim nor an empty queue is confirmed within that timeout and `retry_timeout`.
    pub async fn claim_tasks(
        &self,
        realm: RealmId,
        circle: CircleId,
        prefix: &str,
        limit: usize,
        options: impl Into<ClaimOptions>,
    ) -> Result<Vec<Task>> {
        self.claim_tasks_unless(realm, circle, prefix, limit, options.into(), || false).await
    }

    /// Like [`Self::claim_tasks`], and returns nothing once `is_cancelled`. Dropping the future instead
    /// can leave a claim that nobody knows of.
    pub async fn claim_tasks_unless(
        &self,
        realm: RealmId,
        circle: CircleId,
        prefix: &str,
        limit: usize,
        options: ClaimOptions,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Vec<Task>> {
        let (start_time, mut has_station_head) = (Instant::now(), false);
        let (backoff, mut pauses) =
            (self.connection.transport().start_backoff(), Backoff::without_timeout());
        let (mut retry_count, mut was_empty) = (0, false);
        if options.max_attempts == 0 {
            return Err(ClientError::InvalidInput("max_attempts is 0, expected at least 1".into()));
        }
        let mut query = FreeTaskQuery {
            prefix: Some(prefix.to_owned()),
            limit: Some(limit),
            ..Default::default()
        };
        loop {
            query.min_commit = self.get_min_commit(realm);
            // A client's first claim needs the circle's secret and the station's clock too.
            let (page, ..) = try_join3(
                self.fetch_task_page(realm, circle, "free-tasks", &query),
                self.hash_record_key(realm, circle, "").map(Ok),
                self.synchronize_realm_clock(realm).map(Ok),
            )
            .await?;
            query.lost_count = Some(page.records.len());
            let has_proposal = !page.records.is_empty();
            if is_cancelled() {
                return Ok(Vec::new());
            } else if has_proposal {
                let tasks = self.claim_candidates(realm, circle, page.records, options).await?;
                if !tasks.is_empty() {
                    return Ok(tasks);
                }
            }
            if has_proposal || page.next.is_some() {
                retry_count += 1;
            } else {
                if !has_station_head {
                    self.get_station_head(realm).await?;
                }
                (was_empty, has_station_head) = (has_station_head, true);
                (retry_count, pauses) = (0, Backoff::without_timeout());
            }
            let has_timed_out = start_time.elapsed() >= options.timeout;
            query.wait = has_station_head && !has_timed_out;
            if has_timed_out && was_empty {
                return Ok(Vec::new());
            } else if retry_count < MAX_IMMEDIATE_RETRIES {
                continue;
            } else if has_timed_out && backoff.has_timed_out() {
                let cause = match has_proposal {
                    true => "the last claim was lost to another write",
                    false => "the node is still searching the circle, and another call continues",
                };
                return Err(ClientError::Refused(reject!(
                    Timeout,
                    "no task after {retry_count} requests: {cause}"
                )));
            } else if has_proposal {
                pauses.wait().await;
                self.get_station_head(realm).await?;
            }
        }
    }

    async fn fetch_task_page(
        &self,
        realm: RealmId,
        circle: CircleId,
        route: &str,
        query: &(impl Serialize + Sync),
    ) -> Result<RecordPage> {
        let path = format!("/v1/realms/{realm}/circles/{circle}/{route}");
        let page: RecordPage = match self.get_json(&path, query).await {
            Err(error) if error.code() == ErrorCode::NotFound => return Err(build_upgrade_error()),
            result => result?,
        };
        self.observe_head(realm, &page.head);
        Ok(page)
    }

    /// Returns the claims that have committed. Fails only if none has, and not all were lost.
    async fn claim_candidates(
        &self,
        realm: RealmId,
        circle: CircleId,
        records: Vec<RecordView>,
        ClaimOptions { hold, max_attempts, .. }: ClaimOptions,
    ) -> Result<Vec<Task>> {
        let claim_record = async |record: RecordView| {
            let (Some(key), Some(value)) = (record.key.clone(), record.value.clone()) else {
                return Err(ClientError::from_response("a proposed task has no key or value"));
            };
            let attempt = record.task.map_or(0, |task| task.attempt_count).saturating_add(1);
            let claim =
                TaskClaim { circle, key, version: record.version, attempt, commit_number: 0 };
            let is_last_attempt = attempt >= max_attempts;
            let commit_number = self
                .change_task(realm, &claim, TaskChange::Claim { hold, is_last_attempt })
                .await?;
            let claim = commit_number.map(|commit_number| TaskClaim { commit_number, ..claim });
            Ok(claim.map(|claim| Task { claim, value: value.0, is_last_attempt, record }))
        };
        let (mut tasks, mut failure) = (Vec::new(), None);
        for result in join_all(records.into_iter().map(claim_record)).await {
            match result {
                Ok(task) => tasks.extend(task),
                Err(error) => failure = Some(error),
            }
        }
        failure.filter(|_| tasks.is_empty()).map_or(Ok(tasks), Err)
    }

    /// Returns whether a recovery has lost the commit of `claim`. If not, the next basis covers that
    /// commit, so the station refuses an event that a later recovery overtakes.
    async fn is_claim_replaced(&self, realm: RealmId, claim: &TaskClaim) -> Result<bool> {
        let mut position = self.get_recent_position(realm).await?;
        if claim.commit_number > position.get_min_commit() {
            position = match self.wait_for_commit(realm, claim.commit_number).await {
                Err(error) if error.code() == ErrorCode::InvalidCursor => return Ok(true),
                result => self.observe_head(realm, &result?),
            };
        }
        Ok(position.generation.decode_commit(claim.commit_number).is_err())
    }

    /// Returns the commit of the change, or `None` if the claim is lost.
    async fn change_task(
        &self,
        realm: RealmId,
        claim: &TaskClaim,
        change: TaskChange,
    ) -> Result<Option<u64>> {
        if self.is_claim_replaced(realm, claim).await? {
            return Ok(None);
        }
        match self.commit_operation(realm, Operation::Task { claim: claim.clone(), change }).await {
            Err(error) if is_lost(&error) => Ok(None),
            result => result.map(|committed| Some(committed.commit_number)),
        }
    }

    /// Holds the task for `hold` from now. Returns `false` if the claim is lost: it was released, or
    /// the task has been claimed or written since.
    pub async fn extend_task(
        &self,
        realm: RealmId,
        claim: &TaskClaim,
        hold: Duration,
    ) -> Result<bool> {
        Ok(self.change_task(realm, claim, TaskChange::Extend { hold }).await?.is_some())
    }

    /// Lets workers claim the task after `delay`, unless this was its last attempt. Returns `false`
    /// if the claim is lost.
    pub async fn release_task(
        &self,
        realm: RealmId,
        claim: &TaskClaim,
        delay: Duration,
    ) -> Result<bool> {
        Ok(self.change_task(realm, claim, TaskChange::Release { delay }).await?.is_some())
    }

    /// Deletes the task and commits `operations` in one transaction. The result and a refusal's
    /// index count only `operations`. Returns `None` and commits nothing if the claim is lost.
    pub async fn complete_task(
        &self,
        realm: RealmId,
        claim: &TaskClaim,
        operations: &[Operation],
    ) -> Result<Option<CommittedTransaction>> {
        if self.is_claim_replaced(realm, claim).await? {
            return Ok(None);
        }
        let change = TaskChange::Release { delay: Duration::ZERO };
        let completion = [
            Operation::Task { claim: claim.clone(), change },
            Operation::delete(claim.circle, &claim.key, ExpectedVersion::Exact(claim.version)),
        ];
        match self.commit_transaction(realm, &[&completion, operations].concat(), None).await {
            Ok(mut transaction) => {
                transaction.operations.drain(..completion.len());
                Ok(Some(transaction))
            }
            Err(ClientError::RefusedOperation { operation_index, reason })
                if operation_index >= completion.len() =>
            {
                let operation_index = operation_index - completion.len();
                Err(ClientError::RefusedOperation { operation_index, reason })
            }
            Err(error) if is_lost(&error) => Ok(None),
            Err(error) => Err(remove_operation_index(error)),
        }
    }

    /// Lists the records whose last attempt has ended, in no particular order.
    pub async fn list_dead_tasks(
        &self,
        realm: RealmId,
        circle: CircleId,
        prefix: &str,
        limit: usize,
    ) -> Result<Vec<RecordView>> {
        let mut query = RecordListQuery { prefix: Some(prefix.to_owned()), ..Default::default() };
        let mut records = Vec::new();
        while records.len() < limit {
            query.limit = Some((limit - records.len()).min(crate::DEFAULT_PAGE_ITEMS));
            query.min_commit = self.get_min_commit(realm);
            let page = self.fetch_task_page(realm, circle, "dead-tasks", &query).await?;
            records.extend(page.records);
            query.after = page.next;
            if query.after.is_none() {
                break;
            }
        }
        Ok(records)
    }

    /// Writes a dead task again, which makes it the newest of its queue and gives it new attempts.
    /// Returns `false` if it has been written since `record` was read, or is held.
    pub async fn retry_task(
        &self,
        realm: RealmId,
        circle: CircleId,
        record: &RecordView,
    ) -> Result<bool> {
        Ok(self.requeue_task(realm, circle, record).await?.is_some())
    }

    /// Like [`Self::retry_task`], and returns the task's new version.
    pub async fn requeue_task(
        &self,
        realm: RealmId,
        circle: CircleId,
        record: &RecordView,
    ) -> Result<Option<u64>> {
        let (Some(key), Some(value)) = (&record.key, &record.value) else {
            return Err(ClientError::NotFound("the task's value is gone".into()));
        };
        // A worker can extend its ended hold, and a station of 0.3.0 lets that worker's actor write.
        let head = self.get_station_head(realm).await?;
        self.synchronize_realm_clock(realm).await?;
        let hold = self.get_record(realm, circle, key).await?.and_then(|current| current.hold);
        if hold.is_some_and(|hold| hold.until > self.get_realm_time(realm)) {
            return Ok(None);
        }
        let expected = ExpectedVersion::Exact(record.version);
        let draft = self.create_record_draft(realm, circle, key, value.0.clone(), expected).await?;
        let drafts = vec![draft.with_checked_commit(head.commit_number)];
        match self.send_all(realm, drafts).await?.swap_remove(0) {
            Err(error) if is_lost(&error) => Ok(None),
            result => result.map(|committed| Some(committed.get_record_version())),
        }
    }
}
