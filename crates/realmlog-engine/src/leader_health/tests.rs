use Impairment::*;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const SURVEY_DURATION: Duration = Duration::from_millis(900);

/// What the nodes of a station would measure, in milliseconds. Node 0 runs the machine.
#[derive(Clone)]
struct Station {
    scheduling_delays: Vec<u32>,
    steal_percents: Vec<u8>,
    /// Replaces a sibling's steal time while it uses the leader's CPU time.
    loaded_steal_percent: Option<u8>,
    /// The wait for the node's own work.
    work_delays: Vec<u32>,
    /// What each node adds to a round trip between siblings.
    link_delays: Vec<u32>,
    has_hung_disk: Vec<bool>,
    /// By node and witness.
    witness_round_trips: Vec<Vec<Option<u32>>>,
    /// Replaces a sibling's round trips to witnesses while it repeats the leader's traffic.
    loaded_round_trip: Option<u32>,
    /// Replaces a sibling's scheduling delay while it uses the leader's CPU time.
    loaded_scheduling_delay: Option<u32>,
    /// Replaces the round trips on the leader's organization links.
    gateway_round_trip: Option<u32>,
    is_candidate: Vec<bool>,
    has_report: Vec<bool>,
    peer_load: u64,
}

type Fault = fn(&mut Station);

impl Station {
    fn new(node_count: usize, apply_fault: Fault) -> Self {
        let mut station = Self {
            scheduling_delays: vec![0; node_count],
            steal_percents: vec![0; node_count],
            loaded_steal_percent: None,
            work_delays: vec![1; node_count],
            link_delays: vec![0; node_count],
            has_hung_disk: vec![false; node_count],
            witness_round_trips: vec![vec![Some(40); 3]; node_count],
            loaded_round_trip: None,
            loaded_scheduling_delay: None,
            gateway_round_trip: None,
            is_candidate: vec![true; node_count],
            has_report: vec![true; node_count],
            peer_load: 1 << 20,
        };
        apply_fault(&mut station);
        station
    }

    fn get_local_delay(&self, node: usize) -> u32 {
        self.scheduling_delays[node] + self.work_delays[node]
    }

    fn get_round_trip(&self, from: usize, to: usize) -> u32 {
        [from, to].iter().map(|node| self.get_local_delay(*node) + self.link_delays[*node]).sum()
    }

    fn set_witness_round_trip(&mut self, witness: usize, round_trip: Option<u32>) {
        self.witness_round_trips.iter_mut().for_each(|times| times[witness] = round_trip);
    }

    fn build_report(&self, node: usize, plan: SurveyPlan) -> Report {
        let siblings = (0..self.has_report.len()).filter(|other| *other != node);
        let loaded_round_trip = self.loaded_round_trip.filter(|_| node > 0 && plan.load > 0);
        let witnesses = self.witness_round_trips[node].iter().filter(|_| plan.has_witnesses);
        let has_cpu_load = node > 0 && plan.has_cpu_load;
        let loaded_delay = self.loaded_scheduling_delay.filter(|_| has_cpu_load);
        let loaded_steal_percent = self.loaded_steal_percent.filter(|_| has_cpu_load);
        Report {
            is_candidate: self.is_candidate[node],
            scheduling_delay: 1000 * loaded_delay.unwrap_or(self.scheduling_delays[node]),
            steal_percent: loaded_steal_percent.unwrap_or(self.steal_percents[node]),
            runtime_delay: 1000 * self.get_local_delay(node),
            sibling_round_trips: siblings
                .map(|other| (other as NodeIndex, 1000 * self.get_round_trip(node, other)))
                .collect(),
            witness_round_trips: witnesses
                .map(|time| {
                    Some(1000 * (loaded_round_trip.or(*time)? + self.get_local_delay(node)))
                })
                .collect(),
        }
    }
}

/// Executes the actions of a machine in virtual time. A handover changes no role.
struct Driver {
    machine: LeaderHealth,
    now: Instant,
    pending_inputs: Vec<(Instant, Input)>,
    sample: Sample,
    probe_counts: [usize; 2],
    handovers: Vec<(Instant, Impairment, Vec<NodeIndex>)>,
}

impl Driver {
    /// Returns a driver whose node has led a healthy station for a while.
    fn start(node_count: usize) -> Self {
        let now = Instant::now();
        let durable_indexes = (0..node_count as NodeIndex).map(|node| (node, 0)).collect();
        let mut driver = Self {
            machine: LeaderHealth::new(0, now),
            now,
            pending_inputs: Vec::new(),
            sample: Sample { durable_indexes, ..Sample::default() },
            probe_counts: [0; 2],
            handovers: Vec::new(),
        };
        driver.change_role(true);
        driver.run_station(&Station::new(node_count, |_| {}), 10 * SECOND);
        driver
    }

