//! `bench plan`: what a workload file would create, without starting anything.

use std::fmt;

use serde::Serialize;

use crate::model::Model;
use crate::model::expected::TrafficProfile;
use crate::model::topology::RealmPlan;

/// The size and mean traffic of a model.
#[derive(Serialize)]
pub struct PlanSummary {
    skipped_keys: Vec<String>,
    failed_limits: Vec<&'static str>,
    node_count: usize,
    membership_count: usize,
    circle_count: usize,
    history_event_count: usize,
    #[serde(flatten)]
    traffic: TrafficProfile,
}

impl PlanSummary {
    /// Summarizes `model`.
    pub fn compute(model: &Model) -> Self {
        let (workload, traffic) = (&model.workload, TrafficProfile::compute(model));
        let sum_realms =
            |get_count: fn(&RealmPlan) -> usize| model.topology.realms.iter().map(get_count).sum();
        Self {
            skipped_keys: workload.skipped_keys.clone(),
            failed_limits: traffic.list_mismatches(&workload.scale.expected),
            node_count: workload.scale.organization_count
                * workload.common.topology.nodes_per_organization,
            membership_count: sum_realms(RealmPlan::count_members),
            circle_count: sum_realms(|realm| realm.circle_parents.len()),
            history_event_count: sum_realms(|realm| realm.history_event_count),
            traffic,
        }
    }
}

impl fmt::Display for PlanSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(toml::to_string(self).map_err(|_| fmt::Error)?.trim_end())
    }
}
