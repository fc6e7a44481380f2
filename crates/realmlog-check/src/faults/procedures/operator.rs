//! Runs commands, and repeats each step as an operator does while faults make it fail.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use realmlog_protocol::RealmId;
use realmlog_testkit::Node;
use serde_json::Value;
use tokio::process::Command;
use tokio::sync::{Mutex, RwLock};
use tokio::time::{Instant, sleep};

use super::transfer::Tenure;
use crate::clients::Workload;
use crate::deployment::LIVENESS_TIMEOUT;

const RETRY_INTERVAL: Duration = Duration::from_millis(300);

pub struct Operator<'a> {
    pub(super) workload: &'a Workload,
    /// The working directory of commands. It holds keys and backups.
    pub(super) directory: PathBuf,
    /// Per organization, the number of root rotations. A procedure that changes keys or nodes holds
    /// the lock throughout, because the documentation asks for one such change at a time.
    pub(super) root_generations: Vec<Arc<Mutex<usize>>>,
    /// A transfer holds its realm's lock throughout.
    pub(super) tenures: HashMap<RealmId, Mutex<Tenure>>,
    /// Write-locked while a commit that gets a receipt may still be lost.
    pub(super) loss_gate: RwLock<()>,
    /// When the last fault was removed, unless faults are applied now.
    heal_time: parking_lot::Mutex<Option<Instant>>,
}

impl<'a> Operator<'a> {
    pub fn new(workload: &'a Workload, directory: PathBuf) -> Self {
        let tenures = workload
            .realms
            .iter()
            .map(|realm| (realm.id, Mutex::new(Tenure { number: 0, station: realm.plan.station })));
        Self {
            workload,
            directory,
            root_generations: workload.api.organizations.iter().map(|_| Arc::default()).collect(),
            tenures: tenures.collect(),
            loss_gate: RwLock::default(),
            heal_time: parking_lot::Mutex::new(Some(Instant::now())),
        }
    }

    pub fn get_heal_time(&self) -> Option<Instant> {
        *self.heal_time.lock()
    }

    pub fn set_heal_time(&self, time: Option<Instant>) {
        *self.heal_time.lock() = time;
    }

    pub(super) fn create_file_name(&self, prefix: &str) -> String {
        format!("{prefix}-{:016x}", rand::random::<u64>())
    }

    /// Runs `realmlog`, on `node` if one is given. `arguments` are separated by spaces.
    pub(super) async fn run_command(&self, node: Option<&Node>, arguments: &str) -> Result<Value> {
        let mut command = self.build_command(arguments)?;
        if let Some(node) = node {
            command.arg("--config").arg(node.directory());
        }
        read_output(command).await
    }

    pub(super) fn build_command(&self, arguments: &str) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--json").args(arguments.split_whitespace()).kill_on_drop(true);
        command.current_dir(&self.directory).env("REALMLOG_PASSPHRASE", "fault check passphrase");
        command.env("RUST_BACKTRACE", "0");
        Ok(command)
    }

    /// Repeats the command on each of `nodes` in turn until it succeeds.
    pub(super) async fn retry_command(
        &self,
        nodes: &[Arc<Node>],
        arguments: &str,
    ) -> Result<Value> {
        self.retry_on_nodes(nodes, |node| self.run_command(Some(node), arguments)).await
    }

    pub(super) async fn retry_on_nodes<'n, T, F: Future<Output = Result<T>>>(
        &self,
        nodes: &'n [Arc<Node>],
        attempt: impl Fn(&'n Node) -> F,
    ) -> Result<T> {
        let mut candidates = nodes.iter().cycle();
        self.retry_step(|| {
            let node = candidates.by_ref().take(nodes.len()).find(|node| node.is_responsive());
            attempt(node.unwrap_or(&nodes[0]))
        })
        .await
    }

    /// Repeats `attempt` until it succeeds, or has failed for the liveness timeout without a fault.
    pub(super) async fn retry_step<T, F: Future<Output = Result<T>>>(
        &self,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let (started_at, mut last_message) = (Instant::now(), String::new());
        loop {
            let error = match attempt().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            let heal_time = self.get_heal_time();
            if heal_time.is_some_and(|time| time.max(started_at).elapsed() > LIVENESS_TIMEOUT) {
                return Err(error.context(format!("timed out after {LIVENESS_TIMEOUT:?}")));
            }
            let message = format!("{error:#}");
            if message != last_message {
                self.workload.api.recorder.print_progress(&format!("  repeating: {message}"));
                last_message = message;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Waits until the faults of the episode have been removed.
    pub(super) async fn wait_for_heal(&self) {
        while self.get_heal_time().is_none() {
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub(super) async fn wait_until_ready(&self, node: &Node) -> Result<()> {
        self.retry_step(|| async {
            ensure!(node.get_status().await?.is_ready, "{node} is not ready");
            Ok(())
        })
        .await
    }
}

pub(super) async fn read_output(mut command: Command) -> Result<Value> {
    let output = command.output().await?;
    let name: Vec<_> = command.as_std().get_args().skip(1).take(2).collect();
    ensure!(
        output.status.success(),
        "realmlog {}: {}",
        name.join(" ".as_ref()).display(),
        String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).trim()
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}
