//! Refuses the releases before 0.3.0, whose handshake is that of 0.3.0.
//!
//! The first session with a process that speaks only `realmlog/2` begins with a probe, whose
//! result is kept here. Only an explicit "no response" refuses the process, never a timeout.

use std::io;

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::handshake::SessionInfo;
use crate::link::NodeId;
use crate::transport::{Shared, Transport};

/// Follows the name of a refused node in errors, on both ends.
pub const UPGRADE_MESSAGE: &str =
    "runs realmlog 0.2.0 or earlier, which is no longer supported; upgrade that node";

/// The result of the latest probe of each node in the directory.
#[derive(Default)]
pub(crate) struct ProbedProcesses(Mutex<HashMap<NodeId, ProbedProcess>>);

struct ProbedProcess {
    tls_key: Vec<u8>,
    is_supported: bool,
}

impl ProbedProcesses {
    /// Returns whether the process with `tls_key` is supported, or `None` if it has not been probed.
    /// Removes the result of an earlier process of `node`.
    pub fn look_up_support(&self, node: NodeId, tls_key: &[u8]) -> Option<bool> {
        let mut processes = self.0.lock();
        if processes.get(&node)?.tls_key != tls_key {
            processes.remove(&node);
        }
        processes.get(&node).map(|process| process.is_supported)
    }
}

impl Transport {
    /// Returns whether the last process of `node` that connected runs a release before 0.3.0.
    pub fn needs_upgrade(&self, node: NodeId) -> bool {
        self.0.probed_processes.0.lock().get(&node).is_some_and(|process| !process.is_supported)
    }
}

/// Returns false if the peer of `info` is known to be supported.
pub(crate) fn needs_release_probe(shared: &Shared, info: &SessionInfo) -> bool {
    info.protocol_version != shared.tls.max_protocol_version
        && shared.probed_processes.look_up_support(info.peer, &info.tls_key) != Some(true)
}

/// Stores the result of a probe, and fails unless the peer of `info` is supported.
pub(crate) fn record_release(
    shared: &Shared,
    info: &SessionInfo,
    is_supported: bool,
) -> io::Result<()> {
    if shared.directory.get_address(info.peer).is_some() {
        let process = ProbedProcess { tls_key: info.tls_key.clone(), is_supported };
        shared.probed_processes.0.lock().insert(info.peer, process);
    }
    if !is_supported {
        let message = format!("node {} {UPGRADE_MESSAGE}", info.peer);
        tracing::warn!("{message}");
        return Err(io::Error::other(message));
    }
    Ok(())
}
