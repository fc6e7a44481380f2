//! The memory of requests, and their replies.

use super::*;

#[test]
fn a_request_is_answered_once_in_its_own_order() {
    let mut harness = Harness::new(TickState::Unpaced);
    let events = [(); 3].map(|()| harness.sign_event(EventAction::MessagePost));
    harness.submit_entries(1, &events);
    let mut jobs = harness.drafts.remove(0).jobs.entries;
    jobs[2].slot.is_in_doubt = true;
    harness.refuse_jobs(jobs.drain(1..).rev());
    assert!(harness.take_reply_codes().is_empty());
    let mut answers = Answers::default();
    answers.reject_jobs(jobs, &reject!(NotAuthor, "no verdict on the event"));
    harness.send_input(Input::Answers(answers));
    let expected = vec![ErrorCode::Internal, ErrorCode::Forbidden, ErrorCode::Timeout];
    assert_eq!(harness.take_reply_codes(), [(1, expected)]);
}

#[test]
fn a_sender_beyond_its_share_is_refused_and_stale_content_is_shed() {
    let mut harness = Harness::new(TickState::Unpaced);
    (0..10).for_each(|reply| harness.submit_post(reply, (4 << 20) - 1024));
    harness.submit_post(10, (4 << 20) - 1024);
    let refused_replies = harness.take_reply_codes();
    assert_eq!(refused_replies, [9, 10].map(|reply| (reply, vec![ErrorCode::Overloaded])));
    harness.advance_time(1001 * MILLISECOND);
    harness.end_barriers(0);
    assert_eq!(harness.finish_proposals().len(), 4);
    let mut replies = harness.take_reply_codes();
    replies.retain(|(_, codes)| codes == &[ErrorCode::Overloaded]);
    assert_eq!((replies.len(), harness.sequencer.get_unanswered_bytes()), (5, 0));
}

#[test]
fn a_stopped_sequencer_answers_every_open_event() {
    let mut harness = Harness::new(TickState::Unpaced);
    let events = [(); 2].map(|()| harness.sign_event(EventAction::MessagePost));
    harness.submit_entries(1, &events);
    let job = harness.drafts.remove(0).jobs.entries.remove(0);
    harness.refuse_jobs([job]);
    let expected = vec![ErrorCode::Forbidden, ErrorCode::StationUnavailable];
    assert_eq!(list_reply_codes(harness.sequencer.abandon_requests()), [(1, expected)]);
}
