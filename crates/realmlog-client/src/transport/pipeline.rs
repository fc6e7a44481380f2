//! A pipelined HTTP/1.1 connection that carries only submissions, matched to responses by id.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::header::CONTENT_LENGTH;
use http::{HeaderValue, StatusCode};
use tokio::sync::{mpsc, oneshot};

use super::address::Address;
use super::channel::{Protocol, Socket};
use super::{MAX_RESPONSE_BYTES, Response};
use crate::pipelining::{
    MAX_HEAD_BYTES, MAX_HEADERS, PipelineSocket, REQUEST_ID_HEADER, parse_decimal,
};
use crate::{BATCH_PATH, LEADER_HEADER};

/// Requests that wait for the connection's task. Further callers wait for space.
const MAX_QUEUED_REQUESTS: usize = 8_192;
/// Requests that the task takes from that queue at a time.
const REQUESTS_PER_POLL: usize = 64;

type ResponseSender = oneshot::Sender<Response<Bytes>>;

pub(super) struct Pipeline(mpsc::Sender<(Vec<u8>, ResponseSender)>);

impl Protocol for Pipeline {
    const ALPN_NAME: &[u8] = b"http/1.1";

    async fn start(socket: impl Socket, address: &Address) -> io::Result<Self> {
        let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let head = format!("POST {BATCH_PATH} HTTP/1.1\r\nhost: {}\r\n", address.authority);
        let mut driver = Driver {
            socket: PipelineSocket::new(socket),
            head,
            requests,
            in_flight: BTreeMap::new(),
            next_id: 0,
        };
        tokio::spawn(poll_fn(move |context| driver.poll_connection(context)));
        Ok(Self(sender))
    }

    fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

impl Pipeline {
    pub async fn send_request(&self, body: Vec<u8>) -> io::Result<Response<Bytes>> {
        let (sender, receiver) = oneshot::channel();
        // A failure drops `sender`, which the next line reports.
        let _ = self.0.send((body, sender)).await;
        receiver.await.map_err(|_| io::Error::other("the connection ended before the response"))
    }
}

struct Driver<S> {
    socket: PipelineSocket<S>,
    head: String,
    requests: mpsc::Receiver<(Vec<u8>, ResponseSender)>,
    in_flight: BTreeMap<u64, ResponseSender>,
    next_id: u64,
}

impl<S: Socket> Driver<S> {
    /// Returns `Ready` when the connection fails or its [`Pipeline`] is dropped.
    fn poll_connection(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            let mut batch = Vec::new();
            while self.socket.has_output_space()
                && self.requests.poll_recv_many(context, &mut batch, REQUESTS_PER_POLL).is_ready()
            {
                if batch.is_empty() {
                    return Poll::Ready(Ok(()));
                }
                batch.drain(..).for_each(|(body, sender)| self.queue_request(&body, sender));
            }
            let was_full = !self.socket.has_output_space();
            if self.socket.poll_flush(context, self.in_flight.len())?.is_ready() && was_full {
                context.waker().wake_by_ref();
            }
            if ready!(self.socket.poll_read(context))? == 0 {
                return Poll::Ready(Ok(()));
            }
            while self.deliver_response()? {}
        }
    }

    fn queue_request(&mut self, body: &[u8], sender: ResponseSender) {
        self.socket.queue_message(&self.head, Some(self.next_id), body);
        self.in_flight.insert(self.next_id, sender);
        self.next_id += 1;
    }

    /// Passes the first response in the input to its caller. Returns `false` if it is incomplete.
    fn deliver_response(&mut self) -> io::Result<bool> {
        let (input, mut headers) = (self.socket.get_input(), [httparse::EMPTY_HEADER; MAX_HEADERS]);
        let mut head = httparse::Response::new(&mut headers);
        let head_length = match head.parse(input).map_err(io::Error::other)? {
            httparse::Status::Complete(length) => length,
            httparse::Status::Partial if input.len() < MAX_HEAD_BYTES => return Ok(false),
            httparse::Status::Partial => return Err(io::ErrorKind::InvalidData.into()),
        };
        let find_header = |name: &str| {
            Some(head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?.value)
        };
        let body_length = find_header(CONTENT_LENGTH.as_str()).and_then(parse_decimal::<usize>);
        let end = head_length
            + body_length
                .filter(|length| *length <= MAX_RESPONSE_BYTES)
                .ok_or(io::ErrorKind::InvalidData)?;
        let Some(body) = input.get(head_length..end).map(Bytes::copy_from_slice) else {
            return Ok(false);
        };
        let status =
            StatusCode::from_u16(head.code.unwrap_or_default()).map_err(io::Error::other)?;
        let leader_url =
            find_header(LEADER_HEADER).and_then(|url| HeaderValue::from_bytes(url).ok());
        let sender = match find_header(REQUEST_ID_HEADER) {
            Some(id) => parse_decimal(id).and_then(|id| self.in_flight.remove(&id)),
            // A proxy that does not repeat the id answers in order.
            None => self.in_flight.pop_first().map(|(_, sender)| sender),
        };
        let body = if status.is_success() { Ok(body) } else { Err((status, body)) };
        // The caller may have timed out.
        let _ = sender.ok_or(io::ErrorKind::InvalidData)?.send(Response { leader_url, body });
        self.socket.consume_input(end);
        Ok(true)
    }
}
