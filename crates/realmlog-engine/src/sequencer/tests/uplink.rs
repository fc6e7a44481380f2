//! More content than the node's link can deliver.

use super::*;

const STEP: Duration = Duration::from_millis(10);
/// The steps from a commit to the measurement that shows its deliveries.
const FEEDBACK_STEP_COUNT: usize = 20;
const BODY_BYTES: usize = 2 << 10;
const COPY_COUNT: usize = 10;
const EVENT_COST: f64 = (BODY_BYTES * COPY_COUNT) as f64;
const LIGHT_PERSON_COUNT: usize = 50;

/// A link that carries `events_per_second` posts, each to all its receivers.
struct Link {
    harness: Harness,
    events_per_second: f64,
    queued_event_count: f64,
    /// The queuing delay after each step.
    delays: Vec<Duration>,
    /// Replaces every measurement.
    reported_delay: Option<Option<Duration>>,
    /// By person, which is also each request's reply.
    committed_counts: [usize; 256],
    shed_counts: [usize; 256],
    senders: [Sender; 256],
}

impl Link {
    fn new(events_per_second: f64) -> Self {
        Self {
            harness: Harness { copy_count: COPY_COUNT, ..Harness::new(TickState::Unpaced) },
            events_per_second,
            queued_event_count: 0.0,
            delays: vec![Duration::ZERO; FEEDBACK_STEP_COUNT],
            reported_delay: None,
            committed_counts: [0; 256],
            shed_counts: [0; 256],
            senders: std::array::from_fn(|_| Sender::Client(ClientId::generate(), None)),
        }
    }

    fn submit_posts(&mut self, person: usize, count: usize) {
        self.harness.client = self.senders[person];
        self.harness.person = Some(PersonId(realmlog_crypto::sha256(&[person as u8])));
        (0..count).for_each(|_| self.harness.submit_post(person as u32, BODY_BYTES));
    }

    /// In each step, one of the persons from 100 posts if `has_light_persons`, and each person from 0
    /// submits their element of `heavy_counts`.
    fn run_steps(&mut self, step_count: usize, has_light_persons: bool, heavy_counts: &[usize]) {
        for _ in 0..step_count {
            let measured_delay = self.delays[self.delays.len() - FEEDBACK_STEP_COUNT];
            self.harness.uplink_delay = self.reported_delay.unwrap_or(Some(measured_delay));
            let light_person = 100 + self.delays.len() % LIGHT_PERSON_COUNT;
            self.submit_posts(light_person, usize::from(has_light_persons));
            for (person, count) in heavy_counts.iter().enumerate() {
                self.submit_posts(person, *count);
            }
            self.harness.advance_time(STEP);
            while !self.harness.barriers.is_empty() {
                self.harness.end_barriers(0);
                self.harness.finish_proposals();
            }
            for (person, codes) in self.harness.take_reply_codes() {
                if codes == [ErrorCode::Overloaded] {
                    self.shed_counts[person as usize] += 1;
                } else {
                    self.committed_counts[person as usize] += 1;
                    self.queued_event_count += 1.0;
                }
            }
            let sent_count = self.events_per_second * STEP.as_secs_f64();
            self.queued_event_count = (self.queued_event_count - sent_count).max(0.0);
            let seconds = self.queued_event_count / self.events_per_second;
            self.delays.push(Duration::from_secs_f64(seconds));
        }
    }

    fn count_light_commits(&self) -> usize {
        self.committed_counts[100..].iter().sum()
    }
}

#[test]
fn heavy_persons_share_what_the_link_has_to_spare_and_its_queue_stays_short() {
    let mut link = Link::new(400.0);
    link.run_steps(100, true, &[]);
    link.run_steps(600, true, &[4, 8]);
    let longest_delay = *link.delays.iter().max().unwrap();
    assert!(longest_delay < 350 * MILLISECOND, "{longest_delay:?}");
    assert_eq!(link.count_light_commits(), 700);
    let [first_count, second_count, ..] = link.committed_counts;
    assert!(first_count + second_count > 6 * 300 / 2, "{first_count} and {second_count}");
    assert!(first_count.abs_diff(second_count) < first_count / 4, "{first_count}, {second_count}");
}

#[test]
fn a_fast_link_soon_carries_everything() {
    let mut link = Link::new(1e6);
    link.run_steps(200, true, &[8]);
    let (committed_count, shed_count) = (link.committed_counts[0], link.shed_counts[0]);
    link.run_steps(100, true, &[8]);
    assert!(link.committed_counts[0] >= committed_count + 800);
    assert_eq!(link.shed_counts[0], shed_count);
}

