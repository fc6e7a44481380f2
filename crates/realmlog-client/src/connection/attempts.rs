//! Sends the attempts of one request, each when the station's [`SendWindow`] allows it.

use std::borrow::Borrow;
use std::sync::Arc;

use borsh::BorshSerialize;
use realmlog_protocol::{ErrorCode, OrganizationId, Outcome, Submission, reject};
use tokio::sync::OwnedMutexGuard;

use super::flow::{Feedback, Reservation, measure_cost};
use super::{StationFlow, align_transaction_outcomes};
use crate::transport::Backoff;
use crate::{ClientError, Connection};

/// The retry state of one request, for a caller that decides by itself what to send again and
/// when to stop. [`Connection::submit`] is built on the same steps.
pub struct Attempts<'a> {
    connection: &'a Connection,
    station: Option<OrganizationId>,
    flow: Arc<StationFlow>,
    /// The station's success count when the last attempt failed.
    failed_at: Option<u64>,
    backoff: Option<Backoff>,
    probe: Option<OwnedMutexGuard<()>>,
    /// Whether the last attempt got an outcome per event, and not an error of the whole request.
    has_verdicts: bool,
}

impl Connection {
    /// Starts a request whose realms have `station`. It shares a retry budget with the connection's
    /// other requests to that station.
    pub fn start_attempts(&self, station: Option<OrganizationId>) -> Attempts<'_> {
        Attempts {
            connection: self,
            station,
            flow: self.get_flow(station),
            failed_at: None,
            backoff: None,
            probe: None,
            has_verdicts: false,
        }
    }
}

impl Attempts<'_> {
    /// Sends one request and returns one outcome per submission. Verifies no receipt.
    ///
    /// The first attempt leaves at once, as if from a client of its own. Later ones wait for their
    /// turn, with no timeout.
    pub async fn submit(&mut self, submissions: &[Submission]) -> Vec<Outcome> {
        let flow = self.flow.clone();
        let reservation = match self.has_failed() {
            false => flow.window.bypass_limit(),
            // Boxed to keep the caller's task small: most requests never wait.
            true => {
                Box::pin(async {
                    self.wait_for_retry().await;
                    flow.window.reserve_space(submissions.iter().map(measure_cost).sum()).await
                })
                .await
            }
        };
        // Boxed too, because under overload a million tasks wait for their retry.
        Box::pin(self.send_request(reservation, submissions)).await
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failed_at.is_some()
    }

    pub(super) fn has_verdicts(&self) -> bool {
        self.has_verdicts
    }

    /// Lets the next request start as a first attempt.
    pub(super) fn clear_failure(&mut self) {
        self.failed_at = None;
    }

    pub(super) async fn wait_for_retry(&mut self) {
        self.backoff.get_or_insert_with(Backoff::without_timeout).wait().await;
        self.probe = self.flow.window.wait_for_retry(self.failed_at.unwrap_or_default()).await;
    }

    pub(super) async fn send_request(
        &mut self,
        reservation: Reservation<'_>,
        submissions: &[impl Borrow<Submission> + BorshSerialize],
    ) -> Vec<Outcome> {
        let result = self.connection.send_batch(self.station, submissions).await;
        self.has_verdicts = result.is_ok();
        let mut outcomes: Vec<_> = match result {
            Ok(outcomes) => outcomes.into_iter().map(normalize_outcome).collect(),
            Err(error) => distribute_error(&error, submissions),
        };
        let mut remaining_outcomes = &mut outcomes[..];
        for group in submissions.chunk_by(|_, next| next.borrow().event.continues_transaction()) {
            let group_outcomes = remaining_outcomes.split_off_mut(..group.len());
            group_outcomes
                .filter(|_| group.len() > 1)
                .into_iter()
                .for_each(align_transaction_outcomes);
        }
        let has_failed = outcomes.iter().any(needs_retry);
        let has_receipt = outcomes.iter().any(|outcome| matches!(outcome, Outcome::Committed(_)));
        reservation.finish_request(match outcomes.iter().any(is_transient) {
            true => Feedback::Failure,
            false if has_receipt || (self.has_failed() && !has_failed) => Feedback::Success,
            false => Feedback::Refusal,
        });
        self.failed_at = has_failed.then(|| self.flow.window.get_success_count());
        self.backoff.take_if(|_| !has_failed || has_receipt);
        self.probe = None;
        outcomes
    }
}

/// Returns whether the same bytes may get another outcome. A realm may be about to reach the node.
pub fn needs_retry(outcome: &Outcome) -> bool {
    is_transient(outcome) || is_unknown_realm(outcome)
}

pub(super) fn is_transient(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Unknown(_) => true,
        Outcome::Refused(reason) => reason.code.is_retryable(),
        Outcome::Committed(_) | Outcome::Expired(_) => false,
    }
}

pub(super) fn is_unknown_realm(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Refused(reason) if reason.code == ErrorCode::UnknownRealm)
}

/// Converts the outcomes that need no repetition, or leave no copy in doubt, to refusals.
fn normalize_outcome(outcome: Outcome) -> Outcome {
    // A node of 0.3.0 does not translate.
    match outcome.translate_for_client().unwrap_or(outcome) {
        // A node that lacks the realm has sent this copy nowhere, and a closed realm commits nothing.
        Outcome::Unknown(reason)
            if matches!(reason.code, ErrorCode::UnknownRealm | ErrorCode::RealmClosed) =>
        {
            Outcome::Refused(reason)
        }
        outcome => outcome,
    }
}

/// Returns the outcomes of a request that has failed as a whole. A node that cannot decode a
/// transaction takes the other events without it.
fn distribute_error(error: &ClientError, submissions: &[impl Borrow<Submission>]) -> Vec<Outcome> {
    let is_operation = |item: &Submission| item.event.transaction.is_some();
    let is_undecodable = matches!(error, ClientError::Api(it) if it.code == ErrorCode::Malformed)
        && submissions.iter().any(|item| is_operation(item.borrow()));
    let build_outcome = |item: &Submission| match is_undecodable && !is_operation(item) {
        true => Outcome::Refused(reject!(
            StationUnavailable,
            "the node could not decode a transaction in the same request"
        )),
        false => convert_error(error),
    };
    submissions.iter().map(|item| build_outcome(item.borrow())).collect()
}

pub(super) fn convert_error(error: &ClientError) -> Outcome {
    let create_outcome =
        if error.may_have_been_processed() { Outcome::Unknown } else { Outcome::Refused };
    create_outcome(error.to_rejection())
}
