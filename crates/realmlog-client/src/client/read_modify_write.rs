//! Runs a function that reads and writes records as one transaction, until no read is outdated.

use std::collections::BTreeMap;

use bytes::Bytes;
use realmlog_protocol::{
    CircleId, ErrorCode, ExpectedVersion, Idempotency, RealmId, WritePolicy, reject,
};

use super::idempotency::Request;
use crate::{Client, ClientError, CommittedTransaction, Operation, Result};

type RecordName = (CircleId, String);

/// The reads and the buffered writes of one run of a function. See [`Client::run_transaction`].
pub struct Transaction {
    client: Client,
    realm: RealmId,
    /// The version and value of each record that has been read.
    reads: BTreeMap<RecordName, (ExpectedVersion, Option<Bytes>)>,
    /// The writes of each record that have an effect, in order. `None` deletes it.
    writes: BTreeMap<RecordName, Vec<Option<Bytes>>>,
    protections: BTreeMap<RecordName, WritePolicy>,
    posts: Vec<Operation>,
}

/// Makes [`Client::run_transaction`] commit at most once in 24 hours.
#[derive(Clone, Copy, Debug)]
pub struct IdempotentRequest<'a> {
    /// The idempotency key.
    pub key: &'a str,
    /// Describes the function's arguments. Other content under `key` is an `idempotency_conflict`.
    pub content: &'a [u8],
}

/// The result of [`Client::run_transaction`].
#[derive(Clone, Debug)]
pub struct TransactionResult<T> {
    /// What the last run returned, or `None` if an earlier call with the same key has committed.
    pub value: Option<T>,
    /// `None` if the function wrote nothing.
    pub committed: Option<CommittedTransaction>,
}

impl Transaction {
    /// Returns the value of a record, or `None` if it is absent. It reflects this run's own writes.
    pub async fn get_record(&mut self, circle: CircleId, key: &str) -> Result<Option<Bytes>> {
        let name = (circle, key.to_owned());
        let last_write = self.writes.get(&name).and_then(|writes| writes.last());
        if let Some(value) = last_write.or(self.reads.get(&name).map(|read| &read.1)) {
            return Ok(value.clone());
        }
        let read = match self.client.get_record(self.realm, circle, key).await? {
            None => (ExpectedVersion::Absent, None),
            Some(record) => {
                let status = record.body_status;
                let value = record.value.ok_or_else(|| {
                    ClientError::Refused(reject!(
                        NotFound,
                        "the value of record {key:?} is {status:?}"
                    ))
                })?;
                (ExpectedVersion::Exact(record.version), Some(value.0))
            }
        };
        Ok(self.reads.entry(name).or_insert(read).1.clone())
    }

    /// Writes a record at the commit.
    pub fn put_record(&mut self, circle: CircleId, key: &str, value: impl Into<Bytes>) {
        let writes = self.writes.entry((circle, key.to_owned())).or_default();
        writes.pop_if(|last| last.is_some());
        writes.push(Some(value.into()));
    }

    /// Like [`Self::put_record`]. See [`Client::put_protected_record`].
    pub fn put_protected_record(
        &mut self,
        circle: CircleId,
        key: &str,
        value: impl Into<Bytes>,
        policy: WritePolicy,
    ) {
        self.put_record(circle, key, value);
        self.protections.insert((circle, key.to_owned()), policy);
    }

    /// Deletes a record at the commit. One that has not been read must exist then.
    pub fn delete_record(&mut self, circle: CircleId, key: &str) {
        let name = (circle, key.to_owned());
        self.protections.remove(&name);
        let first_write = self.writes.remove(&name).and_then(|writes| writes.into_iter().next());
        let writes = match (self.reads.get(&name), first_write.flatten()) {
            (Some((ExpectedVersion::Absent, _)), _) => return,
            // Only that put makes sure that the record exists.
            (None, put @ Some(_)) => vec![put, None],
            _ => vec![None],
        };
        self.writes.insert(name, writes);
    }

    /// Posts a message at the commit.
    pub fn post_message(&mut self, circle: CircleId, content: impl Into<Bytes>) {
        self.posts.push(Operation::post(circle, content));
    }

    /// Lists the checks, the writes and the posts, or nothing if there are only checks.
    fn list_operations(&self) -> Vec<Operation> {
        if self.writes.is_empty() && self.posts.is_empty() {
            return Vec::new();
        }
        let unwritten = self.reads.iter().filter(|(name, _)| !self.writes.contains_key(*name));
        let checks = unwritten.map(|((circle, key), read)| Operation::check(*circle, key, read.0));
        let writes = self.writes.iter().flat_map(|(name @ (circle, key), values)| {
            let mut read_version = self.reads.get(name).map(|read| read.0);
            let writes = values.iter().map(move |value| {
                let expected = read_version.take().unwrap_or(ExpectedVersion::Any);
                match value {
                    Some(value) => Operation::put(*circle, key, value.clone(), expected),
                    None => Operation::delete(*circle, key, expected),
                }
            });
            let protect = |policy| Operation::Protect { circle: *circle, key: key.clone(), policy };
            writes.chain(self.protections.get(name).cloned().map(protect))
        });
        checks.chain(writes).chain(self.posts.iter().cloned()).collect()
    }

