//! An HTTP/2 connection, for reads, subscriptions and large submissions.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use h2::RecvStream;
use h2::client::{ResponseFuture, SendRequest};
use http::{Method, Request};
use tokio::task::JoinHandle;

use super::address::Address;
use super::channel::{Protocol, Socket};
use super::{MAX_RESPONSE_BYTES, Response};
use crate::LEADER_HEADER;
use crate::coalescing::wrap_socket;

/// Bytes that the server may send on one stream before the caller reads them.
const STREAM_WINDOW_BYTES: u32 = 256 * 1024;
/// The HTTP/2 maximum, so that a paused subscription does not block the other streams.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;

pub(super) struct Http2 {
    sender: SendRequest<Bytes>,
    driver: JoinHandle<io::Result<()>>,
    /// Set when the connection takes no new streams, although open ones may continue.
    is_exhausted: AtomicBool,
}

impl Protocol for Http2 {
    const ALPN_NAME: &[u8] = b"h2";

    async fn start(socket: impl Socket, _: &Address) -> io::Result<Self> {
        let (socket, flusher) = wrap_socket(socket, Bytes::new());
        let (sender, connection) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_local_error_reset_streams(None)
            .enable_push(false)
            .handshake(socket)
            .await
            .map_err(io::Error::other)?;
        let driver = tokio::spawn(flusher.drive_connection(connection));
        Ok(Self { sender, driver, is_exhausted: AtomicBool::new(false) })
    }

    fn is_closed(&self) -> bool {
        self.driver.is_finished() || self.is_exhausted.load(Ordering::Relaxed)
    }
}

impl Http2 {
    /// Returns once the headers of a successful response, or all of another one, have arrived.
    pub async fn send_request(
        &self,
        request: Request<()>,
        body: Bytes,
    ) -> io::Result<Response<RecvStream>> {
        // Any node serves reads, so only a write moves the client to the leader.
        let is_write = request.method() == Method::POST;
        let started = self.start_request(request, body).await;
        self.is_exhausted.fetch_or(started.is_err(), Ordering::Relaxed);
        let (head, stream) =
            started.map_err(io::Error::other)?.await.map_err(io::Error::other)?.into_parts();
        let body = match head.status.is_success() {
            true => Ok(stream),
            false => Err((head.status, read_body(stream, MAX_RESPONSE_BYTES).await?)),
        };
        Ok(Response {
            leader_url: head.headers.get(LEADER_HEADER).filter(|_| is_write).cloned(),
            body,
        })
    }

    async fn start_request(
        &self,
        request: Request<()>,
        body: Bytes,
    ) -> Result<ResponseFuture, h2::Error> {
        let (response, mut stream) =
            self.sender.clone().ready().await?.send_request(request, body.is_empty())?;
        if !body.is_empty() {
            stream.send_data(body, true)?;
        }
        Ok(response)
    }
}

/// Returns the next piece of a response body, or `None` at its end.
pub(crate) async fn read_chunk(stream: &mut RecvStream) -> io::Result<Option<Bytes>> {
    let Some(chunk) = stream.data().await.transpose().map_err(io::Error::other)? else {
        return Ok(None);
    };
    stream.flow_control().release_capacity(chunk.len()).map_err(io::Error::other)?;
    Ok(Some(chunk))
}

/// Reads a whole response body of at most `max_bytes`.
pub(super) async fn read_body(mut stream: RecvStream, max_bytes: usize) -> io::Result<Bytes> {
    let first_chunk = read_chunk(&mut stream).await?.unwrap_or_default();
    if stream.is_end_stream() {
        return Ok(first_chunk);
    }
    let mut body = first_chunk.to_vec();
    while let Some(chunk) = read_chunk(&mut stream).await? {
        body.extend_from_slice(&chunk);
        if body.len() > max_bytes {
            return Err(io::Error::other(format!("the response exceeds {max_bytes} bytes")));
        }
    }
    Ok(body.into())
}
