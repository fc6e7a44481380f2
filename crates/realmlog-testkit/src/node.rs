//! One node of a local federation: its process, its disk and its injected faults.

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use realmlog_server::config::CONFIG_FILE_NAME;
use realmlog_server::identity::NodeSecrets;
use realmlog_server::operator::{Faults, NodeStatus, OperatorClient};
use realmlog_server::process::ResourceUsage;
use realmlog_server::provisioning::ListenAddresses;
use realmlog_transport::{NodeAddress, NodeId};
use rustix::process::{Pid, Signal, kill_process};

use crate::process::{
    LOG_FILE_NAME, ReservedPort, build_server_command, copy_directory, ignore_not_found,
    spawn_process,
};
use crate::{FederationOptions, NodeSpec, retry_until_ok};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const LOG_TAIL_LINE_COUNT: usize = 10;

/// A provisioned node. Its addresses, files and faults outlive its processes.
pub struct Node {
    id: NodeId,
    name: String,
    options: Arc<FederationOptions>,
    spec: NodeSpec,
    listen: ListenAddresses,
    address: NodeAddress,
    directory: PathBuf,
    operator: OperatorClient,
    state: Mutex<ProcessState>,
    /// Keeps concurrent fault updates in order.
    fault_update_lock: tokio::sync::Mutex<()>,
    _reserved_ports: Vec<ReservedPort>,
}

#[derive(Default)]
struct ProcessState {
    child: Option<Child>,
    is_paused: bool,
    faults: Faults,
    /// The CPU time of this node's earlier processes.
    past_cpu_seconds: f64,
    /// The CPU time of the latest process when it was last read.
    current_cpu_seconds: f64,
}

