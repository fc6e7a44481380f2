//! Mean properties of a model's traffic, averaged over rank draws and without bursts or faults.

use serde::{Deserialize, Serialize};

use super::Model;
use super::distribution::Zipf;
use crate::workload::Expected;

/// The relative tolerance of the `expected` table.
const TOLERANCE: f64 = 0.3;

/// The model's values for the keys of the `expected` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct TrafficProfile {
    pub mean_fanout: f64,
    pub deliveries_per_second: f64,
    pub mean_body_bytes: f64,
    pub busiest_organization_event_fraction: f64,
    pub busiest_station_event_fraction: f64,
}

impl TrafficProfile {
    /// Computes the profile of `model`.
    pub fn compute(model: &Model) -> Self {
        let mean_fanout: f64 = list_realm_fractions(model)
            .map(|(realm, fraction)| {
                fraction * (model.topology.realms[realm].participants.len() - 1) as f64
            })
            .sum();
        let kinds = model.workload.common.event_mix.list_fractions();
        let body_bytes = kinds.map(|(kind, fraction)| {
            fraction * model.operations.get_body_sizes(kind).compute_mean()
        });
        let mut station_fractions = vec![0.0; model.topology.organizations.len()];
        for (realm, fraction) in list_realm_fractions(model) {
            station_fractions[model.topology.realms[realm].station] += fraction;
        }
        Self {
            busiest_station_event_fraction: station_fractions.into_iter().fold(0.0, f64::max),
            mean_fanout,
            deliveries_per_second: mean_fanout * model.workload.scale.events_per_second,
            mean_body_bytes: body_bytes.iter().sum(),
            busiest_organization_event_fraction: compute_organization_fractions(model)
                .into_iter()
                .fold(0.0, f64::max),
        }
    }

    /// Lists the keys of `expected` whose value is outside the tolerance.
    pub fn list_mismatches(&self, expected: &Expected) -> Vec<&'static str> {
        let comparisons = [
            ("expected.mean_fanout", expected.mean_fanout, self.mean_fanout),
            (
                "expected.deliveries_per_second",
                expected.deliveries_per_second,
                self.deliveries_per_second,
            ),
            ("expected.mean_body_bytes", expected.mean_body_bytes, self.mean_body_bytes),
            (
                "expected.busiest_organization_event_fraction",
                expected.busiest_organization_event_fraction,
                self.busiest_organization_event_fraction,
            ),
            (
                "expected.busiest_station_event_fraction",
                expected.busiest_station_event_fraction,
                self.busiest_station_event_fraction,
            ),
        ];
        let differs = |expected: Option<f64>, actual: f64| {
            expected.is_some_and(|value| (actual - value).abs() > TOLERANCE * value)
        };
        comparisons
            .into_iter()
            .filter(|(_, expected, actual)| differs(*expected, *actual))
            .map(|(key, ..)| key)
            .collect()
    }
}

/// Returns the fraction of all events that each organization's members sign.
pub fn compute_organization_fractions(model: &Model) -> Vec<f64> {
    let mut fractions = vec![0.0; model.topology.organizations.len()];
    let ranks =
        Zipf::new(model.workload.common.traffic.organization_zipf_exponent, fractions.len());
    for (realm, realm_fraction) in list_realm_fractions(model) {
        let plan = &model.topology.realms[realm];
        for (rank, organization) in plan.list_organizations().enumerate() {
            fractions[organization] +=
                realm_fraction * ranks.get_probability(rank, plan.participants.len());
        }
    }
    fractions
}

/// Estimates the relative CPU time of each organization's nodes, for placing them on hosts.
pub fn estimate_server_loads(model: &Model) -> Vec<f64> {
    // Admitting or ordering an event costs about this many times as much as applying one.
    const SUBMISSION_WEIGHT: f64 = 2.0;
    let mut loads: Vec<f64> = compute_organization_fractions(model)
        .iter()
        .map(|fraction| fraction * SUBMISSION_WEIGHT)
        .collect();
    for (realm, fraction) in list_realm_fractions(model) {
        let plan = &model.topology.realms[realm];
        plan.list_organizations().for_each(|organization| loads[organization] += fraction);
        loads[plan.station] += fraction * SUBMISSION_WEIGHT;
    }
    loads
}

/// Ranks are random, so on average the realms of a class share its traffic equally.
fn list_realm_fractions(model: &Model) -> impl Iterator<Item = (usize, f64)> + '_ {
    let classes = model.workload.scale.realm_classes.iter().zip(&model.topology.class_ranges);
    classes.flat_map(|(class, realms)| {
        realms.clone().map(|realm| (realm, class.traffic_fraction / class.realm_count as f64))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::arrivals::ArrivalProcess;
    use crate::model::create_test_model;

    #[test]
    fn profile_matches_generated_arrivals() {
        let model = std::sync::Arc::new(create_test_model(|workload| {
            workload.common.traffic.rank_shuffle_interval_seconds = 0.02
        }));
        let (mut count, mut deliveries, mut busiest_count) = (0.0, 0.0, 0.0);
        ArrivalProcess::new(model.clone()).advance_to(3_000_000, |arrival| {
            count += 1.0;
            deliveries += (model.topology.realms[arrival.realm].participants.len() - 1) as f64;
            busiest_count += f64::from(arrival.organization == 0);
        });
        let profile = TrafficProfile::compute(&model);
        assert!((deliveries / count / profile.mean_fanout - 1.0).abs() < 0.03);
        assert!(
            (busiest_count / count / profile.busiest_organization_event_fraction - 1.0).abs()
                < 0.05
        );
    }

    #[test]
    fn only_values_outside_the_tolerance_are_mismatches() {
        let profile = TrafficProfile::compute(&create_test_model(|_| ()));
        let expected = Expected {
            mean_fanout: Some(profile.mean_fanout * 1.2),
            mean_body_bytes: Some(profile.mean_body_bytes * 2.0),
            ..Expected::default()
        };
        assert_eq!(profile.list_mismatches(&expected), ["expected.mean_body_bytes"]);
    }
}
