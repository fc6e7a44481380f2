//! The sending side of one connection: bounded queues and outstanding requests.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::error::TransportError;
use crate::handshake::SessionInfo;
use crate::link::{Link, NodeId};
use crate::liveness::{Action, Liveness};
use crate::tick::{TickSocket, Ticker};
use crate::tls::ProtocolVersion;
use realmlog_engine::connection::framing::{
    Channel, Encoder, FrameKind, MAX_FRAME_BYTES, Received,
};

/// The most bytes that one session queues at one priority.
pub const MAX_QUEUED_BYTES: usize = 32 << 20;

/// More queued bytes than this gain little from sharing a socket write.
const MAX_LAZY_BYTES: usize = 128 << 10;
/// What the kernel queues for a sibling. The rest waits here, where Raft's frames can pass it.
#[cfg(target_os = "linux")]
const MAX_UNSENT_SIBLING_BYTES: u32 = 128 << 10;

/// Identifies a session within this process.
pub type SessionId = u64;

static NEXT_SESSION_ID: AtomicU64 = AtomicU64::new(1);

type ResponseSender = oneshot::Sender<Result<Bytes, TransportError>>;

/// A handle to one authenticated connection.
#[derive(Clone)]
pub struct Session(Arc<SharedSession>);

struct SharedSession {
    id: SessionId,
    info: SessionInfo,
    ticker: Ticker,
    /// Whether the connection's input may wait for the tick.
    is_deferrable: Arc<AtomicBool>,
    state: Mutex<SessionState>,
    next_request_id: AtomicU64,
    is_closed: AtomicBool,
    is_reading_paused: AtomicBool,
    connection_waker: AtomicWaker,
    queue_drained: Notify,
    /// Cancelled once every handler has seen the session go down.
    finished: CancellationToken,
}

#[derive(Default)]
struct SessionState {
    encoder: Encoder,
    flush_state: FlushState,
    /// Whether `encoder` holds a frame that is not lazy, after which the peer must send a sign of life.
    has_prompt_frame: bool,
    /// All bytes that the connection has taken from `encoder`.
    drained_bytes: u64,
    /// All ciphertext that the connection has read.
    received_bytes: u64,
    pending_requests: HashMap<u64, ResponseSender>,
    liveness: Liveness,
}

/// The byte counts of an open session.
#[derive(Clone, Copy)]
pub(crate) struct Traffic {
    pub queued_bytes: usize,
    /// All bytes that the connection has taken from the queues.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl Traffic {
    /// Returns the bytes that were sent or received since `earlier`.
    pub fn count_bytes_since(&self, earlier: &Self) -> u64 {
        (self.sent_bytes + self.received_bytes)
            .saturating_sub(earlier.sent_bytes + earlier.received_bytes)
    }
}

/// The most urgent frames of a segment, which are the reason for its socket write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SegmentContent {
    /// At most a keepalive or a ping.
    Signal,
    LazyFrames,
    PromptFrames,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FlushState {
    #[default]
    Empty,
    /// Only frames that may wait until this instant for another frame are queued.
    Lazy(Instant),
    WaitingForTick,
    Flushing,
}

impl Session {
    pub fn id(&self) -> SessionId {
        self.0.id
    }

    /// The authenticated node at the other end.
    pub fn peer(&self) -> NodeId {
        self.0.info.peer
    }

    pub fn link(&self) -> Link {
        self.0.info.link
    }

    /// A peer of [`ProtocolVersion::V2`] must get no frame that release 0.3.0 cannot decode.
    pub fn protocol_version(&self) -> ProtocolVersion {
        self.0.info.protocol_version
    }

    pub fn is_own_organization(&self) -> bool {
        self.0.info.peer.organization == self.0.info.local_node.organization
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed.load(Ordering::Acquire)
    }

    /// Ends the session, discarding queued frames and failing outstanding requests.
    pub fn close(&self) {
        self.close_with_reason("closed by a local component");
    }

    /// Queues a one-way frame. On an error nothing is queued.
    pub fn send(&self, channel: Channel, payload: &[u8]) -> Result<(), TransportError> {
        self.queue_frame(channel, FrameKind::OneWay, payload.into(), Duration::ZERO, None)
    }

