//! The machine in a simulated network, whose sources lose requests, are slow or lie.

use std::time::{Duration, Instant};

use realmlog_protocol::{Hash, OrganizationId, RealmId};
use realmlog_transport::Link;

use super::machine::{
    Action, CatchUpMachine, FailureKind, Input, Observation, PullFailure, PullRoute,
};
use crate::wire::AnnouncedHead;

const STEP: Duration = Duration::from_millis(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const HEAD_NUMBER: u64 = 500;
const STATION: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behaviour {
    /// Serves 100 commits per page, and loses this percentage of requests.
    Honest {
        loss_percent: u64,
    },
    /// Serves one commit just before each timeout.
    Slow,
    Silent,
    Refusing,
    Busy,
    Disconnected,
    /// Ends each pull successfully without a commit.
    Empty,
    /// Serves commits only on the route for retired keys.
    Retired,
    /// Like `Retired`, but each pull begins with a dry run of this duration.
    LongRetired(Duration),
}

const RELIABLE: Behaviour = Behaviour::Honest { loss_percent: 0 };
const FAULTY: [Behaviour; 5] = {
    use Behaviour::*;
    [Slow, Silent, Refusing, Disconnected, Empty]
};

fn get_link(index: usize) -> Link {
    Link::Organization(OrganizationId(Hash([index as u8; 32])))
}

struct RunningPull {
    route: PullRoute,
    last_number: u64,
    response_at: Instant,
    /// The commits of the next page, or the end of the pull.
    response: Result<u64, FailureKind>,
}

struct Simulation {
    machine: CatchUpMachine,
    sources: Vec<Behaviour>,
    observation: Observation,
    random_state: u64,
    now: Instant,
    observe_at: Option<Instant>,
    pull: Option<RunningPull>,
    actions: Vec<Action>,
    /// The sources that the machine was given and has not released.
    held_sources: Vec<Link>,
}

impl Simulation {
    /// Source 0 is the station, and the next four are the members that it can fall back to.
    fn new(seed: u64, sources: &[Behaviour]) -> Self {
        let observation = Observation {
            next_number: 1,
            station: Some(get_link(STATION)),
            members: (1..sources.len().min(5)).map(get_link).collect(),
            ..Default::default()
        };
        Self {
            machine: CatchUpMachine::default(),
            sources: sources.to_vec(),
            observation,
            random_state: seed,
            now: Instant::now(),
            observe_at: None,
            pull: None,
            actions: Vec::new(),
            held_sources: Vec::new(),
        }
    }

    fn draw_below(&mut self, bound: u64) -> u64 {
        self.random_state =
            self.random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.random_state >> 33) % bound
    }

    fn hold_source(&mut self, index: usize) -> Link {
        let source = get_link(index);
        if !self.held_sources.contains(&source) {
            self.held_sources.push(source);
        }
        source
    }

    fn send_claim(&mut self, index: usize, last_number: u64) {
        let source = self.hold_source(index);
        self.send_input(Input::Claim { source, last_number, is_large: false });
    }

    fn send_announcement(&mut self, index: usize, number: u64) {
        let (source, realm) = (self.hold_source(index), RealmId::default());
        let head = AnnouncedHead { realm, number, state_digest: None, event_count: 0 };
        let (is_relayed, next_number) = (index == STATION, self.observation.next_number);
        self.send_input(Input::Announcement { source, head, is_relayed, next_number });
    }

    fn send_input(&mut self, input: Input) {
        for action in self.machine.handle(input, self.now) {
            match action {
                Action::ObserveAt(time) => {
                    self.observe_at = Some(self.observe_at.map_or(time, |other| other.min(time)));
                }
                Action::Pull { route, last_number } => {
                    assert!(self.pull.is_none(), "two pulls run at once");
                    assert!(last_number >= self.observation.next_number);
                    self.request_page(route, last_number);
                }
                Action::CancelPull => assert!(self.pull.take().is_some()),
                Action::ReleaseSource(source) => {
                    assert_eq!(self.held_sources.extract_if(.., |held| *held == source).count(), 1);
                }
                _ => {}
            }
            self.actions.push(action);
        }
    }

    fn request_page(&mut self, route: PullRoute, last_number: u64) {
        let index =
            (0..self.sources.len()).find(|index| route.get_source() == Some(get_link(*index)));
        let round_trip = Duration::from_millis(10 + self.draw_below(200));
        let is_available = self.observation.next_number <= HEAD_NUMBER;
        let behaviour = self.sources[index.unwrap()];
        let (delay, response) = match behaviour {
            Behaviour::Honest { loss_percent } if self.draw_below(100) < loss_percent => {
                (REQUEST_TIMEOUT, Err(FailureKind::Transient))
            }
            Behaviour::Honest { .. } if is_available => (round_trip, Ok(100)),
            Behaviour::Slow if is_available => (REQUEST_TIMEOUT - STEP, Ok(1)),
            Behaviour::Retired if matches!(route, PullRoute::Retired(_)) => (round_trip, Ok(100)),
            Behaviour::LongRetired(duration) if matches!(route, PullRoute::Retired(_)) => {
                (duration, Ok(HEAD_NUMBER))
            }
            Behaviour::Retired | Behaviour::LongRetired(_) => {
                (round_trip, Err(FailureKind::RetiredKey))
            }
            Behaviour::Silent => (REQUEST_TIMEOUT, Err(FailureKind::Transient)),
            Behaviour::Busy => (round_trip, Err(FailureKind::Busy)),
            Behaviour::Disconnected => (Duration::ZERO, Err(FailureKind::Disconnected)),
            Behaviour::Empty => (Duration::ZERO, Ok(0)),
            _ => (round_trip, Err(FailureKind::Refused)),
        };
        self.pull =
            Some(RunningPull { route, last_number, response_at: self.now + delay, response });
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            for iteration in 0.. {
                assert!(iteration < 100, "the machine loops without a delay");
                if self.observe_at.take_if(|time| *time <= self.now).is_some() {
                    self.send_input(Input::Observation(self.observation.clone()));
                } else if let Some(pull) = self.pull.take_if(|pull| pull.response_at <= self.now) {
                    self.receive_response(pull);
                } else {
                    break;
                }
            }
            self.now += STEP;
        }
    }

    fn receive_response(&mut self, RunningPull { route, last_number, response, .. }: RunningPull) {
        let (next_number, end) = (self.observation.next_number, last_number.min(HEAD_NUMBER) + 1);
        let commit_count = response.unwrap_or(0);
        self.observation.next_number = next_number.max(end.min(next_number + commit_count));
        if commit_count > 0 && self.observation.next_number <= last_number {
            return self.request_page(route, last_number);
        }
        let build_failure = |kind| PullFailure { kind, message: format!("{kind:?}") };
        self.send_input(Input::PullEnded(response.map(drop).map_err(build_failure)));
    }

    fn list_pulls(&self) -> Vec<(PullRoute, u64)> {
        let pulls = self.actions.iter().filter_map(|action| match action {
            Action::Pull { route, last_number } => Some((*route, *last_number)),
            _ => None,
        });
        pulls.collect()
    }

    fn has_bypassed_relay(&self) -> bool {
        self.actions.contains(&Action::BypassRelay(get_link(STATION)))
    }

    /// Runs for `seconds` while `liars` repeat false claims.
    fn run_with_liars(&mut self, seconds: u64, liars: &[usize]) {
        for _ in 0..seconds * 10 {
            if let Some(liar) = liars.get(self.draw_below(20) as usize) {
                self.send_claim(*liar, u64::MAX);
            }
            self.run_for(Duration::from_millis(100));
        }
    }

    fn assert_idle_at_head(&self, seed: u64) {
        assert_eq!(self.observation.next_number, HEAD_NUMBER + 1, "seed {seed}");
        assert!(self.machine.is_idle() && self.pull.is_none(), "seed {seed}: {:?}", self.machine);
        assert_eq!(self.held_sources, [], "seed {seed}");
    }
}

