//! Benchmarks of what fails only at scale: long histories, and realms of many organizations.

mod checks;
mod deliveries;
mod disk;
mod evidence;
mod history_cache;
mod idle;
mod large_realm;
mod lying_source;
mod queue;
mod replay;
mod restart;
mod setup;
mod traffic;
mod transactions;
mod wide;

use std::fmt;

use anyhow::Result;
use serde::Serialize;

use crate::commands::print_report;
use crate::observer::Violations;

/// A benchmark at scale.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Have many servers fetch the same missing evidence at once
    Evidence(evidence::Arguments),
    /// Deliver one busy realm to many organizations while its relays fail
    Wide(wide::Arguments),
    /// Measure a node with many peers and realms and no traffic
    Idle(idle::Arguments),
    /// Have new servers join a realm with a long history while it takes live events
    Replay(replay::Arguments),
    /// Kill and restart nodes that hold a realm with a long history and many other realms
    Restart(restart::Arguments),
    /// Run the main job on nodes that write ten times their disk budget, with an archive
    Disk(disk::Arguments),
    /// Move money between accounts in transactions, and compare their event rate with single writes
    Transactions(transactions::Arguments),
    /// Have workers of three organizations claim and complete the tasks of one queue
    Queue(queue::Arguments),
}

/// Runs `command` and prints its report. Fails if any answer was wrong.
pub async fn run_command(command: Command, json: bool) -> Result<()> {
    match command {
        Command::Evidence(arguments) => print_figures(evidence::run(arguments).await?, json),
        Command::Wide(arguments) => print_figures(wide::run(arguments).await?, json),
        Command::Idle(arguments) => print_figures(idle::run(arguments).await?, json),
        Command::Replay(arguments) => print_figures(replay::run(arguments).await?, json),
        Command::Transactions(arguments) => {
            print_figures(transactions::run(arguments).await?, json)
        }
        Command::Queue(arguments) => print_figures(queue::run(arguments).await?, json),
        Command::Disk(arguments) => print_figures(disk::run(arguments).await?, json),
        Command::Restart(arguments) => print_figures(restart::run(arguments).await?, json),
    }
}

#[derive(Serialize)]
struct Report<F> {
    violation_count: u64,
    #[serde(flatten)]
    figures: F,
    violations: Violations,
}

fn print_figures((figures, violations): (impl Serialize, Violations), json: bool) -> Result<()> {
    let violation_count = violations.count_all();
    print_report(&Report { violation_count, figures, violations }, violation_count, json)
}

impl<F: Serialize> fmt::Display for Report<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figures = serde_json::to_value(&self.figures).map_err(|_| fmt::Error)?;
        for (name, value) in figures.as_object().into_iter().flatten() {
            match value.as_f64().filter(|_| value.is_f64()) {
                Some(number) => writeln!(formatter, "{name:36}{number:.3}")?,
                None => writeln!(formatter, "{name:36}{value}")?,
            }
        }
        write!(formatter, "{:36}{}", "violation_count", self.violation_count)?;
        self.violations.examples.iter().try_for_each(|example| write!(formatter, "\n  {example}"))
    }
}
