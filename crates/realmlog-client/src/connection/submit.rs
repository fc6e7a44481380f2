//! Submits signed events, and repeats the same bytes until their outcome is known.

use std::borrow::Borrow;
use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use borsh::BorshSerialize;
use foldhash::HashSet;
use realmlog_protocol::{
    Action, ErrorCode, OrganizationId, Outcome, RealmId, Rejection, Submission, decode, encode,
    reject,
};
use tokio::time::{Instant, timeout};

use super::attempts::{is_transient, is_unknown_realm, needs_retry};
use super::flow::measure_cost;
use crate::transport::MAX_BATCH_BYTES;
use crate::{ClientError, Connection, MAX_BATCH_EVENTS, Result};

/// How long a realm that the caller has not seen may take to reach the node.
const UNKNOWN_REALM_TIMEOUT: Duration = Duration::from_millis(1_500);

/// Whether the events of one call must commit in their order, per realm.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Order {
    Kept,
    Any,
}

impl Connection {
    /// Sends exactly one request and returns one outcome per submission. Verifies no receipt.
    pub async fn submit_once(&self, submissions: &[Submission]) -> Result<Vec<Outcome>> {
        self.send_batch(None, submissions).await
    }

    pub(super) async fn send_batch(
        &self,
        station: Option<OrganizationId>,
        submissions: &[impl BorshSerialize + Borrow<Submission>],
    ) -> Result<Vec<Outcome>> {
        let node_index = self.transport().get_preferred_index();
        let success_count = self.0.success_count.load(Ordering::Relaxed);
        let body = encode(&submissions);
        let response = match submissions.last().map(|last| &last.borrow().event.action) {
            // An invitation cannot be split to fit a proxy's body limit.
            Some(Action::MemberAdd { .. }) if body.len() > MAX_BATCH_BYTES => {
                Box::pin(self.transport().submit_compressed(station, body)).await?
            }
            _ => self.transport().submit_once(station, body).await?,
        };
        let outcomes: Vec<Outcome> = decode(&response).map_err(ClientError::from_response)?;
        if outcomes.len() != submissions.len() {
            let message =
                format!("{} outcomes for {} submissions", outcomes.len(), submissions.len());
            return Err(ClientError::InvalidResponse(message));
        }
        // If other requests commit meanwhile, the fault is at this realm's station, not this node.
        if outcomes.iter().any(is_committed) {
            self.0.success_count.fetch_add(1, Ordering::Relaxed);
        } else if outcomes.iter().any(may_be_node_fault)
            && self.0.success_count.load(Ordering::Relaxed) == success_count
        {
            self.transport().report_node_fault(node_index);
        }
        Ok(outcomes)
    }

    /// Submits any number of events in order. Repeats each one while its outcome is unknown or its
    /// refusal is transient, until `retry_timeout`. Verifies no receipt.
    ///
    /// `Refused` means that no copy that this call sent can commit. If an earlier copy still can,
    /// the outcome is `Unknown` with the refusal as its reason.
    ///
    /// Events that such a copy could follow into the log are not sent, and are refused with `timeout`.
    pub async fn submit(&self, submissions: &[Submission]) -> Vec<Outcome> {
        self.submit_to_station(None, submissions, Order::Kept, Instant::now()).await
    }