fn draw_faulty_sources(seed: u64, count: usize) -> Simulation {
    let mut simulation = Simulation::new(seed, &vec![RELIABLE; count]);
    for index in 0..count {
        simulation.sources[index] = FAULTY[simulation.draw_below(5) as usize];
    }
    simulation
}

#[test]
fn lying_members_do_not_delay_a_reliable_station() {
    for seed in 0..300 {
        let mut simulation = draw_faulty_sources(seed, 8);
        simulation.sources[STATION] = Behaviour::Disconnected;
        simulation.run_with_liars(3, &[1, 2, 3, 4, 5, 6, 7]);
        simulation.sources[STATION] = RELIABLE;

        simulation.send_claim(STATION, HEAD_NUMBER);
        simulation.run_with_liars(2, &[1, 2, 3, 4, 5, 6, 7]);

        assert_eq!(simulation.observation.next_number, HEAD_NUMBER + 1, "seed {seed}");
        simulation.run_for(Duration::from_secs(120));
        simulation.assert_idle_at_head(seed);
    }
}

#[test]
fn a_lossy_station_is_retried_until_its_claim_is_met() {
    for seed in 0..300 {
        let mut simulation = draw_faulty_sources(seed, 3);
        simulation.sources[STATION] = Behaviour::Honest { loss_percent: 30 };

        simulation.send_claim(STATION, HEAD_NUMBER);
        simulation.run_for(Duration::from_secs(300));

        simulation.assert_idle_at_head(seed);
    }
}

