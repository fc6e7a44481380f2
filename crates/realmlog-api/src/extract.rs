//! Reads paths, queries and bounded bodies. Unlike axum's extractors, these fail with a problem
//! document.

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use realmlog_client::{DEFAULT_PAGE_ITEMS, MAX_BATCH_EVENTS, MAX_PAGE_ITEMS, MAX_REQUEST_BYTES};
use realmlog_protocol::{reject, require};
use serde::de::DeserializeOwned;

use crate::ApiState;
use crate::body_memory::Charge;
use crate::connections::ClientConnection;
use crate::error::{ApiError, Result};

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// A page ends with the item that takes its bodies over this size.
pub(crate) const MAX_PAGE_BYTES: usize = 2 << 20;

pub(crate) type State = axum::extract::State<Arc<ApiState>>;

pub(crate) struct Path<T>(pub T);

pub(crate) struct Query<T>(pub T);

pub(crate) struct JsonBody<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|error| reject!(InvalidRequest, "{}", error.body_text()))?.0))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        Ok(Self(query.map_err(|error| reject!(InvalidRequest, "{}", error.body_text()))?.0))
    }
}

impl<T: DeserializeOwned> FromRequest<Arc<ApiState>> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &Arc<ApiState>) -> Result<Self> {
        let connection = request.extensions().get::<Arc<ClientConnection>>().cloned();
        let connection = connection.expect("the server adds its connection to each request");
        let value = serde_json::from_slice(&connection.read_body(request.into_body()).await?);
        Ok(Self(value.map_err(|error| reject!(InvalidRequest, "invalid JSON body: {error}"))?))
    }
}

impl ClientConnection {
    pub(crate) async fn read_body(
        &self,
        body: impl Body<Data = Bytes, Error: Display> + Unpin,
    ) -> Result<Bytes> {
        let mut upload = self.start_upload();
        let eviction = upload.get_eviction_signal();
        tokio::select! {
            biased;
            result = self.collect_chunks(body, &mut upload) => result,
            () = eviction.notified() => Err(reject!(Overloaded, "the request body stalled while this node's buffers were full").into()),
            () = tokio::time::sleep(BODY_TIMEOUT) => Err(reject!(Timeout, "the request body took over {BODY_TIMEOUT:?}").into()),
        }
    }

    async fn collect_chunks(
        &self,
        mut body: impl Body<Data = Bytes, Error: Display> + Unpin,
        charge: &mut Charge,
    ) -> Result<Bytes> {
        self.placement.record_body(body.size_hint().lower() as usize);
        let mut buffer = Vec::new();
        while let Some(frame) = body.frame().await {
            let frame =
                frame.map_err(|error| reject!(InvalidRequest, "incomplete body: {error}"))?;
            let Ok(chunk) = frame.into_data() else { continue };
            let length = buffer.len() + chunk.len();
            require!(
                length <= MAX_REQUEST_BYTES,
                RequestTooLarge,
                "the request body exceeds {MAX_REQUEST_BYTES} bytes"
            );
            if buffer.is_empty() && body.is_end_stream() {
                return Ok(chunk);
            }
            self.placement.record_body(length);
            charge.grow_to(length, Instant::now())?;
            buffer.extend_from_slice(&chunk);
        }
        Ok(buffer.into())
    }
}

pub(crate) fn check_batch_length(item_count: usize) -> Result<()> {
    require!(
        item_count <= MAX_BATCH_EVENTS,
        RequestTooLarge,
        "the request has {item_count} items, and the limit is {MAX_BATCH_EVENTS}"
    );
    Ok(())
}

/// Validates a query's `limit` and applies the default.
pub(crate) fn resolve_limit(limit: Option<usize>) -> Result<usize> {
    let limit = limit.unwrap_or(DEFAULT_PAGE_ITEMS);
    require!(
        (1..=MAX_PAGE_ITEMS).contains(&limit),
        InvalidRequest,
        "limit {limit} is not between 1 and {MAX_PAGE_ITEMS}"
    );
    Ok(limit)
}
