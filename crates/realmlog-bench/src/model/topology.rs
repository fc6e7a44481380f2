//! Organizations, persons, agents, realms and circles, drawn from the workload's seed.

use std::ops::Range;

use rand::RngExt;
use rand::seq::{IndexedRandom, index};

use super::distribution::{SeededRng, Zipf, apportion, create_rng, interpolate_range};
use crate::workload::{RealmClass, StationPlacement, TopologySettings, Workload};

const MIN_CIRCLE_MEMBER_FRACTION: f64 = 0.01;
const MIN_CIRCLE_MEMBER_COUNT: usize = 2;

/// Everything that exists before the run. Organizations are in descending order of size.
#[derive(Debug, PartialEq)]
pub struct Topology {
    pub organizations: Vec<OrganizationPlan>,
    pub realms: Vec<RealmPlan>,
    /// The realm indexes of each realm class, in ascending order of realm size.
    pub class_ranges: Vec<Range<usize>>,
}

/// One organization's population.
#[derive(Debug, PartialEq)]
pub struct OrganizationPlan {
    pub person_count: usize,
    /// The owner of each agent, as a person index.
    pub agent_owners: Vec<usize>,
    /// Whether the organization's links use `remote_round_trip_ms`.
    pub is_remote: bool,
}

/// One realm's members, circles and history.
#[derive(Debug, PartialEq)]
pub struct RealmPlan {
    /// The index of the organization that orders the realm.
    pub station: usize,
    /// The member organizations, in descending order of size.
    pub participants: Vec<ParticipantPlan>,
    /// The parent of each circle, which precedes it. `None` is the realm's root circle.
    pub circle_parents: Vec<Option<u16>>,
    pub history_event_count: usize,
}

/// The members that one organization has in one realm.
#[derive(Debug, PartialEq)]
pub struct ParticipantPlan {
    pub organization: usize,
    pub members: Vec<MemberPlan>,
}

/// One person in one realm.
#[derive(Debug, PartialEq)]
pub struct MemberPlan {
    pub person: usize,
    /// Indexes into `circle_parents`, ascending.
    pub circles: Vec<u16>,
}

impl Topology {
    /// Draws the topology of `workload`.
    pub fn generate(workload: &Workload) -> Self {
        let organizations = generate_organizations(workload);
        let (mut realms, mut class_ranges) = (Vec::new(), Vec::new());
        for class in &workload.scale.realm_classes {
            class_ranges.push(realms.len()..realms.len() + class.realm_count);
            for index in 0..class.realm_count {
                let mut rng = create_rng(workload.common.seed, "realm", realms.len());
                realms.push(generate_realm(
                    &workload.common.topology,
                    &organizations,
                    class,
                    index,
                    &mut rng,
                ));
            }
        }
        Self { organizations, realms, class_ranges }
    }
}

impl RealmPlan {
    /// Returns the member organizations' indexes, ascending.
    pub fn list_organizations(&self) -> impl Iterator<Item = usize> + '_ {
        self.participants.iter().map(|participant| participant.organization)
    }

    /// Returns the index of `organization` in `participants`.
    pub fn find_participant(&self, organization: usize) -> Option<usize> {
        self.participants
            .binary_search_by_key(&organization, |participant| participant.organization)
            .ok()
    }

    /// Counts the members of all organizations.
    pub fn count_members(&self) -> usize {
        self.participants.iter().map(|participant| participant.members.len()).sum()
    }
}

fn generate_organizations(workload: &Workload) -> Vec<OrganizationPlan> {
    let (settings, scale) = (&workload.common.topology, &workload.scale);
    let count = scale.organization_count;
    let sizes = Zipf::new(settings.organization_size_zipf_exponent, count);
    let weights: Vec<f64> = (0..count).map(|index| sizes.get_probability(index, count)).collect();
    let mut person_counts = apportion(scale.person_count, &weights, 1);
    person_counts.sort_unstable_by(|left, right| right.cmp(left));
    let agent_counts = apportion(scale.agent_count, &weights, 0);
    let owners = Zipf::new(settings.agent_owner_zipf_exponent, person_counts[0]);
    let mut rng = create_rng(workload.common.seed, "organizations", 0);
    let remote_count =
        (workload.common.network.remote_organization_fraction * count as f64).round() as usize;
    let remote_indexes = index::sample(&mut rng, count, remote_count).into_vec();
    let generate = |index: usize| OrganizationPlan {
        person_count: person_counts[index],
        agent_owners: (0..agent_counts[index])
            .map(|_| owners.sample(person_counts[index], &mut rng))
            .collect(),
        is_remote: remote_indexes.contains(&index),
    };
    (0..count).map(generate).collect()
}

