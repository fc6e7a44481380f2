use realmlog_protocol::Domain;

use super::*;

const CHECK_INTERVAL_MS: u64 = 50;

/// A plan, the assignments as its actions describe them, and a clock in milliseconds.
struct Simulation {
    plan: RelayPlan,
    members: Vec<OrganizationId>,
    assignments: Assignments,
    /// Each with the time of its answer.
    probes: Vec<(OrganizationId, u64)>,
    start_time: Instant,
    time_ms: u64,
}

impl Simulation {
    fn start(seed: u64, member_count: u32) -> Self {
        let create_id = |index| OrganizationId(Domain::Grant.hash(&(seed, index)));
        let mut simulation = Self {
            plan: RelayPlan::new(RealmId::ZERO),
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
        self.send_input(Input::Members(&self.members.clone()));
    }

    fn send_report(&mut self, target: OrganizationId, max_fan_out: usize) {
        self.send_input(Input::Report { target, max_fan_out });
    }

    fn run_for(&mut self, duration_ms: u64, get_delay_ms: impl Fn(&OrganizationId) -> u64) {
        for _ in 0..duration_ms {
            self.time_ms += 1;
            let now = self.time_ms;
            let ended = Vec::from_iter(self.probes.extract_if(.., |(_, time)| *time <= now));
            ended.into_iter().for_each(|(id, _)| _ = self.send_input(Input::ProbeEnded(id)));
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

    /// Every member gets the realm from the station, or from one relay that does and knows of it.
    fn assert_coverage(&self) {
        for member in &self.members {
            let assigned = self.assignments.iter().filter(|(_, targets)| targets.contains(member));
            let relays = Vec::from_iter(assigned.map(|(relay, _)| relay));
            assert_eq!(relays, Vec::from_iter(self.plan.find_relay(member)));
            assert!(relays.iter().all(|relay| self.plan.find_relay(relay).is_none()));
        }
    }
}

#[test]
fn slow_relays_are_replaced_by_fast_members_and_other_groups_stay() {
    let mut replaced_count = 0;
    for seed in 0..50 {
        let mut simulation = Simulation::start(seed, 59);
        simulation.run_for(500 + seed, |_| 50);
        let (before, slow_members) =
            (simulation.assignments.clone(), simulation.members[..6].to_vec());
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
    assert_eq!(simulation.assignments[&targets[0]], [relay]);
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
        simulation.members.retain(|other| *other != member);
        assert_eq!(simulation.count_changed_groups(&before), 1);
        simulation.assert_coverage();
    }
}
