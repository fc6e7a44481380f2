//! One lazily opened HTTP/2 connection to a node.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use h2::RecvStream;
use h2::client::SendRequest;
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

use super::address::Address;
use crate::coalescing::wrap_socket;

/// Bytes that the server may send on one stream before the caller reads them.
const STREAM_WINDOW_BYTES: u32 = 256 * 1024;
/// The HTTP/2 maximum, so that a paused subscription does not block the other streams.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;

#[derive(Default)]
pub(super) struct Channel {
    open: Mutex<Option<Arc<OpenConnection>>>,
    connect_lock: tokio::sync::Mutex<()>,
    response_count: AtomicU64,
}

struct OpenConnection {
    sender: SendRequest<Bytes>,
    driver: JoinHandle<io::Result<()>>,
}

impl Channel {
    /// Sends one request and returns once the response's headers have arrived.
    pub async fn send(
        &self,
        address: &Address,
        request: Request<()>,
        body: Bytes,
    ) -> io::Result<Response<RecvStream>> {
        let connection = match self.get_open_connection() {
            Some(connection) => connection,
            None => Box::pin(self.connect(address)).await?,
        };
        let response = match start_request(connection.sender.clone(), request, body).await {
            Ok(response) => response.await.map_err(io::Error::other)?,
            Err(error) => {
                self.open.lock().take_if(|open| Arc::ptr_eq(open, &connection));
                return Err(io::Error::other(error));
            }
        };
        self.response_count.fetch_add(1, Ordering::Relaxed);
        Ok(response)
    }

    pub fn get_response_count(&self) -> u64 {
        self.response_count.load(Ordering::Relaxed)
    }

    /// Makes the next request reconnect, unless a response has arrived since `response_count` was
    /// read. TCP can take minutes to report that a peer has gone.
    pub fn reset_if_silent(&self, response_count: u64) {
        let (next_count, order) = (response_count + 1, Ordering::Relaxed);
        if self.response_count.compare_exchange(response_count, next_count, order, order).is_ok() {
            self.open.lock().take();
        }
    }

    fn get_open_connection(&self) -> Option<Arc<OpenConnection>> {
        self.open.lock().clone().filter(|connection| !connection.driver.is_finished())
    }

    async fn connect(&self, address: &Address) -> io::Result<Arc<OpenConnection>> {
        let _guard = self.connect_lock.lock().await;
        if let Some(connection) = self.get_open_connection() {
            return Ok(connection);
        }
        let socket = TcpStream::connect((address.host.as_str(), address.port)).await?;
        socket.set_nodelay(true)?;
        let connection = Arc::new(match &address.tls {
            Some((connector, name)) => {
                start_http2(connector.connect(name.clone(), socket).await?).await?
            }
            None => start_http2(socket).await?,
        });
        *self.open.lock() = Some(connection.clone());
        Ok(connection)
    }
}

async fn start_http2(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> io::Result<OpenConnection> {
    let (socket, flusher) = wrap_socket(socket);
    let (sender, connection) = h2::client::Builder::new()
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_local_error_reset_streams(None)
        .enable_push(false)
        .handshake(socket)
        .await
        .map_err(io::Error::other)?;
    Ok(OpenConnection { sender, driver: tokio::spawn(flusher.drive_connection(connection)) })
}

async fn start_request(
    sender: SendRequest<Bytes>,
    request: Request<()>,
    body: Bytes,
) -> Result<h2::client::ResponseFuture, h2::Error> {
    let (response, mut stream) = sender.ready().await?.send_request(request, body.is_empty())?;
    if !body.is_empty() {
        stream.send_data(body, true)?;
    }
    Ok(response)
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
