//! Ticks, barriers and proposals.

use super::*;

const TICK_INTERVAL: Duration = Duration::from_millis(25);

/// Returns a paced sequencer on a slow disk, where no proposal replaces a barrier.
fn create_slow_disk_harness() -> Harness {
    let mut harness = Harness::new(TickState::Closed);
    (0..8).for_each(|_| harness.send_input(Input::SyncLatency(10 * MILLISECOND)));
    harness
}

/// Returns a paced sequencer on a slow disk, whose current tick has had a round.
fn create_busy_harness() -> Harness {
    let mut harness = create_slow_disk_harness();
    harness.submit_peer_post(0);
    harness.run_tick(TICK_INTERVAL);
    assert_eq!(harness.finish_proposals(), [1]);
    harness
}

#[test]
fn an_idle_node_admits_after_the_barrier_and_then_proposes() {
    let mut harness = Harness::new(TickState::Unpaced);
    harness.submit_post(1, 0);
    assert_eq!((harness.barriers.len(), harness.admission_times.len()), (1, 0));
    harness.end_barriers(7);
    assert_eq!(harness.admission_times, [7]);
    assert_eq!(harness.finish_proposals(), [1]);
    assert_eq!(harness.take_reply_codes(), [(1, vec![ErrorCode::Forbidden])]);
    assert_eq!(
        (harness.sequencer.get_unanswered_bytes(), harness.sequencer.poll_timeout()),
        (0, None)
    );
}

#[test]
fn a_barrier_admits_no_event_that_arrived_after_its_start() {
    let mut harness = Harness::new(TickState::Closed);
    harness.submit_post(1, 0);
    harness.run_tick(TICK_INTERVAL);
    let first_barrier = harness.barriers[0];
    harness.submit_post(2, 0);
    harness.end_barriers(1);
    assert_eq!(harness.finish_proposals(), [1]);
    harness.run_tick(TICK_INTERVAL);
    harness.send_input(Input::BarrierEnded { cycle: first_barrier, result: Ok(1) });
    assert_eq!((&harness.admission_times[..], harness.barriers.len()), (&[1][..], 1));
}

#[test]
fn a_failed_barrier_stops_only_the_events_that_need_an_admission() {
    let mut harness = create_slow_disk_harness();
    harness.submit_post(1, 0);
    harness.submit_peer_post(2);
    harness.run_tick(TICK_INTERVAL);
    let result = Err(reject!(AuthorityUnavailable, "no quorum"));
    harness.send_input(Input::BarrierEnded { cycle: harness.barriers[0], result });
    assert_eq!(harness.take_reply_codes(), [(1, vec![ErrorCode::AuthorityUnavailable])]);
    assert_eq!(harness.finish_proposals(), [1]);
}

#[test]
fn requests_and_commands_share_the_round_of_the_next_tick() {
    let mut harness = Harness::new(TickState::Closed);
    harness.send_input(Input::Command(9));
    (1..=3).for_each(|reply| harness.submit_peer_post(reply));
    assert!(harness.sequencer.is_waiting_for_tick() && harness.drafts.is_empty());
    assert!(harness.sequencer.take_commands().is_empty());
    harness.run_tick(TICK_INTERVAL);
    assert_eq!((harness.sequencer.take_commands(), harness.finish_proposals()), (vec![9], vec![3]));
    assert!(harness.barriers.is_empty());
}

#[test]
fn a_command_without_a_cycle_is_proposed_at_its_timeout() {
    let mut harness = Harness::new(TickState::Closed);
    harness.send_input(Input::Command(9));
    harness.run_tick(TICK_INTERVAL);
    assert!(harness.sequencer.take_commands().is_empty());
    harness.advance_time(harness.sequencer.poll_timeout().unwrap() - harness.now);
    assert_eq!(harness.sequencer.take_commands(), [9]);
}

#[test]
fn a_small_round_skips_a_tick_and_forwarding_does_not() {
    let mut harness =
        Harness { foreign_station: Some(OrganizationId::ZERO), ..create_busy_harness() };
    harness.send_input(Input::Command(9));
    harness.submit_peer_post(1);
    harness.submit_post(2, 0);
    harness.run_tick(TICK_INTERVAL);
    harness.end_barriers(0);
    assert_eq!((harness.messages.len(), harness.drafts.len()), (1, 0));
    assert_eq!(
        (harness.sequencer.take_commands(), harness.sequencer.poll_timeout()),
        (vec![], None)
    );
    harness.run_tick(TICK_INTERVAL);
    assert_eq!((harness.sequencer.take_commands(), harness.finish_proposals()), (vec![9], vec![1]));
    (0..2).for_each(|_| harness.run_tick(TICK_INTERVAL));
    assert!(!harness.sequencer.is_waiting_for_tick());
}