fn generate_realm(
    settings: &TopologySettings,
    organizations: &[OrganizationPlan],
    class: &RealmClass,
    index_in_class: usize,
    rng: &mut SeededRng,
) -> RealmPlan {
    let interpolate = |range| interpolate_range(range, index_in_class, class.realm_count);
    let get_size = |organization: usize| organizations[organization].person_count as f64;
    let get_weight =
        |organization: usize| get_size(organization).powf(settings.organization_selection_exponent);
    let mut selected = index::sample_weighted(
        rng,
        organizations.len(),
        get_weight,
        interpolate(class.organization_range),
    )
    .expect("every organization has a person, so the weights are positive")
    .into_vec();
    let fixed_station = class.station_organization_rank.map(|rank| rank - 1);
    if let Some(station) = fixed_station.filter(|station| !selected.contains(station)) {
        selected[0] = station;
    }
    selected.sort_unstable();
    let station = match settings.station_placement {
        StationPlacement::Uniform => selected.choose(rng),
        StationPlacement::SizeWeighted => {
            selected.choose_weighted(rng, |organization| get_size(*organization)).ok()
        }
    };
    let sizes: Vec<f64> = selected.iter().copied().map(get_size).collect();
    let member_counts = apportion(interpolate(class.member_range), &sizes, 1);
    let generate_participant = |(&organization, member_count): (&usize, usize)| {
        let person_count = organizations[organization].person_count;
        let persons = index::sample(rng, person_count, member_count.min(person_count));
        let members =
            persons.iter().map(|person| MemberPlan { person, circles: Vec::new() }).collect();
        ParticipantPlan { organization, members }
    };
    let mut realm = RealmPlan {
        station: fixed_station.or(station.copied()).expect("organization_range starts at 1"),
        participants: selected.iter().zip(member_counts).map(generate_participant).collect(),
        circle_parents: Vec::new(),
        history_event_count: interpolate(class.history_event_range),
    };
    add_circles(&mut realm, interpolate(class.circle_range), class.max_circle_depth, settings, rng);
    realm
}

/// A circle that can still have children. Members are (participant index, member index).
struct ParentCircle {
    index: Option<u16>,
    depth: usize,
    members: Vec<(usize, usize)>,
}

fn add_circles(
    realm: &mut RealmPlan,
    count: usize,
    max_depth: usize,
    settings: &TopologySettings,
    rng: &mut SeededRng,
) {
    let participants = realm.participants.iter().enumerate();
    let members = participants
        .flat_map(|(index, plan)| (0..plan.members.len()).map(move |member| (index, member)));
    let mut parents = vec![ParentCircle { index: None, depth: 0, members: members.collect() }];
    let fraction_ratio =
        (settings.max_circle_member_fraction / MIN_CIRCLE_MEMBER_FRACTION).max(1.0);
    for circle in 0..count as u16 {
        let parent = &parents[rng.random_range(0..parents.len())];
        let fraction = MIN_CIRCLE_MEMBER_FRACTION * fraction_ratio.powf(rng.random());
        let member_count = ((parent.members.len() as f64 * fraction).round() as usize)
            .max(MIN_CIRCLE_MEMBER_COUNT);
        let members: Vec<_> = parent.members.sample(rng, member_count).copied().collect();
        for &(participant, member) in &members {
            realm.participants[participant].members[member].circles.push(circle);
        }
        realm.circle_parents.push(parent.index);
        if parent.depth + 1 < max_depth {
            parents.push(ParentCircle { index: Some(circle), depth: parent.depth + 1, members });
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::model::create_test_model;

    #[test]
    fn seed_determines_the_topology() {
        let topology = create_test_model(|_| ()).topology;
        assert!(topology == create_test_model(|_| ()).topology);
        assert!(topology != create_test_model(|workload| workload.common.seed = 2).topology);
    }

    #[test]
    fn counts_match_the_workload() {
        let topology = create_test_model(|_| ()).topology;
        let organizations = &topology.organizations;
        assert_eq!(organizations.iter().map(|plan| plan.person_count).sum::<usize>(), 4000);
        assert_eq!(organizations.iter().map(|plan| plan.agent_owners.len()).sum::<usize>(), 12_000);
        assert_eq!(organizations.iter().filter(|plan| plan.is_remote).count(), 1);
        assert_eq!(topology.realms.len(), 2000);
        let largest = &topology.realms[1999];
        assert_eq!(
            (largest.participants.len(), largest.count_members(), largest.circle_parents.len()),
            (20, 2000, 200)
        );
    }

    #[test]
    fn class_with_a_station_rank_has_that_organization_as_member_and_station() {
        let topology = create_test_model(|workload| {
            workload.scale.realm_classes[1].station_organization_rank = Some(7)
        })
        .topology;
        for realm in &topology.realms[topology.class_ranges[1].clone()] {
            assert_eq!((realm.station, realm.participants.len()), (6, 2));
            assert!(realm.find_participant(6).is_some());
        }
    }

    #[test]
    fn circles_are_subsets_of_their_parents_within_the_depth_limit() {
        for realm in create_test_model(|_| ()).topology.realms {
            assert!(realm.find_participant(realm.station).is_some());
            for member in realm.participants.iter().flat_map(|participant| &participant.members) {
                for &circle in &member.circles {
                    let ancestors = std::iter::successors(Some(circle), |index| {
                        realm.circle_parents[*index as usize]
                    });
                    assert!(ancestors.clone().all(|ancestor| member.circles.contains(&ancestor)));
                    assert!(ancestors.count() <= 5);
                }
            }
        }
    }
}
