//! A transfer that was cut off from its new station.

use super::*;

/// The transfer gets `answer`, and then a post of the owner commits.
fn block_transfer(history: &mut HistoryBuilder, answer: Answer, posts_during_partition: bool) {
    let start = history.advance_time().end;
    // The rule depends on the event's outcome, not on its action.
    let transfer = history.sign_post();
    history.records.push(Record::Event(transfer.clone()));
    history.add_request(vec![(transfer.id, answer)]);
    let refused_at = history.advance_time().end;
    history.commit_action(OWNER, ROOT_CIRCLE, Action::MessagePost);
    let end = if posts_during_partition { history.advance_time().end } else { refused_at };
    let interval = Interval { start, end };
    history.records.push(Record::BlockedTransfer { transfer: transfer.id, interval });
}

#[test]
fn failed_transfer_that_leaves_the_realm_unwritable_violates_p4() {
    let expected = ["P4 unwritable_after_failed_transfer"];
    let refusal = || Answer::Refused(ErrorCode::InvalidTransfer, String::new());
    assert_violations(&[], |history| block_transfer(history, refusal(), true));
    assert_violations(&expected, |history| block_transfer(history, refusal(), false));
    assert_violations(&expected, |history| {
        block_transfer(history, Answer::Unknown(ErrorCode::Timeout, String::new()), true)
    });
}
