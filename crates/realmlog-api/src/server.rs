//! Serves one connection: in `pipeline` while it carries only submissions, and then with hyper.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderValue, Method, Request};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use realmlog_client::{BATCH_PATH, LEADER_HEADER, coalescing};
use realmlog_station::ClientId;
use realmlog_transport::IoThreads;
use tokio::io::{AsyncRead, AsyncWrite};
use tower_service::Service;

use crate::connections::{ClientConnection, OpenRequest};
use crate::error::ApiError;
use crate::placement::Placement;
use crate::{Api, ApiState, pipeline, routes};

const MAX_CONCURRENT_STREAMS: u32 = 65_536;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// What a subscription may queue for a client that does not read.
const MAX_STREAM_BUFFER_BYTES: usize = 64 << 10;
/// An HTTP/1.1 connection that is idle this long is closed, and an HTTP/2 connection is pinged.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

impl Api {
    /// Counts an accepted connection among those that share the node's resources.
    pub fn register_connection(&self, io_threads: IoThreads) -> Arc<ClientConnection> {
        self.state
            .connections
            .register(Placement::new(io_threads, self.state.heavy_runtime.clone()))
    }

    /// Evicts the connection that has been idle for longest, to free its file descriptor.
    pub fn close_idlest_connection(&self) {
        self.state.connections.close_idlest_connection();
    }

    /// Serves HTTP/1.1 or HTTP/2 on an accepted TCP or TLS stream until the client closes it.
    pub async fn serve_connection(
        self,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        connection: &Arc<ClientConnection>,
    ) {
        let client = ClientId::generate();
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
        mut self,
        client: ClientId,
        connection: Arc<ClientConnection>,
        mut request: Request<Incoming>,
    ) -> Result<Response, Infallible> {
        let open_request = connection.open_request();
        let mut response = if request.method() == Method::POST && request.uri().path() == BATCH_PATH
        {
            let body = request.into_body();
            routes::submit_batch(&self.state, client, &connection, body).await.into_response()
        } else {
            request.extensions_mut().insert(client);
            request.extensions_mut().insert(connection.clone());
            match is_client_read(&request) {
                true => {
                    // Otherwise responses would accumulate uncharged while this runtime is busy.
                    let response = self.router.call(request);
                    let read = async move {
                        let Ok(response) = response.await;
                        charge_response(response, connection, open_request).await
                    };
                    self.state.read_pool.runtime.run_task(read).await
                }
                false => Box::pin(self.router.call(request)).await?,
            }
        };
        if let Some(url) = self.state.get_leader_hint() {
            response.headers_mut().insert(LEADER_HEADER, url);
        }
        Ok(response)
    }
}

/// A writer needs its realm's head, and a health check the node's description. Both are short and
/// must not wait behind long reads.
fn is_client_read(request: &Request<Incoming>) -> bool {
    let path = request.uri().path();
    let is_short = path == "/v1/node" || path.ends_with("/head");
    path == "/v1/audit/proofs"
        || (request.method() == Method::GET && path.starts_with("/v1/") && !is_short)
}

/// Counts the body against the memory budget until it is sent. Without room, a whole body becomes a
/// retryable error, and a stream ends, so that its client resumes later.
async fn charge_response(
    response: Response,
    connection: Arc<ClientConnection>,
    open_request: OpenRequest,
) -> Response {
    let (parts, body) = response.into_parts();
    if body.size_hint().exact().is_none() {
        let chunks = body.into_data_stream().and_then(move |chunk| {
            let _open_request = &open_request;
            std::future::ready(connection.charge_bytes(chunk).map_err(axum::Error::new))
        });
        return Response::from_parts(parts, Body::from_stream(chunks));
    }
    let bytes = body.collect().await.expect("a body of known length is in memory").to_bytes();
    match connection.charge_bytes(bytes) {
        Ok(bytes) => Response::from_parts(parts, bytes.into()),
        Err(rejection) => ApiError::from(rejection).into_response(),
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
