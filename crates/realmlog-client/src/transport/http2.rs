//! An HTTP/2 connection, for reads, subscriptions and large submissions.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use h2::{Ping, RecvStream};
use http::{Request, Response};
use tokio::task::JoinHandle;

use super::address::Socket;
use super::health::ConnectionActivity;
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
    pub activity: ConnectionActivity,
}

impl Http2 {
    /// Returns once the server has answered a ping, which follows its settings. Fails if the
    /// server does not speak HTTP/2.
    pub async fn start(socket: Socket) -> Result<Self, h2::Error> {
        let (socket, flusher) = wrap_socket(socket, Bytes::new());
        let (sender, mut connection) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_local_error_reset_streams(None)
            .enable_push(false)
            .handshake(socket)
            .await?;
        let mut pings = connection.ping_pong().expect("the first call returns the handle");
        let driver = tokio::spawn(flusher.drive_connection(connection));
        pings.ping(Ping::opaque()).await?;
        Ok(Self {
            sender,
            driver,
            is_exhausted: AtomicBool::new(false),
            activity: ConnectionActivity::new(),
        })
    }

    pub fn is_closed(&self) -> bool {
        self.driver.is_finished() || self.is_exhausted.load(Ordering::Relaxed)
    }

    /// Returns how many streams the server allows at a time.
    pub fn get_stream_limit(&self) -> usize {
        self.sender.current_max_send_streams()
    }

    /// Returns once the response's headers have arrived.
    pub async fn send_request(&self, request: Request<Bytes>) -> io::Result<Response<RecvStream>> {
        self.activity.record_request();
        let started = self.start_request(request).await;
        self.is_exhausted.fetch_or(started.is_err(), Ordering::Relaxed);
        let response = started.map_err(io::Error::other)?.await.map_err(io::Error::other)?;
        self.activity.record_response();
        Ok(response)
    }

    async fn start_request(&self, request: Request<Bytes>) -> Result<ResponseFuture, h2::Error> {
        let (head, body) = request.into_parts();
        let mut sender = self.sender.clone().ready().await?;
        let (response, mut stream) =
            sender.send_request(Request::from_parts(head, ()), body.is_empty())?;
        if !body.is_empty() {
            stream.send_data(body, true)?;
        }
        Ok(response)
    }
}

/// Returns the next piece of a response body, or `None` at its end.
pub(super) async fn read_chunk(stream: &mut RecvStream) -> io::Result<Option<Bytes>> {
    let Some(chunk) = stream.data().await.transpose().map_err(io::Error::other)? else {
        return Ok(None);
    };
    stream.flow_control().release_capacity(chunk.len()).map_err(io::Error::other)?;
    Ok(Some(chunk))
}
