//! More content than the station can order, from everybody or from one person.

use std::ops::Range;

use super::cycle_pacer::MIN_CYCLE_BYTES;
use super::*;

/// A post with this body counts for 64 KiB, so ten fill a cycle of the smallest size.
const BODY_BYTES: usize = 63 << 10;
const POSTS_PER_CYCLE: usize = MIN_CYCLE_BYTES / (64 << 10);
const POSTS_PER_WINDOW: usize = 16;

impl Harness {
    /// Submits the following posts as `person`, on a new connection.
    fn select_person(&mut self, person: u8) {
        self.client = Sender::Client(ClientId::generate(), None);
        self.person = Some(PersonId(realmlog_crypto::sha256(&[person])));
    }

    fn submit_posts(&mut self, replies: Range<u32>) {
        replies.for_each(|reply| self.submit_post(reply, BODY_BYTES));
    }

    /// Applies the running cycles too slowly for their size to grow. Returns their entry counts.
    fn finish_slow_cycles(&mut self) -> Vec<usize> {
        self.end_barriers(0);
        let mut entry_counts = Vec::new();
        for Draft { jobs, token, .. } in take(&mut self.drafts) {
            entry_counts.push(jobs.entries.len());
            self.send_input(Input::ProposalEnded {
                token,
                apply_duration: None,
                admission_time: None,
            });
            self.refuse_jobs(jobs.entries);
            self.send_input(Input::ProposalAnswered { token, receipts: None });
        }
        entry_counts
    }

    fn take_replies_with_code(&mut self, code: ErrorCode) -> Vec<u32> {
        let replies = self.take_reply_codes().into_iter();
        replies.filter(|(_, codes)| codes == &[code]).map(|(reply, _)| reply).collect()
    }
}

/// Returns a harness with full cycles, and 100 older posts that are about to time out in the queue.
fn create_overloaded_harness() -> Harness {
    let mut harness = Harness::new(TickState::Unpaced);
    harness.submit_posts(0..140);
    harness.advance_time(900 * MILLISECOND);
    harness.submit_posts(140..240);
    harness.advance_time(101 * MILLISECOND);
    assert!(harness.take_reply_codes().is_empty());
    harness
}

#[test]
fn stale_requests_take_no_space_in_a_cycle() {
    let mut harness = create_overloaded_harness();
    harness.finish_slow_cycles();
    assert!(harness.take_replies_with_code(ErrorCode::Overloaded).len() >= 100);
    let entry_counts = harness.finish_slow_cycles();
    assert_eq!(entry_counts[..3], [POSTS_PER_CYCLE; 3]);
}

#[test]
fn under_overload_only_heavy_senders_are_refused_on_arrival() {
    let mut harness = create_overloaded_harness();
    harness.finish_slow_cycles();
    harness.take_reply_codes();
    let heavy_client = harness.client;
    harness.submit_posts(1000..1100);
    let refused_replies = harness.take_replies_with_code(ErrorCode::Overloaded);
    assert!(refused_replies.len() >= 90, "{refused_replies:?}");

    harness.client = Sender::Client(ClientId::generate(), None);
    harness.submit_posts(2000..2005);
    harness.submit_peer_post(2005);
    assert!(harness.take_reply_codes().is_empty());

    while !harness.finish_slow_cycles().is_empty() {}
    harness.take_reply_codes();
    harness.advance_time(2001 * MILLISECOND);
    harness.client = heavy_client;
    harness.submit_posts(3000..3300);
    assert!(harness.take_reply_codes().is_empty());
}

#[test]
fn saturation_follows_a_lasting_backlog_and_allows_smaller_cycles() {
    let mut harness = Harness::new(TickState::Unpaced);
    let record_slow_apply = |harness: &mut Harness| {
        harness.end_barriers(0);
        let Draft { jobs, token, .. } = harness.drafts.remove(0);
        harness.send_input(Input::ProposalEnded {
            token,
            apply_duration: Some(50 * MILLISECOND),
            admission_time: None,
        });
        harness.refuse_jobs(jobs.entries);
        harness.sequencer.pacer.get_cycle_bytes()
    };
    harness.submit_post(0, MIN_CYCLE_BYTES);
    harness.submit_post(0, MIN_CYCLE_BYTES);
    harness.submit_posts(0..100);
    harness.advance_time(99 * MILLISECOND);
    assert!(!harness.sequencer.is_saturated(harness.now));
    assert_eq!(record_slow_apply(&mut harness), MIN_CYCLE_BYTES);
    harness.advance_time(MILLISECOND);
    assert!(record_slow_apply(&mut harness) < MIN_CYCLE_BYTES);
    while !harness.finish_slow_cycles().is_empty() {}
    assert!(harness.sequencer.is_saturated(harness.now + 99 * MILLISECOND));
    harness.advance_time(100 * MILLISECOND);
    assert!(!harness.sequencer.is_saturated(harness.now));
    harness.submit_post(0, 0);
    assert_eq!(record_slow_apply(&mut harness), MIN_CYCLE_BYTES);
}

