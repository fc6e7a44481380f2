//! The task that moves one session's bytes between its queues, TLS and the socket.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, BufRead, IoSlice, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

use crate::error::TransportError;
use crate::faults::Conditions;
use crate::framing::{DecodedFrame, Decoder, FrameKind, Received};
use crate::handler::Frame;
use crate::link::Link;
use crate::release_probe::ReleaseProbe;
use crate::session::{Responder, Session};
use crate::tick::TickSocket;
use crate::tls::TlsStream;
use crate::transport::Shared;

const READ_BUFFER_BYTES: usize = 256 << 10;
const MIN_THROTTLED_READ_BYTES: usize = 2 << 10;
/// The plaintext encrypted for one socket write. A later frame of higher priority waits for it.
const SEGMENT_BYTES: usize = 128 << 10;
/// The ciphertext that an injected delay may hold, like a TCP window.
const MAX_DELAYED_BYTES: usize = 16 << 20;
/// How far a connection may run ahead of a bandwidth limit; it covers the timer's granularity.
const RATE_LIMIT_LOOKAHEAD: Duration = Duration::from_millis(4);

thread_local! {
    // Shared by all connections of a thread, so an idle connection holds no buffer.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);

}

/// Ciphertext in the TLS send buffer that may be written from `release_at` on.
struct Segment {
    byte_count: usize,
    release_at: Instant,
}

/// Writes at most `byte_limit` bytes to `socket`, without blocking.
struct LimitedWriter<'a, 'b> {
    socket: Pin<&'a mut TickSocket>,
    context: &'a mut Context<'b>,
    byte_limit: usize,
}

impl Write for LimitedWriter<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let limited = slices.iter().scan(self.byte_limit, |remaining_bytes, slice| {
            let length = slice.len().min(*remaining_bytes);
            *remaining_bytes -= length;
            (length > 0).then(|| IoSlice::new(&slice[..length]))
        });
        let result = match &limited.collect::<Vec<_>>()[..] {
            [slice] => self.socket.as_mut().poll_write(self.context, slice),
            slices => self.socket.as_mut().poll_write_vectored(self.context, slices),
        };
        match result {
            Poll::Ready(result) => result,
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) struct Connection {
    shared: Arc<Shared>,
    session: Session,
    socket: TickSocket,
    tls: rustls::Connection,
    decoder: Decoder,
    release_probe: Option<Box<ReleaseProbe>>,
    segments: VecDeque<Segment>,
    segment_bytes: usize,
    conditions: Conditions,
    faults_version: u64,
    next_encrypt_at: Instant,
    next_read_at: Instant,
    timer: Pin<Box<Sleep>>,
}

impl Connection {
    pub fn new(shared: Arc<Shared>, session: Session, stream: TlsStream) -> Self {
        let (socket, mut tls) = crate::tls::split_stream(stream);
        tls.set_buffer_limit(None);
        let now = Instant::now();
        Self {
            release_probe: ReleaseProbe::start(&shared, session.info()).map(Box::new),
            shared,
            socket: session.wrap_socket(socket),
            session,
            tls,
            decoder: Decoder::default(),
            segments: VecDeque::new(),
            segment_bytes: 0,
            conditions: Conditions::default(),
            faults_version: 0,
            next_encrypt_at: now,
            next_read_at: now,
            timer: Box::pin(tokio::time::sleep_until(now)),
        }
    }

    /// Runs until the session is closed locally (`Ok`) or the connection fails.
    pub async fn run(mut self) -> io::Result<()> {
        // Frames may have arrived in the same read as the peer's greeting.
        self.receive_ciphertext(&[])?;
        self.dispatch_frames()?;
        std::future::poll_fn(|context| self.poll_io(context)).await
    }

