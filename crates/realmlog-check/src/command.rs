//! The fault check's subcommands of `realmlog check`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::json;

use crate::checker::{Report, check_history};
use crate::deployment::{
    HostArguments, RunSize, StorageSettings, list_files, start_local_federation,
};
use crate::faults::ScheduleArguments;
use crate::history::{Record, load_history, save_history};
use crate::run::{LoadArguments, record_history};
use crate::simulation::{SimulationSummary, SizeArguments};

const HISTORY_FILE_NAME: &str = "history.jsonl";

#[derive(Args)]
pub struct RunArguments {
    #[command(flatten)]
    load: LoadArguments,
    #[command(flatten)]
    schedule: ScheduleArguments,
    /// Keep history.jsonl and the nodes' logs and data in this empty directory
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// Give each node this disk budget and each station an archive, and check that no node exceeds it
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(16..=1 << 20))]
    disk_budget: Option<u64>,
    /// Make the nodes log at the debug level
    #[arg(long)]
    debug_log: bool,
}

impl RunArguments {
    /// Returns the history, and the directory of the nodes' files.
    async fn record_history(&self, size: RunSize) -> Result<(Vec<Record>, PathBuf)> {
        let Self { load, schedule, output_directory, disk_budget, debug_log } = self;
        output_directory.as_deref().map(create_empty_directory).transpose()?;
        let settings = StorageSettings::new(load.seed, disk_budget.map(|size_mib| size_mib << 20));
        let federation = start_local_federation(
            load.seed,
            size,
            &settings,
            *debug_log,
            output_directory.clone(),
        )
        .await?;
        let records = record_history(&federation, &settings, size, load, Some(schedule)).await?;
        Ok((records, federation.directory().to_owned()))
    }
}

#[derive(Serialize)]
struct Output<'a> {
    #[serde(flatten)]
    simulation: Option<SimulationSummary>,
    #[serde(flatten)]
    report: &'a Report,
}

#[derive(Subcommand)]
pub enum Command {
    /// Check the promises on a temporary federation, under load and a seeded fault schedule
    Faults(RunArguments),
    /// Run that check in one process with virtual time and more organizations. A seed has one trace
    #[command(mut_arg("duration", |argument| argument.default_value("10")))]
    Simulate {
        #[command(flatten)]
        run: RunArguments,
        #[command(flatten)]
        size: SizeArguments,
    },
    /// Check a saved history again
    History {
        file: PathBuf,
        /// Also check catch-up after these times, in milliseconds since the Unix epoch
        #[arg(long, value_delimiter = ',', value_name = "TIME")]
        healed_at: Vec<u64>,
    },
    /// On separate machines, step 1: write one node's files and print its directory
    Provision {
        #[command(flatten)]
        hosts: HostArguments,
        /// This node's index in --hosts
        #[arg(long)]
        node_index: usize,
        #[arg(long, value_name = "DIRECTORY")]
        output_directory: PathBuf,
    },
    /// On separate machines, step 2: run and check the clients while you apply faults
    Clients {
        #[command(flatten)]
        hosts: HostArguments,
        #[command(flatten)]
        load: LoadArguments,
        /// Keep history.jsonl in this empty directory
        #[arg(long, value_name = "DIRECTORY")]
        output_directory: Option<PathBuf>,
    },
}

impl Command {
    /// Returns the seed of a command that must run in a simulation.
    pub fn find_simulation_seed(&self) -> Option<u64> {
        match self {
            Self::Simulate { run, .. } => Some(run.load.seed),
            _ => None,
        }
    }
}

/// Prints the command's report, and fails if it has a violation.
pub async fn run_command(command: Command, json: bool) -> Result<()> {
    let mut simulation = None;
    let (records, output_directory) = match command {
        Command::Faults(run) => {
            run.schedule.refuse_simulated_kinds()?;
            (run.record_history(RunSize::REAL_PROCESSES).await?.0, run.output_directory)
        }
        Command::Simulate { run, size } => {
            ensure!(realmlog_simulator::is_active(), "no simulation is active");
            let size = size.choose_run_size(run.load.seed);
            let (records, directory) = run.record_history(size).await?;
            simulation = Some(SimulationSummary::collect(size, &records, &directory)?);
            (records, run.output_directory)
        }
        Command::Clients { hosts, load, output_directory } => {
            output_directory.as_deref().map(create_empty_directory).transpose()?;
            (
                record_history(
                    &hosts.provision_federation(None)?,
                    &StorageSettings::SEPARATE_HOSTS,
                    RunSize::REAL_PROCESSES,
                    &load,
                    None,
                )
                .await?,
                output_directory,
            )
        }
        Command::History { file, healed_at } => {
            (add_heals(load_history(&file)?, &healed_at)?, None)
        }
        Command::Provision { hosts, node_index, output_directory } => {
            create_empty_directory(&output_directory)?;
            let federation = hosts.provision_federation(Some((node_index, output_directory)))?;
            let directory = federation.list_local_nodes()[0].directory().display().to_string();
            println!(
                "{}",
                if json { json!({ "directory": directory }).to_string() } else { directory }
            );
            return Ok(());
        }
    };
    if let Some(directory) = output_directory {
        save_history(&directory.join(HISTORY_FILE_NAME), &records)?;
    }
    let report = check_history(&records)?;
    let output = Output { simulation, report: &report };
    println!("{}", if json { serde_json::to_string(&output)? } else { format_output(&output) });
    ensure!(report.violation_count == 0, "the history has {} violations", report.violation_count);
    Ok(())
}

fn create_empty_directory(path: &Path) -> Result<()> {
    ensure!(list_files(path).is_empty(), "--output-directory {} is not empty", path.display());
    std::fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

fn add_heals(mut records: Vec<Record>, heal_times_ms: &[u64]) -> Result<Vec<Record>> {
    if let Some(&Record::Start { unix_time_ms, .. }) = records.first() {
        for healed_at in heal_times_ms {
            let offset_ms = healed_at.checked_sub(unix_time_ms).with_context(|| {
                format!(
                    "--healed-at {healed_at} is before the start of the history, {unix_time_ms}"
                )
            })?;
            records.push(Record::Healed { time: offset_ms.saturating_mul(1_000) });
        }
    }
    Ok(records)
}

fn format_output(Output { simulation, report }: &Output) -> String {
    let faults: Vec<_> =
        report.faults.iter().map(|(kind, count)| format!("{kind} {count}")).collect();
    let mut lines = vec![
        format!("committed events  {}", report.committed_event_count),
        format!("faults            {}", faults.join(", ")),
        format!("longest catch-up  {} s", report.max_catch_up_seconds),
        format!("violations        {}", report.violation_count),
    ];
    if let Some(simulation) = simulation {
        lines.push(format!("organizations     {}", simulation.organization_count));
        lines.push(format!("simulated time    {} s", simulation.simulated_seconds));
        lines.push(format!("trace hash        {}", simulation.trace_hash));
    }
    for (rule, violations) in &report.violations {
        lines.push(format!("{rule}: {}", violations.count));
        lines.extend(
            violations.examples.iter().map(|example| format!("  {}", example.escape_debug())),
        );
    }
    lines.join("\n")
}
