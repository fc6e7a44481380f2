//! Transactions: several operations that commit together or not at all.

use std::time::Duration;

use bytes::Bytes;
use realmlog_protocol::limits::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS};
use realmlog_protocol::{
    CircleId, ErrorCode, EventId, Generation, Idempotency, OrganizationId, Outcome, RealmId,
    Receipt, Rejection, Submission, TransactionId, encode_fence_token, find_fence_token, reject,
};
use tokio::time::Instant;

use super::RealmPosition;
use super::idempotency::build_upgrade_error;
use crate::connection::{conclude_transaction, may_precede_key_check};
use crate::{Client, ClientError, Committed, Draft, Operation, Result};

/// How long a station may take to learn that a new member supports transactions.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(3);

/// A committed transaction with its verified receipts.
#[derive(Clone, Debug)]
pub struct CommittedTransaction {
    /// The id that its events show.
    pub id: TransactionId,
    /// One item per operation.
    pub operations: Vec<Committed>,
    /// Whether an earlier call with the same idempotency key has committed it.
    pub is_repeated: bool,
}

/// Fails if a claim in `operations` is lost at `position`, where its attempt can be another worker's.
fn check_claims(position: RealmPosition, operations: &[Operation]) -> Result<()> {
    let RealmPosition { generation, basis, .. } = position;
    for (index, operation) in operations.iter().enumerate() {
        let Operation::Task { claim, .. } = operation else { continue };
        let token = claim.commit_number;
        let check_distance = |number| generation.check_distance(number, basis.commit_number);
        if generation.decode_commit(token).and_then(check_distance).is_err() {
            let reason =
                reject!(VersionConflict, "a recovery has lost the claim of commit {token}");
            return Err(name_operation(index, ClientError::Refused(reason)));
        }
    }
    Ok(())
}

impl Client {
    /// Commits all `operations` in order, or none. A refusal is [`ClientError::RefusedOperation`].
    ///
    /// For 24 hours, the same operations of this actor under `idempotency_key` return the first
    /// receipts, and others fail with `idempotency_conflict`.
    pub async fn commit_transaction(
        &self,
        realm: RealmId,
        operations: &[Operation],
        idempotency_key: Option<&str>,
    ) -> Result<CommittedTransaction> {
        let idempotency = match idempotency_key {
            Some(key) => Some(self.compute_idempotency(realm, key, operations).await?),
            None => None,
        };
        self.commit_operations(realm, operations, idempotency).await
    }

    /// Like [`Self::post_message`]. A repetition under `idempotency_key` returns the first receipt.
    pub async fn post_message_once(
        &self,
        realm: RealmId,
        circle: CircleId,
        content: impl Into<Bytes>,
        idempotency_key: &str,
    ) -> Result<Committed> {
        let operations = [Operation::post(circle, content)];
        let transaction =
            self.commit_transaction(realm, &operations, Some(idempotency_key)).await?;
        Ok(transaction.operations.into_iter().next().expect("it has one receipt per operation"))
    }

    /// Like [`Self::commit_transaction`], for a caller that derives `operations` from the ones for
    /// which it has computed `idempotency`.
    pub async fn commit_operations(
        &self,
        realm: RealmId,
        operations: &[Operation],
        idempotency: Option<Idempotency>,
    ) -> Result<CommittedTransaction> {
        match (self.attempt_operations(realm, operations, idempotency).await, idempotency) {
            (Err(error), Some(idempotency)) if !error.is_outcome_unknown() => {
                Box::pin(self.resolve_earlier_calls(realm, idempotency)).await?.ok_or(error)
            }
            (result, _) => result,
        }
    }

    /// Commits `operations`, or finds the transaction that holds their key. An error says nothing of
    /// earlier calls with `idempotency`.
    pub(super) async fn attempt_operations(
        &self,
        realm: RealmId,
        operations: &[Operation],
        idempotency: Option<Idempotency>,
    ) -> Result<CommittedTransaction> {
        let result = self.submit_operations(realm, operations, idempotency).await;
        let Some(idempotency) = idempotency else { return result };
        let result = self.resolve_refusal(realm, idempotency, result).await;
        let mut unresolved = self.unresolved_transactions.lock();
        match &result {
            Ok(_) => unresolved.remove_key(idempotency),
            Err(ClientError::UnknownTransaction { submissions, .. }) => {
                unresolved.add_transaction(idempotency, submissions)
            }
            Err(_) => {}
        }
        result
    }