#[test]
fn one_reliable_member_among_liars_replaces_a_failing_station() {
    for seed in 0..300 {
        let mut simulation = draw_faulty_sources(seed, 7);
        // A station that keeps sending is within its rights, however slow it is.
        simulation.sources[STATION] = FAULTY[1 + simulation.draw_below(4) as usize];
        let reliable = 1 + simulation.draw_below(6) as usize;
        simulation.sources[reliable] = RELIABLE;
        let liars = Vec::from_iter((1..7).filter(|index| *index != reliable));

        simulation.send_claim(STATION, HEAD_NUMBER);
        simulation.run_with_liars(1, &liars);
        simulation.send_announcement(reliable, HEAD_NUMBER);
        simulation.run_with_liars(60, &liars);

        assert_eq!(simulation.observation.next_number, HEAD_NUMBER + 1, "seed {seed}");
    }
}

#[test]
fn an_unknown_realm_is_fetched_from_its_one_reliable_claimant() {
    for seed in 0..300 {
        let mut simulation = draw_faulty_sources(seed, 5);
        simulation.observation = Observation::default();
        simulation.sources[4] = RELIABLE;
        simulation.run_with_liars(2, &[0, 1, 2, 3]);

        simulation.send_claim(4, HEAD_NUMBER);
        simulation.run_with_liars(30, &[0, 1, 2, 3]);

        assert_eq!(simulation.observation.next_number, HEAD_NUMBER + 1, "seed {seed}");
    }
}

#[test]
fn pulls_without_progress_back_off_and_report_their_error() {
    for behaviour in [Behaviour::Empty, Behaviour::Refusing] {
        let mut simulation = Simulation::new(0, &[behaviour]);

        simulation.send_claim(STATION, HEAD_NUMBER);
        simulation.run_for(Duration::from_secs(100));

        assert!((45..=60).contains(&simulation.list_pulls().len()));
        assert!(simulation.machine.is_lagging() && simulation.machine.get_last_error().is_some());
    }
}

