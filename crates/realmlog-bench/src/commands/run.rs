//! `bench run`, and its distributed form: `bench part` on each host, then `bench merge`.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::deployment::{DeploymentOptions, HostRole};
use crate::driver::TrafficOptions;
use crate::hosts::HostList;
use crate::model::Model;
use crate::part::run_part;
use crate::report::{PartResult, Report, render_latency_plot};
use crate::session::report_progress;
use crate::workload::{Size, Workload};

/// The arguments that select a workload.
#[derive(Debug, clap::Args)]
pub struct WorkloadArguments {
    /// The workload file
    file: PathBuf,
    /// The table of the workload file to use
    #[arg(long, value_enum, default_value_t = Size::Small)]
    size: Size,
    /// Multiply events_per_second by this factor
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    rate_multiplier: f64,
    /// Replace the workload's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replace subscriptions_per_organization: subscribe at a follower of each organization to its N busiest realms
    #[arg(long, value_name = "N")]
    subscriptions: Option<usize>,
    /// Replace largest_node_core_limits: the cores of each node of the largest organizations, such as 8,4,4
    #[arg(long, value_name = "CORES", value_delimiter = ',')]
    largest_cores: Option<Vec<usize>>,
}

/// The arguments that affect how load is sent.
#[derive(Debug, clap::Args)]
struct GeneratorArguments {
    /// Send the events that are due once per interval; the wait counts as latency
    #[arg(long, default_value_t = 2, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=1000))]
    dispatch_interval_ms: u64,
    /// Run the nodes from this executable, to compare two builds under one generator
    #[arg(long, value_name = "PATH")]
    server_binary: Option<PathBuf>,
}

/// The arguments of `bench run`.
#[derive(Debug, clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    generator: GeneratorArguments,
    /// Write a plot of latency over time to this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

/// The arguments of `bench part`.
#[derive(Debug, clap::Args)]
pub struct PartArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    generator: GeneratorArguments,
    /// The host list: one ADDRESS:FIRST_PORT [servers|generator] per line
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// This host's position in the list, from 0
    #[arg(long, value_name = "N")]
    host_index: usize,
    /// A secret number, equal on all hosts, from which the run's keys and operator tokens derive
    #[arg(long, value_name = "N", env = "REALMLOG_BENCH_KEY_SEED", hide_env_values = true)]
    key_seed: u64,
    /// Leave out the joins: the control run of join_commit_p99_ratio
    #[arg(long)]
    control: bool,
    /// Leave partition and node_loss faults to the operator, and observe when they happen to the real machines
    #[arg(long)]
    external_faults: bool,
    /// The result file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// The arguments of `bench merge`.
#[derive(Debug, clap::Args)]
pub struct MergeArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// The result files of `bench part`
    #[arg(required = true)]
    results: Vec<PathBuf>,
    /// The result files of `bench part --control`
    #[arg(long, num_args = 1.., value_name = "FILE")]
    control: Vec<PathBuf>,
    /// Write a plot of latency over time to this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

/// What `bench part` prints.
#[derive(Serialize)]
pub struct PartSummary {
    output: PathBuf,
    pub violation_count: u64,
    steal_cores: f64,
}

impl fmt::Display for PartSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "wrote {} with {} violations; {:.2} cores of steal time",
            self.output.display(),
            self.violation_count,
            self.steal_cores
        )
    }
}

/// Runs a workload on this machine, after a control run if its limits need one.
pub async fn run_locally(arguments: RunArguments) -> Result<Report> {
    let model = Arc::new(arguments.workload.create_model()?);
    let mut control_parts = Vec::new();
    if model.needs_control_run() {
        report_progress("starting the control run, without joins");
        control_parts.push(
            arguments
                .generator
                .run_part(Arc::new(arguments.workload.create_model()?.remove_joins()), None)
                .await?,
        );
    }
    let part = arguments.generator.run_part(model.clone(), None).await?;
    build_report(&model, &[part], &control_parts, arguments.plot.as_deref())
}

