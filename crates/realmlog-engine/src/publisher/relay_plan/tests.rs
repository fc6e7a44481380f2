use realmlog_protocol::{Domain, RealmId};

use super::*;

const CHECK_INTERVAL_MS: u64 = 50;

/// A plan, the assignments as its actions describe them, and a clock in milliseconds.
struct Simulation {
    plan: RelayPlan,
    members: Vec<OrganizationId>,
    unavailable: Vec<OrganizationId>,
    level_count: u32,
    assignments: Assignments,
    /// Each with the time of its answer.
    probes: Vec<(OrganizationId, u64)>,
    start_time: Instant,
    time_ms: u64,
}

impl Simulation {
    fn start(seed: u64, member_count: u32) -> Self {
        Self::start_with_levels(seed, member_count, 2)
    }

    fn start_with_levels(seed: u64, member_count: u32, level_count: u32) -> Self {
        let create_id = |index| OrganizationId(Domain::Grant.hash(&(seed, index)));
        let mut simulation = Self {
            plan: RelayPlan::default(),
            unavailable: Vec::new(),
            level_count,
            members: (0..member_count).map(create_id).collect(),
            assignments: Assignments::default(),
            probes: Vec::new(),
            start_time: Instant::now(),
            time_ms: 0,
        };
        simulation.send_members();
        simulation
    }

    /// Returns the members to probe.
    fn send_input(&mut self, input: Input<'_>) -> Vec<OrganizationId> {
        let mut probed_members = Vec::new();
        let now = self.start_time + Duration::from_millis(self.time_ms);
        for action in self.plan.handle(input, now) {
            match action {
                Action::Assign { relay, targets } => _ = self.assignments.insert(relay, targets),
                Action::Probe(member) => probed_members.push(member),
            }
        }
        self.assignments.retain(|_, targets| !targets.is_empty());
        probed_members
    }

    fn send_members(&mut self) {
        let (members, unavailable) = (&self.members.clone(), &self.unavailable.clone());
        self.send_input(Input::Members { members, unavailable, level_count: self.level_count });
    }

    fn send_report(&mut self, target: OrganizationId, max_fan_out: usize) {
        self.send_input(Input::Report { target, max_fan_out });
    }

    fn run_for(&mut self, duration_ms: u64, get_delay_ms: impl Fn(&OrganizationId) -> u64) {
        for _ in 0..duration_ms {
            self.time_ms += 1;
            let now = self.time_ms;
            let ended = Vec::from_iter(self.probes.extract_if(.., |(_, time)| *time <= now));
            ended.into_iter().for_each(|(id, _)| _ = self.send_input(Input::ProbeAnswered(id)));
            if now.is_multiple_of(CHECK_INTERVAL_MS) {
                let members = self.send_input(Input::Check { has_sent_runs: true });
                self.probes.extend(members.iter().map(|id| (*id, now + get_delay_ms(id))));
            }
        }
    }

    fn get_first_group(&self) -> (OrganizationId, Vec<OrganizationId>) {
        let relay = self.plan.groups[0].members[0];
        (relay, self.assignments[&relay].clone())
    }

    fn count_changed_groups(&self, before: &Assignments) -> usize {
        self.assignments.iter().filter(|(id, targets)| before.get(id) != Some(targets)).count()
    }

    /// Every member gets the realm from the station, or from one relay that knows of it, in few hops.
    fn assert_coverage(&self) {
        for member in &self.members {
            let assigned = self.assignments.iter().filter(|(_, targets)| targets.contains(member));
            let relays = Vec::from_iter(assigned.map(|(relay, _)| relay));
            assert_eq!(relays, Vec::from_iter(self.plan.find_relay(member)));
            let path = std::iter::successors(Some(member), |id| self.plan.find_relay(id));
            assert!(path.take(9).count() <= self.level_count as usize);
        }
    }
}

#[test]
fn slow_relays_are_replaced_by_fast_members_and_other_groups_stay() {
    let mut replaced_count = 0;
    for seed in 0..50 {
        let mut simulation = Simulation::start(seed, 59);
        simulation.run_for(500 + seed, |_| 50);
        let before = simulation.assignments.clone();
        let slow_members =
            Vec::from_iter(simulation.members.iter().copied().skip(seed as usize % 10).step_by(10));
        let slow_count = slow_members.iter().filter(|id| before.contains_key(id)).count();
        simulation.run_for(400, |id| if slow_members.contains(id) { 2_000 } else { 50 });

        assert!(slow_members.iter().all(|id| !simulation.assignments.contains_key(id)), "{seed}");
        assert_eq!(simulation.count_changed_groups(&before), slow_count);
        simulation.assert_coverage();
        replaced_count += slow_count;
    }
    assert!(replaced_count > 20);
}

