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

use crate::workload::Workload;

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
}

#[cfg(test)]
pub(crate) fn create_test_model(change: impl FnOnce(&mut Workload)) -> Model {
    let mut workload =
        Workload::parse(crate::workload::tests::CONSORTIUM, crate::workload::Size::Small).unwrap();
    change(&mut workload);
    workload.validate().unwrap();
    Model::new(workload)
}
