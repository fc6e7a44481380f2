//! Hashes idempotency keys and requests as all SDKs do, and finds the first use of a key.

use bytes::Bytes;
use realmlog_protocol::{
    Domain, ErrorCode, ExpectedVersion, Hash, Idempotency, RealmId, RecordKey, encode, reject,
};

use super::records::count_milliseconds;
use crate::{
    Client, ClientError, CommittedTransaction, IdempotencyKeyResponse, IdempotencySecret,
    LocalKeyUse, MAX_IDEMPOTENCY_KEY_BYTES, Operation, ReadQuery, RecordWrite, Result,
};

/// What the repetitions under one key must have in common.
#[derive(Clone, Copy)]
pub(super) enum Request<'a> {
    Operations(&'a [Operation]),
    /// The caller's description of a function, whose operations depend on what it reads.
    Function(&'a [u8]),
}

/// Returns the part of a fingerprint's preimage that describes `operation`.
fn describe_operation(operation: &Operation) -> impl borsh::BorshSerialize {
    let hold_ms = operation.get_duration().map(count_milliseconds);
    let action = operation.build_action(RecordKey::ZERO, None);
    let (content, write): (Bytes, RecordWrite) = match operation {
        Operation::Put { value, write, .. } => (value.clone(), *write),
        Operation::Delete { write, .. } => (Bytes::new(), *write),
        Operation::Check { expected, .. } => (Bytes::new(), (*expected).into()),
        Operation::Post { content, .. } => (content.clone(), ExpectedVersion::Any.into()),
        _ => (encode(&action).into(), ExpectedVersion::Any.into()),
    };
    let (circle, key) = operation.get_target();
    let key = key.unwrap_or_default();
    (action.get_filter(), circle, key, content, write.expected, hold_ms, write.override_hold)
}

/// The error for a node of release 0.3.0, which lacks the routes and cannot decode the events.
pub(super) fn build_upgrade_error() -> ClientError {
    let message = "the node supports no transactions or idempotency keys; its organization must upgrade all nodes";
    ClientError::Refused(reject!(UpgradeRequired, "{message}"))
}

impl Client {
    /// Returns the hash under which the events of this client's actor name `key` in `realm`.
    pub async fn hash_idempotency_key(&self, realm: RealmId, key: &str) -> Result<Hash> {
        if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) {
            return Err(ClientError::InvalidInput(format!(
                "the idempotency key has {} bytes, expected 1 to {MAX_IDEMPOTENCY_KEY_BYTES}",
                key.len()
            )));
        }
        Ok(Domain::Idempotency.hash(&(self.get_idempotency_secret().await?, 0u8, realm, key)))
    }

    /// Returns the hashes of `key` and `operations` that a transaction carries.
    pub async fn compute_idempotency(
        &self,
        realm: RealmId,
        key: &str,
        operations: &[Operation],
    ) -> Result<Idempotency> {
        self.build_idempotency(realm, key, Request::Operations(operations)).await
    }

    pub(super) async fn build_idempotency(
        &self,
        realm: RealmId,
        key: &str,
        request: Request<'_>,
    ) -> Result<Idempotency> {
        let (text, key) = (key, self.hash_idempotency_key(realm, key).await?);
        self.check_predecessors(realm, text).await?;
        let secret = self.get_idempotency_secret().await?;
        let fingerprint = match request {
            Request::Operations(operations) => {
                let operations = Vec::from_iter(operations.iter().map(describe_operation));
                Domain::Idempotency.hash(&(secret, 1u8, key, operations))
            }
            Request::Function(content) => Domain::Idempotency.hash(&(secret, 2u8, key, content)),
        };
        Ok(Idempotency { key, fingerprint })
    }

    /// Fails if `key` is in use in a realm whose name has passed to `realm`. A retry by that name would
    /// otherwise take effect twice.
    async fn check_predecessors(&self, realm: RealmId, key: &str) -> Result<()> {
        for root in self.list_original_circles(realm, realm.get_root_circle()).await? {
            let predecessor = RealmId(root.0);
            let hash = self.hash_idempotency_key(predecessor, key).await?;
            let path = format!("/v1/realms/{predecessor}/idempotency-keys/{hash}/local-use");
            if self.get_json::<LocalKeyUse>(&path, &()).await?.is_used {
                return Err(ClientError::Refused(reject!(
                    IdempotencyConflict,
                    "the request with this idempotency key has committed in realm {predecessor}, which this realm continues"
                )));
            }
        }
        Ok(())
    }

    async fn get_idempotency_secret(&self) -> Result<Hash> {
        loop {
            let actor = self.credential().grant().get_actor();
            if let Some((owner, secret)) = self.state.lock().idempotency_secret
                && owner == actor
            {
                return Ok(secret);
            }
            let read = async {
                let IdempotencySecret { secret } =
                    self.get_json("/v1/idempotency-secret", &()).await?;
                if self.credential().grant().get_actor() == actor {
                    self.state.lock().idempotency_secret = Some((actor, secret));
                }
                Ok(())
            };
            match Box::pin(self.secret_reads.run_read(RealmId::ZERO, read)).await {
                Err(error) if error.code() == ErrorCode::NotFound => {
                    return Err(build_upgrade_error());
                }
                result => result?,
            }
        }
    }

    /// Returns the transaction that holds the key of `idempotency` at the station's head. Fails with
    /// `idempotency_conflict` if it has another fingerprint.
    pub async fn fetch_first_transaction(
        &self,
        realm: RealmId,
        Idempotency { key, fingerprint }: Idempotency,
    ) -> Result<Option<CommittedTransaction>> {
        let path = format!("/v1/realms/{realm}/idempotency-keys/{key}");
        let query = ReadQuery { min_commit: self.get_min_commit(realm) };
        let IdempotencyKeyResponse { head, transaction } = self.get_json(&path, &query).await?;
        self.observe_head(realm, &head);
        let Some(first) = transaction else { return Ok(None) };
        if first.fingerprint != fingerprint {
            let reason =
                reject!(IdempotencyConflict, "the idempotency key was used for other content");
            return Err(ClientError::RefusedOperation { operation_index: 0, reason });
        }
        let receipts = first.operations.into_iter().map(|item| (item.event_id, item.receipt));
        let operations =
            self.verify_receipts(realm, head.station, head.generation, receipts.collect()).await?;
        if operations.is_empty() {
            return Err(ClientError::from_response("the first transaction has no operations"));
        }
        Ok(Some(CommittedTransaction { id: first.id, operations, is_repeated: true }))
    }
}