#[test]
fn rounds_skip_no_tick_once_the_disk_has_long_been_fast() {
    let mut harness = create_busy_harness();
    for (delay_seconds, expected_count) in [(59, 3), (1, 5), (0, 6)] {
        (0..64).for_each(|_| harness.send_input(Input::SyncLatency(Duration::ZERO)));
        harness.send_input(Input::SyncLatency(Duration::from_secs(1)));
        harness.advance_time(Duration::from_secs(delay_seconds));
        let run_tick = |_| {
            harness.submit_peer_post(1);
            harness.run_tick(TICK_INTERVAL);
            harness.finish_proposals().len()
        };
        assert_eq!((0..6).map(run_tick).sum::<usize>(), expected_count);
    }
}

#[test]
fn old_urgent_or_many_entries_skip_no_tick() {
    let cases = [
        (45, EventAction::MessagePost, 1),
        (0, EventAction::MemberLeave, 1),
        (0, EventAction::MessagePost, 48),
    ];
    for (age_ms, action, event_count) in cases {
        let mut harness = Harness { admission_age: age_ms * MILLISECOND, ..create_busy_harness() };
        let events = Vec::from_iter((0..event_count).map(|_| harness.sign_event(action.clone())));
        harness.submit_entries(1, &events);
        harness.run_tick(TICK_INTERVAL);
        assert_eq!(harness.finish_proposals(), [event_count]);
    }
}

#[test]
fn carried_entries_are_proposed_when_pacing_ends() {
    let mut harness = create_busy_harness();
    harness.submit_peer_post(1);
    harness.run_tick(TICK_INTERVAL);
    harness.tick = TickState::Unpaced;
    harness.advance_time(MILLISECOND);
    assert_eq!(harness.finish_proposals(), [1]);
}

#[test]
fn peers_entries_pass_a_slow_barrier_and_the_own_join_the_next_round() {
    let mut harness = create_slow_disk_harness();
    for _ in 0..16 {
        harness.submit_post(1, 0);
        harness.run_tick(TICK_INTERVAL);
        harness.advance_time(10 * MILLISECOND);
        harness.end_barriers(0);
        (0..4).for_each(|_| harness.run_tick(TICK_INTERVAL));
        assert_eq!(harness.finish_proposals(), [1]);
    }
    harness.submit_post(1, 0);
    harness.submit_peer_post(2);
    harness.run_tick(TICK_INTERVAL);
    assert_eq!(harness.finish_proposals(), [1]);
    harness.end_barriers(0);
    assert!(harness.drafts.is_empty());
    (0..2).for_each(|_| harness.run_tick(TICK_INTERVAL));
    assert_eq!(harness.finish_proposals(), [1]);
}

#[test]
fn an_urgent_request_passes_full_cycles() {
    let mut harness = Harness::new(TickState::Unpaced);
    (0..6).for_each(|reply| harness.submit_post(reply, 1 << 20));
    harness.end_barriers(0);
    assert_eq!(harness.drafts.len(), 4);
    let event = harness.sign_event(EventAction::MemberLeave);
    harness.submit_entries(6, &[event]);
    assert!(harness.drafts[4].jobs.entries[0].slot.is_urgent());
    assert_eq!(harness.finish_proposals(), [1; 5]);
    harness.end_barriers(0);
    assert_eq!(harness.finish_proposals(), [1; 2]);
}

#[test]
fn content_that_has_waited_joins_an_urgent_cycle() {
    let mut harness = Harness::new(TickState::Unpaced);
    (0..4).for_each(|reply| harness.submit_post(reply, 1 << 20));
    harness.end_barriers(0);
    harness.submit_peer_post(4);
    harness.advance_time(100 * MILLISECOND);
    assert_eq!(harness.drafts.len(), 4);
    let event = harness.sign_event(EventAction::MemberLeave);
    harness.submit_entries(5, &[event]);
    assert_eq!(harness.finish_proposals(), [1, 1, 1, 1, 2]);
}

#[test]
fn a_batch_stays_undecided_until_its_last_event_is_answered() {
    let mut harness = Harness::new(TickState::Unpaced);
    let events =
        [EventAction::MemberLeave, EventAction::MessagePost].map(|it| harness.sign_event(it));
    let submit_copy = |harness: &mut Harness| {
        harness.submit_entries(1, &events);
        let draft = harness.drafts.remove(0);
        harness.end_proposal(draft.token);
        (draft.ordered_batches[0].has_undecided_copy, draft.jobs.entries)
    };
    let (has_undecided_copy, mut first_jobs) = submit_copy(&mut harness);
    assert!(!has_undecided_copy);
    harness.refuse_jobs([first_jobs.remove(0)]);
    let (has_undecided_copy, second_jobs) = submit_copy(&mut harness);
    assert!(has_undecided_copy);
    harness.refuse_jobs(second_jobs);
    assert!(submit_copy(&mut harness).0);
    harness.refuse_jobs(first_jobs);
    assert!(!submit_copy(&mut harness).0);
}
