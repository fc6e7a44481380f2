//! Lets other organizations dial the next gateway before a planned handover.
//!
//! The successor holds each request until it is elected, so the handshakes run while the current
//! gateway still carries the traffic. See `journal/handover-cost.md`.

use std::sync::Arc;
use std::time::Duration;

use realmlog_engine::connection::framing::{Channel, Priority};

use crate::dialer::dial_successor;
use crate::handler::Frame;
use crate::link::{Link, NodeIndex};
use crate::session::Session;
use crate::tls::ProtocolVersion;
use crate::transport::{Shared, Transport};

/// Each frame is the [`NodeIndex`] of the sender's next gateway.
pub(crate) const SUCCESSOR_NOTICE_CHANNEL: Channel = Channel::new(5, Priority::High);

/// The time from [`Transport::announce_successor`] to the handover. It covers a notice and a
/// handshake at a round trip of 100 ms.
pub const SUCCESSOR_NOTICE_PERIOD: Duration = Duration::from_millis(400);

impl Transport {
    /// Asks every connected organization to dial the sibling `successor`. Returns whether any was asked.
    pub fn announce_successor(&self, successor: NodeIndex) -> bool {
        let payload = realmlog_protocol::encode(&successor);
        let mut sessions = self.list_sessions();
        sessions.retain(|session| {
            matches!(session.link(), Link::Organization(_))
                && session.protocol_version() >= ProtocolVersion::V4
                && session.send(SUCCESSOR_NOTICE_CHANNEL, &payload).is_ok()
        });
        !sessions.is_empty()
    }
}

pub(crate) fn handle_successor_notice(shared: &Arc<Shared>, session: &Session, frame: Frame) {
    if let (Link::Organization(_), Ok(successor)) =
        (session.link(), borsh::from_slice::<NodeIndex>(&frame.payload))
        && successor != session.peer().index
    {
        dial_successor(shared, session.peer(), successor);
    }
}