#[test]
fn a_burst_that_delays_all_relays_replaces_none() {
    let mut simulation = Simulation::start(1, 299);
    let before = simulation.assignments.clone();
    simulation.run_for(500, |_| 50);
    simulation.run_for(3_000, |id| if before.contains_key(id) { 900 } else { 50 });
    simulation.run_for(3_000, |_| 50);
    assert_eq!(simulation.assignments, before);
}

#[test]
fn an_idle_realm_sends_no_probe() {
    let mut simulation = Simulation::start(1, 59);
    assert_eq!(simulation.send_input(Input::Check { has_sent_runs: false }), []);
}

#[test]
fn only_most_of_a_group_replaces_its_relay() {
    for max_fan_out in [0, 1_000] {
        let mut simulation = Simulation::start(1, 299);
        let (relay, targets) = simulation.get_first_group();
        let (minority, others) = targets.split_at(targets.len() / 2);
        for target in minority.iter().chain([&relay, &minority[0]]) {
            simulation.send_report(*target, max_fan_out);
        }
        assert_eq!(simulation.assignments[&relay], others);
        simulation.assert_coverage();

        simulation.send_report(others[0], max_fan_out);
        let successor = simulation.get_first_group().0;
        assert_eq!(simulation.plan.find_relay(&relay), Some(&successor));
        others.iter().for_each(|target| simulation.send_report(*target, max_fan_out));
        assert_eq!(simulation.get_first_group().0, successor);
        simulation.assert_coverage();
    }
}

#[test]
fn reports_about_one_relay_leave_other_groups_unchanged() {
    let mut simulation = Simulation::start(1, 299);
    let (before, (relay, targets)) = (simulation.assignments.clone(), simulation.get_first_group());
    simulation.send_report(relay, 1_000);
    assert_eq!(simulation.assignments, before);

    targets[1..].iter().for_each(|target| simulation.send_report(*target, 1_000));
    simulation.send_members();

    assert_eq!(simulation.count_changed_groups(&before), 1);
    // The reports after the replacement concern the former relay.
    let expected = [&targets[2 + targets.len() / 2..], &[relay]].concat();
    assert_eq!(simulation.assignments[&targets[0]], expected);
}

#[test]
fn fan_out_stays_bounded_when_every_member_keeps_reporting() {
    let mut simulation = Simulation::start(1, 299);
    for _ in 0..200 {
        simulation.time_ms += 500;
        simulation.members.clone().into_iter().for_each(|id| simulation.send_report(id, 25));
        simulation.send_members();
        let target_count: usize = simulation.assignments.values().map(Vec::len).sum();
        assert!((17..=25).contains(&(simulation.members.len() - target_count)));
        simulation.assert_coverage();
    }
}

#[test]
fn a_member_that_leaves_changes_only_its_group() {
    let mut simulation = Simulation::start(1, 299);
    let (relay, targets) = simulation.get_first_group();
    for member in [targets[3], relay] {
        let before = simulation.assignments.clone();
        simulation.send_input(Input::Disconnected(member));
        assert!(!simulation.assignments.contains_key(&member));
        simulation.assert_coverage();
        simulation.members.retain(|other| *other != member);
        simulation.send_members();
        assert_eq!(simulation.count_changed_groups(&before), 1);
        simulation.assert_coverage();
    }
}

#[test]
fn every_sender_has_about_the_same_fan_out() {
    for (level_count, expected) in [(2, 17), (3, 7)] {
        let simulation = Simulation::start_with_levels(1, 299, level_count);
        let target_counts = Vec::from_iter(simulation.assignments.values().map(Vec::len));
        assert_eq!(299 - target_counts.iter().sum::<usize>(), expected);
        assert_eq!(target_counts.iter().max(), Some(&expected));
        simulation.assert_coverage();
    }
}

#[test]
fn a_relay_gets_its_assignment_when_it_connects_and_loses_it_if_it_does_not() {
    let mut simulation = Simulation::start_with_levels(1, 299, 3);
    let (before, [late, absent]) =
        (simulation.assignments.clone(), [0, 1].map(|index| simulation.members[index]));
    simulation.assignments.remove(&late);
    simulation.send_input(Input::Connected(late));
    assert_eq!(simulation.assignments, before);

    simulation.unavailable.push(absent);
    simulation.send_members();
    assert!(simulation.plan.find_relay(&absent).is_some());
    assert!(!simulation.assignments.contains_key(&absent));
    simulation.assert_coverage();
}

