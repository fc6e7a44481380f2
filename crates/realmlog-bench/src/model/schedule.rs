//! The run's phases, bursts and faults with their targets resolved, and which latencies they exclude.

use std::ops::Range;

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::distribution::{SeededRng, create_rng};
use super::topology::Topology;
use super::{Micros, seconds_to_micros};
use crate::workload::{Burst, Fault, FaultKind, Limits, Target, Workload};

/// The realm class whose station a `random` target never selects.
const LARGEST_CLASS: &str = "largest";
/// The time that a station has to replace an impaired leader.
const HANDOVER_TIME: Micros = 5_000_000;

/// When everything happens, relative to the start of the warmup.
#[derive(Clone)]
pub struct Schedule {
    pub measurement: Range<Micros>,
    pub drain_end: Micros,
    pub bursts: Vec<ScheduledBurst>,
    pub faults: Vec<ScheduledFault>,
    /// The workload's organizations and those that join.
    pub final_organization_count: usize,
    /// For each organization, the intervals in which paths through it do not count toward latency limits.
    exclusions: Vec<Vec<Range<Micros>>>,
}

/// The traffic that a burst multiplies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BurstScope {
    All,
    Class(usize),
    Organization(usize),
}

/// A burst with its target resolved.
#[derive(Clone)]
pub struct ScheduledBurst {
    pub scope: BurstScope,
    pub interval: Range<Micros>,
    ramp: Micros,
    rate_multiplier: f64,
}

/// A fault with its target resolved.
#[derive(Clone, Debug)]
pub struct ScheduledFault {
    pub kind: FaultKind,
    pub interval: Range<Micros>,
    /// The workload's `count`, at least 1.
    pub count: usize,
    pub event_count: usize,
    /// The organizations that the fault applies to.
    pub organizations: Vec<usize>,
    /// For each element of `organizations`, how many of its nodes a node fault applies to.
    pub node_counts: Vec<usize>,
    /// The target realm: the largest of the target class, or the largest at the target's station.
    pub realm: usize,
    /// The organizations that a `server_join` adds.
    pub joining_organizations: Range<usize>,
    /// The organization and node indexes of the nodes that a `node_loss` ends for good.
    pub lost_nodes: Vec<(usize, usize)>,
}

/// A fault that the operator applied to real machines, as the hosts observed it.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct ExternalFault {
    pub kind: FaultKind,
    pub interval: Range<Micros>,
    pub host_indexes: Vec<usize>,
    /// The organization and node indexes of the nodes on those hosts.
    pub nodes: Vec<(usize, usize)>,
}

impl Schedule {
    /// Resolves the bursts and faults of `workload`.
    pub fn new(workload: &Workload, topology: &Topology) -> Self {
        let scale = &workload.scale;
        let start = seconds_to_micros(scale.warmup_seconds);
        let measurement = start..start + seconds_to_micros(scale.measurement_seconds);
        let mut resolver = Resolver {
            workload,
            topology,
            start,
            rng: create_rng(workload.common.seed, "targets", 0),
        };
        let mut schedule = Self {
            drain_end: measurement.end + seconds_to_micros(scale.drain_seconds),
            measurement,
            bursts: scale.bursts.iter().map(|burst| resolver.resolve_burst(burst)).collect(),
            faults: scale.faults.iter().map(|fault| resolver.resolve_fault(fault)).collect(),
            final_organization_count: scale.organization_count,
            exclusions: Vec::new(),
        };
        for (fault, definition) in schedule.faults.iter_mut().zip(&scale.faults) {
            fault.interval.end = fault.interval.end.min(schedule.drain_end);
            if fault.kind == FaultKind::Overload {
                schedule.bursts.push(fault.build_burst(&definition.target));
            }
            if fault.kind == FaultKind::ServerJoin {
                let first_index = schedule.final_organization_count;
                schedule.final_organization_count += fault.count;
                fault.joining_organizations = first_index..schedule.final_organization_count;
            }
        }
        schedule.compute_exclusions(&scale.limits);
        schedule
    }

    /// Replaces the faults of the kinds that can be external with `observed_faults`.
    pub fn set_external_faults(&mut self, observed_faults: &[ExternalFault], limits: &Limits) {
        self.faults.retain(|fault| !fault.kind.can_be_external());
        for ExternalFault { kind, interval, nodes, .. } in observed_faults {
            let by_organization = nodes.chunk_by(|left, right| left.0 == right.0);
            self.faults.push(ScheduledFault {
                kind: *kind,
                interval: interval.clone(),
                count: 1,
                event_count: 0,
                organizations: by_organization.clone().map(|nodes| nodes[0].0).collect(),
                node_counts: by_organization.map(<[_]>::len).collect(),
                realm: 0,
                joining_organizations: 0..0,
                lost_nodes: if *kind == FaultKind::NodeLoss { nodes.clone() } else { Vec::new() },
            });
        }
        self.compute_exclusions(limits);
    }

