//! The connections to one endpoint for everything but pipelined submissions.
//!
//! A node needs one HTTP/2 connection. A proxy needs several: it allows about 100 streams on each,
//! or speaks only HTTP/1.1.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use h2::RecvStream;
use http::{Request, Response};
use hyper::body::Incoming;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::address::{Address, HTTP1_ALPN, HTTP2_ALPN};
use super::http1::{self, Http1};
use super::http2::{self, Http2};
use super::shared_connect::SharedConnect;
use super::{MAX_RESPONSE_BYTES, Traffic};

/// HTTP/1.1 requests that wait for their response's headers, and idle HTTP/1.1 connections. Open
/// subscriptions do not count. A default nginx worker has 512 connections, two for each request.
const MAX_HTTP1_REQUESTS: usize = 64;
/// Further such requests of each [`Traffic`], which a stalled station's submissions cannot displace.
const RESERVED_HTTP1_REQUESTS: usize = 8;
/// The limit on both together, however many stations there are.
const MAX_TOTAL_HTTP1_REQUESTS: usize = 160;

type IdleConnections = Arc<Mutex<Vec<Http1>>>;

pub(super) struct Pool {
    /// Each open stream holds a reference to its connection.
    http2_connections: Mutex<Vec<Arc<Http2>>>,
    connector: SharedConnect<Option<Arc<Http2>>>,
    lacks_http2: AtomicBool,
    idle_http1_connections: IdleConnections,
    http1_permits: Semaphore,
    total_http1_permits: Semaphore,
    reserved_http1_permits: Mutex<HashMap<Traffic, Arc<Semaphore>>>,
}

/// The body of a response that is still arriving.
pub(crate) struct ResponseBody(Source);

enum Source {
    Http2 { stream: RecvStream, _connection: Arc<Http2> },
    Http1 { body: Incoming, connection: Option<Http1>, idle_connections: IdleConnections },
}

impl Pool {
    pub fn new() -> Self {
        Self {
            http2_connections: Mutex::default(),
            connector: SharedConnect::default(),
            lacks_http2: AtomicBool::new(false),
            idle_http1_connections: IdleConnections::default(),
            http1_permits: Semaphore::new(MAX_HTTP1_REQUESTS),
            total_http1_permits: Semaphore::new(MAX_TOTAL_HTTP1_REQUESTS),
            reserved_http1_permits: Mutex::default(),
        }
    }

    /// Returns once the response's headers have arrived.
    pub async fn send_request(
        &self,
        address: &Address,
        request: Request<Bytes>,
        traffic: Traffic,
    ) -> io::Result<Response<ResponseBody>> {
        let connection = match self.find_http2_connection() {
            None => Box::pin(self.connect_http2(address)).await?,
            connection => connection,
        };
        let Some(connection) = connection else {
            let result = Box::pin(self.send_over_http1(address, request, traffic)).await;
            // A node that was stopping can have failed the HTTP/2 handshake.
            return result.inspect_err(|_| self.lacks_http2.store(false, Ordering::Relaxed));
        };
        let response = connection.send_request(request).await?;
        Ok(response.map(|stream| ResponseBody(Source::Http2 { stream, _connection: connection })))
    }

    /// Makes later requests connect again. Open responses continue.
    pub fn discard_connections(&self) {
        self.connector.abandon_attempt();
        self.discard_open_connections();
    }

    /// Like [`Self::discard_connections`], but an attempt to connect continues.
    pub fn discard_open_connections(&self) {
        self.http2_connections.lock().clear();
        self.idle_http1_connections.lock().clear();
    }

    /// Discards the HTTP/2 connections that have answered no request since `start_time`. A timeout
    /// closes an HTTP/1.1 connection by itself.
    pub fn discard_silent_connections(&self, start_time: Instant) {
        let mut connections = self.http2_connections.lock();
        connections.retain(|connection| !connection.activity.is_silent_since(start_time));
    }

    fn find_http2_connection(&self) -> Option<Arc<Http2>> {
        let mut connections = self.http2_connections.lock();
        connections.retain(|connection| !connection.is_closed());
        connections.iter().find(|connection| has_free_stream(connection)).cloned()
    }

