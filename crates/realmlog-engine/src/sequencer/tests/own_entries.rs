//! The own clients' entries wait for a round that a peer's entries need.

use super::*;

const TICK_INTERVAL: Duration = Duration::from_millis(25);

/// Returns a paced sequencer whose current tick has had a round for a peer's entry.
fn create_shared_harness() -> Harness {
    let mut harness = Harness::new(TickState::Closed);
    harness.submit_peer_post(0);
    assert_eq!(run_cycle(&mut harness), [1]);
    harness
}

/// Runs one tick and its barriers, and returns the number of entries in each proposal.
fn run_cycle(harness: &mut Harness) -> Vec<usize> {
    harness.run_tick(TICK_INTERVAL);
    harness.end_barriers(0);
    harness.finish_proposals()
}

/// Submits a post that arrives as the next tick opens, like one from a socket that the tick reads.
fn run_cycle_with_post(harness: &mut Harness, body_bytes: usize) -> Vec<usize> {
    harness.now += TICK_INTERVAL;
    harness.submit_post(1, body_bytes);
    harness.run_tick(Duration::ZERO);
    harness.end_barriers(0);
    harness.finish_proposals()
}

#[test]
fn an_own_entry_joins_the_next_round_of_a_peer() {
    let mut harness = create_shared_harness();
    assert_eq!(run_cycle_with_post(&mut harness, 0), []);
    assert!(harness.sequencer.is_waiting_for_tick());
    harness.submit_peer_post(2);
    assert_eq!(run_cycle(&mut harness), [2]);
}

#[test]
fn an_own_entry_skips_at_most_two_ticks() {
    let mut harness = create_shared_harness();
    assert_eq!(run_cycle_with_post(&mut harness, 0), []);
    assert_eq!(run_cycle(&mut harness), []);
    assert_eq!(run_cycle(&mut harness), [1]);
    assert!(!harness.sequencer.is_waiting_for_tick());
}

#[test]
fn later_own_entries_do_not_extend_the_wait() {
    let mut harness = create_shared_harness();
    let entry_counts = [0; 3].map(|body_bytes| run_cycle_with_post(&mut harness, body_bytes));
    // The third is admitted after the round, which is its barrier.
    assert_eq!(entry_counts, [vec![], vec![], vec![2]]);
}

#[test]
fn no_entry_waits_without_recent_entries_of_a_peer() {
    assert_eq!(run_cycle_with_post(&mut Harness::new(TickState::Closed), 0), [1]);
    let mut harness = create_shared_harness();
    harness.advance_time(200 * MILLISECOND);
    assert_eq!(run_cycle_with_post(&mut harness, 0), [1]);
}

#[test]
fn no_entry_waits_on_a_node_that_is_not_paced() {
    let mut harness = create_shared_harness();
    assert_eq!(run_cycle_with_post(&mut harness, 0), []);
    harness.tick = TickState::Unpaced;
    harness.advance_time(MILLISECOND);
    assert_eq!(harness.finish_proposals(), [1]);
    harness.submit_post(2, 0);
    harness.end_barriers(0);
    assert_eq!(harness.finish_proposals(), [1]);
}

#[test]
fn a_large_or_urgent_entry_does_not_wait() {
    assert_eq!(run_cycle_with_post(&mut create_shared_harness(), 48 << 10), [1]);
    let mut harness = create_shared_harness();
    let submission = Submission { event: harness.sign_event(EventAction::MemberLeave), body: None };
    let request = NewRequest::from_submissions(harness.client, None, vec![submission]);
    harness.send_input(Input::Request(request, 1));
    assert_eq!(run_cycle(&mut harness), [1]);
}

#[test]
fn a_command_waits_for_no_peer_and_takes_the_own_entries_along() {
    let mut harness = create_shared_harness();
    assert_eq!(run_cycle_with_post(&mut harness, 0), []);
    harness.send_input(Input::Command(9));
    assert_eq!((run_cycle(&mut harness), harness.sequencer.take_commands()), (vec![1], vec![9]));
    assert_eq!(run_cycle_with_post(&mut harness, 0), []);
}

#[test]
fn forwarded_events_wait_for_no_round() {
    let mut harness =
        Harness { foreign_station: Some(OrganizationId::ZERO), ..create_shared_harness() };
    run_cycle_with_post(&mut harness, 0);
    assert_eq!(harness.messages.len(), 1);
}
