//! Makes the records of a copy equal to those of its original.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use realmlog_protocol::continuation::MAX_OMITTED_COMMITS;
use realmlog_protocol::limits::MAX_TRANSACTION_OPERATIONS;
use realmlog_protocol::{
    Action, Actor, CircleId, ErrorCode, ExpectedVersion, Generation, RealmId, RecordBody,
    TaskAttempt, WritePolicy, encode, reject,
};

use super::{Copier, MAX_COPY_ATTEMPTS, has_later_change};
use crate::transport::MAX_BATCH_BYTES;
use crate::{
    BodyStatus, Citation, Client, ClientError, Continuation, Draft, Operation, RecordListQuery,
    RecordPage, RecordView, Result, combine_policies,
};

const BODY_POLL_INTERVAL: Duration = Duration::from_millis(1_500);
/// The body of a protected record whose value is erased or lost. It keeps the key taken.
const PLACEHOLDER_BODY: &[u8] = &[0];
/// Exceeds the size of a signed operation without its action and content.
const EVENT_OVERHEAD_BYTES: usize = 400;

impl Client {
    /// Unlike [`Self::list_records`], it also returns the records whose bodies are in transit. Its
    /// pages can have different heads.
    async fn list_record_states(&self, realm: RealmId, circle: CircleId) -> Result<RecordPage> {
        let path = format!("/v1/realms/{realm}/circles/{circle}/record-states");
        let (mut records, mut after) = (Vec::new(), None);
        loop {
            let min_commit = self.get_min_commit(realm);
            let query = RecordListQuery { after, min_commit, ..Default::default() };
            let mut page: RecordPage = self.get_from_upgraded_node(&path, &query).await?;
            self.observe_head(realm, &page.head);
            records.append(&mut page.records);
            after = page.next;
            if after.is_none() {
                return Ok(RecordPage { records, ..page });
            }
        }
    }
}

impl Copier<'_> {
    /// A value can be lost with the station, so it waits only briefly for one in transit.
    async fn list_original_records(&self, original: CircleId) -> Result<RecordPage> {
        let (realm, mut attempt_count) = (self.continuation.predecessor.realm, 0);
        loop {
            attempt_count += 1;
            let page = self.client.list_record_states(realm, original).await?;
            let records = page.records.iter();
            let count = records.filter(|it| it.body_status == BodyStatus::Unavailable).count();
            if count > 0 && attempt_count < MAX_COPY_ATTEMPTS {
                tokio::time::sleep(BODY_POLL_INTERVAL).await;
            } else if count == 0 || self.options.allow_differences {
                return Ok(page);
            } else {
                return Err(ClientError::Refused(reject!(
                    ReplicaBehind,
                    "the node has not received {count} values of circle {original}; if no other member can supply them, `--allow-differences` copies the rest"
                )));
            }
        }
    }

    /// Returns the number of records that it has written.
    pub(super) async fn copy_records(&self, original: CircleId, copy: CircleId) -> Result<usize> {
        let mut page = self.list_original_records(original).await?;
        let Continuation { predecessor, predecessor_head, .. } = &self.continuation;
        if page.head.commit_number > predecessor_head.commit_number {
            // An immutable record that is copied cannot be replaced.
            let current = self.client.get_continuation(self.successor).await?;
            self.check_unchanged(&current, |circle| *circle == original)?;
            if has_later_change(&current, self.start_commit, |circle| *circle == original) {
                return Ok(0);
            }
        }
        if page.head.commit_number.saturating_sub(predecessor.commit_number) > MAX_OMITTED_COMMITS {
            return Err(ClientError::Refused(reject!(
                LimitExceeded,
                "realm {} omits more than {MAX_OMITTED_COMMITS} commits of its predecessor",
                self.successor
            )));
        }
        // A queue is in the order of its versions.
        page.records.sort_unstable_by_key(|record| record.version);
        let (mut record_count, mut attempt_count) = (0, 0);
        loop {
            attempt_count += 1;
            let result = self.write_records(&page, copy, &mut record_count).await;
            match result.as_ref().map_err(ClientError::code) {
                Err(
                    ErrorCode::VersionConflict | ErrorCode::NotAuthor | ErrorCode::UnknownRecord,
                ) if attempt_count < MAX_COPY_ATTEMPTS => {
                    self.client.get_station_head(self.successor).await?;
                }
                _ => return result.map(|()| record_count),
            }
        }
    }

    async fn write_records(
        &self,
        page: &RecordPage,
        copy: CircleId,
        record_count: &mut usize,
    ) -> Result<()> {
        let actor = self.client.credential().grant().get_actor();
        let originals = BTreeMap::from_iter(page.records.iter().map(|it| (it.hashed_key, it)));
        let (mut copied_keys, mut deletions) = (BTreeSet::new(), Vec::new());
        for record in self.client.list_record_states(self.successor, copy).await?.records {
            if originals.get(&record.hashed_key).is_some_and(|it| is_current(&record, it, &actor)) {
                copied_keys.insert(record.hashed_key);
            } else {
                deletions.extend(self.create_deletion_drafts(&record, copy, &actor).await?);
            }
        }
        self.commit_drafts(deletions).await?;
        let (mut batch, mut byte_count, mut batch_record_count) = (Vec::new(), 0, 0);
        for record in page.records.iter().filter(|it| !copied_keys.contains(&it.hashed_key)) {
            let drafts = create_record_drafts(record, page.head.generation, copy, &actor)?;
            let record_bytes: usize = drafts.iter().map(estimate_event_bytes).sum();
            if batch.len() + drafts.len() > MAX_TRANSACTION_OPERATIONS
                || byte_count + record_bytes > MAX_BATCH_BYTES
            {
                self.commit_batch(std::mem::take(&mut batch)).await?;
                *record_count += batch_record_count;
                (byte_count, batch_record_count) = (0, 0);
            }
            batch_record_count += usize::from(!drafts.is_empty());
            byte_count += record_bytes;
            batch.extend(drafts);
        }
        self.commit_batch(batch).await?;
        *record_count += batch_record_count;
        Ok(())
    }

    /// Returns the events that remove the outdated `record` from `copy`, with its reservation.
    async fn create_deletion_drafts(
        &self,
        record: &RecordView,
        copy: CircleId,
        copier: &Actor,
    ) -> Result<Vec<Draft>> {
        let successor = self.successor;
        let Some(key) = record.key.as_ref().filter(|_| may_change(record, copier)) else {
            let remedy = match copy == successor.get_root_circle() {
                true => format!("realm close {successor}"),
                false => {
                    format!("member leave` for circle {copy}, or `realmlog realm close {successor}")
                }
            };
            return Err(ClientError::Refused(reject!(
                InvalidRequest,
                "the copy of record {:?} is outdated, and cannot be deleted; run `realmlog {remedy}`, and repeat the command",
                record.key.as_deref().unwrap_or_default()
            )));
        };
        let deletion = Operation::delete(copy, key, ExpectedVersion::Exact(record.version));
        let mut drafts = vec![self.client.create_draft(successor, &deletion).await?];
        let removal = Action::RecordReserve { key: record.hashed_key, policy: None };
        drafts.extend(record.reservation.is_some().then(|| Draft::new(copy, removal, "")));
        Ok(drafts)
    }
}