impl Node {
    pub(crate) fn new(
        options: Arc<FederationOptions>,
        id: NodeId,
        directory: PathBuf,
        spec: NodeSpec,
        secrets: &NodeSecrets,
    ) -> Result<Self> {
        let (listen, reserved_ports) = match spec.addresses {
            Some(addresses) => (addresses, Vec::new()),
            None => {
                let reserve_port = || ReservedPort::reserve_for_node(options.is_detached);
                let (peer, client) = (reserve_port()?, reserve_port()?);
                (ListenAddresses { peer: peer.address, client: client.address }, vec![peer, client])
            }
        };
        let scheme = if listen.client.ip().is_loopback() { "http" } else { "https" };
        let client_url = format!("{scheme}://{}", listen.client);
        let certificate = Some(secrets.client_authority_certificate_pem.as_str());
        Ok(Self {
            id,
            name: directory.file_name().unwrap_or_default().to_string_lossy().into_owned(),
            options,
            spec,
            listen,
            operator: OperatorClient::new(&client_url, &secrets.operator_token, certificate)?,
            address: NodeAddress {
                index: id.index,
                peer_address: listen.peer.to_string(),
                client_url,
            },
            directory,
            state: Mutex::default(),
            fault_update_lock: tokio::sync::Mutex::default(),
            _reserved_ports: reserved_ports,
        })
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn spec(&self) -> &NodeSpec {
        &self.spec
    }

    pub fn listen_addresses(&self) -> ListenAddresses {
        self.listen
    }

    /// The node's item in the consortium directory.
    pub fn address(&self) -> &NodeAddress {
        &self.address
    }

    pub fn client_url(&self) -> &str {
        &self.address.client_url
    }

    /// Holds `node.toml`, `node.log`, `identity/` and `data/`.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Appends `text` to `node.toml`, for the node's next start.
    pub fn append_config(&self, text: &str) -> Result<()> {
        let path = self.directory.join(CONFIG_FILE_NAME);
        Ok(fs::write(&path, fs::read_to_string(&path)? + text)?)
    }

    pub fn log_path(&self) -> PathBuf {
        self.directory.join(LOG_FILE_NAME)
    }

    pub fn operator(&self) -> &OperatorClient {
        &self.operator
    }

    /// Returns the id of the node's process, unless it has none or it has exited.
    pub fn get_process_id(&self) -> Option<u32> {
        let mut state = self.state.lock();
        let child = state.child.as_mut()?;
        matches!(child.try_wait(), Ok(None)).then(|| child.id())
    }

    pub fn is_running(&self) -> bool {
        self.get_process_id().is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.state.lock().is_paused
    }

    /// Whether a request can be answered, as far as this host knows.
    pub fn is_responsive(&self) -> bool {
        !self.spec.is_local || (self.is_running() && !self.is_paused())
    }

    /// Starts the process with the current faults. It does not wait for it to listen.
    pub fn start(&self) -> Result<()> {
        self.start_with_arguments(&[])
    }

    /// Starts the process with further arguments of `realmlog server`, such as `--restored`.
    pub fn start_with_arguments(&self, arguments: &[&str]) -> Result<()> {
        ensure!(self.spec.is_local, "node {self} is not local");
        ensure!(!self.is_running(), "node {self} is already running");
        let mut state = self.state.lock();
        let mut command = self.build_command(&state.faults)?;
        command.args(arguments);
        let binary = self.options.binary.display();
        state.child = Some(spawn_process(command).with_context(|| format!("cannot run {binary}"))?);
        state.is_paused = false;
        state.past_cpu_seconds += std::mem::take(&mut state.current_cpu_seconds);
        Ok(())
    }

    fn build_command(&self, faults: &Faults) -> Result<Command> {
        let mut command = build_server_command(&self.options.binary, &self.directory)?;
        if self.options.fault_injection {
            command.arg(format!("--fault-injection={}", serde_json::to_string(faults)?));
        }
        if !self.options.is_detached {
            command.arg(format!("--parent-process={}", std::process::id()));
        }
        command.args(self.spec.cpus.iter().map(|cpu| format!("--cpus={cpu}")));
        Ok(command)
    }

    /// Ends the process with SIGKILL, if it runs, and waits for it.
    pub fn kill(&self) -> Result<()> {
        self.send_kill_signal();
        let child = self.state.lock().child.take();
        child.map(|mut child| child.wait()).transpose()?;
        Ok(())
    }

    pub(crate) fn send_kill_signal(&self) {
        // Both fail only if the process has already ended.
        let _ = self.read_resource_usage();
        let _ = self.send_signal(Signal::KILL);
    }

    /// Asks the process to shut down with SIGTERM, and waits for it to exit.
    pub async fn stop(&self) -> Result<()> {
        let _ = self.read_resource_usage();
        self.send_signal(Signal::TERM)?;
        self.wait_until_exited().await
    }

    pub async fn wait_until_exited(&self) -> Result<()> {
        retry_until_ok(self.options.ready_timeout, || async {
            ensure!(!self.is_running(), "node {self} is still running");
            Ok(())
        })
        .await
    }

    /// Kills the process, if it runs, and starts a new one.
    pub fn restart(&self) -> Result<()> {
        self.kill()?;
        self.start()
    }

    /// Freezes the process with SIGSTOP. Its sockets stay open.
    pub fn pause(&self) -> Result<()> {
        self.send_signal(Signal::STOP)
    }

    /// Wakes a paused process and applies the faults that were set meanwhile.
    pub async fn resume(&self) -> Result<()> {
        self.send_signal(Signal::CONT)?;
        if self.options.fault_injection { self.update_faults(|_| {}).await } else { Ok(()) }
    }

    /// Stops or continues a running process that is not paused. It still counts as responsive.
    pub(crate) fn set_throttled(&self, is_throttled: bool) {
        let state = &mut *self.state.lock();
        if let Some(child) = state.child.as_mut().filter(|_| !state.is_paused)
            && matches!(child.try_wait(), Ok(None))
        {
            // It fails only if the process has just ended.
            let _ = kill_process(
                Pid::from_child(child),
                if is_throttled { Signal::STOP } else { Signal::CONT },
            );
        }
    }

    pub(crate) fn send_signal(&self, signal: Signal) -> Result<()> {
        let mut state = self.state.lock();
        let child = state.child.as_mut().with_context(|| format!("node {self} is not running"))?;
        // The lock keeps the child unreaped, so its id cannot belong to another process.
        ensure!(child.try_wait()?.is_none(), "node {self} has exited");
        kill_process(Pid::from_child(child), signal)?;
        state.is_paused = signal == Signal::STOP;
        Ok(())
    }

    /// Drops the node's unsynced writes and ends its process.
    pub async fn cut_power(&self) -> Result<()> {
        ensure!(self.options.fault_injection, "the federation has fault_injection = false");
        if self.is_paused() {
            self.send_signal(Signal::CONT)?;
        }
        self.call_while_responsive(|| self.operator.simulate_power_loss()).await?;
        self.kill()
    }

    /// Kills the process and deletes the node's data. Its keys stay.
    pub fn wipe_disk(&self) -> Result<()> {
        self.kill()?;
        Ok(ignore_not_found(fs::remove_dir_all(self.data_directory()))?)
    }

    /// Copies the node's data to `destination`. Pause or kill it first for a consistent copy.
    pub fn copy_disk(&self, destination: &Path) -> Result<()> {
        Ok(copy_directory(&self.data_directory(), destination)?)
    }

    /// Kills the process and replaces the node's data with a copy from [`Node::copy_disk`].
    pub fn restore_disk(&self, source: &Path) -> Result<()> {
        self.wipe_disk()?;
        Ok(copy_directory(source, &self.data_directory())?)
    }

    /// Changes the node's faults. They persist across restarts; a stopped or paused node gets them
    /// when it starts or resumes.
    pub async fn update_faults(&self, update: impl FnOnce(&mut Faults)) -> Result<()> {
        ensure!(self.options.fault_injection, "the federation has fault_injection = false");
        let _guard = self.fault_update_lock.lock().await;
        update(&mut self.state.lock().faults);
        let faults = self.state.lock().faults.clone();
        self.call_while_responsive(|| self.operator.set_faults(&faults)).await
    }

    /// Repeats `call` until it succeeds or the node is stopped, which covers a starting process.
    async fn call_while_responsive<F: Future<Output = Result<()>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<()> {
        let attempt = || async { if self.is_responsive() { call().await } else { Ok(()) } };
        retry_until_ok(self.options.ready_timeout, attempt).await
    }

    /// Fails at once if the node is stopped or paused.
    pub async fn get_status(&self) -> Result<NodeStatus> {
        ensure!(self.is_responsive(), "node {self} is stopped or paused");
        self.operator.with_timeout(STATUS_TIMEOUT).get_status().await
    }

    /// Waits until the node is a voter in contact with a leader. Fails if its process exits.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let has_exited = || self.spec.is_local && !self.is_running();
        let result = retry_until_ok(self.options.ready_timeout, || async {
            ensure!(has_exited() || self.get_status().await?.is_ready, "is_ready is false");
            Ok(())
        });
        match result.await {
            _ if has_exited() => bail!("node {self} exited:\n{}", self.read_log_tail()),
            Err(error) => bail!("node {self} is not ready: {error:#}\n{}", self.read_log_tail()),
            Ok(()) => Ok(()),
        }
    }

    /// Returns the CPU time of all this node's processes and the memory of the current one.
    pub fn read_resource_usage(&self) -> Result<ResourceUsage> {
        let usage = self.get_process_id().map(ResourceUsage::read).transpose()?.unwrap_or_default();
        let mut state = self.state.lock();
        state.current_cpu_seconds = state.current_cpu_seconds.max(usage.cpu_seconds);
        Ok(ResourceUsage {
            cpu_seconds: state.past_cpu_seconds + state.current_cpu_seconds,
            ..usage
        })
    }

    pub fn read_log_tail(&self) -> String {
        let log = fs::read_to_string(self.log_path()).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}