#[test]
fn members_are_asked_only_if_the_station_stays_disconnected() {
    for (outage_ms, expected_source) in [(600, STATION), (3_000, 1)] {
        let mut simulation = Simulation::new(0, &[RELIABLE; 5]);
        simulation.sources[STATION] = Behaviour::Disconnected;

        simulation.send_claim(STATION, HEAD_NUMBER);
        simulation.run_for(Duration::from_millis(outage_ms));
        simulation.sources[STATION] = RELIABLE;
        simulation.run_for(Duration::from_secs(3));

        let mut routes =
            Vec::from_iter(simulation.list_pulls().into_iter().map(|(route, _)| route));
        assert_eq!(routes.pop(), Some(PullRoute::Direct(get_link(expected_source))));
        assert!(routes.iter().all(|route| *route == PullRoute::Direct(get_link(STATION))));
        simulation.assert_idle_at_head(0);
    }
}

#[test]
fn members_are_asked_at_once_if_the_station_is_busy() {
    let mut simulation = Simulation::new(0, &[Behaviour::Busy, Behaviour::Refusing, RELIABLE]);

    simulation.send_claim(STATION, 100);
    simulation.run_for(Duration::from_millis(700));

    let expected = [STATION, 1, 2].map(|index| (PullRoute::Direct(get_link(index)), 100));
    assert_eq!(simulation.list_pulls(), expected);
    assert!(simulation.machine.is_idle());
}

#[test]
fn members_are_asked_before_the_gateway_if_its_followers_are_busy() {
    let mut simulation = Simulation::new(0, &[Behaviour::Busy, Behaviour::Refusing]);

    let source = simulation.hold_source(STATION);
    simulation.send_input(Input::Claim { source, last_number: 100, is_large: true });
    simulation.run_for(Duration::from_millis(700));

    let expected =
        [PullRoute::Bulk(source), PullRoute::Direct(get_link(1)), PullRoute::Direct(source)];
    assert_eq!(simulation.list_pulls()[..3], expected.map(|route| (route, 100)));
}

#[test]
fn a_member_keeps_its_turn_for_a_limited_time_while_it_supplies_many_events() {
    for (events_per_second, expected_seconds) in [(100, 2), (1_000, 8)] {
        let mut simulation = Simulation::new(0, &[RELIABLE, Behaviour::Slow]);

        simulation.send_claim(1, HEAD_NUMBER);
        let seconds = (0..20).find(|_| {
            simulation.run_for(Duration::from_secs(1));
            simulation.observation.event_count += events_per_second;
            simulation.actions.contains(&Action::CancelPull)
        });

        assert_eq!(seconds, Some(expected_seconds));
    }
}

#[test]
fn an_announcement_of_the_station_does_not_cancel_the_pull_from_a_relay() {
    let mut simulation = Simulation::new(0, &[RELIABLE, Behaviour::Slow]);

    simulation.send_announcement(STATION, HEAD_NUMBER);
    simulation.send_claim(1, 10);
    simulation.run_for(Duration::from_millis(1_900));
    assert_eq!(simulation.list_pulls(), [(PullRoute::Direct(get_link(1)), 10)]);

    simulation.run_for(Duration::from_secs(5));
    simulation.assert_idle_at_head(0);
}

#[test]
fn a_false_claim_of_a_member_costs_two_requests() {
    let mut simulation = Simulation::new(0, &[Behaviour::Refusing; 5]);

    simulation.send_claim(3, HEAD_NUMBER);
    simulation.run_for(Duration::from_secs(10));

    let expected = [3, STATION].map(|index| (PullRoute::Direct(get_link(index)), HEAD_NUMBER));
    assert_eq!(simulation.list_pulls(), expected);
    assert!(simulation.actions.contains(&Action::RequestHeads(get_link(3))));
    assert!(simulation.machine.is_idle());
}