    fn poll_io(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.session.register_waker(context.waker());
        loop {
            if self.session.is_closed() {
                return Poll::Ready(Ok(()));
            }
            let now = Instant::now();
            self.refresh_conditions(now);
            self.write_queued(context, now)?;
            if self.read_socket(context, now)? {
                self.dispatch_frames()?;
                self.write_queued(context, Instant::now())?;
                // One read per turn keeps a fast sender from delaying the node's other tasks.
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            if self.poll_timer(context, now).is_pending() {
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
        let release_at = self.segments.front().map_or(now, |segment| segment.release_at);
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
    fn write_queued(&mut self, context: &mut Context<'_>, now: Instant) -> io::Result<()> {
        if self.conditions.is_outbound_blocked {
            return Ok(());
        }
        while self.poll_write_segments(context, now)?.is_ready()
            && self.segment_bytes < MAX_DELAYED_BYTES
            && self.next_encrypt_at <= now
            && let byte_count @ 1.. = self.encrypt_segment()?
        {
            let release_at = self.schedule_segment(byte_count, now);
            self.segment_bytes += byte_count;
            self.segments.push_back(Segment { byte_count, release_at });
        }
        Ok(())
    }

    /// Writes the segments that are due. Pending means that the socket is full.
    fn poll_write_segments(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
    ) -> Poll<io::Result<()>> {
        while let Some(segment) = self.segments.front_mut()
            && segment.release_at <= now
        {
            let socket = Pin::new(&mut self.socket);
            let mut writer = LimitedWriter { socket, context, byte_limit: segment.byte_count };
            let byte_count = match self.tls.write_tls(&mut writer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
                Ok(0) => Err(io::ErrorKind::WriteZero.into()),
                result => result,
            }?;
            let is_own_organization = self.session.is_own_organization();
            self.shared.counters.record_write(self.session.link(), is_own_organization, byte_count);
            self.segment_bytes -= byte_count;
            segment.byte_count -= byte_count;
            if segment.byte_count == 0 {
                self.segments.pop_front();
            }
            self.record_load(byte_count);
        }
        Poll::Ready(Ok(()))
    }

    fn record_load(&self, byte_count: usize) {
        if matches!(self.session.link(), Link::Organization(_)) {
            self.shared.ticker.record_traffic(byte_count);
        }
    }

    /// Encrypts queued frames, and returns the number of ciphertext bytes that no segment covers.
    fn encrypt_segment(&mut self) -> io::Result<usize> {
        match &mut self.release_probe {
            Some(probe) => probe.encoder.drain_chunks(&mut self.tls.writer(), SEGMENT_BYTES)?,
            None => self.session.drain_chunks(&mut self.tls.writer(), SEGMENT_BYTES)?,
        }
        if !self.tls.wants_write() {
            return Ok(0);
        }
        // No received record is pending here, so this only reports the buffers' lengths.
        let state = self.tls.process_new_packets().map_err(io::Error::other)?;
        Ok(state.tls_bytes_to_write() - self.segment_bytes)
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

    /// Makes at most one socket read and returns whether it gave bytes.
    fn read_socket(&mut self, context: &mut Context<'_>, now: Instant) -> io::Result<bool> {
        let is_held = self.conditions.is_inbound_blocked || self.next_read_at > now;
        if is_held || self.session.is_reading_paused() {
            return Ok(false);
        }
        let rate = self.conditions.ingress_bytes_per_second;
        let byte_limit = rate.map_or(READ_BUFFER_BYTES, |rate| {
            ((rate / 100) as usize).clamp(MIN_THROTTLED_READ_BYTES, READ_BUFFER_BYTES)
        });
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(&mut buffer[..byte_limit]);
            if Pin::new(&mut self.socket).poll_read(context, &mut buffer)?.is_pending() {
                return Ok(false);
            }
            let byte_count = buffer.filled().len();
            if byte_count == 0 {
                return Err(io::Error::other("the peer closed the connection"));
            }
            self.shared.counters.record_read(self.session.link(), byte_count);
            self.record_load(byte_count);
            if let Some(rate) = rate {
                let received_at = self.shared.faults.ingress.reserve(now, byte_count, rate);
                self.next_read_at = received_at - RATE_LIMIT_LOOKAHEAD;
            }
            self.receive_ciphertext(buffer.filled()).map(|()| true)
        })
    }

    fn receive_ciphertext(&mut self, mut ciphertext: &[u8]) -> io::Result<()> {
        let (mut received, byte_count) = (Received::default(), ciphertext.len());
        loop {
            let mut reader = self.tls.reader();
            while let Ok(plaintext) = reader.fill_buf()
                && !plaintext.is_empty()
            {
                let length = plaintext.len();
                self.decoder.push_bytes(plaintext, &mut received)?;
                reader.consume(length);
            }
            if ciphertext.is_empty() {
                self.session.record_receipt(received, byte_count);
                self.release_probe.iter_mut().for_each(|probe| probe.record_receipt(received));
                return Ok(());
            }
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(io::Error::other("the peer sent bytes after closing TLS"));
            }
            self.tls.process_new_packets().map_err(io::Error::other)?;
        }
    }

    /// Passes the received frames to an unanswered release probe. Returns those that it releases.
    fn advance_release_probe(&mut self) -> io::Result<Vec<DecodedFrame>> {
        while let Some(probe) = &mut self.release_probe
            && let Some(frame) = self.decoder.pop_frame()
        {
            if let Some(frames) = probe.handle_frame(&self.shared, self.session.info(), frame)? {
                self.release_probe = None;
                return Ok(frames);
            }
        }
        Ok(Vec::new())
    }

    /// Gives each run of consecutive frames of one channel to its handler, and completes requests.
    fn dispatch_frames(&mut self) -> io::Result<()> {
        let mut released_frames = self.advance_release_probe()?.into_iter();
        let mut batch = Vec::new();
        let mut batch_channel_number = 0;
        while let Some(DecodedFrame { channel, kind, payload }) =
            released_frames.next().or_else(|| self.decoder.pop_frame())
        {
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