    /// Returns `None` if the endpoint has no HTTP/2.
    async fn connect_http2(&self, address: &Address) -> io::Result<Option<Arc<Http2>>> {
        while !self.lacks_http2.load(Ordering::Relaxed) {
            let address = address.clone();
            let connect = async move {
                Ok(match address.open_socket(&[HTTP2_ALPN, HTTP1_ALPN]).await? {
                    (socket, true) => Http2::start(socket).await.ok().map(Arc::new),
                    (_, false) => None,
                })
            };
            let store = |connection: Option<Arc<Http2>>| {
                self.lacks_http2.store(connection.is_none(), Ordering::Relaxed);
                self.http2_connections.lock().extend(connection);
            };
            let connection = self.connector.join_attempt(connect, store).await?;
            // The other callers may have taken all its streams.
            if connection.as_ref().is_none_or(has_free_stream) {
                return Ok(connection);
            }
            drop(connection);
            if let Some(connection) = self.find_http2_connection() {
                return Ok(Some(connection));
            }
        }
        Ok(None)
    }

    async fn send_over_http1(
        &self,
        address: &Address,
        request: Request<Bytes>,
        traffic: Traffic,
    ) -> io::Result<Response<ResponseBody>> {
        let create_permits = || Arc::new(Semaphore::new(RESERVED_HTTP1_REQUESTS));
        let reserved_permits = self
            .reserved_http1_permits
            .lock()
            .entry(traffic)
            .or_insert_with(create_permits)
            .clone();
        let permit = tokio::select! {
            biased;
            permit = self.http1_permits.acquire() => permit,
            permit = reserved_permits.acquire() => permit,
        };
        let _permit = permit.expect("the semaphores are never closed");
        let _total_permit = self.total_http1_permits.acquire().await;
        let mut connection = self.take_http1_connection(address).await?;
        let response = connection.send_request(request).await?;
        let (connection, idle_connections) =
            (Some(connection), self.idle_http1_connections.clone());
        Ok(response.map(|body| ResponseBody(Source::Http1 { body, connection, idle_connections })))
    }

    async fn take_http1_connection(&self, address: &Address) -> io::Result<Http1> {
        loop {
            let Some(mut connection) = self.idle_http1_connections.lock().pop() else { break };
            if connection.wait_until_ready().await {
                return Ok(connection);
            }
        }
        Http1::start(address.open_socket(&[HTTP1_ALPN]).await?.0).await
    }
}

fn has_free_stream(connection: &Arc<Http2>) -> bool {
    Arc::strong_count(connection) <= connection.get_stream_limit()
}

/// Returns the next piece of a response body, or `None` at its end.
pub(crate) async fn read_chunk(body: &mut ResponseBody) -> io::Result<Option<Bytes>> {
    match &mut body.0 {
        Source::Http2 { stream, .. } => http2::read_chunk(stream).await,
        Source::Http1 { body, connection, idle_connections } => {
            let chunk = http1::read_chunk(body).await?;
            let mut idle_connections = idle_connections.lock();
            if chunk.is_none() && idle_connections.len() < MAX_HTTP1_REQUESTS {
                idle_connections.extend(connection.take());
            }
            Ok(chunk)
        }
    }
}

/// Reads a whole response body, however long it takes, unless it pauses for `idle_timeout`.
pub(super) async fn read_body(mut body: ResponseBody, idle_timeout: Duration) -> io::Result<Bytes> {
    let mut chunks = Vec::new();
    let mut byte_count = 0;
    while let Some(chunk) = timeout(idle_timeout, read_chunk(&mut body)).await?? {
        byte_count += chunk.len();
        if byte_count > MAX_RESPONSE_BYTES {
            return Err(io::Error::other(format!(
                "the response exceeds {MAX_RESPONSE_BYTES} bytes"
            )));
        }
        chunks.push(chunk);
    }
    Ok(if chunks.len() == 1 { chunks.swap_remove(0) } else { chunks.concat().into() })
}
