//! The task that drives one session's [`PeerConnection`]: its socket, injected faults and handlers.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use realmlog_engine::connection::{Action, PeerConnection, READ_HEADROOM_BYTES, WriteBuffers};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

use crate::error::TransportError;
use crate::faults::Conditions;
use crate::handler::Frame;
use crate::link::Link;
use crate::release_probe::{needs_release_probe, record_release};
use crate::session::{Responder, SegmentContent, Session};
use crate::tick::TickSocket;
use crate::tls::TlsStream;
use crate::transport::Shared;
use realmlog_engine::connection::framing::{DecodedFrame, FrameKind};

const MAX_READ_BYTES: usize = 256 << 10;
const MIN_THROTTLED_READ_BYTES: usize = 2 << 10;
/// How far a connection may run ahead of a bandwidth limit; it covers the timer's granularity.
const RATE_LIMIT_LOOKAHEAD: Duration = Duration::from_millis(4);

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> =
        RefCell::new(vec![0; READ_HEADROOM_BYTES + MAX_READ_BYTES]);
    static WRITE_BUFFERS: RefCell<WriteBuffers> = RefCell::default();
}

/// The socket, and the counters that its traffic feeds.
struct CountedSocket {
    socket: TickSocket,
    shared: Arc<Shared>,
    session: Session,
}

impl CountedSocket {
    /// Returns the number of bytes written, which is 0 if the socket is full.
    fn write_bytes(&mut self, context: &mut Context<'_>, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = match Pin::new(&mut self.socket).poll_write(context, bytes)? {
            Poll::Pending => return Ok(0),
            Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
            Poll::Ready(byte_count) => byte_count,
        };
        let is_own_organization = self.session.is_own_organization();
        self.shared.counters.record_write(self.session.link(), is_own_organization, byte_count);
        self.record_load(byte_count);
        Ok(byte_count)
    }

    /// Returns the number of bytes read, which is 0 if none have arrived.
    fn read_bytes(&mut self, context: &mut Context<'_>, buffer: &mut [u8]) -> io::Result<usize> {
        let mut buffer = ReadBuf::new(buffer);
        if Pin::new(&mut self.socket).poll_read(context, &mut buffer)?.is_pending() {
            return Ok(0);
        }
        let byte_count = buffer.filled().len();
        if byte_count == 0 {
            return Err(io::Error::other("the peer closed the connection"));
        }
        self.shared.counters.record_read(self.session.link(), byte_count);
        self.record_load(byte_count);
        Ok(byte_count)
    }

    fn record_load(&self, byte_count: usize) {
        if matches!(self.session.link(), Link::Organization(_)) {
            self.shared.ticker.record_traffic(byte_count);
            self.shared.io_threads.record_organization_call();
        }
    }
}

pub(crate) struct Connection {
    shared: Arc<Shared>,
    session: Session,
    socket: CountedSocket,
    machine: PeerConnection,
    /// The frames that arrived in the same read as the peer's greeting.
    early_plaintext: Vec<u8>,
    conditions: Conditions,
    faults_version: u64,
    next_encrypt_at: Instant,
    next_read_at: Instant,
    timer: Pin<Box<Sleep>>,
}

impl Connection {
    pub fn new(shared: Arc<Shared>, session: Session, stream: TlsStream) -> Self {
        let ((socket, tls, early_plaintext), now) = (stream.into_parts(), Instant::now());
        let socket = session.wrap_socket(socket);
        Self {
            machine: PeerConnection::new(tls, needs_release_probe(&shared, session.info())),
            socket: CountedSocket { socket, shared: shared.clone(), session: session.clone() },
            shared,
            session,
            early_plaintext,
            conditions: Conditions::default(),
            faults_version: 0,
            next_encrypt_at: now,
            next_read_at: now,
            timer: Box::pin(tokio::time::sleep_until(now)),
        }
    }

    /// Runs until the session is closed locally (`Ok`) or the connection fails.
    pub async fn run(mut self) -> io::Result<()> {
        let received = self.machine.handle_plaintext(&std::mem::take(&mut self.early_plaintext))?;
        self.session.record_receipt(received, 0);
        self.execute_actions()?;
        std::future::poll_fn(|context| self.poll_io(context)).await
    }