    /// Returns the first transaction if `result` is the refusal of a repetition of it.
    async fn resolve_refusal(
        &self,
        realm: RealmId,
        idempotency: Idempotency,
        result: Result<CommittedTransaction>,
    ) -> Result<CommittedTransaction> {
        let Err(error) = &result else { return result };
        // A refusal after an unanswered attempt is an unknown outcome.
        let (ClientError::RefusedOperation { reason, .. }
        | ClientError::UnknownTransaction { reason, .. }) = error
        else {
            return result;
        };
        if !may_precede_key_check(reason.code) {
            return result;
        }
        match self.fetch_first_transaction(realm, idempotency).await {
            Ok(Some(first)) => Ok(first),
            // A failed lookup must not hide that the transaction has or may have committed.
            Err(failure)
                if !matches!(
                    error.code(),
                    ErrorCode::DuplicateTransaction | ErrorCode::UnknownOutcome
                ) && (failure.is_retryable()
                    || failure.code() == ErrorCode::IdempotencyConflict) =>
            {
                Err(failure)
            }
            _ => result,
        }
    }

    /// Commits `operation` as a transaction of its own.
    pub(super) async fn commit_operation(
        &self,
        realm: RealmId,
        operation: Operation,
    ) -> Result<Committed> {
        let transaction = self.submit_operations(realm, &[operation], None).await;
        Ok(transaction.map_err(remove_operation_index)?.operations.remove(0))
    }

    async fn submit_operations(
        &self,
        realm: RealmId,
        operations: &[Operation],
        idempotency: Option<Idempotency>,
    ) -> Result<CommittedTransaction> {
        let drafts = self.create_drafts(realm, operations).await?;
        self.submit_drafts(realm, drafts, operations, idempotency).await
    }

    /// Commits `drafts` as one transaction, unless a recovery has lost a claim in `operations`.
    pub(super) async fn submit_drafts(
        &self,
        realm: RealmId,
        mut drafts: Vec<Draft>,
        operations: &[Operation],
        idempotency: Option<Idempotency>,
    ) -> Result<CommittedTransaction> {
        let byte_count = drafts.iter().map(|draft| draft.content.len()).sum();
        if byte_count > MAX_TRANSACTION_BYTES {
            return Err(ClientError::Refused(reject!(
                RequestTooLarge,
                "the operations have {byte_count} bytes; the limit is {MAX_TRANSACTION_BYTES}"
            )));
        }
        let position = self.get_recent_position(realm).await?;
        let flow = self.connection.get_flow(Some(position.station));
        let admission = flow.backlog.admit_writes(drafts.len(), byte_count, true);
        let admission = admission.map_err(ClientError::Refused)?;
        let mut position = self.decode_operations(realm, position, &mut drafts).await?;
        check_claims(position, operations)?;
        let (mut backoff, start_time) =
            (self.connection.transport().start_backoff(), Instant::now());
        let (mut fence_token, mut has_dictated_token) = (rand::random(), false);
        loop {
            let credential = self.credential();
            if idempotency.is_some() {
                drafts[0] = drafts[0].clone().with_nonce(encode_fence_token(fence_token));
            }
            let submissions =
                credential.sign_transaction(realm, position.basis, drafts.clone(), idempotency);
            let error = match self.submit_transaction(position, submissions).await {
                Ok(transaction) => {
                    admission.record_commit();
                    return Ok(transaction);
                }
                Err(error) => error,
            };
            let code = error.code();
            if code == ErrorCode::Malformed {
                return Err(build_upgrade_error());
            }
            let dictated_token = match &error {
                ClientError::Expired(reason) => find_fence_token(reason),
                _ => None,
            };
            fence_token = dictated_token.unwrap_or(fence_token);
            // On an idle realm every call under a fenced key takes this step, so it is no retry.
            if dictated_token.is_some() && !std::mem::replace(&mut has_dictated_token, true) {
                continue;
            }
            let needs_newer_basis = dictated_token.is_none()
                && (code.is_expiry() || code == ErrorCode::RoleNewerThanBasis);
            let may_sign_again = needs_newer_basis
                || dictated_token.is_some()
                || (code == ErrorCode::UpgradeRequired
                    && start_time.elapsed() < ANNOUNCEMENT_TIMEOUT)
                || self.wait_for_renewal(&credential, code).await;
            if !may_sign_again || !backoff.wait().await {
                return Err(error);
            }
            let min_commit = position.basis.commit_number + u64::from(needs_newer_basis);
            let head = self.wait_for_commit(realm, position.generation.encode_commit(min_commit));
            position = self.observe_head(realm, &head.await.map_err(|_| error)?);
        }
    }

