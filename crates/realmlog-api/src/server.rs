//! Serves one connection: in `pipeline` while it carries only submissions, and then with hyper.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderValue, Method, Request};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use realmlog_client::{BATCH_PATH, LEADER_HEADER, coalescing};
use realmlog_station::ClientId;
use realmlog_transport::IoThreads;
use tokio::io::{AsyncRead, AsyncWrite};
use tower_service::Service;

use crate::body_memory::BodyKind;
use crate::connections::ClientConnection;
use crate::placement::Placement;
use crate::request_limits::{
    charge_response, classify_response, is_compressed_batch, receive_request,
};
use crate::{Api, ApiState, pipeline, routes};

const MAX_CONCURRENT_STREAMS: u32 = 65_536;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// What a subscription may queue for a client that does not read.
const MAX_STREAM_BUFFER_BYTES: usize = 64 << 10;
/// An HTTP/1.1 connection that is idle this long is closed, and an HTTP/2 connection is pinged.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

impl Api {
    /// Runs `serve` for an accepted socket, on threads that suit its traffic. The task is dropped
    /// when the node needs the connection's resources.
    pub fn spawn_connection<Task: Future<Output = ()> + Send + 'static>(
        &self,
        io_threads: IoThreads,
        serve: impl FnOnce(Arc<ClientConnection>) -> Task,
    ) {
        let placement = Placement::new(io_threads, self.state.heavy_runtime.clone());
        self.state.connections.spawn_connection(placement, serve);
    }

    /// Closes the connections that have been idle for longest, until at most `max_count` are open.
    pub async fn close_excess_connections(&self, max_count: usize) {
        self.state.connections.close_excess_connections(max_count).await;
    }

    /// Serves HTTP/1.1 or HTTP/2 on an accepted TCP or TLS stream from `address` until the client closes it.
    pub async fn serve_connection(
        self,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        address: IpAddr,
        connection: &Arc<ClientConnection>,
    ) {
        let client = ClientId::generate_for_address(address);
        let result = async {
            let Some((socket, input)) =
                pipeline::serve_submissions(&self.state, client, socket, connection).await?
            else {
                return Ok(());
            };
            let service = service_fn(|request| {
                self.clone().handle_request(client, connection.clone(), request)
            });
            let (socket, flusher) = coalescing::wrap_socket(socket, input.into());
            let connection = create_builder(connection.placement.clone())
                .serve_connection(TokioIo::new(socket), service)
                .into_owned();
            flusher.drive_connection(connection).await
        };
        if let Err(error) = result.await {
            tracing::debug!(%error, "a client connection failed");
        }
    }

    async fn handle_request(
        self,
        client: ClientId,
        connection: Arc<ClientConnection>,
        request: Request<Incoming>,
    ) -> Result<Response, Infallible> {
        let state = self.state.clone();
        let mut response = match receive_request(&connection, request).await {
            Ok((request, open_request)) => {
                let kind = classify_response(request.method(), request.uri().path());
                let respond = async move {
                    let response = self.call_route(client, &connection, request).await;
                    charge_response(response, open_request, kind).await
                };
                match kind {
                    // The charge runs there too, or responses would accumulate while this runtime is busy.
                    BodyKind::ReadResponse => state.read_pool.runtime.run_task(respond).await,
                    _ => respond.await,
                }
            }
            Err(response) => *response,
        };
        if let Some(url) = state.get_leader_hint() {
            response.headers_mut().insert(LEADER_HEADER, url);
        }
        Ok(response)
    }

    async fn call_route(
        mut self,
        client: ClientId,
        connection: &ClientConnection,
        mut request: Request<Bytes>,
    ) -> Response {
        if request.method() == Method::POST && request.uri().path() == BATCH_PATH {
            if !is_compressed_batch(request.uri())
                && let Err(error) = routes::check_query_is_empty(request.uri())
            {
                return error.into_response();
            }
            let body = request.into_body();
            return routes::submit_batch(&self.state, client, connection, body)
                .await
                .into_response();
        }
        request.extensions_mut().insert(client);
        let Ok(response) = Box::pin(self.router.call(request.map(Body::from))).await;
        response
    }
}

impl ApiState {
    /// Returns the leader's client URL if this node is a follower.
    pub(crate) fn get_leader_hint(&self) -> Option<HeaderValue> {
        if self.station.is_leader() { None } else { self.node.get_leader_url()?.try_into().ok() }
    }
}

fn create_builder(executor: Placement) -> Builder<Placement> {
    let mut builder = Builder::new(executor);
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        // Otherwise hyper copies a whole body, and the copy escapes the memory budget.
        .writev(true)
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
