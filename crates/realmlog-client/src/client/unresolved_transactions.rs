//! Keeps the keyed transactions whose outcome is unknown. A refusal leaves its key free, so the
//! failure of a repetition is final only once no copy of these can commit.

use std::collections::VecDeque;
use std::sync::Arc;

use realmlog_protocol::{ErrorCode, Idempotency, RealmId, Submission};

use crate::{Client, ClientError, CommittedTransaction, Operation, Result};

/// Beyond this, the oldest transactions are forgotten, as by a restart.
const MAX_BYTES: usize = 64 * 1024 * 1024;
const EVENT_BYTES: usize = 512;

type Operations = Arc<[Submission]>;

#[derive(Default)]
pub(super) struct UnresolvedTransactions {
    entries: VecDeque<(Idempotency, Operations)>,
    byte_count: usize,
}

fn count_bytes(operations: &[Submission]) -> usize {
    let bodies = operations.iter().filter_map(|item| item.body.as_ref());
    operations.len() * EVENT_BYTES + bodies.map(|body| body.content.len()).sum::<usize>()
}

impl UnresolvedTransactions {
    pub fn add_transaction(&mut self, idempotency: Idempotency, operations: &[Submission]) {
        self.remove_entries(|(_, other)| {
            other.first().map(|it| &it.event) == operations.first().map(|it| &it.event)
        });
        self.byte_count += count_bytes(operations);
        self.entries.push_back((idempotency, operations.into()));
        while self.byte_count > MAX_BYTES
            && let Some((_, oldest)) = self.entries.pop_front()
        {
            self.byte_count -= count_bytes(&oldest);
        }
    }

    /// Forgets the transactions under the key of `idempotency`, which a commit has taken.
    pub fn remove_key(&mut self, idempotency: Idempotency) {
        self.remove_entries(|(other, _)| other.key == idempotency.key);
    }

    fn remove_entries(&mut self, is_selected: impl Fn(&(Idempotency, Operations)) -> bool) {
        let selected = self.entries.iter().filter(|entry| is_selected(entry));
        self.byte_count -= selected.map(|(_, operations)| count_bytes(operations)).sum::<usize>();
        self.entries.retain(|entry| !is_selected(entry));
    }

    fn find_transaction(&self, idempotency: Idempotency) -> Option<Operations> {
        self.entries.iter().find(|entry| entry.0 == idempotency).map(|entry| entry.1.clone())
    }
}

impl Client {
    /// Adopts a transaction that another client has left unknown. `submissions` are those of its error,
    /// and may lack their content, which the same `operations` supply.
    pub async fn add_unresolved_transaction(
        &self,
        realm: RealmId,
        operations: &[Operation],
        idempotency: Idempotency,
        mut submissions: Vec<Submission>,
    ) -> Result<()> {
        for (submission, draft) in
            submissions.iter_mut().zip(self.create_drafts(realm, operations).await?)
        {
            submission.body.iter_mut().for_each(|body| body.content = draft.content.clone());
        }
        self.unresolved_transactions.lock().add_transaction(idempotency, &submissions);
        Ok(())
    }

    /// Submits again what earlier calls with `idempotency` have left unknown. Returns the transaction
    /// that has committed, or `None` if none of them ever can. Fails with `unknown_outcome` otherwise.
    pub async fn resolve_earlier_calls(
        &self,
        realm: RealmId,
        idempotency: Idempotency,
    ) -> Result<Option<CommittedTransaction>> {
        loop {
            let operations = self.unresolved_transactions.lock().find_transaction(idempotency);
            let Some(operations) = operations else { return Ok(None) };
            let first = match self.resubmit_transaction(realm, idempotency, &operations).await {
                Err(error) if !error.is_outcome_unknown() => {
                    let (reason, submissions) = (error.to_rejection(), operations.to_vec());
                    return Err(ClientError::UnknownTransaction { reason, submissions });
                }
                result => result?,
            };
            let mut unresolved = self.unresolved_transactions.lock();
            if first.is_some() {
                unresolved.remove_key(idempotency);
                return Ok(first);
            }
            unresolved.remove_entries(|(_, other)| Arc::ptr_eq(other, &operations));
        }
    }

    /// Fails unless the outcome holds for every copy of `operations`.
    async fn resubmit_transaction(
        &self,
        realm: RealmId,
        idempotency: Idempotency,
        operations: &[Submission],
    ) -> Result<Option<CommittedTransaction>> {
        let position = self.get_recent_position(realm).await?;
        match self.submit_transaction(position, operations.to_vec()).await {
            Ok(committed) => Ok(Some(CommittedTransaction { is_repeated: true, ..committed })),
            Err(ClientError::Expired(_)) => Ok(None),
            Err(error) if error.code() == ErrorCode::DuplicateTransaction => {
                self.fetch_first_transaction(realm, idempotency).await?.map(Some).ok_or(error)
            }
            // `malformed` can be the error of the whole request, at a node of 0.3.0.
            Err(ClientError::RefusedOperation { operation_index, reason })
                if reason.code != ErrorCode::Malformed
                    && operations[operation_index]
                        .event
                        .action
                        .is_refusal_permanent(reason.code) =>
            {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}