#[test]
fn a_pull_ends_at_the_gap_unless_it_must_cover_a_retired_key() {
    let mut simulation = Simulation::new(0, &[Behaviour::Retired]);
    simulation.observation.buffered_number = Some(50);

    simulation.send_claim(STATION, HEAD_NUMBER);
    simulation.run_for(Duration::from_secs(10));

    let station = get_link(STATION);
    let expected = [(PullRoute::Direct(station), 49), (PullRoute::Retired(station), HEAD_NUMBER)];
    assert_eq!(simulation.list_pulls(), expected);
    simulation.assert_idle_at_head(0);
}

#[test]
fn a_long_retired_tenure_is_replayed_without_its_former_station() {
    for (seconds, member_count) in [(5, 1), (5, 100), (100, 3)] {
        let dry_run_duration = Duration::from_secs(seconds);
        let mut sources = vec![Behaviour::LongRetired(dry_run_duration); 1 + member_count];
        sources[STATION] = Behaviour::Disconnected;
        let mut simulation = Simulation::new(0, &sources);

        (1..=member_count).for_each(|index| simulation.send_claim(index, HEAD_NUMBER));
        simulation.run_for(5 * dry_run_duration);

        simulation.assert_idle_at_head(0);
    }
}

#[test]
fn dishonest_sources_delay_a_short_retired_tenure_by_seconds() {
    let mut sources = vec![Behaviour::LongRetired(Duration::from_secs(86_400)); 10];
    sources[STATION] = Behaviour::Disconnected;
    sources.push(Behaviour::LongRetired(Duration::from_secs(1)));
    let mut simulation = Simulation::new(0, &sources);

    (1..sources.len()).for_each(|index| simulation.send_claim(index, HEAD_NUMBER));
    simulation.run_for(Duration::from_secs(120));

    assert!(simulation.observation.next_number > HEAD_NUMBER);
}

#[test]
fn heads_are_requested_again_if_a_partial_import_cancels_a_claim() {
    let (mut machine, now) = (CatchUpMachine::default(), Instant::now());
    let source =
        Link::Organization(realmlog_protocol::OrganizationId(realmlog_protocol::Hash::ZERO));
    let observation = Observation {
        is_closed_to_peers: true,
        governed_number: Some(HEAD_NUMBER - 1),
        ..Observation::default()
    };

    machine.handle(Input::Claim { source, last_number: HEAD_NUMBER, is_large: false }, now);
    let actions = machine.handle(Input::Observation(observation), now);

    assert!(actions.contains(&Action::RequestHeads(source)), "{actions:?}");
}

#[test]
fn a_failed_claim_of_a_sibling_is_kept_unless_its_commits_are_not_needed() {
    type Configure = fn(&mut Observation);
    let configurations: [(Configure, bool); 4] = [
        (|_| {}, true),
        (|observation| observation.governed_number = Some(HEAD_NUMBER - 1), true),
        (|observation| observation.governed_number = Some(HEAD_NUMBER), false),
        (|observation| observation.is_stopped = true, false),
    ];
    for (index, (configure, is_kept)) in configurations.into_iter().enumerate() {
        let mut observation = Observation { is_closed_to_peers: true, ..Observation::default() };
        configure(&mut observation);
        let (mut machine, mut now) = (CatchUpMachine::default(), Instant::now());
        let (source, last_number) = (Link::Sibling(1), HEAD_NUMBER);

        machine.handle(Input::Claim { source, last_number, is_large: false }, now);
        for _ in 0..50 {
            machine.handle(Input::Observation(observation.clone()), now);
            let failure = PullFailure { kind: FailureKind::Busy, message: String::new() };
            machine.handle(Input::PullEnded(Err(failure)), now);
            now += REQUEST_TIMEOUT;
        }

        assert_eq!(machine.has_source(source), is_kept, "configuration {index}");
    }
}

