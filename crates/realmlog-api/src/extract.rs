//! Reads paths, queries and bounded bodies. Unlike axum's extractors, these fail with a problem
//! document.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use realmlog_client::{DEFAULT_PAGE_ITEMS, MAX_BATCH_EVENTS, MAX_PAGE_ITEMS, MAX_REQUEST_BYTES};
use realmlog_protocol::{reject, require};
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use crate::ApiState;
use crate::error::{ApiError, Result};

/// Bytes of all partly received request bodies.
const MAX_BUFFERED_BYTES: usize = 128 << 20;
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

    async fn from_request(request: Request, state: &Arc<ApiState>) -> Result<Self> {
        let value =
            serde_json::from_slice(&state.body_budget.read_body(request.into_body()).await?);
        Ok(Self(value.map_err(|error| reject!(InvalidRequest, "invalid JSON body: {error}"))?))
    }
}

/// Bounds the memory of request bodies that arrive in several pieces.
pub(crate) struct BodyBudget(Semaphore);

impl Default for BodyBudget {
    fn default() -> Self {
        Self(Semaphore::new(MAX_BUFFERED_BYTES))
    }
}

impl BodyBudget {
    pub async fn read_body(
        &self,
        body: impl Body<Data = Bytes, Error: Display> + Unpin,
    ) -> Result<Bytes> {
        let result = tokio::time::timeout(BODY_TIMEOUT, self.collect_chunks(body)).await;
        result.map_err(|_| reject!(Timeout, "the request body took over {BODY_TIMEOUT:?}"))?
    }

    async fn collect_chunks(
        &self,
        mut body: impl Body<Data = Bytes, Error: Display> + Unpin,
    ) -> Result<Bytes> {
        let (mut buffer, mut permit) = (Vec::new(), None);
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
            let mut reserved = self.0.try_acquire_many(chunk.len() as u32).map_err(|_| {
                reject!(Overloaded, "{MAX_BUFFERED_BYTES} bytes of request bodies are buffered")
            })?;
            if let Some(earlier) = permit.take() {
                reserved.merge(earlier);
            }
            permit = Some(reserved);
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
