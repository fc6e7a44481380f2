//! Holds a connection's frames until its peer has shown that it runs release 0.3.0 or later.
//!
//! The handshake of earlier releases is that of 0.3.0. The probe is a request that 0.3.0 always
//! answers, and that earlier releases always drop.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::io;

use super::framing::{
    Channel, DecodedFrame, Encoder, FrameKind, MAX_FRAME_BYTES, Priority, Received, Signal,
};

/// The call for station time, which has no rate limit.
pub const RELEASE_PROBE_CHANNEL: Channel = Channel::new(40, Priority::High);
/// A session numbers its own requests from zero.
const REQUEST_ID: u64 = 1 << 62;
const MAX_HELD_BYTES: usize = MAX_FRAME_BYTES;

#[derive(Default)]
pub(super) struct ReleaseProbe {
    /// Replaces the session's queues: it has the request and keepalives.
    pub encoder: Encoder,
    pub held_frames: VecDeque<DecodedFrame>,
    held_bytes: usize,
}

impl ReleaseProbe {
    pub fn start() -> Self {
        let mut probe = Self::default();
        let kind = FrameKind::Request(REQUEST_ID);
        probe.encoder.push_frame(RELEASE_PROBE_CHANNEL, kind, Cow::default());
        probe
    }

    /// Keeps the session alive while the response is behind other frames on a slow link.
    pub fn record_receipt(&mut self, received: Received) {
        if received.has_data || received.has_ping {
            self.encoder.push_signal(Signal::Keepalive);
        }
    }

    /// Returns whether the peer is supported if `frame` is the result, and otherwise holds it.
    pub fn handle_frame(&mut self, frame: DecodedFrame) -> io::Result<Option<bool>> {
        match frame.kind {
            FrameKind::Response(REQUEST_ID) => return Ok(Some(true)),
            FrameKind::NoResponse(REQUEST_ID) => return Ok(Some(false)),
            _ => {}
        }
        self.held_bytes += size_of::<DecodedFrame>() + frame.payload.len();
        self.held_frames.push_back(frame);
        if self.held_bytes > MAX_HELD_BYTES {
            let message =
                format!("over {MAX_HELD_BYTES} bytes precede the release probe's response");
            return Err(io::Error::other(message));
        }
        Ok(None)
    }
}
