//! `bench load`: a small fixed load whose figures are comparable between commits.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use serde::Serialize;

use crate::deployment::DeploymentOptions;
use crate::driver::{Pacing, TrafficOptions};
use crate::model::Model;
use crate::part::run_part;
use crate::report::{CostFigures, Report};
use crate::workload::{Size, Workload};

/// Requests in flight during the saturation run.
const SATURATION_REQUEST_COUNT: usize = 8192;

/// The arguments of `bench load`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Events per second of the fixed-rate run, which gives the latencies
    #[arg(long, default_value_t = 10_000.0)]
    rate: f64,
    /// Seconds that each of the two runs measures
    #[arg(long, default_value_t = 5.0)]
    duration: f64,
    /// Run the nodes from this executable, to compare two builds under one generator
    #[arg(long, value_name = "PATH")]
    server_binary: Option<PathBuf>,
}

/// Throughput and CPU time at saturation, and latency at a fixed rate.
#[derive(Serialize)]
pub struct LoadReport {
    /// Whether both runs committed every event without a violation.
    passed: bool,
    pub violation_count: u64,
    #[serde(flatten)]
    saturation_cost: CostFigures,
    commit_p99_ms: f64,
    delivery_p99_ms: f64,
    fixed_rate_cost: CostFigures,
    #[serde(skip)]
    reports: [Report; 2],
}

/// Returns the workload of `bench load`: 4 organizations, no link delay, 256-byte bodies, no churn and no limits.
pub fn create_base_workload() -> Workload {
    Workload::parse(include_str!("load.toml"), Size::Small).expect("the built-in workload is valid")
}

/// Runs `workload` once on this machine.
pub async fn run_workload(
    workload: Workload,
    options: DeploymentOptions,
    traffic: TrafficOptions,
) -> Result<Report> {
    workload.validate()?;
    let model = Arc::new(Model::new(workload));
    Report::build(&model, &[run_part(model.clone(), options, traffic).await?], &[])
}

/// Runs the load at the fixed rate, and then at saturation on new nodes.
pub async fn run(arguments: Arguments) -> Result<LoadReport> {
    let mut workload = create_base_workload();
    workload.scale.events_per_second = arguments.rate;
    workload.scale.measurement_seconds = arguments.duration;
    let options =
        DeploymentOptions { binary: arguments.server_binary, ..DeploymentOptions::default() };
    let fixed_rate =
        run_workload(workload.clone(), options.clone(), TrafficOptions::default()).await?;
    let pacing = Pacing::ClosedLoop { request_count: SATURATION_REQUEST_COUNT };
    let saturation =
        run_workload(workload, options, TrafficOptions { pacing, ..TrafficOptions::default() })
            .await?;
    Ok(LoadReport {
        passed: fixed_rate.passed && saturation.passed,
        violation_count: fixed_rate.violation_count + saturation.violation_count,
        saturation_cost: saturation.cost.clone(),
        commit_p99_ms: fixed_rate.latency.commit_p99_ms,
        delivery_p99_ms: fixed_rate.latency.delivery_p99_ms,
        fixed_rate_cost: fixed_rate.cost.clone(),
        reports: [fixed_rate, saturation],
    })
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "At a fixed rate: {}\n\nAt saturation: {}",
            self.reports[0], self.reports[1]
        )
    }
}