    fn poll_io(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.session.register_waker(context.waker());
        let mut has_read = false;
        loop {
            if self.session.is_closed() {
                return Poll::Ready(Ok(()));
            }
            let now = Instant::now();
            self.refresh_conditions(now);
            self.write_segments(context, now)?;
            let byte_count = self.read_socket(context, now)?;
            if byte_count == 0 {
                std::task::ready!(self.poll_timer(context, now));
                continue;
            }
            self.execute_actions()?;
            // A short read has emptied the socket, so the next one only waits. Otherwise the task
            // yields, so that a fast sender does not delay the node's other tasks.
            if std::mem::replace(&mut has_read, true) || byte_count == MAX_READ_BYTES {
                self.write_segments(context, Instant::now())?;
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
        }
    }

    fn refresh_conditions(&mut self, now: Instant) {
        let version = self.shared.faults.version();
        if version != self.faults_version {
            self.faults_version = version;
            self.conditions = self.shared.faults.resolve_conditions(self.session.peer());
            (self.next_encrypt_at, self.next_read_at) = (now, now);
        }
    }

    fn poll_timer(&mut self, context: &mut Context<'_>, now: Instant) -> Poll<()> {
        let release_at = self.machine.poll_timeout().map_or(now, Instant::from_std);
        let deadlines = [release_at, self.next_encrypt_at, self.next_read_at];
        let Some(deadline) = deadlines.into_iter().filter(|&deadline| deadline > now).min() else {
            return Poll::Pending;
        };
        if self.timer.deadline() != deadline {
            self.timer.as_mut().reset(deadline);
        }
        self.timer.as_mut().poll(context)
    }

    /// Writes until the socket is full, nothing is due, or an injected fault holds the rest.
    fn write_segments(&mut self, context: &mut Context<'_>, now: Instant) -> io::Result<()> {
        while !self.conditions.is_outbound_blocked {
            let has_progressed = match self.machine.poll_transmit(now.into_std()) {
                Some(ciphertext) => {
                    let byte_count = self.socket.write_bytes(context, ciphertext)?;
                    self.machine.record_transmission(byte_count);
                    byte_count > 0
                }
                None => self.next_encrypt_at <= now && self.write_new_segment(context, now)?,
            };
            if !has_progressed {
                break;
            }
        }
        Ok(())
    }

    /// Encrypts queued frames, and writes or holds them. Returns false if none are due.
    fn write_new_segment(&mut self, context: &mut Context<'_>, now: Instant) -> io::Result<bool> {
        WRITE_BUFFERS.with_borrow_mut(|buffers| {
            let mut content = SegmentContent::PromptFrames;
            let drain_chunks =
                |output: &mut _, limit| content = self.session.drain_chunks(output, limit);
            let Some(mut ciphertext) = self.machine.encrypt_segment(buffers, drain_chunks)? else {
                return Ok(false);
            };
            if matches!(self.session.link(), Link::Organization(_)) {
                self.shared.counters.record_organization_segment(content);
            }
            let release_at = self.schedule_segment(ciphertext.len(), now);
            if release_at <= now && self.machine.poll_timeout().is_none() {
                ciphertext = &ciphertext[self.socket.write_bytes(context, ciphertext)?..];
            }
            if !ciphertext.is_empty() {
                self.machine.hold_segment(ciphertext, release_at.into_std());
            }
            Ok(true)
        })
    }

    /// Returns when a segment may be written under the injected bandwidth limit and delay.
    fn schedule_segment(&mut self, byte_count: usize, now: Instant) -> Instant {
        let Conditions { delay, jitter, egress_bytes_per_second, .. } = self.conditions;
        if delay.is_zero() && jitter.is_zero() && egress_bytes_per_second.is_none() {
            return now;
        }
        // The segment may hold frames that another thread queued after `now`.
        let now = Instant::now();
        let mut sent_at = now;
        if let Some(rate) = egress_bytes_per_second {
            sent_at = self.shared.faults.egress.reserve(now, byte_count, rate);
            self.next_encrypt_at = sent_at - RATE_LIMIT_LOOKAHEAD;
        }
        sent_at + delay + self.shared.faults.draw_jitter(jitter, now)
    }

    /// Makes at most one socket read, and returns the number of bytes that it gave.
    fn read_socket(&mut self, context: &mut Context<'_>, now: Instant) -> io::Result<usize> {
        let is_held = self.conditions.is_inbound_blocked || self.next_read_at > now;
        if is_held || self.session.is_reading_paused() {
            return Ok(0);
        }
        let rate = self.conditions.ingress_bytes_per_second;
        let byte_limit = rate.map_or(MAX_READ_BYTES, |rate| {
            ((rate / 100) as usize).clamp(MIN_THROTTLED_READ_BYTES, MAX_READ_BYTES)
        });
        READ_BUFFER.with_borrow_mut(|buffer| {
            let space = &mut buffer[READ_HEADROOM_BYTES..][..byte_limit];
            let byte_count @ 1.. = self.socket.read_bytes(context, space)? else { return Ok(0) };
            if let Some(rate) = rate {
                let received_at = self.shared.faults.ingress.reserve(now, byte_count, rate);
                self.next_read_at = received_at - RATE_LIMIT_LOOKAHEAD;
            }
            let received =
                self.machine.handle_ciphertext(&mut buffer[..READ_HEADROOM_BYTES + byte_count])?;
            self.session.record_receipt(received, byte_count);
            Ok(byte_count)
        })
    }

    /// Gives each run of consecutive frames of one channel to its handler, and completes requests.
    fn execute_actions(&mut self) -> io::Result<()> {
        let (mut batch, mut batch_channel_number) = (Vec::new(), 0);
        while let Some(action) = self.machine.poll_action()? {
            let DecodedFrame { channel, kind, payload } = match action {
                Action::Dispatch(frame) => frame,
                Action::RecordRelease { is_supported } => {
                    record_release(&self.shared, self.session.info(), is_supported)?;
                    continue;
                }
            };
            let is_response = matches!(kind, FrameKind::Response(_) | FrameKind::NoResponse(_));
            if is_response || channel.number != batch_channel_number {
                self.deliver_batch(batch_channel_number, std::mem::take(&mut batch));
                batch_channel_number = channel.number;
            }
            match kind {
                FrameKind::OneWay => batch.push(Frame { payload, responder: None }),
                FrameKind::Request(id) => {
                    let responder = Some(Responder::new(self.session.clone(), channel, id));
                    batch.push(Frame { payload, responder });
                }
                FrameKind::Response(id) => self.session.complete_request(id, Ok(payload)),
                FrameKind::NoResponse(id) => {
                    self.session.complete_request(id, Err(TransportError::NoResponse));
                }
            }
        }
        self.deliver_batch(batch_channel_number, batch);
        Ok(())
    }

    fn deliver_batch(&self, channel_number: u8, frames: Vec<Frame>) {
        if !frames.is_empty()
            && !self.session.is_closed()
            && let Some(handler) = self.shared.handlers.get(channel_number, &self.session)
        {
            handler.handle_frames(&self.session, frames);
        }
    }
}
