//! Charges every request and response that hyper carries, outside the router, so that no route can
//! skip the node's memory bounds.

use std::error::Error as _;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::http::{Method, Request, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::TryStreamExt;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use realmlog_client::{BATCH_PATH, COMPRESSED_BATCH_TARGET, MAX_REQUEST_BYTES};
use realmlog_protocol::{Rejection, reject, require};

use crate::body_memory::{BodyKind, MIN_CHARGED_BYTES, create_eviction_error};
use crate::connections::{ClientConnection, OpenRequest};
use crate::decompression::decompress_body;
use crate::error::{ApiError, Result};

/// A request fails after this long without a byte of its body.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// What a request's task and stream count for in the backlog.
const REQUEST_OVERHEAD_BYTES: usize = 2 << 10;
/// What a header counts for beside its name and value.
const HEADER_OVERHEAD_BYTES: usize = 64;
/// These routes and those below them must not wait behind long reads: writes, and health checks.
const PRIORITY_PATHS: [&str; 8] = [
    BATCH_PATH,
    "/v1/events",
    "/v1/control/events",
    "/v1/acceptances",
    "/v1/console",
    "/v1/display-names",
    "/v1/enrolments",
    "/v1/node",
];

/// Marks a response whose body is a constant, which takes no memory per request.
#[derive(Clone, Copy)]
pub(crate) struct StaticBody;

/// A route under `/v1` is a read unless it is listed. A writer needs its realm's head.
pub(crate) fn classify_response(method: &Method, path: &str) -> BodyKind {
    let is_below = |prefix: &&str| {
        path.strip_prefix(prefix).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    };
    let has_priority = !path.starts_with("/v1/")
        || PRIORITY_PATHS.iter().any(is_below)
        || path.ends_with("/head")
        || (method == Method::POST && path == "/v1/labels");
    if has_priority { BodyKind::PriorityResponse } else { BodyKind::ReadResponse }
}

/// Returns `request` with its whole body, or the error response.
pub(crate) async fn receive_request(
    connection: &Arc<ClientConnection>,
    request: Request<Incoming>,
) -> Result<(Request<Bytes>, OpenRequest), Box<Response>> {
    let (parts, body) = request.into_parts();
    let headers = parts.headers.iter();
    let header_bytes: usize = headers
        .map(|(name, value)| HEADER_OVERHEAD_BYTES + name.as_str().len() + value.len())
        .sum();
    let target_bytes = parts.uri.path_and_query().map_or(0, |target| target.as_str().len())
        + parts.uri.authority().map_or(0, |authority| authority.as_str().len());
    let head_bytes = parts.method.as_str().len() + target_bytes + header_bytes;
    connection.record_request();
    let mut open_request = connection.open_request(REQUEST_OVERHEAD_BYTES + head_bytes);
    let mut result = read_body(&mut open_request, body).await;
    if is_compressed_batch(&parts.uri) {
        result = result.and_then(|body| decompress_body(&body)).inspect(|body| {
            open_request.set_byte_count(REQUEST_OVERHEAD_BYTES + head_bytes + body.len())
        });
    }
    match result {
        Ok(body) => Ok((Request::from_parts(parts, body), open_request)),
        Err(error) => {
            let response = error.into_response();
            Err(charge_response(response, open_request, BodyKind::PriorityResponse).await.into())
        }
    }
}

pub(crate) fn is_compressed_batch(uri: &Uri) -> bool {
    uri.path_and_query().is_some_and(|target| target == COMPRESSED_BATCH_TARGET)
}

/// A large body counts as an upload until it is complete, and then in the backlog.
async fn read_body(open_request: &mut OpenRequest, mut body: Incoming) -> Result<Bytes> {
    if body.is_end_stream() {
        return Ok(Bytes::new());
    }
    let (connection, head_bytes) = (open_request.connection.clone(), open_request.get_byte_count());
    connection.placement.record_body(body.size_hint().lower() as usize);
    let mut upload = connection.create_charge(BodyKind::Upload);
    let (eviction, mut buffer) = (upload.get_eviction_signal(), Vec::new());
    let bytes = loop {
        let frame = tokio::select! {
            biased;
            () = eviction.notified() => return Err(create_eviction_error().into()),
            frame = body.frame() => frame,
            () = tokio::time::sleep(BODY_IDLE_TIMEOUT) => {
                return Err(reject!(Timeout, "the request body paused for {BODY_IDLE_TIMEOUT:?}").into());
            }
        };
        let Some(frame) = frame else { break Bytes::from(buffer) };
        let frame = frame.map_err(convert_body_error)?;
        let Ok(chunk) = frame.into_data() else { continue };
        let length = buffer.len() + chunk.len();
        require!(
            length <= MAX_REQUEST_BYTES,
            RequestTooLarge,
            "the request body exceeds {MAX_REQUEST_BYTES} bytes"
        );
        if buffer.is_empty() && body.is_end_stream() {
            break chunk;
        }
        connection.placement.record_body(length);
        upload.grow_to(length, Instant::now())?;
        open_request.set_byte_count(head_bytes + length.min(MIN_CHARGED_BYTES));
        buffer.extend_from_slice(&chunk);
    };
    open_request.set_byte_count(head_bytes + bytes.len());
    Ok(bytes)
}

/// A malformed chunk is the client's error. A body that ends early can be valid when it is repeated.
fn convert_body_error(error: hyper::Error) -> Rejection {
    match error.source().and_then(|cause| cause.downcast_ref()).map(io::Error::kind) {
        Some(io::ErrorKind::InvalidInput | io::ErrorKind::InvalidData) => {
            reject!(InvalidRequest, "malformed body: {error}")
        }
        _ => reject!(Timeout, "incomplete body: {error}"),
    }
}

/// Counts the body against the memory budget until it is sent. Without room, a whole body becomes a
/// retryable error, and a stream ends, so that its client resumes later.
pub(crate) async fn charge_response(
    response: Response,
    mut open_request: OpenRequest,
    kind: BodyKind,
) -> Response {
    let (parts, body) = response.into_parts();
    if body.size_hint().exact().is_none() {
        open_request.mark_as_stream();
        let chunks = body.into_data_stream().and_then(move |chunk| {
            let open_request = &open_request;
            let chunk = open_request.connection.open_request(0).charge_bytes(chunk, kind);
            std::future::ready(chunk.map_err(axum::Error::new))
        });
        return Response::from_parts(parts, Body::from_stream(chunks));
    }
    let bytes = match body.collect().await {
        Ok(collected) => collected.to_bytes(),
        Err(error) => {
            return ApiError(reject!(Internal, "cannot read the response: {error}"))
                .into_response();
        }
    };
    open_request.set_byte_count(REQUEST_OVERHEAD_BYTES);
    if parts.extensions.get::<StaticBody>().is_some() {
        return Response::from_parts(parts, open_request.attach_to_bytes(bytes, None).into());
    }
    let connection = open_request.connection.clone();
    match open_request.charge_bytes(bytes, kind) {
        Ok(bytes) => Response::from_parts(parts, bytes.into()),
        Err(rejection) => {
            let response = ApiError::from(rejection).into_response();
            Box::pin(charge_response(response, connection.open_request(0), kind)).await
        }
    }
}
