//! `bench disk`: the main job on nodes whose disk budget is a tenth of what they write.

mod join;
mod usage;

use std::sync::Arc;

use anyhow::{Context, Result};
use realmlog_testkit::create_temporary_directory;
use serde::Serialize;

use self::usage::{NodeHistory, watch_nodes};
use super::setup::BYTES_PER_MIB;
use crate::deployment::{Deployment, DeploymentOptions};
use crate::driver::TrafficOptions;
use crate::hosts::Exchange;
use crate::model::Model;
use crate::observer::Violations;
use crate::part::run_deployment;
use crate::report::Report;
use crate::session::report_progress;
use crate::workload::{RealmClass, Size, Workload};

const ORGANIZATION_COUNT: usize = 4;
/// The benchmark scales time down with the budget: this stands for the default of 15 minutes.
const MIN_LOCAL_HISTORY_SECONDS: u64 = 4;
/// And this for the basis window of 10 minutes.
const MAX_BASIS_AGE_MS: f64 = 2000.0;

/// The arguments of `bench disk`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The disk budget of each node, in MiB
    #[arg(long, default_value_t = 160, value_parser = clap::value_parser!(u64).range(16..=1 << 20))]
    budget: u64,
    /// Run until every node has written this many times its budget
    #[arg(long, default_value_t = 10.0)]
    ratio: f64,
    /// Events per second
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(100..))]
    rate: u32,
    /// Seconds of the control run, which has neither a budget nor an archive
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    control_seconds: u32,
    /// Events in the history that a server joins, once from local files and once from the archive
    #[arg(long, default_value_t = 500_000)]
    join_events: u64,
    /// The lines of the nodes' [archive] table that name the store [default: a temporary directory]
    #[arg(long, value_name = "TOML")]
    archive: Option<String>,
}

/// `docs/benchmarks.md` defines the fields.
#[derive(Serialize)]
pub struct Figures {
    written_to_budget_ratio: f64,
    peak_to_budget_ratio: f64,
    live_p99_ratio: f64,
    live_p99_ms: f64,
    control_p99_ms: f64,
    cpu_ratio: f64,
    valid_commit_fraction: f64,
    sampled_event_count: u64,
    memory_growth_ratio: f64,
    descriptor_growth_ratio: f64,
    max_node_memory_mib: f64,
    max_node_descriptors: u64,
    join_rate_ratio: f64,
    local_join_events_per_second: f64,
    archived_join_events_per_second: f64,
    written_bytes_per_delivery: f64,
    retained_bytes_per_delivery: f64,
    archived_bytes_per_event: f64,
    seconds: f64,
    steal_cores: f64,
}

