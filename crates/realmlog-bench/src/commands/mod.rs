//! The subcommands of `realmlog bench`.

mod isolation;
pub mod load;
mod plan;
mod reads;
mod run;
mod station;
mod subscriptions;

use std::fmt::Display;
use std::io::Write;

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::report::Report;

/// A benchmark.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run a workload file on a temporary federation on this machine
    Run(run::RunArguments),
    /// Validate a workload file and show what it would create
    Plan(run::WorkloadArguments),
    /// Run one host's part of a workload on several machines
    Part(run::PartArguments),
    /// Combine the result files of `bench part` into a report
    Merge(run::MergeArguments),
    /// Measure a small fixed load whose figures are comparable between versions
    Load(load::Arguments),
    /// Revoke a person with 100 agents while millions of events are backed up
    Revocation(crate::revocation::Arguments),
    #[command(flatten)]
    Scale(crate::scale::Command),
    /// Measure one three-node station by itself
    Station(station::Arguments),
    /// Measure one node that serves many subscriptions
    Subscriptions(subscriptions::Arguments),
    /// Measure the latency of reading a page, a record and an event
    Reads(reads::Arguments),
    /// Measure what heavy operations and stalled clients cost the other clients of a station
    Isolation(isolation::Arguments),
    /// Measure the check of a realm's history on one core
    Verify(crate::verify::Arguments),
}

/// Runs `command` and prints its report. Fails if any answer was wrong, but not for a missed limit.
pub async fn run_command(command: Command, json: bool) -> Result<()> {
    let print_run_report = |report: Report| print_report(&report, report.violation_count, json);
    match command {
        Command::Run(arguments) => print_run_report(run::run_locally(arguments).await?),
        Command::Plan(arguments) => {
            print_report(&plan::PlanSummary::compute(&arguments.create_model()?), 0, json)
        }
        Command::Verify(arguments) => print_report(&crate::verify::run(&arguments)?, 0, json),
        Command::Merge(arguments) => print_run_report(run::merge_results(arguments)?),
        Command::Station(arguments) => print_run_report(station::run(arguments).await?),
        Command::Part(arguments) => {
            let summary = run::run_host_part(arguments).await?;
            print_report(&summary, summary.violation_count, json)
        }
        Command::Subscriptions(arguments) => {
            let report = subscriptions::run(arguments).await?;
            print_report(&report, report.violation_count, json)
        }
        Command::Reads(arguments) => {
            let report = reads::run(arguments).await?;
            print_report(&report, report.violation_count, json)
        }
        Command::Isolation(arguments) => {
            let report = isolation::run(arguments).await?;
            print_report(&report, report.violation_count, json)
        }
        Command::Revocation(arguments) => {
            let report = crate::revocation::run(arguments).await?;
            print_report(&report, report.violation_count, json)
        }
        Command::Scale(command) => crate::scale::run_command(command, json).await,
        Command::Load(arguments) => {
            let report = load::run(arguments).await?;
            print_report(&report, report.violation_count, json)
        }
    }
}

/// Prints `report` on standard output, and then fails unless `violation_count` is 0.
pub fn print_report(
    report: &(impl Serialize + Display),
    violation_count: u64,
    json: bool,
) -> Result<()> {
    let text = if json { serde_json::to_string(report)? } else { report.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    ensure!(violation_count == 0, "violation_count is {violation_count}; expected 0");
    Ok(())
}
