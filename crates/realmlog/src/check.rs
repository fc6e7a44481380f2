//! `realmlog check`: the checks of the promises in `docs/guarantees.md`.

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Send invalid data from mock organizations to real nodes, by every route
    Byzantine(realmlog_byzantine::Arguments),
    #[command(flatten)]
    Faults(Box<realmlog_check::Command>),
}

pub async fn run(command: Command, json: bool) -> Result<()> {
    match command {
        Command::Byzantine(arguments) => realmlog_byzantine::run_command(arguments, json).await,
        Command::Faults(command) => realmlog_check::run_command(*command, json).await,
    }
}