pub(super) fn estimate_event_bytes(draft: &Draft) -> usize {
    EVENT_OVERHEAD_BYTES + encode(&draft.action).len() + draft.content.len()
}

fn combine_record_policies(record: &RecordView) -> Option<WritePolicy> {
    combine_policies(record.protection.as_ref(), record.reservation.as_ref())
}

fn may_change(record: &RecordView, actor: &Actor) -> bool {
    combine_record_policies(record).is_none_or(|it| it.has_writer(actor) && !it.is_immutable)
}

/// Returns whether `record` is a task in its last attempt that `copier` can copy as one.
fn needs_claim(record: &RecordView, copier: &Actor) -> bool {
    record.task.is_some_and(|task| task.is_last_attempt) && may_change(record, copier)
}

/// Returns whether `copier` would write `copy` for `original`.
fn is_current(copy: &RecordView, original: &RecordView, copier: &Actor) -> bool {
    let is_placeholder = copy.body_status == BodyStatus::Malformed && find_body(original).is_none();
    (is_placeholder || copy.body_digest == original.body_digest)
        && combine_record_policies(copy) == combine_record_policies(original)
        && needs_claim(copy, copier) == needs_claim(original, copier)
}

/// Returns `None` unless `record` has a value, and a key that can be written.
fn find_body(record: &RecordView) -> Option<RecordBody> {
    let key = record.key.clone().filter(|key| RecordBody::check_key(key.as_bytes()).is_ok())?;
    Some(RecordBody { key, value: record.value.as_ref()?.0.clone() })
}

/// Returns the events with which `copier` writes `record` to `circle`.
fn create_record_drafts(
    record: &RecordView,
    generation: Generation,
    circle: CircleId,
    copier: &Actor,
) -> Result<Vec<Draft>> {
    let key = record.hashed_key;
    let combined_policy = combine_record_policies(record);
    let expected = ExpectedVersion::Absent;
    let put = Action::RecordPut { key, expected, hold_until: None, override_hold: false };
    let put = match find_body(record) {
        Some(body) => {
            let nonce = generation.decode_version(record.version).map_err(ClientError::Refused)?;
            let citation = Some(Citation { nonce, salt: record.salt });
            Draft { citation, ..Draft::new(circle, put, encode(&body)) }
        }
        _ if combined_policy.is_some() => Draft::new(circle, put, PLACEHOLDER_BODY),
        _ => return Ok(Vec::new()),
    };
    // A reservation cannot follow the put, and would refuse the put of a copier whom it excludes.
    let (reservation, protection) = match &record.reservation {
        Some(stored) if stored.policy.has_writer(copier) => {
            (Some(stored.policy.clone()), record.protection.clone().map(|stored| stored.policy))
        }
        _ => (None, combined_policy),
    };
    let create_draft = |action| Draft::new(circle, action, Bytes::new());
    let reserve = reservation.map(|it| Action::RecordReserve { key, policy: Some(it) });
    let protect = protection.map(|policy| Action::RecordProtect { key, policy });
    // A last attempt whose hold has ended keeps a dead task dead.
    let claim = needs_claim(record, copier).then(|| {
        let task = TaskAttempt { key, expected: ExpectedVersion::Any, attempt: 1 };
        Action::TaskClaim { task, hold_until: 0, is_last_attempt: true }
    });
    let mut drafts = Vec::from_iter(reserve.map(create_draft));
    drafts.push(put);
    drafts.extend(protect.into_iter().chain(claim).map(create_draft));
    Ok(drafts)
}
