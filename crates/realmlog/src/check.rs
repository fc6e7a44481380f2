//! `realmlog check`: the checks of the promises in `docs/guarantees.md`.

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    #[command(flatten)]
    Faults(Box<realmlog_check::Command>),
}

pub async fn run(command: Command, json: bool) -> Result<()> {
    match command {
        Command::Faults(command) => realmlog_check::run_command(*command, json).await,
    }
}