    /// Like [`Self::submit`], for events that have waited since `queue_time`.
    pub(crate) async fn submit_to_station(
        &self,
        station: Option<OrganizationId>,
        submissions: &[Submission],
        order: Order,
        queue_time: Instant,
    ) -> Vec<Outcome> {
        let (transport, flow) = (self.transport(), self.get_flow(station));
        let mut attempts = self.start_attempts(station);
        let mut outcomes = vec![None; submissions.len()];
        let mut pending = VecDeque::from_iter(0..submissions.len());
        let mut first_attempt_time = queue_time;
        // The events of the request to repeat, if it must not be split.
        let mut retry_count = 0;
        let mut is_copying = false;
        let failure = loop {
            let Some(&first_index) = pending.front() else { break None };
            if std::mem::take(&mut is_copying) {
                // This wait grows with the copy's duration, and can exceed `retry_timeout`.
                attempts.wait_for_retry().await;
                first_attempt_time = Instant::now();
            } else if let Some(outcome) =
                outcomes[first_index].as_ref().filter(|_| attempts.has_failed())
            {
                let limit = match station.is_none() && is_unknown_realm(outcome) {
                    true => transport.retry_timeout.min(UNKNOWN_REALM_TIMEOUT),
                    false => transport.retry_timeout,
                };
                let remaining = limit.saturating_sub(first_attempt_time.elapsed());
                if remaining.is_zero()
                    || timeout(remaining, attempts.wait_for_retry()).await.is_err()
                {
                    break get_reason(outcome).cloned();
                }
            }
            let costs = pending.iter().map(|index| measure_cost(&submissions[*index]));
            let mut event_count = retry_count;
            if retry_count == 0 {
                (event_count, _) = measure_chunk(costs.clone(), flow.window.get_batch_bytes());
                let get_event = |position: usize| &submissions[pending[position]].event;
                while event_count < pending.len().min(MAX_BATCH_EVENTS)
                    && (get_event(event_count).continues_transaction()
                        || is_same_invitation(
                            &get_event(event_count - 1).action,
                            &get_event(event_count).action,
                        ))
                {
                    event_count += 1;
                }
            }
            let reservation = flow.window.reserve_space(costs.take(event_count).sum()).await;
            if !attempts.has_failed() {
                let limit = transport.retry_timeout.saturating_add(transport.request_timeout);
                if let Err(reason) = flow.window.check_progress(queue_time, limit) {
                    break Some(reason);
                }
                first_attempt_time = Instant::now();
            }
            let indexes = Vec::from_iter(pending.drain(..event_count));
            let chunk = Vec::from_iter(indexes.iter().map(|index| &submissions[*index]));
            let latest = attempts.send_request(reservation, &chunk).await;
            let mut retried = Vec::new();
            for (index, outcome) in indexes.iter().copied().zip(latest) {
                let earlier = outcomes[index].as_ref();
                let must_repeat = match is_committed(&outcome) || earlier.is_some_and(is_committed)
                {
                    // The station refuses an overtaken event only if it sees the committed successor.
                    true => order == Order::Kept && !retried.is_empty(),
                    // Without its successors, an overtaken event would commit behind them.
                    false => {
                        needs_retry(&outcome) && !(order == Order::Kept && is_overtaken(&outcome))
                    }
                };
                is_copying |= is_transfer_copying(&submissions[index].event.action, &outcome);
                retried.extend(must_repeat.then_some(index));
                outcomes[index] = Some(match earlier {
                    Some(earlier) => {
                        let action = &submissions[index].event.action;
                        merge_outcomes(action, earlier, outcome, attempts.has_verdicts())
                    }
                    None => outcome,
                });
            }
            if order == Order::Kept {
                retry_count = retried.len();
                if retry_count == 0 {
                    attempts.clear_failure();
                    refuse_blocked_events(submissions, &mut outcomes, &mut pending);
                }
            }
            retried.into_iter().rev().for_each(|index| pending.push_front(index));
        };
        let refuse_unsent = || {
            Outcome::Refused(
                failure.clone().unwrap_or_else(|| reject!(Internal, "the event was not sent")),
            )
        };
        let conclude = |(outcome, submission): (Option<Outcome>, _)| match outcome {
            Some(Outcome::Refused(reason)) if is_closed_redaction(submission, &reason) => {
                Outcome::Unknown(reason)
            }
            outcome => outcome.unwrap_or_else(refuse_unsent),
        };
        outcomes.into_iter().zip(submissions).map(conclude).collect()
    }
}