    /// Returns whether every record that has been read has its version at one current commit.
    async fn has_current_reads(&self) -> Result<bool> {
        let Self { client, realm, reads, .. } = self;
        if reads.is_empty() {
            return Ok(true);
        }
        let cursor = client.get_station_head(*realm).await?.get_cursor();
        let mut absent_keys = BTreeMap::<CircleId, Vec<&str>>::new();
        for ((circle, key), (expected, _)) in reads {
            let record = client.get_record(*realm, *circle, key).await?;
            let version = record.map(|it| ExpectedVersion::Exact(it.version));
            if *expected != version.unwrap_or(ExpectedVersion::Absent) {
                return Ok(false);
            } else if version.is_none() && reads.len() > 1 {
                absent_keys.entry(*circle).or_default().push(key);
            }
        }
        // No version returns, but a record that is absent again can have existed at `cursor`.
        for (circle, keys) in absent_keys {
            let changed_keys = client.list_changed_keys(*realm, circle, keys[0], cursor).await?;
            for key in keys {
                if changed_keys.contains(&client.hash_record_key(*realm, circle, key).await?) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Returns the result of the run that has returned `output`, or fails with `version_conflict`.
    async fn finish_run<T, E>(
        &self,
        output: Result<T, E>,
        idempotency: Option<Idempotency>,
    ) -> Result<Result<TransactionResult<T>, E>> {
        let Self { client, realm, .. } = self;
        let operations = if output.is_ok() { self.list_operations() } else { Vec::new() };
        if !operations.is_empty() {
            let committed = match client.attempt_operations(*realm, &operations, idempotency).await
            {
                // The station stops at the first failure, which can be the effect of an outdated read.
                Err(ClientError::RefusedOperation { reason, .. })
                    if reason.code != ErrorCode::VersionConflict
                        && reason.code.get_rule() == Some(9)
                        && !self.has_current_reads().await? =>
                {
                    return Err(build_outdated_error());
                }
                result => result?,
            };
            let build_result = |value| TransactionResult {
                value: (!committed.is_repeated).then_some(value),
                committed: Some(committed),
            };
            return Ok(output.map(build_result));
        }
        // The function may have failed on the effects of an earlier call, or on outdated reads.
        if let Some(idempotency) = idempotency
            && let committed @ Some(_) = client.fetch_first_transaction(*realm, idempotency).await?
        {
            return Ok(Ok(TransactionResult { value: None, committed }));
        }
        if !self.has_current_reads().await? {
            return Err(build_outdated_error());
        }
        Ok(output.map(|value| TransactionResult { value: Some(value), committed: None }))
    }
}

fn build_outdated_error() -> ClientError {
    ClientError::Refused(reject!(
        VersionConflict,
        "a record has changed since the function read it"
    ))
}

impl Client {
    /// Runs `function`, and commits its writes if the records that it has read are unchanged. Otherwise
    /// it runs `function` again, until `retry_timeout`. An error of `function` commits nothing.
    pub async fn run_transaction<T, E: From<ClientError>>(
        &self,
        realm: RealmId,
        request: Option<IdempotentRequest<'_>>,
        function: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<TransactionResult<T>, E> {
        let idempotency = match request {
            Some(IdempotentRequest { key, content }) => {
                Some(self.build_idempotency(realm, key, Request::Function(content)).await?)
            }
            None => None,
        };
        let result = match self.repeat_function(realm, idempotency, function).await {
            Err(error) if error.is_outcome_unknown() => return Err(error.into()),
            result => result.unwrap_or_else(|error| Err(error.into())),
        };
        let has_committed = result.as_ref().is_ok_and(|result| result.committed.is_some());
        let Some(idempotency) = idempotency.filter(|_| !has_committed) else { return result };
        match Box::pin(self.resolve_earlier_calls(realm, idempotency)).await? {
            None => result,
            committed => Ok(TransactionResult { value: None, committed }),
        }
    }

    /// Runs `function` until its reads are current. The inner error is that of `function`.
    async fn repeat_function<T, E>(
        &self,
        realm: RealmId,
        idempotency: Option<Idempotency>,
        mut function: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<Result<TransactionResult<T>, E>> {
        let mut backoff = self.connection.transport().start_backoff();
        loop {
            let (reads, writes, protections, posts) = Default::default();
            let mut transaction =
                Transaction { client: self.clone(), realm, reads, writes, protections, posts };
            let output = function(&mut transaction).await;
            match transaction.finish_run(output, idempotency).await {
                Err(error)
                    if error.code() == ErrorCode::VersionConflict && backoff.wait().await =>
                {
                    // This client's node may lack the commit that has caused the conflict.
                    self.get_station_head(realm).await?;
                }
                result => return result,
            }
        }
    }
}