#[test]
fn commits_that_wait_for_evidence_are_pulled_only_after_the_timeout() {
    let mut simulation = Simulation::new(0, &[RELIABLE]);
    simulation.observation.evidence_timeout = Some(Duration::from_secs(2));

    simulation.send_claim(STATION, HEAD_NUMBER);
    simulation.run_for(Duration::from_millis(1_990));
    assert_eq!(simulation.list_pulls(), []);
    simulation.run_for(Duration::from_secs(5));

    simulation.assert_idle_at_head(0);
}

#[test]
fn announced_commits_are_pulled_only_once_their_pushes_stop() {
    let mut simulation = Simulation::new(0, &[RELIABLE; 300]);

    (0..300).for_each(|index| simulation.send_announcement(index, HEAD_NUMBER));
    for _ in 0..10 {
        simulation.observation.next_number += 1;
        simulation.run_for(Duration::from_millis(500));
    }
    assert_eq!(simulation.list_pulls(), []);
    assert!(!simulation.machine.is_lagging());
    simulation.run_for(Duration::from_secs(4));

    assert_eq!(simulation.list_pulls(), [(PullRoute::Direct(get_link(STATION)), HEAD_NUMBER)]);
    simulation.assert_idle_at_head(0);
}

#[test]
fn a_relay_is_bypassed_only_if_its_delay_is_unexpected() {
    type Configure = fn(&mut Observation);
    let configurations: [(Configure, bool); 5] = [
        (|_| {}, true),
        (|observation| observation.next_number = 11, false),
        (|observation| (observation.next_number, observation.pulled_number) = (11, Some(10)), true),
        (|observation| observation.evidence_timeout = Some(Duration::from_secs(2)), false),
        (|observation| observation.is_relay_delay_expected = true, false),
    ];
    for (index, (configure, is_bypassed)) in configurations.into_iter().enumerate() {
        let mut simulation = Simulation::new(0, &[RELIABLE]);

        simulation.send_announcement(STATION, 10);
        configure(&mut simulation.observation);
        simulation.run_for(Duration::from_secs(5));

        assert_eq!(simulation.has_bypassed_relay(), is_bypassed, "configuration {index}");
        assert!(simulation.machine.is_idle());
    }
}

#[test]
fn a_late_first_observation_bypasses_only_a_relay_that_withholds() {
    for (next_number, is_bypassed) in [(1, true), (11, false)] {
        let mut simulation = Simulation::new(0, &[RELIABLE]);
        simulation.send_announcement(STATION, 10);

        simulation.now += Duration::from_secs(9);
        simulation.run_for(STEP);
        simulation.observation.next_number = next_number;
        simulation.run_for(Duration::from_secs(5));

        assert_eq!(simulation.has_bypassed_relay(), is_bypassed, "next_number {next_number}");
        assert!(simulation.machine.is_idle() && simulation.observation.next_number == 11);
    }
}

#[test]
fn only_an_unmet_claim_excuses_a_relay() {
    for (next_number, is_bypassed) in [(5, false), (6, true)] {
        let mut simulation = Simulation::new(0, &[RELIABLE]);
        simulation.send_claim(STATION, 5);
        simulation.observation.next_number = next_number;

        simulation.send_announcement(STATION, 10);
        simulation.run_for(Duration::from_secs(5));

        assert_eq!(simulation.has_bypassed_relay(), is_bypassed, "next_number {next_number}");
    }
}

#[test]
fn a_deferred_realm_is_pulled_from_no_source_before_its_time() {
    let mut simulation = Simulation::new(0, &[RELIABLE; 3]);
    simulation.observation.deferred_until = Some(simulation.now + Duration::from_secs(5));
    simulation.send_claim(STATION, HEAD_NUMBER);
    simulation.send_announcement(1, HEAD_NUMBER);

    simulation.run_for(Duration::from_millis(4_900));
    assert_eq!(simulation.list_pulls(), []);

    simulation.run_for(Duration::from_secs(3));
    simulation.assert_idle_at_head(0);
}
