//! The socket handling of pipelined HTTP/1.1 submissions. The client and the server both use it.
//!
//! A socket write and the wake-up that it causes cost more than ten submissions. So a connection
//! with many requests in flight holds its output until it has a share of them, which adds about
//! that share to their latency. A connection with few requests writes at once.

use std::io::{self, Write};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, Sleep, sleep};

/// After the upgrade, a request with this header, a decimal number, may be answered out of order.
/// The response repeats it.
pub const REQUEST_ID_HEADER: &str = "realmlog-request-id";
/// The target of the request for [`PIPELINE_PROTOCOL`].
pub const PIPELINE_PATH: &str = "/v1/pipeline";
/// The `Upgrade` token with which a client learns that no HTTP proxy will serialize its requests.
pub const PIPELINE_PROTOCOL: &str = "realmlog-pipeline";
/// Larger submissions use the general HTTP stack, where they do not hold up small ones.
pub const MAX_PIPELINED_BODY_BYTES: usize = 128 << 10;
/// Bytes in the start line and headers of one message.
pub const MAX_HEAD_BYTES: usize = 16 << 10;
/// Headers in one message.
pub const MAX_HEADERS: usize = 32;
/// What each buffer of an idle connection keeps.
pub const MAX_IDLE_BUFFER_BYTES: usize = 8 << 10;

/// Output is written once it holds one in this many of the requests in flight.
const FLUSH_DIVISOR: usize = 8;
/// The longest that output is held, which matters when the requests in flight are stalled.
const MAX_FLUSH_DELAY: Duration = Duration::from_millis(1);
/// Output of this size is written at once, and no message is added until it has been.
const MAX_OUTPUT_BYTES: usize = 64 << 10;
const MIN_READ_BYTES: usize = 4 << 10;
const MAX_READ_BYTES: usize = 64 << 10;

/// A socket with an input buffer and an adaptively flushed output buffer.
pub struct PipelineSocket<S> {
    socket: S,
    input: Vec<u8>,
    consumed_length: usize,
    read_size: usize,
    output: Vec<u8>,
    written_length: usize,
    unwritten_message_count: usize,
    is_flushing: bool,
    flush_timer: Pin<Box<Sleep>>,
    is_timer_set: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> PipelineSocket<S> {
    /// Wraps `socket`.
    pub fn new(socket: S) -> Self {
        Self {
            socket,
            input: Vec::new(),
            consumed_length: 0,
            read_size: MIN_READ_BYTES,
            output: Vec::new(),
            written_length: 0,
            unwritten_message_count: 0,
            is_flushing: false,
            flush_timer: Box::pin(sleep(Duration::ZERO)),
            is_timer_set: false,
        }
    }

    /// Returns the socket and the input that has not been consumed.
    pub fn into_parts(mut self) -> (S, Vec<u8>) {
        (self.socket, self.input.split_off(self.consumed_length))
    }

    /// Returns the input that has not been consumed.
    pub fn get_input(&self) -> &[u8] {
        &self.input[self.consumed_length..]
    }

    /// Drops the first `length` bytes of the input.
    pub fn consume_input(&mut self, length: usize) {
        self.consumed_length += length;
    }

    /// Appends one read to the input and returns its length, which is 0 at the end of the stream.
    pub fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        self.input.drain(..std::mem::take(&mut self.consumed_length));
        self.input.reserve(self.read_size);
        let length = ready!(pin!(self.socket.read_buf(&mut self.input)).poll(context))?;
        self.read_size = self.read_size.max(2 * length).min(MAX_READ_BYTES);
        Poll::Ready(Ok(length))
    }

    /// Frees the capacity that a burst has left in the buffers.
    pub fn shrink_buffers(&mut self) {
        self.input.drain(..std::mem::take(&mut self.consumed_length));
        self.input.shrink_to(MAX_IDLE_BUFFER_BYTES.max(2 * self.input.len()));
        self.output.shrink_to(MAX_IDLE_BUFFER_BYTES);
        self.read_size = MIN_READ_BYTES;
    }

    /// Returns the size of the input buffer.
    pub fn get_input_capacity(&self) -> usize {
        self.input.capacity()
    }

    /// Returns the bytes in the output buffer if the socket has not taken all of them, or else 0.
    pub fn count_blocked_bytes(&self) -> usize {
        if self.is_flushing { self.output.len() } else { 0 }
    }

    /// Returns whether the output can take another message.
    pub fn has_output_space(&self) -> bool {
        self.output.len() < MAX_OUTPUT_BYTES
    }

    /// Appends a message. `head` is the start line and any headers, each ended with CRLF.
    pub fn queue_message(&mut self, head: &str, request_id: Option<u64>, body: &[u8]) {
        self.output.extend_from_slice(head.as_bytes());
        let length = body.len();
        let result = match request_id {
            Some(id) => {
                write!(self.output, "{REQUEST_ID_HEADER}: {id}\r\ncontent-length: {length}\r\n\r\n")
            }
            None => write!(self.output, "content-length: {length}\r\n\r\n"),
        };
        result.expect("writing to a Vec succeeds");
        self.output.extend_from_slice(body);
        self.unwritten_message_count += 1;
    }

    /// Like [`Self::queue_message`], for a message that cannot have a body.
    pub fn queue_head(&mut self, head: &str) {
        self.output.extend([head, "\r\n"].concat().as_bytes());
        self.unwritten_message_count += 1;
    }

    /// Writes the output when it is due, given `in_flight_count` unanswered requests. Returns
    /// `Ready` once nothing is left to write.
    pub fn poll_flush(
        &mut self,
        context: &mut Context<'_>,
        in_flight_count: usize,
    ) -> Poll<io::Result<()>> {
        if self.output.is_empty() {
            return Poll::Ready(Ok(()));
        }
        if !self.is_flushing
            && self.has_output_space()
            && self.unwritten_message_count < in_flight_count / FLUSH_DIVISOR
        {
            if !std::mem::replace(&mut self.is_timer_set, true) {
                self.flush_timer.as_mut().reset(Instant::now() + MAX_FLUSH_DELAY);
            }
            ready!(self.flush_timer.as_mut().poll(context));
        }
        self.is_flushing = true;
        while self.written_length < self.output.len() {
            match ready!(
                Pin::new(&mut self.socket).poll_write(context, &self.output[self.written_length..])
            )? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.written_length += length,
            }
        }
        ready!(Pin::new(&mut self.socket).poll_flush(context))?;
        self.output.clear();
        self.output.shrink_to(2 * MAX_OUTPUT_BYTES);
        (self.written_length, self.unwritten_message_count) = (0, 0);
        (self.is_flushing, self.is_timer_set) = (false, false);
        Poll::Ready(Ok(()))
    }
}

/// Parses a header value that consists only of decimal digits.
pub fn parse_decimal<T: std::str::FromStr>(value: &[u8]) -> Option<T> {
    str::from_utf8(value).ok().filter(|_| value.iter().all(u8::is_ascii_digit))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn output_is_held_only_while_many_other_requests_are_in_flight() {
        let (near_end, _far_end) = tokio::io::duplex(MAX_OUTPUT_BYTES);
        let mut socket = PipelineSocket::new(near_end);
        for (message_count, in_flight_count, expected_delay) in
            [(1, 15, Duration::ZERO), (9, 80, MAX_FLUSH_DELAY), (10, 80, Duration::ZERO)]
        {
            (0..message_count).for_each(|_| socket.queue_message("", None, b""));
            let start = Instant::now();
            poll_fn(|context| socket.poll_flush(context, in_flight_count)).await.unwrap();
            assert_eq!(start.elapsed(), expected_delay);
        }
    }
}
