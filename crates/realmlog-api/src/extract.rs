//! Reads paths, queries and bodies. Unlike axum's extractors, these fail with a problem
//! document.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use http_body_util::BodyExt;
use realmlog_client::{DEFAULT_PAGE_ITEMS, MAX_BATCH_EVENTS, MAX_PAGE_ITEMS};
use realmlog_protocol::{reject, require};
use serde::de::DeserializeOwned;

use crate::ApiState;
use crate::error::{ApiError, Result};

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
        let body = request.into_body().collect().await;
        let body =
            body.map_err(|error| reject!(InvalidRequest, "cannot read the body: {error}"))?;
        let value = serde_json::from_slice(&body.to_bytes());
        Ok(Self(value.map_err(|error| reject!(InvalidRequest, "invalid JSON body: {error}"))?))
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
