//! A pipelined HTTP/1.1 connection that carries only submissions, matched to responses by id.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::CONTENT_LENGTH;
use http::{HeaderValue, StatusCode};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::address::{Address, HTTP1_ALPN, Socket};
use super::health::ConnectionActivity;
use super::shared_connect::SharedConnect;
use super::{MAX_RESPONSE_BYTES, Response};
use crate::pipelining::{
    MAX_HEAD_BYTES, MAX_HEADERS, PIPELINE_PATH, PIPELINE_PROTOCOL, PipelineSocket,
    REQUEST_ID_HEADER, parse_decimal,
};
use crate::{BATCH_PATH, LEADER_HEADER};

/// Requests that wait for the connection's task. Further callers wait for space.
const MAX_QUEUED_REQUESTS: usize = 8_192;
/// Requests that the task takes from that queue at a time.
const REQUESTS_PER_POLL: usize = 64;
/// An endpoint that has declined the upgrade is asked again after this time.
const UPGRADE_INTERVAL: Duration = Duration::from_secs(60);

type ResponseSender = oneshot::Sender<Response<Bytes>>;

/// The pipelined connection to one endpoint. It opens on first use, and again after a failure.
#[derive(Default)]
pub(super) struct PipelineSlot {
    open: Mutex<Option<Pipeline>>,
    connector: SharedConnect<Option<Pipeline>>,
    /// When the endpoint last declined the upgrade.
    declined_at: Mutex<Option<Instant>>,
}

impl PipelineSlot {
    /// Returns `None` if the endpoint is a proxy, which would serve the requests one at a time.
    pub async fn get_pipeline(&self, address: &Address) -> io::Result<Option<Pipeline>> {
        match self.get_open_pipeline() {
            None => Box::pin(self.connect(address)).await,
            pipeline => Ok(pipeline),
        }
    }

    /// Makes later requests connect again.
    pub fn discard_connection(&self) {
        self.connector.abandon_attempt();
        self.discard_open_connection();
    }

    /// Like [`Self::discard_connection`], but an attempt to connect continues.
    pub fn discard_open_connection(&self) {
        self.open.lock().take();
    }

    /// Discards the connection if it has answered no request since `start_time`.
    pub fn discard_silent_connection(&self, start_time: tokio::time::Instant) {
        self.open.lock().take_if(|pipeline| pipeline.activity.is_silent_since(start_time));
    }

    fn get_open_pipeline(&self) -> Option<Pipeline> {
        self.open.lock().clone().filter(|pipeline| !pipeline.requests.is_closed())
    }

    async fn connect(&self, address: &Address) -> io::Result<Option<Pipeline>> {
        let declined_at = *self.declined_at.lock();
        if declined_at.is_some_and(|time| time.elapsed() < UPGRADE_INTERVAL) {
            return Ok(None);
        }
        let store = |pipeline: Option<Pipeline>| {
            *self.declined_at.lock() = pipeline.is_none().then(Instant::now);
            *self.open.lock() = pipeline;
        };
        self.connector.join_attempt(Pipeline::start(address.clone()), store).await
    }
}

#[derive(Clone)]
pub(super) struct Pipeline {
    requests: mpsc::Sender<(Bytes, ResponseSender)>,
    activity: Arc<ConnectionActivity>,
}

impl Pipeline {
    async fn start(address: Address) -> io::Result<Option<Self>> {
        let mut socket = match address.open_socket(&[HTTP1_ALPN]).await {
            Ok((socket, _)) => PipelineSocket::new(socket),
            // A TLS failure: the endpoint may offer only HTTP/2. The pool reports any other cause.
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return Ok(None),
            Err(error) => return Err(error),
        };
        let head_end = format!("HTTP/1.1\r\nhost: {}\r\n", address.authority);
        if !request_upgrade(&mut socket, &head_end).await? {
            return Ok(None);
        }
        let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let head = format!("POST {BATCH_PATH} {head_end}");
        let mut driver = Driver { socket, head, requests, in_flight: BTreeMap::new(), next_id: 0 };
        tokio::spawn(poll_fn(move |context| driver.poll_connection(context)));
        let pipeline = Self { requests: sender, activity: Arc::new(ConnectionActivity::new()) };
        // A proxy can pass on the status 101 and then close the connection. A node refuses an
        // empty body at once, even without a leader, which shows that requests get through.
        Ok(pipeline.send_request(Bytes::new()).await.is_ok().then_some(pipeline))
    }

    pub async fn send_request(&self, body: Bytes) -> io::Result<Response<Bytes>> {
        let (sender, receiver) = oneshot::channel();
        self.activity.record_request();
        // A failure drops `sender`, which the next line reports.
        let _ = self.requests.send((body, sender)).await;
        let response = receiver.await.inspect(|_| self.activity.record_response());
        response.map_err(|_| io::Error::other("the connection ended before the response"))
    }
}

/// Returns whether the server switched protocols. A proxy either declines or becomes a tunnel.
async fn request_upgrade(socket: &mut PipelineSocket<Socket>, head_end: &str) -> io::Result<bool> {
    let head = format!(
        "GET {PIPELINE_PATH} {head_end}connection: upgrade\r\nupgrade: {PIPELINE_PROTOCOL}\r\n"
    );
    socket.queue_head(&head);
    poll_fn(|context| socket.poll_flush(context, 0)).await?;
    while socket.get_input().len() < MAX_HEAD_BYTES {
        if poll_fn(|context| socket.poll_read(context)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut response = httparse::Response::new(&mut headers);
        match response.parse(socket.get_input()) {
            Ok(httparse::Status::Partial) => {}
            Ok(httparse::Status::Complete(length))
                if response.code == Some(StatusCode::SWITCHING_PROTOCOLS.as_u16()) =>
            {
                socket.consume_input(length);
                return Ok(true);
            }
            _ => break,
        }
    }
    Ok(false)
}

struct Driver {
    socket: PipelineSocket<Socket>,
    head: String,
    requests: mpsc::Receiver<(Bytes, ResponseSender)>,
    in_flight: BTreeMap<u64, ResponseSender>,
    next_id: u64,
}

impl Driver {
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
        let id = find_header(REQUEST_ID_HEADER).and_then(parse_decimal);
        let sender = id.and_then(|id| self.in_flight.remove(&id));
        let body = if status.is_success() { Ok(body) } else { Err((status, body)) };
        // The caller may have timed out.
        let _ = sender.ok_or(io::ErrorKind::InvalidData)?.send(Response { leader_url, body });
        self.socket.consume_input(end);
        Ok(true)
    }
}