#[test]
fn lasting_delay_holds_back_no_light_person_and_stops_no_heavy_one() {
    let mut link = Link { reported_delay: Some(Some(10_000 * MILLISECOND)), ..Link::new(1e6) };
    link.run_steps(200, true, &[4]);
    let committed_count = link.committed_counts[0];
    link.run_steps(100, true, &[4]);
    assert_eq!(link.count_light_commits(), 300);
    let bytes_per_second = (link.committed_counts[0] - committed_count) as f64 * EVENT_COST;
    assert!((450e3..700e3).contains(&bytes_per_second), "{bytes_per_second}");
}

#[test]
fn nothing_waits_without_a_light_person_a_measurement_or_a_receiver() {
    for (has_light_persons, delay, copy_count) in [
        (false, Some(STEP * 100), COPY_COUNT),
        (true, None, COPY_COUNT),
        (true, Some(STEP * 100), 0),
    ] {
        let mut link = Link { reported_delay: Some(delay), ..Link::new(1.0) };
        link.harness.copy_count = copy_count;
        link.run_steps(100, has_light_persons, &[4, 4]);
        assert_eq!(link.committed_counts[..2], [400, 400]);
    }
}

#[test]
fn a_person_whose_flood_has_ended_limits_no_other_flood() {
    let mut link = Link { reported_delay: Some(Some(STEP * 100)), ..Link::new(1.0) };
    link.run_steps(100, false, &[4, 4]);
    link.run_steps(300, false, &[4, 0]);
    assert_eq!(link.committed_counts[0], 1600);
}

#[test]
fn a_large_request_that_causes_no_delay_is_not_repaid() {
    let mut link = Link::new(1e6);
    link.harness.copy_count = 100_000;
    link.submit_posts(100, 1);
    link.harness.copy_count = COPY_COUNT;
    link.run_steps(1, true, &[]);
    link.harness.copy_count = 100_000;
    link.submit_posts(0, 3);
    link.harness.copy_count = COPY_COUNT;
    link.run_steps(40, true, &[]);
    assert_eq!(link.committed_counts[0], 3);
}

#[test]
fn a_request_of_several_persons_waits_only_if_all_are_heavy() {
    let now = Instant::now();
    let (mut limit, sender) = (UplinkLimit::new(now), Sender::Client(ClientId::generate(), None));
    let build_cost = |person: u8, byte_count| DeliveryCost {
        person: PersonId(realmlog_crypto::sha256(&[person])),
        byte_count,
    };
    for costs in [[build_cost(0, 1 << 20)], [build_cost(1, 1)], [build_cost(0, 1 << 20)]] {
        assert!(limit.charge_request(sender, &costs, now).is_none());
    }
    assert!(limit.charge_request(sender, &[build_cost(0, 1000), build_cost(1, 1)], now).is_none());
    let cost = limit.charge_request(sender, &[build_cost(0, 10), build_cost(0, 1)], now).unwrap();
    assert_eq!((cost.person, cost.byte_count), (build_cost(0, 0).person, 11));
}

#[test]
fn a_heavy_person_waits_only_at_the_addresses_above_an_equal_share() {
    let now = Instant::now();
    let mut limit = UplinkLimit::new(now);
    let mut must_wait = |address: &str, person: u8, byte_count| {
        let sender = crate::sequencer::sender::create_test_sender(address);
        let person = PersonId(realmlog_crypto::sha256(&[person]));
        limit.charge_request(sender, &[DeliveryCost { person, byte_count }], now).is_some()
    };
    for (address, person, byte_count) in
        [("10.0.0.1", 0, 1 << 20), ("10.0.0.2", 1, 1), ("10.0.0.1", 0, 1 << 20)]
    {
        assert!(!must_wait(address, person, byte_count));
    }
    assert!(must_wait("10.0.0.1", 0, 1));
    assert!(!must_wait("10.0.0.3", 0, 200 << 10));
    assert!(must_wait("10.0.0.3", 0, 200 << 10));
    let addresses = (0..100).map(|index| format!("10.0.1.{index}"));
    let passed_count = addresses.filter(|address| !must_wait(address, 0, 100 << 10)).count();
    assert_eq!(passed_count, 3);
}