    fn compute_exclusions(&mut self, limits: &Limits) {
        self.exclusions = vec![Vec::new(); self.final_organization_count];
        for fault in self.faults.iter().filter(|fault| fault.is_outage()) {
            let end = match fault.kind {
                kind if kind.get_impairment().is_some() => fault.interval.start + HANDOVER_TIME,
                FaultKind::LeaderCrash | FaultKind::LeaderFreeze | FaultKind::NodeLoss => {
                    fault.interval.start.saturating_add(seconds_to_micros(limits.failover_seconds))
                }
                _ => fault.interval.end.saturating_add(seconds_to_micros(limits.catch_up_seconds)),
            };
            for organization in &fault.organizations {
                self.exclusions[*organization].push(fault.interval.start..end);
            }
        }
    }

    /// Lists the organization and node indexes of the nodes that are gone at the end.
    pub fn list_lost_nodes(&self) -> Vec<(usize, usize)> {
        self.faults.iter().flat_map(|fault| fault.lost_nodes.clone()).collect()
    }

    /// Returns the start of the first fault that impaired `organization` while something was in flight from `start` to `end`.
    pub fn find_exclusion(
        &self,
        organization: usize,
        start: Micros,
        end: Micros,
    ) -> Option<Micros> {
        let overlaps = |interval: &&Range<Micros>| start < interval.end && end >= interval.start;
        let intervals = self.exclusions.get(organization)?.iter().filter(overlaps);
        intervals.map(|interval| interval.start).min()
    }

    /// Lists the measured time of each burst after its ramp, or the measurement if there is none.
    pub fn list_peaks(&self) -> Vec<Range<Micros>> {
        let peaks = self.bursts.iter().map(|ScheduledBurst { interval, ramp, .. }| {
            interval.start + ramp..interval.end.min(self.measurement.end)
        });
        let peaks = Vec::from_iter(peaks.filter(|peak| !peak.is_empty()));
        if peaks.is_empty() { vec![self.measurement.clone()] } else { peaks }
    }

    /// Lists the faults of `kind`.
    pub fn list_faults(&self, kind: FaultKind) -> impl Iterator<Item = &ScheduledFault> + Clone {
        self.faults.iter().filter(move |fault| fault.kind == kind)
    }

    /// Returns whether a burst is in progress at `time`.
    pub fn is_in_burst(&self, time: Micros) -> bool {
        self.bursts.iter().any(|burst| burst.interval.contains(&time))
    }
}

impl ScheduledBurst {
    /// Returns the factor on the scope's rate at `time`.
    pub fn get_multiplier(&self, time: Micros) -> f64 {
        if !self.interval.contains(&time) {
            return 1.0;
        }
        let progress = ((time - self.interval.start + 1) as f64 / self.ramp.max(1) as f64).min(1.0);
        1.0 + (self.rate_multiplier - 1.0) * progress
    }
}

impl ScheduledFault {
    /// Returns the traffic of an `overload` of `target`.
    fn build_burst(&self, target: &Target) -> ScheduledBurst {
        let scope = match target {
            Target::All => BurstScope::All,
            _ => BurstScope::Organization(self.organizations[0]),
        };
        let (interval, rate_multiplier) = (self.interval.clone(), self.count as f64);
        ScheduledBurst { scope, interval, ramp: 0, rate_multiplier }
    }

    /// Returns whether the fault impairs its organizations' nodes or links, or overloads them.
    pub fn is_outage(&self) -> bool {
        use FaultKind::*;
        self.kind.is_leader_fault()
            || matches!(
                self.kind,
                Overload
                    | OrganizationRestart
                    | StationMajorityLoss
                    | PowerLoss
                    | NodeLoss
                    | SlowDisk
                    | SlowReceiver
                    | Partition
                    | OneWayPartition
            )
    }
}

struct Resolver<'a> {
    workload: &'a Workload,
    topology: &'a Topology,
    start: Micros,
    rng: SeededRng,
}