#[test]
fn a_slow_relay_at_either_level_is_replaced() {
    for (index, changed_count) in [(0, 1), (20, 2)] {
        let mut simulation = Simulation::start_with_levels(1, 299, 3);
        let (before, slow) = (simulation.assignments.clone(), simulation.members[index]);
        simulation.run_for(400, |id| if *id == slow { 2_000 } else { 50 });
        assert!(before.contains_key(&slow) && !simulation.assignments.contains_key(&slow));
        assert_eq!(simulation.count_changed_groups(&before), changed_count);
        simulation.assert_coverage();
    }
}

#[test]
fn relays_below_a_slow_one_keep_their_positions() {
    let mut simulation = Simulation::start_with_levels(1, 299, 3);
    let (before, (slow, targets)) = (simulation.assignments.clone(), simulation.get_first_group());
    let is_late =
        |id: &OrganizationId| *id == slow || (targets.contains(id) && before.contains_key(id));
    simulation.run_for(1_500, |id| if is_late(id) { 900 } else { 50 });
    targets.iter().for_each(|target| simulation.send_report(*target, 1_000));
    assert!(!simulation.assignments.contains_key(&slow));
    assert_eq!(simulation.count_changed_groups(&before), 1);
}

#[test]
fn a_relay_that_declines_is_replaced_at_once_and_so_is_its_successor() {
    let mut simulation = Simulation::start_with_levels(1, 299, 3);
    let declined = [(); 4].map(|()| {
        let (relay, _) = simulation.get_first_group();
        simulation.send_input(Input::ProbeDeclined(relay));
        relay
    });
    assert!(declined.iter().all(|id| !simulation.assignments.contains_key(id)));
    simulation.assert_coverage();
}

#[test]
fn reports_add_no_copy_while_the_link_of_the_station_is_full() {
    let mut simulation = Simulation::start(1, 299);
    simulation.run_for(1_000, |_| 900);
    simulation.members.clone().into_iter().for_each(|id| simulation.send_report(id, 1_000));
    assert_eq!(simulation.plan.list_targets().count(), 299 - 17);
}

#[test]
fn any_sequence_of_inputs_leaves_every_member_covered() {
    for seed in 0..100_u64 {
        let mut simulation = Simulation::start_with_levels(seed, 5 + seed as u32, 3);
        let (all_members, mut state) = (simulation.members.clone(), seed);
        for _ in 0..200 {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let (draw, id) = (state >> 60, all_members[(state >> 33) as usize % all_members.len()]);
            match draw {
                0..8 => simulation.send_report(id, draw as usize * 2),
                8 | 9 => _ = simulation.send_input(Input::Disconnected(id)),
                10 => simulation.run_for(300, |other| if *other == id { 900 } else { 20 }),
                11 | 12 => simulation.time_ms += 3_000,
                _ => {
                    simulation.level_count = if draw == 13 { 2 + seed as u32 % 2 } else { 3 };
                    simulation.members = all_members.clone();
                    simulation.members.retain(|other| *other != id);
                    simulation.send_members();
                }
            }
            simulation.assert_coverage();
        }
    }
}

#[test]
fn large_organizations_but_not_the_largest_are_preferred_as_relays() {
    let members = Simulation::start(1, 320).members;
    let counts = Vec::from_iter(members.iter().copied().zip((1..=320).rev()));
    let order = order_by_preference(&RealmId::ZERO, counts);
    assert!(order[..80].iter().all(|id| members[10..90].contains(id)));
    assert_eq!(order[310..], members[..10]);
}

#[test]
fn a_member_that_returns_from_an_outage_is_no_relay_of_the_next_tree() {
    let mut simulation = Simulation::start(1, 299);
    let returned_members = simulation.members[..100].to_vec();
    simulation.unavailable = returned_members.clone();
    for _ in 0..10 {
        simulation.send_members();
        simulation.run_for(500, |_| 50);
    }

    (simulation.unavailable, simulation.level_count) = (Vec::new(), 3);
    simulation.send_members();

    assert!(returned_members.iter().all(|id| !simulation.assignments.contains_key(id)));
    simulation.assert_coverage();
}