    fn change_role(&mut self, is_leader: bool) {
        self.pending_inputs.clear();
        self.machine.handle_input(Input::RoleChanged { is_leader }, self.now);
    }

    fn run_station(&mut self, station: &Station, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += Duration::from_millis(10);
            let timer_delay = Duration::from_millis(station.get_local_delay(0).into());
            if self.machine.poll_timeout().is_some_and(|time| time + timer_delay <= self.now) {
                self.advance_sample(station);
                self.machine.handle_input(Input::Sampled(self.sample.clone()), self.now);
            }
            for (_, input) in self.pending_inputs.extract_if(.., |(time, _)| *time <= self.now) {
                self.machine.handle_input(input, self.now);
            }
            while let Some(action) = self.machine.poll_action() {
                self.execute_action(station, action);
            }
        }
    }

    fn advance_sample(&mut self, station: &Station) {
        self.sample.last_log_index += station.peer_load.min(1);
        self.sample.peer_bytes[0] += station.peer_load / 4;
        for (node, index) in &mut self.sample.durable_indexes {
            if !station.has_hung_disk[usize::from(*node)] {
                *index = self.sample.last_log_index;
            }
        }
    }

    fn execute_action(&mut self, station: &Station, action: Action) {
        let convert = |time: Option<u32>| {
            time.map_or(PROBE_TIMEOUT, |time| Duration::from_millis(time.into()).min(PROBE_TIMEOUT))
        };
        let (delay, input) = match action {
            Action::ProbeSibling => {
                self.probe_counts[0] += 1;
                let sibling = 1 + self.probe_counts[0] % (station.has_report.len() - 1);
                let time = convert(Some(station.get_round_trip(0, sibling)));
                (time, Input::SiblingProbed(time))
            }
            Action::ProbePeer => {
                self.probe_counts[1] += 1;
                let times = &station.witness_round_trips[0];
                let time = station.gateway_round_trip.or(times[self.probe_counts[1] % times.len()]);
                let time = convert(time.map(|time| time + 40));
                (time, Input::PeerProbed(time))
            }
            Action::StartSurvey(plan) => {
                let nodes = (0..station.has_report.len()).filter(|node| station.has_report[*node]);
                let reports =
                    nodes.map(|node| (node as NodeIndex, station.build_report(node, plan)));
                (SURVEY_DURATION, Input::SurveyEnded(reports.collect()))
            }
            Action::HandOver { impairment, successors } => {
                return self.handovers.push((self.now, impairment, successors));
            }
        };
        self.pending_inputs.push((self.now + delay, input));
    }

    fn get_impairment(&self) -> Option<Impairment> {
        self.machine.get_condition().impairment
    }
}

fn cut_uplink(station: &mut Station) {
    station.witness_round_trips[0].fill(None);
}

fn throttle_leader(station: &mut Station) {
    station.scheduling_delays[0] = 28;
}

/// Gives a busy leader half of its machine's CPU time.
fn steal_leader_cpu_time(station: &mut Station) {
    station.scheduling_delays[0] = 4;
    station.work_delays[0] = 30;
    station.steal_percents = vec![50, 6, 20];
    station.peer_load = 50 << 20;
}

#[test]
fn impaired_leader_hands_over_to_healthy_siblings_within_four_seconds() {
    let rows: [(&str, usize, Fault, Impairment, &[NodeIndex]); 14] = [
        ("no uplink", 3, cut_uplink, PeerLinks, &[1, 2]),
        ("no uplink, two nodes", 2, cut_uplink, PeerLinks, &[1]),
        ("slow uplink", 3, |it| it.witness_round_trips[0].fill(Some(140)), PeerLinks, &[1, 2]),
        ("CPU quota", 3, throttle_leader, Cpu, &[1, 2]),
        ("hung disk", 3, |it| it.has_hung_disk[0] = true, Disk, &[1, 2]),
        ("slow sibling links", 3, |it| it.link_delays[0] = 100, SiblingLinks, &[1, 2]),
        (
            "five nodes, two distant",
            5,
            |it| it.link_delays[..2].fill(100),
            SiblingLinks,
            &[2, 3, 4],
        ),
        (
            "a sibling has no uplink either",
            3,
            |it| it.witness_round_trips[..2].fill(vec![None; 3]),
            PeerLinks,
            &[2],
        ),
        (
            "a sibling without uplink",
            3,
            |it| {
                throttle_leader(it);
                it.witness_round_trips[1].fill(None)
            },
            Cpu,
            &[2],
        ),
        (
            "a sibling with a hung disk",
            3,
            |it| {
                cut_uplink(it);
                it.has_hung_disk[2] = true
            },
            PeerLinks,
            &[1],
        ),
        (
            "a sibling of 0.3.0",
            3,
            |it| {
                it.link_delays[0] = 100;
                it.has_report[1] = false
            },
            SiblingLinks,
            &[2],
        ),
        (
            "a sibling that is no candidate",
            3,
            |it| {
                cut_uplink(it);
                it.is_candidate[1] = false
            },
            PeerLinks,
            &[2],
        ),
        (
            "only slow siblings have an uplink",
            3,
            |it| {
                cut_uplink(it);
                it.scheduling_delays[1..].fill(30)
            },
            PeerLinks,
            &[1, 2],
        ),
        (
            "a witness is down",
            3,
            |it| {
                cut_uplink(it);
                it.set_witness_round_trip(1, None)
            },
            PeerLinks,
            &[1, 2],
        ),
    ];
    for (name, node_count, fault, impairment, successors) in rows {
        let mut driver = Driver::start(node_count);
        driver.run_station(&Station::new(node_count, fault), 4 * SECOND);
        let actual =
            driver.handovers.first().map(|(_, impairment, nodes)| (*impairment, &nodes[..]));
        assert_eq!(actual, Some((impairment, successors)), "{name}");
    }
}

