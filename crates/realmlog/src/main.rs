//! The `realmlog` command: parses arguments and dispatches to one module per command.

mod dev;
mod runtime;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::runtime::run_until_interrupted;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A federated, signed event log for the people and agents of many organizations.
#[derive(Parser)]
#[command(name = "realmlog", version)]
struct Cli {
    /// Print JSON on standard output; progress goes to standard error
    #[arg(long, global = true)]
    json: bool,

    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start, inspect or remove a federation on this machine
    #[command(subcommand)]
    Dev(dev::Command),
}

fn main() -> ExitCode {
    match run_command(Cli::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(Cli { json, command }: Cli) -> Result<()> {
    match command {
        Command::Dev(command) => run_until_interrupted(dev::run(command, json)),
    }
}
