//! Benchmarks that drive real node processes through the public API and check every answer.

pub mod model;
pub mod workload;
