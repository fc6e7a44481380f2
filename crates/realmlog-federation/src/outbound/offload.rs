//! Decides which peers pull the station's new commits from its followers, whose links are otherwise idle.

use std::sync::Arc;
use std::time::Duration;

use realmlog_engine::publisher::Input;
use realmlog_protocol::{decode, encode};
use realmlog_transport::{Channel, Link, Priority, ProtocolVersion, Session, create_frame_handler};

use crate::context::Context;

/// A member asks for an offload of this many milliseconds, as a `u16`. Earlier releases drop the frame.
const OFFLOAD_CHANNEL: Channel = Channel::new(35, Priority::Normal);
/// A member that asks is behind anyway, and a longer interval needs fewer pages.
const REQUESTED_INTERVAL: Duration = Duration::from_millis(400);
/// The same for a stream whose queue is delayed, and how long it is offloaded.
const DELAYED_INTERVAL: Duration = Duration::from_millis(100);
const DELAYED_DURATION: Duration = Duration::from_secs(2);

impl Context {
    pub(super) fn register_offload_handler(self: &Arc<Self>) {
        let handler = create_frame_handler(self, |context, session, frame| {
            let Ok(duration_ms) = decode::<u16>(&frame.payload) else {
                return context.counters.messages_malformed.add(1);
            };
            let duration = Duration::from_millis(duration_ms.into());
            if let Some(input) = context.build_offload(session, duration, REQUESTED_INTERVAL) {
                context.send_publisher_input(input);
            }
        });
        self.transport.register(OFFLOAD_CHANNEL, handler);
    }

    /// Asks `station` to announce its commits instead of pushing them, for `duration`.
    pub fn request_offload(&self, station: Link, duration: Duration) {
        let duration_ms = u16::try_from(duration.as_millis()).unwrap_or(u16::MAX);
        let _ = self.transport.send(station, OFFLOAD_CHANNEL, &encode(&duration_ms));
    }

    pub(super) fn offload_delayed_stream(&self, session: &Session) -> Option<Input<'static>> {
        self.build_offload(session, DELAYED_DURATION, DELAYED_INTERVAL)
    }

    /// Returns `None` if no follower is connected, or the peer could not decode the heads.
    fn build_offload(
        &self,
        session: &Session,
        duration: Duration,
        interval: Duration,
    ) -> Option<Input<'static>> {
        let Link::Organization(peer) = session.link() else { return None };
        let is_connected = |link| self.transport.get_session(link).is_some();
        if session.protocol_version() < ProtocolVersion::V4
            || !self.list_sibling_links().into_iter().any(is_connected)
        {
            return None;
        }
        self.counters.stream_offloads.add(1);
        Some(Input::Offload { peer, duration, interval })
    }
}
