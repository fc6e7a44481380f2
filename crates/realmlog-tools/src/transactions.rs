//! Transactions in the JSON form that `realmlog transaction` and the tool `transact` take.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use realmlog_client::{
    Client, ClientError, CommittedTransaction, Content, Operation, RecordWrite, TaskClaim,
};
use realmlog_protocol::{
    CircleId, ExpectedVersion, Idempotency, RealmId, WritePolicy, reject, require,
};
use schemars::JsonSchema;
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

use crate::policies::PolicyInput;
use crate::record_access::{RecordAccess, STORAGE_ERROR};
use crate::results::{describe_commit, describe_put, find_rejection};
use crate::seen_versions::SeenVersions;
use crate::tasks::reject_lost_claim;
use crate::unresolved_files::UnresolvedFile;

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[schemars(inline)]
enum ActionName {
    #[serde(rename = "record.put")]
    Put,
    #[serde(rename = "record.delete")]
    Delete,
    #[serde(rename = "record.check")]
    Check,
    #[serde(rename = "record.protect")]
    Protect,
    #[serde(rename = "record.reserve")]
    Reserve,
    #[serde(rename = "message.post")]
    Post,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(inline)]
pub struct OperationInput {
    action: ActionName,
    /// The circle's path within the realm. The default is the root circle.
    circle: Option<String>,
    /// The record of a record action.
    key: Option<String>,
    /// The value that `record.put` writes.
    #[serde(default, deserialize_with = "parse_content")]
    #[schemars(with = "Option<String>")]
    value: Option<Bytes>,
    /// The message of `message.post`.
    #[serde(default, deserialize_with = "parse_content")]
    #[schemars(with = "Option<String>")]
    text: Option<Bytes>,
    /// The version that the record must have, or 0 if it must not exist. The default is the version
    /// that you last read or claimed. Pass "any" to overwrite.
    #[serde(default, deserialize_with = "parse_version")]
    #[schemars(with = "Option<ExpectedInput>")]
    expect: Option<ExpectedVersion>,
    /// With `record.put`, reserves the record for you for this long.
    hold_seconds: Option<u64>,
    /// Ignores another holder. It needs the admin role.
    #[serde(default)]
    override_hold: bool,
    /// Who may write the record. `record.protect` directly follows the put that creates it. An admin's
    /// `record.reserve` precedes that put, and without a policy ends the reservation.
    policy: Option<PolicyInput>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(untagged, expecting = "`expect` must be a version, \"absent\" or \"any\"")]
#[schemars(inline)]
enum ExpectedInput {
    Number(u64),
    Text(String),
}

fn parse_version<'de, D: Deserializer<'de>>(input: D) -> Result<Option<ExpectedVersion>, D::Error> {
    let version = match Option::deserialize(input)? {
        None => return Ok(None),
        Some(ExpectedInput::Number(version)) => version,
        Some(ExpectedInput::Text(text)) => match text.as_str() {
            "any" => return Ok(Some(ExpectedVersion::Any)),
            "absent" => 0,
            _ => text.parse().map_err(|_| {
                Error::custom(format!(
                    "`expect` is {text:?}, expected a version, \"absent\" or \"any\""
                ))
            })?,
        },
    };
    // Version 0 is the position of the genesis, so no record has it.
    Ok(Some(if version == 0 { ExpectedVersion::Absent } else { ExpectedVersion::Exact(version) }))
}

fn parse_content<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Bytes>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "`value` and `text` must be a string or {{\"base64\": STRING}}")]
    enum ContentInput {
        Text(String),
        Encoded(Content),
    }
    Ok(Option::deserialize(input)?.map(|content| match content {
        ContentInput::Text(text) => text.into(),
        ContentInput::Encoded(content) => content.0,
    }))
}

impl OperationInput {
    /// An omitted `expect` becomes `Any`.
    fn to_operation(&self, circle: CircleId, policy: Option<WritePolicy>) -> Result<Operation> {
        let Self { action, key, value, text, expect, hold_seconds, override_hold, .. } = self;
        let expected = expect.unwrap_or(ExpectedVersion::Any);
        let hold = hold_seconds.map(Duration::from_secs);
        let write = RecordWrite { expected, hold, override_hold: *override_hold };
        let has_write_options = hold.is_some() || *override_hold;
        let has_only_key =
            !has_write_options && expect.is_none() && value.is_none() && text.is_none();
        let usage = match (action, key, value.clone(), text.clone()) {
            (ActionName::Protect, Some(key), ..) if has_only_key => {
                let policy = policy.unwrap_or_default();
                return Ok(Operation::Protect { circle, key: key.clone(), policy });
            }
            (ActionName::Reserve, Some(key), ..) if has_only_key => {
                return Ok(Operation::Reserve { circle, key: key.clone(), policy });
            }
            (ActionName::Protect | ActionName::Reserve, ..) => {
                "record.protect and record.reserve take only `circle`, `key` and `policy`"
            }
            _ if policy.is_some() => "only record.protect and record.reserve take `policy`",
            (ActionName::Put, Some(key), Some(value), None) => {
                return Ok(Operation::put(circle, key, value, write));
            }
            (ActionName::Delete, Some(key), None, None) if hold.is_none() => {
                return Ok(Operation::delete(circle, key, write));
            }
            (ActionName::Check, Some(key), None, None) if !has_write_options => {
                return Ok(Operation::check(circle, key, expected));
            }
            (ActionName::Post, None, None, Some(text))
                if !has_write_options && expect.is_none() =>
            {
                return Ok(Operation::post(circle, text));
            }
            (ActionName::Put, ..) => "record.put takes `key` and `value`, and no `text`",
            (ActionName::Delete, ..) => {
                "record.delete takes `key`, and no `value`, `text` or `hold_seconds`"
            }
            (ActionName::Check, ..) => "record.check takes only `circle`, `key` and `expect`",
            (ActionName::Post, ..) => "message.post takes only `circle` and `text`",
        };
        Err(reject!(InvalidRequest, "{usage}").into())
    }
}

