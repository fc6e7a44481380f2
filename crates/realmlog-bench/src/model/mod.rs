//! The seeded model of a workload: who exists, when events arrive and what the faults hit.
//!
//! Nothing here performs I/O or reads a clock, so every thread and host that starts from the same
//! workload computes the same model.

pub mod arrivals;
pub mod distribution;
pub mod expected;
pub mod operations;
pub mod schedule;
pub mod topology;

use crate::workload::{FaultKind, Workload};

/// Microseconds since the start of the warmup, or a duration in microseconds.
pub type Micros = u64;

/// Converts a workload's `*_seconds` value.
pub fn seconds_to_micros(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

/// A workload with everything that its seed determines before the run.
pub struct Model {
    pub workload: Workload,
    pub topology: topology::Topology,
    pub schedule: schedule::Schedule,
    pub operations: operations::OperationMix,
}

impl Model {
    /// Draws the topology and the fault targets from the workload's seed.
    pub fn new(workload: Workload) -> Self {
        let topology = topology::Topology::generate(&workload);
        let schedule = schedule::Schedule::new(&workload, &topology);
        let operations = operations::OperationMix::new(&workload);
        Self { workload, topology, schedule, operations }
    }

    /// Returns whether `join_commit_p99_ratio` applies, which compares with a run without joins.
    pub fn needs_control_run(&self) -> bool {
        self.workload.scale.limits.join_commit_p99_ratio > 0.0
            && self.schedule.list_faults(FaultKind::ServerJoin).next().is_some()
    }

    /// Returns the model in which `observed_faults` replace the faults that can be external.
    pub fn with_external_faults(mut self, observed_faults: &[schedule::ExternalFault]) -> Self {
        self.schedule.set_external_faults(observed_faults, &self.workload.scale.limits);
        self
    }

    /// Returns the model of the control run: no organization joins, and no replay source crashes.
    pub fn remove_joins(mut self) -> Self {
        self.schedule.faults.retain(|fault| fault.kind != FaultKind::ReplaySourceCrash);
        self.schedule.faults.iter_mut().for_each(|fault| fault.joining_organizations = 0..0);
        self
    }
}

#[cfg(test)]
pub(crate) fn create_test_model(change: impl FnOnce(&mut Workload)) -> Model {
    let mut workload =
        Workload::parse(crate::workload::tests::CONSORTIUM, crate::workload::Size::Small).unwrap();
    change(&mut workload);
    workload.validate().unwrap();
    Model::new(workload)
}