#[test]
fn busy_leader_leaves_a_machine_with_steal_time() {
    let mut driver = Driver::start(3);
    driver.run_station(&Station::new(3, |it| it.peer_load = 50 << 20), 60 * SECOND);
    driver.run_station(&Station::new(3, steal_leader_cpu_time), 4 * SECOND);
    let [(_, impairment, successors)] = &driver.handovers[..] else {
        panic!("expected 1 handover")
    };
    assert_eq!((*impairment, &successors[..]), (Cpu, &[1][..]));
}

#[test]
fn round_trip_to_a_sibling_does_not_count_as_its_log_lag() {
    let station = Station::new(3, |it| it.link_delays[0] = 1_200);
    let build_report =
        |node: NodeIndex| (node, station.build_report(node.into(), SurveyPlan::default()));
    let reports = &BTreeMap::from([0, 1, 2].map(build_report));
    let log_lags = &BTreeMap::from([(0, Duration::ZERO), (1, 2 * SECOND), (2, 4 * SECOND)]);

    let verdict = Survey { reports, log_lags, is_leader_busy: false }.judge_leader(0);

    assert_eq!(verdict, Some(Verdict { impairment: SiblingLinks, successors: vec![1] }));
}

#[test]
fn leader_stays_and_surveys_rarely_unless_the_fault_is_its_own() {
    let rows: [(&str, Fault, u64); 19] = [
        ("healthy", |_| {}, 0),
        (
            "idle and throttled",
            |it| {
                throttle_leader(it);
                it.peer_load = 0
            },
            18,
        ),
        ("all nodes lack CPU time", |it| it.scheduling_delays = vec![200, 30, 60], 18),
        (
            "its work exhausts a quota that all nodes have",
            |it| {
                throttle_leader(it);
                it.loaded_scheduling_delay = Some(28)
            },
            36,
        ),
        (
            "steal time with little traffic",
            |it| {
                steal_leader_cpu_time(it);
                it.peer_load = 1 << 20
            },
            18,
        ),
        (
            "all machines have steal time",
            |it| {
                steal_leader_cpu_time(it);
                it.steal_percents = vec![50, 30, 40]
            },
            18,
        ),
        (
            "the hypervisor throttles every busy machine",
            |it| {
                steal_leader_cpu_time(it);
                it.loaded_steal_percent = Some(50)
            },
            36,
        ),
        ("saturated by its own work", |it| it.work_delays[0] = 300, 18),
        ("all disks hang", |it| it.has_hung_disk.fill(true), 22),
        ("all nodes are distant", |it| it.link_delays.fill(50), 18),
        ("one distant sibling", |it| it.link_delays[1] = 100, 18),
        ("all witnesses are distant", |it| it.witness_round_trips.fill(vec![Some(250); 3]), 18),
        ("the organization is cut off", |it| it.witness_round_trips.fill(vec![None; 3]), 130),
        ("one peer is down", |it| it.set_witness_round_trip(0, None), 5),
        (
            "a dishonest peer ignores the leader",
            |it| {
                it.witness_round_trips[0][0] = None;
                it.gateway_round_trip = Some(200)
            },
            18,
        ),
        (
            "one of two live peers does",
            |it| {
                it.witness_round_trips[0][0] = None;
                it.set_witness_round_trip(1, None)
            },
            130,
        ),
        ("peers read slowly", |it| it.gateway_round_trip = Some(300), 18),
        (
            "every uplink is too small",
            |it| {
                it.witness_round_trips[0].fill(Some(300));
                it.loaded_round_trip = Some(300)
            },
            36,
        ),
        (
            "a large uplink is full",
            |it| {
                it.witness_round_trips[0].fill(Some(300));
                it.peer_load = 100 << 20
            },
            18,
        ),
    ];
    for (name, fault, max_survey_count) in rows {
        let (mut driver, station) = (Driver::start(3), Station::new(3, fault));
        if station.peer_load == 0 {
            driver.run_station(&Station::new(3, |it| it.peer_load = 0), 5 * SECOND);
        }
        driver.run_station(&station, 600 * SECOND);
        let Condition { impairment, handover_count, survey_count, .. } =
            driver.machine.get_condition();
        assert_eq!((impairment, handover_count), (None, 0), "{name}");
        assert!(survey_count <= max_survey_count, "{name}: survey_count is {survey_count}");
    }
}