/// The transactions of one worker in one realm.
pub struct TransactionAccess<'a> {
    pub client: &'a Client,
    pub seen_versions: &'a SeenVersions,
    pub realm: RealmId,
}

impl TransactionAccess<'_> {
    /// Returns the JSON form of the committed transaction.
    pub async fn commit_inputs(
        &self,
        inputs: &[OperationInput],
        idempotency_key: Option<&str>,
    ) -> Result<Value> {
        let mut operations = self.build_operations(inputs, self.realm.get_root_circle()).await?;
        // The versions last seen differ in a repetition, so the fingerprint leaves them out.
        let idempotency = match idempotency_key {
            Some(key) => Some(self.client.compute_idempotency(self.realm, key, &operations).await?),
            None => None,
        };
        let file = match idempotency {
            Some(idempotency) => Some(
                UnresolvedFile::load(
                    self.client,
                    self.seen_versions,
                    self.realm,
                    &operations,
                    idempotency,
                )
                .await?,
            ),
            None => None,
        };
        let result = self.resolve_and_commit(inputs, &mut operations, idempotency).await;
        file.into_iter().for_each(|file| file.store_result(&result));
        let committed = result?;
        let mut result = self.observe_commit(operations, &committed);
        result["commit_number"] = committed.operations[0].commit_number.into();
        result["is_repeated"] = committed.is_repeated.into();
        Ok(result)
    }

    async fn resolve_and_commit(
        &self,
        inputs: &[OperationInput],
        operations: &mut [Operation],
        idempotency: Option<Idempotency>,
    ) -> Result<CommittedTransaction> {
        let Self { client, realm, .. } = *self;
        match (self.resolve_versions(inputs, operations, None).await, idempotency) {
            (Ok(()), _) => {
                let result = client.commit_operations(realm, operations, idempotency).await;
                result.map_err(|error| self.observe_failure(operations, error))
            }
            (Err(error), Some(idempotency)) => {
                match client.resolve_earlier_calls(realm, idempotency).await? {
                    Some(first) => Ok(first),
                    None => client.fetch_first_transaction(realm, idempotency).await?.ok_or(error),
                }
            }
            (Err(error), None) => Err(error),
        }
    }

    /// Deletes the task and commits `inputs`, whose circle defaults to the task's.
    pub async fn complete_task(
        &self,
        claim: &TaskClaim,
        inputs: &[OperationInput],
    ) -> Result<Value> {
        let mut operations = self.build_operations(inputs, claim.circle).await?;
        self.resolve_versions(inputs, &mut operations, Some(claim)).await?;
        let result = self.client.complete_task(self.realm, claim, &operations).await;
        let committed = result.map_err(|error| self.observe_failure(&operations, error))?;
        let records = self.access_records(claim.circle);
        let Some(committed) = committed else {
            records.observe_claim_end(&claim.key);
            return Err(reject_lost_claim(claim).into());
        };
        records.observe_task_completion(&claim.key);
        Ok(self.observe_commit(operations, &committed))
    }

    async fn build_operations(
        &self,
        inputs: &[OperationInput],
        default_circle: CircleId,
    ) -> Result<Vec<Operation>> {
        let build_path = |input: &OperationInput| match &input.circle {
            Some(circle) => format!("{}/{circle}", self.realm),
            None => self.realm.to_string(),
        };
        let circles =
            self.client.resolve_circles(&Vec::from_iter(inputs.iter().map(build_path))).await?;
        let mut operations = Vec::with_capacity(inputs.len());
        for (index, (input, (_, circle))) in inputs.iter().zip(circles).enumerate() {
            let build = async {
                let policy = match &input.policy {
                    Some(policy) => Some(policy.resolve_policy(self.client).await?),
                    None => None,
                };
                input.to_operation(
                    if input.circle.is_some() { circle } else { default_circle },
                    policy,
                )
            };
            operations.push(build.await.map_err(|error| name_operation(index, error))?);
        }
        Ok(operations)
    }

    /// Gives each operation without `expect` the version last seen, unless an earlier one writes its
    /// record. The deletion of `completed_task` precedes them all.
    async fn resolve_versions(
        &self,
        inputs: &[OperationInput],
        operations: &mut [Operation],
        completed_task: Option<&TaskClaim>,
    ) -> Result<()> {
        let mut written_records = HashSet::new();
        written_records.extend(completed_task.map(|claim| (claim.circle, claim.key.as_str())));
        for (index, (input, operation)) in inputs.iter().zip(operations).enumerate() {
            let Some((circle, key, expected)) = split_record_operation(operation) else { continue };
            let is_check = input.action == ActionName::Check;
            let resolve = async {
                if input.expect.is_none() && !written_records.contains(&(circle, key)) {
                    *expected = self.access_records(circle).resolve_expected_version(key).await?;
                }
                // Another server of this agent may have read a record that this one saw absent or never.
                let is_known = match *expected {
                    ExpectedVersion::Any => false,
                    ExpectedVersion::Absent => self.seen_versions.has_files(),
                    ExpectedVersion::Exact(_) => true,
                };
                require!(
                    !is_check || input.expect.is_some() || is_known,
                    InvalidRequest,
                    "the record.check of {key:?} needs `expect`: the version that you read, or 0 if the record must not exist"
                );
                Ok(())
            };
            resolve.await.map_err(|error| name_operation(index, error))?;
            written_records.extend((!is_check).then_some((circle, key)));
        }
        Ok(())
    }

    fn observe_failure(&self, operations: &[Operation], error: ClientError) -> anyhow::Error {
        if let ClientError::RefusedOperation { operation_index, ref reason } = error
            && let Some(mut operation) = operations.get(operation_index).cloned()
            && let Some((circle, key, expected)) = split_record_operation(&mut operation)
            && let Err(error) =
                self.access_records(circle).observe_failure(key, *expected, reason.code)
        {
            return name_operation(operation_index, error);
        }
        error.into()
    }

    fn observe_commit(
        &self,
        operations: Vec<Operation>,
        committed: &CommittedTransaction,
    ) -> Value {
        let mut writes = Vec::new();
        let describe = |(operation, committed)| match operation {
            Operation::Put { circle, key, value, write } => {
                writes.push(self.access_records(circle).observe_write(
                    &key,
                    Some(value),
                    write,
                    committed,
                ));
                describe_put(committed)
            }
            Operation::Delete { circle, key, write } => {
                writes
                    .push(self.access_records(circle).observe_write(&key, None, write, committed));
                describe_commit(committed)
            }
            _ => describe_commit(committed),
        };
        let results =
            Vec::from_iter(operations.into_iter().zip(&committed.operations).map(describe));
        // The caller must learn the outcome, so this failure is only a warning.
        if !writes.is_empty()
            && let Err(error) = self.seen_versions.store_observations(&writes)
        {
            eprintln!("warning: {STORAGE_ERROR} ({error}); give `expect` for the written records");
        }
        json!({ "transaction_id": committed.id, "operations": results })
    }

    fn access_records(&self, circle: CircleId) -> RecordAccess<'_> {
        let Self { client, seen_versions, realm } = *self;
        RecordAccess { client, seen_versions, realm, circle }
    }
}