/// Runs one host's part and writes its result file.
pub async fn run_host_part(arguments: PartArguments) -> Result<PartSummary> {
    let PartArguments {
        workload,
        generator,
        hosts,
        host_index,
        key_seed,
        control,
        external_faults,
        output,
    } = arguments;
    let (model, hosts) = (workload.create_model()?, HostList::load(&hosts)?);
    ensure!(
        host_index < hosts.hosts.len(),
        "--host-index is {host_index}, but the list has {} hosts",
        hosts.hosts.len()
    );
    // An unwritable path should fail now, not after the run.
    write_file(&output, b"")?;
    let model = if control { model.remove_joins() } else { model };
    let model = if external_faults { model.with_external_faults(&[]) } else { model };
    let role = HostRole { hosts, host_index, key_seed, has_external_faults: external_faults };
    let result = generator.run_part(Arc::new(model), Some(role)).await?;
    write_file(&output, &serde_json::to_vec(&result)?)?;
    Ok(PartSummary {
        output,
        steal_cores: result.steal_cores,
        violation_count: result.load.map_or(0, |load| load.violations.count_all()),
    })
}

/// Merges the result files of a distributed run.
pub fn merge_results(arguments: MergeArguments) -> Result<Report> {
    let read_result = |path: &PathBuf| -> Result<PartResult> {
        let parse = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        parse().with_context(|| format!("cannot read result file {}", path.display()))
    };
    let read_results =
        |paths: &[PathBuf]| paths.iter().map(read_result).collect::<Result<Vec<_>>>();
    let (parts, control_parts) =
        (read_results(&arguments.results)?, read_results(&arguments.control)?);
    let mut model = arguments.workload.create_model()?;
    if let Some(faults) = parts.iter().find_map(|part| part.load.as_ref()?.external_faults.as_ref())
    {
        model = model.with_external_faults(faults);
    }
    build_report(&model, &parts, &control_parts, arguments.plot.as_deref())
}

fn build_report(
    model: &Model,
    parts: &[PartResult],
    control_parts: &[PartResult],
    plot_path: Option<&Path>,
) -> Result<Report> {
    let report = Report::build(model, parts, control_parts)?;
    if let Some(Err(error)) =
        plot_path.map(|path| write_file(path, render_latency_plot(model, &report).as_bytes()))
    {
        eprintln!("warning: {error:#}");
    }
    Ok(report)
}

fn write_file(path: &Path, content: &[u8]) -> Result<()> {
    std::fs::write(path, content).with_context(|| format!("cannot write {}", path.display()))
}

impl WorkloadArguments {
    /// Reads the workload file and draws its model.
    pub fn create_model(&self) -> Result<Model> {
        let mut workload = Workload::load(&self.file, self.size)?;
        workload.common.seed = self.seed.unwrap_or(workload.common.seed);
        if let Some(count) = self.subscriptions {
            workload.scale.subscriptions_per_organization = count;
        }
        if let Some(limits) = &self.largest_cores {
            workload.scale.largest_node_core_limits.clone_from(limits);
        }
        workload.validate()?;
        workload.scale.events_per_second *= self.rate_multiplier;
        workload
            .scale
            .expected
            .deliveries_per_second
            .iter_mut()
            .for_each(|rate| *rate *= self.rate_multiplier);
        workload
            .validate()
            .with_context(|| format!("--rate-multiplier is {}", self.rate_multiplier))?;
        Ok(Model::new(workload))
    }
}

impl GeneratorArguments {
    async fn run_part(&self, model: Arc<Model>, role: Option<HostRole>) -> Result<PartResult> {
        let options = DeploymentOptions {
            binary: self.server_binary.clone(),
            role,
            ..DeploymentOptions::default()
        };
        run_part(
            model,
            options,
            TrafficOptions {
                dispatch_interval: self.dispatch_interval_ms * 1000,
                ..TrafficOptions::default()
            },
        )
        .await
    }
}