#[test]
fn a_lasting_backlog_that_drains_fast_is_no_saturation() {
    let mut harness = Harness::new(TickState::Unpaced);
    for _ in 0..100 {
        while harness.sequencer.get_unanswered_bytes() < 6 << 20 {
            harness.submit_posts(0..1);
        }
        harness.advance_time(10 * MILLISECOND);
        assert!(harness.sequencer.lanes.get_content_bytes() >= MIN_CYCLE_BYTES);
        assert!(!harness.sequencer.is_saturated(harness.now));
        harness.submit_posts(0..4 * POSTS_PER_CYCLE as u32);
        harness.finish_slow_cycles();
    }
}

/// Returns a harness that person 1 has saturated for `duration`, using up their allowance.
fn create_flooded_harness(duration: Duration) -> Harness {
    let mut harness = Harness::new(TickState::Unpaced);
    harness.select_person(1);
    harness.submit_posts(0..60);
    harness.advance_time(duration);
    harness.submit_posts(60..70);
    while !harness.finish_slow_cycles().is_empty() {}
    assert_eq!(harness.sequencer.take_counters().events_throttled, 0);
    harness.take_reply_codes();
    harness
}

/// Like [`create_flooded_harness`], with the limits in force.
fn create_throttling_harness() -> Harness {
    let mut harness = create_flooded_harness(300 * MILLISECOND);
    harness.select_person(2);
    harness.submit_post(0, 0);
    harness.finish_slow_cycles();
    harness.take_reply_codes();
    harness.select_person(1);
    harness
}

#[test]
fn the_limit_applies_only_while_the_node_is_saturated_and_others_write() {
    for (duration_ms, has_other_writer, expected) in
        [(299, true, 0), (300, false, 0), (300, true, 5)]
    {
        let mut harness = create_flooded_harness(duration_ms * MILLISECOND);
        if has_other_writer {
            harness.submit_peer_post(100);
        }
        harness.submit_posts(0..5);
        assert_eq!(harness.sequencer.take_counters().events_throttled, expected);
    }
    let mut harness = create_throttling_harness();
    harness.advance_time(1000 * MILLISECOND);
    harness.submit_peer_post(100);
    harness.submit_posts(0..30);
    assert_eq!(harness.sequencer.take_counters().events_throttled, 0);
}

#[test]
fn the_limit_of_a_revoked_signer_needs_no_saturation() {
    for (has_other_writer, expected) in [(false, 0), (true, 5)] {
        let mut harness = create_flooded_harness(Duration::ZERO);
        if has_other_writer {
            harness.submit_peer_post(100);
        }
        harness.is_revoked = true;
        harness.submit_posts(0..5);
        assert_eq!(harness.sequencer.take_counters().events_throttled, expected);
    }
}

#[test]
fn the_agents_of_a_person_beyond_the_limit_share_one_window() {
    let mut harness = create_throttling_harness();
    for reply in 0..100 {
        harness.select_person(1);
        harness.submit_posts(reply..reply + 1);
    }
    harness.select_person(2);
    harness.submit_post(1000, 0);
    harness.advance_time(5 * MILLISECOND);
    harness.finish_slow_cycles();
    let replies = harness.take_replies_with_code(ErrorCode::Forbidden);
    assert_eq!((replies.len(), replies.contains(&1000)), (POSTS_PER_WINDOW + 1, true));
    assert_eq!(harness.sequencer.take_counters().events_throttled, 100);

    // Each answer frees its share, so the window limits no rate.
    while harness.sequencer.get_unanswered_bytes() > 0 {
        harness.advance_time(5 * MILLISECOND);
        harness.finish_slow_cycles();
    }
    assert_eq!(harness.take_replies_with_code(ErrorCode::Forbidden).len(), 100 - POSTS_PER_WINDOW);
}

#[test]
fn the_window_shrinks_while_requests_are_late_and_grows_while_they_are_not() {
    let mut harness = create_throttling_harness();
    for (latency_ms, round_count, expected) in [(100, 10, 2..6), (20, 150, 25..60)] {
        let mut entry_count = 0;
        for _ in 0..round_count {
            harness.submit_peer_post(1000);
            while harness.sequencer.get_unanswered_bytes() < 8 << 20 {
                harness.submit_posts(0..1);
            }
            harness.advance_time(latency_ms * MILLISECOND);
            entry_count = harness.finish_slow_cycles().iter().sum();
        }
        assert!(expected.contains(&entry_count), "{entry_count} entries at {latency_ms} ms");
    }
}

#[test]
fn a_stalled_station_does_not_keep_the_window_and_waiting_requests_time_out() {
    let mut harness = create_throttling_harness();
    harness.foreign_station = Some(OrganizationId::ZERO);
    harness.submit_posts(0..200);
    for _ in 0..5 {
        harness.end_barriers(0);
        assert!(harness.take_reply_codes().is_empty());
        let timeout = harness.sequencer.person_limits.get_deadline().unwrap();
        assert!(harness.sequencer.poll_timeout().unwrap() <= timeout);
        harness.advance_time(timeout - harness.now);
    }
    let shed_count = harness.take_replies_with_code(ErrorCode::Overloaded).len();
    assert!((100..=200 - 4 * POSTS_PER_WINDOW).contains(&shed_count), "{shed_count}");
}