fn split_record_operation(
    operation: &mut Operation,
) -> Option<(CircleId, &str, &mut ExpectedVersion)> {
    match operation {
        Operation::Put { circle, key, write: RecordWrite { expected, .. }, .. }
        | Operation::Delete { circle, key, write: RecordWrite { expected, .. } }
        | Operation::Check { circle, key, expected } => Some((*circle, key, expected)),
        _ => None,
    }
}

fn name_operation(operation_index: usize, error: anyhow::Error) -> anyhow::Error {
    find_rejection(&error)
        .map_or(error, |reason| ClientError::RefusedOperation { operation_index, reason }.into())
}

/// Returns the index of the operation that `error` concerns.
pub fn find_operation_index(error: &anyhow::Error) -> Option<usize> {
    match error.downcast_ref()? {
        ClientError::RefusedOperation { operation_index, .. } => Some(*operation_index),
        _ => None,
    }
}

/// Posts `content`, at most once if it has an `idempotency_key`. Returns the JSON form of the result.
pub async fn post_message(
    client: &Client,
    seen_versions: &SeenVersions,
    (realm, circle): (RealmId, CircleId),
    content: Bytes,
    idempotency_key: Option<&str>,
) -> Result<Value> {
    let Some(key) = idempotency_key else {
        return Ok(describe_commit(&client.post_message(realm, circle, content).await?));
    };
    let operations = [Operation::post(circle, content)];
    let idempotency = client.compute_idempotency(realm, key, &operations).await?;
    let file = UnresolvedFile::load(client, seen_versions, realm, &operations, idempotency).await?;
    let result = client.commit_operations(realm, &operations, Some(idempotency)).await;
    let result = result.map_err(Into::into);
    file.store_result(&result);
    let committed = result?;
    let mut result = describe_commit(&committed.operations[0]);
    result["is_repeated"] = committed.is_repeated.into();
    Ok(result)
}