#[test]
fn fault_that_only_one_survey_sees_causes_no_handover() {
    let mut driver = Driver::start(3);
    driver.run_station(&Station::new(3, throttle_leader), SECOND);
    driver.run_station(&Station::new(3, |_| {}), 10 * SECOND);
    assert_eq!((driver.machine.get_condition().survey_count, driver.handovers.len()), (2, 0));
}

#[test]
fn new_symptom_ends_the_pause_between_surveys() {
    let mut driver = Driver::start(3);
    let mut station = Station::new(3, |it| it.link_delays.fill(15));
    driver.run_station(&station, 100 * SECOND);
    cut_uplink(&mut station);
    driver.run_station(&station, 4 * SECOND);
    assert_eq!(driver.handovers.len(), 1);
}

#[test]
fn idle_leader_and_healthy_follower_send_no_probe() {
    let (mut driver, idle) = (Driver::start(3), Station::new(3, |it| it.peer_load = 0));
    driver.run_station(&idle, 5 * SECOND);
    let probe_counts = driver.probe_counts;
    driver.run_station(&idle, 60 * SECOND);
    driver.change_role(false);
    assert_eq!((driver.probe_counts, driver.machine.poll_timeout()), (probe_counts, None));
}

#[test]
fn leader_without_a_candidate_is_impaired_until_one_appears_or_the_fault_ends() {
    for is_healed in [false, true] {
        let (mut driver, mut station) = (Driver::start(3), Station::new(3, cut_uplink));
        station.is_candidate.fill(false);
        driver.run_station(&station, 60 * SECOND);
        assert_eq!((driver.get_impairment(), driver.handovers.len()), (Some(PeerLinks), 0));
        driver
            .run_station(&Station::new(3, if is_healed { |_| {} } else { cut_uplink }), 7 * SECOND);
        assert_eq!(
            (driver.get_impairment().is_none(), driver.handovers.is_empty()),
            (is_healed, is_healed)
        );
    }
}

#[test]
fn former_leader_stays_impaired_while_its_own_clients_are_affected() {
    for (fault, expected) in [(throttle_leader as Fault, Some(Cpu)), (cut_uplink, None)] {
        let (mut driver, station) = (Driver::start(3), Station::new(3, fault));
        driver.run_station(&station, 4 * SECOND);
        let handover_count = driver.handovers.len();
        driver.change_role(false);
        driver.run_station(&station, 600 * SECOND);
        assert_eq!((driver.get_impairment(), driver.handovers.len()), (expected, handover_count));
        // Distant siblings remain a symptom, but are no impairment.
        driver.run_station(&Station::new(3, |it| it.link_delays.fill(15)), 7 * SECOND);
        assert_eq!((driver.get_impairment(), driver.machine.poll_timeout()), (None, None));
    }
}

#[test]
fn repeated_handovers_become_rarer() {
    let mut driver = Driver::start(3);
    driver.run_station(&Station::new(3, cut_uplink), 3600 * SECOND);
    let gaps = driver.handovers.windows(2).map(|pair| (pair[1].0 - pair[0].0).as_secs() / 30);
    assert_eq!(Vec::from_iter(gaps), [0, 1, 3, 7, 15, 31, 31, 31]);

    let (last_time, condition) = (driver.handovers[8].0, driver.machine.get_condition());
    assert!(condition.get_recent_handover(last_time + MAX_EXCLUSION - SECOND).is_some());
    assert_eq!(condition.get_recent_handover(last_time + MAX_EXCLUSION), None);
}

#[test]
fn leader_hands_over_under_a_heavy_load_only_if_that_load_is_not_new() {
    let faults: [Fault; 2] = [throttle_leader, |it| it.link_delays[0] = 100];
    for (fault, load_factor) in faults.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        let mut driver = Driver::start(3);
        let healthy_station = Station { peer_load: 30 << 20, ..Station::new(3, |_| {}) };
        driver.run_station(&healthy_station, 60 * SECOND);

        let station = Station { peer_load: load_factor * (30 << 20), ..Station::new(3, fault) };
        driver.run_station(&station, 10 * SECOND);

        assert_eq!(driver.handovers.is_empty(), load_factor == 3, "load_factor is {load_factor}");
    }
}