pub async fn run(arguments: Arguments) -> Result<(Figures, Violations)> {
    let directory = create_temporary_directory()?;
    let store = arguments.archive.clone().unwrap_or(format!("directory = {:?}", directory.path()));
    let archive_table = format!("[archive]\n{store}\n");
    let (budget_bytes, rate) = (arguments.budget as f64 * BYTES_PER_MIB, f64::from(arguments.rate));

    report_progress("starting the control run, without a budget");
    let control_seconds = f64::from(arguments.control_seconds);
    let (control, nodes) = run_job(create_workload(rate, control_seconds)?, String::new()).await?;
    let lowest_rate = nodes.iter().map(NodeHistory::compute_write_rate).fold(f64::MAX, f64::min);
    let seconds = (arguments.ratio * budget_bytes / lowest_rate).ceil();

    report_progress(format!("starting a run of {seconds} s with a budget and an archive"));
    let config = format!(
        "[storage]\ndisk_budget = \"{} MiB\"\nmin_local_history = \"{MIN_LOCAL_HISTORY_SECONDS}s\"\n{archive_table}",
        arguments.budget
    );
    let (report, nodes) = run_job(create_workload(rate, seconds)?, config).await?;
    let mut violations = report.violations.clone();
    violations.merge(&control.violations);
    let join_rates =
        join::measure_joins(arguments.join_events, &archive_table, &mut violations).await?;

    let list = |read: fn(&NodeHistory) -> f64| nodes.iter().map(read);
    let find_max = |read| list(read).fold(0.0, f64::max);
    let stored_event_count: f64 = list(|node| node.stored_event_count as f64).sum();
    let figures = Figures {
        written_to_budget_ratio: list(NodeHistory::get_written_bytes).fold(f64::MAX, f64::min)
            / budget_bytes,
        peak_to_budget_ratio: find_max(|node| node.peak_disk_bytes as f64) / budget_bytes,
        live_p99_ratio: report.latency.commit_p99_ms / control.latency.commit_p99_ms,
        live_p99_ms: report.latency.commit_p99_ms,
        control_p99_ms: control.latency.commit_p99_ms,
        cpu_ratio: control.cost.deliveries_per_cpu_second / report.cost.deliveries_per_cpu_second,
        valid_commit_fraction: report.recovery.valid_commit_fraction,
        sampled_event_count: *report
            .operation_counts
            .get("read_by_member")
            .context("no event was read back")?,
        memory_growth_ratio: find_max(|node| node.compute_growth(|sample| sample.memory_bytes)),
        descriptor_growth_ratio: find_max(|node| {
            node.compute_growth(|sample| sample.descriptor_count)
        }),
        max_node_memory_mib: report.cost.max_node_memory_mib,
        max_node_descriptors: nodes
            .iter()
            .map(NodeHistory::get_peak_descriptor_count)
            .max()
            .unwrap_or(0),
        join_rate_ratio: join_rates[1] / join_rates[0],
        local_join_events_per_second: join_rates[0],
        archived_join_events_per_second: join_rates[1],
        written_bytes_per_delivery: list(NodeHistory::get_written_bytes).sum::<f64>()
            / stored_event_count,
        retained_bytes_per_delivery: list(|node| node.pack_bytes as f64).sum::<f64>()
            / stored_event_count,
        archived_bytes_per_event: list(|node| node.archive_bytes as f64).sum::<f64>()
            / list(|node| node.governed_event_count as f64).sum::<f64>(),
        seconds,
        steal_cores: report.cost.steal_cores,
    };
    Ok((figures, violations))
}

/// The main job's traffic, bodies, churn and invalid events, on a few organizations of equal size.
fn create_workload(rate: f64, seconds: f64) -> Result<Workload> {
    let text = include_str!("../../../../../workloads/consortium.toml");
    let mut workload = Workload::parse(text, Size::Small)?;
    let (common, scale) = (&mut workload.common, &mut workload.scale);
    common.topology.organization_size_zipf_exponent = 0.0;
    common.traffic.organization_zipf_exponent = 0.0;
    common.network.remote_organization_fraction = 0.0;
    // A state is not history: it must fit the budget, so it shrinks with it.
    common.traffic.state_key_count = 10;
    for age in common.basis.person_age_ms.iter_mut().chain(&mut common.basis.agent_age_ms) {
        *age = age.min(MAX_BASIS_AGE_MS);
    }
    let class = RealmClass {
        realm_count: 100,
        traffic_fraction: 1.0,
        organization_range: [2, ORGANIZATION_COUNT],
        member_range: [4, 40],
        history_event_range: [0, 0],
        ..scale.realm_classes[1].clone()
    };
    (scale.organization_count, scale.person_count, scale.agent_count) =
        (ORGANIZATION_COUNT, 200, 600);
    (scale.realm_count, scale.realm_classes) = (class.realm_count, vec![class]);
    (scale.events_per_second, scale.measurement_seconds) = (rate, seconds);
    (scale.bursts, scale.faults, scale.expected) = Default::default();
    scale.largest_node_core_limits.clear();
    scale.subscriptions_per_organization = 0;
    workload.validate()?;
    Ok(workload)
}

async fn run_job(workload: Workload, node_config: String) -> Result<(Report, Vec<NodeHistory>)> {
    let model = Arc::new(Model::new(workload));
    let options = DeploymentOptions { node_config, ..DeploymentOptions::default() };
    let deployment = Deployment::start(model.clone(), options).await?;
    let job = run_deployment(&deployment, Exchange::create_local(), TrafficOptions::default());
    let (part, nodes) = watch_nodes(&deployment.federation.list_local_nodes(), job).await?;
    let report = Report::build(&model, &[part], &[])?;
    anyhow::ensure!(report.node_problems.is_empty(), "{}", report.node_problems.join("\n"));
    Ok((report, nodes))
}
