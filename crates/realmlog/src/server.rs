//! `realmlog server`: prepares the process and runs one node in it.

use std::io::{self, IsTerminal, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::pin::pin;
use std::process::Command;
use std::sync::Once;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use realmlog_client::secrets::redact_secrets;
use realmlog_server::config::{LogConfig, LogFormat, LogLevel, NodeConfig};
use realmlog_server::operator::Faults;
use realmlog_server::{Exit, RunOptions, run_node};
use tokio::runtime::Builder;
use tokio::time::timeout;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::runtime::listen_for_termination;
use crate::setup::ConfigArgument;

const SIGNAL_POLL_DURATION: Duration = Duration::from_millis(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Declare that the data directory was restored from a backup or a disk snapshot
    #[arg(long)]
    restored: bool,
    /// Run only on these CPUs (Linux)
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    cpus: Vec<usize>,
    /// For tests only: accept injected link, disk and clock faults, starting with FAULTS (JSON)
    #[arg(long, value_name = "FAULTS", value_parser = parse_faults)]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "{}")]
    fault_injection: Option<Faults>,
    /// End when this parent process ends (Linux)
    #[arg(long, value_name = "ID", hide = true)]
    parent_process: Option<u32>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    #[cfg(target_os = "linux")]
    configure_linux_process(&arguments)?;
    let parent_id = std::os::unix::process::parent_id();
    ensure!(
        arguments.parent_process.is_none_or(|id| id == parent_id),
        "the parent process has ended"
    );
    let config = arguments.config.load()?;
    // The nodes of a simulation share these hooks.
    static HOOKS: Once = Once::new();
    HOOKS.call_once(|| {
        install_logger(config.log);
        abort_on_panic();
    });
    realmlog_server::process::raise_open_file_limit();
    if !realmlog_simulator::is_active() {
        crate::allocator::start_purge_thread();
        #[cfg(target_os = "linux")]
        crate::code_pages::start_code_collapse();
    }
    let options = RunOptions { faults: arguments.fault_injection, is_restored: arguments.restored };
    // A work-stealing runtime would cost a fifth more CPU. Other threads take only what saturates
    // this one: see `journal/main-job-speed.md`.
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let exit = runtime.block_on(run_until_terminated(config, options));
    // The process ends or is replaced now. A shutdown would make other threads panic in its timers.
    std::mem::forget(runtime);
    match exit? {
        Exit::Stopped => Ok(()),
        Exit::Restart(options) => replace_process(&arguments.config.config, &options),
    }
}

async fn run_until_terminated(config: NodeConfig, options: RunOptions) -> Result<Exit> {
    let mut termination = pin!(listen_for_termination()?);
    let exit = run_node(config, options, &mut termination).await?;
    // A signal that arrived while the node prepared its restart would be lost with the process image.
    if matches!(exit, Exit::Restart(_)) && timeout(SIGNAL_POLL_DURATION, termination).await.is_ok()
    {
        return Ok(Exit::Stopped);
    }
    Ok(exit)
}

/// Runs the server again under the same process id, CPU affinity and parent-death signal.
fn replace_process(config_path: &Path, options: &RunOptions) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("server").arg("--config").arg(config_path);
    if let Some(faults) = &options.faults {
        command.arg(format!("--fault-injection={}", serde_json::to_string(faults)?));
    }
    Err(command.exec()).context("cannot restart the server")
}

fn parse_faults(text: &str) -> serde_json::Result<Faults> {
    serde_json::from_str(text)
}

/// Must run before any thread starts, so that all threads inherit the CPU affinity.
#[cfg(target_os = "linux")]
fn configure_linux_process(arguments: &Arguments) -> Result<()> {
    use rustix::process::{Signal, set_parent_process_death_signal};
    use rustix::thread::{CpuSet, sched_setaffinity};

    if arguments.parent_process.is_some() {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    if !arguments.cpus.is_empty() {
        let mut cpu_set = CpuSet::new();
        for &cpu in &arguments.cpus {
            ensure!(
                cpu < CpuSet::MAX_CPU,
                "--cpus has {cpu}; the limit is {}",
                CpuSet::MAX_CPU - 1
            );
            cpu_set.set(cpu);
        }
        sched_setaffinity(None, &cpu_set)
            .with_context(|| format!("cannot run on --cpus {:?}", arguments.cpus))?;
    }
    Ok(())
}

/// A node with a dead task could hang or answer wrongly; a restart recovers from its disk.
fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        print_panic(info);
        std::process::abort();
    }));
}

/// Writes to standard error. The logger passes each line in one call, so no secret is split.
struct RedactingWriter;

impl Write for RedactingWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        io::stderr().write_all(redact_secrets(&String::from_utf8_lossy(line)).as_bytes())?;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stderr().flush()
    }
}

pub fn install_logger(LogConfig { level, format }: LogConfig) {
    let level = match level {
        LogLevel::Error => LevelFilter::ERROR,
        LogLevel::Warn => LevelFilter::WARN,
        LogLevel::Info => LevelFilter::INFO,
        LogLevel::Debug => LevelFilter::DEBUG,
    };
    // Libraries log every lost message as an error; the node reports what that means instead.
    let library_level =
        if level == LevelFilter::DEBUG { LevelFilter::WARN } else { LevelFilter::OFF };
    let filter = Targets::new().with_target("realmlog", level).with_default(library_level);
    let layer =
        tracing_subscriber::fmt::layer().with_writer(|| RedactingWriter).log_internal_errors(false);
    let registry = tracing_subscriber::registry().with(filter);
    match format {
        LogFormat::Text => registry.with(layer.with_ansi(io::stderr().is_terminal())).init(),
        LogFormat::Json => registry.with(layer.json().flatten_event(true)).init(),
    }
}
