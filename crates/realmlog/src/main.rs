//! The `realmlog` command: parses arguments and dispatches to one module per command.

mod access_server;
mod allocator;
mod archive;
mod argument_secrets;
mod audit;
mod audit_events;
mod audit_head;
mod check;
#[cfg(target_os = "linux")]
mod code_pages;
mod demo;
mod dev;
mod dev_access_server;
mod disk;
mod exit_status;
mod offline_key;
mod output;
mod output_file;
mod runtime;
mod server;
mod setup;
mod standard_output;
mod station;
mod user;

use std::ffi::OsString;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::argument_secrets::ArgumentSecrets;
use crate::runtime::run_until_interrupted;

/// A federated, signed event log for the people and agents of many organizations.
#[derive(Parser)]
#[command(name = "realmlog", version, long_version = format_long_version())]
struct Cli {
    /// Print JSON on standard output; progress goes to standard error
    #[arg(long, global = true)]
    json: bool,

    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    User(Box<user::Command>),
    /// Print the completion script for a shell
    Completions(user::completions::Arguments),
    /// Start, inspect or remove a federation on this machine
    #[command(subcommand)]
    Dev(dev::Command),
    /// Run the main job on a temporary federation of nine processes
    Demo(demo::Arguments),
    /// Measure a temporary federation under load, checking every answer
    #[command(subcommand)]
    Bench(realmlog_bench::Command),
    /// Check the promises on a temporary federation
    #[command(subcommand)]
    Check(check::Command),
    /// Run a node
    Server(server::Arguments),
    /// Serve single sign-on, SCIM, remote MCP and workload identity
    AccessServer(access_server::Arguments),
    /// Create an organization and its first node, offline
    Init(setup::init::Arguments),
    /// Create or join a consortium, and admit organizations to it
    #[command(subcommand)]
    Consortium(setup::consortium::Command),
    /// Add, replace, remove or inspect the nodes of an organization
    #[command(subcommand)]
    Node(setup::node::Command),
    /// Rotate keys, accept a realm, back up, restore or recover a station
    #[command(subcommand)]
    Station(station::Command),
    /// Check a node's keys, disk, station, peers and clocks
    Doctor(setup::doctor::Arguments),
    /// Show a node's disk use by realm
    Disk(disk::Arguments),
    /// Check or take over the station's archive of old history
    #[command(subcommand)]
    Archive(archive::Command),
    /// Export a realm or prove an event, and verify either offline
    #[command(subcommand)]
    Audit(Box<audit::Command>),
}

impl Command {
    fn find_simulation_seed(&self) -> Option<u64> {
        match self {
            Self::Check(check::Command::Faults(command)) => command.find_simulation_seed(),
            _ => None,
        }
    }
}

fn main() -> ExitCode {
    user::completions::answer_shell_request(Cli::command);
    ExitCode::from(run_program(std::env::args_os().collect()))
}

/// Runs a real or a simulated process, and returns its exit status.
fn run_program(arguments: Vec<OsString>) -> u8 {
    let parse_arguments = || {
        let matches = Cli::command().try_get_matches_from(&arguments)?;
        Ok((Cli::from_arg_matches(&matches)?, ArgumentSecrets::from_matches(&matches)))
    };
    let (cli, secrets) = match parse_arguments() {
        Ok(parsed) => parsed,
        Err(error) => {
            let json = arguments.iter().any(|text| text == "--json");
            return exit_status::report_usage_error(&error, json);
        }
    };
    let json = cli.json;
    let result = match cli.command.find_simulation_seed() {
        Some(seed) if !realmlog_simulator::is_active() => {
            realmlog_server::process::raise_open_file_limit();
            // Compiling one changes the hash seeds of its thread. Otherwise the arguments decide
            // whether this process does that or a simulated one.
            argument_secrets::compile_patterns();
            realmlog_simulator::run_simulation(seed, run_program, arguments)
        }
        _ => run_command(cli).map(|()| 0),
    };
    result.unwrap_or_else(|error| exit_status::report_error(&error, &secrets, json))
}

fn format_long_version() -> &'static str {
    let verifier = realmlog_crypto::get_verifier_backend_name();
    format!("{}\nsignature verifier: {verifier}", env!("CARGO_PKG_VERSION")).leak()
}

fn run_command(Cli { json, command }: Cli) -> Result<()> {
    match command {
        Command::User(command) => run_until_interrupted(user::run(*command, json)),
        Command::Completions(arguments) => user::completions::print_script(arguments),
        Command::Dev(command) => run_until_interrupted(dev::run(command, json)),
        Command::Bench(command) => runtime::run_on_runtime(
            tokio::runtime::Builder::new_multi_thread()
                .worker_threads(realmlog_bench::OBSERVER_THREADS),
            realmlog_bench::run_command(command, json),
        ),
        // The mocks answer requests on worker threads while the main thread signs histories.
        Command::Check(command @ check::Command::Byzantine(_)) => runtime::run_on_runtime(
            tokio::runtime::Builder::new_multi_thread().worker_threads(4),
            check::run(command, json),
        ),
        Command::Check(command) => run_until_interrupted(check::run(command, json)),
        Command::Demo(arguments) => run_until_interrupted(demo::run(arguments, json)),
        Command::Server(arguments) => server::run(arguments),
        Command::AccessServer(arguments) => access_server::run(arguments, json),
        Command::Init(arguments) => setup::init::run(arguments, json),
        Command::Consortium(command) => {
            run_until_interrupted(setup::consortium::run(command, json))
        }
        Command::Node(command) => run_until_interrupted(setup::node::run(command, json)),
        Command::Station(command) => run_until_interrupted(station::run(command, json)),
        Command::Archive(command) => run_until_interrupted(archive::run(command, json)),
        Command::Disk(arguments) => run_until_interrupted(disk::run(arguments, json)),
        Command::Audit(command) => audit::run(*command, json),
        Command::Doctor(arguments) => run_until_interrupted(setup::doctor::run(arguments, json)),
    }
}