/// Refuses the unsent events of each realm in which a delayed copy of a sent event could commit
/// behind them. The station refuses a copy whose own request has a committed successor.
fn refuse_blocked_events(
    submissions: &[Submission],
    outcomes: &mut [Option<Outcome>],
    unsent: &mut VecDeque<usize>,
) {
    let Some(&sent_count) = unsent.front() else { return };
    let mut blocked_realms = HashSet::default();
    for (submission, outcome) in submissions.iter().zip(&outcomes[..sent_count]) {
        match outcome {
            Some(Outcome::Unknown(_)) => _ = blocked_realms.insert(submission.event.realm),
            Some(Outcome::Committed(_)) => _ = blocked_realms.remove(&submission.event.realm),
            _ => {}
        }
    }
    // Each genesis has a realm of its own.
    blocked_realms.remove(&RealmId::ZERO);
    if blocked_realms.is_empty() {
        return;
    }
    let reason =
        reject!(Timeout, "the event was not sent, because an earlier one has an unknown outcome");
    unsent.retain(|index| {
        let is_blocked = blocked_realms.contains(&submissions[*index].event.realm);
        outcomes[*index] = is_blocked.then(|| Outcome::Refused(reason.clone()));
        !is_blocked
    });
}

/// Returns whether both actions add the same member. They must share a request, because the member's
/// streams pass over the backlog of each circle that the first commit lacks.
fn is_same_invitation(left: &Action, right: &Action) -> bool {
    matches!(
        (left, right),
        (Action::MemberAdd { member, .. }, Action::MemberAdd { member: other, .. }) if member == other
    )
}

/// Returns whether the next station is still copying the realm, which `retry_timeout` does not limit.
fn is_transfer_copying(action: &Action, outcome: &Outcome) -> bool {
    matches!(
        (action, outcome),
        (Action::RealmTransfer(_), Outcome::Refused(reason)) if reason.code == ErrorCode::ReplicaBehind
    )
}

/// Returns whether `submission` is a redaction that may take effect without a commit.
pub(crate) fn is_closed_redaction(submission: &Submission, reason: &Rejection) -> bool {
    reason.code == ErrorCode::RealmClosed
        && matches!(submission.event.action, Action::MessageRedact(_))
}

fn is_overtaken(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Refused(reason) if reason.code == ErrorCode::Overtaken)
}

fn is_committed(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Committed(_))
}

/// Returns the length and the sum of the longest prefix within `max_bytes`, or of the first item.
pub(super) fn measure_chunk(
    sizes: impl Iterator<Item = usize>,
    max_bytes: usize,
) -> (usize, usize) {
    let (mut item_count, mut byte_count) = (0, 0);
    for size in sizes {
        if item_count > 0 && byte_count + size > max_bytes {
            break;
        }
        (item_count, byte_count) = (item_count + 1, byte_count + size);
    }
    (item_count, byte_count)
}

/// Any other node would forward to the same overloaded leader, at twice the cost.
fn may_be_node_fault(outcome: &Outcome) -> bool {
    is_transient(outcome)
        && get_reason(outcome).is_none_or(|reason| reason.code != ErrorCode::Overloaded)
}

pub(super) fn get_reason(outcome: &Outcome) -> Option<&Rejection> {
    match outcome {
        Outcome::Unknown(reason) | Outcome::Refused(reason) | Outcome::Expired(reason) => {
            Some(reason)
        }
        Outcome::Committed(_) => None,
    }
}

/// Returns the outcome of all copies so far, given that of the earlier copies and the latest one.
/// `is_verdict` is false if `latest` is the error of a whole request.
fn merge_outcomes(
    action: &Action,
    earlier: &Outcome,
    latest: Outcome,
    is_verdict: bool,
) -> Outcome {
    match (earlier, latest) {
        (Outcome::Committed(_), _) => earlier.clone(),
        (Outcome::Unknown(_), Outcome::Refused(reason))
            if !(is_verdict && action.is_refusal_permanent(reason.code)) =>
        {
            Outcome::Unknown(reason)
        }
        (_, latest) => latest,
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{ExpectedVersion, RecordKey};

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
            (ErrorCode::Overtaken, ExpectedVersion::Exact(1), false),
            (ErrorCode::NotCircleMember, ExpectedVersion::Any, true),
        ] {
            let action = Action::RecordDelete {
                key: RecordKey::ZERO,
                expected: expected_version,
                override_hold: false,
            };
            let refused = Outcome::Refused(Rejection::new(code, ""));
            assert_eq!(
                merge_outcomes(&action, &unknown, refused.clone(), true) == refused,
                is_final,
                "{code}"
            );
            assert_ne!(merge_outcomes(&action, &unknown, refused.clone(), false), refused);
        }
    }
}
