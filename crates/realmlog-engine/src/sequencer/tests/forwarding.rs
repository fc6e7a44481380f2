//! Send windows, responses and retries.

use super::*;

const STATION: OrganizationId = OrganizationId::ZERO;

fn create_forwarding_harness(tick: TickState) -> Harness {
    Harness { foreign_station: Some(STATION), ..Harness::new(tick) }
}

fn forward_post(harness: &mut Harness, reply: u32, body_bytes: usize) {
    harness.submit_post(reply, body_bytes);
    harness.end_barriers(0);
}

fn retry_messages(harness: &mut Harness, needs_connection: bool) {
    for Message { jobs, .. } in take(&mut harness.messages) {
        let jobs = jobs.into_iter().map(|job| job.map_item(Outbound::into_event)).collect();
        let failure = reject!(StationUnavailable, "no session");
        harness.send_input(Input::Retry(Retry {
            organization: STATION,
            jobs,
            failure,
            needs_connection,
        }));
    }
}

#[test]
fn content_beyond_the_window_leaves_when_earlier_events_are_answered() {
    let mut harness = create_forwarding_harness(TickState::Unpaced);
    (0..4).for_each(|reply| forward_post(&mut harness, reply, 1 << 20));
    assert_eq!(harness.messages.len(), 2);
    for expected_count in [2, 2, 1, 0] {
        let message = harness.messages.remove(0);
        harness.refuse_jobs(message.jobs);
        harness.end_barriers(0);
        assert_eq!(harness.messages.len(), expected_count);
    }
    assert_eq!(
        (harness.take_reply_codes().len(), harness.sequencer.get_unanswered_bytes()),
        (4, 0)
    );
}

#[test]
fn retries_share_one_connect_and_hold_no_window() {
    let mut harness = create_forwarding_harness(TickState::Unpaced);
    (0..2).for_each(|reply| forward_post(&mut harness, reply, 1 << 20));
    retry_messages(&mut harness, true);
    forward_post(&mut harness, 2, 0);
    assert_eq!((harness.connect_count, harness.messages.len()), (1, 1));
    harness.send_input(Input::ConnectEnded { organization: STATION, is_connected: true });
    harness.end_barriers(0);
    assert_eq!((harness.messages.len(), harness.sequencer.take_counters().events_retried), (3, 2));
}

#[test]
fn a_retry_ends_at_the_request_timeout_or_with_the_leadership() {
    for (needs_connection, is_leader) in [(true, true), (false, false)] {
        let mut harness = create_forwarding_harness(TickState::Unpaced);
        forward_post(&mut harness, 1, 0);
        retry_messages(&mut harness, needs_connection);
        let delay = harness.sequencer.poll_timeout().unwrap() - harness.now;
        assert_eq!(delay == REQUEST_TIMEOUT, needs_connection);
        harness.is_leader = is_leader;
        harness.advance_time(delay);
        assert_eq!(harness.take_reply_codes(), [(1, vec![ErrorCode::StationUnavailable])]);
    }
}

#[test]
fn responses_wait_for_the_tick_unless_one_is_late() {
    let mut harness = create_forwarding_harness(TickState::Unpaced);
    (0..4).for_each(|reply| forward_post(&mut harness, reply, 0));
    harness.tick = TickState::Closed;
    for (message, is_late) in
        take(&mut harness.messages).into_iter().zip([false, false, true, false])
    {
        let result = Ok(Default::default());
        harness.send_input(Input::Response(Response {
            message,
            result,
            latency: MILLISECOND,
            is_late,
        }));
    }
    assert!(harness.response_batches.len() == 1 && harness.sequencer.is_waiting_for_tick());
    harness.run_tick(MILLISECOND);
    assert_eq!(Vec::from_iter(harness.response_batches.iter().map(Vec::len)), [3, 1]);
}

/// Returns a harness whose station has just returned from an outage, with a backlog of 6 MB.
fn create_harness_with_backlog() -> Harness {
    let mut harness = create_forwarding_harness(TickState::Unpaced);
    for _ in 0..6 {
        (0..200).for_each(|reply| harness.submit_post(reply, 4 << 10));
        while !harness.barriers.is_empty() || harness.sequencer.lanes.get_content_bytes() > 0 {
            harness.end_barriers(0);
            harness.advance_time(MILLISECOND);
        }
        retry_messages(&mut harness, true);
        harness.advance_time(REQUEST_TIMEOUT);
    }
    assert_eq!(harness.take_reply_codes().len(), 1_200);
    harness.send_input(Input::ConnectEnded { organization: STATION, is_connected: true });
    harness
}

#[test]
fn events_beyond_the_waiting_budget_of_a_backlog_are_refused() {
    let mut harness = create_harness_with_backlog();

    // One event fills the window, and a signer may use half of the 24 MiB for waiting events.
    (0..20).for_each(|reply| forward_post(&mut harness, reply, 1 << 20));

    assert_eq!(harness.messages.len(), 1);
    let expected = Vec::from_iter((14..20).map(|reply| (reply, vec![ErrorCode::Overloaded])));
    assert_eq!(harness.take_reply_codes(), expected);
}

#[test]
fn the_backlog_of_an_outage_leaves_as_fast_as_its_station_answers() {
    let mut harness = create_harness_with_backlog();

    // The backlog starts with a window of about 140 kB.
    (0..40).for_each(|reply| forward_post(&mut harness, reply, 60_000));
    let (fast, slow) = (50 * MILLISECOND, 400 * MILLISECOND);
    for (latency, expected_count) in [(fast, 3), (slow, 6), (fast, 3)] {
        let messages = take(&mut harness.messages);
        let event_count: usize = messages.iter().map(|message| message.jobs.len()).sum();
        assert_eq!(event_count, expected_count);
        for message in messages {
            let result = Ok(Default::default());
            harness.send_input(Input::Response(Response {
                message,
                result,
                latency,
                is_late: false,
            }));
        }
        let responses = take(&mut harness.response_batches).into_iter().flatten();
        harness.refuse_jobs(responses.flat_map(|response| response.message.jobs));
        while !harness.barriers.is_empty() {
            harness.end_barriers(0);
        }
    }
    let codes = harness.take_reply_codes().into_iter().flat_map(|(_, codes)| codes);
    assert_eq!(codes.filter(|code| *code == ErrorCode::Overloaded).count(), 0);

    harness.advance_time(Duration::from_secs(30));
    while !harness.barriers.is_empty() || harness.sequencer.lanes.get_content_bytes() > 0 {
        harness.end_barriers(0);
        harness.advance_time(MILLISECOND);
    }
    while let Some(message) = harness.messages.pop() {
        harness.refuse_jobs(message.jobs);
        harness.end_barriers(0);
    }
    (0..15).for_each(|reply| forward_post(&mut harness, reply, 60_000));
    assert_eq!(harness.messages.len(), 15);
}
