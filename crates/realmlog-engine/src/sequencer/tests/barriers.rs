//! When a proposal replaces the read barrier. Each admission must follow a barrier or an applied
//! proposal that began after its event arrived.

use super::*;

const TICK_INTERVAL: Duration = Duration::from_millis(25);

/// Submits a client's post and a peer's, and opens a tick.
fn start_mixed_cycle(harness: &mut Harness) {
    harness.submit_post(1, 0);
    harness.submit_peer_post(2);
    harness.run_tick(TICK_INTERVAL);
}

/// Returns a paced sequencer whose only cycle waits for its proposal.
fn create_proposing_harness() -> Harness {
    let mut harness = Harness::new(TickState::Closed);
    start_mixed_cycle(&mut harness);
    assert!(harness.barriers.is_empty() && harness.admission_times.is_empty());
    assert_eq!(harness.drafts.len(), 1);
    harness
}

fn advance_to_timeout(harness: &mut Harness) {
    harness.advance_time(harness.sequencer.poll_timeout().unwrap() - harness.now);
}

#[test]
fn an_applied_proposal_replaces_the_barrier_and_own_entries_join_the_next() {
    let mut harness = create_proposing_harness();
    assert_eq!(harness.finish_proposals(), [1]);
    assert_eq!(harness.admission_times, [PROPOSAL_TIME]);
    assert!(harness.barriers.is_empty() && harness.drafts.is_empty());
    assert_eq!(harness.sequencer.poll_timeout(), None);
    harness.run_tick(TICK_INTERVAL);
    assert_eq!(harness.finish_proposals(), [1]);
    assert_eq!(harness.sequencer.get_unanswered_bytes(), 0);
}

#[test]
fn forwarded_events_leave_when_the_proposal_is_applied() {
    let mut harness =
        Harness { foreign_station: Some(OrganizationId::ZERO), ..create_proposing_harness() };
    assert!(harness.messages.is_empty());
    harness.finish_proposals();
    assert_eq!((harness.messages.len(), harness.barriers.len()), (1, 0));
}

#[test]
fn a_proposal_admits_no_event_that_arrived_after_it() {
    let mut harness = create_proposing_harness();
    let first_token = harness.drafts.remove(0).token;
    start_mixed_cycle(&mut harness);
    harness.submit_post(3, 0);
    let second_token = harness.drafts.remove(0).token;
    harness.end_proposal(first_token);
    assert_eq!(harness.admission_times.len(), 1);
    harness.end_proposal(first_token);
    assert_eq!(harness.admission_times.len(), 1);
    harness.end_proposal(second_token);
    assert_eq!(harness.admission_times.len(), 2);
    // The third post is still unadmitted, so this round holds only the first two.
    harness.run_tick(TICK_INTERVAL);
    assert_eq!(harness.admission_times.len(), 2);
    assert_eq!(harness.finish_proposals(), [2]);
    assert_eq!(harness.admission_times.len(), 3);
}

#[test]
fn a_proposal_without_an_admission_time_starts_a_barrier() {
    for apply_duration in [None, Some(MILLISECOND)] {
        let mut harness = create_proposing_harness();
        let token = harness.drafts[0].token;
        harness.send_input(Input::ProposalEnded { token, apply_duration, admission_time: None });
        assert_eq!((harness.barriers.len(), harness.admission_times.len()), (1, 0));
        harness.end_barriers(7);
        assert_eq!(harness.admission_times, [7]);
    }
}

#[test]
fn a_stalled_proposal_starts_a_barrier_and_the_first_to_end_admits_once() {
    for (is_barrier_first, expected_time) in [(true, 7), (false, PROPOSAL_TIME)] {
        let mut harness = create_proposing_harness();
        advance_to_timeout(&mut harness);
        assert_eq!((harness.barriers.len(), harness.admission_times.len()), (1, 0));
        if is_barrier_first {
            harness.end_barriers(7);
        }
        harness.finish_proposals();
        harness.end_barriers(7);
        assert_eq!(harness.admission_times, [expected_time]);
    }
}

#[test]
fn a_deposed_leader_admits_nothing() {
    let mut harness = create_proposing_harness();
    advance_to_timeout(&mut harness);
    let (token, cycle) = (harness.drafts[0].token, harness.barriers.remove(0));
    harness.send_input(Input::ProposalEnded { token, apply_duration: None, admission_time: None });
    let result = Err(reject!(AuthorityUnavailable, "no quorum"));
    harness.send_input(Input::BarrierEnded { cycle, result });
    assert!(harness.barriers.is_empty() && harness.admission_times.is_empty());
    assert_eq!(harness.take_reply_codes(), [(1, vec![ErrorCode::AuthorityUnavailable])]);
}

#[test]
fn a_cycle_without_entries_to_propose_starts_its_barrier_at_once() {
    let mut harness = Harness::new(TickState::Closed);
    harness.submit_post(1, 0);
    harness.run_tick(TICK_INTERVAL);
    assert_eq!((harness.barriers.len(), harness.drafts.len()), (1, 0));
    harness.end_barriers(7);
    assert_eq!(harness.finish_proposals(), [1]);
}

#[test]
fn a_slow_disk_a_large_cycle_or_an_urgent_event_needs_the_barrier() {
    type Preparation = fn(&mut Harness);
    let preparations: [(Preparation, usize); 3] = [
        (|it| (0..8).for_each(|_| it.send_input(Input::SyncLatency(10 * MILLISECOND))), 2),
        (|it| it.submit_post(3, 48 << 10), 3),
        (
            |it| {
                let event = it.sign_event(EventAction::MemberLeave);
                let submissions = vec![Submission { event, body: None }];
                it.send_input(Input::Request(
                    NewRequest::from_submissions(it.client, None, submissions),
                    3,
                ));
            },
            3,
        ),
    ];
    for (prepare_harness, expected_entry_count) in preparations {
        let mut harness = Harness::new(TickState::Closed);
        prepare_harness(&mut harness);
        start_mixed_cycle(&mut harness);
        assert_eq!((harness.barriers.len(), harness.drafts.len()), (1, 0));
        harness.end_barriers(7);
        assert_eq!(harness.finish_proposals(), [expected_entry_count]);
    }
}
