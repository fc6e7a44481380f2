//! Handlers of received frames, and the table that routes frames to them.

use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::RwLock;

use crate::peer_limits::PeerLimiter;
use crate::session::{Responder, Session};
use realmlog_engine::connection::framing::{CHANNEL_COUNT, Channel};

/// One received frame.
#[derive(Debug)]
pub struct Frame {
    /// Owns its allocation.
    pub payload: Bytes,
    /// Present if the peer waits for a response.
    pub responder: Option<Responder>,
}

/// Receives the frames of one channel. Methods run on the connection's task and must not block.
pub trait Handler: Send + Sync + 'static {
    /// Handles consecutive frames of this channel from one socket read.
    fn handle_frames(&self, session: &Session, frames: Vec<Frame>);

    /// Called before the first frame of every session, once per registered channel.
    fn handle_session_up(&self, _session: &Session) {}

    /// Called after a session's last frame. On sibling and organization links it precedes the
    /// next session's [`Handler::handle_session_up`].
    fn handle_session_down(&self, _session: &Session) {}
}

impl<F: Fn(&Session, Vec<Frame>) + Send + Sync + 'static> Handler for F {
    fn handle_frames(&self, session: &Session, frames: Vec<Frame>) {
        self(session, frames);
    }
}

/// Returns a handler that passes each frame to `handle_frame`. It does not keep `owner` alive, which
/// usually holds the transport.
pub fn create_frame_handler<Owner: Send + Sync + 'static>(
    owner: &Arc<Owner>,
    handle_frame: impl Fn(&Arc<Owner>, &Session, Frame) + Send + Sync + 'static,
) -> Arc<dyn Handler> {
    let weak_owner = Arc::downgrade(owner);
    Arc::new(move |session: &Session, frames: Vec<Frame>| {
        if let Some(owner) = weak_owner.upgrade() {
            frames.into_iter().for_each(|frame| handle_frame(&owner, session, frame));
        }
    })
}

/// Like [`create_frame_handler`], for calls with a Borsh `Request`. It drops every other frame.
pub fn create_call_handler<Owner: Send + Sync + 'static, Request: BorshDeserialize>(
    owner: &Arc<Owner>,
    handle_call: impl Fn(&Arc<Owner>, &Session, Request, Responder) + Send + Sync + 'static,
) -> Arc<dyn Handler> {
    create_frame_handler(owner, move |owner, session, Frame { payload, responder }| {
        if let (Ok(request), Some(responder)) = (borsh::from_slice(&payload), responder) {
            handle_call(owner, session, request, responder);
        }
    })
}

/// Which peers may reach a handler.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    Consortium,
    OwnOrganization,
}

/// A handler that other organizations reach only within the limits of its channel.
struct LimitedHandler {
    limiter: PeerLimiter,
    handler: Arc<dyn Handler>,
}

impl Handler for LimitedHandler {
    fn handle_frames(&self, session: &Session, mut frames: Vec<Frame>) {
        if !session.is_own_organization() {
            self.limiter.filter_frames(session, &mut frames);
        }
        if !frames.is_empty() {
            self.handler.handle_frames(session, frames);
        }
    }

    fn handle_session_up(&self, session: &Session) {
        self.handler.handle_session_up(session);
    }

    fn handle_session_down(&self, session: &Session) {
        self.handler.handle_session_down(session);
    }
}

type Registration = (Audience, Arc<dyn Handler>);

pub(crate) struct HandlerTable(RwLock<[Option<Registration>; CHANNEL_COUNT]>);

impl HandlerTable {
    pub fn new() -> Self {
        Self(RwLock::new([const { None }; CHANNEL_COUNT]))
    }

    pub fn insert(&self, channel: Channel, audience: Audience, handler: Arc<dyn Handler>) {
        let handler = match audience {
            Audience::Consortium => {
                Arc::new(LimitedHandler { limiter: PeerLimiter::new(channel.number), handler })
            }
            Audience::OwnOrganization => handler,
        };
        let previous = self.0.write()[usize::from(channel.number)].replace((audience, handler));
        assert!(previous.is_none(), "channel {} is registered twice", channel.number);
    }

    /// Returns the handler of `channel_number` if the peer of `session` may reach it.
    pub fn get(&self, channel_number: u8, session: &Session) -> Option<Arc<dyn Handler>> {
        let (audience, handler) = self.0.read()[usize::from(channel_number)].clone()?;
        (audience == Audience::Consortium || session.is_own_organization()).then_some(handler)
    }

    pub fn list(&self, session: &Session) -> Vec<Arc<dyn Handler>> {
        (0..CHANNEL_COUNT as u8).filter_map(|number| self.get(number, session)).collect()
    }

    /// Drops all handlers, which usually hold the transport and would keep it alive.
    pub fn clear(&self) {
        let handlers = std::mem::replace(&mut *self.0.write(), [const { None }; CHANNEL_COUNT]);
        drop(handlers);
    }
}