    pub(super) async fn create_drafts(
        &self,
        realm: RealmId,
        operations: &[Operation],
    ) -> Result<Vec<Draft>> {
        if !(1..=MAX_TRANSACTION_OPERATIONS).contains(&operations.len()) {
            return Err(ClientError::InvalidInput(format!(
                "the transaction has {} operations, expected 1 to {MAX_TRANSACTION_OPERATIONS}",
                operations.len()
            )));
        }
        let mut drafts = Vec::with_capacity(operations.len());
        for (index, operation) in operations.iter().enumerate() {
            let draft = self.create_draft(realm, operation).await;
            drafts.push(draft.map_err(|error| name_operation(index, error))?);
        }
        Ok(drafts)
    }

    /// Like [`Self::decode_versions`], and names the operation whose version cannot match.
    async fn decode_operations(
        &self,
        realm: RealmId,
        mut position: RealmPosition,
        drafts: &mut [Draft],
    ) -> Result<RealmPosition> {
        for (index, draft) in drafts.iter_mut().enumerate() {
            let result = self.decode_versions(realm, position, std::slice::from_mut(draft)).await;
            position = result.map_err(|error| name_operation(index, error))?;
        }
        Ok(position)
    }

    pub(super) async fn submit_transaction(
        &self,
        RealmPosition { station, .. }: RealmPosition,
        submissions: Vec<Submission>,
    ) -> Result<CommittedTransaction> {
        let first = &submissions[0].event;
        let (realm, id) = (first.realm, first.transaction.as_ref().expect("it is linked").id);
        let (outcomes, generation) = self.submit_signed(station, &submissions).await;
        let reason: Rejection = match conclude_transaction(outcomes) {
            Ok(receipts) => {
                let event_ids = submissions.iter().map(|item| item.event.compute_id());
                let receipts = event_ids.zip(receipts.into_iter().map(Box::new)).collect();
                match self.verify_receipts(realm, station, generation, receipts).await {
                    Ok(operations) => {
                        return Ok(CommittedTransaction { id, operations, is_repeated: false });
                    }
                    Err(error) => error.to_rejection(),
                }
            }
            Err((_, Outcome::Expired(reason))) => return Err(ClientError::Expired(reason)),
            Err((operation_index, Outcome::Refused(reason))) => {
                self.observe_failure(realm, reason.code).await;
                return Err(ClientError::RefusedOperation { operation_index, reason });
            }
            Err((_, Outcome::Unknown(reason))) => reason,
            Err((_, Outcome::Committed(_))) => unreachable!("a receipt is no failure"),
        };
        self.observe_failure(realm, reason.code).await;
        Err(ClientError::UnknownTransaction { reason, submissions })
    }

    pub(super) async fn verify_receipts(
        &self,
        realm: RealmId,
        station: OrganizationId,
        generation: Generation,
        receipts: Vec<(EventId, Box<Receipt>)>,
    ) -> Result<Vec<Committed>> {
        let mut operations = Vec::with_capacity(receipts.len());
        for (event_id, receipt) in receipts {
            operations
                .push(self.verify_receipt(realm, event_id, receipt, station, generation).await?);
        }
        Ok(operations)
    }
}

fn name_operation(operation_index: usize, error: ClientError) -> ClientError {
    match error {
        ClientError::Refused(reason) => ClientError::RefusedOperation { operation_index, reason },
        error => error,
    }
}

/// For a call whose caller did not list the operations.
pub(super) fn remove_operation_index(error: ClientError) -> ClientError {
    match error {
        ClientError::RefusedOperation { reason, .. } => ClientError::Refused(reason),
        error => error,
    }
}
