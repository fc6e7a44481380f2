//! Refuses the releases before 0.3.0, whose handshake is that of 0.3.0.
//!
//! The first session with a process that speaks only `realmlog/2` begins with a request that 0.3.0
//! always answers, and that earlier releases always drop. Until the result arrives, no other frame
//! is sent or dispatched. Only an explicit "no response" refuses the process, never a timeout.

use std::borrow::Cow;
use std::io;

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::framing::{
    Channel, DecodedFrame, Encoder, FrameKind, MAX_FRAME_BYTES, Priority, Received, Signal,
};
use crate::handshake::SessionInfo;
use crate::link::NodeId;
use crate::transport::{Shared, Transport};

/// Follows the name of a refused node in errors, on both ends.
pub const UPGRADE_MESSAGE: &str =
    "runs realmlog 0.2.0 or earlier, which is no longer supported; upgrade that node";

/// The call for station time, which has no rate limit.
pub(crate) const RELEASE_PROBE_CHANNEL: Channel = Channel::new(40, Priority::High);
/// A session numbers its own requests from zero.
const REQUEST_ID: u64 = 1 << 62;
const MAX_HELD_BYTES: usize = MAX_FRAME_BYTES;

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

/// The state of a connection whose probe is unanswered.
#[derive(Default)]
pub(crate) struct ReleaseProbe {
    /// Replaces the session's queues: it has the request and keepalives.
    pub encoder: Encoder,
    held_frames: Vec<DecodedFrame>,
    held_bytes: usize,
}

impl ReleaseProbe {
    /// Returns `None` if the peer of `info` is known to be supported.
    pub fn start(shared: &Shared, info: &SessionInfo) -> Option<Self> {
        if info.protocol_version == shared.tls.max_protocol_version
            || shared.probed_processes.look_up_support(info.peer, &info.tls_key) == Some(true)
        {
            return None;
        }
        let mut probe = Self::default();
        let kind = FrameKind::Request(REQUEST_ID);
        probe.encoder.push_frame(RELEASE_PROBE_CHANNEL, kind, Cow::default());
        Some(probe)
    }

    /// Keeps the session alive while the response is behind other frames on a slow link.
    pub fn record_receipt(&mut self, received: Received) {
        if received.has_data || received.has_ping {
            self.encoder.push_signal(Signal::Keepalive);
        }
    }

    /// Holds `frame`, or returns all held frames if it shows that the peer is supported.
    pub fn handle_frame(
        &mut self,
        shared: &Shared,
        info: &SessionInfo,
        frame: DecodedFrame,
    ) -> io::Result<Option<Vec<DecodedFrame>>> {
        let is_supported = match frame.kind {
            FrameKind::Response(REQUEST_ID) => true,
            FrameKind::NoResponse(REQUEST_ID) => false,
            _ => return self.hold_frame(frame).map(|()| None),
        };
        if shared.directory.get_address(info.peer).is_some() {
            let process = ProbedProcess { tls_key: info.tls_key.clone(), is_supported };
            shared.probed_processes.0.lock().insert(info.peer, process);
        }
        if !is_supported {
            let message = format!("node {} {UPGRADE_MESSAGE}", info.peer);
            tracing::warn!("{message}");
            return Err(io::Error::other(message));
        }
        Ok(Some(std::mem::take(&mut self.held_frames)))
    }

    fn hold_frame(&mut self, frame: DecodedFrame) -> io::Result<()> {
        self.held_bytes += size_of::<DecodedFrame>() + frame.payload.len();
        self.held_frames.push(frame);
        if self.held_bytes > MAX_HELD_BYTES {
            let message =
                format!("over {MAX_HELD_BYTES} bytes precede the release probe's response");
            return Err(io::Error::other(message));
        }
        Ok(())
    }
}
