//! Serves one connection: in `pipeline` while it carries only submissions, and then with hyper.

use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use axum::http::{HeaderValue, Method, Request};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use realmlog_client::{BATCH_PATH, LEADER_HEADER, coalescing};
use realmlog_station::ClientId;
use tokio::io::{AsyncRead, AsyncWrite};
use tower_service::Service;

use crate::{Api, ApiState, pipeline, routes};

const MAX_CONCURRENT_STREAMS: u32 = 65_536;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// What a subscription may queue for a client that does not read.
const MAX_STREAM_BUFFER_BYTES: usize = 64 << 10;
/// An HTTP/1.1 connection that is idle this long is closed, and an HTTP/2 connection is pinged.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

impl Api {
    /// Serves HTTP/1.1 or HTTP/2 on an accepted TCP or TLS stream until the client closes it.
    /// Sets `is_deferrable` while the stream carries only submissions, which wait for the tick anyway.
    pub async fn serve_connection(
        self,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        is_deferrable: &AtomicBool,
    ) {
        let client = ClientId::generate();
        let result = async {
            let Some((socket, input)) =
                pipeline::serve_submissions(&self.state, client, socket, is_deferrable).await?
            else {
                return Ok(());
            };
            let service = service_fn(|request| self.clone().handle_request(client, request));
            let (socket, flusher) = coalescing::wrap_socket(socket, input.into());
            let connection =
                create_builder().serve_connection(TokioIo::new(socket), service).into_owned();
            flusher.drive_connection(connection).await
        };
        if let Err(error) = result.await {
            tracing::debug!(%error, "a client connection failed");
        }
    }

    async fn handle_request(
        mut self,
        client: ClientId,
        mut request: Request<Incoming>,
    ) -> Result<Response, Infallible> {
        let mut response = if request.method() == Method::POST && request.uri().path() == BATCH_PATH
        {
            routes::submit_batch(&self.state, client, request.into_body()).await.into_response()
        } else {
            request.extensions_mut().insert(client);
            Box::pin(self.router.call(request)).await?
        };
        if let Some(url) = self.state.get_leader_hint() {
            response.headers_mut().insert(LEADER_HEADER, url);
        }
        Ok(response)
    }
}

impl ApiState {
    /// Returns the leader's client URL if this node is a follower.
    pub(crate) fn get_leader_hint(&self) -> Option<HeaderValue> {
        if self.station.is_leader() { None } else { self.node.get_leader_url()?.try_into().ok() }
    }
}

fn create_builder() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_STREAM_BUFFER_BYTES)
        .auto_date_header(false);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_TIMEOUT)
        .keep_alive_timeout(IDLE_TIMEOUT)
        .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
        // A client that times out cancels all its requests at once.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_send_buf_size(MAX_STREAM_BUFFER_BYTES)
        .auto_date_header(false);
    builder
}