    /// Like [`Self::send`], but on a paced node the frame leaves with the session's next other frame,
    /// or on the first tick that begins `min_delay` later.
    pub fn send_lazily(
        &self,
        channel: Channel,
        payload: &[u8],
        min_delay: Duration,
    ) -> Result<(), TransportError> {
        self.queue_frame(channel, FrameKind::OneWay, payload.into(), min_delay, None)
    }

    /// Like [`Self::send`], but a large `payload` is not copied.
    pub fn send_owned(&self, channel: Channel, payload: Vec<u8>) -> Result<(), TransportError> {
        self.queue_frame(channel, FrameKind::OneWay, payload.into(), Duration::ZERO, None)
    }

    /// Queues a request now, so that calls pipeline in order, and returns its future response.
    /// `timeout` includes the time on the link: see [`Self::call_with_idle_timeout`].
    pub fn call(
        &self,
        channel: Channel,
        payload: &[u8],
        timeout: Duration,
    ) -> impl Future<Output = Result<Bytes, TransportError>> + Send + use<> {
        let response = self.start_call(channel, payload);
        async move {
            let result = tokio::time::timeout(timeout, response).await;
            result.unwrap_or(Err(TransportError::Timeout(timeout)))
        }
    }

    /// Like [`Self::call`], without a timeout.
    pub(crate) fn start_call(
        &self,
        channel: Channel,
        payload: &[u8],
    ) -> impl Future<Output = Result<Bytes, TransportError>> + Send + use<> {
        let request_id = self.0.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (sender, mut receiver) = oneshot::channel();
        let request = self
            .queue_frame(
                channel,
                FrameKind::Request(request_id),
                payload.into(),
                Duration::ZERO,
                Some(sender),
            )
            .map(|()| PendingRequest { session: self.clone(), request_id, is_late: false });
        async move {
            let mut request = request?;
            if let Some(late_at) = request.session.0.ticker.get_response_deadline() {
                if let Ok(response) = tokio::time::timeout_at(late_at, &mut receiver).await {
                    return response.unwrap_or(Err(TransportError::SessionClosed));
                }
                request.is_late = true;
                request.session.set_reading_promptly(true);
            }
            receiver.await.unwrap_or(Err(TransportError::SessionClosed))
        }
    }

    /// The bytes queued at all priorities that the connection has not yet taken.
    pub fn queued_bytes(&self) -> usize {
        self.0.state.lock().encoder.queued_bytes()
    }

    /// Waits until fewer than `byte_count` bytes are queued, or none at all.
    pub async fn wait_until_queue_below(&self, byte_count: usize) -> Result<(), TransportError> {
        self.wait_for_drain(|| self.queued_bytes() < byte_count.max(1)).await
    }

    /// Waits until the connection has taken as many bytes as are queued now, whatever is queued later.
    pub async fn wait_until_sent(&self) -> Result<(), TransportError> {
        let target_bytes = {
            let state = self.0.state.lock();
            state.drained_bytes + state.encoder.queued_bytes() as u64
        };
        self.wait_for_drain(|| self.0.state.lock().drained_bytes >= target_bytes).await
    }

    async fn wait_for_drain(&self, is_done: impl Fn() -> bool) -> Result<(), TransportError> {
        loop {
            let drained = self.0.queue_drained.notified();
            if self.is_closed() {
                return Err(TransportError::SessionClosed);
            }
            if is_done() {
                return Ok(());
            }
            drained.await;
        }
    }

    /// Stops or resumes reading all channels of this session, which applies TCP backpressure.
    pub fn set_reading_paused(&self, paused: bool) {
        if self.0.is_reading_paused.swap(paused, Ordering::AcqRel) && !paused {
            self.wake_connection();
        }
    }

