//! The channels that other organizations may use, and the limits that apply before their handlers.
//!
//! A channel without an entry can be registered only for siblings. `docs/peer-limits.md` states who may
//! send each message and which quota pays for its work.

use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::OrganizationId;

use crate::handler::Frame;
use crate::session::Session;
use crate::token_bucket::TokenBucket;
use realmlog_engine::connection::framing::MAX_FRAME_BYTES;

/// Fits every message of a fixed size.
const SMALL_PAYLOAD_BYTES: usize = 4 << 10;

/// What bounds the work of one organization's frames on a channel.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WorkLimit {
    /// The handler answers at once, with no signature check and no task.
    Immediate,
    /// The handler verifies signatures on the connection's task, dials or takes a contended lock, so frames beyond a rate are dropped.
    FrameRate,
    /// The handler reserves a quota of the sender before it starts a task or stores anything.
    HandlerQuota,
}

#[derive(Clone, Copy)]
struct ChannelLimits {
    max_payload_bytes: usize,
    work_limit: WorkLimit,
}

fn find_channel_limits(channel_number: u8) -> Option<ChannelLimits> {
    use WorkLimit::*;
    let (max_payload_bytes, work_limit) = match channel_number {
        // Directory entries, and root statements.
        0 => (2 << 20, FrameRate),
        1 => (2 << 20, Immediate),
        // Reachability probes and callbacks, successor notices, and requests for an offload.
        4 | 5 | 35 => (SMALL_PAYLOAD_BYTES, FrameRate),
        // Requests to copy a realm for a transfer, and for its bodies.
        11 => (SMALL_PAYLOAD_BYTES, HandlerQuota),
        12 => (16 << 10, HandlerQuota),
        // Announcements of support for successions.
        7 => (SMALL_PAYLOAD_BYTES, Immediate),
        // Questions about a realm's generation.
        10 => (SMALL_PAYLOAD_BYTES, HandlerQuota),
        // Admitted events.
        16 => (8 << 20, HandlerQuota),
        // Revocation notices, heads, lookups, floors and left realms.
        19 | 26 | 37 | 47 | 48 => (SMALL_PAYLOAD_BYTES, HandlerQuota),
        // Checkpoints, round-trip probes, station time, room for a transfer, retention and clocks.
        21 | 22 | 40 | 50 | 55 | 56 => (SMALL_PAYLOAD_BYTES, Immediate),
        // Dropping summaries.
        38 => (512 << 10, Immediate),
        // A realm's last station, which the handler tells only siblings.
        39 => (SMALL_PAYLOAD_BYTES, Immediate),
        // Generations, federation requests and display names.
        27 | 33 | 59 => (512 << 10, HandlerQuota),
        // Requests for stored bodies.
        44 => (16 << 10, HandlerQuota),
        // A former station's questions about later commits and pending transfers.
        45 | 49 => (SMALL_PAYLOAD_BYTES, HandlerQuota),
        // A recovering station's question about its used keys.
        53 => (SMALL_PAYLOAD_BYTES, HandlerQuota),
        // Federation streams.
        32 => (MAX_FRAME_BYTES, HandlerQuota),
        // Erasure summaries, and requests for redactions.
        36 => (5 << 20, HandlerQuota),
        // Reserved for tests. No node has a handler for them.
        61 | 62 => (MAX_FRAME_BYTES, Immediate),
        _ => return None,
    };
    Some(ChannelLimits { max_payload_bytes, work_limit })
}

/// Applies the limits of one channel to each other organization, across all its sessions.
pub(crate) struct PeerLimiter {
    channel_number: u8,
    limits: ChannelLimits,
    frame_quotas: Mutex<HashMap<OrganizationId, TokenBucket<1_024, 8>>>,
}

impl PeerLimiter {
    /// Panics if `channel_number` has no limits.
    pub fn new(channel_number: u8) -> Self {
        let limits = find_channel_limits(channel_number)
            .unwrap_or_else(|| panic!("channel {channel_number} has no entry in peer_limits.rs"));
        Self { channel_number, limits, frame_quotas: Mutex::default() }
    }

    /// Removes the `frames` that exceed a limit. An oversized one also closes `session`.
    pub fn filter_frames(&self, session: &Session, frames: &mut Vec<Frame>) {
        let ChannelLimits { max_payload_bytes, work_limit } = self.limits;
        if frames.iter().any(|frame| frame.payload.len() > max_payload_bytes) {
            session.close_with_reason(&format!(
                "a frame on channel {} exceeds {max_payload_bytes} bytes",
                self.channel_number
            ));
            frames.clear();
        } else if work_limit == WorkLimit::FrameRate {
            let mut quotas = self.frame_quotas.lock();
            let quota = quotas.entry(session.peer().organization).or_default();
            frames.retain(|_| quota.try_take(1, Instant::now()));
        }
    }
}