impl Resolver<'_> {
    fn resolve_burst(&mut self, burst: &Burst) -> ScheduledBurst {
        let scope = match &burst.target {
            Target::All => BurstScope::All,
            Target::Class(name) => BurstScope::Class(self.find_class(name).unwrap_or_default()),
            target => BurstScope::Organization(self.order_organizations(target)[0]),
        };
        let (start, ramp) = (
            self.start + seconds_to_micros(burst.at_seconds),
            seconds_to_micros(burst.ramp_seconds),
        );
        let interval = start..start + ramp + seconds_to_micros(burst.duration_seconds);
        ScheduledBurst { scope, interval, ramp, rate_multiplier: burst.rate_multiplier }
    }

    fn resolve_fault(&mut self, fault: &Fault) -> ScheduledFault {
        use FaultKind::*;
        let (count, replica_count) =
            (fault.count.max(1), self.workload.common.topology.nodes_per_organization);
        let mut organizations = self.order_organizations(&fault.target);
        let realm = self.select_realm(&fault.target, organizations[0]);
        match (fault.kind, &fault.target) {
            (NewSigners, Target::Class(_) | Target::All | Target::Random)
            | (MassKeyRotation, Target::Class(_)) => {
                organizations = self.topology.realms[realm].list_organizations().collect();
            }
            (Partition | SlowReceiver | NodeLoss, _) => organizations.truncate(count),
            (_, Target::All) | (MassKeyRotation, Target::Random) => {}
            (PowerLoss | SlowDisk, _) => organizations.truncate(count.div_ceil(replica_count)),
            (OrganizationRestart | OneWayPartition, Target::Random) => {
                organizations.truncate(count)
            }
            (kind, Target::Random) if kind.is_leader_fault() => organizations.truncate(count),
            _ => organizations.truncate(1),
        }
        let count_nodes = |index: usize| match (fault.kind, &fault.target) {
            (kind, _) if kind.is_leader_fault() => 1,
            (ReplaySourceCrash | NodeLoss, _) => 1,
            (StationMajorityLoss, _) | (PowerLoss | SlowDisk, Target::All) => {
                count.min(replica_count)
            }
            (PowerLoss | SlowDisk, _) => (count - index * replica_count).min(replica_count),
            _ => replica_count,
        };
        let start = self.start + seconds_to_micros(fault.at_seconds);
        let (duration, lost_nodes) = match fault.kind {
            NodeLoss => {
                (0, organizations.iter().map(|index| (*index, index % replica_count)).collect())
            }
            _ => (seconds_to_micros(fault.duration_seconds), Vec::new()),
        };
        ScheduledFault {
            kind: fault.kind,
            interval: start..start + duration,
            lost_nodes,
            count,
            event_count: fault.event_count,
            node_counts: (0..organizations.len()).map(count_nodes).collect(),
            organizations,
            realm,
            joining_organizations: 0..0,
        }
    }

    /// Lists the organizations that `target` can select, in the order in which it selects them.
    fn order_organizations(&mut self, target: &Target) -> Vec<usize> {
        let mut organizations: Vec<usize> = (0..self.topology.organizations.len()).collect();
        match target {
            Target::All => {}
            Target::OrganizationRank(rank) => organizations.rotate_left(rank - 1),
            Target::Random => {
                organizations.shuffle(&mut self.rng);
                let protected = self.list_class_stations(LARGEST_CLASS);
                if organizations.iter().any(|organization| !protected.contains(organization)) {
                    organizations.retain(|organization| !protected.contains(organization));
                }
            }
            Target::Class(name) => {
                let stations = self.list_class_stations(name);
                let find_position = |organization: &usize| {
                    stations.iter().position(|station| station == organization)
                };
                organizations.sort_by_cached_key(|organization| {
                    find_position(organization).unwrap_or(usize::MAX)
                });
            }
        }
        organizations
    }

    fn select_realm(&self, target: &Target, organization: usize) -> usize {
        let realms = &self.topology.realms;
        let candidates = match target {
            Target::Class(name) => self.get_class_range(name),
            _ => 0..realms.len(),
        };
        let by_organization = matches!(target, Target::Random | Target::OrganizationRank(_));
        let rank_realm = |index: &usize| {
            let realm = &realms[*index];
            let relation =
                (realm.station == organization, realm.find_participant(organization).is_some());
            (by_organization.then_some(relation), realm.participants.len(), realm.count_members())
        };
        candidates.max_by_key(rank_realm).unwrap_or_default()
    }

    /// Lists the stations of the class `name`, starting with that of its largest realm.
    fn list_class_stations(&self, name: &str) -> Vec<usize> {
        let mut realms: Vec<_> = self.topology.realms[self.get_class_range(name)].iter().collect();
        realms.sort_by_cached_key(|realm| (realm.participants.len(), realm.count_members()));
        realms.iter().rev().map(|realm| realm.station).collect()
    }

    fn get_class_range(&self, name: &str) -> Range<usize> {
        self.find_class(name).map_or(0..0, |class| self.topology.class_ranges[class].clone())
    }

    fn find_class(&self, name: &str) -> Option<usize> {
        self.workload.scale.realm_classes.iter().position(|class| class.name == name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::{Model, create_test_model};

    impl Schedule {
        fn is_excluded(&self, organization: usize, start: Micros, end: Micros) -> bool {
            self.find_exclusion(organization, start, end).is_some()
        }
    }

    fn create_model_with_fault(kind: FaultKind, target: Target, count: usize) -> Model {
        let fault =
            Fault { at_seconds: 1.0, duration_seconds: 2.0, kind, target, count, event_count: 0 };
        create_test_model(|workload| workload.scale.faults = vec![fault])
    }

    #[test]
    fn leader_crash_excludes_only_its_organization_until_the_failover_limit() {
        let schedule =
            create_model_with_fault(FaultKind::LeaderCrash, Target::OrganizationRank(2), 1)
                .schedule;
        assert!(schedule.is_excluded(1, 3_950_000, 4_050_000));
        assert!(schedule.is_excluded(1, 5_999_999, 6_100_000));
        assert!(!schedule.is_excluded(1, 6_000_000, 6_100_000));
        assert!(!schedule.is_excluded(1, 3_800_000, 3_900_000));
        assert!(!schedule.is_excluded(0, 4_500_000, 4_600_000));
    }

    #[test]
    fn impaired_leader_is_excluded_for_five_seconds_even_if_its_fault_is_shorter() {
        use FaultKind::*;
        for kind in [LeaderUplinkLoss, SlowLeaderCpu, SlowLeaderDisk, SlowLeaderLinks] {
            let schedule = create_model_with_fault(kind, Target::OrganizationRank(2), 1).schedule;
            assert_eq!(schedule.faults[0].node_counts, [1]);
            assert!(schedule.is_excluded(1, 8_999_999, 9_100_000));
            assert!(!schedule.is_excluded(1, 9_000_000, 9_100_000));
            assert!(!schedule.is_excluded(0, 0, Micros::MAX));
        }
    }

    #[test]
    fn overload_multiplies_the_rate_of_its_target_and_excludes_until_the_catch_up_limit() {
        let schedule =
            create_model_with_fault(FaultKind::Overload, Target::OrganizationRank(2), 5).schedule;
        let burst = schedule.bursts.last().unwrap();
        assert_eq!(burst.scope, BurstScope::Organization(1));
        let multipliers = [3_999_999, 4_000_000, 6_000_000].map(|time| burst.get_multiplier(time));
        assert_eq!(multipliers, [1.0, 5.0, 1.0]);
        assert!(schedule.is_excluded(1, 12_999_999, 13_100_000));
        assert!(!schedule.is_excluded(0, 0, Micros::MAX));
    }

    #[test]
    fn partition_excludes_until_the_catch_up_limit_and_added_work_excludes_nothing() {
        let schedule =
            create_model_with_fault(FaultKind::Partition, Target::OrganizationRank(1), 2).schedule;
        assert!(
            schedule.is_excluded(1, 12_999_999, 13_100_000)
                && !schedule.is_excluded(1, 13_000_000, 13_100_000)
        );
        let schedule =
            create_model_with_fault(FaultKind::MassKeyRotation, Target::All, 100).schedule;
        assert!(!schedule.is_excluded(0, 0, Micros::MAX));
    }

    #[test]
    fn observed_faults_replace_the_scheduled_ones() {
        let Model { mut schedule, workload, .. } =
            create_model_with_fault(FaultKind::Partition, Target::OrganizationRank(1), 1);
        let create_fault = |kind, interval, nodes: &[_]| ExternalFault {
            kind,
            interval,
            host_indexes: Vec::new(),
            nodes: nodes.to_vec(),
        };
        let faults = [
            create_fault(FaultKind::NodeLoss, 5_000_000..5_000_000, &[(1, 2)]),
            create_fault(FaultKind::Partition, 8_000_000..9_000_000, &[(2, 0), (2, 1)]),
        ];
        schedule.set_external_faults(&faults, &workload.scale.limits);
        let list_excluded =
            |time| Vec::from_iter((0..3).filter(|index| schedule.is_excluded(*index, time, time)));
        assert_eq!(
            [6_999_999, 15_999_999, 16_000_000].map(list_excluded),
            [vec![1], vec![2], vec![]]
        );
        assert_eq!(schedule.list_lost_nodes(), [(1, 2)]);
    }

    #[test]
    fn random_target_never_selects_the_station_of_the_largest_realm() {
        let model = create_model_with_fault(FaultKind::SlowReceiver, Target::Random, 20);
        let organizations = &model.schedule.faults[0].organizations;
        assert_eq!(organizations.len(), 19);
        assert!(!organizations.contains(&model.topology.realms[1999].station));
    }

    #[test]
    fn node_count_extends_to_further_organizations() {
        let model =
            create_model_with_fault(FaultKind::PowerLoss, Target::Class("largest".into()), 4);
        let fault = &model.schedule.faults[0];
        assert_eq!(
            (fault.realm, fault.organizations[0]),
            (1999, model.topology.realms[1999].station)
        );
        assert_eq!(fault.node_counts, [3, 1]);
    }
}