    fn queue_frame(
        &self,
        channel: Channel,
        kind: FrameKind,
        payload: Cow<'_, [u8]>,
        delay: Duration,
        response_sender: Option<ResponseSender>,
    ) -> Result<(), TransportError> {
        let byte_count = payload.len();
        if byte_count > MAX_FRAME_BYTES {
            return Err(TransportError::FrameTooLarge { byte_count, limit: MAX_FRAME_BYTES });
        }
        let mut state = self.0.state.lock();
        if self.is_closed() {
            return Err(TransportError::SessionClosed);
        }
        let queued_bytes = state.encoder.queued_bytes_at(channel.priority);
        if queued_bytes + byte_count > MAX_QUEUED_BYTES {
            return Err(TransportError::QueueFull { queued_bytes, limit: MAX_QUEUED_BYTES });
        }
        state.encoder.push_frame(channel, kind, payload);
        if let (FrameKind::Request(request_id), Some(sender)) = (kind, response_sender) {
            state.pending_requests.insert(request_id, sender);
        }
        let is_lazy = !delay.is_zero()
            && queued_bytes + byte_count < MAX_LAZY_BYTES
            && self.0.ticker.is_paced();
        let deadline = is_lazy.then(|| Instant::now() + delay);
        if !is_lazy {
            // A lazy frame may wait for longer than the peer waits for a sign of life.
            state.liveness.record_send();
            state.has_prompt_frame = true;
        }
        match state.flush_state {
            FlushState::WaitingForTick | FlushState::Flushing => return Ok(()),
            FlushState::Lazy(earlier) if Some(earlier) <= deadline => return Ok(()),
            FlushState::Lazy(_) | FlushState::Empty => {}
        }
        if let Some(deadline) = deadline {
            state.flush_state = FlushState::Lazy(deadline);
            drop(state);
            self.0.ticker.schedule_lazy_session(self.clone(), deadline);
        } else if matches!(self.link(), Link::Organization(_)) {
            state.flush_state = FlushState::WaitingForTick;
            drop(state);
            self.0.ticker.schedule_session(self.clone());
        } else {
            state.flush_state = FlushState::Flushing;
            drop(state);
            self.wake_connection();
        }
        Ok(())
    }
}

/// The interface to the rest of this crate.
impl Session {
    /// Queues a one-way frame without checking any bound, and without scheduling a flush.
    pub(crate) fn push_unchecked_frame(&self, channel: Channel, payload: &[u8]) {
        let mut state = self.0.state.lock();
        state.encoder.push_frame(channel, FrameKind::OneWay, payload.into());
        state.has_prompt_frame = true;
    }

    pub(crate) fn new(info: SessionInfo, ticker: Ticker) -> Self {
        Self(Arc::new(SharedSession {
            id: NEXT_SESSION_ID.fetch_add(1, Ordering::Relaxed),
            is_deferrable: Arc::new(AtomicBool::new(matches!(info.link, Link::Organization(_)))),
            info,
            ticker,
            state: Mutex::default(),
            next_request_id: AtomicU64::new(0),
            is_closed: AtomicBool::new(false),
            is_reading_paused: AtomicBool::new(false),
            connection_waker: AtomicWaker::new(),
            queue_drained: Notify::new(),
            finished: CancellationToken::new(),
        }))
    }

    pub(crate) fn info(&self) -> &SessionInfo {
        &self.0.info
    }

    pub(crate) fn finished(&self) -> &CancellationToken {
        &self.0.finished
    }

    pub(crate) fn is_reading_paused(&self) -> bool {
        self.0.is_reading_paused.load(Ordering::Acquire)
    }

