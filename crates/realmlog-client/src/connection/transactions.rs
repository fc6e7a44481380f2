//! The outcome of a transaction, given those of its operations.

use realmlog_protocol::{ErrorCode, Outcome, Receipt, find_failed_operation, reject};

use super::attempts::needs_retry;
use super::submit::get_reason;

/// Gives all operations of a transaction an outcome that repeats them, if any needs that. The station
/// refuses a transaction that arrives in part.
pub fn align_transaction_outcomes(outcomes: &mut [Outcome]) {
    let receipt_count = outcomes.iter().filter(|outcome| get_reason(outcome).is_none()).count();
    let unknown = outcomes.iter().find(|outcome| matches!(outcome, Outcome::Unknown(_)));
    let outcome = match (unknown, receipt_count) {
        (Some(unknown), _) => Some(unknown.clone()),
        (None, 0) => outcomes.iter().find(|outcome| needs_retry(outcome)).cloned(),
        (None, count) => (count < outcomes.len()).then(|| {
            Outcome::Unknown(reject!(
                Timeout,
                "another copy committed during the answer to this one"
            ))
        }),
    };
    outcome.into_iter().for_each(|outcome| outcomes.fill(outcome));
}

/// Returns the receipts of aligned `outcomes`, or the index and outcome of the operation that has failed.
pub fn conclude_transaction(mut outcomes: Vec<Outcome>) -> Result<Vec<Receipt>, (usize, Outcome)> {
    let codes = outcomes.iter().map_while(get_reason).map(|reason| reason.code);
    if let Some(index) = find_failed_operation(codes) {
        return Err((index, outcomes.swap_remove(index)));
    }
    let take_receipt = |(index, outcome)| match outcome {
        Outcome::Committed(receipt) => Ok(*receipt),
        outcome => Err((index, outcome)),
    };
    outcomes.into_iter().enumerate().map(take_receipt).collect()
}

/// Returns whether the transaction that is refused with `code` can be a repetition. A station applies
/// quotas and the order of a request before it looks at the idempotency key.
pub fn may_precede_key_check(code: ErrorCode) -> bool {
    !code.is_retryable()
        && !matches!(code, ErrorCode::IdempotencyConflict | ErrorCode::UpgradeRequired)
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::ErrorCode::*;
    use realmlog_protocol::Rejection;

    use super::*;

    #[test]
    fn undecided_operation_outweighs_refusals_and_a_cause_outweighs_its_effects() {
        let refused = |code| Outcome::Refused(Rejection::new(code, ""));
        let unknown = Outcome::Unknown(Rejection::new(Overloaded, ""));
        let expired = Outcome::Expired(Rejection::new(StaleBasis, ""));
        for (mut outcomes, expected) in [
            (vec![refused(TransactionAborted), refused(RecordHeld)], (1, refused(RecordHeld))),
            (vec![refused(InvalidTransaction), refused(BodyMismatch)], (1, refused(BodyMismatch))),
            (vec![refused(TransactionAborted), expired.clone()], (1, expired)),
            (vec![refused(InvalidTransaction), unknown.clone()], (0, unknown)),
            (vec![refused(InvalidTransaction), refused(UnknownRealm)], (0, refused(UnknownRealm))),
        ] {
            align_transaction_outcomes(&mut outcomes);
            assert_eq!(conclude_transaction(outcomes), Err(expected));
        }
    }
}
