//! Submits signed events, and repeats the same bytes until their outcome is known.

use std::io::ErrorKind;
use std::sync::atomic::Ordering;

use realmlog_protocol::{Action, ErrorCode, ExpectedVersion, Outcome, Submission, decode, encode};

use crate::transport::MAX_BATCH_BYTES;
use crate::{ClientError, Connection, Result};

/// Events in one request of [`Connection::submit`].
const MAX_CHUNK_EVENTS: usize = 1_024;

impl Connection {
    /// Sends exactly one request and returns one outcome per submission. Verifies no receipt.
    pub async fn submit_once(&self, submissions: &[Submission]) -> Result<Vec<Outcome>> {
        let node_index = self.transport().get_preferred_index();
        let success_count = self.0.success_count.load(Ordering::Relaxed);
        let response = self.transport().submit_once(encode(&submissions)).await?;
        let outcomes: Vec<Outcome> = decode(&response).map_err(ClientError::from_response)?;
        if outcomes.len() != submissions.len() {
            let message =
                format!("{} outcomes for {} submissions", outcomes.len(), submissions.len());
            return Err(ClientError::InvalidResponse(message));
        }
        // If other requests commit meanwhile, the fault is at this realm's station, not this node.
        if outcomes.iter().any(|outcome| matches!(outcome, Outcome::Committed(_))) {
            self.0.success_count.fetch_add(1, Ordering::Relaxed);
        } else if outcomes.iter().any(needs_retry)
            && self.0.success_count.load(Ordering::Relaxed) == success_count
        {
            self.transport().prefer_next_node(node_index);
        }
        Ok(outcomes)
    }

    /// Submits any number of events in order. Repeats each one while its outcome is unknown or its
    /// refusal is transient, until `retry_timeout`. Verifies no receipt.
    ///
    /// `Refused` means that no copy that this call sent can commit. If an earlier copy still can,
    /// the outcome is `Unknown` with the refusal as its reason.
    pub async fn submit(&self, submissions: &[Submission]) -> Vec<Outcome> {
        let mut outcomes = Vec::with_capacity(submissions.len());
        while outcomes.len() < submissions.len() {
            let measure = |item: &_| borsh::object_length(item).unwrap_or(MAX_BATCH_BYTES);
            let chunk = take_chunk(&submissions[outcomes.len()..], MAX_CHUNK_EVENTS, measure);
            let chunk_outcomes = self.submit_chunk(chunk).await;
            let failure = chunk_outcomes.iter().find_map(|outcome| match outcome {
                Outcome::Unknown(reason) | Outcome::Refused(reason)
                    if reason.code.is_retryable() =>
                {
                    Some(reason.clone())
                }
                _ => None,
            });
            outcomes.extend(chunk_outcomes);
            // The retry timeout has passed, so the remaining events are not sent.
            if let Some(reason) = failure {
                outcomes.resize(submissions.len(), Outcome::Refused(reason));
            }
        }
        outcomes
    }

    async fn submit_chunk(&self, submissions: &[Submission]) -> Vec<Outcome> {
        let mut backoff = self.transport().start_backoff();
        let mut outcomes = self.attempt_submission(submissions).await;
        let mut pending: Vec<_> =
            (0..outcomes.len()).filter(|index| needs_retry(&outcomes[*index])).collect();
        while !pending.is_empty() && backoff.wait().await {
            let copies: Vec<_> = pending.iter().map(|index| submissions[*index].clone()).collect();
            let new_outcomes = self.attempt_submission(&copies).await;
            for (index, outcome) in std::mem::take(&mut pending).into_iter().zip(new_outcomes) {
                if needs_retry(&outcome) {
                    pending.push(index);
                }
                outcomes[index] =
                    merge_outcomes(&submissions[index].event.action, &outcomes[index], outcome);
            }
        }
        outcomes
    }

    async fn attempt_submission(&self, submissions: &[Submission]) -> Vec<Outcome> {
        self.submit_once(submissions).await.unwrap_or_else(|error| {
            let was_not_processed = match &error {
                ClientError::Api(problem) => problem.status < 500,
                ClientError::Transport { cause, .. } => {
                    cause.kind() == ErrorKind::ConnectionRefused
                }
                _ => false,
            };
            let create_outcome =
                if was_not_processed { Outcome::Refused } else { Outcome::Unknown };
            vec![create_outcome(error.to_rejection()); submissions.len()]
        })
    }
}

/// Returns the longest prefix that fits one request, and at least one item.
pub(super) fn take_chunk<T>(items: &[T], max_count: usize, measure: impl Fn(&T) -> usize) -> &[T] {
    let mut byte_count = 0;
    let fits = |item: &&T| {
        byte_count += measure(item);
        byte_count <= MAX_BATCH_BYTES
    };
    &items[..items.iter().take(max_count).take_while(fits).count().max(1)]
}

fn needs_retry(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Unknown(_) => true,
        Outcome::Refused(reason) => reason.code.is_retryable(),
        Outcome::Committed(_) | Outcome::Expired(_) => false,
    }
}

/// Returns the outcome of all copies so far, given that of the earlier copies and the latest one.
fn merge_outcomes(action: &Action, earlier: &Outcome, latest: Outcome) -> Outcome {
    match (earlier, latest) {
        (Outcome::Unknown(_), Outcome::Refused(reason)) if !is_permanent(reason.code, action) => {
            Outcome::Unknown(reason)
        }
        (_, latest) => latest,
    }
}

/// Returns whether a refusal also holds for a delayed copy that reaches the station later.
fn is_permanent(code: ErrorCode, action: &Action) -> bool {
    match (code, action) {
        (
            ErrorCode::VersionConflict,
            Action::RecordPut { expected, .. } | Action::RecordDelete { expected, .. },
        ) => {
            matches!(expected, ExpectedVersion::Exact(_))
        }
        (ErrorCode::RealmClosed | ErrorCode::BodyMismatch, _) => true,
        // A right that V8 found missing can only be gained after the event's basis.
        _ => matches!(code.get_rule(), Some(1..=3 | 8)),
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{RecordKey, Rejection};

    use super::*;

    #[test]
    fn refusal_after_an_unknown_outcome_is_final_only_if_it_holds_for_every_copy() {
        let unknown = Outcome::Unknown(Rejection::new(ErrorCode::Timeout, ""));
        for (code, expected_version, is_final) in [
            (ErrorCode::Overloaded, ExpectedVersion::Any, false),
            (ErrorCode::GrantRevoked, ExpectedVersion::Any, false),
            (ErrorCode::RecordHeld, ExpectedVersion::Any, false),
            (ErrorCode::VersionConflict, ExpectedVersion::Absent, false),
            (ErrorCode::VersionConflict, ExpectedVersion::Exact(1), true),
            (ErrorCode::NotCircleMember, ExpectedVersion::Any, true),
        ] {
            let action = Action::RecordDelete {
                key: RecordKey::ZERO,
                expected: expected_version,
                override_hold: false,
            };
            let refused = Outcome::Refused(Rejection::new(code, ""));
            assert_eq!(
                merge_outcomes(&action, &unknown, refused.clone()) == refused,
                is_final,
                "{code}"
            );
        }
    }
}