    pub(crate) fn wrap_socket(&self, stream: TcpStream) -> TickSocket {
        #[cfg(target_os = "linux")]
        if self.is_own_organization() {
            // A failure only weakens the priorities.
            let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_SIBLING_BYTES);
        }
        TickSocket::new(stream, self.0.ticker.clone(), self.0.is_deferrable.clone())
    }

    /// Sets whether an organization link is read on arrival even while the node is paced.
    pub(crate) fn set_reading_promptly(&self, is_prompt: bool) {
        let is_deferrable = !is_prompt && matches!(self.link(), Link::Organization(_));
        self.0.is_deferrable.store(is_deferrable, Ordering::Relaxed);
        self.wake_connection();
    }

    pub(crate) fn register_waker(&self, waker: &Waker) {
        self.0.connection_waker.register(waker);
    }

    pub(crate) fn wake_connection(&self) {
        self.0.connection_waker.wake();
    }

    pub(crate) fn close_with_reason(&self, reason: &str) {
        if self.0.is_closed.swap(true, Ordering::AcqRel) {
            return;
        }
        tracing::debug!(peer = %self.peer(), session = self.id(), reason, "session closed");
        let discarded_state = std::mem::take(&mut *self.0.state.lock());
        drop(discarded_state);
        self.0.queue_drained.notify_waiters();
        self.wake_connection();
    }

    /// Returns whether the lazy frames that are due at `deadline` are still queued.
    pub(crate) fn has_lazy_frames(&self, deadline: Instant) -> bool {
        self.0.state.lock().flush_state == FlushState::Lazy(deadline)
    }

    /// Writes the queued frames without waiting for a tick.
    pub fn start_flush(&self) {
        self.0.state.lock().flush_state = FlushState::Flushing;
        self.wake_connection();
    }

    /// Moves about `byte_limit` bytes of plaintext to `output`, if a flush is due, and returns what
    /// they hold.
    pub(crate) fn drain_chunks(&self, output: &mut Vec<u8>, byte_limit: usize) -> SegmentContent {
        let mut state = self.0.state.lock();
        if state.flush_state != FlushState::Flushing {
            return SegmentContent::Signal;
        }
        let queued_bytes = state.encoder.queued_bytes();
        let content = match queued_bytes {
            0 => SegmentContent::Signal,
            _ if state.has_prompt_frame => SegmentContent::PromptFrames,
            _ => SegmentContent::LazyFrames,
        };
        if content == SegmentContent::LazyFrames && self.protocol_version() >= ProtocolVersion::V4 {
            state.encoder.drain_passive_chunks(output, byte_limit);
        } else {
            state.encoder.drain_chunks(output, byte_limit);
        }
        if content != SegmentContent::Signal {
            state.liveness.record_write();
        }
        state.drained_bytes += (queued_bytes - state.encoder.queued_bytes()) as u64;
        if state.encoder.queued_bytes() == 0 {
            (state.flush_state, state.has_prompt_frame) = (FlushState::Empty, false);
        }
        drop(state);
        self.0.queue_drained.notify_waiters();
        content
    }

    pub(crate) fn record_receipt(&self, received: Received, byte_count: usize) {
        let mut state = self.0.state.lock();
        state.liveness.record_receipt(received);
        state.received_bytes += byte_count as u64;
    }

    pub(crate) fn get_traffic(&self) -> Traffic {
        let state = self.0.state.lock();
        Traffic {
            queued_bytes: state.encoder.queued_bytes(),
            sent_bytes: state.drained_bytes,
            received_bytes: state.received_bytes,
        }
    }

    pub(crate) fn complete_request(&self, request_id: u64, result: Result<Bytes, TransportError>) {
        let sender = self.0.state.lock().pending_requests.remove(&request_id);
        if let Some(sender) = sender {
            let _ = sender.send(result);
        }
    }

    pub(crate) fn advance_liveness_tick(&self) {
        let mut state = self.0.state.lock();
        if self.is_reading_paused() {
            // Unread bytes may be waiting: the peer is not at fault and needs keepalives.
            state.liveness.record_receipt(Received { has_data: true, has_ping: false });
        }
        let closes_when_idle = matches!(self.link(), Link::Bulk(_))
            && self.0.info.is_outbound
            && state.pending_requests.is_empty();
        let action = state.liveness.advance_tick(closes_when_idle);
        if let Action::Send(signal) = action {
            state.encoder.push_signal(signal);
        }
        drop(state);
        match action {
            Action::None => {}
            Action::Send(_) => self.start_flush(),
            Action::Close(reason) => self.close_with_reason(reason),
        }
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Session({} with {})", self.id(), self.peer())
    }
}

/// Removes a request from its session when the caller stops waiting.
struct PendingRequest {
    session: Session,
    request_id: u64,
    is_late: bool,
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        if self.is_late {
            self.session.set_reading_promptly(false);
        }
        self.session.0.state.lock().pending_requests.remove(&self.request_id);
    }
}

/// Answers one request, at the request's priority. Dropping it gives the caller
/// [`TransportError::NoResponse`].
#[derive(Debug)]
pub struct Responder {
    session: Session,
    channel: Channel,
    request_id: u64,
    is_answered: bool,
}

impl Responder {
    pub(crate) fn new(session: Session, channel: Channel, request_id: u64) -> Self {
        Self { session, channel, request_id, is_answered: false }
    }

    /// Queues the response. If it does not fit, the caller gets [`TransportError::NoResponse`].
    pub fn respond(mut self, payload: &[u8]) {
        let kind = FrameKind::Response(self.request_id);
        self.is_answered = self
            .session
            .queue_frame(self.channel, kind, payload.into(), Duration::ZERO, None)
            .is_ok();
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if !self.is_answered {
            // If even this frame does not fit, the caller's timeout ends the request.
            let kind = FrameKind::NoResponse(self.request_id);
            let _ =
                self.session.queue_frame(self.channel, kind, Cow::default(), Duration::ZERO, None);
        }
    }
}
